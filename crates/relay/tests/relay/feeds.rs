//! The feeds extension on a running relay: write keys, priorities, ticks, skipping and limits.

use std::time::{Duration, Instant};

use folkmoot_feeds::limits::{
    CHAT_SKIP_AFTER, CLOSES_AFTER, MAX_FEEDS, MAX_FETCH, MAX_FILTER_VALUES, MAX_REQUESTS,
    SKIP_AFTER,
};
use folkmoot_feeds::{
    Address, Envelope, Filter, Form, Priority, Range, Reply, Request, Start, WriteKey,
};
use folkmoot_relay::Limits;
use tungstenite::Message;

use crate::Fixture;
use crate::client::{now, sign, wait_until};
use crate::feed_client::{
    Draft, EVERYTHING, Got, WHOLE, address, at, ids, json, keys, open, publish, under, whole,
};

const BY_DATE: Range = Range::Dates { after: None };

fn open_as(feed: u32, priority: Priority, interval_ms: u32, filter: Filter) -> Request {
    Request::Open { feed, priority, form: WHOLE, interval_ms, start: Start::Continue, filter }
}

fn publish_fast(fixture: &Fixture, envelopes: &[Envelope]) {
    fixture.connect().publish_all(&envelopes.iter().map(json).collect::<Vec<_>>());
}

fn large(address: u8, count: usize) -> Vec<Envelope> {
    Draft { bytes: 40_000, ..Draft::at(address) }.times(count)
}

#[test]
fn an_event_with_a_write_key_is_refused_unless_it_is_an_envelope_with_a_valid_proof() {
    let fixture = Fixture::new();
    let mut client = fixture.connect();
    let good = Draft { addresses: (0..18).collect(), ..Draft::at(0).under(1) };
    client.publish(&json(&good.sign())).unwrap();

    let stolen_proof = good.sign().signed(&keys(9));
    let stolen_ephemeral = Draft { ephemeral: true, ..good.clone() }.sign().signed(&keys(9));
    let crowded = Draft { addresses: (0..19).collect(), ..good }.sign();
    let no_envelope = sign(&nostr::Keys::generate(), 4747, now(), &[["z", "a"], ["w", "b"]], "");
    for event in [json(&stolen_proof), json(&stolen_ephemeral), json(&crowded), no_envelope] {
        assert!(client.publish(&event).unwrap_err().starts_with("invalid:"));
    }
    assert_eq!(fixture.reader().list(Form::IDS, EVERYTHING, &at(0)).len(), 1);
}

#[test]
fn a_write_key_closes_fifteen_seconds_after_the_first_envelope_at_its_closing_address() {
    let fixture = Fixture::new();
    let filter = under(1, WriteKey::ClosedBy(address(9)), at(0));
    let mut early = fixture.reader();
    early.open(open(1, Form::IDS, Start::Beginning, filter.clone()));
    let [before, just_in_time, late] =
        [4, 2, 0].map(|age| Draft { created_at: now() - age, ..Draft::at(0).under(1) }.sign());
    let began = Instant::now();
    publish(&fixture.url(), &[before.clone(), Draft::at(9).sign()]);
    let closed = Instant::now() + CLOSES_AFTER + Duration::from_millis(1_100);
    std::thread::sleep((CLOSES_AFTER / 2).saturating_sub(began.elapsed()));
    // A second envelope there does not put the closing off.
    publish(&fixture.url(), &[just_in_time.clone(), Draft::at(9).sign()]);
    std::thread::sleep(closed - Instant::now());
    publish(&fixture.url(), std::slice::from_ref(&late));

    assert_eq!(early.read(1), ids([&before, &just_in_time]));
    let mut reader = fixture.reader();
    reader.open(open(1, Form::IDS, Start::Beginning, filter.clone()));
    assert_eq!(reader.read(1), ids([&before, &just_in_time]));

    let fixture = Fixture::open(fixture.stop(), Limits::UNTHROTTLED);
    let mut reader = fixture.reader();
    let still_open = under(1, WriteKey::ClosedBy(address(8)), at(0));
    reader.open(open(1, Form::IDS, Start::Continue, filter.clone()));
    reader.open(open(2, Form::IDS, Start::Continue, still_open.clone()));
    let later = Draft::at(0).under(1).times(1);
    publish(&fixture.url(), &later);
    assert_eq!((reader.read(1), reader.take(2)), (vec![], ids(&later)));
    for range in [EVERYTHING, BY_DATE] {
        assert_eq!(reader.list(Form::IDS, range, &filter), ids([&just_in_time, &before]));
        assert_eq!(reader.list(Form::IDS, range, &still_open).len(), 4);
    }
}

#[test]
fn readers_of_a_new_write_key_share_one_lookup_and_skip_nothing() {
    let fixture = Fixture::with(Limits { feed_memory_bytes: 50_000, ..Limits::UNTHROTTLED });
    publish_fast(&fixture, &Draft::at(0).under(1).times(500));
    let new = Draft::at(0).under(2).times(3);
    publish(&fixture.url(), &new);
    for own_address in 1..=50 {
        let filter = under(2, WriteKey::Open, Filter::at([address(0), address(own_address)]));
        let mut reader = fixture.reader();
        assert_eq!(reader.open(open(1, Form::IDS, Start::Beginning, filter)).offset, 0);
        assert_eq!(reader.read(1), ids(&new));
    }
    assert_eq!(fixture.metric("feed_lookups_total"), 1);

    // Once the first of them have left memory, the same question has another answer.
    publish_fast(&fixture, &Draft::at(0).under(1).times(500));
    let mut reader = fixture.reader();
    reader.open(open(1, Form::IDS, Start::Beginning, under(2, WriteKey::Open, at(0))));
    assert!(matches!(reader.read(1)[..], [Got::Skipped(offset)] if offset >= 503));
    assert_eq!(fixture.metric("feed_lookups_total"), 1);
}

#[test]
fn a_reader_that_stops_reading_skips_to_the_present_and_can_list_the_gap() {
    let fixture = Fixture::new();
    let mut reader = fixture.reader();
    reader.open(open(1, WHOLE, Start::Beginning, at(0)));
    let sent = large(0, 200);
    publish(&fixture.url(), &sent);
    std::thread::sleep(CHAT_SKIP_AFTER + Duration::from_millis(100));

    let mut got = reader.read(1);
    assert_eq!(got.pop(), Some(Got::Skipped(200)));
    assert!(got.len() < 100 && got == whole(&sent[..got.len()]));
    let gap = Range::Offsets { from: got.len() as u64, to: 200 };
    assert_eq!(reader.list(Form::IDS, gap, &at(0)), ids(sent[got.len()..].iter().rev()));
    let next = Draft::at(0).times(1);
    publish(&fixture.url(), &next);
    assert_eq!(reader.read(1), whole(&next));
    assert_eq!(fixture.metric("slow_readers_total"), 0);
    wait_until("the skip is counted", || fixture.metric("feed_skips_total") == 1);
}

#[test]
fn a_reader_that_resumes_and_cannot_keep_up_is_skipped_sooner() {
    let fixture = Fixture::new();
    publish(&fixture.url(), &large(0, 200));
    let mut reader = fixture.reader();
    reader.open(open(1, WHOLE, Start::Beginning, at(0)));
    std::thread::sleep(SKIP_AFTER + Duration::from_millis(100));
    assert_eq!(reader.read(1).pop(), Some(Got::Skipped(200)));
}

#[test]
fn a_skip_spares_what_came_to_quiet_addresses() {
    let fixture = Fixture::new();
    let mut reader = fixture.reader();
    reader.open(open(1, WHOLE, Start::Beginning, Filter::at([address(0), address(1)])));
    let quiet = Draft::at(1).times(2);
    publish(&fixture.url(), &[large(0, 200), quiet.clone()].concat());
    std::thread::sleep(CHAT_SKIP_AFTER + Duration::from_millis(100));
    let got = reader.read(1);
    assert_eq!(got[got.len() - 3..], [whole(&quiet), vec![Got::Skipped(202)]].concat());
}

#[test]
fn a_message_does_not_overtake_a_control_event_that_waits_for_its_tick() {
    let fixture = Fixture::new();
    let mut reader = fixture.reader();
    reader.open(open_as(1, Priority::Control, 10_000, at(0)));
    reader.open(open_as(2, Priority::Chat, 0, at(1)));
    // The first is not held, since the feed was quiet.
    let control = Draft::at(0).times(2);
    publish(&fixture.url(), &control[..1]);
    reader.until(|reply| matches!(reply, Reply::Reached { feed: 1, .. }).then_some(()));
    publish(&fixture.url(), &[control[1].clone(), Draft::at(1).sign()]);
    reader.until(|reply| matches!(reply, Reply::Event { number: 2, .. }).then_some(()));
    assert_eq!(reader.take(1), whole(&control));
}

#[test]
fn an_urgent_feed_overtakes_a_page_of_history_and_equal_requests_take_turns() {
    let fixture = Fixture::new();
    publish_fast(&fixture, &large(0, 200));
    let mut reader = fixture.reader();
    reader.open(open_as(1, Priority::Rotation, 0, at(1)));
    let (priority, form, range) = (Priority::History, WHOLE, EVERYTHING);
    let list =
        |request| Request::List { request, priority, form, limit: 200, range, filter: at(0) };
    reader.send(&[list(2), list(3)]);
    reader.next();
    publish(&fixture.url(), &Draft::at(1).times(1));
    reader.until(|reply| matches!(reply, Reply::Reached { feed: 1, .. }).then_some(()));
    let before = [2, 3].map(|request| reader.take(request).len());
    assert!(before[0] + before[1] < 200, "{before:?}");
    reader.until(|reply| matches!(reply, Reply::End { .. }).then_some(()));
    assert!(
        [2, 3].iter().zip(before).all(|(&request, had)| had + reader.take(request).len() >= 199)
    );
}

#[test]
fn a_quiet_feed_is_written_at_once_and_a_busy_one_on_its_ticks_or_for_a_sync() {
    let fixture = Fixture::new();
    let mut reader = fixture.reader();
    reader.open(open_as(1, Priority::ChatIds, 1_000, at(0)));
    reader.open(open_as(2, Priority::Control, 0, at(1)));
    let (began, sent) = (Instant::now(), Draft::at(0).times(200));
    publish(&fixture.url(), &[sent[0].clone(), Draft::at(1).sign()]);
    // The more urgent feed had its envelope later. If a busy relay notices both in one turn it writes that one first, so the
    // reader asks for one more turn. A sync of this priority hurries no less urgent feed.
    reader.until(|reply| matches!(reply, Reply::Reached { feed: 2, .. }).then_some(()));
    reader.send(&[Request::Sync { request: 8, priority: Priority::Control }]);
    reader.until(|reply| matches!(reply, Reply::Synced { .. }).then_some(()));
    assert_eq!(reader.take(1), whole(&sent[..1]));

    publish(&fixture.url(), &sent[1..]);
    let mut runs = 0;
    while reader.positions[&1].offset < 201 {
        runs += u64::from(matches!(reader.next(), Reply::Reached { .. }));
    }
    // A large run is cut into several messages.
    assert!(runs <= began.elapsed().as_secs() + 6, "{runs} runs");

    reader.open(open_as(3, Priority::Control, 10_000, at(2)));
    for envelope in Draft::at(2).times(2) {
        publish(&fixture.url(), std::slice::from_ref(&envelope));
        reader.send(&[Request::Sync { request: 9, priority: Priority::Control }]);
        reader.client.0.get_ref().set_read_timeout(Some(Duration::from_secs(5))).unwrap();
        reader.until(|reply| matches!(reply, Reply::Synced { .. }).then_some(()));
        assert_eq!(reader.take(3), whole([&envelope]));
    }
}

#[test]
fn an_envelope_reaches_every_one_of_a_crowd_of_quiet_feeds() {
    let fixture = Fixture::new();
    let mut readers: Vec<_> = (0..400).map(|_| fixture.reader()).collect();
    readers.iter_mut().for_each(|each| _ = each.open(open_as(1, Priority::Rotation, 0, at(0))));
    let rotation = Draft::at(0).times(1);
    publish(&fixture.url(), &rotation);
    for reader in &mut readers {
        reader.until(|reply| matches!(reply, Reply::Reached { .. }).then_some(()));
        assert_eq!(reader.take(1), whole(&rotation));
    }
}

#[test]
fn a_list_gets_past_more_junk_than_one_page_may_look_at() {
    let fixture = Fixture::new();
    let wanted = Draft { author: 1, created_at: now() - 1, ..Draft::at(0) }.times(1);
    publish(&fixture.url(), &wanted);
    publish_fast(&fixture, &Draft::at(0).times(33_000));
    let fixture = Fixture::open(fixture.stop(), Limits::UNTHROTTLED);
    let mut filter = at(0);
    filter.authors.insert(wanted[0].author);
    for range in [EVERYTHING, BY_DATE] {
        let pages = fixture.reader().pages(WHOLE, 10, range, &filter);
        assert!(pages.len() > 1);
        assert_eq!(pages.concat(), whole(&wanted));
    }
}

fn many_addresses(count: usize) -> Filter {
    Filter::at((0..count as u128).map(|number| Address(number.to_be_bytes())))
}

#[test]
fn each_limit_is_answered_with_a_refusal_and_the_connection_goes_on() {
    let fixture = Fixture::new();
    let priority = Priority::History;
    let feed = |number: usize, filter| open(number as u32, WHOLE, Start::Continue, filter);
    let list = |limit, filter| Request::List {
        request: 0,
        priority,
        form: WHOLE,
        limit,
        range: EVERYTHING,
        filter,
    };
    let too_many_ids = vec![Draft::at(0).sign().id().short(); MAX_FETCH + 1];
    let full = || many_addresses(MAX_FILTER_VALUES);
    let cases: [(Vec<Request>, Request); _] = [
        (vec![], feed(0, Filter::default())),
        (vec![], feed(0, many_addresses(MAX_FILTER_VALUES + 1))),
        (vec![], open_as(0, priority, 10_001, at(0))),
        ((1..=MAX_FEEDS).map(|number| feed(number, at(0))).collect(), feed(0, at(0))),
        ((1..=4).map(|number| feed(number, full())).collect(), feed(0, at(0))),
        (vec![], list(0, at(0))),
        (vec![], list(513, at(0))),
        (vec![], list(1, Filter::default())),
        (vec![], Request::Fetch { request: 0, priority, signatures: true, ids: too_many_ids }),
    ];
    for (allowed, refused) in cases {
        let mut reader = fixture.reader();
        allowed.into_iter().for_each(|request| _ = reader.open(request));
        reader.send(&[refused]);
        assert!(matches!(reader.next(), Reply::Refused { number: 0, .. }));
        reader.sync();
    }

    let mut reader = fixture.reader();
    let syncs = (0..=MAX_REQUESTS as u32).map(|request| Request::Sync { request, priority });
    reader.send(&syncs.collect::<Vec<_>>());
    assert!(
        matches!(reader.next(), Reply::Refused { number, .. } if number == MAX_REQUESTS as u32)
    );
    (0..MAX_REQUESTS).for_each(|_| assert!(matches!(reader.next(), Reply::Synced { .. })));
    drop(reader);
    wait_until("the feeds have ended with their connections", || fixture.metric("feeds") == 0);
}

#[test]
fn a_malformed_record_or_a_number_in_use_ends_the_connection() {
    let fixture = Fixture::new();
    let mut reader = fixture.reader();
    reader.client.0.send(Message::binary(vec![0, 1])).unwrap();
    assert!(matches!(reader.client.0.read(), Ok(Message::Close(_))));

    let mut reader = fixture.reader();
    reader.open(open(1, WHOLE, Start::Continue, at(0)));
    reader.send(&[Request::Sync { request: 1, priority: Priority::Chat }]);
    assert!(matches!(reader.client.0.read(), Ok(Message::Close(_))));
}
