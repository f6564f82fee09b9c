//! Everything that a run will do, drawn from the scenario and its seed alone. Every process derives the same plan,
//! so none needs a coordinator.

mod derived;

use std::ops::Range;

pub use derived::{Seed, channel_id, channel_number, member_name, send_number};

use crate::scenario::{Scenario, StaffRank, State, When};
use crate::time::Micros;

/// An index into [`Plan::members`]. The owner is 0.
pub type MemberNo = u32;

/// Ordinary channels by popularity, the busiest being 0, and after them `announcements` and `stage`.
pub type ChannelNo = u32;

/// An index into [`Plan::sends`].
pub type SendNo = u32;

#[derive(Debug)]
pub struct Plan {
    pub scenario: Scenario,
    /// Every account: the members at the start, those banned in the history, and newcomers.
    pub members: Vec<Member>,
    /// In order of time.
    pub acts: Vec<Act>,
    /// In order of time. Insiders' posts are not among them.
    pub sends: Vec<Send>,
    /// In order of time. Each holds until the next.
    pub partitions: Vec<Partition>,
    /// One for each of the scenario's relay faults.
    pub relay_faults: Vec<FaultCast>,
    /// One for each of the scenario's insiders.
    pub insiders: Vec<InsiderCast>,
    /// What the scenario asks for and the plan could not arrange.
    pub not_run: Vec<String>,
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
    /// Admitted and then banned in the history.
    Banned,
}

#[derive(Debug, Clone)]
pub struct Act {
    pub at: Micros,
    /// Whose client does it or suffers it.
    pub member: MemberNo,
    pub deed: Deed,
    /// The step that it belongs to, if it is not churn.
    pub step: Option<usize>,
    /// It also waits for this, and so may come later than `at`.
    pub when: Option<When>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Deed {
    Start(State),
    Stop,
    /// Starts the client if need be, and asks to join.
    Join,
    Leave,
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
    Unban(Vec<MemberNo>),
    SetRank(MemberNo, StaffRank),
    Rotate,
}

#[derive(Debug, Clone, Copy)]
pub struct Send {
    /// When send is pressed. Latency counts from here, however late the press really is.
    pub at: Micros,
    pub member: MemberNo,
    pub channel: ChannelNo,
    pub bytes: u32,
    /// The step that it belongs to, if it is not the background load.
    pub step: Option<u16>,
}

#[derive(Debug, Clone)]
pub struct Partition {
    pub at: Micros,
    /// For each member, the relays that it reaches: bit `n` for relay `n`. Empty once healed.
    pub reach: Vec<u16>,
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

impl Plan {
    pub fn seed(&self) -> Seed {
        Seed(self.scenario.seed)
    }

    /// When load and faults stop.
    pub fn duration(&self) -> Micros {
        crate::time::micros(self.scenario.duration_s)
    }

    /// When the final checks are made.
    pub fn end(&self) -> Micros {
        self.duration() + crate::time::micros(self.scenario.settle_s)
    }

    /// `announcements` and `stage` included.
    pub fn channels(&self) -> ChannelNo {
        self.scenario.population.channels + 2
    }

    pub fn reaches(&self, member: MemberNo, relay: usize, at: Micros) -> bool {
        let current = self.partitions.iter().rfind(|partition| partition.at <= at);
        let reach = current.and_then(|partition| partition.reach.get(member as usize));
        reach.is_none_or(|reach| reach >> relay & 1 == 1)
    }
}
