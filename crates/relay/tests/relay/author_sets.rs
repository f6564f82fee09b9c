//! Sets of authors that go by a name.

use folkmoot_feeds::limits::{MAX_FILTER_VALUES, MAX_HELD};
use folkmoot_feeds::{
    AuthorSet, Filter, Form, Key, Namer, Priority, Reply, Request, Start, decode,
};

use crate::Fixture;
use crate::feed_client::{Draft, EVERYTHING, Reader, at, ids, keys, open, publish};

const SYNC: Request = Request::Sync { request: 9, priority: Priority::Refill };

fn by(authors: std::ops::Range<u8>) -> Filter {
    Filter { authors: authors.map(|seed| Key::from(&keys(seed))).collect(), ..at(0) }
}

fn list(request: u32, filter: Filter) -> Request {
    let (priority, form, limit, range) = (Priority::Control, Form::IDS, 10, EVERYTHING);
    Request::List { request, priority, form, limit, range, filter }
}

/// Sends `requests` and a sync as a client would. Returns the bytes that it sent before the sync was answered.
fn ask(reader: &mut Reader, requests: Vec<Request>) -> usize {
    let (mut namer, mut message, mut sent) = (Namer::default(), vec![], 0);
    requests.into_iter().chain([SYNC]).for_each(|request| namer.encode(request, &mut message));
    loop {
        if !message.is_empty() {
            reader.send(&decode(&message).collect::<Result<Vec<_>, _>>().unwrap());
            sent += std::mem::take(&mut message).len();
        }
        match reader.next() {
            Reply::Wanted { name } => assert!(namer.define(name, &mut message)),
            Reply::Synced { .. } => return sent,
            reply => assert!(!matches!(reply, Reply::Refused { .. }), "{reply:?}"),
        }
    }
}

#[test]
fn the_first_client_sends_each_set_once_and_the_others_never() {
    let fixture = Fixture::new();
    let sent = [1, 150, 250].map(|author| Draft { author, ..Draft::at(0) }.sign());
    publish(&fixture.url(), &sent);
    for most_bytes in [(231 + 31) * 32 + 300, 300] {
        let mut reader = fixture.reader();
        let feed = |number, filter| open(number, Form::IDS, Start::Beginning, filter);
        let requests = vec![feed(1, by(0..231)), feed(2, by(0..31)), list(3, by(0..231))];
        assert!(ask(&mut reader, requests) < most_bytes);
        // The sync has waited for the feeds, though it needed no set itself.
        assert_eq!([1, 2].map(|feed| reader.take(feed)), [ids(&sent[..2]), ids(&sent[..1])]);
        assert_eq!(reader.read(3), ids(sent[..2].iter().rev()));
        assert_eq!(fixture.metric("author_sets_wanted_total"), 2);
    }
}

#[test]
fn a_name_stands_only_for_its_own_keys_and_for_the_record_that_follows_it() {
    let fixture = Fixture::new();
    let sent = [Draft { author: 200, ..Draft::at(0) }.sign()];
    publish(&fixture.url(), &sent);
    let name = AuthorSet::new(by(0..20).authors).name();
    let mut reader = fixture.reader();
    let feed = |number| open(number, Form::IDS, Start::Beginning, at(0));
    reader.send(&[Request::Authors { number: 2, name }, feed(1), feed(2)]);
    assert_eq!((reader.read(1), reader.read(2)), (ids(&sent), ids(&sent)));

    let wrong = Request::Define { authors: by(190..210).authors };
    reader.send(&[Request::Authors { number: 3, name }, feed(3), wrong]);
    assert_eq!(reader.next(), Reply::Wanted { name });
    reader.send(&[Request::Define { authors: by(0..20).authors }]);
    assert_eq!(reader.read(3), []);
}

#[test]
fn a_named_set_counts_toward_the_limits_and_few_records_wait_for_it() {
    let fixture = Fixture::new();
    let key = |number: usize| Key(std::array::from_fn(|index| (number >> (index % 2 * 8)) as u8));
    let authors = std::collections::BTreeSet::from_iter((0..MAX_FILTER_VALUES).map(key));
    let named = Request::Authors { number: 1, name: AuthorSet::new(authors.clone()).name() };
    let mut reader = fixture.reader();
    reader.send(&[named, list(1, at(0)), Request::Define { authors }]);
    assert!(matches!(reader.next(), Reply::Wanted { .. }));
    assert!(matches!(reader.next(), Reply::Refused { number: 1, .. }));

    let name = AuthorSet::new(by(0..20).authors).name();
    reader.send(&[Request::Authors { number: 1, name }, list(1, at(0))]);
    reader.send(&vec![Request::Close { feed: 5 }; MAX_HELD]);
    assert_eq!((reader.try_next(), reader.try_next()), (Some(Reply::Wanted { name }), None));
}
