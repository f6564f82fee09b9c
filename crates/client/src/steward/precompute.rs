//! Precomputing cohorts for those who have come and gone while there is no hurry, so that a ban need not wait for them.

use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::keys::{Forest, Piece, PrecomputedCohorts, Prefix, Roster, ScopeRoster};
use folkmoot_protocol::limits::SMALL_ROSTER;
use folkmoot_protocol::wire::NostrId;

use super::Tools;
use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
pub struct Precomputer {
    unsaved: Option<Unsaved>,
    /// Neither the roster nor the forest has changed since the arrears were found to be few.
    counted: bool,
    rest_until: Duration,
    /// When the first deal of this epoch was made.
    since: Option<Duration>,
}

#[derive(Debug)]
struct Unsaved {
    began: Duration,
    /// Those that wait for the last few to be saved, so that nothing else of ours queues behind them.
    unsent: Vec<(Prefix, Piece)>,
    sent: Vec<NostrId>,
    forest: Forest,
}

impl Unsaved {
    /// Says whether all are saved.
    fn drive(&mut self, core: &mut Core, tools: &mut Tools<'_>, scope: Scope) -> bool {
        if self.sent.iter().any(|piece| core.net.acks(piece) < core.net.quorum()) {
            return false;
        }
        let mut bytes = 0;
        while bytes < PRECOMPUTE_BYTES
            && let Some(next) = self.unsent.pop()
        {
            bytes += next.1.bytes().len();
            self.sent.push(publish(core, tools, scope, Priority::History, next));
        }
        bytes == 0
    }
}

impl Precomputer {
    /// When a rotation should take up what has been dealt. Until then a restart loses it, and latecomers lack it.
    pub fn due(&self) -> Option<Duration> {
        self.since.map(|since| since + PRECOMPUTED_WAIT)
    }

    pub fn new_epoch(&mut self, core: &mut Core) {
        self.abandon(core);
        self.since = None;
    }

    /// Deals more only if that is `wanted`. What is saved becomes part of `forest`.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        tools: &mut Tools<'_>,
        scope: Scope,
        forest: &mut Forest,
        wanted: bool,
    ) {
        self.counted &= wanted && !fold.news.in_fold();
        if let Some(unsaved) = &mut self.unsaved {
            let (now, began) = (core.io.now, unsaved.began);
            if unsaved.drive(core, tools, scope) {
                *forest = unsaved.forest.clone();
                // A relay that is away for longer misses the rotation too, and is refilled for that.
                let expires = now + PRECOMPUTED_WAIT + CONTROL_LIFETIME;
                self.end()
                    .into_iter()
                    .for_each(|piece| core.net.release_at_leisure(piece, expires));
                self.rest_until = now + (now - began).max(PRECOMPUTE_REST);
            } else if !core.net.may_reach(&unsaved.sent, core.net.quorum()) {
                // A rotation that built on it would never be signed.
                self.abandon(core);
                self.rest_until = now + CONTROL_LIFETIME;
            } else {
                return;
            }
        }
        if !wanted || self.counted || !core.io.due(self.rest_until) {
            return;
        }
        let authority = fold.authority.clone();
        let roster = ScopeRoster(&authority, scope);
        // A small community's every cohort is quick to make.
        self.counted = roster.count() <= SMALL_ROSTER || forest.arrears(&roster) < ARREARS;
        if self.counted {
            return;
        }
        let began = core.io.now;
        match forest.precompute_cohorts(&roster, &core.me, ARREARS, &mut core.io.rng) {
            Some(PrecomputedCohorts { pieces, forest }) => {
                self.unsaved = Some(Unsaved { began, unsent: pieces, sent: Vec::new(), forest })
            }
            None => self.rest_until = began + PRECOMPUTED_WAIT,
        }
        self.since.get_or_insert(began);
        core.io.raise(Change::Progress(Part::Steward));
    }

    /// What to rotate from. The rotation must then be given to [`Self::publish_with`].
    pub fn forest_or<'a>(&'a self, saved: &'a Forest) -> &'a Forest {
        self.unsaved.as_ref().map_or(saved, |unsaved| &unsaved.forest)
    }

    /// Publishes a rotation's pieces and any of ours that are left. Gives all that must be saved before it is signed.
    pub fn publish_with(
        &mut self,
        core: &mut Core,
        tools: &mut Tools<'_>,
        scope: Scope,
        mut pieces: Vec<(Prefix, Piece)>,
    ) -> Vec<NostrId> {
        self.unsaved.iter_mut().for_each(|unsaved| pieces.append(&mut unsaved.unsent));
        let mut all = self.end();
        all.iter().for_each(|piece| core.net.hurry(piece, Priority::Rotation));
        for piece in pieces {
            all.push(publish(core, tools, scope, Priority::Rotation, piece));
        }
        all
    }

    pub fn abandon(&mut self, core: &mut Core) {
        self.end().iter().for_each(|piece| core.net.withdraw(piece));
    }

    fn end(&mut self) -> Vec<NostrId> {
        self.counted = false;
        self.unsaved.take().map(|unsaved| unsaved.sent).unwrap_or_default()
    }
}

fn publish(
    core: &mut Core,
    tools: &mut Tools<'_>,
    scope: Scope,
    priority: Priority,
    (route, piece): (Prefix, Piece),
) -> NostrId {
    let (publisher, rng) = core.as_staff();
    let envelope = publisher.piece(&piece, Some((scope, route)), rng);
    tools.pieces.insert(core, core.key(), piece);
    core.net.publish(priority, envelope)
}
