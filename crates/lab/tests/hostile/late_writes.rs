//! Junk that keeps a reader to what is in time, or off a few relays, must not hide what members said.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Cause, Command, Event, Outcome, StaffCommand};
use folkmoot_feeds::Request;
use folkmoot_protocol::control::{Action, Admission};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::{Body, envelope_tweak};
use folkmoot_protocol::wire::Place;

use crate::flooder::*;
use crate::known_bug::known_bug;
use crate::moot::*;
use crate::traffic::*;

const MOST_BYTES: usize = 1_000_000;

fn say(moot: &mut Moot, text: &str) {
    moot.command(ANN, Command::Send { channel: moot.general(), body: Body::text(text) });
    moot.wait(2);
}

/// Publishes 2 MB of junk, dated from ten seconds before `date` to ten after.
pub fn bury(moot: &mut Moot, write_key: SecretKey, date: u64) {
    let address = general_address(moot);
    let flooder = Flooder::at(moot, vec![address], Some(write_key));
    (date - 10..date + 10).cycle().take(1_000).for_each(|date| flooder.strike_as_of(moot, date));
}

fn read_on_a_new_device(moot: &mut Moot) -> usize {
    moot.members[YUL].log.clear();
    moot.restart(YUL);
    moot.command(YUL, Command::Unfollow(moot.general()));
    moot.wait(5);
    moot.members[YUL].events.clear();
    read_history(moot)
}

fn most_unanswered(moot: &Moot) -> Option<usize> {
    let pages = moot.members[YUL].events.iter().filter_map(|event| match event {
        Event::Finished { result: Ok(Outcome::History { unanswered, .. }), .. } => {
            Some(*unanswered)
        }
        _ => None,
    });
    pages.max()
}

fn bury_a_message_under_a_key_closed_early(moot: &mut Moot, later_rotations: usize) {
    let write_key = moot.seal(XAN, "", 0).2.write_key;
    let date = lose_a_message_to_a_key_closed_early(moot, later_rotations);
    bury(moot, write_key, date);
}

/// A liar closes the write key with the address of a rotation that it keeps back, so Ann's message is late everywhere.
/// The relays are wiped, and given the envelopes again in that order. Gives the message's date.
fn lose_a_message_to_a_key_closed_early(moot: &mut Moot, later_rotations: usize) -> u64 {
    let stored = |moot: &Moot| -> Vec<_> {
        let events = moot.relays[0].as_ref().unwrap().events();
        events.map(|json| format!("[\"EVENT\",{json}]")).collect()
    };
    let (before, date) = (stored(moot), moot.unix_s());
    say(moot, "late");
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    (ANN..=YUL).for_each(|member| moot.sever(member));
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    moot.members[OWNER].running = false;
    moot.sever(OWNER);
    let kept_back = stored(moot);
    for relay in 0..moot.relays.len() {
        let mut server = moot.stop_relay(relay);
        server.as_mut().unwrap().wipe();
        moot.relays[relay] = server;
        before.iter().for_each(|frame| moot.publish_to(relay, frame));
    }
    let closing = moot.address.control.address(Place::Event(moot.epoch()));
    Flooder::at(moot, vec![closing], None).strike(moot);
    moot.wait(17);
    for relay in 0..moot.relays.len() {
        kept_back.iter().for_each(|frame| moot.publish_to(relay, frame));
    }
    moot.wake(OWNER);
    moot.wait(30);
    moot.ban(OWNER, moot.key(XAN));
    (0..later_rotations)
        .for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
    moot.wait(17);
    date
}

#[test]
fn a_message_under_a_write_key_that_was_closed_early_is_read() {
    let mut moot = Moot::on(8, true);
    bury_a_message_under_a_key_closed_early(&mut moot, 0);
    let bytes = read_on_a_new_device(&mut moot);
    assert_eq!(moot.shown(YUL), ["late"]);
    assert_eq!(most_unanswered(&moot), Some(0));
    assert!(bytes < MOST_BYTES, "{bytes} bytes");
}

#[test]
fn a_late_message_is_read_though_the_envelope_keys_fill_several_filters() {
    let mut moot = Moot::on(3, true);
    bury_a_message_under_a_key_closed_early(&mut moot, 230);
    let bytes = read_on_a_new_device(&mut moot);
    assert_eq!(moot.shown(YUL), ["late"]);
    assert_eq!(most_unanswered(&moot), Some(0));
    assert!(bytes < 2 * MOST_BYTES, "{bytes} bytes");
}

/// 204 members in 77 epochs have more envelope keys than a page asks for at once.
fn bury_a_message_in_a_large_community() -> Moot {
    let mut moot = with_more_members(200);
    bury_a_message_under_a_key_closed_early(&mut moot, 74);
    moot
}

pub fn with_more_members(count: usize) -> Moot {
    let mut moot = Moot::on(3, true);
    for _ in 0..count / 200 {
        let keys: BTreeSet<_> =
            (0..200).map(|_| SecretKey::random(&mut moot.rng).public()).collect();
        let members = keys.into_iter().map(|member| Admission::new(member, None)).collect();
        let admit = Action::Admit { scope: Scope::Community, invite: None, members, names: None };
        moot.forge(ANN, moot.draft(ANN, admit));
        moot.wait(5);
    }
    moot
}

/// The same with the junk shared out among the write keys of all the epochs.
fn bury_a_message_in_every_epoch() -> Moot {
    let mut moot = with_more_members(2_000);
    let date = lose_a_message_to_a_key_closed_early(&mut moot, 74);
    let (address, view) = (general_address(&mut moot), moot.members[OWNER].client.view());
    let epochs = view.authority().rotations(Scope::Community).map(|rotation| rotation.event.id());
    let write_keys = epochs.map(|epoch| view.keyring().text_key(epoch).unwrap().write_key());
    let mut write_keys = Vec::from_iter(write_keys);
    // A banned account lacks the current one.
    write_keys.pop();
    let mut flooder = Flooder::at(&mut moot, vec![address], None);
    for (date, key) in (date - 10..date + 10).cycle().zip(write_keys.iter().cycle()).take(1_000) {
        flooder.write_key = Some(key.clone());
        flooder.strike_as_of(&mut moot, date);
    }
    moot
}

/// The junk is cheaper to read through than 2,000 members' keys in 77 epochs are to name.
#[test]
fn a_late_message_is_read_through_the_junk_where_the_envelope_keys_would_cost_more() {
    let mut moot = bury_a_message_in_every_epoch();
    let asks_for_keys = Rc::new(Cell::new(false));
    let seen = asks_for_keys.clone();
    moot.tamper = Box::new(move |passing| {
        if let Asked::Record(Request::List { filter, .. }) = passing.cause {
            seen.set(seen.get() || filter.authors.len() > 100);
        }
        vec![passing.frame]
    });
    let bytes = read_on_a_new_device(&mut moot);
    assert_eq!(moot.shown(YUL), ["late"]);
    assert_eq!(most_unanswered(&moot), Some(0));
    assert!(bytes < 4 * MOST_BYTES && !asks_for_keys.get(), "{bytes} bytes");
}

/// Yul's line is too slow to read all the junk in time, or to ask for all the keys.
fn read_on_a_slow_line(mut moot: Moot) -> Moot {
    (moot.members[YUL].line, moot.members[YUL].lag) = (Some(125_000), Duration::from_millis(200));
    read_on_a_new_device(&mut moot);
    moot
}

#[test]
fn a_page_is_whole_however_many_the_envelope_keys_and_however_much_the_junk() {
    let mut moot = with_more_members(2_000);
    bury_a_message_under_a_key_closed_early(&mut moot, 74);
    let moot = read_on_a_slow_line(moot);
    assert_eq!((moot.shown(YUL), most_unanswered(&moot)), (vec!["late"], Some(0)));
}

#[test]
fn a_page_is_whole_though_the_junk_is_under_every_write_key() {
    let moot = read_on_a_slow_line(bury_a_message_in_every_epoch());
    known_bug("many-epochs", moot.shown(YUL) == ["late"] && most_unanswered(&moot) == Some(0));
}

#[test]
fn a_late_message_is_read_under_junk_in_a_large_community() {
    let mut moot = bury_a_message_in_a_large_community();
    read_on_a_new_device(&mut moot);
    assert_eq!(moot.shown(YUL), ["late"]);
    assert_eq!(most_unanswered(&moot), Some(0));
}

#[test]
fn a_page_is_incomplete_if_there_are_too_many_envelope_keys_to_ask_for() {
    let mut moot = read_on_a_slow_line(bury_a_message_in_every_epoch());
    assert_eq!(most_unanswered(&moot), Some(3));

    // Its gap is filled without that hurry, and in full, even if the page had come to the message's key in time.
    let on_the_page = moot.shown(YUL).len().min(1);
    // If staff happen to have tallied the message, it is first sought as a missing one, after a wait of two minutes.
    let causes = crate::filled_gaps::stored_causes(&moot, YUL);
    let tallied = usize::from(causes.iter().any(|cause| matches!(cause, Cause::Missing { .. })));
    moot.wait(if tallied == 0 { 400 } else { 600 });
    assert_eq!(moot.shown(YUL), ["late"].repeat(on_the_page + tallied + 1));
    // Burying it has replaced every store at once, which leaves a doubt of its own.
    let mut causes = crate::filled_gaps::stored_causes(&moot, YUL);
    causes.retain(|cause| !matches!(cause, Cause::Lost { .. } | Cause::Replaced { .. }));
    assert_eq!(causes, []);
}

#[test]
fn a_message_is_read_from_its_only_holders_although_junk_is_in_time_there() {
    let mut moot = Moot::on(8, true);
    let (write_key, date) = (moot.seal(XAN, "", 0).2.write_key, moot.unix_s());
    moot.swallowing = (3..8).collect();
    say(&mut moot, "on three relays");
    (ANN..=YUL).for_each(|member| moot.members[member].running = false);
    (ANN..=YUL).for_each(|member| moot.sever(member));
    let holders: Vec<_> = (0..3).map(|relay| moot.stop_relay(relay)).collect();
    moot.swallowing.clear();
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(17);
    moot.members[OWNER].running = false;
    moot.relays.splice(..3, holders);
    bury(&mut moot, write_key, date);
    let bytes = read_on_a_new_device(&mut moot);
    assert_eq!(moot.shown(YUL), ["on three relays"]);
    assert!(bytes < MOST_BYTES, "{bytes} bytes");
}

#[test]
fn junk_under_a_members_envelope_key_on_one_relay_costs_little() {
    let mut moot = Moot::on(8, true);
    let keyring = moot.members[MEG].client.view().keyring().clone();
    let tweak = envelope_tweak(&keyring.chat_key(moot.epoch(), None).unwrap(), moot.key(MEG));
    let key = moot.secret_key(MEG).tweaked(&tweak).unwrap();
    bury_a_message_under_a_key_closed_early(&mut moot, 0);
    let address = general_address(&mut moot);
    let flooder = Flooder { key, ..Flooder::at(&mut moot, vec![address], None) };
    let others: Vec<_> = moot.relays.drain(1..).collect();
    (0..1_000).for_each(|_| flooder.strike_as_of(&mut moot, 1));
    moot.relays.extend(others);
    let bytes = read_on_a_new_device(&mut moot);
    assert_eq!(moot.shown(YUL), ["late"]);
    assert_eq!(most_unanswered(&moot), Some(1));
    assert!(bytes < MOST_BYTES, "{bytes} bytes");
}

#[test]
fn relays_that_sent_junk_once_are_soon_read_again() {
    let mut moot = Moot::on(8, true);
    let (write_key, date) = (moot.seal(XAN, "", 0).2.write_key, moot.unix_s());
    (OWNER..=YUL).for_each(|member| moot.command(member, Command::Unfollow(moot.general())));
    moot.wait(30);
    let others: Vec<_> = moot.relays.drain(3..).collect();
    bury(&mut moot, write_key, date);
    moot.relays.extend(others);
    read_on_a_new_device(&mut moot);
    assert_eq!(most_unanswered(&moot), Some(3));

    // The newest page now ends above the junk.
    (0..10).for_each(|number| say(&mut moot, &number.to_string()));
    moot.wait(20);
    moot.members[YUL].events.clear();
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 2 });
    moot.wait(30);
    assert_eq!(most_unanswered(&moot), Some(0));
}

/// Asking for every member's envelope keys is slow in a large community, so relays alone must not be able to cause it.
#[test]
fn junk_that_relays_make_up_does_not_start_a_search_by_members_keys() {
    let mut moot = Moot::on(8, true);
    (OWNER..=YUL).for_each(|member| moot.command(member, Command::Unfollow(moot.general())));
    (0..400).for_each(|number| moot.post(XAN, &number.to_string(), moot.now().unix_ms));
    moot.wait(30);
    let address = general_address(&mut moot);
    let (lies, by_keys) = (Lies::default(), Lies::default());
    let (told, asked) = (lies.clone(), by_keys.clone());
    moot.tamper = Box::new(move |p| {
        let names_authors = p.cause.filter().is_some_and(|filter| !filter.authors.is_empty());
        asked.tell_if(p.member == YUL && p.cause.reads(address) && names_authors);
        let is_history = priority(p.cause) == Some(folkmoot_feeds::Priority::History);
        let original = p.envelope().filter(|_| told.tell_if(p.relay < 3 && is_history));
        let damaged = original.map(|mut envelope| {
            envelope.content.resize(2_000, 7);
            p.cause.answer(envelope)
        });
        damaged.into_iter().chain([p.frame]).collect()
    });
    read_on_a_new_device(&mut moot);
    lies.assert_told();
    assert_eq!(BTreeSet::from_iter(moot.shown(YUL)).len(), 400);
    assert_eq!(by_keys.count(), 0);
}
