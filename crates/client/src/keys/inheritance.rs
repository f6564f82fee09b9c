//! The founder's key, which an heir from outside has from the recovery key, since nobody else may be left to give her the earlier epochs.
//!
//! The founder may still be a member, so that key opens later epochs too. It must not outlast its use, or banning the heir would not
//! shut out whoever has her disk. So she opens all the earlier epochs at once, delivers them to her other devices, and deletes it.

use folkmoot_feeds::Priority;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{EventId, MemberKey};
use folkmoot_protocol::keys;

use super::Keys;
use super::epochs::Attempt;
use crate::core::Core;
use crate::record::Key;

#[derive(Debug)]
pub struct Inheritance {
    founder: SecretKey,
    stage: Stage,
}

#[derive(Debug)]
enum Stage {
    New,
    Opening {
        epochs: Vec<EventId>,
        delivered: usize,
    },
    /// The key stays in memory for this run, for rotations from before the succession that come late.
    Deleted,
}

impl Inheritance {
    pub fn new(founder: SecretKey) -> Self {
        Self { founder, stage: Stage::New }
    }

    /// The founder's key, if `heir` needs it for this epoch and has a right to it.
    pub fn key_for(
        &self,
        authority: &Authority,
        heir: MemberKey,
        epoch: EventId,
    ) -> Option<&SecretKey> {
        let is_earlier = !authority.in_past(authority.succession()?.id(), epoch);
        (authority.owner() == Some(heir) && is_earlier && !authority.in_audience(epoch, heir))
            .then_some(&self.founder)
    }

    /// The epochs to set about opening. It gives them once.
    pub fn begin(&mut self, authority: &Authority, heir: MemberKey) -> Vec<EventId> {
        if !matches!(self.stage, Stage::New) {
            return Vec::new();
        }
        let all = authority.events().filter(|event| {
            matches!(event.action(), Action::Genesis { .. } | Action::Rotate { .. })
        });
        let epochs = Vec::from_iter(all.map(|event| event.id()).filter(|&epoch| {
            self.key_for(authority, heir, epoch)
                .is_some_and(|founder| authority.in_audience(epoch, founder.public()))
        }));
        self.stage = Stage::Opening { epochs: epochs.clone(), delivered: 0 };
        epochs
    }

    /// `attempt` says how the search for an epoch stands, while we lack it.
    pub fn settle(
        &mut self,
        core: &mut Core,
        authority: &Authority,
        keys: &Keys,
        attempt: impl Fn(EventId) -> Option<Attempt>,
    ) {
        let Stage::Opening { epochs, delivered } = &mut self.stage else { return };
        if epochs.iter().filter_map(|&epoch| attempt(epoch)).any(|it| !it.has_failed()) {
            return;
        }
        let held = |&epoch: &EventId| Some((epoch, keys.keyring.secret(epoch)?.clone()));
        let secrets = Vec::from_iter(epochs.iter().filter_map(held));
        if std::mem::replace(delivered, secrets.len()) < secrets.len() {
            let heir = core.key();
            let payloads = keys::deliver(core.address.community, &heir, &secrets, &mut core.io.rng)
                .expect("our own key is on the curve");
            let sealed = Vec::from_iter(payloads.into_iter().map(|each| (heir, each.into())));
            let (publisher, rng) = core.as_staff();
            for envelope in publisher.deliveries(sealed, false, rng) {
                core.post(Priority::Admission, envelope);
            }
        }
        // The relays that have a piece may be out of reach.
        let may_yet_open = |&epoch: &EventId| {
            matches!(attempt(epoch), Some(Attempt::Lacks(_)))
                && authority.verdict(epoch).is_some_and(|verdict| verdict.counts())
        };
        if !epochs.iter().any(may_yet_open) {
            core.io.delete(Key::Founder);
            self.stage = Stage::Deleted;
        }
    }
}
