//! All the watches of a relay, and which of them each ring is sent to. It does no I/O, and its times are Unix times.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use folkmoot_feeds::push::{
    Body, DIRECT, Ring, RingId, Signal, Sounding, Token, Watch, invite_mark, own_bell,
};
use folkmoot_feeds::{Address, Envelope, Key, WriteProof};
use serde::{Deserialize, Serialize};

use super::budget::{Budget, Lane, Worth};
use super::heralds::{self, Heralds};
use super::limits::*;

/// A browser's push subscription, with the VAPID key that the device has made for it. The keys are in base64url.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Subscription {
    pub endpoint: String,
    pub p256dh: String,
    pub auth: String,
    pub vapid_public: String,
    pub vapid_secret: String,
}

/// What a device has asked for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    community: Address,
    /// The member's bell key.
    key: Key,
    pub(super) write_key: Key,
    watch: Watch,
    delay: Duration,
    pub(super) subscription: Subscription,
    /// When it was made or last renewed, in Unix days.
    day: u64,
}

impl Order {
    /// `None` unless the envelope is an authentic watch under a write key.
    pub fn new(
        envelope: &Envelope,
        subscription: Subscription,
        delay: Duration,
        now: Duration,
    ) -> Option<Self> {
        let Signal { community, body: Body::Watch(watch) } = Signal::of(envelope)? else {
            return None;
        };
        let (key, write_key) = (envelope.author, envelope.write_key()?);
        let day = now.as_secs() / DAY.as_secs();
        (delay <= MAX_DELAY && envelope.is_authentic()).then_some(Self {
            community,
            key,
            write_key,
            watch,
            delay,
            subscription,
            day,
        })
    }

    fn bytes(&self) -> usize {
        // A bell is in an index too, beside its token.
        let listed: usize = self.watch.lists().iter().map(|list| size_of_val(*list)).sum();
        let lists = listed + self.bells().count() * 64 + size_of_val(&self.watch.invites[..]);
        WATCH_OVERHEAD_BYTES + self.subscription.endpoint.len() + lists
    }

    fn bells(&self) -> impl Iterator<Item = Address> {
        self.watch.shared_bells().chain([own_bell(self.key)])
    }

    fn is_silent_for(&self, ringer: Key, topic: Address) -> bool {
        let (Watch { muted, peers, shut, .. }, from) = (&self.watch, own_bell(ringer));
        ringer == self.key
            || match topic {
                DIRECT => shut.contains(&from) || muted.contains(&DIRECT) && !peers.contains(&from),
                _ => muted.contains(&topic),
            }
    }
}

/// A push whose turn has come.
#[derive(Debug)]
pub struct Push {
    pub token: Token,
    pub subscription: Subscription,
    pub payload: Vec<u8>,
    /// Many devices may be sent it at once.
    pub is_shared: bool,
}

#[derive(Debug)]
struct Waiting {
    token: Token,
    id: RingId,
    lane: Lane,
    sounding: Arc<Sounding>,
}

/// What the disk keeps in one file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Record {
    Watch(Token),
    Gates(Address),
}

#[derive(Debug, Default)]
struct Community {
    heralds: Heralds,
    bells: BTreeSet<(Address, Token)>,
}

#[derive(Debug, Default)]
pub struct Watches {
    all: HashMap<Token, (Order, Budget)>,
    communities: HashMap<Address, Community>,
    waiting: BTreeMap<(Duration, u64), Waiting>,
    serial: u64,
    bytes: usize,
    pub(super) unsaved: BTreeSet<Record>,
    /// Those that may have got their first watch, or lost their last.
    pub(super) changed_communities: BTreeSet<Address>,
}

impl Watches {
    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_watched(&self, community: Address) -> bool {
        self.communities.contains_key(&community)
    }

    pub(super) fn communities(&self) -> impl Iterator<Item = Address> {
        self.communities.keys().copied()
    }

    /// How many more bytes [`Self::watch`] would take.
    pub fn growth(&self, token: Token, order: &Order) -> usize {
        order.bytes().saturating_sub(self.order(token).map_or(0, Order::bytes))
    }

    pub(super) fn order(&self, token: Token) -> Option<&Order> {
        self.all.get(&token).map(|(order, _)| order)
    }

    /// Makes a watch, or replaces it and renews its allowances.
    pub fn watch(&mut self, token: Token, order: Order) {
        if self.order(token) != Some(&order) {
            self.unsaved.insert(Record::Watch(token));
        }
        self.changed_communities.insert(order.community);
        // Named first, so that the gate of a community's only watch outlives its renewal.
        self.communities.entry(order.community).or_default().heralds.name(order.watch.herald);
        let mut budget = self.remove(token).unwrap_or_default();
        budget.renew();
        let community = self.communities.entry(order.community).or_default();
        community.bells.extend(order.bells().map(|bell| (bell, token)));
        self.bytes += order.bytes();
        self.all.insert(token, (order, budget));
    }

    pub fn unwatch(&mut self, token: Token) {
        if self.remove(token).is_some() {
            self.unsaved.insert(Record::Watch(token));
        }
    }

    fn remove(&mut self, token: Token) -> Option<Budget> {
        let (order, budget) = self.all.remove(&token)?;
        self.bytes -= order.bytes();
        let community = self.communities.get_mut(&order.community)?;
        order.bells().for_each(|bell| _ = community.bells.remove(&(bell, token)));
        community.heralds.unname(order.watch.herald);
        if community.heralds.is_empty() {
            self.communities.remove(&order.community);
            self.changed_communities.insert(order.community);
            self.unsaved.insert(Record::Gates(order.community));
        }
        Some(budget)
    }

    pub fn expire(&mut self, now: Duration) {
        let oldest = now.saturating_sub(WATCH_LIFETIME).as_secs() / DAY.as_secs();
        let old = self.all.iter().filter(|(_, (order, _))| order.day < oldest);
        Vec::from_iter(old.map(|(&token, _)| token)).into_iter().for_each(|it| self.unwatch(it));
    }

    /// Returns whether there is such a watch.
    pub fn hush(&mut self, token: Token, ring: RingId, worth: Worth) -> bool {
        self.all.get_mut(&token).map(|(_, budget)| budget.hush(ring, worth)).is_some()
    }

    /// Takes the ring or gate of an authentic envelope. Returns its cost, as the number of watches looked at.
    pub fn take(&mut self, envelope: &Envelope, signal: Signal, now: Duration) -> usize {
        let proven = |proof: &WriteProof| proof.key.filter(|_| proof.allows(envelope.author));
        let Some(community) = self.communities.get_mut(&signal.community) else { return 0 };
        match (signal.body, envelope.write_key()) {
            (Body::Gate(gate), _) => {
                let earlier = Vec::from_iter(gate.earlier.iter().filter_map(proven));
                let cost = SIGNATURE_COST * gate.earlier.len() + community.heralds.count();
                if community.heralds.take(envelope.author, gate, &earlier, now) {
                    self.unsaved.insert(Record::Gates(signal.community));
                }
                cost
            }
            (Body::Ring(ring), Some(write_key))
                if envelope.created_at.abs_diff(now.as_secs()) <= RING_SLACK_S =>
            {
                let keys = (envelope.author, write_key, ring.herald.as_ref().and_then(proven));
                self.ring(signal.community, ring, keys, now)
            }
            _ => 0,
        }
    }

    fn ring(
        &mut self,
        community: Address,
        Ring { stamp, topic, peals, .. }: Ring,
        (ringer, write_key, called_by): (Key, Key, Option<Key>),
        now: Duration,
    ) -> usize {
        let Community { heralds, bells } = &self.communities[&community];
        let (mut served, mut visits) = (foldhash::HashSet::default(), 0);
        let at = |bell| bells.range((bell, [0; _])..=(bell, [u8::MAX; _])).map(|(_, token)| *token);
        for token in at(own_bell(ringer)) {
            visits += 1;
            if let Some((_, budget)) = self.all.get_mut(&token).filter(|it| it.0.key == ringer) {
                budget.note_awake(stamp);
            }
        }
        for peal in peals {
            let (bell, sounding) = (peal.bell, Arc::new(Sounding { ringer, peal }));
            let id = sounding.id();
            for token in at(bell) {
                visits += 1;
                let Some((order, budget)) = self.all.get_mut(&token) else { continue };
                let watch = &order.watch;
                let ruling = heralds.ruling(watch.herald, watch.version);
                let is_member =
                    ruling.map_or(order.write_key == write_key, |it| it.admits(write_key, now));
                let invites = ruling.map_or(&watch.invites, |it| &it.gate.invites);
                let (lane, source, may_ring) = if bell == own_bell(order.key) {
                    let is_peer = watch.peers.contains(&own_bell(ringer));
                    (if is_peer { Lane::Peer } else { Lane::Stranger }, own_bell(ringer), is_member)
                } else if watch.called.contains(&bell) {
                    let herald = ruling.map_or(watch.herald, |it| it.herald);
                    (Lane::Called, bell, is_member && called_by == Some(herald))
                } else {
                    let applies =
                        watch.staff == Some(bell) && invites.contains(&invite_mark(write_key));
                    (Lane::Shared, bell, is_member || applies)
                };
                if may_ring
                    && !order.is_silent_for(ringer, topic)
                    && served.insert(token)
                    && budget.queue(id, source, lane, now)
                {
                    if matches!(lane, Lane::Peer | Lane::Stranger) {
                        visits += OWN_PUSH_COST;
                    }
                    self.serial += 1;
                    let waiting = Waiting { token, id, lane, sounding: sounding.clone() };
                    self.waiting.insert((now + order.delay, self.serial), waiting);
                }
            }
        }
        visits
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.waiting.first_key_value().map(|(&(due, _), _)| due)
    }

    pub fn poll(&mut self, now: Duration) -> Option<Push> {
        loop {
            let first = self.waiting.first_entry().filter(|first| first.key().0 <= now)?;
            let Waiting { token, id, lane, sounding } = first.remove();
            if let Some((order, budget)) = self.all.get_mut(&token)
                && budget.spend(id, lane, now)
            {
                let is_shared = matches!(lane, Lane::Shared | Lane::Called);
                let subscription = order.subscription.clone();
                let payload = sounding.to_payload(token, budget.awake);
                return Some(Push { token, subscription, payload, is_shared });
            }
        }
    }

    pub(super) fn gates(&self, community: Address) -> Option<heralds::Saved> {
        self.communities.get(&community)?.heralds.saved()
    }

    /// After its watches. Returns whether it has any.
    pub(super) fn restore_gates(&mut self, community: Address, saved: heralds::Saved) -> bool {
        self.communities.get_mut(&community).map(|it| it.heralds.restore(saved)).is_some()
    }
}
