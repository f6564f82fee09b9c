//! Notifications to a device whose app is closed.

use folkmoot_protocol::ids::{ChannelId, MessageId};
use serde::Serialize;
use ts_rs::TS;

use super::{Cursor, Id};

#[derive(Debug, Serialize, TS)]
pub struct Watch {
    /// The `event` of a request to a relay's `/push`.
    pub event: String,
    /// While it is the same, a watch that has been made need not be made again.
    pub digest: String,
    /// For the site's service worker, in hex. It has the member's key, so only a client in a browser gives it, and none under a passphrase.
    pub briefing: Option<String>,
}

/// What a push is about.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, TS)]
#[serde(tag = "kind", rename_all = "camelCase")]
pub enum Subject {
    Post {
        channel: Id<ChannelId>,
        thread: Option<Id<MessageId>>,
        post: Cursor,
    },
    /// Something waits for the staff.
    Work,
}
