//! Listing every removal and rotation of a span, a page at a time from the newest.
//!
//! A page reaches back over as many of those that we hold as one filter can name, so that a relay with feeds sends none of them
//! again. Whoever puts junk there is left out, and the page is asked for again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent, Unverified};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::wire::{NostrId, Place};

use super::spans::Span;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::Patience;
use crate::net::{Found, Incoming, Need, Purpose, RelaySet, Search, SearchId};
use crate::wake::{Change, Part};

/// The bytes that have come from each publisher, under each allowance.
type Spent = BTreeMap<(MemberKey, usize), usize>;

/// Those whose envelopes are in the way, and why. That hides only their own events.
pub type LeftOut = BTreeMap<MemberKey, Excess>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Excess {
    Junk,
    /// More real events than a message can wait for.
    Events,
}

#[derive(Debug)]
pub struct List {
    /// All of it, and what is left.
    pub whole: Span,
    pub span: Span,
    /// Some page was answered by less than a majority.
    pub is_unsure: bool,
    /// The relays that left some page unanswered.
    pub unanswered: RelaySet,
    /// Nothing waits for it. So it waits for each relay that has answered so far, and takes any number of real events.
    is_at_leisure: bool,
    page: Option<Page>,
    /// How many of the events that we held at first are in later pages. Going by later ones would let staff add pages for ever.
    held_left: Option<usize>,
    /// In the overfull pages just before this one. It is what ends a run of those.
    spent: Spent,
    /// The relays that outlasted a page. They have had their wait, so that a liar can drag out only one.
    late: RelaySet,
}

#[derive(Debug)]
struct Page {
    search: SearchId,
    /// The Unix second that it reaches back to.
    since: u64,
    /// How many of its events we hold.
    held: usize,
    /// It went out before the log had been read, and has room for only a few that we lack.
    is_short: bool,
    /// It went out before the slower relays had answered.
    is_early: bool,
    patience: Patience,
    /// The newest first. Only those whose signatures hold, or a relay could have anyone left out.
    envelopes: BTreeMap<(Reverse<u64>, NostrId), Sent>,
}

#[derive(Debug)]
struct Sent {
    publisher: MemberKey,
    event: Option<EventId>,
    bytes: usize,
}

impl List {
    pub fn new(span: Span) -> Self {
        let (spent, late, unanswered) = Default::default();
        let (whole, is_unsure, is_at_leisure) = (span.clone(), false, false);
        let (page, held_left) = (None, None);
        Self { whole, span, is_unsure, unanswered, is_at_leisure, page, held_left, spent, late }
    }

    pub fn at_leisure(span: Span, relays: RelaySet) -> Self {
        Self { unanswered: RelaySet::ALL - relays, is_at_leisure: true, ..Self::new(span) }
    }

    /// Asks for the first page before the relays' first answers are in.
    pub fn early(
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        span: Span,
        left_out: &LeftOut,
    ) -> Option<Self> {
        let mut list = Self::new(span);
        list.page = Some(Page { is_early: true, ..list.ask(core, fold, keys, left_out)? });
        // Much of the log may be yet to come.
        list.held_left = None;
        Some(list)
    }

    /// The same for a span that ends in the past, once the log has been read.
    pub fn ask_early(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, left_out: &LeftOut) {
        if self.page.is_none() {
            self.page =
                self.ask(core, fold, keys, left_out).map(|page| Page { is_early: true, ..page });
            self.page.iter().for_each(|page| core.net.keep_to(page.search, RelaySet::ALL));
        }
    }

    /// Has such a page asked for again, if it has ended without some relay that has since been read.
    pub fn drop_short_of_relays(&mut self, core: &mut Core) {
        if self.page.as_ref().is_some_and(|page| !page.covers_those_read(core)) {
            self.close_page(core);
        }
    }

    /// Returns whether an early list is still worth having.
    pub fn watch_early(&mut self, core: &mut Core, fold: &Fold, left_out: &mut LeftOut) -> bool {
        if fold.is_settled() {
            self.leave_out_flooders(core, fold, left_out);
        }
        if self.page.as_ref().is_some_and(|page| page.is_wasteful(core)) {
            self.pause(core);
        }
        self.page.is_some()
    }

    /// Has an early list stand in for one of `span`, if every relay that has been read has answered its page, or may yet.
    pub fn narrow_to(&mut self, core: &Core, span: &Span) -> bool {
        let Some(page) = &self.page else { return false };
        let found = core.net.so_far(page.search).unwrap_or_default();
        let will_do = self.span.since <= span.since
            && span.staff.iter().all(|key| self.span.staff.contains(key))
            && page.covers_those_read(core)
            && (!page.is_short || found.continuing.is_empty());
        (self.whole, self.span) = (span.clone(), span.clone());
        will_do
    }

    /// Gives up the open page. If the list is driven again, it goes on from there with every relay.
    pub fn pause(&mut self, core: &mut Core) {
        self.close_page(core);
        self.late = RelaySet::default();
    }

    fn close_page(&mut self, core: &mut Core) -> Option<Page> {
        self.page.take().inspect(|page| core.net.cancel(page.search))
    }

    pub fn note(&mut self, core: &mut Core, incoming: &Incoming, event: Option<&Unverified>) {
        let envelope = &incoming.event;
        if let Some(page) = &mut self.page
            && core.net.is_from(page.search, incoming)
            && envelope.authenticate().is_ok()
        {
            let (publisher, event) = (envelope.pubkey, event.map(Unverified::id));
            let sent = Sent { publisher, event, bytes: envelope.size() };
            page.envelopes.insert((Reverse(envelope.created_at), envelope.id), sent);
            core.io.raise(Change::Progress(Part::Sync));
        }
    }

    /// Returns whether there is more to wait for.
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        left_out: &mut LeftOut,
    ) -> bool {
        self.leave_out_flooders(core, fold, left_out);
        if let Some(page) = &mut self.page {
            let found = match self.is_at_leisure {
                true => core.net.finished(page.search),
                false => page.answer(core),
            };
            let Some(found) = found else { return true };
            let whole =
                self.close_page(core).filter(|page| !page.is_short || found.continuing.is_empty());
            if whole.is_some_and(|page| !self.turn(core, fold, &page, &found)) {
                return false;
            }
        }
        // Whoever is about to be removed may have filled those addresses.
        if core.net.is_line_kept() {
            return true;
        }
        self.page = self.ask(core, fold, keys, left_out);
        self.page.is_some()
    }

    fn leave_out_flooders(&mut self, core: &mut Core, fold: &Fold, left_out: &mut LeftOut) {
        let Some(page) = &self.page else { return };
        let mut spent = page.add_to(self.spent.clone(), &fold.authority, self.is_at_leisure);
        spent.retain(|&(_, allowance), bytes| *bytes > allowance);
        if !spent.is_empty() {
            for (publisher, allowance) in spent.into_keys() {
                let is_real = allowance == REMOVALS_OF_ONE_BYTES;
                left_out.entry(publisher).or_insert(if is_real {
                    Excess::Events
                } else {
                    Excess::Junk
                });
            }
            self.spent.retain(|(publisher, _), _| !left_out.contains_key(publisher));
            self.close_page(core);
        }
    }

    /// Moves past a page that has been answered. Returns whether any of the span is left.
    fn turn(&mut self, core: &Core, fold: &Fold, page: &Page, found: &Found) -> bool {
        self.is_unsure |= !found.meets(Need::Majority, &core.net);
        let unanswered = found.silent(RelaySet::ALL);
        self.unanswered = self.unanswered | unanswered;
        if found.meets(Need::Quorum, &core.net) {
            self.late = unanswered;
        }
        // A relay that ran out of room has sent at least this many, so none has stopped before this one's date.
        if let Some(&(Reverse(date), _)) = page.envelopes.keys().nth(UNKNOWN_REMOVALS - 1) {
            let is_free = self.is_at_leisure && self.span.until != Some(date);
            self.spent = page.add_to(std::mem::take(&mut self.spent), &fold.authority, is_free);
            self.span.until = Some(date);
            return true;
        }
        self.spent.clear();
        self.held_left = self.held_left.map(|left| left.saturating_sub(page.held));
        self.span.until = page.since.checked_sub(1);
        page.since > self.span.since && !(self.is_at_leisure && self.unanswered == RelaySet::ALL)
    }

    fn ask(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        left_out: &LeftOut,
    ) -> Option<Page> {
        let Span { since, until, .. } = self.span;
        let staff = Vec::from_iter(
            self.span.staff.iter().copied().filter(|key| !left_out.contains_key(key)),
        );
        let signers = Some(BTreeSet::from_iter(&staff)).filter(|signers| !signers.is_empty())?;
        let dates = since..=until.unwrap_or(u64::MAX);
        let size = if has_stock_relays(core) { HELD_REMOVALS_ON_STOCK } else { HELD_REMOVALS };
        // Dates are roughly in the order of placing. Only a list that is waited for has to count its pages beforehand.
        let most =
            if self.is_at_leisure || self.held_left.is_some() { 2 * size } else { usize::MAX };
        let is_ours =
            |event: &&Arc<ControlEvent>| belongs(event) && signers.contains(&event.signer());
        // A span that ends in the past may reach back to the genesis.
        let held = match until {
            Some(_) => Vec::from_iter(
                fold.authority.events_by_within(&staff, dates).filter(is_ours).take(most),
            ),
            None => Vec::from_iter(fold.authority.events_since(since).filter(is_ours)),
        };
        let mut held = Vec::from_iter(held.into_iter().map(|event| (event.at(), event.id())));
        let left =
            if self.is_at_leisure { held.len() } else { *self.held_left.get_or_insert(held.len()) };
        let has_more_pages = left > size;
        let cut = cut_to_page(&mut held, size, core.io.unix_s());
        let since = cut.filter(|_| has_more_pages).unwrap_or(since);

        let is_short = !fold.is_settled();
        let room = if is_short { FEW_REMOVALS / 2 } else { UNKNOWN_REMOVALS };
        let addresses = vec![core.at(Place::Removals), core.at(Place::Rotations)];
        let search = Search::new(Purpose::Control, addresses).by(staff).checked();
        let search =
            search.since(since).until(until).sample((held.len() + room).max(FEW_REMOVALS) as u32);
        let search =
            search.but_for(held.iter().map(|&(_, id)| core.at(Place::Event(id))).collect());
        let epoch = fold.authority.epoch(Scope::Community);
        let has_key = epoch.is_some_and(|epoch| keys.keyring.secret(epoch).is_some());
        let search = match until {
            _ if self.is_at_leisure => {
                search.on(RelaySet::ALL - self.unanswered).at(Priority::Refill).patient(true)
            }
            Some(_) => search.on(core.net.answered_since(Duration::ZERO) - self.late),
            // A connection takes one request of each priority. The slower relays are still listing control events, so the newest
            // page goes beside those, unless it would hold up the search for our key.
            None if is_short || has_key => search.at(Priority::Rotation),
            None => search,
        };
        Some(Page {
            search: core.net.search(search, &core.io),
            since,
            held: held.len(),
            is_short,
            is_early: false,
            patience: Patience::default(),
            envelopes: BTreeMap::new(),
        })
    }
}

impl Page {
    /// Whether every relay that has been read has answered it, or may yet.
    fn covers_those_read(&self, core: &Core) -> bool {
        let found = core.net.so_far(self.search).unwrap_or_default();
        core.net.is_running(self.search) || found.silent(core.net.read()).is_empty()
    }

    /// What our disk has may be long out of date, and then the packs are the way to get the rest. So a short page must bring little.
    fn is_wasteful(&self, core: &Core) -> bool {
        let most = self.held + FEW_REMOVALS / 2;
        self.is_short
            && (if has_stock_relays(core) { most } else { self.envelopes.len() }) > FEW_REMOVALS
    }

    fn answer(&mut self, core: &mut Core) -> Option<Found> {
        let so_far = core.net.so_far(self.search).unwrap_or_default();
        // The relays that have yet to be read have had their wait, unless they have begun to answer.
        let answered = so_far.heard(core.net.all());
        let has_all = so_far.meets(Need::Majority, &core.net)
            && self.is_early
            && core.net.can_spare((core.net.read() | so_far.holders) - answered, answered);
        let is_over =
            has_all || self.patience.is_past_majority(&core.net, &mut core.io, self.search);
        is_over.then_some(so_far).or_else(|| core.net.finished(self.search))
    }

    /// Honest staff can have many envelopes of one real event, so those are no junk. The first of each may even be free.
    fn add_to(&self, mut spent: Spent, authority: &Authority, is_first_free: bool) -> Spent {
        let mut seen = BTreeSet::new();
        for &Sent { publisher, event, bytes } in self.envelopes.values() {
            let allowance = match event {
                Some(id) if is_first_free && counts(authority, id) && seen.insert(id) => continue,
                Some(id) if counts(authority, id) => REMOVALS_OF_ONE_BYTES,
                Some(id) if authority.holds(id) && !authority.is_placed(id) => WAITING_FLOOD,
                _ => REMOVALS_JUNK_BYTES,
            };
            *spent.entry((publisher, allowance)).or_default() += bytes;
        }
        spent
    }
}

/// Keeps the newest `size` of some dated events. If that leaves any out, gives the date that a page of those reaches back to.
fn cut_to_page<T>(held: &mut Vec<(u64, T)>, size: usize, now: u64) -> Option<u64> {
    // Their signers choose the dates, and must not move the start of a page into the future.
    held.sort_by_key(|&(at, _)| (at > now, Reverse(at)));
    let has_older = held.get(size).is_some_and(|&(at, _)| at <= now);
    held.truncate(size);
    held.last().map(|&(at, _)| at).filter(|_| has_older)
}

pub fn has_stock_relays(core: &Core) -> bool {
    !(core.net.reachable() - core.net.with_feeds()).is_empty()
}

/// Whether it is a removal or a rotation that its signer had the rank for.
fn counts(authority: &Authority, id: EventId) -> bool {
    authority.event_rank(id).is_some() && authority.event(id).is_some_and(|event| belongs(event))
}

pub fn belongs(event: &ControlEvent) -> bool {
    event.action().is_removal() || matches!(event.action(), Action::Rotate { .. })
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 100;

    /// The dates in a page of three, and where it starts.
    fn page_of(dates: &[u64]) -> (Vec<u64>, Option<u64>) {
        let mut held = Vec::from_iter(dates.iter().map(|&at| (at, ())));
        let since = cut_to_page(&mut held, 3, NOW);
        (held.into_iter().map(|(at, ())| at).collect(), since)
    }

    #[test]
    fn a_page_that_has_room_for_all_reaches_the_start_of_its_span() {
        assert_eq!(page_of(&[]), (vec![], None));
        assert_eq!(page_of(&[10, 30, 20]), (vec![30, 20, 10], None));
    }

    #[test]
    fn a_full_one_stops_at_its_oldest() {
        assert_eq!(page_of(&[10, 40, 20, 30, 5]), (vec![40, 30, 20], Some(20)));
        assert_eq!(page_of(&[50; 9]).1, Some(50), "the next page starts a second earlier");
    }

    #[test]
    fn events_that_are_dated_ahead_neither_fill_a_page_nor_add_one() {
        assert_eq!(page_of(&[900, 901, 902, 903, 10]), (vec![10, 903, 902], None));
        assert_eq!(page_of(&[900, 10, 20, 30, 40]), (vec![40, 30, 20], Some(20)));
    }
}
