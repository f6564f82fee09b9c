//! What a stranger or a locked-out account can do with junk: cost a member 1 KB a second, and hide nothing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use folkmoot_client::{Command, Event, StaffCommand};
use folkmoot_feeds::{Priority, Request};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Envelope, KIND, Payload, Place, Received, Tag};

use crate::flooder::*;
use crate::moot::*;
use crate::traffic::*;

const MOST_EXTRA_A_SECOND: usize = 1_024;

/// What a reader may download once, by which it notices a flood.
const MOST_AT_FIRST: usize = 1_000_000;

/// All that Yul listens to, as any relay can see.
fn addresses_of_yul(moot: &Moot) -> Vec<Tag> {
    let feeds =
        moot.requests(0, YUL).filter(|asked| matches!(asked, Asked::Record(Request::Open { .. })));
    let addresses: BTreeSet<_> = feeds.flat_map(|feed| &feed.filter().unwrap().addresses).collect();
    addresses.into_iter().map(|address| Tag(address.0)).collect()
}

fn say(moot: &mut Moot, text: &str) {
    moot.command(ANN, Command::Send { channel: moot.general(), body: Body::text(text) });
}

/// Bans Xan, waits until his write key has closed, and gives it.
fn lock_xan_out(moot: &mut Moot) -> SecretKey {
    let write_key = moot.seal(XAN, "", 0).2.write_key;
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(17);
    moot.members[XAN].running = false;
    write_key
}

fn costs_little_and_hides_nothing(moot: &mut Moot, write_key: Option<SecretKey>) {
    let usual = calm(moot, 60, YUL);
    let flooder = Flooder::at(moot, addresses_of_yul(moot), write_key);
    let at_first = flooder.flood(moot, 15, YUL);
    assert!(at_first < MOST_AT_FIRST, "{at_first} bytes at first");
    let extra = flooder.flood(moot, 60, YUL).saturating_sub(usual) / 60;
    assert!(extra <= MOST_EXTRA_A_SECOND, "{extra} bytes a second");
    // Paused streams resume in lumps, which one minute may miss.
    let extra = flooder.flood(moot, 300, YUL).saturating_sub(5 * usual) / 300;
    assert!(extra <= MOST_EXTRA_A_SECOND, "{extra} bytes a second in the long run");

    say(moot, "during");
    let mentions = vec![moot.key(YUL)];
    let mention = Body::Post { text: "a mention".into(), reply_to: None, mentions };
    flooder.flood(moot, 1, YUL);
    assert_eq!(moot.shown(YUL), ["during"]);
    moot.command(OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community)));
    flooder.flood(moot, 3, YUL);
    assert!(moot.members[YUL].client.view().keyring().secret(moot.epoch()).is_some());
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.command(ANN, Command::Send { channel: moot.general(), body: mention });
    flooder.flood(moot, 1, YUL);
    assert_eq!(moot.shown(YUL), ["during", "a mention"]);
    assert_eq!(moot.members[YUL].client.status().flood, None);
}

#[test]
fn a_stranger_floods_every_address_that_a_member_reads() {
    costs_little_and_hides_nothing(&mut Moot::on(8, true), None);
}

#[test]
fn a_banned_account_floods_them_under_its_write_key() {
    let mut moot = Moot::on(8, true);
    let write_key = lock_xan_out(&mut moot);
    costs_little_and_hides_nothing(&mut moot, Some(write_key));
}

#[test]
fn a_reader_who_names_write_keys_misses_nothing_across_rotations_and_absences() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let address = general_address(&mut moot);
        let flooder = Flooder::at(&mut moot, vec![address], None);
        flooder.flood(&mut moot, 10, YUL);
        assert!(moot.requests(0, YUL).any(|asked| match asked.filter() {
            Some(filter) => !filter.write_keys.is_empty(),
            None => asked.text().contains("#w"),
        }));
        let texts: Vec<_> = (0..12).map(|number| number.to_string()).collect();
        for (number, text) in texts.iter().enumerate() {
            match number {
                4 => {
                    moot.members[YUL].running = false;
                    moot.sever(YUL);
                }
                10 => moot.wake(YUL),
                _ => {}
            }
            say(&mut moot, text);
            moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
            flooder.flood(&mut moot, 20, YUL);
        }
        assert_eq!(
            BTreeSet::from_iter(moot.shown(YUL)),
            texts.iter().map(String::as_str).collect()
        );
    }
}

/// Each key that comes back is listed again at every address, on every relay.
#[test]
fn following_a_channel_again_brings_back_no_retired_write_key() {
    let mut moot = Moot::on(3, true);
    let address = general_address(&mut moot);
    Flooder::at(&mut moot, vec![address], None).flood(&mut moot, 10, YUL);
    for _ in 0..3 {
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.wait(5);
    }
    moot.wait(90);
    let channel = moot.general();
    moot.command(YUL, Command::Unfollow(channel));
    moot.wait(1);
    moot.forget_requests();
    moot.command(YUL, Command::Follow { channel, since_ms: None });
    moot.wait(2);
    let is_list = |asked: &&Asked| matches!(asked, Asked::Record(Request::List { .. }));
    let named = moot
        .requests(0, YUL)
        .filter(is_list)
        .filter_map(|asked| Some(asked.filter()?.write_keys.len()));
    assert_eq!(named.max(), Some(1));
}

#[test]
fn a_message_that_was_written_late_is_still_read() {
    let mut moot = Moot::on(3, true);
    let address = general_address(&mut moot);
    Flooder::at(&mut moot, vec![address], None).flood(&mut moot, 10, YUL);
    let (content, sealed, destination) = moot.seal(ANN, "late", moot.now().unix_ms);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(20);
    moot.publish(ANN, |publisher, _| publisher.message(&content, &sealed, &destination));
    moot.wait(2);
    assert_eq!(moot.shown(YUL), ["late"]);
}

#[test]
fn a_replaced_key_is_read_on_relays_that_get_its_rotation_late() {
    let mut moot = Moot::on(8, true);
    let address = general_address(&mut moot);
    Flooder::at(&mut moot, vec![address], None).flood(&mut moot, 10, YUL);
    let (content, sealed, destination) = moot.seal(ANN, "late", moot.now().unix_ms);
    let down: Vec<_> = (0..3).map(|relay| moot.stop_relay(relay)).collect();
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(90);
    moot.relays.splice(..3, down);
    moot.wait(9);
    moot.publish(ANN, |publisher, _| publisher.message(&content, &sealed, &destination));
    moot.wait(2);
    assert_eq!(moot.shown(YUL), ["late"]);
}

#[test]
fn a_message_that_is_acknowledged_after_its_key_may_have_closed_is_sealed_again() {
    let mut moot = Moot::on(8, true);
    // The first sealing times out after 5 s, so the second is given 10 s.
    moot.swallowing = (0..8).collect();
    say(&mut moot, "slow");
    moot.wait(4);
    moot.swallowing.clear();
    let oks = Rc::new(RefCell::new(Vec::new()));
    let held = oks.clone();
    moot.tamper = Box::new(move |passing| {
        if passing.member == ANN && passing.relay >= 3 && passing.frame.is_ok() {
            held.borrow_mut().push((passing.relay, passing.frame));
            return Vec::new();
        }
        vec![passing.frame]
    });
    moot.wait(2);
    assert_eq!(moot.shown(YUL), ["slow"]);
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.wait(6);
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    oks.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, ANN, frame));
    moot.wait(5);
    let new_key = Some(moot.seal(ANN, "", 0).2.write_key.public());
    let stored =
        moot.relays[7].as_ref().unwrap().events().map(|json| Received::parse(json).unwrap());
    assert_eq!(stored.filter(|event| event.write_key() == new_key).count(), 1);
}

/// Ann posts under several epochs while Yul follows nothing. Gives the texts and their dates.
fn with_history(moot: &mut Moot) -> (BTreeSet<String>, Vec<u64>) {
    moot.command(YUL, Command::Unfollow(moot.general()));
    let (mut texts, mut dates) = (BTreeSet::new(), Vec::new());
    for epoch in 0..3 {
        for second in 0..4 {
            for number in 0..20 {
                let text = format!("{epoch} {second} {number}");
                moot.post(ANN, &text, moot.now().unix_ms);
                texts.insert(text);
            }
            dates.push(moot.unix_s());
            moot.wait(1);
        }
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    }
    (texts, dates)
}

/// Publishes 5 MB of junk in the seconds of the messages.
fn bury(moot: &mut Moot, write_key: Option<SecretKey>, dates: &[u64]) {
    let address = general_address(moot);
    let flooder = Flooder::at(moot, vec![address], write_key);
    for &date in dates.iter().cycle().take(2_500) {
        flooder.strike_as_of(moot, date);
    }
}

fn shown_to_yul(moot: &Moot) -> BTreeSet<String> {
    moot.shown(YUL).into_iter().map(str::to_owned).collect()
}

#[test]
fn junk_in_history_costs_little_and_hides_nothing() {
    for is_banned in [false, true] {
        let mut moot = Moot::on(8, true);
        let (texts, dates) = with_history(&mut moot);
        let write_key = Some(lock_xan_out(&mut moot)).filter(|_| is_banned);
        [ANN, MEG].into_iter().for_each(|member| moot.members[member].running = false);
        bury(&mut moot, write_key, &dates);
        let bytes = read_history(&mut moot);
        assert_eq!(shown_to_yul(&moot), texts);
        assert!(bytes < MOST_AT_FIRST, "{bytes} bytes");
    }
}

#[test]
fn junk_that_copies_a_write_key_hides_no_history_on_stock_relays() {
    let mut moot = Moot::on(3, false);
    let (texts, dates) = with_history(&mut moot);
    // Those relays check no proof, so a stranger can do as much as a member.
    let write_key = moot.seal(XAN, "", 0).2.write_key;
    bury(&mut moot, Some(write_key), &dates);
    read_history(&mut moot);
    assert_eq!(shown_to_yul(&moot), texts);
}

#[test]
fn junk_does_not_mark_a_channel_unread() {
    let mut moot = Moot::on(3, true);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.command(
        YUL,
        Command::WatchUnread([(moot.general(), moot.now().unix_ms)].into_iter().collect()),
    );
    let is_unread = |moot: &Moot| {
        moot.members[YUL].events.iter().any(|event| matches!(event, Event::Unread(_)))
    };
    let address = general_address(&mut moot);
    Flooder::at(&mut moot, vec![address], None).flood(&mut moot, 25, YUL);
    assert!(!is_unread(&moot));
    say(&mut moot, "news");
    moot.wait(12);
    assert!(is_unread(&moot));
}

/// Starts Yul on a new device, and gives the bytes that she downloads until she has read the history.
fn start_afresh(moot: &mut Moot) -> usize {
    let before = moot.members[YUL].received_bytes;
    moot.members[YUL].log.clear();
    moot.members[YUL].events.clear();
    moot.restart(YUL);
    moot.wait(5);
    // The keys of history are then fetched by a run that has yet to see any junk.
    moot.restart_with_records(YUL);
    moot.wait(5);
    assert_eq!(moot.members[YUL].client.status().hold, None);
    read_history(moot);
    moot.members[YUL].received_bytes - before
}

#[test]
fn heaps_of_junk_at_every_address_that_was_ever_used_cost_a_new_device_little() {
    let mut moot = Moot::on(8, true);
    let (texts, _) = with_history(&mut moot);
    lock_xan_out(&mut moot);
    (0..20).for_each(|_| _ = moot.invite());
    let usual = start_afresh(&mut moot);
    (OWNER..=YUL).for_each(|member| moot.members[member].running = false);
    let stored = moot.relays[0].as_ref().unwrap().events();
    let addresses: BTreeSet<_> =
        stored.flat_map(|json| Received::parse(json).unwrap().addresses).collect();
    let key = SecretKey::random(&mut moot.rng);
    for group in Vec::from_iter(addresses).chunks(16) {
        for number in 0..600_u16 {
            let junk = Envelope::new(
                &key,
                KIND,
                moot.unix_s(),
                group,
                &number.to_be_bytes().repeat(1_000),
            );
            moot.publish(XAN, |_, _| junk);
        }
    }
    moot.wait(60);
    let extra = start_afresh(&mut moot).saturating_sub(usual);
    assert_eq!(shown_to_yul(&moot), texts);
    assert!(extra < MOST_AT_FIRST, "{extra} bytes more");
}

fn wipe(moot: &mut Moot, relay: usize) {
    let mut server = moot.stop_relay(relay);
    server.as_mut().unwrap().wipe();
    moot.relays[relay] = server;
}

#[test]
fn a_refill_copies_no_junk() {
    for feeds in BOTH_KINDS {
        let mut moot = Moot::on(3, feeds);
        let (texts, dates) = with_history(&mut moot);
        let (address, write_key) = (general_address(&mut moot), moot.seal(XAN, "", 0).2.write_key);
        let flooders =
            [None, Some(write_key)].map(|key| Flooder::at(&mut moot, vec![address], key));
        flooders.iter().for_each(|flooder| (0..10).for_each(|_| flooder.strike(&mut moot)));
        let (key, pack) = (flooders[0].key.clone(), Payload::Piece([7; 100].into()));
        moot.publish(XAN, |publisher, rng| {
            Publisher { key: &key, ..publisher }.payload(&pack, &[Place::Archive], rng)
        });
        // A steward on a new device has no key but the current one.
        moot.restart(OWNER);
        wipe(&mut moot, 2);
        moot.wait(60);
        let stored =
            moot.relays[2].as_ref().unwrap().events().map(|json| Received::parse(json).unwrap());
        let stored: Vec<_> = stored.collect();
        let is_junk =
            |event: &&Received| flooders.iter().any(|flooder| flooder.key.public() == event.pubkey);
        assert_eq!(stored.iter().filter(is_junk).count(), 0);
        // Her steward may have left the mark of a comparison since.
        let is_hers = |event: &&Received| {
            event.pubkey == moot.key(ANN) && Some(&event.created_at) <= dates.last()
        };
        assert_eq!(stored.iter().filter(is_hers).count(), texts.len());
    }
}

/// Relay 0 is wiped and refilled, and the others then lose the chat. `meanwhile` is done just after the wipe.
fn refill_the_only_holder(moot: &mut Moot, meanwhile: impl FnOnce(&mut Moot)) {
    // The chat is to come more than 15 s after the rotations that close its keys, as it does in any large refill.
    let is_slow = Rc::new(Cell::new(true));
    let (slow, held) = (is_slow.clone(), Rc::new(RefCell::new(Vec::new())));
    let (holding, address) = (held.clone(), general_address(moot));
    moot.tamper = Box::new(move |passing| {
        if slow.get() && passing.member == OWNER && lists(passing.cause, address) {
            holding.borrow_mut().push((passing.relay, passing.frame));
            return Vec::new();
        }
        // The members would refill it sooner, and later the others too.
        let is_for_a_refill = matches!(
            passing.cause,
            Asked::Record(Request::List { priority: Priority::Refill, .. })
        );
        if is_for_a_refill && passing.member != OWNER {
            return Vec::from_iter(
                passing.frame.is_end().then(|| passing.cause.refusal("blocked: no")),
            );
        }
        vec![passing.frame]
    });
    wipe(moot, 0);
    meanwhile(moot);
    while held.borrow().is_empty() {
        moot.tick();
    }
    moot.wait(17);
    is_slow.set(false);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, OWNER, frame));
    moot.wait(10);
    moot.members[OWNER].running = false;
    for relay in 1..moot.relays.len() {
        let stored = moot.relays[relay].as_ref().unwrap().events();
        let kept: Vec<_> = stored
            .filter(|json| !json.contains("\"proof\""))
            .map(|json| format!("[\"EVENT\",{json}]"))
            .collect();
        wipe(moot, relay);
        kept.iter().for_each(|frame| moot.publish_to(relay, frame));
    }
    moot.wait(20);
}

#[test]
fn refilled_history_is_read_under_junk_although_its_keys_had_closed() {
    for floods_before_closing in [false, true] {
        let mut moot = Moot::on(3, true);
        let (texts, dates) = with_history(&mut moot);
        let write_key = lock_xan_out(&mut moot);
        refill_the_only_holder(&mut moot, |moot| {
            if floods_before_closing {
                let others: Vec<_> = moot.relays.drain(1..).collect();
                bury(moot, Some(write_key.clone()), &dates);
                moot.relays.extend(others);
            }
        });
        bury(&mut moot, Some(write_key), &dates);
        let bytes = read_history(&mut moot);
        assert_eq!(shown_to_yul(&moot), texts);
        assert!(bytes < MOST_AT_FIRST, "{bytes} bytes");
    }
}

#[test]
fn a_banned_account_costs_a_follower_as_little_on_a_refilled_relay() {
    let mut moot = Moot::on(8, true);
    let write_key = lock_xan_out(&mut moot);
    let usual = calm(&mut moot, 60, YUL);
    let addresses = addresses_of_yul(&moot);
    let flooder = Flooder::at(&mut moot, addresses, Some(write_key));
    flooder.flood(&mut moot, 75, YUL);
    wipe(&mut moot, 0);
    let extra = flooder.flood(&mut moot, 60, YUL).saturating_sub(usual) / 60;
    assert!(extra <= MOST_EXTRA_A_SECOND, "{extra} bytes a second");
    say(&mut moot, "after");
    flooder.flood(&mut moot, 1, YUL);
    assert_eq!(moot.shown(YUL), ["after"]);
}

#[test]
fn a_returning_follower_reports_a_gap_if_junk_buries_the_refilled_copies() {
    let mut moot = Moot::on(3, true);
    let since_ms = Some(moot.now().unix_ms);
    let (texts, dates) = with_history(&mut moot);
    let write_key = lock_xan_out(&mut moot);
    refill_the_only_holder(&mut moot, |_| {});
    bury(&mut moot, Some(write_key), &dates);
    moot.wait(60);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
    moot.wait(75);
    assert_eq!(shown_to_yul(&moot), texts, "the gap is filled");
    assert!(moot.members[YUL].events.iter().any(|event| matches!(event, Event::Gap { .. })));
}

#[test]
fn a_long_chain_of_void_rotations_does_not_push_the_current_key_out_of_the_filter() {
    let mut moot = Moot::on(3, true);
    let address = general_address(&mut moot);
    let flooder = Flooder::at(&mut moot, vec![address], None);
    flooder.flood(&mut moot, 10, YUL);
    let frame = |json| format!("[\"EVENT\",{json}]");
    let before: Vec<_> = moot.relays[0].as_ref().unwrap().events().map(frame).collect();
    // Only Yul sees Meg's rotations.
    [OWNER, ANN, XAN].into_iter().for_each(|member| moot.members[member].running = false);
    (0..300).for_each(|_| _ = moot.order(MEG, StaffCommand::Rotate(Scope::Community)));
    [MEG, YUL].into_iter().for_each(|member| moot.members[member].running = false);
    for relay in 0..3 {
        wipe(&mut moot, relay);
        before.iter().for_each(|frame| moot.publish_to(relay, frame));
    }
    [OWNER, ANN].into_iter().for_each(|member| moot.wake(member));
    moot.order(OWNER, StaffCommand::Demote(moot.key(MEG)));
    moot.wait(5);
    moot.members[OWNER].running = false;
    moot.wake(YUL);
    moot.wait(60);
    assert_eq!(moot.fold(YUL).epoch(Scope::Community), Some(moot.epoch()));
    say(&mut moot, "under the owner's key");
    flooder.flood(&mut moot, 1, YUL);
    assert_eq!(moot.shown(YUL), ["under the owner's key"]);
}
