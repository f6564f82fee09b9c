//! The five promises of docs/development/brief.md, in order.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::harness::{World, agree, together, until};

#[test]
fn members_who_saw_events_in_different_orders_agree() {
    let mut world = World::new();
    let olive = world.owner.clone();
    let [adam, mo, ana, early, late, spam] =
        world.admit(["adam", "mo", "ana", "early", "late", "spam"]);
    olive.ok(["grant", "adam", "admin"]);
    olive.ok(["grant", "mo", "moderator"]);

    // Three members of staff act at once, while one member watches, one looks in, and one is away.
    let [ana_key, spam_key, mo_key] = [&ana, &spam, &mo].map(|member| member.key());
    let watcher = early.follow();
    world.only(0..5);
    let acts = [
        (&adam, vec!["grant", &ana_key, "moderator"]),
        (&mo, vec!["ban", &spam_key]),
        (&olive, vec!["rotate"]),
    ];
    together(acts, |(who, act)| who.ok(act));
    ana.status();
    world.only(3..8);
    let _steward = olive.steward();
    together([(&adam, vec!["demote", &mo_key]), (&olive, vec!["rotate"])], |(who, act)| {
        who.ok(act)
    });
    world.only(0..8);

    let all = [&olive, &adam, &mo, &ana, &early, &late, &spam];
    until("the stewards have settled", || olive.status()["can_send"] == true);
    agree(&all);
    drop(watcher);
    for member in &all[..6] {
        assert_eq!(member.roster(), ["olive", "adam", "ana", "early", "late", "mo"]);
        assert_eq!(
            member.list(["members"], "role")[..4],
            ["owner", "admin", "moderator", "member"]
        );
        assert_eq!(member.list(["members", "--banned"], "name"), ["spam"]);
        assert_eq!(member.status()["epoch"], olive.status()["epoch"]);
    }
}

#[test]
fn an_action_counts_only_under_sufficient_rank_and_old_state_never_returns() {
    let mut world = World::new();
    let olive = world.owner.clone();
    let [adam, mo, ana] = world.admit(["adam", "mo", "ana"]);
    ana.fails(["ban", "mo"], "role does not allow");
    olive.ok(["grant", "adam", "admin"]);
    adam.ok(["grant", "mo", "moderator"]);
    mo.fails(["ban", "adam"], "does not rank below you");
    mo.fails(["grant", "ana", "moderator"], "role does not allow");
    adam.fails(["kick", "olive"], "does not rank below you");

    // Relays 0 to 2 keep the old state. The moderator queues a ban offline, and is demoted before it can go out.
    agree(&[&olive, &mo, &ana]);
    let (ana_key, mo_key) = (ana.key(), mo.key());
    world.only([]);
    mo.start(["ban", &ana_key, "--timeout", "1"]).exits(3);
    world.only(3..8);
    adam.ok(["demote", &mo_key]);
    olive.ok(["channel", "set", "general", "--topic", "new"]);
    agree(&[&olive, &adam, &ana]);
    let fingerprint = ana.status()["fingerprint"].clone();

    world.only(0..3);
    assert_eq!(ana.status()["fingerprint"], fingerprint);
    assert_eq!(ana.list_partly(["channels"], "topic"), ["new"]);
    world.only(0..8);
    until("the queued ban is dealt with", || mo.status()["queued"] == 0);
    agree(&[&olive, &mo, &ana]);
    assert_eq!(ana.status()["fingerprint"], fingerprint);
    assert_eq!(olive.roster(), ["olive", "adam", "ana", "mo"]);
    mo.fails(["ban", "ana"], "role does not allow");
}

#[test]
fn a_saved_message_is_found_on_any_one_of_its_three_relays() {
    let mut world = World::new();
    let readers = world.admit(["ana", "bo", "cy"]);
    world.owner.ok(["settings", "--quorum", "3"]);
    world.only([1, 4]);
    assert!(world.owner.queue("two are not enough").contains("offline"));

    world.only([1, 4, 6]);
    assert_eq!(world.owner.json(["send", "general", "three are"])["acks"], 3);
    for (survivor, reader) in [1, 4, 6].into_iter().zip(&readers) {
        world.only([]);
        world.only([survivor]);
        assert_eq!(
            reader.read_partly(),
            ["two are not enough", "three are"],
            "from relay {survivor}"
        );
    }
}

#[test]
fn nothing_saved_is_lost_or_doubled_when_relays_and_senders_are_killed_mid_send() {
    let mut world = World::new();
    let [ana, bo, cy] = world.admit(["ana", "bo", "cy"]);
    let follower = bo.follow();

    let mut saved = BTreeSet::new();
    for round in 0..8 {
        let lines = Vec::from_iter((0..150).map(|number| format!("{round}-{number}")));
        let sender = ana.start(["send", "general", "-", "--lines"]).input(&lines.join("\n"));
        // Half of the kills come at the first acknowledgement, and half at some moment before it.
        match round % 2 {
            0 => sender.prints("saved"),
            _ => sleep(Duration::from_millis(20 * round as u64)),
        }
        sender.signal(Signal::KILL);
        world.only((0..8).filter(|relay| (relay + round) % 8 > 2));
        let said = sender.output();
        saved.extend(said.lines().filter_map(|line| Some(line.split_once(" saved")?.0.to_owned())));
        world.only(0..8);
    }
    until("the outbox has drained", || ana.status()["queued"] == 0);
    world.only([]);
    world.only(0..8);

    let shown = cy.list(["read", "general"], "id");
    let distinct = BTreeSet::from_iter(shown.clone());
    let starts = BTreeSet::from_iter(shown.iter().map(|id| format!("{id:.8}")));
    assert!(!saved.is_empty() && saved.is_subset(&starts));
    assert_eq!(BTreeSet::from_iter(cy.read()).len(), shown.len(), "a message was shown twice");
    until("the follower has them all", || BTreeSet::from_iter(follower.fields("id")) == distinct);
    assert_eq!(follower.fields("id").len(), shown.len());
}

#[test]
fn the_removed_can_decrypt_nothing_from_a_later_epoch() {
    let world = World::new();
    let olive = &world.owner;
    let [ana, kicked, mo] = world.admit(["ana", "kicked", "mo"]);
    olive.ok(["grant", "mo", "admin"]);
    olive.ok(["channel", "create", "den", "--private"]);
    olive.ok(["channel", "add", "den", "kicked", "mo"]);
    // The admin makes the keys that are current when they are banned.
    mo.ok(["rotate"]);
    ana.say("1 to all");
    olive.ok(["send", "den", "2 to the den"]);
    let _listening = [&kicked, &mo].map(|member| member.follow());
    together([&kicked, &mo], |member| {
        assert_eq!(member.list(["read", "den"], "text"), ["2 to the den"])
    });

    // No steward is running: the commands themselves see to the rotations.
    assert_eq!(olive.json(["kick", "kicked"])["locked_out"], true);
    ana.say("3 after the kick");
    assert_eq!(mo.read(), ["1 to all", "3 after the kick"]);
    assert_eq!(olive.json(["ban", "mo"])["locked_out"], true);
    ana.say("4 after the ban");
    olive.ok(["send", "den", "5 after the ban"]);

    let _steward = olive.steward();
    assert_eq!(Vec::from_iter(world.readable_by(&kicked)), ["1 to all", "2 to the den"]);
    assert_eq!(
        Vec::from_iter(world.readable_by(&mo)),
        ["1 to all", "2 to the den", "3 after the kick"]
    );
    assert_eq!(
        Vec::from_iter(world.readable_by(&ana)),
        ["1 to all", "3 after the kick", "4 after the ban"]
    );

    // Coming back does not open the time away.
    olive.ok(["unban", "mo"]);
    let link = olive.invite([]);
    let joining = mo.start(["join", &link]);
    joining.exits(0);
    ana.say("6 after the return");
    assert_eq!(mo.read(), ["1 to all", "3 after the kick", "6 after the return"]);
    assert!(!world.readable_by(&mo).contains("4 after the ban"));
}

#[test]
fn a_connected_member_adopts_a_rotation_within_ten_seconds() {
    let mut world = World::new();
    let [ana] = world.admit(["ana"]);
    let follower = ana.follow();
    world.relays[0].kill();
    world.relays[1].signal(Signal::STOP);
    world.relays[2].signal(Signal::STOP);

    let rotation = world.owner.start(["rotate"]);
    rotation.prints("Rotated");
    let saved = Instant::now();
    let _sending = world.owner.start(["send", "general", "under the new key"]);
    follower.prints("under the new key");
    assert!(saved.elapsed() < Duration::from_secs(10), "it took {:?}", saved.elapsed());
}

#[test]
fn a_member_who_is_cut_off_queues_and_never_uses_the_stale_key() {
    let mut world = World::new();
    let olive = world.owner.clone();
    let [ana, mallory] = world.admit(["ana", "mallory"]);
    ana.say("early");
    let target = mallory.key();
    world.only(3..8);
    olive.ok(["ban", &target]);

    // The three relays in reach know nothing of the ban, and would acknowledge.
    world.only(0..3);
    assert!(ana.queue("written in the dark").contains("3 of the 5 relays needed"));
    assert_eq!(ana.list(["outbox"], "text"), ["written in the dark"]);

    world.only(0..8);
    until("the outbox has drained", || ana.status()["queued"] == 0);
    assert_eq!(olive.read(), ["early", "written in the dark"]);
    assert_eq!(Vec::from_iter(world.readable_by(&mallory)), ["early"]);
}
