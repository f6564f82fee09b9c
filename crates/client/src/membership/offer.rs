//! A request to the stewards on its way to the relays, where it will wait for them.

use folkmoot_feeds::Priority;
use folkmoot_protocol::request::Ask;
use folkmoot_protocol::wire::NostrId;

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::CONTROL_LIFETIME;
use crate::log::fold::Fold;
use crate::sync::Readiness;

/// The envelope, and the request's date.
#[derive(Debug, Default)]
pub struct Offer(Option<(NostrId, u64)>);

impl Offer {
    /// Takes the place of the request that is on its way.
    pub fn make(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, at: u64, ask: Ask) {
        self.withdraw(core);
        let envelope = core.request(fold, keys, at, ask);
        self.0 = envelope.map(|envelope| (core.net.publish(Priority::Admission, envelope), at));
    }

    /// The request's date, once an honest relay must have it.
    pub fn saved(&self, core: &Core) -> Option<u64> {
        let (envelope, at) = self.0?;
        (core.net.acks(&envelope) >= core.net.quorum().min(core.net.most_liars() + 1)).then_some(at)
    }

    /// Releases it if it has been saved, and says so. While we are behind, it may name a round that is over.
    pub fn take_saved(&mut self, core: &mut Core, readiness: &Readiness) -> bool {
        let is_saved = readiness.is_caught_up() && self.saved(core).is_some();
        if is_saved {
            self.release(core);
        }
        is_saved
    }

    /// Stops counting acknowledgements. The relays that lack it are still offered it for a while.
    pub fn release(&mut self, core: &mut Core) {
        if let Some((envelope, _)) = self.0.take() {
            core.net.release(envelope, core.io.now + CONTROL_LIFETIME);
        }
    }

    pub fn withdraw(&mut self, core: &mut Core) {
        if let Some((envelope, _)) = self.0.take() {
            core.net.withdraw(&envelope);
        }
    }
}
