//! Walks through the run in order of time, keeping track of who is where, so that each act falls on someone fit for it.

use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::cast::Cast;
use super::{Act, Deed, MemberNo, NEXT_ROTATOR, Origin, Partition, Seed, Send, Standing};
use crate::scenario::{Scenario, StaffRank, State};
use crate::time::{Micros, SECOND, micros, seconds};

/// A member who arrives joins the background load this much later, as a person would who first reads what is new.
const SETTLING_IN: Micros = 10 * SECOND;

/// A member stops sending this long before it leaves or closes the app, so its last message is not stranded by design.
const WINDING_DOWN: Micros = 2 * SECOND;

const RECONNECT_DOWNTIME: Range<Micros> = SECOND..20 * SECOND;

/// How often the number online is brought in line with `online_fraction`.
const TIDE_STEP: Micros = SECOND / 10;

/// What the plan expects of an account at the moment.
#[derive(Debug, Clone, Copy)]
pub struct Presence {
    pub running: bool,
    pub admitted: bool,
    pub standing: Standing,
    /// Running, but cut off or frozen until then.
    pub away_until: Micros,
}

impl Presence {
    pub fn is_present(&self, at: Micros) -> bool {
        self.running && self.admitted && self.away_until <= at
    }
}

#[derive(Debug, Clone, Copy)]
pub enum Churn {
    Join,
    Leave,
    Reconnect,
    /// The online fraction takes one member on or off.
    Arrive,
    Depart,
}

pub struct Timeline<'a> {
    pub scenario: &'a Scenario,
    pub cast: Cast<'a>,
    pub acts: Vec<Act>,
    pub sends: Vec<Send>,
    pub partitions: Vec<Partition>,
    pub not_run: Vec<String>,
    pub rng: ChaCha8Rng,
    presence: Vec<Presence>,
    /// Changes to the number of reasons that a member has not to send.
    pub silences: Vec<(Micros, MemberNo, i32)>,
    /// Those whom churn must leave alone, beside staff and groups.
    spared: Vec<bool>,
}

impl<'a> Timeline<'a> {
    pub fn new(scenario: &'a Scenario, cast: Cast<'a>) -> Self {
        let mut timeline = Self {
            scenario,
            cast,
            acts: Vec::new(),
            sends: Vec::new(),
            partitions: Vec::new(),
            not_run: Vec::new(),
            rng: Seed(scenario.seed).rng("timeline", 0),
            presence: Vec::new(),
            silences: Vec::new(),
            spared: Vec::new(),
        };
        timeline.enrol();
        timeline
    }

    /// Takes in the accounts that the cast has gained.
    fn enrol(&mut self) {
        for (number, member) in (0..).zip(&self.cast.members).skip(self.presence.len()) {
            let presence = Presence {
                running: member.origin == Origin::Online,
                admitted: !matches!(member.origin, Origin::New | Origin::Gone),
                standing: member.standing,
                away_until: 0,
            };
            let reasons = i32::from(!presence.running) + i32::from(!presence.admitted);
            self.silences.push((Micros::MIN, number, reasons));
            self.presence.push(presence);
            self.spared.push(member.stewards || self.cast.is_grouped(number));
        }
    }

    pub fn newcomer(&mut self) -> MemberNo {
        let member = self.cast.newcomer();
        self.enrol();
        member
    }

    pub fn presence(&self, member: MemberNo) -> Presence {
        self.presence[member as usize]
    }

    pub fn spare(&mut self, member: MemberNo) {
        self.spared[member as usize] = true;
    }

    pub fn silence(&mut self, member: MemberNo, during: Range<Micros>) {
        self.silences.extend([(during.start, member, 1), (during.end, member, -1)]);
    }

    /// Adds an act, and works out what it leaves behind.
    pub fn add(&mut self, act: Act) {
        let Act { at, member, .. } = act;
        if let Deed::SetRank(target, rank) = act.deed
            && target != NEXT_ROTATOR
        {
            self.cast.members[target as usize].stewards |= rank != StaffRank::Member;
            self.presence[target as usize].standing = rank.into();
        }
        if member != NEXT_ROTATOR {
            let before = self.presence(member);
            let after = self.after(before, &act);
            let quiet_from = if act.deed == Deed::Removed { at } else { at - WINDING_DOWN };
            for change in [(before.running, after.running), (before.admitted, after.admitted)] {
                match change {
                    (false, true) => self.silences.push((at + SETTLING_IN, member, -1)),
                    (true, false) => self.silences.push((quiet_from, member, 1)),
                    _ => {}
                }
            }
            if after.away_until > before.away_until {
                self.silence(member, at..after.away_until);
            }
            self.presence[member as usize] = after;
            self.cast.members[member as usize].runs |= after.running;
        }
        self.acts.push(act);
    }

    fn after(&self, before: Presence, act: &Act) -> Presence {
        match act.deed {
            Deed::Start(_) => Presence { running: true, ..before },
            Deed::Stop => Presence { running: false, ..before },
            Deed::Join => Presence { running: true, admitted: true, ..before },
            Deed::Leave => Presence { running: false, admitted: false, ..before },
            Deed::Removed => Presence { admitted: false, standing: Standing::Member, ..before },
            Deed::Disconnect(time)
            | Deed::Suspend(time)
            | Deed::Crash(time)
            | Deed::StopReading(time) => {
                Presence { away_until: before.away_until.max(act.at + time), ..before }
            }
            _ => before,
        }
    }

    /// When churn strikes, in no particular order.
    pub fn draw_churn(&self) -> Vec<(Micros, Churn)> {
        let (churn, population) = (&self.scenario.churn, &self.scenario.population);
        let duration = micros(self.scenario.duration_s);
        let mut rng = Seed(self.scenario.seed).rng("churn", 0);
        let mut all = Vec::new();
        for (kind, per_min) in [
            (Churn::Join, churn.joins_per_min),
            (Churn::Leave, churn.leaves_per_min),
            (Churn::Reconnect, churn.reconnects_per_min),
        ] {
            let count = (per_min * self.scenario.duration_s / 60.0).round() as usize;
            all.extend((0..count).map(|_| (rng.random_range(0..duration), kind)));
        }
        let online = |at| {
            (population.online_fraction.at(seconds(at)) * f64::from(population.members)).round()
        };
        for from in (0..duration - TIDE_STEP).step_by(TIDE_STEP as usize) {
            let change = online(from + TIDE_STEP) - online(from);
            let kind = if change > 0.0 { Churn::Arrive } else { Churn::Depart };
            let count = change.abs() as usize;
            all.extend((0..count).map(|_| (from + rng.random_range(0..TIDE_STEP), kind)));
        }
        all
    }

    pub fn churn(&mut self, at: Micros, kind: Churn) {
        let present = |presence: Presence| presence.is_present(at);
        let (member, deed) = match kind {
            Churn::Join => (Some(self.newcomer()), Deed::Join),
            Churn::Leave => (self.bystander(present), Deed::Leave),
            Churn::Depart => (self.bystander(present), Deed::Stop),
            Churn::Arrive => {
                (self.bystander(|p| p.admitted && !p.running), Deed::Start(State::Kept))
            }
            Churn::Reconnect => {
                let left = micros(self.scenario.duration_s) - at;
                let downtime = self.rng.random_range(RECONNECT_DOWNTIME).min(left);
                (self.bystander(present), Deed::Disconnect(downtime))
            }
        };
        match member {
            Some(member) => self.add(Act { at, member, deed, step: None }),
            // Staff and groups count among the members, so the fraction may ask for more than can come or go.
            None if matches!(kind, Churn::Arrive | Churn::Depart) => {}
            None => {
                self.cannot("some churn: nobody was left online outside staff and groups".into())
            }
        }
    }

    fn bystander(&mut self, fit: impl Fn(Presence) -> bool) -> Option<MemberNo> {
        const TRIES: usize = 256;
        let fit = |&member: &usize| !self.spared[member] && fit(self.presence[member]);
        let everyone = 0..self.presence.len();
        let lucky = (0..TRIES).map(|_| self.rng.random_range(everyone.clone())).find(fit);
        let found = lucky
            .or_else(|| everyone.filter(fit).collect::<Vec<_>>().choose(&mut self.rng).copied());
        found.map(|member| member as MemberNo)
    }

    pub fn cannot(&mut self, what: String) {
        if !self.not_run.contains(&what) {
            self.not_run.push(what);
        }
    }
}
