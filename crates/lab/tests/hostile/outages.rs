//! A member who loses many relays at once has most likely lost its own network, and they all come back together.

use std::time::Duration;

use crate::moot::*;

/// For each member, the time from the first of `lost` relays being in reach again until they all are.
fn lags(lost: usize, outage: Duration) -> Vec<Duration> {
    let mut moot = Moot::on(8, true);
    let away: Vec<_> = (0..lost).map(|relay| moot.stop_relay(relay)).collect();
    let back = moot.now().elapsed + outage;
    while moot.now().elapsed < back {
        moot.tick();
    }
    moot.relays.splice(..lost, away);
    let mut lags = vec![Duration::ZERO; moot.members.len()];
    while moot.now().elapsed < back + Duration::from_secs(5) {
        moot.tick();
        for (member, lag) in moot.members.iter().zip(&mut lags) {
            let relays = member.client.status().relays;
            let reached = relays[..lost].iter().filter(|relay| relay.connected).count();
            *lag += TICK * u32::from((1..lost).contains(&reached));
        }
    }
    assert!(moot.members.iter().all(|member| member.client.status().hold.is_none()));
    lags
}

#[test]
fn the_first_relay_to_answer_after_an_outage_brings_the_others_with_it() {
    for lost in [8, 6, 4] {
        for outage in [700, 2_140, 3_000, 20_000].map(Duration::from_millis) {
            let lags = lags(lost, outage);
            assert!(lags.iter().all(|&lag| lag <= TICK), "{lost} for {outage:?}: {lags:?}");
        }
    }
}

/// Attempts on relay 1 in two minutes, while relay 0 hangs up whenever it is reached and `down` others are away.
fn attempts_beside_a_flapping_relay(down: usize) -> usize {
    let mut moot = Moot::on(8, true);
    (1..=down).for_each(|relay| _ = moot.stop_relay(relay));
    let before = [0, 1].map(|relay| moot.attempts(YUL, relay));
    let end = moot.now().elapsed + Duration::from_secs(120);
    while moot.now().elapsed < end {
        moot.relays[0] = moot.stop_relay(0);
        moot.tick();
    }
    assert!(moot.attempts(YUL, 0) > before[0] + 20);
    moot.attempts(YUL, 1) - before[1]
}

#[test]
fn a_relay_that_comes_and_goes_does_not_have_the_absent_hammered() {
    // Left alone, a member tries every 2.4 to 4 s once it has failed six times.
    let alone = 6 + 50;
    assert!(attempts_beside_a_flapping_relay(1) <= alone);
    assert!(attempts_beside_a_flapping_relay(7) <= alone * 2);
}
