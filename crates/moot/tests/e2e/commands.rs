//! What members do from day to day.

use std::net::TcpStream;
use std::path::Path;

use serde_json::{Value, json};

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Kind, Member, World, eventually, until};

#[test]
fn mistakes_get_a_reason_and_change_nothing() {
    let world = World::empty(Kind::Ours, 1);
    let (olive, url) = (&world.owner, world.relays[0].url());
    world.home("nobody").fails(["status"], "moot init");
    world.home("nobody").fails(["init", "--name", " "], "a name takes");
    olive.fails(["init", "--name", "again"], "already holds an identity");
    olive.fails(["members"], "no community yet");
    olive.fails(["create", "Commons", "--relay", "http://example.com"], "wss://");
    olive.fails(["create", "Commons", "--relay", url, "--relay", url], "twice");
    olive.fails(["join", "folkmoot:invite/AAAA"], "damaged");
    assert_eq!(olive.json(["communities"]), json!([]));

    olive.ok(["create", "Commons", "--relay", url]);
    olive.fails(["send", "nowhere", "hello"], "no channel called");
    olive.fails(["send", "general", &"x".repeat(40_000)], "over its limit");
    olive.fails(["ban", "nobody"], "no member called");
    olive.fails(["grant", "olive", "king"], "no role called");
    olive.fails(["leave"], "owner cannot leave");
    let error: Value =
        serde_json::from_str(&olive.start(["send", "general", " ", "--json"]).exits(1).output())
            .unwrap();
    assert_eq!(error, json!({ "error": "the message is empty" }));

    let [first, _] = world.admit(["twin", "other"]);
    first.ok(["name", "other"]);
    first.say("\u{1b}[2Jhello\nforged line");
    let shown = olive.ok(["read", "#general"]);
    assert!(!shown.contains('\u{1b}') && shown.contains("\n    forged line"), "{shown:?}");
    olive.fails(["kick", "other"], "more than one member");
    olive.ok(["kick", &format!("other#{:.8}", first.field(["status"], "member"))]);
    assert_eq!(olive.roster(), ["olive", "other"]);
}

#[test]
fn setting_up_and_inviting_say_what_stays_unprotected() {
    let world = World::on(Kind::Ours, 1);
    let said = world.home("ana").start(["init", "--name", "ana"]).exits(0).errors();
    assert!(said.contains("Messages are stored unencrypted"), "{said}");
    let said = world.owner.start(["invite"]).exits(0).errors();
    assert!(said.contains("can see for ever which keys are members"), "{said}");
}

#[test]
fn replies_reactions_edits_deletions_and_search() {
    let world = World::on(Kind::Ours, 3);
    let (olive, [ana]) = (&world.owner, world.admit(["ana"]));
    let (kept, doomed) = (olive.say("the tide is lwo"), olive.say("never mind"));
    ana.read();
    ana.ok(["reply", &kept[..8], "thanks, @olive!"]);
    ana.ok(["react", &kept, "🌊"]);
    ana.fails(["edit", &kept, "forged"], "not your message");
    olive.ok(["edit", &kept, "the tide is low"]);
    olive.ok(["delete", &doomed]);

    for member in [olive, &ana] {
        let posts = member.json(["read", "general"]);
        assert_eq!(member.read(), ["the tide is low", "thanks, @olive!"]);
        assert_eq!(posts[0]["reactions"], json!([{ "emoji": "🌊", "by": [posts[1]["author"]] }]));
        assert_eq!(
            (&posts[1]["reply_to"], &posts[1]["mentions"]),
            (&json!(kept), &json!([posts[0]["author"]]))
        );
        assert!(posts[1]["after"].as_array().unwrap().contains(&json!(kept[..16])));
        assert_eq!(member.list(["search", "TIDE", "lo"], "text"), ["the tide is low"]);
        assert_eq!(member.json(["search", "mind"]), json!([]));
    }
}

#[test]
fn history_pages_through_more_messages_than_a_relay_returns_at_once() {
    let world = World::on(Kind::Ours, 3);
    let [ana, bo] = world.admit(["ana", "bo"]);
    let all = Vec::from_iter((0..1_300).map(|number| number.to_string()));
    world.owner.start(["send", "general", "-", "--lines"]).input(&all.join("\n")).exits(0);

    let mut read = ana.read();
    read.sort_by_key(|text| text.parse::<usize>().unwrap());
    assert_eq!(read, all);
    assert_eq!(ana.list(["search", "1299"], "text"), ["1299"]);
    let ids = ana.list(["read", "general"], "id");
    assert_eq!(bo.list(["read", "general", "--limit", "10"], "id"), ids[1_290..]);
    assert_eq!(
        bo.list(["read", "general", "--limit", "700", "--before", &ids[1_290]], "id"),
        ids[590..1_290]
    );
}

#[test]
fn invites_expire_run_out_need_approval_and_can_be_revoked() {
    let world = World::on(Kind::Ours, 3);
    let olive = &world.owner;
    let [ana, bo, cy] = ["ana", "bo", "cy"].map(|name| world.home(name).init());
    let (brief, once, revoked) =
        (olive.invite(["--expires", "1"]), olive.invite(["--max-uses", "1"]), olive.invite([]));
    assert!(once.starts_with("folkmoot:invite/") && !once.contains(char::is_whitespace));
    olive.ok(["revoke", &revoked]);
    olive.say("before the door opened");

    // A request waits for a steward.
    let waiting = ana.start(["join", &once]);
    waiting.prints("waiting for a moderator");
    let _steward = olive.steward();
    waiting.exits(0);
    bo.fails(["join", &once], "used up");
    bo.fails(["join", &revoked], "revoked");
    until("the brief invite has expired", || olive.ok(["invites"]).contains("expired"));
    bo.fails(["join", &brief], "expired");

    let vetted = olive.invite(["--approval", "--no-history"]);
    let (welcome, unwelcome) = (bo.start(["join", &vetted]), cy.start(["join", &vetted]));
    until("both have applied", || olive.list(["applicants"], "name").len() == 2);
    olive.ok(["rotate"]);
    olive.ok(["approve", "bo"]);
    olive.ok(["decline", "cy"]);
    welcome.exits(0);
    assert!(unwelcome.exits(1).errors().contains("declined"));
    assert_eq!((ana.read().len(), bo.read().len()), (1, 0));

    ana.ok(["leave"]);
    until("the leave is confirmed", || olive.roster() == ["olive", "bo"]);
    ana.fails(["send", "general", "still here?"], "not a member");
    ana.ok(["forget", "Commons"]);
    assert_eq!(ana.json(["communities"]), json!([]));
}

#[test]
fn one_home_holds_several_communities() {
    let world = World::on(Kind::Ours, 1);
    let (olive, ana) = (&world.owner, world.home("ana").init());
    let _steward = olive.steward();
    olive.ok(["create", "Annex", "--relay", world.relays[0].url()]);
    for name in ["Commons", "Annex"] {
        ana.ok(["join", &olive.invite(["--community", name])]);
        ana.say(&format!("in {name}"));
    }
    assert_eq!(olive.read(), ["in Annex"]);
    olive.ok(["use", "commons"]);
    assert_eq!(olive.read(), ["in Commons"]);
    assert_ne!(
        ana.field(["status", "-c", "Commons"], "member"),
        ana.field(["status", "-c", "Annex"], "member")
    );
}

#[test]
fn the_demo_can_be_joined_and_leaves_nothing_behind() {
    let world = World::empty(Kind::Ours, 0);
    let demo = world.home("unused").start(["demo", "--json", "--no-open", "--port", "0"]);
    let started: Value = eventually("the demo is up", || serde_json::from_str(&demo.output()).ok());
    let you = &world.owner;
    you.ok(["join", started["link"].as_str().unwrap()]);
    you.say("hello");
    until("a bot answers", || you.read().iter().any(|text| text.starts_with("Heard you, olive")));
    let welcome = &you.list(["pins", "general"], "id")[0];
    let folder = tempfile::tempdir().unwrap();
    you.ok(["download", welcome, "--to", folder.path().join("picture.png").to_str().unwrap()]);
    until("the welcome has a thread", || you.ok(["thread", welcome]).contains("A thread keeps"));
    until("a bot has written", || you.list(["dms"], "state") == ["request"]);
    let spam = you.ok(["read", "raid-practice"]);
    assert!(spam.contains("blocked") && !spam.contains("Free oysters"), "{spam}");
    let folder = Path::new(started["owner_home"].as_str().unwrap()).parent().unwrap();
    assert!(Member::new(folder, "owner").ok(["reports"]).contains("Free oysters"));

    demo.signal(Signal::INT);
    demo.exits(0);
    let relays = started["relays"].as_array().unwrap();
    let is_up =
        |url: &Value| TcpStream::connect(url.as_str().unwrap().trim_start_matches("ws://")).is_ok();
    assert_eq!((relays.len(), relays.iter().any(is_up)), (8, false));
    assert!(!Path::new(started["owner_home"].as_str().unwrap()).exists());
}

#[test]
fn the_ban_that_the_demo_suggests_works_once_three_relays_are_killed() {
    let world = World::empty(Kind::Ours, 0);
    let demo = world.home("unused").start(["demo", "--no-open", "--port", "0"]);
    demo.prints("Ctrl-C stops everything");
    let advice = demo.output();
    let between = |from, to| advice.split_once(from).unwrap().1.split_once(to).unwrap().0;
    for pid in between("process ids are [", "]").split(", ").take(3) {
        kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    }
    let folder = Path::new(between("--home ", "/you app"));
    let ban = ["ban", "--purge", between("ban --purge '", "'"), "--timeout", "2m"];
    let status = Member::new(folder, "owner").start(ban).wait();

    demo.signal(Signal::INT);
    demo.exits(0);
    assert!(status.success(), "{ban:?}");
}
