//! A change of relays ends in good time while three of eight relays lie to the end.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use folkmoot_client::{Command, Event, Outcome, Owed, Refusal, StaffCommand};
use folkmoot_feeds::Reply;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Envelope, KIND, Place};
use moot_lab::simulate::{Relay, RelayPlot};

use crate::known_bug::known_bug;
use crate::moot::*;
use crate::moves::{Move, read_afresh, stop, urls};
use crate::throttle::Throttle;
use crate::traffic::*;

const GOING: Range<usize> = 0..3;
const NEW: Range<usize> = 8..11;
const POSTS: usize = 100;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Lie {
    Silent,
    NoAcks,
    /// It lists the chat and the archive, and never says that that was all.
    NoEnd,
    /// The same, and it adds something new to each such answer every 10 s.
    Drip,
    /// It lists ids that no relay serves.
    Phantoms,
}

const LIES: [Lie; 5] = [Lie::Silent, Lie::NoAcks, Lie::NoEnd, Lie::Drip, Lie::Phantoms];

/// How many seconds it takes to replace three relays, and what is then owed.
fn replace_three(feeds: bool, liars: Range<usize>, lie: Lie) -> (u64, Vec<Owed>) {
    let mut moot = Moot::on(NEW.start, feeds);
    stop(&mut moot, ANN..=YUL);
    for number in 0..POSTS {
        moot.post(XAN, &number.to_string(), moot.now().unix_ms);
        (0..10).for_each(|_| moot.tick());
    }
    let plot = RelayPlot { feeds, page: 500, tricks: Vec::new() };
    moot.relays.resize_with(NEW.end, || Some(Relay::new(&plot)));
    let (chat, archive) =
        (general_address(&mut moot), moot.address.control.address(Place::Archive));
    let unended = Rc::new(RefCell::new(Vec::new()));
    let open = unended.clone();
    moot.tamper = Box::new(move |p| {
        let listed = [chat, archive].into_iter().find(|&address| lists(p.cause, address));
        match (lie, listed.filter(|_| p.frame.is_end())) {
            _ if !liars.contains(&p.relay) => {}
            (Lie::Silent, _) => return Vec::new(),
            (Lie::NoAcks, _) if p.frame.is_ok() => return Vec::new(),
            (Lie::NoEnd | Lie::Drip, Some(address)) => {
                open.borrow_mut().push((p.relay, p.cause.clone(), address));
                return Vec::new();
            }
            (Lie::Phantoms, Some(_)) if feeds => {
                let (number, ids) =
                    (p.frame.number().unwrap(), vec![folkmoot_feeds::ShortId([7; 12])]);
                return vec![Reply::Ids { number, ids }.into(), p.frame];
            }
            _ => {}
        }
        vec![p.frame]
    });
    let write_key = moot.seal(XAN, "", 0).2.write_key;
    let began = moot.unix_s();
    let mut change = Move::new(&mut moot);
    change.meanwhile = Box::new(|moot| {
        if lie != Lie::Drip || !moot.now().unix_ms.is_multiple_of(10_000) {
            return;
        }
        for (relay, search, address) in unended.borrow().clone() {
            let content: [u8; 64] = crypto::random(&mut moot.rng);
            let (author, write_key) =
                (moot.secret_key(OWNER), (address == chat).then_some(&write_key));
            let junk = Envelope::under(write_key, &author, KIND, 1, &[address], &content);
            let said = match feeds {
                true => Reply::Ids {
                    number: search.number().unwrap(),
                    ids: vec![junk.id.short().into()],
                }
                .into(),
                false => search.answer(junk.compact().clone()),
            };
            moot.inject(relay, OWNER, said);
        }
    });
    change.list(0..NEW.end, 0..0);
    change.finish(Command::Fill(urls(NEW)));
    change.list(GOING.end..NEW.end, GOING);
    let Outcome::Owed(owed) = change.finish(Command::CopyFromFormerRelays) else { panic!() };
    drop(change);
    let seconds = moot.unix_s() - began;
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    (0..NEW.start).for_each(|relay| _ = moot.stop_relay(relay));
    let general = moot.general();
    assert_eq!(read_afresh(&mut moot, general).0.len(), POSTS);
    (seconds, owed)
}

/// The first step and the last may each wait a little for the liars.
#[test]
fn liars_that_stay_do_not_hold_up_a_move() {
    for (feeds, lie) in BOTH_KINDS.into_iter().flat_map(|feeds| LIES.map(|lie| (feeds, lie))) {
        let (seconds, owed) = replace_three(feeds, GOING.end..2 * GOING.end, lie);
        assert!(seconds <= 45 && owed.is_empty(), "{lie:?}, feeds: {feeds}: {seconds} s, {owed:?}");
    }
}

/// A relay that does not give all that it names cannot be told from an honest one that is slow, so it stays owed.
#[test]
fn a_move_away_from_liars_ends_and_says_that_only_they_are_owed() {
    for (feeds, lie) in BOTH_KINDS.into_iter().flat_map(|feeds| LIES.map(|lie| (feeds, lie))) {
        let liars = 0..GOING.end - 1;
        let (seconds, owed) = replace_three(feeds, liars.clone(), lie);
        let answers = lie == Lie::NoAcks || (lie == Lie::Phantoms && !feeds);
        let from_liars = Owed { scope: Scope::Community, from: urls(liars), lacks_keys: false };
        assert_eq!(
            owed,
            Vec::from_iter((!answers).then_some(from_liars)),
            "{lie:?}, feeds: {feeds}"
        );
        assert!(seconds <= 100, "{lie:?}, feeds: {feeds}: {seconds} s");
    }
}

#[test]
fn new_relays_are_not_called_filled_from_each_other() {
    let mut moot = Moot::on(GOING.end, true);
    let plot = RelayPlot { feeds: true, page: 500, tricks: Vec::new() };
    moot.relays.resize_with(NEW.start, || Some(Relay::new(&plot)));
    let chat = general_address(&mut moot);
    Move::new(&mut moot).list(0..NEW.start, 0..0);
    withhold(&mut moot, move |p| GOING.contains(&p.relay) && lists(p.cause, chat));
    moot.members[OWNER].events.clear();
    moot.command(OWNER, Command::Fill(urls(GOING.end..NEW.start)));
    moot.wait(120);
    let is_refused = |event: &Event| {
        matches!(event, Event::Finished { result: Err(Refusal::RefillUnfinished), .. })
    };
    assert!(moot.members[OWNER].events.iter().any(is_refused));
}

/// Stock relays that take so many events a second, with so many messages. As many empty ones are ready.
fn before_a_slow_move(relays: usize, posts: usize, events_per_second: u32) -> Moot {
    let mut moot = Moot::on(relays, false);
    for number in 0..posts {
        moot.post(XAN, &number.to_string(), moot.now().unix_ms);
        (0..10).for_each(|_| moot.tick());
        if number % 20 == 0 {
            moot.order(ANN, StaffCommand::Rotate(Scope::Community));
        }
    }
    let plot = RelayPlot { feeds: false, page: 500, tricks: Vec::new() };
    moot.relays.resize_with(2 * relays, || Some(Relay::new(&plot)));
    moot.throttle = Some(Throttle::new(events_per_second, 10));
    moot
}

/// How many seconds a message waits once three empty relays are listed beside three old ones, of which one is silent.
/// The other two are too few until a new one has been given the whole log.
fn wait_beside_a_silent_relay(is_filled: bool) -> Option<u64> {
    let mut moot = before_a_slow_move(GOING.end, POSTS, 2);
    stop(&mut moot, [ANN, MEG, XAN]);
    moot.tamper = Box::new(|p| if p.relay == 0 { Vec::new() } else { vec![p.frame] });
    Move::new(&mut moot).list(0..2 * GOING.end, 0..0);
    if is_filled {
        moot.command(OWNER, Command::Fill(urls(GOING.end..2 * GOING.end)));
    }
    moot.wait(3);
    moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("meanwhile") });
    (1..120).find(|_| {
        moot.wait(1);
        moot.members[YUL].client.outbox().is_empty()
    })
}

/// As in seed 7102 of the check under load.
#[test]
fn beside_a_silent_relay_sends_wait_for_the_log_to_be_copied_and_not_for_the_chat() {
    let seconds = wait_beside_a_silent_relay(true);
    assert!(matches!(seconds, Some(..=25)), "{seconds:?}");
}

#[test]
fn a_move_that_is_interrupted_beside_a_silent_relay_does_not_hold_sends() {
    assert!(wait_beside_a_silent_relay(false).is_some());
    let can_a_returner_send = |is_anyone_online: bool| {
        let mut moot = Moot::on(GOING.end, true);
        moot.members[YUL].lag = std::time::Duration::from_millis(100);
        stop(&mut moot, [ANN, MEG, XAN].into_iter().chain((!is_anyone_online).then_some(YUL)));
        moot.tamper = Box::new(|p| if p.relay == 0 { Vec::new() } else { vec![p.frame] });
        Move::new(&mut moot).list(0..2 * GOING.end, 0..0);
        stop(&mut moot, [OWNER]);
        moot.wait(15);
        moot.restart_with_records(XAN);
        moot.command(XAN, Command::Send { channel: moot.general(), body: Body::text("later") });
        moot.wait(60);
        moot.members[XAN].client.outbox().is_empty()
    };
    assert!(can_a_returner_send(true));
    known_bug("move-after-a-wipe", can_a_returner_send(false));
}

/// The first relay and the new ones save a ban while Yul is cut off. Then that one goes down, and those are wiped.
#[test]
fn new_relays_are_counted_on_only_for_the_first_connection() {
    for feeds in BOTH_KINDS {
        let (mut moot, new) = (Moot::on(GOING.end, feeds), GOING.end..2 * GOING.end);
        let plot = RelayPlot { feeds, page: 500, tricks: Vec::new() };
        moot.relays.resize_with(new.end, || Some(Relay::new(&plot)));
        stop(&mut moot, [ANN, MEG, XAN]);
        Move::new(&mut moot).list(0..new.end, 0..0);
        moot.wait(4);
        stop(&mut moot, [YUL]);
        moot.swallowing = vec![1, 2];
        moot.ban(OWNER, moot.key(XAN));
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        stop(&mut moot, [OWNER]);
        moot.swallowing.clear();
        moot.stop_relay(0);
        crate::witnesses::wipe(&mut moot, new);
        moot.wake(YUL);
        moot.wait(10);
        moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("secret") });
        moot.wait(60);
        assert_eq!(crate::witnesses::sealed_under(&moot, YUL), []);
    }
}

/// How many seconds it takes to replace so many stock relays, with a line of so many bytes a second.
fn seconds_to_move(relays: usize, line: u32, events_per_second: u32) -> u64 {
    let mut moot = before_a_slow_move(relays, 3 * POSTS, events_per_second);
    moot.members[OWNER].line = Some(line);
    let began = moot.unix_s();
    let mut change = Move::new(&mut moot);
    change.meanwhile = Box::new(|moot| {
        moot.drop_frames_of_closed_links(OWNER);
        if moot.now().unix_ms.is_multiple_of(10_000) {
            moot.command(
                YUL,
                Command::Send { channel: moot.general(), body: Body::text("meanwhile") },
            );
        }
    });
    change.list(0..2 * relays, 0..0);
    change.finish(Command::Fill(urls(relays..2 * relays)));
    change.list(relays..2 * relays, 0..relays);
    assert_eq!(change.finish(Command::CopyFromFormerRelays), Outcome::Owed(Vec::new()));
    drop(change);
    moot.unix_s() - began
}

/// Stock relays send every envelope whole, so each comparison takes the owner's line half a minute or more.
#[test]
fn the_owners_own_comparisons_do_not_keep_a_move_from_her_slow_line() {
    let seconds = seconds_to_move(5, 125_000, 2);
    assert!(seconds < 420, "{seconds} s");
}

/// What is left of `slow-line-drags-out-a-move` has made this fail after changes that had nothing to do with it.
#[test]
fn nor_from_a_line_that_is_half_as_fast() {
    let seconds = seconds_to_move(5, 62_500, 1);
    assert!(seconds < 840, "{seconds} s");
}

#[test]
fn a_move_between_sixteen_relays_on_that_line_need_not_be_given_again() {
    let seconds = seconds_to_move(8, 62_500, 2);
    assert!(seconds < 3_600, "{seconds} s");
}
