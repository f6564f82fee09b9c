//! A message can reach a reader long before the admission of its author does.

use std::time::Duration;

use folkmoot_client::{Event, Hidden, Hold, PostMark, StaffCommand};
use folkmoot_protocol::control::{
    Action, ControlEvent, Draft, Edit, Field, Permissions, Rank, Value,
};
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::message::Body;

use crate::moot::*;
use crate::obstruction::rotation_without_keys;

/// Xan is banned while no steward is online, so Xan still holds the current key.
fn with_xan_banned() -> Moot {
    let mut moot = Moot::new();
    moot.members[OWNER].running = false;
    moot.ban(ANN, moot.key(XAN));
    moot.wait(5);
    assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
    moot
}

/// A grant lifts the ban and admits the account in one event.
fn readmit_xan(moot: &mut Moot) {
    let (to, rank, permissions) = (moot.key(XAN), Rank::MODERATOR, Permissions::INVITES);
    moot.order(ANN, StaffCommand::Grant { to, rank, permissions, role: None });
}

/// The relays go on passing chat to the reader, but no control events.
fn hide_the_log_from(moot: &mut Moot, reader: usize) {
    let control = moot.address.control.clone();
    moot.tamper = Box::new(move |passing| {
        let is_control =
            passing.envelope().is_some_and(|event| control.open(&event.content).is_ok());
        if is_control && passing.member == reader { Vec::new() } else { vec![passing.frame] }
    });
}

#[test]
fn a_message_is_shown_however_long_its_authors_readmission_takes_to_follow_it() {
    for late_s in [1, 30, 300] {
        let mut moot = with_xan_banned();
        hide_the_log_from(&mut moot, YUL);
        readmit_xan(&mut moot);
        moot.post(XAN, "I am back", moot.now().unix_ms);
        moot.wait(late_s);
        assert!(moot.shown(YUL).is_empty());

        moot.tamper = Box::new(|passing| vec![passing.frame]);
        moot.wake(YUL);
        moot.wait(10);
        assert_eq!(moot.shown(YUL), ["I am back"], "the readmission came {late_s} s late");
    }
}

#[test]
fn what_an_account_sent_while_banned_stays_hidden_after_its_readmission_whatever_its_date() {
    for banned_s in [5, 30] {
        let mut moot = with_xan_banned();
        moot.post(XAN, "dated truly", moot.now().unix_ms);
        moot.post(XAN, "dated ahead", moot.now().unix_ms + 60_000);
        moot.wait(banned_s);
        readmit_xan(&mut moot);
        moot.post(XAN, "I am back", moot.now().unix_ms);
        moot.wait(5);
        assert_eq!(moot.shown(YUL), ["I am back"], "readmitted after {banned_s} s");
    }
}

#[test]
fn a_newcomers_message_is_shown_however_long_their_admission_takes_to_follow_it() {
    let mut moot = Moot::new();
    let invite = moot.invite();
    hide_the_log_from(&mut moot, YUL);
    let newcomer = moot.arrive(&invite);
    moot.wait(10);
    moot.post(newcomer, "hello", moot.now().unix_ms);
    moot.wait(300);
    assert!(moot.shown(YUL).is_empty());

    moot.tamper = Box::new(|passing| vec![passing.frame]);
    moot.order(ANN, StaffCommand::Invite(Default::default()));
    moot.wait(60);
    assert_eq!(moot.shown(YUL), ["hello"]);
}

/// Xan posts while Yul, on a slow line, is still searching for what lies below Meg's ban of him. Gives what she has shown in the end.
fn shown_despite_a_waiting_ban(has_a_past: bool) -> Vec<String> {
    let mut moot = Moot::on(8, true);
    (OWNER..=XAN).for_each(|member| moot.members[member].running = false);
    moot.members[YUL].lag = Duration::from_secs(2);
    let mut parents = moot.draft(MEG, Action::Merge { packed: false }).parents;
    if !has_a_past {
        parents = vec![EventId([7; 32])];
    }
    for _ in 0..6 {
        let draft = Draft { parents, ..moot.draft(MEG, Action::Merge { packed: false }) };
        let event = draft.sign(&moot.secret_key(MEG)).unwrap();
        moot.publish(MEG, |publisher, rng| publisher.control_quietly(&event, rng));
        parents = vec![event.id()];
    }
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    let ban = moot.forge(MEG, Draft { parents, ..moot.draft(MEG, ban) });
    moot.wait(4);
    moot.post(XAN, "spam", moot.now().unix_ms);
    moot.post(ANN, "hello", moot.now().unix_ms);
    moot.wait(4);
    assert!(moot.fold(YUL).holds(ban) && !moot.fold(YUL).is_placed(ban));
    assert!(moot.shown(YUL).contains(&"hello"), "nobody else waits for the gap");
    moot.wait(120);
    assert_eq!(moot.fold(YUL).is_banned(moot.key(XAN)), has_a_past);
    assert_eq!(moot.marked(YUL), [("spam", PostMark::RemovalPending)]);
    let last_verdict = moot.members[YUL].events.iter().rev().find_map(|event| match event {
        Event::Message(it) if it.message.content.body == Body::text("spam") => Some(it.hidden),
        _ => None,
    });
    assert_eq!(last_verdict, Some(has_a_past.then_some(Hidden::AuthorRemoved)));
    moot.shown(YUL).into_iter().map(String::from).collect()
}

#[test]
fn a_ban_that_waits_for_its_past_marks_its_targets_posts_even_if_that_never_comes() {
    assert_eq!([true, false].map(shown_despite_a_waiting_ban), [["hello"]; 2]);
}

/// Meg bans Xan. Gives the ban, and its parent, which no relay has.
fn ban_without_its_past(moot: &mut Moot) -> (EventId, ControlEvent) {
    let past = moot.draft(MEG, Action::Merge { packed: false });
    let past = past.sign(&moot.secret_key(MEG)).unwrap();
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    (moot.forge(MEG, Draft { parents: vec![past.id()], ..moot.draft(MEG, ban) }), past)
}

/// Meg bans Xan, and `rotator` follows that with a rotation. No relay has the ban's parent, which is returned. Xan posts when
/// Yul's search for it is long over.
fn post_below_a_waiting_rotation(rotator: usize) -> (Moot, ControlEvent) {
    let mut moot = Moot::on(8, true);
    (OWNER..=XAN).for_each(|member| moot.members[member].running = false);
    let (ban, past) = ban_without_its_past(&mut moot);
    let rotation = rotation_without_keys(&mut moot, rotator);
    moot.forge(rotator, Draft { parents: vec![ban], ..rotation });
    moot.wait(60);
    moot.post(XAN, "spam", moot.now().unix_ms);
    moot.post(ANN, "hello", moot.now().unix_ms);
    moot.wait(60);
    (moot, past)
}

#[test]
fn a_waiting_ban_holds_its_targets_posts_for_as_long_as_a_rotation_holds_sends() {
    for rotator in [OWNER, ANN] {
        let (mut moot, past) = post_below_a_waiting_rotation(rotator);
        assert_eq!(moot.members[YUL].client.status().hold, Some(Hold::CatchingUp));
        assert_eq!(moot.shown(YUL), ["hello"]);
        moot.publish(MEG, |publisher, rng| publisher.control(&past, 0, rng));
        moot.wait(10);
        assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
        assert_eq!(moot.shown(YUL), ["hello"]);
    }
}

#[test]
fn a_ban_with_no_rotation_marks_its_targets_posts_until_its_past_comes() {
    let shows_spam = [false, true].map(|is_past_late| {
        let mut moot = Moot::on(8, true);
        (OWNER..=XAN).for_each(|member| moot.members[member].running = false);
        let (_, past) = ban_without_its_past(&mut moot);
        let publish_past =
            |moot: &mut Moot| moot.publish(MEG, |publisher, rng| publisher.control(&past, 0, rng));
        if !is_past_late {
            publish_past(&mut moot);
        }
        moot.wait(60);
        moot.post(XAN, "spam", moot.now().unix_ms);
        moot.wait(10);
        publish_past(&mut moot);
        moot.wait(10);
        assert!(moot.fold(YUL).is_banned(moot.key(XAN)));
        moot.shown(YUL).contains(&"spam")
    });
    assert_eq!(shows_spam, [false; 2]);
}

#[test]
fn a_moderator_cannot_silence_a_member_by_adding_a_rotation_to_such_a_ban() {
    let (moot, _) = post_below_a_waiting_rotation(MEG);
    assert_eq!(moot.shown(YUL), ["hello"]);
    assert_eq!(moot.marked(YUL), [("spam", PostMark::RemovalPending)]);
}

#[test]
fn what_such_a_ban_has_marked_loses_its_mark_once_its_signer_is_demoted() {
    for (demoted, shown) in [(ANN, &["hello"][..]), (MEG, &["hello", "spam"])] {
        let (mut moot, _) = post_below_a_waiting_rotation(ANN);
        moot.forge(OWNER, moot.draft(OWNER, Action::Demote { target: moot.key(demoted) }));
        moot.wait(30);
        assert_eq!(moot.shown(YUL), shown, "{demoted}");
        assert_eq!(moot.marked(YUL), [("spam", PostMark::RemovalPending)]);
    }
}

/// Xan is banned, Yul's primary misses that, and he posts 12 s later. Says whether she shows it, if she is paused for so long meanwhile,
/// and then takes `lag` to read what comes.
fn shows_a_post_from_after_a_ban(paused_s: u64, lag: Duration) -> bool {
    let mut moot = Moot::on(8, true);
    moot.wait(10);
    (OWNER..=XAN).for_each(|member| moot.members[member].running = false);
    let relays = moot.members[YUL].client.status().relays;
    // With any lag, frames wait for a member who is not running, as in her sockets.
    (moot.members[YUL].lag, moot.members[YUL].running) = (TICK, paused_s == 0);
    moot.swallowing = Vec::from_iter(relays.iter().position(|relay| relay.primary));
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    moot.forge(MEG, moot.draft(MEG, ban));
    moot.swallowing.clear();
    moot.wait(12);
    moot.post(XAN, "spam", moot.now().unix_ms);
    moot.post(ANN, "hello", moot.now().unix_ms);
    moot.wait(paused_s.saturating_sub(12));
    (moot.members[YUL].lag, moot.members[YUL].running) = (lag, true);
    moot.wait(10);
    assert!(moot.fold(YUL).is_banned(moot.key(XAN)) && moot.shown(YUL).contains(&"hello"));
    moot.shown(YUL).contains(&"spam")
}

#[test]
fn a_reader_who_was_paused_takes_in_a_ban_before_its_targets_later_posts() {
    for paused_s in [0, 13, 16, 20, 25, 30, 60] {
        assert!(!shows_a_post_from_after_a_ban(paused_s, TICK), "{paused_s} s");
    }
}

/// Chat waits only 2 s for the relays' answers, and is then marked until they come.
#[test]
fn and_so_does_one_who_is_slow_to_read_the_answers() {
    assert!(!shows_a_post_from_after_a_ban(13, Duration::from_secs(3)));
}

#[test]
fn new_chat_does_not_overtake_what_a_pause_has_held() {
    let mut moot = Moot::on(8, true);
    moot.wait(10);
    (OWNER..=XAN).for_each(|member| moot.members[member].running = false);
    (moot.members[YUL].lag, moot.members[YUL].running) = (Duration::from_millis(200), false);
    moot.wait(13);
    let texts = Vec::from_iter((0..40).map(|number| format!("m{number}")));
    for (number, text) in texts.iter().enumerate() {
        moot.members[YUL].running = number >= 10;
        moot.post(ANN, text, moot.now().unix_ms);
        (0..2).for_each(|_| moot.tick());
    }
    moot.wait(5);
    assert_eq!(moot.shown(YUL), texts);
}

/// As when a partition heals, and the other side's chat comes ahead of what lies below its lockdown.
#[test]
fn a_restriction_that_waits_for_its_past_marks_posts_for_a_while() {
    for (is_lockdown, has_a_past) in [(true, true), (false, true), (true, false)] {
        let mut moot = Moot::on(8, true);
        (OWNER..=XAN).for_each(|member| moot.members[member].running = false);
        let past = moot.draft(MEG, Action::Merge { packed: false });
        let past = past.sign(&moot.secret_key(MEG)).unwrap();
        let (field, number) = match is_lockdown {
            true => (Field::Lockdown, moot.unix_s()),
            false => (Field::Timeout(moot.key(XAN)), moot.unix_s() + 3_600),
        };
        let edits = vec![Edit { field, value: Value::Number(number) }];
        moot.forge(
            MEG,
            Draft { parents: vec![past.id()], ..moot.draft(MEG, Action::Edit { edits }) },
        );
        moot.wait(8);
        moot.post(XAN, "spam", moot.now().unix_ms);
        moot.post(ANN, "hello", moot.now().unix_ms);
        moot.wait(2);
        assert_eq!(
            (moot.shown(YUL), moot.marked(YUL)),
            (vec!["hello"], vec![("spam", PostMark::RemovalPending)])
        );
        if has_a_past {
            moot.publish(MEG, |publisher, rng| publisher.control(&past, 0, rng));
        }
        moot.wait(130);
        assert_eq!(moot.shown(YUL).contains(&"spam"), !has_a_past);
    }
}
