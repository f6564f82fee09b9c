//! Fetching events that relays have announced by id: each from one relay, and from the next if that one fails.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

use folkmoot_protocol::wire::{Filter, ShortId};

use super::link::{Asker, Links, Subscription};
use super::stream::STREAMS;
use super::{Lane, Net};
use crate::io::{Io, Map};
use crate::limits::*;

/// The same event may be wanted in two lanes, to be read and to be copied.
pub type WantId = (Lane, ShortId);

/// How an event came to be announced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// It has just happened. Holds the primary, if that should have delivered it.
    Live(Option<usize>),
    Search,
}

#[derive(Debug)]
pub struct Want {
    pub cause: Cause,
    holders: Links,
    tried: Links,
    /// Those too that stalled or refused. They may be asked again, but only after the others.
    asked: Links,
    /// The link whose allowance this takes up.
    first: usize,
    /// Every holder that has not failed is out of reach.
    parked: bool,
}

impl Want {
    fn can_wait(&self, lane: Lane) -> bool {
        self.cause == Cause::Search && matches!(lane, Lane::Chat | Lane::History)
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Graced {
    due: Duration,
    link: usize,
    lane: Lane,
    cause: Cause,
    ids: Vec<ShortId>,
    /// Of the oldest of them.
    date: u64,
}

#[derive(Debug)]
struct Fetch {
    lane: Lane,
    ids: Vec<ShortId>,
    sent: Duration,
    /// When it was sent, or the relay last delivered something wanted.
    progress: Duration,
    /// Later progress does not count, or a liar could hold a fetch up by serving its own junk drop by drop.
    latest: Duration,
    /// How many of its ids are of a backlog.
    leisurely: usize,
    /// Its ids have been given to other relays.
    overdue: bool,
    last_look: Duration,
}

#[derive(Debug, Default)]
pub struct Wants {
    all: Map<WantId, Want>,
    /// Each stream's announcements, until the primary has had its chance.
    graced: [BinaryHeap<Reverse<Graced>>; STREAMS],
    graced_ids: usize,
    primary_unread_until: Duration,
    ready: VecDeque<WantId>,
    /// Those of them that can wait, and have to until less is on its way.
    deferred: VecDeque<WantId>,
    parked: BTreeSet<WantId>,
    fetches: BTreeMap<(usize, Subscription), Fetch>,
}

impl Wants {
    pub fn awaits(&self, id: &WantId) -> bool {
        self.all.get(id).is_some_and(|want| !want.parked)
    }

    pub fn has(&self, id: &WantId) -> bool {
        self.all.contains_key(id)
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn unpark(&mut self) {
        for id in std::mem::take(&mut self.parked) {
            if let Some(want) = self.all.get_mut(&id).filter(|want| want.parked) {
                want.parked = false;
                self.ready.push_back(id);
            }
        }
    }
}

impl Net {
    /// Sets what is new in a live announcement aside, until the primary has had its chance.
    pub(super) fn announced_live(
        &mut self,
        link: usize,
        lane: Lane,
        mut ids: Vec<ShortId>,
        date: u64,
        io: &mut Io,
    ) {
        ids.retain(|id| !self.seen[lane as usize].contains_lately(id));
        if ids.is_empty() {
            return;
        }
        // One that replays for ever would otherwise wake us twice each time.
        if self.links[link].listening[lane as usize].ignored.is_some()
            && self.is_doubted(link, io.now)
        {
            return self.ignore_announcement(link, lane, self.links[link].age_s(date, io), io);
        }
        let cause = Cause::Live(self.answerable(link, lane, io.now));
        let half_trip = self.links[link].round_trip.unwrap_or_default().min(FETCH_PATIENCE.0) / 2;
        let due = io.now + self.grace(lane) + half_trip;
        self.wants.graced_ids += ids.len();
        self.wants.graced[lane as usize].push(Reverse(Graced {
            due,
            link,
            lane,
            cause,
            ids,
            date,
        }));
        self.stirred |= self.wants.graced_ids > GRACED_IDS;
        io.wake_at(due);
    }

    /// Forgets the oldest announcements if the primary has delivered them, which spares waking for them.
    fn drop_delivered(&mut self) {
        for queue in &mut self.wants.graced {
            let delivered = |Reverse(next): &Reverse<Graced>| {
                next.ids.iter().all(|id| self.seen[next.lane as usize].contains_lately(id))
            };
            while queue.peek().is_some_and(delivered) {
                self.wants.graced_ids -= queue.pop().map_or(0, |Reverse(done)| done.ids.len());
            }
        }
    }

    /// The driver has left frames from this relay unread for now.
    pub(super) fn backlogged(&mut self, index: usize, io: &Io) {
        if self.last_primary == Some(index) {
            self.wants.primary_unread_until = io.now + PRIMARY_GRACE.0;
        }
        // Its answers may be among them, and asking other relays too would give us yet more to read.
        let of_link = (index, Subscription(0))..=(index, Subscription(u64::MAX));
        for (_, fetch) in
            self.wants.fetches.range_mut(of_link).filter(|(_, fetch)| fetch.lane != Lane::Control)
        {
            fetch.progress = fetch.progress.max(io.now.min(fetch.sent + UNREAD_GRACE));
        }
    }

    /// Notes that a relay holds an event, which if live may be `age_s` old by now. Says whether we are now waiting for it.
    pub(super) fn announced(
        &mut self,
        index: usize,
        id: WantId,
        (cause, age_s): (Cause, u64),
        io: &mut Io,
    ) -> bool {
        if self.seen[id.0 as usize].contains(&id.1) {
            return false;
        }
        if let Some(want) = self.wants.all.get_mut(&id) {
            want.holders.add(index);
            if std::mem::take(&mut want.parked) {
                self.wants.ready.push_back(id);
            }
            // It may be among those that had no relay to go to.
            self.stirred |= !self.wants.ready.is_empty();
            return true;
        }
        if cause != Cause::Search && self.is_doubted(index, io.now) {
            self.ignore_announcement(index, id.0, age_s, io);
            return false;
        }
        let link = &mut self.links[index];
        if cause != Cause::Search && link.wanted >= WANTS_PER_RELAY {
            // Ask for the lot again once there is room, rather than lose it.
            self.rewind(id.0, age_s, Links::only(index), io);
            return false;
        }
        link.wanted += 1;
        let (holders, tried) = (Links::only(index), Links::default());
        self.wants
            .all
            .insert(id, Want { cause, holders, tried, asked: tried, first: index, parked: false });
        // A backlog of chat must not keep a ban or a key waiting.
        match (id.0, cause) {
            (Lane::Control, Cause::Live(_)) | (Lane::Desk, _) => self.wants.ready.push_front(id),
            (Lane::Control, _) if self.wants.ready.len() > PAGE.0 => {
                self.wants.ready.push_front(id)
            }
            _ => self.wants.ready.push_back(id),
        }
        self.stirred = true;
        true
    }

    /// The relay will be asked later what it has had since.
    fn ignore_announcement(&mut self, index: usize, lane: Lane, age_s: u64, io: &mut Io) {
        let listening = &mut self.links[index].listening[lane as usize];
        let since = *listening.ignored.get_or_insert(io.now);
        let before_s = age_s.saturating_sub((io.now - since).as_secs());
        listening.ignored_before_s = listening.ignored_before_s.max(before_s);
        io.due(since + IGNORED.0);
    }

    /// Ends the wait for an event, if there was one.
    pub(super) fn arrived(&mut self, id: &WantId) -> Option<Want> {
        let want = self.wants.all.remove(id)?;
        self.links[want.first].wanted -= 1;
        Some(want)
    }

    pub(super) fn fetch_progressed(&mut self, index: usize, now: Duration) {
        let of_link = (index, Subscription(0))..=(index, Subscription(u64::MAX));
        self.wants
            .fetches
            .range_mut(of_link)
            .for_each(|(_, fetch)| fetch.progress = fetch.progress.max(now.min(fetch.latest)));
    }

    /// A fetch has ended. `answered` says that the relay claims to have sent all that it has.
    pub(super) fn fetch_ended(
        &mut self,
        index: usize,
        subscription: Subscription,
        answered: bool,
        io: &Io,
    ) {
        let Some(fetch) = self.wants.fetches.remove(&(index, subscription)) else { return };
        let mut unserved = 0;
        for id in fetch.ids.iter().map(|&id| (fetch.lane, id)) {
            if let Some(want) = self.wants.all.get_mut(&id) {
                if answered {
                    want.tried.add(index);
                    unserved += 1;
                }
                // Otherwise it has been queued again already.
                if !fetch.overdue {
                    self.wants.ready.push_back(id);
                }
            }
        }
        self.links[index].charge(unserved, io.now);
    }

    pub(super) fn fetches_lost(&mut self, index: usize, io: &Io) {
        let lost: Vec<_> =
            self.wants.fetches.keys().filter(|key| key.0 == index).map(|key| key.1).collect();
        lost.into_iter().for_each(|subscription| self.fetch_ended(index, subscription, false, io));
    }

    pub(super) fn drive_fetches(&mut self, io: &mut Io) {
        self.drop_delivered();
        // If we have not read all that the primary sent, it is we who are late, and fetching chat would only slow us
        // more. Control events do not wait for that, or a primary could hide a rotation behind a flood.
        for (queue, patience) in
            [Duration::ZERO, Duration::ZERO, UNREAD_GRACE].into_iter().enumerate()
        {
            while let Some(&Reverse(Graced { due, lane, date, .. })) =
                self.wants.graced[queue].peek()
                && (self.wants.graced_ids > GRACED_IDS
                    || io.due(
                        self.wants
                            .primary_unread_until
                            .clamp(due, due + patience)
                            .max(due + self.allowance(lane)),
                    ) && !self.primary_is_coming(lane, date, due, io))
                && let Some(Reverse(Graced { link, lane, cause, ids, date, .. })) =
                    self.wants.graced[queue].pop()
            {
                self.wants.graced_ids -= ids.len();
                let age_s = self.links[link].age_s(date, io);
                ids.into_iter()
                    .for_each(|id| _ = self.announced(link, (lane, id), (cause, age_s), io));
            }
        }
        self.hedge(io);
        if !self.wants.ready.is_empty() || !self.wants.deferred.is_empty() {
            self.assign(io);
        }
    }

    /// Gives the ids of a slow fetch to other relays. It stays open, in case the slow one is the only honest one.
    fn hedge(&mut self, io: &mut Io) {
        let overload = self.grace(Lane::Chat) * 2;
        let allowances = Lane::ALL.map(|lane| self.allowance(lane));
        // A relay chooses its own round trip, so it is believed only up to a little over the nearest one's.
        let believable = (self.round_trip() * 2 + FETCH_PATIENCE.0).min(FETCH_PATIENCE.1);
        for (&(index, _), fetch) in
            self.wants.fetches.iter_mut().filter(|(_, fetch)| !fetch.overdue)
        {
            let least = if fetch.lane == Lane::Bulk { FETCH_PATIENCE.1 } else { FETCH_PATIENCE.0 };
            let patience =
                least + self.links[index].round_trip.unwrap_or_default().min(believable) * 3;
            let patience = patience.max(overload) + allowances[fetch.lane as usize];
            if io.is_overdue(fetch.progress + patience, &mut fetch.last_look) {
                fetch.overdue = true;
                self.wants.ready.extend(fetch.ids.iter().map(|&id| (fetch.lane, id)));
            }
        }
    }

    fn assign(&mut self, io: &mut Io) {
        let open = self.links_where(|link| link.is_open());
        let (mut under_way, mut stalled) = (vec![0; self.links.len()], Links::default());
        for (&(index, _), fetch) in &self.wants.fetches {
            under_way[index] += 1;
            if fetch.overdue {
                stalled.add(index);
            }
        }
        // The primary has had its chance at what is live, and a relay in debt has wasted our time before.
        let (mut order, primary) = (self.order.clone(), self.primary());
        order.sort_by_key(|&index| (!self.links[index].has_credit(io.now), Some(index) == primary));
        order.retain(|&index| {
            !stalled.has(index) && under_way[index] < 2 && self.links[index].can_ask(0, io)
        });

        // Every answer queues behind what is on its way, and a backlog of chat could fill a phone's line for seconds.
        // What is live waits for no room, so it takes up none, or liars could keep it all.
        let coming = self.wants.fetches.values().filter(|fetch| !fetch.overdue);
        let mut room = BACKLOG_IN_FLIGHT.saturating_sub(coming.map(|fetch| fetch.leisurely).sum());
        let Wants { ready, deferred, .. } = &mut self.wants;
        ready.extend(deferred.drain(..room.min(deferred.len())));
        self.stirred |= room > 0 && !deferred.is_empty() && !order.is_empty();

        let mut batches: BTreeMap<(usize, Lane), Vec<ShortId>> = BTreeMap::new();
        let mut later = VecDeque::new();
        while !order.is_empty()
            && let Some(id) = self.wants.ready.pop_front()
        {
            let Some(want) = self.wants.all.get_mut(&id) else { continue };
            let untried = want.holders.without(want.tried);
            let fresh =
                untried.without(want.asked).without(stalled).without(Links::ALL.without(open));
            let candidates = if fresh.is_empty() { untried } else { fresh };
            let can_wait = want.can_wait(id.0);
            if can_wait && room == 0 {
                self.wants.deferred.push_back(id);
            } else if untried.is_empty() {
                self.arrived(&id);
                self.stirred = true;
            } else if untried == untried.without(open) {
                want.parked = true;
                self.wants.parked.insert(id);
                self.stirred = true;
            } else if let Some(index) = order.iter().copied().find(|&index| candidates.has(index)) {
                want.asked.add(index);
                room -= usize::from(can_wait);
                let batch = batches.entry((index, id.0)).or_default();
                batch.push(id.1);
                if batch.len()
                    >= if id.0 == Lane::Bulk { BULK_FETCH } else { self.links[index].page(false) }
                {
                    order.retain(|&other| other != index);
                    // Bulk goes two deep, to keep the connection full.
                    self.stirred = true;
                }
            } else {
                later.push_back(id);
            }
        }
        later.into_iter().rev().for_each(|id| self.wants.ready.push_front(id));

        for ((index, lane), mut ids) in batches {
            if !self.links[index].can_ask(0, io) {
                self.wants.ready.extend(ids.into_iter().map(|id| (lane, id)));
                continue;
            }
            ids.sort_unstable();
            ids.dedup();
            let filter =
                Filter { short_ids: ids.clone(), limit: Some(ids.len()), ..Filter::default() };
            let wants = || ids.iter().filter_map(|&id| self.wants.all.get(&(lane, id)));
            let leisurely = wants().filter(|want| want.can_wait(lane)).count();
            let urgent = matches!(lane, Lane::Control | Lane::Bulk)
                || wants().any(|want| want.cause != Cause::Search);
            let latest = io.now + if urgent { FETCH_DEADLINE.0 } else { FETCH_DEADLINE.1 };
            let subscription = self.links[index].ask(Asker::Fetch, lane, false, &[filter], io);
            self.wants.fetches.insert(
                (index, subscription),
                Fetch {
                    lane,
                    ids,
                    sent: io.now,
                    progress: io.now,
                    latest,
                    leisurely,
                    overdue: false,
                    last_look: Duration::ZERO,
                },
            );
            io.wake_at(io.now + FETCH_PATIENCE.0);
        }
    }
}
