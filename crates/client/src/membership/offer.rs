//! A request to the stewards on its way to the relays, where it will wait for them.

use folkmoot_feeds::Priority;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::NostrId;

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::CONTROL_LIFETIME;
use crate::log::fold::Fold;
use crate::sync::Readiness;

#[derive(Debug, Default)]
pub struct Offer(Option<NostrId>);

impl Offer {
    /// Takes the place of the request that is on its way.
    pub fn make(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, at: u64, ask: Ask) {
        self.withdraw(core);
        let envelope = core.request(fold, keys, at, ask);
        self.0 = envelope.map(|envelope| core.net.publish(Priority::Admission, envelope));
    }

    /// Whether an honest relay must have it by now. The others are then still offered it for a while.
    /// While we are behind, it may name a round that is over.
    pub fn take_saved(&mut self, core: &mut Core, readiness: &Readiness) -> bool {
        let needed = core.net.quorum().min(core.net.most_liars() + 1);
        let saved = self.0.take_if(|it| readiness.is_caught_up() && core.net.acks(it) >= needed);
        saved.inspect(|&it| core.net.release(it, core.io.now + CONTROL_LIFETIME)).is_some()
    }

    pub fn withdraw(&mut self, core: &mut Core) {
        if let Some(envelope) = self.0.take() {
            core.net.withdraw(&envelope);
        }
    }
}
