//! The lies that hide, hold and repeat, told on feeds, lists, fetches and syncs.

use folkmoot_feeds::{Key, Signature, WriteKey, WriteProof};

use super::*;

#[test]
fn a_lie_toward_a_group_hides_events_and_ids_in_every_answer() {
    for (toward, seen) in [(1, 0), (2, 40)] {
        let mut bench = Bench::of(vec![Trick::Discard { share: 1.0 }], Some(toward), 0);
        let events = events(CHANNEL, 20);
        bench.open(&[CHANNEL], WHOLE);
        bench.serve(FEED, &events);
        bench.announce(FEED, &events);
        bench.list();
        bench.announce(REQUEST, &events);
        bench.fetch(&events);
        bench.serve(REQUEST, &events);
        assert_eq!((bench.served().len(), bench.announced().len()), (seen, seen));
        assert!(bench.replies().contains(&REACHED), "it claims to have sent everything");
    }
}

#[test]
fn a_censor_knows_an_event_whose_write_key_was_left_out() {
    let mut bench =
        Bench::of(vec![Trick::Censor { authors: [key(0).public()].into() }], Some(1), 0);
    let (write_key, signature) = (Key([4; 32]), Signature::new([5; 64]));
    let mut envelope = events(CHANNEL, 1)[0].compact().clone();
    envelope.write = Some(WriteProof { key: Some(write_key), signature });
    bench.liar.add_marks([envelope.id().short()]);
    let write_keys = [(write_key, WriteKey::Open)].into();
    bench.ask_for_feed(
        records::Filter { write_keys, ..records::Filter::at([CHANNEL.into()]) },
        WHOLE,
        Start::Continue,
    );
    envelope.write = Some(WriteProof { key: None, signature });
    bench.relay_replies([Reply::Event { number: FEED, envelope }]);
    let other = events(CHANNEL, 1);
    bench.serve(FEED, &other);
    assert_eq!(bench.envelopes(), [other[0].compact().clone()]);
}

#[test]
fn delaying_announces_and_ends_on_time_and_serves_late() {
    for number in [FEED, REQUEST] {
        let mut bench = Bench::new(Trick::Delay { share: 0.5, max: Duration::from_secs(20) });
        let events = events(CHANNEL, 200);
        bench.open(&[CHANNEL], WHOLE);
        bench.announce(FEED, &events);
        bench.fetch(&events);
        bench.serve(number, &events);
        bench.relay_replies([SYNCED]);
        assert_eq!(bench.announced(), ids(&events));
        assert!(bench.replies().ends_with(&[if number == FEED { REACHED } else { END }, SYNCED]));
        assert!((80..120).contains(&bench.served().len()));
        bench.wait_until(at(10));
        assert!((130..170).contains(&bench.served().len()));
        bench.wait_until(at(20));
        assert_eq!(bench.served().len(), 200);
    }
}

#[test]
fn reordering_differs_between_connections_and_no_position_overtakes_an_event() {
    let events = events(CHANNEL, 30);
    for (number, last) in [(FEED, vec![REACHED, SYNCED]), (REQUEST, vec![END])] {
        let [first, second] = [1, 2].map(|salt| {
            let mut bench =
                Bench::of(vec![Trick::Reorder { max: Duration::from_secs(2) }], None, salt);
            bench.open(&[CHANNEL], WHOLE);
            bench.fetch(&events);
            bench.serve(number, &events);
            bench.relay_replies([SYNCED]);
            bench.wait_until(at(2));
            assert!(bench.replies().ends_with(&last));
            assert_eq!(HashSet::<_>::from_iter(bench.served()), HashSet::from_iter(ids(&events)));
            bench.served()
        });
        assert!(first != ids(&events) && first != second);
    }
}

#[test]
fn reordering_keeps_a_replaced_feed_apart_from_the_new_one() {
    let mut bench = Bench::new(Trick::Reorder { max: Duration::from_secs(2) });
    let events = events(CHANNEL, 40);
    bench.open(&[CHANNEL], WHOLE);
    bench.serve(FEED, &events[..20]);
    bench.ask_for_feed(records::Filter::at([CHANNEL.into()]), WHOLE, Start::Continue);
    bench.serve(FEED, &events[20..]);
    bench.wait_until(at(2));
    assert_eq!(
        bench.replies()[20..22],
        [REACHED, Reply::Opened { feed: FEED, position: POSITION }]
    );
    assert_eq!(
        HashSet::<_>::from_iter(&bench.served()[..20]),
        HashSet::from_iter(&ids(&events[..20]))
    );
}

#[test]
fn replays_go_whole_or_as_ids_as_the_feed_asked() {
    let address = control().address(Place::Control);
    let (old_control, old_chat) = (events(address, 10), events(CHANNEL, 90));
    let replayed = |addresses: &[Tag], form| {
        let mut bench = Bench::new(Trick::Replay { per_s: 50.0 });
        old_control.iter().chain(&old_chat).for_each(|event| bench.liar.remember(event.json()));
        bench.open(addresses, form);
        bench.wait_until(at(10));
        (bench.served(), bench.announced())
    };
    let (served, announced) = replayed(&[address, CHANNEL], WHOLE);
    assert_eq!((served.len(), announced.len()), (500, 0));
    let of_control = served.iter().filter(|id| ids(&old_control).contains(id)).count();
    assert!((370..430).contains(&of_control), "{of_control}");

    let (served, announced) = replayed(&[CHANNEL], Form::IDS);
    assert_eq!((served.len(), announced.len()), (0, 500 - of_control));
}

#[test]
fn an_old_view_narrows_lists_empties_feeds_and_fetches_and_thaws() {
    let mut bench = Bench::new(Trick::OldView { newest: START - 100 });
    let events = events(CHANNEL, 5);
    bench.list();
    let [Request::List { filter, .. }] = &records(&bench.to_relay)[..] else { panic!("no list") };
    assert_eq!(filter.until, Some(START - 100));

    bench.ask_for_feed(records::Filter::at([CHANNEL.into()]), WHOLE, Start::At(POSITION));
    bench.to_client.clear();
    bench.announce(FEED, &events);
    bench.serve(FEED, &events);
    bench.fetch(&events);
    bench.serve(REQUEST, &events);
    bench.relay_replies([SYNCED]);
    assert_eq!(bench.replies(), [REACHED, REACHED, END, SYNCED]);

    bench.wait_until(at(61));
    bench.serve(FEED, &events);
    assert_eq!(bench.served(), ids(&events));
}

#[test]
fn truncation_omits_the_same_events_from_lists_fetches_and_a_resumed_feed() {
    let mut bench = Bench::new(Trick::Truncate { share: 0.2 });
    let events = events(CHANNEL, 300);
    bench.list();
    bench.announce(REQUEST, &events);
    bench.fetch(&events);
    bench.serve(REQUEST, &events);
    let kept = bench.served();
    assert_eq!(kept, bench.announced());
    assert!((220..260).contains(&kept.len()));

    bench.to_client.clear();
    bench.ask_for_feed(records::Filter::at([CHANNEL.into()]), WHOLE, Start::At(POSITION));
    bench.serve(FEED, &events);
    bench.serve(FEED, &events);
    assert_eq!(bench.served(), [kept, ids(&events)].concat(), "live events pass");
}

#[test]
fn a_damaged_copy_comes_first_and_some_have_the_true_id() {
    let mut bench = Bench::new(Trick::CorruptFirst { share: 1.0 });
    let events = events(CHANNEL, 30);
    bench.open(&[CHANNEL], WHOLE);
    bench.serve(FEED, &events);
    let envelopes = bench.envelopes();
    assert_eq!((bench.served(), envelopes.len()), (ids(&events), 60));
    assert!(envelopes.chunks(2).all(|pair| !pair[0].is_authentic()));
    let same_id = envelopes.chunks(2).filter(|pair| pair[0].id() == pair[1].id()).count();
    assert!((3..20).contains(&same_id), "{same_id}");
}

#[test]
fn the_ends_of_requests_and_syncs_are_repeated() {
    let mut bench = Bench::new(Trick::RepeatAcks);
    bench.list();
    bench.relay_replies([END, SYNCED]);
    assert_eq!(bench.replies(), [END, END, END, SYNCED, SYNCED, SYNCED]);
}

#[test]
fn dripping_keeps_to_its_rate_and_order_even_within_a_message() {
    let mut bench = Bench::new(Trick::Drip { bytes_per_s: 1000.0 });
    let events = events(CHANNEL, 300);
    bench.open(&[CHANNEL], WHOLE);
    bench.serve(FEED, &events);
    bench.relay_replies([SYNCED]);
    assert!(bench.session.is_backed_up(bench.now));
    bench.wait_until(at(10));
    assert!((9500..=10_000).contains(&bench.to_client.iter().map(Frame::size).sum::<usize>()));
    bench.wait_until(at(60));
    assert_eq!(bench.served(), ids(&events));
    assert_eq!(bench.replies().last(), Some(&SYNCED));
}

#[test]
fn a_colluder_serves_and_announces_to_its_insider_first() {
    for (insider, at_once) in [(1, 5), (2, 0)] {
        let mut bench = Bench::new(Trick::Collude { with: [key(insider).public()].into() });
        bench.open(&[CHANNEL], WHOLE);
        bench.serve(FEED, &events(CHANNEL, 5));
        bench.announce(FEED, &events(CHANNEL, 5));
        assert_eq!((bench.served().len(), bench.announced().len()), (at_once, at_once));
        bench.wait_until(at(1));
        assert_eq!((bench.served().len(), bench.announced().len()), (5, 5));
    }
}

#[test]
fn withholding_announces_and_invents_ids_but_never_answers_a_fetch() {
    let mut bench = Bench::new(Trick::Withhold { share: 1.0, invented_per_s: 20.0 });
    let events = events(CHANNEL, 10);
    bench.fetch(&events);
    bench.serve(REQUEST, &events);
    assert_eq!(bench.to_client, []);

    bench.open(&[CHANNEL], Form::IDS);
    bench.announce(FEED, &events[..5]);
    bench.serve(FEED, &events[5..]);
    bench.wait_until(at(3));
    assert_eq!((bench.served().len(), HashSet::<_>::from_iter(bench.announced()).len()), (0, 70));
    bench.wait_until(at(100));
    assert!(!bench.replies().contains(&END));
}
