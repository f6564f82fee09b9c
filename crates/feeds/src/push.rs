//! What clients tell a relay that sends Web Push, and what it sends. docs/reference/notifications.md specifies it.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Address, Envelope, Key, WriteProof, decode, encode};

/// The name under `supported_extensions` in the NIP-11 document of a relay that takes watches.
pub const EXTENSION: &str = "push";

/// The only address of an envelope that holds a [`Signal`]. No reader is sent one.
pub const ADDRESS: Address = Address(*b"folkmoot/1/push\0");

/// The topic of every direct message.
pub const DIRECT: Address = Address([0; 16]);

/// A client sends rings and gates on a connection only between the first of these frames and the second.
pub const WATCHED: &str = r#"["NOTICE","push: watched"]"#;
pub const UNWATCHED: &str = r#"["NOTICE","push: unwatched"]"#;

/// One for each mention, for the authors of two posts that it answers, and for its thread and its channel.
pub const MAX_PEALS: usize = 20;
pub const MAX_NOTE_BYTES: usize = 256;
/// Of each list in a watch.
pub const MAX_LISTED: usize = 256;
/// The earlier heralds that one gate can take over from.
pub const MAX_EARLIER_HERALDS: usize = 16;

/// The bit of a bell's first byte that tells the two kinds apart.
const SHARED: u8 = 0x80;

/// A device's random name for one watch at one relay. Whoever knows it can change or end that watch.
pub type Token = [u8; 16];
/// The hash of a [`Sounding`].
pub type RingId = [u8; 16];
/// The start of an invite's key.
pub type InviteMark = [u8; 8];

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signal {
    /// An opaque name, which never changes.
    pub community: Address,
    pub body: Body,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Ring(Ring),
    Gate(Gate),
    Watch(Watch),
}

/// Its envelope is signed with the sender's bell key, under a write key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ring {
    pub stamp: Stamp,
    /// Stands for the channel.
    pub topic: Address,
    /// The herald's proof for the envelope's author, if that is one of the staff and calls a crowd.
    pub herald: Option<WriteProof>,
    /// A watch gets only the first that it has the bell of.
    pub peals: Vec<Peal>,
}

/// A member's word to her own devices that she was awake in this Unix second. Their watchers pass it on with later pushes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub second: u64,
    pub tag: [u8; 16],
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peal {
    pub bell: Address,
    #[serde(with = "serde_bytes")]
    pub note: Vec<u8>,
}

/// The staff's word of who may ring. Its envelope is signed with the herald.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gate {
    /// It grows with the log.
    pub version: u64,
    pub write_key: Key,
    /// The write key that this one has replaced.
    pub previous: Option<Key>,
    pub invites: Vec<InviteMark>,
    /// The proofs of earlier heralds for this one.
    pub earlier: Vec<WriteProof>,
}

/// What a device wants to hear of. Its envelope is signed with the member's bell key, under the write key that may ring until
/// a newer gate comes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watch {
    pub version: u64,
    pub herald: Key,
    pub invites: Vec<InviteMark>,
    /// Beside the member's own, those that any member may ring.
    pub bells: Vec<Address>,
    /// Those that only staff may.
    pub called: Vec<Address>,
    /// One that the holder of an invite may ring too.
    pub staff: Option<Address>,
    /// Topics. With [`DIRECT`] among them, only `peers` ring for a direct message.
    pub muted: Vec<Address>,
    /// The own bells of the members with whom a conversation is open, and of those with whom it is blocked or muted.
    pub peers: Vec<Address>,
    pub shut: Vec<Address>,
}

impl Watch {
    pub fn shared_bells(&self) -> impl Iterator<Item = Address> {
        self.bells.iter().chain(&self.called).chain(&self.staff).copied()
    }

    pub fn lists(&self) -> [&[Address]; 5] {
        [&self.bells, &self.called, &self.muted, &self.peers, &self.shut]
    }
}

/// The bell of the member who has this bell key. Nobody else can watch it.
pub fn own_bell(key: Key) -> Address {
    let mut bell: [u8; 16] = std::array::from_fn(|index| key.0[index]);
    bell[0] &= !SHARED;
    Address(bell)
}

/// A bell that a watch can list. It is never a member's own.
pub fn shared_bell(mut bytes: [u8; 16]) -> Address {
    bytes[0] |= SHARED;
    Address(bytes)
}

pub fn invite_mark(key: Key) -> InviteMark {
    std::array::from_fn(|index| key.0[index])
}

impl Signal {
    pub fn to_content(&self) -> Vec<u8> {
        let mut content = Vec::new();
        encode(self, &mut content);
        content
    }

    /// `None` if the envelope holds no signal, or one that is over a limit.
    pub fn of(envelope: &Envelope) -> Option<Self> {
        let is_addressed = envelope.ephemeral && envelope.addresses == [ADDRESS];
        let signal: Self = is_addressed.then(|| decode(&envelope.content).next()?.ok())??;
        let fits = match &signal.body {
            Body::Ring(Ring { peals, .. }) => {
                peals.len() <= MAX_PEALS && peals.iter().all(|it| it.note.len() <= MAX_NOTE_BYTES)
            }
            Body::Gate(gate) => {
                gate.invites.len() <= MAX_LISTED && gate.earlier.len() <= MAX_EARLIER_HERALDS
            }
            Body::Watch(watch) => {
                watch.invites.len() <= MAX_LISTED
                    && watch.shared_bells().all(|bell| bell == shared_bell(bell.0))
                    && watch.lists().iter().all(|list| list.len() <= MAX_LISTED)
            }
        };
        fits.then_some(signal)
    }
}

/// One peal, and who rang it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sounding {
    pub ringer: Key,
    pub peal: Peal,
}

impl Sounding {
    /// A watcher cannot give junk the id of a real ring, and so have the device hush that at the others.
    pub fn id(&self) -> RingId {
        let hash = Sha256::new().chain_update(self.ringer.0).chain_update(self.peal.bell.0);
        let hash = hash.chain_update(&self.peal.note).finalize();
        std::array::from_fn(|index| hash[index])
    }

    /// What a push holds.
    pub fn to_payload(&self, token: Token, awake: Stamp) -> Vec<u8> {
        let mut payload = Vec::new();
        encode(&(token, awake, self), &mut payload);
        payload
    }

    pub fn from_payload(payload: &[u8]) -> Option<(Token, Stamp, Self)> {
        decode(payload).next()?.ok()
    }
}
