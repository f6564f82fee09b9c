//! A follower is shown every message and mention across a restart, or is told of a gap.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use folkmoot_client::{Command, Setting, StaffCommand};
use folkmoot_feeds::{Envelope, Reply};
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;

use crate::held_messages::{admission, alone, gaps, post_as};
use crate::mentions::mention_yul;
use crate::moot::*;
use crate::traffic::*;

/// Lets Yul follow for so many seconds, and gives the last mark that she would have stored.
fn follow_for(moot: &mut Moot, seconds: u64, mut mark: Option<u64>) -> Option<u64> {
    for _ in 0..seconds {
        moot.wait(1);
        mark = moot.members[YUL].client.followed_until_ms().or(mark);
    }
    mark
}

fn resume(moot: &mut Moot, since_ms: Option<u64>) {
    assert!(since_ms.is_some());
    moot.restart_with_records(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
}

#[test]
fn a_restart_does_not_lose_a_message_that_was_waiting_for_its_authors_admission() {
    let mut moot = alone();
    let zed = SecretKey::random(&mut moot.rng);
    let late = admission(&moot, zed.public());
    post_as(&mut moot, &zed, "hello");
    let mark = follow_for(&mut moot, 120, None);
    resume(&mut moot, mark);
    moot.forge(MEG, late);
    moot.wait(10);
    assert_eq!((moot.shown(YUL), gaps(&moot)), (vec!["hello"], 0));
}

#[test]
fn a_message_that_is_never_shown_holds_the_mark_back_only_until_a_gap_is_reported() {
    let mut moot = alone();
    let nobody = SecretKey::random(&mut moot.rng);
    post_as(&mut moot, &nobody, "junk");
    let sent_ms = moot.now().unix_ms;
    assert!(follow_for(&mut moot, 500, None) <= Some(sent_ms + 15_000));
    assert_eq!(gaps(&moot), 0);
    assert!(follow_for(&mut moot, 1_500, None) > Some(moot.now().unix_ms - 60_000));
    assert_eq!(gaps(&moot), 1);
}

#[test]
fn a_ban_that_turns_out_void_after_a_restart_is_reported_as_a_gap() {
    let mut moot = alone();
    let demotion = moot.draft(OWNER, Action::Demote { target: moot.key(MEG) });
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    let mark = follow_for(&mut moot, 30, None);
    moot.forge(MEG, moot.draft(MEG, ban));
    moot.wait(1);
    moot.post(XAN, "unheard", moot.now().unix_ms);
    moot.wake(MEG);
    moot.order(MEG, StaffCommand::Rotate(Scope::Community));
    let mark = follow_for(&mut moot, 120, mark);
    resume(&mut moot, mark);
    moot.wait(10);
    assert_eq!(gaps(&moot), 0);
    moot.forge(OWNER, demotion);
    moot.wait(10);
    assert_eq!(gaps(&moot), 1);
}

#[test]
fn a_short_run_does_not_swallow_a_mention_at_an_address_that_it_never_learned() {
    for ticks in 1..60 {
        let mut moot = Moot::on(3, true);
        moot.members[YUL].running = false;
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        mention_yul(&mut moot, "@Yul");
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.wait(150);
        moot.members[YUL].lag = 2 * TICK;
        moot.restart_with_records(YUL);
        (0..ticks).for_each(|_| moot.tick());
        moot.restart_with_records(YUL);
        moot.wait(10);
        assert!(moot.shown(YUL).contains(&"@Yul"), "after a run of {ticks} ticks");
    }
}

/// A liar gave the third acknowledgement.
#[test]
fn a_mention_on_two_relays_that_were_down_for_a_whole_run_comes_in_the_next() {
    let mut moot = Moot::on(8, true);
    // A steward would copy it to the other relays.
    moot.members[OWNER].running = false;
    let others = moot.relays.split_off(2);
    mention_yul(&mut moot, "@Yul");
    // So would any member, sooner or later.
    moot.members.iter_mut().for_each(|member| member.running = false);
    moot.relays.extend(others);
    moot.wait(600);
    let down: Vec<_> = (0..2).map(|relay| moot.stop_relay(relay)).collect();
    for _ in 0..2 {
        moot.restart_with_records(YUL);
        moot.wait(400);
    }
    assert!(moot.shown(YUL).is_empty());
    moot.relays.splice(..2, down);
    moot.restart_with_records(YUL);
    moot.wait(60);
    assert_eq!(moot.shown(YUL), ["@Yul"]);
}

/// No relay tells the time. Yul's clock is ten minutes fast, and is put right while she is away for so many seconds.
fn resume_after_a_fast_clock(hears_first: bool, away: u64) -> Moot {
    let mut moot = Moot::on(3, true);
    moot.boast = Box::new(|_, info| info.unix_ms = None);
    moot.members[YUL].fast_ms = 600_000;
    moot.restart(YUL);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms: None });
    moot.wait(10);
    if hears_first {
        moot.post(XAN, "first", moot.now().unix_ms);
    }
    let mark = follow_for(&mut moot, 400, None);
    mention_yul(&mut moot, "@Yul");
    moot.post(XAN, "meanwhile", moot.now().unix_ms);
    moot.wait(away);
    moot.members[YUL].fast_ms = 0;
    resume(&mut moot, mark);
    moot.wait(30);
    moot
}

fn is_shown_both(moot: &Moot) -> bool {
    ["@Yul", "meanwhile"].iter().all(|text| moot.shown(YUL).contains(text))
}

#[test]
fn a_mark_that_a_fast_clock_wrote_skips_nothing() {
    for (hears_first, away) in [(true, 10), (true, 3_600), (false, 10)] {
        assert!(is_shown_both(&resume_after_a_fast_clock(hears_first, away)), "{away}");
    }
}

#[test]
fn a_fast_clock_skips_nothing_though_its_first_run_heard_nobody() {
    let moot = resume_after_a_fast_clock(false, 3_600);
    assert!(is_shown_both(&moot) || gaps(&moot) > 0);
}

/// Xan posts five times, a minute apart in slow mode. Only a liar gets them through to Yul, all at once and as news.
#[test]
fn late_posts_that_kept_to_slow_mode_are_shown_in_turn() {
    let mut moot = Moot::on(3, true);
    moot.set(OWNER, Field::ChannelSlowMode(moot.general()), Setting::Number(30));
    moot.wait(40);
    let address = general_address(&mut moot);
    let lies = withhold(&mut moot, move |p| {
        p.member == YUL && p.cause.reads(address) && p.frame.offers_events()
    });
    for number in 0..5 {
        let body = Body::text(number.to_string());
        moot.command(XAN, Command::Send { channel: moot.general(), body });
        moot.wait(60);
    }
    lies.assert_told();
    let stored = moot.relays[0].as_ref().unwrap().events();
    let posts = stored.map(|json| Envelope::from_json(json).unwrap().1);
    let posts = Vec::from_iter(posts.filter(|each| each.addresses.contains(&address.into())));
    let number = feed_at(&moot, 0, address).unwrap();
    posts.into_iter().for_each(|envelope| moot.inject(0, YUL, Reply::Event { number, envelope }));
    moot.wait(1);
    assert!(moot.shown(YUL).len() <= 2, "a backdater must not get a burst through");
    moot.wait(150);
    assert_eq!(moot.shown(YUL).len(), 5);
    assert_eq!(BTreeSet::from_iter(moot.shown(YUL)).len(), 5);
}

/// Yul's connections die, Xan is banned, and he posts under his old key. On new connections all but chat takes up to 0.2 s.
fn return_after_a_ban(feeds: bool) -> (Moot, u64) {
    let mut moot = Moot::on(8, feeds);
    moot.sever(YUL);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(5);
    let sent_ms = moot.now().unix_ms;
    moot.post(XAN, "banned", sent_ms);
    let (address, delayed) = (general_address(&mut moot), Rc::new(RefCell::new(Vec::new())));
    let later = delayed.clone();
    moot.tamper = Box::new(move |p| {
        if p.member != YUL || p.cause.reads(address) || p.cause.is_fetch() {
            return vec![p.frame];
        }
        later.borrow_mut().push((p.relay, p.frame));
        Vec::new()
    });
    // One connection is made again while she still takes the others for alive.
    moot.reconnect(YUL, 0);
    for _ in 0..300 {
        (0..10).for_each(|_| moot.tick());
        delayed.take().into_iter().for_each(|(relay, frame)| moot.inject(relay, YUL, frame));
    }
    assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
    (moot, sent_ms)
}

#[test]
fn a_follower_who_reconnects_is_not_shown_a_post_ahead_of_its_authors_ban() {
    for feeds in BOTH_KINDS {
        let (moot, sent_ms) = return_after_a_ban(feeds);
        assert!(moot.shown(YUL).is_empty(), "{feeds}");
        // A store hides one that a liar has got in first.
        let view = moot.members[YUL].client.view();
        let is_hidden = |at_ms| view.follows_removal(moot.key(XAN), moot.general(), at_ms);
        assert_eq!([sent_ms, sent_ms - 10_000].map(is_hidden), [true, false]);
    }
}
