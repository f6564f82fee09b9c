//! Random events and filters against a naive relay, and random bytes against the parsers.

use std::cmp::Reverse;

use folkmoot_relay::Limits;
use nostr::Keys;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::{Value, json};
use tungstenite::Message;

use crate::Fixture;
use crate::client::{Client, envelope, sign};

const PAGE: usize = 12;
const KINDS: &[u16] = &[1, 1, 1, 4747, 4747, 0, 10_002, 20_000, 30_000];
const NAMES: &[&str] = &["z", "z", "y", "Z", "d", "p", "long"];
const VALUES: &[&str] = &["", "a", "ab", "abcd", "abcde", "\"é\""];

fn keys(number: u8) -> Keys {
    Keys::parse(&format!("{:064x}", number + 1)).unwrap()
}

fn events() -> impl Strategy<Value = Vec<Value>> {
    let tags = vec((select(NAMES), select(VALUES)).prop_map(<[&str; 2]>::from), 0..10);
    let event = (0..3_u8, select(KINDS), 0..12_u64, tags, "[a-z]{4}");
    vec(
        event
            .prop_map(|(author, kind, at, tags, text)| sign(&keys(author), kind, at, &tags, &text)),
        1..90,
    )
}

/// A filter in which `ids` still have to be picked from the events.
type Sketch = (Value, Option<Vec<Index>>);

fn sketch() -> impl Strategy<Value = Sketch> {
    let values = || option::weighted(0.3, vec(select(VALUES), 0..4));
    let date = || option::weighted(0.25, 0..12_u64);
    let authors =
        option::weighted(0.3, vec((0..4_u8).prop_map(|number| keys(number).public_key()), 0..3));
    let kinds = option::weighted(0.3, vec(select(KINDS), 0..4));
    let fields =
        (authors, kinds, values(), values(), values(), date(), date(), option::of(0..20_usize));
    let filter = fields.prop_map(|(authors, kinds, z, y, upper, since, until, limit)| {
        json!({
            "authors": authors, "kinds": kinds, "#z": z, "#y": y, "#Z": upper,
            "since": since, "until": until, "limit": limit,
        })
    });
    (filter, option::weighted(0.15, vec(any::<Index>(), 0..PAGE)))
}

fn finish((mut filter, ids): Sketch, events: &[Value]) -> Value {
    let pick = |picks: Vec<Index>| picks.into_iter().map(|pick| pick.get(events));
    filter["ids"] = json!(ids.map(|ids| pick(ids).map(|event| &event["id"]).collect::<Vec<_>>()));
    filter.as_object_mut().unwrap().retain(|_, value| !value.is_null());
    filter
}

fn tag_values<'a>(event: &'a Value, name: &'a str) -> impl Iterator<Item = &'a Value> {
    event["tags"].as_array().unwrap().iter().filter(move |tag| tag[0] == name).map(|tag| &tag[1])
}

fn matches(filter: &Value, event: &Value) -> bool {
    filter.as_object().unwrap().iter().all(|(field, wanted)| {
        let lists = |value| wanted.as_array().unwrap().contains(value);
        match field.as_str() {
            "ids" => lists(&event["id"]),
            "authors" => lists(&event["pubkey"]),
            "kinds" => lists(&event["kind"]),
            "since" => event["created_at"].as_u64() >= wanted.as_u64(),
            "until" => event["created_at"].as_u64() <= wanted.as_u64(),
            "limit" => true,
            tag => tag_values(event, &tag[1..]).any(lists),
        }
    })
}

fn order(event: &Value) -> (Reverse<Option<u64>>, Option<&str>) {
    (Reverse(event["created_at"].as_u64()), event["id"].as_str())
}

fn replaces(new: &Value, old: &Value) -> bool {
    let name = |event| tag_values(event, "d").next().cloned().unwrap_or(json!(""));
    let rivals = new["kind"] == old["kind"] && new["pubkey"] == old["pubkey"];
    let same_slot = match new["kind"].as_u64().unwrap() {
        0 | 10_002 => true,
        30_000 => name(new) == name(old),
        _ => false,
    };
    rivals && same_slot && order(new) < order(old)
}

fn answer<'a>(events: &'a [Value], filters: &[Value], page: usize) -> Vec<&'a Value> {
    let kept =
        |event: &&Value| event["kind"] != 20_000 && !events.iter().any(|new| replaces(new, event));
    let mut stored: Vec<_> = events.iter().filter(kept).collect();
    stored.sort_by_key(|event| order(event));
    let select = |filter| {
        let filter: &Value = filter;
        let limit = filter["limit"].as_u64().map_or(page, |limit| page.min(limit as usize));
        stored.iter().filter(move |event| matches(filter, event)).take(limit)
    };
    let selected: Vec<_> = filters.iter().flat_map(select).map(|event| &event["id"]).collect();
    stored.iter().copied().filter(|event| selected.contains(&&event["id"])).collect()
}

fn compare(
    client: &mut Client,
    events: &[Value],
    requests: &[Vec<Value>],
    page: usize,
) -> Result<(), TestCaseError> {
    for filters in requests {
        let frames = client.subscribe("s", filters);
        let found: Vec<_> = frames.iter().map(|frame| &frame[2]).collect();
        prop_assert_eq!(found, answer(events, filters, page), "{:?}", filters);
    }
    // Leaves open only a subscription that nothing matches.
    client.subscribe("s", &[json!({ "ids": [] })]);
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_iters: 200, ..ProptestConfig::default() })]

    #[test]
    fn stored_answers_are_those_of_a_naive_relay(events in events(), requests in vec(vec(sketch(), 1..4), 60)) {
        let limits = Limits { max_results_per_query: PAGE, ..Limits::UNTHROTTLED };
        let fixture = Fixture::with(limits.clone());
        let mut client = fixture.connect();
        let finish = |sketches: Vec<_>| sketches.into_iter().map(|sketch| finish(sketch, &events)).collect();
        let requests: Vec<Vec<_>> = requests.into_iter().map(finish).collect();
        // Replacement has to work within a commit and across commits, and the same requests are made
        // each time, so that a remembered answer must not outlive its truth.
        let mut published = 0;
        while published < events.len() {
            let burst = if published + 3 < events.len() { 25.min(events.len() - published - 3) } else { 1 };
            client.publish_all(&events[published..][..burst]);
            published += burst;
            compare(&mut client, &events[..published], &requests, PAGE)?;
        }
        let fixture = Fixture::open(fixture.stop(), limits.clone());
        compare(&mut fixture.connect(), &events, &requests, PAGE)?;
        let fixture = Fixture::open(fixture.stop(), Limits { max_results_per_query: 10 * PAGE, ..limits });
        compare(&mut fixture.connect(), &events, &requests, 10 * PAGE)?;
    }

    #[test]
    fn live_events_are_those_of_a_naive_relay(mut events in events(), requests in vec(vec(sketch(), 1..4), 30)) {
        events.retain(|event| [1, 4747, 20_000].contains(&event["kind"].as_u64().unwrap()));
        let last = envelope("last", 0, 1);
        events.push(last.clone());
        let fixture = Fixture::new();
        let (mut reader, mut publisher) = (fixture.connect(), fixture.connect());
        let mut open = vec![];
        for (name, sketches) in requests.into_iter().enumerate() {
            // Some names are used twice, so that removal from the index is tried too.
            let name = (name % 20).to_string();
            let mut filters: Vec<_> = sketches.into_iter().map(|sketch| finish(sketch, &events)).collect();
            filters.push(json!({ "#z": ["last"] }));
            reader.subscribe(&name, &filters);
            open.retain(|(other, _)| *other != name);
            open.push((name, filters));
        }
        publisher.publish_all(&events);
        let (mut frames, mut finished) = (vec![], 0);
        while finished < open.len() {
            frames.push(reader.receive());
            finished += usize::from(frames[frames.len() - 1][2] == last);
        }
        for (name, filters) in open {
            let found = frames.iter().filter(|frame| frame[1] == name).map(|frame| &frame[2]);
            let expected = events.iter().filter(|event| filters.iter().any(|filter| matches(filter, event)));
            prop_assert!(found.eq(expected), "{:?}", filters);
        }
    }

    #[test]
    fn no_message_harms_the_relay(
        edits in vec((any::<Index>(), any::<Index>(), 0..4_usize, r#"[\[\]{}",:\\0-9a-fe.-]{0,4}|\PC"#), 200),
        syncs in vec(vec(prop_oneof![0..4_u8, any::<u8>(), Just(0xff)], 0..60), 200),
    ) {
        let fixture = Fixture::new();
        let mut client = fixture.connect();
        client.publish_all(&(0..40).map(|second| envelope("a", second, 1)).collect::<Vec<_>>());
        let event = envelope("a", 1, 1);
        let filter = json!({ "#z": ["a"], "ids": [event["id"]], "limit": 9 });
        let valid = [json!(["EVENT", event]), json!(["REQ", "s", filter]), json!(["NEG-OPEN", "n", filter, "6100000200"])];
        for (message, place, cut, insert) in edits {
            let mut text = message.get(&valid).to_string();
            let at = place.index(text.len());
            text.replace_range(at..text.len().min(at + cut), &insert);
            client.0.send(Message::text(text)).unwrap();
        }
        for bytes in syncs {
            let hex = hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower);
            client.send(json!(["NEG-OPEN", "sync", {}, format!("61{hex}")]));
            while client.receive()[1] != "sync" {}
        }
        prop_assert!(fixture.relay.is_healthy());
    }
}
