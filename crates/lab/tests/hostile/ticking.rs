//! Honest relays that push live events on a tick, as strfry does. What is stored between the last tick and the end of
//! a subscription reaches neither it nor, unless that asks for stored events, the one that replaces it.

use folkmoot_client::{Command, Setting};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_protocol::publish::Publisher;

use crate::moot::*;

#[test]
fn no_message_is_lost_when_a_subscription_is_replaced() {
    // An envelope may be some seconds old when it reaches a relay.
    for age_ms in [0, 4_000] {
        let mut moot = Moot::new();
        let other = ChannelId::random(false, &mut moot.rng);
        moot.set(OWNER, Field::ChannelName(other), Setting::Text("other".into()));
        moot.pushes_on_a_tick = true;
        let follow = Command::Follow { channel: other, since_ms: None };
        for (text, change) in [("one", follow), ("two", Command::Unfollow(other))] {
            let sent_ms = moot.now().unix_ms - age_ms;
            let (content, sealed, address) = moot.seal(XAN, text, sent_ms);
            moot.publish(XAN, |publisher, _| {
                Publisher { date: sent_ms / 1000, ..publisher }.message(&content, &sealed, &address)
            });
            moot.command(YUL, change);
            moot.wait(5);
        }
        assert_eq!(moot.shown(YUL), ["one", "two"], "envelopes {age_ms} ms old");
    }
}
