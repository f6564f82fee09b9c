//! What an app that is open costs on the wire, and how soon it learns of news. `--nocapture` prints the figures.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_client::{Command, Event, Outcome, StaffCommand};
use folkmoot_feeds::{Reply, Request};
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::Body;
use rand::Rng;

use crate::attestations::grow;
use crate::catching_up::with_channels;
use crate::costs::cost_of;
use crate::moot::*;
use crate::moves::stop;
use crate::unread::{say, send};

const CHANNELS: usize = 1_200;
/// The busiest ones, of which the device has posts.
const STORED: usize = 30;
/// The runtime's pause between its rounds for edits and deletions.
const ROUND: Duration = Duration::from_secs(31);
/// The runtime asks again for so many seconds, since clocks differ.
const SKEW_S: u64 = 60;
/// What opening one post takes: its envelope, the news of it, the question, and a share of second posts in the same answer.
const MARK_BYTES: usize = 560;

/// Does for Yul what the app and the runtime do, and watches her line.
struct App {
    moot: Moot,
    channels: Vec<ChannelId>,
    read_ms: u64,
    watched: BTreeSet<ChannelId>,
    marked: BTreeMap<ChannelId, Duration>,
    deletions: Vec<Duration>,
    /// The Unix second that the rounds have reached, and when the next is due unless one is under way.
    reached: u64,
    next_round: Option<Duration>,
    last_byte: Duration,
    /// Those of over two seconds.
    silences: Vec<Duration>,
    bytes: usize,
}

impl App {
    fn open(channels: usize, prepare: impl FnOnce(&mut Moot)) -> Self {
        let (mut moot, channels) = with_channels(true, channels);
        // So many members leave the comparing of relays to a steward.
        grow(&mut moot);
        moot.resumes = true;
        // Until then the founding addresses may be in use.
        moot.wait(700);
        prepare(&mut moot);
        moot.members[YUL].lag = 5 * TICK;
        moot.restart_with_records(YUL);
        moot.members[YUL].client.audit_sleeping_parts();
        let (now, reached) = (moot.now(), moot.unix_s());
        let mut app = Self {
            moot,
            watched: channels.iter().copied().collect(),
            channels,
            read_ms: now.unix_ms,
            marked: BTreeMap::new(),
            deletions: Vec::new(),
            reached,
            next_round: Some(now.elapsed),
            last_byte: now.elapsed,
            silences: Vec::new(),
            bytes: 0,
        };
        app.watch();
        app.wait(100);
        app
    }

    /// Starts again, knowing of no marks. Gives the bytes of the first five seconds.
    fn reopen(&mut self) -> usize {
        self.moot.restart_with_records(YUL);
        (self.watched, self.marked) = (self.channels.iter().copied().collect(), BTreeMap::new());
        self.next_round = Some(self.now() + ROUND);
        self.watch();
        let before = self.bytes;
        self.wait(5);
        println!("{} bytes for {} marks", self.bytes - before, self.marked.len());
        self.bytes - before
    }

    fn watch(&mut self) {
        let watched = self.watched.iter().map(|&channel| (channel, self.read_ms));
        self.moot.command(YUL, Command::WatchUnread(watched.collect()));
    }

    fn now(&self) -> Duration {
        self.moot.now().elapsed
    }

    fn tick(&mut self) {
        let now = self.now();
        if self.next_round.take_if(|at| *at <= now).is_some() {
            let channels = self.channels.iter().take(STORED).copied().collect();
            let since = self.reached - SKEW_S;
            self.moot.command(YUL, Command::WatchAmendments { channels, since, until: None });
        }
        self.moot.tick();
        let (now, yul) = (self.now(), &mut self.moot.members[YUL]);
        let bytes = yul.received_bytes + yul.cost.bytes_out;
        if std::mem::replace(&mut self.bytes, bytes) != bytes {
            let silence = now - std::mem::replace(&mut self.last_byte, now);
            self.silences.extend((silence > Duration::from_secs(2)).then_some(silence));
        }
        let count = self.watched.len();
        for event in std::mem::take(&mut yul.events) {
            match event {
                Event::Unread(channel) => {
                    assert!(self.watched.remove(&channel));
                    self.marked.insert(channel, now);
                }
                Event::Finished { result: Ok(Outcome::Amendments { whole, .. }), .. } => {
                    self.reached = whole.map_or(self.reached, |whole| *whole.end());
                    self.next_round = Some(now + ROUND);
                }
                Event::Message(it) if matches!(it.message.content.body, Body::Delete { .. }) => {
                    self.deletions.push(now)
                }
                _ => {}
            }
        }
        if self.watched.len() != count {
            self.watch();
        }
    }

    fn wait(&mut self, seconds: u64) {
        (0..seconds * 50).for_each(|_| self.tick());
    }

    /// Three posts a second, of which the nth channel gets about an nth of the first's. Notes when each channel first spoke.
    fn chat(&mut self, seconds: u64, spoken: &mut BTreeMap<ChannelId, Duration>) {
        for tick in (0..seconds).flat_map(|_| 0..50) {
            if tick % 17 == 0 {
                let place = (self.channels.len() as f64).powf(self.moot.rng.random()) as usize - 1;
                let (channel, body) = (self.channels[place], Body::text("x".repeat(84)));
                spoken.entry(channel).or_insert(self.now());
                self.moot.command(OWNER, Command::Send { channel, body });
            }
            self.tick();
        }
    }

    /// The bytes both ways, and the channels marked, in each of so many minutes of that.
    fn minutes(
        &mut self,
        count: usize,
        spoken: &mut BTreeMap<ChannelId, Duration>,
    ) -> Vec<(usize, usize)> {
        let minutes = Vec::from_iter((0..count).map(|_| {
            let before = (self.bytes, self.marked.len());
            self.chat(60, spoken);
            (self.bytes - before.0, self.marked.len() - before.1)
        }));
        println!("bytes and marks in each minute: {minutes:?}");
        minutes
    }

    /// Asserts that exactly those channels have been marked, each within so many seconds.
    #[track_caller]
    fn assert_marked(&mut self, spoken: &BTreeMap<ChannelId, Duration>, within_s: u64) {
        self.wait(within_s);
        assert!(self.marked.keys().eq(spoken.keys()), "{} of {}", self.marked.len(), spoken.len());
        let slowest = spoken.iter().map(|(channel, &at)| self.marked[channel] - at).max().unwrap();
        println!("the slowest mark took {slowest:?}");
        assert!(slowest <= Duration::from_secs(within_s), "{slowest:?}");
    }
}

fn total(minutes: &[(usize, usize)]) -> (usize, usize) {
    minutes.iter().fold((0, 0), |(bytes, marks), minute| (bytes + minute.0, marks + minute.1))
}

#[test]
fn an_idle_app_pays_for_little_but_its_new_marks_and_is_silent_between_beats() {
    let (mut app, mut spoken) = (App::open(CHANNELS, |_| {}), BTreeMap::new());
    app.silences.clear();
    let minutes = app.minutes(16, &mut spoken);
    let (bytes, marks) = total(&minutes[2..]);
    assert!(bytes <= marks * MARK_BYTES + 14 * 3_000, "{bytes} bytes for {marks} marks");
    assert!(total(&minutes[8..]).0 <= 8 * 18_000, "{minutes:?}");
    // The look at the relays' marks, which is rare, cuts one silence in two.
    let short = Vec::from_iter(app.silences.iter().filter(|it| it.as_secs() < 30));
    println!("{} silences, of which these are short: {short:?}", app.silences.len());
    assert!(short.len() <= 4 && app.silences.len() >= 24, "{:?}", app.silences);
    app.assert_marked(&spoken, 36);
}

#[test]
fn with_no_chat_a_beat_is_all_that_it_costs() {
    let mut app = App::open(CHANNELS, |_| {});
    let before = app.bytes;
    app.wait(300);
    println!("{} bytes a minute", (app.bytes - before) / 5);
    assert!(app.bytes - before <= 5 * 1_500, "{} bytes", app.bytes - before);
}

#[test]
fn relays_without_alerts_are_polled_and_no_more_for_being_few() {
    let [all, one] = [8, 1].map(|polled| {
        let mut app = App::open(CHANNELS, |moot| {
            moot.boast = Box::new(move |relay, info| info.features.alerts = relay >= polled)
        });
        let mut spoken = BTreeMap::new();
        let (bytes, _) = total(&app.minutes(4, &mut spoken));
        app.assert_marked(&spoken, 36);
        bytes
    });
    assert!(2 * one < all, "{one} bytes against {all}");
}

#[test]
fn a_reader_has_her_marks_within_seconds() {
    let (mut app, mut spoken) = (App::open(CHANNELS, |_| {}), BTreeMap::new());
    app.moot.command(YUL, Command::Follow { channel: app.moot.general(), since_ms: None });
    app.wait(2);
    let (bytes, marks) = total(&app.minutes(4, &mut spoken));
    assert!(bytes <= marks * MARK_BYTES + 4 * 10_000, "{bytes} bytes for {marks} marks");
    app.assert_marked(&spoken, 5);
}

#[test]
fn marking_all_as_read_holds_no_later_mark_up() {
    let mut app = App::open(CHANNELS, |_| {});
    app.moot.command(YUL, Command::Follow { channel: app.moot.general(), since_ms: None });
    app.watched = [app.channels[0]].into();
    app.watch();
    app.wait(100);
    (app.watched, app.read_ms) = (app.channels.iter().copied().collect(), app.moot.now().unix_ms);
    app.watch();
    app.wait(5);
    let mut spoken = BTreeMap::new();
    app.chat(20, &mut spoken);
    app.assert_marked(&spoken, 5);
}

#[test]
fn a_rotation_does_not_wait_for_the_beat_and_its_addresses_are_watched() {
    let mut app = App::open(50, |_| {});
    let mut spoken = BTreeMap::new();
    for round in 0..5 {
        app.moot.command(OWNER, Command::Staff(StaffCommand::Rotate(Scope::Community)));
        let before = app.moot.epoch();
        while app.moot.epoch() == before {
            app.tick();
        }
        app.wait(10);
        let view = app.moot.members[YUL].client.view();
        assert!(view.keyring().secret(app.moot.epoch()).is_some(), "round {round}");
        app.chat(7, &mut spoken);
    }
    app.assert_marked(&spoken, 45);
}

#[test]
fn a_deletion_in_a_stored_channel_comes_with_the_next_beat_though_most_relays_lack_it() {
    for after_s in [0, 10, 20, 30] {
        let mut app = App::open(50, |_| {});
        let channel = app.channels[STORED - 1];
        let of = say(&mut app.moot, OWNER, channel);
        app.wait(after_s);
        app.moot.swallowing = (0..5).collect();
        app.moot.tamper = Box::new(|mut p| {
            if let (5 | 6, Said::Record(Reply::News { places, .. })) = (p.relay, &mut p.frame) {
                places.clear();
            }
            vec![p.frame]
        });
        send(&mut app.moot, OWNER, channel, Body::Delete { of });
        app.wait(33);
        assert!(!app.deletions.is_empty(), "after {after_s} s");
    }
}

/// How three relays abuse alerts.
#[derive(Debug, Clone, Copy)]
enum Lie {
    NoNews,
    NoAnswer,
    Refusal,
    AllNews,
}

#[test]
fn three_relays_that_abuse_alerts_hide_no_mark_and_cost_no_more_than_polling() {
    for lie in [Lie::NoNews, Lie::NoAnswer, Lie::Refusal, Lie::AllNews] {
        let mut app = App::open(CHANNELS, |moot| {
            moot.tamper = Box::new(move |p| match (lie, p.frame) {
                (_, Said::Record(Reply::News { alert, offset, .. })) if p.relay < 3 => {
                    let news = |places| vec![Said::Record(Reply::News { alert, offset, places })];
                    match lie {
                        Lie::NoNews => news(Vec::new()),
                        Lie::NoAnswer => Vec::new(),
                        Lie::Refusal => vec![p.cause.refusal("invalid: unknown set")],
                        Lie::AllNews => news((0..=CHANNELS as u32).collect()),
                    }
                }
                (_, frame) => vec![frame],
            })
        });
        let mut spoken = BTreeMap::new();
        let (bytes, _) = total(&app.minutes(4, &mut spoken));
        assert!(bytes <= 4 * 110_000, "{lie:?}: {bytes} bytes");
        app.assert_marked(&spoken, 38);
    }
}

#[test]
fn a_reaction_is_told_of_once_and_the_post_after_it_is_marked() {
    let mut app = App::open(50, |_| {});
    let channel = app.channels[STORED];
    let to = say(&mut app.moot, YUL, channel);
    app.wait(100);
    send(&mut app.moot, OWNER, channel, Body::React { to, emoji: "👍".into(), on: true });
    app.wait(70);
    let looks = |app: &App| {
        let all = (0..8).flat_map(|relay| app.moot.requests(relay, YUL));
        all.filter(|it| matches!(it, Asked::Record(Request::List { filter, .. }) if !filter.write_keys.is_empty())).count()
    };
    let before = looks(&app);
    app.wait(200);
    assert_eq!((looks(&app), app.marked.len()), (before, 0));
    let spoken = [(channel, app.now())].into();
    send(&mut app.moot, OWNER, channel, Body::text("said"));
    app.assert_marked(&spoken, 36);
}

/// The app watches nothing while all its pages are hidden.
#[test]
fn marks_that_were_put_off_cost_nothing_meanwhile_and_come_at_once() {
    let (mut app, mut spoken) = (App::open(CHANNELS, |_| {}), BTreeMap::new());
    app.moot.command(YUL, Command::WatchUnread(Default::default()));
    let (bytes, _) = total(&app.minutes(4, &mut spoken));
    assert!(bytes <= 4 * 1_500, "{bytes} bytes");
    let before = app.bytes;
    app.watch();
    spoken.values_mut().for_each(|at| *at = app.now());
    app.assert_marked(&spoken, 4);
    println!("{} bytes for {} marks", app.bytes - before, spoken.len());
}

/// A list of the newest would be full of the busiest channel, and settle only a few of the others.
#[test]
fn marks_in_many_busy_channels_take_one_envelope_each_and_pass_over_what_is_no_post() {
    let mut app = App::open(200, |_| {});
    app.moot.command(YUL, Command::WatchUnread(Default::default()));
    let (spoken, others) = app.channels.split_at(190);
    let (spoken, [deleted, reacted]) = (spoken.to_vec(), [others[0], others[1]]);
    for channel in spoken.iter().rev().flat_map(|&channel| [channel; 5]) {
        app.moot.command(OWNER, Command::Send { channel, body: Body::text("x".repeat(84)) });
        app.tick();
    }
    let of = say(&mut app.moot, OWNER, deleted);
    send(&mut app.moot, OWNER, deleted, Body::Delete { of });
    let to = say(&mut app.moot, OWNER, reacted);
    send(&mut app.moot, OWNER, reacted, Body::React { to, emoji: "👍".into(), on: true });
    app.wait(5);
    let before = app.bytes;
    app.watch();
    let spoken = BTreeMap::from_iter(spoken.into_iter().chain([reacted]).map(|it| (it, app.now())));
    app.assert_marked(&spoken, 2);
    let bytes = app.bytes - before;
    assert!(bytes <= spoken.len() * MARK_BYTES + 40_000, "{bytes} bytes");
}

/// That is why a hidden page unfollows its channel, and does not say that it is idle.
#[test]
fn in_a_calm_community_an_idle_follower_sends_more_than_a_reader() {
    let [reading, idle] = [false, true].map(|is_idle| {
        let (mut moot, channels) = with_channels(true, 1);
        moot.command(YUL, Command::Follow { channel: channels[0], since_ms: None });
        moot.command(YUL, Command::Idle(is_idle));
        moot.wait(70);
        let talk = |moot: &mut Moot| (0..60).for_each(|_| _ = say(moot, OWNER, channels[0]));
        cost_of("a minute", &mut moot, YUL, talk).bytes_out
    });
    assert!(reading < idle, "{reading} bytes against {idle}");
}

#[test]
fn marks_are_not_fetched_again_at_the_next_start() {
    let (mut app, mut spoken) = (App::open(CHANNELS, |_| {}), BTreeMap::new());
    app.minutes(4, &mut spoken);
    app.wait(400);
    let kept = app.reopen();
    assert!(app.marked.keys().eq(spoken.keys()));
    app.moot.members[YUL].records.retain(|key, _| key[0] != RESUMED_FROM[1]);
    let fetched = app.reopen();
    assert!(kept <= 20_000 && fetched > 100_000, "{kept} bytes against {fetched}");
}

#[test]
fn a_stored_mark_goes_once_its_post_is_read_purged_or_a_day_old_and_deleted() {
    let mut app = App::open(50, |_| {});
    let [read, purged, deleted, unread] = [40, 41, 42, 43].map(|place| app.channels[place]);
    say(&mut app.moot, OWNER, read);
    let read_ms = app.moot.now().unix_ms;
    app.moot.restart_with_records(XAN);
    app.moot.wait(5);
    say(&mut app.moot, XAN, purged);
    let of = say(&mut app.moot, OWNER, deleted);
    say(&mut app.moot, OWNER, unread);
    app.wait(40);
    assert_eq!(app.marked.len(), 4);
    stop(&mut app.moot, [YUL, XAN]);
    send(&mut app.moot, OWNER, deleted, Body::Delete { of });
    let targets = vec![app.moot.key(XAN)];
    app.moot.order(OWNER, StaffCommand::Ban { targets, purge: true, reason: String::new() });
    app.moot.wait(5);
    app.read_ms = read_ms;
    app.reopen();
    assert!(app.marked.keys().eq(&BTreeSet::from([deleted, unread])));
    app.moot.pass_days(2);
    app.reopen();
    assert!(app.marked.keys().eq([&unread]));
}

#[test]
fn a_return_asks_only_about_the_channels_that_have_spoken() {
    let mut app = App::open(CHANNELS, |_| {});
    stop(&mut app.moot, [YUL]);
    let spoken = BTreeSet::from_iter(app.channels[..10].iter().copied());
    spoken.iter().for_each(|&channel| _ = say(&mut app.moot, OWNER, channel));
    let bytes = app.reopen();
    assert!(app.marked.keys().eq(&spoken) && bytes <= 25_000, "{bytes} bytes");
}
