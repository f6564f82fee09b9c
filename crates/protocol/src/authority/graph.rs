//! The placed events, and everything about them that their own past decides. Nothing here is ever revised.

use std::sync::Arc;

use imbl::{OrdMap, Vector};

use super::event_set::{EventSet, Slot};
use super::trie::Trie;
use super::verdict::{Forbidden, Power, Void};
use crate::control::{Action, ControlEvent, Rank};
use crate::ids::{ChannelId, EventId, MemberKey, Scope};

/// Slots in the order of placing.
pub(super) type Slots = Arc<[Slot]>;

/// `earlier` and then `last`. The accounts of a batch that had no earlier event all share one list.
pub(super) fn extended(earlier: Option<&Slots>, last: &Slots) -> Slots {
    earlier.map_or_else(|| last.clone(), |earlier| [&earlier[..], last].concat().into())
}

/// An event whose term traces back to the owner and permits it, provided that the term's grant counts.
#[derive(Debug, Clone, Copy)]
pub(super) struct Traced {
    /// Absent for the owner.
    pub term: Option<Slot>,
    pub power: Power,
}

#[derive(Debug)]
pub(super) struct Node {
    pub event: Arc<ControlEvent>,
    pub past: EventSet,
    pub offset: u64,
    pub traced: Result<Traced, Void>,
}

impl Node {
    pub fn rank(&self) -> Rank {
        self.traced.map_or(Rank::MEMBER, |traced| traced.power.rank)
    }

    /// The holder and power of the term that this event would start.
    pub fn grant(&self) -> Option<(MemberKey, Power)> {
        match *self.event.action() {
            Action::Grant { to, rank, permissions, .. } => Some((to, Power { rank, permissions })),
            _ => None,
        }
    }

    pub fn is_ban(&self) -> bool {
        matches!(self.event.action(), Action::Ban { .. })
    }

    pub fn can_end_terms(&self) -> bool {
        matches!(
            self.event.action(),
            Action::Demote { .. }
                | Action::Ban { .. }
                | Action::Kick { scope: Scope::Community, .. }
        )
    }

    /// Whether rule 4 applies to this event's hold on `target`.
    pub fn can_be_shielded(&self, target: MemberKey) -> bool {
        match self.event.action() {
            // Or the owner could never leave a private channel.
            Action::Kick { scope: Scope::Channel(_), .. } => self.event.signer() != target,
            _ => self.can_end_terms(),
        }
    }

    pub fn can_lift_bans(&self) -> bool {
        matches!(self.event.action(), Action::Unban { .. } | Action::Grant { .. })
    }

    /// The accounts whose standing this event bears on, and where.
    pub fn accounts(&self) -> (Scope, impl Iterator<Item = MemberKey>) {
        let (scope, keys, admissions): (_, &[_], &[_]) = match self.event.action() {
            Action::Grant { to: key, .. } | Action::Demote { target: key } => {
                (Scope::Community, std::slice::from_ref(key), &[])
            }
            Action::Admit { scope, members, .. } => (*scope, &[], members),
            Action::Kick { scope, targets, .. } => (*scope, targets, &[]),
            Action::Ban { targets, .. } | Action::Unban { targets } => {
                (Scope::Community, targets, &[])
            }
            _ => (Scope::Community, &[], &[]),
        };
        (scope, keys.iter().copied().chain(admissions.iter().map(|new| new.member)))
    }
}

/// The indexes hold traced events only: no other can ever count.
#[derive(Debug, Clone, Default)]
pub(super) struct Graph {
    pub nodes: Vector<Arc<Node>>,
    pub slots: Trie<Slot>,
    pub owner: Option<MemberKey>,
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
    mentions: Trie<Slots>,
    channel_mentions: OrdMap<(MemberKey, ChannelId), Slots>,
    grants: Trie<Slots>,
    acts: OrdMap<Slot, EventSet>,
}

impl std::ops::Index<Slot> for Graph {
    type Output = Node;

    fn index(&self, slot: Slot) -> &Node {
        &self.nodes[slot as usize]
    }
}

impl Graph {
    pub fn slot(&self, id: EventId) -> Option<Slot> {
        self.slots.get(&id.0).copied()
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
        match scope {
            Scope::Community => self.mentions.get(&key.0),
            Scope::Channel(channel) => self.channel_mentions.get(&(key, channel)),
        }
        .map_or(&[], |slots| slots)
    }

    pub fn channels_mentioning(&self, key: MemberKey) -> impl Iterator<Item = ChannelId> {
        let all = (key, ChannelId([0; 16]))..=(key, ChannelId([0xff; 16]));
        self.channel_mentions.range(all).map(|((_, channel), _)| *channel)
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

    /// Works out what `event` would be in the graph, or nothing if a parent is not placed.
    pub fn link(&self, event: &Arc<ControlEvent>) -> Option<Node> {
        let parents = event.parents().iter().map(|&parent| self.slot(parent));
        let parents = parents.collect::<Option<Vec<_>>>()?;
        let mut past = parents.iter().fold(EventSet::default(), |past, &p| past.or(&self[p].past));
        parents.iter().for_each(|&parent| past.insert(parent));
        let before = parents.iter().map(|&parent| self[parent].offset).max().unwrap_or(0);
        let traced = self.trace(event, &past);
        Some(Node { event: event.clone(), past, offset: before + event.size() as u64, traced })
    }

    /// Rule 1, but for whether the grant counts.
    fn trace(&self, event: &ControlEvent, past: &EventSet) -> Result<Traced, Void> {
        let by_owner = Traced { term: None, power: Power::OWNER };
        // Only the genesis has no parents, so it is placed first.
        let Some(owner) = self.owner else { return Ok(by_owner) };
        let traced = match event.under() {
            // The owner needs no term, so naming one changes nothing.
            _ if event.signer() == owner => by_owner,
            None => return Err(Forbidden::NoTerm.into()),
            Some(under) => {
                let slot = self.slot(under).filter(|&slot| past.contains(slot));
                let slot = slot.ok_or(Void::GrantNotInPast)?;
                let (holder, power) = self[slot].grant().ok_or(Void::GrantNotInPast)?;
                if holder != event.signer() {
                    return Err(Void::GrantOfAnother);
                }
                self[slot].traced.map_err(|_| Void::GrantIsVoid)?;
                Traced { term: Some(slot), power }
            }
        };
        traced.power.permits(event.action(), owner)?;
        Ok(traced)
    }

    pub fn place(&mut self, node: Node) -> Slot {
        let slot = self.nodes.len() as Slot;
        self.owner.get_or_insert(node.event.signer());
        self.slots.insert(node.event.id().0, slot);
        if let Ok(traced) = node.traced {
            if let Some(term) = traced.term {
                self.acts.entry(term).or_default().insert(slot);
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
        self.nodes.push_back(Arc::new(node));
        slot
    }

    fn index_accounts(&mut self, slot: Slot, node: &Node) {
        let only = Slots::from([slot]);
        if let Some((holder, _)) = node.grant() {
            self.all_grants.insert(slot);
            if let (None, Some(earlier)) =
                (self.grants.get(&holder.0), self.mentions.get(&holder.0))
            {
                earlier.iter().for_each(|&earlier| self.staffing.insert(earlier));
            }
            self.grants.insert(holder.0, extended(self.grants.get(&holder.0), &only));
        }
        let (scope, keys) = node.accounts();
        for key in keys {
            if let Scope::Channel(channel) = scope {
                let slots = extended(self.channel_mentions.get(&(key, channel)), &only);
                self.channel_mentions.insert((key, channel), slots);
                continue;
            }
            self.mentions.insert(key.0, extended(self.mentions.get(&key.0), &only));
            if self.grants.contains(&key.0) {
                self.staffing.insert(slot);
            }
        }
    }
}
