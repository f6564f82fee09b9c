//! Everything is checked against libsecp256k1. Clients on different processors must accept just the same signatures.

use proptest::prelude::*;
use secp256k1::constants::{CURVE_ORDER, FIELD_SIZE};
use secp256k1::{Keypair, SECP256K1, SecretKey};
use sha2::{Digest, Sha256};

use super::*;

fn keys(seed: u64) -> Keypair {
    Keypair::from_seckey_slice(SECP256K1, &Sha256::digest(seed.to_be_bytes())).unwrap()
}

fn joined(r: &[u8], s: &[u8]) -> Signature {
    Signature::new([r, s].concat().try_into().unwrap())
}

/// They are those of BIP-340 whose message has 32 bytes, as all of ours do.
#[test]
fn the_official_vectors_are_judged_alike_before_and_after_their_key_is_known() {
    fn bytes<const N: usize>(hex: &str) -> [u8; N] {
        hex_simd::decode_to_vec(hex).unwrap().try_into().unwrap()
    }
    let vectors = Vec::from_iter(include_str!("bip340.csv").lines().skip(1));
    assert_eq!(vectors.len(), 15);
    for vector in vectors {
        let [index, key, digest, signature, result] =
            Vec::from_iter(vector.split(',')).try_into().unwrap();
        let (key, signature) = (Key(bytes(key)), Signature::new(bytes(signature)));
        SIGNERS.take();
        for check in 0..8 {
            assert_eq!(signature.is_by(key, bytes(digest)), result == "TRUE", "{index}, {check}");
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(signer) = SIGNERS.take().get(key) {
            assert_eq!(matches!(signer, Signer::Comb(_)), comb::is_supported());
        }
    }
}

#[test]
fn a_crowd_of_signers_is_told_apart_and_takes_bounded_memory() {
    let regular = keys(0);
    let signature = Signature::sign(&regular, [0; 32]);
    for other in (1..5 * KEPT_SIGNERS as u64 / 2).map(keys) {
        assert!(signature.is_by(Key::from(&regular), [0; 32]));
        assert!(!signature.is_by(Key::from(&other), [0; 32]));
    }
    assert!([[0; 32], [0xff; 32]].iter().all(|&x| !signature.is_by(Key(x), [0; 32])));
    SIGNERS.with_borrow(|all| assert!(all.newer.len() + all.older.len() <= 2 * KEPT_SIGNERS));
}

proptest! {
    #[test]
    fn no_change_to_a_signature_passes_before_or_after_its_key_is_known(
        seed: u64, digests: [[u8; 32]; 3], bit in 0..512_usize,
    ) {
        let (keys, key) = (keys(seed), Key::from(&keys(seed)));
        for digest in digests {
            let signature = Signature::sign(&keys, digest);
            prop_assert!(signature.is_by(key, digest));
            let mut changed: [u8; 64] = signature.as_bytes().try_into().unwrap();
            changed[bit / 8] ^= 1 << (bit % 8);
            let (r, s) = signature.as_bytes().split_at(32);
            let negated = SecretKey::from_slice(s).unwrap().negate().secret_bytes();
            let wrong_s = [negated, CURVE_ORDER, [0; 32], [0xff; 32]].map(|s| joined(r, &s));
            let wrong_r = [FIELD_SIZE, [0; 32], [0xff; 32]].map(|r| joined(&r, s));
            for wrong in [Signature::new(changed)].iter().chain(&wrong_s).chain(&wrong_r) {
                prop_assert!(!wrong.is_by(key, digest));
            }
            prop_assert!(!signature.is_by(key, digest.map(|byte| !byte)));
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod lanes {
    use crypto_bigint::U256;
    use secp256k1::{Parity, PublicKey, Scalar};

    use super::*;

    /// It writes past the test harness, which would hide the output of a test that passes.
    fn say_skipped() {
        use std::io::Write;
        static SAID: std::sync::Once = std::sync::Once::new();
        let line = b"SKIPPED: verify::tests::lanes needs a processor with AVX-512 IFMA\n";
        SAID.call_once(|| std::io::stderr().write_all(line).unwrap());
    }

    fn scalar(value: U256) -> Scalar {
        Scalar::from_be_bytes(value.to_be_bytes().into()).unwrap()
    }

    /// Below the order, and often so regular that lanes meet as equal or opposite points.
    fn factor() -> impl Strategy<Value = U256> {
        let order = U256::from_be_slice(&CURVE_ORDER);
        let word = prop_oneof![Just(0), Just(1), Just(1 << 32), Just(u64::MAX), any::<u64>()];
        let value = prop_oneof![
            (0..4_u64).prop_map(U256::from_u64),
            (0..16_u32).prop_map(|tooth| U256::ONE.shl_vartime(16 * tooth)),
            prop::array::uniform4(word).prop_map(U256::from_words),
            any::<[u64; 4]>().prop_map(U256::from_words),
        ];
        (value, any::<bool>())
            .prop_map(move |(value, minus)| if minus { order.wrapping_sub(&value) } else { value })
            .prop_map(move |value| if value < order { value } else { value.wrapping_sub(&order) })
    }

    fn limbs(least: i64, most: i64) -> impl Strategy<Value = [i64; 5]> {
        let edges = vec![least, most, 0, 1, (1 << 48) - 1, 1 << 48, (1 << 52) - 0x1_0000_03d1];
        prop::array::uniform5(prop_oneof![Just(most), prop::sample::select(edges), least..=most])
    }

    /// The two forgeries that need the secret key: the right x with an odd y, and infinity.
    #[test]
    fn a_nonce_with_an_odd_y_or_at_infinity_is_refused() {
        let (point, parity) = keys(1).x_only_public_key();
        let Some(verifier) = comb::Verifier::new(&point) else { return say_skipped() };
        let secret = keys(1).secret_key();
        let secret = if parity == Parity::Odd { secret.negate() } else { secret };
        let times_challenge = |r: [u8; 32]| {
            let tag: [u8; 32] = Sha256::digest("BIP0340/challenge").into();
            let e = Sha256::digest([tag, tag, r, point.serialize(), [7; 32]].as_flattened());
            secret.mul_tweak(&Scalar::from_be_bytes(e.into()).unwrap()).unwrap()
        };
        for nonce in (2..40).map(keys) {
            let (r, parity) = nonce.x_only_public_key();
            let s = times_challenge(r.serialize()).add_tweak(&nonce.secret_key().into()).unwrap();
            let signature = joined(&r.serialize(), &s.secret_bytes());
            assert_eq!(verifier.accepts([7; 32], &signature), parity == Parity::Even);
        }
        for r in [Scalar::ZERO, Scalar::ONE].map(Scalar::to_be_bytes) {
            assert!(!verifier.accepts([7; 32], &joined(&r, &times_challenge(r).secret_bytes())));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16 * ProptestConfig::default().cases))]

        #[test]
        fn any_sum_of_multiples_is_the_librarys(secret in factor(), s in factor(), e in factor()) {
            let generator = SecretKey::from_slice(&Scalar::ONE.to_be_bytes())?.public_key(SECP256K1);
            let times = |point: PublicKey, factor| point.mul_tweak(SECP256K1, &scalar(factor)).ok();
            let (key, _) = times(generator, secret).unwrap_or(generator).x_only_public_key();
            let Some(verifier) = comb::Verifier::new(&key) else {
                say_skipped();
                return Ok(());
            };
            let terms = [times(generator, s), times(key.public_key(Parity::Odd), e)];
            let sum = PublicKey::combine_keys(&Vec::from_iter(terms.iter().flatten())).ok();
            let coordinates = |bytes: [u8; 65]| [&bytes[1..33], &bytes[33..]].map(U256::from_be_slice);
            prop_assert_eq!(verifier.nonce(s, e), sum.map(|sum| coordinates(sum.serialize_uncompressed())));
        }

        #[test]
        #[expect(unsafe_code, reason = "only so can instructions be chosen at run time")]
        fn the_field_is_right_at_the_edges_of_its_limbs(
            loose in limbs(1 - (1 << 62), (1 << 62) - 1),
            tight in prop::array::uniform2(limbs(0, (1 << 52) - 1)),
        ) {
            if comb::is_supported() {
                // SAFETY: the processor has the target features.
                unsafe { field::tests::check(loose, tight) }
            } else {
                say_skipped();
            }
        }
    }
}
