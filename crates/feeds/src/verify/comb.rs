//! Checks one signature on eight lanes, from multiples of its key that were worked out beforehand.
//!
//! A signature (r, s) is right if s·G - e·P has r for its x, and an even y. Each lane takes 32 bits of both factors, and starts
//! from the two points times 2^(32·lane). The signed comb method then needs 15 doublings, where a key that is new needs 128.
//! Nothing here is secret, so it may take variable time.

use std::sync::{LazyLock, OnceLock};

use crypto_bigint::{Odd, U256};
use secp256k1::constants::{CURVE_ORDER, GENERATOR_X, GENERATOR_Y};
use secp256k1::{Parity, XOnlyPublicKey};
use sha2::{Digest, Sha256};

use super::field::Tight;
use super::point::Points;
use crate::Signature;

pub const MODULUS: Odd<U256> =
    Odd::<U256>::from_be_hex("fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f");
const ORDER: U256 = U256::from_be_slice(&CURVE_ORDER);

const LANES: usize = 8;
const LANE_BITS: usize = 32;

/// Two teeth, in 1.9 KB.
type KeyComb = Comb<2>;
/// Four teeth. Those of a key would save a third of each check, for four times the memory.
type GeneratorComb = Comb<8>;

/// Checks one key's signatures. That it exists shows that the processor has the instructions.
pub struct Verifier {
    key: [u8; 32],
    comb: KeyComb,
}

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

#[expect(unsafe_code, reason = "only so can instructions be chosen at run time")]
impl Verifier {
    /// `None` if the processor lacks the instructions.
    pub fn new(key: &XOnlyPublicKey) -> Option<Self> {
        let point = key.public_key(Parity::Even).serialize_uncompressed();
        let (x, y) = point[1..].split_at(32);
        // SAFETY: the processor has the target features.
        is_supported().then(|| Self { key: key.serialize(), comb: unsafe { Comb::new(x, y) } })
    }

    /// The x and y of s·G - e·P, unless that is infinity. Both factors must be below the curve's order.
    pub fn nonce(&self, s: U256, e: U256) -> Option<[U256; 2]> {
        // SAFETY: `new` has found the target features.
        unsafe { self.comb.nonce(s, e) }
    }

    pub fn accepts(&self, digest: [u8; 32], signature: &Signature) -> bool {
        static CHALLENGE: LazyLock<Sha256> = LazyLock::new(|| {
            let tag = Sha256::digest("BIP0340/challenge");
            Sha256::new().chain_update(tag).chain_update(tag)
        });
        let (r, s) = signature.as_bytes().split_at(32);
        let e = CHALLENGE.clone().chain_update(r).chain_update(self.key).chain_update(digest);
        let [r, s, e] = [r, s, &e.finalize()].map(U256::from_be_slice);
        let e = if e < ORDER { e } else { e.wrapping_sub(&ORDER) };
        s < ORDER && self.nonce(s, e).is_some_and(|[x, y]| x == r && !y.bit_vartime(0))
    }
}

/// A factor as 256 binary digits, each +1 or -1. For each place in a lane, it has the lanes where that is -1.
struct Digits([u8; LANE_BITS]);

impl Digits {
    fn new(factor: U256, is_negated: bool) -> Self {
        // Such digits add up only to odd numbers. The order is odd, and subtracting from it negates.
        let is_even = !factor.bit_vartime(0);
        let odd = if is_even { ORDER.wrapping_sub(&factor) } else { factor };
        // With +1 at the bits of b, they come to 2b - (2^256 - 1).
        let positive = odd.shr_vartime(1) | U256::ONE.shl_vartime(255);
        let negative = if is_even == is_negated { !positive } else { positive }.to_words();
        let mut places = [0; LANE_BITS];
        for lane in 0..LANES {
            let bits = (negative[lane / 2] >> (lane % 2 * LANE_BITS)) as u32;
            for (place, lanes) in places.iter_mut().enumerate() {
                *lanes |= ((bits >> place & 1) as u8) << lane;
            }
        }
        Self(places)
    }
}

/// A comb's teeth take digits that are [`Self::STEPS`] places apart. It has their sum for each choice of signs in which the lowest
/// is +1. Bit `t` of an entry's index says that tooth `t + 1` is -1.
struct Comb<const ENTRIES: usize>([Points; ENTRIES]);

impl<const ENTRIES: usize> Comb<ENTRIES> {
    const TEETH: usize = ENTRIES.ilog2() as usize + 1;
    const STEPS: usize = LANE_BITS / Self::TEETH;

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn new(x: &[u8], y: &[u8]) -> Self {
        let shifted = |points: Points, bits| (0..bits).fold(points, |points, _| points.double());
        let mut tooth = Points::splat(U256::from_be_slice(x), U256::from_be_slice(y));
        for lane in 1..LANES {
            tooth = tooth.blend(u8::MAX << lane, &shifted(tooth, LANE_BITS));
        }
        let mut entries = [tooth; ENTRIES];
        for done in (0..Self::TEETH - 1).map(|bit| 1 << bit) {
            tooth = shifted(tooth, Self::STEPS);
            for index in 0..done {
                entries[done + index] = entries[index].add(&tooth.negate(u8::MAX));
                entries[index] = entries[index].add(&tooth);
            }
        }
        Self(entries)
    }

    /// The sum of the digits under the teeth, when the lowest tooth is at `place`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn pick(&self, Digits(negative): &Digits, place: usize) -> Points {
        let mut picked = self.0[0];
        for index in 1..ENTRIES {
            let mut lanes = u8::MAX;
            for tooth in 1..Self::TEETH {
                let differs = negative[place] ^ negative[place + tooth * Self::STEPS];
                lanes &= if index >> (tooth - 1) & 1 == 1 { differs } else { !differs };
            }
            picked = picked.blend(lanes, &self.0[index]);
        }
        picked.negate(negative[place])
    }
}

impl KeyComb {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn nonce(&self, s: U256, e: U256) -> Option<[U256; 2]> {
        static GENERATOR: OnceLock<GeneratorComb> = OnceLock::new();
        let generator = GENERATOR.get_or_init(|| Comb::new(&GENERATOR_X, &GENERATOR_Y));
        let (s, minus_e) = (Digits::new(s, false), Digits::new(e, true));
        let mut sum = self.pick(&minus_e, Self::STEPS - 1);
        for place in (0..Self::STEPS - 1).rev() {
            sum = sum.double().add(&self.pick(&minus_e, place));
            if place < GeneratorComb::STEPS {
                sum = sum.add(&generator.pick(&s, place));
            }
        }
        let Points { x, y, z } = sum.total();
        let inverse = Option::from(z.lane(0).invert_odd_mod_vartime(&MODULUS))?;
        let both = x.blend(0b10, y).mul(Tight::splat(inverse)).tight();
        Some([both.lane(0), both.lane(1)])
    }
}
