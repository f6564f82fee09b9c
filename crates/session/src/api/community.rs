//! A community as one member sees it.

use folkmoot_protocol::ids::{ChannelId, CommunityId, EventId, InviteId, MemberKey, RoleId};
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use super::Id;

#[derive(Debug, Clone, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Community {
    pub id: Id<CommunityId>,
    pub name: String,
    pub description: String,
    pub me: Person,
    pub permissions: Vec<Permission>,
    /// The member has asked to give up their role, and nobody senior has confirmed it yet.
    pub stepping_down: bool,
    /// The member roles that the member has picked or given up, for which no steward has answered yet.
    pub picks: Vec<RolePick>,
    pub membership: Membership,
    pub joining: Option<Joining>,
    /// What a message would wait for.
    pub hold: Option<Hold>,
    pub caught_up: bool,
    /// Over 500 mentions were missed, and the older ones are still being fetched, even if `caughtUp`.
    pub mentions_coming: bool,
    /// A flood of requests is still being read, so some applicants may not be listed yet.
    pub applicants_coming: bool,
    pub relays: Vec<String>,
    pub relays_reached: usize,
    /// Set while this device is copying much history to relays, for a refill or a move.
    pub copying: Option<Copying>,
    pub members: usize,
    pub applicants: usize,
    /// Accounts that have left or been removed, but can still read until the key changes.
    pub awaiting_lockout: usize,
    /// The latest five of those who were kicked or banned. `rotate` locks them out now.
    pub still_reading: Vec<Person>,
    pub still_reading_count: usize,
    /// Set for staff while too few relays have confirmed the current key for a lockout to be certain.
    pub key_unconfirmed: Option<KeyReach>,
    pub held_up_by: Vec<Person>,
    /// Staff who have done something that only a later version understands. If there are any, the app should be updated.
    pub newer_version_used_by: Vec<Person>,
    /// An earlier version founded it, and its owner has yet to call `switchFormat`.
    pub old_format: bool,
    /// Set while this device takes a voucher's word for the past, and for good if that word was false.
    pub checkpoint: Option<Checkpoint>,
    /// How much of the whole log has been read, while that goes on.
    pub log_percent: Option<u8>,
    /// The member is the owner, the log is long enough to slow joins down, and she has never called `setCheckpoints`.
    pub offers_checkpoints: bool,
    /// This device has the recovery key, which should be written down and then forgotten.
    pub holds_recovery_key: bool,
    /// A link that the member has opened names a key that has not been found.
    pub behind_link: bool,
    /// Set while a member floods a followed channel with junk. It lists those who have signed any, which may be nobody.
    pub flooded_by: Option<Vec<Person>>,
    /// Items that wait for `resumeWork` or `cancelWork`. `queue` says why.
    pub held: usize,
    /// The staff actions among those.
    pub set_aside: usize,
    /// Own messages that are saved, but on so few relays that all may be lying. The app keeps offering them to the others.
    pub at_risk: usize,
    /// The member's own staff actions that have turned out void, newest first.
    pub void_actions: Vec<VoidAction>,
    /// Milliseconds to add to this device's clock, before comparing it with any time here.
    pub clock_correction: f64,
    /// For staff: a steward on some other device has lately said that it is online.
    pub steward_elsewhere: bool,
    pub locked_down: bool,
    pub timed_out_until: Option<u64>,
    pub withhold_history: bool,
    /// How many relays a sender must be caught up with, or 0 for a majority.
    pub send_quorum: u64,
    /// The web app that the owner has chosen. It goes before an invite, with a `#` between.
    pub app_url: Option<String>,
    /// Why this device cannot write to its disk.
    pub disk_trouble: Option<String>,
    /// Changes whenever the roster or the audit log may have.
    pub revision: u64,
}

/// The checkpoint that this device began from.
#[derive(Debug, Clone, PartialEq, Serialize, TS)]
pub struct Checkpoint {
    pub voucher: Person,
    /// The whole log has shown it to be false, and is what the device now goes by.
    pub refuted: bool,
    /// The whole log has yet to be read, and earlier posts wait for that. The check goes on for a while afterwards.
    pub provisional: bool,
}

/// Its numbers are estimates, and change about once a second.
#[derive(Debug, Clone, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Copying {
    pub relays: Vec<String>,
    /// The events that most of those hold by now, and about how many there are.
    pub done: u64,
    pub total: u64,
    pub seconds_left: Option<u64>,
    /// All that in words.
    pub text: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, TS)]
pub struct RolePick {
    pub role: Id<RoleId>,
    pub on: bool,
}

/// How many relays have confirmed the current key, and how many it takes.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, TS)]
pub struct KeyReach {
    pub holders: usize,
    pub needed: usize,
    pub relays: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum Membership {
    Unknown,
    Outside,
    Joining,
    Member,
    Leaving,
    Left,
    Kicked,
    Banned,
    Unbanned,
}

#[derive(Debug, Clone, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Joining {
    pub reason: String,
    /// Whether waiting can still help.
    pub waiting: bool,
    pub needs_approval: bool,
}

#[derive(Debug, Clone, PartialEq, Serialize, TS)]
pub struct VoidAction {
    /// Its entry in the audit log.
    pub id: Id<EventId>,
    /// Follows the member's name: "banned ana#1a2b3c4d".
    pub summary: String,
}

#[derive(Debug, Clone, PartialEq, Serialize, TS)]
pub struct Hold {
    pub kind: HoldKind,
    pub reason: String,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum HoldKind {
    Offline,
    RelaysEmptied,
    Unconfirmed,
    CatchingUp,
    Unverified,
    NotAdmitted,
    NoKey,
    AwaitingRotation,
    BehindLink,
    Outdated,
    SlowMode,
    Uploading,
    EarlierMessages,
    Held,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum Permission {
    Admit,
    Kick,
    Ban,
    Unban,
    Grant,
    Demote,
    Rotate,
    Channels,
    Roles,
    Invites,
    Settings,
    Moderate,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Layout {
    /// In the order to show them.
    pub channels: Vec<Channel>,
    /// The staff roles, seniors first.
    pub roles: Vec<Role>,
    /// By name.
    pub member_roles: Vec<MemberRole>,
}

#[derive(Debug, Clone, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Channel {
    pub id: Id<ChannelId>,
    pub name: String,
    pub topic: String,
    pub category: String,
    pub position: u64,
    pub private: bool,
    /// The member role whose holders read it.
    pub role: Option<Id<RoleId>>,
    /// False for a private channel that this member may manage but is not in.
    pub readable: bool,
    pub announcement_only: bool,
    /// The member roles whose holders may post all the same.
    pub posters: Vec<Id<RoleId>>,
    pub slow_mode_seconds: u64,
    pub key_notice: Option<KeyNotice>,
    /// A change of relays lets the owner, who is not in it, see the times, sizes and mentions of its messages until then.
    pub lent_to_owner: bool,
}

/// A private channel needs a new key.
#[derive(Debug, Clone, PartialEq, Serialize, TS)]
pub struct KeyNotice {
    /// Its members' messages are queued until it has one.
    pub stopped: bool,
    pub reason: String,
    /// Who can make one.
    pub remedy: String,
}

impl std::fmt::Display for KeyNotice {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {}", self.reason, self.remedy)
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, TS)]
pub struct Role {
    pub id: Id<RoleId>,
    /// Every community has it, and it cannot be changed.
    pub preset: bool,
    pub name: String,
    pub rank: u8,
    pub permissions: Vec<Permission>,
    /// `0xRRGGBB`.
    pub colour: Option<u32>,
}

/// A role that confers no rank and no permission. A member may hold many.
#[derive(Debug, Clone, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct MemberRole {
    pub id: Id<RoleId>,
    pub name: String,
    pub colour: Option<u32>,
    /// Any member may pick it.
    pub open: bool,
    /// Any member may mention it. Otherwise only those who may moderate can.
    pub mentionable: bool,
    /// The least rank that may change, give or take it.
    pub managed_by: u8,
    pub holders: usize,
}

/// Names are chosen freely and may repeat. Only the key says who someone is.
#[derive(Debug, Clone, PartialEq, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Person {
    pub key: Id<MemberKey>,
    pub name: String,
    pub rank: u8,
    /// The name of the staff role that they hold now.
    pub role: Option<String>,
    pub colour: Option<u32>,
    /// Their member roles.
    pub roles: Vec<Id<RoleId>>,
    pub banned: bool,
    /// The name could be taken for another member's, so show the start of the key beside it.
    pub confusable: bool,
    /// The name looks like that of someone senior, or claims a staff title that they lack.
    pub imitates_staff: bool,
}

#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Member {
    #[serde(flatten)]
    pub person: Person,
    pub present: bool,
    /// A ban hides all that they posted.
    pub purged: bool,
    /// A pardon has left their earlier posts hidden.
    pub purge_kept: bool,
    /// They were last put out by a ban, which has been lifted.
    pub pardoned: bool,
    pub joined_at: Option<u64>,
    /// Set if they have joined more than once.
    pub first_joined_at: Option<u64>,
    pub invite: Option<Id<InviteId>>,
    pub timed_out_until: Option<u64>,
}

/// One page of a list of people.
#[derive(Debug, Serialize, TS)]
pub struct Roster {
    /// The whole list, as runs of people with the same role.
    pub groups: Vec<Group>,
    /// Where in the whole list `people` starts.
    pub offset: usize,
    pub people: Vec<Person>,
    /// A checkpoint has yet to be verified, so it has only the staff, recent newcomers and the authors of stored posts.
    pub partial: bool,
}

#[derive(Debug, Serialize, TS)]
pub struct Group {
    pub role: Option<String>,
    pub size: usize,
}

#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Trust {
    pub owner: Option<Person>,
    /// False in a community that 0.1.0 founded. Only its founder can change its owner.
    pub has_recovery_key: bool,
    pub epoch: Option<Id<EventId>>,
    pub epoch_by: Option<Person>,
    pub epoch_at: Option<u64>,
    /// A hash of the roster, ranks, bans and epoch. There is none until a checkpoint has been verified.
    pub fingerprint: Option<String>,
    /// Who may vouch for checkpoints. With nobody, they are off.
    pub vouchers: Vec<Person>,
    /// How many signed actions it was computed from.
    pub actions: usize,
    pub address: String,
    pub relays: Vec<Relay>,
    /// The relays that the community has left. They are still read, but count for nothing.
    pub former_relays: Vec<Relay>,
    /// What had yet to be copied from them, and by whom, when this app last changed the relays or tried to retire them.
    pub still_owed: Option<String>,
    /// The relays that are to stay, while a change that this device began is unfinished. The app goes on with it.
    pub moving_to: Option<Vec<String>>,
    /// Relays that were dropped lately, and should keep running: members still fetch their direct messages and blocks from them.
    pub grace_relays: Vec<GraceRelay>,
    /// What to tell an owner before `rescueRelays`.
    pub rescue_risk: String,
}

#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct GraceRelay {
    pub url: String,
    pub until: u64,
}

#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Relay {
    pub url: String,
    pub connected: bool,
    pub caught_up: bool,
    pub primary: bool,
    pub round_trip_ms: Option<u64>,
    pub withheld: u64,
    pub damaged: u64,
    pub refusal: Option<String>,
}
