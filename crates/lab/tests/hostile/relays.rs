//! What lying relays have tried on a client's listening, searching and copying, and what bad luck has done to them.
//! A relay sees every address, so it can also publish there on the honest relays.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use base64_simd::STANDARD;
use folkmoot_client::{Command, Event, Outcome, Progress, Refusal, StaffCommand};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Envelope, KIND, Place, Received, Tag};
use serde_json::Value;

use crate::moot::*;

// What the client's numbers for its searches leave when divided by 16.
const OF_CHAT: u64 = 4;
const OF_HISTORY: u64 = 8;
const OF_COPIES: u64 = 12;

fn is(passing: &Passing<'_>, verb: &str, purpose: u64) -> bool {
    passing.frame[2..].starts_with(verb)
        && subscription(&passing.frame).parse::<u64>().unwrap() % 16 == purpose
}

pub fn is_of_history(frame: &str) -> bool {
    subscription(frame).parse::<u64>().is_ok_and(|number| number % 16 == OF_HISTORY)
}

pub fn subscription(frame: &str) -> &str {
    frame.split('"').nth(3).unwrap()
}

fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
    moot.wait(1);
}

fn general_address(moot: &mut Moot) -> Tag {
    Tag::channel(&moot.seal(XAN, "", 0).2, moot.general())
}

fn junk(moot: &mut Moot, address: Tag, date: u64) -> Envelope {
    let content: [u8; 64] = crypto::random(&mut moot.rng);
    Envelope::new(&moot.secret_key(9), KIND, date, &[address], &content)
}

/// Publishes events that relays take and list, and that no client can parse.
fn publish_unreadable(moot: &mut Moot, count: usize) {
    let address = general_address(moot);
    for _ in 0..count {
        let envelope = junk(moot, address, moot.unix_s());
        let frame = envelope.frame.replace(r#"["y","#, r#"["x","",""],["y","#).into();
        moot.publish(XAN, |_, _| Envelope { frame, ..envelope });
    }
}

fn primary(moot: &Moot, member: usize) -> usize {
    moot.members[member].client.status().relays.iter().position(|relay| relay.primary).unwrap()
}

/// Has Yul's primary withhold everything live, with its fellow `liars`, once junk has been announced to her by the `framed`
/// honest relays.
fn frame_the_honest(framed: usize, liars: usize) -> Moot {
    let mut moot = Moot::on(framed + liars, true);
    let primary = primary(&moot, YUL);
    let relays = framed + liars;
    moot.tamper = Box::new(move |passing| {
        let lies = (passing.relay + relays - primary) % relays < liars && passing.member == YUL;
        let live =
            passing.cause.starts_with(r#"["EVENT""#) && !passing.frame.starts_with(r#"["OK""#);
        if lies && live { Vec::new() } else { vec![passing.frame] }
    });
    publish_unreadable(&mut moot, 100);
    moot.wait(1);
    moot
}

#[test]
fn a_liar_who_discredits_the_honest_relays_cannot_hide_or_delay_a_message() {
    let mut moot = frame_the_honest(5, 3);
    say(&mut moot, XAN, "hello");
    assert_eq!(moot.shown(YUL), ["hello"]);
}

#[test]
fn what_a_discredited_minority_announces_is_fetched_in_the_end() {
    let mut moot = frame_the_honest(1, 2);
    say(&mut moot, XAN, "hello");
    moot.wait(6);
    assert_eq!(moot.shown(YUL), ["hello"]);
}

#[test]
fn a_liar_who_discredits_the_honest_relays_cannot_keep_a_sender_on_an_old_key() {
    for (framed, liars) in [(7, 1), (1, 2)] {
        let mut moot = frame_the_honest(framed, liars);
        say(&mut moot, YUL, "before");
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        (0..10).for_each(|_| say(&mut moot, YUL, "meanwhile"));
        let last = moot.members[YUL].events.iter().rev().find_map(|event| match event {
            Event::Outbox { progress: Progress::Sending { epoch }, .. } => Some(*epoch),
            _ => None,
        });
        assert_eq!(last, Some(moot.epoch()), "{liars} liars");
    }
}

/// Pages back through #general as Yul, and gives the number of pages.
fn page_back(moot: &mut Moot, count: usize) -> usize {
    let mut until = None;
    for page in 1..20 {
        let (from, began) = (moot.members[YUL].events.len(), moot.unix_s());
        moot.command(YUL, Command::History { channel: moot.general(), until, count });
        until = loop {
            assert!(moot.unix_s() < began + 90, "the page never ended");
            moot.tick();
            let finished = moot.members[YUL].events[from..].iter().find_map(|event| match event {
                Event::Finished { result: Ok(Outcome::History { next, .. }), .. } => Some(*next),
                _ => None,
            });
            if let Some(next) = finished {
                break next;
            }
        };
        if until.is_none() {
            return page;
        }
    }
    panic!("the channel never began")
}

/// A community in which Yul does not follow #general, where Xan has said so many things.
fn with_history(relays: usize, messages: Range<usize>) -> Moot {
    let mut moot = Moot::on(relays, false);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.tick();
    messages.for_each(|n| say(&mut moot, XAN, &n.to_string()));
    moot
}

#[test]
fn a_page_of_unreadable_events_does_not_wall_off_history() {
    let mut moot = with_history(3, 0..1);
    publish_unreadable(&mut moot, 20);
    page_back(&mut moot, 10);
    assert_eq!(moot.shown(YUL), ["0"]);
}

/// Has relay 0 fill Yul's every page of history with nonsense, but for those that `spared` picks.
fn fill_pages(moot: &mut Moot, spared: fn(&Value) -> bool) {
    moot.members[YUL].lag = Duration::from_millis(100);
    moot.tamper = Box::new(move |passing| {
        if passing.relay == 0 && is(&passing, "EVENT", OF_HISTORY) {
            return Vec::new();
        } else if passing.relay != 0 || !is(&passing, "EOSE", OF_HISTORY) {
            return vec![passing.frame];
        }
        let filter = &serde_json::from_str::<Value>(passing.cause).unwrap()[2];
        let count = if spared(filter) { 0 } else { filter["limit"].as_u64().unwrap() as usize };
        let (name, date) = (subscription(&passing.frame), filter["until"].as_u64());
        let event = format!(r#"["EVENT","{name}",{{"created_at":{}}}]"#, date.unwrap_or(u64::MAX));
        [vec![event; count], vec![passing.frame]].concat()
    });
}

#[test]
fn one_liar_cannot_make_a_short_channel_endless() {
    let mut moot = with_history(3, 0..3);
    fill_pages(&mut moot, |filter| filter["since"].is_u64());
    assert!(page_back(&mut moot, 10) <= 5);
    assert!(["0", "1", "2"].iter().all(|text| moot.shown(YUL).contains(text)));
}

#[test]
fn history_that_one_relay_alone_holds_is_paged_to_its_start() {
    let mut moot = with_history(3, 0..12);
    moot.relays[1..].iter_mut().flatten().for_each(|relay| relay.wipe());
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    page_back(&mut moot, 3);
    assert_eq!(moot.shown(YUL).len(), 12);
}

#[test]
fn a_liar_cannot_keep_a_page_going_while_other_relays_are_down() {
    let mut moot = with_history(3, 0..1);
    moot.stop_relay(2);
    fill_pages(&mut moot, |_| false);
    page_back(&mut moot, 100_000);
    assert_eq!(moot.shown(YUL), ["0"]);
}

#[test]
fn a_relay_cannot_pass_off_the_banned_as_history_that_nobody_asked_for() {
    let mut moot = Moot::new();
    let (content, sealed, address) = moot.seal(XAN, "spam", moot.now().unix_ms);
    moot.ban(OWNER, moot.key(XAN));
    let tags = [Tag::channel(&address, content.channel)];
    let envelope = Envelope::new(&moot.secret_key(XAN), KIND, moot.unix_s(), &tags, &sealed);
    for name in [OF_HISTORY, OF_HISTORY + 1] {
        moot.inject(0, YUL, format!(r#"["EVENT","{name}",{}]"#, envelope.json()));
    }
    moot.wait(1);
    assert!(!moot.members[YUL].events.iter().any(|event| matches!(event, Event::Message(_))));
}

#[test]
fn a_backlog_at_an_earlier_address_survives_a_lost_connection() {
    let mut moot = Moot::new();
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.tick();
    let since_ms = Some(moot.now().unix_ms);
    say(&mut moot, XAN, "old address");
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(60);
    moot.members[YUL].lag = Duration::from_millis(100);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
    moot.tick();
    moot.wake(YUL);
    moot.wait(10);
    assert_eq!(moot.shown(YUL), ["old address"]);
}

#[test]
fn a_relay_that_returns_is_asked_at_the_addresses_of_its_absence() {
    let mut moot = Moot::new();
    moot.members[YUL].running = false;
    say(&mut moot, XAN, "old address");
    let holder = moot.stop_relay(0);
    moot.tamper = Box::new(|passing| {
        let withheld = passing.relay != 0 && is(&passing, "EVENT", OF_CHAT);
        if withheld { Vec::new() } else { vec![passing.frame] }
    });
    moot.wake(YUL);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(60);
    moot.relays[0] = holder;
    moot.wait(10);
    assert_eq!(moot.shown(YUL), ["old address"]);
}

#[test]
fn mentions_are_asked_for_again_if_no_relay_answered() {
    let mut moot = Moot::new();
    moot.members[YUL].running = false;
    let mut body = Body::text("Yul?");
    if let Body::Post { mentions, .. } = &mut body {
        mentions.push(moot.key(YUL));
    }
    moot.command(XAN, Command::Send { channel: moot.general(), body });
    moot.wait(60);
    moot.tamper = Box::new(|passing| {
        if is(&passing, "EVENT", OF_CHAT) {
            return vec![format!(r#"["CLOSED","{}","error: busy"]"#, subscription(&passing.frame))];
        }
        vec![passing.frame]
    });
    moot.restart(YUL);
    moot.wait(5);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wait(20);
    assert_eq!(moot.shown(YUL), ["Yul?"]);
}

#[test]
fn the_only_relay_to_tell_the_time_cannot_backdate_a_senders_messages() {
    let mut moot = Moot::on(8, false);
    moot.boast = Box::new(|relay, info| {
        info.unix_ms = info.unix_ms.filter(|_| relay == 0).map(|ms| ms - 3_600_000)
    });
    moot.restart(XAN);
    moot.wait(2);
    say(&mut moot, XAN, "hello");
    moot.wait(2);
    assert_eq!(moot.shown(YUL), ["hello"]);
}

/// Empties relay 2, and has the owner refill it from the others.
fn refill(moot: &mut Moot) -> Vec<String> {
    moot.relays[2].as_mut().unwrap().wipe();
    moot.command(OWNER, Command::Refill(vec!["ws://2".into()]));
    moot.wait(10);
    moot.relays[2].as_ref().unwrap().events().map(String::from).collect()
}

/// Empties relay 2 after 4,000 posts. Its acknowledgements then go into the result, and not to the owner.
fn long_history_and_a_slow_relay(moot: &mut Moot) -> Rc<RefCell<VecDeque<String>>> {
    (ANN..=YUL).for_each(|member| moot.members[member].running = member == ANN);
    for number in 0..4_000 {
        moot.post(XAN, "hello", moot.now().unix_ms);
        if number % 100 == 0 {
            moot.wait(1);
        }
    }
    moot.relays[2].as_mut().unwrap().wipe();
    let held = Rc::new(RefCell::new(VecDeque::new()));
    let holding = held.clone();
    moot.tamper = Box::new(move |p| {
        if (p.relay, p.member) != (2, OWNER) || !p.frame.starts_with(r#"["OK""#) {
            return vec![p.frame];
        }
        holding.borrow_mut().push_back(p.frame);
        Vec::new()
    });
    held
}

fn posts_on(moot: &Moot, relay: usize, address: &str) -> usize {
    moot.relays[relay].as_ref().unwrap().events().filter(|event| event.contains(address)).count()
}

fn refill_result(moot: &Moot, from: usize) -> Option<Result<Outcome, Refusal>> {
    moot.members[OWNER].events[from..].iter().find_map(|event| match event {
        Event::Finished { result, .. } => Some(result.clone()),
        _ => None,
    })
}

#[test]
fn a_refill_of_a_relay_that_takes_ten_events_a_second_ends_only_when_it_has_them_all() {
    let mut moot = Moot::on(4, false);
    let held = long_history_and_a_slow_relay(&mut moot);
    // Most of the sources have no chat, and so finish at once.
    let author = moot.key(XAN);
    for relay in [1, 3] {
        moot.relays[relay].as_mut().unwrap().delete_by(author);
    }
    let address = general_address(&mut moot).to_string();
    let (from, deadline) = (moot.members[OWNER].events.len(), moot.unix_s() + 1_500);
    moot.command(OWNER, Command::Refill(vec!["ws://2".into()]));
    while refill_result(&moot, from).is_none() && moot.unix_s() < deadline {
        (0..5).for_each(|_| moot.tick());
        let next = held.borrow_mut().pop_front();
        next.into_iter().for_each(|frame| moot.inject(2, OWNER, frame));
    }
    assert!(matches!(refill_result(&moot, from), Some(Ok(_))));
    assert_eq!(posts_on(&moot, 2, &address), 4_000);
}

#[test]
fn a_refill_that_a_relay_never_takes_is_not_reported_as_done() {
    let mut moot = Moot::new();
    long_history_and_a_slow_relay(&mut moot);
    let from = moot.members[OWNER].events.len();
    moot.command(OWNER, Command::Refill(vec!["ws://2".into()]));
    moot.wait(4_000);
    assert!(matches!(refill_result(&moot, from), Some(Err(Refusal::RefillUnfinished))));
}

#[test]
fn a_refill_whose_chat_a_relay_refuses_is_not_reported_as_done() {
    let mut moot = Moot::new();
    say(&mut moot, XAN, "hello");
    let (from, address) =
        (moot.members[OWNER].events.len(), general_address(&mut moot).to_string());
    moot.tamper = Box::new(move |p| match p.relay == 2 && p.cause.contains(&address) {
        true => vec![p.frame.replace(r#"true,"""#, r#"false,"invalid: too old""#)],
        false => vec![p.frame],
    });
    refill(&mut moot);
    assert!(matches!(refill_result(&moot, from), Some(Err(Refusal::RefillUnfinished))));
}

#[test]
fn a_refill_whose_only_full_source_goes_down_is_not_reported_as_done() {
    let mut moot = Moot::on(5, false);
    let held = long_history_and_a_slow_relay(&mut moot);
    let (from, author) = (moot.members[OWNER].events.len(), moot.key(XAN));
    for relay in [1, 3, 4] {
        moot.relays[relay].as_mut().unwrap().delete_by(author);
    }
    moot.command(OWNER, Command::Refill(vec!["ws://2".into()]));
    moot.wait(3);
    moot.stop_relay(0);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    held.take().into_iter().for_each(|frame| moot.inject(2, OWNER, frame));
    moot.wait(30);
    assert!(matches!(refill_result(&moot, from), Some(Err(Refusal::RefillUnfinished))));
}

#[test]
fn one_of_several_relays_cannot_hold_up_or_fail_their_refill() {
    let mut moot = Moot::on(5, false);
    long_history_and_a_slow_relay(&mut moot);
    moot.relays[3].as_mut().unwrap().wipe();
    let from = moot.members[OWNER].events.len();
    moot.command(OWNER, Command::Refill((1..4).map(|relay| format!("ws://{relay}")).collect()));
    moot.wait(150);
    assert!(matches!(refill_result(&moot, from), Some(Ok(_))));
    let address = general_address(&mut moot).to_string();
    assert_eq!(posts_on(&moot, 3, &address), 4_000);
}

#[test]
fn a_short_refill_of_a_relay_that_goes_down_ends_in_an_error() {
    let mut moot = Moot::new();
    let from = moot.members[OWNER].events.len();
    moot.tamper = Box::new(|p| match p.relay == 2 && p.frame.starts_with(r#"["OK""#) {
        true => Vec::new(),
        false => vec![p.frame],
    });
    refill(&mut moot);
    moot.stop_relay(2);
    moot.wait(3_700);
    assert!(matches!(refill_result(&moot, from), Some(Err(Refusal::RefillUnfinished))));
}

#[test]
fn a_refill_for_which_no_source_answers_is_not_reported_as_done() {
    let mut moot = Moot::new();
    let from = moot.members[OWNER].events.len();
    let archive = moot.address.control.address(Place::Archive).to_string();
    moot.tamper = Box::new(move |p| {
        let is_listing = p.cause.starts_with(r#"["REQ""#) && p.cause.contains(&archive);
        if is_listing { Vec::new() } else { vec![p.frame] }
    });
    refill(&mut moot);
    moot.wait(20);
    assert!(matches!(refill_result(&moot, from), Some(Err(Refusal::RefillUnfinished))));
}

#[test]
fn a_steward_takes_up_again_a_refill_that_was_cut_short() {
    let mut moot = Moot::new();
    let held = long_history_and_a_slow_relay(&mut moot);
    let address = general_address(&mut moot).to_string();
    // The relay takes the log, so that it passes an audit, and then stalls.
    while posts_on(&moot, 2, &address) < 100 {
        moot.tick();
        held.take().into_iter().for_each(|frame| moot.inject(2, OWNER, frame));
    }
    moot.wait(100);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wait(200);
    assert_eq!(posts_on(&moot, 2, &address), 4_000);
}

#[test]
fn a_copy_with_a_bad_signature_does_not_keep_the_good_one_from_a_refill() {
    let mut moot = Moot::new();
    say(&mut moot, XAN, "hello");
    let address = general_address(&mut moot);
    moot.tamper = Box::new(|Passing { relay, mut frame, .. }| {
        if let Some(sig) = frame.find(r#""sig":""#).filter(|_| relay == 0) {
            frame.replace_range(sig + 7..sig + 15, "00000000");
        }
        vec![frame]
    });
    assert!(
        refill(&mut moot).iter().any(|json| Received::parse(json).unwrap().addresses == [address])
    );
}

#[test]
fn a_liar_cannot_pour_more_into_a_refill_than_it_was_asked_for() {
    let mut moot = Moot::new();
    let address = general_address(&mut moot);
    let flood: Vec<_> = (0..3_000).map(|_| junk(&mut moot, address, 1_800_000_000)).collect();
    moot.tamper = Box::new(move |passing| {
        let name = subscription(&passing.frame);
        let copies = is(&passing, "EOSE", OF_COPIES);
        let flood = flood
            .iter()
            .filter(|_| copies && passing.relay == 0 && !passing.cause.contains("until"));
        let mut frames: Vec<_> =
            flood.map(|junk| format!(r#"["EVENT","{name}",{}]"#, junk.json())).collect();
        frames.push(passing.frame);
        frames
    });
    let stored = refill(&mut moot).len();
    assert!(stored < 600, "{stored} events");
}

#[test]
fn a_steward_does_not_put_its_own_key_on_what_others_published() {
    let mut moot = Moot::new();
    let genesis = moot.fold(XAN).genesis().unwrap().clone();
    moot.publish(XAN, |publisher, rng| publisher.control(&genesis, 0, rng));
    moot.wait(200);
    let xan = moot.key(XAN).to_string();
    moot.tamper = Box::new(move |passing| match passing.cause.contains(&xan) {
        true => vec![passing.frame.replace(r#"true,"""#, r#"false,"invalid: too old""#)],
        false => vec![passing.frame],
    });
    let stored = refill(&mut moot);
    let stored: Vec<_> = stored.iter().map(|json| Received::parse(json).unwrap()).collect();
    let replay = stored.iter().find(|event| event.pubkey == moot.key(XAN)).unwrap();
    let mut copies = stored.iter().filter(|event| event.content == replay.content);
    assert_eq!(copies.clone().count(), 2);
    assert!(copies.all(|copy| copy.pubkey != moot.key(OWNER)));
}

fn have(name: &str, ids: Range<u32>, date: u64) -> String {
    let bytes: Vec<u8> = ids.flat_map(|id| [id.to_le_bytes(); 3].concat()).collect();
    format!(r#"["HAVE","{name}","{}",{date}]"#, STANDARD.encode_to_string(bytes))
}

#[test]
fn announcing_what_only_an_absent_relay_has_takes_no_more_memory_each_time() {
    let mut moot = Moot::on(3, true);
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    let announce = |moot: &mut Moot, relay| {
        moot.inject(relay, YUL, have("5", 0..400, moot.unix_s()));
        moot.tick();
    };
    moot.inject(0, YUL, have("5", 0..400, moot.unix_s()));
    moot.stop_relay(0);
    moot.wait(1);
    announce(&mut moot, 1);
    let held = allocation_counter::measure(|| (0..1_000).for_each(|_| announce(&mut moot, 1)));
    assert!(held.bytes_current < 200_000, "{} bytes", held.bytes_current);
}

#[test]
fn stalling_and_then_refusing_fetches_takes_no_more_memory_each_time() {
    let mut moot = Moot::on(3, true);
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    let stalled = Rc::new(RefCell::new(Vec::new()));
    let fetches = stalled.clone();
    moot.tamper = Box::new(move |passing| {
        if passing.cause.contains("short_ids") {
            fetches.borrow_mut().push(subscription(passing.cause).to_owned());
            return Vec::new();
        }
        vec![passing.frame]
    });
    moot.inject(0, YUL, have("5", 0..5_000, moot.unix_s()));
    let stall = |moot: &mut Moot| {
        moot.wait(1);
        for name in stalled.take() {
            moot.inject(0, YUL, format!(r#"["CLOSED","{name}","error: no"]"#));
        }
    };
    (0..10).for_each(|_| stall(&mut moot));
    let held = allocation_counter::measure(|| (0..600).for_each(|_| stall(&mut moot)));
    assert!(held.bytes_current < 200_000, "{} bytes", held.bytes_current);
}

#[test]
fn a_liar_that_announces_first_and_stalls_does_not_hold_a_message_up() {
    let mut moot = Moot::on(3, true);
    let primary = primary(&moot, YUL);
    let (staller, honest) = ((primary + 1) % 3, (primary + 2) % 3);
    let late = Rc::new(RefCell::new(Vec::new()));
    let announcements = late.clone();
    moot.tamper = Box::new(move |passing| match passing.relay {
        _ if passing.member != YUL => vec![passing.frame],
        relay if relay == honest && passing.frame.starts_with(r#"["HAVE""#) => {
            announcements.borrow_mut().push(passing.frame);
            Vec::new()
        }
        relay if relay == primary || (relay == staller && passing.cause.contains("short_ids")) => {
            Vec::new()
        }
        _ => vec![passing.frame],
    });
    say(&mut moot, XAN, "hello");
    late.take().into_iter().for_each(|frame| moot.inject(honest, YUL, frame));
    (0..5).for_each(|_| moot.tick());
    assert_eq!(moot.shown(YUL), ["hello"]);
}
