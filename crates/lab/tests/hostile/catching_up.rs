//! A returning follower is shown what he missed, at a cost that does not grow with the community's age.
//! `--nocapture` prints that cost.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, Event, Setting, StaffCommand};
use folkmoot_feeds::encode;
use folkmoot_protocol::control::{Action, Draft, Field};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::keys::{Forest, Repairs, ScopeRoster};
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::Place;

use crate::attestations::{MadeUp, attest, with_a_made_up_rotation};
use crate::held_messages::{admission, alone, gaps, post_as};
use crate::moot::*;
use crate::moves::stop;
use crate::traffic::BOTH_KINDS;

/// Longer than any margin that a reader allows on a rotation's date.
const LONG_AGO_S: u64 = 1_200;

/// Each moves every channel to a new address.
pub fn rotate(moot: &mut Moot, times: usize) {
    for _ in 0..times {
        moot.members[OWNER].events.clear();
        moot.command(OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community)));
        let is_done = |event: &Event| matches!(event, Event::Finished { result: Ok(_), .. });
        within(moot, 30, |moot| moot.members[OWNER].events.iter().any(is_done));
    }
}

pub fn grow_old(moot: &mut Moot, rotations: usize) {
    rotate(moot, rotations);
    moot.wait(LONG_AGO_S);
}

#[track_caller]
fn within(moot: &mut Moot, seconds: u64, is_done: impl Fn(&Moot) -> bool) {
    let deadline = moot.now().elapsed + Duration::from_secs(seconds);
    while !is_done(moot) {
        assert!(moot.now().elapsed < deadline, "not within {seconds} s");
        moot.tick();
    }
}

/// Only the owner and Yul are running.
pub fn with_channels(feeds: bool, count: usize) -> (Moot, Vec<ChannelId>) {
    let mut moot = Moot::on(8, feeds);
    stop(&mut moot, ANN..=XAN);
    let channels = Vec::from_iter((0..count).map(|_| ChannelId::random(false, &mut moot.rng)));
    let names = channels.iter().map(|&id| (Field::ChannelName(id), Setting::Text("c".into())));
    moot.order(OWNER, StaffCommand::Edit(names.collect()));
    moot.command(YUL, Command::Unfollow(moot.general()));
    (moot, channels)
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Cost {
    requests: usize,
    sent: usize,
    received: usize,
}

impl Cost {
    /// Of Yul's requests that the relays answer during `play`. It leaves out his check of the log for buried removals, which
    /// names each rotation since the last pack, up to a limit of its own.
    pub fn of(moot: &mut Moot, play: impl FnOnce(&mut Moot)) -> Self {
        let fold = moot.fold(OWNER);
        let places = fold.rotation_ids(Scope::Community).map(Place::Event).chain([Place::Removals]);
        let log = Vec::from_iter(places.map(|place| moot.address.control.address(place)));
        let total = Rc::new(RefCell::new(Self::default()));
        let (noted, mut answered) = (total.clone(), Vec::new());
        moot.tamper = Box::new(move |p| {
            if p.member == YUL && !log.iter().any(|&address| p.cause.reads(address)) {
                let (mut cost, request) = (noted.borrow_mut(), (p.relay, p.cause.clone()));
                let (mut sent, mut received) = (Vec::new(), Vec::new());
                match p.cause {
                    Asked::Text(text) => sent.extend(text.bytes()),
                    Asked::Record(record) => encode(record, &mut sent),
                }
                match &p.frame {
                    Said::Text(text) => received.extend(text.bytes()),
                    Said::Record(record) => encode(record, &mut received),
                }
                cost.received += received.len();
                if !answered.contains(&request) {
                    answered.push(request);
                    (cost.requests, cost.sent) = (cost.requests + 1, cost.sent + sent.len());
                }
            }
            vec![p.frame]
        });
        play(moot);
        moot.tamper = Box::new(|passing| vec![passing.frame]);
        total.take()
    }

    #[track_caller]
    pub fn assert_about(self, young: Self) {
        println!("young: {young:?}, old: {self:?}");
        let parts = |cost: Self| [cost.requests, cost.sent, cost.received];
        let mut pairs = parts(self).into_iter().zip(parts(young));
        assert!(pairs.all(|(old, young)| old <= young + young / 5), "{self:?} against {young:?}");
    }
}

fn follow(moot: &mut Moot, channels: &[ChannelId], since_ms: Option<u64>) {
    channels.iter().for_each(|&channel| moot.command(YUL, Command::Follow { channel, since_ms }));
}

/// Stops Yul, and gives his mark.
fn leave(moot: &mut Moot) -> u64 {
    stop(moot, [YUL]);
    moot.members[YUL].client.followed_until_ms().expect("he has no mark to store")
}

fn come_back(moot: &mut Moot, channels: &[ChannelId], mark: u64) {
    moot.members[YUL].events.clear();
    moot.restart_with_records(YUL);
    follow(moot, channels, Some(mark));
}

fn is_caught_up(moot: &Moot) -> bool {
    let status = moot.members[YUL].client.status();
    status.caught_up && !status.has_backlog
}

fn shown(moot: &Moot) -> usize {
    BTreeSet::from_iter(moot.shown(YUL)).len()
}

/// The owner posts in each channel, and mentions Yul in one that he does not follow.
fn talk(moot: &mut Moot, channels: &[ChannelId]) {
    let mention = (moot.general(), vec![moot.key(YUL)]);
    for (channel, mentions) in channels.iter().map(|&id| (id, Vec::new())).chain([mention]) {
        let text = format!("{channel} at {}", moot.now().unix_ms);
        let body = Body::Post { text, reply_to: None, mentions };
        moot.command(OWNER, Command::Send { channel, body });
    }
    moot.wait(1);
}

fn cost_of_missing_one_rotation(feeds: bool, dead: usize, age: usize) -> Cost {
    let (mut moot, channels) = with_channels(feeds, 10);
    follow(&mut moot, &channels, None);
    moot.wait(1);
    (0..dead).for_each(|relay| drop(moot.stop_relay(relay)));
    grow_old(&mut moot, age);
    let mark = leave(&mut moot);
    talk(&mut moot, &channels);
    rotate(&mut moot, 1);
    talk(&mut moot, &channels);
    let cost = Cost::of(&mut moot, |moot| {
        come_back(moot, &channels, mark);
        within(moot, 5, is_caught_up);
    });
    assert_eq!(shown(&moot), 22, "after {age} rotations");
    assert_eq!(gaps(&moot), 0);
    cost
}

#[test]
fn a_return_costs_the_same_after_300_rotations_as_after_30() {
    let [young, old] = [30, 300].map(|age| cost_of_missing_one_rotation(true, 0, age));
    old.assert_about(young);
}

#[test]
fn so_it_does_with_three_relays_that_have_been_dead_all_along() {
    for feeds in BOTH_KINDS {
        let [young, old] = [30, 120].map(|age| cost_of_missing_one_rotation(feeds, 3, age));
        old.assert_about(young);
    }
}

#[test]
fn more_missed_addresses_than_fit_a_filter_are_read_at_once_beside_three_dead_relays() {
    for feeds in BOTH_KINDS {
        let (mut moot, channels) = with_channels(feeds, 300);
        follow(&mut moot, &channels, None);
        moot.wait(5);
        let mark = leave(&mut moot);
        (0..3).for_each(|relay| drop(moot.stop_relay(relay)));
        for some in channels.chunks(30) {
            talk(&mut moot, &some[..4]);
            rotate(&mut moot, 1);
        }
        come_back(&mut moot, &channels, mark);
        within(&mut moot, 5, is_caught_up);
        assert_eq!(shown(&moot), 50);
        let back_ms = moot.now().unix_ms;
        within(&mut moot, 120, |moot| moot.members[YUL].client.followed_until_ms() > Some(back_ms));
    }
}

#[test]
fn a_relay_that_returns_after_two_restarts_is_read_at_the_addresses_of_its_time() {
    let (mut moot, channels) = with_channels(true, 1);
    follow(&mut moot, &channels, None);
    moot.wait(5);
    let mut mark = leave(&mut moot);
    moot.swallowing = (3..8).collect();
    talk(&mut moot, &channels);
    moot.restart(OWNER);
    moot.swallowing.clear();
    let [holder, ..] = [0, 1, 2].map(|relay| moot.stop_relay(relay));
    rotate(&mut moot, 3);
    stop(&mut moot, [OWNER]);
    for _ in 0..2 {
        come_back(&mut moot, &channels, mark);
        moot.wait(LONG_AGO_S);
        mark = moot.members[YUL].client.followed_until_ms().unwrap();
    }
    assert_eq!(shown(&moot), 0);
    moot.relays[0] = holder;
    within(&mut moot, 120, |moot| shown(moot) == 2);
}

/// Meg moves the channels by a rotation that claims to be a day old.
pub fn backdate_a_rotation(moot: &mut Moot) {
    let (fold, view) = (moot.fold(OWNER), moot.members[OWNER].client.view());
    let inheritance = view.keyring().inheritance(&fold, Scope::Community, true);
    let (roster, meg) = (ScopeRoster(&fold, Scope::Community), moot.secret_key(MEG));
    let new = Forest::default()
        .rotate(&roster, &meg, &Repairs::default(), &inheritance, &mut moot.rng)
        .unwrap();
    for (_, piece) in &new.pieces {
        moot.publish(MEG, |publisher, rng| publisher.piece(piece, None, rng));
    }
    let draft = moot.draft(MEG, Action::Rotate { scope: Scope::Community, keys: new.keys() });
    let rotation = moot.forge(MEG, Draft { at: draft.at - 24 * 3_600, ..draft });
    moot.wait(2);
    assert_eq!(moot.epoch(), rotation);
}

#[test]
fn backdated_rotations_hide_nothing_even_if_a_run_that_followed_nothing_has_stored_them() {
    for visits_first in [false, true] {
        let (mut moot, channels) = with_channels(true, 1);
        follow(&mut moot, &channels, None);
        moot.wait(LONG_AGO_S);
        let mark = leave(&mut moot);
        for text in ["first", "second"] {
            moot.command(OWNER, Command::Send { channel: channels[0], body: Body::text(text) });
            moot.wait(1);
            backdate_a_rotation(&mut moot);
        }
        if visits_first {
            come_back(&mut moot, &[], mark);
            moot.wait(60);
        }
        come_back(&mut moot, &channels, mark);
        within(&mut moot, 5, is_caught_up);
        assert_eq!(shown(&moot), 2);
    }
}

#[test]
fn he_is_not_caught_up_before_the_three_slow_relays_that_saved_a_message_have_answered() {
    for has_slept in [false, true] {
        let (mut moot, channels) = with_channels(true, 1);
        follow(&mut moot, &channels, None);
        moot.wait(5);
        let mark = leave(&mut moot);
        moot.swallowing = (3..8).collect();
        talk(&mut moot, &channels);
        stop(&mut moot, [OWNER]);
        moot.wait(60);
        moot.relay_lag = (0..3).map(|relay| (relay, Duration::from_secs(3))).collect();
        if has_slept {
            moot.wake(YUL)
        } else {
            come_back(&mut moot, &channels, mark)
        }
        moot.tick();
        within(&mut moot, 60, is_caught_up);
        assert_eq!(shown(&moot), 2);
    }
}

/// Meg rotates while she is being removed, and Yul can never open that key.
#[test]
fn a_key_that_never_comes_does_not_keep_a_follower_catching_up() {
    for (feeds, is_used) in BOTH_KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut moot, rotation) = with_a_made_up_rotation(3, feeds, MadeUp::Void);
        if is_used {
            attest(&mut moot, XAN, rotation);
        }
        let (general, mark) = (moot.general(), moot.now().unix_ms - 120_000);
        come_back(&mut moot, &[general], mark);
        moot.wait(15);
        let status = moot.members[YUL].client.status();
        assert!(status.caught_up && !status.is_backlog_coming);
        assert_eq!(moot.shown(YUL), ["said"]);
        assert_eq!((status.has_backlog, gaps(&moot)), (is_used, 0));
        // The key may yet come, so the next start must read that time again.
        assert_eq!(moot.members[YUL].client.followed_until_ms(), None);
    }
}

/// Meg admits Zed while she is being demoted.
#[test]
fn nor_does_a_post_by_someone_whose_admission_is_void() {
    let mut moot = alone();
    let (general, mark) = (moot.general(), leave(&mut moot));
    let zed = SecretKey::random(&mut moot.rng);
    let demotion = moot.draft(ANN, Action::Demote { target: moot.key(MEG) });
    moot.forge(MEG, admission(&moot, zed.public()));
    post_as(&mut moot, &zed, "spam");
    moot.post(XAN, "said", moot.now().unix_ms);
    moot.forge(ANN, demotion);
    moot.restart_with_records(OWNER);
    moot.wait(30);
    come_back(&mut moot, &[general], mark);
    within(&mut moot, 5, is_caught_up);
    assert_eq!((moot.shown(YUL), gaps(&moot)), (vec!["said"], 0));
}
