//! The searches for missing control events, phase by phase.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use folkmoot_feeds::Priority;
use folkmoot_pool::Backoff;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::limits::MAX_PARENTS;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::{OFFSET_BUCKET_BYTES, Place, Tag};

use super::{CatchUp, Pass, Phase, Repeats, grace, is_pressing, is_rotation, lacked_by_staff};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::{Log, rules};
use crate::net::{Need, Purpose, RelaySet, Search, SearchId};
use crate::sync::ledger::flooders;
use crate::sync::orphans;
use crate::wake::{Change, Part};

/// How to search for a [`WholeLog`](crate::log::WholeLog).
#[derive(Debug, Default)]
pub struct Aside {
    /// Whose envelopes to ask for. Empty, for anyone's, until junk has turned up.
    pub staff: Vec<MemberKey>,
    /// Packs are asked for a few at a time, so that the caller can rest in between.
    pub is_paced: bool,
}

impl CatchUp {
    /// Goes on with the search for the past of what waits in a fold [aside](Self::aside). Says in how many passes in a row a
    /// quorum has denied having it.
    pub fn climb(&mut self, core: &mut Core, fold: &Fold, log: &mut Log) -> u32 {
        if self.pass.as_ref().is_some_and(|pass| pass.from.1 < fold.authority.frontier()) {
            self.fruitless = 0;
        }
        self.search(core, fold, log);
        self.fruitless
    }

    /// The search that is under way, or whose end has yet to be looked at.
    pub fn current_search(&self) -> Option<SearchId> {
        self.pass.as_ref().map(|pass| pass.search)
    }

    fn staff<'a>(&'a self, core: &'a Core) -> &'a [MemberKey] {
        self.aside.as_ref().map_or(core.net.staff(), |aside| &aside.staff)
    }

    fn is_paced(&self) -> bool {
        self.aside.as_ref().is_some_and(|aside| aside.is_paced)
    }

    fn pack_buckets(&self, unless_paced: u64) -> u64 {
        if self.is_paced() { PACED_PACK_BUCKETS } else { unless_paced }
    }

    /// What the relays have announced is probably the missing past, and one fetch brings all of it. A search costs a list on
    /// every relay for each level.
    fn leaves_it_to_the_streams(&self, core: &mut Core, fold: &Fold) -> bool {
        let wait = match is_pressing(fold) {
            true => core.net.control_interval().min(ANNOUNCED_PAST_WAIT),
            false => core.net.control_interval(),
        };
        self.is_near(core, fold)
            && self.effort == 0
            && core.net.expects_control()
            && !core.io.due(self.next_pass + wait)
    }

    pub(super) fn search(&mut self, core: &mut Core, fold: &Fold, log: &mut Log) {
        // Junk has turned up, so the search is made again for the staff's envelopes alone.
        let is_flooded = !self.staff(core).is_empty();
        if let Some(pass) = self.pass.take_if(|pass| pass.by_anyone && is_flooded) {
            pass.cancel(core);
            self.begin(core, fold, log, pass.phase, pass.from);
        }
        let Some(Pass { phase, search, from, began, ahead, .. }) = self.pass else {
            if !core.net.reachable().is_empty()
                && core.io.due(self.next_pass)
                && !self.leaves_it_to_the_streams(core, fold)
            {
                let phase = if self.is_near(core, fold) && self.effort == 0 {
                    Phase::FetchById
                } else {
                    Phase::Packs(self.pack_buckets(FIRST_PACK_BUCKETS))
                };
                if self.effort == 0 {
                    // Until we are caught up, anyone may be staff.
                    let staff = |event: &&Arc<ControlEvent>| {
                        !fold.is_settled() || rules::is_staff(&fold.authority, event.signer())
                    };
                    self.sought_for =
                        fold.authority.waiting().filter(staff).map(|event| event.id()).collect();
                }
                self.repeats = Repeats::begin(fold);
                (self.passes, self.effort) = (self.passes + 1, self.effort + 1);
                self.lacked = lacked_by_staff(&fold.authority, &self.ignored);
                self.begin(core, fold, log, phase, (log.finds, fold.authority.frontier()));
            }
            return;
        };
        // The relays that we picked may be liars that never finish their answers.
        if !self.asks_all
            && core.net.is_running(search)
            && core.io.due(began + THRIFTY_WAIT + 2 * core.net.round_trip())
        {
            self.asks_all = true;
            core.net.keep_to(search, RelaySet::ALL);
        }
        // Usually the first to answer have it all, and stragglers are not worth waiting for. More relays than can lie are
        // enough, since one of them is also in the majority that saved any event.
        let enough = |found: &crate::net::Found| {
            self.fruitless == 0
                && !matches!(phase, Phase::Parents | Phase::Signer(_))
                && found.meets(Need::Honest, &core.net)
        };
        let Some(found) =
            core.net.so_far(search).filter(enough).or_else(|| core.net.finished(search))
        else {
            return;
        };
        core.net.cancel(search);
        let climbed = (fold.authority.frontier().saturating_sub(from.1)) / OFFSET_BUCKET_BYTES;
        let is_found =
            fold.is_settled() && self.sought_for.iter().all(|&id| fold.authority.is_placed(id));
        let goes_on = matches!(phase, Phase::Packs(count) if climbed > count.saturating_mul(3) / 4);
        // On a slow line the search ahead may have run out of time before its turn came.
        let is_of_use = |ahead| {
            core.net.is_running(ahead)
                || core.net.so_far(ahead).is_some_and(|it| it.meets(Need::Honest, &core.net))
        };
        let kept = ahead.filter(|&(ahead, _)| goes_on && !is_found && is_of_use(ahead));
        ahead.filter(|_| kept.is_none()).into_iter().for_each(|(ahead, _)| core.net.cancel(ahead));
        if is_found {
            (self.effort, self.fetches_by_id) = (0, 0);
            if self.passes < PATIENT_PASSES {
                (self.pass, self.next_pass) = (None, core.io.now + grace(core, fold));
                return core.io.raise(Change::Progress(Part::Sync));
            }
        }
        match phase {
            Phase::FetchById if log.finds != from.0 && self.fetches_by_id < FETCHES_BY_ID => {
                self.fetches_by_id += 1;
                self.begin(core, fold, log, Phase::FetchById, (log.finds, from.1))
            }
            // Asking for the packs costs a relay a look-up for each bucket, and a busy moment has everyone asking.
            Phase::FetchById => self.begin(core, fold, log, Phase::Loose, from),
            Phase::Packs(_) if goes_on => self.climb_on(core, fold, log, from.0, kept),
            // The newest copy may have ended here.
            Phase::Packs(_) if self.repeats.since > 0 => {
                self.repeats.end_copy(fold);
                let phase = Phase::Packs(self.pack_buckets(FIRST_PACK_BUCKETS));
                self.begin(core, fold, log, phase, (from.0, fold.authority.frontier()))
            }
            Phase::Packs(_) => self.begin(core, fold, log, Phase::Loose, from),
            Phase::Loose => self.begin(core, fold, log, Phase::Parents, from),
            Phase::Signer(signer) => {
                self.listed = found.meets(Need::Majority, &core.net).then_some((signer, 0));
                self.lacked = lacked_by_staff(&fold.authority, &self.ignored);
                self.begin(core, fold, log, Phase::Parents, (log.finds, fold.authority.frontier()))
            }
            Phase::Parents => {
                self.pass = None;
                core.io.raise(Change::Progress(Part::Sync));
                // Passes that keep finding something must still end, or a flood could hold sends for ever.
                let progressed =
                    log.finds != from.0 && (climbed > 0 || self.passes < PATIENT_PASSES);
                // But a fork can put the real events below our frontier, and then each pass finds only one of them.
                let found_cited = self.lacked.iter().any(|&id| fold.authority.holds(id));
                // An honest signer's own events are all at the control address, and what they cite is by other staff. So
                // once we have read those, a gap that is still theirs alone has no end, however much it yields.
                let is_long = (progressed || found_cited) && self.effort >= PATIENT_PASSES;
                if is_long && let Some(signer) = orphans::lone_signer(&fold.authority) {
                    match &mut self.listed {
                        Some((listed, searches)) if *listed == signer => *searches += 1,
                        _ => return self.begin(core, fold, log, Phase::Signer(signer), from),
                    }
                    if self.listed.is_some_and(|(_, searches)| searches > FETCHES_BY_ID)
                        && found.meets(Need::Quorum, &core.net)
                    {
                        self.stalled = true;
                        return self.give_up(core, fold, log, found.heard(core.net.all()));
                    }
                }
                if found_cited && climbed == 0 && self.passes >= PATIENT_PASSES {
                    self.effort += 1;
                    // The packs and loose events have been no help, so go straight on to the next parent.
                    self.lacked = lacked_by_staff(&fold.authority, &self.ignored);
                    let from = (log.finds, fold.authority.frontier());
                    return self.begin(core, fold, log, Phase::Parents, from);
                }
                // Former staff signed what the staff cite, so a pass that kept to the staff's envelopes proves nothing.
                let was_narrowed =
                    self.passes.is_multiple_of(2) && is_flooded && !self.lacked.is_empty();
                let progressed = progressed || found_cited || was_narrowed;
                self.stalled = !progressed;
                if progressed {
                    // What waits now is new, and its past is not further down.
                    if self.sought_for.iter().all(|&id| fold.authority.is_placed(id)) {
                        self.effort = 0;
                    }
                    self.next_pass = core.io.now;
                } else if !found.meets(Need::Quorum, &core.net)
                    && fold.authority.genesis().is_some()
                {
                    self.next_pass = core.io.now + SEARCH_AGAIN.first;
                } else {
                    self.give_up(core, fold, log, found.heard(core.net.all()));
                }
            }
        }
    }

    fn give_up(&mut self, core: &mut Core, fold: &Fold, log: &mut Log, answered: RelaySet) {
        log.drop_stash(core, fold);
        let (staff, others): (Vec<_>, Vec<_>) = fold
            .authority
            .waiting()
            .map(|event| event.signer())
            .partition(|&signer| rules::is_staff(&fold.authority, signer));
        for signer in staff {
            let asked = self.waited_for.entry(signer).or_default();
            *asked = *asked | answered;
        }
        others.into_iter().for_each(|signer| log.note_junk(core, fold, signer));
        self.next_pass = core.io.now + core.io.backoff(SEARCH_AGAIN, self.fruitless);
        self.fruitless += u32::from(fold.authority.genesis().is_some() || self.fruitless < 3);
        if self.complain_at.is_none() {
            let wait = core
                .io
                .backoff(Backoff { first: GAP_GRACE, longest: ASK_AGAIN.longest }, self.fruitless)
                + core.crowd_delay(fold, SEARCH_AGAIN.longest);
            self.complain_at = Some(core.io.now + wait);
        }
    }

    /// Takes up the search `ahead`, if there is one, and begins the next.
    fn climb_on(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        log: &Log,
        finds: u64,
        ahead: Option<(SearchId, u64)>,
    ) {
        let (count, frontier) = (self.pack_buckets(PACK_BUCKETS), fold.authority.frontier());
        let phase = Phase::Packs(count);
        self.repeats.go_on(fold);
        match ahead.zip(self.pass.as_mut()) {
            Some(((search, first), pass)) => {
                let (from, began) =
                    ((finds, first.saturating_mul(OFFSET_BUCKET_BYTES)), core.io.now);
                *pass = Pass { phase, search, from, began, ahead: None, ..*pass };
                // It may have ended already.
                core.io.raise(Change::Progress(Part::Sync));
            }
            None => self.begin(core, fold, log, phase, (finds, frontier)),
        }
        if self.aside.is_none() {
            self.extent.ask(core);
        }
        if !self.is_paced() {
            let first = ahead
                .map_or(frontier / OFFSET_BUCKET_BYTES, |(_, first)| first)
                .saturating_add(count);
            let search = self.in_buckets(core, Place::Packs, first..first.saturating_add(count));
            let search = core.net.search(search.on(self.thrifty(core)), &core.io);
            self.pass.iter_mut().for_each(|pass| pass.ahead = Some((search, first)));
        }
    }

    fn thrifty(&self, core: &Core) -> RelaySet {
        match self.effort > 2 || self.asks_all {
            true => RelaySet::ALL,
            false => core.net.thrifty(self.passes as usize),
        }
    }

    fn at(&self, addresses: impl Iterator<Item = Tag>) -> Search {
        let purpose = if self.aside.is_some() { Purpose::WholeLog } else { Purpose::Control };
        Search::new(purpose, addresses.collect())
    }

    fn in_buckets(&self, core: &Core, place: fn(u64) -> Place<'static>, all: Range<u64>) -> Search {
        self.at(all.map(|bucket| core.at(place(bucket))))
            .by(self.staff(core).to_vec())
            .since(self.repeats.since)
    }

    fn begin(&mut self, core: &mut Core, fold: &Fold, log: &Log, phase: Phase, from: (u64, u64)) {
        // A branch that was signed far from ours lies below our frontier, so each pass starts lower.
        let reach = if self.fruitless == 0 {
            (1_u64 << self.effort.saturating_sub(1).min(8)).saturating_sub(1)
        } else {
            0
        };
        let authority = &fold.authority;
        let bucket = authority.frontier() / OFFSET_BUCKET_BYTES;
        let base = authority.base().and_then(|base| authority.offset(base)).unwrap_or(0);
        let first = bucket.saturating_sub(reach).max(base / OFFSET_BUCKET_BYTES);
        let loose =
            if fold.is_settled() && self.effort <= 1 { NEAR_BUCKETS } else { LOOSE_BUCKETS };
        let (staff, thrifty) = (self.staff(core).to_vec(), self.thrifty(core));
        let by_id = || {
            self.at(self.missing(core, fold, log).into_iter().map(|id| core.at(Place::Event(id))))
        };
        // Later passes bring mostly what we have, and a first join has too many packs for one relay.
        let is_returning = !fold.is_settled()
            && authority.genesis().is_some()
            && self.passes == 1
            && self.aside.is_none();
        let led = |search: Search, count| if is_returning { search.led(count) } else { search };
        let search = match phase {
            Phase::Packs(count) => {
                let packs = self
                    .in_buckets(core, Place::Packs, first..bucket.saturating_add(count))
                    .on(thrifty);
                if count == FIRST_PACK_BUCKETS { led(packs, LED_PACKS) } else { packs }
            }
            Phase::Loose => {
                let search =
                    self.in_buckets(core, Place::Loose, first..bucket.saturating_add(loose));
                if self.has_led_loose { search } else { led(search, LED_LOOSE) }
            }
            Phase::Signer(signer) => {
                self.at([core.at(Place::Control)].into_iter()).by(vec![signer])
            }
            Phase::FetchById => by_id().on(thrifty).by(staff),
            // Whoever signed a cited event may be staff no longer, so the authors can be narrowed only now and then.
            Phase::Parents if self.passes.is_multiple_of(2) => by_id().by(staff),
            Phase::Parents => by_id(),
        };
        self.has_led_loose |= is_returning && matches!(phase, Phase::Loose);
        // A flood must not go ahead of the streams, since its author's removal comes by one of those.
        let is_urgent = fold.is_settled()
            && fold.authority.waiting().any(is_rotation)
            && flooders(&fold.authority).next().is_none();
        let search = if is_urgent { search.at(Priority::Rotation) } else { search };
        self.pass = Some(Pass {
            phase,
            by_anyone: self.staff(core).is_empty(),
            search: core.net.search(search, &core.io),
            from,
            began: core.io.now,
            ahead: None,
        });
    }

    /// What staff events wait for comes first.
    fn missing(&self, core: &Core, fold: &Fold, log: &Log) -> Vec<EventId> {
        let authority = &fold.authority;
        let urgent = lacked_by_staff(authority, &self.ignored);
        let genesis = Some(core.address.community.genesis()).filter(|&id| !authority.holds(id));
        let mut seen = BTreeSet::new();
        let all = genesis
            .into_iter()
            .chain(urgent)
            // Whoever carries a rotation across a partition leaves its past at the same address.
            .chain(self.rotations.iter().copied().filter(|_| core.has_small_quorum()).take(RIVALS))
            .chain(orphans::missing_grants(authority).take(MAX_PARENTS))
            .chain(log.stash_needs(authority))
            .chain(authority.waiting_for().filter(|_| self.ignored.is_empty()));
        all.filter(|&id| seen.insert(id)).take(FILTER_ADDRESSES).collect()
    }

    /// Whoever cites an event answers for it, so the stewards are told what no relay has.
    pub(super) fn complain(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        if self.complain_at.is_some_and(|at| core.io.due(at)) {
            self.complain_at = None;
            let events: Vec<_> =
                self.missing(core, fold, &Log::default()).into_iter().take(MAX_PARENTS).collect();
            // A newcomer's own admission may be among what waits.
            if !self.waited_for.is_empty() {
                core.ask(fold, keys, Ask::Stuck { events });
            }
        }
    }
}

pub fn by_id(core: &Core, ids: Vec<EventId>) -> Search {
    Search::new(Purpose::Control, ids.into_iter().map(|id| core.at(Place::Event(id))).collect())
}
