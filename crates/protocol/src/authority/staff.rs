//! Who holds which rank now, and what they may sign.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use super::Authority;
use super::event_set::{EventSet, Slot};
use super::trie::Trie;
use super::verdict::{Forbidden, Power};
use super::view::View;
use crate::control::{Action, ControlEvent, Permissions, Rank};
use crate::ids::{EventId, MemberKey, PublicKey, RoleId};
use crate::paged::{Map, stored};

/// A term with no ending.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Term {
    pub grant: EventId,
    pub rank: Rank,
    pub permissions: Permissions,
    pub role: Option<RoleId>,
}

impl Term {
    /// Whether it gives all that `other` does.
    pub fn covers(&self, other: &Self) -> bool {
        self.rank >= other.rank && self.permissions.contains(other.permissions)
    }
}

#[derive(Debug, Clone, Default)]
pub(super) struct Staff {
    pub owner: Option<MemberKey>,
    /// The ids of the grants of sitting terms, and of the present owner's succession.
    pub grants: Trie,
    /// The authorised resignations, answered or not.
    pub resignations: EventSet,
    ranks: Trie<Rank>,
    /// The holders of the terms that have ended, by grant.
    ended: Map<Slot, MemberKey>,
    /// `ranks`, sorted when first asked for.
    by_rank: Arc<OnceLock<Vec<(MemberKey, Rank)>>>,
}

stored!(Staff { owner, grants, resignations, ranks, ended } fresh { by_rank });

impl Staff {
    pub fn update(&mut self, view: View<'_>, holder: MemberKey, changed: &BTreeSet<Slot>) {
        let View { graph, terms, .. } = view;
        self.by_rank = Arc::default();
        for &grant in changed.iter().filter(|&&grant| grant > 0) {
            self.grants.set(graph.id(grant).0, terms.is_sitting(grant));
        }
        for &grant in changed {
            _ = match terms.ended.contains(grant) {
                true => self.ended.insert(grant, holder),
                false => self.ended.remove(&grant),
            };
        }
        let sitting = graph.grants(holder).iter().filter(|&&grant| terms.is_sitting(grant));
        match sitting.map(|&grant| graph.term(grant).1.rank).max() {
            Some(rank) => self.ranks.insert(holder.0, rank),
            None => drop(self.ranks.remove(&holder.0)),
        }
    }
}

impl Authority {
    /// [`Rank::MEMBER`] for anyone who is neither the owner nor in a term.
    pub fn rank(&self, key: MemberKey) -> Rank {
        self.staff.ranks.get(&key.0).copied().unwrap_or(Rank::MEMBER)
    }

    /// An account's sitting terms, the highest first. The owner needs none.
    pub fn terms(&self, key: MemberKey) -> Vec<Term> {
        let sitting = self.graph.grants(key).iter().filter(|&&grant| self.terms.is_sitting(grant));
        let term = |&slot: &Slot| match *self.graph[slot].event.action() {
            Action::Grant { rank, permissions, role, .. } => {
                Some(Term { grant: self.graph.id(slot), rank, permissions, role })
            }
            _ => None,
        };
        let mut terms: Vec<_> = sitting.filter_map(term).collect();
        terms.sort_by_key(|term| (Reverse(term.rank), term.grant));
        terms
    }

    /// Each of an account's counting grants and successions, with the events that ended its term. A sitting term has none.
    /// The genesis is among them once the founder's term has ended.
    pub fn grants(&self, key: MemberKey) -> impl Iterator<Item = (&ControlEvent, Vec<EventId>)> {
        let grants = self
            .graph
            .grants(key)
            .iter()
            .filter(|&&grant| grant > 0 || !self.terms.is_sitting(grant));
        grants.filter_map(|&grant| {
            let endings = self.terms.get(grant)?.endings.iter().map(|end| self.graph.id(end));
            Some((&*self.graph[grant].event, endings.collect()))
        })
    }

    /// For each of an account's terms that has ended, the events that ended it.
    pub fn term_endings(&self, key: MemberKey) -> impl Iterator<Item = Vec<EventId>> {
        self.grants(key).map(|(_, endings)| endings).filter(|endings| !endings.is_empty())
    }

    /// What began the term that an event claims, whether or not it is placed. The founder need name none.
    pub fn grant_of(&self, event: &ControlEvent) -> Option<EventId> {
        if Some(event.signer()) != self.founder() {
            return event.under();
        }
        let term = self.graph.slot(event.id()).and_then(|slot| self.graph[slot].traced.ok());
        let claimed = term.map(|traced| self.graph.id(traced.term)).or(event.under());
        claimed.or(Some(self.community.genesis()))
    }

    /// Whether a grant, the genesis or a succession began a term that is sitting.
    pub fn is_in_force(&self, grant: EventId) -> bool {
        self.graph.slot(grant).is_some_and(|grant| self.terms.is_sitting(grant))
    }

    /// The owner and then everyone in a term: seniors first, equals in the order of their keys.
    pub fn staff(&self) -> Vec<(MemberKey, Rank)> {
        self.staff_by_rank().to_vec()
    }

    /// The same, without a copy.
    pub fn staff_by_rank(&self) -> &[(MemberKey, Rank)] {
        self.staff.by_rank.get_or_init(|| {
            let holders = self.staff.ranks.iter().map(|(key, rank)| (PublicKey(*key), *rank));
            let mut staff = Vec::from_iter(holders);
            staff.sort_by_key(|(_, rank)| Reverse(*rank));
            staff
        })
    }

    /// Those who once had a term and now have none, the most recently appointed first, and once for each term.
    pub fn former_staff(&self) -> impl Iterator<Item = MemberKey> {
        let ended = self.staff.ended.values().rev().inspect(|_| super::visits::count_one());
        ended.copied().filter(|&key| self.rank(key) == Rank::MEMBER)
    }

    /// Whether `key` is in a term, or was.
    pub fn has_served(&self, key: MemberKey) -> bool {
        self.graph.grants(key).iter().any(|&grant| self.terms.get(grant).is_some())
    }

    /// Whether the genesis, a succession or a grant appoints `key`, though it may be void.
    pub fn was_appointed(&self, key: MemberKey) -> bool {
        !self.graph.grants(key).is_empty()
    }

    /// Differs whenever the owner or the sitting terms do. Compare it for equality only.
    pub fn staff_version(&self) -> [u8; 32] {
        let mut version = self.staff.grants.digest();
        version[0] ^= u8::from(self.owner().is_some());
        version
    }

    /// What `key` should put in [`Draft::under`](crate::control::Draft::under) to take `action`: its highest term
    /// that permits it, which is nothing for the founder. Whether the targets are shielded is another matter.
    pub fn term_for(&self, key: MemberKey, action: &Action) -> Result<Option<EventId>, Forbidden> {
        let founder = self.founder().ok_or(Forbidden::NoTerm)?;
        if self.owner() == Some(key) {
            let under = self.succession().map(|succession| succession.id());
            return Power::OWNER.permits(action, founder).map(|()| under);
        }
        let mut refusal = None;
        for Term { grant, rank, permissions, .. } in self.terms(key) {
            match (Power { rank, permissions }).permits(action, founder) {
                Ok(()) => return Ok(Some(grant)),
                Err(forbidden) => refusal = refusal.or(Some(forbidden)),
            }
        }
        Err(refusal.unwrap_or(Forbidden::NoTerm))
    }

    /// Whether `key` is the owner, or in a term with some permission.
    pub fn has_powers(&self, key: MemberKey) -> bool {
        let has_some = |&grant: &Slot| {
            self.terms.is_sitting(grant) && !self.graph.term(grant).1.permissions.is_empty()
        };
        self.graph.grants(key).iter().any(has_some)
    }

    /// Those who have signed an authorised action of a later version and still have powers, in the order of their keys.
    pub fn ahead_of_this_version(&self) -> impl Iterator<Item = MemberKey> {
        let sitting = self.graph.unknown.iter().filter(|(signer, _)| self.has_powers(**signer));
        sitting
            .filter(|(_, signed)| signed.iter().any(|slot| self.view().is_authorised(slot)))
            .map(|(signer, _)| *signer)
    }

    /// Whether the owner is one of them. The rosters and keys may then be other than this version makes them.
    pub fn is_outdated(&self) -> bool {
        self.ahead_of_this_version().any(|signer| Some(signer) == self.owner())
    }

    /// Those who resigned from a term that is still sitting, and have not been given as high a rank since, in the order of their keys.
    pub fn pending_resignations(&self) -> Vec<MemberKey> {
        let graph = &self.graph;
        let pending = self.staff.resignations.iter().filter_map(|slot| {
            let signer = graph[slot].event.signer();
            let highest = |is_resigned: bool| {
                let terms = graph.grants(signer).iter().filter(|&&grant| {
                    self.terms.is_sitting(grant) && graph.in_past(grant, slot) == is_resigned
                });
                terms.map(|&grant| graph.term(grant).1.rank).max()
            };
            (self.owner() != Some(signer) && highest(true) > highest(false)).then_some(signer)
        });
        pending.collect::<BTreeSet<_>>().into_iter().collect()
    }
}
