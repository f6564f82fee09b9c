//! Copies go past the limits on rate, and past no others.

use std::collections::BTreeMap;

use folkmoot_feeds::limits::{MAX_BULK_FETCH, MAX_BULK_PAGE, MAX_COPY_BYTES, MAX_FETCH, MAX_PAGE};
use folkmoot_feeds::{COPIES, Envelope, Form, Priority, Range, Reply, Request, encode_copy};
use folkmoot_relay::Limits;
use tungstenite::Message;

use crate::Fixture;
use crate::client::{Client, now};
use crate::feed_client::{Draft, WHOLE, at, json, whole};

/// So low that nothing is made up while a test runs.
const NEXT_TO_NONE: Option<f64> = Some(0.000_1);

fn old() -> Draft {
    Draft { created_at: now() - 3_600, ..Draft::at(1) }
}

fn send(client: &mut Client, copies: &[Envelope]) {
    for some in copies.chunks(10) {
        let mut message = Vec::new();
        some.iter().for_each(|copy| encode_copy(copy, &mut message));
        client.0.send(Message::binary(message)).unwrap();
    }
}

/// The reason that each is given, in their order.
fn answers(client: &mut Client, copies: &[Envelope]) -> Vec<Result<String, String>> {
    let answer = |_| {
        let (_, id, is_taken, reason): (String, String, bool, String) =
            serde_json::from_value(client.receive()).unwrap();
        (id, if is_taken { Ok(reason) } else { Err(reason) })
    };
    let mut answers = BTreeMap::from_iter(copies.iter().map(answer));
    let id = |copy: &Envelope| String::from_iter(copy.id().0.map(|byte| format!("{byte:02x}")));
    copies.iter().map(|copy| answers.remove(&id(copy)).unwrap()).collect()
}

fn copy(client: &mut Client, copies: &[Envelope]) -> Vec<Result<String, String>> {
    send(client, copies);
    answers(client, copies)
}

#[test]
fn old_copies_spend_none_of_the_burst_and_come_back_in_one_request() {
    let limits =
        Limits { events_per_connection_s: NEXT_TO_NONE, burst_events: 1, ..Limits::DEFAULT };
    let fixture = Fixture::with(Limits { copies_per_s: None, ..limits });
    let (mut client, copies) = (fixture.connect(), old().under(2).times(MAX_BULK_FETCH));
    assert!(copy(&mut client, &copies).iter().all(|answer| *answer == Ok(String::new())));
    client.publish(&json(&Draft::at(2).sign())).unwrap();

    let (mut reader, priority) = (fixture.reader(), Priority::Refill);
    let ids = Vec::from_iter(copies.iter().map(|copy| copy.id().short()));
    let (range, limit) = (Range::Dates { after: None }, MAX_BULK_PAGE);
    for request in [
        Request::Fetch { request: 0, priority, signatures: true, ids },
        Request::List { request: 1, priority, form: Form::IDS, limit, range, filter: at(1) },
    ] {
        reader.send(&[request]);
        reader.until(|reply| matches!(reply, Reply::End { rest: None, .. }).then_some(()));
    }
    assert_eq!(reader.take(0), whole(&copies));
    assert_eq!(reader.take(1).len(), copies.len());
}

#[test]
fn only_a_refill_may_ask_for_more_and_only_for_ids_in_a_list() {
    let fixture = Fixture::new();
    let fetch = |priority, count| {
        let ids = vec![old().sign().id().short(); count];
        Request::Fetch { request: 0, priority, signatures: true, ids }
    };
    let list = |priority, form, limit| {
        let range = Range::Dates { after: None };
        Request::List { request: 0, priority, form, limit, range, filter: at(1) }
    };
    for request in [
        fetch(Priority::History, MAX_FETCH + 1),
        fetch(Priority::Refill, MAX_BULK_FETCH + 1),
        list(Priority::History, Form::IDS, MAX_PAGE + 1),
        list(Priority::Refill, WHOLE, MAX_PAGE + 1),
        list(Priority::Refill, Form::IDS, MAX_BULK_PAGE + 1),
    ] {
        let mut reader = fixture.reader();
        reader.send(&[request]);
        assert!(matches!(reader.next(), Reply::Refused { .. }));
    }
}

#[test]
fn a_copy_is_judged_like_any_event() {
    let fixture = Fixture::with(Limits::DEFAULT);
    let (mut client, sound) = (fixture.connect(), old().under(2).sign());
    let others_proof = Draft { author: 3, ..old() }.under(2).sign().write;
    let unsound = [
        Envelope { bucket: 8, ..sound.clone() },
        Envelope { signature: None, ..old().sign() },
        Envelope { write: others_proof, ..old().sign() }.signed(&crate::feed_client::keys(0)),
        Draft { ephemeral: true, ..old() }.sign(),
        Draft { bytes: 60_000, ..old() }.sign(),
        Draft { created_at: now() + 3_600, ..old() }.sign(),
    ];
    for answer in copy(&mut client, &unsound) {
        assert!(answer.unwrap_err().starts_with("invalid:"));
    }
    let sound = [sound];
    assert_eq!(copy(&mut client, &sound), [Ok(String::new())]);
    assert!(copy(&mut client, &sound).remove(0).unwrap().starts_with("duplicate:"));

    client.0.send(Message::binary(vec![COPIES, 7])).unwrap();
    assert_eq!(client.try_receive(), None);
}

#[test]
fn copies_get_no_more_room_than_events() {
    let copies = old().times(100);
    let max_storage_bytes = Some(40 * copies[0].to_json().unwrap().len() as u64);
    let limits = Limits { max_storage_bytes, ..Limits::DEFAULT };
    let (by_events, by_copies) = (Fixture::with(limits.clone()), Fixture::with(limits));
    let (mut publisher, mut copier) = (by_events.connect(), by_copies.connect());
    let mut taken = 0;
    for each in copies.chunks(1) {
        let answer = publisher.publish(&json(&each[0]));
        assert_eq!(copy(&mut copier, each).remove(0), answer);
        taken += usize::from(answer.is_ok());
    }
    assert!((1..=30).contains(&taken), "{taken}");
}

/// Those that are taken use the rate of all copies, or else half of the connection's burst.
#[test]
fn copies_beyond_their_rate_wait_and_let_chat_pass() {
    for (draft, copies_per_s, taken) in [(old(), NEXT_TO_NONE, 7), (Draft::at(1), None, 6)] {
        let limits =
            Limits { events_per_connection_s: NEXT_TO_NONE, burst_events: 10, ..Limits::DEFAULT };
        let fixture = Fixture::with(Limits { copies_per_s, ..limits });
        // Dated ahead, so that it stays recent however slow the test is.
        let copies = Draft { created_at: draft.created_at + 600, ..draft }.times(20);
        let mut client = fixture.connect();
        send(&mut client, &copies);
        assert!(answers(&mut client, &copies[..taken]).iter().all(Result::is_ok));
        for _ in 0..4 {
            client.publish(&json(&Draft::at(2).sign())).unwrap();
        }

        let large = Draft { bytes: 20_000, ..old() }.times(MAX_COPY_BYTES / 20_000 + 2);
        send(&mut client, &large);
        let refusal = client.receive();
        assert!(refusal[3].as_str().unwrap().starts_with("rate-limited:"), "{refusal}");
    }
}

#[test]
fn forged_copies_are_judged_no_faster_than_their_address_may_publish() {
    let fixture = Fixture::with(Limits {
        events_per_connection_s: NEXT_TO_NONE,
        burst_events: 4,
        publishers_per_client: Some(1.0),
        copies_per_s: None,
        ..Limits::DEFAULT
    });
    let forge = |sound: Envelope| Envelope { bucket: sound.bucket.wrapping_add(1), ..sound };
    let (mut client, forged) =
        (fixture.connect(), Vec::from_iter(old().times(10).into_iter().map(forge)));
    send(&mut client, &forged);
    assert!(answers(&mut client, &forged[..5]).iter().all(Result::is_err));
    let refusal = client.publish(&json(&Draft::at(2).sign())).unwrap_err();
    assert!(refusal.starts_with("rate-limited:"), "{refusal}");
}
