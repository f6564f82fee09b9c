//! Passes, by which a connection shows a relay whose share it publishes on. docs/reference/passes.md specifies them.

use serde::{Deserialize, Serialize};

use crate::{Envelope, Key, decode, encode};

/// The name under `supported_extensions` in the NIP-11 document of a relay that takes passes.
pub const PASSES_EXTENSION: &str = "passes";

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

    /// `None` if the envelope is not a pass, or its lists are too long.
    pub fn of(envelope: &Envelope) -> Option<Self> {
        (envelope.ephemeral && envelope.addresses.is_empty()).then_some(())?;
        let pass: Self = decode(&envelope.content).next()?.ok()?;
        let fits = |listing: &Listing| {
            listing.juniors.len() <= Listing::MAX_JUNIORS
                && listing.invites.len() <= Listing::MAX_INVITES
        };
        pass.listing.iter().all(fits).then_some(pass)
    }
}
