//! Draws a plot in which troubles coincide.
//!
//! [`Plot::random`] gives every trouble its own moment, relay and account, so four of them hardly ever line up. Real
//! troubles have common causes: lying relays collude, staff act in bursts and sleep at the same hours, and some relays
//! are always further away than others. Here a run has a few episodes. Each is one fault of the network, with staff
//! work, restarts and talk drawn inside it and at its edges.

use std::ops::Range;

use folkmoot_check::{SECOND, Time};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::plot::*;
use super::trouble::Writer;
use crate::liar::Trick;
use crate::plan::Seed;

const MILLISECOND: Time = SECOND / 1000;

/// What a relay's place in the world can add to every frame, each way.
const DISTANCES: [Time; 4] = [0, 10 * MILLISECOND, 50 * MILLISECOND, 150 * MILLISECOND];

/// A set of relays. Bit `n` is for relay `n`.
type Relays = u16;

const EVERY_RELAY: Relays = Relays::MAX;

impl Plot {
    pub fn compound(seed: u64) -> Self {
        let mut writer = Writer::new(Seed(seed).rng("compound plot", 0));
        writer.colluders();
        writer.distances();
        let (episodes, healed) = (writer.rng.random_range(1..=2), writer.plot.healed);
        for episode in 0..episodes {
            writer.episode(healed * episode / episodes..healed * (episode + 1) / episodes);
        }
        writer.finish().with_feed_lies(seed)
    }
}

impl Writer {
    /// Usually as many relays as the promises allow are in league, and all tell the same lie throughout.
    fn colluders(&mut self) {
        if self.rng.random_bool(0.2) {
            return;
        }
        let (relays, healed) = (self.plot.relays.len(), self.plot.healed);
        self.plot.shaky =
            rand::seq::index::sample(&mut self.rng, relays, (relays - 1) / 2).into_vec();
        let trick = match self.rng.random_range(0..3) {
            0 => Trick::Discard { share: 1.0 },
            1 => Trick::Discard { share: 0.5 },
            _ => self.trick(0),
        };
        for &relay in &self.plot.shaky {
            self.plot.relays[relay].tricks.push((trick.clone(), 0..healed));
        }
    }

    /// A liar can choose to be the quickest to answer.
    fn distances(&mut self) {
        let liars_are_near = self.rng.random();
        for relay in 0..self.plot.relays.len() {
            let near = liars_are_near && self.plot.shaky.contains(&relay);
            let distance = DISTANCES[self.rng.random_range(0..DISTANCES.len())];
            self.plot.distances.push(if near { 0 } else { distance });
        }
    }

    /// One fault of the network within `slot`, and what people do meanwhile.
    fn episode(&mut self, slot: Range<Time>) {
        let half = (slot.end - slot.start) / 2;
        let start = slot.start + self.rng.random_range(0..half / 2);
        let fault = start..start + self.rng.random_range(half / 4..half);
        self.network_fault(&fault);

        self.focus = Some(fault.clone());
        self.some_of(&[
            (Self::staff_work, 3),
            (Self::rotation, 4),
            (Self::burst, 1),
            (Self::race, 1),
            (Self::outage, 2),
        ]);
        for _ in 0..8 {
            let at = match self.rng.random_range(0..3) {
                0 => fault.start + self.rng.random_range(0..SECOND),
                _ => self.moment(),
            };
            let sender = self.one_of(0..FIRST_MEMBERS);
            self.send(at, sender);
        }
        if self.rng.random_bool(0.3) {
            self.night(slot.start..slot.end);
        }
        self.focus = None;
    }

    /// The connections that are cut close at once, or hang and recover, or hang and then break with frames in them.
    fn network_fault(&mut self, during: &Range<Time>) {
        let (reach, silent) = (self.reach(), self.rng.random_bool(2.0 / 3.0));
        self.plot.scenes.push((during.start, Scene::Storm { reach: reach.clone(), silent }));
        if silent && self.rng.random() {
            let breaks = self.rng.random_range(during.clone());
            self.plot.scenes.push((breaks, Scene::Storm { reach, silent: false }));
        }
        self.plot.scenes.push((during.end, Scene::Heal));
    }

    /// Either some honest relays are down for everyone, or they are split between two sides. Liars stay in everyone's
    /// reach, where they do most harm, and a few accounts may reach both sides.
    fn reach(&mut self) -> Vec<Relays> {
        let liars = self.plot.shaky.iter().fold(0, |liars: Relays, relay| liars | 1 << relay);
        let cut: Relays = if self.rng.random_bool(0.2) { EVERY_RELAY } else { self.rng.random() };
        if self.rng.random_bool(0.3) {
            return vec![liars | !cut; ACCOUNTS];
        }
        let bridges = if self.rng.random() { 0.3 } else { 0.0 };
        let side = |_| match (self.rng.random_bool(bridges), self.rng.random()) {
            (true, _) => EVERY_RELAY,
            (false, true) => liars | cut,
            (false, false) => liars | !cut,
        };
        (0..ACCOUNTS).map(side).collect()
    }

    fn rotation(&mut self) {
        let (at, by) = (self.moment(), self.one_of(OWNER..MODERATORS.end));
        self.plot.deed(at, by, Deed::Rotate { private: false });
    }

    /// One member of staff gives the same command many times in a row, which overflows any short list of recent ones.
    fn burst(&mut self) {
        let (from, by) = (self.moment(), self.one_of(OWNER..MODERATORS.end));
        let deeds =
            [Deed::Rotate { private: false }, Deed::Rotate { private: true }, Deed::NameChannel(0)];
        let Some(deed) = deeds.choose(&mut self.rng) else { return };
        let gap = self.rng.random_range(SECOND / 10..SECOND);
        for repeat in 0..self.rng.random_range(2..20) {
            self.plot.deed((from + repeat * gap).min(self.plot.healed), by, deed.clone());
        }
    }

    /// Everyone is offline, so no steward mends what the fault does to the relays. People look in for a few seconds, as
    /// a command line does: staff to act while the fault lasts, and anyone to speak.
    fn night(&mut self, during: Range<Time>) {
        for account in 0..FIRST_MEMBERS {
            self.plot.deed(during.start, account, Deed::Crash);
            self.plot.deed(during.end, account, Deed::Start(Disk::Kept));
        }
        for _ in 0..self.rng.random_range(1..=3) {
            let (at, by) = (self.moment(), self.one_of(OWNER..MODERATORS.end));
            let target = self.one_of(MODERATORS.end..FIRST_MEMBERS);
            self.visit(at, by, during.end);
            self.plot.deed(at, by, Deed::Ban(vec![target]));
        }
        for _ in 0..self.rng.random_range(1..=6) {
            let (at, sender) =
                (self.rng.random_range(during.clone()), self.one_of(0..FIRST_MEMBERS));
            self.visit(at, sender, during.end);
            self.send(at, sender);
        }
    }

    fn visit(&mut self, at: Time, account: usize, morning: Time) {
        self.plot.deed(at, account, Deed::Start(Disk::Kept));
        let leaves = at + self.rng.random_range(SECOND..5 * SECOND);
        if leaves < morning {
            self.plot.deed(leaves, account, Deed::Crash);
        }
    }
}
