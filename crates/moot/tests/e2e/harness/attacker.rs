//! What a member could read with an altered client: every stored key, tried on everything that the relays hold.

use std::collections::BTreeSet;

use folkmoot_client::{Saved, keyring_record};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::invite::Address;
use folkmoot_protocol::keys::Keyring;
use folkmoot_protocol::message::{Body, Decrypted, KeyRef};
use folkmoot_protocol::tally::TallyKey;
use folkmoot_protocol::wire::{Received, Tag};
use folkmoot_runtime::{Home, Sqlite};

use super::{Member, World};

/// What `member`'s home holds, once its client has got every key that it can.
fn stored(member: &Member) -> (Address, Saved, Keyring) {
    let address: Address = member.field(["address"], "address").parse().unwrap();
    let home = Home::open(&member.home, None).unwrap();
    let folder = member.home.join("communities").join(address.community.to_string());
    let (store, saved) = Sqlite::open(&folder, home.identity().key(), &address, drop).unwrap();
    store.close().unwrap();

    let records = saved.records.iter().filter_map(|(key, value)| keyring_record(key, value));
    let keyring = saved.keyring.clone().resume(records, &saved.log);
    (address, saved, keyring)
}

impl World {
    /// The community's current write key, as `member` holds it.
    pub fn write_key_of(&self, member: &Member) -> SecretKey {
        let (_, saved, keyring) = stored(member);
        keyring.text_key(saved.log.epoch(Scope::Community).unwrap()).unwrap().write_key()
    }

    /// Where the tallies of the public channels are, by `member`'s keys.
    pub fn public_tally_addresses(&self, member: &Member) -> Vec<Tag> {
        let (_, saved, keyring) = stored(member);
        let secrets = keyring.addresses(&saved.log, Scope::Community).into_iter();
        secrets.map(|(_, secret)| TallyKey(secret).shared_address()).collect()
    }

    /// The texts of the posts that `member`'s keys open.
    pub fn readable_by(&self, member: &Member) -> BTreeSet<String> {
        let (address, saved, keyring) = stored(member);
        let epochs =
            Vec::from_iter(saved.log.events().filter_map(|event| keyring.secret(event.id())));
        assert!(saved.log.epoch(Scope::Community).is_some() && !epochs.is_empty());
        let private = epochs
            .iter()
            .flat_map(|own| epochs.iter().map(|community| own.private_chat_key(community)));
        let keys = Vec::from_iter(epochs.iter().map(|epoch| epoch.chat_key()).chain(private));

        let mut texts = BTreeSet::new();
        for event in self.relays.iter().flat_map(super::Relay::events) {
            let Received { content, pubkey, .. } = Received::parse(&event).unwrap();
            let Ok(named) = KeyRef::of(&content, &address.control) else { continue };
            for opened in keys.iter().filter_map(|key| Decrypted::open(&content, (named, key)).ok())
            {
                if let Body::Post { text, .. } =
                    opened.verify(address.community, pubkey).unwrap().content.body
                {
                    texts.insert(text);
                }
            }
        }
        texts
    }
}
