//! Messages that were saved before relays were added to a short list, when fewer relays were enough.
//!
//! Those few can hide such a message until its scope has been copied from them, which the added relays' marks show.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};

use super::Subject;
use super::marks::{Covered, Marks};
use crate::RelayList;
use crate::core::{Core, saved_acks_among};
use crate::limits::{COPY_CHECK_WAIT, MARK_SLACK_S};
use crate::log::relay_list::has_history;
use crate::net::{Incoming, RelayId, RelaySet, SearchId};

#[derive(Debug)]
struct EarlierList {
    relays: Vec<String>,
    /// Fewer relays saved a message under it than do now.
    is_short: bool,
    replaced_by: EventId,
    /// The Unix second by which the last message was saved under it.
    closed_s: u64,
}

/// What the relays' marks have said of one scope.
#[derive(Debug, Default)]
struct Shown {
    /// The places that have been asked, by their epoch.
    places: BTreeMap<EventId, Marks>,
    covered: BTreeMap<RelayId, Covered>,
}

#[derive(Debug, Default)]
pub struct ShortLists {
    /// The edit of the list that they are shorter than.
    edit: Option<EventId>,
    lists: Vec<EarlierList>,
    shown: BTreeMap<Scope, Shown>,
}

impl ShortLists {
    pub fn follow(&mut self, authority: &Authority, owner: MemberKey, edit: Option<EventId>) {
        if std::mem::replace(&mut self.edit, edit) == edit {
            return;
        }
        let newest = edit.and_then(|edit| authority.event(edit));
        let (Some(newest), Some(present)) = (newest, RelayList::of(authority)) else { return };
        let by_owner = Vec::from_iter(authority.events_by(&[owner])).into_iter().rev();
        let all = by_owner.filter_map(|event| Some((event, RelayList::set_by(event.action())?)));
        let all = Vec::from_iter(all);
        let acks = |list: &RelayList| saved_acks_among(list.listed.len());
        let earlier = all.iter().filter(|(event, _)| event.id() != newest.id());
        let earlier = earlier.map(|(event, list)| {
            let mut others = all.iter().map(|&(other, _)| other);
            let next = others.find(|other| {
                other.id() != event.id() && authority.in_past(event.id(), other.id())
            });
            let next = next.unwrap_or(newest);
            let closed_s = next.at().max(event.at()).saturating_add(MARK_SLACK_S);
            let is_short = acks(list) < acks(&present);
            EarlierList { relays: list.listed.clone(), is_short, replaced_by: next.id(), closed_s }
        });
        self.lists = earlier.collect();
    }

    /// For a new list of relays, whose numbers mean other relays.
    pub fn forget_marks(&mut self) {
        self.shown.clear();
    }

    pub fn receive(core: &mut Core, Incoming { receipt, event, .. }: &Incoming) {
        let mut shown = std::mem::take(&mut core.short_lists.shown);
        let is_there = |marks: &&Marks| {
            marks.address(core, receipt.relay).is_some_and(|ours| event.addresses == [ours])
        };
        for Shown { places, covered } in shown.values_mut() {
            if let Some(marks) = places.values().find(is_there)
                && marks.is_believed(core, event)
            {
                extend(covered.entry(receipt.relay).or_default(), &marks.read(core, event).covered);
            }
        }
        core.short_lists.shown = shown;
    }
}

pub(super) fn extend(covered: &mut Covered, more: &Covered) {
    for (&source, &until) in more {
        let known = covered.entry(source).or_default();
        *known = until.max(*known);
    }
}

/// The short lists under which something may have been said in `scope`.
fn lists_of(core: &Core, scope: Scope) -> impl Iterator<Item = &EarlierList> {
    let short = core.short_lists.lists.iter().filter(|list| list.is_short);
    short.filter(move |list| has_history(core, list.replaced_by, scope))
}

impl EarlierList {
    /// Those of its relays that are still listed, and of which a relay has been given all that they saved under it.
    fn copied(&self, core: &Core, covered: &Covered) -> RelaySet {
        let sources = covered.iter().filter(|&(_, &until)| until >= self.closed_s);
        let sources: RelaySet = sources.map(|(&source, _)| source).collect();
        sources & core.net.named(&self.relays) & core.net.all()
    }
}

/// Whether the `silent` relays, listed or former, were enough under an earlier list to save a message from the Unix second
/// `since` on, at an address or under a key that came into use with `epoch`.
///
/// This is for followers. Marks are no help to them, since they may have read past a message's date before it was copied.
pub fn may_have_saved(core: &Core, silent: RelaySet, epoch: EventId, since: u64) -> bool {
    let authority = &*core.authority;
    let began = authority.event(epoch).map_or(0, |rotation| rotation.at());
    !silent.is_empty()
        && core.short_lists.lists.iter().any(|list| {
            since <= list.closed_s
                && (began <= list.closed_s || !authority.in_past(list.replaced_by, epoch))
                && (silent & core.net.named(&list.relays)).len()
                    >= saved_acks_among(list.relays.len())
        })
}

/// Whether a mark that is read as `covered` would show a copy of a short list's relay that the `marked` ones do not.
pub(super) fn is_news(core: &Core, subject: Subject, covered: &Covered, marked: &Covered) -> bool {
    let Subject::Chat(scope) = subject else { return false };
    lists_of(core, scope)
        .any(|list| !(list.copied(core, covered) - list.copied(core, marked)).is_empty())
}

/// Whether these listed relays were enough to save a message of `scope` that no other is known to have been given.
fn may_hide(core: &Core, scope: Scope, silent: RelaySet) -> bool {
    let shown = core.short_lists.shown.get(&scope);
    lists_of(core, scope).any(|list| {
        let marked = shown.into_iter().flat_map(|shown| &shown.covered);
        // The next list may have arrived long after its date, and until then the first relays were marked as usual.
        let first = core.net.named(&list.relays);
        let added = marked.filter(|&(&relay, _)| !(silent | first).contains(relay));
        let uncopied = added.fold(silent, |rest, (_, each)| rest - list.copied(core, each));
        (uncopied & first).len() >= saved_acks_among(list.relays.len())
    })
}

/// The epochs under which a copy may have been marked, the likeliest first. A private channel's marks move at each rotation.
fn marked_epochs(core: &Core, scope: Scope) -> VecDeque<EventId> {
    let (authority, current) = (&core.authority, core.authority.epoch(scope));
    let counting = authority.rotations(scope).filter(|rotation| rotation.verdict.counts());
    let all = counting.map(|rotation| rotation.event.id()).filter(|_| scope != Scope::Community);
    let all = Vec::from_iter(all);
    let is_older = |&epoch: &EventId| {
        lists_of(core, scope).all(|list| authority.in_past(epoch, list.replaced_by))
    };
    let since = all[all.iter().rposition(is_older).unwrap_or(0)..].iter().copied();
    current.into_iter().chain(since.filter(|&epoch| Some(epoch) != current)).collect()
}

/// Finding out whether the relays that left a read unanswered can hide a message. It asks for marks only if they might.
#[derive(Debug)]
pub struct CopyCheck {
    /// The scopes in doubt, and the epochs whose marks have yet to be asked for.
    unasked: BTreeMap<Scope, VecDeque<EventId>>,
    silent: RelaySet,
    searches: Vec<SearchId>,
    deadline: Duration,
}

impl CopyCheck {
    pub fn new(core: &Core, scopes: BTreeSet<Scope>, silent: RelaySet) -> Self {
        let in_doubt = scopes.into_iter().filter(|&scope| may_hide(core, scope, silent));
        let unasked = in_doubt.map(|scope| (scope, marked_epochs(core, scope))).collect();
        Self { unasked, silent, searches: Vec::new(), deadline: core.io.now + COPY_CHECK_WAIT }
    }

    /// Once it is over, says whether a message may be hidden.
    pub fn poll(&mut self, core: &mut Core) -> Option<bool> {
        self.searches.retain(|&search| core.net.finished(search).is_none());
        self.unasked.retain(|&scope, _| may_hide(core, scope, self.silent));
        if self.searches.is_empty() {
            self.ask(core);
        }
        if !self.unasked.is_empty() && !self.searches.is_empty() && !core.io.due(self.deadline) {
            return None;
        }
        self.cancel(core);
        Some(!self.unasked.is_empty())
    }

    fn ask(&mut self, core: &mut Core) {
        for (&scope, epochs) in &mut self.unasked {
            let placed =
                |epoch| Some((epoch, Marks::placed_under(core, Subject::Chat(scope), epoch)?));
            let Some((epoch, marks)) = std::iter::from_fn(|| epochs.pop_front()).find_map(placed)
            else {
                continue;
            };
            for relay in (core.net.open() - self.silent).iter() {
                self.searches.push(core.net.search(marks.search(core, relay), &core.io));
            }
            core.short_lists.shown.entry(scope).or_default().places.insert(epoch, marks);
        }
    }

    pub fn cancel(&mut self, core: &mut Core) {
        self.searches.drain(..).for_each(|search| core.net.cancel(search));
    }
}
