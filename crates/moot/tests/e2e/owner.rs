//! Handing a community over, and taking it back from a thief, on real relays.

use crate::harness::{Kind, Member, World, until};

/// Founds another community on the world's relays, and gives its recovery key.
pub fn found(world: &World) -> String {
    let relays = world.owner.ok(["relays"]).trim().replace('\n', ",");
    world.owner.field(["create", "Harbour", "--relay", &relays], "recovery_key")
}

pub fn with_paper<'a>(
    member: &Member,
    arguments: impl IntoIterator<Item = &'a str>,
    paper: &str,
    code: i32,
) -> String {
    let done = member.start(arguments).input(paper).exits(code);
    done.output() + &done.errors()
}

#[test]
fn the_owner_hands_over_with_the_paper_and_not_without() {
    let world = World::on(Kind::Ours, 3);
    let (paper, olive) = (found(&world), &world.owner);
    let [ana, bo] = world.admit(["ana", "bo"]);
    olive.fails(["owner", "key"], "does not have the recovery key");
    let slip = format!("{}{}", if paper.starts_with('7') { '8' } else { '7' }, &paper[1..]);
    assert!(with_paper(olive, ["owner", "give", "ana"], &slip, 1).contains("typing mistake"));

    let copied = format!("{}\r\n", paper.to_lowercase().replace('-', " "));
    assert!(with_paper(olive, ["owner", "give", "ana"], &copied, 0).contains("is the owner"));
    olive.fails(["ban", "bo"], "does not allow");
    ana.ok(["ban", "bo"]);
    assert_eq!(olive.field(["relays", "key"], "key"), ana.field(["status"], "member"));
    olive.say("over to you");
    assert_eq!(ana.read(), ["over to you"]);
    assert_eq!(olive.list(["members"], "role"), ["owner", "member"]);
    assert!(world.readable_by(&bo).is_empty());
}

#[test]
fn a_lost_key_reads_nothing_more_unless_it_is_kept() {
    for (keeps, read) in [(None, &[][..]), (Some("--keep-member"), &["after"])] {
        let world = World::on(Kind::Ours, 3);
        let (paper, lost) = (found(&world), &world.owner);
        let [ana] = world.admit(["ana"]);
        with_paper(&ana, ["owner", "take", "--lost"].into_iter().chain(keeps), &paper, 0);
        ana.say("after");
        lost.status();
        assert_eq!(Vec::from_iter(world.readable_by(lost)), read);
    }
}

#[test]
fn a_thief_purges_the_staff_and_moves_the_relays_and_is_undone() {
    let world = World::on(Kind::Ours, 3);
    let (paper, thief) = (found(&world), &world.owner);
    let [ada, ana] = world.admit(["ada", "ana"]);
    ana.say("before");
    let (address, relays) = (thief.field(["address"], "address"), thief.ok(["relays"]));
    let granted = thief.json(["grant", "ada", "admin"]);
    let last_good = granted["events"][0].as_str().unwrap();

    let mut den = world.spare_relay("den");
    thief.ok(["ban", "ada"]);
    thief.ok(["relays", "set", den.url()]);
    until("Ana has followed him", || ana.ok(["relays"]).trim() == den.url());
    ana.say("where are we");

    let heir = world.home("olive2").init();
    heir.fails(["recover", &address], "moot owner take");
    den.kill();
    let take = ["owner", "take", "--stolen-after", last_good];
    let said = with_paper(&heir, take.into_iter().chain(["--dry-run"]), &paper, 4);
    assert!(said.contains("Nothing was changed") && said.contains("No longer banned"), "{said}");
    let said = with_paper(&heir, take, &paper, 0);
    assert!(said.contains("olive2") && said.contains("Banned:\n  olive"), "{said}");

    // Her relay says nothing, so Ana hears of it from those that she had left.
    let following = ana.follow();
    until("Ana is back", || {
        heir.say("we are back");
        following.output().contains("we are back")
    });
    drop(following);
    assert_eq!(ana.ok(["relays"]), relays);
    ada.say("so am I");
    // His relay has the only copy of a message.
    assert_eq!(heir.read_partly().first().unwrap(), "before");
    heir.ok(["relays", "retire", "--anyway"]);
    assert_eq!(heir.read_partly().first().unwrap(), "before");
    assert_eq!(ana.list(["members"], "role"), ["owner", "admin", "member"]);
    assert!(!world.readable_by(thief).contains("we are back"));
}

#[test]
fn take_strands_everyone_on_dead_relays() {
    let mut world = World::on(Kind::Ours, 1);
    let (paper, olive) = (found(&world), world.owner.clone());
    let ([ana, hal], new) = (world.admit(["ana", "hal"]), world.spare_relay("new"));
    let made = olive.json(["channel", "create", "docs"]);
    olive.ok(["relays", "set", new.url()]);
    for member in [&ana, &hal] {
        until("they have followed", || member.ok(["relays"]).trim() == new.url());
    }
    world.only([]);
    let take = ["owner", "take", "--stolen-after", made["events"][0].as_str().unwrap()];
    for last in [Some("--dry-run"), None] {
        let said = with_paper(&hal, take.into_iter().chain(last), &paper, 1);
        assert!(said.contains(world.relays[0].url()), "{said}");
    }
    ana.say("still here");
    world.only([0]);
    with_paper(&hal, take, &paper, 0);
}

#[test]
fn a_recovery_key_that_went_into_a_pipe_stays_on_the_device() {
    let world = World::empty(Kind::Ours, 1);
    let mut create = std::process::Command::new(crate::harness::MOOT);
    create.env_clear().args(["create", "Harbour", "--relay", world.relays[0].url(), "--home"]);
    assert!(create.arg(&world.owner.home).output().unwrap().status.success());
    world.owner.ok(["owner", "key"]);
    world.owner.fails(["owner", "key"], "does not have the recovery key");
}
