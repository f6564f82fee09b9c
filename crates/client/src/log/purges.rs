//! A purge that outlasts its ban, so that a pardon does not bring spam back.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Extension, Field};
use folkmoot_protocol::ids::{EventId, MemberKey, PublicKey, Scope};

use super::rules;
use crate::limits::{CLOCK_SPREAD_MS, CLOCK_TOLERANCE_MS};
use crate::{Setting, View};

fn field(account: MemberKey) -> Field {
    Field::Extension(Extension::PURGE_KEPT, account.0)
}

/// The bans that have purged an account, lifted ones too, the oldest first.
fn bans(authority: &Authority, account: MemberKey) -> impl Iterator<Item = &ControlEvent> {
    let removals = authority.removals(Scope::Community, account).into_iter();
    let events = removals.map(|removal| &**removal.event);
    events.filter(|event| matches!(event.action(), Action::Ban { purge: true, .. }))
}

/// The Unix millisecond after the second that an event claims.
fn end_ms(event: &ControlEvent) -> u64 {
    event.at().saturating_add(1).saturating_mul(1000)
}

/// The Unix millisecond before which an account's posts stay hidden though it has been pardoned, or 0.
///
/// The edit can only prolong a purge. It hides nothing of an account that had none, and nothing from after the account came back.
pub fn kept_until(authority: &Authority, account: MemberKey) -> u64 {
    let until_ms @ 1.. = rules::number(authority, field(account)) else { return 0 };
    let Some(ban) = bans(authority, account).last() else { return 0 };
    let admissions = authority.admissions(Scope::Community, account).into_iter();
    let returns = admissions.filter(|admission| authority.in_past(ban.id(), admission.id()));
    returns.map(|admission| end_ms(admission)).fold(until_ms, u64::min)
}

impl View {
    /// Whether a pardon has left an account's earlier posts hidden, or will.
    pub fn is_purge_kept(&self, account: MemberKey) -> bool {
        kept_until(self.authority(), account) > 0
    }

    /// Those accounts, if they are no longer banned.
    pub fn pardoned_with_purge_kept(&self) -> impl Iterator<Item = MemberKey> {
        let [first, last] = [0, u8::MAX].map(|byte| field(PublicKey([byte; _])));
        let accounts =
            self.authority().editions_in(first..=last).filter_map(|edition| match edition.0 {
                Field::Extension(_, account) => Some(PublicKey(account)),
                _ => None,
            });
        accounts
            .filter(|&account| self.is_purge_kept(account) && !self.authority().is_banned(account))
    }

    /// The bans that have purged an account, lifted ones too.
    pub fn purges_of(&self, account: MemberKey) -> impl Iterator<Item = EventId> {
        bans(self.authority(), account).map(|ban| ban.id())
    }

    /// The edit that keeps a purged account's posts hidden if it is pardoned at `now_ms`.
    pub fn keeping_purge(&self, account: MemberKey, now_ms: u64) -> (Field, Setting) {
        let banned_ms = bans(self.authority(), account).map(end_ms).max().unwrap_or(0);
        // Its clock may be slow when it comes back. So this is as early as the ban allows.
        let earliest_ms = banned_ms.saturating_add(CLOCK_TOLERANCE_MS).min(now_ms);
        (field(account), Setting::Number(now_ms.saturating_sub(CLOCK_SPREAD_MS).max(earliest_ms)))
    }

    /// The edit that shows them again, unless a ban still hides them.
    pub fn ending_purge(&self, account: MemberKey) -> (Field, Setting) {
        (field(account), Setting::Number(0))
    }
}
