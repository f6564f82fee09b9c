//! Staff who keep part of the log from those who were away, so that a later ban cannot be placed.

use std::sync::Arc;

use folkmoot_client::{Command, Event, Progress, Setting, StaffCommand};
use folkmoot_protocol::control::{Action, ControlEvent, Draft, Field, Permissions, Rank};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::{Envelope, KIND, Payload, Place};

use crate::moot::*;
use crate::throttle::Throttle;

/// A second moderator, who is honest.
pub const MAX: usize = 5;

pub fn say(moot: &mut Moot, member: usize) {
    moot.command(member, Command::Send { channel: moot.general(), body: Body::text("secret") });
}

pub fn sealed_under(moot: &Moot, member: usize) -> Vec<EventId> {
    let epoch = |event: &Event| match event {
        Event::Outbox { progress: Progress::Sending { epoch }, .. } => Some(*epoch),
        _ => None,
    };
    moot.members[member].events.iter().filter_map(epoch).collect()
}

pub fn only_run(moot: &mut Moot, running: &[usize]) {
    let all = 0..moot.members.len();
    all.for_each(|member| moot.members[member].running = running.contains(&member));
}

pub fn with_two_moderators(feeds: bool) -> Moot {
    let mut moot = Moot::on(8, feeds);
    let invite = moot.invite();
    moot.arrive(&invite);
    moot.wait(5);
    let (to, rank, permissions) = (moot.key(MAX), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(OWNER, StaffCommand::Grant { to, rank, permissions, role: None });
    moot
}

pub fn long_ban(moot: &mut Moot, bytes: usize) -> Action {
    let targets = vec![SecretKey::random(&mut moot.rng).public()];
    Action::Ban { targets, purge: false, reason: Some(vec![0; bytes].into()) }
}

/// Meg cites a chain by throwaway keys, which only those online are shown, and says that it is packed.
pub fn hide_a_past(moot: &mut Moot, events: usize, bytes: usize) {
    hide_a_past_above(moot, moot.fold(OWNER).heads().collect(), events, bytes);
}

fn hide_a_past_above(moot: &mut Moot, mut parents: Vec<EventId>, events: usize, bytes: usize) {
    let mut chain: Vec<ControlEvent> = Vec::new();
    for _ in 0..events {
        let action = long_ban(moot, bytes);
        let draft = Draft { parents, ..moot.draft(XAN, action) };
        chain.push(draft.sign(&SecretKey::random(&mut moot.rng)).unwrap());
        parents = vec![chain[chain.len() - 1].id()];
    }
    let merge =
        moot.forge(MEG, Draft { parents, ..moot.draft(MEG, Action::Merge { packed: true }) });
    for event in chain.iter().rev() {
        let payload = Payload::Control(Box::new((**event).clone()));
        moot.publish(MEG, |publisher, rng| publisher.payload(&payload, &[Place::Control], rng));
        moot.tick();
    }
    moot.wait(2);
    // These push the chain out of the newest few, which a returner is sent unasked.
    let (key, control) = (moot.secret_key(MEG), moot.address.control.address(Place::Control));
    for number in 0..16 {
        let junk = Envelope::under(None, &key, KIND, moot.unix_s(), &[control], &[number; 50]);
        moot.publish(MEG, |_, _| junk);
    }
    moot.wait(2);
    assert!(moot.fold(ANN).is_placed(merge));
}

/// Max bans Xan and rotates. Gives that epoch.
pub fn max_locks_xan_out(moot: &mut Moot) -> EventId {
    moot.ban(MAX, moot.key(XAN));
    moot.order(MAX, StaffCommand::Rotate(Scope::Community));
    moot.wait(20);
    moot.fold(MAX).epoch(Scope::Community).unwrap()
}

#[test]
fn a_moderators_ban_is_not_hidden_by_anothers_past() {
    for feeds in [false, true] {
        let mut moot = with_two_moderators(feeds);
        only_run(&mut moot, &[ANN, MAX]);
        hide_a_past(&mut moot, 30, 50);
        let epoch = max_locks_xan_out(&mut moot);
        // The owner's steward was away too, and must not rotate as if there had been no ban.
        only_run(&mut moot, &[]);
        [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
        say(&mut moot, YUL);
        moot.wait(90);
        assert!(sealed_under(&moot, YUL).iter().all(|&used| used == epoch), "feeds: {feeds}");
        assert!(!moot.fold(OWNER).terms(moot.key(MAX)).is_empty());

        moot.members[OWNER].log = moot.members[MAX].log.clone();
        moot.restart(OWNER);
        moot.wait(400);
        assert_eq!(sealed_under(&moot, YUL), [epoch], "a steward supplies the past");
    }
}

#[test]
fn a_moderators_ban_is_not_hidden_by_deleting_what_it_cites() {
    let mut moot = with_two_moderators(false);
    only_run(&mut moot, &[MEG, MAX]);
    let field = Field::ChannelSlowMode(moot.general());
    (0..2).for_each(|_| moot.set(MEG, field, Setting::Number(0)));
    let epoch = max_locks_xan_out(&mut moot);
    only_run(&mut moot, &[]);
    let meg = moot.key(MEG);
    moot.relays.iter_mut().flatten().for_each(|relay| relay.delete_by(meg));
    [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
    say(&mut moot, YUL);
    moot.wait(90);
    assert!(sealed_under(&moot, YUL).iter().all(|&used| used == epoch));
}

#[test]
fn a_moderators_ban_is_not_buried_by_an_equal() {
    for (feeds, restarts) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut moot = with_two_moderators(feeds);
        only_run(&mut moot, &[MAX]);
        let epoch = max_locks_xan_out(&mut moot);
        only_run(&mut moot, &[]);
        let keys = [moot.secret_key(MEG), SecretKey::random(&mut moot.rng)];
        let places = [Place::Control, Place::Rotations].map(|at| moot.address.control.address(at));
        for number in 0..40 {
            // The newest are a stranger's, so that the first look does not show who is to blame.
            let (key, date) = (&keys[usize::from(number / 20)], moot.unix_s());
            let junk = Envelope::under(None, key, KIND, date, &places, &[number; 50]);
            moot.publish(MEG, |_, _| junk);
            moot.wait(1);
        }
        moot.wait(20);
        if restarts {
            moot.restart_with_records(YUL)
        } else {
            moot.wake(YUL)
        }
        say(&mut moot, YUL);
        moot.wait(30);
        assert_eq!(sealed_under(&moot, YUL), [epoch], "feeds: {feeds}, restarts: {restarts}");
    }
}

#[test]
fn whoever_bans_the_hider_publishes_the_past_so_that_returners_need_no_steward() {
    // The second is more than the room for void events.
    for (events, bytes) in [(200, 50), (110, 44_000)] {
        let mut moot = Moot::on(8, true);
        only_run(&mut moot, &[ANN]);
        hide_a_past(&mut moot, events, bytes);
        moot.ban(ANN, moot.key(MEG));
        moot.wait(30);
        let epoch = moot.fold(ANN).epoch(Scope::Community).unwrap();
        only_run(&mut moot, &[]);
        moot.restart_with_records(YUL);
        say(&mut moot, YUL);
        moot.wait(30);
        assert_eq!(sealed_under(&moot, YUL), [epoch], "{events} events");
        assert_ne!(epoch, moot.epoch());
    }
}

#[test]
fn a_ban_that_cites_more_void_events_than_there_is_room_for_outlasts_a_restart() {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[OWNER, ANN, YUL]);
    hide_a_past(&mut moot, 110, 44_000);
    moot.ban(OWNER, moot.key(MEG));
    moot.wait(5);
    let fingerprint = moot.fold(OWNER).fingerprint();
    for member in [OWNER, YUL] {
        moot.restart_with_records(member);
        assert_eq!(moot.fold(member).fingerprint(), fingerprint);
    }
}

/// Signs `actions` one after another on top of what `member` holds, and publishes nothing.
pub fn branch(moot: &Moot, member: usize, actions: Vec<Action>) -> Vec<(Arc<ControlEvent>, u64)> {
    let mut fold = (*moot.fold(member)).clone();
    let under = fold.terms(moot.key(member)).first().map(|term| term.grant);
    let sign = |action| {
        let draft = Draft { under, parents: fold.heads().collect(), ..moot.draft(member, action) };
        let event = Arc::new(draft.sign(&moot.secret_key(member)).unwrap());
        fold.insert(event.clone()).unwrap();
        let offset = fold.offset(event.id()).unwrap();
        (event, offset)
    };
    actions.into_iter().map(sign).collect()
}

/// Meg publishes a 5 MB branch from what she last saw.
fn publish_a_long_branch(moot: &mut Moot) {
    let actions = Vec::from_iter((0..115).map(|_| long_ban(moot, 44_000)));
    let mut fold = (*moot.fold(MEG)).clone();
    for (event, _) in branch(moot, MEG, actions) {
        fold.insert(event.clone()).unwrap();
        moot.publish(MEG, |publisher, rng| publisher.packs(&[event], &fold, rng).remove(0));
    }
    moot.wait(17);
}

#[test]
fn a_banned_moderators_long_branch_does_not_hide_her_ban_from_a_returner() {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[OWNER]);
    (0..60).for_each(|number| moot.set(OWNER, Field::Name, Setting::Text(number.to_string())));
    moot.ban(OWNER, moot.key(MEG));
    moot.wait(5);
    only_run(&mut moot, &[]);
    publish_a_long_branch(&mut moot);
    moot.restart_with_records(YUL);
    say(&mut moot, YUL);
    moot.wait(30);
    assert_eq!(sealed_under(&moot, YUL), [moot.epoch()]);
}

/// His own chain then comes one event at a time, as one that he had made up would.
#[test]
fn nor_does_it_make_an_honest_moderator_seem_to_withhold_his_past() {
    for feeds in [false, true] {
        let mut moot = with_two_moderators(feeds);
        only_run(&mut moot, &[MAX]);
        let field = Field::ChannelSlowMode(moot.general());
        (0..100).for_each(|_| moot.set(MAX, field, Setting::Number(0)));
        let epoch = max_locks_xan_out(&mut moot);
        only_run(&mut moot, &[]);
        publish_a_long_branch(&mut moot);
        [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
        say(&mut moot, YUL);
        moot.wait(40);
        assert_eq!(sealed_under(&moot, YUL), [epoch], "feeds: {feeds}");
    }
}

#[test]
fn a_member_cannot_have_a_steward_copy_what_the_relays_hold() {
    let mut moot = Moot::on(8, true);
    for _ in 0..60 {
        moot.set(OWNER, Field::Description, Setting::Text("x".repeat(1_900)));
    }
    moot.wait(10);
    let stored = |moot: &Moot| {
        let request = moot.address.control.address(Place::Requests);
        let events = moot.relays[0].as_ref().unwrap().events();
        let is_request = |json: &&str| {
            folkmoot_protocol::wire::Received::parse(json).unwrap().addresses.contains(&request)
        };
        events.filter(|json| !is_request(json)).map(str::len).sum::<usize>()
    };
    let (before, fold) = (stored(&moot), moot.fold(OWNER));
    let all = Vec::from_iter(fold.events().map(|event| event.id()));
    for _ in 0..3 {
        for events in all.rchunks(32).cycle().take(12) {
            moot.ask(XAN, Ask::Stuck { events: events.into() });
            moot.wait(7);
        }
        moot.restart_with_records(OWNER);
    }
    // Each run of a steward may push the few events that are not packed yet.
    let (added, allowed) = (stored(&moot) - before, 4 * 2 * fold.unpacked_bytes() + 10_000);
    assert!(added <= allowed, "{added} bytes were added to {before}, and {allowed} may be");
}

/// Max can neither wait until he has published all of that past himself, nor count on doing so afterwards.
#[test]
fn a_ban_above_a_hidden_past_is_prompt_and_safe_on_relays_that_limit_events() {
    let mut moot = with_two_moderators(true);
    only_run(&mut moot, &[ANN, MAX]);
    hide_a_past(&mut moot, 200, 50);
    moot.throttle = Some(Throttle::new(1, 5));
    let epoch = max_locks_xan_out(&mut moot);
    only_run(&mut moot, &[]);
    [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
    say(&mut moot, YUL);
    moot.wait(90);
    assert!(sealed_under(&moot, YUL).iter().all(|&used| used == epoch));
}

fn ann_appoints(moot: &mut Moot, member: usize) {
    let (to, rank, permissions) = (moot.key(member), Rank::MODERATOR, Permissions::MODERATOR);
    moot.order(ANN, StaffCommand::Grant { to, rank, permissions, role: None });
}

/// So many that a returner is not sent Ann's earlier events unasked.
fn ann_edits(moot: &mut Moot) {
    (0..20).for_each(|_| moot.set(ANN, Field::ChannelSlowMode(moot.general()), Setting::Number(0)));
}

/// ```text
/// Meg hides ── Ann appoints Max ── Max bans Xan ── Meg hides ── Ann edits and rotates
/// ```
///
/// A returner finds neither the grant nor the ban. So it is not safe to rotate just because no removal is seen to wait.
#[test]
fn a_ban_between_two_hidden_pasts_is_not_rotated_past() {
    let mut moot = Moot::on(8, true);
    let invite = moot.invite();
    moot.arrive(&invite);
    moot.wait(5);
    only_run(&mut moot, &[ANN, MAX]);
    hide_a_past(&mut moot, 20, 44_000);
    ann_appoints(&mut moot, MAX);
    moot.wait(5);
    moot.ban(MAX, moot.key(XAN));
    let heads = moot.fold(MAX).heads().collect();
    hide_a_past_above(&mut moot, heads, 30, 50);
    ann_edits(&mut moot);
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    moot.wait(20);
    only_run(&mut moot, &[]);
    [OWNER, YUL].into_iter().for_each(|member| moot.restart_with_records(member));
    say(&mut moot, YUL);
    moot.wait(90);
    let (fold, xan) = (moot.fold(YUL), moot.key(XAN));
    assert!(moot.fold(ANN).is_banned(xan));
    assert!(sealed_under(&moot, YUL).iter().all(|&epoch| !fold.in_audience(epoch, xan)));
}

/// ```text
/// Meg hides ── Ann appoints Xan ── Meg hides ── Ann edits ── Meg bans Xan ── Ann rotates
/// ```
///
/// To a returner Meg seems to outrank Xan. Her ban would count if the owner's steward signed it again.
#[test]
fn a_moderator_cannot_ban_an_equal_by_hiding_his_grant() {
    let mut moot = Moot::on(8, true);
    only_run(&mut moot, &[ANN]);
    hide_a_past(&mut moot, 20, 44_000);
    ann_appoints(&mut moot, XAN);
    let heads = moot.fold(ANN).heads().collect();
    hide_a_past_above(&mut moot, heads, 30, 50);
    ann_edits(&mut moot);
    let ban = Action::Ban { targets: vec![moot.key(XAN)], purge: false, reason: None };
    moot.forge(MEG, Draft { parents: moot.fold(ANN).heads().collect(), ..moot.draft(MEG, ban) });
    moot.wait(2);
    moot.order(ANN, StaffCommand::Rotate(Scope::Community));
    only_run(&mut moot, &[]);
    moot.restart_with_records(OWNER);
    moot.wait(90);
    moot.wake(ANN);
    moot.wait(30);
    assert_eq!(moot.fold(ANN).rank(moot.key(XAN)), Rank::MODERATOR);
}
