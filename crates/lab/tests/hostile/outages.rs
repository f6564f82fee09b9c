//! Trouble at the member's own end, which looks like trouble with all the relays at once.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, StaffCommand};
use folkmoot_feeds::Priority;
use folkmoot_protocol::control::{Action, Draft};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::wire::Payload;

use crate::moot::*;
use crate::traffic::*;

/// For each member, the time from the first of `lost` relays being in reach again until they all are.
fn lags(lost: usize, outage: Duration) -> Vec<Duration> {
    let mut moot = Moot::on(8, true);
    let away: Vec<_> = (0..lost).map(|relay| moot.stop_relay(relay)).collect();
    let back = moot.now().elapsed + outage;
    while moot.now().elapsed < back {
        moot.tick();
    }
    moot.relays.splice(..lost, away);
    let mut lags = vec![Duration::ZERO; moot.members.len()];
    while moot.now().elapsed < back + Duration::from_secs(5) {
        moot.tick();
        for (member, lag) in moot.members.iter().zip(&mut lags) {
            let relays = member.client.status().relays;
            let reached = relays[..lost].iter().filter(|relay| relay.connected).count();
            *lag += TICK * u32::from((1..lost).contains(&reached));
        }
    }
    assert!(moot.members.iter().all(|member| member.client.status().hold.is_none()));
    lags
}

#[test]
fn the_first_relay_to_answer_after_an_outage_brings_the_others_with_it() {
    for lost in [8, 6, 4] {
        for outage in [700, 2_140, 3_000, 20_000].map(Duration::from_millis) {
            let lags = lags(lost, outage);
            assert!(lags.iter().all(|&lag| lag <= TICK), "{lost} for {outage:?}: {lags:?}");
        }
    }
}

/// Attempts on relay 1 in two minutes, while relay 0 hangs up whenever it is reached and `down` others are away.
fn attempts_beside_a_flapping_relay(down: usize) -> usize {
    let mut moot = Moot::on(8, true);
    (1..=down).for_each(|relay| _ = moot.stop_relay(relay));
    let before = [0, 1].map(|relay| moot.attempts(YUL, relay));
    let end = moot.now().elapsed + Duration::from_secs(120);
    while moot.now().elapsed < end {
        moot.relays[0] = moot.stop_relay(0);
        moot.tick();
    }
    assert!(moot.attempts(YUL, 0) > before[0] + 20);
    moot.attempts(YUL, 1) - before[1]
}

#[test]
fn a_relay_that_comes_and_goes_does_not_have_the_absent_hammered() {
    // Left alone, a member tries every 2.4 to 4 s once it has failed six times.
    let alone = 6 + 50;
    assert!(attempts_beside_a_flapping_relay(1) <= alone);
    assert!(attempts_beside_a_flapping_relay(7) <= alone * 2);
}

fn ask_for_page(moot: &mut Moot) {
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
}

fn has_page(moot: &Moot) -> bool {
    moot.members[YUL].events.iter().any(|event| matches!(event, Event::Finished { .. }))
}

type OnTheWay = Rc<RefCell<Vec<(usize, Said)>>>;

/// Yul asks for a page of history. Three liars say at once that there is none, and the others' answers are on their way.
/// Those are returned too, with their relays.
fn page_half_answered() -> (Moot, OnTheWay) {
    let mut moot = Moot::on(8, true);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.tick();
    moot.post(XAN, "hello", moot.now().unix_ms);
    moot.wait(1);
    let on_the_way = OnTheWay::default();
    let held = on_the_way.clone();
    moot.tamper = Box::new(move |passing| {
        if passing.member != YUL || passing.relay < 3 {
            return lie(passing);
        }
        held.borrow_mut().push((passing.relay, passing.frame));
        Vec::new()
    });
    ask_for_page(&mut moot);
    (0..3).for_each(|_| moot.tick());
    assert!(moot.requests(0, YUL).any(is_of_history) && moot.shown(YUL).is_empty());
    (moot, on_the_way)
}

fn lie(Passing { member, relay, cause, frame, .. }: Passing<'_>) -> Vec<Said> {
    let hidden = member == YUL && relay < 3 && is_of_history(cause);
    Vec::from_iter((!hidden || frame.is_end()).then_some(frame))
}

/// What Yul had been shown when her page ended, and how many relays it said had not answered.
fn page(moot: &mut Moot) -> (Vec<&str>, usize) {
    let ended = |event: &Event| match event {
        Event::Finished { result: Ok(Outcome::History { unanswered, .. }), .. } => {
            Some(*unanswered)
        }
        _ => None,
    };
    moot.wait(30);
    let events = &mut moot.members[YUL].events;
    let (at, unanswered) =
        events.iter().enumerate().find_map(|(at, event)| Some((at, ended(event)?))).unwrap();
    events.truncate(at);
    (moot.shown(YUL), unanswered)
}

#[test]
fn a_reader_who_is_paused_in_the_middle_of_a_page_does_not_blame_the_relays() {
    for (pause, dead) in [(12, false), (12, true), (120, false), (120, true)] {
        let (mut moot, on_the_way) = page_half_answered();
        moot.members[YUL].running = false;
        moot.wait(pause);
        // She has time for her timers before she gets to read the answers, or finds that her connections have died.
        moot.members[YUL].running = true;
        (0..4).for_each(|_| moot.tick());
        moot.tamper = Box::new(lie);
        if dead {
            moot.wake(YUL);
        } else {
            on_the_way.take().into_iter().for_each(|(relay, said)| moot.inject(relay, YUL, said));
        }
        assert_eq!(page(&mut moot), (vec!["hello"], 0), "{pause} s, dead: {dead}");
    }
}

#[test]
fn a_reader_who_is_paused_in_the_middle_of_a_page_finds_out_by_herself_that_her_links_are_dead() {
    for pause in [12, 120] {
        let (mut moot, _) = page_half_answered();
        moot.members[YUL].running = false;
        moot.sever(YUL);
        moot.wait(pause);
        (moot.members[YUL].running, moot.tamper) = (true, Box::new(lie));
        assert_eq!(page(&mut moot), (vec!["hello"], 0), "{pause} s");
    }
}

#[test]
fn a_page_is_asked_for_again_if_the_network_went_in_the_middle_of_it() {
    let (mut moot, _) = page_half_answered();
    let away = (0..8).map(|relay| moot.stop_relay(relay)).collect();
    moot.wait(2);
    (moot.relays, moot.tamper) = (away, Box::new(lie));
    assert_eq!(page(&mut moot), (vec!["hello"], 0));
}

#[test]
fn a_page_ends_for_a_reader_who_is_paused_again_and_again_beside_silent_relays() {
    let mut moot = Moot::on(8, true);
    withhold(&mut moot, |p| p.relay < 3 && is_of_history(p.cause));
    ask_for_page(&mut moot);
    for _ in 0..10 {
        (0..4).for_each(|_| moot.tick());
        moot.members[YUL].running = false;
        moot.wait(3);
        moot.members[YUL].running = true;
    }
    assert!(has_page(&moot));
    assert_eq!(page(&mut moot).1, 3);
}

/// While Yul sleeps, a rotation moves #general to a new address, and Ann says hello there.
fn moved_in_her_sleep(moot: &mut Moot) {
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.wait(1);
    moot.members[YUL].running = false;
    let before = moot.seal(ANN, "", 0).2.address_secret;
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(5);
    assert!(moot.seal(ANN, "", 0).2.address_secret != before);
    moot.post(ANN, "hello", moot.now().unix_ms);
    moot.wait(300);
    moot.members[YUL].lag = Duration::from_millis(40);
}

#[test]
fn a_page_asked_for_on_waking_covers_an_address_that_moved_meanwhile() {
    // She asks before she has noticed that her connections are dead, or on live ones that have told her nothing.
    for dead in [true, false] {
        let mut moot = Moot::on(8, true);
        moved_in_her_sleep(&mut moot);
        moot.members[YUL].running = true;
        ask_for_page(&mut moot);
        if dead {
            moot.tick();
            moot.wake(YUL);
        }
        assert_eq!(page(&mut moot), (vec!["hello"], 0), "dead: {dead}");
    }
}

#[test]
fn a_page_does_not_end_on_the_old_log_of_three_liars_who_were_first_to_connect() {
    let mut moot = Moot::on(8, true);
    let liars: Vec<_> = (0..3).map(|relay| moot.stop_relay(relay)).collect();
    moved_in_her_sleep(&mut moot);
    (0..YUL).for_each(|member| moot.members[member].running = false);
    let honest: Vec<_> = (3..8).map(|relay| moot.stop_relay(relay)).collect();
    moot.relays.splice(..3, liars);
    moot.wake(YUL);
    moot.wait(8);
    moot.relays.splice(3.., honest);
    ask_for_page(&mut moot);
    assert_eq!(page(&mut moot), (vec!["hello"], 0));
}

#[test]
fn liars_who_hang_up_together_do_not_have_a_page_begun_again() {
    let mut moot = Moot::on(8, true);
    moot.stop_relay(7);
    moot.wait(20);
    let dripping = Rc::new(RefCell::new(None));
    let note = dripping.clone();
    moot.tamper = Box::new(move |Passing { member, relay, cause, frame, .. }| {
        if member == YUL && relay == 0 && is_of_history(cause) {
            note.replace(Some(cause.clone()));
            return Vec::new();
        }
        vec![frame]
    });
    let (address, date) = (general_address(&mut moot), moot.unix_s());
    ask_for_page(&mut moot);
    for tick in 1..31 * 50 {
        moot.tick();
        if tick % 25 == 0 {
            let drop = junk(&mut moot, address, date).compact().clone();
            moot.inject(0, YUL, dripping.borrow().as_ref().unwrap().answer(drop));
        }
        if tick == 29 * 50 {
            assert!(!has_page(&moot));
            (0..3).for_each(|relay| moot.relays[relay] = moot.stop_relay(relay));
        }
    }
    assert!(has_page(&moot));
}

#[test]
fn a_page_waits_for_a_log_that_is_slow_to_come() {
    let mut moot = Moot::on(8, true);
    moved_in_her_sleep(&mut moot);
    for stranger in 100..140 {
        moot.ban(ANN, moot.key(stranger));
    }
    (moot.members[YUL].lag, moot.members[YUL].running) = (Duration::from_secs(1), true);
    ask_for_page(&mut moot);
    assert_eq!(page(&mut moot), (vec!["hello"], 0));
}

#[test]
fn a_page_is_not_called_whole_by_a_member_who_lacks_the_key_to_its_address() {
    let mut moot = Moot::on(8, true);
    moved_in_her_sleep(&mut moot);
    moot.members[OWNER].running = false;
    let control = moot.address.control.clone();
    let lies = withhold(&mut moot, move |p| {
        let payload = p.envelope().and_then(|envelope| control.open(&envelope.content).ok());
        p.member == YUL && matches!(payload, Some(Payload::Piece(_)))
    });
    moot.wake(YUL);
    ask_for_page(&mut moot);
    moot.wait(30);
    lies.assert_told();
    assert!(moot.members[YUL].events.iter().any(|event| {
        matches!(event, Event::Finished { result: Ok(Outcome::History { locked: 1.., .. }), .. })
    }));
}

#[test]
fn a_liar_who_hides_the_log_and_keeps_hanging_up_cannot_keep_a_page_from_ending() {
    let mut moot = Moot::on(8, true);
    (4..8).for_each(|relay| _ = moot.stop_relay(relay));
    moot.wait(20);
    let lies = withhold(&mut moot, |p| {
        let of_control = priority(p.cause).is_some_and(|priority| priority <= Priority::Control);
        p.member == YUL && p.relay == 0 && of_control && !p.live
    });
    moot.relays[0] = moot.stop_relay(0);
    moot.wait(2);
    ask_for_page(&mut moot);
    for _ in 0..15 {
        moot.wait(2);
        moot.relays[0] = moot.stop_relay(0);
    }
    lies.assert_told();
    assert!(has_page(&moot));
}

#[test]
fn a_gap_that_nobody_can_fill_does_not_keep_a_page_from_ending() {
    for down in [0, 3, 4, 7] {
        let mut moot = Moot::on(8, true);
        let targets = vec![moot.key(9)];
        let kick = Action::Kick { scope: Scope::Community, targets, left: false, reason: None };
        moot.forge(MEG, Draft { parents: vec![EventId([7; 32])], ..moot.draft(MEG, kick) });
        moot.wait(60);
        (0..down).for_each(|relay| _ = moot.stop_relay(relay));
        moot.wait(20);
        ask_for_page(&mut moot);
        moot.wait(6);
        assert!(has_page(&moot), "{down} down");
        // Without a quorum she cannot rule out that a rotation is hiding in it.
        assert_eq!(page(&mut moot).1, if down < 4 { down } else { 8 });
    }
}
