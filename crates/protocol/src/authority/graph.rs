//! The placed events, and everything about them that their own past decides. Nothing here is ever revised.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;

use super::event_set::{EventSet, Slot};
use super::provisional::Covered;
use super::trie::Trie;
use super::verdict::{Forbidden, Power, Void};
use crate::control::{Action, ControlEvent, Rank};
use crate::ids::{ChannelId, EventId, MemberKey, PublicKey, Scope};
use crate::paged::{List, Map, stored};

/// Slots in the order of placing.
pub(super) type Slots = Arc<[Slot]>;

/// `earlier` and then `last`. The accounts of a batch that had no earlier event all share one list.
pub(super) fn extended(earlier: Option<&Slots>, last: &Slots) -> Slots {
    earlier.map_or_else(|| last.clone(), |earlier| [&earlier[..], last].concat().into())
}

/// An event whose term traces back to the owner and permits it, provided that the term's grant counts.
#[derive(Debug, Clone, Copy)]
pub(super) struct Traced {
    /// Its grant. An owner's is the genesis or a succession, and those act under themselves.
    pub term: Slot,
    pub power: Power,
}

stored!(Traced { term, power });

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Effect {
    None,
    Grant,
    Demote,
    Admit,
    Kick(Scope),
    Ban,
    Unban,
}

#[derive(Debug)]
pub(super) struct Node {
    pub event: Arc<ControlEvent>,
    pub past: EventSet,
    pub offset: u64,
    pub traced: Result<Traced, Void>,
}

stored!(Node { event, past, offset, traced });

impl Node {
    pub fn rank(&self) -> Rank {
        self.traced.map_or(Rank::MEMBER, |traced| traced.power.rank)
    }

    /// The holder and power of the term that this event would start.
    pub fn grant(&self) -> Option<(MemberKey, Power)> {
        match *self.event.action() {
            Action::Grant { to, rank, permissions, .. } => Some((to, Power { rank, permissions })),
            Action::Genesis { .. } => Some((self.event.signer(), Power::OWNER)),
            Action::Succeed { heir, .. } => Some((heir, Power::OWNER)),
            _ => None,
        }
    }

    /// Whether the term that it would start is an owner's.
    pub fn is_reign(&self) -> bool {
        matches!(self.event.action(), Action::Genesis { .. } | Action::Succeed { .. })
    }

    /// What it does to one of its [accounts](Self::accounts).
    pub fn effect(&self, key: MemberKey) -> Effect {
        match self.event.action() {
            Action::Succeed { heir, .. } if *heir != key => Effect::Ban,
            Action::Genesis { .. } | Action::Succeed { .. } | Action::Grant { .. } => Effect::Grant,
            Action::Demote { .. } => Effect::Demote,
            Action::Admit { .. } => Effect::Admit,
            Action::Kick { scope, .. } => Effect::Kick(*scope),
            Action::Ban { .. } => Effect::Ban,
            Action::Unban { .. } => Effect::Unban,
            _ => Effect::None,
        }
    }

    pub fn is_ban(&self, key: MemberKey) -> bool {
        self.effect(key) == Effect::Ban
    }

    pub fn can_end_terms(&self, key: MemberKey) -> bool {
        matches!(self.effect(key), Effect::Demote | Effect::Ban | Effect::Kick(Scope::Community))
    }

    /// Whether rule 4 applies to this event's hold on `target`.
    pub fn can_be_shielded(&self, target: MemberKey) -> bool {
        match self.event.action() {
            // Or the owner could never leave a private channel.
            Action::Kick { scope: Scope::Channel(_), .. } => self.event.signer() != target,
            Action::Succeed { .. } => false,
            _ => self.can_end_terms(target),
        }
    }

    pub fn can_lift_bans(&self, key: MemberKey) -> bool {
        matches!(self.effect(key), Effect::Unban | Effect::Grant)
    }

    /// The accounts whose standing this event bears on, and where.
    pub fn accounts(&self) -> (Scope, impl Iterator<Item = MemberKey>) {
        let (scope, keys, admissions): (_, &[_], &[_]) = match self.event.action() {
            Action::Demote { target } => (Scope::Community, std::slice::from_ref(target), &[]),
            Action::Succeed { bans, .. } => (Scope::Community, bans, &[]),
            Action::Admit { scope, members, .. } => (*scope, &[], members),
            Action::Kick { scope, targets, .. } => (*scope, targets, &[]),
            Action::Ban { targets, .. } | Action::Unban { targets } => {
                (Scope::Community, targets, &[])
            }
            _ => (Scope::Community, &[], &[]),
        };
        let holder = self.grant().map(|(holder, _)| holder);
        (scope, keys.iter().copied().chain(admissions.iter().map(|new| new.member)).chain(holder))
    }
}

/// The indexes hold traced events only: no other can ever count.
#[derive(Debug, Clone, Default)]
pub(super) struct Graph {
    pub nodes: List<Arc<Node>>,
    pub slots: Trie<Slot>,
    pub founder: Option<MemberKey>,
    /// The founder's key, if the genesis names no other.
    pub recovery_key: Option<MemberKey>,
    /// The genesis and the successions.
    pub reigns: EventSet,
    /// The community's rotations.
    pub rotations: EventSet,
    /// Those of them that bring a request key.
    pub renewals: EventSet,
    pub all_grants: EventSet,
    pub merges: EventSet,
    /// The actions of later versions, by signer.
    pub unknown: OrdMap<MemberKey, EventSet>,
    /// The events that can bear on a term: those rotations, and whatever names the holder of a grant.
    pub staffing: EventSet,
    /// Only in a provisional fold.
    pub covered: Option<Arc<Covered>>,
    mentions: Trie<Slots>,
    channel_mentions: Map<(MemberKey, ChannelId), Slots>,
    grants: Trie<Slots>,
    acts: Map<Slot, EventSet, 4>,
}

stored!(Graph {
    nodes,
    slots,
    founder,
    recovery_key,
    reigns,
    rotations,
    renewals,
    all_grants,
    merges,
    unknown,
    staffing,
    mentions,
    channel_mentions,
    grants,
    acts
} fresh { covered });

/// Some placed events in order. Those that it skips are not read.
pub(super) struct Events<'a> {
    pub graph: &'a Graph,
    pub slots: std::ops::Range<Slot>,
}

impl<'a> Iterator for Events<'a> {
    type Item = &'a Arc<ControlEvent>;

    fn next(&mut self) -> Option<Self::Item> {
        self.nth(0)
    }

    fn nth(&mut self, skipped: usize) -> Option<Self::Item> {
        self.slots.nth(skipped).map(|slot| &self.graph[slot].event)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.slots.size_hint()
    }
}

impl DoubleEndedIterator for Events<'_> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.nth_back(0)
    }

    fn nth_back(&mut self, skipped: usize) -> Option<Self::Item> {
        self.slots.nth_back(skipped).map(|slot| &self.graph[slot].event)
    }
}

impl ExactSizeIterator for Events<'_> {}

impl std::ops::Index<Slot> for Graph {
    type Output = Node;

    fn index(&self, slot: Slot) -> &Node {
        super::visits::count_one();
        &self.nodes[slot as usize]
    }
}

impl Graph {
    pub fn slot(&self, id: EventId) -> Option<Slot> {
        self.slots.get(&id.0).copied()
    }

    /// The slot of an event that may be cited. Of what a checkpoint brings, that is the base alone.
    pub fn parent(&self, id: EventId) -> Option<Slot> {
        self.slot(id).filter(|&slot| self.covered.as_ref().is_none_or(|it| slot >= it.base))
    }

    pub fn node(&self, id: EventId) -> Option<&Node> {
        self.slot(id).map(|slot| &self[slot])
    }

    pub fn id(&self, slot: Slot) -> EventId {
        self[slot].event.id()
    }

    pub fn in_past(&self, ancestor: Slot, of: Slot) -> bool {
        ancestor < of && self[of].past.contains(ancestor)
    }

    /// Sorts parents before children, and alike on every client.
    pub fn order(&self, slot: Slot) -> (u64, EventId) {
        (self[slot].offset, self.id(slot))
    }

    /// The holder and power of the term that the grant in `slot` starts.
    pub fn term(&self, slot: Slot) -> (MemberKey, Power) {
        self[slot].grant().expect("a term is named by the slot of a grant")
    }

    pub fn mentions(&self, scope: Scope, key: MemberKey) -> &[Slot] {
        self.shared_mentions(scope, key).map_or(&[], |slots| slots)
    }

    fn shared_mentions(&self, scope: Scope, key: MemberKey) -> Option<&Slots> {
        match scope {
            Scope::Community => self.mentions.get(&key.0),
            Scope::Channel(channel) => self.channel_mentions.get(&(key, channel)),
        }
        .or_else(|| self.covered.as_ref()?.mentions(scope, key))
    }

    /// Every account that a traced event names, in any scope.
    pub fn mentioned(&self) -> BTreeSet<MemberKey> {
        let in_channels = self.channel_mentions.keys().map(|(key, _)| *key);
        self.mentions.iter().map(|(key, _)| PublicKey(*key)).chain(in_channels).collect()
    }

    pub fn channels_mentioning(&self, key: MemberKey) -> impl Iterator<Item = ChannelId> {
        let all = (key, ChannelId([0; 16]))..=(key, ChannelId([0xff; 16]));
        let named = self.channel_mentions.range(all).map(|((_, channel), _)| *channel);
        let covered = self.covered.iter().flat_map(|covered| covered.channels_mentioning(key));
        BTreeSet::from_iter(named.chain(covered)).into_iter()
    }

    pub fn mentions_anywhere(&self, key: MemberKey) -> impl Iterator<Item = Slot> {
        let scopes = self.channels_mentioning(key).map(Scope::Channel).chain([Scope::Community]);
        scopes.flat_map(move |scope| self.mentions(scope, key)).copied()
    }

    pub fn grants(&self, holder: MemberKey) -> &[Slot] {
        self.grants.get(&holder.0).map_or(&[], |slots| slots)
    }

    /// The events signed under a grant.
    pub fn acts(&self, grant: Slot) -> EventSet {
        self.acts.get(&grant).cloned().unwrap_or_default()
    }

    /// The grants of those whom some event outside `past` names, and the reigns. Any other term has all its endings in that past.
    pub fn terms_named_outside(&self, past: &EventSet) -> EventSet {
        let unseen = self.staffing.minus(past).minus(&self.rotations).iter();
        let named = unseen.flat_map(|slot| self[slot].accounts().1);
        self.reigns.or(&named.flat_map(|key| self.grants(key)).copied().collect())
    }

    /// Those of `events`, which come children first, that no other has in its past; and all their pasts.
    pub fn newest(&self, events: impl Iterator<Item = Slot>) -> (Vec<Slot>, EventSet) {
        let (mut newest, mut past) = (Vec::new(), EventSet::default());
        for slot in events {
            if !past.contains(slot) {
                past = past.or(&self[slot].past);
                newest.push(slot);
            }
        }
        (newest, past)
    }

    /// The same for a set. It costs nothing for the others.
    pub fn newest_in(&self, events: &EventSet) -> Vec<Slot> {
        let (mut newest, mut left) = (Vec::new(), events.clone());
        while let Some(slot) = left.iter().next() {
            left = left.minus(&self[slot].past);
            left.set(slot, false);
            newest.push(slot);
        }
        newest
    }

    /// Works out what `event` would be in the graph, or nothing if a parent is not placed.
    pub fn link(&self, event: &Arc<ControlEvent>) -> Option<Node> {
        let parents = event.parents().iter().map(|&parent| self.parent(parent));
        let parents = parents.collect::<Option<Vec<_>>>()?;
        let mut past = parents.iter().fold(EventSet::default(), |past, &p| past.or(&self[p].past));
        parents.iter().for_each(|&parent| past.insert(parent));
        let before = parents.iter().map(|&parent| self[parent].offset).max().unwrap_or(0);
        let traced = self.trace(event, &past);
        Some(Node {
            event: event.clone(),
            past,
            offset: before.saturating_add(event.size() as u64),
            traced,
        })
    }

    /// Rule 1, but for whether the grant counts.
    pub fn trace(&self, event: &ControlEvent, past: &EventSet) -> Result<Traced, Void> {
        let own_reign = Traced { term: self.nodes.len() as Slot, power: Power::OWNER };
        // Only the genesis has no parents, so it is placed first.
        let Some(founder) = self.founder else { return Ok(own_reign) };
        if let Action::Succeed { .. } = event.action() {
            let is_signed = Some(event.signer()) == self.recovery_key;
            return is_signed.then_some(own_reign).ok_or(Void::NotRecoveryKey);
        }
        let named = || {
            let slot = self.slot(event.under().ok_or(Forbidden::NoTerm)?);
            let slot = slot.filter(|&slot| past.contains(slot)).ok_or(Void::GrantNotInPast)?;
            let (holder, power) = self[slot].grant().ok_or(Void::GrantNotInPast)?;
            if holder != event.signer() {
                return Err(Void::GrantOfAnother);
            }
            self[slot].traced.map_err(|_| Void::GrantIsVoid)?;
            Ok(Traced { term: slot, power })
        };
        let traced = match event.signer() == founder {
            // Only a succession can give the founder another term.
            true => named().unwrap_or(Traced { term: 0, power: Power::OWNER }),
            false => named()?,
        };
        traced.power.permits(event.action(), founder)?;
        Ok(traced)
    }

    pub fn place(&mut self, node: Node) -> Slot {
        let slot = self.nodes.len() as Slot;
        if slot == 0 {
            self.founder = Some(node.event.signer());
            self.recovery_key =
                node.event.action().recovery().map(|named| named.key).or(self.founder);
        }
        self.slots.insert(node.event.id().0, slot);
        if let Ok(traced) = node.traced {
            self.acts.or_default(traced.term).insert(slot);
            if node.is_reign() {
                self.reigns.insert(slot);
            }
            self.index_accounts(slot, &node);
            if let Action::Rotate { scope: Scope::Community, .. } = node.event.action() {
                self.rotations.insert(slot);
                self.renewals.set(slot, node.event.action().renewal().is_some());
                self.staffing.insert(slot);
            }
            if let Action::Merge { .. } = node.event.action() {
                self.merges.insert(slot);
            }
            if let Action::Unknown(_) = node.event.action() {
                self.unknown.entry(node.event.signer()).or_default().insert(slot);
            }
        }
        self.nodes.push(Arc::new(node));
        slot
    }

    fn index_accounts(&mut self, slot: Slot, node: &Node) {
        let only = Slots::from([slot]);
        if let Some((holder, _)) = node.grant() {
            self.all_grants.insert(slot);
            if let (None, Some(earlier)) = (
                self.grants.get(&holder.0),
                self.shared_mentions(Scope::Community, holder).cloned(),
            ) {
                earlier.iter().for_each(|&earlier| self.staffing.insert(earlier));
            }
            self.grants.insert(holder.0, extended(self.grants.get(&holder.0), &only));
        }
        let (scope, keys) = node.accounts();
        for key in keys {
            let slots = extended(self.shared_mentions(scope, key), &only);
            if let Scope::Channel(channel) = scope {
                self.channel_mentions.insert((key, channel), slots);
                continue;
            }
            self.mentions.insert(key.0, slots);
            if self.grants.contains(&key.0) {
                self.staffing.insert(slot);
            }
        }
    }
}

impl super::Authority {
    /// The placed events that one saved page holds, if it is of that kind. It reads no other, so it does for a damaged fold too.
    pub fn events_in_page(page: &[u8], disk: &crate::paged::Disk) -> Vec<Arc<ControlEvent>> {
        List::<Node>::items_in(page, disk).into_iter().map(|node| node.event).collect()
    }
}
