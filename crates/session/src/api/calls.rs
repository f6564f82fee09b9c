//! What a caller may ask.

use folkmoot_protocol::ids::{
    ChannelId, CommunityId, EventId, InviteId, MemberKey, MessageId, RoleId,
};
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use super::{
    Anchor, ChannelChange, Cursor, Id, MemberRoleChange, RoleChange, SettingsChange, Stance,
};

/// Calls that name no community.
#[expect(missing_debug_implementations, reason = "it holds keys and passphrases")]
#[derive(Deserialize, TS)]
#[serde(tag = "method", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum AccountCall {
    /// Makes a new identity, or imports `key`, which `passphrase` opens if it is encrypted.
    Start {
        name: String,
        key: Option<String>,
        passphrase: Option<String>,
        /// Those of the communities in the backup that `key` came from.
        addresses: Option<Vec<String>>,
    },
    Unlock {
        passphrase: String,
        /// A backup's key, if the home's passphrase is forgotten. `passphrase` is then the backup's, and becomes the home's.
        key: Option<String>,
    },
    /// Ends every `moot app` on a home that has a passphrase, so that it has to be given again.
    Lock,
    Rename {
        name: String,
    },
    /// Says whether each community on this device has connections of its own, or those on one relay share one.
    KeepApart {
        on: bool,
    },
    /// Sets or removes the passphrase that the home asks for. If it has one already, `current` must be that.
    Protect {
        passphrase: Option<String>,
        current: Option<String>,
    },
    /// Writes a backup file, encrypted under `passphrase`. If the home has a passphrase, `current` must be that.
    Backup {
        passphrase: String,
        current: Option<String>,
        /// The caller has yet to hand the file to the member, so it counts as saved only after `countBackup`.
        uncounted: Option<bool>,
    },
    /// Says that the last `uncounted` backup, which is at `file`, has reached the member.
    CountBackup {
        file: String,
    },
    /// Gives 32 bytes that only this account has, for a page to encrypt what it stores.
    DraftKey,
    Preview {
        link: String,
    },
    /// Takes an invite, or the address of a community that this identity is already in.
    Join {
        link: String,
    },
    Create {
        name: String,
        relays: Vec<String>,
    },
    /// Deletes a community's files from this home, after taking back any request to join it.
    Forget {
        target: Id<CommunityId>,
        /// Even if the relays cannot be told of that, its files cannot be opened, or they hold queued work or the recovery key.
        force: Option<bool>,
    },
}

/// Calls about the member's other devices. They name no community.
#[expect(missing_debug_implementations, reason = "it holds passphrases and codes")]
#[derive(Deserialize, TS)]
#[serde(tag = "method", rename_all = "camelCase")]
pub enum DeviceCall {
    /// Makes a code for a new device. If the home has a passphrase, `current` must be that.
    OfferLink {
        current: Option<String>,
    },
    /// Sends the account to the device that has entered the code and shows these digits.
    ConfirmLink {
        digits: String,
    },
    /// Answers once that device says that it has stored the account.
    AwaitReceipt,
    WithdrawLink,
    /// On a device with no account: enters a code, and gives the digits to show.
    RequestLink {
        code: String,
    },
    /// Answers once the other device has confirmed them, and the account is open.
    AwaitLink,
    /// Opens every community in the member's list. `from` is one of their relays, or a link to one of them.
    Restore {
        from: String,
    },
    /// The member has come to this device, or is leaving it.
    SyncDevices,
    /// Tells the other devices that this one is about to lose the account. It deletes nothing.
    SigningOut,
    /// Says whether this connection is out of sight. While all are, the app does not look for unread channels.
    Hide {
        on: bool,
    },
    /// Sets or removes a setting, on every device.
    Prefer {
        key: String,
        value: Option<String>,
    },
}

/// What any member does. One connection's are carried out in order.
#[derive(Debug, Deserialize, TS)]
#[serde(tag = "method", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum ChatCall {
    /// Has this channel's posts pushed to this connection.
    Follow {
        channel: Id<ChannelId>,
    },
    Unfollow {
        channel: Id<ChannelId>,
    },
    MarkRead {
        channel: Id<ChannelId>,
        at: u64,
        /// The date of the first post that was on screen. Mentions before it stay unread.
        from: Option<u64>,
        /// Only this root and its replies.
        thread: Option<Id<MessageId>>,
        /// Only the posts that are in no thread.
        without_threads: Option<bool>,
    },
    /// Says which unread marks this connection can show: those of `channels`, and the first in each list of `first_of`.
    /// Others may then be missing from `unread`. A connection that never says is given all.
    WatchUnread {
        channels: Vec<Id<ChannelId>>,
        first_of: Option<Vec<Vec<Id<ChannelId>>>>,
    },
    /// A post has been on screen, but not all that came before it. Its mention is read, and the mark stays.
    MarkSeen {
        channel: Id<ChannelId>,
        post: Cursor,
    },
    Typing,
    Send {
        channel: Id<ChannelId>,
        text: String,
        reply_to: Option<Id<MessageId>>,
        #[serde(default)]
        mentions: Vec<Id<MemberKey>>,
        /// The root of the thread to post in.
        thread: Option<Id<MessageId>>,
        /// Also mentions whoever began that thread.
        mention_root: Option<bool>,
        /// The `record` of each uploaded file.
        files: Option<Vec<String>>,
        /// Those of them that were given with `later`, and that `place` has not uploaded.
        unplaced: Option<Vec<String>>,
    },
    /// Gives the channel of the direct conversation with a member. With `stance` it also opens, closes or blocks that.
    Converse {
        member: Id<MemberKey>,
        stance: Option<Stance>,
    },
    /// Says whether others may begin direct conversations with this member.
    TakeRequests {
        on: bool,
    },
    /// Uploads a file that was given with `later`.
    Place {
        record: String,
        transfer: Option<String>,
    },
    /// Has the servers delete an uploaded file that will not be sent.
    Discard {
        record: String,
    },
    React {
        channel: Id<ChannelId>,
        post: Id<MessageId>,
        emoji: String,
        on: bool,
    },
    Edit {
        channel: Id<ChannelId>,
        post: Id<MessageId>,
        text: String,
    },
    Delete {
        channel: Id<ChannelId>,
        post: Id<MessageId>,
    },
    /// Takes a message out of the outbox.
    Cancel {
        post: Id<MessageId>,
    },
    /// Forgets a message that was given up.
    Dismiss {
        post: Id<MessageId>,
    },
    /// Stops offering the messages that `Community.atRisk` counts.
    DismissAtRisk,
    /// The recovery key has been written down, so this device deletes it.
    ForgetRecoveryKey,
    /// The owner confirms that the community goes on from this device, which ends the hold `unconfirmed`.
    GoOn,
    /// Reads the whole log at full speed, if this device began from a checkpoint. `checkpoint` says when it has.
    Verify,
    /// Takes an item out of the `queue`.
    CancelWork {
        work: String,
    },
    /// Lets a held one go on.
    ResumeWork {
        work: String,
    },
    Leave,
    /// Asks for an open member role, or gives up any. It is in `Community.picks` until a steward has answered.
    PickRole {
        role: Id<RoleId>,
        on: bool,
    },
    /// Gives up a private channel that is no role's. It is in `Community.picks`, under its own id, until a steward has answered.
    LeaveChannel {
        channel: Id<ChannelId>,
    },
}

#[derive(Debug, Deserialize, TS)]
#[serde(tag = "method", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum ReadCall {
    /// With `fetch`, first asks the relays for what this device may lack.
    Posts {
        channel: Id<ChannelId>,
        anchor: Anchor,
        /// Only this root and its replies.
        thread: Option<Id<MessageId>>,
        /// Only the posts that are in no thread.
        without_threads: Option<bool>,
        /// Any number, which tells this series of pages from others that are read at the same time.
        pager: Option<u64>,
        limit: usize,
        fetch: bool,
    },
    /// One post, which is fetched if this device lacks it. Null if it is hidden or does not come.
    Post {
        channel: Id<ChannelId>,
        post: Cursor,
    },
    /// What this home has stored since a cursor. Without one, only the present cursor.
    News {
        after: Option<super::NewsCursor>,
        limit: usize,
    },
    /// Those that this device has replies of, the one with the latest first.
    Threads {
        channel: Id<ChannelId>,
        limit: usize,
    },
    /// The date up to which the member has read a channel, or a thread of it, on any device.
    ReadMark {
        channel: Id<ChannelId>,
        thread: Option<Id<MessageId>>,
    },
    /// It fetches any that this device lacks.
    Pins {
        channel: Id<ChannelId>,
    },
    Search {
        text: String,
        channel: Option<Id<ChannelId>>,
        limit: usize,
    },
    /// The history that `search` leaves out. With `fetch`, first fetches as much of it as one call has time for.
    Unsearched {
        channel: Option<Id<ChannelId>>,
        fetch: bool,
        /// Fetches only about so many messages of each channel, the newest that are lacking.
        most: Option<usize>,
    },
    /// What an export of one channel or conversation has, or else one of all the channels that the member is in.
    ExportIndex {
        channel: Option<Id<ChannelId>>,
    },
    /// The next of a channel's stored posts, as an export has them. With `files` they name the paths of theirs.
    ExportPage {
        channel: Id<ChannelId>,
        after: Option<Cursor>,
        files: bool,
    },
    /// Members by role and then by name: those who can read `channel`, and whose name or key matches `query`.
    Members {
        channel: Option<Id<ChannelId>>,
        /// Only the holders of this member role.
        role: Option<Id<RoleId>>,
        query: Option<String>,
        offset: usize,
        limit: usize,
    },
    Banned {
        query: Option<String>,
        offset: usize,
        limit: usize,
    },
    Member {
        member: Id<MemberKey>,
    },
    /// All but the staff who joined in this time and by this invite, newest first.
    Select {
        since: Option<u64>,
        until: Option<u64>,
        invite: Option<Id<InviteId>>,
    },
    /// How many current members joined in each of `steps` equal parts of this time.
    Arrivals {
        since: u64,
        until: u64,
        steps: usize,
    },
    /// A page of the requests for a direct conversation that `conversations` has no room for. `before` is the last page's `next`.
    OlderRequests {
        before: Option<u64>,
    },
    /// How far the banned have got from silenced to locked out.
    Lockout,
    Invites,
    Applicants,
    /// All that waits on this device, in order.
    Queue,
    /// The staff actions among that.
    QueuedWork,
    Audit {
        by: Option<Id<MemberKey>>,
        void_only: bool,
        /// Leaves out the admissions, leaves and changes of key that count.
        decisions_only: Option<bool>,
        offset: usize,
        limit: usize,
    },
    /// What `undo` would do.
    PlanUndo {
        by: Id<MemberKey>,
        since: u64,
        include_late: Option<bool>,
    },
    /// What `undoEntry` would do.
    PlanUndoEntry {
        action: Id<EventId>,
    },
    /// Every account or change in an entry of the audit log.
    AuditItems {
        action: Id<EventId>,
    },
    /// The keys of those who are in a private channel.
    ChannelMembers {
        channel: Id<ChannelId>,
    },
    /// Those whom `deleteRole` would take a staff role from.
    Holders {
        role: Id<RoleId>,
    },
    Filters,
    /// The blocked word or domain that a text has, in words, or null.
    TestFilters {
        text: String,
    },
    /// What to give the relays that notify this device while its app is closed. Any post in a `chosen` channel notifies.
    Watch {
        #[serde(default)]
        muted: Vec<Id<ChannelId>>,
        #[serde(default)]
        chosen: Vec<Id<ChannelId>>,
    },
    /// What the decrypted payload of such a push, in hex, is about. Null if it is junk.
    OpenPush {
        payload: String,
    },
    Trust,
    FileServers,
    /// The recovery key, if this device founded the community and has yet to forget it.
    RecoveryKey,
    /// What `succeed` would do with these.
    #[serde(rename_all = "camelCase")]
    PlanRecovery {
        recovery_key: String,
        stolen_after: Id<EventId>,
    },
}

/// Signed actions, which every client judges for itself.
#[derive(Debug, Deserialize, TS)]
#[serde(tag = "method", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum StaffCall {
    Grant {
        member: Id<MemberKey>,
        role: Id<RoleId>,
        /// Without this, a grant that would cost the member their present role is refused.
        replace: Option<bool>,
    },
    Demote {
        member: Id<MemberKey>,
        /// Without this, it also takes their member roles that are not open.
        keep_roles: Option<bool>,
    },
    Resign,
    /// With a private `channel`, removes from that channel only.
    Kick {
        members: Vec<Id<MemberKey>>,
        channel: Option<Id<ChannelId>>,
        reason: String,
        /// Locks them out at once, even while removals are being gathered into one change of key.
        #[ts(optional)]
        now: Option<bool>,
    },
    Ban {
        members: Vec<Id<MemberKey>>,
        purge: bool,
        /// Also revokes the invites that they came by.
        revoke_invites: Option<bool>,
        reason: String,
        /// As for a kick.
        #[ts(optional)]
        now: Option<bool>,
    },
    Unban {
        members: Vec<Id<MemberKey>>,
        /// Without this, what a purge has hidden stays hidden. It also works on those who are no longer banned.
        restore_posts: Option<bool>,
    },
    /// Zero seconds ends a timeout.
    Timeout {
        member: Id<MemberKey>,
        seconds: u32,
    },
    /// `at` is the post's date.
    Pin {
        channel: Id<ChannelId>,
        post: Id<MessageId>,
        at: u64,
        on: bool,
    },
    RemovePost {
        author: Id<MemberKey>,
        post: Id<MessageId>,
    },
    /// All that `author` has posted in channels in the last so many seconds. Zero shows all of those again.
    RemovePosts {
        author: Id<MemberKey>,
        seconds: u32,
    },
    SetFilters {
        change: super::FiltersChange,
    },
    Rotate {
        /// A private channel, to change its key and not the community's.
        #[ts(optional)]
        channel: Option<Id<ChannelId>>,
    },
    Configure {
        change: SettingsChange,
    },
    CreateChannel {
        private: bool,
        /// For a private one: the member role whose holders read it, for good.
        role: Option<Id<RoleId>>,
        change: ChannelChange,
    },
    EditChannel {
        channel: Id<ChannelId>,
        change: ChannelChange,
    },
    DeleteChannel {
        channel: Id<ChannelId>,
    },
    AddToChannel {
        channel: Id<ChannelId>,
        members: Vec<Id<MemberKey>>,
    },
    /// Makes a new role unless one is named.
    SaveRole {
        role: Option<Id<RoleId>>,
        change: RoleChange,
    },
    /// Makes a new one unless one is named.
    SaveMemberRole {
        role: Option<Id<RoleId>>,
        change: MemberRoleChange,
        /// For a new one: the least rank that may change, give or take it.
        managed_by: Option<u8>,
    },
    GiveRole {
        role: Id<RoleId>,
        members: Vec<Id<MemberKey>>,
    },
    TakeRole {
        role: Id<RoleId>,
        members: Vec<Id<MemberKey>>,
    },
    /// Also takes it from those who hold it. A member role's channels go with it.
    DeleteRole {
        role: Id<RoleId>,
    },
    CreateInvite {
        seconds: Option<u64>,
        /// 100 if absent, and 0 for no limit.
        max_uses: Option<u64>,
        needs_approval: bool,
        withholds_history: bool,
    },
    RevokeInvite {
        invite: Id<InviteId>,
    },
    /// Lets newcomers by it in without approval.
    ReopenInvite {
        invite: Id<InviteId>,
    },
    Approve {
        members: Vec<Id<MemberKey>>,
    },
    Decline {
        members: Vec<Id<MemberKey>>,
    },
    /// Only the owner may. The old relays stay listed until the new ones hold everything.
    SetRelays {
        relays: Vec<String>,
        /// They go even if not all of the history can be copied.
        #[serde(default)]
        anyway: bool,
    },
    /// Only the owner may. Moves though too few relays are left for a quorum. One of them must be in reach.
    #[serde(rename_all = "camelCase")]
    RescueRelays {
        relays: Vec<String>,
        /// The owner has agreed to `Trust.rescueRisk`. Without this the call is refused.
        accept_risk: bool,
    },
    /// Only the owner may. Copies from the relays that a rescue has left, and stops reading them.
    RetireRelays {
        /// They go even if not all of the history can be copied.
        #[serde(default)]
        anyway: bool,
    },
    /// Only the owner may. With none, the relays keep the files. It answers once they are copied, however long that takes.
    SetFileServers {
        servers: Vec<String>,
        /// Even if the new servers take no files, or not all can be copied.
        #[serde(default)]
        anyway: bool,
    },
    /// Any member may. Gives every file that they can read to the servers that should have it, however long that takes.
    CopyFiles,
    /// Changes the owner.
    #[serde(rename_all = "camelCase")]
    Succeed {
        /// Only the founder of a community that has none leaves it out.
        recovery_key: Option<String>,
        /// A member. If absent, the caller.
        heir: Option<Id<MemberKey>>,
        /// The owner's last action before her key was stolen. Her later ones are undone, and the key is banned.
        stolen_after: Option<Id<EventId>>,
        /// Whom else to ban after a theft.
        ban: Option<Vec<Id<MemberKey>>>,
    },
    /// Only the owner may. Members then need an updated program, and it cannot be undone.
    SwitchFormat,
    /// The owner's choice of whether newcomers may begin from a checkpoint. Turning them on also publishes one.
    SetCheckpoints {
        on: bool,
    },
    /// Only the owner may. Accepts that posts from this span may be lost, so that pages of it only warn.
    AcceptLoss {
        from: u64,
        until: u64,
    },
    /// Does a void action again under this member's own grant.
    Reissue {
        action: Id<EventId>,
    },
    /// Reverses what `by` has done since then.
    Undo {
        by: Id<MemberKey>,
        since: u64,
        /// Also reverses the entries that `planUndo` gives as `late`.
        include_late: Option<bool>,
    },
    /// Reverses one entry of the audit log.
    UndoEntry {
        action: Id<EventId>,
    },
}

/// Why a call failed, in words fit for a member.
#[derive(Debug, Serialize, TS)]
pub struct Failure {
    pub message: String,
    /// Set if the call may take effect all the same.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[ts(optional)]
    pub unconfirmed: Option<bool>,
}

impl ReadCall {
    /// Whether a checkpoint lacks most of the answer.
    pub fn takes_whole_log(&self) -> bool {
        matches!(
            self,
            Self::Banned { .. }
                | Self::Select { .. }
                | Self::Arrivals { .. }
                | Self::Lockout
                | Self::Invites
                | Self::Audit { .. }
                | Self::AuditItems { .. }
                | Self::PlanUndo { .. }
                | Self::PlanUndoEntry { .. }
                | Self::PlanRecovery { .. }
                | Self::ChannelMembers { .. }
                | Self::ExportIndex { .. }
                | Self::ExportPage { .. }
        )
    }
}
