//! A relay that has lost its disk cannot say that nothing is newer, whatever it has been given since.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{
    Command, Event, Hold, Progress, RelayList, Setting, StaffCommand, Witnessing,
};
use folkmoot_feeds::Incarnation;
use folkmoot_protocol::control::{Field, Permissions, Rank, Unverified};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Payload, Place};
use moot_lab::simulate::{Relay, RelayPlot};

use crate::known_bug::known_bug;
use crate::moot::*;
use crate::moves::urls;
use crate::traffic::withhold;

pub fn say(moot: &mut Moot, member: usize) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text("secret") });
}

pub fn sealed_under(moot: &Moot, member: usize) -> Vec<EventId> {
    let sealed = moot.members[member].events.iter().filter_map(|event| match event {
        Event::Outbox { progress: Progress::Sending { epoch }, .. } => Some(*epoch),
        _ => None,
    });
    let mut sealed = Vec::from_iter(sealed);
    sealed.dedup();
    sealed
}

pub fn stop_everyone(moot: &mut Moot) {
    for member in OWNER..=YUL {
        moot.members[member].running = false;
        moot.sever(member);
    }
}

pub type Stopped = Vec<(usize, Option<Relay>)>;

pub fn stop(moot: &mut Moot, relays: impl IntoIterator<Item = usize>) -> Stopped {
    relays.into_iter().map(|relay| (relay, moot.stop_relay(relay))).collect()
}

pub fn start(moot: &mut Moot, stopped: Stopped) {
    stopped.into_iter().for_each(|(relay, server)| moot.relays[relay] = server);
}

pub fn restart(moot: &mut Moot, relays: impl IntoIterator<Item = usize>) {
    let stopped = stop(moot, relays);
    start(moot, stopped);
}

pub fn wipe(moot: &mut Moot, relays: impl IntoIterator<Item = usize>) {
    let mut stopped = stop(moot, relays);
    stopped.iter_mut().for_each(|(_, server)| server.as_mut().unwrap().wipe());
    start(moot, stopped);
}

/// Relays 0 to 4 save a ban and its rotation, which the owner alone hears of. Then 3 and 4 lose their disks and 0 to 2 go
/// down. Gives those three.
fn lose_a_rotation(moot: &mut Moot) -> Stopped {
    stop_everyone(moot);
    let missing = stop(moot, 5..8);
    moot.restart_with_records(OWNER);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(5);
    stop_everyone(moot);
    start(moot, missing);
    wipe(moot, [3, 4]);
    stop(moot, 0..3)
}

/// Every kind of relay, in a community that has had a rotation and in one that is still on its first key.
fn communities() -> impl Iterator<Item = Moot> {
    [(true, 0), (true, 1), (false, 0), (false, 1)].into_iter().map(|(feeds, rotations)| {
        let mut moot = Moot::on(8, feeds);
        (0..rotations).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
        moot.wait(5);
        moot
    })
}

fn assert_yul_waits_for(moot: &mut Moot, holders: Stopped, epoch: EventId) {
    say(moot, YUL);
    moot.wait(60);
    assert_eq!(sealed_under(moot, YUL), []);
    assert_eq!(moot.members[YUL].client.status().hold, Some(Hold::RelaysEmptied { emptied: 2 }));
    start(moot, holders);
    moot.wait(10);
    assert_eq!(sealed_under(moot, YUL), [epoch]);
}

#[test]
fn emptied_relays_do_not_vouch_for_the_old_key_whoever_has_given_it_to_them() {
    for first in [YUL, MEG] {
        for mut moot in communities() {
            let holders = lose_a_rotation(&mut moot);
            let epoch = moot.epoch();
            moot.restart_with_records(first);
            moot.wait(60);
            stop_everyone(&mut moot);
            moot.restart_with_records(YUL);
            assert_yul_waits_for(&mut moot, holders, epoch);
        }
    }
}

#[test]
fn a_steward_who_is_behind_does_not_make_witnesses_of_emptied_relays() {
    for mut moot in communities() {
        let (log, records) = (moot.members[OWNER].log.clone(), moot.members[OWNER].records.clone());
        let holders = lose_a_rotation(&mut moot);
        let epoch = moot.epoch();
        (moot.members[OWNER].log, moot.members[OWNER].records) = (log, records);
        moot.restart_with_records(OWNER);
        moot.wait(120);
        moot.restart_with_records(YUL);
        assert_yul_waits_for(&mut moot, holders, epoch);
    }
}

/// Relays 3 and 4 lose a rotation, and come back from `backups` while Yul sleeps.
fn assert_backups_do_not_vouch(moot: &mut Moot, backups: Stopped) {
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(5);
    let holders = lose_a_rotation(moot);
    let epoch = moot.epoch();
    start(moot, backups);
    restart(moot, [3, 4]);
    moot.wait(10);
    moot.wake(YUL);
    assert_yul_waits_for(moot, holders, epoch);
}

#[test]
fn relays_that_a_running_member_sees_come_back_from_a_backup_do_not_vouch() {
    let mut moot = Moot::on(8, true);
    let backups = Vec::from_iter([3, 4].map(|relay| (relay, moot.relays[relay].clone())));
    assert_backups_do_not_vouch(&mut moot, backups);
}

#[test]
fn wiped_relays_to_which_a_stranger_replays_their_old_events_do_not_vouch() {
    let waits = |replays| {
        let mut moot = Moot::on(8, true);
        let copies = [3, 4].map(|relay| {
            let events = moot.relays[relay].as_ref().unwrap().events();
            (relay, Vec::from_iter(events.map(|json| format!("[\"EVENT\",{json}]"))))
        });
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.wait(5);
        lose_a_rotation(&mut moot);
        for (relay, frames) in copies.into_iter().filter(|_| replays) {
            frames.iter().for_each(|frame| moot.publish_to(relay, frame));
        }
        moot.wait(10);
        moot.wake(YUL);
        say(&mut moot, YUL);
        moot.wait(60);
        sealed_under(&moot, YUL).is_empty()
    };
    assert!(waits(false));
    assert!(waits(true));
}

/// Has a stranger publish again, on relays 3 and 4, all that they held before the lost rotation. Gives its holders.
fn lose_a_rotation_and_replay(moot: &mut Moot) -> Stopped {
    let copies = [3, 4].map(|relay| {
        let events = moot.relays[relay].as_ref().unwrap().events();
        (relay, Vec::from_iter(events.map(|json| format!("[\"EVENT\",{json}]"))))
    });
    let holders = lose_a_rotation(moot);
    for (relay, frames) in copies {
        frames.iter().for_each(|frame| moot.publish_to(relay, frame));
    }
    holders
}

/// They were wiped once before, so the stranger also has the steward's word for their earlier stores.
#[test]
fn a_member_who_restarts_sees_through_a_full_replay_on_wiped_relays_with_feeds() {
    for first in [YUL, MEG, OWNER] {
        let mut moot = Moot::on(8, true);
        wipe(&mut moot, [3, 4]);
        moot.wait(60);
        let (log, records) = (moot.members[OWNER].log.clone(), moot.members[OWNER].records.clone());
        let holders = lose_a_rotation_and_replay(&mut moot);
        let epoch = moot.epoch();
        (moot.members[OWNER].log, moot.members[OWNER].records) = (log, records);
        moot.restart_with_records(first);
        moot.wait(60);
        stop_everyone(&mut moot);
        moot.restart_with_records(YUL);
        assert_yul_waits_for(&mut moot, holders, epoch);
    }
}

fn vouch_as_xan(moot: &mut Moot) {
    let fold = moot.fold(XAN);
    let genesis = Payload::Control(Box::new(Unverified::clone(fold.genesis().unwrap())));
    for relay in [3, 4] {
        let store = moot.relays[relay].as_ref().unwrap().incarnation().unwrap().store();
        let place = Place::Refilled(store.0);
        moot.publish(XAN, |publisher, rng| publisher.payload(&genesis, &[place], rng));
    }
}

#[test]
fn a_banned_member_cannot_vouch_for_a_new_store() {
    let mut moot = Moot::on(8, true);
    let holders = lose_a_rotation_and_replay(&mut moot);
    let epoch = moot.epoch();
    vouch_as_xan(&mut moot);
    moot.restart_with_records(YUL);
    assert_yul_waits_for(&mut moot, holders, epoch);
}

/// A member who has missed that ban takes Xan for staff.
#[test]
fn a_banned_moderator_cannot_vouch_for_a_new_store() {
    for (rank, permissions) in
        [(Rank::MODERATOR, Permissions::MODERATOR), (Rank::ADMIN, Permissions::ADMIN)]
    {
        let mut moot = Moot::on(8, true);
        moot.order(OWNER, StaffCommand::Grant { to: moot.key(XAN), rank, permissions, role: None });
        moot.wait(5);
        let holders = lose_a_rotation_and_replay(&mut moot);
        let epoch = moot.epoch();
        vouch_as_xan(&mut moot);
        // Nor does it help Xan to persuade other staff, whose word a member might take.
        moot.restart_with_records(ANN);
        moot.wait(60);
        moot.restart_with_records(YUL);
        assert_yul_waits_for(&mut moot, holders, epoch);
    }
}

/// A limit in the threat model: a stock relay then answers just as one that was down, and that must count.
#[test]
fn a_full_replay_on_wiped_stock_relays_hides_a_rotation_until_a_holder_is_back() {
    let mut moot = Moot::on(8, false);
    let old = moot.epoch();
    let mut holders = lose_a_rotation_and_replay(&mut moot);
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    moot.wait(60);
    known_bug("replayed-relay-vouches", !sealed_under(&moot, YUL).contains(&old));

    start(&mut moot, holders.split_off(2));
    moot.wait(10);
    moot.members[YUL].events.clear();
    say(&mut moot, YUL);
    moot.wait(10);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    assert_ne!(moot.epoch(), old);
}

#[test]
fn a_device_that_knew_no_store_sees_through_a_full_replay_on_wiped_relays_with_feeds() {
    for is_document_stale in [false, true] {
        let mut moot = Moot::on(8, true);
        let old = moot.relays[3].as_ref().unwrap().info(0).features;
        let holders = lose_a_rotation_and_replay(&mut moot);
        let epoch = moot.epoch();
        if is_document_stale {
            moot.boast = Box::new(move |_, info| info.features = old);
        }
        moot.restart(YUL);
        moot.wait(10);
        moot.restart_with_records(YUL);
        assert_yul_waits_for(&mut moot, holders, epoch);
    }
}

#[test]
fn nor_does_a_replay_fool_the_owner_on_a_device_with_no_log() {
    let mut moot = Moot::on(8, true);
    let holders = lose_a_rotation_and_replay(&mut moot);
    let (epoch, device) = (moot.epoch(), moot.second_device(OWNER));
    moot.wait(60);
    say(&mut moot, device);
    moot.restart(YUL);
    assert_yul_waits_for(&mut moot, holders, epoch);
    moot.wait(30);
    assert_eq!(sealed_under(&moot, device), [epoch]);
}

/// In ticks.
const ROUND_TRIP: u32 = 10;

/// How many ticks a new device of Yul's takes to be ready to send, and whether it asked for any voucher.
fn first_start(moot: &mut Moot) -> (Option<usize>, bool) {
    let stores = moot.relays.iter().flatten().filter_map(Relay::incarnation);
    let place = |run: Incarnation| moot.address.control.address(Place::Refilled(run.store().0));
    let (vouchers, has_asked) = (Vec::from_iter(stores.map(place)), Rc::new(Cell::new(false)));
    let seen = has_asked.clone();
    moot.tamper = Box::new(move |passing| {
        seen.update(|seen| seen || vouchers.iter().any(|&at| passing.cause.reads(at)));
        vec![passing.frame]
    });
    let device = moot.second_device(YUL);
    moot.members[device].lag = TICK * ROUND_TRIP;
    let ticks = (0..1_000).find(|_| {
        moot.tick();
        moot.members[device].client.status().hold.is_none()
    });
    (ticks, has_asked.get())
}

/// The relays in `wiped` are refilled by the owner, who then goes offline with everyone else. So do the first `down` relays.
fn left_alone(wiped: Range<usize>, down: usize) -> Moot {
    let mut moot = Moot::on(8, true);
    wipe(&mut moot, wiped);
    moot.wait(60);
    stop_everyone(&mut moot);
    stop(&mut moot, 0..down);
    moot
}

#[test]
fn dates_of_stores_cost_a_first_start_nothing_unless_it_needs_vouchers_and_then_a_round_trip() {
    for (wiped, down) in [(0..0, 0), (0..0, 3), (3..5, 0), (3..5, 3), (3..8, 0), (3..8, 3)] {
        let mut undated = left_alone(wiped.clone(), down);
        undated.boast = Box::new(|_, info| info.features.store = None);
        let (Some(before), false) = first_start(&mut undated) else { panic!("{wiped:?}, {down}") };
        let (ticks, has_asked) = first_start(&mut left_alone(wiped.clone(), down));
        let lacks_witnesses = wiped.len() + down > 4;
        assert_eq!(has_asked, lacks_witnesses, "{wiped:?}, {down}");
        let most = before + if lacks_witnesses { ROUND_TRIP as usize } else { 0 };
        assert!(ticks.is_some_and(|ticks| ticks <= most), "{wiped:?}, {down}: {ticks:?}");
    }
}

#[test]
fn a_founder_vouches_for_stores_that_a_wrong_clock_makes_look_young() {
    let mut moot = Moot::unstarted(8, true);
    let in_an_hour = moot.unix_s() + 3_600;
    moot.boast = Box::new(move |_, info| {
        info.features.store.as_mut().unwrap().created_at = in_an_hour;
    });
    stop(&mut moot, 0..3);
    let mut moot = moot.with_the_cast();
    stop_everyone(&mut moot);
    assert!(matches!(first_start(&mut moot), (Some(_), true)));
}

#[test]
fn relays_that_a_running_member_sees_come_back_from_a_backup_of_an_earlier_run_do_not_vouch() {
    let mut moot = Moot::on(8, true);
    let backups = Vec::from_iter([3, 4].map(|relay| (relay, moot.relays[relay].clone())));
    restart(&mut moot, [3, 4]);
    moot.wait(10);
    assert_backups_do_not_vouch(&mut moot, backups);
}

#[test]
fn relays_that_have_only_restarted_are_witnesses_without_a_steward() {
    let mut moot = Moot::on(8, true);
    stop_everyone(&mut moot);
    let restarted = stop(&mut moot, 0..8);
    start(&mut moot, restarted.into_iter().skip(3).collect());
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    moot.wait(5);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

#[test]
fn a_member_alone_can_send_if_half_of_the_relays_have_their_disks() {
    for (wiped, down) in [(0..4, 0..0), (0..4, 0..3), (0..1, 1..4)] {
        for mut moot in communities() {
            stop_everyone(&mut moot);
            wipe(&mut moot, wiped.clone());
            stop(&mut moot, down.clone());
            moot.restart_with_records(YUL);
            say(&mut moot, YUL);
            moot.wait(10);
            assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "{wiped:?}, {down:?}");
        }
    }
}

#[test]
fn relays_that_a_steward_has_refilled_are_witnesses_again() {
    for mut moot in communities() {
        wipe(&mut moot, 0..8);
        moot.wait(60);
        stop_everyone(&mut moot);
        stop(&mut moot, 0..3);
        moot.restart_with_records(YUL);
        say(&mut moot, YUL);
        moot.wait(5);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    }
}

/// The steward has heard from all eight since they were wiped, and two go down before she has refilled any.
#[test]
fn a_refill_ends_though_two_relays_go_down_during_it() {
    for mut moot in [Moot::on(8, true)].into_iter().chain(communities()) {
        wipe(&mut moot, 0..8);
        wait_until_the_owner_can_send(&mut moot);
        let down = stop(&mut moot, 0..2);
        moot.wait(60);
        say(&mut moot, YUL);
        moot.wait(15);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
        start(&mut moot, down);
        moot.wait(60);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
    }
}

#[test]
fn so_it_does_on_relays_with_feeds_if_the_steward_restarts_too() {
    let mut moot = Moot::on(8, true);
    wipe(&mut moot, 0..8);
    wait_until_the_owner_can_send(&mut moot);
    stop(&mut moot, 0..2);
    moot.restart_with_records(OWNER);
    moot.wait(60);
    say(&mut moot, YUL);
    moot.wait(15);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

#[test]
fn and_on_stock_relays_unless_they_were_wiped_again_meanwhile() {
    for is_wiped_again in [false, true] {
        let mut moot = Moot::on(8, false);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        wipe(&mut moot, 0..8);
        wait_until_the_owner_can_send(&mut moot);
        moot.wait(3);
        stop(&mut moot, 0..2);
        stop_everyone(&mut moot);
        // She stops before the last envelope of the refill.
        let start = moot.address.control.address(Place::Event(moot.address.community.genesis()));
        moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_at(start));
        wipe(&mut moot, (2..8).filter(|_| is_wiped_again));
        moot.restart_with_records(OWNER);
        moot.wait(120);
        moot.restart_with_records(YUL);
        say(&mut moot, YUL);
        moot.wait(15);
        assert_eq!(sealed_under(&moot, YUL).is_empty(), is_wiped_again);
    }
}

fn wait_until_the_owner_can_send(moot: &mut Moot) {
    say(moot, OWNER);
    assert!((0..1_000).any(|_| {
        moot.tick();
        !sealed_under(moot, OWNER).is_empty()
    }));
}

/// The steward learns of the lost ban just before its holders go down again. The relays that she can still copy from lack it.
#[test]
fn such_a_refill_has_what_the_absent_relays_showed_the_steward() {
    for mut moot in communities() {
        let (log, records) = (moot.members[OWNER].log.clone(), moot.members[OWNER].records.clone());
        let holders = lose_a_rotation(&mut moot);
        let epoch = moot.epoch();
        (moot.members[OWNER].log, moot.members[OWNER].records) = (log, records);
        start(&mut moot, holders);
        moot.restart_with_records(OWNER);
        wait_until_the_owner_can_send(&mut moot);
        stop(&mut moot, 0..3);
        moot.wait(120);
        stop_everyone(&mut moot);
        moot.restart_with_records(YUL);
        say(&mut moot, YUL);
        moot.wait(30);
        assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
        assert_eq!(moot.members[YUL].client.status().witnesses, Witnessing::Enough);
        assert!(sealed_under(&moot, YUL).iter().all(|&used| used == epoch));
    }
}

/// What she heard does not cover a ban that is saved and lost while she is cut off.
#[test]
fn nor_does_it_end_on_relays_that_have_been_wiped_again_since() {
    for mut moot in communities() {
        wipe(&mut moot, [3, 4]);
        moot.restart_with_records(OWNER);
        wait_until_the_owner_can_send(&mut moot);
        stop_everyone(&mut moot);
        moot.swallowing = vec![5, 6, 7];
        moot.restart_with_records(ANN);
        moot.ban(ANN, moot.key(XAN));
        moot.order(ANN, StaffCommand::Rotate(Scope::Community));
        let epoch = moot.fold(ANN).epoch(Scope::Community).unwrap();
        stop_everyone(&mut moot);
        moot.swallowing.clear();
        wipe(&mut moot, [3, 4]);
        let holders = stop(&mut moot, 0..3);
        moot.wake(OWNER);
        moot.wait(120);
        moot.restart_with_records(YUL);
        assert_yul_waits_for(&mut moot, holders, epoch);
    }
}

/// The owner adds five relays to three, just as a partition parts her from the first two. Those never hear of it, and later
/// save Ann's ban and its rotation. So many of them are `former` relays on the new list.
fn assert_the_owner_waits_for_the_first_relays(feeds: bool, former: usize, orders_a_copy: bool) {
    let mut moot = Moot::on(3, feeds);
    let plot = RelayPlot { feeds, page: 500, tricks: Vec::new() };
    moot.relays.resize_with(8, || Some(Relay::new(&plot)));
    crate::moves::stop(&mut moot, ANN..=YUL);
    moot.swallowing = vec![0, 1];
    let list = Setting::Text(RelayList::new(urls(former..8), urls(0..former)).to_text());
    let before = moot.members[OWNER].log.len();
    moot.members[OWNER].events.clear();
    moot.command(OWNER, Command::Staff(StaffCommand::Edit(vec![(Field::Relays, list)])));
    assert!((0..500).any(|_| {
        moot.tick();
        moot.members[OWNER].log.len() > before
    }));
    let far_side = stop(&mut moot, 0..2);
    moot.swallowing.clear();
    moot.wait(10);
    let is_saved = |event: &Event| matches!(event, Event::Finished { result: Ok(_), .. });
    if orders_a_copy {
        moot.command(OWNER, Command::Fill(urls(3..8)));
    }
    moot.wait(60);

    stop_everyone(&mut moot);
    let near_side = stop(&mut moot, 2..8);
    start(&mut moot, far_side);
    moot.restart_with_records(ANN);
    moot.ban(ANN, moot.key(XAN));
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    stop_everyone(&mut moot);
    let far_side = stop(&mut moot, 0..2);
    start(&mut moot, near_side);

    moot.wake(OWNER);
    moot.wait(30);
    say(&mut moot, OWNER);
    moot.wait(60);
    assert_eq!(sealed_under(&moot, OWNER), [], "feeds: {feeds}");

    start(&mut moot, far_side);
    moot.wait(120);
    assert!(moot.fold(OWNER).is_banned(moot.key(XAN)));
    assert_eq!(sealed_under(&moot, OWNER), [moot.epoch()]);
    let finished = moot.members[OWNER].events.iter().filter(|event| is_saved(event));
    assert_eq!(finished.count(), 1 + usize::from(orders_a_copy));
}

#[test]
fn relays_that_are_added_behind_a_partition_become_no_witnesses_unasked() {
    for feeds in [false, true] {
        assert_the_owner_waits_for_the_first_relays(feeds, 0, false);
    }
}

#[test]
fn nor_do_they_when_the_owner_has_them_filled() {
    for feeds in [false, true] {
        assert_the_owner_waits_for_the_first_relays(feeds, 0, true);
    }
}

#[test]
fn nor_if_one_of_the_absent_is_no_longer_listed() {
    for feeds in [false, true] {
        assert_the_owner_waits_for_the_first_relays(feeds, 1, true);
    }
}

/// Three liars and three honest relays saved a rotation, and two were down. Those three now answer `lag` later than the rest.
fn speak_beside_slow_holders(lag: Duration) -> Moot {
    let mut moot = Moot::on(8, true);
    stop_everyone(&mut moot);
    let missing = stop(&mut moot, 0..2);
    moot.discarding = vec![5, 6, 7];
    moot.restart_with_records(OWNER);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(5);
    stop_everyone(&mut moot);
    start(&mut moot, missing);
    moot.relay_lag.extend((2..5).map(|relay| (relay, lag)));
    moot.wait(12);
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    moot.wait(60);
    moot
}

fn waits_for_holders(lag: Duration) -> bool {
    let moot = speak_beside_slow_holders(lag);
    sealed_under(&moot, YUL) == [moot.epoch()]
}

#[test]
fn a_rotation_that_only_slow_relays_hold_is_waited_for() {
    assert!(waits_for_holders(Duration::from_millis(100)));
    assert!(waits_for_holders(Duration::from_secs(3)));
}

/// A limit in the threat model: this looks just like five honest relays and three that hang, when Yul must send.
#[test]
fn a_rotation_that_only_very_slow_relays_hold_is_missed_until_they_answer() {
    let moot = speak_beside_slow_holders(Duration::from_secs(12));
    let old = moot.fold(YUL).genesis().unwrap().id();
    known_bug("slow-holders", !sealed_under(&moot, YUL).contains(&old));
    assert_eq!(moot.fold(YUL).epoch(Scope::Community), Some(moot.epoch()));
    assert_ne!(moot.epoch(), old);
}

/// How many seconds Yul takes to seal a message after a start.
fn seconds_to_send(moot: &mut Moot) -> Option<u64> {
    moot.members[YUL].events.clear();
    moot.restart_with_records(YUL);
    say(moot, YUL);
    (1..=20).find(|_| {
        moot.wait(1);
        !sealed_under(moot, YUL).is_empty()
    })
}

#[test]
fn three_hung_relays_cost_a_longer_wait_only_once_after_two_others_have_restarted() {
    let mut moot = Moot::on(8, true);
    stop_everyone(&mut moot);
    moot.relay_lag.extend((5..8).map(|relay| (relay, Duration::from_secs(3_600))));
    for (restarts, seconds) in [(0, 3), (1, 3), (2, 11), (0, 3)] {
        restart(&mut moot, 0..restarts);
        assert_eq!(seconds_to_send(&mut moot), Some(seconds), "after {restarts} restarts");
        stop_everyone(&mut moot);
    }
}

/// The steward refills every relay from her disk, so they lack the envelope of the rotation that Yul knew.
fn sleep_through_a_wipe_and_a_refill() -> Moot {
    let mut moot = Moot::on(8, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(5);
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    wipe(&mut moot, 0..8);
    moot.wait(60);
    moot
}

#[test]
fn a_member_who_slept_through_a_wipe_and_a_refill_can_send_with_a_relay_down() {
    let mut moot = sleep_through_a_wipe_and_a_refill();
    stop(&mut moot, [0]);
    moot.wake(YUL);
    say(&mut moot, YUL);
    moot.wait(10);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

/// With every relay discounted he would need the answers of all eight, and two never give one.
#[test]
fn a_hold_does_not_return_after_a_wipe_of_every_relay_while_two_are_silent() {
    let mut moot = sleep_through_a_wipe_and_a_refill();
    let lies = withhold(&mut moot, |passing| passing.member == YUL && passing.relay < 2);
    moot.wake(YUL);
    moot.wait(15);
    for second in (0..60).step_by(3) {
        say(&mut moot, YUL);
        moot.wait(3);
        assert_eq!(moot.members[YUL].client.outbox(), [], "after {second} s");
    }
    lies.assert_told();
}

#[test]
fn staff_who_never_saw_the_old_stores_vouch_for_relays_that_they_have_refilled() {
    let mut moot = Moot::on(8, true);
    stop_everyone(&mut moot);
    wipe(&mut moot, [3, 4]);
    moot.restart(OWNER);
    moot.wait(60);
    stop_everyone(&mut moot);
    stop(&mut moot, 0..3);
    assert!(seconds_to_send(&mut moot).is_some_and(|seconds| seconds <= 3));
}

#[test]
fn staff_who_never_saw_the_old_stores_do_not_vouch_for_a_replay() {
    let mut moot = Moot::on(8, true);
    let holders = lose_a_rotation_and_replay(&mut moot);
    let epoch = moot.epoch();
    moot.restart(ANN);
    moot.wait(120);
    stop_everyone(&mut moot);
    moot.restart_with_records(YUL);
    assert_yul_waits_for(&mut moot, holders, epoch);
}

/// Ann refills two wiped relays, and the owner comes online after her. Yul next connects to those two when three others are down.
fn can_send_after_anns_refill(is_demoted: bool) -> bool {
    let mut moot = Moot::on(8, true);
    stop_everyone(&mut moot);
    wipe(&mut moot, [3, 4]);
    moot.members[ANN].is_steward = true;
    for member in [ANN, OWNER] {
        moot.restart_with_records(member);
        moot.wait(120);
    }
    if is_demoted {
        moot.order(OWNER, StaffCommand::Demote(moot.key(ANN)));
    }
    moot.wait(60);
    let refilled = stop(&mut moot, [3, 4]);
    moot.restart_with_records(YUL);
    moot.wait(10);
    stop_everyone(&mut moot);
    start(&mut moot, refilled);
    stop(&mut moot, 0..3);
    moot.restart_with_records(OWNER);
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    moot.wait(700);
    !sealed_under(&moot, YUL).is_empty()
}

#[test]
fn a_refilled_relay_still_counts_once_whoever_vouched_for_it_is_demoted() {
    assert!(can_send_after_anns_refill(false));
    assert!(can_send_after_anns_refill(true));
}

/// Only the owner's word counts, so this is the price: five relays of eight are down or new to Yul.
#[test]
fn a_member_who_waits_for_the_owners_voucher_sends_once_a_relay_or_the_owner_is_back() {
    for is_owner_back in [false, true] {
        let mut moot = Moot::on(8, true);
        stop_everyone(&mut moot);
        wipe(&mut moot, [3, 4]);
        moot.members[ANN].is_steward = true;
        moot.restart_with_records(ANN);
        moot.wait(120);
        let mut down = stop(&mut moot, 0..3);
        assert_eq!(seconds_to_send(&mut moot), None);
        if is_owner_back {
            moot.members[YUL].running = false;
            start(&mut moot, down);
            moot.restart_with_records(OWNER);
            moot.wait(120);
            stop(&mut moot, 0..3);
            moot.wake(YUL);
        } else {
            start(&mut moot, down.split_off(2));
        }
        moot.wait(30);
        assert_eq!(sealed_under(&moot, YUL), [moot.epoch()], "{is_owner_back}");
    }
}

#[test]
fn a_restart_does_not_stall_the_refill_of_a_stock_relay_that_was_added_in_that_run() {
    let mut moot = Moot::on(1, false);
    let plot = moot_lab::simulate::RelayPlot { feeds: false, page: 500, tricks: Vec::new() };
    moot.relays.resize_with(3, || Some(Relay::new(&plot)));
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    crate::moves::stop(&mut moot, ANN..=YUL);
    let mut change = crate::moves::Move::new(&mut moot);
    change.list(0..3, 0..0);
    change.finish(Command::Fill(crate::moves::urls(1..3)));
    drop(change);
    moot.wait(300);
    wipe(&mut moot, [1]);
    moot.wait(20);
    stop(&mut moot, [0]);
    stop_everyone(&mut moot);
    // She stops before the last envelope of the refill.
    let start = moot.address.control.address(Place::Event(moot.address.community.genesis()));
    moot.relays[1].as_mut().unwrap().delete_at(start);
    moot.restart_with_records(OWNER);
    moot.wait(120);
    say(&mut moot, OWNER);
    moot.wait(15);
    assert_eq!(sealed_under(&moot, OWNER).len(), 1);
}
