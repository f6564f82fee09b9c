//! Making a [`Checkpoint`]: choosing its base, and saying what the past of that comes to.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use super::Authority;
use super::editions::{edit_of, edits, outranked_then};
use super::event_set::{EventSet, Slot};
use super::view::View;
use crate::checkpoint::{Accounts, Checkpoint, Edition, Offer, Standing};
use crate::control::{ControlEvent, Edit, Extension, Field, Unverified, Value};
use crate::ids::{EventId, MemberKey, Scope};
use crate::limits::{BASE_CANDIDATES, CHECKPOINT_EDITS_ABOUT_A_MEMBER};

/// Why no checkpoint can be made at some base.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum NoCheckpoint {
    #[error("the log has not been verified yet")]
    Provisional,
    #[error("the base, or part of its past, has not arrived")]
    Unplaced,
    #[error("the base is no rotation of the community that its signer had the right to")]
    NoBase,
    #[error("the owner has used something of a later version")]
    Outdated,
}

impl Authority {
    /// A rotation dated no later than `until` past which no later event cites, so that a newcomer can place them all.
    pub fn checkpoint_base(&self, until: u64) -> Option<EventId> {
        // A provisional fold takes the request key for sound until a term ends.
        if self.is_provisional() || self.is_outdated() || self.is_request_key_stale() {
            return None;
        }
        let graph = &self.graph;
        let counting = graph.rotations.minus(&self.terms.void_rotations).iter();
        let early = counting.filter(|&slot| graph[slot].event.at() <= until);
        let mut candidates = Vec::from_iter(early.take(BASE_CANDIDATES));
        // Not the last placed, since a backdated base would have to list most of the log as postdated.
        candidates.sort_by_key(|&slot| (graph[slot].event.at(), graph.order(slot)));
        let candidates = candidates.into_iter().map(|base| graph.id(base));
        candidates.rev().find(|&base| self.spoiler(base).is_none())
    }

    /// A cited event that does not precede `base`, and yet has a parent which does. No fold that begins there can place it.
    pub fn spoiler(&self, base: EventId) -> Option<&ControlEvent> {
        let rest = self.heads.reached.minus(&self.graph.node(base)?.past);
        let is_earlier = |&parent: &EventId| self.in_past(parent, base);
        let mut events = rest.iter().map(|slot| &*self.graph[slot].event);
        events.find(|event| event.id() != base && event.parents().iter().any(is_earlier))
    }

    /// It goes through every account and field that the log has ever named, so give it a snapshot and a thread.
    pub fn checkpoint(&self, base: EventId) -> Result<Checkpoint, NoCheckpoint> {
        if self.is_provisional() {
            return Err(NoCheckpoint::Provisional);
        }
        let graph = &self.graph;
        let slot = graph.slot(base).ok_or(NoCheckpoint::Unplaced)?;
        let (node, past) = (&graph[slot], &graph[slot].past);
        let terms = &self.terms.as_of(graph, past).0;
        if !graph.rotations.contains(slot) || !terms.would_authorise(node) {
            return Err(NoCheckpoint::NoBase);
        }
        let view = View { graph, terms, within: Some(past) };
        let owner = terms.line.last().map(|&reign| graph.term(reign).0);
        let unknown = owner.and_then(|owner| graph.unknown.get(&owner));
        if unknown.is_some_and(|signed| signed.iter().any(|slot| view.is_authorised(slot))) {
            return Err(NoCheckpoint::Outdated);
        }

        let event = |slot: Slot| Unverified::clone(&graph[slot].event);
        let events = |slots: EventSet| self.sorted(slots.iter()).map(event).collect();
        let grants = graph.all_grants.and(past);
        let sitting = EventSet::from_iter(grants.iter().filter(|&grant| terms.is_sitting(grant)));
        let above = |&grant: &Slot| Some(graph[grant].traced.ok()?.term).filter(|&it| it != grant);
        let granters = sitting.iter().flat_map(|grant| successors(Some(grant), above));
        let staff = BTreeSet::from_iter(sitting.iter().map(|grant| graph.term(grant).0));
        let postdated = self.events_since(node.event.at()).filter(|it| {
            it.at() > node.event.at() && staff.contains(&it.signer()) && self.in_past(it.id(), base)
        });
        let renewals = graph.renewals.and(past).iter().filter(|&it| view.is_authorised(it));
        let renewal = renewals.max_by_key(|&renewal| self.precedence(renewal));
        let (editions, races) = self.live_editions(view, node.event.at());
        Ok(Checkpoint {
            genesis: event(0),
            successions: terms.line[1..].iter().copied().map(event).collect(),
            grants: events(sitting.minus(&graph.reigns)),
            ended_grants: events(
                EventSet::from_iter(granters).minus(&sitting).minus(&graph.reigns),
            ),
            renewal: renewal.filter(|_| !graph.renewals.contains(slot)).map(event),
            base: event(slot),
            offset: node.offset,
            postdated: BTreeSet::from_iter(postdated.map(|it| it.id())).into_iter().collect(),
            editions,
            races,
            accounts: accounts(view, base),
        })
    }

    /// Whether the whole log bears a voucher out.
    pub fn bears_out(&self, offer: &Offer) -> Result<bool, NoCheckpoint> {
        match self.checkpoint(offer.base) {
            Ok(checkpoint) => Ok(offer.describes(&checkpoint)),
            Err(NoCheckpoint::NoBase) => Ok(false),
            Err(cannot_tell) => Err(cannot_tell),
        }
    }

    fn live_editions(&self, view: View<'_>, at: u64) -> (Vec<Edition>, Vec<(u32, u32)>) {
        let graph = view.graph;
        let mut by_event = BTreeMap::<Slot, Vec<Field>>::new();
        let mut races = Vec::new();
        for field in self.editions.fields().filter(|field| !is_about_one_message(field)) {
            let carried = self.deciding_edits(view, field);
            if carried.iter().any(|&slot| outlasts(view, edit_of(&graph[slot], field), at)) {
                for (at, &later) in carried.iter().enumerate() {
                    let unseen = carried[at + 1..].iter().filter(|&&it| !graph.in_past(it, later));
                    races.extend(unseen.map(|&earlier| (later, earlier)));
                }
                carried.into_iter().for_each(|slot| by_event.entry(slot).or_default().push(field));
            }
        }
        let edition = |slot: Slot| {
            let (node, fields) = (&graph[slot], &by_event[&slot]);
            let (offset, event) = (node.offset, &node.event);
            let kept =
                (0..).zip(edits(node)).filter(|it| fields.binary_search(&it.1.field).is_ok());
            if fields.iter().any(|field| field.permission().is_none()) {
                let (event, places) = (Unverified::clone(event).into(), kept.map(|it| it.0));
                return Edition::Signed { offset, event, places: places.collect() };
            }
            let (id, signer, at, rank) = (event.id(), event.signer(), event.at(), node.rank());
            let edits = kept.map(|(_, edit)| edit.clone()).collect();
            Edition::Vouched { offset, id, signer, rank, at, edits }
        };
        let slots = Vec::from_iter(self.sorted(by_event.keys().copied()));
        let place = |slot| slots.partition_point(|&it| graph.order(it) < graph.order(slot)) as u32;
        let races = BTreeSet::from_iter(races.into_iter().map(|(a, b)| (place(a), place(b))));
        (slots.into_iter().map(edition).collect(), races.into_iter().collect())
    }

    /// A field's winner. In one about a member, also the newest others, the last first: with her rank it changes which take part.
    fn deciding_edits(&self, view: View<'_>, field: Field) -> Vec<Slot> {
        let member = match field {
            Field::Timeout(member) => Some(member),
            _ => field.removes_posts_of(),
        };
        let takes_part = |edit| member.is_none_or(|member| outranked_then(view, edit, member));
        let winner = self.editions.winner(view, field, takes_part);
        let all = self.editions.candidates(field).iter().rev().copied();
        let others =
            all.filter(|&it| Some(it) != winner && view.is_authorised(it) && takes_part(it));
        let most = if member.is_some() { CHECKPOINT_EDITS_ABOUT_A_MEMBER - 1 } else { 0 };
        self.sorted(others.take(most).chain(winner)).rev().collect()
    }
}

/// Such a message is from before the base, where a provisional fold reads nothing.
fn is_about_one_message(field: &Field) -> bool {
    matches!(field, Field::MessageRemoved(..) | Field::Call(..))
}

/// Whether an edit can bear on anything from the Unix second `at` on. One of an unknown kind may.
fn outlasts(view: View<'_>, edit: &Edit, at: u64) -> bool {
    match (edit.field, &edit.value) {
        (Field::Timeout(_) | Field::Declined(_), &Value::Number(until)) => until >= at,
        (Field::Extension(Extension::PURGE_KEPT, _), &Value::Number(ms)) => ms / 1000 >= at,
        (Field::Pinned(..), &Value::Number(posted)) => posted > 0,
        (field, _) => (field.removes_posts_of())
            .is_none_or(|author| standing(view, Scope::Community, author).is_entitled),
    }
}

fn accounts(view: View<'_>, base: EventId) -> Accounts {
    let account = |key| {
        let is_entitled = |&channel: &_| standing(view, Scope::Channel(channel), key).is_entitled;
        let channels = view.graph.channels_mentioning(key).filter(is_entitled).collect();
        (key, standing(view, Scope::Community, key), channels)
    };
    Accounts::new(base, view.graph.mentioned().into_iter().map(account))
}

fn standing(view: View<'_>, scope: Scope, key: MemberKey) -> Standing {
    let (graph, account) = (view.graph, view.account(scope, key));
    let is_last = |&admission: &Slot| account.removals.iter().all(|&r| graph.in_past(r, admission));
    let ban = account.unlifted_bans.iter().map(|&ban| graph[ban].rank()).max();
    Standing { is_entitled: account.admissions.iter().any(is_last), ban }
}
