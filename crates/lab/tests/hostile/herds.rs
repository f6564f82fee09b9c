//! What one member of a large community costs when all have the same reason to act. Each figure is multiplied by 10,000 at the
//! peak. The runs are deterministic, each bound is a little above what was measured, and `--nocapture` prints the figures.

use std::collections::BTreeSet;

use folkmoot_client::{Command, PostMark, Setting, StaffCommand, Watchlist};
use folkmoot_feeds::{Priority, Reply, Request};
use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::wire::Place;

use crate::attestations::grow;
use crate::costs::{Cost, sign, strangers};
use crate::hidden_pasts::only_run;
use crate::moot::*;
use crate::traffic::{feed_at, junk, primary, withhold};

#[derive(Debug, Clone, Copy, PartialEq)]
enum Part {
    /// She has a quiet channel on screen.
    Passive,
    /// Two messages a second come there.
    Reader,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Log {
    Calm,
    /// Ten bans a second.
    Wave,
}

#[derive(Debug, Clone, Copy)]
struct Spent {
    requests: usize,
    opens: usize,
    frames: usize,
    bytes: usize,
    /// The ticks in which a frame came or a timer was due.
    wakes: usize,
}

impl Spent {
    /// The bounds leave room for one round of the relays, such as a keepalive, to fall inside or outside the time.
    #[track_caller]
    fn assert_within(self, [requests, frames, bytes, wakes]: [usize; 4]) {
        let is_within = self.requests <= requests && self.frames <= frames;
        assert!(is_within && self.bytes <= bytes && self.wakes <= wakes, "{self:?}");
    }
}

/// Yul, among 1,200 members on eight relays. Only the owner runs beside her.
struct Crowd {
    moot: Moot,
    part: Part,
}

impl Crowd {
    fn new(part: Part) -> Self {
        let mut moot = Moot::on(8, true);
        only_run(&mut moot, &[OWNER, YUL]);
        grow(&mut moot);
        moot.order(OWNER, StaffCommand::Rotate(Scope::Community));
        moot.members[YUL].lag = TICK;
        let mut crowd = Self { moot, part };
        crowd.play("settling", 120, Log::Calm);
        crowd
    }

    fn play(&mut self, name: &str, seconds: u64, log: Log) -> Spent {
        let (moot, mut wakes) = (&mut self.moot, 0);
        moot.members[YUL].cost = Cost::default();
        for tick in 0..seconds * 50 {
            let received = moot.members[YUL].received_bytes;
            if log == Log::Wave && tick % 5 == 0 {
                let targets = strangers(moot, 1);
                sign(moot, MEG, Action::Ban { targets, purge: false, reason: None });
            }
            if self.part == Part::Reader && tick % 25 == 0 {
                let now = moot.now().unix_ms;
                moot.post(OWNER, &format!("at {now}"), now);
            }
            let is_due = moot.members[YUL].client.poll_timeout() <= moot.now().elapsed + TICK;
            moot.tick();
            wakes += usize::from(is_due || moot.members[YUL].received_bytes > received);
        }
        let cost = moot.members[YUL].cost;
        let (requests, opens, frames) = (cost.requests(), cost.opens, cost.frames_in);
        let spent = Spent { requests, opens, frames, bytes: cost.bytes_in + cost.bytes_out, wakes };
        println!("{:?}, {name}: {spent:?}", self.part);
        spent
    }

    fn assert_caught_up(&mut self) {
        self.moot.wait(7);
        assert_eq!(self.moot.members[YUL].client.status().hold, None);
        assert_eq!(self.moot.fold(YUL).fingerprint(), self.moot.fold(OWNER).fingerprint());
    }

    /// The relays that are up, and are asked to send her a rotation at once.
    fn sentries(&self) -> Vec<usize> {
        let rotations = self.moot.address.control.address(Place::Rotations);
        let is_prompt = |asked: &Asked| {
            matches!(asked, Asked::Record(Request::Open { interval_ms: 0, .. }))
                && asked.reads(rotations)
        };
        let up = (0..8).filter(|&relay| self.moot.relays[relay].is_some());
        up.filter(|&relay| self.moot.requests(relay, YUL).any(is_prompt)).collect()
    }

    /// The two seconds in which Xan is banned and locked out.
    fn rotate(&mut self) -> Spent {
        let (old, targets) = (self.moot.epoch(), vec![self.moot.key(XAN)]);
        let ban = StaffCommand::Ban { targets, purge: false, reason: String::new() };
        self.moot.command(OWNER, Command::Staff(ban));
        let spent = self.play("a rotation", 2, Log::Calm);
        let (epoch, view) = (self.moot.epoch(), self.moot.members[YUL].client.view());
        assert!(epoch != old && view.keyring().secret(epoch).is_some());
        spent
    }
}

#[test]
fn a_wave_opens_no_feed_as_it_begins_or_ends() {
    for (part, bounds) in [
        (Part::Passive, [[28, 135, 99_000, 18], [20, 90, 95_000, 14], [28, 70, 25_000, 12]]),
        (Part::Reader, [[28, 570, 125_000, 170], [20, 530, 120_000, 170], [28, 570, 52_000, 80]]),
    ] {
        let mut crowd = Crowd::new(part);
        let spent = [
            crowd.play("a wave's first 15 s", 15, Log::Wave),
            crowd.play("its next 15 s", 15, Log::Wave),
            crowd.play("30 s after it", 30, Log::Calm),
        ];
        crowd.assert_caught_up();
        assert_eq!(spent.map(|it| it.opens), [0; 3]);
        spent.into_iter().zip(bounds).for_each(|(spent, bound)| spent.assert_within(bound));
    }
}

#[test]
fn a_rotation() {
    for (part, bound) in [(Part::Passive, [9, 34, 8_000, 4]), (Part::Reader, [9, 76, 11_500, 7])] {
        Crowd::new(part).rotate().assert_within(bound);
    }
}

#[test]
fn one_more_relay_than_can_lie_sends_a_passive_member_a_rotation_at_once() {
    assert_eq!(Crowd::new(Part::Reader).sentries().len(), 8);
    let mut crowd = Crowd::new(Part::Passive);
    for _ in 0..2 {
        let sentries = crowd.sentries();
        assert!(sentries.len() == 4 && sentries.contains(&primary(&crowd.moot)), "{sentries:?}");
        crowd.moot.stop_relay(sentries[0]);
        crowd.moot.wait(1);
    }
    // Nothing comes but from the last of them.
    let honest = crowd.sentries().into_iter().rfind(|&it| it != primary(&crowd.moot));
    let lies = withhold(&mut crowd.moot, move |it| it.member == YUL && Some(it.relay) != honest);
    crowd.rotate();
    lies.assert_told();
}

#[test]
fn news_for_a_passive_member_comes_with_her_batches_of_control_events() {
    let mut crowd = Crowd::new(Part::Passive);
    let (moot, other) = (&mut crowd.moot, ChannelId([7; _]));
    moot.set(OWNER, Field::ChannelName(other), Setting::Text("other".into()));
    let each = vec![(other, moot.now().unix_ms)];
    moot.command(YUL, Command::WatchUnread(Watchlist { each, first_of: Vec::new() }));
    moot.wait(20);
    let intervals = moot.requests(primary(moot), YUL).filter_map(|asked| match *asked {
        Asked::Record(Request::Open { priority: Priority::Control, interval_ms, .. }) => {
            Some(("feed", interval_ms))
        }
        Asked::Record(Request::Alert { interval_ms, .. }) => Some(("alert", interval_ms?)),
        _ => None,
    });
    let [("alert", alert), ("feed", feed)] = Vec::from_iter(BTreeSet::from_iter(intervals))[..]
    else {
        panic!("each kind should have one interval")
    };
    assert_eq!(alert, feed);
}

/// A relay sends Yul an envelope that her filter does not match.
fn with_a_caught_liar() -> (Moot, usize) {
    let mut moot = Moot::on(8, true);
    moot.wait(10);
    let (liar, control) = ((primary(&moot) + 1) % 8, moot.address.control.address(Place::Control));
    let (number, date) = (feed_at(&moot, liar, control).unwrap(), moot.unix_s());
    let envelope = junk(&mut moot, control, date).compact().clone();
    moot.inject(liar, YUL, Reply::Event { number, envelope });
    moot.tick();
    (moot, liar)
}

#[test]
fn a_relay_that_was_caught_lying_is_asked_for_no_rotations_or_keys() {
    let (mut moot, liar) = with_a_caught_liar();
    let sent = withhold(&mut moot, move |it| (it.member, it.relay) == (YUL, liar) && it.live);
    moot.ban(OWNER, moot.key(XAN));
    moot.wait(2);
    assert_eq!((sent.count(), moot.fold(YUL).fingerprint()), (0, moot.fold(OWNER).fingerprint()));
}

#[test]
fn nor_does_a_reconnection_wait_for_it() {
    let (mut moot, _) = with_a_caught_liar();
    moot.part(YUL, 0..8);
    moot.tick();
    moot.part(YUL, []);
    let is_connected =
        |moot: &Moot| moot.members[YUL].client.status().relays.iter().all(|relay| relay.connected);
    while !is_connected(&moot) {
        moot.tick();
    }
    (0..10).for_each(|_| moot.tick());
    assert_eq!(moot.members[YUL].client.status().hold, None);
}

#[test]
fn a_moderators_next_few_bans_wait_half_a_second_and_the_rest_share_an_event_a_second() {
    let mut moot = Moot::on(8, true);
    moot.command(MEG, Command::Typing);
    moot.wait(2);
    let (before, meg) = (moot.members[MEG].log.len(), moot.key(MEG));
    // Ten bans a second, for 1.8 s and then for 3 s.
    let signed = [18, 30].map(|count| {
        for target in strangers(&mut moot, count) {
            let (targets, reason) = (vec![target], String::new());
            moot.command(MEG, Command::Staff(StaffCommand::Ban { targets, purge: false, reason }));
            (0..5).for_each(|_| moot.tick());
        }
        moot.members[MEG].log[before..].iter().filter(|it| it.signer() == meg).count()
    });
    assert_eq!(signed, [4, 4 + 3]);
}

#[test]
fn ten_minutes_at_rest() {
    Crowd::new(Part::Passive)
        .play("ten minutes at rest", 600, Log::Calm)
        .assert_within([220, 240, 20_000, 32]);
}

#[test]
fn a_return_after_a_wave_and_a_rotation() {
    let mut crowd = Crowd::new(Part::Passive);
    crowd.moot.resumes = true;
    only_run(&mut crowd.moot, &[OWNER]);
    crowd.play("away", 10, Log::Wave);
    crowd.moot.ban(OWNER, crowd.moot.key(XAN));
    crowd.play("away", 60, Log::Calm);
    crowd.moot.restart_with_records(YUL);
    let follow = Command::Follow { channel: crowd.moot.general(), since_ms: None };
    crowd.moot.command(YUL, follow);
    crowd
        .play("a return, and its first minute", 60, Log::Calm)
        .assert_within([190, 385, 88_000, 26]);
    crowd.assert_caught_up();
}

#[test]
fn an_announcement_of_three_posts_opens_no_feed_and_talk_does() {
    let mut crowd = Crowd::new(Part::Passive);
    let opens = ["one", "two", "three", "four"].map(|text| {
        crowd.moot.post(OWNER, text, crowd.moot.now().unix_ms);
        let spent = crowd.play(text, 1, Log::Calm);
        assert_eq!(crowd.moot.shown(YUL).last(), Some(&text));
        spent.opens > 0
    });
    assert_eq!(opens, [false, false, false, true]);
}

#[test]
fn the_talk_that_wakes_her_waits_for_two_round_trips() {
    let mut crowd = Crowd::new(Part::Passive);
    let moot = &mut crowd.moot;
    for number in 0..6 {
        moot.post(OWNER, &format!("number {number}"), moot.now().unix_ms);
        moot.tick();
    }
    (0..2).for_each(|_| moot.tick());
    assert_eq!(moot.shown(YUL).len(), 6);
}

/// Three liars and a relay that hangs leave no quorum to answer her sync. A member who is awake asks for none, and shows the posts.
#[test]
fn a_member_who_dozed_through_a_wave_shows_posts_while_half_of_the_relays_answer() {
    let texts = ["one", "two", "three"];
    for silent in [4, 5] {
        let mut crowd = Crowd { moot: Moot::on(8, true), part: Part::Passive };
        only_run(&mut crowd.moot, &[OWNER, YUL]);
        crowd.play("a wave", 30, Log::Wave);
        let moot = &mut crowd.moot;
        let lies = withhold(moot, move |it| it.member == YUL && it.relay < silent);
        for text in texts {
            moot.post(OWNER, text, moot.now().unix_ms);
            moot.wait(4);
        }
        lies.assert_told();
        // If all that answer may be liars, she cannot tell.
        let (shown, marked) =
            if silent == 4 { (&texts[..], &[][..]) } else { (&[][..], &texts[..]) };
        assert_eq!(moot.shown(YUL), shown);
        let marked = Vec::from_iter(marked.iter().map(|&text| (text, PostMark::Unsynced)));
        assert_eq!(moot.marked(YUL), marked);
    }
}
