//! Relays that are all slow must not be given more to do, and a few must not be able to pass for all.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, Event, Progress};
use folkmoot_feeds::Reply;
use folkmoot_protocol::message::Body;

use crate::moot::*;
use crate::traffic::*;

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
        if passing.member != XAN || !passing.frame.is_ok() {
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
    assert!((1..12).contains(&*sealed.borrow()), "{} envelopes", sealed.borrow());

    moot.tamper = Box::new(|passing| vec![passing.frame]);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, XAN, frame));
    moot.wait(2);
    assert_eq!(moot.members[XAN].client.status().unsaved, 0);
    assert!((0..30).all(|number| moot.shown(YUL).contains(&&*number.to_string())));
}

/// How long Yul waits for a message while her primary and the next relays, `mute` in all, answer nothing.
fn wait_with(mute: usize) -> Duration {
    let mut moot = Moot::on(8, true);
    let primary = primary(&moot);
    let lies = withhold(&mut moot, move |p| p.member == YUL && (p.relay + 8 - primary) % 8 < mute);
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
    lies.assert_told();
    moot.now().elapsed - sent
}

#[test]
fn three_liars_cannot_pass_for_an_overload() {
    assert!(wait_with(3) < Duration::from_millis(300));
}

#[test]
fn four_relays_that_hang_cost_no_more_time_than_three() {
    assert!(wait_with(4) < Duration::from_millis(300));
}

/// What Yul's relays send her in busy chat.
#[derive(Debug, Default, PartialEq)]
struct Load {
    envelopes: usize,
    /// Feeds opened, and fetches and pages answered.
    requests: usize,
}

/// Answers take `lag` longer than before for a few seconds.
fn load_with(lag: Duration) -> Load {
    let mut moot = Moot::on(8, true);
    let load = Rc::new(RefCell::new(Load::default()));
    let noted = load.clone();
    moot.tamper = Box::new(move |p| {
        match p.frame {
            _ if p.member != YUL => {}
            Said::Record(Reply::Event { .. }) => noted.borrow_mut().envelopes += 1,
            Said::Record(Reply::Opened { .. } | Reply::End { .. }) => {
                noted.borrow_mut().requests += 1
            }
            _ => {}
        }
        vec![p.frame]
    });
    for tick in 0..2_000 {
        moot.members[YUL].lag = if (500..700).contains(&tick) { lag } else { Duration::ZERO };
        press(&mut moot, if tick % 10 == 0 { YUL } else { XAN }, &tick.to_string());
        moot.tick();
    }
    moot.wait(1);
    let shown = moot.shown(YUL);
    let mut of_xan = (0..2_000).filter(|tick| tick % 10 != 0);
    assert!(of_xan.all(|tick| shown.contains(&&*tick.to_string())));
    load.take()
}

#[test]
fn a_standing_queue_does_not_make_a_busy_reader_ask_for_more() {
    let usual = load_with(Duration::ZERO);
    for lag in [20, 100].map(Duration::from_millis) {
        assert_eq!(load_with(lag), usual, "{lag:?}");
    }
}

#[test]
fn busy_chat_does_not_delay_the_saving_of_a_message_for_members_or_staff() {
    let mut moot = Moot::on(8, true);
    for tick in 0..500 {
        press(&mut moot, XAN, "busy");
        let senders = if tick % 50 == 49 { &[YUL, OWNER][..] } else { &[] };
        for &member in senders {
            moot.members[member].events.clear();
            press(&mut moot, member, "hello");
        }
        moot.tick();
        for &member in senders {
            let last = moot.members[member].events.iter().rev().find_map(|event| match event {
                Event::Outbox { progress, .. } => Some(progress),
                _ => None,
            });
            assert_eq!(last, Some(&Progress::Saved { acks: 8, relays: 8 }), "tick {tick}");
            assert_eq!(moot.members[member].client.status().unsaved, 0);
        }
    }
}
