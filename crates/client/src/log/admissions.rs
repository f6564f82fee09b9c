//! What one admission says of its accounts. That never changes, so it can be stored, and a long list then opens no old event.

use std::ops::Range;

use folkmoot_protocol::codec::Reader;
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

/// The names in one admission. There can be a thousand, of which one is wanted, so they are not copied.
#[derive(Debug, Default)]
pub(super) struct Names(Vec<u8>, Vec<Range<usize>>);

impl Names {
    fn read(bytes: Vec<u8>) -> Option<Self> {
        let mut input = Reader::new(&bytes);
        let places = (0..input.length().ok()?).map(|_| {
            let name = input.length().and_then(|length| input.take(length)).ok()?;
            let end = bytes.len() - input.rest().len();
            (name.is_ascii() || str::from_utf8(name).is_ok()).then_some(end - name.len()..end)
        });
        let places = places.collect::<Option<_>>()?;
        input.finish().ok().map(|()| Self(bytes, places))
    }

    pub fn is_empty(&self) -> bool {
        self.1.is_empty()
    }

    pub fn get(&self, place: usize) -> Option<String> {
        String::from_utf8(self.0[self.1.get(place)?.clone()].into()).ok()
    }
}

impl View {
    pub(super) fn names(&self, admission: &ControlEvent) -> Names {
        let Action::Admit { names: Some(sealed), .. } = admission.action() else {
            return Names::default();
        };
        self.keyring().open_text(text::NAMES, sealed).ok().and_then(Names::read).unwrap_or_default()
    }

    /// Nobody, unless it is an admission.
    pub fn admitted_by(&self, event: &ControlEvent) -> Vec<Admitted> {
        let Action::Admit { invite, members, names: sealed, .. } = event.action() else {
            return Vec::new();
        };
        let names = self.names(event);
        let lacks_key =
            |it: &[u8]| self.keyring().open_text(text::NAMES, it) == Err(TextError::NoKey);
        let is_opened = !names.is_empty() || !sealed.as_deref().is_some_and(lacks_key);
        let admitted = members.iter().enumerate().map(|(place, admission)| Admitted {
            key: admission.member,
            name: is_opened.then(|| names.get(place).unwrap_or_default()),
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
