//! Passes, by which a connection shows a relay whose share it publishes on. docs/reference/passes.md specifies them.

use serde::{Deserialize, Serialize};

use crate::{Envelope, Key, decode, encode};

/// The name under `supported_extensions` in the NIP-11 document of a relay that takes passes.
pub const PASSES_EXTENSION: &str = "passes";

/// Stands for the URL in the owner's appointments. It is no relay's name, so nobody can spend as the owner with them.
const ANY_RELAY: &str = "folkmoot/1/appointments";
/// With this much, a pass still fits an event of 64 KB.
const MAX_CONTENT_BYTES: usize = 47_000;

/// The content of an ephemeral envelope that has no address. The envelope's author is the key that is shown.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The URL that the client dialled, so that one relay cannot show the pass to another.
    pub relay: String,
    /// Only staff have one.
    pub listing: Option<Listing>,
}

/// The keys that one of a community's staff asks a relay to carry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Of two listings, the one with the greater version rests on more of the log. It begins with a Unix second.
    pub version: (u64, u64),
    /// The signer's own.
    pub rank: u8,
    /// All the sitting staff who rank below the signer, with their ranks.
    pub juniors: Vec<(Key, u8)>,
    /// The write key of the community's current epoch, if the signer has it.
    pub write_key: Option<Key>,
    /// The keys of the invites that are live.
    pub invites: Vec<Key>,
}

impl Listing {
    /// The most of each list. With both, a pass still fits an event of 64 KB.
    pub const MAX_JUNIORS: usize = 700;
    pub const MAX_INVITES: usize = 700;
}

impl Pass {
    pub fn to_content(&self) -> Vec<u8> {
        let mut content = Vec::new();
        encode(self, &mut content);
        content
    }

    /// The same, followed by the JSON of the owner's [appointments](Self::appointments) if that fits.
    pub fn to_content_with(&self, appointments: &str) -> Vec<u8> {
        let mut content = self.to_content();
        if content.len() + appointments.len() <= MAX_CONTENT_BYTES {
            encode(&appointments, &mut content);
        }
        content
    }

    /// The content of a stored envelope, by which the owner's staff can show any relay who they are while she is away.
    pub fn appointments(listing: &Listing) -> Vec<u8> {
        let listing = Listing { write_key: None, invites: Vec::new(), ..listing.clone() };
        Self { relay: ANY_RELAY.into(), listing: Some(listing) }.to_content()
    }

    /// The listing in such an envelope.
    pub fn appointed_by(envelope: &Envelope) -> Option<Listing> {
        Self::read(envelope).filter(|pass| pass.relay == ANY_RELAY)?.listing
    }

    /// The appointments that a pass encloses. Their signature has yet to be checked.
    pub fn enclosed_in(pass: &Envelope) -> Option<Envelope> {
        let (_, json): (Self, String) = decode(&pass.content).next()?.ok()?;
        Some(Envelope::from_json(&json).ok()?.1)
    }

    /// `None` if the envelope is not a pass, or its lists are too long.
    pub fn of(envelope: &Envelope) -> Option<Self> {
        (envelope.ephemeral && envelope.addresses.is_empty()).then(|| Self::read(envelope))?
    }

    fn read(envelope: &Envelope) -> Option<Self> {
        let pass: Self = decode(&envelope.content).next()?.ok()?;
        let fits = |listing: &Listing| {
            listing.juniors.len() <= Listing::MAX_JUNIORS
                && listing.invites.len() <= Listing::MAX_INVITES
        };
        pass.listing.iter().all(fits).then_some(pass)
    }
}
