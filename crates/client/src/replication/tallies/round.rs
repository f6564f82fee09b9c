//! One round of tallying: a comparison that opens all that it lists, and the tallies of what it found.

use std::ops::RangeInclusive;
use std::sync::Arc;

use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::tally::Tally;

use super::claims;
use super::outlook::{Outlook, Outlooks};
use super::progress::{Findings, Progress};
use crate::Connection;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Patience, RelayId, RelaySet};
use crate::replication::comparison::{Comparisons, Draft, Ticket};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// From where our last round ended to the present.
    KeepingUp,
    /// The same after an absence. It leaves out the older part of a long one.
    Returning,
    /// Earlier time, for relays that have not been read for it.
    Back,
}

#[derive(Debug)]
pub struct Plan {
    pub kind: Kind,
    pub seconds: RangeInclusive<u64>,
    /// More can still come for the seconds after this one, so the next round reads them again.
    pub settled: u64,
    pub sources: RelaySet,
    pub signs_silences: bool,
    /// The member waits for it, so it is not paced.
    pub is_asked: bool,
}

#[derive(Debug)]
pub struct Round {
    pub plan: Plan,
    scope: Scope,
    ticket: Ticket,
    outlook: Arc<Outlook>,
    /// On another a source may have another disk.
    connections: Vec<Connection>,
    rest: Patience,
    stragglers: Patience,
}

/// What a round leaves, once a majority of the relays has its tallies.
#[derive(Debug)]
pub struct Outcome {
    pub tallies: Vec<Tally>,
    pub progress: Progress,
    pub has_found_any: bool,
    pub cost: usize,
}

impl Round {
    pub fn begin(
        core: &mut Core,
        comparisons: &mut Comparisons,
        (scope, channels): (Scope, Vec<ChannelId>),
        outlook: Arc<Outlook>,
        plan: Plan,
    ) -> Self {
        let (most_bytes, is_paced) = match plan.kind {
            Kind::Returning if !plan.is_asked => (RETURNING_ROUND_BYTES, true),
            Kind::Back => (ROUND_BYTES, !plan.is_asked),
            Kind::KeepingUp | Kind::Returning => (ROUND_BYTES, false),
        };
        let draft = Draft::new(channels, outlook.survey.clone(), most_bytes);
        let ticket = comparisons.draft(core, scope, draft, &plan.seconds, plan.sources, is_paced);
        let connections = core.net.connections().collect();
        let (rest, stragglers) = Default::default();
        Self { plan, scope, ticket, outlook, connections, rest, stragglers }
    }

    pub fn cancel(self, core: &mut Core, comparisons: &mut Comparisons) {
        comparisons.cancel(core, self.ticket);
    }

    /// It does not wait long for the few relays that have been left to passes of their own.
    pub fn is_over(&mut self, core: &mut Core, comparisons: &Comparisons) -> bool {
        // All the sources of a round that goes back may be liars, and the present must not wait for them.
        let found =
            comparisons.drafted_by_stragglers(self.ticket).filter(|_| self.plan.kind == Kind::Back);
        !comparisons.is_running(self.ticket)
            || found.is_some_and(|found| {
                self.stragglers.is_stalled(&mut core.io, found, 1, TALLY_EVERY)
            })
            || !self.read(core, comparisons).is_empty()
                && self.rest.is_stalled(&mut core.io, 0, 1, MINORITY_PATIENCE)
    }

    /// The sources of which a majority of the listed relays has everything.
    fn read(&self, core: &Core, comparisons: &Comparisons) -> RelaySet {
        let copied = comparisons.so_far(self.ticket);
        let is_read = |&source: &RelayId| {
            core.net.connection(source).is_some_and(|it| self.connections.contains(&it))
                && copied.targets_with(source.into()).len() >= core.net.majority()
        };
        (self.plan.sources & claims::readable(core)).iter().filter(is_read).collect()
    }

    /// `None` if it may claim nothing.
    pub fn end(
        self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        (comparisons, outlooks): (&mut Comparisons, &mut Outlooks),
        mut progress: Progress,
    ) -> Option<Outcome> {
        let (relays, cost) = (self.read(core, comparisons), comparisons.so_far(self.ticket).cost());
        let (draft, since) = comparisons.take_draft(core, self.ticket)?;
        let (until, outlook) =
            (*self.plan.seconds.end(), outlooks.of(core, fold, keys, self.scope));
        let sight = &outlook.sight;
        if relays.is_empty()
            || !fold.is_settled()
            || sight.opened_before(until.saturating_add(1))
                != self.outlook.sight.opened_before(until.saturating_add(1))
        {
            return None;
        }
        let is_safe = |holders: RelaySet| {
            !(holders & relays).is_empty()
                || (holders & core.net.all()).len() >= core.net.majority()
        };
        let (seconds, ids) = (since..=until, draft.into_ids(is_safe));
        let has_found_any = ids.values().any(|ids| !ids.is_empty());
        let mut findings =
            Findings { read: sight.claims(core, fold, relays, &seconds), seconds, ids };
        let early = findings.take_after(self.plan.settled);
        let mut tallies = match self.plan.kind {
            Kind::Back if findings.read.is_empty() => return None,
            Kind::Back => progress.go_back(findings),
            _ if findings.seconds.is_empty() => Vec::new(),
            Kind::KeepingUp | Kind::Returning => {
                progress.rotations = sight.opened_before(self.plan.settled.saturating_add(1));
                progress.go_on(findings)
            }
        };
        if self.plan.signs_silences {
            tallies.extend(progress.sign_silences());
        }
        if until > self.plan.settled {
            progress.claimed_s = until.saturating_add(1);
        }
        tallies.extend(early);
        Some(Outcome { tallies, progress, has_found_any, cost })
    }
}
