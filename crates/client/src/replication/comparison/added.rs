//! Messages that were saved before relays were added to a short list, when fewer relays were enough.
//!
//! Those few can hide such a message until its scope has been copied from them, which the added relays' marks show.
//! So can any few that saved it together with relays which have since lost their disks.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use folkmoot_protocol::ids::{ChannelId, EventId, Scope};

use super::Subject;
use super::marks::{Covered, Marks};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{COPY_CHECK_WAIT, MARK_CLOCKS_S};
use crate::log::earlier_lists::EarlierList;
use crate::log::fold::Fold;
use crate::log::relay_list::has_history;
use crate::log::rules;
use crate::net::saved_acks_among;
use crate::net::{Incoming, RelayId, RelaySet, SearchId};

/// What the relays' marks have said of one scope.
#[derive(Debug, Default)]
struct Shown {
    /// The places that have been asked, by their epoch.
    places: BTreeMap<EventId, Marks>,
    covered: BTreeMap<RelayId, Covered>,
}

/// What the marks that pages have asked for say, for one list of relays.
#[derive(Debug, Default)]
pub struct CopyMarks(BTreeMap<Scope, Shown>);

impl CopyMarks {
    pub fn receive(
        &mut self,
        core: &Core,
        fold: &Fold,
        Incoming { receipt, event, .. }: &Incoming,
    ) {
        let is_there = |marks: &&Marks| {
            marks.address(core, receipt.relay).is_some_and(|ours| event.addresses == [ours])
        };
        for Shown { places, covered } in self.0.values_mut() {
            if let Some(marks) = places.values().find(is_there)
                && marks.is_believed(fold, event)
            {
                extend(
                    covered.entry(receipt.relay).or_default(),
                    &marks.read(core, fold, event).covered,
                );
            }
        }
    }
}

pub(super) fn extend(covered: &mut Covered, more: &Covered) {
    for (&source, &until) in more {
        let known = covered.entry(source).or_default();
        *known = until.max(*known);
    }
}

/// The short lists under which something may have been said in `scope`.
fn lists_of(fold: &Fold, scope: Scope) -> impl Iterator<Item = &EarlierList> {
    let short = fold.earlier_lists.iter().filter(|list| list.is_short);
    short.filter(move |list| has_history(fold, list.replaced_by, scope))
}

impl EarlierList {
    /// Those of its relays that are still listed, and of which a relay has been given all that they saved under it.
    fn copied(&self, core: &Core, covered: &Covered) -> RelaySet {
        let sources = covered.iter().filter(|&(_, &until)| until >= self.closed_s);
        let sources: RelaySet = sources.map(|(&source, _)| source).collect();
        sources & core.net.named(&self.relays) & core.net.all()
    }
}

/// Whether a mark that is read as `covered` would show a copy of a short list's relay that the `marked` ones do not.
pub(super) fn is_news(
    core: &Core,
    fold: &Fold,
    subject: Subject,
    covered: &Covered,
    marked: &Covered,
) -> bool {
    let Subject::Chat(scope) = subject else { return false };
    lists_of(fold, scope)
        .any(|list| !(list.copied(core, covered) - list.copied(core, marked)).is_empty())
}

/// The listed relays from which `relay` has been refilled since it lost its data, by marks that are read as `covered`.
pub(super) fn refilled_from(core: &Core, relay: RelayId, covered: &Covered) -> RelaySet {
    let Some(lost_s) = core.net.lost_before(relay) else { return RelaySet::default() };
    let sources = covered.iter().filter(|&(_, &until)| until + MARK_CLOCKS_S >= lost_s);
    sources.map(|(&source, _)| source).collect::<RelaySet>() & core.net.all()
}

/// Whether marks that are read as `covered` show that `relay` has been compared with another since its last outage.
pub(super) fn is_caught_up(core: &Core, relay: RelayId, covered: &Covered) -> bool {
    core.net.outages(relay).first().is_some_and(|&(_, back_s)| {
        covered.iter().any(|(&source, &until)| source != relay && until + MARK_CLOCKS_S >= back_s)
    })
}

/// Whether these listed relays were enough to save a message of `scope` that no other is known to have been given.
fn may_hide(core: &Core, fold: &Fold, known: &CopyMarks, scope: Scope, silent: RelaySet) -> bool {
    let shown = known.0.get(&scope);
    lists_of(fold, scope).any(|list| {
        // The next list may have arrived long after its date, and until then the first relays were marked as usual.
        let first = core.net.named(&list.relays);
        let added = core.net.all() - silent - first;
        let marks = added.iter().filter_map(|relay| shown?.covered.get(&relay));
        let copied = Vec::from_iter(marks.map(|covered| list.copied(core, covered)));
        // A liar can show its mark and hide its copies, so a copy counts on as many relays as save a message.
        let needed = added.len().clamp(1, core.saved_acks());
        let is_uncopied =
            |&source: &RelayId| copied.iter().filter(|it| it.contains(source)).count() < needed;
        (silent & first).iter().filter(is_uncopied).count() >= saved_acks_among(list.relays.len())
    })
}

/// The same for the `silent` relays together with those `renewed` ones that have not been refilled from them.
fn may_hide_beside(
    core: &Core,
    known: &CopyMarks,
    scope: Scope,
    silent: RelaySet,
    renewed: RelaySet,
) -> bool {
    let is_refilled = |&relay: &RelayId| {
        let covered = known.0.get(&scope).and_then(|shown| shown.covered.get(&relay));
        covered.is_some_and(|covered| (silent - refilled_from(core, relay, covered)).is_empty())
    };
    let lacking = renewed - renewed.iter().filter(is_refilled).collect();
    !silent.is_empty() && !lacking.is_empty() && (silent | lacking).len() >= core.saved_acks()
}

/// The epochs under which a copy may have been marked, the likeliest first. A private channel's marks move at each rotation.
fn marked_epochs(fold: &Fold, scope: Scope) -> VecDeque<EventId> {
    let (authority, current) = (&fold.authority, fold.authority.epoch(scope));
    let counting = authority.rotations(scope).filter(|rotation| rotation.verdict.counts());
    let all = counting.map(|rotation| rotation.event.id()).filter(|_| scope != Scope::Community);
    let all = Vec::from_iter(all);
    let is_older = |&epoch: &EventId| {
        lists_of(fold, scope).all(|list| authority.in_past(epoch, list.replaced_by))
    };
    let since = all[all.iter().rposition(is_older).unwrap_or(0)..].iter().copied();
    current.into_iter().chain(since.filter(|&epoch| Some(epoch) != current)).collect()
}

/// Finding out whether a read may lack a message, because of relays that left it unanswered or have lost their data. It asks for
/// marks only if it might.
#[derive(Debug)]
pub struct CopyCheck {
    /// Each with the Unix second that the read goes back to.
    scopes: BTreeMap<Scope, u64>,
    /// For those that have been in doubt, the epochs whose marks have yet to be asked for.
    unasked: BTreeMap<Scope, VecDeque<EventId>>,
    silent: RelaySet,
    searches: Vec<SearchId>,
    deadline: Duration,
}

impl CopyCheck {
    /// For a read of these channels back to the Unix second `since`.
    pub fn new(
        core: &Core,
        fold: &Fold,
        channels: &[ChannelId],
        silent: RelaySet,
        since: u64,
    ) -> Self {
        let mut scopes = BTreeMap::new();
        for &channel in channels {
            let earliest = scopes.entry(fold.scope_of(channel)).or_insert(u64::MAX);
            *earliest = since.max(rules::first_second(&fold.authority, channel)).min(*earliest);
        }
        let (unasked, searches) = Default::default();
        Self { scopes, unasked, silent, searches, deadline: core.io.now + COPY_CHECK_WAIT }
    }

    /// Once it is over, says whether a message may be hidden.
    pub fn poll(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        known: &mut CopyMarks,
    ) -> Option<bool> {
        if self.scopes.is_empty() {
            return Some(false);
        } else if self.are_most_empty(core)? {
            self.cancel(core);
            return Some(true);
        }
        self.searches.retain(|&search| core.net.finished(search).is_none());
        let silent = self.silent;
        let in_doubt = Vec::from_iter(self.scopes.keys().copied().filter(|&scope| {
            let renewed = core.net.renewed_since(self.scopes[&scope]) - silent;
            may_hide(core, fold, known, scope, silent)
                || may_hide_beside(core, known, scope, silent, renewed)
        }));
        if self.searches.is_empty() {
            in_doubt.iter().for_each(|&scope| self.ask(core, fold, keys, known, scope));
        }
        if !in_doubt.is_empty() && !self.searches.is_empty() && !core.io.due(self.deadline) {
            return None;
        }
        self.cancel(core);
        Some(!in_doubt.is_empty())
    }

    /// Whether so many relays are without their data that it may yet come back. `None` while that is being found out.
    fn are_most_empty(&self, core: &mut Core) -> Option<bool> {
        let net = &core.net;
        let are_most = |relays: RelaySet| (relays | self.silent).len() >= net.majority();
        let (emptied, unjudged) = (net.emptied(), net.unjudged() & net.open());
        let (are_most_empty, may_change) = (
            are_most(emptied),
            are_most(emptied | unjudged) && !are_most(emptied - net.awaiting_vouchers()),
        );
        (!may_change || core.io.due(self.deadline)).then_some(are_most_empty)
    }

    fn ask(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        known: &mut CopyMarks,
        scope: Scope,
    ) {
        let epochs = self.unasked.entry(scope).or_insert_with(|| marked_epochs(fold, scope));
        let placed = |epoch| {
            let marks = Marks::placed_under(core, fold, keys, Subject::Chat(scope), epoch)?;
            Some((epoch, marks.with_earlier_keys(fold, keys)))
        };
        let Some((epoch, marks)) = std::iter::from_fn(|| epochs.pop_front()).find_map(placed)
        else {
            return;
        };
        for relay in (core.net.open() - self.silent).iter() {
            self.searches.push(core.net.search(marks.search(core, fold, relay), &core.io));
        }
        known.0.entry(scope).or_default().places.insert(epoch, marks);
    }

    pub fn cancel(&mut self, core: &mut Core) {
        self.searches.drain(..).for_each(|search| core.net.cancel(search));
    }
}
