//! What goes at which addresses.

use std::sync::Arc;

use folkmoot_feeds::WriteProof;
use folkmoot_feeds::limits::MAX_ADDRESSES_WITH_WRITE_KEY;
use rand::CryptoRng;

use crate::attestation::Attestation;
use crate::authority::Authority;
use crate::checkpoint::{Manifest, Part, Warrant};
use crate::codec::Codec;
use crate::control::{Action, ControlEvent, Unverified};
use crate::crypto::{Secret, SecretKey};
use crate::ids::{CommunityId, MemberKey, PublicKey, Scope};
use crate::keys::{Piece, PieceName, Prefix};
use crate::limits::{MAX_MENTIONS, MAX_PAYLOAD_BYTES, MAX_RECIPIENTS};
use crate::message::Content;
use crate::pack::pack;
use crate::wire::{
    ControlKey, EPHEMERAL_KIND, Envelope, KIND, OFFSET_BUCKET_BYTES, Payload, Place, Tag,
};

/// What the messages of one scope and epoch are published with.
#[derive(Debug, Clone)]
pub struct Destination {
    pub address_secret: Secret,
    pub write_key: SecretKey,
}

/// Makes envelopes of one date, signed by one key.
#[derive(Debug, Clone, Copy)]
pub struct Publisher<'a> {
    pub control: &'a ControlKey,
    /// Staff use their member key, so that a flooded client can ask for theirs alone. Chat uses its author's envelope
    /// key, and the rest a throwaway.
    pub key: &'a SecretKey,
    pub date: u64,
}

impl Publisher<'_> {
    pub fn payload(
        &self,
        payload: &Payload,
        places: &[Place<'_>],
        rng: &mut impl CryptoRng,
    ) -> Envelope {
        self.control.seal(payload, places, self.key, self.date, rng)
    }

    /// The same under a write key, so that relays let it expire as they do chat. The key means nothing to readers.
    pub fn expiring(
        &self,
        payload: &Payload,
        places: &[Place<'_>],
        rng: &mut impl CryptoRng,
    ) -> Envelope {
        let write_key = SecretKey::from_seed(&self.key.secret().derive("folkmoot/1/expiring", &[]));
        let addresses = Vec::from_iter(places.iter().map(|&place| self.control.address(place)));
        let content = self.control.encrypt(payload, rng);
        Envelope::under(Some(&write_key), self.key, KIND, self.date, &addresses, &content)
    }

    /// A payload at any addresses, with the proof of a write key if one is given.
    pub fn under(
        &self,
        write_key: Option<&SecretKey>,
        payload: &Payload,
        addresses: &[Tag],
        rng: &mut impl CryptoRng,
    ) -> Envelope {
        let kind = if matches!(payload, Payload::Knock) { EPHEMERAL_KIND } else { KIND };
        let content = self.control.encrypt(payload, rng);
        Envelope::under(write_key, self.key, kind, self.date, addresses, &content)
    }

    /// A control event with this offset, for everyone to see at once.
    pub fn control(&self, event: &Unverified, offset: u64, rng: &mut impl CryptoRng) -> Envelope {
        let places =
            [Place::Control, Place::Event(event.id()), Place::Loose(offset / OFFSET_BUCKET_BYTES)];
        let succession =
            matches!(event.action(), Action::Succeed { .. }).then_some(Place::Successions);
        // Everyone reads that address, whoever signs the envelope.
        let rotation = matches!(event.action(), Action::Rotate { .. } | Action::Succeed { .. })
            .then_some(Place::Rotations);
        let removal = event.action().is_removal().then_some(Place::Removals);
        let mut places: Vec<_> =
            places.into_iter().chain(rotation).chain(removal).chain(succession).collect();
        if Warrant::is_in(event) {
            places.extend([Place::Warrants, Place::Archive]);
        }
        self.payload(&Payload::Control(Box::new(event.clone())), &places, rng)
    }

    /// A control event that only those who look for it will find.
    pub fn control_quietly(&self, event: &Unverified, rng: &mut impl CryptoRng) -> Envelope {
        self.payload(&Payload::Control(Box::new(event.clone())), &[Place::Event(event.id())], rng)
    }

    /// `events` are placed in `authority`, and in the order of their offsets.
    pub fn packs(
        &self,
        events: &[Arc<ControlEvent>],
        authority: &Authority,
        rng: &mut impl CryptoRng,
    ) -> Vec<Envelope> {
        let envelope = |packed: crate::pack::Pack| {
            let offset =
                events[packed.events].iter().filter_map(|event| authority.offset(event.id())).max();
            let places = [Place::Packs(offset.unwrap_or(0) / OFFSET_BUCKET_BYTES), Place::Archive];
            self.payload(&Payload::Pack(packed.bytes.into()), &places, rng)
        };
        pack(events).into_iter().map(envelope).collect()
    }

    /// The publisher is the manifest's voucher. Its parts should be saved first.
    pub fn manifest(
        &self,
        manifest: &Manifest,
        community: CommunityId,
        rng: &mut impl CryptoRng,
    ) -> Envelope {
        let signed = manifest.sign(self.key, community);
        self.expiring(&Payload::Manifest(signed), &[Place::Manifests], rng)
    }

    pub fn part(&self, part: &Part, rng: &mut impl CryptoRng) -> Envelope {
        self.expiring(&Payload::Part(part.0.clone()), &[Place::Part(part.name())], rng)
    }

    /// Key material, pushed to the members on `route` if there is one.
    pub fn piece(
        &self,
        piece: &Piece,
        route: Option<(Scope, Prefix)>,
        rng: &mut impl CryptoRng,
    ) -> Envelope {
        let (name, route) = (piece.name(), route.map(|route| route.to_bytes()));
        let places: Vec<_> = [Place::Piece(&name.0), Place::Archive]
            .into_iter()
            .chain(route.as_deref().map(Place::Route))
            .collect();
        self.payload(&Payload::Piece(piece.bytes().into()), &places, rng)
    }

    /// Puts sealed deliveries in order into shared envelopes, none of which names a member twice.
    pub fn deliveries(
        &self,
        sealed: Vec<(MemberKey, Box<[u8]>)>,
        may_expire: bool,
        rng: &mut impl CryptoRng,
    ) -> Vec<Envelope> {
        // One address is the archive's.
        let most = if may_expire { MAX_ADDRESSES_WITH_WRITE_KEY - 1 } else { MAX_RECIPIENTS };
        let (mut groups, mut bytes) = (Vec::<Vec<(MemberKey, Box<[u8]>)>>::new(), 0);
        for delivery in sealed {
            let size = delivery.to_bytes().len();
            bytes += size;
            match groups.last_mut() {
                Some(group)
                    if group.len() < most
                        && bytes < MAX_PAYLOAD_BYTES
                        && group.iter().all(|(member, _)| *member != delivery.0) =>
                {
                    group.push(delivery)
                }
                _ => {
                    groups.push(vec![delivery]);
                    bytes = size;
                }
            }
        }
        let envelope = |group: Vec<(MemberKey, Box<[u8]>)>| {
            let inboxes = group.iter().map(|&(member, _)| Place::Inbox(member));
            let places: Vec<_> = inboxes.chain([Place::Archive]).collect();
            match may_expire {
                true => self.expiring(&Payload::Delivery(group), &places, rng),
                false => self.payload(&Payload::Delivery(group), &places, rng),
            }
        };
        groups.into_iter().map(envelope).collect()
    }

    /// One that staff publish under their member key is archived, so that it is copied with the log.
    pub fn attestation(&self, attestation: Attestation, rng: &mut impl CryptoRng) -> Envelope {
        let archive = (self.key.public() == attestation.member).then_some(Place::Archive);
        let places = Vec::from_iter(attestation.places().chain(archive));
        self.payload(&Payload::Attestation(Box::new(attestation)), &places, rng)
    }

    pub fn request(
        &self,
        sealed: Box<[u8]>,
        write_key: Option<&SecretKey>,
        rng: &mut impl CryptoRng,
    ) -> Envelope {
        let content = self.control.encrypt(&Payload::Request(sealed), rng);
        let address = self.control.address(Place::Requests);
        Envelope::under(write_key, self.key, KIND, self.date, &[address], &content)
    }

    /// A list that is copied with the community's chat. `member` looks for it by `withdrawal_key`.
    pub fn withdrawals(
        &self,
        member: MemberKey,
        withdrawal_key: PublicKey,
        names: Vec<[u8; 16]>,
        write_key: &SecretKey,
        rng: &mut impl CryptoRng,
    ) -> Envelope {
        let content = self.control.encrypt(&Payload::MembersWithdrawals { member, names }, rng);
        let places = [Place::Withdrawals(withdrawal_key), Place::AllWithdrawals];
        let addresses = places.map(|place| self.control.address(place));
        Envelope::under(Some(write_key), self.key, KIND, self.date, &addresses, &content)
    }

    /// `sealed` is a sealing of `content` for this publisher's key.
    pub fn message(&self, content: &Content, sealed: &[u8], to: &Destination) -> Envelope {
        let proof = to.write_key.write_proof(self.key.public());
        self.message_for(content, content.body.mentions(), sealed, (&to.address_secret, proof))
    }

    /// The same, also at the addresses of `mentioned`. For an edit or a deletion, those are the members that its post mentions.
    pub fn message_for(
        &self,
        content: &Content,
        mentioned: &[MemberKey],
        sealed: &[u8],
        (address_secret, proof): (&Secret, WriteProof),
    ) -> Envelope {
        let amended =
            content.body.amends().map(|_| Tag::amendments(address_secret, content.channel));
        let root = content.body.post().and_then(|post| post.thread);
        let thread = root.map(|root| Tag::thread(address_secret, content.channel, root));
        let addressee = |&mention| crate::roles::addressee(mention, content.channel);
        let mut addressees = Vec::new();
        for key in mentioned.iter().filter_map(addressee) {
            addressees.extend((!addressees.contains(&key)).then_some(key));
        }
        let mentioned = addressees.into_iter().map(|key| Tag::mentions(address_secret, key));
        // Relays take no more mentions than a post can have.
        let further = amended.or(thread).into_iter().chain(mentioned.take(MAX_MENTIONS));
        let addresses: Vec<_> =
            [Tag::channel(address_secret, content.channel)].into_iter().chain(further).collect();
        Envelope::with_proof(Some(proof), self.key, KIND, self.date, &addresses, sealed)
    }
}

impl ControlKey {
    pub fn piece_address(&self, name: PieceName) -> Tag {
        self.address(Place::Piece(&name.0))
    }

    pub fn route_address(&self, scope: Scope, route: Prefix) -> Tag {
        self.address(Place::Route(&(scope, route).to_bytes()))
    }
}
