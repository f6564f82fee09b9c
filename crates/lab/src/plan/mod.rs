//! Everything that a run will do, drawn from the scenario and its seed alone. Every process derives the same plan,
//! so none needs a coordinator.

mod cast;
mod derived;
mod load;
mod reading;
mod sample;
mod steps;
#[cfg(test)]
mod tests;
mod timeline;
mod troubles;

use std::collections::BTreeMap;
use std::ops::Range;

pub use derived::{Seed, channel_id, member_name};
pub use troubles::{Mishap, Troubles};

use self::cast::Cast;
use self::load::Stream;
use self::timeline::Timeline;
use crate::scenario::{RelayBehaviour, Relays, Scenario, StaffRank, State};
use crate::time::{Micros, micros};

/// An index into [`Plan::members`].
pub type MemberNo = u32;

pub const OWNER: MemberNo = 0;

/// Stands for the steward whose rotation a step waits for, who is known only once it happens.
pub const NEXT_ROTATOR: MemberNo = MemberNo::MAX;

/// Ordinary channels by popularity, the busiest being 0, and after them `announcements` and `stage`.
pub type ChannelNo = u32;

/// An index into [`Plan::sends`].
pub type SendNo = u32;

#[derive(Debug)]
pub struct Plan {
    pub scenario: Scenario,
    /// Every account: the members at the start, those who went in the history, and newcomers.
    pub members: Vec<Member>,
    /// In order of time.
    pub acts: Vec<Act>,
    /// The history's messages, and then the run's in order of time. Insiders' posts are not among them.
    pub sends: Vec<Send>,
    /// One for each of the scenario's steps.
    pub steps: Vec<StepCast>,
    /// The history's rotations are theirs in turn. Empty for whichever stewards come first.
    pub past_rotators: Vec<MemberNo>,
    /// In order of time. Each holds until the next.
    pub partitions: Vec<Partition>,
    /// One for each of the scenario's relay faults.
    pub relay_faults: Vec<FaultCast>,
    /// One for each of the scenario's insiders.
    pub insiders: Vec<InsiderCast>,
    /// What befalls the run's machines from outside.
    pub troubles: Troubles,
    /// What the scenario asks for and the plan could not arrange.
    pub not_run: Vec<String>,
    /// What the history calls the relays. Members of the run find them by number, so these need not resolve.
    pub relay_urls: Vec<String>,
}

#[derive(Debug, Clone)]
pub struct Member {
    /// At the start.
    pub standing: Standing,
    pub origin: Origin,
    /// Follows channels and sends while it is online.
    pub active: bool,
    /// What it follows at first, `announcements` included.
    pub follows: Vec<ChannelNo>,
    /// An index into the scenario's network classes.
    pub class: usize,
    /// How far ahead its wall clock is.
    pub skew_ms: i64,
    /// Shares nothing with other members, and keeps its state in SQLite. Times and memory are judged on these.
    pub unshared: bool,
    /// It is online at some time, so a worker runs it.
    pub runs: bool,
    /// It is staff at some time.
    pub stewards: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Member,
    Moderator,
    Admin,
    Owner,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    /// Connected and caught up before the timed part.
    Online,
    /// A member who holds the log as it was this many epochs ago.
    Offline { missed_epochs: u32 },
    /// Not a member at the start.
    New,
    /// Admitted in the history, and then banned or gone by choice.
    Gone,
}

#[derive(Debug, Clone)]
pub struct Act {
    pub at: Micros,
    /// Whose client does it or suffers it.
    pub member: MemberNo,
    pub deed: Deed,
    /// The step that it belongs to, if it is not churn.
    pub step: Option<usize>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Deed {
    Start(State),
    Stop,
    /// Starts the client if need be, and asks to join.
    Join,
    Leave,
    /// Nothing to do, but from now on it is owed nothing: staff are banning or kicking it.
    Removed,
    /// Loses every connection, and cannot connect for this long.
    Disconnect(Micros),
    Suspend(Micros),
    Crash(Micros),
    StopReading(Micros),
    Follow {
        channels: Range<ChannelNo>,
        backlog: usize,
    },
    Unfollow(ChannelNo),
    /// Pages through the whole history of these channels.
    FetchHistory(Range<ChannelNo>),
    Ban(Vec<MemberNo>),
    Kick(Vec<MemberNo>),
    /// Lifts their bans, and approves them when they ask to join.
    Readmit(Vec<MemberNo>),
    SetRank(MemberNo, StaffRank),
    Rotate,
}

impl Deed {
    /// Those to whom staff do it.
    pub fn targets_mut(&mut self) -> &mut [MemberNo] {
        match self {
            Self::Ban(targets) | Self::Kick(targets) | Self::Readmit(targets) => targets,
            Self::SetRank(target, _) => std::slice::from_mut(target),
            _ => &mut [],
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Send {
    /// When send is pressed. Latency counts from here, however late the press really is.
    pub at: Micros,
    pub member: MemberNo,
    pub channel: ChannelNo,
    pub bytes: u32,
    /// The step that it belongs to, if it is not the background load.
    step: Option<u16>,
    /// False if a step has it sent by a member who is away or removed.
    pub connected: bool,
}

impl Send {
    pub fn step(&self) -> Option<usize> {
        self.step.map(usize::from)
    }
}

/// When a step happens. If it waits, all its acts and sends are put off by as long as it waited.
#[derive(Debug, Clone, Copy)]
pub struct StepCast {
    pub at: Micros,
    /// It waits until the work of this step is saved.
    pub after: Option<usize>,
    /// It waits for the first rotation from the start of this step, which may be itself, to be half published.
    pub rotation: Option<usize>,
}

impl StepCast {
    pub fn waits(&self) -> bool {
        self.after.is_some() || self.rotation.is_some()
    }
}

/// One with no sides is a heal.
#[derive(Debug, Clone, Default)]
pub struct Partition {
    pub at: Micros,
    /// `None` for the heal with which every partition ends when the load does.
    pub step: Option<usize>,
    /// Each side's relays: bit `n` for relay `n`.
    pub relays: Vec<u16>,
    /// The network itself is split, so the lab has nothing to impose.
    pub real: bool,
    named: BTreeMap<MemberNo, usize>,
    others: Option<usize>,
}

impl Partition {
    /// A member on no side reaches every relay.
    pub fn side(&self, member: MemberNo) -> Option<usize> {
        self.named.get(&member).copied().or(self.others)
    }

    pub fn reaches(&self, member: MemberNo, relay: usize) -> bool {
        self.side(member).is_none_or(|side| self.relays[side] >> relay & 1 == 1)
    }
}

/// A relay fault's names and times, resolved. The lists are sorted.
#[derive(Debug, Clone)]
pub struct FaultCast {
    pub during: Range<Micros>,
    /// `None` for everyone.
    pub toward: Option<Vec<MemberNo>>,
    pub authors: Vec<MemberNo>,
    pub with: Vec<MemberNo>,
}

/// An insider's names and times, resolved. The lists are sorted.
#[derive(Debug, Clone)]
pub struct InsiderCast {
    pub during: Range<Micros>,
    pub who: Vec<MemberNo>,
    pub victims: Vec<MemberNo>,
}

impl From<StaffRank> for Standing {
    fn from(rank: StaffRank) -> Self {
        match rank {
            StaffRank::Admin => Self::Admin,
            StaffRank::Moderator => Self::Moderator,
            StaffRank::Member => Self::Member,
        }
    }
}

/// Who has the first so many workers to themselves.
#[derive(Debug, Clone, Copy)]
pub enum Apart {
    Nobody,
    Active(u32),
    /// Those who share nothing, and the stewards.
    Timed(u32),
}

impl Plan {
    pub fn new(scenario: Scenario) -> anyhow::Result<Self> {
        let duration = micros(scenario.duration_s);
        let during =
            |from_s, to_s: Option<f64>| micros(from_s)..to_s.map_or(duration, micros).min(duration);
        let steps = steps::schedule(&scenario);
        let mut timeline = Timeline::new(&scenario, Cast::new(&scenario)?);

        let mut insiders = Vec::new();
        for insider in &scenario.insiders {
            let cast = InsiderCast {
                during: during(insider.from_s, insider.to_s),
                who: timeline.cast.resolve_sorted(&insider.who)?,
                victims: timeline.cast.resolve_sorted(&insider.victims)?,
            };
            cast.who.iter().for_each(|&member| timeline.silence(member, cast.during.clone()));
            insiders.push(cast);
        }

        let mut streams = timeline.play(&steps)?;
        streams.push(Stream {
            step: None,
            during: 0..duration,
            rate: &scenario.sending.rate,
            senders: Vec::new(),
            channel: None,
            bytes: None,
        });
        timeline.silences.sort_unstable();
        streams.iter().for_each(|stream| timeline.draw_stream(stream));

        let Timeline { mut cast, mut acts, mut sends, mut partitions, mut not_run, .. } = timeline;
        cast.skew_clocks()?;
        acts.extend(reading::switches(&scenario, &cast.members, &acts));
        // An insider whom no step brings online comes at the start, to gather what it will attack with.
        for &member in insiders.iter().flat_map(|insider| &insider.who) {
            let Member { runs, origin, .. } = &mut cast.members[member as usize];
            if !std::mem::replace(runs, true) {
                let deed =
                    if *origin == Origin::New { Deed::Join } else { Deed::Start(State::Kept) };
                acts.push(Act { at: 0, member, deed, step: None });
            }
        }
        acts.sort_by_key(|act| act.at);
        sends.sort_by_key(|send| send.at);
        sends.splice(..0, load::past_sends(&scenario));
        not_run.extend(load::shorten(&mut sends));
        if partitions.last().is_some_and(|last| !last.relays.is_empty()) {
            partitions.push(Partition { at: duration, ..Partition::default() });
        }
        let mut relay_faults = Vec::new();
        for fault in &scenario.relay_faults {
            let toward = cast.resolve_sorted(&fault.toward)?;
            relay_faults.push(FaultCast {
                during: during(fault.from_s, fault.to_s),
                toward: (!fault.toward.is_empty()).then_some(toward),
                authors: cast.resolve_sorted(&fault.author)?,
                with: cast.resolve_sorted(&fault.with)?,
            });
        }
        let past_rotators = cast.resolve_sorted(&scenario.history.past_rotations_by)?;
        let members = cast.members;

        let mut plan = Self {
            relay_urls: (0..scenario.population.relays)
                .map(|n| format!("ws://relay{n}.lab"))
                .collect(),
            scenario,
            members,
            acts,
            sends,
            steps,
            past_rotators,
            partitions,
            relay_faults,
            insiders,
            troubles: Troubles::default(),
            not_run,
        };
        plan.choose_unshared();
        Ok(plan)
    }

    pub fn seed(&self) -> Seed {
        Seed(self.scenario.seed)
    }

    /// When load and faults stop.
    pub fn duration(&self) -> Micros {
        micros(self.scenario.duration_s)
    }

    /// When the final checks are made.
    pub fn end(&self) -> Micros {
        self.duration() + micros(self.scenario.settle_s)
    }

    /// `announcements` and `stage` included.
    pub fn channels(&self) -> ChannelNo {
        self.scenario.population.channels + 2
    }

    /// The members who are online at some time.
    pub fn running(&self) -> impl Iterator<Item = (MemberNo, &Member)> {
        (0..).zip(&self.members).filter(|(_, member)| member.runs)
    }

    /// Those whom these workers run. They are dealt in turn within each kind, so that every worker has as much to do.
    /// Sorted.
    pub fn members_of(&self, workers: &[u32], of: u32, apart: Apart) -> Vec<MemberNo> {
        let mut members: Vec<_> = self.running().collect();
        members.sort_by_key(|(_, m)| (m.active, m.origin == Origin::Online, m.unshared));
        let (first, is_apart): (_, fn(&Member) -> bool) = match apart {
            Apart::Nobody => (0, |_| false),
            Apart::Active(workers) => (workers, |member| member.active),
            Apart::Timed(workers) => (workers, |member| member.unshared || member.stewards),
        };
        let (apart, rest): (Vec<_>, Vec<_>) = members.into_iter().partition(|(_, m)| is_apart(m));
        let dealt = (0..first).cycle().zip(apart).chain((first..of).cycle().zip(rest));
        let own = dealt.filter(|(worker, _)| workers.contains(worker));
        let mut own: Vec<_> = own.map(|(_, (number, _))| number).collect();
        own.sort_unstable();
        own
    }

    pub fn is_insider(&self, member: MemberNo) -> bool {
        self.insiders.iter().any(|insider| insider.who.binary_search(&member).is_ok())
    }

    /// A member's side, counting from 1 or else 0, and whether it reaches enough relays from there to send.
    pub fn side(&self, partition: Option<usize>, member: MemberNo) -> (u8, bool) {
        let partition = partition.map(|index| &self.partitions[index]);
        let side = partition.and_then(|partition| Some((partition.side(member)?, partition)));
        side.map_or((0, true), |(side, partition)| {
            let reached = partition.relays[side].count_ones() as usize;
            (side as u8 + 1, reached >= self.scenario.population.quorum())
        })
    }

    /// Whether so many relays are destroyed, paused, or black holes to this member, that it cannot reach a quorum; or its
    /// own machine is out of action.
    pub fn is_stranded(&self, member: MemberNo, at: Micros) -> bool {
        let mut lost = 0u16;
        for (fault, cast) in self.scenario.relay_faults.iter().zip(&self.relay_faults) {
            let aimed =
                || cast.toward.as_ref().is_none_or(|who| who.binary_search(&member).is_ok());
            let out_of_reach = match fault.behaviour {
                RelayBehaviour::Destroyed => cast.during.start <= at,
                RelayBehaviour::BlackHole => cast.during.contains(&at) && aimed(),
                RelayBehaviour::Pause => cast.during.contains(&at),
                _ => false,
            };
            if let (true, Relays::Numbered(relays)) = (out_of_reach, &fault.relays) {
                relays.iter().for_each(|relay| lost |= 1 << relay);
            }
        }
        let population = &self.scenario.population;
        population.relays - (lost.count_ones() as usize) < population.quorum()
            || self.troubles.keep_away(member, at)
    }

    /// Whether what belongs to this step, or to none, may come later than planned.
    pub fn waits(&self, step: Option<usize>) -> bool {
        step.is_some_and(|step| self.steps[step].waits())
    }
}
