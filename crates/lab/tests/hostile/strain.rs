//! Relays that are all slow must not be given more to do, and a few must not be able to pass for all.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::Command;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Tag;

use crate::moot::*;

fn press(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
}

#[test]
fn a_sender_whose_relays_are_slow_keeps_its_queue_to_itself() {
    let mut moot = Moot::on(8, true);
    press(&mut moot, XAN, "first");
    moot.wait(1);
    let (sealed, held) = (Rc::new(RefCell::new(0)), Rc::new(RefCell::new(Vec::new())));
    let (count, acknowledgements) = (sealed.clone(), held.clone());
    moot.tamper = Box::new(move |passing| {
        if passing.member != XAN || !passing.frame.starts_with(r#"["OK""#) {
            return vec![passing.frame];
        }
        *count.borrow_mut() += usize::from(passing.relay == 0);
        acknowledgements.borrow_mut().push((passing.relay, passing.frame));
        Vec::new()
    });
    for number in 0..30 {
        press(&mut moot, XAN, &number.to_string());
        moot.wait(1);
    }
    assert!(*sealed.borrow() < 12, "{} envelopes", sealed.borrow());

    moot.tamper = Box::new(|passing| vec![passing.frame]);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, XAN, frame));
    moot.wait(2);
    assert_eq!(moot.members[XAN].client.status().unsaved, 0);
    assert!((0..30).all(|number| moot.shown(YUL).contains(&&*number.to_string())));
}

/// How long Yul waits for a message while her primary and the next relays, `mute` in all, answer nothing.
fn wait_with(mute: usize) -> Duration {
    let mut moot = Moot::on(8, true);
    let relays = moot.members[YUL].client.status().relays;
    let primary = relays.iter().position(|relay| relay.primary).unwrap();
    moot.tamper = Box::new(move |passing| {
        let is_mute = passing.member == YUL && (passing.relay + 8 - primary) % 8 < mute;
        if is_mute { Vec::new() } else { vec![passing.frame] }
    });
    moot.wait(6);
    // It makes her ask every relay something.
    moot.command(YUL, Command::Typing);
    moot.wait(4);
    press(&mut moot, XAN, "hello");
    let sent = moot.now().elapsed;
    while moot.shown(YUL).is_empty() {
        assert!(moot.now().elapsed < sent + Duration::from_secs(10));
        moot.tick();
    }
    moot.now().elapsed - sent
}

#[test]
fn three_liars_cannot_pass_for_an_overload() {
    assert!(wait_with(3) < Duration::from_millis(300));
}

#[test]
fn four_relays_that_hang_cost_time_but_not_the_promise() {
    assert!(wait_with(4) > Duration::from_secs(1));
}

/// The lingers that Yul asks of her primary in busy chat, once answers have taken `lag` longer than before for a few seconds.
fn lingers_after(lag: Duration) -> Vec<u64> {
    let mut moot = Moot::on(8, true);
    let asked = Rc::new(RefCell::new(Vec::new()));
    let noted = asked.clone();
    let address = Tag::channel(&moot.seal(XAN, "", 0).2, moot.general()).to_string();
    moot.tamper = Box::new(move |passing| {
        if passing.member == YUL
            && passing.cause.starts_with(r#"["REQ""#)
            && passing.cause.contains(&address)
        {
            let request: serde_json::Value = serde_json::from_str(passing.cause).unwrap();
            let linger = request[2]["linger"].as_u64();
            noted.borrow_mut().extend(linger.filter(|_| request[2]["have"].is_null()));
        }
        vec![passing.frame]
    });
    for tick in 0..2_000 {
        moot.members[YUL].lag = if (500..700).contains(&tick) { lag } else { Duration::ZERO };
        press(&mut moot, if tick % 10 == 0 { YUL } else { XAN }, "busy");
        moot.tick();
    }
    asked.take()
}

#[test]
fn a_busy_reader_asks_for_fewer_writes_only_while_there_is_a_standing_queue() {
    assert_eq!(lingers_after(Duration::from_millis(20)), [20]);
    assert_eq!(lingers_after(Duration::from_millis(100)), [20, 100, 20]);
}

/// How many relays a member lets keep acknowledgements back, once the chat is busy.
fn relays_that_may_delay_acks(member: usize) -> usize {
    let mut moot = Moot::on(8, true);
    let relays = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = relays.clone();
    moot.tamper = Box::new(move |p| {
        if p.member == member && p.cause.contains(r#""have":"#) && p.cause.contains(r#""linger":"#)
        {
            noted.borrow_mut().insert(p.relay);
        }
        vec![p.frame]
    });
    for _ in 0..500 {
        press(&mut moot, XAN, "busy");
        moot.tick();
    }
    relays.take().len()
}

#[test]
fn enough_relays_to_save_a_message_acknowledge_at_once_and_all_do_for_staff() {
    assert_eq!([YUL, OWNER].map(relays_that_may_delay_acks), [4, 0]);
}
