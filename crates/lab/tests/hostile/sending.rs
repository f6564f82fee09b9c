//! Sending when the relays that answer first are liars, or honest ones that missed something.

use std::ops::Range;
use std::time::Duration;

use folkmoot_client::{Command, Event, Progress, Reach, Refusal, StaffCommand};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::message::Body;
use moot_lab::simulate::Relay;

use crate::moot::*;

/// These acknowledge everything and store nothing.
const LIARS: Range<usize> = 0..3;
/// Honest relays that were down for a ban and its rotation. With the liars they are a quorum.
const MISSED: Range<usize> = 3..5;
/// Honest relays that hold the ban and its rotation.
const HOLDERS: Range<usize> = 5..8;
const HONEST: Range<usize> = 3..8;

fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
}

fn told(moot: &Moot, member: usize) -> Vec<Progress> {
    let progress = |event: &Event| match event {
        Event::Outbox { progress, .. } => Some(progress.clone()),
        _ => None,
    };
    moot.members[member].events.iter().filter_map(progress).collect()
}

fn sealed_under(moot: &Moot, member: usize) -> Vec<EventId> {
    let epoch =
        |progress| if let Progress::Sending { epoch } = progress { Some(epoch) } else { None };
    told(moot, member).into_iter().filter_map(epoch).collect()
}

fn stop(moot: &mut Moot, relays: Range<usize>) -> Vec<(usize, Option<Relay>)> {
    relays.map(|relay| (relay, moot.stop_relay(relay))).collect()
}

fn start(moot: &mut Moot, stopped: Vec<(usize, Option<Relay>)>) {
    stopped.into_iter().for_each(|(relay, server)| moot.relays[relay] = server);
}

fn only_run(moot: &mut Moot, running: &[usize]) {
    (OWNER..=YUL).for_each(|member| moot.members[member].running = running.contains(&member));
}

/// The owner bans Xan while nobody else is online, and leaves. The relays that hold the ban are 100 ms further away.
fn ban_that_a_quorum_lacks(feeds: bool) -> Moot {
    let mut moot = Moot::on(8, feeds);
    only_run(&mut moot, &[OWNER]);
    moot.discarding = LIARS.collect();
    let missed = stop(&mut moot, MISSED);
    let before = moot.epoch();
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(3);
    assert_ne!(moot.epoch(), before);
    only_run(&mut moot, &[]);
    start(&mut moot, missed);
    moot.relay_lag = HOLDERS.map(|relay| (relay, Duration::from_millis(100))).collect();
    moot
}

#[test]
fn a_client_that_has_just_started_waits_for_the_slower_relays() {
    for feeds in [false, true] {
        let mut moot = ban_that_a_quorum_lacks(feeds);
        moot.restart_with_records(YUL);
        say(&mut moot, YUL, "secret");
        moot.wait(5);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    }
}

#[test]
fn so_does_one_that_has_just_reconnected() {
    for feeds in [false, true] {
        let mut moot = ban_that_a_quorum_lacks(feeds);
        moot.wake(YUL);
        say(&mut moot, YUL, "secret");
        moot.wait(5);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    }
}

#[test]
fn so_does_one_that_was_suspended_and_kept_its_connections() {
    for feeds in [false, true] {
        let mut moot = ban_that_a_quorum_lacks(feeds);
        moot.wait(70);
        only_run(&mut moot, &[YUL]);
        say(&mut moot, YUL, "secret");
        moot.wait(5);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "feeds: {feeds}");
    }
}

/// Yul starts and sends while these relays take an hour to connect. Gives the milliseconds until she has sealed.
fn first_message_beside(hanging: Range<usize>, down: Range<usize>) -> u128 {
    let mut moot = Moot::on(8, true);
    moot.connect_time = hanging.map(|relay| (relay, Duration::from_secs(3_600))).collect();
    stop(&mut moot, down);
    moot.restart_with_records(YUL);
    let began = moot.now().elapsed;
    say(&mut moot, YUL, "first");
    while sealed_under(&moot, YUL).is_empty() {
        moot.tick();
    }
    (moot.now().elapsed - began).as_millis()
}

#[test]
fn one_relay_whose_packets_are_dropped_delays_the_first_message_by_under_a_second() {
    assert!(first_message_beside(0..1, 0..0) < 1_000);
    assert!(first_message_beside(0..1, 1..2) < 1_000);
    assert!(first_message_beside(0..2, 0..0) >= 2_000, "they may be the only honest holders");
}

#[test]
fn relays_that_never_answer_delay_the_first_message_by_two_seconds_and_no_later_one() {
    let mut moot = Moot::on(8, true);
    moot.tamper = Box::new(|passing| match LIARS.contains(&passing.relay) {
        true => Vec::new(),
        false => vec![passing.frame],
    });
    moot.restart_with_records(YUL);
    say(&mut moot, YUL, "first");
    moot.wait(2);
    moot.tick();
    assert_eq!(sealed_under(&moot, YUL).len(), 1);
    // Meanwhile the client drops the silent relays and connects to them again, twice.
    for sent in 2..30 {
        say(&mut moot, YUL, "later");
        moot.tick();
        assert_eq!(sealed_under(&moot, YUL).len(), sent);
        moot.wait(1);
    }
}

/// No connection is made afresh, and the rotation's signer has left.
#[test]
fn a_member_keeps_offering_a_rotation_to_the_relays_that_lack_it() {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[OWNER, YUL]);
    moot.discarding = MISSED.collect();
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    only_run(&mut moot, &[YUL]);
    moot.wait(90);
    moot.discarding.clear();
    moot.wait(300);

    only_run(&mut moot, &[]);
    stop(&mut moot, LIARS);
    stop(&mut moot, HOLDERS);
    moot.restart_with_records(XAN);
    moot.wait(5);
    let fold = moot.fold(XAN);
    assert_eq!(fold.epoch(Scope::Community), Some(moot.epoch()));
}

#[test]
fn a_message_that_only_liars_saved_is_sent_again_however_often_the_others_are_lost() {
    for outages in [1, 6] {
        let mut moot = Moot::on(8, true);
        only_run(&mut moot, &[XAN, YUL]);
        moot.command(YUL, Command::Typing);
        moot.wait(1);
        moot.discarding = LIARS.collect();
        say(&mut moot, YUL, "lost?");
        for _ in 0..outages {
            // The connections break just after the message is sealed, before it arrives.
            moot.swallowing = HONEST.collect();
            let sealed = moot.discarded;
            for _ in 0..500 {
                if moot.discarded == sealed {
                    moot.tick();
                }
            }
            let honest = stop(&mut moot, HONEST);
            moot.wait(7);
            start(&mut moot, honest);
        }
        assert!(matches!(told(&moot, YUL).last(), Some(Progress::Saved { acks: 3, .. })));
        moot.swallowing.clear();
        moot.wait(30);
        assert_eq!(moot.shown(XAN), ["lost?"], "after {outages} outages");
    }
}

#[test]
fn a_lockout_is_claimed_only_once_every_quorum_includes_an_honest_holder() {
    let mut moot = ban_that_a_quorum_lacks(true);
    let reach = |moot: &Moot| moot.members[OWNER].client.status().rotation_reach[&Scope::Community];
    assert_eq!(reach(&moot), Reach { holders: 6, needed: 7, relays: 8 });
    assert!(!reach(&moot).locks_out());
    only_run(&mut moot, &[OWNER]);
    moot.wait(10);
    assert_eq!(reach(&moot), Reach { holders: 8, needed: 7, relays: 8 });
}

fn last_told(moot: &Moot, member: usize) -> Progress {
    told(moot, member).pop().unwrap()
}

#[test]
fn a_message_that_was_never_sealed_is_refused() {
    let mut moot = Moot::on(8, true);
    moot.members[XAN].running = false;
    moot.ban(OWNER, moot.key(XAN));
    moot.restart_with_records(XAN);
    say(&mut moot, XAN, "too late");
    moot.wait(5);
    assert_eq!(last_told(&moot, XAN), Progress::Refused(Refusal::Banned));
}

#[test]
fn a_message_whose_acknowledgements_were_lost_is_not_called_refused() {
    let mut moot = Moot::on(8, true);
    moot.tamper = Box::new(|passing| {
        let lost = passing.member == XAN && passing.frame.is_ok();
        if lost { Vec::new() } else { vec![passing.frame] }
    });
    say(&mut moot, XAN, "heard");
    moot.wait(1);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(5);
    assert_eq!(moot.shown(YUL), ["heard"]);
    assert_eq!(last_told(&moot, XAN), Progress::Unconfirmed(Refusal::Banned));
}

/// The disk is left as it was before the message was sealed, as by a crash before the next write or by a backup.
#[test]
fn nor_is_one_that_was_saved_after_the_last_write_to_the_disk() {
    let mut moot = Moot::on(8, true);
    let relays = stop(&mut moot, 0..8);
    say(&mut moot, XAN, "saved");
    moot.wait(1);
    let disk = moot.members[XAN].records.clone();
    start(&mut moot, relays);
    moot.wait(10);
    assert_eq!(last_told(&moot, XAN), Progress::Saved { acks: 8, relays: 8 });
    moot.ban(OWNER, moot.key(XAN));
    moot.members[XAN].records = disk;
    moot.restart_with_records(XAN);
    moot.wait(5);
    assert_eq!(last_told(&moot, XAN), Progress::Unconfirmed(Refusal::Banned));
}

/// Three relays have saved it, so it stays in the outbox until a majority has.
#[test]
fn a_saved_message_is_still_saved_after_a_restart_and_a_ban() {
    let mut moot = Moot::on(8, true);
    moot.swallowing = HONEST.collect();
    say(&mut moot, XAN, "saved");
    moot.wait(1);
    let saved = Progress::Saved { acks: 3, relays: 8 };
    assert_eq!(last_told(&moot, XAN), saved);
    moot.members[XAN].running = false;
    moot.swallowing.clear();
    moot.ban(OWNER, moot.key(XAN));
    moot.restart_with_records(XAN);
    assert!(moot.members[XAN].client.outbox().is_empty(), "it is listed as queued");
    moot.wait(5);
    assert_eq!(last_told(&moot, XAN), saved);
}

#[test]
fn a_backup_does_not_send_a_refused_message_once_its_author_is_back() {
    let mut moot = Moot::on(8, true);
    moot.members[XAN].running = false;
    moot.ban(OWNER, moot.key(XAN));
    moot.members[XAN].lag = Duration::from_secs(1);
    moot.restart_with_records(XAN);
    say(&mut moot, XAN, "refused");
    moot.tick();
    let backup = moot.members[XAN].records.clone();
    moot.members[XAN].lag = Duration::ZERO;
    moot.wait(5);
    assert_eq!(last_told(&moot, XAN), Progress::Refused(Refusal::Banned));

    moot.order(OWNER, StaffCommand::Unban(vec![moot.key(XAN)]));
    let invite = moot.invite();
    moot.command(XAN, Command::Join(Box::new(invite)));
    moot.wait(10);
    if !moot.members[OWNER].client.applicants().is_empty() {
        moot.order(OWNER, StaffCommand::Approve(vec![moot.key(XAN)]));
    }
    moot.members[XAN].records = backup;
    moot.restart_with_records(XAN);
    say(&mut moot, XAN, "back");
    moot.wait(60);
    assert_eq!(moot.shown(YUL), ["back"]);
}

/// Otherwise each member who has connected since is held, and then publishes a copy that all the others are sent.
#[test]
fn relays_that_dropped_a_rotation_have_a_stewards_copy_before_a_quorum_needs_them() {
    let mut moot = Moot::on(8, true);
    (moot.discarding, moot.discarding_only) = (LIARS.collect(), Some(moot.key(ANN)));
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    moot.wait(30);
    moot.restart(XAN);
    moot.wait(3);
    moot.stop_relay(HONEST.start);
    say(&mut moot, XAN, "still here");
    moot.wait(1);
    assert_eq!(moot.shown(YUL), ["still here"]);
}
