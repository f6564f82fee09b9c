//! What the client says unasked.

use folkmoot_protocol::ids::{ChannelId, CommunityId};
use serde::Serialize;
use ts_rs::TS;

use super::{Community, Conversations, Delivery, Id, Layout, Post, Unread};

#[derive(Debug, Clone, Serialize, TS)]
#[serde(tag = "event", rename_all = "camelCase")]
pub enum Push {
    Account {
        account: Account,
    },
    Community {
        community: Box<Community>,
    },
    Layout {
        community: Id<CommunityId>,
        layout: Layout,
    },
    Conversations {
        community: Id<CommunityId>,
        conversations: Conversations,
    },
    /// Every channel and conversation that has something unread.
    Unread {
        community: Id<CommunityId>,
        channels: Vec<Unread>,
    },
    /// New and changed posts in a followed channel.
    Posts {
        community: Id<CommunityId>,
        channel: Id<ChannelId>,
        new: Vec<Post>,
        changed: Vec<Post>,
        /// New posts that have a `mark`. If that is lifted, the post comes in `new`.
        marked: Vec<Post>,
    },
    /// A post in any channel that names this member.
    Mention {
        community: Id<CommunityId>,
        post: Box<Post>,
    },
    /// Another member's post in any direct conversation or request.
    Direct {
        community: Id<CommunityId>,
        post: Box<Post>,
    },
    Delivery {
        community: Id<CommunityId>,
        delivery: Delivery,
    },
    /// How far an upload or a download that its caller has named has got. It can go back.
    Transfer {
        transfer: String,
        done: u64,
        total: u64,
    },
    /// Posts already given may have been hidden or shown since, or some were not pushed: read them again.
    Stale {
        community: Id<CommunityId>,
    },
    /// More was missed in the followed channels than could be fetched, so this device has a hole: read with `fetch`.
    Gap {
        community: Id<CommunityId>,
    },
    /// What `reports`, `notes` or `ownBan` would give may have changed.
    Reports {
        community: Id<CommunityId>,
    },
    /// The `gaps` of this channel's pages have changed.
    GapsChanged {
        community: Id<CommunityId>,
        channel: Id<ChannelId>,
    },
}

#[derive(Debug, Clone, PartialEq, Serialize, TS)]
#[serde(tag = "state", rename_all = "camelCase")]
#[expect(clippy::large_enum_variant, reason = "there is one for each home")]
pub enum Account {
    Absent,
    Locked,
    Ready {
        name: String,
        npub: String,
        protected: bool,
        /// Each community has connections of its own.
        #[serde(rename = "keepsApart")]
        keeps_apart: bool,
        communities: Vec<Id<CommunityId>>,
        /// Why each of the home's other communities could not be opened.
        unopened: Vec<String>,
        /// Their ids, in the same order.
        #[serde(rename = "unopenedIds")]
        unopened_ids: Vec<Id<CommunityId>>,
        /// Those of them whose files are damaged. Deleting the others' would lose sound data.
        #[serde(rename = "damagedIds")]
        damaged_ids: Vec<Id<CommunityId>>,
        /// The communities in the last backup that this home wrote, or was restored from.
        #[serde(rename = "backedUp")]
        backed_up: Vec<Id<CommunityId>>,
        /// The relays on which that backup will look for each community.
        #[serde(rename = "backedUpRelays")]
        backed_up_relays: std::collections::BTreeMap<String, Vec<String>>,
        /// The communities that it would find in the member's list on one of those relays, whether or not it names them.
        restorable: Vec<Id<CommunityId>>,
        /// The communities that another of the member's devices is asking to join.
        #[serde(rename = "askedElsewhere")]
        asked_elsewhere: Vec<Id<CommunityId>>,
        /// The communities from a backup, until the relays have been asked whether another device is asking to join them.
        unchecked: Vec<Id<CommunityId>>,
        /// How many other devices have lately used the account.
        #[serde(rename = "otherDevices")]
        other_devices: usize,
        /// What `prefer` has set, on any device.
        settings: std::collections::BTreeMap<String, String>,
    },
}

/// A backup file. With its passphrase, it gets these communities back on another device, and no others.
#[derive(Debug, Serialize, TS)]
pub struct Backup {
    pub name: String,
    /// An `ncryptsec` (NIP-49).
    pub key: String,
    pub communities: Vec<BackedUp>,
}

#[derive(Debug, Serialize, TS)]
pub struct BackedUp {
    pub name: String,
    pub address: String,
}

/// Where a backup was written, and the names of the communities in it.
#[derive(Debug, Serialize, TS)]
pub struct BackupSaved {
    pub file: String,
    pub communities: Vec<String>,
}

/// What a link says about itself. Nothing in it has been checked with the relays.
#[derive(Debug, Serialize, TS)]
pub struct Preview {
    pub community: Id<CommunityId>,
    /// Absent if the link is an address and not an invite.
    pub name: Option<String>,
    pub relays: Vec<String>,
}
