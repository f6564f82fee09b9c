//! Opening one envelope of chat, for the parts that judge it without showing it.

use std::sync::Arc;

use folkmoot_protocol::crypto::Secret;
use folkmoot_protocol::direct::Pair;
use folkmoot_protocol::ids::{EventId, MemberKey, PublicKey, Scope};
use folkmoot_protocol::message::{Decrypted, EpochRef, KeyRef, Message};
use folkmoot_protocol::wire::{NostrId, Received, Tag};

use crate::core::Core;
use crate::keys::Keys;
use crate::log::fold::Fold;

#[derive(Debug)]
pub enum Opened {
    /// Its author wrote it, under a key of its channel.
    Message(Arc<Message>),
    /// We lack the secret of the community's epoch that it names, or of its own scope's. In a public channel those are one.
    Locked { community: EventId, own: EventId },
}

/// `None` for junk, and for an envelope that names no rotation of our scopes.
pub fn open(core: &Core, fold: &Fold, keys: &Keys, event: &Received) -> Option<Opened> {
    let (authority, key) =
        (&fold.authority, KeyRef::of(&event.content, &core.address.control).ok()?);
    let decrypt = |secret: &Secret, scope: Scope| {
        let sealed = Sealed { content: &event.content, publisher: event.pubkey, key };
        let address = event.addresses.first();
        sealed.open(core, fold, (secret, scope), (event.id, address)).map(Opened::Message)
    };
    if let Some(ChatKey { secret, scope, .. }) = under_unplaced(fold, keys, key) {
        return decrypt(&secret, scope);
    }
    let community = authority.rotation_starting_with(Scope::Community, &key.community)?;
    let (scope, own) = match key.channel {
        None => (Scope::Community, community),
        Some(named) => fold
            .scopes
            .iter()
            .find_map(|&scope| Some((scope, authority.rotation_starting_with(scope, &named)?)))?,
    };
    match keys.keyring.chat_key(community, key.channel.map(|_| own)) {
        Some(secret) => decrypt(&secret, scope),
        None => Some(Opened::Locked { community, own }),
    }
}

/// The author that an envelope names, if it decrypts to a message of `scope`. That author's signature is not checked.
pub fn claimed_author(
    core: &Core,
    fold: &Fold,
    keys: &Keys,
    event: &Received,
    scope: Scope,
) -> Option<MemberKey> {
    let key = KeyRef::of(&event.content, &core.address.control).ok()?;
    let community = find_epoch(fold, Scope::Community, key.community)?;
    let own = match key.channel {
        None if scope == Scope::Community => None,
        named => Some(find_epoch(fold, scope, named?)?),
    };
    let decrypted =
        Decrypted::open(&event.content, (key, &keys.keyring.chat_key(community, own)?)).ok()?;
    let content = decrypted.unverified();
    (content.channel.scope() == scope).then_some(content.author)
}

/// The conversation that an envelope with this first address is in, if it is in one of ours.
pub fn conversation_at<'a>(fold: &'a Fold, address: Option<&Tag>) -> Option<&'a Pair> {
    Some(&fold.conversations.at(address?)?.pair)
}

/// What an envelope of chat has to be opened by.
#[derive(Debug, Clone, Copy)]
pub struct Sealed<'a> {
    pub content: &'a [u8],
    pub publisher: PublicKey,
    pub key: KeyRef,
}

impl Sealed<'_> {
    /// `secret` is the chat key that it names, which is one of `scope`. `id` and `address` are its envelope's.
    pub fn open(
        self,
        core: &Core,
        fold: &Fold,
        (secret, scope): (&Secret, Scope),
        (id, address): (NostrId, Option<&Tag>),
    ) -> Option<Arc<Message>> {
        let conversation = conversation_at(fold, address);
        let open = || self.decrypt(core, secret, scope, conversation).map(Arc::new);
        if conversation.is_some() { open() } else { fold.work.message(id, &open) }
    }

    fn decrypt(
        self,
        core: &Core,
        secret: &Secret,
        scope: Scope,
        conversation: Option<&Pair>,
    ) -> Option<Message> {
        let direct = conversation.map(|pair| pair.chat_key(secret));
        let decrypted =
            Decrypted::open(self.content, (self.key, direct.as_ref().unwrap_or(secret)));
        let message = decrypted.ok()?.verify(core.address.community, self.publisher).ok()?;
        let belongs = match conversation {
            Some(pair) => scope == Scope::Community && pair.admits(&message.content),
            // Under any other key, those outside a private channel could post in it.
            None => message.content.channel.scope() == scope,
        };
        belongs.then_some(message)
    }
}

#[derive(Debug)]
pub struct ChatKey {
    pub secret: Secret,
    /// The epoch of the scope whose messages this key seals.
    pub epoch: EventId,
    pub scope: Scope,
}

/// The chat key, if one of its epochs is a rotation whose past we lack.
pub fn under_unplaced(fold: &Fold, keys: &Keys, key: KeyRef) -> Option<ChatKey> {
    let secret_of = |scope, named| match find_epoch(fold, scope, named) {
        Some(epoch) => Some((epoch, keys.keyring.secret(epoch)?)),
        None => keys.unplaced.find(scope, named),
    };
    let (community, shared) = secret_of(Scope::Community, key.community)?;
    let chat_key = match key.channel {
        None => ChatKey { secret: shared.chat_key(), epoch: community, scope: Scope::Community },
        Some(named) => fold.scopes.iter().find_map(|&scope| {
            let (epoch, private) = secret_of(scope, named)?;
            Some(ChatKey { secret: private.private_chat_key(shared), epoch, scope })
        })?,
    };
    [community, chat_key.epoch].iter().any(|&id| !fold.authority.is_placed(id)).then_some(chat_key)
}

pub fn find_epoch(fold: &Fold, scope: Scope, named: EpochRef) -> Option<EventId> {
    fold.authority.rotation_starting_with(scope, &named)
}
