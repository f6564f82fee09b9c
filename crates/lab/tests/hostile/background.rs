//! Being late makes no more work, and background work stays within its budget.

use folkmoot_client::StaffCommand;
use folkmoot_protocol::ids::Scope;

use crate::moot::*;
use crate::moves::stop;
use crate::tallying::tallied_ids;

/// Five relays. Only the owner, who is the steward, is online.
fn with_a_steward_alone() -> Moot {
    let mut moot = Moot::on(5, true);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(1);
    stop(&mut moot, ANN..=YUL);
    moot
}

fn attempts(moot: &Moot) -> Vec<usize> {
    (0..4).map(|relay| moot.attempts(OWNER, relay)).collect()
}

/// The relay has all the posts, and marks that say so. It lacks only their tally.
#[test]
fn copying_a_tally_fetches_nothing_from_before_the_marks() {
    let (mut moot, posts) = (with_a_steward_alone(), 600);
    moot.post(XAN, "first", moot.now().unix_ms);
    while tallied_ids(&mut moot, 0) == 0 {
        moot.wait(1);
    }
    moot.wait(32);
    (0..posts).for_each(|n| moot.post(XAN, &format!("{n:3000}"), moot.now().unix_ms));
    moot.wait(40);
    moot.reconnect(OWNER, 4);
    moot.wait(10);
    moot.part(OWNER, [4]);
    moot.wait(20);
    assert_eq!([0, 4].map(|relay| tallied_ids(&mut moot, relay)), [posts + 1, 1]);

    let (connections, before) = (attempts(&moot), moot.members[OWNER].received_bytes);
    moot.part(OWNER, []);
    moot.wait(20);
    assert_eq!((tallied_ids(&mut moot, 4), attempts(&moot)), (posts + 1, connections));
    let bytes = moot.members[OWNER].received_bytes - before;
    assert!(bytes < posts * 100, "{bytes}");
}
