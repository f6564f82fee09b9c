//! `[[step]]`: what members and staff do, and when.

use std::ops::Range;

use serde::Deserialize;

use super::{Curve, Remark, Who};

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// Without it, the step follows the one before.
    pub at_s: Option<f64>,
    #[serde(rename = "do")]
    pub verb: Verb,
    #[serde(default)]
    pub by: Who,
    #[serde(default)]
    pub who: Who,
    pub count: Option<usize>,
    #[serde(default)]
    pub except: Who,
    pub over_s: Option<f64>,
    pub lump: Option<usize>,
    #[serde(default)]
    pub duplicate_share: f64,
    pub when: Option<When>,
    pub rank: Option<StaffRank>,
    #[serde(default)]
    pub state: State,
    #[serde(default)]
    pub then_send: f64,
    pub for_s: Option<f64>,
    pub each: Option<usize>,
    pub rate: Option<Curve>,
    pub channel: Option<Channel>,
    pub bytes: Option<u32>,
    #[serde(default)]
    pub backlog: usize,
    pub what: Option<String>,
    #[serde(default)]
    pub sides: Vec<Side>,
    pub side: Option<usize>,
    #[serde(default)]
    pub note: Remark,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verb {
    Ban,
    Kick,
    Rotate,
    SetRank,
    Join,
    Readmit,
    GoOffline,
    ComeOnline,
    Suspend,
    Crash,
    StopReading,
    Send,
    ChannelTraffic,
    Follow,
    FetchHistory,
    Partition,
    MoveSide,
    Heal,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum When {
    PreviousStepSaved,
    RotationHalfPublished,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StaffRank {
    Admin,
    Moderator,
    Member,
}

/// What a member still has when it comes online.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum State {
    #[default]
    Kept,
    IdentityOnly,
    /// Its disk as it was at the start of the run, as if restored from a backup.
    OldDisk,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Channel {
    Announcements,
    Stage,
    All,
    /// An ordinary channel by popularity, the busiest being 0.
    #[serde(untagged)]
    Numbered(u32),
}

impl Channel {
    /// The two named channels are numbered after the `ordinary` ones.
    pub fn numbers(self, ordinary: u32) -> Range<u32> {
        match self {
            Self::Numbered(channel) => channel..channel + 1,
            Self::Announcements => ordinary..ordinary + 1,
            Self::Stage => ordinary + 1..ordinary + 2,
            Self::All => 0..ordinary + 2,
        }
    }
}

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Side {
    pub relays: Vec<usize>,
    pub who: Who,
}
