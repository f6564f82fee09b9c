//! One NIP-77 reconciliation, which finds the ids that a relay has and we lack. Its cost is bounded whatever the relay says.

use folkmoot_feeds::NostrId;
use negentropy::{Id, Negentropy, NegentropyStorageBase, NegentropyStorageVector};

/// The protocol's version, a bound past every event, and the mode "fingerprint".
const ONE_FINGERPRINT: [u8; 4] = [0x61, 0, 0, 1];

/// Of one of our messages, before hex doubles it.
const FRAME_BYTES: u64 = 16 << 10;

/// Three rounds find a few differences among 100,000 ids. Many differences take more, since frames are limited.
const MAX_ROUNDS: u32 = 16;

/// What asking for one id adds to a `REQ`.
const ASKING_BYTES: usize = 67;

/// A comparison is cheap up to `CHEAP_BYTES` and fails past `MAX_BYTES`. Each envelope that we hold adds to both.
const CHEAP_BYTES: usize = 8 << 10;
const MAX_BYTES: usize = 256 << 10;
const BYTES_PER_HELD: usize = 100;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("its message is not hex")]
    NotHex(#[from] hex::FromHexError),
    #[error("the comparison broke: {0}")]
    Broken(#[from] negentropy::Error),
    #[error("the comparison took too many rounds or bytes")]
    TooLong,
}

#[derive(Debug)]
pub struct Comparison {
    negentropy: Negentropy<'static, NegentropyStorageVector>,
    held: usize,
    rounds: u32,
    /// In both directions, with the requests for what is missing.
    bytes: usize,
    pub missing: Vec<NostrId>,
}

impl Comparison {
    /// Gives the first message too. It is one fingerprint of everything, so a relay that has the same answers with one byte.
    /// The library would open with a list of ids, to which the answer is the whole list again.
    pub fn new(held: impl Iterator<Item = (u64, NostrId)>) -> Result<(Self, String), Failure> {
        let mut set = NegentropyStorageVector::new();
        for (date, id) in held {
            set.insert(date, Id::from_byte_array(id.0))?;
        }
        set.seal()?;
        let held = set.size()?;
        let first = [&ONE_FINGERPRINT[..], &set.fingerprint(0, held)?.to_bytes()].concat();
        let mut negentropy = Negentropy::owned(set, FRAME_BYTES)?;
        negentropy.set_initiator();
        let comparison = Self { negentropy, held, rounds: 0, bytes: 0, missing: Vec::new() };
        Ok((comparison, hex::encode(first)))
    }

    /// Takes the relay's message, and gives our answer unless the comparison is complete.
    pub fn receive(&mut self, message: &str) -> Result<Option<String>, Failure> {
        self.rounds += 1;
        self.spend(message.len())?;
        let (mut only_ours, mut only_theirs) = (Vec::new(), Vec::new());
        let message = hex::decode(message)?;
        let answer =
            self.negentropy.reconcile_with_ids(&message, &mut only_ours, &mut only_theirs)?;
        // The library gives them in the order of a randomly keyed hash.
        only_theirs.sort_unstable();
        let answer = answer.map(hex::encode);
        self.spend(answer.as_ref().map_or(0, String::len) + only_theirs.len() * ASKING_BYTES)?;
        self.missing.extend(only_theirs.into_iter().map(|id| NostrId(id.to_bytes())));
        Ok(answer)
    }

    fn spend(&mut self, bytes: usize) -> Result<(), Failure> {
        self.bytes += bytes;
        let is_within = self.bytes <= MAX_BYTES + self.held * BYTES_PER_HELD;
        (is_within && self.rounds <= MAX_ROUNDS).then_some(()).ok_or(Failure::TooLong)
    }

    /// Counts an envelope that was fetched because of it.
    pub fn fetched(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Whether it has cost clearly less than a subscription would have.
    pub fn is_cheap(&self) -> bool {
        self.bytes <= CHEAP_BYTES + self.held * BYTES_PER_HELD
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// A range of a message: a step in time, the start of an id, a mode, and what that mode takes.
    fn range() -> impl Strategy<Value = Vec<u8>> {
        let bytes = |length| prop::collection::vec(any::<u8>(), length);
        (0..40_u8, bytes(0..34), 0..4_u8, bytes(32..33)).prop_map(|(step, id, mode, rest)| {
            let rest = match mode {
                1 => rest[..16].to_vec(),
                2 => [&[1], &rest[..]].concat(),
                _ => Vec::new(),
            };
            [&[step, id.len() as u8], &id[..], &[mode], &rest].concat()
        })
    }

    proptest! {
        #[test]
        fn no_message_panics_or_keeps_a_comparison_going(
            held in prop::collection::vec((0..60_u64, any::<[u8; 32]>()), 0..600),
            ranges in prop::collection::vec(range(), 0..6),
            cut in 0..3_usize,
        ) {
            let held = held.into_iter().map(|(date, id)| (date, NostrId(id)));
            let (mut comparison, _) = Comparison::new(held).unwrap();
            let message = [vec![ONE_FINGERPRINT[0]], ranges.concat()].concat();
            let message = hex::encode(&message[..message.len().saturating_sub(cut)]);
            prop_assert!((0..=MAX_ROUNDS).any(|_| !matches!(comparison.receive(&message), Ok(Some(_)))));
        }
    }
}
