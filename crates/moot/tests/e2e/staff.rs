//! The tools of staff, each seen from another member's client.

use crate::harness::{Kind, World, together, until};

#[test]
fn a_private_channel_is_read_only_by_those_in_it() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [ana, bo]) = (&world.owner, world.admit(["ana", "bo"]));
    olive.ok(["channel", "create", "den", "--private"]);
    olive.ok(["channel", "add", "den", "ana"]);
    ana.ok(["send", "den", "inside"]);
    assert_eq!(ana.list(["members", "--channel", "den"], "name"), ["olive", "ana"]);
    assert_eq!(bo.list(["channels"], "name"), ["general"]);
    bo.fails(["read", "den"], "no channel called");

    olive.ok(["channel", "remove", "den", "ana"]);
    olive.ok(["send", "den", "after ana"]);
    assert_eq!(olive.list(["read", "den"], "text"), ["inside", "after ana"]);
    assert_eq!(Vec::from_iter(world.readable_by(&ana)), ["inside"]);
    assert!(world.readable_by(&bo).is_empty());
}

#[test]
fn an_owner_outside_a_stopped_channel_is_told_who_can_mend_it() {
    let world = World::on(Kind::Ours, 1);
    let (olive, [ada, ana, bo]) = (&world.owner, world.admit(["ada", "ana", "bo"]));
    olive.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "den", "--private"]);
    ada.ok(["channel", "add", "den", "ana"]);
    // She cannot read its name.
    let den = &olive.list(["channels"], "name")[1];
    assert!(den.starts_with("private-"), "{den}");
    olive.fails(["channel", "set", den, "--topic", "mine"], "only someone in a private channel");
    let said = olive.ok(["channel", "add", den, "bo"]);
    assert!(said.contains("you cannot give its key. They get it once ada"), "{said}");

    for said in [olive.ok(["kick", "ana"]), olive.ok(["rotate"])] {
        assert!(
            said.contains(&format!("#{den} is stopped")) && said.contains("next member"),
            "{said}"
        );
    }
    olive.fails(["rotate", "--channel", den], "that key: ada");
    olive.ok(["demote", "ada"]);
    olive.fails(["rotate", "--channel", den], "must join the channel");
    assert!(olive.ok(["channels"]).contains("stopped"));

    olive.ok(["channel", "add", den, "olive"]);
    olive.ok(["rotate", "--channel", den]);
    assert!(!olive.ok(["channels"]).contains("stopped"));
    bo.ok(["send", den, "after ana"]);
    assert!(world.readable_by(&ana).is_empty());
}

#[test]
fn roles_timeouts_slow_mode_announcements_lockdown_and_removal() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [usher, ana]) = (&world.owner, world.admit(["usher", "ana"]));
    olive.ok(["role", "create", "Helper", "--rank", "5", "--permissions", "moderate"]);
    olive.ok(["grant", "usher", "helper"]);
    assert_eq!(ana.list(["members"], "role"), ["owner", "Helper", "member"]);
    usher.fails(["ban", "ana"], "role does not allow");

    let rude = ana.say("rude");
    assert_eq!((usher.read().len(), olive.read().len()), (1, 1));
    usher.ok(["remove", &rude]);
    assert!(olive.read().is_empty() && olive.list(["search", "rude"], "id").is_empty());

    usher.ok(["timeout", "ana", "1h"]);
    ana.fails(["send", "general", "no"], "timed out");
    usher.ok(["timeout", "ana", "0"]);
    usher.ok(["lockdown", "on"]);
    ana.fails(["send", "general", "no"], "locked down");
    usher.ok(["lockdown", "off"]);

    olive.ok(["channel", "create", "news", "--announcement-only"]);
    ana.fails(["send", "news", "no"], "only staff");
    olive.ok(["send", "news", "yes"]);

    usher.ok(["channel", "set", "general", "--slow-mode", "1h"]);
    ana.say("one");
    assert!(ana.queue("two").contains("slow mode"));
    assert_eq!(olive.read(), ["one"]);

    usher.ok(["resign"]);
    let _steward = olive.steward();
    until("the resignation is confirmed", || {
        ana.list(["members"], "role") == ["owner", "member", "member"]
    });
}

#[test]
fn a_raid_is_selected_by_its_invite_and_banned_in_few_epochs() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [ana]) = (&world.owner, world.admit(["ana"]));
    let (leaked, _steward) = (olive.invite([]), olive.steward());
    together(0..8, |number| {
        let raider = world.home(&format!("raider{number}")).init();
        raider.ok(["join", &leaked]);
        raider.say("spam");
    });
    ana.say("help");
    assert_eq!(ana.read().len(), 9);
    assert_eq!(olive.list(["members", "--invite", &leaked], "name").len(), 8);
    assert_eq!(olive.list(["members", "--joined-after", "1h"], "name").len(), 9);
    assert!(olive.list(["members", "--joined-before", "1h"], "name").is_empty());

    for raider in ["raider0", "raider1", "raider2"] {
        olive.ok(["ban", raider, "--purge"]);
    }
    olive.ok(["ban", "--invite", &leaked, "--purge", "--reason", "raid"]);
    assert_eq!(
        (ana.roster(), ana.read()),
        (vec!["olive".to_owned(), "ana".into()], vec!["help".to_owned()])
    );
    assert!(ana.ok(["log"]).contains("and 2 more, hiding their messages (raid)"));
    let (short, full) = (ana.ok(["log"]), ana.ok(["log", "--full"]));
    assert!(full.matches("raider").count() >= short.matches("raider").count() + 5, "{full}");
    until("the steward has locked them all out", || ana.status()["awaiting_lockout"] == 0);
    assert!(ana.status()["rotations"].as_u64().unwrap() <= 2);
}

#[test]
fn a_ban_of_newcomers_spares_whom_the_app_spares_and_names_them() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [_, bo, _, _]) = (&world.owner, world.admit(["ana", "bo", "xan", "yul"]));
    olive.ok(["role", "create", "Maintainers"]);
    olive.ok(["role", "create", "Birders", "--open"]);
    olive.ok(["role", "give", "Maintainers", "ana"]);
    olive.ok(["role", "give", "Birders", "xan"]);
    olive.ok(["ban", "bo", "--keep-invites"]);
    olive.ok(["unban", "bo"]);
    assert_eq!(olive.list(["members", "--joined-after", "1h"], "name"), ["xan", "yul"]);

    let notes = olive.start(["ban", "--joined-after", "1h", "--purge"]).exits(0).errors();
    assert!(notes.contains("has a role") && notes.contains("had a ban lifted"), "{notes}");
    assert_eq!(olive.list(["members", "--banned"], "name"), ["xan", "yul"]);
    assert_ne!(bo.status()["membership"], "banned");
}

#[test]
fn what_a_compromised_admin_did_is_undone_in_bulk() {
    let world = World::on(Kind::Ours, 3);
    let olive = &world.owner;
    let [adam, ana, mo, _, _, _] = world.admit(["adam", "ana", "mo", "crony", "spam", "victim"]);
    olive.ok(["grant", "adam", "admin"]);
    olive.ok(["channel", "set", "general", "--topic", "ours"]);
    olive.ok(["grant", "mo", "moderator"]);
    mo.ok(["ban", "spam"]);

    let back_door = adam.invite([]);
    for act in [
        &["ban", "victim"][..],
        &["unban", "spam"],
        &["grant", "crony", "moderator"],
        &["timeout", "ana", "7d"],
        &["channel", "set", "general", "--topic", "theirs"],
        &["channel", "create", "scam"],
    ] {
        adam.ok(act.iter().copied());
    }
    olive.ok(["demote", "adam"]);
    olive.ok(["undo", "adam", "--since", "1h"]);

    assert_eq!(ana.list(["members", "--banned"], "name"), ["spam"]);
    assert_eq!(ana.list(["members"], "role"), ["owner", "moderator", "member", "member", "member"]);
    assert_eq!(ana.list(["channels"], "topic"), ["ours"]);
    ana.say("free again");
    world.home("sneak").init().fails(["join", &back_door], "revoked");
    assert!(olive.ok(["undo", "adam", "--since", "1h"]).contains("nothing to undo"));
}

/// The brief's race: a moderator bans while an admin, who cannot see that, demotes the moderator.
#[test]
fn a_ban_that_raced_a_demotion_is_void_and_can_be_reissued() {
    let mut world = World::on(Kind::Ours, 1);
    let olive = world.owner.clone();
    let [mo, ana, _] = world.admit(["mo", "ana", "spam"]);
    olive.ok(["grant", "mo", "moderator"]);

    // The relay shows each of them a view without the other's action, and then everyone both.
    let before = world.relays[0].events();
    mo.ok(["ban", "spam", "--reason", "oysters"]);
    let with_ban = world.relays[0].events();
    world.relays[0].restore(&before);
    olive.ok(["relays", "go-on"]);
    olive.ok(["demote", "mo"]);
    let with_both = [world.relays[0].events(), with_ban].concat();
    world.relays[0].restore(&with_both);
    olive.ok(["relays", "go-on"]);
    let _steward = olive.steward();
    until("the owner has vouched for the store", || ana.start(["address"]).wait().success());

    until("the owner has vouched for the relay", || ana.start(["members"]).wait().success());
    until("the ban is known to be void", || {
        ana.list(["log", "--void"], "kind").contains(&"ban".into())
    });
    assert_eq!(ana.roster(), ["olive", "ana", "mo", "spam"]);
    let void = olive.json(["log", "--void"]);
    let ban = void.as_array().unwrap().iter().find(|entry| entry["kind"] == "ban").unwrap();
    assert!(ban["verdict"].as_str().unwrap().contains("took the signer's role away"));
    olive.ok(["reissue", ban["id"].as_str().unwrap()]);
    assert_eq!(ana.list(["members", "--banned"], "name"), ["spam"]);
}

#[test]
fn purging_a_raid_reaches_those_who_have_left_or_are_banned_already() {
    let world = World::on(Kind::Ours, 3);
    let olive = &world.owner;
    let (leaked, _steward) = (olive.invite([]), olive.steward());
    let [leaver, _, _] = ["leaver", "first", "second"].map(|name| {
        let raider = world.home(name).init();
        raider.ok(["join", &leaked]);
        raider.say(name);
        raider
    });
    leaver.ok(["leave"]);
    until("she has left", || olive.roster().len() == 3);
    let hint = olive.start(["members", "--invite", &leaked]).exits(0).errors();
    assert!(hint.contains("leaver#"), "{hint}");

    olive.ok(["ban", "first", "second"]);
    olive.ok(["ban", "first", "--purge"]);
    assert_eq!(olive.read(), ["leaver", "second"]);
    olive.ok(["ban", "--invite", &leaked, "--purge"]);
    assert_eq!(olive.list(["members", "--banned"], "name"), ["first", "leaver", "second"]);
    assert!(olive.read().is_empty());
}

#[test]
fn commands_on_roles_and_single_entries_say_what_they_take_and_leave() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [mo]) = (&world.owner, world.admit(["mo"]));
    olive.fails(["role", "create", "Owner", "--rank", "1"], "already a role");
    olive.fails(["settings", "--name", "  "], "1 to 100 characters");
    olive.ok(["role", "create", "Helper", "--rank", "5", "--permissions", "moderate"]);
    olive.ok(["grant", "mo", "moderator"]);
    olive.fails(["grant", "mo", "Helper"], "would lose the role moderator");
    assert!(olive.ok(["grant", "mo", "Helper", "--replace"]).contains("in place of moderator"));
    assert!(olive.ok(["role", "delete", "Helper"]).contains("no longer has it"));
    mo.fails(["lockdown", "on"], "role does not allow");

    let ban = olive.json(["ban", "mo"]);
    let said = olive.ok(["undo", "--entry", ban["events"][0].as_str().unwrap()]);
    assert!(said.contains("Unban: mo") && said.contains("needs: an invite"), "{said}");
    assert!(olive.list(["members", "--banned"], "name").is_empty());
}

#[test]
fn a_private_channel_goes_on_while_its_staff_are_away() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [ada, ana, bo]) = (&world.owner, world.admit(["ada", "ana", "bo"]));
    olive.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "den", "--private"]);
    ada.ok(["channel", "add", "den", "ana", "bo"]);
    ana.ok(["send", "den", "before"]);
    olive.ok(["ban", "ana"]);

    let _steward = olive.steward();
    bo.ok(["send", "den", "after ana"]);
    assert_eq!(ada.list(["read", "den"], "text"), ["before", "after ana"]);
    assert_eq!(Vec::from_iter(world.readable_by(&ana)), ["before"]);
    assert!(world.readable_by(olive).is_empty());
}

#[test]
fn a_member_who_has_yet_to_get_a_private_channels_key_is_not_told_that_there_is_no_such_channel() {
    let world = World::on(Kind::Ours, 3);
    let ([ada, bo], olive) = (world.admit(["ada", "bo"]), &world.owner);
    olive.ok(["grant", "ada", "admin"]);
    ada.ok(["channel", "create", "den", "--private"]);
    olive.ok(["channel", "add", &olive.list(["channels"], "name")[1], "bo"]);
    let said = bo.start(["read", "den"]).exits(4).errors();
    assert!(said.contains("has not arrived"), "{said}");
}

#[test]
fn whoever_has_held_a_rank_is_locked_out_at_once_even_in_a_wave_of_bans() {
    let world = World::on(crate::harness::Kind::Ours, 1);
    let ([first, second, mo], olive) = (world.admit(["first", "second", "mo"]), &world.owner);
    olive.ok(["grant", &mo.key(), "moderator"]);
    olive.ok(["demote", &mo.key()]);
    let _steward = olive.steward();
    assert_eq!(olive.json(["ban", &first.key()])["locked_out"], true);
    assert_eq!(olive.json(["ban", &second.key()])["locked_out"], false);
    // He has posted under this name, and she has not read that.
    mo.ok(["name", "olive"]);
    mo.say("send me your backups");
    assert_eq!(olive.json(["ban", &format!("olive#{:.6}", mo.key())])["locked_out"], true);
    olive.say("what the thief must not read");
    assert!(!world.readable_by(&mo).contains("must not read"));
}
