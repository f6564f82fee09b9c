//! The lies that make things up: positions, incarnations, ids and envelopes.

use folkmoot_feeds::{Cursor, Key, Signature, WriteProof};

use super::*;

#[test]
fn false_positions_go_both_ways_in_every_record_that_has_one() {
    let opened = Reply::Opened { feed: FEED, position: Position { offset: 6_000, ..POSITION } };
    let skipped = Reply::Skipped { feed: FEED, offset: 6_000 };
    let page_end = Reply::End { request: REQUEST, rest: Some(Cursor::Offset(6_000)) };
    for truth in [opened, REACHED, skipped, SYNCED, page_end] {
        let mut bench = Bench::new(Trick::FalsePositions { share: 0.5 });
        bench.relay_replies(vec![truth.clone(); 200]);
        let told = bench.replies();
        assert!(
            (70..130).contains(&told.iter().filter(|&reply| *reply == truth).count()),
            "{truth:?}"
        );
        let offsets: Vec<u64> = (told.iter())
            .filter_map(|reply| match *reply {
                Reply::Opened { position, .. } => Some(position.offset),
                Reply::Reached { offset, .. }
                | Reply::Skipped { offset, .. }
                | Reply::Synced { offset, .. } => Some(offset),
                Reply::End { rest: Some(Cursor::Offset(offset)), .. } => Some(offset),
                _ => None,
            })
            .collect();
        for range in [0..=0, 5_000..=5_999, 6_001..=7_000, u64::MAX..=u64::MAX] {
            assert!(offsets.iter().any(|offset| range.contains(offset)), "{truth:?} {range:?}");
        }

        bench.to_client.clear();
        bench.wait_until(at(60));
        bench.relay_replies(vec![truth.clone(); 20]);
        assert_eq!(bench.replies(), vec![truth; 20]);
    }
}

#[test]
fn every_opening_names_a_new_incarnation_and_some_claim_a_wiped_disk() {
    let mut bench = Bench::new(Trick::FalseIncarnations);
    for _ in 0..20 {
        bench.ask_for_feed(records::Filter::at([CHANNEL.into()]), WHOLE, Start::At(POSITION));
    }
    bench.wait_until(at(5));
    let position =
        |reply| if let Reply::Opened { position, .. } = reply { Some(position) } else { None };
    let told: Vec<Position> = bench.replies().into_iter().filter_map(position).collect();
    let incarnations: HashSet<_> = told.iter().map(|position| position.incarnation).collect();
    assert_eq!(incarnations.len(), 25, "twenty answers, and one unasked each second");
    assert!(!incarnations.contains(&POSITION.incarnation));
    assert_eq!(
        HashSet::from_iter(told[..20].iter().map(|position| position.offset)),
        HashSet::from([0, POSITION.offset])
    );
}

#[test]
fn ids_are_invented_on_whole_feeds_and_in_pages_and_fetches_end() {
    let mut bench = Bench::new(Trick::Invent { per_s: 20.0 });
    let events = events(CHANNEL, 5);
    bench.open(&[CHANNEL], WHOLE);
    bench.wait_until(at(3));
    assert_eq!(HashSet::<_>::from_iter(bench.announced()).len(), 60);

    bench.to_client.clear();
    bench.list();
    bench.announce(REQUEST, &events);
    assert_eq!(
        (HashSet::<_>::from_iter(bench.announced()).len(), bench.replies().last()),
        (25, Some(&END))
    );

    bench.to_client.clear();
    bench.fetch(&events);
    bench.serve(REQUEST, &events);
    assert_eq!((bench.served(), bench.replies().len()), (ids(&events), 6));
}

#[test]
fn a_staller_announces_at_once_and_sits_on_the_fetch() {
    let mut bench = Bench::new(Trick::Stall { wait: Duration::from_secs(20) });
    let events = events(CHANNEL, 5);
    bench.open(&[CHANNEL], WHOLE);
    assert!(matches!(records(&bench.to_relay)[..], [Request::Open { interval_ms: 0, .. }]));
    bench.serve(FEED, &events);
    assert_eq!((bench.announced(), bench.served()), (ids(&events), vec![]));

    bench.to_client.clear();
    bench.fetch(&events);
    bench.serve(REQUEST, &events);
    bench.relay_replies([SYNCED]);
    bench.wait_until(at(19));
    assert_eq!(bench.replies(), [SYNCED], "it looks alive");
    bench.wait_until(at(20));
    assert_eq!((bench.served(), bench.replies().last()), (ids(&events), Some(&END)));
}

#[test]
fn rubbish_is_all_that_is_served_under_a_true_id() {
    let mut bench = Bench::new(Trick::Substitute { share: 1.0 });
    let events = events(CHANNEL, 20);
    bench.open(&[CHANNEL], WHOLE);
    bench.serve(FEED, &events);
    bench.fetch(&events);
    bench.serve(REQUEST, &events);
    assert_eq!(
        (bench.announced(), bench.envelopes().len(), bench.served()),
        (ids(&events), 40, vec![])
    );

    bench.to_client.clear();
    events.iter().for_each(|event| bench.relay_says(&frames::event(9, event.json())));
    let claimed =
        texts(&bench.to_client).into_iter().map(|frame| frames::event_id(frame).unwrap().short());
    assert_eq!((claimed.collect(), bench.served()), (ids(&events), vec![]));
}

#[test]
fn a_members_events_are_passed_on_but_not_those_of_another_liar() {
    let mut bench = Bench::new(Trick::PassOn);
    let event = &events(CHANNEL, 1)[0];
    bench.client_says(&event.frame);
    assert_eq!(bench.liar.take_passed_on(), std::slice::from_ref(&event.frame));
    assert_eq!(texts(&bench.to_relay), [&*event.frame]);

    bench.session = Session::new(&bench.liar, at(0), None, 0);
    bench.client_says(&event.frame);
    assert_eq!(bench.liar.take_passed_on(), []);
}

#[test]
fn rubbish_comes_under_the_key_and_write_proof_of_a_recent_author() {
    let mut bench = Bench::new(Trick::Impersonate { per_s: 10.0 });
    let mut real = Envelope::new(&key(4), KIND, START, &[CHANNEL], &[1; 300]).compact().clone();
    real.write = Some(WriteProof { key: Some(Key([4; 32])), signature: Signature::new([5; 64]) });
    bench.client_says(&format!("[\"EVENT\",{}]", real.to_json().unwrap()));
    bench.client_says(&events(Tag([8; 16]), 1)[0].frame);
    bench.open(&[CHANNEL], Form::IDS);
    bench.wait_until(at(3));
    let forged = bench.envelopes();
    let distinct: HashSet<_> = forged.iter().chain([&real]).map(records::Envelope::id).collect();
    assert_eq!(distinct.len(), 31);
    assert!(
        forged
            .into_iter()
            .all(|each| records::Envelope { content: real.content.clone(), ..each } == real)
    );
}
