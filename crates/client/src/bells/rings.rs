//! Which bells a post rings, in one envelope for all relays.

use std::collections::{BTreeMap, VecDeque};

use folkmoot_feeds::push::{Body, DIRECT, MAX_PEALS, Peal, Ring};
use folkmoot_feeds::{Address, WriteProof};
use folkmoot_protocol::bells::{Cause, Note, Ringer, stamp};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, MessageId, Scope};
use folkmoot_protocol::message::Message;
use folkmoot_protocol::roles::Crowd;
use folkmoot_protocol::wire::{EPHEMERAL_KIND, Envelope};

use super::belfry;
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::request_keys::RequestKeys;
use crate::limits::CHANNEL_RING_MS;
use crate::log::fold::Fold;
use crate::log::roles;

#[derive(Debug, Default)]
pub struct Rings {
    ringer: Option<Box<Ringer>>,
    /// For the bell key, under the write key of this epoch.
    proof: Option<(EventId, WriteProof)>,
    /// The channels whose bells we have rung lately, each with the span of [`CHANNEL_RING_MS`] in which we did.
    rung: BTreeMap<ChannelId, u64>,
}

impl Rings {
    fn ringer(&mut self, core: &Core) -> Option<&Ringer> {
        let new = || Ringer::new(&core.me, &core.address.control).ok().map(Box::new);
        self.ringer = self.ringer.take().or_else(new);
        self.ringer.as_deref()
    }

    /// A busy channel's bell is rung only by the first post of each span, so most of its posts ring nothing.
    fn opens_span(&mut self, post: &Message, after_ms: u64) -> bool {
        let span = post.sent_ms / CHANNEL_RING_MS;
        self.rung.retain(|_, rung| *rung == span);
        after_ms / CHANNEL_RING_MS != span && self.rung.insert(post.content.channel, span).is_none()
    }

    pub fn for_post(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        message: &Message,
        after_ms: u64,
        answered: &VecDeque<(MessageId, MemberKey)>,
    ) -> Option<Envelope> {
        let (post, channel) = (message.content.body.post()?, message.content.channel);
        let (at_ms, thread) = (message.sent_ms, post.thread);
        let note = |cause| Note { cause, channel, post: message.id, at_ms, thread };
        if let Some(conversation) = fold.conversations.get(channel) {
            let (peer, note) = (conversation.pair.peer(), note(Cause::Direct));
            let peal = self.ringer(core)?.peal_for(peer, &note, &mut core.io.rng).ok()?;
            return self.envelope(core, fold, keys, DIRECT, None, vec![peal]);
        }

        let (authority, me) = (&*fold.authority, core.key());
        let answers = |id: &MessageId| [post.reply_to, thread].contains(&Some(*id));
        let mut members = BTreeMap::from_iter(post.mentions.iter().map(|&it| (it, Cause::Mention)));
        members.extend(answered.iter().filter(|it| answers(&it.0)).map(|it| (it.1, Cause::Reply)));
        members.retain(|&member, _| member != me && authority.is_member(channel.scope(), member));
        let crowd = |crowd: Crowd| match roles::is_mentionable(authority, crowd) {
            true => Some(Cause::Role(crowd.key())),
            false => roles::may_mention(authority, me, crowd).then(|| Cause::Call(crowd.key())),
        };
        let mut shared = Vec::from_iter(Crowd::among(post.mentions).filter_map(crowd));
        shared.extend(thread.map(|_| Cause::Thread));
        shared.extend(self.opens_span(message, after_ms).then_some(Cause::Channel));
        if members.is_empty() && shared.is_empty() {
            return None;
        }

        let (belfry, ringer) = (belfry(fold, keys, channel.scope())?, self.ringer(core)?);
        let (rng, mut peals) = (&mut core.io.rng, Vec::new());
        for (member, cause) in members {
            peals.extend(ringer.peal_for(member, &note(cause), rng).ok());
        }
        peals.extend(shared.iter().filter_map(|&cause| belfry.peal(ringer, &note(cause), rng)));
        peals.truncate(MAX_PEALS);
        let calls = shared.iter().any(|cause| matches!(cause, Cause::Call(_)));
        let herald = calls.then(|| RequestKeys::newest(fold, keys)).flatten();
        let herald = herald.and_then(|key| core.address.control.herald_secret(key).ok());
        let herald = herald.map(|herald| herald.write_proof(ringer.key.public()));
        self.envelope(core, fold, keys, belfry.topic(channel), herald, peals)
    }

    pub fn for_staff(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) -> Option<Envelope> {
        // Any member can watch the staff's bell, and could tell by a bell key who has reported something.
        let stranger = SecretKey::random(&mut core.io.rng);
        let ringer = Ringer::new(&stranger, &core.address.control).ok()?;
        let peal = ringer.peal_for_staff(core.io.unix_ms(), &mut core.io.rng);
        let mut unnamed = Self { ringer: Some(ringer.into()), ..Self::default() };
        unnamed.envelope(core, fold, keys, peal.bell, None, vec![peal])
    }

    fn envelope(
        &mut self,
        core: &Core,
        fold: &Fold,
        keys: &Keys,
        topic: Address,
        herald: Option<WriteProof>,
        peals: Vec<Peal>,
    ) -> Option<Envelope> {
        let key = self.ringer(core)?.key.clone();
        let epoch = fold.authority.epoch(Scope::Community)?;
        let proof = match (self.proof, keys.keyring.text_key(epoch)) {
            _ if !fold.is_member() => core.invite_key.as_ref()?.write_proof(key.public()),
            (Some((of, proof)), _) if of == epoch => proof,
            (_, Some(it)) => self.proof.insert((epoch, it.write_key().write_proof(key.public()))).1,
            (_, None) => keys.newest_write_key(fold)?.write_proof(key.public()),
        };
        let ring = Ring { stamp: stamp(&core.me, core.io.unix_s()), topic, herald, peals };
        let (to, content) = core.address.control.signal(Body::Ring(ring));
        Some(Envelope::with_proof(
            Some(proof),
            &key,
            EPHEMERAL_KIND,
            core.io.unix_s(),
            &to,
            &content,
        ))
    }
}
