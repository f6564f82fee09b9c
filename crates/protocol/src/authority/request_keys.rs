//! Which key requests to join are sealed to, and whether only the staff know it.

use std::cell::LazyCell;
use std::sync::OnceLock;

use super::Authority;
use super::event_set::{EventSet, Slot};
use crate::control::Action;
use crate::ids::{EventId, PublicKey, Scope};
use crate::keys::Renewal;

/// In a log of up to this many events, a debug build checks what is kept.
const CHECKED_UP_TO: usize = 256;

/// Each goes through the staff or the renewals. So it is kept, for all snapshots alike, until an event bears on a term.
#[derive(Debug, Default)]
pub(super) struct Answers {
    last_renewal: OnceLock<Option<Slot>>,
    is_stale: OnceLock<bool>,
}

impl Authority {
    /// The genesis's, which stays in use for all that is not about joining.
    pub fn first_request_key(&self) -> Option<PublicKey> {
        match self.genesis()?.action() {
            Action::Genesis { request_key, .. } => Some(*request_key),
            _ => None,
        }
    }

    /// The current one.
    pub fn request_key(&self) -> Option<PublicKey> {
        let renewal =
            self.last_renewal().and_then(|slot| self.graph[slot].event.action().renewal());
        renewal.map(|renewal| renewal.key).or_else(|| self.first_request_key())
    }

    /// The renewals of the rotations that count or that staff cite, in the order of rule 7.
    pub fn renewals(&self) -> impl Iterator<Item = (EventId, Renewal)> {
        let mut left = self.graph.renewals.and(&self.heads.reached);
        // A rotation is higher than all in its past, so a caller that wants only the first few reads no others.
        let slots = std::iter::from_fn(move || {
            let newest = self.graph.newest_in(&left);
            let best = newest.into_iter().max_by_key(|&slot| self.precedence(slot))?;
            left.set(best, false);
            Some(best)
        });
        let events = slots.map(|slot| &self.graph[slot].event);
        events.filter_map(|event| Some((event.id(), event.action().renewal()?)))
    }

    /// Those of the rotations that have turned out void and that nobody cites, the highest first. Each may have been current for a while.
    pub fn undone_renewals(&self) -> impl Iterator<Item = (EventId, Renewal)> {
        let void = self.void_rotations(Scope::Community).rev().map(|it| it.event);
        let undone = void.filter(|it| self.was_authorised(it.id()) && !self.is_cited(it.id()));
        undone.filter_map(|event| Some((event.id(), event.action().renewal()?)))
    }

    /// Whether someone who has no powers now was given the current request key.
    pub fn is_request_key_stale(&self) -> bool {
        let is_stale = *self.request_keys.is_stale.get_or_init(|| self.has_powerless_holder());
        debug_assert!(
            self.events().len() > CHECKED_UP_TO || is_stale == self.has_powerless_holder()
        );
        is_stale
    }

    fn has_powerless_holder(&self) -> bool {
        let (graph, nothing) = (&self.graph, EventSet::default());
        let past = self.last_renewal().map_or(&nothing, |slot| &graph[slot].past);
        let then = LazyCell::new(|| self.terms.as_of(graph, past).0);
        // A term that ended before the renewal was not given its key.
        let long_over = self.terms.ended.minus(&graph.terms_named_outside(past));
        graph.all_grants.minus(&long_over).iter().any(|grant| {
            let was_given = || match self.terms.get(grant) {
                // A grant to someone who stays banned is ended by that ban, however much earlier it was.
                Some(term) => {
                    !term.endings.meets(past)
                        || self.last_renewal().is_some_and(|renewal| graph.in_past(renewal, grant))
                }
                None => past.contains(grant) && then.is_sitting(grant),
            };
            let (holder, power) = graph.term(grant);
            let has_key = matches!(graph[grant].event.action(), Action::Grant { request_key, .. } if !request_key.is_empty());
            (has_key || !power.permissions.is_empty()) && !self.has_powers(holder) && was_given()
        })
    }

    /// Whether some of the staff were appointed without knowing of the current renewal, nor it of them.
    pub fn has_missed_renewal(&self) -> bool {
        let (graph, Some(renewal)) = (&self.graph, self.last_renewal()) else { return false };
        graph.all_grants.minus(&graph[renewal].past).iter().any(|grant| {
            !graph.in_past(renewal, grant)
                && self.terms.is_sitting(grant)
                && !graph.term(grant).1.permissions.is_empty()
        })
    }

    fn last_renewal(&self) -> Option<Slot> {
        *self.request_keys.last_renewal.get_or_init(|| {
            let counting = self.graph.renewals.minus(&self.terms.void_rotations);
            // A rotation is higher than all in its past.
            self.graph.newest_in(&counting).into_iter().max_by_key(|&slot| self.precedence(slot))
        })
    }
}
