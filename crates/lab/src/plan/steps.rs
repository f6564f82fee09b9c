//! Turns each `[[step]]` into acts, sends and partitions.

use anyhow::Context;
use rand::Rng;

use super::cast::{EVERYONE_ELSE, NEXT_ROTATOR_NAME};
use super::load::{Messages, Stream};
use super::timeline::{Churn, Presence, Timeline};
use super::{Act, Deed, MemberNo, NEXT_ROTATOR, Partition, Send, Standing, StepCast};
use crate::scenario::{Channel, Scenario, StaffRank, Step, Verb, When, Who};
use crate::time::{Micros, micros};

/// When each step starts and what it waits for.
pub fn schedule(scenario: &Scenario) -> Vec<StepCast> {
    let mut casts: Vec<StepCast> = Vec::new();
    for (index, step) in scenario.steps.iter().enumerate() {
        let at = step.at_s.map(micros).or(casts.last().map(|cast| cast.at)).unwrap_or(0);
        let earlier = casts.iter().rev().find_map(|cast| cast.rotation);
        let rotation = match step.when {
            Some(When::RotationHalfPublished) => Some(index),
            _ if step.who.names(NEXT_ROTATOR_NAME) => earlier.or(Some(index)),
            _ => None,
        };
        let after = index.checked_sub(1).filter(|_| step.when == Some(When::PreviousStepSaved));
        casts.push(StepCast { at, after, rotation });
    }
    casts
}

enum Due {
    Churn(Churn),
    /// Chooses whom the step falls on.
    Step(usize),
    /// One lump of a step's work, and its place among them.
    Lump(usize, usize, Vec<MemberNo>),
}

impl<'a> Timeline<'a> {
    /// Plays churn and steps against each other, and gives the streams that steps ask for.
    pub fn play(&mut self, casts: &[StepCast]) -> anyhow::Result<Vec<Stream<'a>>> {
        // At one moment, steps keep the order of the file.
        let mut queue = std::collections::BTreeMap::new();
        for (n, (at, kind)) in self.draw_churn().into_iter().enumerate() {
            queue.insert((at, usize::MAX, n), Due::Churn(kind));
        }
        queue.extend(casts.iter().enumerate().map(|(n, cast)| ((cast.at, n, 0), Due::Step(n))));
        let mut streams = Vec::new();
        while let Some(((at, ..), due)) = queue.pop_first() {
            match due {
                Due::Churn(kind) => self.churn(at, kind),
                Due::Step(index) => {
                    let lumps = self.begin(index, &casts[index], &mut streams);
                    let lumps = lumps.with_context(|| format!("in step {}", index + 1))?;
                    let over = micros(self.scenario.steps[index].over_s.unwrap_or(0.0));
                    let count = lumps.len() as Micros;
                    for (n, lump) in lumps.into_iter().enumerate() {
                        let at = at + over * n as Micros / count;
                        queue.insert((at, index, n), Due::Lump(index, n, lump));
                    }
                }
                Due::Lump(index, n, lump) => self.lump(index, n, at, &lump)?,
            }
        }
        Ok(streams)
    }

    fn begin(
        &mut self,
        index: usize,
        cast: &StepCast,
        streams: &mut Vec<Stream<'a>>,
    ) -> anyhow::Result<Vec<Vec<MemberNo>>> {
        let step = &self.scenario.steps[index];
        let duration = micros(self.scenario.duration_s);
        let mut subjects = self.subjects(step, cast.at)?;
        match step.verb {
            Verb::Partition | Verb::MoveSide | Verb::Heal => {
                self.partition(index, cast.at, &subjects)?;
                return Ok(Vec::new());
            }
            Verb::ChannelTraffic => {
                let end = step.for_s.or(step.over_s).map_or(duration, |s| cast.at + micros(s));
                streams.push(Stream {
                    step: Some(index as u16),
                    during: cast.at..end.min(duration),
                    rate: step.rate.as_ref().context("channel-traffic needs a `rate`")?,
                    senders: subjects,
                    channel: step.channel,
                    bytes: step.bytes,
                });
                return Ok(Vec::new());
            }
            Verb::Send => subjects = subjects.repeat(step.each.unwrap_or(1)),
            // A group's members each rotate, and a pool finds one to do it. Who does is settled later.
            Verb::Rotate => {
                let group = step.by.0.iter().all(|name| self.cast.is_group(name));
                let rotators = if group { self.cast.resolve(&step.by)?.len().max(1) } else { 1 };
                subjects = vec![0; step.count.unwrap_or(rotators) * step.each.unwrap_or(1)];
            }
            _ => {}
        }
        if subjects.is_empty() || step.count.is_some_and(|count| subjects.len() < count) {
            self.cannot(format!("step {}: too few of those it names were fit for it", index + 1));
        }
        if step.verb != Verb::Rotate {
            self.set_aside(step.verb, cast, &subjects)?;
        }
        Ok(subjects.chunks(step.lump.unwrap_or(1).max(1)).map(<[_]>::to_vec).collect())
    }

    /// Keeps churn off a step's subjects. If it is not known when it will stop them, they leave the background load.
    fn set_aside(
        &mut self,
        verb: Verb,
        cast: &StepCast,
        subjects: &[MemberNo],
    ) -> anyhow::Result<()> {
        let stops = !matches!(verb, Verb::Send | Verb::Follow | Verb::FetchHistory | Verb::SetRank);
        for &subject in subjects {
            let members = match subject {
                NEXT_ROTATOR => self.cast.resolve(&online_staff())?,
                member => vec![member],
            };
            for member in members {
                if stops {
                    self.spare(member);
                }
                if stops && cast.waits() {
                    self.silence(member, cast.at..Micros::MAX);
                }
            }
        }
        Ok(())
    }

    /// Those to whom the step is done, or who do it if it has no object.
    fn subjects(&mut self, step: &Step, at: Micros) -> anyhow::Result<Vec<MemberNo>> {
        let by_staff = matches!(step.verb, Verb::Ban | Verb::Kick | Verb::SetRank | Verb::Readmit);
        let who = if step.who.is_empty() && !by_staff { &step.by } else { &step.who };
        if step.verb == Verb::Join && who.0 == ["new"] {
            let count = step.count.context("joining from `new` needs a `count`")?;
            return Ok((0..count).map(|_| self.newcomer()).collect());
        }
        let fit = |presence: Presence| match step.verb {
            Verb::Ban | Verb::Kick | Verb::SetRank => presence.admitted,
            Verb::Join | Verb::Readmit => !presence.admitted,
            Verb::ComeOnline => presence.admitted && !presence.running,
            Verb::GoOffline => presence.running && presence.admitted,
            Verb::Partition | Verb::MoveSide | Verb::Heal => true,
            _ => presence.is_present(at),
        };
        // A group is taken whole: an earlier step may be about to make it fit, or the file may want it to fail.
        let groups = Who(who.0.iter().filter(|name| self.cast.is_group(name)).cloned().collect());
        let whole = self.cast.resolve_sorted(&groups)?;
        let left_out = self.cast.resolve_sorted(&step.except)?;
        let mut subjects = self.cast.resolve(who)?;
        subjects.retain(|member| {
            left_out.binary_search(member).is_err()
                && (whole.binary_search(member).is_ok() || fit(self.presence(*member)))
        });
        if let Some(count) = step.count {
            subjects.sort_by_key(|&member| !fit(self.presence(member)));
            subjects.truncate(count);
        }
        subjects.extend(who.names(NEXT_ROTATOR_NAME).then_some(NEXT_ROTATOR));
        Ok(subjects)
    }

    fn lump(
        &mut self,
        index: usize,
        n: usize,
        at: Micros,
        lump: &[MemberNo],
    ) -> anyhow::Result<()> {
        let step = &self.scenario.steps[index];
        let channels = self.scenario.population.channels;
        let left = (micros(self.scenario.duration_s) - at).max(0);
        let time = step.for_s.map_or(left, micros).min(left);
        let (staff_work, own): (Vec<Deed>, Option<Deed>) = match step.verb {
            Verb::Ban => (vec![Deed::Ban(lump.to_vec())], Some(Deed::Removed)),
            Verb::Kick => (vec![Deed::Kick(lump.to_vec())], Some(Deed::Removed)),
            Verb::Rotate => (vec![Deed::Rotate; lump.len()], None),
            Verb::SetRank => {
                let rank = step.rank.context("set-rank needs a `rank`")?;
                (lump.iter().map(|&member| Deed::SetRank(member, rank)).collect(), None)
            }
            Verb::Readmit => (vec![Deed::Readmit(lump.to_vec())], Some(Deed::Join)),
            Verb::Join => (vec![], Some(Deed::Join)),
            Verb::GoOffline => (vec![], Some(Deed::Stop)),
            Verb::ComeOnline => (vec![], Some(Deed::Start(step.state))),
            Verb::Suspend => (vec![], Some(Deed::Suspend(time))),
            Verb::Crash => (vec![], Some(Deed::Crash(time))),
            Verb::StopReading => (vec![], Some(Deed::StopReading(time))),
            Verb::Follow => {
                let channels = step.channel.context("follow needs a `channel`")?.numbers(channels);
                (vec![], Some(Deed::Follow { channels, backlog: step.backlog }))
            }
            Verb::FetchHistory => {
                let channels = step.channel.unwrap_or(Channel::All).numbers(channels);
                (vec![], Some(Deed::FetchHistory(channels)))
            }
            Verb::Send | Verb::ChannelTraffic | Verb::Partition | Verb::MoveSide | Verb::Heal => {
                (vec![], None)
            }
        };
        let count = staff_work.len();
        for (k, deed) in staff_work.into_iter().enumerate() {
            self.assign(index, n * count + k, at, deed)?;
        }
        for &member in lump {
            if let Some(deed) = own.clone() {
                self.add(Act { at, member, deed, step: Some(index) });
            }
            let share = if step.verb == Verb::Send { 1.0 } else { step.then_send };
            if member != NEXT_ROTATOR && self.rng.random_bool(share) {
                self.send(index, at, member);
            }
        }
        Ok(())
    }

    fn send(&mut self, index: usize, at: Micros, member: MemberNo) {
        let (step, messages) = (&self.scenario.steps[index], Messages::new(self.scenario));
        if !self.presence(member).running {
            return self.cannot(format!("step {}: a sender was offline", index + 1));
        }
        let channel = messages.channel(step.channel, &mut self.rng);
        let bytes = step.bytes.unwrap_or_else(|| messages.bytes(&mut self.rng));
        let connected = self.presence(member).is_present(at);
        self.sends.push(Send { at, member, channel, bytes, step: Some(index as u16), connected });
    }

    /// Gives staff work to the actor whose turn it is, and a share of it to the next one as well.
    fn assign(&mut self, index: usize, turn: usize, at: Micros, deed: Deed) -> anyhow::Result<()> {
        let step = &self.scenario.steps[index];
        let by = [&step.by, &step.who][usize::from(step.by.is_empty() && deed == Deed::Rotate)];
        let mut actors =
            self.cast.resolve(&if by.is_empty() { online_staff() } else { by.clone() })?;
        let left_out = self.cast.resolve_sorted(&step.except)?;
        actors.retain(|actor| self.presence(*actor).running && !left_out.contains(actor));

        let standing = |&member: &MemberNo| match member {
            NEXT_ROTATOR => Standing::Moderator,
            member => self.presence(member).standing,
        };
        let to_outrank = match &deed {
            Deed::Ban(targets) | Deed::Kick(targets) => targets.iter().map(standing).max(),
            Deed::SetRank(target, rank) => {
                Some(standing(target).max((*rank).into()).max(StaffRank::Moderator.into()))
            }
            _ => None,
        };
        let able = |actor: &MemberNo| {
            self.presence(*actor).is_present(at)
                && standing(actor) > to_outrank.unwrap_or(Standing::Member)
        };
        // If none is able, the file means them to try all the same: racing their own demotion, say.
        if actors.iter().any(able) {
            actors.retain(able);
        }
        let copies = 1 + usize::from(self.rng.random_bool(step.duplicate_share));
        if actors.len() < copies {
            self.cannot(format!("step {}: too few of its actors were online", index + 1));
        }
        for copy in 0..copies.min(actors.len()) {
            let member = actors[(turn + copy) % actors.len()];
            self.add(Act { at, member, deed: deed.clone(), step: Some(index) });
        }
        Ok(())
    }

    fn partition(&mut self, index: usize, at: Micros, moved: &[MemberNo]) -> anyhow::Result<()> {
        let step = &self.scenario.steps[index];
        let mut partition = Partition { at, step: Some(index), ..Partition::default() };
        let mut named = Vec::new();
        match step.verb {
            Verb::Partition => {
                let mask =
                    |relays: &[usize]| relays.iter().fold(0, |mask, relay| mask | 1 << relay);
                partition.relays = step.sides.iter().map(|side| mask(&side.relays)).collect();
                partition.others = step.sides.iter().position(|side| side.who.names(EVERYONE_ELSE));
                // Groups go last, so that they override the pools that they were drawn from.
                let sides = step.sides.iter().enumerate();
                let mut names: Vec<_> = sides
                    .flat_map(|(n, side)| side.who.0.iter().map(move |name| (name, n)))
                    .collect();
                names.sort_by_key(|(name, _)| self.cast.is_group(name));
                for (name, side) in names.into_iter().filter(|(name, _)| *name != EVERYONE_ELSE) {
                    let members = self.cast.resolve_sorted(&Who(vec![name.clone()]))?;
                    named.extend(members.into_iter().map(|member| (member, side)));
                }
            }
            Verb::MoveSide => {
                let current = self.partitions.last().context("there is no partition to move in")?;
                let side = step.side.filter(|&side| side < current.relays.len());
                let side = side.context("move-side needs a `side` of the partition in force")?;
                partition = Partition { at, step: Some(index), ..current.clone() };
                named.extend(moved.iter().map(|&member| (member, side)));
            }
            _ => {}
        }
        partition.named.extend(named);
        self.partitions.push(partition);
        Ok(())
    }
}

fn online_staff() -> Who {
    Who(vec!["online-staff".into()])
}
