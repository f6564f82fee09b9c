//! What a device may lack of a channel.

use std::ops::RangeInclusive;

use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::{codec_enum, codec_struct};

/// A stretch of one channel in which this device may lack messages.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gap {
    /// Unix seconds, both included.
    pub from: u64,
    pub until: u64,
    pub cause: Cause,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// Nobody has asked the relays for it.
    Unfetched,
    /// It was passed over while the channel was followed.
    Skipped,
    /// The relays at these URLs did not answer in full.
    Unread {
        relays: Vec<String>,
        /// They may be all that saved some message. If not, one is missing only if the others have lost or hidden it.
        could_save: bool,
    },
    /// A key that the member is entitled to has not come.
    NoKey,
    /// A rotation that the member cannot find or open may have moved the channel.
    UnknownAddress,
    /// Some relay holds more junk than could be read through.
    Buried,
    /// The relays at these URLs were enough to save a message, and were given up or lost their stores before anyone tallied them.
    Lost { relays: Vec<String> },
    /// Most relays have deleted it for its age.
    Expired,
    /// It is a direct conversation from before a change of relays, which only its members' devices can carry over.
    Uncarried {
        /// One of the two has yet to do that. If not, a message is missing only if the device that sent it has not been back.
        is_awaited: bool,
    },
    /// These `stores` have replaced enough others to have saved a message. Unless it is also lost, one is missing only if a
    /// minority had it. If the earlier stores come back, it is fetched again: see [`crate::Client::review_gaps`].
    Replaced { stores: Vec<LaterStore> },
    /// A tally by this member of staff names a message that no relay has given.
    Missing { signer: MemberKey },
    /// It was lost or missing, and the owner has said that the community goes on without it.
    Accepted,
    /// It is before the checkpoint that this device began from, or in a private channel. Once the whole log has been read, it is
    /// only unfetched: see [`crate::Client::review_gaps`].
    Unverified,
}

/// A relay's store that has replaced another.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct LaterStore {
    pub url: String,
    /// The Unix second at which it did, which tells it from any other.
    pub since: u64,
}

codec_struct!(LaterStore { url, since });

codec_enum!(Cause {
    0 => Unfetched,
    1 => Skipped,
    2 => Unread { relays, could_save },
    3 => NoKey,
    4 => UnknownAddress,
    5 => Buried,
    6 => Lost { relays },
    7 => Expired,
    8 => Uncarried { is_awaited },
    9 => Replaced { stores },
    10 => Missing { signer },
    11 => Accepted,
    12 => Unverified,
});

impl Gap {
    /// Whether a saved message may be in it, though no relay that has been read has lost, hidden or expired anything.
    pub fn is_firm(&self) -> bool {
        !matches!(
            self.cause,
            Cause::Unread { could_save: false, .. }
                | Cause::Expired
                | Cause::Uncarried { is_awaited: false }
                | Cause::Replaced { .. }
                | Cause::Accepted
        )
    }

    /// Whether asking the relays again is of no use.
    pub fn is_final(&self) -> bool {
        matches!(
            self.cause,
            Cause::Lost { .. }
                | Cause::Unverified
                | Cause::Expired
                | Cause::Uncarried { is_awaited: false }
                | Cause::Replaced { .. }
                | Cause::Accepted
        )
    }

    /// Whether it is not what a fetch has left.
    pub fn is_unasked(&self) -> bool {
        matches!(self.cause, Cause::Unfetched | Cause::Skipped)
    }

    pub fn seconds(&self) -> RangeInclusive<u64> {
        self.from..=self.until
    }

    /// The part of it that lies in `seconds`.
    pub fn within(&self, seconds: &RangeInclusive<u64>) -> Option<Self> {
        let (from, until) = (self.from.max(*seconds.start()), self.until.min(*seconds.end()));
        (from <= until).then(|| Self { from, until, cause: self.cause.clone() })
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum GapChange {
    Opened(Gap),
    /// These Unix seconds have been fetched, and now lack only what is `left`.
    Fetched {
        seconds: RangeInclusive<u64>,
        left: Vec<Gap>,
    },
}
