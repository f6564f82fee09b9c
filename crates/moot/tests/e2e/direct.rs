//! Direct messages, between homes that are online only for the length of a command.

use crate::harness::{Kind, World, until};

#[test]
fn a_conversation_has_requests_edits_files_and_blocks_and_a_ban_ends_it() {
    let world = World::on(Kind::Ours, 3);
    let [ann, bo] = world.admit(["ann", "bo"]);
    let (olive, folder) = (&world.owner, tempfile::tempdir().unwrap());
    let log = olive.json(["log"]);
    let first = ann.field(["dm", "bo", "hello @everyone"], "id");
    ann.ok(["edit", &first, "hello @bo"]);
    let listed = bo.json(["dms"]);
    assert!(listed[0]["state"] == "request" && listed[0]["unread"] == 1, "{listed}");
    assert_eq!(bo.json(["dms", "older"]), serde_json::json!({ "requests": [], "next": null }));
    assert_eq!(bo.list(["read", "--dm", "ann"], "text"), ["hello @bo"]);
    assert_eq!(bo.json(["read", "--dm", "ann"])[0]["mentions_me"], false);
    bo.fails(["reply", &first, "aside", "--thread"], "have no threads");
    bo.fails(["dm", "bo", "me"], "someone else");
    bo.fails(["dm", "nobody", "hello"], "nobody");

    let follower = ann.start(["read", "--dm", "bo", "--follow"]);
    follower.prints("hello @bo");
    let [sent, saved] =
        ["sent", "saved"].map(|name| folder.path().join(name).display().to_string());
    std::fs::write(&sent, "the plans").unwrap();
    let with_file = bo.field(["dm", "ann", "here they are", "--file", &sent], "id");
    follower.prints("here they are");
    ann.ok(["download", &with_file, "--to", &saved]);
    assert_eq!(std::fs::read(&saved).unwrap(), b"the plans");
    assert!(ann.ok(["search", "they"]).starts_with("@bo#"));
    assert!(olive.list(["search", "hello"], "text").is_empty() && olive.json(["log"]) == log);

    bo.ok(["dms", "block", "ann"]);
    ann.ok(["dm", "bo", "while blocked"]);
    let laptop = bo.second_device("laptop");
    laptop.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(laptop.list(["dms"], "state"), ["blocked"]);
    assert_eq!(laptop.list(["search", "--all", "they"], "text"), ["here they are"]);
    laptop.fails(["dm", "ann", "no"], "you have blocked");
    assert_eq!(laptop.list(["read", "--dm", "ann"], "text"), ["hello @bo", "here they are"]);
    laptop.ok(["dms", "unblock", "ann"]);
    assert_eq!(bo.list(["read", "--dm", "ann"], "text").len(), 3);

    let to_staff = bo.field(["dm", &olive.key(), "a complaint"], "id");
    olive.ok(["read", "--dm", "bo"]);
    olive.ok(["dm", "bo", "I will tell @everyone"]);
    assert_eq!(olive.json(["log"]), log);
    olive.fails(["remove", &to_staff], "no powers over direct messages");
    olive.fails(["pin", &to_staff], "cannot be pinned");
    olive.ok(["ban", "bo"]);
    assert!(follower.exits(1).errors().contains("no longer a member"));
    ann.fails(["dm", "bo", "still there?"], "not a member");
    bo.fails(["dm", "ann", "let me back"], "banned");
    assert_eq!(ann.list(["read", "--dm", "bo"], "text").len(), 3);
}

#[test]
fn a_conversation_outlasts_a_move_that_both_members_slept_through() {
    let mut world = World::on(Kind::Ours, 3);
    let ([ann, bo], olive) = (world.admit(["ann", "bo"]), world.owner.clone());
    ann.ok(["dm", "bo", "1"]);
    bo.ok(["dm", "ann", "2"]);
    let new = ["new-0", "new-1", "new-2"].map(|name| world.spare_relay(name));
    olive.ok(["relays", "set"].into_iter().chain(new.iter().map(|relay| relay.url())));
    world.only([]);
    let laptop = bo.second_device("laptop");
    laptop.ok(["recover", &olive.field(["address"], "address")]);
    assert!(laptop.list_partly(["read", "--dm", "ann"], "text").is_empty());
    bo.ok(["join", &olive.invite([])]);
    until("the conversation is on the new relays", || {
        bo.ok(["dms"]);
        laptop.list_partly(["read", "--dm", "ann"], "text") == ["1", "2"]
    });

    // Until now, Ann may have written more than Bo had.
    ann.ok(["join", &olive.invite([])]);
    until("both have vouched for it", || {
        [&ann, &bo].into_iter().for_each(|member| _ = member.ok(["dms"]));
        laptop.start(["read", "--dm", "ann"]).wait().success()
    });
    assert_eq!(laptop.list(["read", "--dm", "ann"], "text"), ["1", "2"]);
}

#[test]
fn a_new_device_gets_blocks_and_conversations_from_retired_relays_that_still_run() {
    let mut world = World::on(Kind::Ours, 1);
    let ([ann, bo, xan], olive) = (world.admit(["ann", "bo", "xan"]), world.owner.clone());
    ann.ok(["dm", "bo", "1"]);
    bo.ok(["dm", "ann", "2"]);
    ann.ok(["dms", "block", "xan"]);
    let new = world.spare_relay("new");
    olive.ok(["relays", "set", new.url()]);
    // The second comes after the old relay has gone, and finds all on the new one.
    for name in ["phone", "laptop"] {
        let device = ann.second_device(name);
        device.ok(["recover", &olive.field(["address"], "address")]);
        until("it is whole", || device.start(["read", "--dm", "bo"]).wait().success());
        assert_eq!(device.list(["read", "--dm", "bo"], "text"), ["1", "2"]);
        assert_eq!(device.list(["dms"], "state").len(), 2);
        device.fails(["dm", &xan.name, "no"], "you have blocked");
        world.only([]);
    }
}

#[test]
fn a_message_never_goes_to_a_names_former_holder() {
    let world = World::on(Kind::Ours, 1);
    let [sam, kim, bo] = world.admit(["sam", "kim", "bo"]);
    for (member, name) in [(&sam, "samuel"), (&kim, "sam")] {
        member.ok(["name", name]);
        member.say("hi");
    }
    bo.fails(["dm", "sam", "for your eyes only"], &format!("{:.8}", kim.key()));
}

#[test]
fn their_conversation() {
    let world = World::on(Kind::Ours, 3);
    let [ann, bo] = world.admit(["ann", "bo"]);
    let address = world.owner.field(["address"], "address");
    let devices = Vec::from_iter((0..10).map(|number| bo.second_device(&format!("bo{number}"))));
    devices.iter().for_each(|device| _ = device.ok(["recover", &address]));
    ann.ok(["dm", "bo", "word"]);
    bo.ok(["dms", "accept", "ann"]);
    for device in devices {
        assert_eq!(device.list(["search", "--all", "word"], "text"), ["word"]);
    }
}

#[test]
fn replaced_relays_make_search_incomplete() {
    let mut world = World::on(Kind::Ours, 1);
    let ([ann, _], olive) = (world.admit(["ann", "bo"]), world.owner.clone());
    ann.ok(["dm", "bo", "word"]);
    let new = world.spare_relay("new");
    olive.ok(["relays", "set", new.url()]);
    world.only([]);
    ann.ok(["recover", &olive.field(["address"], "address")]);
    let errors = ann.start(["search", "word"]).exits(4).errors();
    assert!(
        errors.contains("each of you has been online") && !errors.contains("run this again"),
        "{errors}"
    );
}

#[test]
fn renamed_on_one_device() {
    let world = World::on(Kind::Ours, 1);
    let [laptop] = world.admit(["ana"]);
    let desktop = laptop.second_device("desktop");
    desktop.ok(["recover", &world.owner.field(["address"], "address")]);
    laptop.ok(["name", "Annika"]);
    laptop.say("one");
    desktop.read();
    desktop.say("two");
    // A stand-in does not spread, and a change back does.
    let tablet = laptop.second_device("tablet");
    tablet.ok(["recover", &world.owner.field(["address"], "address")]);
    tablet.read();
    tablet.say("three");
    desktop.ok(["name", "ana"]);
    desktop.say("four");
    laptop.read();
    laptop.say("five");
    tablet.say("before reading");
    let names = world.owner.list(["read", "general"], "name");
    assert_eq!(names, ["Annika", "Annika", "Annika", "ana", "ana", "ana"]);
}

#[test]
fn any_command_that_connects_passes_a_new_name_on() {
    let world = World::on(Kind::Ours, 1);
    let [laptop] = world.admit(["ana"]);
    let desktop = laptop.second_device("desktop");
    desktop.ok(["recover", &world.owner.field(["address"], "address")]);
    laptop.ok(["name", "Annika"]);
    until("the desktop posts under it", || {
        laptop.ok(["status"]);
        desktop.say("hello");
        world.owner.list(["read", "general"], "name").last().unwrap() == "Annika"
    });
}

#[test]
fn a_name_that_a_fast_clock_dated_gives_way_to_a_later_one() {
    let world = World::on(Kind::Ours, 1);
    let [laptop] = world.admit(["ana"]);
    let phone = laptop.second_device("phone");
    phone.ok(["recover", &world.owner.field(["address"], "address")]);
    laptop.ok(["name", "Older"]);
    let path = laptop.home.join("profile.json");
    let mut profile: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    profile["named_ms"] = (profile["named_ms"].as_u64().unwrap() + 7_200_000).into();
    std::fs::write(path, profile.to_string()).unwrap();
    laptop.say("one");
    phone.ok(["name", "Newer"]);
    phone.say("two");
    laptop.read();
    laptop.say("three");
    assert_eq!(world.owner.list(["read", "general"], "name"), ["Older", "Newer", "Newer"]);
}

#[test]
fn a_name_that_an_earlier_release_has_changed_neither_spreads_nor_gives_way() {
    let world = World::on(Kind::Ours, 1);
    let [laptop] = world.admit(["ana"]);
    let phone = laptop.second_device("phone");
    phone.ok(["recover", &world.owner.field(["address"], "address")]);
    phone.ok(["name", "Dated"]);
    phone.say("one");
    let profile = laptop.home.join("profile.json");
    let undated = std::fs::read_to_string(&profile).unwrap().replace("\"ana\"", "\"Undated\"");
    std::fs::write(profile, undated).unwrap();
    for device in [laptop, phone] {
        device.read();
        device.say("again");
    }
    assert_eq!(world.owner.list(["read", "general"], "name"), ["Dated", "Undated", "Dated"]);
}

#[test]
fn dms_are_listed_in_full_after_leaving() {
    let world = World::on(Kind::Ours, 3);
    let [ann, bo] = world.admit(["ann", "bo"]);
    ann.ok(["dm", "bo", "hello"]);
    let laptop = bo.second_device("laptop");
    laptop.ok(["recover", &world.owner.field(["address"], "address")]);
    assert_eq!(laptop.json(["dms"])[0]["unread"], 1);
    ann.ok(["dm", "bo", "goodbye"]);
    world.owner.ok(["dm", "bo", "do stay"]);
    let _steward = world.owner.steward();
    bo.ok(["leave"]);
    until("he has left", || world.owner.roster().len() == 2);
    let listed = laptop.start(["dms"]);
    let listed = listed.exits(0).output();
    assert!(["1 unread", "2 unread"].iter().all(|it| listed.contains(it)), "{listed}");
    assert_eq!(bo.json(["dms"]).as_array().unwrap().len(), 2);
}

#[test]
fn dms_are_listed_in_full_after_a_kick() {
    let world = World::on(Kind::Ours, 1);
    let [bo] = world.admit(["bo"]);
    world.owner.ok(["dm", "bo", "hello"]);
    bo.ok(["dms"]);
    world.owner.ok(["kick", &bo.key()]);
    bo.start(["members"]).wait();
    assert!(bo.ok(["dms"]).contains("olive"));
}

#[test]
fn a_leavers_list_does_not_pass_for_whole_without_a_request_under_a_missed_key() {
    let world = World::on(Kind::Ours, 3);
    let ([ann, bo], others) = (world.admit(["ann", "bo"]), world.admit(["c", "d", "e", "f"]));
    others.iter().for_each(|other| _ = ann.ok(["dm", &other.key(), "hello"]));
    let devices = ["one", "two", "three"].map(|name| ann.second_device(name));
    for device in &devices {
        device.ok(["recover", &world.owner.field(["address"], "address")]);
    }
    world.owner.ok(["rotate"]);
    bo.ok(["dm", &ann.key(), "under the next key"]);
    others.iter().for_each(|other| _ = other.ok(["dm", &ann.key(), "more"]));
    let _steward = world.owner.steward();
    ann.ok(["leave"]);
    world.owner.ok(["rotate"]);
    for device in &devices {
        let mut listed = device.start(["dms"]);
        assert!(!listed.wait().success() || listed.output().contains("bo#"), "{}", listed.output());
    }
}

#[test]
fn unblock_is_undone() {
    let mut world = World::on(Kind::Ours, 1);
    let [ann, bo] = world.admit(["ann", "bo"]);
    ann.ok(["dm", "bo", "hello"]);
    let phone = bo.second_device("phone");
    phone.ok(["recover", &bo.field(["address"], "address")]);
    assert_eq!(phone.list(["dms"], "state"), ["request"]);
    bo.ok(["dms", "block", "ann"]);
    world.only([]);
    let (key, timeout) = (ann.key(), "--timeout=1s");
    phone.fails(["dms", "unblock", &key, timeout], "knows of no block");
    bo.ok(["dms", "unblock", &key, timeout]);
}
