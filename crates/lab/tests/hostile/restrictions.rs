//! A later demotion, timeout or lockdown hides nothing that was properly sent before it, and backdating gets round none.

use std::time::Duration;

use folkmoot_client::{Act, Arrival, Command, Event, Hidden, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, Edit, Field, Value};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::message::Body;

use crate::known_bug::known_bug;
use crate::moot::*;
use crate::throttle::Throttle;

const SHOWN: Option<Hidden> = None;
const MARKED: Option<Hidden> = Some(Hidden::Unverified);

fn say(moot: &mut Moot, member: usize, text: &str) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text(text) });
    (0..5).for_each(|_| moot.tick());
    assert!(moot.shown(OWNER).contains(&text), "{text:?} was not sent");
}

fn arrival<'a>(moot: &'a Moot, reader: usize, text: &str) -> &'a Arrival {
    let found = moot.members[reader].events.iter().find_map(|event| match event {
        Event::Message(arrival) if arrival.message.content.body == Body::text(text) => {
            Some(arrival)
        }
        _ => None,
    });
    found.unwrap_or_else(|| panic!("{text:?} never arrived"))
}

/// What a device that has seen none of these posts makes of them in a page of history.
fn read_afresh<const N: usize>(moot: &mut Moot, texts: [&str; N]) -> [Option<Hidden>; N] {
    moot.restart(YUL);
    moot.members[YUL].events.clear();
    moot.wait(3);
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(3);
    texts.map(|text| arrival(moot, YUL, text).hidden)
}

fn start_now(moot: &mut Moot, field: Field) {
    moot.set(OWNER, field, Setting::Number(moot.unix_s()));
}

fn demote(moot: &mut Moot, member: usize) {
    moot.order(OWNER, StaffCommand::Demote(moot.key(member)));
}

fn removal(moot: &Moot, author: usize, text: &str) -> (Field, MessageId) {
    let id = arrival(moot, OWNER, text).message.id;
    (Field::MessageRemoved(moot.key(author), id), id)
}

#[test]
fn a_demotion_keeps_what_was_said_while_only_staff_could_post() {
    for locked_down in [false, true] {
        let mut moot = Moot::new();
        let read_only = Field::ChannelAnnouncementOnly(moot.general());
        start_now(&mut moot, if locked_down { Field::Lockdown } else { read_only });
        moot.wait(10);
        say(&mut moot, ANN, "the rules");
        moot.post(XAN, "never staff", moot.now().unix_ms);
        moot.wait(10);
        assert_eq!(read_afresh(&mut moot, ["the rules"]), [SHOWN]);

        demote(&mut moot, ANN);
        moot.wait(10);
        moot.post(ANN, "too late", moot.now().unix_ms);
        let staff_only = Some(Hidden::StaffOnly);
        assert_eq!(
            read_afresh(&mut moot, ["the rules", "never staff", "too late"]),
            [MARKED, staff_only, staff_only]
        );
    }
}

#[test]
fn a_demotion_keeps_what_staff_said_quickly_in_slow_mode() {
    let mut moot = Moot::new();
    moot.set(OWNER, Field::ChannelSlowMode(moot.general()), Setting::Number(3600));
    moot.wait(10);
    ["one", "two"].iter().for_each(|text| say(&mut moot, MEG, text));
    demote(&mut moot, MEG);
    moot.wait(10);
    say(&mut moot, MEG, "as a member");
    assert_eq!(read_afresh(&mut moot, ["one", "two", "as a member"]), [SHOWN; 3]);
}

#[test]
fn a_restriction_keeps_what_was_said_earlier_in_the_same_second() {
    type Restriction = fn(&Moot) -> (Field, u64);
    let restrictions: [Restriction; 4] = [
        |moot| (Field::Timeout(moot.key(XAN)), moot.unix_s() + 2),
        |moot| (Field::Lockdown, moot.unix_s()),
        |moot| (Field::ChannelAnnouncementOnly(moot.general()), moot.unix_s()),
        |moot| (Field::ChannelSlowMode(moot.general()), 3600),
    ];
    for restriction in restrictions {
        let mut moot = Moot::new();
        let second = moot.unix_s();
        ["one", "two"].iter().for_each(|text| say(&mut moot, XAN, text));
        let (field, number) = restriction(&moot);
        moot.set(OWNER, field, Setting::Number(number));
        let fold = moot.fold(OWNER);
        assert_eq!(fold.event(fold.edition(field).unwrap().1).unwrap().at(), second);
        let verdict = if matches!(field, Field::ChannelSlowMode(_)) { SHOWN } else { MARKED };
        assert_eq!(read_afresh(&mut moot, ["one", "two"]), [verdict; 2], "{field:?}");
        assert_eq!(moot.marked(YUL), []);
    }
}

#[test]
fn a_reader_who_was_away_gets_what_was_said_before_a_demotion() {
    let mut moot = Moot::new();
    let read_only = Field::ChannelAnnouncementOnly(moot.general());
    start_now(&mut moot, read_only);
    moot.members[YUL].running = false;
    moot.wait(10);
    say(&mut moot, ANN, "the rules");
    demote(&mut moot, ANN);
    moot.wait(60);
    moot.wake(YUL);
    moot.wait(10);
    assert!([SHOWN, MARKED].contains(&arrival(&moot, YUL, "the rules").hidden));
}

#[test]
fn a_reader_who_was_away_gets_a_banned_authors_posts_only_as_history() {
    let mut moot = Moot::new();
    moot.members[YUL].running = false;
    moot.wait(10);
    say(&mut moot, XAN, "spam");
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(60);
    moot.restart_with_records(YUL);
    let since_ms = Some(moot.now().unix_ms - 100_000);
    moot.command(YUL, Command::Follow { channel: moot.general(), since_ms });
    moot.wait(10);
    moot.command(YUL, Command::History { channel: moot.general(), until: None, count: 50 });
    moot.wait(3);
    let first = arrival(&moot, YUL, "spam");
    assert_eq!((first.live, first.hidden), (false, MARKED));
}

#[test]
fn a_backdated_post_is_hidden_live_and_marked_in_history_even_after_the_timeout() {
    let mut moot = Moot::new();
    let before = moot.now().unix_ms - 2_000;
    moot.set(OWNER, Field::Timeout(moot.key(XAN)), Setting::Number(moot.unix_s() + 60));
    moot.post(XAN, "backdated", before);
    moot.wait(10);
    moot.post(XAN, "brazen", moot.now().unix_ms);
    assert_eq!(arrival(&moot, YUL, "backdated").hidden, Some(Hidden::TimedOut));
    assert_eq!(read_afresh(&mut moot, ["backdated", "brazen"]), [MARKED, Some(Hidden::TimedOut)]);
    moot.wait(60);
    assert_eq!(read_afresh(&mut moot, ["backdated", "brazen"]), [MARKED, Some(Hidden::TimedOut)]);
    say(&mut moot, XAN, "afterwards");
    assert_eq!(read_afresh(&mut moot, ["afterwards"]), [SHOWN]);
}

#[test]
fn what_was_posted_under_a_restriction_stays_marked_once_that_is_lifted() {
    for is_timeout in [false, true] {
        let mut moot = Moot::new();
        say(&mut moot, YUL, "before");
        moot.wait(2);
        restrict(&mut moot, ANN, is_timeout, 600);
        moot.post(XAN, "brazen", moot.now().unix_ms);
        say(&mut moot, MEG, "by staff");
        let field = if is_timeout { Field::Timeout(moot.key(XAN)) } else { Field::Lockdown };
        moot.members[ANN].fast_ms = 1_900;
        moot.set(ANN, field, Setting::Number(0));
        say(&mut moot, XAN, "just after");
        let read = read_afresh(&mut moot, ["before", "brazen", "by staff", "just after"]);
        assert_eq!(read, [SHOWN, MARKED, SHOWN, SHOWN], "timeout: {is_timeout}");
    }
}

#[test]
fn a_rogue_who_is_undone_and_demoted_leaves_no_mark_on_history() {
    let mut moot = Moot::new();
    say(&mut moot, XAN, "before");
    moot.set(MEG, Field::Lockdown, Setting::Number(1));
    moot.set(OWNER, Field::Lockdown, Setting::Number(0));
    demote(&mut moot, MEG);
    assert_eq!(read_afresh(&mut moot, ["before"]), [SHOWN]);
}

#[test]
fn a_live_post_that_may_precede_a_restriction_is_kept_as_history() {
    type Restriction = fn(&Moot) -> (Field, u64);
    let restrictions: [Restriction; 2] = [
        |moot| (Field::Timeout(moot.key(XAN)), moot.unix_s() + 600),
        |moot| (Field::Lockdown, moot.unix_s()),
    ];
    for restriction in restrictions {
        let mut moot = Moot::new();
        let before = moot.now().unix_ms;
        moot.wait(2);
        let (field, number) = restriction(&moot);
        moot.set(OWNER, field, Setting::Number(number));
        ["slow", "slower"].iter().for_each(|text| moot.post(XAN, text, before));
        moot.wait(10);
        moot.post(XAN, "brazen", moot.now().unix_ms);
        moot.wait(40);
        let events = &moot.members[YUL].events;
        let kept = events.iter().filter_map(|event| match event {
            Event::Message(arrival) if [SHOWN, MARKED].contains(&arrival.hidden) => {
                Some((arrival.message.sent_ms, arrival.live, arrival.hidden))
            }
            _ => None,
        });
        assert_eq!(Vec::from_iter(kept), [(before, false, MARKED); 2], "{field:?}");
        assert!(events.iter().any(|event| matches!(event, Event::Unannounced { .. })));
    }
}

#[test]
fn a_post_under_a_later_epoch_is_later_whatever_its_date() {
    let mut moot = Moot::new();
    let read_only = Field::ChannelAnnouncementOnly(moot.general());
    start_now(&mut moot, read_only);
    moot.wait(10);
    let before = moot.now().unix_ms;
    demote(&mut moot, ANN);
    moot.order(OWNER, StaffCommand::Rotate(folkmoot_protocol::ids::Scope::Community));
    moot.post(ANN, "backdated", before);
    assert_eq!(read_afresh(&mut moot, ["backdated"]), [Some(Hidden::StaffOnly)]);
}

#[test]
fn a_demotion_gives_no_force_to_what_a_junior_did_to_their_senior() {
    let mut moot = Moot::new();
    say(&mut moot, ANN, "the rules");
    let (removed, id) = removal(&moot, ANN, "the rules");
    let timeout = Edit { field: Field::Timeout(moot.key(ANN)), value: Value::Number(u64::MAX) };
    let edits = vec![timeout, Edit { field: removed, value: Value::Flag(true) }];
    moot.forge(MEG, moot.draft(MEG, Action::Edit { edits }));
    moot.wait(10);
    say(&mut moot, ANN, "more rules");
    demote(&mut moot, ANN);
    assert_eq!(read_afresh(&mut moot, ["the rules", "more rules"]), [SHOWN; 2]);

    moot.set(MEG, removed, Setting::Flag(true));
    let view = moot.members[YUL].client.view();
    assert_eq!(view.hides(moot.general(), moot.key(ANN), id), Some(Hidden::RemovedByStaff));
}

#[test]
fn what_a_moderator_removed_stays_removed_after_their_demotion() {
    let mut moot = Moot::new();
    say(&mut moot, XAN, "spam");
    let (removed, _) = removal(&moot, XAN, "spam");
    moot.set(MEG, removed, Setting::Flag(true));
    demote(&mut moot, MEG);
    assert_eq!(read_afresh(&mut moot, ["spam"]), [Some(Hidden::RemovedByStaff)]);
}

/// What a new device makes of a reaction that Xan dates a minute before the restriction.
fn backdated_reaction(field: fn(&Moot) -> (Field, u64), rotates: bool) -> Option<Hidden> {
    let mut moot = Moot::new();
    say(&mut moot, ANN, "the rules");
    let (to, before) = (arrival(&moot, OWNER, "the rules").message.id, moot.now().unix_ms);
    moot.wait(60);
    let (field, number) = field(&moot);
    moot.set(OWNER, field, Setting::Number(number));
    if rotates {
        moot.order(OWNER, StaffCommand::Rotate(folkmoot_protocol::ids::Scope::Community));
    }
    let body = Body::React { to, emoji: "x".into(), on: true };
    let (content, sealed, address) = moot.seal_body(XAN, body.clone(), before);
    moot.publish(XAN, |publisher, _| publisher.message(&content, &sealed, &address));
    read_afresh(&mut moot, []);
    let found = moot.members[YUL].events.iter().find_map(|event| match event {
        Event::Message(arrival) if arrival.message.content.body == body => Some(arrival.hidden),
        _ => None,
    });
    found.expect("it never arrived")
}

/// A store leaves a marked reaction out.
#[test]
fn a_backdated_reaction_is_marked_during_a_timeout_or_if_its_key_is_from_a_lockdown() {
    let timeout = |moot: &Moot| (Field::Timeout(moot.key(XAN)), moot.unix_s() + 600);
    let lockdown = |moot: &Moot| (Field::Lockdown, moot.unix_s());
    assert_eq!(backdated_reaction(timeout, false), MARKED);
    assert_eq!(backdated_reaction(lockdown, true), MARKED);
    // This is just what a reaction from before the lockdown looks like.
    assert_eq!(backdated_reaction(lockdown, false), SHOWN);
}

/// Xan's post is saved on three slow relays, and reaches Yul 4 s after a lockdown that began 8 s after it.
fn hears_of_a_slow_post(locked_down: bool) -> bool {
    let mut moot = Moot::on(8, true);
    moot.relay_lag = [0, 1, 2].map(|relay| (relay, Duration::from_secs(12))).into();
    let others = moot.relays.split_off(3);
    moot.post(XAN, "in good time", moot.now().unix_ms);
    moot.relays.extend(others);
    moot.wait(8);
    if locked_down {
        start_now(&mut moot, Field::Lockdown);
    }
    moot.wait(60);
    moot.set(OWNER, Field::Lockdown, Setting::Number(0));
    moot.wait(60);
    moot.members[YUL].events.iter().any(|event| match event {
        Event::Message(arrival) => [SHOWN, MARKED].contains(&arrival.hidden),
        Event::Gap { .. } => true,
        _ => false,
    })
}

#[test]
fn a_follower_gets_a_slow_post_from_before_a_lockdown_or_is_told_of_a_gap() {
    assert!(hears_of_a_slow_post(false));
    assert!(hears_of_a_slow_post(true));
}

/// Ann's edit is lost on its way, and she is offline for a minute, in which Xan posts. Gives the arrival of that post at the owner's.
fn restrict_late(moot: &mut Moot, field: Field, number: u64) -> Arrival {
    moot.swallowing = Vec::from_iter(0..moot.relays.len());
    moot.command(ANN, Command::Staff(StaffCommand::Edit(vec![(field, Setting::Number(number))])));
    moot.wait(1);
    assert!(moot.fold(ANN).edition(field).is_some() && moot.fold(OWNER).edition(field).is_none());
    (moot.members[ANN].running, moot.swallowing) = (false, Vec::new());
    moot.wait(20);
    say(moot, XAN, "meanwhile");
    moot.wait(40);
    arrival(moot, OWNER, "meanwhile").clone()
}

#[test]
fn a_restriction_that_reaches_the_relays_late_hides_nothing_from_before_then() {
    for kind in 0..3 {
        let mut moot = Moot::new();
        let (xan, channel, now) = (moot.key(XAN), moot.general(), moot.unix_s());
        let (field, number) = [
            (Field::Lockdown, now),
            (Field::ChannelAnnouncementOnly(channel), now),
            (Field::Timeout(xan), now + 3_600),
        ][kind];
        let post = restrict_late(&mut moot, field, number);
        moot.restart_with_records(ANN);
        moot.wait(120);
        let view = moot.members[OWNER].client.view();
        assert!(view.rules_out(xan, channel, Act::Write, moot.now().unix_ms), "{field:?}");
        assert!(!view.rules_out(xan, channel, Act::Write, post.at_ms), "{field:?}");
        assert_eq!(read_afresh(&mut moot, ["meanwhile"]), [MARKED], "{field:?}");
        let ann = moot.key(ANN);
        assert_eq!(view.authority().events().filter(|event| event.signer() == ann).count(), 2);
    }
}

#[test]
fn a_late_lockdown_is_not_started_again_over_a_newer_decision() {
    let mut moot = Moot::new();
    let now = moot.unix_s();
    restrict_late(&mut moot, Field::Lockdown, now);
    start_now(&mut moot, Field::Lockdown);
    moot.set(OWNER, Field::Lockdown, Setting::Number(0));
    moot.restart_with_records(ANN);
    moot.wait(30);
    say(&mut moot, XAN, "afterwards");
}

/// Ann's lockdown or timeout is lost on its way. Xan posts, and after `delay_s` in all Ann's next run delivers it. With
/// `is_lost`, her device is gone as soon as it has. Gives what a new device makes of the post.
fn read_after_a_delay(is_timeout: bool, delay_s: u64, is_lost: bool) -> Option<Hidden> {
    let mut moot = Moot::new();
    let signed = moot.unix_s();
    let (field, number) = match is_timeout {
        true => (Field::Timeout(moot.key(XAN)), signed + 3_600),
        false => (Field::Lockdown, signed),
    };
    moot.swallowing = Vec::from_iter(0..moot.relays.len());
    moot.command(ANN, Command::Staff(StaffCommand::Edit(vec![(field, Setting::Number(number))])));
    moot.wait(1);
    (moot.members[ANN].running, moot.swallowing) = (false, Vec::new());
    moot.wait(12);
    say(&mut moot, XAN, "meanwhile");
    assert_eq!(read_afresh(&mut moot, ["meanwhile"]), [SHOWN]);
    moot.wait(signed + delay_s - moot.unix_s());
    // She must not hear that it is saved, if she is never to sign it again.
    moot.tamper = Box::new(move |p| {
        let is_unheard = is_lost && p.member == ANN && p.frame.is_ok();
        Vec::from_iter((!is_unheard).then_some(p.frame))
    });
    moot.restart_with_records(ANN);
    let has_arrived = (0..500).any(|_| {
        moot.tick();
        moot.fold(OWNER).edition(field).is_some()
    });
    assert!(has_arrived);
    moot.members[ANN].running = !is_lost;
    moot.wait(120);
    let [hidden] = read_afresh(&mut moot, ["meanwhile"]);
    hidden
}

#[test]
fn a_restriction_that_is_under_half_a_minute_late_hides_nothing_from_before_then() {
    for is_timeout in [false, true] {
        assert_eq!(read_after_a_delay(is_timeout, 60, false), MARKED);
        let hidden = read_after_a_delay(is_timeout, 22, false);
        assert!([SHOWN, MARKED].contains(&hidden));
    }
}

#[test]
fn a_late_restriction_that_is_never_signed_again_hides_nothing_from_before_then() {
    for is_timeout in [false, true] {
        assert_eq!(read_after_a_delay(is_timeout, 60, false), MARKED);
        let hidden = read_after_a_delay(is_timeout, 60, true);
        assert!([SHOWN, MARKED].contains(&hidden));
    }
}

/// Loses what `signer` signs for `command` on its way, and stops her.
fn sign_unheard(moot: &mut Moot, signer: usize, command: StaffCommand) {
    let held = moot.fold(signer).events().len();
    moot.swallowing = Vec::from_iter(0..moot.relays.len());
    moot.command(signer, Command::Staff(command));
    moot.wait(1);
    assert!(moot.fold(signer).events().len() > held);
    (moot.members[signer].running, moot.swallowing) = (false, Vec::new());
    moot.wait(10);
}

#[test]
fn late_slow_mode_hides_nothing_from_before_then() {
    let mut moot = Moot::new();
    let edits = vec![(Field::ChannelSlowMode(moot.general()), Setting::Number(3600))];
    sign_unheard(&mut moot, ANN, StaffCommand::Edit(edits));
    ["one", "two"].iter().for_each(|text| say(&mut moot, XAN, text));
    moot.restart_with_records(ANN);
    moot.wait(10);
    assert_eq!(read_afresh(&mut moot, ["one", "two"]), [SHOWN; 2]);
    assert_eq!(moot.marked(YUL), []);
}

#[test]
fn a_late_demotion_hides_no_announcement_from_before_then() {
    let mut moot = Moot::new();
    let (read_only, meg) = (Field::ChannelAnnouncementOnly(moot.general()), moot.key(MEG));
    start_now(&mut moot, read_only);
    sign_unheard(&mut moot, ANN, StaffCommand::Demote(meg));
    say(&mut moot, MEG, "the rules");
    moot.restart_with_records(ANN);
    moot.wait(10);
    moot.post(MEG, "too late", moot.now().unix_ms);
    let read = read_afresh(&mut moot, ["the rules", "too late"]);
    assert_eq!(read, [MARKED, Some(Hidden::StaffOnly)]);
}

/// Her lockdown and the owner's edit are two heads, which a steward would join.
#[test]
fn a_steward_does_not_confirm_her_own_lockdown_before_it_is_saved() {
    let mut moot = Moot::new();
    let edits = vec![(Field::Lockdown, Setting::Number(moot.unix_s()))];
    sign_unheard(&mut moot, OWNER, StaffCommand::Edit(edits));
    moot.set(ANN, Field::ChannelPosition(moot.general()), Setting::Number(1));
    moot.swallowing = Vec::from_iter(0..moot.relays.len());
    moot.restart_with_records(OWNER);
    moot.wait(30);
    (moot.members[OWNER].running, moot.swallowing) = (false, Vec::new());
    moot.post(XAN, "meanwhile", moot.now().unix_ms);
    moot.wait(10);
    moot.restart_with_records(OWNER);
    moot.wait(10);
    moot.post(XAN, "brazen", moot.now().unix_ms);
    assert_eq!(read_afresh(&mut moot, ["meanwhile", "brazen"]), [MARKED, Some(Hidden::StaffOnly)]);
}

#[test]
fn many_timeouts_on_relays_that_limit_events_take_one_merge_and_hold_nothing_for_good() {
    let mut moot = Moot::on(3, false);
    moot.throttle = Some(Throttle::new(1, 5));
    let until = Setting::Number(moot.unix_s() + 86_400);
    for _ in 0..60 {
        let raider = SecretKey::random(&mut moot.rng).public();
        let edits = vec![(Field::Timeout(raider), until.clone())];
        moot.command(MEG, Command::Staff(StaffCommand::Edit(edits)));
    }
    moot.wait(5);
    moot.command(MEG, Command::Send { channel: moot.general(), body: Body::text("hello") });
    moot.wait(300);
    assert_eq!((moot.members[MEG].client.status().unsaved, moot.shown(OWNER)), (0, vec!["hello"]));
    let meg = moot.key(MEG);
    assert_eq!(moot.fold(OWNER).events().filter(|event| event.signer() == meg).count(), 61);
}

/// Gives a lockdown, or a timeout of Xan, for so many seconds. With none, it is lifted.
fn restrict(moot: &mut Moot, by: usize, is_timeout: bool, seconds: u64) {
    let (field, number) = match is_timeout {
        true => (Field::Timeout(moot.key(XAN)), moot.unix_s() + seconds),
        false => (Field::Lockdown, moot.unix_s()),
    };
    moot.set(by, field, Setting::Number(if seconds == 0 { 0 } else { number }));
    moot.wait(10);
}

#[test]
fn a_second_restriction_uncovers_nothing_that_was_sent_under_the_first() {
    for (is_timeout, hidden) in [(false, Hidden::StaffOnly), (true, Hidden::TimedOut)] {
        let mut moot = Moot::new();
        restrict(&mut moot, ANN, is_timeout, 600);
        moot.post(XAN, "brazen", moot.now().unix_ms);
        moot.wait(10);
        restrict(&mut moot, OWNER, is_timeout, 3_600);
        assert_eq!(read_afresh(&mut moot, ["brazen"]), [Some(hidden)]);
    }
}

#[test]
fn nor_does_it_hide_what_was_said_while_the_first_was_lifted_or_cut_short() {
    for (is_timeout, seconds) in [(false, 0), (true, 0), (true, 3)] {
        let mut moot = Moot::new();
        restrict(&mut moot, ANN, is_timeout, 600);
        restrict(&mut moot, ANN, is_timeout, seconds);
        say(&mut moot, XAN, "in between");
        moot.wait(10);
        restrict(&mut moot, OWNER, is_timeout, 3_600);
        assert_eq!(read_afresh(&mut moot, ["in between"]), [MARKED], "{is_timeout} {seconds}");
    }
}

/// Ann's lockdown is saved at once. With `is_lost`, her device is gone before it can sign the merge that says so.
fn under_a_lockdown(is_lost: bool) -> Moot {
    let mut moot = Moot::new();
    moot.tamper = Box::new(move |p| {
        let is_unheard = is_lost && p.member == ANN && p.frame.is_ok();
        Vec::from_iter((!is_unheard).then_some(p.frame))
    });
    let edits = vec![(Field::Lockdown, Setting::Number(moot.unix_s()))];
    moot.command(ANN, Command::Staff(StaffCommand::Edit(edits)));
    moot.wait(1);
    moot.members[ANN].running = !is_lost;
    assert!(moot.fold(YUL).edition(Field::Lockdown).is_some());
    moot
}

fn read_of_a_later_post(moot: &mut Moot, text: &'static str) -> Option<Hidden> {
    moot.wait(10);
    moot.post(XAN, text, moot.now().unix_ms);
    let [hidden] = read_afresh(moot, [text]);
    hidden
}

fn read_of_a_post_under_a_lockdown(is_lost: bool) -> Option<Hidden> {
    read_of_a_later_post(&mut under_a_lockdown(is_lost), "brazen")
}

/// A limit in the threat model: an honest post from before a late lockdown looks the same.
#[test]
fn with_no_staff_online_a_post_under_a_lockdown_is_only_marked_until_one_of_them_confirms_it() {
    let mut moot = under_a_lockdown(true);
    (OWNER..=MEG).for_each(|staff| moot.members[staff].running = false);
    let unconfirmed = read_of_a_later_post(&mut moot, "before the merge");
    assert!([MARKED, Some(Hidden::StaffOnly)].contains(&unconfirmed), "{unconfirmed:?}");
    known_bug("unconfirmed-lockdown-shows-posts", unconfirmed == Some(Hidden::StaffOnly));
    moot.forge(MEG, moot.draft(MEG, Action::Merge { packed: false }));
    assert_eq!(read_of_a_later_post(&mut moot, "after it"), Some(Hidden::StaffOnly));
}

#[test]
fn a_post_under_a_lockdown_is_hidden_though_its_signer_is_gone_before_confirming_it() {
    let staff_only = Some(Hidden::StaffOnly);
    assert_eq!(read_of_a_post_under_a_lockdown(false), staff_only);
    assert_eq!(read_of_a_post_under_a_lockdown(true), staff_only);
}
