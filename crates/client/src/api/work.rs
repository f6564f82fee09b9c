//! The member's work that waits on this device.

use std::fmt;
use std::str::FromStr;

use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId, RoleId};

use super::{Refusal, Setting, StaffCommand};

/// Names an item of the queue. It stays the same across restarts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkId(pub u64);

/// It reads as the start of the message's id.
impl From<MessageId> for WorkId {
    fn from(message: MessageId) -> Self {
        Self(u64::from_be_bytes(*message.0.first_chunk().expect("a message's id is longer")))
    }
}

impl fmt::Display for WorkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for WorkId {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        u64::from_str_radix(text, 16).map(Self).map_err(|_| Refusal::NoSuchWork)
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Work {
    /// [`crate::Client::outbox`] has what it says.
    Message {
        id: MessageId,
        channel: ChannelId,
    },
    Staff(StaffCommand),
    Join,
    Leave,
    Pick {
        role: RoleId,
        on: bool,
    },
    /// With the member's own key as `peer`, it is about requests from anyone.
    Block {
        peer: MemberKey,
        on: bool,
    },
    /// A report, an appeal, a decision or a note.
    File(Box<super::Draft>),
    /// A change of owner that is not signed. It does not survive a restart.
    HandOver {
        heir: MemberKey,
    },
}

/// An item of [`crate::Client::queue`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Queued {
    pub id: WorkId,
    pub work: Work,
    /// Why it waits for [`super::Command::ResumeWork`] or [`super::Command::CancelWork`].
    pub held: Option<String>,
}

/// A staff command that has not been signed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct QueuedWork {
    pub id: WorkId,
    pub command: StaffCommand,
    /// See [`Queued::held`].
    pub set_aside: Option<String>,
}

impl StaffCommand {
    /// The names that it gives to channels and roles.
    pub fn names(&self) -> impl Iterator<Item = (Field, &str)> {
        let edits = if let Self::Edit(edits) = self { &edits[..] } else { &[] };
        edits.iter().filter_map(|edit| match edit {
            (field @ (Field::ChannelName(_) | Field::RoleName(_)), Setting::Text(name)) => {
                Some((*field, name.as_str())).filter(|_| !name.is_empty())
            }
            _ => None,
        })
    }
}
