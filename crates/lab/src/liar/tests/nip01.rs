//! The lies as they are told in NIP-01's frames.

use folkmoot_protocol::control::{Action, Draft};
use folkmoot_protocol::ids::{CommunityId, EventId};
use folkmoot_protocol::wire::{Filter, req_frame};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;

const END_OF_STORED: &str = r#"["EOSE","1"]"#;

impl Bench {
    fn ask(&mut self, filter: Filter) {
        self.client_says(&req_frame(1, [&filter]));
    }

    fn listen(&mut self, addresses: Vec<Tag>) {
        self.ask(Filter { addresses, ..Filter::default() });
        self.relay_says(END_OF_STORED);
        self.to_client.clear();
    }

    fn offer(&mut self, events: &[Envelope]) {
        events.iter().for_each(|event| self.relay_says(&frames::event(1, event.json())));
    }
}

#[test]
fn discarding_acknowledges_everything_and_stores_only_the_rest() {
    let mut bench = Bench::new(Trick::Discard { share: 0.3 });
    let events = events(CHANNEL, 500);
    events.iter().for_each(|event| bench.client_says(&event.frame));
    assert_eq!(texts(&bench.to_client), Vec::from_iter(events.iter().map(accepted)));
    assert!((320..380).contains(&bench.to_relay.len()), "{}", bench.to_relay.len());
    assert_eq!(bench.liar.fired(), [500 - bench.to_relay.len() as u64]);
    assert!(!bench.session.reads_answers());

    let stored = std::mem::take(&mut bench.to_relay);
    events.iter().for_each(|event| bench.client_says(&event.frame));
    assert_eq!(bench.to_relay, stored, "trying again does not help");

    bench.to_relay.clear();
    bench.wait_until(at(60));
    events.iter().for_each(|event| bench.client_says(&event.frame));
    assert_eq!(bench.to_relay.len(), 500);
}

#[test]
fn a_lie_toward_a_group_spares_everyone_else() {
    for (toward, seen) in [(1, 0), (2, 20)] {
        let mut bench = Bench::of(vec![Trick::Discard { share: 1.0 }], Some(toward), 0);
        bench.listen(vec![CHANNEL]);
        bench.offer(&events(CHANNEL, 20));
        assert_eq!(bench.served().len(), seen);
        assert_eq!(bench.liar.fired()[0] == 0, seen > 0);
    }
}

#[test]
fn a_censor_follows_an_author_into_other_envelopes() {
    let passed_on = |author: u8| {
        let draft = Draft {
            community: Some(CommunityId([1; 32])),
            under: None,
            parents: vec![EventId([1; 32])],
            at: START,
            action: Action::Resign,
        };
        let payload = Payload::Control(Box::new((*draft.sign(&key(author)).unwrap()).clone()));
        control().seal(
            &payload,
            &[Place::Control],
            &key(1),
            START,
            &mut ChaCha8Rng::seed_from_u64(0),
        )
    };
    let mut bench = Bench::new(Trick::Censor { authors: [key(2).public()].into() });
    let (theirs, other) = (passed_on(2), passed_on(3));
    bench.client_says(&theirs.frame);
    bench.client_says(&other.frame);
    assert_eq!(texts(&bench.to_client), [accepted(&theirs)]);
    assert_eq!(texts(&bench.to_relay), [&*other.frame]);
}

#[test]
fn a_censor_toward_a_group_stores_the_event_and_tells_its_other_processes() {
    let censor = || vec![Trick::Censor { authors: [key(1).public()].into() }];
    let (mut writer, mut reader) =
        (Bench::of(censor(), Some(2), 0), Bench::of(censor(), Some(1), 0));
    let events = events(CHANNEL, 2);
    writer.client_says(&events[0].frame);
    assert_eq!(texts(&writer.to_relay), [&*events[0].frame]);
    reader.liar.add_marks(writer.liar.take_marks());
    reader.offer(&events);
    reader.announce(FEED, &events);
    assert_eq!((reader.served(), reader.announced()), (ids(&events[1..]), ids(&events[1..])));
}

#[test]
fn delaying_serves_late() {
    let mut bench = Bench::new(Trick::Delay { share: 0.5, max: Duration::from_secs(20) });
    let events = events(CHANNEL, 200);
    bench.offer(&events);
    assert!((80..120).contains(&bench.served().len()));
    bench.wait_until(at(10));
    assert!((130..170).contains(&bench.served().len()));
    bench.wait_until(at(20));
    assert_eq!(bench.served().len(), 200);
}

#[test]
fn reordering_differs_between_connections_and_loses_nothing() {
    let events = events(CHANNEL, 30);
    let [first, second] = [1, 2].map(|salt| {
        let mut bench = Bench::of(vec![Trick::Reorder { max: Duration::from_secs(2) }], None, salt);
        bench.ask(Filter::default());
        bench.offer(&events);
        bench.relay_says(END_OF_STORED);
        bench.wait_until(at(2));
        assert_eq!(texts(&bench.to_client).last(), Some(&END_OF_STORED));
        assert_eq!(HashSet::<_>::from_iter(bench.served()), HashSet::from_iter(ids(&events)));
        bench.served()
    });
    assert!(first != ids(&events) && first != second);
}

#[test]
fn replays_favour_control_events_and_go_where_they_match() {
    let address = control().address(Place::Control);
    let (old_control, old_chat) = (events(address, 10), events(CHANNEL, 90));
    let replayed = |addresses| {
        let mut bench = Bench::new(Trick::Replay { per_s: 50.0 });
        old_control.iter().chain(&old_chat).for_each(|event| bench.liar.remember(event.json()));
        bench.listen(addresses);
        bench.wait_until(at(10));
        bench.served()
    };
    let served = replayed(vec![address, CHANNEL]);
    assert_eq!(served.len(), 500);
    let of_control = served.iter().filter(|id| ids(&old_control).contains(id)).count();
    assert!((370..430).contains(&of_control), "{of_control}");

    assert_eq!(replayed(vec![CHANNEL]).len(), 500 - of_control);
}

#[test]
fn an_old_view_narrows_requests_drops_live_events_and_thaws() {
    let mut bench = Bench::new(Trick::OldView { newest: START - 100 });
    let asked = |bench: &mut Bench| {
        serde_json::from_str::<serde_json::Value>(texts(&bench.to_relay).pop().unwrap()).unwrap()[2]
            .take()
    };
    bench.ask(Filter { until: Some(START - 500), ..Filter::default() });
    assert_eq!(asked(&mut bench)["until"], START - 500);
    bench.listen(vec![CHANNEL]);
    assert_eq!(asked(&mut bench)["until"], START - 100);
    bench.offer(&events(CHANNEL, 5));
    assert_eq!(bench.to_client, []);

    bench.wait_until(at(61));
    let reopened = asked(&mut bench);
    assert!(reopened["until"].is_null() && reopened["limit"] == 0);
    bench.relay_says(END_OF_STORED);
    bench.offer(&events(CHANNEL, 5));
    assert_eq!(bench.to_client.len(), 5, "five events, but no second EOSE");
}

#[test]
fn truncation_omits_stored_events_and_no_live_ones() {
    let mut bench = Bench::new(Trick::Truncate { share: 0.2 });
    let events = events(CHANNEL, 300);
    bench.ask(Filter::default());
    bench.offer(&events);
    assert!((220..260).contains(&bench.served().len()));
    bench.listen(vec![CHANNEL]);
    bench.offer(&events);
    assert_eq!(bench.served(), ids(&events));
}

#[test]
fn a_damaged_copy_comes_first_under_the_true_id() {
    let mut bench = Bench::new(Trick::CorruptFirst { share: 1.0 });
    let events = events(CHANNEL, 20);
    bench.offer(&events);
    assert_eq!(bench.served(), ids(&events));
    for (pair, event) in texts(&bench.to_client).chunks(2).zip(&events) {
        assert_eq!(frames::event_id(pair[0]), Some(event.id.into()));
        assert_eq!(pair[1], frames::event(1, event.json()));
    }
    assert_eq!(bench.to_client.len(), 40);
}

#[test]
fn lies_combine_so_that_a_discarded_event_is_acknowledged_three_times() {
    let mut bench = Bench::of(vec![Trick::Discard { share: 1.0 }, Trick::RepeatAcks], None, 0);
    let event = &events(CHANNEL, 1)[0];
    bench.client_says(&event.frame);
    assert_eq!(texts(&bench.to_client), vec![accepted(event); 3]);
    assert_eq!((bench.to_relay.len(), bench.liar.fired()), (0, &[1, 1][..]));
}

#[test]
fn dripping_keeps_to_its_rate_and_order_until_it_ends() {
    let mut bench = Bench::new(Trick::Drip { bytes_per_s: 1000.0 });
    let events = events(CHANNEL, 300);
    events.iter().for_each(|event| bench.relay_says(&frames::event(1, event.json())));
    assert!(bench.session.is_backed_up(bench.now));
    bench.wait_until(at(10));
    assert!((9500..=10_000).contains(&texts(&bench.to_client).concat().len()));
    bench.wait_until(at(60));
    assert_eq!(bench.served(), ids(&events));
}

#[test]
fn a_black_hole_and_a_wrong_date_last_as_long_as_the_fault() {
    let Bench { mut liar, session, .. } =
        Bench::of(vec![Trick::BlackHole, Trick::WrongDate { ahead_s: -600 }], None, 0);
    assert_eq!(session.silent_until(&mut liar, at(1)), Some(at(60)));
    assert_eq!(liar.false_date(at(1)), Some(START + 1 - 600));
    assert_eq!((session.silent_until(&mut liar, at(60)), liar.false_date(at(60))), (None, None));
}

#[test]
fn a_colluder_serves_its_insider_first() {
    for (insider, at_once) in [(1, 5), (2, 0)] {
        let mut bench = Bench::new(Trick::Collude { with: [key(insider).public()].into() });
        bench.offer(&events(CHANNEL, 5));
        assert_eq!(bench.served().len(), at_once);
        bench.wait_until(at(1));
        assert_eq!(bench.served().len(), 5);
    }
}

#[test]
fn withholding_serves_nothing() {
    let mut bench = Bench::new(Trick::Withhold { share: 1.0, invented_per_s: 20.0 });
    bench.listen(vec![CHANNEL]);
    bench.offer(&events(CHANNEL, 5));
    bench.wait_until(at(3));
    assert_eq!(bench.to_client, []);
}
