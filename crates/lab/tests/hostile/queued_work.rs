//! Staff commands that wait on the disk, and backups that bring them back.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkmoot_client::{Command, Event, Refusal, Setting, StaffCommand};
use folkmoot_protocol::control::{ControlEvent, Field, Permissions, Rank};
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::message::Body;

use crate::moot::*;

struct Backup {
    log: Vec<Arc<ControlEvent>>,
    records: BTreeMap<Vec<u8>, Vec<u8>>,
}

fn ban(target: MemberKey) -> StaffCommand {
    StaffCommand::Ban { targets: vec![target], purge: false, reason: String::new() }
}

/// Has Ann give commands while offline, and gives her disk as it is then. She has not reconnected on return.
fn queue(moot: &mut Moot, commands: Vec<StaffCommand>) -> Backup {
    let relays: Vec<_> = (0..moot.relays.len()).map(|relay| moot.stop_relay(relay)).collect();
    commands.into_iter().for_each(|command| moot.command(ANN, Command::Staff(command)));
    moot.wait(1);
    moot.relays = relays;
    Backup { log: moot.members[ANN].log.clone(), records: moot.members[ANN].records.clone() }
}

fn restore(moot: &mut Moot, Backup { log, records }: Backup) {
    (moot.members[ANN].log, moot.members[ANN].records) = (log, records);
    moot.restart_with_records(ANN);
    moot.wait(10);
}

/// Ann's `command` is backed up, carried out, and then reversed. Restoring the backup must sign nothing.
fn is_not_repeated(mut moot: Moot, command: StaffCommand, reversal: StaffCommand) {
    let backup = queue(&mut moot, vec![command.clone()]);
    moot.wait(10);
    moot.order(ANN, reversal);
    let signed = |moot: &Moot| {
        moot.fold(OWNER).events().filter(|event| event.signer() == moot.key(ANN)).count()
    };
    let before = signed(&moot);
    restore(&mut moot, backup);
    assert_eq!(signed(&moot), before);

    // She is told, after another restart too, until she dismisses it.
    moot.restart_with_records(ANN);
    let [work] = &moot.members[ANN].client.queued_work()[..] else { panic!("it is not listed") };
    assert_eq!((&work.command, work.set_aside.is_some()), (&command, true));
    moot.command(ANN, Command::CancelWork(work.id));
    moot.wait(1);
    moot.restart_with_records(ANN);
    assert_eq!(moot.members[ANN].client.queued_work(), []);
}

#[test]
fn a_restored_unban_does_not_lift_a_newer_ban() {
    let mut moot = Moot::new();
    let xan = moot.key(XAN);
    moot.ban(ANN, xan);
    is_not_repeated(moot, StaffCommand::Unban(vec![xan]), ban(xan));
}

#[test]
fn a_restored_ban_does_not_undo_a_pardon() {
    let moot = Moot::new();
    let xan = moot.key(XAN);
    is_not_repeated(moot, ban(xan), StaffCommand::Unban(vec![xan]));
}

#[test]
fn a_restored_grant_does_not_undo_a_demotion() {
    let moot = Moot::new();
    let (to, rank, permissions) = (moot.key(XAN), Rank::MODERATOR, Permissions::MODERATOR);
    is_not_repeated(
        moot,
        StaffCommand::Grant { to, rank, permissions, role: None },
        StaffCommand::Demote(to),
    );
}

#[test]
fn a_restored_edit_does_not_end_a_newer_lockdown() {
    let moot = Moot::new();
    let lockdown = |since| StaffCommand::Edit(vec![(Field::Lockdown, Setting::Number(since))]);
    let now = moot.unix_s();
    is_not_repeated(moot, lockdown(0), lockdown(now));
}

#[test]
fn work_that_nothing_has_overtaken_survives_a_restart() {
    let mut moot = Moot::new();
    let (xan, yul) = (moot.key(XAN), moot.key(YUL));
    let backup = queue(&mut moot, vec![ban(xan), StaffCommand::Unban(vec![xan]), ban(yul)]);
    moot.members[ANN].running = false;
    // What somebody else does to an account does not save it from a ban.
    moot.ban(OWNER, yul);
    moot.order(OWNER, StaffCommand::Unban(vec![yul]));
    restore(&mut moot, backup);
    assert_eq!(moot.members[ANN].client.queued_work(), []);
    assert_eq!(moot.fold(OWNER).banned().collect::<Vec<_>>(), [yul]);
}

#[test]
fn cancelled_work_is_never_signed() {
    let mut moot = Moot::new();
    let (xan, yul) = (moot.key(XAN), moot.key(YUL));
    queue(&mut moot, vec![ban(xan), ban(yul)]);
    let listed = moot.members[ANN].client.queued_work();
    assert_eq!(
        Vec::from_iter(listed.iter().map(|work| work.command.clone())),
        [ban(xan), ban(yul)]
    );
    moot.command(ANN, Command::CancelWork(listed[0].id));
    moot.wait(10);
    let cancelled =
        |event: &Event| matches!(event, Event::Finished { result: Err(Refusal::Cancelled), .. });
    assert!(moot.members[ANN].events.iter().any(cancelled));
    moot.restart_with_records(ANN);
    moot.wait(10);
    assert_eq!(moot.fold(OWNER).banned().collect::<Vec<_>>(), [yul]);

    let now = moot.now();
    let too_late = moot.members[ANN].client.handle_command(now, Command::CancelWork(listed[1].id));
    assert_eq!(too_late, Err(Refusal::NoSuchWork));
}

#[test]
fn a_running_client_reports_once_what_another_on_its_disk_gave_up() {
    let mut moot = Moot::new();
    let before = moot.members[YUL].records.clone();
    let relays: Vec<_> = (0..moot.relays.len()).map(|relay| moot.stop_relay(relay)).collect();
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("in the dark") });
    moot.wait(1);
    (moot.members[YUL].running, moot.relays) = (false, relays);
    moot.ban(OWNER, moot.key(YUL));
    moot.restart_with_records(YUL);
    moot.wait(20);
    let disk = std::mem::replace(&mut moot.members[YUL].records, before);
    let notices =
        Vec::from_iter(disk.into_iter().filter(|(key, _)| folkmoot_client::is_notice(key)));

    // This client started before the message was given up.
    moot.restart_with_records(YUL);
    moot.members[YUL].events.clear();
    let told_after_reading = |moot: &mut Moot| {
        let now = moot.now();
        moot.members[YUL].client.resume(now, &notices).unwrap();
        moot.wait(1);
        let events = moot.members[YUL].events.drain(..);
        events.filter(|event| matches!(event, Event::Outbox { .. })).count()
    };
    assert_eq!([told_after_reading(&mut moot), told_after_reading(&mut moot)], [1, 0]);
    let [(content, _)] = &moot.members[YUL].client.outbox()[..] else { panic!("it is not listed") };
    moot.command(YUL, Command::Dismiss(content.id()));
    assert_eq!(told_after_reading(&mut moot), 0);
}
