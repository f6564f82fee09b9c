//! Staff who hold up everyone's messages, or their own removal.

use std::time::Duration;

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Admission, Draft, Field, Permissions, Rank};
use folkmoot_protocol::crypto::{self, SecretKey};
use folkmoot_protocol::ids::{ChannelId, EventId, Scope};
use folkmoot_protocol::keys::{Header, PieceName, SignedHeader};
use folkmoot_protocol::wire::{OFFSET_BUCKET_BYTES, Payload, Place};

use crate::hidden_pasts::{branch, long_ban, say, sealed_under};
use crate::known_bug::known_bug;
use crate::moot::*;

/// A rotation that names a piece which does not exist.
pub fn rotation_without_keys(moot: &mut Moot, signer: usize) -> Draft {
    let header = SignedHeader::of(moot.fold(OWNER).genesis().unwrap()).unwrap().header;
    let header = Header { top: Some(PieceName(crypto::random(&mut moot.rng))), ..header };
    moot.draft(signer, Action::Rotate { scope: Scope::Community, keys: header.to_bytes().into() })
}

pub fn withhold_a_parent(moot: &mut Moot, signer: usize, seconds_ahead: u64) {
    let parents = vec![EventId(crypto::random(&mut moot.rng))];
    let at = moot.unix_s() + seconds_ahead;
    let draft = Draft { parents, at, ..rotation_without_keys(moot, signer) };
    moot.forge(signer, draft);
}

fn is_staff(moot: &Moot, member: usize) -> bool {
    moot.fold(OWNER).rank(moot.key(member)) > Rank::MEMBER
}

#[test]
fn a_seniors_steward_rotates_past_a_withheld_parent() {
    for (signer, down) in [(MEG, 2), (MEG, 3), (ANN, 0), (ANN, 3)] {
        let mut moot = Moot::on(8, true);
        (0..down).for_each(|relay| _ = moot.stop_relay(relay));
        withhold_a_parent(&mut moot, signer, 0);
        moot.wait(1);
        say(&mut moot, YUL);
        moot.wait(20);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "{signer} with {down} down");

        // Its signer's device may only have died, so once is no reason for more. Nor does a junior's rotation revive it.
        moot.order(MEG, StaffCommand::Rotate(Scope::Community));
        let epoch = moot.epoch();
        moot.wait(120);
        assert_eq!(moot.epoch(), epoch);
        assert!(is_staff(&moot, signer));
    }
}

#[test]
fn it_demotes_whoever_dates_such_a_rotation_ahead_or_keeps_signing_them() {
    for repeats in [false, true] {
        let mut moot = Moot::on(8, true);
        (0..3).for_each(|relay| _ = moot.stop_relay(relay));
        for second in 0..45 {
            if second == 0 || repeats {
                withhold_a_parent(&mut moot, MEG, if repeats { 1 } else { 1 << 40 });
            }
            moot.wait(1);
        }
        assert!(!is_staff(&moot, MEG), "repeats: {repeats}");
        say(&mut moot, YUL);
        moot.wait(2);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    }
}

#[test]
fn it_demotes_a_rotator_who_keeps_withholding_the_keys() {
    for ticks_apart in [5, 100] {
        let mut moot = Moot::on(8, true);
        for _ in 0..30 * 50 / ticks_apart {
            if is_staff(&moot, MEG) {
                let draft = rotation_without_keys(&mut moot, MEG);
                moot.forge(MEG, draft);
            }
            (0..ticks_apart).for_each(|_| moot.tick());
        }
        assert!(!is_staff(&moot, MEG));
        say(&mut moot, YUL);
        moot.wait(2);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    }
}

#[test]
fn it_does_not_demote_one_whose_rotations_open() {
    let mut moot = Moot::on(8, true);
    (0..3).for_each(|relay| _ = moot.stop_relay(relay));
    (0..8).for_each(|_| _ = moot.order(MEG, StaffCommand::Rotate(Scope::Community)));
    moot.wait(60);
    assert!(is_staff(&moot, MEG));
}

/// Meg's line fails with only her rotation out. The steward's own line is then too poor to get a rotation past it saved.
#[test]
fn it_does_not_demote_for_one_accident_however_long_the_repair_takes() {
    let mut moot = Moot::on(8, true);
    withhold_a_parent(&mut moot, MEG, 0);
    moot.swallowing = Vec::from_iter(0..8);
    moot.wait(40);
    moot.swallowing.clear();
    moot.wait(90);
    assert!(is_staff(&moot, MEG));
    say(&mut moot, YUL);
    moot.wait(2);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

/// The relays do not tell the time, so nothing has set her clock.
#[test]
fn nor_if_the_signers_clock_was_a_minute_fast() {
    let mut moot = Moot::on(8, false);
    moot.boast = Box::new(|_, info| info.unix_ms = None);
    moot.restart_with_records(OWNER);
    moot.wait(5);
    withhold_a_parent(&mut moot, MEG, 60);
    moot.wait(90);
    assert!(is_staff(&moot, MEG));
    say(&mut moot, YUL);
    moot.wait(5);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

/// One ban has Ann rotate three private channels at once. Liars acknowledged their keys, and the rest are out of reach.
#[test]
fn nor_for_one_accident_in_several_channels() {
    let mut moot = Moot::on(8, true);
    let channels = [(); 3].map(|()| ChannelId::random(true, &mut moot.rng));
    for channel in channels {
        moot.set(OWNER, Field::ChannelName(channel), Setting::Text(String::new()));
        let members = vec![moot.key(OWNER), moot.key(ANN)];
        moot.order(OWNER, StaffCommand::AddToChannel { channel, members });
    }
    moot.wait(10);
    for channel in channels {
        let draft = rotation_without_keys(&mut moot, ANN);
        let Action::Rotate { keys, .. } = draft.action.clone() else { unreachable!() };
        let action = Action::Rotate { scope: channel.scope(), keys };
        moot.forge(ANN, Draft { action, ..draft });
    }
    moot.wait(60);
    assert!(is_staff(&moot, ANN));
}

/// `feeder` signs a rotation with no parent, and keeps adding to the log where only a search looks. One relay is slow.
/// Gives the seconds until Yul has the owner's ban of `target`.
fn ban_under_a_drip(moot: &mut Moot, feeder: usize, target: usize, starts: bool) -> Option<usize> {
    moot.members[feeder].running = false;
    moot.members[OWNER].running = !starts;
    moot.relay_lag.insert(0, Duration::from_millis(800));
    let actions = Vec::from_iter((0..200).map(|_| long_ban(moot, 17_000)));
    withhold_a_parent(moot, feeder, 0);
    for (step, (event, offset)) in branch(moot, feeder, actions).into_iter().enumerate() {
        let places = [Place::Loose(offset / OFFSET_BUCKET_BYTES), Place::Event(event.id())];
        let payload = Payload::Control(Box::new((**event).clone()));
        moot.publish(feeder, |publisher, rng| publisher.payload(&payload, &places, rng));
        (0..15).for_each(|_| moot.tick());
        if step == 5 {
            if starts {
                moot.restart_with_records(OWNER);
            }
            let (targets, reason) = (vec![moot.key(target)], String::new());
            let ban = StaffCommand::Ban { targets, purge: false, reason };
            moot.command(OWNER, Command::Staff(ban));
        }
        if moot.fold(YUL).is_banned(moot.key(target)) {
            return Some(step * 15 / 50);
        }
    }
    None
}

#[test]
fn feeding_the_log_does_not_put_off_a_ban() {
    for starts in [false, true] {
        let took = ban_under_a_drip(&mut Moot::on(8, true), MEG, MEG, starts);
        assert!(took.is_some_and(|seconds| seconds < 30), "{took:?}, just started: {starts}");
    }
}

#[test]
fn nor_does_having_a_puppet_feed_it() {
    let mut moot = Moot::on(8, true);
    let (to, rank, permissions) = (moot.key(XAN), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(ANN, StaffCommand::Grant { to, rank, permissions, role: None });
    let took = ban_under_a_drip(&mut moot, XAN, ANN, false);
    assert!(took.is_some_and(|seconds| seconds < 30), "{took:?}");
}

#[test]
fn nor_does_racing_a_rotation_that_is_queued_before_it() {
    let mut moot = Moot::on(8, true);
    moot.members[OWNER].lag = Duration::from_millis(200);
    moot.command(OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community)));
    moot.command(OWNER, Command::Staff(StaffCommand::Demote(moot.key(MEG))));
    for _ in 0..80 {
        let draft = rotation_without_keys(&mut moot, MEG);
        moot.forge(MEG, Draft { parents: moot.fold(YUL).heads().collect(), ..draft });
        (0..5).for_each(|_| moot.tick());
    }
    assert!(!is_staff(&moot, MEG));
}

/// It looks just like an honest rotation whose past another has hidden, so no steward may rotate past it unasked.
#[test]
fn two_of_the_staff_together_cannot_hold_messages_with_a_withheld_parent() {
    let mut moot = Moot::on(8, true);
    let draft = moot.draft(ANN, Action::Merge { packed: false });
    let below = moot.forge(ANN, Draft { parents: vec![EventId([7; 32])], ..draft });
    let draft = Draft { parents: vec![below], ..rotation_without_keys(&mut moot, MEG) };
    moot.forge(MEG, draft);
    moot.wait(1);
    say(&mut moot, YUL);
    moot.wait(120);
    known_bug("withheld-parent", !sealed_under(&moot, YUL).is_empty());
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(3);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "a senior can end it");
}

/// Nobody can tell Meg's ban from an honest one above a past that Ann hides. It is why the hold above cannot simply run out.
#[test]
fn nor_does_a_ban_above_such_a_parent_let_anything_be_sent_to_its_target() {
    let mut moot = Moot::on(8, true);
    let draft = moot.draft(ANN, Action::Merge { packed: false });
    let below = moot.forge(ANN, Draft { parents: vec![EventId([7; 32])], ..draft });
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    let ban = moot.forge(MEG, Draft { parents: vec![below], ..moot.draft(MEG, ban) });
    let draft = Draft { parents: vec![ban], ..rotation_without_keys(&mut moot, MEG) };
    moot.forge(MEG, draft);
    moot.wait(1);
    say(&mut moot, YUL);
    moot.wait(120);
    let fold = moot.fold(OWNER);
    assert!(sealed_under(&moot, YUL).iter().all(|&epoch| !fold.in_audience(epoch, moot.key(XAN))));
    assert!(is_staff(&moot, MEG) && fold.is_member(Scope::Community, moot.key(XAN)));
    assert_eq!(moot.members[YUL].client.status().held_up_by, [moot.key(MEG)]);
}

#[test]
fn the_waiting_events_of_the_banned_are_let_go() {
    let mut moot = Moot::on(8, true);
    for _ in 0..600 {
        let parents = vec![EventId(crypto::random(&mut moot.rng))];
        let draft = Draft { parents, ..moot.draft(MEG, Action::Merge { packed: false }) };
        moot.forge(MEG, draft);
    }
    moot.wait(5);
    assert_eq!(moot.fold(YUL).waiting().count(), 600);
    moot.ban(OWNER, moot.key(MEG));
    moot.wait(10);
    assert!(moot.fold(YUL).waiting().count() < 50);
    say(&mut moot, YUL);
    moot.wait(2);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

/// ```text
/// Meg admits a stranger ── Ann demotes Meg ── Ann rotates
/// the owner demotes Meg
/// ```
#[test]
fn nothing_is_sent_under_a_key_that_went_to_a_voided_admission() {
    let mut moot = Moot::on(8, true);
    let unaware = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
    let member = SecretKey::random(&mut moot.rng).public();
    let members = vec![Admission::new(member, None)];
    let admit = Action::Admit { scope: Scope::Community, invite: None, members, names: None };
    moot.forge(MEG, moot.draft(MEG, admit));
    moot.wait(1);
    moot.members[OWNER].running = false;
    moot.order(ANN, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(3);
    moot.forge(OWNER, unaware);
    moot.wait(2);
    let fold = moot.fold(YUL);
    assert!(fold.sendable(Scope::Community).is_ok() && fold.has_intruder(Scope::Community));
    say(&mut moot, YUL);
    moot.wait(5);
    assert_eq!(sealed_under(&moot, YUL), []);
    moot.wake(OWNER);
    moot.wait(10);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    assert!(!moot.fold(OWNER).in_audience(moot.epoch(), member));
}

/// Every search for that past comes back empty, but the log grows during each.
#[test]
fn the_withheld_parent_of_a_banned_moderator_does_not_slow_a_start_while_the_log_is_busy() {
    let mut moot = Moot::on(8, true);
    let orphan = Draft { parents: vec![EventId([7; 32])], ..rotation_without_keys(&mut moot, MEG) };
    moot.ban(OWNER, moot.key(MEG));
    moot.forge(MEG, orphan);
    moot.members[YUL].lag = Duration::from_millis(300);
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    let has_sent = (0..20).any(|_| {
        moot.forge(OWNER, moot.draft(OWNER, Action::Merge { packed: false }));
        (0..20).for_each(|_| moot.tick());
        !sealed_under(&moot, YUL).is_empty()
    });
    assert!(has_sent);
}
