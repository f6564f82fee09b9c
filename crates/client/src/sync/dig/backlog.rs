//! The spans that a start could not wait for, which are listed afterwards while messages go out.
//!
//! A start does without the relays that are late or down, and without a signer who has too much to list. It also believes the marks
//! of seniors, which the first stewards check here for everyone. They cite what they find.

use std::time::Duration;

use folkmoot_protocol::codec_struct;

use super::list::{LeftOut, List};
use super::spans::Span;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::RelaySet;
use crate::record::Key;
use crate::wake::{Change, Part};

#[derive(Debug, Clone, PartialEq, Eq)]
struct Owed {
    span: Span,
    /// The URLs of the relays that have yet to list it.
    relays: Vec<String>,
}

codec_struct!(Owed { span, relays });

/// What is kept on disk.
#[derive(Debug, Default)]
pub struct Stored {
    owed: Vec<Owed>,
    /// The Unix second up to which we, as a steward, have taken up what lies under the marks.
    audited_until: u64,
}

codec_struct!(Stored { owed, audited_until });

#[derive(Debug, Default)]
pub struct Backlog {
    pub stored: Stored,
    /// The list of the first span that is owed.
    pub(super) list: Option<List>,
    left_out: LeftOut,
    /// The relays that have not answered such a list, until when they are not asked, and how often in a row that has happened.
    resting: RelaySet,
    rest_until: Duration,
    rests: u32,
}

impl Backlog {
    pub fn owe(&mut self, core: &mut Core, span: Span, relays: RelaySet) {
        if relays.is_empty() || span.staff.is_empty() {
            return;
        }
        self.pause(core);
        let mut new = Owed { span, relays: core.net.urls_of(relays) };
        let owed = &mut self.stored.owed;
        // Each connection adds spans for a relay that stays down, so those become one.
        let is_alike = |old: &Owed| old.relays == new.relays && old.span.staff == new.span.staff;
        let oldest = (owed.len() >= OWED_SPANS).then_some(0);
        if let Some(place) = owed.iter().position(is_alike).or(oldest) {
            new = new.with(owed.remove(place));
        }
        owed.push(new);
        core.io.raise(Change::Progress(Part::Sync));
        self.store(core);
    }

    /// Takes up the removals and rotations that `all` has from before the Unix second `mark`, whoever has marked them as packed.
    pub fn audit(&mut self, core: &mut Core, all: impl FnOnce(u64) -> Span, mark: u64) {
        let from = self.stored.audited_until;
        if mark > from {
            self.stored.audited_until = mark;
            // An envelope is on offer for a while, so it may have been saved only after our last look.
            let span = all(from.saturating_sub(CONTROL_LIFETIME.as_secs()));
            self.owe(core, Span { until: Some(mark), ..span }, core.net.all());
        }
    }

    /// Whether a majority has listed each span, as a start would have waited for.
    pub fn has_majority(&self, core: &Core) -> bool {
        let has_listed = |owed: &Owed| core.net.all() - core.net.named(&owed.relays);
        self.stored.owed.iter().all(|owed| has_listed(owed).len() >= core.net.majority())
    }

    pub fn pause(&mut self, core: &mut Core) {
        self.list.take().into_iter().for_each(|mut list| list.pause(core));
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        while !self.stored.owed.is_empty() {
            self.list = self.list.take().or_else(|| self.next_list(core));
            let ended = self.list.take_if(|list| !list.drive(core, fold, keys, &mut self.left_out));
            let Some(list) = ended else { return self.note_progress(core) };
            self.settle(core, list.unanswered);
        }
    }

    /// Three years take longer than most runs last, so the next goes on from the page that all the relays have answered.
    fn note_progress(&mut self, core: &mut Core) {
        if let Some((list, first)) = self.list.as_ref().zip(self.stored.owed.first_mut())
            && list.span.until != first.span.until
            && (core.net.named(&first.relays) & list.unanswered).is_empty()
        {
            first.span.until = list.span.until;
            self.store(core);
        }
    }

    fn next_list(&mut self, core: &mut Core) -> Option<List> {
        if !self.resting.is_empty() && core.io.due(self.rest_until) {
            self.resting = RelaySet::default();
        }
        let ready = core.net.read() - self.resting;
        (!ready.is_empty()).then_some(())?;
        let askable = |owed: &Owed| core.net.named(&owed.relays) & ready;
        let place = self.stored.owed.iter().position(|owed| !askable(owed).is_empty())?;
        self.stored.owed.swap(0, place);
        let first = self.stored.owed.first()?;
        Some(List::at_leisure(first.span.clone(), askable(first)))
    }

    /// The list of the first span has ended. A relay that has left the owner's list has been copied to those that are on it.
    fn settle(&mut self, core: &mut Core, unanswered: RelaySet) {
        let Some(first) = self.stored.owed.first_mut() else { return };
        let left = core.net.named(&first.relays) & core.net.all() & unanswered;
        first.relays = core.net.urls_of(left);
        self.stored.owed.retain(|owed| !owed.relays.is_empty());
        self.left_out.clear();
        let silent = left & core.net.read();
        if !silent.is_empty() {
            self.resting = self.resting | silent;
            self.rest_until = core.io.now + core.io.backoff(OWED_SPAN_AGAIN, self.rests);
        }
        self.rests = if silent.is_empty() { 0 } else { self.rests + 1 };
        core.io.raise(Change::Progress(Part::Sync));
        self.store(core);
    }

    fn store(&self, core: &mut Core) {
        core.io.put(Key::OwedSpans, &self.stored);
    }
}

impl Owed {
    /// One that covers both.
    fn with(self, other: Self) -> Self {
        let span = Span {
            staff: union(self.span.staff, other.span.staff),
            since: self.span.since.min(other.span.since),
            until: self.span.until.zip(other.span.until).map(|(ours, theirs)| ours.max(theirs)),
        };
        Self { span, relays: union(self.relays, other.relays) }
    }
}

/// It keeps the order of `first`.
fn union<T: PartialEq>(mut first: Vec<T>, mut second: Vec<T>) -> Vec<T> {
    second.retain(|each| !first.contains(each));
    first.append(&mut second);
    first
}
