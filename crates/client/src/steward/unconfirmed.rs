//! Finding a restriction whose signer went away before she could [confirm](confirmation) it.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::EventId;

use crate::core::Core;
use crate::limits::{ASK_AGAIN, MERGE_AFTER, PACK_AT_EVENTS, TURN};
use crate::log::fold::Fold;
use crate::replication::holding::Look;
use crate::signing::confirmation;

#[derive(Debug)]
enum Stage {
    Waiting { since: Duration },
    Looking(Look),
    Saved,
}

#[derive(Debug, Default)]
pub struct Unconfirmed {
    /// The newest restriction that no merge follows.
    newest: Option<(EventId, Stage)>,
    looks_in_vain: u32,
}

impl Unconfirmed {
    pub fn abandon(&mut self, core: &mut Core) {
        if let Some((_, Stage::Looking(look))) = std::mem::take(self).newest {
            look.cancel(core);
        }
    }

    pub fn take_in_news(&mut self, core: &mut Core, fold: &Fold) {
        if !fold.news.in_fold() {
            return;
        }
        let authority = &fold.authority;
        let lacks_merge = |id| {
            authority.verdict(id).is_some_and(|verdict| verdict.counts())
                && authority.merges_after(id).next().is_none()
        };
        let is_one =
            |event: &&Arc<ControlEvent>| confirmation::is_needed(event) && lacks_merge(event.id());
        // Anything older has a pack's merge after it.
        let found = match fold.news.revised {
            true => authority.events().rev().take(PACK_AT_EVENTS).find(is_one),
            false => fold.news.placed.iter().rfind(is_one),
        };
        match (found.map(|event| event.id()), &mut self.newest) {
            (Some(newer), Some((id, _))) => *id = newer,
            (Some(id), None) => self.newest = Some((id, Stage::Waiting { since: core.io.now })),
            (None, Some((id, _))) if lacks_merge(*id) => {}
            (None, _) => self.abandon(core),
        }
    }

    /// Whether it is our turn to confirm one, and a majority of the relays has shown it.
    pub fn is_due(&mut self, core: &mut Core, fold: &Fold, turn: u32) -> bool {
        let Some((id, stage)) = &mut self.newest else { return false };
        match stage {
            Stage::Waiting { since } if core.io.due(*since + MERGE_AFTER + TURN * turn) => {
                *stage = Stage::Looking(Look::start(core, fold, *id, core.net.open()));
            }
            Stage::Looking(look) => match look.finished(core, fold) {
                Some(found) if found.holders.len() >= core.net.majority() => *stage = Stage::Saved,
                Some(_) => {
                    let since = core.io.now + core.io.backoff(ASK_AGAIN, self.looks_in_vain);
                    (*stage, self.looks_in_vain) =
                        (Stage::Waiting { since }, self.looks_in_vain + 1);
                    core.io.wake_at(since);
                }
                None => {}
            },
            Stage::Waiting { .. } | Stage::Saved => {}
        }
        matches!(stage, Stage::Saved)
    }
}
