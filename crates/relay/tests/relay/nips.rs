//! NIP-01, NIP-09, NIP-11 and NIP-77, and WebSocket itself. `fuzz` covers what filters select.

use std::io::Write;

use folkmoot_relay::Limits;
use nostr::Keys;
use serde_json::{Value, json};
use tungstenite::Message;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};

use crate::Fixture;
use crate::client::{envelope, http, now, sign, wait_until};

#[test]
fn events_go_out_in_canonical_form_however_they_came_in() {
    let fixture = Fixture::new();
    let (mut reader, mut publisher) = (fixture.connect(), fixture.connect());
    reader.subscribe("a\"b", &[json!({})]);
    let event = sign(&Keys::generate(), 1, 7, &[["z", "é"]], "a/b\n");
    let mut noisy = event.clone();
    noisy["unsigned"] = json!("must not be passed on");
    let noisy =
        format!("{:#}", json!(["EVENT", noisy])).replace('é', "\\u00e9").replace('/', "\\/");
    publisher.0.send(Message::text(noisy)).unwrap();

    let (id, pubkey, sig) = (&event["id"], &event["pubkey"], &event["sig"]);
    let expected = format!(
        r#"["EVENT","a\"b",{{"id":{id},"pubkey":{pubkey},"created_at":7,"kind":1,"tags":[["z","é"]],"content":"a/b\n","sig":{sig}}}]"#
    );
    assert_eq!(reader.0.read().unwrap(), Message::text(expected));
}

#[test]
fn a_damaged_copy_is_refused_and_does_not_shut_out_the_real_one() {
    let fixture = Fixture::new();
    let (mut reader, mut publisher) = (fixture.connect(), fixture.connect());
    reader.subscribe("live", &[json!({})]);
    let (event, other) = (envelope("a", now(), 9), envelope("b", now() - 1, 8));
    for field in ["pubkey", "created_at", "tags", "content", "sig"] {
        for value in [&other[field], &json!(null), &json!("FF"), &json!(-1)] {
            let mut damaged = event.clone();
            damaged[field] = value.clone();
            assert!(publisher.publish(&damaged).unwrap_err().starts_with("invalid:"), "{damaged}");
        }
    }
    assert_eq!(publisher.publish(&event), Ok(String::new()));
    assert!(publisher.publish(&event).unwrap().starts_with("duplicate:"));
    publisher.publish(&other).unwrap();
    assert_eq!([reader.receive()[2].take(), reader.receive()[2].take()], [event, other]);
}

#[test]
fn a_subscription_is_replaced_by_its_name_and_ended_by_close() {
    let fixture = Fixture::new();
    let (mut reader, mut publisher) = (fixture.connect(), fixture.connect());
    reader.subscribe("s", &[json!({ "#z": ["old"] })]);
    reader.subscribe("s", &[json!({ "#z": ["new"] })]);
    reader.subscribe("closed", &[json!({})]);
    reader.send(json!(["CLOSE", "closed"]));
    wait_until("one subscription is left", || fixture.metric("subscriptions") == 1);
    let events = [envelope("old", now(), 1), envelope("new", now(), 1)];
    publisher.publish_all(&events);
    assert_eq!(reader.receive(), json!(["EVENT", "s", events[1]]));
    drop(reader);
    wait_until("none is left", || fixture.metric("subscriptions") == 0);
}

#[test]
fn only_the_author_can_delete_and_a_deletion_outlasts_a_restart() {
    let fixture = Fixture::new();
    let mut client = fixture.connect();
    let (author, stranger) = (Keys::generate(), Keys::generate());
    let note = sign(&author, 1, 10, &[], "note");
    let article = |at| sign(&author, 30_023, at, &[["d", "a:b"]], "article");
    let address = format!("30023:{}:a:b", author.public_key());
    let tags = [["e", note["id"].as_str().unwrap()], ["a", &address]];
    let kept = json!({ "kinds": [1, 30_023] });

    client.publish_all(&[note.clone(), article(10), sign(&stranger, 5, 20, &tags, "")]);
    assert_eq!(client.query(kept.clone()).len(), 2);
    client.publish(&sign(&author, 5, 20, &tags, "")).unwrap();
    assert!(client.query(kept.clone()).is_empty());

    let fixture = Fixture::open(fixture.stop(), Limits::DEFAULT);
    let mut client = fixture.connect();
    assert!(client.publish(&note).unwrap_err().starts_with("blocked:"));
    assert!(client.publish(&article(20)).unwrap_err().starts_with("blocked:"));
    let later = article(21);
    client.publish(&later).unwrap();
    assert_eq!(client.query(kept), [later]);
}

#[test]
fn the_information_document_has_a_date_and_is_open_to_browsers() {
    let fixture = Fixture::with(Limits { max_results_per_query: 100, ..Limits::DEFAULT });
    let response =
        http(&fixture.relay.url(), "GET / HTTP/1.1\r\nAccept: application/nostr+json\r\n\r\n");
    let (headers, body) = response.split_once("\r\n\r\n").unwrap();
    let date = headers.lines().find_map(|line| line.strip_prefix("Date: ")).unwrap();
    assert!(httpdate::parse_http_date(date).unwrap().elapsed().unwrap().as_secs() < 60);
    assert!(headers.contains("Access-Control-Allow-Origin: *"));
    assert!(headers.contains("Access-Control-Expose-Headers: Date"));
    let document: Value = serde_json::from_str(body).unwrap();
    assert_eq!(
        document["supported_extensions"],
        json!([
            "feeds",
            "feeds-author-sets",
            "feeds-deferred-oks",
            "feeds-alerts",
            "feeds-bulk",
            "lanes",
            "blossom",
            "push"
        ])
    );
    assert_eq!(document["limitation"]["max_limit"], 100);

    assert!(http(&fixture.relay.url(), "\0\0\0\r\n\r\n").starts_with("HTTP/1.1 400"));
    let endless = format!("GET / HTTP/1.1\r\nA: {}", "a".repeat(100_000));
    assert!(http(&fixture.relay.url(), &endless).starts_with("HTTP/1.1 400"));
}

#[test]
fn each_bad_message_is_answered_and_the_connection_goes_on() {
    let fixture = Fixture::new();
    let mut client = fixture.connect();
    let cases = [
        ("", "NOTICE", "invalid:"),
        ("[]", "NOTICE", "invalid:"),
        (r#"["EVENT",{}]"#, "NOTICE", "invalid:"),
        (r#"["COUNT","s",{}]"#, "NOTICE", "invalid:"),
        (r#"["REQ","",{}]"#, "NOTICE", "invalid:"),
        (r#"["REQ","s"]"#, "CLOSED", "invalid:"),
        (r#"["REQ","s",{"ids":["abc"]}]"#, "CLOSED", "invalid:"),
        (r#"["REQ","s",{"limit":-1}]"#, "CLOSED", "invalid:"),
        (r#"["REQ","s",{"have":0}]"#, "CLOSED", "unsupported:"),
        (r#"["REQ","s",{"search":"x"}]"#, "CLOSED", "unsupported:"),
        (r#"["NEG-OPEN","s",{},"zz"]"#, "NEG-ERR", "invalid:"),
        (r#"["NEG-OPEN","s",{},"00"]"#, "NEG-ERR", "invalid:"),
        (r#"["NEG-MSG","s","61"]"#, "NEG-ERR", "closed:"),
    ];
    for (message, verb, prefix) in cases {
        client.0.send(Message::text(message)).unwrap();
        let reply = client.receive();
        let reason = reply.as_array().unwrap().last().unwrap().as_str().unwrap();
        assert!(reply[0] == verb && reason.starts_with(prefix), "{message} got {reply}");
    }
    client.publish(&envelope("a", now(), 1)).unwrap();
}

#[test]
fn a_message_may_come_in_fragments_a_byte_at_a_time_around_a_ping() {
    let fixture = Fixture::new();
    let mut client = fixture.connect();
    let text = json!(["EVENT", envelope("a", now(), 1)]).to_string().into_bytes();
    let frames = [
        Frame::message(text[..200].to_vec(), OpCode::Data(Data::Text), false),
        Frame::ping("there?"),
        Frame::message(text[200..].to_vec(), OpCode::Data(Data::Continue), true),
    ];
    let mut bytes = vec![];
    for mut frame in frames {
        frame.header_mut().mask = Some([1, 2, 3, 4]);
        frame.format(&mut bytes).unwrap();
    }
    for byte in bytes {
        client.0.get_mut().write_all(&[byte]).unwrap();
        std::thread::sleep(std::time::Duration::from_micros(200));
    }
    assert_eq!(client.0.read().unwrap(), Message::Pong("there?".into()));
    assert_eq!(client.receive()[2], true);

    client.0.close(None).unwrap();
    assert!(client.0.read().unwrap().is_close());
}

#[test]
fn a_breach_of_websocket_closes_the_connection_with_its_code() {
    let fixture = Fixture::new();
    let cases = [
        (Message::binary("[]"), CloseCode::Invalid),
        (Message::text("x".repeat(300_000)), CloseCode::Size),
    ];
    for (message, code) in cases {
        let mut client = fixture.connect();
        client.0.send(message).unwrap();
        assert!(matches!(client.0.read(), Ok(Message::Close(Some(frame))) if frame.code == code));
    }
}

/// There are more than the relay looks at when it starts, so for the oldest only the store can tell.
#[test]
fn after_a_restart_each_new_event_is_delivered_once_and_no_old_one() {
    let (fixture, author, start) = (Fixture::new(), Keys::generate(), now());
    let stored: Vec<_> = (0..4_200).map(|age| envelope("a", start - age, 1)).collect();
    let deleted = sign(&author, 1, start, &[["z", "a"]], "");
    let deletion = sign(&author, 5, 1, &[["e", deleted["id"].as_str().unwrap()]], "");
    fixture.connect().publish_all(&stored);
    fixture.connect().publish(&deletion).unwrap();

    let fixture = Fixture::open(fixture.stop(), folkmoot_relay::Limits::UNTHROTTLED);
    let (mut publisher, mut reader) = (fixture.connect(), fixture.connect());
    reader.subscribe("live", &[json!({ "#z": ["a"], "limit": 0 })]);
    publisher.publish_all(&stored[4_000..]);
    assert!(publisher.publish(&deleted).unwrap_err().starts_with("blocked:"));
    for new in [1, start, 2].map(|date| envelope("a", date, 1)) {
        publisher.publish_all(&[new.clone(), new.clone()]);
        assert_eq!(reader.receive(), json!(["EVENT", "live", new]));
    }
}
