//! A relay that has stalled once is not taken for a slow one, whose dropped requests would be awaited for as long again.

use std::time::Duration;

use folkmoot_client::Command;
use folkmoot_protocol::message::Body;

use crate::moot::*;
use crate::traffic::*;

/// Three relays hold their answers to Yul's start for so many seconds, and then swallow her requests for a while.
/// Ten seconds after they have become honest, three others go down.
fn sends_after(stall_s: u64, feeds: bool) -> bool {
    let mut moot = Moot::on(8, feeds);
    moot.restart(YUL);
    let end = moot.now().elapsed + Duration::from_secs(stall_s);
    while moot.now().elapsed + TICK < end {
        moot.relay_lag = (0..3).map(|relay| (relay, end - moot.now().elapsed)).collect();
        moot.tick();
    }
    moot.relay_lag.clear();
    let lies = withhold(&mut moot, |passing| passing.member == YUL && passing.relay < 3);
    moot.wait(3);
    lies.assert_told();
    withhold(&mut moot, |_| false);
    moot.wait(10);
    (5..8).for_each(|relay| _ = moot.stop_relay(relay));
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("at last") });
    moot.wait(5);
    moot.shown(XAN) == ["at last"]
}

#[test]
fn a_member_whose_start_met_a_stall_and_then_swallowed_requests_can_rely_on_those_relays() {
    let cases = [3, 6, 10, 13].into_iter().flat_map(|stall_s| BOTH_KINDS.map(|it| (stall_s, it)));
    assert_eq!(Vec::from_iter(cases.filter(|&(stall_s, feeds)| !sends_after(stall_s, feeds))), []);
}
