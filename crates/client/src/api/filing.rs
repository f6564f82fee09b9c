//! What members and staff can file, and where it is read.

use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, MessageId};
use folkmoot_protocol::report::{CaseId, EntryId, Ruling};

/// A post to report.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Reported {
    pub channel: ChannelId,
    pub author: MemberKey,
    pub post: MessageId,
    /// The post and any edits of it, each with its Unix second. Their signed originals are fetched from the relays.
    pub versions: Vec<(MessageId, u64)>,
}

/// Each goes with a text, which an appeal and a note must have.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Filing {
    Report(Reported),
    /// Against the member's own ban.
    Appeal,
    /// Whoever has appealed is shown the text.
    Decide {
        cases: Vec<CaseId>,
        ruling: Ruling,
    },
    Note(MemberKey),
    Strike {
        about: MemberKey,
        note: EntryId,
    },
}

/// What is read together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Folder {
    /// For staff: reports, appeals and the decisions on them.
    Cases,
    /// For staff: their notes on one member.
    Notes(MemberKey),
    /// The member's own appeals, and the answers.
    OwnAppeal,
}

/// A [`Filing`] that waits on this device.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Draft {
    pub nonce: [u8; 16],
    pub at_ms: u64,
    pub text: String,
    pub matter: Matter,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Matter {
    Report(Reported),
    Appeal(EventId),
    Decision {
        ruling: Ruling,
        on: Vec<EntryId>,
        /// Those of the reports. If there are none, it is for all the staff.
        readers: Vec<MemberKey>,
        appellant: Option<MemberKey>,
    },
    Note(MemberKey),
    Strike(MemberKey, EntryId),
}
