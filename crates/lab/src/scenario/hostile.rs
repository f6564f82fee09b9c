//! `[[relay_fault]]`, `[[insider]]`, `[[strangers]]` and `[shortage]`.

use serde::Deserialize;

use super::{Remark, Who};

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayFault {
    pub relays: Relays,
    #[serde(default)]
    pub from_s: f64,
    /// Without it, the fault lasts until the load stops.
    pub to_s: Option<f64>,
    pub behaviour: RelayBehaviour,
    /// Empty for everyone.
    #[serde(default)]
    pub toward: Who,
    pub share: Option<f64>,
    #[serde(default)]
    pub author: Who,
    pub max_s: Option<f64>,
    pub per_s: Option<f64>,
    pub epochs_behind: Option<u32>,
    pub bytes_per_s: Option<f64>,
    #[serde(default)]
    pub with: Who,
    pub every_s: Option<f64>,
    pub ahead_s: Option<i64>,
    #[serde(default)]
    pub note: Remark,
}

#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Relays {
    BusiestHonest,
    #[serde(untagged)]
    Numbered(Vec<usize>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RelayBehaviour {
    AckAndDiscard,
    Censor,
    Delay,
    Reorder,
    Replay,
    FreezeView,
    OldView,
    TruncateAnswers,
    CorruptFirst,
    RepeatAcks,
    Drip,
    BlackHole,
    Collude,
    PowerLoss,
    Destroyed,
    WipeInTurn,
    AnnounceAndWithhold,
    WrongDate,
    RestoreOldDisk,
    DiskFull,
    FalsePositions,
    FalseIncarnations,
    InventIds,
    AnnounceAndStall,
    ServeRubbish,
    PassOn,
    Impersonate,
    Pause,
}

impl RelayBehaviour {
    /// Whether it befalls the relay's process or disk. Every other behaviour is a lie told in front of the relay.
    pub fn is_outage(self) -> bool {
        use RelayBehaviour::*;
        matches!(self, PowerLoss | Destroyed | WipeInTurn | RestoreOldDisk | DiskFull | Pause)
    }
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Insider {
    pub who: Who,
    #[serde(default)]
    pub from_s: f64,
    /// Without it, the attack lasts until the load stops.
    pub to_s: Option<f64>,
    pub behaviour: InsiderBehaviour,
    pub per_s: Option<f64>,
    /// If it got to attack fewer times than this, it is reported as not run.
    pub at_least: Option<u64>,
    pub bytes: Option<u32>,
    pub channels: Option<u32>,
    #[serde(default)]
    pub victims: Who,
    #[serde(default)]
    pub note: Remark,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum InsiderBehaviour {
    Spam,
    SendWithOldKeys,
    Rejoin,
    JunkControl,
    BadKeyRotation,
    TwoKeysOneEpoch,
    RaceRotations,
    Backdate,
    FalseSummary,
    ForgeAuthor,
    ReplayMessages,
    FloodAddresses,
    SignTwice,
    WithholdParent,
    LeaveOut,
    FloodControl,
    FloodLog,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Strangers {
    /// How many IP addresses they have. Each makes one connection to every relay.
    pub addresses: u32,
    #[serde(default)]
    pub from_s: f64,
    /// Without it, the attack lasts until the load stops.
    pub to_s: Option<f64>,
    pub behaviour: StrangerBehaviour,
    pub bytes: Option<u32>,
    #[serde(default)]
    pub note: Remark,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum StrangerBehaviour {
    Download,
}

/// The time in which the run has only half of its cores.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shortage {
    pub from_s: f64,
    pub to_s: f64,
}
