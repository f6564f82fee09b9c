//! One walk through a subject, from the newest page to the oldest, which gives each target what it lacks of each source.
//!
//! All the relays of a pass go through the pages together. So one that is slow, or makes trouble, is split off into a
//! patient pass of its own, which begins at the same page and holds up nobody else.

mod batches;
mod ending;
mod read_back;
mod tallied;
mod trimming;

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_feeds::ShortId;
use folkmoot_pool::Budget;
use tracing::{debug, trace};

use self::read_back::ReadBack;
pub use self::read_back::Sample;
use self::tallied::Tallied;
use self::trimming::Trim;
use super::authors::{Authors, Round};
use super::evidence::{EvidenceCopy, TracedSpans};
use super::pace::Pace;
use super::page::Page;
use super::slices::{Dates, Places, Slices};
use super::stride::Stride;
use super::subject::NOTHING_UNKNOWN;
use super::{Followed, Job, LateFind, PassId, Reach, Subject, Ticket};
use crate::core::Core;
use crate::io::Map;
use crate::keys::Keys;
use crate::keys::epochs::Epochs;
use crate::keys::member_keys::{Derived, MemberKeys};
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Found, Incoming, Listed, Purpose, RelayId, RelaySet, Search, SearchId};
use crate::replication::refill_chat::ChatCopies;
use crate::wake::{Change, Part};

/// What a pass has to do.
#[derive(Debug, Clone, Copy)]
pub struct Share {
    pub ticket: Ticket,
    pub sources: RelaySet,
    pub targets: RelaySet,
    /// The sources that have kept something back. They are still read, but no target will be said to have all of theirs.
    pub flawed: RelaySet,
    /// The newest second of the present page.
    pub until: Option<u64>,
    /// Set once it keeps to the members' keys.
    pub round: Option<Round>,
    pub unattested: Unattested,
    pub is_patient: bool,
}

/// How a pass copies what names a void epoch that we cannot open, if its job does that at all.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unattested {
    InStep,
    /// There is too much junk among it, so all else goes first. It has been copied down to this page.
    PutOff(Option<u64>),
    /// The pass has come back to that page, and goes on slowly.
    Paced,
}

#[derive(Debug)]
enum Stage {
    /// Waiting since then, at most, for the keys that lead to the subject's addresses.
    Addresses(Duration),
    /// Until then, after a page that nobody lacked.
    Resting(Duration),
    BetweenPages,
    Listing(SearchId),
    BetweenBatches,
    /// Listing the page again, down to its last second only.
    Trimming(SearchId),
    Fetching(SearchId),
    /// Waiting for the keys that tell the batch's messages from junk.
    Keys,
    /// Fetching what the copied tallies name, and the pages have not shown.
    FetchingTallied(SearchId),
    /// Everything has been fetched, and some targets have yet to take the last of it.
    Draining,
}

#[derive(Debug, Default)]
struct Faults {
    junk_bytes: usize,
    flawed_pages: u32,
}

#[derive(Debug)]
pub struct Pass {
    id: PassId,
    pub share: Share,
    stage: Stage,
    stage_began: Duration,
    slices: Slices,
    /// [`Job::keys_left_out`] when those were made, and the members' keys that they name.
    keys_left_out: Option<usize>,
    keys: Derived,
    page: Page,
    /// The next page is one at a random date.
    has_skipped: bool,
    /// How the page's listing ended.
    found: Found,
    /// How long that took, beyond its round trips.
    relays_took: Duration,
    /// The ids that are being fetched, each with its holders.
    batch: BTreeMap<ShortId, RelaySet>,
    /// Those of them that have come since the last turn.
    arrived: Vec<ShortId>,
    stride: Stride,
    /// Ids come without dates, and relays list some beyond the end of a page. These are the dates of those that we fetched.
    beyond: Map<ShortId, u64>,
    /// Those that we copied all the same, since the targets had listed as far. The copies may still be on their way.
    copied_early: Map<ShortId, u64>,
    /// Set if the page may have those, to the slices that all the relays have listed.
    listed_by_all: Option<BTreeMap<usize, Option<u64>>>,
    trim: Trim,
    /// The slices of the page in which all the relays listed the same.
    agreed: BTreeMap<usize, Option<u64>>,
    has_copied: bool,
    barren_pages: u32,
    held_back_pages: u32,
    /// For a thrifty job, one id of the page that is fetched even if nobody lacks it, to see whether the page is junk.
    sample: Option<ShortId>,
    faults: BTreeMap<RelayId, Faults>,
    chat: ChatCopies,
    tallied: Tallied,
    /// The next batch waits for these.
    evidence: Vec<EvidenceCopy>,
    /// The targets that have been given the attestations of the epochs that we cannot open.
    attested: RelaySet,
    traced: TracedSpans,
    lists_due: Duration,
    read_backs: BTreeMap<RelayId, ReadBack>,
    /// Shares that it has handed over, for which passes have yet to be begun.
    pub split_off: Vec<Share>,
}

/// What a pass works with.
#[derive(Debug)]
pub struct Context<'a> {
    pub core: &'a mut Core,
    pub fold: &'a Fold,
    pub keys: &'a mut Keys,
    pub epochs: &'a Epochs,
    pub job: &'a mut Job,
    /// The junk that thrifty jobs have downloaded.
    pub junk: &'a mut Budget,
    pub pace: &'a mut Pace,
    pub late_finds: &'a mut Vec<LateFind>,
    pub followed: &'a Followed,
}

impl Pass {
    pub fn new(id: PassId, share: Share, now: Duration) -> Self {
        Self {
            id,
            share,
            stage: Stage::Addresses(now),
            stage_began: now,
            slices: Slices::default(),
            keys_left_out: None,
            keys: Derived::default(),
            page: Page::default(),
            has_skipped: false,
            found: Found::default(),
            relays_took: Duration::ZERO,
            batch: BTreeMap::new(),
            arrived: Vec::new(),
            stride: Stride::default(),
            copied_early: Map::default(),
            listed_by_all: None,
            beyond: Map::default(),
            trim: Trim::default(),
            agreed: BTreeMap::new(),
            has_copied: false,
            barren_pages: 0,
            held_back_pages: 0,
            sample: None,
            faults: BTreeMap::new(),
            chat: ChatCopies::default(),
            tallied: Tallied::default(),
            evidence: Vec::new(),
            attested: RelaySet::default(),
            traced: TracedSpans::default(),
            lists_due: now + LISTS_WAIT,
            read_backs: BTreeMap::new(),
            split_off: Vec::new(),
        }
    }

    fn relays(&self) -> RelaySet {
        self.share.sources | self.share.targets
    }

    pub fn is_searching(&self) -> bool {
        matches!(self.stage, Stage::Listing(_) | Stage::Trimming(_) | Stage::Fetching(_))
            || !self.evidence.is_empty()
    }

    pub fn awaits_addresses(&self) -> bool {
        matches!(self.stage, Stage::Addresses(_))
    }

    pub fn stop(&mut self, core: &mut Core) {
        if let Stage::Listing(search)
        | Stage::Trimming(search)
        | Stage::Fetching(search)
        | Stage::FetchingTallied(search) = self.stage
        {
            core.net.cancel(search);
        }
        self.evidence.drain(..).for_each(|copy| copy.end(core));
        let read_backs = std::mem::take(&mut self.read_backs).into_values();
        read_backs.for_each(|each| core.net.cancel(each.search));
    }

    pub fn receive_evidence(&self, core: &mut Core, incoming: &Incoming) {
        self.evidence.iter().for_each(|copy| copy.receive(core, incoming, self.share.targets));
    }

    pub fn listed(&mut self, listed: Listed) {
        if self.note_read_back(Some(listed.search), &listed.ids) {
            return;
        }
        match self.stage {
            Stage::Listing(_) => self.page.list_slice(listed),
            Stage::Trimming(_) => self.trim.listed(&self.page, listed),
            _ => {}
        }
    }

    /// Returns the bytes of junk that it has brought, if the job is thrifty and so needs to know at once.
    pub fn receive(
        &mut self,
        core: &Core,
        fold: &Fold,
        keys: &Keys,
        job: &mut Job,
        incoming: Incoming,
    ) -> usize {
        let search = core.net.search_of(&incoming);
        let (relay, event) = (incoming.receipt.relay, incoming.event);
        let (id, bytes) = (event.id.short().into(), event.size());
        job.copied.bytes += bytes;
        let is_junk = job.terms.is_thrifty && !job.is_fit(core, fold, keys, &event);
        if let Some(authors) = job.authors.as_mut().filter(|_| is_junk) {
            authors.note_junk(&event, &self.keys);
        }
        if !self.chat.unattested.is_empty() && !job.is_fit(core, fold, keys, &event) {
            match (self.share.unattested, &mut job.terms.unattested_bytes) {
                (Unattested::InStep, Some(left)) => *left = left.saturating_sub(bytes),
                _ => job.unattested.charge(bytes, MEMBERS_UNATTESTED_PACE, core.io.now),
            }
        }
        let is_read_back = self.note_read_back(search, &[id]);
        match self.stage {
            _ if is_read_back => {}
            Stage::Listing(_) if self.page.envelopes.contains_key(&id) => {
                self.page.list(relay, id, 0);
            }
            Stage::Listing(_)
                if event.authenticate().is_ok() && self.page.list(relay, id, bytes) =>
            {
                self.page.envelopes.insert(id, event);
            }
            Stage::FetchingTallied(_) => self.tallied.receive(event),
            Stage::Fetching(_) if self.batch.contains_key(&id) => {
                self.page.envelopes.insert(id, event);
                self.arrived.push(id);
            }
            _ => {}
        }
        if is_junk && job.authors.is_none() { bytes } else { 0 }
    }

    /// Goes as far as it can. It has ended once it has no targets.
    pub fn drive(&mut self, context: &mut Context<'_>) {
        if !context.job.terms.is_requested && !matches!(self.stage, Stage::Draining) {
            for target in self.share.targets.iter() {
                self.read_back(context.core, context.job, target);
            }
        }
        self.share.targets = self.share.targets - context.job.copied.discarding;
        while !self.share.targets.is_empty() {
            let is_spent = context.job.terms.unattested_bytes == Some(0)
                && self.share.unattested == Unattested::InStep;
            if (is_spent || self.keys_left_out != context.job.keys_left_out())
                && !matches!(self.stage, Stage::FetchingTallied(_) | Stage::Draining)
            {
                if is_spent {
                    self.share.unattested = Unattested::PutOff(self.share.until);
                    self.chat.unattested.clear();
                }
                // The page begins again, with fewer authors.
                self.stop(context.core);
                (self.keys_left_out, self.stage) =
                    (context.job.keys_left_out(), Stage::Addresses(context.core.io.now));
            }
            let next = match self.stage {
                Stage::Addresses(since) => self.await_addresses(context, since),
                Stage::Resting(until) => context.core.io.due(until).then_some(Stage::BetweenPages),
                Stage::BetweenPages => self.begin_page(context),
                Stage::Listing(search) => self.end_listing(context, search),
                Stage::BetweenBatches => self.begin_batch(context),
                Stage::Trimming(search) => self.end_trimming(context.core, search),
                Stage::Fetching(search) => self.end_fetch(context, search),
                Stage::Keys => self.copy_batch(context),
                Stage::FetchingTallied(search) => self.copy_tallied(context, search),
                Stage::Draining => self.drain(context),
            };
            let Some(next) = next else { return };
            trace!(pass = ?self.id, share = ?self.share, ended = ?self.stage, "a pass goes on");
            (self.stage, self.stage_began) = (next, context.core.io.now);
        }
    }

    fn await_addresses(&mut self, context: &mut Context<'_>, since: Duration) -> Option<Stage> {
        let Context { core, fold, keys, epochs, job, .. } = context;
        let subject = job.terms.subject;
        if job.unknown.is_none() {
            if subject != Subject::Log
                && ((job.terms.is_requested
                    && are_addresses_coming(core, fold, keys, epochs, subject))
                    || keys.unplaced.is_opening())
                && !core.io.has_waited(since, REFILL_KEY_WAIT)
            {
                return None;
            }
            job.begin(core, fold, keys);
        }
        if job.terms.unattested_bytes.is_some()
            && !matches!(self.share.unattested, Unattested::PutOff(_))
        {
            self.chat.unattested = subject.unattested(fold, keys);
        }
        let mut places = match &job.draft {
            Some(draft) => Places { channels: draft.channels.clone(), ..Places::default() },
            None => subject.places(core, fold, job.terms.sample_at()),
        };
        // We can leave out strangers only if we know all who may write there.
        places.names_keys =
            job.unknown_now(core, fold, keys) == NOTHING_UNKNOWN && self.chat.unattested.is_empty();
        if let Some(authors) = &mut job.authors {
            let until = self.share.until;
            let Round { batch, .. } = *self.share.round.get_or_insert(Round { batch: 0, until });
            let coming = authors.all.want(core, fold, keys, epochs, batch);
            if !coming.is_empty() && !core.io.has_waited(since, REFILL_KEY_WAIT) {
                return None;
            }
            self.keys = authors.derive(core, keys, subject.scope(), batch);
            if self.keys.keys.is_empty() {
                return Some(self.end_round(core, fold, keys, job));
            }
            places.authors = self.keys.keys.iter().copied().collect();
        }
        job.addresses.extend(places.fixed.iter().map(|&tag| (tag, None)));
        let (since, until, is_whole) =
            (job.terms.since, job.terms.until, job.terms.reach == Reach::Whole);
        let dates = Dates { since, until, resumed_at: self.share.until, is_whole };
        let surveyed = job.draft.as_ref().map(|draft| draft.survey.spans_since(since));
        let spans = surveyed.unwrap_or_else(|| subject.spans(fold, keys));
        self.slices = Slices::new(places, spans, dates);
        Some(Stage::BetweenPages)
    }

    /// Whether it may take long strides. An audit that has found nothing lacking is in no hurry.
    fn is_bulk(&self, core: &Core, job: &Job) -> bool {
        job.terms.reach == Reach::Whole
            && !job.terms.is_thrifty
            && job.draft.is_none()
            && (job.terms.audit.is_none() || job.copied.copies() > 0)
            && self.share.unattested != Unattested::Paced
            && (self.relays() - core.net.with_bulk()).is_empty()
    }

    fn purpose(&self) -> Purpose {
        Purpose::Comparison(self.id)
    }

    fn start(&self, core: &mut Core, search: Search) -> SearchId {
        core.net.search(search.patient(self.share.is_patient).on(self.relays()), &core.io)
    }

    /// Whether more may be downloaded. Targets that are behind with their copies are left to a pass of their own.
    fn has_room(&mut self, Context { core, fold, keys, job, junk, .. }: &mut Context<'_>) -> bool {
        let Some(behind) = self.stride.left_behind(core, job.terms.copier(), self.share.targets)
        else {
            return false;
        };
        if !behind.is_empty() {
            self.chat.finish(core, fold);
            self.split_off.push(Share { targets: behind, ..self.share });
            self.share.targets = self.share.targets - behind;
        }
        if self.share.unattested == Unattested::Paced {
            return core.io.due(job.unattested.available_at(MEMBERS_UNATTESTED_PACE));
        }
        let is_limited = job.terms.is_thrifty && job.authors.is_none();
        if !is_limited || core.io.due(junk.available_at(MEMBERS_COMPARISON_JUNK)) {
            return true;
        }
        if let (Subject::Chat(scope), Reach::Whole) = (job.terms.subject, job.terms.reach) {
            let members = || MemberKeys::of(core, fold, keys, scope, None);
            let cheaper =
                job.cheaper_junk_bytes.get_or_insert_with(|| members().cheaper_junk_bytes());
            if job.copied.cost() < *cheaper {
                junk.limit_debt(MEMBERS_COMPARISON_JUNK, core.io.now);
                return true;
            }
            job.authors = Some(Authors::new(members()));
            core.io.raise(Change::Progress(Part::Replication));
        }
        false
    }

    fn begin_page(&mut self, context: &mut Context<'_>) -> Option<Stage> {
        if self.share.sources.is_empty() {
            return Some(self.finish(context.core, context.fold));
        } else if !self.has_room(context) {
            return None;
        }
        let Context { core, fold, keys, job, pace, .. } = context;
        let all_list_ids = (self.relays() - core.net.with_feeds()).is_empty();
        let rate = job.slowed_to().filter(|_| !self.has_copied);
        if job.terms.audit.is_some() && pace.is_refilling
            || !job.terms.is_requested && pace.is_serving_request
            || rate.is_some_and(|rate| !core.io.due(pace.audits.available_at(rate)))
        {
            return None;
        }
        let size = match job.terms.reach {
            Reach::Spots { .. } if pace.is_refilling => return None,
            Reach::Spots { bytes, .. } if self.has_skipped || bytes <= MEMBERS_SPOT_CHECK_BYTES => {
                COMPARISON_SMALL_PAGE
            }
            _ if all_list_ids => self.stride.page,
            _ if rate.is_some() || job.terms.is_thrifty && job.copied.bytes == 0 => {
                COMPARISON_SMALL_PAGE
            }
            _ => pace.page_size(),
        };
        self.has_skipped = false;
        (self.page, self.trim, self.has_copied) = Default::default();
        job.addresses.extend(self.slices.turn_to(fold, keys, self.share.until, core.io.unix_s()));
        job.copied.sent_bytes += self.relays().len() * self.slices.bytes();
        let listing = self.slices.listing(self.purpose(), self.share.until);
        Some(Stage::Listing(self.start(core, listing.page(size))))
    }

    fn finished(&self, core: &mut Core, search: SearchId) -> Option<Found> {
        core.net.finished(search).or_else(|| {
            let found = core
                .io
                .has_waited(self.stage_began, COMPARISON_SEARCH)
                .then(|| core.net.so_far(search))?;
            core.net.cancel(search);
            found
        })
    }

    fn end_listing(&mut self, context: &mut Context<'_>, search: SearchId) -> Option<Stage> {
        let Context { core, fold, keys, job, pace, .. } = context;
        if !job.terms.is_requested && pace.is_serving_request {
            // One page from stock relays can fill a slow line for minutes, and the requested copy would find its sources silent.
            core.net.cancel(search);
            return Some(Stage::BetweenPages);
        }
        core.net.keep_to(search, self.relays() - self.page.overflowed);
        self.found = self.finished(core, search)?;
        let Found { failed, holders, next, continuing, .. } = self.found;
        let answered = self.found.heard(RelaySet::ALL);
        let took = core.io.now - self.stage_began;
        pace.note_page(core, self.relays(), took);
        self.relays_took = took.saturating_sub(COMPARISON_ROUND_TRIPS * core.net.round_trip());
        // A relay without feeds sends envelopes whole, and those are in no slice.
        let listers = answered & core.net.with_feeds();
        let may_agree = (self.relays() - listers).is_empty() && self.page.overflowed.is_empty();
        self.agreed = self.page.agreed(self.relays()).filter(|_| may_agree).collect();
        let is_bulk = may_agree && self.is_bulk(core, job);
        self.listed_by_all = is_bulk.then(|| self.page.listed_by(self.relays()).collect());
        let is_copying = self.barren_pages == 0 && job.copied.copies() >= PAGES_GROW_AFTER_COPIES;
        let may_grow = is_bulk && next.is_some() && (is_copying || job.is_count());
        self.stride.note_page(self.relays_took, may_grow);
        let absent = self.relays() - answered - (failed & holders) - self.page.overflowed;
        if next.is_none() && !(continuing - absent).is_empty() {
            // The search was given up before it could say where the next page starts.
            self.share.targets = RelaySet::default();
        }
        self.do_without(core, absent);
        self.note_flawed(core, (self.share.sources - answered) | self.page.overflowed);
        for (relay, count) in self.page.counts() {
            *job.copied.listed.entry(relay).or_default() += count;
            job.copied.bytes += count * size_of::<ShortId>();
        }
        self.found.next = next.max(self.slices.floor());
        self.beyond.retain(|_, date| Some(*date) <= self.found.next);
        let is_new =
            |id: &ShortId| !self.beyond.contains_key(id) && !self.copied_early.contains_key(id);
        self.page.holders.retain(|id, _| is_new(id));
        self.copied_early.retain(|_, date| Some(*date) <= self.found.next);
        let is_sampled = job.terms.is_thrifty && next.is_some();
        let holders = self.share.sources & core.net.with_feeds();
        self.sample = is_sampled.then(|| self.page.pick(holders, &mut core.io.rng)).flatten();
        self.copy_evidence(core, fold, keys, job);
        Some(Stage::BetweenBatches)
    }

    fn copy_evidence(&mut self, core: &mut Core, fold: &Fold, keys: &mut Keys, job: &Job) {
        let Subject::Chat(scope) = job.terms.subject else { return };
        let Share { sources, targets, until, .. } = self.share;
        let since = self.found.next.unwrap_or(job.terms.since);
        // If no relay has any chat that we can find, nothing tells which of them have lost the traces of some that we cannot.
        let lacking = match self.page.holders.is_empty() && (since, until) == (0, None) {
            true => targets,
            false => self.page.lacking(sources, targets),
        };
        let unattested = lacking - self.attested;
        self.attested = self.attested | lacking;
        let (seconds, untraced) = self.traced.cover((since, until), lacking);
        let copies = [
            EvidenceCopy::of_traces(core, fold, keys, scope, seconds, (sources, untraced)),
            EvidenceCopy::of_attestations(
                core,
                fold,
                keys,
                scope,
                job.terms.since,
                (sources, unattested),
            ),
        ];
        self.evidence.extend(copies.into_iter().flatten());
    }

    /// For relays that have not answered. If they are in reach, they get another chance in a patient pass.
    fn do_without(&mut self, core: &Core, absent: RelaySet) {
        let slow = absent & core.net.reachable();
        self.drop_sources(core, absent);
        if !self.share.is_patient {
            let shares = apart(core, self.share.targets & slow).into_iter();
            self.split_off.extend(shares.map(|targets| Share {
                targets,
                is_patient: true,
                ..self.share
            }));
        }
        self.share.targets = self.share.targets - absent;
    }

    fn drop_sources(&mut self, core: &Core, relays: RelaySet) {
        let sources = self.share.sources & relays & core.net.reachable();
        if !self.share.is_patient && !sources.is_empty() {
            debug!(?sources, "a comparison goes on without waiting for some relays");
            let shares = apart(core, sources).into_iter();
            self.split_off.extend(shares.map(|sources| Share {
                sources,
                is_patient: true,
                ..self.share
            }));
        }
        self.share.sources = self.share.sources - relays;
    }

    /// For sources that have not shown all that they have of this page.
    fn note_flawed(&mut self, core: &Core, relays: RelaySet) {
        if !self.share.is_patient {
            return self.drop_sources(core, relays);
        }
        self.share.flawed = self.share.flawed | relays;
        for relay in relays.iter() {
            let faults = self.faults.entry(relay).or_default();
            faults.flawed_pages += 1;
            if faults.flawed_pages > COMPARISON_FLAWED_PAGES {
                self.drop_sources(core, relay.into());
            }
        }
    }
}

/// The relays that keep nothing of the job's subject from the Unix second `until` or before.
fn expired(core: &Core, job: &Job, until: Option<u64>) -> RelaySet {
    let until = until.filter(|_| job.terms.subject != Subject::Log);
    until.map(|until| core.net.expired_at(until, core.io.unix_s())).unwrap_or_default()
}

/// Each relay by itself, so that a liar holds up no honest one. If there are many, it is probably our own line that is slow.
fn apart(core: &Core, relays: RelaySet) -> Vec<RelaySet> {
    if relays.len() > core.net.majority() {
        vec![relays]
    } else {
        relays.iter().map(RelaySet::from).collect()
    }
}

/// Sets about an epoch's key if we lack it, and says whether to wait for it.
fn is_coming(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    epochs: &Epochs,
    epoch: folkmoot_protocol::ids::EventId,
) -> bool {
    if fold.authority.verdict(epoch).is_some_and(|verdict| verdict.counts()) {
        epochs.want(core, keys, epoch).is_some() && epochs.is_coming(core, fold, epoch)
    } else {
        epochs.try_for(core, keys, epoch)
    }
}

fn are_addresses_coming(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    epochs: &Epochs,
    subject: Subject,
) -> bool {
    if !fold.scopes.contains(&subject.scope()) {
        return false;
    }
    let unlinked = keys.keyring.unlinked(&fold.authority, subject.scope());
    let coming =
        unlinked.into_iter().filter(|&epoch| is_coming(core, fold, keys, epochs, epoch)).count();
    epochs.try_for_rivals(core, fold, keys, subject.scope()) || coming > 0
}
