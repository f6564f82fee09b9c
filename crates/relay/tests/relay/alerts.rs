//! Alerts, which say once that an address has news.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use folkmoot_feeds::limits::{MAX_ALERTS, MAX_FILTER_VALUES};
use folkmoot_feeds::{
    Address, AddressSet, Addresses, Filter, Form, Priority, Range, Reply, Request, Start, WriteKey,
};
use folkmoot_relay::Limits;

use crate::Fixture;
use crate::client::now;
use crate::feed_client::{Draft, Reader, address, at, ids, publish, under};

/// An address's seed is its place.
fn set() -> BTreeSet<Address> {
    (0..=u8::MAX).map(address).collect()
}

fn named() -> Addresses {
    Addresses::Named(AddressSet::new(set()).name())
}

/// All places but 9 are armed.
fn alert(
    alert: u32,
    addresses: Addresses,
    (since, from): (u64, u64),
    interval_ms: Option<u32>,
) -> Request {
    let armed = (0..256).filter(|&place| place != 9).collect();
    Request::Alert { alert, addresses, armed, since, from, interval_ms }
}

/// The offset and the places of the next news, or else the reason for a refusal.
fn answer(reader: &mut Reader) -> Result<(u64, Vec<u32>), String> {
    match reader.next() {
        Reply::News { offset, places, .. } => Ok((offset, places)),
        Reply::Refused { reason, .. } => Err(reason),
        other => panic!("{other:?}"),
    }
}

fn first_news(
    fixture: &Fixture,
    addresses: Addresses,
    from: (u64, u64),
) -> Result<Vec<u32>, String> {
    let mut reader = fixture.reader();
    reader.send(&[alert(1, addresses, from, None)]);
    answer(&mut reader).map(|(_, places)| places)
}

/// The places that are told of before a sync is answered.
fn synced_news(reader: &mut Reader) -> Vec<u32> {
    reader.send(&[Request::Sync { request: 99, priority: Priority::Control }]);
    let mut all = Vec::new();
    while let Reply::News { places, .. } = reader.next() {
        all.extend(places);
    }
    all
}

#[test]
fn an_armed_address_is_told_of_once_and_with_a_sync() {
    let fixture = Fixture::new();
    let mut reader = fixture.reader();
    reader.send(&[alert(1, Addresses::Listed(set()), (0, 0), None)]);
    assert_eq!(answer(&mut reader), Ok((0, vec![])));
    let ephemeral = Draft { ephemeral: true, ..Draft::at(5) };
    let drafts = [Draft::at(200), Draft::at(9), Draft::at(3), Draft::at(3), ephemeral];
    publish(&fixture.url(), &drafts.map(|draft| draft.sign()));
    assert_eq!(synced_news(&mut reader), [3, 200]);
    publish(&fixture.url(), &[Draft::at(3).sign(), Draft::at(4).sign()]);
    assert_eq!(synced_news(&mut reader), [4]);
    reader.send(&[Request::Close { feed: 1 }]);
    publish(&fixture.url(), &[Draft::at(6).sign()]);
    assert_eq!(synced_news(&mut reader), [0; 0]);
}

#[test]
fn with_an_interval_news_comes_unasked() {
    let fixture = Fixture::new();
    let mut reader = fixture.reader();
    reader.send(&[alert(1, Addresses::Listed(set()), (0, 0), Some(1_000))]);
    assert_eq!(answer(&mut reader), Ok((0, vec![])));
    for place in [7, 8] {
        publish(&fixture.url(), &[Draft::at(7).sign(), Draft::at(place).sign()]);
        assert_eq!(answer(&mut reader).unwrap().1, [u32::from(place)]);
    }
}

#[test]
fn a_look_that_finds_no_news_sends_no_feed_along() {
    let fixture = Fixture::new();
    let (priority, form, start, filter) = (Priority::Control, Form::IDS, Start::Continue, at(9));
    let mut reader = fixture.reader();
    reader.open(Request::Open { feed: 2, priority, form, interval_ms: 10_000, start, filter });
    reader.send(&[alert(1, Addresses::Listed(set()), (0, 0), Some(1_000))]);
    assert_eq!(answer(&mut reader).map(|(_, places)| places), Ok(Vec::new()));
    let began = Instant::now();
    for envelope in Draft::at(9).times(4) {
        publish(&fixture.url(), &[envelope]);
        std::thread::sleep(Duration::from_millis(1_100));
    }
    reader.send(&[Request::Sync { request: 99, priority }]);
    let replies = std::iter::repeat_with(|| reader.next());
    let replies = replies.take_while(|reply| !matches!(reply, Reply::Synced { .. }));
    let writes = replies.filter(|reply| matches!(reply, Reply::Reached { .. })).count() as u64;
    // One for the sync, and one for each tick that may have passed.
    assert!((1..=2 + began.elapsed().as_secs() / 10).contains(&writes), "{writes}");
}

#[test]
fn dates_and_offsets_bound_it_alike_in_memory_and_on_disk() {
    let (mut fixture, now) = (Fixture::new(), now());
    let dated = |place, age| Draft { created_at: now - age, ..Draft::at(place) }.sign();
    publish(&fixture.url(), &[dated(1, 10), dated(1, 500), dated(2, 100), dated(3, 500)]);
    for _ in 0..2 {
        assert!(first_news(&fixture, named(), (0, 0)).unwrap_err().starts_with("invalid:"));
        assert_eq!(first_news(&fixture, Addresses::Listed(set()), (0, 0)), Ok(vec![1, 2, 3]));
        assert_eq!(first_news(&fixture, named(), (now - 100, 0)), Ok(vec![1, 2]));
        assert_eq!(first_news(&fixture, named(), (now - 99, 0)), Ok(vec![1]));
        assert_eq!(first_news(&fixture, named(), (0, 2)), Ok(vec![2, 3]));
        assert_eq!(first_news(&fixture, named(), (0, 4)), Ok(vec![]));
        fixture = Fixture::open(fixture.stop(), Limits::UNTHROTTLED);
    }
}

#[test]
fn a_list_of_the_latest_has_only_matches_that_nothing_at_their_address_follows() {
    let (fixture, now) = (Fixture::new(), now());
    let dated = |place, age| Draft { created_at: now - age, ..Draft::at(place).under(1) }.sign();
    let [busy, typed_in, old] = [dated(1, 0), dated(2, 0), dated(5, 100)];
    let typing = Draft { ephemeral: true, ..Draft::at(2) }.sign();
    let (stranger, refilled) = (Draft::at(3).under(2).sign(), dated(4, 9));
    publish(&fixture.url(), &[dated(1, 1), busy.clone(), typed_in.clone(), typing, old]);
    publish(&fixture.url(), &[dated(3, 0), stranger, dated(4, 0), refilled, dated(200, 0)]);
    first_news(&fixture, Addresses::Listed(set()), (0, 0)).unwrap();
    let filter = Filter { since: now - 50, ..Filter::at((0..9).map(address)) };
    let filter = under(1, WriteKey::Open, filter);
    assert_eq!(fixture.reader().list(Form::IDS, Range::Latest, &filter), ids([&typed_in, &busy]));
    assert_eq!(fixture.reader().pages(Form::IDS, 1, Range::Latest, &filter), [ids([&busy])]);
}

#[test]
fn what_breaks_a_limit_is_refused() {
    let fixture = Fixture::new();
    let too_many = (0..=MAX_FILTER_VALUES as u128).map(|it| Address(it.to_be_bytes())).collect();
    let mut reader = fixture.reader();
    for (addresses, interval_ms) in [
        (too_many, None),
        (BTreeSet::new(), None),
        ([address(0)].into(), None),
        (set(), Some(999)),
        (set(), Some(10_001)),
    ] {
        reader.send(&[alert(1, Addresses::Listed(addresses), (0, 0), interval_ms)]);
        assert!(answer(&mut reader).is_err());
    }
    for number in 0..=MAX_ALERTS {
        reader.send(&[alert(number as u32, Addresses::Listed(set()), (0, 0), None)]);
        assert_eq!(answer(&mut reader).is_ok(), number < MAX_ALERTS);
    }
}
