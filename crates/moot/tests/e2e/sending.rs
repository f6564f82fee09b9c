//! What `moot send` takes, what it says, and what readers are then shown.

use serde_json::{Value, json};

use crate::harness::{Kind, World, together, until};

#[test]
fn with_json_several_lines_give_one_value_however_they_end() {
    let mut world = World::on(Kind::Ours, 1);
    let olive = world.owner.clone();
    let send = |lines: &str, timeout, code| -> Value {
        let sender =
            olive.start(["--json", "send", "general", "-", "--lines", "--timeout", timeout]);
        serde_json::from_str(&sender.input(lines).exits(code).output()).unwrap()
    };
    let answer = send("one\ntwo\nthree", "1m", 0);
    let ids = answer["messages"].as_array().unwrap().iter().map(|each| each["id"].clone());
    assert_eq!(Vec::from_iter(ids), olive.list(["read", "general"], "id"));

    let answer = send(&format!("four\n{}", "x".repeat(40_000)), "1m", 1);
    let error = "only some messages failed (number 2): \
        the message has 40000 bytes, which is over its limit of 32000";
    assert_eq!(answer, json!({ "error": error }));
    world.only([]);
    assert_eq!(send("five\nsix", "1s", 3)["state"], "queued");
}

#[test]
fn with_json_a_relay_prints_one_value_too() {
    let host = World::empty(Kind::Ours, 0);
    let data = host.owner.home.join("relay");
    let data = data.to_str().unwrap();
    let imported = host.owner.json(["relay", "import", "--data", data]);
    assert_eq!(imported, json!({ "stored": 0, "skipped": 0 }));
    let import = host.owner.start(["--json", "relay", "import", "--data", data]);
    let failed: Value = serde_json::from_str(&import.input("junk\n").exits(1).output()).unwrap();
    assert!(failed["error"].as_str().unwrap().contains("1 invalid"), "{failed}");
    let notes = format!("--notes={data}.notes");
    let relay =
        host.owner.start(["--json", "relay", "--listen", "127.0.0.1:0", "--data", data, &notes]);
    relay.prints(r#"{"url":"ws://127.0.0.1:"#);
}

#[test]
fn text_from_windows_is_sent_as_plain_lines() {
    let world = World::on(Kind::Ours, 1);
    world.owner.start(["send", "general", "-"]).input("\u{feff}one\r\ntwo\r\n").exits(0);
    assert_eq!(world.owner.read(), ["one\ntwo"]);
}

const FULL: &[&str] = &["--max-storage-bytes", "1"];

#[test]
fn with_half_of_the_relays_full_members_talk_on_and_the_owner_can_add_others() {
    let mut world = World::new();
    let (olive, [ana, bo]) = (world.owner.clone(), world.admit(["ana", "bo"]));
    together(&mut world.relays[..4], |relay| relay.restart_with(FULL));
    let lines = Vec::from_iter((0..400).map(|number| number.to_string())).join("\n");
    ana.start(["send", "general", "-", "--lines"]).input(&lines).exits(0);
    ana.say("hello");

    olive.start(["ban", &bo.key(), "--timeout", "1s"]).exits(3);
    olive.start(["rotate", "--timeout", "1s"]).exits(3);
    let spare = world.spare_relay("spare");
    olive.ok(["relays", "add", spare.url()]);
    until("the ban and its rotation are saved", || olive.status()["queued"] == 0);
    assert_eq!(ana.list(["members", "--banned"], "name"), ["bo"]);
}

#[test]
fn a_change_of_relays_that_the_full_ones_cannot_save_ends_with_that_reason() {
    let mut world = World::on(Kind::Ours, 1);
    world.relays[0].restart_with(FULL);
    let spare = world.spare_relay("spare");
    world.owner.fails(["relays", "set", spare.url(), "--timeout", "3s"], "cannot store anything");
}

#[test]
fn a_sender_is_told_of_a_message_that_only_three_relays_took_until_more_have_it() {
    let mut world = World::new();
    let olive = world.owner.clone();
    together(&mut world.relays[..5], |relay| relay.restart_with(FULL));
    olive.say("hello");
    until("a command warns of it", || {
        olive.start(["status"]).exits(0).errors().contains("1 message saved on too few relays")
    });
    assert_eq!(olive.list(["outbox"], "text"), ["hello"]);
    together(&mut world.relays[..5], |relay| relay.restart_with(&[]));
    until("more relays have it", || olive.status()["at_risk"] == 0);
    world.only(0..5);
    let phone = olive.second_device("phone");
    phone.ok(["recover", &olive.field(["address"], "address")]);
    assert_eq!(phone.read_partly(), ["hello"]);
}

#[test]
fn two_devices_in_slow_mode_have_one_post_saved_and_every_reader_is_shown_that_one() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [ana, bo]) = (&world.owner, world.admit(["ana", "bo"]));
    olive.ok(["channel", "set", "general", "--slow-mode", "1h"]);
    let (phone, follower, _steward) = (ana.second_device("phone"), bo.follow(), olive.steward());
    phone.ok(["recover", &ana.field(["address"], "address")]);
    ana.say("first");
    phone.start(["send", "general", "second", "--timeout", "1h"]).prints("waiting for slow mode");
    olive.say("last");
    follower.prints("last");
    assert_eq!(follower.fields("text"), ["first", "last"]);
    [olive, &ana, &phone].iter().for_each(|reader| assert_eq!(reader.read(), ["first", "last"]));
}

#[test]
fn a_glob_posts_no_local_path() {
    let (world, folder) = (World::on(Kind::Ours, 1), tempfile::tempdir().unwrap());
    let [a, b] = ["a.txt", "b.txt"].map(|name| folder.path().join(name).display().to_string());
    [&a, &b].iter().for_each(|path| std::fs::write(path, path).unwrap());
    world.owner.fails(["send", "general", "--file", &a, &b], "is a file too");
    world
        .owner
        .fails(["send", "general", "--file", &a, folder.path().to_str().unwrap()], "is a file too");
    assert!(world.owner.read().is_empty());
    world.owner.start(["send", "general", "--file", &a, "-"]).input(&b).exits(0);
    world.owner.ok(["send", "general", "--file", &a, &a]);
    assert_eq!(world.owner.read(), [b, a]);
}

#[test]
fn an_edit_can_remove_a_caption_but_not_empty_a_message() {
    let (world, file) = (World::on(Kind::Ours, 1), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, "words").unwrap();
    let (olive, path) = (&world.owner, file.path().to_str().unwrap());
    olive.ok(["edit", &olive.field(["send", "general", "caption", "--file", path], "id"), ""]);
    olive.fails(["edit", &olive.say("plain"), ""], "the message is empty");
    assert_eq!(olive.read(), ["", "plain"]);
}

#[test]
fn words_are_found_as_they_are_typed() {
    let world = World::on(Kind::Ours, 1);
    let found = [
        ("Καλημέρα", "καλημερα"),
        ("ΟΔΟΣ", "οδός"),
        ("IŞIK", "ışık"),
        ("Acme™ rocks", "acme rocks"),
        ("कीमा", "की"),
        ("🇩🇪🇸🇪", "🇸🇪"),
        ("ไม้", "ไม้"),
    ];
    let search = |words| world.owner.list(["search", words], "text");
    for (text, words) in found {
        world.owner.say(text);
        assert_eq!(search(words), [text]);
    }
    assert!(["काम", "🇪🇸", "ไม่"].into_iter().all(|words| search(words).is_empty()));
}

#[test]
fn a_mistaken_option_is_not_sent_as_text() {
    let world = World::on(Kind::Ours, 1);
    world.owner.fails(["send", "general", "--follow"], "no option --follow");
    let mut send = std::process::Command::new(crate::harness::MOOT);
    send.env_clear().arg("--home").arg(&world.owner.home);
    assert!(send.args(["send", "general", "--", "--force"]).output().unwrap().status.success());
    assert_eq!(world.owner.read(), ["--force"]);
}

#[test]
fn a_glob_posts_no_folders_name() {
    let (world, folder) = (World::on(Kind::Ours, 1), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("a.txt"), "words").unwrap();
    std::fs::create_dir(folder.path().join("drafts")).unwrap();
    let mut send = std::process::Command::new(crate::harness::MOOT);
    send.env_clear().current_dir(&folder).arg("--home").arg(&world.owner.home);
    let sent = send.args(["send", "general", "--file", "a.txt", "drafts"]).output().unwrap();
    assert!(String::from_utf8_lossy(&sent.stderr).contains("drafts is a file too"), "{sent:?}");
    assert!(!sent.status.success() && world.owner.read().is_empty());
}
