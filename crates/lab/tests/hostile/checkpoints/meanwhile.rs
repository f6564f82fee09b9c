//! What a device can and cannot do before it has verified, and what it makes up for afterwards.

use folkmoot_client::{
    Cause, Command, Event, Filing, Folder, Gaps, Joining, Membership, Refusal, Setting,
    StaffCommand, Verification,
};
use folkmoot_protocol::control::{Field, Permissions, Rank};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_session::audit;

use super::Warranted;
use crate::direct::{dm, got};
use crate::moot::*;
use crate::moves::VAULT;
use crate::reports::{report, run, say, waiting};
use crate::traffic::BOTH_KINDS;

/// The owner's own steward has vouched for a rotation of an hour ago. Yul said "long ago" before that.
fn vouched(feeds: bool, before: impl FnOnce(&mut Moot)) -> Warranted {
    let mut it = Warranted::unwarranted(feeds);
    let moot = &mut it.moot;
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("long ago") });
    before(moot);
    moot.wait(900);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(3_600);
    moot.members[OWNER].client.set_steward(true);
    moot.order(OWNER, StaffCommand::checkpoints(true));
    moot.command(OWNER, Command::Vouch);
    moot.wait(20);
    moot.members.iter_mut().for_each(|member| member.client.audit_sleeping_parts());
    it
}

fn join(it: &mut Warranted) -> usize {
    let nia = it.join();
    it.moot.members[nia].client.audit_sleeping_parts();
    assert_eq!(it.voucher_of(nia), Some(OWNER));
    nia
}

fn new_device(it: &mut Warranted, member: usize) -> usize {
    let device = it.moot.second_device(member);
    it.moot.members[device].lag = TICK;
    it.until_ready(device);
    assert_eq!(it.voucher_of(device), Some(OWNER));
    device
}

fn verify(it: &mut Warranted, member: usize) {
    it.moot.command(member, Command::Verify);
    it.assert_ends(member, 10, Verification::Verified);
}

/// Reads #general, and gives whether a stretch of it then waits for the whole log.
fn page(moot: &mut Moot, member: usize) -> bool {
    let (channel, mut gaps) = (moot.general(), Gaps::default());
    moot.members[member].events.clear();
    moot.command(member, Command::History { channel, until: None, count: 50 });
    moot.wait(10);
    for event in &moot.members[member].events {
        if let Event::GapsChanged { change, .. } = event {
            gaps.apply(change);
        }
    }
    gaps.iter().any(|gap| gap.cause == Cause::Unverified)
}

#[test]
fn she_reads_names_at_once_and_is_told_of_the_history_that_she_lacks() {
    for feeds in BOTH_KINDS {
        let mut it = vouched(feeds, |_| ());
        let nia = join(&mut it);
        let [hers, yuls] = [nia, YUL].map(|member| it.moot.members[member].client.view());
        assert_eq!((hers.name(), hers.channels()), (yuls.name(), yuls.channels()));
        assert_eq!(
            hers.keyring().belfry(hers.authority(), Scope::Community),
            yuls.keyring().belfry(yuls.authority(), Scope::Community)
        );
        it.assert_talks(nia);
        assert!(page(&mut it.moot, nia), "{:?}", it.status(nia).verification);
        assert!(!it.moot.shown(nia).contains(&"long ago"));

        verify(&mut it, nia);
        assert!(!page(&mut it.moot, nia) && it.moot.shown(nia).contains(&"long ago"));
    }
}

/// A newcomer on a checkpoint that has every rotation of the log: the genesis, perhaps a renewal, and the base. Yul said "long ago"
/// in the epoch before the base, which is given too.
fn after_few_rotations(is_renewed: bool) -> (Warranted, usize, EventId) {
    let mut moot = Moot::on(8, true);
    if is_renewed {
        moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
        moot.wait(60);
    }
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("long ago") });
    moot.wait(5);
    let mut it = Warranted { invite: moot.invite(), moot };
    it.warrant(true);
    let earlier = it.moot.epoch();
    it.vouch(OWNER);
    let nia = join(&mut it);
    (it, nia, earlier)
}

#[test]
fn she_gets_the_earlier_history_though_the_log_has_no_rotation_that_the_checkpoint_lacked() {
    let found = [false, true].map(|is_renewed| {
        let (mut it, nia, _) = after_few_rotations(is_renewed);
        assert!(page(&mut it.moot, nia));
        verify(&mut it, nia);
        !page(&mut it.moot, nia) && it.moot.shown(nia).contains(&"long ago")
    });
    assert_eq!(found, [true; 2]);
}

/// A checkpoint does not say which of its posts were removed.
#[test]
fn she_opens_no_earlier_epoch_though_the_checkpoint_has_its_rotation() {
    let opened = [false, true].map(|is_renewed| {
        let (mut it, nia, earlier) = after_few_rotations(is_renewed);
        it.assert_talks(nia);
        let [hers, yuls] = [nia, YUL].map(|member| it.moot.members[member].client.view());
        assert_eq!((hers.name(), hers.channels()), (yuls.name(), yuls.channels()));
        hers.keyring().secret(earlier).is_some()
    });
    assert_eq!(opened, [false; 2]);
}

#[test]
fn her_audit_log_has_no_entry_that_nobody_signed() {
    let mut it = vouched(true, |_| ());
    let nia = join(&mut it);
    let [hers, owners] = [nia, OWNER].map(|member| {
        let view = it.moot.members[member].client.view();
        let entries = audit::entries(&view, &audit::Filter::default(), 0, usize::MAX);
        Vec::from_iter(entries.into_iter().map(|entry| (entry.id, entry.at, entry.kind)))
    });
    assert!(!hers.is_empty() && hers.iter().all(|entry| owners.contains(entry)), "{hers:?}");
}

#[test]
fn she_writes_to_a_member_whom_only_the_checkpoint_names() {
    let mut it = vouched(true, |_| ());
    let nia = join(&mut it);
    dm(&mut it.moot, YUL, nia, "welcome");
    dm(&mut it.moot, nia, YUL, "thanks");
    assert!(got(&it.moot, nia).contains(&"welcome") && got(&it.moot, YUL).contains(&"thanks"));
    assert_eq!(it.voucher_of(nia), Some(OWNER));
}

#[test]
fn promoted_she_verifies_before_she_signs() {
    let mut it = vouched(true, |_| ());
    let nia = join(&mut it);
    let (to, permissions) = (it.moot.key(nia), Permissions::all());
    let grant = StaffCommand::Grant { to, rank: Rank::MODERATOR, permissions, role: None };
    it.moot.command(OWNER, Command::Staff(grant));
    while !it.moot.fold(nia).has_powers(to) {
        it.moot.tick();
    }
    let (now, rotate) = (it.moot.now(), Command::Staff(StaffCommand::Rotate(Scope::Community)));
    assert_eq!(it.moot.members[nia].client.handle_command(now, rotate), Err(Refusal::Unverified));
    it.assert_ends(nia, 10, Verification::Verified);
    it.moot.ban(nia, it.moot.key(YUL));
}

#[test]
fn added_to_a_private_channel_she_verifies_and_then_talks_there() {
    let add = |moot: &mut Moot, members: &[usize]| {
        let members = members.iter().map(|&member| moot.key(member)).collect();
        moot.order(OWNER, StaffCommand::AddToChannel { channel: VAULT, members });
    };
    let mut it = vouched(true, |moot| {
        moot.set(OWNER, Field::ChannelName(VAULT), Setting::Text(String::new()));
        add(moot, &[OWNER, YUL]);
        moot.order(OWNER, StaffCommand::Rotate(VAULT.scope()));
    });
    let nia = join(&mut it);
    add(&mut it.moot, &[nia]);
    it.assert_ends(nia, 10, Verification::Verified);
    it.moot.command(YUL, Command::Follow { channel: VAULT, since_ms: None });
    it.moot.command(nia, Command::Send { channel: VAULT, body: Body::text("inside") });
    it.moot.wait(15);
    assert!(it.moot.shown(YUL).contains(&"inside"));
}

#[test]
fn a_members_new_device_gets_her_earlier_mentions_and_conversations_once_it_has_verified() {
    let mut it = vouched(true, |moot| {
        dm(moot, MEG, YUL, "between us");
        let (text, mentions) = ("@Yul".into(), vec![moot.key(YUL)]);
        let body = Body::Post { text, reply_to: None, mentions };
        moot.command(MEG, Command::Send { channel: moot.general(), body });
    });
    let device = new_device(&mut it, YUL);
    it.moot.wait(20);
    it.moot.resumes = true;
    it.moot.restart_as_stored(device);
    it.until_ready(device);
    let now = it.moot.now();
    let left = it.moot.members[device].client.handle_command(now, Command::Leave);
    assert_eq!(left, Err(Refusal::Unverified));
    it.assert_ends(device, 10, Verification::Verified);
    it.moot.wait(20);
    let shown = got(&it.moot, device);
    assert!(shown.contains(&"between us") && shown.contains(&"@Yul"), "{shown:?}");
}

#[test]
fn one_who_was_kicked_before_the_base_comes_back() {
    let mut it = vouched(true, |moot| {
        moot.wait(2);
        let (scope, targets) = (Scope::Community, vec![moot.key(YUL)]);
        moot.order(OWNER, StaffCommand::Kick { scope, targets, reason: String::new() });
    });
    let (invite, device) = (it.moot.invite(), it.moot.second_device(YUL));
    it.moot.members[device].lag = TICK;
    it.moot.command(device, Command::Join(Box::new(invite)));
    it.until(device, 5, |status| status.verification != Verification::Verified);
    it.until(device, 120, |it| it.membership == Membership::Joining(Joining::AwaitingApproval));
    it.moot.wait(20);
    it.moot.order(OWNER, StaffCommand::Approve(vec![it.moot.key(YUL)]));
    it.until_ready(device);
}

#[test]
fn her_device_refills_no_relay_from_a_checkpoint() {
    let mut it = vouched(true, |_| ());
    let nia = join(&mut it);
    let (now, relays) = (it.moot.now(), it.moot.address.relays.clone());
    for command in [Command::Refill(relays), Command::Tally, Command::Vouch] {
        assert_eq!(
            it.moot.members[nia].client.handle_command(now, command),
            Err(Refusal::Unverified)
        );
    }
}

#[test]
fn she_reports_posts_and_direct_messages_before_she_has_verified() {
    for feeds in BOTH_KINDS {
        let mut it = vouched(feeds, |_| ());
        let nia = join(&mut it);
        it.assert_talks(nia);
        say(&mut it.moot, YUL, "by a member");
        say(&mut it.moot, MEG, "by a moderator");
        dm(&mut it.moot, YUL, nia, "to her alone");
        for text in ["by a member", "by a moderator", "to her alone"] {
            report(&mut it.moot, nia, text);
        }
        assert_eq!(it.voucher_of(nia), Some(OWNER));
        let mut queues = [OWNER, MEG].map(|reader| waiting(&mut it.moot, reader));
        queues.iter_mut().for_each(|queue| queue.sort());
        assert_eq!(queues[0], ["by a member", "by a moderator", "to her alone"]);
        assert_eq!(queues[1], ["by a member", "to her alone"]);
    }
}

#[test]
fn banned_she_appeals_before_she_has_verified() {
    let mut it = vouched(true, |_| ());
    let nia = join(&mut it);
    it.moot.ban(OWNER, it.moot.key(nia));
    it.moot.wait(5);
    run(&mut it.moot, nia, Command::ReadReports { folder: Folder::OwnAppeal, since: None })
        .unwrap();
    run(&mut it.moot, nia, Command::File { filing: Filing::Appeal, text: "sorry".into() }).unwrap();
    assert_eq!(waiting(&mut it.moot, OWNER), ["sorry"]);
}

#[test]
fn the_queue_of_reports_is_never_read_from_a_checkpoint() {
    let mut it = vouched(true, |_| ());
    let nia = join(&mut it);
    let read = Command::ReadReports { folder: Folder::Cases, since: None };
    assert_eq!(run(&mut it.moot, nia, read), Err(Refusal::Unverified));
}

#[test]
fn nobody_is_told_on_a_checkpoints_word_that_she_is_out() {
    let mut it = vouched(true, |_| ());
    let device = it.moot.second_device(XAN);
    it.moot.members[device].lag = TICK;
    it.until(device, 5, |status| status.verification != Verification::Verified);
    it.until(device, 10, |status| status.membership != Membership::Unknown);
    let status = it.status(device);
    assert_eq!(
        (status.membership, status.verification),
        (Membership::Banned, Verification::Verified)
    );
}

/// Seed 96 of `simulate --compound --checkpoints`.
#[test]
fn back_soon_after_the_base_she_is_shown_what_she_missed() {
    let mut it = Warranted::new(true);
    it.vouch(OWNER);
    let (nia, channel) = (join(&mut it), it.moot.general());
    let since_ms = Some(it.moot.now().unix_ms);
    it.moot.members[nia].running = false;
    it.moot.command(YUL, Command::Send { channel, body: Body::text("meanwhile") });
    it.moot.wait(40);
    it.moot.restart_as_stored(nia);
    it.moot.command(nia, Command::Follow { channel, since_ms });
    it.moot.wait(5);
    assert_eq!((it.voucher_of(nia), it.moot.shown(nia)), (Some(OWNER), vec!["meanwhile"]));
}
