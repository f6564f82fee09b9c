//! How the client stands.

use std::collections::BTreeMap;

use folkmoot_protocol::ids::{EventId, InviteId, MemberKey, Scope};
use folkmoot_protocol::invite::LinkError;

use super::Hold;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Status {
    pub membership: Membership,
    /// The log of a quorum of relays has been read, and nothing they showed of it is still being fetched.
    pub caught_up: bool,
    /// The relays in reach may hold missed mentions, or messages of a followed channel, that have yet to be passed on.
    pub has_backlog: bool,
    /// That is worth waiting for. It is not once the rest has waited some seconds for a key, which may never come.
    pub is_backlog_coming: bool,
    /// Chat is coming many seconds after it was saved, so following a channel says nothing of what lies beyond its mark.
    pub is_chat_late: bool,
    /// The relays have told of every direct conversation that this member has, and of every block.
    pub knows_conversations: bool,
    /// More mentions were missed than a backlog brings, and the older ones are still being fetched.
    pub mentions_are_coming: bool,
    /// A flood of requests has yet to be read to its start, so some applicants may not be listed.
    pub has_unread_requests: bool,
    /// The key is on its way that opens the name, topic or category of one of the member's private channels.
    pub awaits_names: bool,
    /// The relays are being asked for the pieces of some key, and have not failed to give one.
    pub is_opening_a_key: bool,
    /// This device has the recovery key, which should be written down and then forgotten.
    pub holds_recovery_key: bool,
    /// Some relay has been reached since the start.
    pub has_been_online: bool,
    /// What former staff signed without a term is still being looked for. None of it counts, so no send waits for it.
    pub seeks_void: bool,
    pub witnesses: Witnessing,
    pub verification: Verification,
    /// Set while the whole log is being read, for a first join or to verify a checkpoint.
    pub log_progress: Option<LogProgress>,
    /// It falls while old removals are listed, which messages wait for once on each device. No event tells of a change in this alone.
    pub unlisted_s: u64,
    /// The disk is full or has stalled, and the log is shown only as far as it has that. Whoever keeps the disk sets this.
    pub disk_behind: bool,
    /// What a message to a public channel would wait for. `None` when the member can send and read.
    pub hold: Option<Hold>,
    pub epoch: Option<EventId>,
    /// Removed accounts that are silenced but can still read, until the next rotation.
    pub awaiting_lockout: usize,
    /// How many relays hold the current rotation of each scope that the member is in.
    pub rotation_reach: BTreeMap<Scope, Reach>,
    /// Staff whose events are holding sends up.
    pub held_up_by: Vec<MemberKey>,
    /// Staff who have done something that only a later version understands. If there are any, ask the member to update.
    pub newer_version_used_by: Vec<MemberKey>,
    /// Catching up has gone on for so long that a growing log is no sign that it will end.
    pub endless_log: bool,
    /// A link that the member has opened names a rotation that has not been found. It holds nothing up.
    pub behind_link: bool,
    /// A page of history has been answered by most relays, and waits only for late ones. That ends by itself.
    pub page_awaits_late_relays: bool,
    pub flood: Option<JunkFlood>,
    /// Messages and staff work not yet saved.
    pub unsaved: usize,
    /// Messages that will not be sent, and that the member has yet to dismiss.
    pub given_up: usize,
    /// Saved messages that so few relays have taken that all may be liars. They are kept, and offered again.
    pub at_risk: usize,
    /// Items of the queue that wait for the member to resume or cancel them.
    pub held: usize,
    /// The staff commands among those.
    pub set_aside: usize,
    /// The member roles that the member has asked to have, or to be rid of, and for which no steward has answered.
    pub picks: Vec<(folkmoot_protocol::ids::RoleId, bool)>,
    /// Blocks and other decisions about conversations that no majority of the relays has yet. No event tells of a change in this alone.
    pub untold_choices: usize,
    /// The relays hold a request to leave for the next steward. No event tells of a change in this alone.
    pub leave_saved: bool,
    /// Something is still on its way to a connected relay, or this steward has work in hand.
    pub busy: bool,
    /// A message waits for a key or an answer that is on its way. No event tells of a change in this alone.
    pub asks_before_sending: bool,
    /// A steward that may rotate, other than this device, has lately said that it is online. Only staff know.
    pub steward_online: bool,
    pub relays: Vec<RelayStatus>,
    /// The relays that a rescue has left. They are still read, but count for nothing.
    pub former_relays: Vec<RelayStatus>,
    /// What the last [`super::Command::CopyFromFormerRelays`] for this list of relays has left to be copied.
    pub owed: Vec<super::Owed>,
    /// Those who say that they hold the key of an epoch which we cannot open, as far as we have asked.
    /// Empty unless a move lacks keys.
    pub attesters: Vec<MemberKey>,
    /// Set while this device is some seconds into copying history to relays, for a refill or a move.
    pub copying: Option<Box<Copying>>,
}

/// How far a long copy has come. The numbers are estimates, and rest on what the relays say.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Copying {
    /// Those that are being filled.
    pub relays: Vec<String>,
    /// The envelopes that most of them hold by now, and about how many there are.
    pub done: u64,
    pub total: u64,
    /// The copies made, for all of them together. With few, they are only being checked.
    pub sent: u64,
    /// Unknown at first, and while nothing moves.
    pub seconds_left: Option<u64>,
}

/// Whether this device has checked the whole log for itself.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Verification {
    /// It takes nothing on anyone's word.
    #[default]
    Verified,
    /// It began from a checkpoint, and takes the voucher's word for the past of the rotation `base`, of the Unix second `at`.
    Pending { voucher: MemberKey, base: EventId, at: u64 },
    /// It has since read the whole log and goes by that, which shows that this voucher's checkpoint was false.
    Refuted { voucher: MemberKey },
}

/// How much of the log has been folded. Both are [offsets](folkmoot_protocol::authority::Authority::offset), so roughly bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LogProgress {
    pub folded: u64,
    /// Never less than `folded`. It may grow.
    pub of: u64,
}

impl LogProgress {
    pub fn percent(self) -> u8 {
        self.folded.saturating_mul(100).checked_div(self.of).unwrap_or(0).min(100) as u8
    }
}

/// Whether enough relays have kept their disks for their answers to hold all that was saved. If not, messages are still sent
/// once every relay has answered, but the log may be out of date.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Witnessing {
    Enough,
    /// Some have yet to show whether they have.
    Asking,
    TooFew {
        emptied: usize,
    },
}

/// How many relays have said that they hold a rotation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Reach {
    pub holders: usize,
    /// So many that any sender's quorum includes an honest one, even if just under half of the relays lie. Where no
    /// number is enough for that, it is all of them.
    pub needed: usize,
    pub relays: usize,
}

impl Reach {
    pub(crate) fn new(holders: usize, relays: usize, quorum: usize) -> Self {
        let liars = relays.saturating_sub(1) / 2;
        Self { holders, needed: (relays.saturating_sub(quorum) + liars + 1).min(relays), relays }
    }

    /// Whether it is right to say that those whom the rotation leaves out can read nothing new.
    pub fn locks_out(self) -> bool {
        self.holders >= self.needed
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Membership {
    /// The control log has not been read yet.
    Unknown,
    /// Never a member, and not asking.
    Outside,
    Joining(Joining),
    Member,
    Leaving,
    Left,
    Kicked,
    Banned,
    /// The ban was lifted, which lets the account ask to join again.
    Unbanned,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Joining {
    #[error("waiting for a moderator's app, which has to be online to let you in")]
    AwaitingSteward,
    #[error("waiting for a moderator to approve")]
    AwaitingApproval,
    #[error("a moderator declined the request")]
    Declined,
    #[error("this community does not know the invite")]
    InviteUnknown,
    #[error("the invite has expired")]
    InviteExpired,
    #[error("the invite has been used up")]
    InviteUsedUp,
    #[error("the invite was revoked")]
    InviteRevoked,
    /// The link's owner or control key is not that of the genesis, so nothing read through it is used.
    #[error("{}", LinkError::Forged)]
    LinkForged,
}

impl Joining {
    /// Whether waiting can still help.
    pub fn is_waiting(self) -> bool {
        matches!(self, Self::AwaitingSteward | Self::AwaitingApproval)
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RelayStatus {
    pub url: String,
    pub connected: bool,
    /// Not connected, but no attempt to connect has failed yet.
    pub connecting: bool,
    /// It has sent its newest control events, if it has any.
    pub answered: bool,
    /// It has shown the current epoch and its newest control events, so it counts toward the quorum.
    pub caught_up: bool,
    /// It sends whole events, where the others send only ids.
    pub primary: bool,
    pub round_trip_ms: Option<u64>,
    /// Events that it should have sent, which came from another relay instead.
    pub withheld: u64,
    /// Events that it altered.
    pub damaged: u64,
    /// Its last reason for refusing something.
    pub refusal: Option<String>,
    /// It says that it cannot store events, as when its disk is full.
    pub failing: bool,
    /// For how many seconds it says that it keeps chat, if not for good.
    pub retention_s: Option<u64>,
    /// Known once it has answered. It changes whenever the relay may have restarted, and so lost data.
    pub run: Option<u64>,
}

/// Someone in the approval queue.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Applicant {
    pub member: MemberKey,
    pub name: String,
    pub invite: InviteId,
    pub asked_at: u64,
    /// The invite has expired, and only the applicant's own date says that they asked in time.
    pub invite_expired: bool,
    /// It was revoked in a lockdown while they waited, as when a raid is banned. Approve such requests only one by one.
    pub invite_revoked: bool,
    pub was_kicked: bool,
    /// Someone who is banned may have their invite, and so may be this applicant.
    pub invite_predates_ban: bool,
    /// How many more their invite may let in. Nothing if it has no limit, or a pardon has given them their place back.
    pub uses_left: Option<u64>,
}

/// A member is filling a followed channel with junk. Staff and recent speakers are read as usual, and others late.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct JunkFlood {
    /// Members who have signed some of it. The rest names nobody, but only a removal that includes its writer stops it.
    pub signed_by: Vec<MemberKey>,
}
