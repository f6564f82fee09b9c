//! What one admission says of its accounts. That never changes, so it can be stored, and a long list then opens no old event.

use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::{InviteId, MemberKey};
use folkmoot_protocol::keys::TextError;
use folkmoot_protocol::text;

use super::rules;
use super::view::{Member, View};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Admitted {
    pub key: MemberKey,
    /// `None` while it is under a key that has not come.
    pub name: Option<String>,
    pub at: u64,
    pub invite: Option<InviteId>,
}

impl View {
    /// Nobody, unless it is an admission.
    pub fn admitted_by(&self, event: &ControlEvent) -> Vec<Admitted> {
        let Action::Admit { invite, members, names: sealed, .. } = event.action() else {
            return Vec::new();
        };
        let mut names = self.names(event).into_iter();
        let lacks_key =
            |it: &[u8]| self.keyring().open_text(text::NAMES, it) == Err(TextError::NoKey);
        let is_opened = names.len() > 0 || !sealed.as_deref().is_some_and(lacks_key);
        let admitted = members.iter().map(|admission| Admitted {
            key: admission.member,
            name: is_opened.then(|| names.next().unwrap_or_default()),
            at: event.at(),
            invite: *invite,
        });
        admitted.collect()
    }

    /// What [`Self::member`] gives, if this is the account's only admission and it counts. Nothing if that takes more to tell.
    pub fn member_by(&self, Admitted { key, name, at, invite }: Admitted) -> Option<Member> {
        let log = self.authority();
        let is_plain = !log.was_appointed(key) && log.recovery_key() != Some(key);
        let until = rules::timeout(log, key).map(|(_, until)| until);
        Some(Member {
            name: name.filter(|_| is_plain)?,
            joined_at: at,
            invite,
            timed_out_until: until.filter(|&until| until > 0),
            ..Member::unknown(key)
        })
    }
}
