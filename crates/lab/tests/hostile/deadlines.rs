//! Deadlines in a ban wave, beside liars and with stewards who are in trouble.

use std::time::Duration;

use folkmoot_client::{Command, StaffCommand};
use folkmoot_feeds::Reply;
use folkmoot_protocol::control::{Action, Permissions, Rank};
use folkmoot_protocol::ids::{EventId, Scope};
use rand::Rng;

use crate::costs::{MODERATORS, in_a_wave, sign, strangers};
use crate::hidden_pasts::only_run;
use crate::moot::*;
use crate::traffic::withhold;

/// A tenth of a second of a wave, in which the first two relays discard three bans in ten.
fn ban_beside_liars(moot: &mut Moot) {
    moot.swallowing = Vec::from_iter((0..2).filter(|_| moot.rng.random_bool(0.3)));
    let (by, targets) = (MODERATORS.start + moot.rng.random_range(0..60), strangers(moot, 1));
    sign(moot, by, Action::Ban { targets, purge: false, reason: None });
    moot.swallowing.clear();
    (0..5).for_each(|_| moot.tick());
}

fn time_until_ready(moot: &mut Moot, member: usize) -> Duration {
    let began = moot.now().elapsed;
    moot.members[member].lag = 2 * TICK;
    while moot.members[member].client.status().hold.is_some() {
        assert!(moot.now().elapsed < began + Duration::from_secs(30));
        ban_beside_liars(moot);
    }
    moot.now().elapsed - began
}

/// The third relay names every envelope, and keeps back half of the recent ones.
#[test]
fn tidewaters_liars_hold_up_neither_a_return_nor_a_join() {
    let mut moot = in_a_wave();
    let (invite, began) = (moot.invite(), moot.unix_s());
    let lies = withhold(&mut moot, move |passing| {
        matches!(&passing.frame, Said::Record(Reply::Event { envelope, .. })
            if passing.relay == 2 && envelope.created_at >= began && envelope.id().0[0] < 128)
    });
    let (mut returns, mut joins) = (Vec::new(), Vec::new());
    for _ in 0..4 {
        moot.members[YUL].running = false;
        moot.sever(YUL);
        (0..300).for_each(|_| ban_beside_liars(&mut moot));
        moot.restart_with_records(YUL);
        returns.push(time_until_ready(&mut moot, YUL));
        let newcomer = moot.arrive(&invite);
        joins.push(time_until_ready(&mut moot, newcomer));
        moot.members[newcomer].running = false;
        moot.sever(newcomer);
    }
    lies.assert_told();
    println!("returns: {returns:?}, joins: {joins:?}");
    assert!(returns.iter().chain(&joins).all(|&each| each < Duration::from_millis(1_500)));
}

/// The longest that a ban waits for a rotation, in 200 s of two bans a second. Three admins are stewards, and `trouble` gets
/// them in their order, at each half second. Yul watches.
fn longest_lockout(mut trouble: impl FnMut(&mut Moot, [usize; 3], u64)) -> Duration {
    let mut moot = Moot::on(8, true);
    let invite = moot.invite();
    let mut stewards = [ANN, moot.arrive(&invite), moot.arrive(&invite)];
    moot.wait(10);
    for member in &stewards[1..] {
        let (to, rank, permissions) = (moot.key(*member), Rank::ADMIN, Permissions::ADMIN);
        moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    }
    stewards.sort_by_key(|&member| moot.key(member));
    only_run(&mut moot, &[YUL, MEG]);
    for member in [OWNER].into_iter().chain(stewards) {
        moot.members[member].is_steward = member != OWNER;
        moot.restart_with_records(member);
    }
    moot.wait(20);
    let (mut pending, mut longest) = (Vec::<(EventId, Duration)>::new(), Duration::ZERO);
    for step in 0..400 {
        trouble(&mut moot, stewards, step);
        let targets = strangers(&mut moot, 1);
        let ban = moot.draft(MEG, Action::Ban { targets, purge: false, reason: None });
        let event = ban.sign(&moot.secret_key(MEG)).unwrap();
        let offset = moot.fold(OWNER).frontier() + event.size() as u64;
        moot.publish(MEG, |publisher, rng| publisher.control(&event, offset, rng));
        pending.push((event.id(), moot.now().elapsed));
        (0..25).for_each(|_| moot.tick());
        longest = longest.max(moot.now().elapsed - pending[0].1);
        let fold = moot.fold(YUL);
        let epoch = fold.epoch(Scope::Community).unwrap();
        pending.retain(|&(ban, _)| !fold.in_past(ban, epoch));
    }
    longest
}

#[track_caller]
fn assert_in_time<const N: usize>(name: &str, lockouts: [Duration; N]) {
    println!("{name}: {lockouts:?}");
    assert!(lockouts.iter().all(|&each| each <= Duration::from_secs(45)), "{lockouts:?}");
}

fn lockout_with_lag(slow: usize, lag_ms: u64) -> Duration {
    longest_lockout(|moot, stewards, _| {
        stewards[..slow]
            .iter()
            .for_each(|&each| moot.members[each].lag = Duration::from_millis(lag_ms));
    })
}

#[test]
fn a_ban_locks_out_in_time_though_the_first_stewards_are_slow() {
    let cases = [(1, 2_000), (1, 5_000), (2, 7_000), (2, 12_000), (2, 30_000)];
    assert_in_time("some slow", cases.map(|(slow, lag_ms)| lockout_with_lag(slow, lag_ms)));
}

#[test]
fn or_all_of_them_are() {
    assert_in_time("all slow", [500, 1_500, 3_000].map(|lag_ms| lockout_with_lag(3, lag_ms)));
}

/// A steward must hear of the ban, read the relays and save the keys, which takes three of those. The promise is 60 s.
#[test]
fn stewards_whose_every_answer_takes_five_seconds_still_keep_the_promise() {
    let beside_liars = longest_lockout(|moot, stewards, step| {
        stewards.iter().for_each(|&each| moot.members[each].lag = Duration::from_secs(5));
        moot.discarding = Vec::from_iter((0..3).filter(|_| moot.rng.random_bool(0.3)));
        if step % 90 == 70 {
            moot.restart_with_records(stewards[(step / 90 % 3) as usize]);
        }
    });
    let lockouts = [lockout_with_lag(3, 5_000), beside_liars];
    println!("very slow: {lockouts:?}");
    assert!(lockouts.iter().all(|&each| each < Duration::from_secs(60)), "{lockouts:?}");
}

/// So many of them start again, or lose their connections, every so many half seconds.
fn lockout_with_breaks(count: usize, every: u64, restarts: bool) -> Duration {
    longest_lockout(|moot, stewards, step| {
        for (place, &member) in stewards[..count].iter().enumerate() {
            moot.members[member].lag = Duration::from_millis(200);
            if !(step + place as u64).is_multiple_of(every) {
                continue;
            } else if restarts {
                moot.restart_with_records(member);
            } else {
                (0..8).for_each(|relay| moot.reconnect(member, relay));
            }
        }
    })
}

#[test]
fn or_they_keep_restarting() {
    let cases = [(1, 7), (2, 13), (3, 19), (3, 37), (3, 77)];
    assert_in_time("restarts", cases.map(|(count, every)| lockout_with_breaks(count, every, true)));
}

#[test]
fn or_they_keep_losing_their_connections() {
    let cases = [(1, 7), (2, 13), (3, 19), (3, 37), (3, 77)];
    assert_in_time("cuts", cases.map(|(count, every)| lockout_with_breaks(count, every, false)));
}

#[test]
fn or_the_first_two_are_demoted_as_they_rotate() {
    let lockout = |at: u64| {
        longest_lockout(|moot, stewards, step| {
            stewards.iter().for_each(|&each| moot.members[each].lag = Duration::from_millis(500));
            for (&member, _) in stewards.iter().zip([at, at + 78]).filter(|&(_, at)| at == step) {
                moot.command(OWNER, Command::Staff(StaffCommand::Demote(moot.key(member))));
            }
        })
    };
    assert_in_time("demotions", [76, 78, 80, 82].map(lockout));
}
