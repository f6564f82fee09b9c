//! Tallying a small scope after a change of relays or stores, if nobody else has. It may have no steward.

use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::tally::TallyKey;

use super::planning;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Need, Purpose, Search, SearchId};

#[derive(Debug, Default)]
enum Stage {
    /// Until then, so that stewards go first and members do not all go at once.
    Waiting(Duration),
    Looking(SearchId),
    #[default]
    Over,
}

#[derive(Debug, Default)]
pub struct Standby {
    /// The Unix second of the change that this is for.
    changed_s: u64,
    stage: Stage,
}

impl Standby {
    /// Returns true, once for each change, if it is for us to tally.
    pub fn poll(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        scope: Scope,
        changed_s: u64,
    ) -> bool {
        if changed_s > self.changed_s && !matches!(self.stage, Stage::Looking(_)) {
            let turn = core.io.up_to(LOOK_SPREAD * fold.authority.member_count(scope) as u32);
            *self = Self {
                changed_s,
                stage: Stage::Waiting(
                    planning::claimable_at(core, changed_s) + MEMBER_LOOKS + turn,
                ),
            };
        }
        match self.stage {
            Stage::Waiting(until) if core.io.due(until) => {
                let newest = fold.authority.rotations(scope).rev().take(ANNOUNCED_EPOCHS);
                let secrets =
                    newest.filter_map(|it| keys.keyring.address(&fold.authority, it.event.id()));
                let mut addresses = Vec::from_iter(secrets.map(|it| TallyKey(it).shared_address()));
                addresses.dedup();
                let search = Search::new(Purpose::Presence, addresses).since(self.changed_s);
                self.stage = Stage::Looking(
                    core.net.search(search.sample(1).at(Priority::Refill), &core.io),
                );
                false
            }
            Stage::Looking(search) => core.net.finished(search).is_some_and(|found| {
                self.stage = Stage::Over;
                !core.net.suffice(found.holders & core.net.all(), Need::Majority)
            }),
            Stage::Waiting(_) | Stage::Over => false,
        }
    }
}
