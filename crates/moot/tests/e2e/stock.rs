//! Relays that others wrote, and the check of new ones. `make test-nostr-rs-relay` plays the first test on nostr-rs-relay.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde_json::{Value, json};

use crate::harness::{Front, Kind, Passage, Relay, World, until};

#[test]
fn a_community_moves_onto_them() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    let [ana] = world.admit(["ana"]);
    ana.say("before the move");
    let follower = ana.follow();

    let new = ["new-0", "new-1", "new-2"].map(|name| world.spare_relay_of(Kind::Stock, name));
    olive.ok(["relays", "set"].into_iter().chain(new.iter().map(|relay| relay.url())));
    olive.say("after the move");
    follower.prints("after the move");

    world.only([]);
    let phone = ana.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(phone.read(), ["before the move", "after the move"]);
}

fn names_kind(frame: &Value, kind: u16) -> bool {
    frame[0] == "REQ" && frame[2]["kinds"].as_array().is_some_and(|all| all.contains(&kind.into()))
}

/// Each is a setting of strfry or nostr-rs-relay.
#[test]
fn a_relay_that_would_fail_later_is_refused_with_the_reason() {
    let world = World::empty(Kind::Stock, 1);
    let relay = &world.relays[0];
    let bars_the_ephemeral_kind = Front::before(relay, |frame| match names_kind(&frame, 24747) {
        true => Passage::Answered(vec![json!(["CLOSED", frame[1], "kind not allowed: 24747"])]),
        false => Passage::On(frame),
    });
    let drops_ephemeral_events = Front::before(relay, |frame| match frame[1]["kind"] == 24747 {
        true => Passage::Answered(vec![json!(["OK", frame[1]["id"], true, ""])]),
        false => Passage::On(frame),
    });
    let mut open = BTreeSet::new();
    let has_ten_subscriptions = Front::before(relay, move |frame| {
        if frame[0] == "CLOSE" {
            open.remove(&frame[1].to_string());
        } else if frame[0] == "REQ" && open.len() == 10 {
            let notice = json!(["NOTICE", "ERROR: too many concurrent REQs"]);
            return Passage::Answered(vec![json!(["EOSE", frame[1]]), notice]);
        } else if frame[0] == "REQ" {
            open.insert(frame[1].to_string());
        }
        Passage::On(frame)
    });
    let mut requests = 0;
    let stalls_after_fifty_requests = Front::before(relay, move |frame| {
        requests += usize::from(frame[0] == "REQ");
        if requests > 50 { Passage::Answered(Vec::new()) } else { Passage::On(frame) }
    });
    let gives_three_events = Front::before(relay, |frame| Passage::On(capped(frame, 3)));
    let unfit = [
        (bars_the_ephemeral_kind, "kind not allowed: 24747"),
        (drops_ephemeral_events, "does not pass new events of kind 24747 on"),
        (has_ten_subscriptions, "too many concurrent REQs"),
        (stalls_after_fifty_requests, "does not answer requests as fast"),
        (gives_three_events, "it gave 3 of 16"),
    ];
    let urls = unfit.iter().map(|(front, _)| &*front.url);
    let create = ["create", "Commons", "--relay"].into_iter().chain(urls);
    let errors = world.owner.start(create).exits(1).errors();
    for (front, reason) in &unfit {
        let is_said = |line: &str| line.contains(&front.url) && line.contains(reason);
        assert!(errors.lines().any(is_said), "expected {reason:?} in {errors}");
    }
}

fn capped(mut frame: Value, most: u64) -> Value {
    if let Some(limit) = frame[2]["limit"].as_u64() {
        frame[2]["limit"] = limit.min(most).into();
    }
    frame
}

#[test]
fn all_of_a_channel_is_read_from_a_relay_that_gives_short_pages_and_does_not_say_so() {
    let world = World::empty(Kind::Ours, 1);
    let front = Front::before(&world.relays[0], |frame| Passage::On(capped(frame, 20)));
    let olive = &world.owner;
    olive.ok(["create", "Commons", "--relay", &front.url]);
    let lines = Vec::from_iter((0..180).map(|number| format!("line {number}")));
    olive.start(["send", "general", "--lines", "-"]).input(&lines.join("\n")).exits(0);
    let phone = olive.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(phone.list(["read", "general", "--limit", "1000"], "text"), lines);
}

#[test]
fn one_relay_is_refused_under_a_second_address() {
    for kind in [Kind::Ours, Kind::Stock] {
        let world = World::empty(kind, 2);
        let (olive, first, second) = (&world.owner, world.relays[0].url(), world.relays[1].url());
        let (alias, fault) = (format!("{first}/nostr"), format!("is the same relay as {first},"));
        olive.fails(["create", "Commons", "--relay", first, second, &alias], &fault);
        olive.ok(["create", "Commons", "--relay", first, second]);
        let front = Front::before(&world.relays[0], Passage::On);
        olive.fails(["relays", "add", &front.url], &fault);
        // A relay may still change its address.
        olive.ok(["relays", "set", &alias, second]);
    }
}

#[test]
fn a_wait_that_the_relays_cause_is_put_down_to_them() {
    static REFUSING: AtomicBool = AtomicBool::new(false);
    let world = World::empty(Kind::Ours, 1);
    let front = Front::before(&world.relays[0], |frame| match REFUSING.load(Relaxed) {
        true if frame[0] == "EVENT" => Passage::Answered(vec![json!([
            "OK",
            frame[1]["id"],
            false,
            "invalid: created_at too late"
        ])]),
        _ => Passage::On(frame),
    });
    world.owner.ok(["create", "Commons", "--relay", &front.url]);
    let link = world.owner.invite([]);
    REFUSING.store(true, Relaxed);
    let joining = world.home("ana").init().start(["join", &link]);
    until("the clock is named", || {
        joining.errors().contains("too late\"; check this device's clock")
    });
}

/// A relay for which all that has been said so far is too old.
fn refusing_old_chat(world: &World) -> (Front, Relay) {
    // Only chat, since the log can be given new dates.
    let is_chat = |event: &String| event.contains(r#"["w","#);
    let old = Vec::from_iter(world.relays[0].events().into_iter().filter(is_chat));
    let new = world.spare_relay("new");
    let front = Front::before(&new, move |frame| match frame[1]["id"].as_str() {
        Some(id) if old.iter().any(|event| event.contains(id)) => {
            Passage::Answered(vec![json!(["OK", id, false, "invalid: created_at too early"])])
        }
        _ => Passage::On(frame),
    });
    (front, new)
}

#[test]
fn old_chat_cannot_be_moved() {
    let world = World::on(Kind::Ours, 3);
    world.owner.say("too old");
    let (front, _new) = refusing_old_chat(&world);
    let is_moved = world.owner.start(["relays", "set", &front.url]).wait().success();
    assert_eq!(world.owner.read(), ["too old"]);
    crate::operating::known_bug::known_bug("old-chat-cannot-be-moved", is_moved);
}

#[test]
fn history_that_a_forced_move_leaves_behind_is_said_to_be_gone() {
    let world = World::on(Kind::Ours, 3);
    let olive = &world.owner;
    let [ana] = world.admit(["ana"]);
    ana.say("too old");
    let (front, _new) = refusing_old_chat(&world);
    olive.ok(["relays", "set", &front.url, "--anyway"]);
    olive.say("new");
    let phone = ana.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(phone.read_partly(), ["new"]);
}

#[test]
fn a_limit_that_comes_later_is_named_and_its_hold_ends_with_it() {
    type Refusal = fn(&Value) -> Vec<Value>;
    let refusals: [(&str, Refusal); 4] = [
        ("auth-required", |id| vec![json!(["AUTH", "x"]), json!(["CLOSED", id, "auth-required:"])]),
        ("slow down", |id| vec![json!(["CLOSED", id, "rate-limited: slow down"])]),
        ("concurrent REQs", |_| vec![json!(["NOTICE", "ERROR: too many concurrent REQs"])]),
        ("too large", |_| vec![json!(["NOTICE", "ERROR: bad req: total filter items too large"])]),
    ];
    let play = |(words, refusal): (&str, Refusal)| {
        let (world, refusing) = (World::empty(Kind::Ours, 1), Arc::new(AtomicBool::new(false)));
        let (olive, is_on) = (&world.owner, refusing.clone());
        let front = Front::before(&world.relays[0], move |frame| match is_on.load(Relaxed) {
            true if frame[0] == "REQ" => Passage::Answered(refusal(&frame[1])),
            _ => Passage::On(frame),
        });
        olive.ok(["create", "Commons", "--relay", &front.url]);
        refusing.store(true, Relaxed);
        let read = olive.start(["read", "general", "--timeout", "5"]).exits(4).errors();
        assert!(read.contains(words), "{read}");
        let sending = olive.start(["send", "general", "at last", "--timeout", "10m"]);
        sending.prints(words);
        refusing.store(false, Relaxed);
        sending.exits(0);
        assert_eq!(olive.read(), ["at last"]);
    };
    std::thread::scope(|scope| _ = refusals.map(|each| scope.spawn(move || play(each))));
}
