//! The keys that a member's messages are sealed and published with, derived once for each chat key.

use folkmoot_feeds::WriteProof;
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::ids::{MemberKey, PublicKey, Scope};
use folkmoot_protocol::message::{KeyRef, Sealing, envelope_tweak};
use folkmoot_protocol::publish::{Destination, Publisher};
use folkmoot_protocol::roles::Call;
use folkmoot_protocol::wire::{Envelope, KIND, Tag};

use crate::chat::calls;
use crate::core::Core;
use crate::keys::Keys;
use crate::log::conversations::Entry;
use crate::log::fold::Fold;
use crate::sync::SendPermit;

#[derive(Debug)]
pub struct Writer {
    pub key: KeyRef,
    chat_key: Secret,
    envelope_key: SecretKey,
    address_secret: Secret,
    proof: WriteProof,
    /// The address of the direct conversation that it is for.
    direct: Option<Tag>,
}

impl Writer {
    /// For the current epochs of `scope`, which `key` names. `None` while we lack one of their secrets.
    pub fn new(
        core: &Core,
        fold: &Fold,
        keys: &Keys,
        scope: Scope,
        key: KeyRef,
        direct: Option<&Entry>,
    ) -> Option<Self> {
        let (community, own) =
            (fold.authority.epoch(Scope::Community)?, fold.authority.epoch(scope)?);
        let chat_key = keys.keyring.chat_key(community, key.channel.map(|_| own))?;
        let chat_key = direct.map(|entry| entry.pair.chat_key(&chat_key)).unwrap_or(chat_key);
        let envelope_key = core.me.tweaked(&envelope_tweak(&chat_key, core.key())).ok()?;
        let Destination { address_secret, write_key } =
            keys.keyring.destination(&fold.authority, own)?;
        let proof = write_key.write_proof(envelope_key.public());
        let direct = direct.map(|entry| entry.address);
        Some(Self { key, chat_key, envelope_key, address_secret, proof, direct })
    }

    pub fn is_for(&self, direct: Option<&Entry>) -> bool {
        self.direct == direct.map(|entry| entry.address)
    }

    pub fn envelope(
        &self,
        core: &mut Core,
        fold: &Fold,
        permit: &SendPermit<'_>,
        sealing: &Sealing,
        mentioned: &[MemberKey],
    ) -> Envelope {
        let scope = fold.scope_of(sealing.content.channel);
        assert_eq!(permit.scope(), scope, "a permit for another channel");
        let (control, key) = (&core.address.control, &self.envelope_key);
        let sealed = sealing.seal(
            &core.me,
            key.public(),
            core.address.community,
            control,
            (self.key, &self.chat_key),
            &mut core.io.rng,
        );
        let publisher = Publisher { control, key, date: sealing.sent_ms / 1000 };
        if let Some(address) = self.direct {
            return Envelope::with_proof(
                Some(self.proof),
                key,
                KIND,
                publisher.date,
                &[address],
                &sealed,
            );
        }
        publisher.message_for(
            &sealing.content,
            mentioned,
            &sealed,
            (&self.address_secret, self.proof),
        )
    }
}

/// What to put in the log once the message in `envelope` is saved, if it mentions any whom only that reaches.
pub fn call(
    core: &Core,
    fold: &Fold,
    envelope: &Envelope,
    mentioned: &[MemberKey],
) -> Option<Box<Call>> {
    let crowds = Some(calls::called(core, fold, mentioned)).filter(|crowds| !crowds.is_empty())?;
    let compact = envelope.compact();
    let (address, envelope_key) = (compact.addresses.first()?.0, PublicKey(compact.author.0));
    Some(Box::new(Call { address, envelope_key, second: envelope.created_at, crowds }))
}
