//! What a crowd's lists cost the disk.

use std::cmp::Reverse;

use folkmoot_feeds::{
    Envelope, Filter, Form, Key, Priority, Range, Reply, Request, Start, WriteKey,
};
use folkmoot_relay::Limits;

use crate::Fixture;
use crate::client::{now, wait_until};
use crate::feed_client::{Draft, EVERYTHING, address, at, ids, json, keys, publish, under, whole};

const BY_DATE: Range = Range::Dates { after: None };
const VISITS: &str = "listing_visits_total";

#[test]
fn readers_who_ask_the_same_share_one_walk_and_still_get_what_has_come_since() {
    let fixture = Fixture::with(Limits::UNTHROTTLED);
    let by_owner = |age: u64| Draft { author: 1, created_at: now() - age, ..Draft::at(0) }.sign();
    let (old, newest, between) = (by_owner(30), by_owner(10), by_owner(20));
    publish(&fixture.url(), std::slice::from_ref(&old));
    let others: Vec<_> = Draft::at(0).times(1_000).iter().map(json).collect();
    fixture.connect().publish_all(&others);
    let filter = Filter { authors: [Key::from(&keys(1))].into(), ..at(0) };

    let mut reader = fixture.reader();
    (0..20).for_each(|_| assert_eq!(reader.list(Form::IDS, BY_DATE, &filter), ids([&old])));
    // A page is kept for only a few seconds, which a busy machine may use up.
    assert!((1_000..10_000).contains(&fixture.metric(VISITS)), "{}", fixture.metric(VISITS));

    assert_eq!(reader.pages(Form::IDS, 1, BY_DATE, &filter).concat(), ids([&old]));
    publish(&fixture.url(), &[newest.clone(), between.clone()]);
    let all = ids([&newest, &between, &old]);
    assert_eq!(reader.list(Form::IDS, BY_DATE, &filter), all);
    assert_eq!(reader.pages(Form::IDS, 1, BY_DATE, &filter).concat(), all);
}

#[test]
fn a_kept_page_is_not_used_once_the_log_has_dropped_what_came_after_it() {
    let fixture = Fixture::with(Limits { feed_memory_bytes: 10_000, ..Limits::UNTHROTTLED });
    let others = || Draft::at(0).times(300).iter().map(json).collect::<Vec<_>>();
    let filter = Filter { authors: [Key::from(&keys(1))].into(), ..at(0) };
    fixture.connect().publish_all(&others());
    assert_eq!(fixture.reader().list(Form::IDS, BY_DATE, &filter), []);

    let by_owner = Draft { author: 1, ..Draft::at(0) }.sign();
    publish(&fixture.url(), std::slice::from_ref(&by_owner));
    fixture.connect().publish_all(&others());
    assert_eq!(fixture.reader().list(Form::IDS, BY_DATE, &filter), ids([&by_owner]));
}

#[test]
fn an_envelope_that_many_fetch_is_read_from_the_disk_once() {
    let fixture = Fixture::new();
    let pack = [Draft { bytes: 20_000, ..Draft::at(0) }.sign()];
    publish(&fixture.url(), &pack);
    let fixture = Fixture::open(fixture.stop(), Limits::UNTHROTTLED);
    (0..5).for_each(|_| {
        assert_eq!(fixture.reader().fetch(vec![pack[0].id().short()], true), whole(&pack))
    });
    assert_eq!(fixture.metric("feed_loads_total"), 1);
}

#[test]
fn addresses_that_have_nothing_are_not_looked_for_on_the_disk() {
    let fixture = Fixture::new();
    let only = Draft::at(7).sign();
    publish(&fixture.url(), std::slice::from_ref(&only));
    // The relay first has to learn which addresses it has stored. Each filter differs, so that no kept page answers it.
    let mut since = 0;
    wait_until("a list of empty addresses is cheap", || {
        since += 1;
        let filter = Filter { since, ..Filter::at((0..200).map(address)) };
        let before = fixture.metric(VISITS);
        assert_eq!(fixture.reader().list(Form::IDS, BY_DATE, &filter), ids([&only]));
        fixture.metric(VISITS) - before < 400
    });
}

#[test]
fn a_list_under_a_new_write_key_does_not_go_through_the_chat_before_it() {
    let fixture = Fixture::with(Limits { feed_memory_bytes: 50_000, ..Limits::UNTHROTTLED });
    let chat: Vec<_> = Draft::at(0).under(1).times(2_000).iter().map(json).collect();
    fixture.connect().publish_all(&chat);
    let new = [2, 1].map(|age| Draft { created_at: now() - age, ..Draft::at(0).under(2) }.sign());
    publish(&fixture.url(), &new);
    let filter = under(2, WriteKey::Open, at(0));
    assert_eq!(fixture.reader().list(Form::IDS, BY_DATE, &filter), ids(new.iter().rev()));
    assert!(fixture.metric(VISITS) < 100, "{}", fixture.metric(VISITS));

    // Once they have left memory, the disk still has them.
    let chat: Vec<_> = Draft::at(0).under(1).times(500).iter().map(json).collect();
    fixture.connect().publish_all(&chat);
    let filter = Filter { since: 1, ..filter };
    assert_eq!(fixture.reader().list(Form::IDS, BY_DATE, &filter), ids(new.iter().rev()));
}

#[test]
fn those_who_ask_about_one_author_at_the_same_moment_do_not_each_go_through_the_log() {
    let fixture = Fixture::with(Limits::UNTHROTTLED);
    let demoted = [Draft { author: 1, created_at: now() - 30, ..Draft::at(0) }.sign()];
    publish(&fixture.url(), &demoted);
    let others: Vec<_> = Draft::at(0).times(1_000).iter().map(json).collect();
    fixture.connect().publish_all(&others);

    let filter = Filter { authors: [Key::from(&keys(1))].into(), ..at(0) };
    let (priority, form, limit, range) = (Priority::Control, Form::IDS, 16, BY_DATE);
    let list =
        |request| Request::List { request, priority, form, limit, range, filter: filter.clone() };
    let mut reader = fixture.reader();
    reader.send(&Vec::from_iter((0..16).map(list)));
    (0..16).for_each(|_| reader.until(|reply| matches!(reply, Reply::End { .. }).then_some(())));
    (0..16).for_each(|request| assert_eq!(reader.take(request), ids(&demoted)));
    assert!(fixture.metric(VISITS) < 4_000, "{}", fixture.metric(VISITS));
}

/// A relay that has these on its disk, and nothing in memory.
fn holding(envelopes: &[Envelope]) -> Fixture {
    let data = tempfile::tempdir().unwrap();
    let lines = Vec::from_iter(envelopes.iter().map(|envelope| envelope.to_json().unwrap()));
    folkmoot_relay::import(data.path(), lines.join("\n").as_bytes()).unwrap();
    Fixture::open(data, Limits::UNTHROTTLED)
}

fn by_date(envelopes: impl IntoIterator<Item = Envelope>) -> Vec<Envelope> {
    let mut all = Vec::from_iter(envelopes);
    all.sort_by_cached_key(|envelope| (Reverse(envelope.created_at), envelope.id()));
    all
}

#[test]
fn a_list_under_one_write_key_costs_the_same_however_much_the_disk_has_under_others() {
    let wanted = Draft::at(0).under(2).times(3);
    let [before, after] = [1, 3].map(|key| Draft::at(0).under(key).times(1_000));
    let fixture = holding(&[before, wanted.clone(), after].concat());
    let filter = under(2, WriteKey::Open, at(0));
    assert_eq!(fixture.reader().list(Form::IDS, EVERYTHING, &filter), ids(wanted.iter().rev()));
    assert_eq!(fixture.reader().list(Form::IDS, BY_DATE, &filter), ids(&by_date(wanted)));
    assert!(fixture.metric(VISITS) <= 3 * 32 + 6, "{}", fixture.metric(VISITS));
}

#[test]
fn pages_by_date_at_many_addresses_do_not_start_on_each_of_them() {
    let draft = |number: usize| Draft {
        addresses: (0..1 + number % 7 / 3).map(|more| ((number + 50 * more) % 250) as u8).collect(),
        created_at: now() - (number / 100) as u64,
        ..Draft::at(0)
    };
    let all = Vec::from_iter((0..1_000).map(|number| draft(number).sign()));
    let (fixture, filter) = (holding(&all), Filter::at((0..200).map(address)));
    let pages = fixture.reader().pages(Form::IDS, 50, BY_DATE, &filter);
    assert_eq!(pages.concat(), ids(&by_date(all.into_iter().filter(|each| filter.matches(each)))));
    // Each envelope is visited once, and loaded if it has three addresses. Starting on every address would take 100,000.
    assert!(fixture.metric(VISITS) < 8_000, "{}", fixture.metric(VISITS));
}

#[test]
fn a_list_at_many_quiet_addresses_does_not_go_through_the_busy_ones() {
    let draft = |address: u8, age: u64| Draft { created_at: now() - age, ..Draft::at(address) };
    let quiet = Vec::from_iter(
        (0..80).map(|number| draft(number % 40, 20 * u64::from(number / 40)).sign()),
    );
    let fixture = holding(&[quiet.clone(), draft(99, 10).times(5_000)].concat());
    let filter = Filter::at((0..40).map(address));
    assert_eq!(fixture.reader().list(Form::IDS, BY_DATE, &filter), ids(&by_date(quiet)));
    assert!(fixture.metric(VISITS) < 2_500, "{}", fixture.metric(VISITS));
}

#[test]
fn a_feed_that_keeps_up_never_searches_the_log_and_one_that_is_far_behind_misses_nothing() {
    let fixture = Fixture::new();
    let (priority, form, start) = (Priority::ChatIds, Form::IDS, Start::Continue);
    let filter = Filter::at((0..10).map(address));
    let mut reader = fixture.reader();
    reader.open(Request::Open { feed: 1, priority, form, interval_ms: 10_000, start, filter });
    let mut all = vec![];
    let mut read = |count| {
        let sent = Draft { addresses: vec![3, 4], ..Draft::at(0) }.times(count);
        fixture.connect().publish_all(&Vec::from_iter(sent.iter().map(json)));
        // The odd envelope waits for the store to say that it is new, and is overtaken.
        let (got, sent) = (reader.read(1), ids(&sent));
        assert!(got.len() == sent.len() && sent.iter().all(|id| got.contains(id)));
        let places = Vec::from_iter(got.iter().map(|id| sent.iter().position(|each| each == id)));
        assert!(places.windows(2).filter(|pair| pair[0] > pair[1]).count() <= 1 + count / 500);
        all.extend(got);
    };
    read(0);
    read(1_000);
    // It looked at its addresses once, when it opened.
    wait_until("the shard has reported", || fixture.metric("log_visits_total") > 0);
    assert_eq!(fixture.metric("log_visits_total"), 10);
    read(1_500);
    read(4_200);
    read(3);
    assert!(reader.list(Form::IDS, EVERYTHING, &at(3)).iter().rev().eq(&all));
}

#[test]
fn a_missed_message_is_listed_in_one_visit_and_fetched_without_the_disk() {
    let fixture = Fixture::new();
    let sent = Draft::at(0).times(500);
    fixture.connect().publish_all(&Vec::from_iter(sent.iter().map(json)));
    let mut reader = fixture.reader();
    assert_eq!(reader.list(Form::IDS, EVERYTHING, &at(0)), ids(sent.iter().rev()));
    for some in sent.chunks(64) {
        let wanted = some.iter().map(|envelope| envelope.id().short()).collect();
        assert_eq!(reader.fetch(wanted, true), whole(some));
    }
    let costs = ["log_visits_total", VISITS, "feed_loads_total"].map(|name| fixture.metric(name));
    assert_eq!(costs, [501, 0, 0]);
}
