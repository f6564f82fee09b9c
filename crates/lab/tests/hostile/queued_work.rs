//! Staff commands that wait on the disk, and backups that bring them back.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkmoot_client::{Command, Event, Refusal, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, ControlEvent, Field, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, MemberKey, RoleId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Place, Received};

use crate::flooder::Flooder;
use crate::member_roles::{role, view};
use crate::moot::*;
use crate::moves::{Move, NEW, OLD};
use crate::refills::{self, stop_all_but, wipe};
use crate::traffic::{BOTH_KINDS, withhold};
use crate::whole_copies::visit;

pub struct Backup {
    pub log: Vec<Arc<ControlEvent>>,
    pub records: BTreeMap<Vec<u8>, Vec<u8>>,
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
    back_up(moot, ANN)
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
fn a_queued_badge_does_not_replace_a_role_that_a_junior_has_given_since() {
    let mut moot = Moot::new();
    let grant = |to, rank, permissions| StaffCommand::Grant {
        to,
        rank: Rank(rank),
        permissions,
        role: None,
    };
    let xan = moot.key(XAN);
    moot.order(OWNER, grant(moot.key(MEG), 20, Permissions::ADMIN));
    let backup = queue(&mut moot, vec![grant(xan, 1, Permissions::empty())]);
    moot.members[ANN].running = false;
    moot.order(MEG, grant(xan, 10, Permissions::MODERATOR));
    restore(&mut moot, backup);
    assert_eq!(moot.fold(OWNER).rank(xan), Rank::MODERATOR);
    assert!(moot.members[ANN].client.queued_work()[0].set_aside.is_some());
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
    // What a junior does to an account does not save it from a ban.
    moot.ban(MEG, yul);
    moot.order(MEG, StaffCommand::Unban(vec![yul]));
    restore(&mut moot, backup);
    assert_eq!(moot.members[ANN].client.queued_work(), []);
    assert_eq!(moot.fold(OWNER).banned().collect::<Vec<_>>(), [yul]);
}

/// Ann's commands wait on her disk while `meanwhile` is done. Gives those that are then set aside.
fn set_aside(
    moot: &mut Moot,
    commands: Vec<StaffCommand>,
    meanwhile: impl FnOnce(&mut Moot),
) -> Vec<StaffCommand> {
    let backup = queue(moot, commands);
    moot.members[ANN].running = false;
    meanwhile(moot);
    restore(moot, backup);
    let work = moot.members[ANN].client.queued_work();
    assert!(work.iter().all(|work| work.set_aside.is_some()), "some is still waiting: {work:?}");
    work.into_iter().map(|work| work.command).collect()
}

fn grant(to: MemberKey, rank: u8, permissions: Permissions, role: Option<RoleId>) -> StaffCommand {
    StaffCommand::Grant { to, rank: Rank(rank), permissions, role }
}

fn make_role(moot: &mut Moot, rank: u64, permissions: Permissions) -> RoleId {
    let role = RoleId([7; 16]);
    let edits = vec![
        (Field::RoleName(role), Setting::Text("helper".into())),
        (Field::RoleRank(role), Setting::Number(rank)),
        (Field::RolePermissions(role), Setting::Number(permissions.bits().into())),
    ];
    moot.order(OWNER, StaffCommand::Edit(edits));
    moot.wait(1);
    role
}

#[test]
fn a_seniors_pardon_spares_one_account_from_a_queued_ban_of_two() {
    let mut moot = Moot::new();
    let (xan, yul) = (moot.key(XAN), moot.key(YUL));
    let both = StaffCommand::Ban { targets: vec![xan, yul], purge: false, reason: String::new() };
    let aside = set_aside(&mut moot, vec![both], |moot| {
        moot.ban(OWNER, yul);
        moot.order(OWNER, StaffCommand::Unban(vec![yul]));
    });
    assert_eq!(aside, [ban(yul)]);
    assert_eq!(moot.fold(OWNER).banned().collect::<Vec<_>>(), [xan]);
}

#[test]
fn a_ban_that_is_queued_behind_its_authors_own_pardon_is_signed() {
    let mut moot = Moot::new();
    let xan = moot.key(XAN);
    let commands = vec![ban(xan), StaffCommand::Unban(vec![xan]), ban(xan)];
    assert_eq!(set_aside(&mut moot, commands, |_| {}), []);
    assert!(moot.fold(OWNER).is_banned(xan));
}

#[test]
fn a_queued_kick_spares_whom_a_senior_has_kicked_and_let_back_in() {
    let mut moot = Moot::new();
    let (xan, invite) = (moot.key(XAN), moot.invite());
    let kick =
        StaffCommand::Kick { scope: Scope::Community, targets: vec![xan], reason: String::new() };
    let aside = set_aside(&mut moot, vec![kick.clone()], |moot| {
        moot.order(OWNER, kick.clone());
        moot.wait(5);
        moot.command(XAN, Command::Join(Box::new(invite)));
        moot.wait(10);
        moot.order(OWNER, StaffCommand::Approve(vec![xan]));
    });
    assert_eq!(aside, [kick]);
    assert!(moot.fold(OWNER).is_member(Scope::Community, xan));
}

#[test]
fn leaving_and_coming_back_is_no_escape_from_a_queued_kick() {
    let mut moot = Moot::new();
    let (xan, invite) = (moot.key(XAN), moot.invite());
    let kick =
        StaffCommand::Kick { scope: Scope::Community, targets: vec![xan], reason: String::new() };
    let aside = set_aside(&mut moot, vec![kick], |moot| {
        for (command, is_in) in [(Command::Leave, false), (Command::Join(Box::new(invite)), true)] {
            moot.command(XAN, command);
            moot.wait(90);
            assert_eq!(moot.fold(OWNER).is_member(Scope::Community, xan), is_in);
        }
    });
    assert_eq!(aside, []);
    assert!(!moot.fold(OWNER).is_member(Scope::Community, xan));
}

#[test]
fn queued_work_on_a_private_channel_gives_way_to_newer_decisions() {
    let mut moot = Moot::new();
    let (channel, xan) = (ChannelId::random(true, &mut moot.rng), moot.key(XAN));
    let add = |members| StaffCommand::AddToChannel { channel, members };
    moot.set(OWNER, Field::ChannelName(channel), Setting::Text(String::new()));
    moot.order(OWNER, add(vec![moot.key(OWNER), xan]));
    moot.wait(5);
    let kick =
        StaffCommand::Kick { scope: channel.scope(), targets: vec![xan], reason: String::new() };
    let commands = vec![kick.clone(), add(vec![moot.key(YUL)])];
    let aside = set_aside(&mut moot, commands.clone(), |moot| {
        moot.order(OWNER, kick);
        moot.order(OWNER, add(vec![xan]));
        moot.set(OWNER, Field::ChannelDeleted(channel), Setting::Flag(true));
    });
    assert_eq!(aside, commands);
}

#[test]
fn a_queued_grant_gives_no_permission_that_its_role_has_lost() {
    let mut moot = Moot::new();
    let role = make_role(&mut moot, 5, Permissions::BAN);
    let commands = vec![grant(moot.key(XAN), 5, Permissions::BAN, Some(role))];
    let weaken =
        |moot: &mut Moot| moot.set(OWNER, Field::RolePermissions(role), Setting::Number(0));
    assert_eq!(set_aside(&mut moot, commands.clone(), weaken), commands);
}

#[test]
fn staff_cannot_make_their_own_queued_lowering_lapse() {
    let mut moot = Moot::new();
    let (meg, xan) = (moot.key(MEG), moot.key(XAN));
    moot.order(OWNER, grant(meg, 40, Permissions::ADMIN, None));
    let role = make_role(&mut moot, 5, Permissions::BAN);
    let lowering = grant(meg, 5, Permissions::BAN, Some(role));
    let aside = set_aside(&mut moot, vec![lowering], |moot| {
        moot.set(MEG, Field::RoleDeleted(role), Setting::Flag(true));
        moot.order(MEG, grant(xan, 30, Permissions::ADMIN, None));
        moot.wait(1);
        let puppets = moot.draft(XAN, Action::Unban { targets: vec![meg] });
        moot.forge(XAN, puppets);
        moot.wait(1);
    });
    assert_eq!((aside, moot.fold(OWNER).rank(meg)), (vec![], Rank(5)));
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

/// Ann cancels a ban while she is offline, and is online for a moment before her disk is rolled back.
fn a_cancelled_ban_stays_cancelled(mut moot: Moot) {
    let [xan, yul] = [XAN, YUL].map(|member| moot.key(member));
    let backup = queue(&mut moot, vec![ban(xan), ban(yul)]);
    let work = moot.members[ANN].client.queued_work()[0].id;
    moot.command(ANN, Command::CancelWork(work));
    moot.wait(10);
    // Those that were first to hear are out of reach.
    (0..3).for_each(|relay| _ = moot.stop_relay(relay));
    restore(&mut moot, backup);
    assert_eq!([xan, yul].map(|key| moot.fold(OWNER).is_banned(key)), [false, true]);
    let listed = moot.members[ANN].client.queued_work();
    assert!(listed.iter().any(|each| each.id == work && each.set_aside.is_some()));
}

#[test]
fn a_rolled_back_disk_does_not_sign_a_cancelled_ban() {
    a_cancelled_ban_stays_cancelled(Moot::on(8, true));
}

#[test]
fn a_rolled_back_disk_does_not_sign_a_cancelled_ban_on_stock_relays() {
    a_cancelled_ban_stays_cancelled(Moot::on(8, false));
}

#[test]
fn a_snapshot_of_a_running_client_does_not_sign_a_cancelled_ban() {
    let mut moot = Moot::new();
    let xan = moot.key(XAN);
    let relays: Vec<_> = (0..moot.relays.len()).map(|relay| moot.stop_relay(relay)).collect();
    moot.wait(1);
    moot.command(ANN, Command::Staff(ban(xan)));
    moot.wait(1);
    // The snapshot keeps this client as it is, and another goes on from its disk.
    moot.members[ANN].running = false;
    let stand_in = Moot::new().members.swap_remove(ANN).client;
    let snapshot = std::mem::replace(&mut moot.members[ANN].client, stand_in);
    moot.restart_with_records(ANN);
    let work = moot.members[ANN].client.queued_work()[0].id;
    moot.command(ANN, Command::CancelWork(work));
    moot.relays = relays;
    moot.wait(30);

    moot.sever(ANN);
    moot.members[ANN].client = snapshot;
    moot.wait(60);
    assert!(!moot.fold(OWNER).is_banned(xan));
    assert!(moot.members[ANN].client.queued_work()[0].set_aside.is_some());
}

#[test]
fn a_rolled_back_disk_sends_only_the_messages_that_were_not_cancelled() {
    let mut moot = Moot::new();
    let channel = moot.general();
    let relays: Vec<_> = (0..moot.relays.len()).map(|relay| moot.stop_relay(relay)).collect();
    moot.wait(1);
    for text in ["cancelled", "meant"] {
        moot.command(ANN, Command::Send { channel, body: Body::text(text) });
    }
    moot.wait(1);
    let backup = back_up(&moot, ANN);
    let cancelled = moot.members[ANN].client.outbox()[0].0.id();
    moot.command(ANN, Command::Cancel(cancelled));
    moot.wait(1);
    // The relays are told by a later run.
    moot.restart_with_records(ANN);
    moot.relays = relays;
    moot.wait(30);
    restore(&mut moot, backup);
    let shown = moot.shown(YUL);
    assert!(shown.contains(&"meant") && !shown.contains(&"cancelled"), "{shown:?}");
}

#[test]
fn a_rolled_back_disk_does_not_readmit_a_member_who_has_left() {
    let mut moot = Moot::new();
    let invite = moot.invite();
    let guest = moot.arrive(&invite);
    moot.tick();
    let Backup { log, records } = back_up(&moot, guest);
    moot.wait(20);
    let is_member = |moot: &Moot| moot.fold(OWNER).is_member(Scope::Community, moot.key(guest));
    assert!(is_member(&moot));
    moot.command(guest, Command::Leave);
    moot.wait(90);
    assert!(!is_member(&moot));
    (moot.members[guest].log, moot.members[guest].records) = (log, records);
    moot.restart_with_records(guest);
    moot.wait(90);
    assert!(!is_member(&moot));

    moot.command(guest, Command::Join(Box::new(invite)));
    moot.wait(90);
    assert!(is_member(&moot));
}

pub fn back_up(moot: &Moot, member: usize) -> Backup {
    Backup { log: moot.members[member].log.clone(), records: moot.members[member].records.clone() }
}

/// The command line waits 15 s, and asks afresh each time.
#[test]
fn under_a_small_quorum_queued_work_does_not_wait_for_a_majority_that_hangs() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(8, feeds);
        moot.set(OWNER, Field::SendQuorum, Setting::Number(3));
        let xan = moot.key(XAN);
        let backup = queue(&mut moot, vec![ban(xan)]);
        moot.members[ANN].running = false;
        moot.wait(60);
        let lies = withhold(&mut moot, |p| p.member == ANN && p.relay >= 3);
        restore(&mut moot, backup);
        lies.assert_told();
        assert!(moot.fold(OWNER).is_banned(xan), "with feeds: {feeds}");
    }
}

/// Ann cancels a ban, and the relays hear of that. After `meanwhile`, her queue is rolled back. Says whether the ban is signed.
fn signs_a_cancelled_ban_after(meanwhile: impl FnOnce(&mut Moot)) -> bool {
    let mut moot = Moot::on(OLD.end, true);
    let xan = moot.key(XAN);
    let backup = queue(&mut moot, vec![ban(xan)]);
    let work = moot.members[ANN].client.queued_work()[0].id;
    moot.command(ANN, Command::CancelWork(work));
    moot.wait(30);
    meanwhile(&mut moot);
    assert!(!moot.fold(OWNER).is_banned(xan));
    restore(&mut moot, backup);
    moot.wait(120);
    assert!(moot.members[ANN].client.queued_work().iter().all(|work| work.set_aside.is_some()));
    moot.fold(OWNER).is_banned(xan)
}

/// One holder of the cancellation is wiped, and the other is down for a while.
#[test]
fn a_wiped_relay_does_not_say_that_nothing_was_cancelled() {
    let mut moot = Moot::on(3, true);
    let xan = moot.key(XAN);
    let backup = queue(&mut moot, vec![ban(xan)]);
    crate::moves::stop(&mut moot, [OWNER, MEG, XAN, YUL]);
    moot.swallowing = vec![2];
    let work = moot.members[ANN].client.queued_work()[0].id;
    moot.command(ANN, Command::CancelWork(work));
    moot.wait(30);
    crate::moves::stop(&mut moot, [ANN]);
    moot.swallowing.clear();
    let holder = moot.stop_relay(0);
    wipe(&mut moot, 1);
    restore(&mut moot, backup);
    moot.relays[0] = holder;
    moot.wait(120);
    assert!(!moot.fold(ANN).is_banned(xan));
}

#[test]
fn a_cancellation_outlasts_a_refill_of_every_relay() {
    let refill = |relays: usize| {
        move |moot: &mut Moot| {
            for relay in 0..relays {
                wipe(moot, relay);
                moot.wait(120);
            }
        }
    };
    assert!(!signs_a_cancelled_ban_after(refill(1)));
    assert!(!signs_a_cancelled_ban_after(refill(OLD.end)));
}

#[test]
fn a_cancellation_outlasts_a_move() {
    let move_with_every_envelope = |moot: &mut Moot| {
        let events = moot.relays[0].as_ref().unwrap().events();
        let frames = Vec::from_iter(events.map(|json| format!("[\"EVENT\",{json}]")));
        Move::new(moot).in_full();
        NEW.for_each(|relay| frames.iter().for_each(|frame| moot.publish_to(relay, frame)));
    };
    assert!(!signs_a_cancelled_ban_after(move_with_every_envelope));
    let is_signed = signs_a_cancelled_ban_after(|moot| Move::new(moot).in_full());
    assert!(!is_signed);
}

fn move_while_ann_is_away(moot: &mut Moot) {
    moot.members[ANN].running = false;
    Move::new(moot).in_full();
}

#[test]
fn a_cancellation_outlasts_a_move_that_its_device_hears_of_later() {
    assert!(!signs_a_cancelled_ban_after(|moot| {
        move_while_ann_is_away(moot);
        moot.restart_with_records(ANN);
        moot.wait(60);
    }));
}

#[test]
fn a_device_that_is_away_from_before_a_move_until_it_is_rolled_back_signs_no_cancelled_ban() {
    assert!(!signs_a_cancelled_ban_after(move_while_ann_is_away));
}

#[test]
fn a_device_that_is_away_while_every_relay_is_refilled_signs_no_cancelled_ban() {
    assert!(!signs_a_cancelled_ban_after(|moot| {
        moot.members[ANN].running = false;
        for relay in OLD {
            wipe(moot, relay);
            moot.wait(120);
        }
    }));
}

/// A member cancels a message, and the relays hear of that. He is away during `meanwhile`, and is then rolled back.
fn sends_a_cancelled_message_after(member: usize, meanwhile: impl FnOnce(&mut Moot)) -> bool {
    let mut moot = Moot::on(OLD.end, true);
    let channel = moot.general();
    let relays: Vec<_> = (0..moot.relays.len()).map(|relay| moot.stop_relay(relay)).collect();
    moot.wait(1);
    for text in ["cancelled", "meant"] {
        moot.command(member, Command::Send { channel, body: Body::text(text) });
    }
    moot.wait(1);
    let Backup { log, records } = back_up(&moot, member);
    let cancelled = moot.members[member].client.outbox()[0].0.id();
    moot.command(member, Command::Cancel(cancelled));
    moot.relays = relays;
    moot.wait(60);
    moot.members[member].running = false;
    meanwhile(&mut moot);
    (moot.members[member].log, moot.members[member].records) = (log, records);
    moot.restart_with_records(member);
    moot.wait(120);
    let shown = moot.shown(YUL);
    assert!(shown.contains(&"meant"), "{shown:?}");
    shown.contains(&"cancelled")
}

#[test]
fn an_admin_who_is_away_during_a_move_sends_no_cancelled_message() {
    assert!(!sends_a_cancelled_message_after(ANN, |moot| Move::new(moot).in_full()));
}

#[test]
fn a_member_who_is_away_during_a_move_sends_no_cancelled_message() {
    assert!(!sends_a_cancelled_message_after(XAN, |_| {}));
    let is_sent = sends_a_cancelled_message_after(XAN, |moot| Move::new(moot).in_full());
    assert!(!is_sent);
}

/// Each relay in turn loses data, and is refilled by `member`.
fn refill_all(moot: &mut Moot, member: usize, lose: impl Fn(&mut Moot, usize)) {
    for relay in OLD {
        lose(moot, relay);
        visit(moot, member, 300);
    }
    [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
    moot.wait(10);
}

#[test]
fn a_member_who_is_away_while_every_relay_is_refilled_sends_no_cancelled_message() {
    for copier in [OWNER, YUL] {
        assert!(
            !sends_a_cancelled_message_after(XAN, |moot| refill_all(moot, copier, wipe)),
            "{copier}"
        );
    }
}

#[test]
fn a_members_cancellation_outlasts_rotations_and_a_move() {
    assert!(!sends_a_cancelled_message_after(XAN, |moot| {
        moot.ban(OWNER, moot.key(MEG));
        moot.wait(60);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        Move::new(moot).in_full();
    }));
}

/// A member who refills a relay that was restored from a backup then asks only for the members' keys.
#[test]
fn junk_does_not_keep_a_members_cancellation_from_being_refilled() {
    assert!(!sends_a_cancelled_message_after(XAN, |moot| {
        stop_all_but(moot, &[]);
        let tweak = moot.address.control.attestation_tweak(moot.key(XAN));
        let mut backups = refills::back_up(moot);
        backups.iter_mut().for_each(|each| each.delete_by(moot.key(XAN).tweaked(&tweak).unwrap()));
        let address = moot.address.control.address(Place::AllWithdrawals);
        let write_key = moot.seal(MEG, "", 0).2.write_key;
        let flooder = Flooder::at(moot, vec![address], Some(write_key));
        for _ in 0..30 {
            (0..10).for_each(|_| flooder.strike(moot));
            moot.wait(1);
        }
        refill_all(moot, YUL, |moot, relay| refills::restore(moot, relay, &backups[relay]));
    }));
}

/// Meg, a stranger, and a stranger who names Xan each publish 1.6 MB of lists, all of them newer than Xan's.
#[test]
fn a_move_copies_little_of_a_members_flood_of_withdrawals_and_none_of_a_strangers() {
    assert!(!sends_a_cancelled_message_after(XAN, |moot| {
        let write_key = moot.seal(MEG, "", 0).2.write_key;
        let (meg, stranger) = (moot.secret_key(MEG), SecretKey::random(&mut moot.rng));
        let signer = |key: &SecretKey| {
            key.tweaked(&moot.address.control.attestation_tweak(key.public())).unwrap()
        };
        let flooders = [
            (signer(&meg), meg.public()),
            (signer(&stranger), stranger.public()),
            (stranger.clone(), moot.key(XAN)),
        ];
        for _ in 0..100 {
            for (key, member) in &flooders {
                moot.publish(MEG, |publisher, rng| {
                    let (publisher, names) = (Publisher { key, ..publisher }, vec![[7; 16]; 1_000]);
                    publisher.withdrawals(*member, *member, names, &write_key, rng)
                });
            }
            moot.wait(1);
        }
        Move::new(moot).in_full();
        let copied = flooders.map(|(key, _)| {
            let all = moot.relays[NEW.start].as_ref().unwrap().events();
            all.filter(|json| Received::parse(json).unwrap().pubkey == key.public()).count()
        });
        assert!(matches!(copied, [1..=40, 0, 0]), "{copied:?}");
    }));
}

#[test]
fn a_queued_ban_reopens_no_invite_past_a_newer_ban() {
    let mut moot = Moot::new();
    let (xan, reopening) = (moot.key(XAN), folkmoot_session::staff::reopen([moot.invite().id()]));
    let queued = vec![ban(xan), reopening.clone()];
    assert_eq!(
        set_aside(&mut moot, queued, |moot| _ = moot.ban(OWNER, moot.key(YUL))),
        [reopening]
    );
    assert!(moot.fold(OWNER).is_banned(xan));
}

#[test]
fn a_queued_revoke_or_unban_of_two_is_not_dropped_for_one() {
    let mut moot = Moot::new();
    let [xan, yul] = [XAN, YUL].map(|member| moot.key(member));
    [xan, yul].into_iter().for_each(|key| _ = moot.ban(ANN, key));
    let [a, b] = [(); 2].map(|()| (Field::InviteRevoked(moot.invite().id()), Setting::Flag(true)));
    let queued =
        vec![StaffCommand::Edit(vec![a.clone(), b.clone()]), StaffCommand::Unban(vec![xan, yul])];
    let done = [StaffCommand::Edit(vec![a]), StaffCommand::Unban(vec![xan])];
    let meanwhile = |moot: &mut Moot| done.iter().for_each(|it| _ = moot.order(OWNER, it.clone()));
    assert_eq!(set_aside(&mut moot, queued, meanwhile), []);
    assert_eq!((view(&moot, OWNER).setting(b.0), moot.fold(OWNER).banned_count()), (Some(b.1), 0));
}

#[test]
fn a_queued_purge_is_not_dropped_after_a_plain_ban_on_another_device() {
    let mut moot = Moot::new();
    let (xan, phone) = (moot.key(XAN), moot.second_device(ANN));
    let purge = StaffCommand::Ban { targets: vec![xan], purge: true, reason: String::new() };
    assert_eq!(set_aside(&mut moot, vec![purge], |moot| _ = moot.ban(phone, xan)), []);
    assert!(view(&moot, OWNER).is_purged(xan));
}

#[test]
fn its_target_cannot_lapse_a_queued_take_by_picking_the_role() {
    let mut moot = Moot::new();
    let (xan, role) = (moot.key(XAN), role(&mut moot, "Crew", true));
    let close = StaffCommand::Edit(vec![(Field::RoleOpen(role), Setting::Flag(false))]);
    let queued = vec![close, folkmoot_session::staff::take_role(role, vec![xan])];
    let pick = |moot: &mut Moot| {
        moot.command(XAN, Command::PickRole { role, on: true });
        moot.wait(30);
        assert!(view(moot, OWNER).holds(xan, role));
    };
    assert_eq!(set_aside(&mut moot, queued, pick), []);
    assert!(!view(&moot, OWNER).holds(xan, role));
}

#[test]
fn a_demotion_that_is_set_aside_takes_no_roles() {
    let mut moot = Moot::new();
    let (meg, role) = (moot.key(MEG), role(&mut moot, "Council", false));
    moot.order(ANN, StaffCommand::GiveRole { role, members: vec![meg] });
    let demotion = crate::lost_powers::demotion(&moot, ANN, MEG);
    set_aside(&mut moot, demotion, |moot| {
        _ = moot.order(OWNER, grant(meg, 20, Permissions::MODERATOR, None))
    });
    assert!(view(&moot, OWNER).holds(meg, role));
}

#[test]
fn upgrade_mishandles_queued_private_channels() {
    let mut moot = Moot::on(3, true);
    let view = moot.members[OWNER].client.view();
    let made =
        folkmoot_session::staff::create_channel(&view, "den", true, &mut moot.rng, |_| Vec::new());
    let relays = crate::witnesses::stop(&mut moot, [0, 1, 2]);
    moot.wait(60);
    made.unwrap().1.into_iter().for_each(|it| moot.command(OWNER, Command::Staff(it)));
    moot.wait(60);
    // 0.1.0 queued them in the other order.
    let records = moot.members[OWNER].records.iter_mut();
    let mut queued = records.filter(|(key, _)| folkmoot_client::is_work(key));
    std::mem::swap(queued.next().unwrap().1, queued.next().unwrap().1);
    crate::witnesses::start(&mut moot, relays);
    moot.restart_with_records(OWNER);
    moot.wait(30);
    assert!(moot.members[OWNER].client.view().channels().iter().any(|it| it.name == "den"));
}
