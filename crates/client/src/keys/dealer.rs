//! Making a private channel's next key as an ordinary member, when none of its staff has.
//!
//! Only staff write the log, so the keys go to the stewards as a request. Whoever signs it cannot open them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_protocol::keys::{Forest, Repairs, ScopeRoster};
use folkmoot_protocol::limits::MAX_PARENTS;
use folkmoot_protocol::request::{Ask, Deal};
use tracing::warn;

use super::epochs::{Attempt, Epochs};
use super::pieces::PieceStore;
use crate::core::Core;
use crate::limits::*;
use crate::log::private_channels::needs_key;

#[derive(Debug, Default)]
pub struct Dealer {
    waits: BTreeMap<Scope, Wait>,
}

#[derive(Debug)]
struct Wait {
    /// The epoch that has to be replaced.
    epoch: Option<EventId>,
    due: Duration,
    deals: u32,
    forest: Forest,
}

impl Dealer {
    /// `wanted` are the scopes in which something of ours waits for a key. `is_ready` says that the log is fit to rotate by.
    pub fn drive(
        &mut self,
        core: &mut Core,
        epochs: &Epochs,
        pieces: &mut PieceStore,
        mut wanted: BTreeSet<Scope>,
        is_ready: bool,
    ) {
        wanted.retain(|&scope| {
            scope != Scope::Community
                && core.scopes.contains(&scope)
                && (needs_key(&core.authority, scope) || is_dealt_rubbish(core, epochs, scope))
        });
        self.waits.retain(|scope, wait| {
            wanted.contains(scope) && wait.epoch == core.authority.epoch(*scope)
        });
        for scope in wanted {
            let wait = self.waits.entry(scope).or_insert_with(|| {
                let members = core.authority.member_count(scope).min(1_000) as u32;
                let due =
                    core.io.now + OWN_STAFF_FIRST + core.io.up_to(DEAL_SPREAD_PER_MEMBER * members);
                Wait {
                    epoch: core.authority.epoch(scope),
                    due,
                    deals: 0,
                    forest: Forest::default(),
                }
            });
            if core.io.due(wait.due) && is_ready && wait.has_loaded(core, pieces, scope) {
                wait.deal(core, scope);
                wait.due = core.io.now + core.io.backoff(DEAL_AGAIN, wait.deals);
                wait.deals += 1;
                core.io.wake_at(wait.due);
            }
        }
    }
}

impl Wait {
    /// Whatever cohorts do not come in time are made anew.
    fn has_loaded(&mut self, core: &mut Core, pieces: &mut PieceStore, scope: Scope) -> bool {
        let authority = core.authority.clone();
        let Some(rotation) = self.epoch.and_then(|epoch| authority.event(epoch)) else {
            return true;
        };
        let needed = self.forest.load(rotation, &ScopeRoster(&authority, scope), &pieces.cache);
        needed.into_iter().filter(|&name| !pieces.need(core, name)).count() == 0
            || core.io.due(self.due + FOREST_PATIENCE)
    }

    fn deal(&self, core: &mut Core, scope: Scope) {
        let authority = core.authority.clone();
        // With more, a steward merges them before long.
        let parents = Vec::from_iter(authority.heads());
        if parents.len() > MAX_PARENTS {
            return;
        }
        let unopened = self.epoch.filter(|&epoch| core.keyring.secret(epoch).is_none());
        let distrusted =
            unopened.and_then(|epoch| authority.event(epoch)).map(|rotation| rotation.key_maker());
        let repairs =
            Repairs { distrusted: distrusted.into_iter().collect(), ..Repairs::default() };
        // Whoever knows the old address sees when the channel is used.
        let inheritance = core.keyring.inheritance(&authority, scope, true);
        let roster = ScopeRoster(&authority, scope);
        let Ok(new) =
            self.forest.rotate(&roster, &core.me, &repairs, &inheritance, &mut core.io.rng)
        else {
            return;
        };
        let keys =
            new.header.dealt_by(&core.me, authority.community(), scope, &parents).to_bytes().into();
        let pieces =
            new.pieces.iter().map(|(route, piece)| (*route, piece.bytes().into())).collect();
        let deal = Deal { scope, parents, keys, pieces };
        match deal.to_bytes().len() {
            ..=DEAL_BYTES => core.ask(Ask::Deal(Box::new(deal))),
            bytes => warn!(bytes, "a private channel's keys are too large for a member to deal"),
        }
    }
}

/// Whether another member has dealt an epoch that was meant for us, and that we cannot open.
fn is_dealt_rubbish(core: &Core, epochs: &Epochs, scope: Scope) -> bool {
    let authority = &core.authority;
    authority.epoch(scope).is_some_and(|epoch| {
        epochs.attempt(epoch).is_some_and(Attempt::has_failed)
            && authority.event(epoch).is_some_and(|rotation| rotation.action().dealer().is_some())
            && authority.in_audience(epoch, core.key())
    })
}
