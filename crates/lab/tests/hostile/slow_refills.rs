//! Relays without feeds send whole envelopes and know no priorities, so a refill from them competes with everything else.

use folkmoot_client::{Command, StaffCommand};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Place;

use crate::moot::*;
use crate::moves::stop;

/// About 500 kbit/s.
const SLOW_LINE: u32 = 60_000;

#[test]
fn a_steward_on_a_slow_line_refills_a_stock_relay_and_can_send_meanwhile() {
    let mut moot = Moot::on(8, false);
    (0..150).for_each(|_| _ = moot.order(ANN, StaffCommand::Rotate(Scope::Community)));
    moot.wait(10);
    stop(&mut moot, ANN..=YUL);
    moot.members[OWNER].line = Some(SLOW_LINE);
    let mut wiped = moot.stop_relay(2).unwrap();
    wiped.wipe();
    moot.relays[2] = Some(wiped);

    for number in 0..40 {
        moot.command(OWNER, Command::Send { channel: moot.general(), body: Body::text("hello") });
        moot.wait(20);
        assert_eq!(moot.shown(OWNER).len(), number + 1);
    }
    let control = moot.address.control.address(Place::Control).to_string();
    let held = |relay: usize| {
        moot.relays[relay].as_ref().unwrap().events().filter(|json| json.contains(&control)).count()
    };
    assert_eq!(held(2), held(0));
}
