//! Everything but chat travels under the control key, which never rotates, relays lack and invites carry.

use rand::CryptoRng;

use super::{EPHEMERAL_KIND, Envelope, EnvelopeError, KIND, ShortId, Tag, pad, unpad};
use crate::attestation::Attestation;
use crate::checkpoint::PartName;
use crate::codec::Codec;
use crate::codec_enum;
use crate::control::Unverified;
use crate::crypto::{Secret, SecretKey};
use crate::ids::{ChannelId, EventId, InviteId, MemberKey, PublicKey, Scope};

/// How much of the log shares an address. A returner downloads again up to this much that it already holds.
pub const OFFSET_BUCKET_BYTES: u64 = 16 * 1024;

/// Where a payload is found.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Place<'a> {
    /// Every control event, as it happens.
    Control,
    /// Every rotation, which is at the control address too.
    Rotations,
    /// Every demotion, kick and ban, which is at the control address too.
    Removals,
    /// Every succession, which is at the addresses of control events, rotations and removals too.
    Successions,
    /// One control event.
    Event(EventId),
    /// The control events whose offsets fall in a bucket.
    Loose(u64),
    /// The packs whose greatest offsets fall in a bucket.
    Packs(u64),
    /// One piece of key material, by its name.
    Piece(&'a [u8]),
    /// The key material that concerns the members on a route.
    Route(&'a [u8]),
    /// Keys delivered to one member.
    Inbox(MemberKey),
    /// Every pack, piece and delivery, for whoever refills a relay.
    Archive,
    /// Requests to the stewards, and their word to each other.
    Requests,
    /// Lists of the envelopes that a refill copied to this address of a channel.
    Copies(Tag),
    /// One relay's marks for the log or for one scope's chat. The name is a hash that says which.
    Mark([u8; 16]),
    /// The word of one of the staff that the relay with this new store has been given the log.
    Refilled([u8; 4]),
    /// The owner's word of which rotation is current, for members who have seen most relays go back.
    Word,
    /// Receipts for what was copied from the former relays that this edit of the list names.
    Receipts(EventId),
    /// One member's lists of the queued work that they have withdrawn, by the key that signs them.
    Withdrawals(PublicKey),
    /// The lists of all members, and all reports and decisions, for whoever copies the community's chat.
    AllWithdrawals,
    /// The reports and decisions for one key, the notes on one member, or one member's appeal. See [`crate::report`].
    Reports([u8; 32]),
    /// The attestations of one epoch.
    Attestations(EventId),
    /// The attestations of all the epochs that one account has made.
    Rotator(MemberKey),
    /// The attestations of all the epochs that were made under one account's grants, or under their holders' grants.
    Appointer(MemberKey),
    /// Attestations by those who have sent in one channel, on the relays that let a signer delete a rotation.
    Traces(ChannelId),
    /// A private channel's text keys for the owner, by which she copies from the former relays that this edit of the list names.
    Loans(EventId, Scope),
    /// The claims to the places on an invite with a limit.
    Claims(InviteId),
    /// The owner's word, for relays that carry only some communities, of who is staff.
    Appointments,
    /// Every [warrant](crate::checkpoint::Warrant), which is at the control address too.
    Warrants,
    /// The vouchers' manifests.
    Manifests,
    /// One part of a checkpoint.
    Part(PartName),
}

/// What an envelope under the control key holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Payload {
    Control(Box<Unverified>),
    Pack(Box<[u8]>),
    Piece(Box<[u8]>),
    /// Keys for some members, each sealed to the member beside it.
    Delivery(Vec<(MemberKey, Box<[u8]>)>),
    /// A [`crate::request::Request`], sealed to the request key.
    Request(Box<[u8]>),
    /// The steward who signed the envelope is online on this device. It asks the others not to start a rival
    /// rotation for `claim_ms`.
    Presence {
        device: [u8; 8],
        claim_ms: u32,
    },
    /// The steward who signed the envelope has copied these messages, which are therefore late through no fault of theirs.
    Copies(Vec<ShortId>),
    /// The relay that holds this mark has been given what each of some others held, up to the Unix second beside the hash of its URL.
    Mark {
        /// A hash of the epochs whose addresses the writer did not know, and so could not compare.
        unknown: [u8; 8],
        /// How many counting rotations of the scope it knew of, that were not new.
        rotations: u32,
        sources: Vec<([u8; 8], u64)>,
        /// Those of them for which that rests on no mark from an earlier run of the relay.
        audited: Vec<[u8; 8]>,
        /// The relay's present run, if it has feeds.
        incarnation: Option<[u8; 8]>,
    },
    /// The member whose receipt key signed the envelope has copied all of `scope` from these former relays to a majority
    /// of the listed ones.
    Receipt {
        scope: Scope,
        from: Vec<String>,
    },
    /// Queued work that must not be done, should an old disk bring it back. Only its author can tell what the names mean.
    Withdrawals(Vec<[u8; 16]>),
    /// The same under `member`'s attestation key, so that a copier can tell whose it is.
    MembersWithdrawals {
        member: MemberKey,
        names: Vec<[u8; 16]>,
    },
    Attestation(Box<Attestation>),
    /// A [`crate::report::Entry`], sealed to one reader. The envelope has the write key of `epoch`, if any.
    Entry {
        epoch: crate::message::EpochRef,
        sealed: Box<[u8]>,
    },
    /// Tells the staff that there is such an entry to fetch.
    Knock,
    /// Text keys of a private channel, sealed to the owner.
    Loan(Box<[u8]>),
    /// Whoever signed the envelope may admit the applicants whose keys have these hashes. Unless `held`, she gives those places up again.
    Claim {
        invite: InviteId,
        name: [u8; 8],
        applicants: Vec<[u8; 32]>,
        held: bool,
    },
    /// A [`crate::checkpoint::Manifest`], as its voucher has signed it.
    Manifest(Box<[u8]>),
    /// A [`crate::checkpoint::Part`].
    Part(Box<[u8]>),
}

codec_enum!(Payload {
    0 => Control(event),
    1 => Pack(pack),
    2 => Piece(piece),
    3 => Delivery(keys),
    4 => Request(sealed),
    5 => Presence { device, claim_ms },
    6 => Copies(ids),
    7 => Mark { unknown, rotations, sources, audited, incarnation },
    8 => Receipt { scope, from },
    20 => Withdrawals(names),
    21 => MembersWithdrawals { member, names },
    9 => Attestation(attestation),
    10 => Loan(sealed),
    40 => Entry { epoch, sealed },
    41 => Knock,
    25 => Claim { invite, name, applicants, held },
    26 => Manifest(signed),
    27 => Part(bytes),
});

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ControlKey(pub Secret);

impl ControlKey {
    /// Goes into the genesis, so that the community's id vouches for the key.
    pub fn salt(&self) -> [u8; 16] {
        self.0.tag("folkmoot/1/salt", &[])
    }

    pub fn address(&self, place: Place<'_>) -> Tag {
        let (kind, name): (u8, &[u8]) = match &place {
            Place::Control => (0, &[]),
            Place::Event(id) => (1, &id.0),
            Place::Loose(bucket) => (2, &bucket.to_le_bytes()),
            Place::Packs(bucket) => (3, &bucket.to_le_bytes()),
            Place::Piece(name) => (4, name),
            Place::Route(route) => (5, route),
            Place::Inbox(member) => (6, &member.0),
            Place::Requests => (7, &[]),
            Place::Archive => (8, &[]),
            Place::Rotations => (9, &[]),
            Place::Copies(address) => (10, &address.0),
            Place::Mark(name) => (11, name),
            Place::Refilled(store) => (16, store),
            Place::Word => (48, &[]),
            Place::Receipts(edit) => (12, &edit.0),
            Place::Withdrawals(key) => (20, &key.0),
            Place::AllWithdrawals => (21, &[]),
            Place::Reports(name) => (60, name),
            Place::Attestations(epoch) => (13, &epoch.0),
            Place::Rotator(signer) => (14, &signer.0),
            Place::Appointer(signer) => (33, &signer.0),
            Place::Traces(channel) => (34, &channel.0),
            Place::Loans(edit, scope) => (15, &(*edit, *scope).to_bytes()),
            Place::Removals => (24, &[]),
            Place::Successions => (35, &[]),
            Place::Claims(invite) => (25, &invite.0),
            Place::Appointments => (36, &[]),
            Place::Warrants => (49, &[]),
            Place::Manifests => (50, &[]),
            Place::Part(name) => (51, &name.0),
        };
        Tag(self.0.tag("folkmoot/1/address", &[&[kind], name]))
    }

    /// Added to a member key, this gives the key that signs the member's receipts for one edit of the list of relays.
    /// So only the member can sign with it, and relays cannot tell whose it is.
    pub fn receipt_tweak(&self, edit: EventId, member: MemberKey) -> Secret {
        self.0.derive("folkmoot/1/receipt", &[&edit.0, &member.0])
    }

    /// The same for the key that signs the envelopes of a member's attestations and withdrawals.
    pub fn attestation_tweak(&self, member: MemberKey) -> Secret {
        self.0.derive("folkmoot/1/attestation-key", &[&member.0])
    }

    pub fn seal(
        &self,
        payload: &Payload,
        places: &[Place<'_>],
        publisher: &SecretKey,
        created_at: u64,
        rng: &mut impl CryptoRng,
    ) -> Envelope {
        let kind = if matches!(payload, Payload::Presence { .. }) { EPHEMERAL_KIND } else { KIND };
        let addresses: Vec<Tag> = places.iter().map(|&place| self.address(place)).collect();
        Envelope::new(publisher, kind, created_at, &addresses, &self.encrypt(payload, rng))
    }

    pub(crate) fn encrypt(&self, payload: &Payload, rng: &mut impl CryptoRng) -> Vec<u8> {
        self.payload_key().seal(&pad(payload.to_bytes()), &[], rng)
    }

    pub fn open(&self, content: &[u8]) -> Result<Payload, EnvelopeError> {
        Ok(Payload::from_bytes(unpad(&self.payload_key().open(content, &[])?)?)?)
    }

    fn payload_key(&self) -> Secret {
        self.0.derive("folkmoot/1/parcel", &[])
    }
}
