//! Staff who date their actions back, so that an undo of the last hour will miss them.

use folkmoot_client::StaffCommand;
use folkmoot_protocol::control::{Action, Draft};
use folkmoot_session::audit::{self, Filter, Late};

use crate::moot::*;

const QUIET_S: u64 = 600;

/// Meg's key bans Xan, under a date from before the quiet.
fn ban_backdated(moot: &mut Moot, by_s: u64) {
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    let draft = Draft { at: moot.unix_s() - by_s, ..moot.draft(MEG, ban) };
    moot.forge(MEG, draft);
    moot.wait(10);
}

/// What Ann would do to undo Meg's work since then. Her log must show as many bans.
fn undo(moot: &Moot, since: u64) -> Vec<StaffCommand> {
    let (view, meg) = (moot.members[ANN].client.view(), moot.key(MEG));
    let filter = Filter { since: Some(since), ..Filter::default() };
    let entries = audit::entries(&view, &filter, 0, usize::MAX);
    let commands = audit::undo(&view, meg, since, Late::Offered).commands;
    assert_eq!(entries.iter().filter(|entry| entry.kind == "ban").count(), commands.len());
    commands
}

/// Nobody signs anything from here on, so the log has no witness.
fn quiet() -> Moot {
    let mut moot = Moot::new();
    moot.wait(QUIET_S);
    moot.members[OWNER].running = false;
    moot
}

#[test]
fn a_device_that_was_online_knows_a_backdated_ban_even_after_a_restart() {
    let mut moot = quiet();
    let stolen = moot.unix_s();
    ban_backdated(&mut moot, QUIET_S / 2);
    moot.restart_with_records(ANN);
    assert_eq!(undo(&moot, stolen), [StaffCommand::Unban(vec![moot.key(XAN)])]);
}

#[test]
fn a_device_that_was_off_knows_a_ban_that_is_dated_before_its_last_run() {
    let mut moot = quiet();
    moot.restart_with_records(ANN);
    moot.wait(10);
    moot.members[ANN].running = false;
    moot.wait(QUIET_S);
    let stolen = moot.unix_s();
    ban_backdated(&mut moot, QUIET_S * 3 / 2);
    moot.restart_with_records(ANN);
    moot.wait(10);
    assert_eq!(undo(&moot, stolen), [StaffCommand::Unban(vec![moot.key(XAN)])]);
}

/// Ann's device sees just what it does in the next test, where the ban must stay. So she is asked.
#[test]
fn a_ban_that_is_dated_within_an_absence_is_offered() {
    let mut moot = quiet();
    moot.members[ANN].running = false;
    moot.wait(QUIET_S);
    let stolen = moot.unix_s();
    ban_backdated(&mut moot, QUIET_S / 2);
    moot.restart_with_records(ANN);
    moot.wait(60);
    assert!(moot.fold(ANN).is_banned(moot.key(XAN)));
    moot.restart_with_records(ANN);
    let plan =
        |since, late| audit::undo(&moot.members[ANN].client.view(), moot.key(MEG), since, late);
    let offered = plan(stolen, Late::Offered);
    assert_eq!(Vec::from_iter(offered.late.iter().map(|entry| entry.kind)), ["ban"]);
    assert!(offered.shortfall()[0].contains("may be backdated"));
    let included = plan(stolen, Late::Included);
    assert_eq!(
        (included.commands, included.late),
        (vec![StaffCommand::Unban(vec![moot.key(XAN)])], vec![])
    );
    // It had arrived by now, so it is no concern of a later period.
    assert_eq!(plan(moot.unix_s(), Late::Included), audit::Undo::default());
}

#[test]
fn an_honest_ban_that_arrives_after_an_absence_is_not_undone() {
    let returns: [fn(&mut Moot); 2] =
        [|moot| moot.restart_with_records(ANN), |moot| moot.members[ANN].running = true];
    for come_back in returns {
        let mut moot = quiet();
        moot.members[ANN].running = false;
        moot.wait(5);
        ban_backdated(&mut moot, 0);
        moot.wait(QUIET_S);
        let stolen = moot.unix_s();
        come_back(&mut moot);
        moot.wait(60);
        assert!(moot.fold(ANN).is_banned(moot.key(XAN)));
        assert_eq!(undo(&moot, stolen), []);
    }
}

#[test]
fn an_honest_ban_that_is_fetched_again_after_damage_is_not_undone() {
    let mut moot = Moot::new();
    let ban = moot.ban(MEG, moot.key(XAN));
    moot.wait(QUIET_S);
    moot.restart_with_records(ANN);
    moot.wait(10);
    let stolen = moot.unix_s();
    moot.members[ANN].log.retain(|event| event.id() != ban);
    moot.restart_with_records(ANN);
    moot.wait(30);
    assert!(moot.fold(ANN).is_banned(moot.key(XAN)));
    assert_eq!(undo(&moot, stolen), []);
}

#[test]
fn an_honest_ban_that_arrives_after_an_outage_is_not_undone() {
    let mut moot = quiet();
    moot.tamper = Box::new(|passing| match passing.member {
        ANN => Vec::new(),
        _ => vec![passing.frame],
    });
    ban_backdated(&mut moot, 0);
    moot.wait(QUIET_S);
    assert!(!moot.fold(ANN).is_banned(moot.key(XAN)));
    let stolen = moot.unix_s();
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wait(180);
    assert!(moot.fold(ANN).is_banned(moot.key(XAN)));
    assert_eq!(undo(&moot, stolen), []);
}
