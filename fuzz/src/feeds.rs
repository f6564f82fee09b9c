//! The binary records of the feeds extension, alone and as a relay acts on them.

use std::fmt::Debug;
use std::sync::Once;

use folkmoot_feeds::{
    Address, Envelope, Filter, Form, Key, Priority, Range, Reply, Request, Start, WriteKey, decode,
    encode,
};
use folkmoot_protocol::wire::{self, Tag};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tungstenite::Message;

use crate::Target;
use crate::relay::{RELAY, connect, exchange};
use crate::session::key;

const ADDRESS: [u8; 16] = [1; 16];
const STORED_ENVELOPES: u64 = 40;
/// The number of the request that ends each input.
const LAST: u32 = u32::MAX;

/// The input is tried as requests, as replies and as an envelope's JSON.
pub const RECORDS: Target = Target {
    name: "feed_records",
    run: |input| {
        let (requests, replies) = (round_trip::<Request>(input), round_trip::<Reply>(input));
        for reply in &replies {
            if let Reply::Event { envelope, .. } = reply
                && let Some(Ok(read)) = envelope.to_json().map(|json| Envelope::from_json(&json))
            {
                assert_eq!(read, (envelope.id(), envelope.clone()));
            }
        }
        let json = str::from_utf8(input).ok().and_then(crate::relay::signed);
        let read = json.and_then(|json| Envelope::from_json(&json).ok());
        if let Some((_, envelope)) = &read {
            assert_eq!(Envelope::from_json(&envelope.to_json().unwrap()).ok(), read);
        }
        (read.is_some() || !requests.is_empty() || !replies.is_empty()).then_some(())
    },
    seeds: || {
        let (_, envelope) = Envelope::from_json(stored(1).json()).unwrap();
        let event = message([Reply::Event { number: 1, envelope }]);
        vec![message(requests()), event, stored(1).json().into()]
    },
};

/// The input is one binary message. The relay must answer a request that follows it, or close the connection.
pub const RELAY_FEEDS: Target = Target {
    name: "relay_feeds",
    run: |input| {
        static FILLED: Once = Once::new();
        FILLED.call_once(|| {
            exchange((1..=STORED_ENVELOPES).map(|date| stored(date).frame.to_string()));
        });
        let mut socket = connect(&RELAY.0);
        for bytes in
            [input.into(), message([Request::Sync { request: LAST, priority: Priority::Refill }])]
        {
            socket.write(Message::binary(bytes)).unwrap();
        }
        socket.flush().ok()?;
        loop {
            let replies = match socket.read().expect("the relay answers") {
                Message::Binary(replies) => replies,
                Message::Ping(_) => continue,
                _ => return None,
            };
            for reply in decode(&replies) {
                match reply.expect("the relay sends only valid records") {
                    Reply::Synced { request: LAST, .. } => return Some(()),
                    Reply::Refused { number: LAST, .. } | Reply::Wanted { .. } => return None,
                    _ => {}
                }
            }
        }
    },
    seeds: || {
        requests().into_iter().map(|one| message([one])).chain([message(requests())]).collect()
    },
};

fn stored(date: u64) -> wire::Envelope {
    wire::Envelope::new(&key(0), wire::KIND, date, &[Tag(ADDRESS)], b"content")
}

fn requests() -> Vec<Request> {
    let (priority, form) = (Priority::Control, Form { whole_below: 100, signatures: true });
    let filter = Filter::at([Address(ADDRESS)]);
    let narrow = Filter {
        authors: [Key(key(0).public().0)].into(),
        write_keys: [(Key([2; 32]), WriteKey::ClosedBy(Address(ADDRESS)))].into(),
        until: Some(9),
        ..filter.clone()
    };
    let open =
        |feed, start, filter| Request::Open { feed, priority, form, interval_ms: 0, start, filter };
    let list = |request, range| Request::List {
        request,
        priority,
        form,
        limit: 5,
        range,
        filter: filter.clone(),
    };
    let ids = vec![Envelope::from_json(stored(1).json()).unwrap().0.short()];
    vec![
        open(1, Start::Beginning, filter.clone()),
        open(2, Start::Continue, narrow),
        list(3, Range::Offsets { from: 0, to: 100 }),
        list(4, Range::Dates { after: None }),
        list(40, Range::Latest),
        Request::Fetch { request: 5, priority, signatures: false, ids },
        Request::Close { feed: 1 },
    ]
}

pub fn message<T: Serialize>(records: impl IntoIterator<Item = T>) -> Vec<u8> {
    let mut message = Vec::new();
    records.into_iter().for_each(|record| encode(&record, &mut message));
    message
}

/// The records that `input` starts with, which must be the same once encoded and decoded again.
fn round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(input: &[u8]) -> Vec<T> {
    let records = Vec::from_iter(decode::<T>(input).map_while(Result::ok));
    let again: Result<Vec<T>, _> = decode(&message(&records)).collect();
    assert_eq!(again.as_ref(), Ok(&records));
    records
}
