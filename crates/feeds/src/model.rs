//! The simplest relay that follows docs/reference/feeds.md: a list of envelopes in memory, searched from end to end. Tests and
//! simulations run it on a virtual clock. It enforces none of the limits, and checks no signatures but write proofs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::limits::{CLOSES_AFTER, REFILLED_AFTER, skip_after};
use crate::{
    AddressSet, Addresses, AuthorSet, Cursor, DateCursor, Envelope, Filter, Form, Incarnation,
    KnownSets, Places, Position, Priority, Range, Reply, Request, Resolver, SetName, ShortId,
    Start, WriteKey,
};

/// A feed's turn ends once it has this much, so that more urgent records can pass.
const TURN_BYTES: usize = 1_400;

/// A feed that starts further back than this is sent only what is newer.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Debug, Clone)]
struct Entry {
    offset: u64,
    id: ShortId,
    envelope: Envelope,
    arrived: Duration,
    refilled: bool,
}

#[derive(Debug, Clone)]
struct Feed {
    priority: Priority,
    form: Form,
    interval: Duration,
    filter: Filter,
    /// Every match below this has been sent or skipped.
    offset: u64,
    /// It is not written to again before this, unless a sync is waiting.
    quiet_until: Duration,
}

#[derive(Debug, Clone)]
struct Alert {
    set: Arc<AddressSet>,
    armed: Places,
    since: u64,
    /// Every match below this has been told of.
    offset: u64,
    interval: Option<Duration>,
    told_at: Duration,
}

#[derive(Debug, Clone, Default)]
struct Client {
    resolver: Resolver,
    alerts: BTreeMap<u32, Alert>,
    feeds: BTreeMap<u32, Feed>,
    answers: BTreeMap<Priority, VecDeque<Reply>>,
    /// The last turn at the priority of chat was an answer's.
    has_fetched: bool,
    /// The request, priority and offset of each unanswered sync.
    syncs: VecDeque<(u32, Priority, u64)>,
}

#[derive(Debug, Clone, Default)]
struct Log {
    entries: Vec<Entry>,
    end: u64,
}

/// To make a backup, clone it. To restore one, [`restart`](Self::restart) the clone.
#[derive(Debug, Clone)]
pub struct Relay {
    log: Log,
    stored: BTreeSet<ShortId>,
    /// Where each began, the current one last.
    incarnations: Vec<Position>,
    clients: BTreeMap<usize, Client>,
    sets: BTreeMap<SetName, Arc<AuthorSet>>,
    address_sets: BTreeMap<SetName, Arc<AddressSet>>,
}

impl KnownSets for BTreeMap<SetName, Arc<AuthorSet>> {
    fn get(&self, name: &SetName) -> Option<Arc<AuthorSet>> {
        Self::get(self, name).cloned()
    }

    fn insert(&mut self, set: Arc<AuthorSet>) {
        Self::insert(self, set.name(), set);
    }
}

/// The envelope's write proof is not for its author.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WrongProof;

impl Relay {
    pub fn new(incarnation: Incarnation) -> Self {
        let incarnations = vec![Position { incarnation, offset: 0 }];
        Self {
            log: Log::default(),
            stored: BTreeSet::new(),
            incarnations,
            clients: BTreeMap::new(),
            sets: BTreeMap::new(),
            address_sets: BTreeMap::new(),
        }
    }

    /// Drops every connection, and comes back with whatever is stored.
    pub fn restart(&mut self, incarnation: Incarnation) {
        self.log.entries.retain(|entry| !entry.envelope.ephemeral);
        self.log.end = self.log.entries.last().map_or(0, |entry| entry.offset + 1);
        self.incarnations.push(Position { incarnation, offset: self.log.end });
        self.clients.clear();
        self.sets.clear();
        self.address_sets.clear();
    }

    /// The stored envelopes, in the order of their arrival.
    pub fn envelopes(&self) -> impl Iterator<Item = &Envelope> {
        self.log.stored().map(|entry| &entry.envelope)
    }

    /// Loses envelopes without a word, as a liar or a failing disk would.
    pub fn retain(&mut self, mut keep: impl FnMut(&Envelope) -> bool) {
        self.log.entries.retain(|entry| keep(&entry.envelope));
        self.stored = self.log.stored().map(|entry| entry.id).collect();
    }

    pub fn accept(
        &mut self,
        envelope: Envelope,
        now: Duration,
        unix_s: u64,
    ) -> Result<(), WrongProof> {
        if envelope.write.is_some_and(|proof| !proof.allows(envelope.author)) {
            return Err(WrongProof);
        }
        let id = envelope.id().short();
        if envelope.ephemeral || self.stored.insert(id) {
            let refilled = unix_s.saturating_sub(envelope.created_at) > REFILLED_AFTER.as_secs();
            self.log.entries.push(Entry {
                offset: self.log.end,
                id,
                envelope,
                arrived: now,
                refilled,
            });
            self.log.end += 1;
        }
        Ok(())
    }

    pub fn disconnect(&mut self, client: usize) {
        self.clients.remove(&client);
    }

    pub fn clients(&self) -> impl Iterator<Item = usize> {
        self.clients.keys().copied()
    }

    fn resolve(&self, position: Position) -> u64 {
        let known =
            self.incarnations.iter().position(|each| each.incarnation == position.incarnation);
        let end = |index: usize| {
            self.incarnations.get(index + 1).map_or(self.log.end, |next| next.offset)
        };
        known.map_or(0, |index| position.offset.min(end(index)))
    }

    pub fn handle(&mut self, client: usize, request: Request, now: Duration) {
        let Client { resolver, answers, .. } = self.clients.entry(client).or_default();
        if let Some(wanted) = resolver.handle(request, &mut self.sets) {
            answers.entry(Priority::Rotation).or_default().push_back(wanted);
        }
        for request in Vec::from_iter(std::iter::from_fn(|| resolver.poll_whole())) {
            self.serve(client, request, now);
        }
    }

    fn serve(&mut self, client: usize, request: Request, now: Duration) {
        let (priority, replies) = match request {
            Request::Authors { .. } | Request::Define { .. } | Request::Defer { .. } => return,
            Request::Open { feed, priority, form, interval_ms, start, filter } => {
                let replaced = self.clients.get(&client).and_then(|client| client.feeds.get(&feed));
                let offset = match start {
                    Start::Beginning => 0,
                    Start::At(position) => self.resolve(position),
                    Start::Continue => replaced.map_or(self.log.end, |feed| feed.offset),
                };
                let incarnation = self.incarnations[self.incarnations.len() - 1].incarnation;
                let mut replies =
                    vec![Reply::Opened { feed, position: Position { incarnation, offset } }];
                let old = self
                    .log
                    .matches(&filter, offset)
                    .take_while(|entry| entry.arrived + MEMORY < now);
                let skipped =
                    old.last().map(|entry| entry.offset + 1).filter(|_| start != Start::Continue);
                replies.extend(skipped.map(|offset| Reply::Skipped { feed, offset }));
                let (interval, offset) =
                    (Duration::from_millis(interval_ms.into()), skipped.unwrap_or(offset));
                let open = Feed { priority, form, interval, filter, offset, quiet_until: now };
                self.clients.entry(client).or_default().feeds.insert(feed, open);
                // Before any record of the new feed, whatever its priority.
                (Priority::Rotation, replies)
            }
            Request::Close { feed } => {
                let Client { feeds, alerts, .. } = self.clients.entry(client).or_default();
                feeds.remove(&feed);
                alerts.remove(&feed);
                return;
            }
            Request::Alert { alert: number, addresses, armed, since, from, interval_ms } => {
                let interval = interval_ms.map(|ms| Duration::from_millis(ms.into()));
                let reply = match self.address_set(addresses) {
                    None => Reply::Refused { number, reason: "invalid: unknown set".into() },
                    Some(set) => {
                        let mut alert =
                            Alert { set, armed, since, offset: from, interval, told_at: now };
                        let none =
                            Reply::News { alert: number, offset: self.log.end, places: Vec::new() };
                        let first = alert.tell(number, &self.log, now).unwrap_or(none);
                        self.clients.entry(client).or_default().alerts.insert(number, alert);
                        first
                    }
                };
                (Priority::Rotation, vec![reply])
            }
            Request::Fetch { request, priority, signatures, ids } => {
                let form = Form { whole_below: u32::MAX, signatures };
                let found =
                    ids.iter().filter_map(|id| self.log.stored().rfind(|entry| entry.id == *id));
                let replies = records(request, found, form, None);
                (
                    priority,
                    replies.into_iter().chain([Reply::End { request, rest: None }]).collect(),
                )
            }
            Request::List { request, priority, form, limit, range, filter } => {
                let (page, rest) = self.log.page(&filter, range, limit as usize);
                let replies = records(request, page.into_iter(), form, None);
                (priority, replies.into_iter().chain([Reply::End { request, rest }]).collect())
            }
            Request::Sync { request, priority } => {
                return self.clients.entry(client).or_default().syncs.push_back((
                    request,
                    priority,
                    self.log.end,
                ));
            }
        };
        self.clients
            .entry(client)
            .or_default()
            .answers
            .entry(priority)
            .or_default()
            .extend(replies);
    }

    fn address_set(&mut self, addresses: Addresses) -> Option<Arc<AddressSet>> {
        match addresses {
            Addresses::Named(name) => self.address_sets.get(&name).cloned(),
            Addresses::Listed(addresses) => {
                let set = Arc::new(AddressSet::new(addresses));
                Some(self.address_sets.entry(set.name()).or_insert(set).clone())
            }
        }
    }

    /// When [`Self::poll`] will next have something for a client, if nothing more happens.
    pub fn due(&self, client: usize) -> Option<Duration> {
        let client = self.clients.get(&client)?;
        if !client.syncs.is_empty() || client.answers.values().any(|answers| !answers.is_empty()) {
            return Some(Duration::ZERO);
        }
        let behind = |feed: &&Feed| self.log.matches(&feed.filter, feed.offset).next().is_some();
        let alerts = client.alerts.values().filter(|alert| alert.news(&self.log).next().is_some());
        let feeds = client.feeds.values().filter(behind).map(|feed| feed.quiet_until);
        feeds.chain(alerts.filter_map(Alert::due)).min()
    }

    /// The records of a client's most urgent turn. A relay with a fast line calls this until there are none.
    pub fn poll(&mut self, client: usize, now: Duration) -> Option<(Priority, Vec<Reply>)> {
        self.poll_among(client, &Priority::ALL, now)
    }

    /// The same, of these priorities alone. A relay with a full line gives live chat and history their turns apart.
    pub fn poll_among(
        &mut self,
        client: usize,
        priorities: &[Priority],
        now: Duration,
    ) -> Option<(Priority, Vec<Reply>)> {
        let client = self.clients.get_mut(&client)?;
        for &priority in priorities {
            // Pulled chat has its ids and its fetches at one priority, and they take turns.
            let has_answers = client.answers.get(&priority).is_some_and(|all| !all.is_empty());
            if priority == Priority::Chat && has_answers && std::mem::take(&mut client.has_fetched)
            {
                let feeds = client.feeds.iter_mut();
                let mut due =
                    feeds.filter(|(_, it)| it.priority == priority && it.quiet_until <= now);
                if let Some(replies) = due.find_map(|(&feed, it)| it.turn(feed, &self.log, now)) {
                    return Some((priority, replies));
                }
            }
            if let Some(answer) = client.answers.get_mut(&priority).and_then(VecDeque::pop_front) {
                client.has_fetched |= priority == Priority::Chat;
                return Some((priority, vec![answer]));
            }
            let hurried = client.syncs.iter().any(|&(_, covered, _)| priority <= covered);
            let mut feeds: Vec<_> =
                client.feeds.iter_mut().filter(|(_, feed)| feed.priority == priority).collect();
            feeds.sort_by_key(|(_, feed)| feed.offset);
            for (&number, feed) in
                feeds.into_iter().filter(|(_, feed)| hurried || feed.quiet_until <= now)
            {
                if let Some(replies) = feed.turn(number, &self.log, now) {
                    return Some((priority, replies));
                }
            }
            let is_covered = |&(_, covered, offset): &(u32, Priority, u64)| {
                client.feeds.values().all(|feed| feed.priority > covered || feed.offset >= offset)
            };
            let sync = client.syncs.pop_front_if(|sync| sync.1 == priority && is_covered(sync));
            let is_due = |alert: &Alert| {
                sync.is_some()
                    || priority == Priority::Admission && alert.due().is_some_and(|at| at <= now)
            };
            let due = client.alerts.iter_mut().filter(|(_, alert)| is_due(alert));
            let news = due.filter_map(|(&number, alert)| alert.tell(number, &self.log, now));
            let synced = sync.map(|(request, _, offset)| Reply::Synced { request, offset });
            let replies = Vec::from_iter(news.chain(synced));
            if !replies.is_empty() {
                return Some((priority, replies));
            }
        }
        None
    }
}

impl Feed {
    fn turn(&mut self, feed: u32, log: &Log, now: Duration) -> Option<Vec<Reply>> {
        let takes_ephemeral = self.priority.carries_ephemeral();
        let is_carried = |entry: &&Entry| takes_ephemeral || !entry.envelope.ephemeral;
        let mut matches = log.matches(&self.filter, self.offset).filter(is_carried).peekable();
        let Some(first) = matches.peek() else {
            self.offset = log.end;
            return None;
        };
        if first.arrived + self.interval + skip_after(self.priority) < now {
            self.offset = log.end;
            return Some(vec![Reply::Skipped { feed, offset: log.end }]);
        }
        let (mut turn, mut bytes) = (Vec::new(), 0);
        while let Some(entry) = matches.next_if(|_| bytes < TURN_BYTES) {
            let whole = entry.is_whole(self.form, true);
            bytes += if whole { entry.envelope.content.len() } else { size_of::<ShortId>() };
            turn.push(entry);
        }
        self.offset = matches.peek().map_or(log.end, |entry| entry.offset);
        if self.offset == log.end {
            self.quiet_until = now + self.interval;
        }
        let mut replies = records(feed, turn.into_iter(), self.form, Some(&self.filter));
        replies.push(Reply::Reached { feed, offset: self.offset });
        Some(replies)
    }
}

impl Alert {
    fn due(&self) -> Option<Duration> {
        Some(self.told_at + self.interval?)
    }

    fn news<'a>(&'a self, log: &'a Log) -> impl Iterator<Item = u32> {
        let first = log.entries.partition_point(|entry| entry.offset < self.offset);
        let envelopes = log.entries[first..].iter().map(|entry| &entry.envelope);
        let matches = envelopes.filter(|it| !it.ephemeral && it.created_at >= self.since);
        let places = matches.flat_map(|it| &it.addresses).filter_map(|it| self.set.place(it));
        places.filter(|&place| self.armed.contains(place))
    }

    fn tell(&mut self, alert: u32, log: &Log, now: Duration) -> Option<Reply> {
        let mut places = Vec::from_iter(self.news(log));
        places.retain(|&place| self.armed.remove(place));
        self.offset = self.offset.max(log.end);
        (!places.is_empty()).then(|| {
            self.told_at = now;
            Reply::News { alert, offset: log.end, places }
        })
    }
}

impl Entry {
    fn is_whole(&self, form: Form, on_feed: bool) -> bool {
        let small = form.takes_whole(self.envelope.content.len());
        self.envelope.ephemeral || (small && !(on_feed && self.refilled))
    }
}

impl Log {
    fn stored(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        self.entries.iter().filter(|entry| !entry.envelope.ephemeral)
    }

    fn matches<'a>(&'a self, filter: &'a Filter, from: u64) -> impl Iterator<Item = &'a Entry> {
        let first = self.entries.partition_point(|entry| entry.offset < from);
        self.entries[first..]
            .iter()
            .filter(|entry| filter.matches(&entry.envelope) && self.in_time(filter, entry))
    }

    fn in_time(&self, filter: &Filter, entry: &Entry) -> bool {
        let key = entry.envelope.write_key().and_then(|key| filter.write_keys.get(&key));
        let Some(WriteKey::ClosedBy(address)) = key else { return true };
        let closing = self.stored().find(|other| other.envelope.addresses.contains(address));
        closing.is_none_or(|closing| entry.arrived <= closing.arrived + CLOSES_AFTER)
    }

    fn page<'a>(
        &'a self,
        filter: &'a Filter,
        range: Range,
        limit: usize,
    ) -> (Vec<&'a Entry>, Option<Cursor>) {
        let by_date = |entry: &Entry| (Reverse(entry.envelope.created_at), entry.id);
        let mut page: Vec<_> =
            self.matches(filter, 0).filter(|entry| !entry.envelope.ephemeral).collect();
        match range {
            Range::Offsets { from, to } => {
                page.retain(|entry| (from..to).contains(&entry.offset));
                page.reverse();
            }
            Range::Dates { after } => {
                page.retain(|entry| {
                    after.is_none_or(|after| by_date(entry) > (Reverse(after.created_at), after.id))
                });
                page.sort_by_key(|entry| by_date(entry));
            }
            Range::Latest => {
                let latest = BTreeSet::from_iter(filter.addresses.iter().filter_map(|address| {
                    let there = self.stored().filter(|it| it.envelope.addresses.contains(address));
                    let (last, latest) = there.fold((None, 0), |(_, latest), entry| {
                        (Some(entry), entry.envelope.created_at.max(latest))
                    });
                    last.filter(|last| last.envelope.created_at == latest).map(|last| last.offset)
                }));
                page.retain(|entry| latest.contains(&entry.offset));
            }
        }
        let has_more = page.len() > limit;
        page.truncate(limit);
        let rest = page.last().filter(|_| has_more).and_then(|last| match range {
            Range::Offsets { .. } => Some(Cursor::Offset(last.offset)),
            Range::Dates { .. } => {
                Some(Cursor::Date(DateCursor { created_at: last.envelope.created_at, id: last.id }))
            }
            Range::Latest => None,
        });
        (page, rest)
    }
}

/// `feed` is the filter of the feed that they are for, if they are for one.
fn records<'a>(
    number: u32,
    entries: impl Iterator<Item = &'a Entry>,
    form: Form,
    feed: Option<&Filter>,
) -> Vec<Reply> {
    let (whole, ids): (Vec<_>, Vec<_>) =
        entries.partition(|entry| entry.is_whole(form, feed.is_some()));
    let event = |entry: &Entry| {
        let mut envelope = entry.envelope.clone();
        envelope.signature = envelope.signature.filter(|_| form.signatures || envelope.ephemeral);
        if let Some(proof) = &mut envelope.write {
            proof.key = proof.key.filter(|_| feed.and_then(Filter::only_write_key).is_none());
        }
        Reply::Event { number, envelope }
    };
    let ids =
        Some(ids.iter().map(|entry| entry.id).collect::<Vec<_>>()).filter(|ids| !ids.is_empty());
    whole.into_iter().map(event).chain(ids.map(|ids| Reply::Ids { number, ids })).collect()
}
