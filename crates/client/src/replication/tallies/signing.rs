//! Signing tallies, and seeing them onto a majority of the relays.

use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::tally::{Tallier, Tally, TallyKey};
use folkmoot_protocol::wire::Envelope;
use tracing::warn;

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Copier, RelayId, RelaySet};

/// Signs at the newest address of a scope that we know.
pub fn tallier(core: &Core, fold: &Fold, keys: &Keys, scope: Scope) -> Option<Tallier> {
    let counting = fold.authority.rotations(scope).rev().filter(|it| it.verdict.counts());
    let (secret, text_key) = counting.map(|rotation| rotation.event.id()).find_map(|epoch| {
        let own = keys.keyring.address(&fold.authority, epoch).zip(keys.keyring.text_key(epoch));
        own.or_else(|| keys.borrowed.address(epoch).cloned().zip(keys.borrowed.text_key(epoch)))
    })?;
    let tallier = TallyKey(secret).tallier(&core.me, &text_key.write_key());
    tallier.inspect_err(|error| warn!(%error, "cannot derive the key for tallies")).ok()
}

pub fn seal(core: &mut Core, tallier: &Tallier, tally: Tally) -> Envelope {
    let now_s = core.io.unix_s();
    let kept_s = core.net.kept_from(now_s).map(|from| now_s.saturating_sub(from));
    tallier.seal(Tally { kept_s, ..tally }, &mut core.io.rng)
}

/// Envelopes on their way to some relays. Only one delivery may run at a time, since they share a count of what is unanswered.
#[derive(Debug)]
pub struct Delivery {
    relays: RelaySet,
    /// Those that have yet to be offered, the next one last.
    rest: Vec<Envelope>,
}

impl Delivery {
    pub fn begin(core: &mut Core, mut envelopes: Vec<Envelope>, relays: RelaySet) -> Self {
        for relay in core.net.all().iter() {
            if is_stalled(core, relay) || !core.net.open().contains(relay) {
                core.net.withdraw_copies(Copier::Tallies, relay);
            }
        }
        envelopes.reverse();
        Self { relays, rest: envelopes }
    }

    /// Once it is over, says whether most of the listed relays have answered for everything. The rest get the last of it later.
    pub fn poll(&mut self, core: &mut Core) -> Option<bool> {
        let needed = core.net.majority();
        let stalled = self.relays.iter().filter(|&relay| is_stalled(core, relay)).collect();
        self.relays = (self.relays - stalled) & core.net.open();
        let with_fewer = |core: &Core, relays: RelaySet, count| {
            relays.iter().filter(|&relay| core.net.copies(Copier::Tallies, relay) < count).count()
        };
        while with_fewer(core, self.relays, REFILL_WINDOW) >= needed
            && let Some(envelope) = self.rest.pop()
        {
            for relay in self.relays.iter() {
                core.net.post_copy(Copier::Tallies, envelope.clone(), relay, &core.io);
            }
        }
        let is_done = self.rest.is_empty() && with_fewer(core, self.relays, 1) >= needed;
        (is_done || self.relays.len() < needed).then_some(is_done)
    }
}

fn is_stalled(core: &mut Core, relay: RelayId) -> bool {
    let since = core.net.copies_stalled_since(Copier::Tallies, relay);
    since.is_some_and(|since| core.io.has_waited(since, COPY_PATIENCE))
}
