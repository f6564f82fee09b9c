//! Mentions from while a client was not running are fetched when it starts, or reported as missing.

use folkmoot_client::Event;
use folkmoot_protocol::message::Body;

use crate::moot::*;

/// Yul stops, and Xan's envelopes go to Yul's address for mentions too.
pub fn mention_yul(moot: &mut Moot, text: &str) {
    moot.members[YUL].running = false;
    let (mut content, sealed, address) = moot.seal(XAN, text, moot.now().unix_ms);
    if let Body::Post { mentions, .. } = &mut content.body {
        mentions.push(moot.key(YUL));
    }
    moot.publish(XAN, |publisher, _| publisher.message(&content, &sealed, &address));
}

#[test]
fn a_mention_on_three_relays_that_are_down_at_the_start_comes_when_one_is_back() {
    let mut moot = Moot::on(8, true);
    let others = moot.relays.split_off(3);
    mention_yul(&mut moot, "@Yul");
    moot.relays.extend(others);
    moot.wait(600);
    let mut down: Vec<_> = (0..3).map(|relay| moot.stop_relay(relay)).collect();
    moot.restart(YUL);
    moot.wait(60);
    moot.relays[2] = down.pop().unwrap();
    moot.wait(60);
    assert_eq!(moot.shown(YUL), ["@Yul"]);
}

#[test]
fn more_mentions_than_are_fetched_are_reported_as_a_gap() {
    let mut moot = Moot::on(8, true);
    mention_yul(&mut moot, "the first");
    for _ in 0..600 {
        moot.tick();
        mention_yul(&mut moot, "another");
    }
    moot.wait(600);
    moot.restart(YUL);
    moot.wait(60);
    assert!(!moot.shown(YUL).contains(&"the first"));
    assert!(moot.members[YUL].events.iter().any(|event| matches!(event, Event::Gap { .. })));
}
