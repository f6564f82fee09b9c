//! Finding a few placed events without going through them all. A large community has tens of thousands, and every start asks.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::OrdMap;

use super::Authority;
use super::changes::Checksum;
use super::epochs::rotated_scope;
use super::event_set::{EventSet, Slot};
use super::graph::Graph;
use crate::control::ControlEvent;
use crate::ids::{EventId, MemberKey, Scope};
use crate::paged::stored;

/// Events whose dates are summed up together.
const RUN: usize = 128;

#[derive(Debug, Clone, Copy)]
struct Dates {
    earliest: u64,
    latest: u64,
}

stored!(Dates { earliest, latest });

impl Dates {
    fn meet(self, seconds: &RangeInclusive<u64>) -> bool {
        self.earliest <= *seconds.end() && *seconds.start() <= self.latest
    }
}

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
    /// The earliest and the latest date that the events of each whole run claim, and those that follow.
    dates_by_run: Arc<Vec<Dates>>,
    last_dates: Option<Dates>,
}

stored!(Lookups { grants, void, order, rotations, admissions, dates_by_run, last_dates });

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
        let at = event.at();
        let dates = self.last_dates.get_or_insert(Dates { earliest: at, latest: at });
        *dates = Dates { earliest: dates.earliest.min(at), latest: dates.latest.max(at) };
        if graph.nodes.len().is_multiple_of(RUN) {
            Arc::make_mut(&mut self.dates_by_run).extend(self.last_dates.take());
        }
    }

    /// Whether some event of a run may claim one of these Unix seconds.
    fn may_have(&self, run: usize, seconds: &RangeInclusive<u64>) -> bool {
        let dates = self.dates_by_run.get(run).copied().or(self.last_dates);
        dates.is_some_and(|dates| dates.meet(seconds))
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

    /// The placed admissions to the community, void ones too, that are neither `mark` nor in its past. They are in the order of
    /// placing, and the first `skipped` are not read.
    pub fn admissions_beyond(
        &self,
        mark: Option<EventId>,
        skipped: usize,
    ) -> impl DoubleEndedIterator<Item = &Arc<ControlEvent>> + ExactSizeIterator {
        let mut all = self.lookups.admissions.get(&Scope::Community).cloned().unwrap_or_default();
        if let Some(mark) = mark.and_then(|mark| self.graph.slot(mark)) {
            all = all.minus(&self.graph[mark].past);
            all.set(mark, false);
        }
        let mut slots = Vec::from_iter(all.iter());
        slots.truncate(slots.len().saturating_sub(skipped));
        slots.into_iter().rev().map(|slot| &self.graph[slot].event)
    }

    /// The genesis, the successions and the grants that appoint `key` and can ever count, the first placed first.
    pub fn appointments_of(&self, key: MemberKey) -> impl Iterator<Item = &Arc<ControlEvent>> {
        self.graph.grants(key).iter().map(|&grant| &self.graph[grant].event)
    }

    /// The successions that the recovery key has signed, the last placed first.
    pub fn successions(&self) -> impl Iterator<Item = &Arc<ControlEvent>> {
        self.graph.reigns.iter().filter(|&slot| slot > 0).map(|slot| &self.graph[slot].event)
    }

    /// The appointments that are not [in force](Self::is_in_force), the last placed first. It may leave out those that had ended in the past of `seen_by`.
    pub fn past_appointments(
        &self,
        seen_by: Option<EventId>,
    ) -> impl Iterator<Item = &Arc<ControlEvent>> {
        let mut grants = self.lookups.grants.clone();
        if let Some(node) = seen_by.and_then(|id| self.graph.node(id)) {
            grants = grants.and(&self.graph.terms_named_outside(&node.past).or(&self.lookups.void));
        }
        let all = grants.iter().chain(self.genesis().map(|_| 0));
        all.filter(|&grant| !self.terms.is_sitting(grant)).map(|grant| &self.graph[grant].event)
    }

    /// The placed events of some signers, the last placed first. It leaves out those that no term of theirs could ever authorise.
    pub fn events_by<'a>(
        &'a self,
        signers: &[MemberKey],
    ) -> impl Iterator<Item = &'a Arc<ControlEvent>> + use<'a> {
        self.events_by_within(signers, 0..=u64::MAX)
    }

    /// Those of them that claim one of these Unix seconds. Few others are read.
    pub fn events_by_within<'a>(
        &'a self,
        signers: &[MemberKey],
        seconds: RangeInclusive<u64>,
    ) -> impl Iterator<Item = &'a Arc<ControlEvent>> + use<'a> {
        let first = RUN * self.runs_since(*seconds.start()).next().unwrap_or(usize::MAX / RUN);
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
        let slots = slots.take_while(move |&slot| slot as usize >= first);
        slots.filter(|&slot| slot == 0 || !self.graph.reigns.contains(slot)).filter_map(
            move |slot| {
                self.lookups.may_have(slot as usize / RUN, &seconds).then_some(())?;
                Some(&self.graph[slot].event).filter(|event| seconds.contains(&event.at()))
            },
        )
    }

    /// The ids of the placed events that begin so, in order.
    pub fn events_starting_with(&self, start: &[u8]) -> impl Iterator<Item = EventId> {
        self.graph.slots.starting_with(start).map(|(id, _)| EventId(*id))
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
        let placed = self.graph.nodes.len();
        let slots =
            self.runs_since(second).flat_map(move |run| RUN * run..placed.min(RUN * (run + 1)));
        slots.map(|slot| &self.graph[slot as Slot].event).filter(move |event| event.at() >= second)
    }

    /// The signers of the events that were placed around this Unix second, which are a few hundred at most.
    pub fn signers_around(&self, second: u64) -> impl Iterator<Item = MemberKey> {
        let run = self.runs_since(second).next().unwrap_or(self.lookups.dates_by_run.len());
        let slots = RUN * run.saturating_sub(1)..self.graph.nodes.len().min(RUN * (run + 1));
        slots.map(|slot| self.graph[slot as Slot].event.signer())
    }

    fn runs_since(&self, second: u64) -> impl Iterator<Item = usize> {
        let runs = 0..=self.lookups.dates_by_run.len();
        runs.filter(move |&run| self.lookups.may_have(run, &(second..=u64::MAX)))
    }

    /// The placed events that are not in the past of `mark`, the last placed first.
    pub fn events_outside(&self, mark: EventId) -> impl Iterator<Item = &Arc<ControlEvent>> {
        let past = self.graph.node(mark).map(|node| node.past.clone()).unwrap_or_default();
        self.events_in(&self.heads.reached.or(&self.lookups.void).minus(&past))
    }

    /// A counting rotation of the community whose whole past claims to be from before this Unix second. It is one of the last that do.
    pub fn rotation_before(&self, second: u64) -> Option<EventId> {
        let first = self.runs_since(second).next().unwrap_or(self.lookups.dates_by_run.len()) * RUN;
        let counting = self.graph.rotations.minus(&self.terms.void_rotations);
        counting.iter().find(|&slot| (slot as usize) < first).map(|slot| self.graph.id(slot))
    }
}
