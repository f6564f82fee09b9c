//! A reader who restarts must still get what was saved on a relay that it could not reach.

use folkmoot_client::Command;

use crate::moot::*;

#[test]
fn a_restart_does_not_forget_a_relay_that_was_out_of_reach() {
    for has_feeds in [true, false] {
        let mut moot = Moot::on(8, has_feeds);
        // The message reaches one honest relay, which Yul cannot reach. The others that acknowledged it were lying.
        let others: Vec<_> = (1..8).map(|relay| moot.relays[relay].take()).collect();
        moot.members[YUL].running = false;
        moot.post(ANN, "on one relay", moot.now().unix_ms);
        (1..8).zip(others).for_each(|(relay, server)| moot.relays[relay] = server);
        let holder = moot.stop_relay(0);
        moot.wake(YUL);
        moot.wait(300);

        let since_ms = moot.members[YUL].client.followed_until_ms();
        assert!(
            since_ms > Some(moot.now().unix_ms - 60_000),
            "one absent relay holds the date back"
        );
        moot.restart_with_records(YUL);
        moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
        moot.wait(5);
        assert!(moot.shown(YUL).is_empty());
        moot.relays[0] = holder;
        moot.wait(10);
        assert_eq!(moot.shown(YUL), ["on one relay"]);
    }
}
