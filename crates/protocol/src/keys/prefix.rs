//! Places in the trie of cohorts.

use crate::codec::{Codec, DecodeError, Reader};
use crate::crypto;
use crate::ids::MemberKey;
use crate::limits::{COHORT_BITS, MAX_COHORT_DEPTH, ROUTE_DEPTHS};

/// Where a member sits. It is a hash, because staff can admit any 32 bytes and so could crowd one place for free.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TreePosition(u64);

impl TreePosition {
    pub fn of(member: &MemberKey) -> Self {
        Self(u64::from_be_bytes(crypto::hash("folkmoot/1/position", &[&member.0])))
    }

    /// Which child of a cohort at `depth` this position is under.
    pub fn digit(self, depth: u8) -> u8 {
        (self.0 << depth >> (64 - COHORT_BITS)) as u8
    }

    pub fn prefix(self, depth: u8) -> Prefix {
        Prefix { depth, bits: self.0.unbounded_shr(64 - u32::from(depth)) }
    }
}

/// The first `depth` bits of a position: the place of a cohort, or the route of a piece.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix {
    depth: u8,
    bits: u64,
}

impl Prefix {
    pub const TOP: Self = Self { depth: 0, bits: 0 };

    /// The most children that a cohort of cohorts has.
    pub const FAN_OUT: u8 = 1 << COHORT_BITS;

    pub fn depth(self) -> u8 {
        self.depth
    }

    pub fn is_deepest(self) -> bool {
        self.depth == MAX_COHORT_DEPTH
    }

    pub fn child(self, digit: u8) -> Self {
        Self {
            depth: self.depth.saturating_add(COHORT_BITS),
            bits: self.bits << COHORT_BITS | u64::from(digit),
        }
    }

    pub fn contains(self, position: TreePosition) -> bool {
        position.prefix(self.depth) == self
    }

    /// The longest route that everyone under this prefix listens on.
    pub fn route(self) -> Self {
        let depth = ROUTE_DEPTHS.into_iter().rfind(|&depth| depth <= self.depth).unwrap_or(0);
        Self { depth, bits: self.bits >> self.depth.saturating_sub(depth) }
    }
}

/// The routes on which the pieces that concern `member` are pushed, whatever the size of the roster.
pub fn routes(member: &MemberKey) -> [Prefix; ROUTE_DEPTHS.len()] {
    let position = TreePosition::of(member);
    ROUTE_DEPTHS.map(|depth| position.prefix(depth))
}

impl Codec for Prefix {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.depth, self.bits).encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (depth, bits): (u8, u64) = input.read()?;
        let valid = depth <= MAX_COHORT_DEPTH && depth % COHORT_BITS == 0 && bits >> depth == 0;
        valid.then_some(Self { depth, bits }).ok_or(DecodeError::Invalid("a prefix"))
    }
}
