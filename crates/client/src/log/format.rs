//! The owner's switch of format, and the records about relays that it makes room for: resets and acceptances.
//!
//! A program from before the switch cannot read an [`Extension`] or a message's extras. So none is signed until the owner has
//! switched, which makes those programs stop sending and ask for an update.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{
    Action, ControlEvent, Edit, Extension, Field, Permissions, Subject, Value,
};
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::{EventId, MemberKey};

use super::rules;
use crate::limits::{RESET_PERIOD_S, RESETS_PER_PERIOD};
use crate::{RelayList, Setting, StaffCommand, View};

pub const SWITCHED: Field = Extension::SWITCHED.field();

/// The bytes of a reset's subject that name its relay. Its two dates follow, the first inverted so that the newest comes first.
const RELAY_BYTES: usize = 16;

/// A relay's store has replaced another. Both are Unix seconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reset {
    pub began: u64,
    /// It began with all that was dated before this, which is 0 unless it began as a backup.
    pub restored_before: u64,
}

impl Reset {
    pub fn wipe(began: u64) -> Self {
        Self { began, restored_before: 0 }
    }

    fn field(self, url: &str) -> Field {
        let mut subject: Subject = crypto::hash("folkmoot/1/relay", &[url.as_bytes()]);
        let dates = [!self.began, self.restored_before].map(u64::to_be_bytes);
        subject[RELAY_BYTES..].copy_from_slice(dates.as_flattened());
        Field::Extension(Extension::RESET, subject)
    }

    fn of(subject: &Subject) -> Self {
        let began = !number_at(subject, RELAY_BYTES);
        Self { began, restored_before: number_at(subject, RELAY_BYTES + 8).min(began) }
    }

    /// A relay's word for a time to come is taken as the present.
    fn by(self, now: u64) -> Self {
        let began = self.began.min(now);
        Self { began, restored_before: self.restored_before.min(began) }
    }
}

pub fn is_switched(authority: &Authority) -> bool {
    authority.edition(SWITCHED).is_some()
}

/// The first switch that counts.
pub fn switch(authority: &Authority) -> Option<&ControlEvent> {
    authority.first_edit(SWITCHED)
}

/// Why no reset is to be signed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NoReset {
    NotSwitched,
    NotPermitted,
    /// The log has one that is as late.
    Recorded,
    /// A relay that keeps claiming new stores must not make the log grow without bound. There is room again at that Unix second.
    TooMany {
        until: u64,
    },
}

/// The Unix second in which staff last found that a relay's store had begun afresh, or 0.
pub fn reset_at(authority: &Authority, url: &str) -> u64 {
    resets(authority, url).next().map_or(0, |(reset, _)| reset.began)
}

/// The action by which `me` records, at the Unix second `now`, that a relay has a new store.
pub fn reset(
    authority: &Authority,
    me: MemberKey,
    url: &str,
    reset: Reset,
    now: u64,
) -> Result<Action, NoReset> {
    let reset = reset.by(now);
    let oldest_counted = resets(authority, url).nth(RESETS_PER_PERIOD - 1);
    let signed_at = oldest_counted.and_then(|(_, edit)| Some(authority.event(edit)?.at()));
    let until = signed_at.map_or(0, |at| at.saturating_add(RESET_PERIOD_S));
    if !is_switched(authority) {
        Err(NoReset::NotSwitched)
    } else if reset.began <= reset_at(authority, url) {
        Err(NoReset::Recorded)
    } else if !rules::may(authority, me, Permissions::ROTATE) {
        Err(NoReset::NotPermitted)
    } else if now < until {
        Err(NoReset::TooMany { until })
    } else {
        let edit = Edit { field: reset.field(url), value: Value::Flag(true) };
        Ok(Action::Edit { edits: vec![edit] })
    }
}

/// A relay's resets that count, the newest first. One that is undone after its relay has left the list still does, since nothing
/// else can tell of that store any more.
pub(super) fn resets(authority: &Authority, url: &str) -> impl Iterator<Item = (Reset, EventId)> {
    let oldest = Reset { began: 0, restored_before: u64::MAX };
    let all = authority.editions_in(Reset::wipe(u64::MAX).field(url)..=oldest.field(url));
    all.filter_map(move |(field, value, edit)| {
        let Field::Extension(_, subject) = field else { return None };
        let edit = match value {
            Value::Flag(true) => edit,
            _ => {
                let (noted, dropped) = (authority.first_edit(field)?, dropped_by(authority, url)?);
                (noted.id() != edit && !authority.in_past(edit, dropped)).then(|| noted.id())?
            }
        };
        Some((Reset::of(&subject), edit))
    })
}

/// The list since which a relay has not been listed.
fn dropped_by(authority: &Authority, url: &str) -> Option<EventId> {
    let all = Vec::from_iter(RelayList::history(authority));
    let last = all.iter().rposition(|(_, list)| list.listed.iter().any(|it| it == url))?;
    Some(all.get(last + 1)?.0.id())
}

fn number_at(subject: &Subject, start: usize) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|i| subject[start + i]))
}

/// The owner's word that posts from a span may be lost, and that readers need only be warned of it. All are Unix seconds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Acceptance {
    /// The first and the last second of the span.
    pub from: u64,
    pub until: u64,
    /// It says nothing of what was lost after this.
    pub given_at: u64,
}

impl Acceptance {
    fn field(from: u64, until: u64) -> Field {
        let mut subject = Subject::default();
        subject[..16].copy_from_slice([from, until].map(u64::to_be_bytes).as_flattened());
        Field::Extension(Extension::ACCEPTED, subject)
    }
}

/// Those that have not been undone, in the order of their spans.
pub fn acceptances(authority: &Authority) -> impl Iterator<Item = (Acceptance, EventId)> {
    let all = Acceptance::field(0, 0)..=Acceptance::field(u64::MAX, u64::MAX);
    authority.editions_in(all).filter_map(|edition| match edition {
        (Field::Extension(_, subject), &Value::Number(given_at @ 1..), edit) => {
            let (from, until) = (number_at(&subject, 0), number_at(&subject, 8));
            Some((Acceptance { from, until, given_at }, edit))
        }
        _ => None,
    })
}

impl StaffCommand {
    /// The owner's switch to the present format.
    pub fn switch_format() -> Self {
        Self::Edit(vec![(SWITCHED, Setting::Flag(true))])
    }

    /// The owner's [`Acceptance`], given at the Unix second `now`. It covers no later time.
    pub fn accept(from: u64, until: u64, now: u64) -> Self {
        Self::Edit(vec![(Acceptance::field(from, until.min(now)), Setting::Number(now))])
    }
}

impl View {
    pub fn is_switched(&self) -> bool {
        is_switched(self.authority())
    }

    /// The Unix second in which the owner switched.
    pub fn switched_at(&self) -> Option<u64> {
        switch(self.authority()).map(|edit| edit.at())
    }

    pub fn switched_by(&self) -> Option<MemberKey> {
        switch(self.authority()).map(|edit| edit.signer())
    }

    /// See [`reset_at`].
    pub fn reset_at(&self, url: &str) -> u64 {
        reset_at(self.authority(), url)
    }

    /// The command that does what [`reset`] gives.
    pub fn reset(&self, url: &str, store: Reset, now: u64) -> Result<StaffCommand, NoReset> {
        reset(self.authority(), self.me(), url, store, now)?;
        Ok(StaffCommand::Edit(vec![(store.by(now).field(url), Setting::Flag(true))]))
    }

    /// The relay that a reset is about, if the owner has ever listed it.
    pub fn relay_of_reset(&self, subject: &Subject) -> Option<String> {
        let field = Field::Extension(Extension::RESET, *subject);
        let mut urls = RelayList::history(self.authority()).flat_map(|(_, list)| list.listed);
        urls.find(|url| Reset::of(subject).field(url) == field)
    }

    pub fn acceptances(&self) -> impl Iterator<Item = Acceptance> {
        acceptances(self.authority()).map(|(acceptance, _)| acceptance)
    }
}
