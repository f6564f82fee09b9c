//! Eight elements of secp256k1's field at once, one in each lane of a vector.
//!
//! An element is five limbs in base 2^52. The modulus is 2^256 - [`WRAP`], so what overflows at the top comes back times that.

use std::arch::x86_64::{
    __m512i, __mmask8, _mm512_add_epi64, _mm512_and_si512, _mm512_madd52hi_epu64,
    _mm512_madd52lo_epu64, _mm512_mask_blend_epi64, _mm512_mask_reduce_or_epi64,
    _mm512_mullo_epi64, _mm512_permutexvar_epi64, _mm512_set1_epi64, _mm512_setr_epi64,
    _mm512_srai_epi64, _mm512_sub_epi64, _mm512_xor_si512,
};

use crypto_bigint::U256;

const WRAP: i64 = 0x1_0000_03d1;
const LIMB_BITS: u32 = 52;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
/// The top limb's part of 256 bits.
const TOP_BITS: u32 = 48;

/// Written out, since a closure that is passed to `array::map` would not be inlined across the target features.
macro_rules! limbs {
    ($index:ident => $limb:expr) => {
        limbs!($index => $limb; 0 1 2 3 4)
    };
    ($index:ident => $limb:expr; $($each:literal)*) => {
        [$({ let $index: usize = $each; $limb }),*]
    };
}

/// Every limb is from 0 to 2^52 - 1, which is all that a multiplication reads of it. The value may exceed the modulus.
#[derive(Clone, Copy)]
pub struct Tight([__m512i; 5]);

/// Limbs are signed. Those of a product are below 2^56, and of a sum of two below 2^57. No limb may reach 2^62 either way.
#[derive(Clone, Copy)]
pub struct Loose([__m512i; 5]);

/// The columns of a long multiplication.
struct Wide([__m512i; 10]);

impl Tight {
    /// The same in every lane.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn splat(value: U256) -> Self {
        Self(limbs!(i => {
            let lowest = value.shr_vartime(i as u32 * LIMB_BITS).as_words()[0];
            _mm512_set1_epi64(lowest as i64 & LIMB_MASK)
        }))
    }

    /// One lane, below the modulus.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn lane(self, lane: u8) -> U256 {
        let [a, b, c, d, e] = limbs!(i => _mm512_mask_reduce_or_epi64(1 << lane, self.0[i]) as u64);
        let low = [a | b << 52, b >> 12 | c << 40, c >> 24 | d << 28, d >> 36 | e << 16];
        let (low, wrapped) = (U256::from_words(low), (e >> TOP_BITS) * WRAP as u64);
        // This overflows just if the value has reached the modulus, and is then the value less the modulus.
        let raised = low.wrapping_add(&U256::from_u64(wrapped + WRAP as u64));
        if raised < low { raised } else { low.wrapping_add(&U256::from_u64(wrapped)) }
    }

    /// `other` in the lanes whose bit is set.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn blend(self, lanes: __mmask8, other: Self) -> Self {
        Self(limbs!(i => _mm512_mask_blend_epi64(lanes, self.0[i], other.0[i])))
    }

    /// Exchanges the lanes whose numbers differ in just this bit.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn swap_lanes(self, bit: i64) -> Self {
        let lanes = _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7);
        let partners = _mm512_xor_si512(lanes, _mm512_set1_epi64(bit));
        Self(limbs!(i => _mm512_permutexvar_epi64(partners, self.0[i])))
    }

    #[inline]
    pub fn loose(self) -> Loose {
        Loose(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn mul(self, other: Self) -> Loose {
        Wide([_mm512_set1_epi64(0); 10]).add_product(self, other).reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn sum_of_products((a, b): (Self, Self), (c, d): (Self, Self)) -> Loose {
        Wide([_mm512_set1_epi64(0); 10]).add_product(a, b).add_product(c, d).reduce()
    }
}

impl Wide {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn add_product(mut self, a: Tight, b: Tight) -> Self {
        _ = limbs!(i => limbs!(j => {
            self.0[i + j] = _mm512_madd52lo_epu64(self.0[i + j], a.0[i], b.0[j]);
            self.0[i + j + 1] = _mm512_madd52hi_epu64(self.0[i + j + 1], a.0[i], b.0[j]);
        }));
        self
    }

    /// The sixth column stands for 2^260, which is 16 times `WRAP`.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn reduce(self) -> Loose {
        let wrap = _mm512_set1_epi64(WRAP << 4);
        let [a, b, c, d, e, high @ ..] = self.0;
        let mut low = [a, b, c, d, e, _mm512_set1_epi64(0)];
        _ = limbs!(i => {
            let carry = _mm512_srai_epi64::<LIMB_BITS>(high[i]);
            low[i] = _mm512_madd52lo_epu64(low[i], high[i], wrap);
            low[i + 1] = _mm512_madd52hi_epu64(low[i + 1], high[i], wrap);
            low[i + 1] = _mm512_madd52lo_epu64(low[i + 1], carry, wrap);
        });
        // It is below 2^43.
        let [a, b, c, d, e, over] = low;
        Loose([_mm512_madd52lo_epu64(a, over, wrap), _mm512_madd52hi_epu64(b, over, wrap), c, d, e])
    }
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn add(self, other: Self) -> Self {
        Self(limbs!(i => _mm512_add_epi64(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn sub(self, other: Self) -> Self {
        Self(limbs!(i => _mm512_sub_epi64(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn times(self, factor: i64) -> Self {
        Self(limbs!(i => _mm512_mullo_epi64(self.0[i], _mm512_set1_epi64(factor))))
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn tight(self) -> Tight {
        let Self(mut limbs) = self;
        // One 2^256 stays in the top limb, so that no borrow from below can make it negative.
        let over = _mm512_sub_epi64(_mm512_srai_epi64::<TOP_BITS>(limbs[4]), _mm512_set1_epi64(1));
        let rest = _mm512_and_si512(limbs[4], _mm512_set1_epi64((1 << TOP_BITS) - 1));
        limbs[4] = _mm512_add_epi64(rest, _mm512_set1_epi64(1 << TOP_BITS));
        limbs[0] = _mm512_add_epi64(limbs[0], _mm512_mullo_epi64(over, _mm512_set1_epi64(WRAP)));
        _ = limbs!(i => {
            limbs[i + 1] = _mm512_add_epi64(limbs[i + 1], _mm512_srai_epi64::<LIMB_BITS>(limbs[i]));
            limbs[i] = _mm512_and_si512(limbs[i], _mm512_set1_epi64(LIMB_MASK));
        }; 0 1 2 3);
        Tight(limbs)
    }
}

#[cfg(test)]
pub mod tests {
    use crypto_bigint::NonZero;

    use super::*;
    use crate::verify::comb::MODULUS;

    /// Checks each operation on these limbs against plain arithmetic.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn check(loose: [i64; 5], tight: [[i64; 5]; 2]) {
        let modulus = NonZero::new(MODULUS.get()).unwrap();
        let value = |limbs: [i64; 5]| {
            limbs.iter().rev().fold(U256::ZERO, |sum, &limb| {
                let sum = sum.mul_mod(&U256::from_u64(1 << LIMB_BITS), &modulus);
                let size = U256::from_u64(limb.unsigned_abs());
                if limb < 0 { sum.sub_mod(&size, &modulus) } else { sum.add_mod(&size, &modulus) }
            })
        };
        let vectors = |limbs: [i64; 5]| limbs!(i => _mm512_set1_epi64(limbs[i]));
        let carried = Loose(vectors(loose)).tight();
        assert_eq!(carried.lane(0), value(loose));
        assert_eq!(carried.mul(Tight::splat(U256::ONE)).tight().lane(1), value(loose));

        let ([a, b], [x, y]) = (tight.map(|limbs| Tight(vectors(limbs))), tight.map(value));
        let product = x.mul_mod(&y, &modulus);
        assert_eq!((a.lane(2), Tight::splat(x).lane(3)), (x, x));
        assert_eq!(a.mul(b).tight().lane(4), product);
        let twice = Tight::sum_of_products((a, b), (b, a));
        assert_eq!(twice.tight().lane(7), product.add_mod(&product, &modulus));
        let largest = |of: Loose| of.0.map(|limb| _mm512_mask_reduce_or_epi64(1, limb) as u64);
        assert!(largest(a.mul(b)).iter().all(|&limb| limb < 1 << 56));
        assert!(largest(twice).iter().all(|&limb| limb < 1 << 57));
    }
}
