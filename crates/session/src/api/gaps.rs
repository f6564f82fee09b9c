//! What this device may lack.

use folkmoot_client::{Cause, Gaps};
use folkmoot_protocol::ids::ChannelId;
use serde::Serialize;
use ts_rs::TS;

use super::{Id, to_ms};

/// A stretch of a channel in which this device may lack messages.
#[derive(Debug, Serialize, TS)]
pub struct Gap {
    pub channel: Id<ChannelId>,
    pub from: u64,
    /// Included. Absent if it reaches the present.
    pub until: Option<u64>,
    pub cause: GapCause,
    /// The URLs of those that are `unread`, `lost` or `replaced`.
    pub relays: Vec<String>,
    /// False if those relays are so few that a saved message is missing only if others have lost or hidden it,
    /// for what has `expired` or was `replaced`, for a loss that the owner has accepted, and for what is `uncarried` and no longer awaited.
    pub firm: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum GapCause {
    Unfetched,
    Skipped,
    Unread,
    NoKey,
    UnknownAddress,
    Buried,
    Lost,
    Expired,
    Uncarried,
    Replaced,
    Unverified,
}

impl Gap {
    pub fn all(channel: ChannelId, gaps: Gaps) -> impl Iterator<Item = Self> {
        gaps.into_iter().map(move |gap| {
            let (from, firm) = (to_ms(gap.from), gap.is_firm());
            let until = gap.until.checked_add(1).map(|after| to_ms(after).saturating_sub(1));
            let (cause, relays) = match gap.cause {
                Cause::Unfetched => (GapCause::Unfetched, Vec::new()),
                Cause::Skipped => (GapCause::Skipped, Vec::new()),
                Cause::Unread { relays, .. } => (GapCause::Unread, relays),
                Cause::NoKey => (GapCause::NoKey, Vec::new()),
                Cause::UnknownAddress => (GapCause::UnknownAddress, Vec::new()),
                Cause::Unverified => (GapCause::Unverified, Vec::new()),
                Cause::Buried => (GapCause::Buried, Vec::new()),
                Cause::Lost { relays } => (GapCause::Lost, relays),
                Cause::Expired => (GapCause::Expired, Vec::new()),
                Cause::Uncarried { .. } => (GapCause::Uncarried, Vec::new()),
                Cause::Replaced { stores } => {
                    (GapCause::Replaced, stores.into_iter().map(|it| it.url).collect())
                }
                Cause::Missing { .. } | Cause::Accepted => (GapCause::Lost, Vec::new()),
            };
            Self { channel: Id(channel), from, until, cause, relays, firm }
        })
    }
}
