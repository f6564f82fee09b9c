//! Signing the rotations that members of private channels have [dealt](crate::keys::dealer).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{Action, Draft, Permissions};
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::keys::{Piece, PieceName, Pieces, Prefix};
use folkmoot_protocol::request::Deal;
use folkmoot_protocol::wire::NostrId;

use super::Tools;
use super::presence::Presence;
use crate::core::Core;
use crate::keys::pieces::PieceStore;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::private_channels::{
    is_newcomer, may_deal_again, may_deal_in_bulk, may_link_stranded, needs_key,
};

#[derive(Debug, Default)]
pub struct Deals {
    /// Each member's newest for each channel.
    asked: BTreeMap<(Scope, MemberKey), Asked>,
    /// Those whose pieces we have published, one for a channel.
    saving: BTreeMap<Scope, Saving>,
    /// Until when each channel's large deals so far have used up its allowance.
    spent: BTreeMap<Scope, Duration>,
}

#[derive(Debug)]
struct Asked {
    deal: Deal,
    /// The pieces of a large deal that we have yet to fetch and add to it.
    missing: Vec<(Prefix, PieceName)>,
    is_fetching: bool,
    at: u64,
    seen: Duration,
}

impl Asked {
    /// Returns false if the deal is no use, or its pieces cannot be had or are more than its channel can need.
    fn fetch(&mut self, core: &mut Core, fold: &Fold, store: &mut PieceStore) -> bool {
        let (scope, members) = (self.deal.scope, fold.authority.member_count(self.deal.scope));
        let is_worth_it = |deal| {
            self.missing.len() <= members / 8
                && may_deal_in_bulk(&fold.authority, scope)
                && would_mend(core, fold, deal)
        };
        self.is_fetching = self.is_fetching || is_worth_it(&self.deal);
        self.missing.retain(|(route, name)| {
            let piece = store.cache.piece(name);
            self.deal.pieces.extend(piece.as_ref().map(|piece| (*route, piece.bytes().into())));
            piece.is_none()
        });
        let bytes: usize = self.deal.pieces.iter().map(|(_, bytes)| bytes.len()).sum();
        self.is_fetching
            && bytes <= DEAL_BYTES + DEAL_BYTES_PER_MEMBER * members
            && !self
                .missing
                .iter()
                .take(DEAL_PIECES_AT_ONCE)
                .any(|&(_, name)| store.need(core, name))
    }
}

#[derive(Debug)]
struct Saving {
    deal: Deal,
    pieces: Vec<NostrId>,
    since: Duration,
}

impl Deals {
    /// Returns whether an honest client may have sent it just now.
    pub fn receive(
        &mut self,
        core: &Core,
        fold: &Fold,
        member: MemberKey,
        at: u64,
        deal: Deal,
        missing: Vec<(Prefix, PieceName)>,
    ) -> bool {
        let (scope, seen) = (deal.scope, core.io.now);
        let is_outsider = fold.is_settled() && !fold.authority.is_member(scope, member);
        if is_outsider || action(&deal).dealer() != Some(member) {
            return false;
        }
        let is_useful = !is_placed(fold, &deal) || is_called_for(&fold.authority, scope, member);
        if self.asked.get(&(scope, member)).is_none_or(|known| known.at <= at) {
            self.asked
                .insert((scope, member), Asked { deal, missing, is_fetching: false, at, seen });
        }
        // Whoever is dropped asks again.
        if self.asked.len() > KEPT_DEALS
            && let Some((&oldest, _)) = self.asked.iter().min_by_key(|(_, asked)| asked.seen)
        {
            self.asked.remove(&oldest);
        }
        is_useful
    }

    pub fn is_busy(&self) -> bool {
        !self.saving.is_empty() || self.asked.values().any(|asked| asked.is_fetching)
    }

    pub fn abandon(&mut self, core: &mut Core) {
        let saving = std::mem::take(&mut self.saving).into_values();
        saving.flat_map(|each| each.pieces).for_each(|piece| core.net.withdraw(&piece));
    }

    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        tools: &mut Tools<'_>,
        presence: &Presence,
    ) {
        if self.asked.is_empty() && self.saving.is_empty() {
            return;
        }
        let Some(turn) = presence.turn(core, fold, Scope::Community, Permissions::ROTATE) else {
            return;
        };
        self.asked.retain(|&(scope, member), Asked { deal, seen, .. }| {
            match is_placed(fold, deal) {
                // Its own staff can give a newcomer the earlier keys too.
                true if presence.has_rotator(core, fold, scope)
                    && !needs_key(&fold.authority, scope)
                    && is_newcomer(&fold.authority, scope, member) =>
                {
                    false
                }
                true => is_called_for(&fold.authority, scope, member),
                false => !core.io.due(*seen + CONTROL_LIFETIME),
            }
        });
        let due = self.asked.iter().filter(|((scope, _), asked)| {
            !self.saving.contains_key(scope)
                && is_placed(fold, &asked.deal)
                && core.io.due(asked.seen + TURN * turn)
        });
        let mut due = Vec::from_iter(due.map(|(key, _)| *key));
        self.fetch(core, fold, tools.pieces, &due);
        due.retain(|key| self.asked.get(key).is_some_and(|asked| asked.missing.is_empty()));
        if !due.is_empty() || self.is_busy() {
            core.net.attend(&core.io);
        }
        if tools.ready {
            self.sign_saved(core, fold, tools);
            due.into_iter().for_each(|key| self.begin(core, fold, key));
        }
    }

    /// One large deal of a channel at a time, the first to come first. Small ones do not wait for it.
    fn fetch(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        store: &mut PieceStore,
        due: &[(Scope, MemberKey)],
    ) {
        for of_a_scope in due.chunk_by(|a, b| a.0 == b.0) {
            let mut large =
                Vec::from_iter(of_a_scope.iter().filter(|key| !self.asked[key].missing.is_empty()));
            large.sort_by_key(|key| self.asked[key].seen);
            for key in large {
                // Anyone can give cause for one by picking an open role and giving it up.
                let (now, is_needed) = (core.io.now, needs_key(&fold.authority, key.0));
                let spent = self.spent.entry(key.0).or_default();
                if (is_needed || *spent <= now + LARGE_DEAL_BURST)
                    && let Some(asked) = self.asked.get_mut(key)
                    && asked.fetch(core, fold, store)
                {
                    if asked.missing.is_empty() && !is_needed {
                        *spent = now.max(*spent) + LARGE_DEAL_COST;
                    }
                    break;
                }
                self.asked.remove(key);
            }
        }
    }

    fn begin(&mut self, core: &mut Core, fold: &Fold, key @ (scope, _): (Scope, MemberKey)) {
        if !self.saving.contains_key(&scope)
            && let Some(Asked { deal, .. }) = self.asked.remove(&key)
            && would_mend(core, fold, &deal)
        {
            let publish = |(route, bytes): &(_, Box<[u8]>)| {
                let (publisher, rng) = core.as_staff();
                let envelope = publisher.piece(&Piece::new(bytes), Some((scope, *route)), rng);
                core.net.publish(Priority::Rotation, envelope)
            };
            let pieces = deal.pieces.iter().map(publish).collect();
            self.saving.insert(scope, Saving { deal, pieces, since: core.io.now });
        }
    }

    fn sign_saved(&mut self, core: &mut Core, fold: &mut Fold, tools: &mut Tools<'_>) {
        let is_saved = |core: &Core, pieces: &[NostrId]| {
            pieces.iter().all(|piece| core.net.acks(piece) >= core.net.quorum())
        };
        let over = self.saving.extract_if(.., |_, saving| {
            is_saved(core, &saving.pieces) || core.io.due(saving.since + CONTROL_LIFETIME)
        });
        for (_, Saving { deal, pieces, .. }) in Vec::from_iter(over) {
            let is_fit = is_saved(core, &pieces) && would_mend(core, fold, &deal);
            pieces
                .into_iter()
                .for_each(|piece| core.net.release(piece, core.io.now + CONTROL_LIFETIME));
            if is_fit
                && let Err(refusal) =
                    tools.pen.sign_after(core, fold, deal.parents.clone(), action(&deal))
            {
                tracing::warn!(%refusal, "cannot sign the keys that a member has dealt");
            }
        }
    }
}

fn action(deal: &Deal) -> Action {
    Action::Rotate { scope: deal.scope, keys: deal.keys.clone() }
}

fn is_placed(fold: &Fold, deal: &Deal) -> bool {
    deal.parents.iter().all(|&parent| fold.authority.is_placed(parent))
}

fn is_called_for(authority: &Authority, scope: Scope, dealer: MemberKey) -> bool {
    authority.is_member(scope, dealer)
        && (needs_key(authority, scope)
            || is_newcomer(authority, scope, dealer)
            || may_deal_again(authority, scope, dealer)
            || may_link_stranded(authority, scope, dealer))
}

/// Tries the rotation on a copy of the fold.
fn would_mend(core: &Core, fold: &Fold, deal: &Deal) -> bool {
    let action = action(deal);
    if action.dealer().is_none_or(|dealer| !is_called_for(&fold.authority, deal.scope, dealer)) {
        return false;
    }
    let Ok(under) = fold.authority.term_for(core.key(), &action) else { return false };
    let (community, parents) = (Some(core.address.community), deal.parents.clone());
    let draft = Draft { community, under, parents, at: core.io.unix_s(), action };
    let mut trial = Authority::clone(&fold.authority);
    draft.sign(&core.me).map(Arc::new).is_ok_and(|rotation| {
        let id = rotation.id();
        trial.insert(rotation).is_ok()
            && fold.authority.epoch(deal.scope).is_none_or(|epoch| trial.in_past(epoch, id))
            && trial.epoch(deal.scope) == Some(id)
            && !needs_key(&trial, deal.scope)
    })
}
