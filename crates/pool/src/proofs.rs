//! The write proofs that have been checked. An author has one for a whole epoch, and it costs as much as the envelope's signature.

use foldhash::HashSet;
use folkmoot_feeds::{Envelope, Key, NostrId, WriteProof};

/// About 3 MB. All are forgotten when there are this many.
const KEPT: usize = 16_384;

#[derive(Debug, Default)]
pub struct Proofs(HashSet<(Key, WriteProof)>);

impl Proofs {
    /// Says what [`Envelope::is_authentic`] does. `id` is the envelope's.
    pub fn is_authentic(&mut self, id: NostrId, envelope: &Envelope) -> bool {
        let author = envelope.author;
        if !envelope.signature.is_some_and(|signature| signature.is_by(author, id.0)) {
            return false;
        }
        let Some(proof) = envelope.write else { return true };
        if self.0.len() >= KEPT {
            self.0.clear();
        }
        let entry = (author, proof);
        self.0.contains(&entry) || proof.allows(author) && self.0.insert(entry)
    }
}
