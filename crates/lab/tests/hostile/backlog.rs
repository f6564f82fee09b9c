//! More chat than a client can keep in mind, while a relay is away or a key is late. None of it may be lost, or come twice.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, StaffCommand};
use folkmoot_feeds::{Priority, Reply, Request, ShortId};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::wire::{Envelope, KIND, Payload, Tag};
use moot_lab::simulate::Relay;

use crate::moot::*;
use crate::traffic::*;

/// Leaves only Yul running, to spare the others the flood, and gives #general's address.
pub fn alone(moot: &mut Moot) -> Tag {
    [OWNER, ANN, MEG, XAN].into_iter().for_each(|member| moot.members[member].running = false);
    Tag::channel(&moot.seal(XAN, "", 0).2.address_secret, moot.general())
}

fn flood(moot: &mut Moot, address: Tag, count: u32) {
    for number in 0..count {
        moot.publish(XAN, |publisher, _| {
            Envelope::new(publisher.key, KIND, publisher.date, &[address], &number.to_be_bytes())
        });
    }
}

/// Counts the whole events that reach Yul from `relays` from now on, but for the relays' marks.
fn downloads(moot: &mut Moot, relays: Range<usize>) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let (counted, control) = (count.clone(), moot.address.control.clone());
    let is_mark = move |content: &[u8]| matches!(control.open(content), Ok(Payload::Mark { .. }));
    moot.tamper = Box::new(move |passing| {
        let is_event = passing.member == YUL
            && relays.contains(&passing.relay)
            && matches!(&passing.frame, Said::Record(Reply::Event { envelope, .. }) if !is_mark(&envelope.content));
        counted.set(counted.get() + usize::from(is_event));
        vec![passing.frame]
    });
    count
}

#[test]
fn a_relay_that_returns_makes_a_busy_reader_download_nothing_again() {
    let mut moot = Moot::on(3, true);
    let address = alone(&mut moot);
    flood(&mut moot, address, 2_000);
    moot.wait(1);
    let away = moot.stop_relay(0);
    for _ in 0..60 {
        flood(&mut moot, address, 1_000);
        moot.wait(1);
    }
    let downloads = downloads(&mut moot, 0..3);
    moot.relays[0] = away;
    moot.wait(10);
    assert!(moot.members[YUL].client.status().relays[0].caught_up);
    assert_eq!(downloads.get(), 0);
}

#[test]
fn chat_that_overflows_before_its_rotation_is_known_is_fetched_again() {
    let mut moot = Moot::on(3, false);
    // Everything at the chat's address passes, and the rest waits.
    let address = Tag::channel(&moot.seal(XAN, "", 0).2.address_secret, moot.general()).to_string();
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    moot.tamper = Box::new(move |passing| {
        if passing.member != YUL || passing.frame.text().contains(&address) {
            return vec![passing.frame];
        }
        holding.borrow_mut().push((passing.relay, passing.frame));
        Vec::new()
    });
    let before = moot.epoch();
    moot.ban(OWNER, moot.key(MEG));
    moot.wait(2);
    assert_ne!(moot.epoch(), before);
    assert_eq!(moot.fold(YUL).epoch(Scope::Community), Some(before));

    let texts: Vec<_> = (0..3_000).map(|number| format!("{number:03500}")).collect();
    texts.iter().for_each(|text| moot.post(XAN, text, moot.now().unix_ms));
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, YUL, frame));
    moot.wait(5);
    let shown: BTreeSet<_> = moot.shown(YUL).into_iter().collect();
    assert_eq!(shown.len(), texts.len());
}

/// Relay 0 is out of Yul's reach, and gets every message.
fn flood_all(moot: &mut Moot, away: &mut Option<Relay>, at: Tag, count: u32) {
    moot.relays[0] = away.take();
    flood(moot, at, count);
    *away = moot.relays[0].take();
}

#[test]
fn a_returning_relay_is_not_asked_for_a_channel_that_was_left() {
    let mut moot = Moot::on(3, true);
    let address = alone(&mut moot);
    let mut away = moot.stop_relay(0);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
    moot.wait(5);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.wait(30);
    flood_all(&mut moot, &mut away, address, 3_000);
    moot.wait(5);
    let downloads = downloads(&mut moot, 0..1);
    moot.relays[0] = away;
    moot.wait(10);
    assert_eq!(downloads.get(), 0);
}

#[test]
fn a_late_rotation_does_not_make_a_returning_relay_send_everything_again() {
    let mut moot = Moot::on(3, true);
    let address = Tag::channel(&moot.seal(XAN, "", 0).2.address_secret, moot.general());
    let mut away = moot.stop_relay(0);
    flood_all(&mut moot, &mut away, address, 5_000);
    moot.wait(60);
    let held = Rc::new(RefCell::new(Vec::new()));
    let holding = held.clone();
    // Control events wait.
    moot.tamper = Box::new(move |passing| {
        if passing.member != YUL || priority(passing.cause) >= Some(Priority::Chat) {
            return vec![passing.frame];
        }
        holding.borrow_mut().push((passing.relay, passing.frame));
        Vec::new()
    });
    let ban =
        StaffCommand::Ban { targets: vec![moot.key(MEG)], purge: false, reason: String::new() };
    let before = moot.epoch();
    moot.command(OWNER, Command::Staff(ban));
    moot.wait(3);
    assert_ne!(moot.epoch(), before);
    assert_eq!(moot.fold(YUL).epoch(Scope::Community), Some(before));
    (0..3_000).for_each(|number| moot.post(XAN, &format!("{number:03500}"), moot.now().unix_ms));
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, YUL, frame));
    moot.wait(5);
    alone(&mut moot);
    let downloads = downloads(&mut moot, 0..1);
    moot.relays[0] = away;
    moot.wait(10);
    assert!(downloads.get() < 100, "{} were downloaded again", downloads.get());
}

/// Three liars announce junk as live, and take 600 ms over serving each fetch of it, in turns.
#[test]
fn liars_who_serve_their_junk_slowly_do_not_starve_a_backlog() {
    let mut moot = Moot::on(8, true);
    let address = alone(&mut moot);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.wait(1);
    let since_ms = Some(moot.now().unix_ms);
    moot.post(XAN, "hello", moot.now().unix_ms);
    moot.wait(1);

    let junk = Rc::new(RefCell::new(BTreeMap::<ShortId, _>::new()));
    let (owed, lies) = (Rc::new(RefCell::new(vec![VecDeque::new(); 3])), Lies::default());
    let (stock, owing, told) = (junk.clone(), owed.clone(), lies.clone());
    moot.tamper = Box::new(move |p| {
        let Asked::Record(Request::Fetch { ids, .. }) = p.cause else { return vec![p.frame] };
        if !told.tell_if(p.relay < 3 && p.frame.is_end()) {
            return vec![p.frame];
        }
        let found = ids.iter().filter_map(|id| stock.borrow_mut().remove(id));
        let events = found.map(|envelope| p.cause.answer(envelope));
        owing.borrow_mut()[p.relay].extend(events.chain([p.frame]));
        Vec::new()
    });
    let (key, mut number) = (moot.secret_key(XAN), 0u32);
    let mentions = Tag::mentions(&moot.seal(XAN, "", 0).2.address_secret, moot.key(YUL));
    for tick in 0..1_600 {
        for liar in 0..3 {
            // One envelope comes each tick, and the end of the answer only on the liar's turn.
            let turn = tick % 30 == liar * 10;
            let length = owed.borrow()[liar].len();
            let due = if turn { length } else { usize::from(length > 1) };
            let frames: Vec<_> = owed.borrow_mut()[liar].drain(..due).collect();
            frames.into_iter().for_each(|frame| moot.inject(liar, YUL, frame));
            if turn {
                // Until she follows the channel, her only feed of chat is that of her mentions.
                let address = if tick <= 100 { mentions } else { address };
                let (date, mut ids) = (moot.unix_s() - 10, Vec::new());
                for _ in 0..if tick < 30 { 2_000 } else { 1_000 } {
                    number += 1;
                    let made = Envelope::new(&key, KIND, date, &[address], &number.to_be_bytes());
                    ids.push(made.id.short().into());
                    junk.borrow_mut().insert(made.id.short().into(), made.compact().clone());
                }
                announce(&mut moot, liar, address, ids);
            }
        }
        if tick == 100 {
            moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
        }
        moot.tick();
    }
    lies.assert_told();
    let during = moot.shown(YUL).contains(&"hello");
    moot.wait(5);
    assert!(moot.shown(YUL).contains(&"hello"), "not even once the attack had stopped");
    assert!(during, "30 s were not enough for one message that five honest relays hold");
}

/// How long each member takes to connect again once a relay is back, with `others` away too.
fn reconnections(others: usize) -> Vec<Duration> {
    let mut moot = Moot::on(8, true);
    // Five random waits fall within one second too often.
    (0..10).for_each(|_| _ = moot.second_device(YUL));
    moot.wait(2);
    let away = moot.stop_relay(0);
    moot.wait(60);
    (1..=others).for_each(|relay| _ = moot.stop_relay(relay));
    moot.relays[0] = away;
    let (back, mut waits) = (moot.now().elapsed, Vec::new());
    while waits.len() < moot.members.len() {
        moot.tick();
        let connected = moot.members.iter().filter(|m| m.client.status().relays[0].connected);
        waits.resize(connected.count(), moot.now().elapsed - back);
        assert!(moot.now().elapsed < back + Duration::from_secs(25));
    }
    waits
}

#[test]
fn members_return_to_a_relay_promptly_but_not_all_at_once() {
    for others in [0, 1] {
        let waits = reconnections(others);
        assert!(waits.iter().all(|&wait| wait <= Duration::from_millis(4_100)), "{waits:?}");
        assert!(waits[waits.len() - 1] > waits[0] + Duration::from_millis(1_500), "{waits:?}");
    }
}

/// Relay 0 is down, and nobody else holds "hello".
fn only_on_an_absent_relay() -> (Moot, Option<Relay>) {
    let mut moot = Moot::on(8, true);
    alone(&mut moot);
    let mut away = moot.stop_relay(0);
    let others = std::mem::replace(&mut moot.relays, vec![away.take()]);
    moot.post(XAN, "hello", moot.now().unix_ms);
    away = std::mem::replace(&mut moot.relays, others).remove(0);
    moot.command(YUL, Command::Unfollow(moot.general()));
    (moot, away)
}

#[test]
fn history_is_asked_of_a_relay_that_is_back_after_a_long_absence() {
    // An ordinary retry can fall within the second allowed, but not after each of these absences.
    for absence in 60..72 {
        let (mut moot, mut away) = only_on_an_absent_relay();
        // Her wait is random, so the relay goes away again until she has not noticed its return for a while.
        for attempt in 0.. {
            assert!(attempt < 10, "she always notices at once");
            moot.wait(absence);
            moot.relays[0] = away;
            moot.wait(1);
            if !moot.members[YUL].client.status().relays[0].connected {
                break;
            }
            away = moot.stop_relay(0);
        }
        moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
        moot.wait(1);
        assert_eq!(moot.shown(YUL), ["hello"], "after {absence} s");
    }
}

#[test]
fn history_is_asked_of_a_relay_that_came_back_a_moment_ago() {
    let (mut moot, away) = only_on_an_absent_relay();
    // Long enough for her waits to be seconds.
    moot.wait(4);
    moot.relays[0] = away;
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(1);
    assert_eq!(moot.shown(YUL), ["hello"]);
}

#[test]
fn paging_through_history_does_not_make_a_short_outage_a_long_one() {
    let mut moot = Moot::on(8, true);
    for _ in 0..5 {
        moot.wait(20);
        let away = moot.stop_relay(0);
        for _ in 0..8 {
            moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
            (0..3).for_each(|_| moot.tick());
        }
        moot.relays[0] = away;
        moot.wait(1);
        assert!(moot.members[YUL].client.status().relays[0].connected);
    }
}

#[test]
fn liars_who_stall_the_questions_about_staff_do_not_make_a_relay_one_to_spare() {
    let mut moot = Moot::on(8, true);
    let mut away = moot.stop_relay(7);
    let lies = withhold(&mut moot, |p| {
        let names_staff = p.cause.filter().is_some_and(|filter| !filter.authors.is_empty());
        p.member == YUL && p.relay < 3 && names_staff
    });
    // Her wait is random, so it is tried several times.
    for round in 0..5 {
        moot.restart(YUL);
        for _ in 0..20 + 5 * round {
            moot.command(YUL, Command::Typing);
            moot.wait(1);
        }
        assert!(moot.members[YUL].client.status().hold.is_some());
        moot.relays[7] = away;
        moot.wait(5);
        assert_eq!(moot.members[YUL].client.status().hold, None);
        away = moot.stop_relay(7);
    }
    lies.assert_told();
}
