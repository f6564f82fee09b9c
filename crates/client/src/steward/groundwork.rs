//! Dealing cohorts for those who have come and gone while there is no hurry, so that a ban need not wait for them.

use std::time::Duration;

use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::keys::{Forest, Groundwork, Piece, Prefix, Roster, ScopeRoster};
use folkmoot_protocol::limits::SMALL_ROSTER;
use folkmoot_protocol::wire::NostrId;

use super::Tools;
use crate::core::Core;
use crate::limits::*;
use crate::net::Lane;

#[derive(Debug, Default)]
pub struct Layer {
    unsaved: Option<Unsaved>,
    /// Neither the roster nor the forest has changed since the arrears were found to be few.
    counted: bool,
    rest_until: Duration,
}

#[derive(Debug)]
struct Unsaved {
    began: Duration,
    pieces: Vec<NostrId>,
    forest: Forest,
}

impl Layer {
    /// Deals more only if that is `wanted`. What is saved becomes part of `forest`.
    pub fn drive(
        &mut self,
        core: &mut Core,
        tools: &mut Tools<'_>,
        scope: Scope,
        forest: &mut Forest,
        wanted: bool,
    ) {
        self.counted &= wanted && !core.news.in_fold();
        if let Some(unsaved) = &self.unsaved {
            let rest = (core.io.now - unsaved.began).max(GROUNDWORK_REST);
            if unsaved.pieces.iter().all(|piece| core.net.acks(piece) >= core.quorum) {
                *forest = unsaved.forest.clone();
                let expires = core.io.now + CONTROL_LIFETIME;
                self.hand_over().into_iter().for_each(|piece| core.net.release(piece, expires));
            } else if core.io.due(unsaved.began + CONTROL_LIFETIME) {
                self.abandon(core);
            } else {
                return;
            }
            self.rest_until = core.io.now + rest;
        }
        if !wanted || self.counted || !core.io.due(self.rest_until) {
            return;
        }
        let authority = core.authority.clone();
        let roster = ScopeRoster(&authority, scope);
        // A small community's every cohort is quick to make.
        self.counted = roster.count() <= SMALL_ROSTER || forest.arrears(&roster) < ARREARS;
        if !self.counted {
            let Groundwork { pieces, forest } =
                forest.deal_ahead(&roster, &core.me, ARREARS, &mut core.io.rng);
            let pieces = publish(core, tools, scope, pieces);
            self.unsaved = Some(Unsaved { began: core.io.now, pieces, forest });
            core.net.stirred = true;
        }
    }

    /// What to rotate from. The rotation must then see to the pieces of [`Self::hand_over`] as it does to its own.
    pub fn forest_or<'a>(&'a self, saved: &'a Forest) -> &'a Forest {
        self.unsaved.as_ref().map_or(saved, |unsaved| &unsaved.forest)
    }

    pub fn hand_over(&mut self) -> Vec<NostrId> {
        self.counted = false;
        self.unsaved.take().map(|unsaved| unsaved.pieces).unwrap_or_default()
    }

    pub fn abandon(&mut self, core: &mut Core) {
        self.hand_over().iter().for_each(|piece| core.net.withdraw(piece));
    }
}

pub fn publish(
    core: &mut Core,
    tools: &mut Tools<'_>,
    scope: Scope,
    pieces: Vec<(Prefix, Piece)>,
) -> Vec<NostrId> {
    let publish = |(route, piece)| {
        let (publisher, rng) = core.as_staff();
        let envelope = publisher.piece(&piece, Some((scope, route)), rng);
        tools.pieces.insert(core, core.key(), piece);
        core.net.publish(Lane::Control, envelope, &core.io)
    };
    pieces.into_iter().map(publish).collect()
}
