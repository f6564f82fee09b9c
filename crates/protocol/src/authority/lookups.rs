//! Finding a few placed events without going through them all. A large community has tens of thousands, and every start asks.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;

use super::Authority;
use super::changes::Checksum;
use super::epochs::rotated_scope;
use super::event_set::{EventSet, Slot};
use super::graph::Graph;
use crate::control::ControlEvent;
use crate::ids::{MemberKey, Scope};
use crate::paged::stored;

/// Events whose dates are summed up together.
const RUN: usize = 128;

#[derive(Debug, Clone, Default)]
pub(super) struct Lookups {
    grants: EventSet,
    /// The events that are not authorised.
    pub void: EventSet,
    /// Of all placed events.
    pub order: Checksum,
    /// The rotations of each scope, with a checksum that does not depend on their slots.
    pub rotations: OrdMap<Scope, (EventSet, Checksum)>,
    /// The admissions to each scope. A grant admits to the community.
    admissions: OrdMap<Scope, EventSet>,
    /// The latest date that any event claims, and what that was at the end of each whole run.
    latest: u64,
    latest_by_run: Arc<Vec<u64>>,
}

stored!(Lookups { grants, void, order, rotations, admissions, latest, latest_by_run });

impl Lookups {
    pub fn place(&mut self, graph: &Graph, slot: Slot) {
        let event = &graph[slot].event;
        if slot > 0 && event.appointee().is_some() {
            self.grants.insert(slot);
        }
        if let Some((scope, _)) = event.action().admitted() {
            self.admissions.entry(scope).or_default().insert(slot);
        }
        self.order = self.order.with(event.id(), slot);
        if let Some(scope) = rotated_scope(event) {
            let (slots, sum) = self.rotations.entry(scope).or_default();
            slots.insert(slot);
            *sum = sum.with(event.id(), 0);
        }
        self.latest = self.latest.max(event.at());
        if graph.nodes.len().is_multiple_of(RUN) {
            Arc::make_mut(&mut self.latest_by_run).push(self.latest);
        }
    }
}

impl Authority {
    fn events_in<'a>(
        &'a self,
        set: &EventSet,
    ) -> impl Iterator<Item = &'a Arc<ControlEvent>> + use<'a> {
        set.iter().map(|slot| &self.graph[slot].event)
    }

    /// The authorised admissions to a scope that its current epoch is not after. None if it has no epoch.
    pub fn admissions_since_epoch(&self, scope: Scope) -> impl Iterator<Item = &Arc<ControlEvent>> {
        let epoch = self.epoch(scope).and_then(|epoch| self.graph.node(epoch));
        let since = epoch
            .zip(self.lookups.admissions.get(&scope))
            .map(|(epoch, all)| all.minus(&epoch.past));
        let authorised =
            since.unwrap_or_default().iter().filter(|&slot| self.view().is_authorised(slot));
        authorised.map(|slot| &self.graph[slot].event)
    }

    /// The placed grants and successions, void ones too, the last placed first.
    pub fn all_grants(&self) -> impl Iterator<Item = &Arc<ControlEvent>> {
        self.events_in(&self.lookups.grants)
    }

    /// The same, and then the genesis.
    pub fn all_appointments(&self) -> impl Iterator<Item = &Arc<ControlEvent>> {
        self.all_grants().chain(self.genesis())
    }

    /// Those of them that are not [in force](Self::is_in_force).
    pub fn past_appointments(&self) -> impl Iterator<Item = &Arc<ControlEvent>> {
        let all = self.lookups.grants.iter().chain(self.genesis().map(|_| 0));
        all.filter(|&grant| !self.terms.is_sitting(grant)).map(|grant| &self.graph[grant].event)
    }

    /// The placed events of some signers, the last placed first. It leaves out those that no term of theirs could ever authorise.
    pub fn events_by<'a>(
        &'a self,
        signers: &[MemberKey],
    ) -> impl Iterator<Item = &'a Arc<ControlEvent>> + use<'a> {
        let terms = signers.iter().flat_map(|&signer| self.graph.grants(signer));
        // A caller may want only the first few, so the acts are merged one at a time.
        let mut acts = Vec::from_iter(terms.map(|&grant| self.graph.acts(grant).iter()));
        let firsts =
            acts.iter_mut().enumerate().filter_map(|(term, acts)| Some((acts.next()?, term)));
        let mut next = BTreeMap::from_iter(firsts);
        let slots = std::iter::from_fn(move || {
            let (slot, term) = next.pop_last()?;
            next.extend(acts[term].next().map(|slot| (slot, term)));
            Some(slot)
        });
        // A succession acts under itself, but is not its heir's.
        slots
            .filter(|&slot| slot == 0 || !self.graph.reigns.contains(slot))
            .map(|slot| &self.graph[slot].event)
    }

    /// The placed events that are not authorised, the last placed first.
    pub fn void_events(&self) -> impl Iterator<Item = &Arc<ControlEvent>> {
        self.events_in(&self.lookups.void)
    }

    /// Those of them that are among the [`Self::events_by`] of `signer`.
    pub fn void_events_by(&self, signer: MemberKey) -> impl Iterator<Item = &Arc<ControlEvent>> {
        let terms = self.graph.grants(signer).iter();
        let acts = terms.fold(EventSet::default(), |all, &grant| all.or(&self.graph.acts(grant)));
        self.events_in(&acts.and(&self.lookups.void).minus(&self.graph.reigns))
    }

    /// The placed events that claim this Unix second or a later one, in the order of placing.
    pub fn events_since(&self, second: u64) -> impl Iterator<Item = &Arc<ControlEvent>> {
        let older = RUN * self.lookups.latest_by_run.partition_point(|&latest| latest < second);
        let rest = (older..self.graph.nodes.len()).map(|slot| &self.graph[slot as Slot].event);
        rest.filter(move |event| event.at() >= second)
    }
}
