//! What staff change, and what they review.

use folkmoot_protocol::ids::{ChannelId, EventId, InviteId, RoleId};
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use super::{Id, Permission, Person};

/// Only the fields given are signed, so that two people's changes to different ones both stand.
#[derive(Debug, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
#[ts(optional_fields)]
pub struct SettingsChange {
    pub name: Option<String>,
    pub description: Option<String>,
    pub withhold_history: Option<bool>,
    pub send_quorum: Option<u64>,
    /// The owner only. Empty for none.
    pub app_url: Option<String>,
    pub locked_down: Option<bool>,
}

#[derive(Debug, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
#[ts(optional_fields)]
pub struct ChannelChange {
    pub name: Option<String>,
    pub topic: Option<String>,
    pub category: Option<String>,
    pub position: Option<u64>,
    pub announcement_only: Option<bool>,
    pub posters: Option<Vec<Id<RoleId>>>,
    pub slow_mode_seconds: Option<u64>,
}

#[derive(Debug, Deserialize, TS)]
#[ts(optional_fields)]
pub struct RoleChange {
    pub name: Option<String>,
    pub rank: Option<u8>,
    pub permissions: Option<Vec<Permission>>,
    pub colour: Option<u32>,
}

#[derive(Debug, Deserialize, TS)]
#[ts(optional_fields)]
pub struct MemberRoleChange {
    pub name: Option<String>,
    pub colour: Option<u32>,
    pub open: Option<bool>,
    pub mentionable: Option<bool>,
}

/// The answer to a staff call.
#[derive(Debug, Default, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Done {
    /// False if a majority of the relays do not hold it yet. The client goes on trying, even after a restart.
    pub saved: bool,
    /// Those whom it has kicked or banned can still read, until the key changes.
    pub still_reading: bool,
    /// A new invite's link. It is given only this once.
    pub link: Option<String>,
    /// A new channel.
    pub channel: Option<Id<ChannelId>>,
    /// The member role that was saved.
    pub role: Option<Id<RoleId>>,
    /// What an undo has not put back, or a copying has not found, a sentence for each.
    pub remains: Vec<String>,
}

#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Invite {
    pub id: Id<InviteId>,
    pub by: Person,
    pub expires_at: Option<u64>,
    pub max_uses: Option<u64>,
    pub uses: u64,
    pub needs_approval: bool,
    pub withholds_history: bool,
    pub revoked: bool,
    /// Its link names only relays that the community has left, and works no longer than one of those runs.
    pub left_behind: bool,
}

#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Applicant {
    pub person: Person,
    pub invite: Id<InviteId>,
    pub asked_at: u64,
    pub invite_expired: bool,
    /// It was revoked in a lockdown while they waited, as when a raid is banned. Approve such requests only one by one.
    pub invite_revoked: bool,
    pub was_kicked: bool,
    /// Someone who is banned may have their invite, and so may be this applicant.
    pub invite_predates_ban: bool,
    /// How many more their invite may let in, if that limits them.
    pub uses_left: Option<u64>,
}

#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct AuditEntry {
    pub id: Id<EventId>,
    /// As its signer claims.
    pub at: u64,
    pub by: Person,
    /// Absent for the owner, and for an action that names no grant.
    pub under: Option<Grant>,
    /// Its signer acted as the owner, whoever that is now.
    pub as_owner: bool,
    pub kind: &'static str,
    pub summary: String,
    /// The tags in `summary` that follow a name which nobody else has.
    pub needless_tags: Vec<String>,
    pub reason: Option<String>,
    pub counts: bool,
    /// Why it does not count.
    pub verdict: String,
    pub reissuable: bool,
    /// It counts, and is of a kind that `undoEntry` reverses.
    pub undoable: bool,
    /// How many accounts or changes `summary` only counts. `auditItems` lists them all.
    pub unnamed: usize,
}

#[derive(Debug, Serialize, TS)]
pub struct Grant {
    pub id: Id<EventId>,
    pub rank: u8,
    pub by: Person,
}

#[derive(Debug, Serialize, TS)]
pub struct UndoPlan {
    /// What will be done, a sentence for each step.
    pub steps: Vec<String>,
    /// What cannot be undone.
    pub left: Vec<AuditEntry>,
    /// What staff must still put back afterwards, a sentence for each.
    pub remains: Vec<String>,
    /// Entries that reached this device within the period but claim to be older, and are left alone.
    pub late: Vec<AuditEntry>,
    /// For `planUndo`: its `by` still has a staff role, which `demote` would take.
    pub has_role: bool,
}

#[derive(Debug, Serialize, TS)]
pub struct RecoveryPlan {
    /// How many entries of the log cease to count.
    pub undone: usize,
    /// The stolen key, and then those who came by an invite that is undone.
    pub banned: Vec<Person>,
    /// The others who cease to be members, since the stolen key had let them in. They can ask to join again.
    pub removed: Vec<Person>,
    /// Members who stay, and lose a role or a private channel that the stolen key had given them.
    pub lowered: Vec<Person>,
    /// Those whose ban, kick or demotion is undone.
    pub restored: Vec<Person>,
    /// Those who lose a role that the stolen key had opened.
    pub stripped: Vec<Person>,
}

#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Lockout {
    /// Banned accounts that still hold the current key.
    pub silenced: usize,
    /// Those that do not, while too few relays have confirmed that key for every sender to be sure to learn of it.
    pub unconfirmed: usize,
    pub locked_out: usize,
}

/// A staff action that has not been signed.
#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct QueuedWork {
    pub id: String,
    pub summary: String,
    /// Why it is held. Absent while it is only waiting for the relays.
    pub set_aside: Option<String>,
}

/// Anything that waits on this device.
#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct QueuedItem {
    pub id: String,
    pub kind: WorkKind,
    pub summary: String,
    /// What it says, if it is a message.
    pub text: Option<String>,
    /// Why it waits for `resumeWork` or `cancelWork`.
    pub held: Option<String>,
}

#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum WorkKind {
    Message,
    Staff,
    Join,
    Leave,
    Pick,
    Block,
    /// A report, an appeal, a decision or a note.
    Report,
    HandOver,
}
