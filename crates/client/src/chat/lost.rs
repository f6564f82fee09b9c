//! Reporting messages that were dropped for lack of room while they could not be shown.
//!
//! Nearly all of them are a flooder's junk, so a drop alone is not reported. It is once something arrives that could have
//! made one of them showable.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::authority::{Authority, Verdict};
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::message::Content;

use crate::Event;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{CLOCK_TOLERANCE_MS, EARLIER_REMOVALS};
use crate::log::fold::Fold;

/// Each number is a Unix second by which all the dropped messages of its kind had arrived.
#[derive(Debug, Default)]
pub struct Lost {
    awaiting_key: Option<u64>,
    awaiting_admission: Option<u64>,
    /// By the removal that silenced the author. The log bounds how many there are.
    awaiting_pardon: BTreeMap<(EventId, Scope, MemberKey), u64>,
    /// Removals that an earlier run knew of. It kept what they silenced only in memory.
    earlier_removals: Vec<EventId>,
    /// The fold that those are to be read from, once a verdict may have changed. That takes hundreds of pages.
    at_start: Option<Arc<Authority>>,
}

impl Lost {
    pub fn note_start(&mut self, fold: &Fold) {
        self.at_start = Some(Arc::clone(&fold.authority));
    }

    pub fn awaiting_key(&mut self, core: &Core) {
        self.awaiting_key = Some(core.io.unix_s());
    }

    pub fn awaiting_admission(&mut self, core: &Core, received: Duration) {
        let waited = (core.io.now - received).as_secs();
        self.awaiting_admission = Some(core.io.unix_s().saturating_sub(waited));
    }

    pub fn awaiting_pardon(&mut self, core: &Core, content: &Content, removal: EventId) {
        let silenced = (removal, content.channel.scope(), content.author);
        self.awaiting_pardon.insert(silenced, core.io.unix_s());
    }

    pub fn report(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let mut until = self.awaiting_key.take_if(|_| keys.have_grown);
        // Someone who was admitted after those messages arrived did not write them.
        let admitted_before = |dropped: &u64| {
            fold.news.placed.iter().any(|event| {
                matches!(
                    event.action(),
                    Action::Admit { .. } | Action::Grant { .. } | Action::Succeed { .. }
                ) && event.at() <= dropped.saturating_add(CLOCK_TOLERANCE_MS / 1000)
                    && fold.authority.event_rank(event.id()).is_some()
            })
        };
        until = until.max(self.awaiting_admission.filter(admitted_before));
        if fold.news.revised {
            let pardoned = self.awaiting_pardon.extract_if(.., |&(removal, scope, author), _| {
                fold.authority.removals(scope, author).iter().all(|each| each.event.id() != removal)
            });
            until = until.max(pardoned.map(|(_, dropped)| dropped).max());
            if let Some(then) = self.at_start.take_if(|then| then.held() != fold.authority.held()) {
                self.earlier_removals = newest_removals(&then);
            }
            if self.earlier_removals.extract_if(.., |&mut id| !counts(&fold.authority, id)).count()
                > 0
            {
                until = Some(core.io.unix_s());
            }
        }
        if let Some(until) = until {
            core.io.emit(Event::skipped(None, 0, until));
        }
    }
}

fn newest_removals(authority: &Authority) -> Vec<EventId> {
    let removals = authority.events().rev().filter(|event| {
        matches!(
            event.action(),
            Action::Ban { .. } | Action::Succeed { .. } | Action::Kick { left: false, .. }
        )
    });
    let real = removals.map(|event| event.id()).filter(|&id| !authority.is_vouched_for(id));
    let counting = real.filter(|&id| counts(authority, id));
    counting.take(EARLIER_REMOVALS).collect()
}

fn counts(authority: &Authority, event: EventId) -> bool {
    authority.verdict(event).is_some_and(Verdict::counts)
}
