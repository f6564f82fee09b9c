//! Envelopes are given only to those who know where to look, and nobody can delete them.

use folkmoot_feeds::Form;
use folkmoot_relay::{Config, Limits, MirrorError, Relay, mirror};
use nostr::Keys;
use serde_json::json;

use crate::Fixture;
use crate::client::{now, sign};
use crate::feed_client::{self, Draft, EVERYTHING, at, ids};
use crate::line::connect_from;

#[test]
fn a_stranger_gets_no_envelope_without_its_address_or_id() {
    let (fixture, author) = (Fixture::new(), Keys::generate());
    let tags = [["z", "secret"], ["y", "07"]];
    let [stored, note, live, ephemeral, last] =
        [(4747, "a"), (1, "b"), (4747, "c"), (24747, "d"), (1, "e")]
            .map(|(kind, content)| sign(&author, kind, now(), &tags, content));
    let mut publisher = fixture.connect();
    publisher.publish_all(&[stored.clone(), note.clone()]);
    let stranger = || connect_from(&fixture, 2).client;

    for filter in [json!({ "kinds": [4747] }), json!({ "kinds": [1, 24747], "#y": ["07"] })] {
        let mut client = stranger();
        for request in
            [json!(["REQ", "s", { "#z": ["a"] }, filter]), json!(["NEG-OPEN", "s", filter, "61"])]
        {
            client.send(request);
            assert!(client.receive()[2].as_str().unwrap().starts_with("restricted:"));
        }
    }
    assert_eq!(stranger().query(json!({ "#z": ["secret"], "kinds": [4747] }))[0], stored);
    assert_eq!(stranger().query(json!({ "ids": [stored["id"]] }))[0], stored);
    assert_eq!(publisher.query(json!({ "kinds": [4747] }))[0], stored);

    let broad = [json!({}), json!({ "#y": ["07"] }), json!({ "authors": [note["pubkey"]] })];
    let listeners = broad.map(|filter| {
        let mut client = stranger();
        // An empty list of ids, which the relay answers with all of its own.
        client.send(json!(["NEG-OPEN", "n", filter, "6100000200"]));
        let answer = client.receive().to_string();
        let lists = |event: &serde_json::Value| answer.contains(event["id"].as_str().unwrap());
        assert!(lists(&note) && !lists(&stored));
        assert_eq!(client.subscribe("s", &[filter]), [json!(["EVENT", "s", note])]);
        client
    });
    publisher.publish_all(&[live, ephemeral, last.clone()]);
    for mut client in listeners {
        assert_eq!(client.receive()[2], last);
    }
}

#[test]
fn a_mirror_that_is_not_allowed_is_told_so() {
    let [source, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let upstream = Relay::start(Config::new(source.path())).unwrap();
    let outcome = mirror(copy.path(), &upstream.url(), &Limits::DEFAULT);
    assert!(matches!(outcome, Err(MirrorError::Upstream(why)) if why.contains("restricted:")));
}

#[test]
fn an_author_cannot_delete_an_envelope_before_or_after_it_arrives() {
    let fixture = Fixture::new();
    let author =
        Keys::new(nostr::SecretKey::from_slice(&feed_client::keys(0).secret_bytes()).unwrap());
    let envelopes = Draft::at(0).times(2);
    let [first, second] = [0, 1].map(|index| feed_client::json(&envelopes[index]));
    let note = sign(&author, 1, now(), &[], "");
    let targets = [&first, &second, &note].map(|event| ["e", event["id"].as_str().unwrap()]);
    let deletion = sign(&author, 5, now(), &targets, "");
    let vanish = sign(&author, 62, now() + 1, &[["relay", "ALL_RELAYS"]], "");
    for event in [&first, &note, &deletion, &vanish, &second] {
        fixture.connect().publish(event).unwrap();
    }

    let fixture = Fixture::open(fixture.stop(), Limits::UNTHROTTLED);
    assert!(fixture.connect().query(json!({ "ids": [note["id"]] })).is_empty());
    assert_eq!(fixture.reader().list(Form::IDS, EVERYTHING, &at(0)), ids(envelopes.iter().rev()));
}
