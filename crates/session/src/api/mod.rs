//! Everything that crosses between a client and its screen. `docs/reference/local-api.md` explains it, and the web app's types are
//! generated from it. Times are Unix milliseconds.

mod calls;
mod chat;
mod community;
mod direct;
mod export;
mod files;
mod filters;
mod gaps;
mod pushes;
mod reports;
mod staff;
mod watching;

pub use calls::*;
pub use chat::*;
pub use community::*;
pub use direct::*;
pub use export::*;
pub use files::*;
pub use filters::*;
pub use gaps::*;
pub use pushes::*;
pub use reports::*;
use serde::{Deserialize, Serialize};
pub use staff::*;
use ts_rs::TS;
pub use watching::*;

/// A key or an id, in hex.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Id<T>(pub T);

impl<T> TS for Id<T> {
    type WithoutGenerics = Self;
    type OptionInnerType = Self;

    fn name(_: &ts_rs::Config) -> String {
        "string".into()
    }

    fn inline(config: &ts_rs::Config) -> String {
        Self::name(config)
    }
}

pub fn bare<T>(ids: Vec<Id<T>>) -> Vec<T> {
    ids.into_iter().map(|id| id.0).collect()
}

/// Signers choose their own dates, so any number may come.
pub fn to_ms(unix_s: u64) -> u64 {
    unix_s.saturating_mul(1000)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Run with `UPDATE_TYPES=1` after changing the API.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "only this test has files")]
    fn the_web_apps_types_are_current() {
        let config = ts_rs::Config::new().with_large_int("number");
        macro_rules! declare {
            ($($name:ty),*) => { [$(format!("export {}\n", <$name>::decl(&config))),*].join("\n") };
        }
        #[rustfmt::skip]
        let types = declare!(
            AccountCall, DeviceCall, ChatCall, ReadCall, StaffCall, Failure, Push, Account, Backup, BackedUp,
            BackupSaved, Preview, Watch, Subject,
            Community, Copying, Membership, Joining, Hold, HoldKind, Permission, KeyNotice, Layout, Channel, Role, Person,
            MemberRole, MemberRoleChange, RolePick, Checkpoint,
            Member, Roster, Group, Trust, Relay, GraceRelay, Post, Quote, Reaction, Cursor, Anchor, Page, Delivery, Change,
            Gap, GapCause, PostMark, Replies, Thread, Pins, News<Post>, NewsCursor, Attached, Pixels, Upload, Uploaded, Download, FilePart, FileServers,
            Filters, FiltersChange,
            ReportCall, CaseList, Ruling, Filed, Cases, Case, ReportedPost, Version, Statement, Decision, Ban, OwnBan, Notes,
            Progress, Unread, ChannelChange, RoleChange, SettingsChange, Done, Invite, Applicant,
            Conversations, Conversation, ConversationState, OlderRequests, OlderRequest, Stance, ExportIndex, ExportedChannel, ExportPage, ExportedFile,
            AuditEntry, Grant, UndoPlan, RecoveryPlan, Lockout, KeyReach, QueuedWork, VoidAction,
            QueuedItem, WorkKind
        );
        let text = format!("// Generated from crates/session/src/api. Do not edit.\n\n{types}");
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../web/src/api/types.ts");
        if std::env::var_os("UPDATE_TYPES").is_some() {
            std::fs::write(path, &text).unwrap();
        }
        assert!(
            std::fs::read_to_string(path).unwrap() == text,
            "web/src/api/types.ts is out of date: run this test with UPDATE_TYPES=1"
        );
    }
}
