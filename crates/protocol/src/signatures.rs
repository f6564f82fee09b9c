//! Checking many signatures at once, by the batch verification of BIP-340. libsecp256k1 has none, so the curve is `k256`'s.
//!
//! A signature is right if `s·G = R + e·P`. Each equation gets a weight that nobody can foresee, and only their sum is checked.
//! It accepts just what single checks do, but for a chance of 2^-128. The terms of one signer merge, so it is at its best on a
//! control log, where a few hundred keys have signed thousands of events. Nothing here is secret, so it may take variable time.

use std::collections::BTreeMap;

use k256::elliptic_curve::PrimeField;
use k256::elliptic_curve::group::Group;
use k256::elliptic_curve::ops::Reduce;
use k256::elliptic_curve::point::DecompactPoint;
use k256::{AffinePoint, FieldBytes, ProjectivePoint, Scalar, U256};
use sha2::{Digest, Sha256};

use crate::crypto::Signature;
use crate::ids::PublicKey;

const WEIGHT_BITS: usize = 128;

/// With fewer signatures than this for each key, or than [`LEAST_BATCH`] in all, single checks are as quick.
const LEAST_PER_KEY: usize = 2;
const LEAST_BATCH: usize = 48;

#[derive(Debug, Clone, Copy)]
pub struct Signed<'a> {
    pub key: PublicKey,
    pub hash: [u8; 32],
    pub signature: &'a Signature,
}

/// Whether every one of them is right. It does not say which is not.
pub fn are_all_right(all: &[Signed<'_>]) -> bool {
    let keys = BTreeMap::from_iter(all.iter().map(|each| (each.key, Scalar::ZERO)));
    if all.len() < LEAST_BATCH.max(LEAST_PER_KEY * keys.len()) {
        return all.iter().all(|each| each.key.verify(&each.hash, each.signature).is_ok());
    }
    folkmoot_feeds::checks::count_one();
    weighted_sum(all, keys).is_some_and(|sum| sum.is_identity().into())
}

/// Of `R + e·P - s·G` over all the signatures. `None` if a key or a signature is out of range.
fn weighted_sum(
    all: &[Signed<'_>],
    mut keys: BTreeMap<PublicKey, Scalar>,
) -> Option<ProjectivePoint> {
    let mut weights = weights_of(all);
    let tag = Sha256::digest("BIP0340/challenge");
    let challenges = Sha256::new().chain_update(tag).chain_update(tag);
    let (mut nonces, mut of_generator) = (Vec::with_capacity(all.len()), Scalar::ZERO);
    for Signed { key, hash, signature } in all {
        let (r, s) = (signature.first_chunk()?, signature.last_chunk::<32>()?);
        let s = Option::<Scalar>::from(Scalar::from_repr((*s).into()))?;
        let e =
            challenges.clone().chain_update(r).chain_update(key.0).chain_update(hash).finalize();
        let mut weight = [0; WEIGHT_BITS / 8];
        weights.fill(&mut weight);
        let weight = Scalar::from(u128::from_le_bytes(weight));
        *keys.get_mut(key)? += weight * <Scalar as Reduce<U256>>::reduce_bytes(&e);
        of_generator -= weight * s;
        nonces.push((point_at(r)?, weight));
    }
    let keys = keys.into_iter().map(|(key, factor)| Some((point_at(&key.0)?, factor)));
    let keys: Option<Vec<_>> = keys.chain([Some((AffinePoint::GENERATOR, of_generator))]).collect();
    Some(
        sum_of_multiples(&nonces, WEIGHT_BITS)
            + sum_of_multiples(&keys?, Scalar::NUM_BITS as usize),
    )
}

/// They follow from all of the batch, so that no signature can be chosen to cancel another's error.
fn weights_of(all: &[Signed<'_>]) -> blake3::OutputReader {
    let mut hasher = blake3::Hasher::new_derive_key("folkmoot/1/batch-weights");
    for Signed { key, hash, signature } in all {
        hasher.update(&key.0).update(hash).update(*signature);
    }
    hasher.finalize_xof()
}

/// The one whose `y` is even.
fn point_at(x: &[u8; 32]) -> Option<AffinePoint> {
    AffinePoint::decompact(&FieldBytes::from(*x)).into()
}

/// Pippenger's method, for factors of at most so many bits. For each place of the factors' digits, the points are added into
/// one bucket for each digit, so a point costs one addition for each place.
fn sum_of_multiples(terms: &[(AffinePoint, Scalar)], bits: usize) -> ProjectivePoint {
    let places = |width: usize| bits / width + 1;
    let additions = |&width: &usize| places(width) * (terms.len() + (1 << width));
    let width = (2..=12).min_by_key(additions).unwrap_or(2);
    let digits = terms.iter().map(|(_, factor)| signed_digits(factor, width, places(width)));
    let digits = Vec::from_iter(digits);
    let mut total = ProjectivePoint::IDENTITY;
    for place in (0..places(width)).rev() {
        (0..width).for_each(|_| total = total.double());
        let mut buckets: Vec<Option<ProjectivePoint>> = vec![None; 1 << (width - 1)];
        for (&(point, _), digits) in terms.iter().zip(&digits) {
            let digit = digits[place];
            let Some(index) = usize::from(digit.unsigned_abs()).checked_sub(1) else { continue };
            let point = if digit < 0 { -point } else { point };
            buckets[index] = Some(buckets[index].map_or_else(|| point.into(), |sum| sum + point));
        }
        // The bucket of digit `n` is in `n` of these running sums.
        let mut running = ProjectivePoint::IDENTITY;
        for bucket in buckets.into_iter().rev().skip_while(Option::is_none) {
            running = bucket.map_or(running, |bucket| running + bucket);
            total += running;
        }
    }
    total
}

/// In base `2^width`, the lowest first, each of at most half the base either way.
fn signed_digits(factor: &Scalar, width: usize, places: usize) -> Vec<i16> {
    let (bytes, mut carry) = (factor.to_bytes(), 0);
    let byte = |index: usize| bytes.iter().nth_back(index).copied().map_or(0, u32::from);
    let digit = |place: usize| {
        let (first, shift) = (place * width / 8, place * width % 8);
        let window = (byte(first) | byte(first + 1) << 8 | byte(first + 2) << 16) >> shift;
        let digit = (window & ((1 << width) - 1)) as i16 + carry;
        carry = i16::from(digit > 1 << (width - 1));
        digit - (carry << width)
    };
    (0..places).map(digit).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;
    use crate::crypto::{self, SecretKey};

    type Owned = (PublicKey, [u8; 32], Signature);

    fn batch(seed: u64, keys: usize, count: usize) -> Vec<Owned> {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let keys = Vec::from_iter((0..keys).map(|_| SecretKey::random(&mut rng)));
        let sign = |key: &SecretKey| {
            let hash = crypto::random(&mut rng);
            (key.public(), hash, key.sign(&hash))
        };
        keys.iter().cycle().take(count).map(sign).collect()
    }

    fn is_right(batch: &[Owned]) -> bool {
        let signed =
            batch.iter().map(|(key, hash, signature)| Signed { key: *key, hash: *hash, signature });
        are_all_right(&Vec::from_iter(signed))
    }

    fn change_s(signature: &mut Signature, change: impl Fn(Scalar) -> Scalar) {
        let s = Scalar::from_repr((*signature.last_chunk::<32>().unwrap()).into()).unwrap();
        signature[32..].copy_from_slice(&change(s).to_bytes());
    }

    #[test]
    fn a_large_batch_is_one_check_and_may_repeat_itself() {
        let mut all = batch(1, 200, 3_000);
        all.extend_from_within(..100);
        let before = folkmoot_feeds::checks::made();
        assert!(is_right(&all) && is_right(&[]));
        assert_eq!(folkmoot_feeds::checks::made(), before + 1);
    }

    #[test]
    fn the_official_vectors_are_judged_rightly_inside_a_batch() {
        fn bytes<const N: usize>(text: &str) -> [u8; N] {
            hex::decode(text).unwrap().try_into().unwrap()
        }
        let vectors =
            Vec::from_iter(include_str!("../../feeds/src/verify/bip340.csv").lines().skip(1));
        assert_eq!(vectors.len(), 15);
        for vector in vectors {
            let [index, key, hash, signature, result] =
                Vec::from_iter(vector.split(',')).try_into().unwrap();
            let mut all = batch(4, 4, 64);
            all.push((PublicKey(bytes(key)), bytes(hash), bytes(signature)));
            assert_eq!(is_right(&all), result == "TRUE", "{index}");
        }
    }

    #[test]
    fn two_errors_do_not_cancel() {
        let mut all = batch(2, 1, 64);
        change_s(&mut all[3].2, |s| s + Scalar::ONE);
        change_s(&mut all[9].2, |s| s - Scalar::ONE);
        assert!(!is_right(&all));
    }

    #[test]
    fn what_is_out_of_range_or_negated_is_refused() {
        let spoilers: [fn(&mut Owned); 6] = [
            |each| each.0.0 = [0xff; 32],
            |each| each.0.0 = [0; 32],
            |each| each.2[..32].fill(0xff),
            |each| each.2[32..].fill(0xff),
            |each| each.2.fill(0),
            |each| change_s(&mut each.2, |s| -s),
        ];
        for spoil in spoilers {
            let mut all = batch(3, 4, 64);
            spoil(&mut all[63]);
            assert!(!is_right(&all));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn one_changed_bit_anywhere_spoils_a_batch(
            (seed, keys, count) in (any::<u64>(), 1..20_usize, LEAST_BATCH..200),
            (which, bit) in (any::<prop::sample::Index>(), 0..8 * 128_usize),
        ) {
            let mut all = batch(seed, keys, count);
            prop_assert!(is_right(&all));
            let (key, hash, signature) = &mut all[which.index(count)];
            *key.0.iter_mut().chain(hash).chain(signature).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            prop_assert!(!is_right(&all));
        }

        #[test]
        fn digits_add_up_to_their_factor(bytes: [u8; 32], is_largest: bool, width in 2..=12_usize) {
            let random = <Scalar as Reduce<U256>>::reduce_bytes(&bytes.into());
            let factor = if is_largest { -Scalar::ONE } else { random };
            let digits = signed_digits(&factor, width, 256 / width + 1);
            prop_assert!(digits.iter().all(|digit| digit.abs() <= 1 << (width - 1)));
            let sum = digits.iter().rev().fold(Scalar::ZERO, |sum, &digit| {
                let size = Scalar::from(u32::from(digit.unsigned_abs()));
                sum * Scalar::from(1_u32 << width) + if digit < 0 { -size } else { size }
            });
            prop_assert_eq!(sum, factor);
        }
    }
}
