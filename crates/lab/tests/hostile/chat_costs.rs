//! What reading and sending cost a member, in signature checks and allocations. Each bound is a little above what was
//! measured, so that a later fix cannot raise a cost unseen. `--nocapture` prints the figures.

use folkmoot_client::Command;
use folkmoot_protocol::message::Body;

use crate::hidden_pasts::only_run;
use crate::moot::*;

const MESSAGES: u64 = 120;

/// Yul's checks and allocations for each message, on eight relays with feeds.
fn cost_of(name: &str, play: impl FnOnce(&mut Moot)) -> (f64, f64) {
    let mut moot = Moot::on(8, true);
    moot.members[YUL].lag = TICK;
    send(&mut moot);
    moot.wait(5);
    only_run(&mut moot, &[YUL]);
    let (shown, cost) = (moot.shown(YUL).len(), &mut moot.members[YUL].cost);
    (cost.checks, cost.allocations) = (0, Some(0));
    play(&mut moot);
    moot.wait(1);
    assert_eq!(moot.shown(YUL).len() - shown, MESSAGES as usize);
    let cost = moot.members[YUL].cost;
    let each = |count| count as f64 / MESSAGES as f64;
    println!("{name}: {cost:?}");
    (each(cost.checks), each(cost.allocations.unwrap()))
}

fn send(moot: &mut Moot) {
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("hello") });
    (0..5).for_each(|_| moot.tick());
}

#[test]
fn a_delivery_takes_one_signature_check_and_few_allocations() {
    let (checks, allocations) = cost_of("deliveries", |moot| {
        (0..MESSAGES).for_each(|_| moot.post(XAN, "hello", moot.now().unix_ms));
    });
    assert_eq!(checks, 1.0);
    assert!(allocations < 10.0, "{allocations}");
}

#[test]
fn a_send_takes_no_signature_check_and_few_allocations() {
    let (checks, allocations) = cost_of("sends", |moot| (0..MESSAGES).for_each(|_| send(moot)));
    // Each relay's check is made in the sender's turn.
    assert_eq!(checks, 8.0);
    assert!(allocations < 80.0, "{allocations}");
}
