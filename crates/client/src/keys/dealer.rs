//! Making a private channel's next key as an ordinary member, when none of its staff has.
//!
//! That is so after a removal, and for a newcomer whom none of its staff hands the present key. A newcomer's keys do not lead back to
//! the earlier ones, under which the channel's name is sealed. So one of the others then deals once more. So does one who holds a void
//! key that the channel's staff lack, and one who has been dealt rubbish.
//!
//! Only staff write the log, so the keys go to the stewards as a request. Whoever signs it cannot open them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::keys::{Forest, Piece, Prefix, Repairs, ScopeRoster};
use folkmoot_protocol::limits::MAX_PARENTS;
use folkmoot_protocol::request::{Ask, Deal};
use folkmoot_protocol::wire::{NostrId, Payload, Place};

use super::epochs::{Attempt, Epochs};
use super::pieces::PieceStore;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::private_channels::{
    is_newcomer, may_deal_again, may_deal_in_bulk, may_link_stranded, needs_key, newcomers,
    stranded_epochs,
};

#[derive(Debug, Default)]
pub struct Dealer {
    waits: BTreeMap<Scope, Wait>,
    /// The scopes whose present keys were made without a link to earlier ones that we have.
    unlinked: BTreeSet<Scope>,
    /// The present epochs that we had opened when that was worked out.
    opened: Vec<EventId>,
}

#[derive(Debug)]
struct Wait {
    /// The epoch that has to be replaced.
    epoch: Option<EventId>,
    /// We cannot read or write there meanwhile.
    is_urgent: bool,
    due: Duration,
    deals: u32,
    forest: Forest,
    /// We have waited once more, since the deal is large.
    has_given_way: bool,
    upload: Option<Upload>,
}

impl Dealer {
    /// `wanted` are the scopes in which something of ours waits for a key. `is_ready` says that the log is fit to rotate by.
    #[expect(clippy::too_many_arguments)]
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        epochs: &Epochs,
        pieces: &mut PieceStore,
        mut wanted: BTreeSet<Scope>,
        is_ready: bool,
    ) {
        wanted.retain(|&scope| {
            scope != Scope::Community
                && fold.scopes.contains(&scope)
                && (needs_key(&fold.authority, scope)
                    || is_dealt_rubbish(core, fold, epochs, scope))
        });
        let private = || fold.scopes.iter().copied().filter(|&scope| scope != Scope::Community);
        wanted.extend(private().filter(|&scope| is_left_without_key(core, fold, epochs, scope)));
        let opened = private().filter_map(|scope| fold.authority.epoch(scope));
        let opened = Vec::from_iter(opened.filter(|&epoch| keys.keyring.secret(epoch).is_some()));
        if self.opened != opened {
            self.opened = opened;
            self.unlinked =
                private().filter(|&scope| can_mend_links(core, fold, keys, scope)).collect();
        }
        let mut mendable = self.unlinked.clone();
        mendable.extend(private().filter(|&scope| {
            is_dealt_rubbish(core, fold, epochs, scope)
                && may_deal_again(&fold.authority, scope, core.key())
        }));
        let over = self.waits.extract_if(.., |scope, wait| {
            !(wanted.contains(scope) || mendable.contains(scope))
                || (wait.epoch, wait.is_urgent)
                    != (fold.authority.epoch(*scope), wanted.contains(scope))
        });
        for upload in Vec::from_iter(over.filter_map(|(_, wait)| wait.upload)) {
            upload.end(core);
        }
        for &scope in wanted.union(&mendable) {
            let wait = self.waits.entry(scope).or_insert_with(|| {
                let (members, is_urgent) =
                    (fold.authority.member_count(scope) as u32, wanted.contains(&scope));
                let spread = match is_urgent {
                    true if is_left_without_key(core, fold, epochs, scope) => {
                        DEAL_SPREAD_PER_NEWCOMER * newcomers(&fold.authority, scope)
                    }
                    true => DEAL_SPREAD_PER_MEMBER * members.min(1_000),
                    false => MENDING_SPREAD_PER_MEMBER * members,
                };
                let due = core.io.now + OWN_STAFF_FIRST + core.io.up_to(spread);
                Wait {
                    is_urgent,
                    epoch: fold.authority.epoch(scope),
                    due,
                    deals: 0,
                    forest: Forest::default(),
                    has_given_way: false,
                    upload: None,
                }
            });
            if let Some(upload) = wait.upload.take_if(|upload| upload.is_saved(core)) {
                let ask = upload.end(core);
                core.ask(fold, keys, ask);
                wait.due = core.io.now + core.io.backoff(LARGE_DEAL_AGAIN, wait.deals - 1);
            }
            // A slow line gets as long as it needs.
            if wait
                .upload
                .as_ref()
                .is_some_and(|upload| core.net.may_reach(&upload.envelopes, core.net.quorum()))
            {
                continue;
            }
            if !core.io.due(wait.due) {
                continue;
            }
            core.net.attend(&core.io);
            if is_ready && wait.has_loaded(core, fold, keys, pieces, scope) {
                wait.upload.take().map(|failed| failed.end(core));
                wait.due = core.io.now + wait.try_to_deal(core, fold, keys, scope);
                core.io.wake_at(wait.due);
            }
        }
    }
}

impl Wait {
    /// Whatever cohorts do not come in time are made anew.
    fn has_loaded(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        pieces: &mut PieceStore,
        scope: Scope,
    ) -> bool {
        let authority = fold.authority.clone();
        // The cohorts of a member's rubbish are no use, and a whole new tree may be large.
        let is_rubbish = |epoch| {
            keys.keyring.secret(epoch).is_none() && authority.in_audience(epoch, core.key())
        };
        let mut counting = authority
            .rotations(scope)
            .rev()
            .filter(|each| each.verdict.counts())
            .map(|each| each.event);
        let Some(rotation) =
            counting.find(|each| each.action().dealer().is_none() || !is_rubbish(each.id()))
        else {
            return true;
        };
        let needed = self.forest.load(rotation, &ScopeRoster(&authority, scope), &pieces.cache);
        needed.into_iter().filter(|&name| !pieces.need(core, name)).count() == 0
            || core.io.due(self.due + FOREST_PATIENCE)
    }

    fn repairs(&self, core: &Core, fold: &Fold, keys: &Keys) -> Repairs {
        let authority = &fold.authority;
        let is_rubbish = |&epoch: &EventId| {
            keys.keyring.secret(epoch).is_none() && authority.in_audience(epoch, core.key())
        };
        let rubbish = self.epoch.filter(is_rubbish).and_then(|epoch| authority.event(epoch));
        Repairs {
            distrusted: rubbish.map(|rotation| rotation.key_maker()).into_iter().collect(),
            ..Repairs::default()
        }
    }

    /// Returns how long to wait before the next try.
    fn try_to_deal(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, scope: Scope) -> Duration {
        let repairs = self.repairs(core, fold, keys);
        let wraps = self.forest.estimate(&ScopeRoster(&fold.authority, scope), &repairs).wraps;
        if wraps > NEWCOMERS_WRAPS && !std::mem::replace(&mut self.has_given_way, true) {
            return core.io.up_to(DEAL_SPREAD_PER_WRAP * wraps as u32);
        }
        let may_be_large = may_deal_in_bulk(&fold.authority, scope);
        if may_be_large || wraps * size_of::<Secret>() <= DEAL_BYTES {
            self.deal(core, fold, keys, scope, &repairs, may_be_large);
        }
        self.deals += 1;
        core.io.backoff(
            if self.upload.is_some() { LARGE_DEAL_AGAIN } else { DEAL_AGAIN },
            self.deals - 1,
        )
    }

    fn deal(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        scope: Scope,
        repairs: &Repairs,
        may_be_large: bool,
    ) {
        let authority = fold.authority.clone();
        // With more, a steward merges them before long.
        let parents = Vec::from_iter(authority.heads());
        if parents.len() > MAX_PARENTS {
            return;
        }
        // Whoever knows the old address sees when the channel is used.
        let inheritance = keys.keyring.inheritance(&authority, scope, true);
        let roster = ScopeRoster(&authority, scope);
        let Ok(new) =
            self.forest.rotate(&roster, &core.me, repairs, &inheritance, &mut core.io.rng)
        else {
            return;
        };
        let epoch_keys =
            new.header.dealt_by(&core.me, authority.community(), scope, &parents).to_bytes().into();
        let pieces =
            new.pieces.iter().map(|(route, piece)| (*route, piece.bytes().into())).collect();
        let deal = Deal { scope, parents, keys: epoch_keys, pieces };
        if deal.to_bytes().len() <= DEAL_BYTES {
            core.ask(fold, keys, Ask::Deal(Box::new(deal)));
        } else if may_be_large {
            self.upload =
                Some(Upload::begin(core, Deal { pieces: Vec::new(), ..deal }, &new.pieces));
        }
    }
}

/// The pieces of a large deal, on their way to the relays, and the request that follows them.
#[derive(Debug)]
struct Upload {
    envelopes: Vec<NostrId>,
    ask: Ask,
}

impl Upload {
    fn begin(core: &mut Core, deal: Deal, pieces: &[(Prefix, Piece)]) -> Self {
        let publish = |(_, piece): &(Prefix, Piece)| {
            let (payload, name) = (Payload::Piece(piece.bytes().into()), piece.name());
            let envelope = core.anonymously(|publisher, rng| {
                publisher.payload(&payload, &[Place::Piece(&name.0)], rng)
            });
            core.net.publish(Priority::Admission, envelope)
        };
        let envelopes = pieces.iter().map(publish).collect();
        let pieces = pieces.iter().map(|(route, piece)| (*route, piece.name())).collect();
        Self { envelopes, ask: Ask::LargeDeal { deal: Box::new(deal), pieces } }
    }

    fn is_saved(&self, core: &Core) -> bool {
        self.envelopes.iter().all(|envelope| core.net.acks(envelope) >= core.net.quorum())
    }

    fn end(self, core: &mut Core) -> Ask {
        self.envelopes.iter().for_each(|envelope| core.net.withdraw(envelope));
        self.ask
    }
}

/// Whether we have asked the stewards in vain for a key that was made before we were let in.
fn is_left_without_key(core: &Core, fold: &Fold, epochs: &Epochs, scope: Scope) -> bool {
    fold.authority.epoch(scope).is_some_and(|epoch| {
        epochs.attempt(epoch).is_some_and(Attempt::has_failed)
            && !epochs.is_coming(core, fold, epoch)
            && is_newcomer(&fold.authority, scope, core.key())
    })
}

/// Whether a key of ours would link a scope to earlier epochs that its present one does not lead to.
pub fn can_mend_links(core: &Core, fold: &Fold, keys: &Keys, scope: Scope) -> bool {
    let authority = &fold.authority;
    authority.epoch(scope).is_some_and(|current| {
        let has_earlier = || {
            (keys.keyring.inheritance(authority, scope, true).text_keys.iter())
                .any(|&(earlier, _)| authority.in_past(earlier, current))
        };
        let has_stranded = || {
            let mut stranded = stranded_epochs(authority, scope).into_iter();
            stranded.any(|void| keys.keyring.text_key(void).is_some())
        };
        keys.keyring.secret(current).is_some()
            && (scope != Scope::Community
                && may_deal_again(authority, scope, core.key())
                && has_earlier()
                || may_link_stranded(authority, scope, core.key()) && has_stranded())
    })
}

/// Whether another member has dealt an epoch that was meant for us, and that we cannot open.
fn is_dealt_rubbish(core: &Core, fold: &Fold, epochs: &Epochs, scope: Scope) -> bool {
    let authority = &fold.authority;
    authority.epoch(scope).is_some_and(|epoch| {
        epochs.attempt(epoch).is_some_and(Attempt::has_failed)
            && authority.event(epoch).is_some_and(|rotation| rotation.action().dealer().is_some())
            && authority.in_audience(epoch, core.key())
    })
}
