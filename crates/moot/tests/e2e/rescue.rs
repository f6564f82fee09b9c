//! Moving a community whose relays are mostly gone.

use crate::harness::{Kind, World, until};

#[test]
fn an_owner_moves_the_community_from_its_last_relay() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    let [ana, away] = world.admit(["ana", "away"]);
    ana.say("on the old relays");
    world.only([0]);
    let new = ["new-0", "new-1", "new-2"].map(|name| world.spare_relay(name));
    let command = |words: &[&'static str]| {
        Vec::from_iter(words.iter().copied().chain(new.iter().map(|relay| relay.url())))
    };

    olive.fails(command(&["--timeout", "2s", "relays", "set"]), "moot relays rescue");
    ana.fails(command(&["relays", "rescue", "--yes"]), "role does not allow");
    olive.fails(command(&["relays", "rescue"]), "a banned account can read there");
    olive.ok(command(&["relays", "rescue", "--yes"]));
    ana.say("on the new relays");

    // Someone who reaches no old relay needs a new link, and finds the history copied.
    world.only([]);
    away.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(away.read_partly(), ["on the old relays", "on the new relays"]);
    olive.fails(["relays", "retire"], "out of reach");
    olive.ok(["relays", "retire", "--anyway"]);
    assert_eq!(ana.status()["former_relays"], serde_json::json!([]));

    // The two lost relays may have been all that saved something, for good. But not in a later channel, and names still work.
    assert!(away.start(["read", "general"]).exits(4).errors().contains("lost most of its relays"));
    olive.ok(["channel", "create", "later"]);
    away.ok(["read", "later"]);
    olive.ok(["timeout", "ana", "1m"]);
}

#[test]
fn a_ban_and_a_message_on_relays_that_were_only_cut_off_are_brought_over() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    let [ana, spammer] = world.admit(["ana", "spammer"]);
    let spammer = spammer.key();
    olive.ok(["grant", "ana", "admin"]);
    let new = world.spare_relay("new");
    world.only([0]);
    olive.ok(["relays", "rescue", "--yes", new.url()]);

    world.only([1, 2]);
    ana.ok(["ban", &spammer]);
    ana.say("meanwhile");
    let steward = olive.steward();
    until("the old relays have been told", || ana.ok(["relays"]).trim_end() == new.url());
    drop(steward);
    olive.ok(["relays", "retire", "--anyway"]);

    world.only([]);
    let phone = olive.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(phone.status()["bans"], 1);
    assert_eq!(phone.read(), ["meanwhile"]);
}

#[test]
fn no_rescue_without_the_owners_key() {
    let mut world = World::on(Kind::Ours, 3);
    let paper = crate::owner::found(&world);
    let ([ana], heir) = (world.admit(["ana"]), world.home("olive2").init());
    ana.say("on the old relays");
    let address = world.owner.field(["address"], "address");
    world.only([0]);
    heir.start(["--timeout", "2s", "recover", &address]).wait();
    let new = world.spare_relay("new");
    crate::owner::with_paper(&heir, ["relays", "rescue", "--yes", "--take", new.url()], &paper, 0);
    ana.say("on the new one");
    world.only([]);
    assert_eq!(heir.read_partly(), ["on the old relays", "on the new one"]);
    heir.ok(["ban", &ana.key()]);
}
