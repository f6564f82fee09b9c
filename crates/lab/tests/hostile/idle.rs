//! A member with nothing on screen takes control events in batches, and must lose nothing by that.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use folkmoot_client::{Command, StaffCommand};
use folkmoot_feeds::Request;
use folkmoot_protocol::control::{Action, Draft, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::message::Body;

use crate::moot::*;
use crate::traffic::*;

fn idle_yul() -> Moot {
    let mut moot = Moot::on(8, true);
    moot.command(YUL, Command::Idle(true));
    moot.wait(10);
    moot
}

/// Bans `target` without the rotation that a running steward would add.
fn forge_ban(moot: &mut Moot, target: MemberKey) {
    let action = Action::Ban { targets: vec![target], reason: None, purge: false };
    let draft = moot.draft(MEG, action);
    moot.forge(MEG, draft);
    (0..5).for_each(|_| moot.tick());
}

fn ban_a_stranger(moot: &mut Moot) {
    let stranger = SecretKey::random(&mut moot.rng).public();
    forge_ban(moot, stranger);
}

/// Yul has a quiet channel on screen, and has said nothing of being idle. The wave is 20 s old.
fn dozing_yul() -> Moot {
    let mut moot = Moot::on(8, true);
    moot.wait(10);
    [OWNER, ANN, MEG].into_iter().for_each(|staff| moot.members[staff].running = false);
    (0..200).for_each(|_| ban_a_stranger(&mut moot));
    moot
}

/// In so many seconds of ten bans each.
fn writes_to_yul(moot: &mut Moot, seconds: usize) -> usize {
    let writers = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = writers.clone();
    moot.tamper = Box::new(move |passing| {
        noted.borrow_mut().extend((passing.member == YUL).then_some(passing.relay));
        vec![passing.frame]
    });
    let mut writes = 0;
    for _ in 0..10 * seconds {
        ban_a_stranger(moot);
        writes += writers.take().len();
    }
    writes
}

#[test]
fn a_ban_wave_costs_an_idle_member_under_two_writes_a_second() {
    let mut moot = idle_yul();
    [OWNER, ANN, MEG].into_iter().for_each(|staff| moot.members[staff].running = false);
    let writes = writes_to_yul(&mut moot, 30);
    assert!((10..2 * 30).contains(&writes), "{writes} in 30 s");
}

#[test]
fn so_it_does_one_whose_channel_is_quiet() {
    let writes = writes_to_yul(&mut dozing_yul(), 30);
    assert!((10..2 * 30).contains(&writes), "{writes} in 30 s");
}

/// Whether the second of two bans, which would have to wait for an idle member's batch, reaches Yul within half a second.
fn takes_bans_at_once(moot: &mut Moot) -> bool {
    (0..2).all(|_| {
        let stranger = SecretKey::random(&mut moot.rng).public();
        forge_ban(moot, stranger);
        (0..20).for_each(|_| moot.tick());
        moot.fold(YUL).is_banned(stranger)
    })
}

#[test]
fn she_takes_bans_at_once_again_when_she_types_or_others_talk_or_the_wave_is_over() {
    let talk = |moot: &mut Moot| {
        for text in ["one", "two"] {
            let now = moot.now().unix_ms;
            moot.post(ANN, text, now);
        }
    };
    let causes: [fn(&mut Moot); 3] =
        [|moot| moot.command(YUL, Command::Typing), talk, |moot| moot.wait(20)];
    for cause in causes {
        let mut moot = dozing_yul();
        assert!(!takes_bans_at_once(&mut moot));
        cause(&mut moot);
        moot.wait(1);
        assert!(takes_bans_at_once(&mut moot));
    }
}

#[test]
fn the_messages_that_wake_her_wait_for_a_ban_that_her_primary_has_dropped() {
    let mut moot = dozing_yul();
    moot.discarding = vec![primary(&moot)];
    let xan = moot.key(XAN);
    forge_ban(&mut moot, xan);
    moot.discarding.clear();
    assert!(!moot.fold(YUL).is_banned(xan));
    let now = moot.now().unix_ms;
    for (author, text) in [(ANN, "not banned"), (XAN, "one"), (XAN, "two")] {
        moot.post(author, text, now);
    }
    (0..25).for_each(|_| moot.tick());
    assert_eq!(moot.shown(YUL), ["not banned"]);
}

#[test]
fn an_idle_member_shows_nothing_by_an_author_whose_ban_was_waiting_for_the_next_batch() {
    for primary_lies in [false, true] {
        let mut moot = idle_yul();
        [OWNER, ANN, MEG].into_iter().for_each(|staff| moot.members[staff].running = false);
        ban_a_stranger(&mut moot);
        moot.discarding = Vec::from_iter(primary_lies.then(|| primary(&moot)));
        let xan = moot.key(XAN);
        forge_ban(&mut moot, xan);
        moot.discarding.clear();
        assert!(!moot.fold(YUL).is_banned(xan));
        let now = moot.now().unix_ms;
        moot.post(XAN, "banned", now);
        moot.post(ANN, "not banned", now);
        (0..25).for_each(|_| moot.tick());
        assert_eq!(moot.shown(YUL), ["not banned"]);
    }
}

#[test]
fn an_idle_member_adopts_a_rotation_without_waiting_for_the_batch_with_its_past() {
    let mut moot = idle_yul();
    let before = moot.epoch();
    for _ in 0..2 {
        let target = SecretKey::random(&mut moot.rng).public();
        let ban = StaffCommand::Ban { targets: vec![target], reason: String::new(), purge: false };
        moot.command(OWNER, Command::Staff(ban));
        moot.wait(1);
    }
    moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
    (0..20).for_each(|_| moot.tick());
    assert_ne!(moot.epoch(), before);
    assert_eq!(moot.fold(YUL).epoch(Scope::Community), Some(moot.epoch()));
}

#[test]
fn idle_members_of_a_large_community_do_not_all_react_to_a_demotion_at_once() {
    let mut moot = idle_yul();
    crate::attestations::grow(&mut moot);
    let moderators = [20, 21, 22, 23].map(|member| moot.key(member));
    for to in moderators {
        let (rank, permissions) = (Rank::MODERATOR, Permissions::MODERATOR);
        moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    }
    let ticks_to_react = moderators.map(|demoted| {
        moot.wait(10);
        moot.command(OWNER, Command::Staff(StaffCommand::Demote(demoted)));
        while moot.fold(YUL).rank(demoted) > Rank::MEMBER {
            moot.tick();
        }
        let names_them = |asked: &Asked| match asked {
            Asked::Record(Request::Open { filter, .. }) => filter.authors.contains(&demoted.into()),
            _ => false,
        };
        // The wait is at most 5 ms for each member, which is a quarter of a tick.
        (0..moot.fold(YUL).member_count(Scope::Community) / 4 + 10).find(|_| {
            moot.tick();
            !moot.requests(0, YUL).any(names_them)
        })
    });
    let moments = BTreeSet::from_iter(ticks_to_react.map(|ticks| ticks.unwrap() / 10));
    assert!(moments.len() > 1, "{ticks_to_react:?}");
}

#[test]
fn an_idle_member_leaves_a_primary_that_drops_two_bans() {
    let mut moot = idle_yul();
    [OWNER, ANN, MEG].into_iter().for_each(|staff| moot.members[staff].running = false);
    let liar = primary(&moot);
    moot.discarding = vec![liar];
    for _ in 0..2 {
        assert_eq!(primary(&moot), liar);
        ban_a_stranger(&mut moot);
        moot.wait(12);
    }
    assert_ne!(primary(&moot), liar);
}

/// Meg's second ban is on every relay, and her first only where a search for it looks.
#[test]
fn an_event_that_comes_before_its_parent_is_folded_before_a_send_and_else_within_seconds() {
    for sends in [true, false] {
        let mut moot = idle_yul();
        [OWNER, ANN, MEG].into_iter().for_each(|staff| moot.members[staff].running = false);
        let ban = |target| Action::Ban { targets: vec![target], reason: None, purge: false };
        let first = moot.draft(MEG, ban(moot.key(XAN))).sign(&moot.secret_key(MEG)).unwrap();
        moot.publish(MEG, |publisher, rng| publisher.control_quietly(&first, rng));
        let stranger = SecretKey::random(&mut moot.rng).public();
        let second =
            moot.forge(MEG, Draft { parents: vec![first.id()], ..moot.draft(MEG, ban(stranger)) });
        moot.wait(1);
        assert!(!moot.fold(YUL).holds(second), "it waits outside the fold");
        if sends {
            moot.command(YUL, Command::Send { channel: moot.general(), body: Body::text("hello") });
            assert!(moot.fold(YUL).holds(second));
        }
        moot.wait(8);
        assert!(moot.fold(YUL).is_placed(second), "sends: {sends}");
    }
}
