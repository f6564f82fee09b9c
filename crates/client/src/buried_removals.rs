//! Looking for a removal or a rotation that lies under later events which do not cite it.
//!
//! After an absence a relay sends only the newest events of each rank, and their parents lead to the rest. But staff who sign at
//! the same moment, or in a partition, do not cite each other. A steward cites all that it knows when it packs the log. So if
//! more than a page has been signed since the last pack, we list the removals and rotations of that time, which have addresses
//! of their own. Our own log says how many to expect, so the list is taken in short spans that junk cannot make long.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::wire::Place;

use crate::core::Core;
use crate::crowding::Stragglers;
use crate::limits::*;
use crate::net::{Found, Incoming, Purpose, RelaySet, Search, SearchId, Topic};
use crate::payload::DecodedPayload;
use crate::rules;

#[derive(Debug, Default)]
pub struct BuriedRemovals {
    state: State,
    /// Envelopes from the streams of control events that took a place in a page and held no event of their publisher's.
    junk: usize,
    early: Option<Early>,
    /// It is asked once each time that we come online.
    has_asked_early: bool,
}

/// A first list, which goes out beside the first questions of a connection. It is usually all that is needed, and then a start
/// takes no longer for it.
#[derive(Debug)]
struct Early {
    search: SearchId,
    since: u64,
    staff_version: [u8; 32],
}

#[derive(Debug, Default)]
enum State {
    /// The relays have not been read since we last connected.
    #[default]
    Unread,
    /// They had been by this Unix second. While a steward is packing, its next pack does the work for us.
    Due(u64),
    Listing(Box<Listing>),
    Done,
}

#[derive(Debug)]
struct Listing {
    /// The Unix seconds that are left to list. The newest come first.
    since: u64,
    until: Option<u64>,
    /// A relay that is too slow for one span is not waited for again.
    relays: RelaySet,
    /// Those whose junk is too large to read on, and those whose junk may have filled the present span.
    left_out: BTreeSet<MemberKey>,
    passed_over: BTreeSet<MemberKey>,
    searches_left: u32,
    span: Option<Span>,
}

#[derive(Debug)]
struct Span {
    since: u64,
    search: SearchId,
    stragglers: Stragglers,
    /// How many removals and rotations of that time we held when we asked.
    held: usize,
    envelopes: Vec<Sent>,
}

#[derive(Debug)]
struct Sent {
    publisher: MemberKey,
    /// Its event, if the publisher signed that too.
    original: Option<EventId>,
    bytes: usize,
}

impl BuriedRemovals {
    pub fn is_searching(&self) -> bool {
        matches!(self.state, State::Listing(_))
    }

    pub fn note(&mut self, core: &Core, incoming: &Incoming, payload: Option<&DecodedPayload>) {
        let envelope = &incoming.event;
        let original = match payload {
            Some(DecodedPayload::Event(event)) if event.signer() == envelope.pubkey => {
                Some(event.id())
            }
            _ => None,
        };
        if let Some(Topic::Control(_)) = incoming.topic {
            self.junk += usize::from(original.is_none());
        } else if let State::Listing(listing) = &mut self.state
            && let Some(span) = &mut listing.span
            && core.net.is_from(span.search, incoming)
            && span.envelopes.len() < CROWDING_NOTED
        {
            let (publisher, bytes) = (envelope.pubkey, envelope.content.len());
            span.envelopes.push(Sent { publisher, original, bytes });
        }
    }

    /// `has_answers` says that the relays in reach have been read since we last connected.
    pub fn drive(&mut self, core: &mut Core, has_answers: bool) {
        if !has_answers {
            if let State::Listing(listing) = std::mem::take(&mut self.state) {
                listing.span.into_iter().for_each(|span| core.net.cancel(span.search));
            }
            return self.ask_early(core);
        }
        if let State::Unread = self.state {
            self.state = State::Due(core.io.unix_s());
        }
        if let State::Due(read_at) = self.state {
            self.state = self.plan(core, read_at);
            if self.early.take().is_some_and(|early| early.has_shown_all(core, &self.state)) {
                self.state = State::Done;
            }
        }
        if let State::Listing(listing) = &mut self.state
            && !listing.drive(core)
        {
            (self.state, self.junk, core.net.stirred) = (State::Done, 0, true);
        }
    }

    fn ask_early(&mut self, core: &mut Core) {
        if core.net.open().is_empty() || core.net.is_line_kept() {
            self.early.take().into_iter().for_each(|early| core.net.cancel(early.search));
            self.has_asked_early = false;
        } else if !std::mem::replace(&mut self.has_asked_early, true)
            && let State::Listing(listing) = self.plan(core, core.io.unix_s())
            && listing.held_dates(&core.authority, listing.since).len() <= REMOVALS_AT_ONCE / 2
        {
            let search = search(core, rules::rank_tiers(&core.authority).concat());
            let search = search.since(listing.since).sample(REMOVALS_AT_ONCE as u32);
            self.early = Some(Early {
                search: core.net.search(search.at(Priority::Rotation), &core.io),
                since: listing.since,
                staff_version: core.authority.staff_version(),
            });
        }
    }

    fn plan(&self, core: &mut Core, read_at: u64) -> State {
        let now = core.io.unix_s();
        let packed_at = packed_at(&core.authority, now);
        let since = packed_at.saturating_sub(RACE_S);
        let quiet_in = (packed_at + PACKING_GOES_ON_S).saturating_sub(now);
        if since > read_at {
            return State::Done;
        } else if quiet_in > 0 {
            core.io.wake_at(core.io.now + Duration::from_secs(quiet_in));
            return State::Due(read_at);
        }
        let mut by_rank = BTreeMap::<_, usize>::new();
        for event in core.authority.events().filter(|event| event.at() >= since) {
            *by_rank.entry(core.authority.rank(event.signer())).or_default() += 1;
        }
        if by_rank.into_values().max().unwrap_or(0) + self.junk < NEWEST_CONTROL as usize {
            return State::Done;
        }
        State::Listing(Box::new(Listing {
            since,
            until: None,
            relays: RelaySet::ALL,
            left_out: BTreeSet::new(),
            passed_over: BTreeSet::new(),
            searches_left: REMOVAL_SEARCHES,
            span: None,
        }))
    }
}

impl Early {
    /// Whether every relay that has been read has sent all that `planned` would ask for.
    fn has_shown_all(self, core: &mut Core, planned: &State) -> bool {
        let found = core.net.so_far(self.search).unwrap_or_default();
        core.net.cancel(self.search);
        matches!(planned, State::Listing(listing) if self.since <= listing.since)
            && self.staff_version == core.authority.staff_version()
            && (core.net.read() - found.answered).is_empty()
            && found.continuing.is_empty()
    }
}

impl Listing {
    /// Returns whether it goes on.
    fn drive(&mut self, core: &mut Core) -> bool {
        if let Some(span) = &mut self.span {
            let is_late = span.stragglers.are_late(core, &[span.search]);
            let so_far = is_late.then(|| core.net.so_far(span.search)).flatten();
            let Some(found) = so_far.or_else(|| core.net.finished(span.search)) else {
                return true;
            };
            core.net.cancel(span.search);
            if self.span.take().is_some_and(|span| !self.take_answer(core, &span, found)) {
                return false;
            }
        }
        // Whoever is about to be removed may have filled those addresses.
        core.net.is_line_kept() || self.ask(core)
    }

    fn ask(&mut self, core: &mut Core) -> bool {
        let mut staff = rules::rank_tiers(&core.authority).concat();
        staff.retain(|key| !self.left_out.contains(key) && !self.passed_over.contains(key));
        if staff.is_empty() || self.searches_left == 0 {
            return false;
        }
        self.searches_left -= 1;
        let dates = self.held_dates(&core.authority, self.since);
        let since = dates.get(REMOVALS_AT_ONCE).map_or(self.since, |_| dates[REMOVALS_AT_ONCE - 1]);
        let held = dates.partition_point(|&date| date >= since);
        let count = held.min(2 * REMOVALS_AT_ONCE) + UNKNOWN_REMOVALS;
        let search = search(core, staff).on(self.relays);
        let search = search.since(since).until(self.until).sample(count as u32);
        self.span = Some(Span {
            since,
            search: core.net.search(search, &core.io),
            stragglers: Stragglers::default(),
            held,
            envelopes: Vec::new(),
        });
        true
    }

    /// Returns whether there is more to list. A span that may have been cut short is asked for again, if that can help.
    fn take_answer(&mut self, core: &Core, span: &Span, found: Found) -> bool {
        if found.answered.len() >= core.net.majority() {
            self.relays = found.answered;
        }
        let (mut seen, mut junk) = (BTreeSet::new(), BTreeMap::<_, usize>::new());
        for &Sent { publisher, original, bytes } in &span.envelopes {
            let is_listed = |id| {
                core.authority.event_rank(id).is_some()
                    && core.authority.event(id).is_some_and(|event| belongs(event))
            };
            if !original.is_some_and(|id| is_listed(id) && seen.insert(id)) {
                *junk.entry(publisher).or_default() += bytes;
            }
        }
        let large = junk.iter().filter(|&(_, &bytes)| bytes > REMOVALS_JUNK_BYTES);
        self.left_out.extend(large.map(|(&publisher, _)| publisher));
        let has_learned = self.held_dates(&core.authority, span.since).len() > span.held;
        if !found.continuing.is_empty() && (has_learned || !junk.is_empty()) {
            self.passed_over.extend(junk.into_keys());
            return true;
        }
        self.passed_over.clear();
        self.until = Some(span.since.saturating_sub(1));
        span.since > self.since
    }

    /// The dates of the removals and rotations that we hold from `since` on and have yet to list, the newest first.
    fn held_dates(&self, authority: &Authority, since: u64) -> Vec<u64> {
        let left = since..=self.until.unwrap_or(u64::MAX);
        let held = authority.events().filter(|event| {
            left.contains(&event.at())
                && belongs(event)
                && rules::is_staff(authority, event.signer())
                && !self.left_out.contains(&event.signer())
        });
        let mut dates = Vec::from_iter(held.map(|event| event.at()));
        dates.sort_unstable_by(|a, b| b.cmp(a));
        dates
    }
}

fn search(core: &Core, staff: Vec<MemberKey>) -> Search {
    let addresses = vec![core.at(Place::Removals), core.at(Place::Rotations)];
    Search::new(Purpose::Control, addresses).by(staff).checked()
}

fn belongs(event: &ControlEvent) -> bool {
    event.action().is_removal() || matches!(event.action(), Action::Rotate { .. })
}

/// The Unix second up to which a steward has last packed the log, or 0. A pack is marked only once it has been saved.
///
/// Its signer chooses the date of a mark. So we believe none by former staff, and none that is further ahead than an honest
/// clock can be. If the last marks are such, an earlier one stands in.
fn packed_at(authority: &Authority, now: u64) -> u64 {
    let date_of = |mark: &ControlEvent| {
        let is_believed = *mark.action() == Action::Merge { packed: true }
            && rules::is_staff(authority, mark.signer())
            && authority.event_rank(mark.id()).is_some();
        let date = is_believed.then(|| {
            let parents = mark.parents().iter().filter_map(|&id| authority.event(id));
            parents.map(|parent| parent.at()).max().unwrap_or(0).min(mark.at())
        });
        date.filter(|&date| date <= now + UNCORRECTED_SLACK_S)
    };
    let last = authority.unpacked().iter().filter_map(|mark| date_of(mark)).min();
    let earlier = || authority.events().filter_map(|mark| date_of(mark)).max();
    last.or_else(earlier).unwrap_or(0).min(now)
}
