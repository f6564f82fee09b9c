//! Several programs on one home: one owns it, and runs the others' commands.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Kind, MOOT, Member, Running, World, eventually, together, until};

fn app(member: &Member) -> (Running, Value) {
    let app = member.start(["app", "--no-open", "--port", "0", "--json"]);
    let place = eventually("the app has started", || serde_json::from_str(&app.output()).ok());
    (app, place)
}

fn queued(member: &Member) -> Vec<String> {
    member.list(["outbox", "--timeout", "1s"], "text")
}

#[test]
fn a_guest_keeps_its_own_directory_input_variables_and_time_zone() {
    let world = World::on(Kind::Ours, 1);
    // Far longer than the path of a socket may be.
    let mut olive = world.home(&"deep".repeat(50));
    fs::rename(&world.owner.home, &olive.home).unwrap();
    olive.ok(["create", "Annex", "--relay", world.relays[0].url()]);
    let mut resident = olive.clone();
    resident.environment = vec![("MOOT_WEB_APP", "https://wrong.example".into())];
    let _steward = resident.steward();
    assert!(olive.invite([]).starts_with("folkmoot:"));

    olive.environment = vec![("MOOT_COMMUNITY", "Commons".into()), ("TZ", "KIR-14".into())];
    assert_eq!(olive.status()["name"], "Commons");
    let here = tempfile::tempdir().unwrap();
    fs::write(here.path().join("tides.txt"), "high").unwrap();
    let run = |arguments: &[&str], input| {
        let mut command = Command::new(MOOT);
        command.current_dir(here.path());
        olive.start_with(command, arguments.iter().copied()).input(input).exits(0).output()
    };
    let sent = run(&["send", "general", "-", "--file", "tides.txt"], "from the pipe");
    assert_eq!(run(&["download", &sent[..8], "--to", "got/"], ""), "got/tides.txt (4 bytes)\n");
    assert_eq!(fs::read_to_string(here.path().join("got/tides.txt")).unwrap(), "high");
    assert_eq!(run(&["download", &sent[..8], "--to", "-"], ""), "high");
    run(&["export-history", "export"], "");
    assert!(here.path().join("export/index.json").exists());

    let post = &olive.json(["read", "general"])[0];
    assert_eq!(post["text"], "from the pipe");
    let at = jiff::Timestamp::from_millisecond(post["at_ms"].as_i64().unwrap()).unwrap();
    let there = at.to_zoned(jiff::tz::TimeZone::fixed(jiff::tz::offset(14)));
    assert!(olive.ok(["read", "general"]).contains(&there.strftime("%F %T").to_string()));
}

#[test]
fn a_pipe_between_two_commands_on_one_home_does_not_hang() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    let waiting = olive.start(["send", "general", "-"]);
    until("it has the home", || {
        File::open(olive.home.join("owner.lock")).unwrap().try_lock().is_err()
    });
    waiting.input(&olive.ok(["channels"])).exits(0);
    assert!(olive.read()[0].contains("general"));
}

#[test]
fn commands_that_hand_the_home_on_each_do_their_work_once() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    together(0..6, |worker| {
        for round in 0..4 {
            let text = format!("{worker} {round}");
            olive.start(["send", "general", "-"]).input(&text).exits(0);
            assert!(olive.read().contains(&text));
        }
        olive.ok(["channel", "create", &format!("room-{worker}")]);
    });
    assert_eq!(olive.read().len(), 24);
    assert_eq!(olive.list(["channels"], "name").len(), 7);
}

#[test]
fn followers_go_on_through_every_change_of_owner_and_show_each_post_once() {
    let world = World::on(Kind::Ours, 1);
    let ([ana], olive) = (world.admit(["ana"]), &world.owner);
    olive.ok(["channel", "create", "aside"]);
    let mut said = vec!["before".to_owned()];
    ana.say("before");
    let steward = olive.steward();
    let (first, second) = (olive.follow(), olive.follow());
    let aside = olive.start(["read", "aside", "--follow", "--json"]);
    aside.prints("Following #aside");
    let mut talk = |when: &str, followers: &[&Running]| {
        for member in [&ana, olive] {
            said.push(format!("{} {when}", member.name));
            member.say(said.last().unwrap());
        }
        for follower in followers {
            follower.prints(said.last().unwrap());
            until("it has them all", || follower.fields("text").len() >= said.len());
            let (mut shown, mut said) = (follower.fields("text"), said.clone());
            _ = (shown.sort(), said.sort());
            assert_eq!(shown, said);
        }
    };
    talk("beside the steward", &[&first, &second]);
    drop(steward);
    talk("after it was killed", &[&first, &second]);
    let (app, _) = app(olive);
    talk("beside the app", &[&first, &second]);
    first.signal(Signal::INT);
    first.exits(0);
    talk("after the other follower", &[&second]);
    app.signal(Signal::TERM);
    app.exits(0);
    talk("after the app", &[&second]);
    ana.ok(["send", "aside", "psst"]);
    aside.prints("psst");
    assert_eq!(aside.fields("text"), ["psst"]);
    assert_eq!(second.errors().matches("Following").count(), 1);
}

#[test]
fn a_send_whose_owner_is_killed_says_that_it_is_queued_and_goes_out_once() {
    let mut world = World::on(Kind::Ours, 1);
    let olive = world.owner.clone();
    let steward = olive.steward();
    world.only([]);
    let sending = olive.start(["send", "general", "once", "--json", "--timeout", "100s"]);
    until("it is queued", || queued(&olive) == ["once"]);
    drop(steward);
    let answer: Value = serde_json::from_str(&sending.exits(3).output()).unwrap();
    world.only([0]);
    until("it has gone out", || olive.status()["queued"] == 0);
    assert_eq!(olive.list(["read", "general"], "id"), [answer["id"].as_str().unwrap()]);
}

#[test]
fn work_from_every_program_is_in_one_queue_and_keeps_its_order() {
    let mut world = World::on(Kind::Ours, 1);
    let ([ana, mallory], olive) = (world.admit(["ana", "mallory"]), world.owner.clone());
    let (target, _steward) = (mallory.key(), olive.steward());
    world.only([]);
    let give = |arguments: &[&str]| {
        olive.start([arguments, &["--timeout", "0s"]].concat()).exits(3);
    };
    give(&["send", "general", "first"]);
    give(&["send", "general", "taken back"]);
    give(&["ban", &target, "--now"]);
    give(&["send", "general", "after the ban"]);
    let listed = olive.json(["outbox"]);
    let unwanted = listed.as_array().unwrap().iter().find(|it| it["text"] == "taken back");
    olive.ok(["outbox", "--cancel", unwanted.unwrap()["id"].as_str().unwrap()]);
    world.only([0]);
    olive.say("last");
    assert_eq!(ana.read(), ["first", "after the ban", "last"]);
    assert!(!world.readable_by(&mallory).contains("after the ban"));
}

#[test]
fn a_command_beside_a_steward_reads_the_relays_before_it_answers() {
    let world = World::on(Kind::Ours, 1);
    let ([ana], olive) = (world.admit(["ana"]), &world.owner);
    let _idle = ana.steward();
    for round in 0..5 {
        let name = format!("room-{round}");
        olive.ok(["channel", "create", &name]);
        assert!(ana.list(["channels"], "name").contains(&name));
        olive.ok(["dm", &ana.key(), &name]);
        assert!(ana.list(["read", "--dm", "olive"], "text").contains(&name));
    }
    world.relays[0].signal(Signal::STOP);
    ana.start(["members", "--timeout", "1s"]).exits(4);
    world.relays[0].signal(Signal::CONT);
}

#[test]
fn a_frozen_owner_is_named_and_does_nothing_for_a_guest_that_has_given_up() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    let steward = olive.steward();
    let follower = olive.follow();
    steward.signal(Signal::STOP);
    let name = format!("process {}, which has this home open, does not answer", steward.id());
    olive.fails(["send", "general", "never"], &name);
    follower.prints(&name);
    steward.signal(Signal::CONT);
    olive.say("awake");
    follower.prints("awake");
    assert_eq!(olive.read(), ["awake"]);
}

#[test]
fn a_guest_needs_the_passphrase_and_does_not_unlock_the_app() {
    let world = World::on(Kind::Ours, 1);
    let (stranger, mut olive) = (world.owner.clone(), world.owner.clone());
    olive.start(["passphrase"]).input("high tide\n").exits(0);
    olive.environment = vec![("MOOT_PASSPHRASE", "high tide".into())];
    let is_locked = |place: &Value| {
        let (mut api, _) = tungstenite::connect(place["api"].as_str().unwrap()).unwrap();
        api.send(json!({ "token": place["token"] }).to_string().into()).unwrap();
        let mut frames = std::iter::repeat_with(|| api.read().unwrap().to_string());
        frames.find(|frame| frame.contains(r#""event":"account""#)).unwrap().contains(r#""locked""#)
    };
    let (first, unlocked) = app(&olive);
    stranger.fails(["read", "general"], "passphrase");
    let (second, locked) = app(&stranger);
    assert_eq!([&unlocked, &locked].map(is_locked), [false, true]);

    drop(first);
    let printed = || serde_json::from_str(second.output().lines().nth(1)?).ok();
    let locked = eventually("the second has taken over", printed);
    olive.say("beside a locked app");
    assert!(is_locked(&locked));
}

#[test]
fn a_suspended_app_gives_the_home_up_and_comes_back_at_its_link() {
    let world = World::on(Kind::Ours, 1);
    let (olive, mut job) = (&world.owner, Command::new(MOOT));
    std::os::unix::process::CommandExt::process_group(&mut job, 0);
    let app = olive.start_with(job, ["app", "--no-open", "--port", "0", "--json"]);
    let place: Value = eventually("it has started", || serde_json::from_str(&app.output()).ok());
    let follower = olive.follow();
    app.signal(Signal::TSTP);
    until("it has stopped", || app.is_stopped());
    olive.say("meanwhile");
    follower.prints("meanwhile");
    app.signal(Signal::CONT);
    let (mut api, _) = tungstenite::connect(place["api"].as_str().unwrap()).unwrap();
    api.send(json!({ "token": place["token"] }).to_string().into()).unwrap();
    while !api.read().unwrap().to_string().contains("Commons") {}
    olive.say("afterwards");
    follower.prints("afterwards");
    assert_eq!(follower.fields("text"), ["meanwhile", "afterwards"]);
    assert_eq!(app.output().lines().count(), 1);
}

#[test]
fn a_guest_never_loses_its_proxy() {
    let world = World::on(Kind::Ours, 1);
    let (plain, mut hidden) = (world.owner.clone(), world.owner.clone());
    // It applies only to relays elsewhere, so nothing connects to it.
    hidden.environment = vec![("https_proxy", format!("http://{}", world.relays[0].address()))];
    let steward = plain.steward();
    hidden.fails(["status"], "other proxies");
    drop(steward);
    let _steward = hidden.steward();
    plain.fails(["app", "--no-open", "--port", "0"], "other proxies");
    together([&plain, &hidden], Member::status);
}

#[test]
fn another_version_is_named_and_its_files_are_left_alone() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    let other = olive.home.with_file_name("other-moot");
    assert!(Command::new("cp").arg(MOOT).arg(&other).status().unwrap().success());
    let mut lengthen = Command::new("truncate");
    assert!(lengthen.args(["-s", "+1"]).arg(&other).status().unwrap().success());
    let steward = olive.start_with(Command::new(&other), ["steward"]);
    steward.prints("ready");
    olive
        .fails(["status"], &format!("process {} has this home open, and is another", steward.id()));
    drop(steward);

    // This is all that a release which knew no owner shows of itself.
    let folder = fs::read_dir(olive.home.join("communities")).unwrap().next().unwrap().unwrap();
    let seat = File::create(folder.path().join("seat-0.lock")).unwrap();
    seat.lock().unwrap();
    let stored = || fs::read(folder.path().join("state.db")).unwrap();
    let before = stored();
    olive.fails(["send", "general", "no"], &format!("process {} (", std::process::id()));
    assert!(stored() == before);
    seat.unlock().unwrap();
    assert!(olive.read().is_empty());
}

#[test]
fn a_guest_whose_reader_has_gone_ends_alone() {
    let world = World::on(Kind::Ours, 1);
    let olive = &world.owner;
    olive.say("unread");
    let steward = olive.steward();
    let mut command = Command::new(MOOT);
    command.args(["send", "general", "-", "--home"]).arg(&olive.home).env_clear();
    let mut guest = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    drop(guest.stdout.take());
    guest.stdin.take().unwrap().write_all(b"done all the same").unwrap();
    assert_eq!(guest.wait().unwrap().code(), Some(141));
    assert_eq!(olive.read(), ["unread", "done all the same"]);
    steward.signal(Signal::TERM);
    steward.exits(0);
}
