//! What lying relays have tried on a client's listening, searching and copying, and what bad luck has done to them.
//! A relay sees every address, so it can also publish there on the honest relays.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, Progress, Refusal, StaffCommand};
use folkmoot_feeds::{Cursor, DateCursor, Reply, ShortId};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Envelope, KIND, Place, Received, Tag};
use serde_json::Value;

use crate::moot::*;
use crate::traffic::messages_at;
use crate::traffic::*;

fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
    moot.wait(1);
}

/// Publishes events that relays take and list, and that no client can parse.
fn publish_unreadable(moot: &mut Moot, count: usize) {
    let address = general_address(moot);
    for _ in 0..count {
        let envelope = junk(moot, address, moot.unix_s());
        let frame = envelope.frame.replace(r#"["y","#, r#"["x","",""],["y","#);
        (0..moot.relays.len()).for_each(|relay| moot.publish_to(relay, &frame));
    }
}

/// Has Yul's primary withhold everything live, with its fellow `liars`, once junk has been announced to her by the `framed`
/// honest relays. There is some in the chat, and more among the rotations than she will take from one relay.
fn frame_the_honest(framed: usize, liars: usize) -> Moot {
    let mut moot = Moot::on(framed + liars, true);
    let primary = primary(&moot);
    let relays = framed + liars;
    let lies = withhold(&mut moot, move |p| {
        let is_liar = (p.relay + relays - primary) % relays < liars && p.member == YUL;
        is_liar && p.live && p.frame.offers_events()
    });
    publish_unreadable(&mut moot, 100);
    let (chat, rotations) =
        (general_address(&mut moot), moot.address.control.address(Place::Rotations));
    for number in 0..100 {
        for address in [chat, rotations] {
            let (key, date) = (moot.secret_key(9), moot.unix_s());
            moot.publish(XAN, |_, _| Envelope::new(&key, KIND, date, &[address], &[number; 3_000]));
        }
    }
    moot.wait(1);
    lies.assert_told();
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
fn with_history(feeds: bool, messages: Range<usize>) -> Moot {
    let mut moot = Moot::on(3, feeds);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.tick();
    messages.for_each(|n| say(&mut moot, XAN, &n.to_string()));
    moot
}

#[test]
fn a_page_of_unreadable_events_does_not_wall_off_history() {
    let mut moot = with_history(false, 0..1);
    publish_unreadable(&mut moot, 20);
    page_back(&mut moot, 10);
    assert_eq!(moot.shown(YUL), ["0"]);
}

/// Has relay 0 fill Yul's every page of history with nonsense, but for those that `spared` picks.
fn fill_pages(moot: &mut Moot, spared: fn(&Value) -> bool) -> Lies {
    moot.members[YUL].lag = Duration::from_millis(100);
    let (address, lies) = (general_address(moot), Lies::default());
    let told = lies.clone();
    moot.tamper = Box::new(move |passing| {
        if passing.relay != 0 || !lists(passing.cause, address) {
            return vec![passing.frame];
        } else if !told.tell_if(passing.frame.is_end()) {
            return Vec::new();
        }
        let filter = &serde_json::from_str::<Value>(passing.cause.text()).unwrap()[2];
        let count = if spared(filter) { 0 } else { filter["limit"].as_u64().unwrap() as usize };
        let (name, date) = (passing.frame.number().unwrap(), filter["until"].as_u64());
        let event = format!(r#"["EVENT","{name}",{{"created_at":{}}}]"#, date.unwrap_or(u64::MAX));
        [vec![event.into(); count], vec![passing.frame]].concat()
    });
    lies
}

/// The same for a relay with feeds: it lists invented ids, and says each time that there are more.
fn fill_pages_with_ids(moot: &mut Moot) -> Lies {
    moot.members[YUL].lag = Duration::from_millis(100);
    let (lies, mut invented) = (Lies::default(), 0);
    let told = lies.clone();
    let mut created_at = moot.unix_s();
    moot.tamper = Box::new(move |passing| {
        if passing.relay != 0 || !is_of_history(passing.cause) {
            return vec![passing.frame];
        } else if !told.tell_if(passing.frame.is_end()) {
            return Vec::new();
        }
        (invented, created_at) = (invented + 10, created_at - 1);
        let (number, ids) =
            (passing.frame.number().unwrap(), invented_ids(invented - 10..invented));
        let rest = Some(Cursor::Date(DateCursor { created_at, id: ids[0] }));
        vec![Reply::Ids { number, ids }.into(), Reply::End { request: number, rest }.into()]
    });
    lies
}

#[test]
fn one_liar_cannot_make_a_short_channel_endless() {
    for feeds in BOTH_KINDS {
        let mut moot = with_history(feeds, 0..3);
        let lies = match feeds {
            true => fill_pages_with_ids(&mut moot),
            false => fill_pages(&mut moot, |filter| filter["since"].is_u64()),
        };
        assert!(page_back(&mut moot, 10) <= 5);
        assert!(["0", "1", "2"].iter().all(|text| moot.shown(YUL).contains(text)));
        lies.assert_told();
    }
}

#[test]
fn history_that_one_relay_alone_holds_is_paged_to_its_start() {
    for feeds in BOTH_KINDS {
        let mut moot = with_history(feeds, 0..12);
        moot.relays[1..].iter_mut().flatten().for_each(|relay| relay.wipe());
        (OWNER..YUL).for_each(|member| moot.members[member].running = false);
        let pages = page_back(&mut moot, 3);
        let shown = moot.shown(YUL);
        assert_eq!(BTreeSet::from_iter(&shown).len(), 12, "feeds: {feeds}");
        assert_eq!(shown.len(), 12, "feeds: {feeds}: {shown:?}");
        assert!(pages <= 6, "{pages} pages");
    }
}

#[test]
fn a_liar_cannot_keep_a_page_going_while_other_relays_are_down() {
    for feeds in BOTH_KINDS {
        let mut moot = with_history(feeds, 0..1);
        moot.stop_relay(2);
        let lies =
            if feeds { fill_pages_with_ids(&mut moot) } else { fill_pages(&mut moot, |_| false) };
        page_back(&mut moot, 100_000);
        assert_eq!(moot.shown(YUL), ["0"]);
        lies.assert_told();
    }
}

#[test]
fn a_relay_cannot_pass_off_the_banned_as_history_that_nobody_asked_for() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let (content, sealed, address) = moot.seal(XAN, "spam", moot.now().unix_ms);
        moot.ban(OWNER, moot.key(XAN));
        page_back(&mut moot, 10);
        let tags = [Tag::channel(&address.address_secret, content.channel)];
        let envelope = Envelope::new(&moot.secret_key(XAN), KIND, moot.unix_s(), &tags, &sealed);
        // It tries the page that has ended, every other number so far, and those that come next.
        let newest = moot.requests(0, YUL).filter_map(Asked::number).max().unwrap();
        for number in 0..newest + 16 {
            let said: Said = match feeds {
                true => Reply::Event { number, envelope: envelope.compact().clone() }.into(),
                false => format!(r#"["EVENT","{number}",{}]"#, envelope.json()).into(),
            };
            if Some(number) != feed_at(&moot, 0, tags[0]) {
                moot.inject(0, YUL, said);
            }
        }
        moot.wait(1);
        assert!(!moot.members[YUL].events.iter().any(|event| matches!(event, Event::Message(_))));
    }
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
    let address = general_address(&mut moot);
    let lies = withhold(&mut moot, move |p| {
        p.relay != 0 && p.member == YUL && p.cause.reads(address) && p.frame.offers_events()
    });
    moot.wake(YUL);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(60);
    lies.assert_told();
    assert!(moot.shown(YUL).is_empty());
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
    let (address, lies) =
        (Tag::mentions(&moot.seal(XAN, "", 0).2.address_secret, moot.key(YUL)), Lies::default());
    let told = lies.clone();
    moot.tamper = Box::new(move |p| {
        let refused = told.tell_if(lists(p.cause, address) && p.frame.offers_events());
        vec![if refused { p.cause.refusal("error: busy") } else { p.frame }]
    });
    moot.restart(YUL);
    moot.wait(5);
    lies.assert_told();
    assert!(moot.shown(YUL).is_empty());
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
fn long_history_and_a_slow_relay(moot: &mut Moot) -> Rc<RefCell<VecDeque<Said>>> {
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
        if (p.relay, p.member) != (2, OWNER) || !p.frame.is_ok() {
            return vec![p.frame];
        }
        holding.borrow_mut().push_back(p.frame);
        Vec::new()
    });
    held
}

/// Turns an acceptance into a refusal for good.
fn too_old(frame: &Said) -> Said {
    frame.text().replace(r#"true,"""#, r#"false,"invalid: too old""#).into()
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
    assert_eq!(messages_at(&moot, 2, &address), 4_000);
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
    moot.tamper = Box::new(move |p| match p.relay == 2 && p.cause.text().contains(&address) {
        true => vec![too_old(&p.frame)],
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
    assert_eq!(messages_at(&moot, 3, &address), 4_000);
}

#[test]
fn a_short_refill_of_a_relay_that_goes_down_ends_in_an_error() {
    let mut moot = Moot::new();
    let from = moot.members[OWNER].events.len();
    withhold(&mut moot, |p| p.relay == 2 && p.frame.is_ok());
    refill(&mut moot);
    moot.stop_relay(2);
    moot.wait(3_700);
    assert!(matches!(refill_result(&moot, from), Some(Err(Refusal::RefillUnfinished))));
}

#[test]
fn a_refill_for_which_no_source_answers_is_not_reported_as_done() {
    let mut moot = Moot::new();
    let from = moot.members[OWNER].events.len();
    let archive = moot.address.control.address(Place::Archive);
    withhold(&mut moot, move |p| lists(p.cause, archive));
    refill(&mut moot);
    moot.wait(20);
    assert!(matches!(refill_result(&moot, from), Some(Err(Refusal::RefillUnfinished))));
}

#[test]
fn a_steward_takes_up_again_a_refill_that_was_cut_short() {
    let mut moot = Moot::new();
    let held = long_history_and_a_slow_relay(&mut moot);
    let address = general_address(&mut moot).to_string();
    // The relay takes the log, so that it passes a replication check, and then stalls.
    while messages_at(&moot, 2, &address) < 100 {
        moot.tick();
        held.take().into_iter().for_each(|frame| moot.inject(2, OWNER, frame));
    }
    moot.wait(100);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.wait(200);
    assert_eq!(messages_at(&moot, 2, &address), 4_000);
}

#[test]
fn a_copy_with_a_bad_signature_does_not_keep_the_good_one_from_a_refill() {
    let mut moot = Moot::new();
    say(&mut moot, XAN, "hello");
    let address = general_address(&mut moot);
    let lies = Lies::default();
    let told = lies.clone();
    moot.tamper = Box::new(move |Passing { relay, frame, .. }| {
        let mut frame = frame.text().to_owned();
        if let Some(sig) = frame.find(r#""sig":""#).filter(|_| told.tell_if(relay == 0)) {
            frame.replace_range(sig + 7..sig + 15, "00000000");
        }
        vec![frame.into()]
    });
    assert!(
        refill(&mut moot).iter().any(|json| Received::parse(json).unwrap().addresses == [address])
    );
    lies.assert_told();
}

#[test]
fn a_liar_cannot_pour_more_into_a_refill_than_it_was_asked_for() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let address = general_address(&mut moot);
        let flood: Vec<_> = (0..3_000).map(|_| junk(&mut moot, address, 1_800_000_000)).collect();
        let lies = Lies::default();
        let told = lies.clone();
        moot.tamper = Box::new(move |p| {
            let is_first_page = lists(p.cause, address) && !p.cause.text().contains("until");
            let pours = told.tell_if(p.relay == 0 && is_first_page && p.frame.is_end());
            let flood = flood.iter().filter(|_| pours);
            flood.map(|junk| p.cause.answer(junk.compact().clone())).chain([p.frame]).collect()
        });
        let stored = refill(&mut moot).len();
        lies.assert_told();
        assert!(stored < 600, "{stored} events, feeds: {feeds}");
    }
}

#[test]
fn a_steward_does_not_put_its_own_key_on_what_others_published() {
    let mut moot = Moot::new();
    // A refill leaves behind what was published by someone who was never staff.
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    let genesis = moot.fold(MEG).genesis().unwrap().clone();
    moot.publish(MEG, |publisher, rng| publisher.control(&genesis, 0, rng));
    moot.wait(200);
    let meg = moot.key(MEG).to_string();
    moot.tamper = Box::new(move |passing| match passing.cause.text().contains(&meg) {
        true => vec![too_old(&passing.frame)],
        false => vec![passing.frame],
    });
    let stored = refill(&mut moot);
    let stored: Vec<_> = stored.iter().map(|json| Received::parse(json).unwrap()).collect();
    let replay = stored.iter().find(|event| event.pubkey == moot.key(MEG)).unwrap();
    let mut copies = stored.iter().filter(|event| event.content == replay.content);
    assert_eq!(copies.clone().count(), 2);
    assert!(copies.all(|copy| copy.pubkey != moot.key(OWNER)));
}

fn invented_ids(numbers: Range<u32>) -> Vec<ShortId> {
    numbers.map(|number| ShortId([number.to_le_bytes(); 3].concat().try_into().unwrap())).collect()
}

#[test]
fn announcing_what_only_an_absent_relay_has_takes_no_more_memory_each_time() {
    let mut moot = Moot::on(3, true);
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    let address = general_address(&mut moot);
    let repeat = |moot: &mut Moot| {
        announce(moot, 1, address, invented_ids(0..400));
        moot.tick();
        moot.forget_requests();
    };
    announce(&mut moot, 0, address, invented_ids(0..400));
    moot.stop_relay(0);
    moot.wait(1);
    repeat(&mut moot);
    let held = allocation_counter::measure(|| (0..1_000).for_each(|_| repeat(&mut moot)));
    assert!(held.bytes_current < 200_000, "{} bytes", held.bytes_current);
}

#[test]
fn stalling_and_then_refusing_fetches_takes_no_more_memory_each_time() {
    let mut moot = Moot::on(3, true);
    (OWNER..YUL).for_each(|member| moot.members[member].running = false);
    let stalled = Rc::new(RefCell::new(Vec::new()));
    let fetches = stalled.clone();
    moot.tamper = Box::new(move |passing| {
        if passing.cause.is_fetch() {
            fetches.borrow_mut().push(passing.cause.refusal("error: no"));
            return Vec::new();
        }
        vec![passing.frame]
    });
    let (address, lies) = (general_address(&mut moot), Lies::default());
    announce(&mut moot, 0, address, invented_ids(0..5_000));
    let stall = |moot: &mut Moot| {
        moot.wait(1);
        for refusal in stalled.take() {
            lies.tell_if(true);
            moot.inject(0, YUL, refusal);
        }
    };
    (0..10).for_each(|_| stall(&mut moot));
    let held = allocation_counter::measure(|| (0..600).for_each(|_| stall(&mut moot)));
    lies.assert_told();
    assert!(held.bytes_current < 200_000, "{} bytes", held.bytes_current);
}

#[test]
fn a_liar_that_announces_first_and_stalls_does_not_hold_a_message_up() {
    let mut moot = Moot::on(3, true);
    let primary = primary(&moot);
    let (staller, honest) = ((primary + 1) % 3, (primary + 2) % 3);
    let late = Rc::new(RefCell::new(Vec::new()));
    let announcements = late.clone();
    moot.tamper = Box::new(move |passing| match passing.relay {
        _ if passing.member != YUL => vec![passing.frame],
        relay if relay == honest && passing.live => {
            announcements.borrow_mut().push(passing.frame);
            Vec::new()
        }
        relay if relay == primary || (relay == staller && passing.cause.is_fetch()) => Vec::new(),
        _ => vec![passing.frame],
    });
    say(&mut moot, XAN, "hello");
    assert!(moot.shown(YUL).is_empty() && moot.requests(staller, YUL).any(Asked::is_fetch));
    late.take().into_iter().for_each(|frame| moot.inject(honest, YUL, frame));
    (0..5).for_each(|_| moot.tick());
    assert_eq!(moot.shown(YUL), ["hello"]);
}

/// Or it could have each result of every search flagged as unchecked.
#[test]
fn junk_on_one_relay_does_not_keep_a_search_from_being_checked() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(8, feeds);
        let (channel, now) = (moot.general(), moot.unix_s());
        let address = Tag::amendments(&moot.seal(XAN, "", 0).2.address_secret, channel);
        let others = moot.relays.split_off(1);
        for age in 0..1_500 {
            let envelope = junk(&mut moot, address, now - age / 10);
            moot.publish(XAN, |_, _| envelope);
        }
        moot.relays.extend(others);
        moot.command(
            YUL,
            Command::FindAmendments { channels: vec![channel], since: 1, until: None },
        );
        moot.wait(10);
        let whole = moot.members[YUL].events.iter().find_map(|event| match event {
            Event::Finished { result: Ok(Outcome::Amendments { whole, .. }), .. } => whole.clone(),
            _ => None,
        });
        assert_eq!(whole.map(|whole| *whole.start()), Some(1), "with feeds: {feeds}");
    }
}
