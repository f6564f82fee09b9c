//! A seeded test of the rule that a move leaves nothing behind in silence.
//!
//! Every kind of content is made and some is hidden. The community moves under faults, the old relays are destroyed, and the hiding
//! is undone. A new device must then get each item, or be told that it may lack something. `MOVE_SEED` plays another seed.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::Value;

use crate::files::write;
use crate::harness::{Kind, Member, Relay, World, together, until};

/// A post whose text is also its file's.
struct Item {
    /// How Bob's `read` names where it is.
    place: &'static str,
    text: String,
    id: String,
}

/// What a command lists, and whether it calls that whole.
fn ask<'a>(member: &Member, command: impl IntoIterator<Item = &'a str>) -> (Vec<Value>, bool) {
    let mut asked = member.start(["--json"].into_iter().chain(command));
    let is_whole = asked.wait().success();
    let answer = asked.exits(if is_whole { 0 } else { 4 }).output();
    let answer: Value = serde_json::from_str(&answer).unwrap();
    (if is_whole { &answer } else { &answer["partial"] }.as_array().unwrap().clone(), is_whole)
}

fn play(seed: u64) {
    let (mut rng, mut world) = (StdRng::seed_from_u64(seed), World::on(Kind::Ours, 3));
    let ([ada, bob, xan], olive) = (world.admit(["ada", "bob", "xan"]), world.owner.clone());
    olive.ok(["grant", "ada", "admin"]);
    olive.ok(["channel", "create", "docs"]);
    ada.ok(["channel", "create", "den", "--private"]);
    ada.ok(["channel", "add", "den", "bob"]);
    bob.ok(["dm", "ada", "hello"]);
    bob.ok(["dms", "block", &xan.name]);
    let items = ["general", "general", "docs", "den", "--dm=ada"].map(|place| {
        let text = rng.random::<u64>().to_string();
        let file = write(&ada, "file", text.as_bytes());
        let send = if place == "--dm=ada" { ["dm", "bob"] } else { ["send", place] };
        let id = ada.field(send.into_iter().chain([&text, "--file", &file]), "id");
        Item { place, text, id }
    });
    let mut hidings = vec![vec!["channel", "delete", "docs"], vec!["remove", &items[0].id]];
    hidings.retain(|_| rng.random_bool(0.7));
    olive.read();
    let entries = Vec::from_iter(hidings.into_iter().map(|it| olive.json(it)["events"][0].clone()));

    let new = ["a", "b", "c"].map(|name| world.spare_relay(name));
    let set = |more: &[&'static str]| {
        let command = ["relays", "set"].into_iter().chain(new.iter().map(Relay::url));
        olive.start(command.chain(more.iter().copied())).wait().success()
    };
    let down = rng.random_range(0..5);
    world.only((0..3).filter(|&relay| relay != down));
    let gives_up = seed % 2 == 1;
    if gives_up {
        assert!(set(&["--anyway"]));
    } else {
        assert!(!set(&[]), "seed {seed}: nobody has copied the private channel");
        world.only(0..3);
        [&ada, &bob][rng.random_range(0..2)].ok(["relays", "copy"]);
        until("the move is finished", || set(&[]));
    }
    if rng.random() {
        ask(&ada, ["read", "--dm=bob"]);
    }
    world.only([]);
    entries.iter().for_each(|entry| _ = olive.ok(["undo", "--entry", entry.as_str().unwrap()]));

    let phone = bob.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    let (conversations, is_whole) = ask(&phone, ["dms"]);
    let has_block = conversations.iter().any(|each| each["state"] == "blocked");
    assert!(has_block || !is_whole, "seed {seed}: the block is gone");
    for Item { place, text, id } in &items {
        let (posts, is_whole) = ask(&phone, ["read", place]);
        let may_lack = *place == "--dm=ada" || gives_up && *place == "den";
        assert!(is_whole || may_lack, "seed {seed}: {place} is called incomplete");
        if posts.iter().any(|post| post["id"] == **id) {
            assert_eq!(phone.ok(["download", id, "--to", "-"]), *text, "seed {seed}");
        } else {
            assert!(!is_whole, "seed {seed}: a post in {place} is gone");
        }
    }
}

#[test]
fn a_new_device_gets_each_item_or_is_told_that_it_may_not() {
    let chosen = std::env::var("MOVE_SEED").ok().map(|seed| seed.parse::<u64>().unwrap());
    together(chosen.map_or(0..4, |seed| seed..seed + 1), play);
}
