//! Reports, appeals and the staff's notes.

use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use folkmoot_protocol::report::{CaseId, EntryId};
use serde::{Deserialize, Serialize};
use ts_rs::TS;

use super::{Attached, Id, Member, Person};

/// Those that file something answer with [`Filed`].
#[derive(Debug, Deserialize, TS)]
#[serde(tag = "method", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum ReportCall {
    /// Shows the staff a post that this device has, with proof of who wrote it.
    Report {
        post: Id<MessageId>,
        reason: Option<String>,
    },
    /// The member's own ban and her appeal, or null. Unless `fetch` is false, this and the two lists first ask the relays.
    OwnBan {
        fetch: Option<bool>,
    },
    Appeal {
        text: String,
    },
    /// From the first call on, the push `reports` says when to ask again.
    Reports {
        list: Option<CaseList>,
        /// Only the cases about this member, those that one has reported, or those that one of the staff has decided last.
        about: Option<Id<MemberKey>>,
        from: Option<Id<MemberKey>>,
        by: Option<Id<MemberKey>>,
        /// Goes back further than 30 days.
        since: Option<u64>,
        offset: Option<usize>,
        limit: usize,
        fetch: Option<bool>,
    },
    /// It takes one of `cases`, `from` and `by`.
    Decide {
        ruling: Ruling,
        cases: Option<Vec<Id<CaseId>>>,
        /// All the waiting cases that this member alone has reported.
        from: Option<Id<MemberKey>>,
        /// All that this one of the staff has closed.
        by: Option<Id<MemberKey>>,
        /// Whoever has appealed is shown it.
        text: Option<String>,
    },
    Notes {
        member: Id<MemberKey>,
        fetch: Option<bool>,
    },
    AddNote {
        member: Id<MemberKey>,
        text: String,
    },
    RemoveNote {
        member: Id<MemberKey>,
        note: Id<EntryId>,
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum CaseList {
    /// The reported posts that wait, in the order in which to deal with them.
    #[default]
    Waiting,
    /// The appeals that do.
    Appeals,
    /// The rest of both, the newest first.
    Closed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, TS)]
#[serde(rename_all = "camelCase")]
pub enum Ruling {
    Resolved,
    Dismissed,
    Reopened,
}

#[derive(Debug, Serialize, TS)]
pub struct Filed {
    /// False if it is still queued. It goes on by itself.
    pub saved: bool,
    /// The relays no longer had the reported post or one of its edits, so the staff have only the member's word of that.
    pub unproven: bool,
}

#[derive(Debug, Serialize, TS)]
pub struct Cases {
    pub cases: Vec<Case>,
    /// In the list that was asked for.
    pub total: usize,
    /// In the whole of those two lists.
    pub waiting: usize,
    pub appeals: usize,
    /// Cases from before this may be missing. Null until the relays have been read.
    pub since: Option<u64>,
    /// Why later ones may be, in words.
    pub doubts: Vec<String>,
    /// They have filed so much that the rest of theirs was not read.
    pub flooders: Vec<Person>,
}

/// All the reports of one post, or the appeal against one ban.
#[derive(Debug, Serialize, TS)]
#[serde(rename_all = "camelCase")]
pub struct Case {
    pub id: Id<CaseId>,
    /// The post's author, or whoever has appealed.
    pub about: Member,
    pub waiting: bool,
    /// One of the two.
    pub post: Option<ReportedPost>,
    pub ban: Option<Ban>,
    /// Up to 50 reports, each reporter's first before anyone's second. Or the appeal.
    pub claims: Vec<Statement>,
    pub reporters: usize,
    /// The last 50, the oldest first.
    pub decisions: Vec<Decision>,
    /// Only those who rank above its subject can read it.
    pub seniors_only: bool,
}

#[derive(Debug, Serialize, TS)]
pub struct ReportedPost {
    pub id: Id<MessageId>,
    /// Null for a direct message, and if nothing is proven.
    pub channel: Option<Id<ChannelId>>,
    /// Where it was written, in words.
    pub place: String,
    pub direct: bool,
    /// What its author is proven to have written: the post, and then up to 8 edits from each reporter.
    pub versions: Vec<Version>,
    /// A reporter says that there was a version which is not among those.
    pub unproven: bool,
    /// Staff have hidden it.
    pub removed: bool,
}

#[derive(Debug, Serialize, TS)]
pub struct Version {
    /// The date that its author gave it, and the name that they went by.
    pub at: u64,
    pub name: String,
    pub text: String,
    pub edit: bool,
    pub files: Vec<Attached>,
}

/// A report's reason, an appeal or a note.
#[derive(Debug, Serialize, TS)]
pub struct Statement {
    pub id: Id<EntryId>,
    pub by: Person,
    pub at: u64,
    pub text: String,
}

#[derive(Debug, Serialize, TS)]
pub struct Decision {
    pub ruling: Ruling,
    pub by: Person,
    pub at: u64,
    pub text: String,
}

#[derive(Debug, Serialize, TS)]
pub struct Ban {
    pub by: Person,
    pub at: u64,
    /// Empty if none was given. Null if it is under a key that this device lacks.
    pub reason: Option<String>,
}

#[derive(Debug, Serialize, TS)]
pub struct OwnBan {
    pub ban: Ban,
    pub appeal: Option<Statement>,
    /// It has yet to leave this device.
    pub queued: bool,
    /// Null while it waits.
    pub answer: Option<Decision>,
    /// Why an appeal or an answer may be missing.
    pub doubts: Vec<String>,
}

#[derive(Debug, Serialize, TS)]
pub struct Notes {
    /// The oldest first.
    pub notes: Vec<Statement>,
    pub doubts: Vec<String>,
}
