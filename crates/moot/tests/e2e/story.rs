//! One story, from creation to a ban, told on our relays and on those that others wrote.

use crate::harness::{Kind, World, agree, until};

fn story(kind: Kind) {
    let mut world = World::on(kind, 8);
    let olive = world.owner.clone();
    olive.say("before anyone came");
    let [ana, mallory, mo] = world.admit(["ana", "mallory", "mo"]);
    let steward = olive.steward();
    let follower = ana.follow();

    olive.ok(["grant", "mo", "moderator"]);
    mallory.say("buy oysters");
    follower.prints("buy oysters");
    assert_eq!(mallory.read(), ["before anyone came", "buy oysters"]);

    let before = olive.status()["epoch"].clone();
    let target = mallory.key();
    world.only(0..5);
    mo.ok(["ban", &target, "--reason", "spam"]);
    until("the ban has its rotation", || olive.status()["epoch"] != before);
    olive.say("after the ban");
    follower.prints("after the ban");
    world.only(0..8);

    mallory.fails(["send", "general", "let me back"], "banned");
    mallory.fails(["join", &olive.invite([])], "banned");
    assert_eq!(Vec::from_iter(world.readable_by(&mallory)), ["before anyone came", "buy oysters"]);
    agree(&[&olive, &ana, &mo, &mallory]);
    assert_eq!(ana.roster(), ["olive", "mo", "ana"]);
    drop(steward);

    let all = ["before anyone came", "buy oysters", "after the ban"];
    assert_eq!(follower.fields("text"), all);
    let phone = ana.second_device("phone");
    phone.ok(["recover", &ana.field(["address"], "address")]);
    assert_eq!(phone.read(), all);
    assert_eq!(phone.json(["read", "general"])[1]["unverified"], true);

    let seen = world.relays.iter().flat_map(|relay| relay.events()).collect::<String>();
    let key = ana.field(["status"], "member");
    assert!(
        ["oysters", "mallory", "Commons", "general", &key]
            .iter()
            .all(|secret| !seen.contains(secret))
    );
}

#[test]
fn on_our_relays() {
    story(Kind::Ours);
}

#[test]
fn on_stock_relays() {
    story(Kind::Stock);
}

#[test]
fn on_stock_relays_that_push_on_a_tick() {
    story(Kind::Ticking);
}
