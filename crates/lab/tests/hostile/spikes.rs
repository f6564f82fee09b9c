//! Work that every member did at the same moment, or for no reason, and that made chat late for all of them.

use std::cell::RefCell;
use std::rc::Rc;

use folkmoot_client::{Command, Event, Setting, StaffCommand};
use folkmoot_feeds::Request;
use folkmoot_protocol::control::{Action, Field, Permissions, Rank};
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Payload, Place};

use crate::costs::{sign, strangers};
use crate::hidden_pasts::only_run;
use crate::moot::*;
use crate::precomputed_cohorts::admit;
use crate::traffic::*;

const READERS: usize = 8;

/// Meg has just been demoted among 8,000 members. Gives some who are reading.
fn after_a_demotion() -> (Moot, Vec<usize>) {
    let mut moot = Moot::on(3, true);
    let (to, rank, permissions) = (moot.key(XAN), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    let invite = moot.invite();
    let readers = Vec::from_iter((0..READERS).map(|_| moot.arrive(&invite)));
    moot.wait(10);
    for &reader in &readers {
        moot.command(reader, Command::Follow { channel: moot.general(), since_ms: None });
    }
    only_run(&mut moot, &[&readers[..], &[ANN]].concat());
    for _ in 0..40 {
        admit(&mut moot, 200);
        (0..5).for_each(|_| moot.tick());
    }
    moot.wait(10);
    moot.forget_requests();
    let target = moot.key(MEG);
    sign(&mut moot, ANN, Action::Demote { target });
    moot.wait(2);
    assert!(readers.iter().all(|&reader| moot.fold(reader).terms(target).is_empty()));
    (moot, readers)
}

/// How many of them now listen to the other moderator alone, and how many have listed Meg's rotations.
fn reactions(moot: &Moot, readers: &[usize]) -> [usize; 2] {
    let [control, rotations] =
        [Place::Control, Place::Rotations].map(|place| moot.address.control.address(place));
    let narrows = |asked: &Asked| {
        matches!(asked, Asked::Record(Request::Open { filter, .. })
            if filter.authors == [moot.key(XAN).into()].into())
            && asked.reads(control)
    };
    let searches = |asked: &Asked| {
        matches!(asked, Asked::Record(Request::List { filter, .. })
            if filter.authors == [moot.key(MEG).into()].into() && asked.reads(rotations))
    };
    let count = |test: &dyn Fn(&Asked) -> bool| {
        readers.iter().filter(|&&reader| moot.requests(0, reader).any(test)).count()
    };
    [count(&narrows), count(&searches)]
}

#[test]
fn members_take_turns_to_react_to_a_demotion() {
    let (mut moot, readers) = after_a_demotion();
    let at_once = reactions(&moot, &readers);
    assert!(at_once.iter().all(|&count| count <= READERS / 2), "{at_once:?}");
    moot.wait(40);
    assert_eq!(reactions(&moot, &readers), [READERS; 2]);
}

#[test]
fn nobody_waits_for_a_turn_if_the_demoted_floods() {
    let (mut moot, readers) = after_a_demotion();
    let targets = strangers(&mut moot, 400);
    let event = moot.draft(ANN, Action::Unban { targets }).sign(&moot.secret_key(MEG)).unwrap();
    moot.publish(MEG, |publisher, rng| publisher.control(&event, 0, rng));
    moot.wait(1);
    assert_eq!(reactions(&moot, &readers)[0], READERS);
}

#[test]
fn nor_does_a_member_who_reconnects_or_asks_for_history() {
    let (mut moot, readers) = after_a_demotion();
    for &reader in &readers {
        moot.reconnect(reader, 1);
        moot.command(reader, Command::History { channel: moot.general(), until: None, count: 5 });
    }
    moot.wait(2);
    assert_eq!(reactions(&moot, &readers), [READERS; 2]);
}

/// Xan was banned and has gone on posting, so Yul filters by write key. She has then followed four more channels, one by one.
fn guarded() -> Moot {
    let mut moot = Moot::on(8, true);
    let channels = [(); 4].map(|()| ChannelId::random(false, &mut moot.rng));
    for id in channels {
        moot.set(OWNER, Field::ChannelName(id), Setting::Text(format!("c{id}")));
    }
    moot.wait(5);
    moot.ban(OWNER, moot.key(XAN));
    moot.members[YUL].events.clear();
    for second in 0..80 {
        (0..6).for_each(|_| moot.post(XAN, &"a".repeat(3_000), moot.now().unix_ms));
        if let Some(&channel) = channels.get(usize::wrapping_sub(second, 20)) {
            moot.command(YUL, Command::Follow { channel, since_ms: None });
        }
        moot.wait(1);
    }
    moot.wait(30);
    moot
}

/// The gap would have her fetch all her channels again, through the junk.
#[test]
fn following_another_channel_under_junk_leaves_no_gap() {
    let moot = guarded();
    let gaps = moot.members[YUL].events.iter().filter(|event| matches!(event, Event::Gap { .. }));
    assert_eq!(gaps.count(), 0);
}

#[test]
fn a_new_write_key_takes_one_list_however_many_channels_were_followed() {
    let mut moot = guarded();
    let (general, before) = (general_address(&mut moot), moot.epoch());
    moot.forget_requests();
    let target = moot.key(MEG);
    moot.order(ANN, StaffCommand::Demote(target));
    moot.wait(3);
    assert!(moot.epoch() != before && general_address(&mut moot) == general);
    let key = moot.members[YUL].client.view().keyring().write_key(moot.epoch()).unwrap();
    let lists = moot.requests(0, YUL).filter(|asked| {
        matches!(asked, Asked::Record(Request::List { filter, .. }) if filter.write_keys.contains_key(&key.into()))
    });
    assert_eq!(lists.count(), 2, "one for chat, and one for mentions");
}

/// Ann posts 120 KB under a new epoch, and the log reaches Yul so many seconds later. Returns whether Yul names write keys then.
fn is_guarded_after_a_late_rotation(late_s: u64) -> bool {
    let mut moot = Moot::on(3, true);
    let held = Rc::new(RefCell::new(Vec::new()));
    let (control, holding) = (moot.address.control.clone(), held.clone());
    moot.tamper = Box::new(move |passing| {
        let is_control = passing.envelope().is_some_and(|it| control.open(&it.content).is_ok());
        if !is_control || passing.member != YUL {
            return vec![passing.frame];
        }
        holding.borrow_mut().extend(passing.live.then_some((passing.relay, passing.frame)));
        Vec::new()
    });
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(1);
    assert_eq!(moot.fold(ANN).epoch(Scope::Community), Some(moot.epoch()));
    (0..40).for_each(|_| moot.post(ANN, &"a".repeat(3_000), moot.now().unix_ms));
    moot.wait(late_s);
    assert!(moot.shown(YUL).is_empty());
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    held.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, YUL, frame));
    moot.wait(10);
    assert_eq!(moot.shown(YUL).len(), 40);
    is_guarded(&moot)
}

fn is_guarded(moot: &Moot) -> bool {
    moot.requests(0, YUL).any(|asked| {
        matches!(asked, Asked::Record(Request::Open { filter, .. }) if !filter.write_keys.is_empty())
    })
}

/// A reader who names write keys opens and lists all her chat again at each rotation.
#[test]
fn chat_that_overtakes_its_rotation_is_junk_only_after_some_seconds() {
    assert_eq!([1, 6].map(is_guarded_after_a_late_rotation), [false, true]);
}

/// Until the tamper function is replaced, Yul is sent no control event that `picks` picks.
fn withhold_control(moot: &mut Moot, picks: fn(&Action) -> bool) -> Lies {
    let control = moot.address.control.clone();
    withhold(moot, move |passing| {
        let payload = passing.envelope().and_then(|it| control.open(&it.content).ok());
        passing.member == YUL
            && match payload {
                Some(Payload::Control(event)) => picks(event.action()),
                Some(Payload::Pack { .. }) => true,
                _ => false,
            }
    })
}

/// `author` sends 120 KB, and Yul gets the rest of the log 6 s later. Returns whether she names write keys then.
fn is_guarded_after_lagging(mut moot: Moot, lies: &Lies, author: usize) -> bool {
    for number in 0..40 {
        let body = Body::text(format!("{number:03000}"));
        moot.command(author, Command::Send { channel: moot.general(), body });
    }
    moot.wait(6);
    lies.assert_told();
    assert!(moot.shown(YUL).is_empty());
    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.set(OWNER, Field::Name, Setting::Text("Later".into()));
    moot.wait(40);
    assert_eq!(moot.shown(YUL).len(), 40);
    is_guarded(&moot)
}

#[test]
fn chat_under_a_rotation_that_waits_for_its_past_is_no_junk() {
    let mut moot = Moot::on(3, true);
    let lies = withhold_control(&mut moot, |action| matches!(action, Action::Ban { .. }));
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(1);
    assert!(moot.fold(YUL).holds(moot.epoch()) && !moot.fold(YUL).is_placed(moot.epoch()));
    assert!(!is_guarded_after_lagging(moot, &lies, ANN));
}

#[test]
fn nor_is_chat_that_overtakes_its_authors_admission() {
    let mut moot = Moot::on(3, true);
    let invite = moot.invite();
    let lies = withhold_control(&mut moot, |action| matches!(action, Action::Admit { .. }));
    let newcomer = moot.arrive(&invite);
    moot.wait(10);
    assert!(!is_guarded_after_lagging(moot, &lies, newcomer));
}

#[test]
fn a_rotation_costs_a_reader_no_more_after_many_others() {
    let [few, many] = [2, 100].map(|epochs| {
        let mut moot = Moot::on(3, true);
        only_run(&mut moot, &[OWNER, YUL]);
        (0..epochs).for_each(|_| _ = moot.order(OWNER, StaffCommand::Rotate(Scope::Community)));
        moot.wait(45);
        (moot.members[YUL].lag, moot.members[YUL].cost.allocations) = (TICK, Some(0));
        let before = moot.epoch();
        moot.ban(OWNER, moot.key(XAN));
        (0..25).for_each(|_| moot.tick());
        assert_ne!(moot.epoch(), before);
        assert!(moot.members[YUL].client.view().keyring().secret(moot.epoch()).is_some());
        moot.members[YUL].cost.allocations.unwrap()
    });
    println!("allocations: {few} and {many}");
    assert!(many < few + 100);
}
