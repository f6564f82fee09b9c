//! Attacks that need only an epoch's key, which every member has and the removed once had.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::crypto::{self, Secret, SecretKey};
use folkmoot_protocol::ids::{ChannelId, EventId, MemberKey, Scope};
use folkmoot_protocol::keys::Prefix;
use folkmoot_protocol::limits::{MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES};
use folkmoot_protocol::message::{Body, Content, KeyRef, Sealing, envelope_tweak, epoch_ref};
use folkmoot_protocol::publish::{Destination, Publisher};
use folkmoot_protocol::wire::{Envelope, KIND, OFFSET_BUCKET_BYTES, Payload, Place, Tag};
use rand::distr::{Alphabetic, SampleString};
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore};

use super::attacker::{Aim, Attack, Attacker, Known};

/// How far before its removal a removed member dates a post, at most.
const BACKDATED_BY_MS: u64 = 20_000;

/// The newest epoch that the insider can open.
struct Epoch {
    id: EventId,
    chat_key: Secret,
    destination: Destination,
}

impl Known {
    fn newest_epoch(&self) -> Option<Epoch> {
        let rotations =
            self.log.rotations(Scope::Community).rev().map(|rotation| rotation.event.id());
        self.log.epoch(Scope::Community).into_iter().chain(rotations).find_map(|id| {
            let (chat_key, destination) =
                (self.keys.chat_key(id, None)?, self.keys.destination(&self.log, id)?);
            Some(Epoch { id, chat_key, destination })
        })
    }

    pub fn address_of(&self, channel: ChannelId) -> Option<Tag> {
        Some(Tag::channel(&self.newest_epoch()?.destination.address_secret, channel))
    }
}

impl Attacker {
    pub(super) fn spam(&mut self, attack: &Attack, known: &Known) -> Option<()> {
        self.post(attack, known, self.me(), self.now_ms)
    }

    pub(super) fn send_with_old_keys(&mut self, attack: &Attack, known: &Known) -> Option<()> {
        let fell_ms = self.fall(&known.log)?.1.at() * 1000;
        let sent_ms = fell_ms.saturating_sub(self.rng.random_range(1..BACKDATED_BY_MS));
        self.post(attack, known, self.me(), sent_ms)
    }

    pub(super) fn forge_author(&mut self, attack: &Attack, known: &Known) -> Option<()> {
        let author = attack.victims.choose(&mut self.rng).copied().or(known.log.owner())?;
        self.post(attack, known, author, self.now_ms)
    }

    fn post(
        &mut self,
        attack: &Attack,
        known: &Known,
        author: MemberKey,
        sent_ms: u64,
    ) -> Option<()> {
        let (epoch, channel) = (known.newest_epoch()?, *attack.channels.choose(&mut self.rng)?);
        let text = Alphabetic.sample_string(&mut self.rng, attack.bytes.min(MAX_MESSAGE_BYTES));
        let content = Content {
            author,
            name: "insider".into(),
            channel,
            written_ms: sent_ms,
            nonce: crypto::random(&mut self.rng),
            body: Body::text(text),
            extras: <_>::default(),
        };
        let address = &self.invite.address;
        let key = (KeyRef { community: epoch_ref(epoch.id), channel: None }, &epoch.chat_key);
        let signer = self.key.tweaked(&envelope_tweak(&epoch.chat_key, self.me())).ok()?;
        let sealing = Sealing { content, sent_ms, head: epoch.id };
        let sealed = sealing.seal(
            &self.key,
            signer.public(),
            address.community,
            &address.control,
            key,
            &mut self.rng,
        );
        // An envelope dated now reaches live readers, and one dated back hides among the history.
        let created_at = if self.rng.random() { self.now_s() } else { sent_ms / 1000 };
        let publisher = Publisher { control: &address.control, key: &signer, date: created_at };
        self.shots
            .push((Aim::All, publisher.message(&sealing.content, &sealed, &epoch.destination)));
        Some(())
    }

    /// Puts someone's message in a new envelope, as often as not at another channel's address.
    pub(super) fn replay_message(&mut self, attack: &Attack, known: &Known) -> Option<()> {
        let sealed = known.overheard.choose(&mut self.rng)?;
        let channel = *attack.channels.choose(&mut self.rng)?;
        self.throw(known, known.address_of(channel)?, sealed);
        Some(())
    }

    /// Sends rubbish to an address that members read: either noise, or a well-sealed payload of noise.
    pub(super) fn flood_addresses(&mut self, attack: &Attack, known: &Known) -> Option<()> {
        let mut noise = vec![0; attack.bytes.min(MAX_PAYLOAD_BYTES / 2)];
        self.rng.fill_bytes(&mut noise);
        let everyone = (Scope::Community, Prefix::TOP).to_bytes();
        let bucket = self.rng.random_range(0..=known.log.frontier() / OFFSET_BUCKET_BYTES);
        let reader = attack.victims.choose(&mut self.rng).copied().or(known.log.owner())?;
        let boxed = Box::<[u8]>::from(&noise[..]);
        let (place, payload) = match self.rng.random_range(0..8) {
            0 => (Place::Control, Payload::Pack(boxed)),
            1 => (Place::Loose(bucket), Payload::Pack(boxed)),
            2 => (Place::Packs(bucket), Payload::Pack(boxed)),
            3 => (Place::Route(&everyone), Payload::Piece(boxed)),
            4 => (Place::Inbox(reader), Payload::Delivery(vec![(reader, boxed)])),
            5 => (Place::Requests, Payload::Request(boxed)),
            6 => {
                (Place::Requests, Payload::Presence { device: self.rng.random(), claim_ms: 60_000 })
            }
            _ => {
                let channel = *attack.channels.choose(&mut self.rng)?;
                self.throw(known, known.address_of(channel)?, &noise);
                return Some(());
            }
        };
        if self.rng.random() {
            self.throw(known, self.invite.address.control.address(place), &noise);
        } else {
            self.publish(Aim::All, |publisher, rng| publisher.payload(&payload, &[place], rng));
        }
        Some(())
    }

    /// Publishes under the newest write key that the insider has.
    fn throw(&mut self, known: &Known, address: Tag, content: &[u8]) {
        let write_key = known.newest_epoch().map(|epoch| epoch.destination.write_key);
        let (key, date) = (SecretKey::random(&mut self.rng), self.now_s());
        let envelope = Envelope::under(write_key.as_ref(), &key, KIND, date, &[address], content);
        self.shots.push((Aim::All, envelope));
    }
}
