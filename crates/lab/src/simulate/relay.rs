//! The simplest relay that could be right: a list of events, searched from end to end. It speaks NIP-01,
//! and may serve feeds as well.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, bail};
use folkmoot_client::{Features, Outages, RelayInfo, StoreDate};
use folkmoot_feeds::{Envelope, Incarnation, Reply, Request, StoreId, model};
use folkmoot_protocol::ids::PublicKey;
use folkmoot_protocol::wire::{EPHEMERAL_KIND, NostrId, Tag};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::plot::RelayPlot;

const SUBSCRIPTIONS: usize = 32;

/// How far ahead of the relay's clock an event may be dated, as is common.
const FUTURE_S: u64 = 900;

#[derive(Debug, Clone, Deserialize)]
struct Event {
    id: NostrId,
    pubkey: PublicKey,
    created_at: u64,
    kind: u16,
    tags: Vec<Vec<String>>,
    #[serde(skip)]
    json: String,
}

#[derive(Debug, Clone, Deserialize)]
struct Filter {
    ids: Option<Vec<NostrId>>,
    kinds: Option<Vec<u16>>,
    authors: Option<Vec<PublicKey>>,
    #[serde(rename = "#z")]
    addresses: Option<Vec<String>>,
    #[serde(rename = "#y")]
    buckets: Option<Vec<String>>,
    since: Option<u64>,
    until: Option<u64>,
    limit: Option<usize>,
    #[serde(rename = "#w")]
    write_keys: Option<Vec<String>>,
}

impl Filter {
    fn matches(&self, event: &Event) -> bool {
        fn allows<T: PartialEq>(list: &Option<Vec<T>>, value: &T) -> bool {
            list.as_ref().is_none_or(|list| list.contains(value))
        }
        let tagged = |name: &str, values: &Option<Vec<String>>| {
            values.is_none()
                || event.tags.iter().any(|tag| matches!(&tag[..], [tag, value, ..] if tag == name && allows(values, value)))
        };
        (self.since.unwrap_or(0)..=self.until.unwrap_or(u64::MAX)).contains(&event.created_at)
            && allows(&self.ids, &event.id)
            && allows(&self.kinds, &event.kind)
            && allows(&self.authors, &event.pubkey)
            && tagged("z", &self.addresses)
            && tagged("y", &self.buckets)
            && tagged("w", &self.write_keys)
    }
}

/// A NIP-01 frame for a connection.
#[derive(Debug)]
pub struct Outgoing {
    pub link: usize,
    pub frame: String,
}

/// Its times are Unix times. To make a backup, clone it. To restore one, [`restart`](Self::restart) the clone.
#[derive(Debug, Clone)]
pub struct Relay {
    page: usize,
    /// Newest first.
    events: BTreeMap<(Reverse<u64>, NostrId), Event>,
    /// By connection and name.
    subscriptions: BTreeMap<(usize, String), Vec<Filter>>,
    /// A stock relay has none.
    feeds: Option<model::Relay>,
    incarnation: Incarnation,
    /// Shared with its backups, so that no two of them come back as the same incarnation.
    starts: Arc<AtomicU64>,
    /// When it was last given an event. It has no clock, so a wipe takes that for its date.
    last_published: Duration,
    created_at: Duration,
    is_restored: bool,
    /// It has been wiped or restored.
    pub has_lost_data: bool,
    backed_up_at: Option<u64>,
    served_until: Option<u64>,
    first_created_at: Option<u64>,
    stopped_at: Option<u64>,
    outages: Vec<(u64, u64)>,
    /// How old an ephemeral event can be, if it has such a limit as strfry has.
    pub ephemeral_lifetime_s: Option<u64>,
    /// It refuses expired events (NIP-40), and takes ephemeral ones without an `OK`, as nostr-rs-relay does.
    pub heeds_expiry: bool,
    /// It takes an event however far ahead that is dated.
    pub takes_any_date: bool,
}

impl Relay {
    pub fn new(plot: &RelayPlot) -> Self {
        let incarnation = Incarnation([0; _]);
        Self {
            page: plot.page,
            events: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            feeds: plot.feeds.then(|| model::Relay::new(incarnation)),
            incarnation,
            starts: Arc::new(AtomicU64::new(1)),
            last_published: Duration::ZERO,
            created_at: Duration::ZERO,
            is_restored: false,
            has_lost_data: false,
            backed_up_at: None,
            served_until: None,
            first_created_at: None,
            stopped_at: None,
            outages: Vec::new(),
            ephemeral_lifetime_s: None,
            heeds_expiry: false,
            takes_any_date: false,
        }
    }

    pub fn info(&self, unix_s: u64) -> RelayInfo {
        let (created_at, is_restored) = (self.created_at.as_secs(), self.is_restored);
        let features = Features {
            feeds: self.feeds.is_some(),
            author_sets: self.feeds.is_some(),
            alerts: self.feeds.is_some(),
            bulk: self.feeds.is_some(),
            negentropy: false,
            max_limit: Some(self.page),
            store: self.incarnation().map(|run| StoreDate {
                id: run.store(),
                created_at,
                is_restored,
                backed_up_at: self.backed_up_at,
                served_until: self.served_until,
                first_created_at: self.first_created_at,
            }),
            outages: Outages::new(self.outages.iter().copied()),
            ..Features::default()
        };
        RelayInfo { features, unix_ms: Some(unix_s * 1000) }
    }

    /// Only a relay with feeds has one. When it changes, the caller must close the relay's connections.
    pub fn incarnation(&self) -> Option<Incarnation> {
        self.feeds.is_some().then_some(self.incarnation)
    }

    /// On a new store, unless one is given.
    fn next_incarnation(&mut self, store: Option<StoreId>) -> Incarnation {
        let start = self.starts.fetch_add(1, Ordering::Relaxed);
        let new = Incarnation((start << u32::BITS | start).to_le_bytes());
        self.incarnation = store.map_or(new, |store| new.on(store));
        self.incarnation
    }

    pub fn events(&self) -> impl Iterator<Item = &str> {
        self.events.values().map(|event| event.json.as_str())
    }

    pub fn restart(&mut self) {
        let incarnation = self.next_incarnation(Some(self.incarnation.store()));
        if let Some(feeds) = &mut self.feeds {
            feeds.restart(incarnation);
        }
    }

    /// Begins an outage, which a relay with feeds tells of once it [serves](Self::serve) again.
    pub fn stop(&mut self, unix_s: u64) {
        self.restart();
        self.stopped_at = self.stopped_at.or(Some(unix_s)).filter(|_| self.feeds.is_some());
    }

    pub fn serve(&mut self, unix_s: u64) {
        self.outages.extend(self.stopped_at.take().map(|from| (from, unix_s)));
    }

    pub fn wipe_at(&mut self, now: Duration) {
        self.last_published = now;
        self.wipe();
    }

    pub fn wipe(&mut self) {
        (self.stopped_at, self.outages) = Default::default();
        (self.served_until, self.first_created_at, self.has_lost_data) = (None, None, true);
        self.events.clear();
        (self.created_at, self.is_restored, self.backed_up_at) = (self.last_published, false, None);
        let incarnation = self.next_incarnation(None);
        if let Some(feeds) = &mut self.feeds {
            *feeds = model::Relay::new(incarnation);
        }
    }

    /// [`Self::restore`] for what `moot relay backup` has made in the Unix second `made_s`.
    pub fn restore_backup(&mut self, made_s: u64, now: Duration) {
        self.restore(now);
        (self.backed_up_at, self.served_until, self.first_created_at) = (Some(made_s), None, None);
    }

    /// Starts a copy as our relay does where it has no notes: as a new store, dated `now`.
    pub fn restore(&mut self, now: Duration) {
        let events = std::mem::take(&mut self.events);
        let began_empty = (!self.is_restored).then_some(self.created_at.as_secs());
        let until = self.stopped_at.unwrap_or(self.last_published.as_secs());
        let served_until = self.served_until.or(began_empty.and(Some(until)));
        let (first_created_at, backed_up_at) =
            (began_empty.or(self.first_created_at), self.backed_up_at);
        self.wipe_at(now);
        (self.is_restored, self.backed_up_at) = (true, backed_up_at);
        (self.served_until, self.first_created_at) = (served_until, first_created_at);
        self.subscriptions.clear();
        for event in events.into_values().rev() {
            self.publish(Duration::from_secs(event.created_at).min(now), usize::MAX, event);
        }
    }

    /// What a NIP-09 request can do to all that a key published. An honest relay with feeds would ignore it.
    pub fn delete_by(&mut self, author: PublicKey) {
        self.events.retain(|_, event| event.pubkey != author);
        if let Some(feeds) = &mut self.feeds {
            feeds.retain(|envelope| envelope.author.0 != author.0);
        }
    }

    /// Drops what is at an address, on the same store.
    pub fn delete_at(&mut self, address: Tag) {
        self.events.retain(|_, event| !event.json.contains(&address.to_string()));
        if let Some(feeds) = &mut self.feeds {
            feeds.retain(|envelope| !envelope.addresses.contains(&address.into()));
        }
    }

    pub fn disconnect(&mut self, link: usize) {
        self.subscriptions.retain(|(of, _), _| *of != link);
        if let Some(feeds) = &mut self.feeds {
            feeds.disconnect(link);
        }
    }

    /// The answers come from [`Self::poll`].
    pub fn handle_request(
        &mut self,
        now: Duration,
        link: usize,
        request: Request,
    ) -> anyhow::Result<()> {
        let feeds = self.feeds.as_mut().context("a stock relay was asked for feeds")?;
        feeds.handle(link, request, now);
        Ok(())
    }

    /// The links that have used feeds. A new event may give any of them something to [`poll`](Self::poll).
    pub fn readers(&self) -> impl Iterator<Item = usize> {
        self.feeds.iter().flat_map(model::Relay::clients)
    }

    /// When [`Self::poll`] will next have something for a link, if nothing more happens.
    pub fn due(&self, link: usize) -> Option<Duration> {
        self.feeds.as_ref()?.due(link)
    }

    /// The records of the next binary message for a link.
    pub fn poll(&mut self, now: Duration, link: usize) -> Option<Vec<Reply>> {
        self.feeds.as_mut()?.poll(link, now).map(|(_, replies)| replies)
    }

    /// Only a client with a bug sends what a relay cannot read.
    pub fn handle_text(
        &mut self,
        now: Duration,
        link: usize,
        frame: &str,
    ) -> anyhow::Result<Vec<Outgoing>> {
        let parts: Vec<&RawValue> = serde_json::from_str(frame)?;
        let parts: Vec<&str> = parts.into_iter().map(RawValue::get).collect();
        match parts[..] {
            ["\"EVENT\"", json] => Ok(self.publish(
                now,
                link,
                Event { json: json.into(), ..serde_json::from_str(json)? },
            )),
            ["\"REQ\"", name, ref filters @ ..] => {
                let filters = filters.iter().map(|filter| serde_json::from_str(filter));
                let frames = self.subscribe(link, name, filters.collect::<Result<_, _>>()?);
                Ok(frames.into_iter().map(|frame| Outgoing { link, frame }).collect())
            }
            ["\"CLOSE\"", name] => {
                self.subscriptions.remove(&(link, name.into()));
                Ok(Vec::new())
            }
            _ => bail!("no such frame"),
        }
    }

    fn publish(&mut self, now: Duration, link: usize, event: Event) -> Vec<Outgoing> {
        self.last_published = now;
        let (id, key) = (event.id, (Reverse(event.created_at), event.id));
        let answer = |verdict| Outgoing { link, frame: format!(r#"["OK","{id}",{verdict}]"#) };
        let has_passed = |time: &String| time.parse().is_ok_and(|time: u64| time <= now.as_secs());
        let has_expired = |tag: &Vec<String>| matches!(&tag[..], [name, time] if name == "expiration" && has_passed(time));
        if self.heeds_expiry && event.tags.iter().any(has_expired) {
            return vec![answer(r#"false,"invalid: The event has already expired""#)];
        } else if event.created_at > now.as_secs() + FUTURE_S && !self.takes_any_date {
            return vec![answer(r#"false,"invalid: created_at is too far in the future""#)];
        } else if event.kind == EPHEMERAL_KIND
            && self.ephemeral_lifetime_s.is_some_and(|most| event.created_at + most < now.as_secs())
        {
            return vec![answer(r#"false,"invalid: ephemeral event expired""#)];
        } else if self.events.contains_key(&key) {
            return vec![answer(r#"true,"duplicate: already have it""#)];
        }
        if let Some(feeds) = &mut self.feeds
            && let Ok((_, envelope)) = Envelope::from_json(&event.json)
            && feeds.accept(envelope, now, now.as_secs()).is_err()
        {
            return vec![answer(r#"false,"invalid: the write proof is wrong""#)];
        }
        let is_answered = !self.heeds_expiry || event.kind != EPHEMERAL_KIND;
        let mut frames = Vec::from_iter(is_answered.then(|| answer(r#"true,"""#)));
        for ((link, name), filters) in &self.subscriptions {
            if filters.iter().any(|filter| filter.matches(&event)) {
                frames.push(Outgoing { link: *link, frame: event.frame(name) });
            }
        }
        if event.kind != EPHEMERAL_KIND {
            self.events.insert(key, event);
        }
        frames
    }

    fn subscribe(&mut self, link: usize, name: &str, filters: Vec<Filter>) -> Vec<String> {
        let key = (link, name.to_owned());
        self.subscriptions.remove(&key);
        let open = self.subscriptions.range((link, String::new())..(link + 1, String::new()));
        if open.count() >= SUBSCRIPTIONS {
            return vec![format!(r#"["CLOSED",{name},"error: too many subscriptions"]"#)];
        }
        let mut found = BTreeMap::new();
        for filter in &filters {
            let matching = self.events.iter().filter(|(_, event)| filter.matches(event));
            found.extend(matching.take(filter.limit.unwrap_or(self.page).min(self.page)));
        }
        let mut frames: Vec<_> = found.into_values().map(|event| event.frame(name)).collect();
        frames.push(format!(r#"["EOSE",{name}]"#));
        self.subscriptions.insert(key, filters);
        frames
    }
}

/// How a relay that limits rates would refuse this frame, if it publishes an event.
pub fn rate_limited(frame: &str) -> Option<String> {
    let ("EVENT", Event { id, .. }) = serde_json::from_str(frame).ok()? else { return None };
    Some(format!(r#"["OK","{id}",false,"rate-limited: too many events; slow down"]"#))
}

impl Event {
    /// `name` is the subscription's, in its quotes.
    fn frame(&self, name: &str) -> String {
        format!(r#"["EVENT",{name},{}]"#, self.json)
    }
}
