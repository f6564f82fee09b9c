//! Coming back: after a long absence, on another device, with only the key, or to a full disk.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use folkmoot_client::StaffCommand;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_runtime::{Duty, Home};
use folkmoot_session::names;

use rustix::process::Signal;

use crate::harness::{Kind, World, agree, together, until};

#[tokio::main(flavor = "current_thread")]
async fn pass_epochs(home: &Path, epochs: usize) -> folkmoot_runtime::Result<()> {
    let home = Home::open(home, None)?;
    let community = home.connect(home.communities()?[0].id, Duty::Steward).await?;
    let general = names::channel(&community.view().await?, "general")?.id;
    for epoch in 1..=epochs {
        community.staff(StaffCommand::Rotate(Scope::Community)).await?;
        community
            .send_tracked(general, Body::text(format!("epoch {epoch}")))
            .await?
            .saved()
            .await?;
    }
    community.until(|status| !status.busy).await?;
    community.close().await
}

#[test]
fn a_member_returns_after_200_epochs_with_a_home_or_with_only_the_key() {
    let world = World::new();
    let [ana] = world.admit(["ana"]);
    let address = ana.field(["address"], "address");
    pass_epochs(&world.owner.home, 200).unwrap();

    // No staff are online for either.
    let mut all = Vec::from_iter((1..=200).map(|epoch| format!("epoch {epoch}")));
    ana.say("back");
    all.push("back".into());
    assert_eq!(ana.read(), all);
    assert_eq!(ana.status()["rotations"], 200);

    let fresh = ana.second_device("fresh");
    fresh.ok(["recover", &address]);
    assert_eq!(fresh.read(), all);
    agree(&[&world.owner, &ana, &fresh]);
}

#[test]
fn one_identity_works_on_two_devices_at_once() {
    let world = World::new();
    let [ana, mallory] = world.admit(["ana", "mallory"]);
    let (desk, phone) = (&world.owner, &world.owner.second_device("phone"));
    phone.ok(["recover", &desk.invite([])]);
    let _stewards = [desk, phone].map(|device| device.steward());
    let followers = [desk, phone, &ana].map(|member| member.follow());

    together([(desk, "from the desk"), (phone, "from the phone")], |(device, text)| {
        device.say(text)
    });
    phone.ok(["ban", "mallory", "--now"]);
    desk.say("after the ban");
    for follower in &followers {
        until("each has all three", || follower.fields("text").len() >= 3);
        let mut texts = follower.fields("text");
        texts.sort();
        assert_eq!(texts, ["after the ban", "from the desk", "from the phone"]);
    }
    assert!(!world.readable_by(&mallory).contains("after the ban"));
    agree(&[desk, phone, &ana]);
}

#[test]
fn commands_share_a_home_with_each_other_and_with_a_steward_even_a_suspended_one() {
    let mut world = World::new();
    let olive = world.owner.clone();
    let [ana, _] = world.admit(["ana", "spam"]);
    let mut job = Command::new(env!("CARGO_BIN_EXE_moot"));
    std::os::unix::process::CommandExt::process_group(&mut job, 0);
    let (steward, follower) = (olive.start_with(job, ["steward"]), ana.follow());
    steward.prints("ready");
    together(0..12, |number| olive.say(&format!("together {number}")));
    assert_eq!(olive.read().len(), 12);

    // A running steward takes over what a command had to leave queued.
    world.only([]);
    olive.queue("left behind");
    world.only(0..8);
    follower.prints("left behind");

    until("the steward has finished", || olive.status()["queued"] == 0);
    steward.signal(Signal::TSTP);
    until("it has stopped", || steward.is_stopped());
    olive.say("past the frozen steward");
    assert_eq!(olive.json(["ban", "spam"])["locked_out"], true);
    steward.signal(Signal::CONT);
    follower.prints("past the frozen steward");
    steward.signal(Signal::TERM);
    steward.exits(0);
    assert_eq!(follower.fields("text").len(), 14);
}

fn assert_private(path: &Path) {
    assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    fs::read_dir(path)
        .into_iter()
        .flatten()
        .for_each(|entry| assert_private(&entry.unwrap().path()));
}

#[test]
fn keys_are_private_and_a_passphrase_protects_them() {
    let world = World::on(Kind::Ours, 1);
    let mut olive = world.owner.clone();
    let (nsec, running) = (olive.ok(["export"]), olive.steward());
    assert_private(&olive.home);
    drop(running);

    olive.start(["passphrase"]).input("high tide\n").exits(0);
    assert!(!fs::read_to_string(olive.home.join("profile.json")).unwrap().contains(nsec.trim()));
    olive.fails(["send", "general", "locked"], "passphrase");
    olive.environment = vec![("MOOT_PASSPHRASE", "low tide".into())];
    olive.fails(["export"], "passphrase is wrong");
    olive.environment = vec![("MOOT_PASSPHRASE", "high tide".into())];
    olive.say("unlocked");

    let mut copy = world.home("copy");
    copy.environment = olive.environment.clone();
    let imported = copy.json([
        "init",
        "--name",
        "olive",
        "--import",
        olive.ok(["export", "--encrypt"]).trim(),
    ]);
    assert_eq!((&imported["protected"], copy.ok(["export"])), (&true.into(), nsec));
}

#[test]
fn a_line_that_is_refused_is_not_reported_as_queued_with_the_others() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    world.only([]);
    let lines = format!("first\n{}\nthird", "x".repeat(100_000));
    let send = ["--timeout", "1s", "send", "general", "-", "--lines"];
    let errors = olive.start(send).input(&lines).exits(1).errors();
    assert!(errors.contains("only some messages failed (number 2)"), "{errors}");
    assert!(errors.contains("the other messages: queued"), "{errors}");
    assert_eq!(olive.status()["queued"], 2);
}

#[test]
fn a_full_disk_refuses_a_send_and_keeps_what_was_queued() {
    let mut world = World::on(Kind::Ours, 3);
    let olive = world.owner.clone();
    world.only([]);
    olive.queue("queued before");

    // No file may grow past 64 KB, and the messages need more.
    let send = |letter: &str| {
        let mut limited = Command::new("sh");
        limited.args(["-c", r#"ulimit -f 128 && exec "$0" "$@""#, env!("CARGO_BIN_EXE_moot")]);
        let lines = vec![letter.repeat(30_000); 3].join("\n");
        olive.start_with(limited, ["send", "general", "-", "--lines"]).input(&lines)
    };
    let errors = send("x").exits(1).errors();
    assert!(errors.contains("the disk is full"), "{errors}");

    world.only(0..3);
    until("the outbox has drained", || olive.status()["queued"] == 0);
    assert_eq!(olive.read()[0], "queued before");

    // With the relays in reach a message may be saved all the same, and then it must not be said to have failed.
    let mut online = send("y");
    online.wait();
    let arrived = world.readable_by(&olive).iter().any(|text| text.starts_with('y'));
    assert_eq!(online.output().contains("saved on"), arrived, "{}", online.errors());
}
