//! The relays, as the rest of the client sees them: one place to listen, search and publish, where each event arrives
//! once and undamaged however the relays behave. Knows nothing of what events mean.

mod fetch;
mod link;
mod listing;
mod pace;
mod probe;
mod publish;
mod search;
mod seen;
mod strain;
mod stream;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::wire::{
    Envelope, EnvelopeError, FromRelay, NostrId, Received, ShortId, Tag,
};

use self::fetch::{Cause, Wants};
pub use self::link::Links;
use self::link::{Asker, Link, State, Subscription};
use self::publish::Publication;
use self::search::Running;
pub use self::search::{Found, Search, SearchId};
use self::seen::Seen;
use self::strain::Strain;
use self::stream::{STREAMS, Stream};
use crate::io::{Io, Map};
use crate::limits::*;
use crate::shared::{self, Parsed, Shared};
use crate::{Connection, Output, RelayInfo, RelayStatus};

/// What an event was asked for, which decides who gets it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Control events and keys.
    Control,
    Desk,
    Chat,
    /// Packs, and key material that was asked for by name.
    Bulk,
    History,
    /// Signs of life in channels that are not followed.
    Unread,
    /// Events on their way to a relay that lacks them.
    Copy,
}

impl Lane {
    const ALL: [Self; 7] = [
        Self::Control,
        Self::Desk,
        Self::Chat,
        Self::Bulk,
        Self::History,
        Self::Unread,
        Self::Copy,
    ];
}

/// An event that has not been seen in its lane before.
#[derive(Debug)]
pub struct Incoming {
    pub lane: Lane,
    /// It came through a stream, and not from a search.
    pub live: bool,
    pub parsed: Arc<Parsed>,
}

#[derive(Debug)]
pub struct Net {
    links: Vec<Link>,
    /// The links, best first.
    order: Vec<usize>,
    /// The primary as the streams were last set up.
    last_primary: Option<usize>,
    /// How many have lately been replaced and then proved only late, and when that number last changed.
    late_primaries: (u32, Duration),
    strain: Strain,
    pub control_address: Tag,
    /// How many relays a community that talks on fewer than half of them needs, which must do to set a clock too.
    small_quorum: Option<usize>,
    /// The staff by rank, seniors first.
    benches: Vec<Vec<MemberKey>>,
    streams: [Stream; STREAMS],
    seen: [Seen; Lane::ALL.len()],
    wants: Wants,
    last_fetched: Duration,
    searches: BTreeMap<SearchId, Running>,
    publications: Map<NostrId, Publication>,
    expiries: BTreeSet<(Duration, NostrId)>,
    /// Envelopes that a relay will never take, for whoever can make new ones, and whether each was a copy.
    pub refused: Vec<(usize, Envelope, bool)>,
    /// Rotations that we have published, each with a relay that has just acknowledged it.
    pub rotation_acks: Vec<(EventId, usize)>,
    /// During a refill that the member asked for, how many relays each copy must reach.
    pub copies_needed: Option<usize>,
    unfilled: Links,
    attentive_until: Duration,
    forgiven: Duration,
    /// When a connection was last lost for what looked like a reason of our own.
    cut_off: Option<Duration>,
    serial: u64,
    shared: Option<Shared>,
    /// Something has happened that `drive`, or those who wait on us, may need to act on.
    pub stirred: bool,
}

impl Net {
    pub fn new(control_address: Tag, shared: Option<Shared>) -> Self {
        Self {
            links: Vec::new(),
            order: Vec::new(),
            last_primary: None,
            late_primaries: (0, Duration::ZERO),
            strain: Strain::default(),
            control_address,
            small_quorum: None,
            benches: Vec::new(),
            streams: Default::default(),
            seen: Lane::ALL.map(|lane| {
                Seen::new(
                    SEEN[usize::from(!matches!(lane, Lane::Chat | Lane::History | Lane::Copy))],
                )
            }),
            wants: Wants::default(),
            last_fetched: Duration::ZERO,
            searches: BTreeMap::new(),
            publications: Map::default(),
            expiries: BTreeSet::new(),
            refused: Vec::new(),
            rotation_acks: Vec::new(),
            copies_needed: None,
            unfilled: Links::default(),
            attentive_until: Duration::ZERO,
            forgiven: Duration::ZERO,
            cut_off: None,
            serial: 0,
            shared,
            stirred: true,
        }
    }

    /// Starts over on another list of relays. Rare enough that nothing is kept but what is being published.
    pub fn set_relays(&mut self, urls: &[String], io: &mut Io) {
        self.hang_up(io);
        let missed = self.shortest_gaps(io);
        self.links = urls.iter().map(|url| Link::new(url.clone(), io)).collect();
        for (lane, seconds) in Lane::ALL.into_iter().zip(missed) {
            self.rewind(lane, seconds, Links::ALL, io);
        }
        (self.wants, self.last_primary) = (Wants::default(), None);
        self.searches.clear();
        self.refused.clear();
        self.rotation_acks.clear();
        self.retarget_publications();
        self.reorder();
    }

    /// Drops every connection, to make them afresh.
    fn hang_up(&mut self, io: &mut Io) {
        (0..self.links.len()).for_each(|index| self.drop_link(index, io));
    }

    pub fn count(&self) -> usize {
        self.links.len()
    }

    pub fn majority(&self) -> usize {
        self.links.len() / 2 + 1
    }

    /// The largest minority. Any more relays than this include an honest one.
    pub fn most_liars(&self) -> usize {
        self.links.len().saturating_sub(1) / 2
    }

    fn links_where(&self, test: impl Fn(&Link) -> bool) -> Links {
        (0..self.links.len()).filter(|&index| test(&self.links[index])).collect()
    }

    pub fn open(&self) -> Links {
        self.links_where(Link::is_open)
    }

    /// Whether every relay has either been read or failed to connect, or has had time enough.
    pub fn is_decided(&self, io: &mut Io) -> bool {
        self.links.iter().all(|link| match link.state {
            State::Waiting { .. } => true,
            State::Connecting { since, .. } => !link.is_expected() || io.due(since + STRAGGLERS.0),
            State::Open { since, .. } => link.fresh.is_some() || io.due(since + STRAGGLERS.0),
        })
    }

    /// Whether every relay that is connected, or is being connected to, has shown the control events that it had at `time`.
    pub fn all_in_reach_answered(&self, time: Duration) -> bool {
        self.links.iter().all(|link| link.connection().is_none() || link.has_answered_since(time))
    }

    /// The relays that have sent us anything after `time`, and are still connected.
    pub fn heard_after(&self, time: Duration) -> Links {
        self.links_where(|link| link.is_open() && link.last_heard > time)
    }

    /// The relays that have shown their newest control events on this connection.
    pub fn read(&self) -> Links {
        self.links_where(|link| link.fresh.is_some())
    }

    /// Those of them that were asked at `time` or later.
    pub fn read_since(&self, time: Duration) -> Links {
        self.links_where(|link| link.fresh >= Some(time))
    }

    /// The relays that have shown the newest rotation we knew, and every control event that they had at `time`.
    pub fn vouching_since(&self, time: Duration) -> Links {
        self.links_where(|link| link.vouches_since(time))
    }

    /// The relays that have yet to show the newest rotation on this connection.
    pub fn unproven(&self) -> Links {
        self.links_where(|link| link.is_open() && !link.shown)
    }

    pub fn proved(&mut self, links: Links) {
        for (index, link) in self.links.iter_mut().enumerate() {
            link.shown |= links.has(index) && link.is_open();
        }
    }

    /// Keeps the relays' word fresh for a while, so that a send need not wait for it.
    pub fn attend(&mut self, io: &Io) {
        self.stirred |= self.attentive_until <= io.now;
        self.attentive_until = io.now + ATTENTIVE;
    }

    /// Has every relay show its newest control events again.
    pub fn probe_all(&mut self) {
        self.links.iter_mut().for_each(|link| link.probe_soon = true);
        self.stirred = true;
    }

    /// Whether a relay has wasted too much of our time to be believed on its own. Anyone who can publish junk can bring
    /// that on honest relays, so it counts only while most are in credit.
    fn is_doubted(&self, index: usize, now: Duration) -> bool {
        !self.links[index].has_credit(now)
            && self.links_where(|link| link.is_open() && link.has_credit(now)).count() * 2
                > self.open().count()
    }

    /// The `nth` best relay in reach, going round.
    pub fn best(&self, nth: usize) -> Option<usize> {
        let open = self.order.iter().copied().filter(|&index| self.links[index].is_open());
        open.cycle().nth(nth % self.links.len().max(1))
    }

    /// Every relay that can list ids, and the `nth` best of the rest: enough for one copy of everything, usually.
    pub fn thrifty(&self, nth: usize) -> Links {
        let plain = self.links_where(|link| link.is_open() && !link.announces());
        let chosen = self
            .order
            .iter()
            .copied()
            .filter(|&index| plain.has(index))
            .nth(nth % plain.count().max(1));
        Links::ALL.without(plain.without(chosen.into_iter().collect()))
    }

    /// Lets a lane deliver again what it has delivered before.
    pub fn forget(&mut self, lane: Lane) {
        self.seen[lane as usize].clear();
    }

    /// The same for some events only.
    pub fn forget_these(&mut self, lane: Lane, ids: &[ShortId]) {
        ids.iter().for_each(|id| self.seen[lane as usize].remove(id));
    }

    /// Spares us our own event coming back.
    pub fn ignore(&mut self, lane: Lane, id: NostrId, io: &Io) {
        self.remember(lane, id.short(), io.now);
    }

    /// To the nearest relay.
    pub fn round_trip(&self) -> Duration {
        self.links.iter().filter_map(|link| link.round_trip).min().unwrap_or_default()
    }

    pub fn status(&self) -> Vec<RelayStatus> {
        let primary = self.primary();
        self.links
            .iter()
            .enumerate()
            .map(|(index, link)| link.status(primary == Some(index)))
            .collect()
    }

    fn index_of(&self, connection: Connection) -> Option<usize> {
        self.links.iter().position(|link| link.connection() == Some(connection))
    }

    pub fn connected(&mut self, connection: Connection, info: RelayInfo, io: &mut Io) {
        let Some(index) = self.index_of(connection).filter(|&index| !self.links[index].is_open())
        else {
            return;
        };
        // Losing most relays at once usually means losing our own network, and then this says that it is back.
        if !self.links[index].is_expected() && self.open().count() < self.majority() {
            self.summon_absent(io);
        }
        self.links[index].opened(connection, info, io);
        self.republish(index);
        self.wants.unpark();
        self.stirred = true;
        self.correct_clock(io);
    }

    pub fn set_quorum(&mut self, quorum: usize, io: &mut Io) {
        let small = Some(quorum).filter(|&quorum| quorum < self.majority());
        if std::mem::replace(&mut self.small_quorum, small) != small {
            self.correct_clock(io);
        }
    }

    /// Keeps our own clock if a third of the relays that tell the time agree with it, or if those that do not could all
    /// be liars. Otherwise takes the middle one of theirs.
    fn correct_clock(&self, io: &mut Io) {
        // The first few to answer may all be liars.
        let more_coming = self.links.iter().any(|link| link.is_expected() && !link.is_open());
        if more_coming && self.open().count() < self.small_quorum.unwrap_or(self.majority()) {
            return;
        }
        let mut clocks: Vec<i64> = self.links.iter().filter_map(|link| link.clock_ms).collect();
        clocks.sort_unstable();
        let agreeing =
            clocks.iter().filter(|clock| clock.unsigned_abs() <= CLOCK_TOLERANCE_MS).count();
        let needed = self.small_quorum.unwrap_or(self.links.len().div_ceil(2));
        let outvoted = agreeing * 3 < clocks.len() && clocks.len() - agreeing >= needed;
        let middle = clocks.get(clocks.len() / 2).filter(|_| outvoted);
        // A `Date` header is rounded down.
        io.correction_ms = middle.map_or(0, |middle| middle.saturating_add(500));
    }

    /// Our clock has jumped. After a sleep the connections are probably dead, and in any case the relays' clocks must
    /// be read again.
    pub fn clock_jumped(&mut self, jump_ms: i64, io: &mut Io) {
        self.hang_up(io);
        self.links.iter_mut().for_each(|link| link.clock_jumped(jump_ms));
    }

    pub fn backlog(&mut self, connection: Connection, io: &Io) {
        self.index_of(connection).into_iter().for_each(|index| self.backlogged(index, io));
    }

    pub fn disconnected(&mut self, connection: Connection, io: &mut Io) {
        if let Some(index) = self.index_of(connection) {
            self.lose_link(index, io);
        }
    }

    fn drop_link(&mut self, index: usize, io: &mut Io) {
        if let Some(connection) = self.links[index].connection() {
            io.outputs.push_back(Output::Disconnect(connection));
            self.lose_link(index, io);
        }
    }

    fn lose_link(&mut self, index: usize, io: &mut Io) {
        let link = &mut self.links[index];
        let own =
            link.listening.iter().filter_map(|listening| listening.resuming).chain(link.probe);
        own.chain(link.vetting.reset()).for_each(|search| _ = self.searches.remove(&search));
        let was_open = link.is_open();
        link.closed(io);
        if was_open {
            let was_away = io.resumed.is_some_and(|resumed| resumed + SILENCE > io.now);
            if was_away || self.count() - self.open().count() >= self.majority() {
                self.cut_off = Some(io.now);
            }
            self.searches.values_mut().for_each(|running| running.link_lost(index));
            self.fetches_lost(index, io);
        } else {
            self.correct_clock(io);
        }
        self.stirred = true;
    }

    /// When we ourselves last stopped or lost the network. A wait that spans that time says little about the relays.
    pub fn interrupted(&self, io: &Io) -> Option<Duration> {
        self.cut_off.max(io.resumed)
    }

    /// Whether a search may have given up on some relay because of that. Liars are the quickest to answer.
    pub fn was_cut_short(&self, found: &Found, io: &Io) -> bool {
        found.answered.count() < self.count() && self.interrupted(io) > Some(found.began)
    }

    pub fn receive(
        &mut self,
        connection: Connection,
        frame: &str,
        io: &mut Io,
    ) -> Option<Incoming> {
        let index = self.index_of(connection).filter(|&index| self.links[index].is_open())?;
        self.links[index].last_heard = io.now;
        match FromRelay::parse(frame)? {
            FromRelay::Event { subscription, json } => {
                return self.event(index, Subscription(subscription), json, io);
            }
            FromRelay::Have { subscription, ids, oldest } => {
                self.have(index, Subscription(subscription), ids, oldest, io)
            }
            FromRelay::EndOfStored { subscription } => {
                self.ended(index, Subscription(subscription), None, io)
            }
            FromRelay::Closed { subscription, reason } => {
                self.ended(index, Subscription(subscription), Some(&reason), io)
            }
            FromRelay::Ok { id, accepted, reason } => {
                self.acknowledged(index, id, accepted, &reason, io)
            }
        }
        None
    }

    fn asker(&self, index: usize, subscription: Subscription) -> Option<Asker> {
        self.links[index].questions.get(&subscription).map(|question| question.asker)
    }

    fn event(
        &mut self,
        index: usize,
        subscription: Subscription,
        json: &str,
        io: &mut Io,
    ) -> Option<Incoming> {
        let (lane, live) = (subscription.lane()?, subscription.is_live());
        // The lane decides how an event is judged, so a relay may not pick one that we did not ask in.
        let asker = if live { None } else { Some(self.asker(index, subscription)?) };
        if live && lane as usize >= STREAMS {
            return None;
        }
        // Copies are common and need not be parsed. A false id only makes the relay's own copy count for nothing.
        let named = Received::claimed_id(json);
        let claimed = named.filter(|_| live).map(|id| id.short());
        if let Some(id) = claimed.filter(|id| self.seen[lane as usize].contains_lately(id)) {
            self.shown_late(index, &[id], io);
            return None;
        }
        let parsed = shared::parse(&self.shared, lane, (named, json));
        if let Some(Asker::Search(search)) = asker {
            let date = parsed.as_ref().map(|parsed| parsed.event.created_at).ok();
            let date = date.or_else(|| Received::claimed_date(json)).unwrap_or(u64::MAX);
            // Every copy is kept until its relay takes it, so no more are made than were asked for.
            if !self.listed((search, index, subscription), &[], date, io.now) && lane == Lane::Copy
            {
                return None;
            }
        }
        let parsed = match parsed {
            Ok(parsed) => parsed,
            Err(error) => {
                self.links[index].damaged += u64::from(error == EnvelopeError::Damaged);
                return None;
            }
        };
        let (event, id) = (&parsed.event, parsed.event.id.short());
        if claimed != Some(id) && self.seen[lane as usize].contains(&id) {
            return None;
        }
        // An id leaves out the signature, without which a copy is no use.
        if lane == Lane::Copy && event.authenticate().is_err() {
            self.links[index].damaged += 1;
            return None;
        }
        if lane == Lane::Copy && asker == Some(Asker::Fetch) && !self.wants.has(&(lane, id)) {
            return None;
        }
        self.remember(lane, id, io.now);
        let want = if self.wants.is_empty() { None } else { self.arrived(&(lane, id)) };
        let stale = self.links[index].is_stale(event.created_at, io);
        if live && stale {
            self.links[index].charge(1, io.now);
            if self.primary() == Some(index) && !self.links[index].has_credit(io.now) {
                self.demote(index);
            }
        } else if live {
            self.links[index].delivered(io.now);
            if self.last_primary == Some(index) {
                self.strain.primary_delivered(lane, event.created_at, io.now);
            }
            if let Some(stream) = self.streams.get_mut(lane as usize) {
                stream.pace.events += 1;
                // Nothing else may wake a client that only reads.
                self.stirred |= stream.pace.events % 64 == 0;
            }
        }
        let announced_live = want.as_ref().is_some_and(|want| want.cause != Cause::Search);
        if let Some(want) = want {
            // A search may have been waiting for nothing else.
            self.stirred |= live && !self.searches.is_empty();
            if !live {
                self.last_fetched = io.now;
                self.fetch_progressed(index, io.now);
            }
            if announced_live && !live {
                if stale {
                    self.links[index].charge(1, io.now);
                } else if let Cause::Live(Some(primary)) = want.cause
                    && primary != index
                    && event.created_at.saturating_add(NEWS_S) >= self.links[index].unix_s(io)
                {
                    self.missed(primary, (lane, id), io);
                }
            }
        }
        Some(Incoming { lane, live: live || announced_live, parsed })
    }

    fn have(
        &mut self,
        index: usize,
        subscription: Subscription,
        ids: Vec<ShortId>,
        oldest: u64,
        io: &mut Io,
    ) {
        let Some(lane) = subscription.lane().filter(|_| !ids.is_empty()) else { return };
        if subscription.is_live() && (lane as usize) < STREAMS {
            if self.links[index].is_stale(oldest, io) {
                self.links[index].charge(ids.len() as u32, io.now);
            }
            self.shown_late(index, &ids, io);
            self.announced_live(index, lane, ids, oldest, io);
        } else if let Some(Asker::Search(search)) = self.asker(index, subscription) {
            _ = self.listed((search, index, subscription), &ids, oldest, io.now);
        }
    }

    /// The stored events of a subscription have all come, or the relay has ended it with a `refusal`.
    fn ended(
        &mut self,
        index: usize,
        subscription: Subscription,
        refusal: Option<&str>,
        io: &mut Io,
    ) {
        let link = &mut self.links[index];
        let question = link.questions.remove(&subscription);
        let stream = link
            .listening
            .iter()
            .position(|listening| listening.subscription == Some(subscription));
        match (refusal, &question) {
            (Some(reason), _) if question.is_some() || stream.is_some() => link.refused(reason, io),
            (None, Some(question)) => link.question_answered(question.sent, io),
            _ => return,
        }
        self.stirred = true;
        if let Some(stream) = stream {
            link.listening[stream].confirmed = true;
            if refusal.is_some() {
                link.listening[stream].interrupt(link.answered, io.now);
                link.fresh = link.fresh.filter(|_| stream != Lane::Control as usize);
            }
            return;
        }
        if refusal.is_none() {
            link.close(subscription, io);
        }
        match question.map(|question| question.asker) {
            Some(Asker::Search(search)) => {
                self.page_ended((search, index, subscription), refusal.is_none(), io)
            }
            Some(Asker::Fetch) => self.fetch_ended(index, subscription, refusal.is_none(), io),
            Some(Asker::Stream) | None => {}
        }
    }

    pub fn drive(&mut self, io: &mut Io) {
        (0..self.links.len()).for_each(|index| self.drive_link(index, io));
        if io.now >= self.forgiven + FORGIVENESS {
            self.forgiven = io.now;
            self.links.iter_mut().for_each(|link| link.demerits = link.demerits.div_ceil(2));
        }
        self.measure_strain(io);
        self.drive_streams(io);
        self.drive_probes(io);
        self.drive_fetches(io);
        self.drive_searches(io);
    }

    /// Whether a relay has been away for a while, and all the others have been answering for longer. Whatever a majority
    /// has saved then reaches us without it, though three lie. Staff have to get things saved, for which liars need not help.
    fn can_spare(&self, index: usize, now: Duration) -> bool {
        let lately =
            if now < self.attentive_until { now.saturating_sub(STEADY) } else { Duration::ZERO };
        let is_steady = |link: &Link| {
            matches!(link.state, State::Open { since, .. } if since + SILENCE <= now)
                && link.vouches_since(lately)
        };
        self.links.len() >= RELAYS_WITH_ONE_TO_SPARE
            && self.small_quorum.is_none()
            && !self.is_staff()
            && self.links[index].is_long_gone()
            && self.links_where(is_steady).count() + 1 == self.links.len()
    }

    /// The relays that we are waiting to try again are tried now, and waited for.
    pub fn summon_absent(&mut self, io: &Io) {
        for link in self.links.iter_mut().filter(|link| link.connection().is_none()) {
            link.state = State::Waiting { until: io.now, leisure: Duration::ZERO };
            link.summoned = true;
        }
    }

    fn drive_link(&mut self, index: usize, io: &mut Io) {
        let spare = !self.links[index].is_open() && self.can_spare(index, io.now);
        let link = &mut self.links[index];
        let deadline = match link.state {
            State::Waiting { until, leisure } => {
                if io.due(if spare { until + leisure } else { until }) {
                    self.serial += 1;
                    let connection = Connection(self.serial);
                    link.state = State::Connecting { connection, since: io.now };
                    io.outputs.push_back(Output::Connect { connection, url: link.url.clone() });
                    io.wake_at(io.now + SILENCE);
                }
                return;
            }
            State::Connecting { since, .. } => Some(since + SILENCE),
            State::Open { .. } => link.deadline(),
        };
        if deadline.is_some_and(|deadline| io.is_overdue(deadline, &mut link.last_look)) {
            self.drop_link(index, io);
            self.demote(index);
        }
    }
}
