//! Saving a checkpoint's parts, and only then the manifest that names them.

use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::checkpoint::{Manifest, Part};
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::wire::NostrId;

use crate::core::Core;
use crate::limits::CONTROL_LIFETIME;

#[derive(Debug)]
pub struct Upload {
    /// Until it has gone out.
    manifest: Option<Manifest>,
    /// That of the checkpoint, unless only the manifest is new.
    base: Option<EventId>,
    envelopes: Vec<NostrId>,
    /// From then on it ends if too few relays are left that may take it.
    patient_until: Duration,
}

#[derive(Debug)]
pub struct Refused;

impl Upload {
    pub fn begin(core: &mut Core, manifest: Manifest, parts: &[Part]) -> Self {
        let base = manifest.offer.as_ref().filter(|_| !parts.is_empty()).map(|offer| offer.base);
        let publish = |part| {
            let (publisher, rng) = core.as_staff();
            let envelope = publisher.part(part, rng);
            core.net.publish(Priority::History, envelope)
        };
        let envelopes = parts.iter().map(publish).collect();
        let patient_until = core.io.now + CONTROL_LIFETIME;
        Self { manifest: Some(manifest), base, envelopes, patient_until }
    }

    /// Gives the base of a new checkpoint, once a majority of the relays has everything.
    pub fn poll(&mut self, core: &mut Core) -> Option<Result<Option<EventId>, Refused>> {
        let (majority, community) = (core.net.majority(), core.address.community);
        while self.envelopes.iter().all(|id| core.net.acks(id) >= majority) {
            let expires = core.io.now + CONTROL_LIFETIME;
            self.envelopes.drain(..).for_each(|id| core.net.release(id, expires));
            let Some(manifest) = self.manifest.take() else { return Some(Ok(self.base)) };
            let (publisher, rng) = core.as_staff();
            let envelope = publisher.manifest(&manifest, community, rng);
            self.envelopes.push(core.net.publish(Priority::History, envelope));
            self.patient_until = expires;
        }
        if !core.io.due(self.patient_until) {
            return None;
        }
        self.patient_until = core.io.now + CONTROL_LIFETIME;
        core.io.wake_at(self.patient_until);
        (!core.net.may_reach(&self.envelopes, majority)).then(|| {
            self.abandon(core);
            Err(Refused)
        })
    }

    pub fn abandon(&self, core: &mut Core) {
        self.envelopes.iter().for_each(|id| core.net.withdraw(id));
    }
}
