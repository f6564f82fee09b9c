//! A start that goes on from stored positions: what it costs, and that it hides nothing. `--nocapture` prints the figures.

use std::time::Duration;

use folkmoot_client::{Command, Event, Progress, Setting, StaffCommand};
use folkmoot_feeds::{Request, Start};
use folkmoot_protocol::control::{Action, Draft, Field};
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::Body;

use crate::costs::{MODERATORS, in_a_wave, sign, strangers};
use crate::false_marks::ticks_until_yul_sends;
use crate::flooder::Flooder;
use crate::moot::*;
use crate::moves::stop;
use crate::witnesses::{restart, sealed_under, stop_everyone, wipe};

const ROUND_TRIP_TICKS: usize = 5;
const ROUND_TRIP: Duration = TICK.saturating_mul(ROUND_TRIP_TICKS as u32);

/// TCP, TLS and the WebSocket's upgrade.
const ROUND_TRIPS_TO_CONNECT: u32 = 3;

/// Yul opens the app on 231 staff and 1,200 channels, five minutes and so many bans after she closed it. Gives the round trips and
/// the bytes until her message is saved.
fn opening(bans: usize, is_rotated: bool, has_positions: bool) -> (usize, usize) {
    let mut moot = in_a_wave();
    let channels = Vec::from_iter((0..1_200).map(|_| ChannelId::random(false, &mut moot.rng)));
    let names = channels.iter().map(|&id| (Field::ChannelName(id), Setting::Text("c".into())));
    moot.order(OWNER, StaffCommand::Edit(names.collect()));
    let (channel, read_ms) = (moot.general(), moot.now().unix_ms);
    let watch = Command::WatchUnread(channels.iter().map(|&id| (id, read_ms)).collect());
    moot.command(YUL, watch.clone());
    moot.wait(100);
    stop(&mut moot, [YUL]);
    for _ in 0..bans {
        moot.members[OWNER].client.set_steward(is_rotated);
        let targets = strangers(&mut moot, 1);
        sign(&mut moot, MODERATORS.start, Action::Ban { targets, purge: false, reason: None });
        moot.wait(1);
    }
    moot.wait(300);
    moot.resumes = has_positions;
    let cost = reopen(&mut moot, [watch, Command::Follow { channel, since_ms: Some(read_ms) }]);
    println!("{bans} bans, rotated: {is_rotated}, positions: {has_positions}: {cost:?}");
    cost
}

/// Yul starts, gives these commands and sends. Gives the round trips and the bytes until her message is saved.
pub fn reopen(moot: &mut Moot, commands: impl IntoIterator<Item = Command>) -> (usize, usize) {
    moot.members[YUL].lag = ROUND_TRIP;
    moot.connect_time = (0..8).map(|relay| (relay, ROUND_TRIPS_TO_CONNECT * ROUND_TRIP)).collect();
    let bytes = |moot: &Moot| moot.members[YUL].received_bytes + moot.members[YUL].cost.bytes_out;
    let before = bytes(moot);
    moot.restart_with_records(YUL);
    moot.members[YUL].events.clear();
    commands.into_iter().for_each(|command| moot.command(YUL, command));
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("hello") });
    let is_saved =
        |it: &Event| matches!(it, Event::Outbox { progress: Progress::Saved { .. }, .. });
    let ticks = (0..1_000).position(|_| {
        moot.tick();
        moot.members[YUL].events.iter().any(is_saved)
    });
    assert_eq!(moot.fold(YUL).fingerprint(), moot.fold(OWNER).fingerprint());
    (ticks.unwrap().div_ceil(ROUND_TRIP_TICKS), bytes(moot) - before)
}

/// The relays on which Yul's feeds of control events began at a position.
fn resumed(moot: &Moot) -> usize {
    let is_resumed =
        |it: &Asked| matches!(it, Asked::Record(Request::Open { start: Start::At(_), .. }));
    (0..moot.relays.len()).filter(|&relay| moot.requests(relay, YUL).any(is_resumed)).count()
}

/// Everyone has stopped, and Yul has positions on all eight relays.
fn asleep() -> Moot {
    let mut moot = Moot::on(8, true);
    moot.resumes = true;
    moot.members[YUL].client.audit_sleeping_parts();
    moot.wait(70);
    stop_everyone(&mut moot);
    moot.members[YUL].lag = ROUND_TRIP;
    moot
}

fn ban_xan(moot: &Moot) -> Draft {
    moot.draft(ANN, Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None })
}

/// Starts her, and says whether she has Xan's ban once she may send.
fn yul_finds_the_ban(moot: &mut Moot) -> bool {
    moot.restart_with_records(YUL);
    let is_done = |_| {
        moot.tick();
        moot.members[YUL].client.status().caught_up
            && moot.members[YUL].client.status().hold != Some(folkmoot_client::Hold::CatchingUp)
    };
    (0..1_000).any(is_done) && moot.fold(YUL).is_banned(moot.key(XAN))
}

#[test]
fn an_opening_after_minutes_takes_five_round_trips_and_30_kb() {
    let (round_trips, bytes) = opening(0, false, true);
    assert!(round_trips <= 5 && bytes <= 30_000);
    let without = opening(0, false, false);
    assert!(without.0 > round_trips && without.1 > 2 * bytes);
}

/// These relays keep one second in memory, so they skip the bans, which must then be listed.
#[test]
fn a_few_bans_meanwhile_add_one_round_trip_and_their_rotation_none() {
    for is_rotated in [false, true] {
        let [with, without] = [true, false].map(|it| opening(3, is_rotated, it));
        assert!(with.0 <= 6.min(without.0) && with.1 <= 33_000);
    }
}

#[test]
fn a_ban_that_was_buried_meanwhile_is_found() {
    for on_top in [0, 20, 600] {
        let mut moot = asleep();
        moot.forge(ANN, ban_xan(&moot));
        let mut draft = moot.draft(ANN, Action::Merge { packed: false });
        for _ in 0..on_top {
            moot.wait(1);
            draft.at = moot.unix_s();
            draft.parents = vec![moot.forge(ANN, draft.clone())];
        }
        moot.wait(100);
        assert!(yul_finds_the_ban(&mut moot), "under {on_top}");
        assert_eq!(resumed(&moot), 8);
    }
}

#[test]
fn no_position_passes_an_event_that_waits_for_its_past() {
    let mut moot = asleep();
    moot.restart_with_records(YUL);
    moot.wait(5);
    let parent = moot.draft(OWNER, Action::Merge { packed: false });
    let parent = Draft { under: None, ..parent }.sign(&moot.secret_key(OWNER)).unwrap();
    moot.forge(ANN, Draft { parents: vec![parent.id()], ..ban_xan(&moot) });
    moot.wait(700);
    assert!(!moot.fold(YUL).is_banned(moot.key(XAN)));
    stop(&mut moot, [YUL]);
    moot.publish(OWNER, |publisher, rng| publisher.control(&parent, 0, rng));
    assert!(yul_finds_the_ban(&mut moot));
}

#[test]
fn a_disk_that_has_lost_events_does_not_resume() {
    let mut moot = asleep();
    moot.restart_with_records(YUL);
    let ban = moot.forge(ANN, ban_xan(&moot));
    moot.wait(70);
    stop(&mut moot, [YUL]);
    moot.members[YUL].log.retain(|event| event.id() != ban);
    assert!(yul_finds_the_ban(&mut moot));
    assert_eq!(resumed(&moot), 0);
}

#[test]
fn nor_does_a_device_that_has_been_away_for_a_day() {
    let mut moot = asleep();
    moot.pass_days(1);
    ticks_until_yul_sends(&mut moot);
    assert_eq!(resumed(&moot), 0);
}

#[test]
fn a_wiped_relay_is_read_from_its_start_and_a_restarted_one_is_not() {
    let mut moot = asleep();
    wipe(&mut moot, 0..3);
    restart(&mut moot, 3..8);
    moot.swallowing = (3..8).collect();
    moot.forge(ANN, ban_xan(&moot));
    moot.swallowing.clear();
    moot.wait(5);
    assert!(yul_finds_the_ban(&mut moot));

    let mut moot = asleep();
    let usual = ticks_until_yul_sends(&mut moot);
    moot.wait(2);
    stop(&mut moot, [YUL]);
    restart(&mut moot, 0..8);
    assert_eq!(ticks_until_yul_sends(&mut moot), usual);
    assert_eq!(moot.members[YUL].client.relay_losses(), 0);
}

/// A stranger's envelope is on no stream of staff.
#[test]
fn a_rotation_that_only_a_member_has_passed_on_is_had_before_a_send() {
    let mut moot = asleep();
    moot.restart_with_records(OWNER);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(5);
    stop(&mut moot, [OWNER]);
    let rotation = moot.fold(OWNER).event(moot.epoch()).unwrap().clone();
    let own = moot.address.control.address(folkmoot_protocol::wire::Place::Event(rotation.id()));
    moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_at(own));
    moot.publish(XAN, |publisher, rng| publisher.control(&rotation, 0, rng));
    moot.wait(100);
    ticks_until_yul_sends(&mut moot);
    assert_eq!((resumed(&moot), sealed_under(&moot, YUL)), (8, vec![rotation.id()]));
}

#[test]
fn junk_among_the_rotations_of_an_absence_costs_little_more_than_without_a_position() {
    let [with, without] = [true, false].map(|has_positions| {
        let mut moot = asleep();
        let address = moot.address.control.address(folkmoot_protocol::wire::Place::Rotations);
        Flooder::at(&mut moot, vec![address], None).flood(&mut moot, 10, YUL);
        moot.resumes = has_positions;
        let before = moot.members[YUL].received_bytes;
        moot.restart_with_records(YUL);
        moot.wait(10);
        assert_eq!(moot.members[YUL].client.status().hold, None);
        assert_eq!(resumed(&moot), if has_positions { 8 } else { 0 });
        moot.members[YUL].received_bytes - before
    });
    assert!(with <= without + 50_000, "{with} bytes against {without}");
}
