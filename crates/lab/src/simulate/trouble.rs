//! Draws a plot from a seed.

use std::ops::Range;
use std::time::Duration;

use folkmoot_check::{SECOND, Time};
use folkmoot_protocol::control::{Permissions, Rank};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::START_UNIX_MS;
use super::plot::*;
use crate::liar::Trick;
use crate::plan::Seed;

impl Plot {
    /// Every trouble is drawn independently of the others.
    pub fn random(seed: u64) -> Self {
        let mut writer = Writer::new(Seed(seed).rng("plot", 0));
        writer.some_of(&[
            (Writer::staff_work, 12),
            (Writer::race, 2),
            (Writer::joining, 4),
            (Writer::outage, 6),
            (Writer::clock, 4),
            (Writer::lie, 5),
            (Writer::relay_outage, 2),
        ]);
        writer.storms();
        writer.finish().with_feed_lies(seed)
    }
}

pub(super) struct Writer {
    pub plot: Plot,
    pub rng: ChaCha8Rng,
    /// When troubles begin, if not at any time before the heal.
    pub focus: Option<Range<Time>>,
}

/// Adds one instance of some kind of trouble.
type Trouble = fn(&mut Writer);

impl Writer {
    /// Draws the relays and the network, and no trouble yet.
    pub fn new(mut rng: ChaCha8Rng) -> Self {
        let count = [3, 5, 8, 8][rng.random_range(0..4)];
        let mut plot = Plot::calm(count, rng.random_range(30..100) * SECOND);
        for relay in &mut plot.relays {
            relay.feeds = rng.random_bool(0.7);
            relay.page = [5, 40, 500, 500][rng.random_range(0..4)];
        }
        plot.shaky = (0..count).collect();
        plot.shaky.shuffle(&mut rng);
        plot.shaky.truncate(rng.random_range(0..=(count - 1) / 2));
        plot.delay.end = [1_000, 20_000, 100_000][rng.random_range(0..3)];
        Self { plot, rng, focus: None }
    }

    /// Adds each kind of trouble up to so many times. It leaves some kinds out, since one can hide what another would show.
    pub fn some_of(&mut self, troubles: &[(Trouble, u32)]) {
        for &(trouble, most) in troubles {
            if self.rng.random_bool(0.7) {
                (0..self.rng.random_range(1..=most)).for_each(|_| trouble(self));
            }
        }
    }

    pub fn finish(mut self) -> Plot {
        self.talk();
        self.ending();
        self.settings();
        self.plot
    }

    fn settings(&mut self) {
        if self.rng.random() {
            let crowd = self.rng.random_range(10..60);
            self.plot.deed(FOUNDED / 2, OWNER, Deed::AdmitCrowd(crowd));
            let first_maker = self.one_of(OWNER..MODERATORS.end);
            self.plot.deed(FOUNDED / 4, first_maker, Deed::Rotate { private: false });
        }
        if self.plot.relays.len() == 8 && self.rng.random_bool(0.2) {
            self.plot.deed(FOUNDED / 2, OWNER, Deed::SetQuorum(3));
        }
    }

    pub fn moment(&mut self) -> Time {
        self.rng.random_range(self.focus.clone().unwrap_or(0..self.plot.healed))
    }

    /// Anything from a few milliseconds to most of the trouble.
    fn span(&mut self) -> Range<Time> {
        let (from, scale) = (self.moment(), self.rng.random_range(0..4));
        let length =
            self.rng.random_range(0..[SECOND / 10, 3 * SECOND, 15 * SECOND, 60 * SECOND][scale]);
        from..self.plot.healed.min(from + length + 1)
    }

    pub fn one_of(&mut self, accounts: Range<usize>) -> usize {
        self.rng.random_range(accounts)
    }

    pub fn staff_work(&mut self) {
        let (at, by) = (self.moment(), self.one_of(OWNER..MODERATORS.end));
        let target = self.one_of(by + 1..ACCOUNTS);
        let deed = match self.rng.random_range(0..12) {
            0..3 => Deed::Ban(vec![target]),
            3 => Deed::Ban(vec![target, self.one_of(MODERATORS.end..ACCOUNTS)]),
            4 => Deed::Kick(target),
            5 => Deed::Demote(self.one_of(ADMINS.start..MODERATORS.end)),
            6 => Deed::Grant(target, Rank::MODERATOR, Permissions::MODERATOR),
            7 => {
                let permissions = Permissions::from_bits_truncate(self.rng.random());
                Deed::Grant(target, Rank(self.rng.random_range(1..60)), permissions)
            }
            8 => Deed::Rotate { private: self.rng.random_bool(0.3) },
            9 => Deed::NameChannel(self.rng.random_range(0..CHANNELS)),
            10 => Deed::KickFromChannel(CIRCLE[self.one_of(1..CIRCLE.len())]),
            _ => Deed::AddToChannel(vec![target]),
        };
        let removes = matches!(deed, Deed::Ban(_) | Deed::Kick(_));
        // Frames need not wait for the disk, so a crash can lose the record of what has gone out.
        let torn = self.rng.random_bool(0.1).then(|| at + self.rng.random_range(0..SECOND / 2));
        torn.into_iter().for_each(|_| self.plot.deed(at, by, Deed::BackUp));
        self.plot.deed(at, by, deed);
        if let Some(crash) = torn.filter(|&crash| crash < self.plot.healed) {
            self.plot.deed(crash, by, Deed::Crash);
            self.plot.deed(crash, by, Deed::Start(Disk::Old));
        }
        if removes && self.rng.random_bool(0.4) {
            self.readmission(at, target);
        }
    }

    fn readmission(&mut self, after: Time, account: usize) {
        let (at, by) =
            (self.rng.random_range(after..=self.plot.healed), self.one_of(OWNER..ADMINS.end));
        self.plot.deed(at, by, Deed::Unban(account));
        self.plot.deed(at + 2 * SECOND, account, Deed::Join);
        self.plot.deed(at + 5 * SECOND, by, Deed::Approve(account));
    }

    /// Someone is demoted or banned at the very moment that they ban or rotate.
    pub fn race(&mut self) {
        let (at, junior) = (self.moment(), self.one_of(ADMINS.start..MODERATORS.end));
        let senior = if ADMINS.contains(&junior) { OWNER } else { self.one_of(OWNER..ADMINS.end) };
        let victim = self.one_of(MODERATORS.end..FIRST_MEMBERS);
        let act = if self.rng.random_bool(0.7) {
            Deed::Ban(vec![victim])
        } else {
            Deed::Rotate { private: false }
        };
        let ending =
            if self.rng.random_bool(0.7) { Deed::Demote(junior) } else { Deed::Ban(vec![junior]) };
        let lead = self.rng.random_range(0..4 * self.plot.delay.end);
        self.plot.deed(at + lead, junior, act);
        self.plot.deed(at + 2 * self.plot.delay.end, senior, ending);
    }

    fn joining(&mut self) {
        let (at, account) =
            (self.moment(), self.one_of(MODERATORS.start..ACCOUNTS + 2).min(ACCOUNTS - 1));
        if account < FIRST_MEMBERS && self.rng.random_bool(0.5) {
            self.plot.deed(at, account, Deed::Leave);
            if self.rng.random_bool(0.5) {
                self.readmission(at, account);
            }
        } else {
            let account = self.one_of(FIRST_MEMBERS..ACCOUNTS);
            self.plot.deed(at, account, Deed::Start(Disk::Kept));
            self.plot.deed(at, account, Deed::Join);
            self.plot.follow(at, account);
        }
    }

    pub fn outage(&mut self) {
        let (span, account) = (self.span(), self.one_of(0..FIRST_MEMBERS));
        let (from, to) = match self.rng.random_range(0..6) {
            0..2 => (Deed::Freeze, Deed::Thaw { slept: self.rng.random() }),
            2 => (Deed::Crash, Deed::Start(Disk::Empty)),
            3 => {
                let backed_up = self.rng.random_range(FOUNDED / 2..=span.start);
                self.plot.deed(backed_up, account, Deed::BackUp);
                (Deed::Crash, Deed::Start(Disk::Old))
            }
            _ => (Deed::Crash, Deed::Start(Disk::Kept)),
        };
        self.plot.deed(span.start, account, from);
        self.plot.deed(span.end, account, to);
    }

    fn clock(&mut self) {
        let at = if self.rng.random_bool(0.7) { FOUNDED } else { self.moment() };
        let most = [3_000, 300_000, 86_400_000][self.rng.random_range(0..3)];
        let (account, ahead_ms) = (self.one_of(0..ACCOUNTS), self.rng.random_range(-most..most));
        self.plot.deed(at, account, Deed::SetClock { ahead_ms });
    }

    fn lie(&mut self) {
        let Some(&relay) = self.plot.shaky.choose(&mut self.rng) else { return };
        let during = if self.rng.random() { 0..self.plot.healed } else { self.span() };
        let trick = self.trick(during.start);
        self.plot.relays[relay].tricks.push((trick, during));
    }

    pub fn trick(&mut self, from: Time) -> Trick {
        let share = [0.3, 0.7, 1.0][self.rng.random_range(0..3)];
        let max = Duration::from_secs(self.rng.random_range(1..20));
        match self.rng.random_range(0..12) {
            0..2 => Trick::Discard { share },
            2 => Trick::Delay { share, max },
            3 => Trick::Reorder { max },
            4 => Trick::Replay { per_s: 2.0 },
            5 => {
                let frozen = self.rng.random_range(FOUNDED..=from);
                Trick::OldView { newest: START_UNIX_MS.saturating_add_signed(frozen / 1000) / 1000 }
            }
            6 => Trick::Truncate { share },
            7 => Trick::CorruptFirst { share },
            8 => Trick::RepeatAcks,
            9 => Trick::BlackHole,
            10 => Trick::Withhold { share, invented_per_s: 1.0 },
            _ => Trick::WrongDate { ahead_s: self.rng.random_range(-100_000..100_000) },
        }
    }

    fn relay_outage(&mut self) {
        let Some(&relay) = self.plot.shaky.choose(&mut self.rng) else { return };
        let (span, wiped) = (self.span(), self.rng.random());
        self.plot.scenes.push((span.start, Scene::RelayDown { relay, wiped }));
        self.plot.scenes.push((span.end, Scene::RelayUp(relay)));
    }

    /// Two clean sides, or every account with a few relays of its own.
    fn storms(&mut self) {
        for _ in 0..self.rng.random_range(0..3) {
            let (span, cut, clean): (_, u16, bool) =
                (self.span(), self.rng.random(), self.rng.random());
            let side = |_| match (clean, self.rng.random()) {
                (true, first) => {
                    if first {
                        cut
                    } else {
                        !cut
                    }
                }
                (false, _) => self.rng.random::<u16>() | self.rng.random::<u16>(),
            };
            let reach = (0..ACCOUNTS).map(side).collect();
            self.plot.scenes.push((span.start, Scene::Storm { reach, silent: self.rng.random() }));
            self.plot.scenes.push((span.end, Scene::Heal));
        }
    }

    pub fn send(&mut self, at: Time, sender: usize) {
        let (channel, bytes) =
            (self.rng.random_range(channels_of(sender)), self.rng.random_range(8..200));
        self.plot.send(at, sender, channel, bytes);
    }

    /// Half of it comes just after something else has happened, which is when keys go stale.
    fn talk(&mut self) {
        let events: Vec<Time> =
            self.plot.scenes.iter().map(|(at, _)| *at).filter(|&at| at >= 0).collect();
        for _ in 0..40 {
            let after = events.choose(&mut self.rng).filter(|_| self.rng.random());
            let at = match after {
                Some(event) => event + self.rng.random_range(0..8 * self.plot.delay.end),
                None => self.rng.random_range(0..self.plot.healed + RECOVERY),
            };
            let sender = self.one_of(0..FIRST_MEMBERS);
            self.send(at, sender);
        }
        for _ in 0..12 {
            let (at, account) = (self.moment(), self.one_of(0..ACCOUNTS));
            self.plot.deed(at, account, Deed::Testify);
        }
    }

    /// Everyone speaks once more, and one member reads everything.
    fn ending(&mut self) {
        let Plot { healed, duration, .. } = self.plot;
        (0..FIRST_MEMBERS).for_each(|account| self.send(healed + RECOVERY, account));
        let reader = self.one_of(0..FIRST_MEMBERS);
        channels_of(reader)
            .for_each(|channel| self.plot.deed(duration, reader, Deed::FetchAll(channel)));
    }
}
