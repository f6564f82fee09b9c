//! Thin, domain-separated wrappers over libsecp256k1, BLAKE3 and ChaCha20-Poly1305.

use std::fmt;

use chacha20poly1305::aead::{Aead, KeyInit, Payload};
use chacha20poly1305::{ChaCha20Poly1305, XChaCha20Poly1305};
use folkmoot_feeds::WriteProof;
use rand::CryptoRng;
use secp256k1::{Keypair, Message, Parity, SECP256K1, Scalar, XOnlyPublicKey, ecdh};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::codec::{Codec, DecodeError, Reader};
use crate::ids::{CommunityId, PublicKey};

/// A BIP-340 signature.
pub type Signature = [u8; 64];

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CryptoError {
    #[error("the key is not a point on the curve")]
    BadKey,
    #[error("the signature is wrong")]
    BadSignature,
    #[error("the ciphertext is damaged, or was sealed under another key")]
    BadCiphertext,
}

pub fn random<const N: usize>(rng: &mut impl CryptoRng) -> [u8; N] {
    let mut bytes = [0; N];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// So much is hashed in one call. Setting up a hasher's 2 KB of state would cost more than the hash.
const SHORT_INPUT_BYTES: usize = 512;

/// Each part is preceded by its length, so that no two lists of parts hash alike.
fn digest<const N: usize>(key: Option<&[u8; 32]>, label: &str, parts: &[&[u8]]) -> [u8; N] {
    let all = || [label.as_bytes()].into_iter().chain(parts.iter().copied());
    let length = |part: &[u8]| (part.len() as u32).to_le_bytes();
    let size: usize = all().map(|part| length(part).len() + part.len()).sum();
    let mut out = [0; N];
    if size > SHORT_INPUT_BYTES || N > blake3::OUT_LEN {
        let mut hasher = key.map_or_else(blake3::Hasher::new, blake3::Hasher::new_keyed);
        all().for_each(|part| _ = hasher.update(&length(part)).update(part));
        hasher.finalize_xof().fill(&mut out);
        return out;
    }
    let (mut input, mut end) = ([0; SHORT_INPUT_BYTES], 0);
    for part in all() {
        for piece in [&length(part)[..], part] {
            input[end..end + piece.len()].copy_from_slice(piece);
            end += piece.len();
        }
    }
    let hash = match key {
        Some(key) => blake3::keyed_hash(key, &input[..end]),
        None => blake3::hash(&input[..end]),
    };
    out.copy_from_slice(&hash.as_bytes()[..N]);
    out
}

/// Hashes `parts` for the purpose that `label` names.
pub fn hash<const N: usize>(label: &str, parts: &[&[u8]]) -> [u8; N] {
    digest(None, label, parts)
}

/// A symmetric secret.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    const NONCE_BYTES: usize = 24;

    pub fn random(rng: &mut impl CryptoRng) -> Self {
        Self(random(rng))
    }

    /// A keyed hash, safe to publish.
    pub fn tag<const N: usize>(&self, label: &str, parts: &[&[u8]]) -> [u8; N] {
        digest(Some(&self.0), label, parts)
    }

    /// A further secret. `label` must differ from every label given to `tag`.
    pub fn derive(&self, label: &str, parts: &[&[u8]]) -> Self {
        Self(self.tag(label, parts))
    }

    /// Encrypts under a random nonce, which comes first in the result.
    pub fn seal(&self, plaintext: &[u8], aad: &[u8], rng: &mut impl CryptoRng) -> Vec<u8> {
        let nonce = random::<{ Self::NONCE_BYTES }>(rng);
        let sealed = XChaCha20Poly1305::new((&self.0).into())
            .encrypt(&nonce.into(), Payload { msg: plaintext, aad });
        [&nonce[..], &sealed.expect("the cipher takes up to 256 GB")].concat()
    }

    pub fn open(&self, sealed: &[u8], aad: &[u8]) -> Result<Vec<u8>, CryptoError> {
        let (nonce, msg) =
            sealed.split_at_checked(Self::NONCE_BYTES).ok_or(CryptoError::BadCiphertext)?;
        let cipher = XChaCha20Poly1305::new((&self.0).into());
        cipher.decrypt(nonce.into(), Payload { msg, aad }).map_err(|_| CryptoError::BadCiphertext)
    }

    /// Encrypts without a nonce, and so uses the key up.
    pub fn seal_once(self, plaintext: &[u8]) -> Vec<u8> {
        let sealed =
            ChaCha20Poly1305::new((&self.0).into()).encrypt(&Default::default(), plaintext);
        sealed.expect("the cipher takes up to 256 GB")
    }

    pub fn open_once(&self, sealed: &[u8]) -> Result<Vec<u8>, CryptoError> {
        let cipher = ChaCha20Poly1305::new((&self.0).into());
        cipher.decrypt(&Default::default(), sealed).map_err(|_| CryptoError::BadCiphertext)
    }
}

/// Takes the same time wherever two secrets differ.
impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        blake3::Hash::from_bytes(self.0) == other.0
    }
}

impl Eq for Secret {}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

impl Codec for Secret {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read().map(Self)
    }
}

/// A secp256k1 key that signs and agrees on secrets: an identity, a member key, a cohort or a throwaway.
#[derive(Clone, PartialEq, Eq)]
pub struct SecretKey {
    pair: Keypair,
    public: PublicKey,
}

impl SecretKey {
    pub fn from_secret(secret: &Secret) -> Result<Self, CryptoError> {
        let pair =
            Keypair::from_seckey_slice(SECP256K1, &secret.0).map_err(|_| CryptoError::BadKey)?;
        Ok(Self { pair, public: PublicKey(pair.x_only_public_key().0.serialize()) })
    }

    /// The key that `seed` stands for. Unlike `from_secret`, takes any seed.
    pub fn from_seed(seed: &Secret) -> Self {
        let candidate = seed.derive("folkmoot/1/key", &[]);
        Self::from_secret(&candidate).unwrap_or_else(|_| Self::from_seed(&candidate))
    }

    pub fn random(rng: &mut impl CryptoRng) -> Self {
        Self::from_seed(&Secret::random(rng))
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn secret(&self) -> Secret {
        Secret(self.pair.secret_bytes())
    }

    /// Of the two secrets that have this x-only key, the one that BIP-340 signs with.
    pub fn even_secret(&self) -> Secret {
        match self.pair.x_only_public_key().1 {
            Parity::Even => self.secret(),
            Parity::Odd => Secret(self.pair.secret_key().negate().secret_bytes()),
        }
    }

    /// This identity's member key in a community that someone else founded.
    pub fn member_key(&self, community: CommunityId) -> Self {
        Self::from_seed(&self.secret().derive("folkmoot/1/member", &[&community.0]))
    }

    /// This identity's member key in a community that it founds, whose id is a hash over that very key.
    pub fn owner_key(&self, salt: &[u8; 16]) -> Self {
        Self::from_seed(&self.secret().derive("folkmoot/1/owner", &[salt]))
    }

    /// The secret of [`PublicKey::tweaked`].
    pub fn tweaked(&self, tweak: &Secret) -> Result<Self, CryptoError> {
        let pair = self.pair.add_xonly_tweak(SECP256K1, &scalar(tweak)?);
        let pair = pair.map_err(|_| CryptoError::BadKey)?;
        Ok(Self { pair, public: PublicKey(pair.x_only_public_key().0.serialize()) })
    }

    /// Lets `author` write under this key.
    pub fn write_proof(&self, author: PublicKey) -> WriteProof {
        WriteProof::new(&self.pair, author.into())
    }

    /// Signs a hash. The signature is a function of the key and the hash alone.
    pub fn sign(&self, hash: &[u8; 32]) -> Signature {
        SECP256K1.sign_schnorr_no_aux_rand(&Message::from_digest(*hash), &self.pair).serialize()
    }

    /// The Diffie-Hellman secret shared with `other`. Derive from it before use.
    pub fn agree(&self, other: &PublicKey) -> Result<Secret, CryptoError> {
        let point = other.point()?.public_key(Parity::Even);
        let mut shared = ecdh::shared_secret_point(&point, &self.pair.secret_key());
        let mut x = Secret([0; 32]);
        x.0.copy_from_slice(&shared[..32]);
        shared.zeroize();
        Ok(x)
    }

    /// Opens what `PublicKey::seal_to` sealed to this key.
    pub fn open_sealed(
        &self,
        label: &str,
        community: CommunityId,
        sealed: &[u8],
    ) -> Result<Vec<u8>, CryptoError> {
        let (sender, sealed) = sealed.split_first_chunk().ok_or(CryptoError::BadCiphertext)?;
        self.agree(&PublicKey(*sender))?
            .derive(label, &[&community.0, sender, &self.public.0])
            .open_once(sealed)
    }
}

impl Drop for SecretKey {
    fn drop(&mut self) {
        self.pair.non_secure_erase();
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(for {:.8})", self.public)
    }
}

impl Codec for SecretKey {
    fn encode(&self, out: &mut Vec<u8>) {
        self.secret().encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Self::from_secret(&input.read()?).map_err(|_| DecodeError::Invalid("a secret key"))
    }
}

fn scalar(secret: &Secret) -> Result<Scalar, CryptoError> {
    Scalar::from_be_bytes(secret.0).map_err(|_| CryptoError::BadKey)
}

impl PublicKey {
    fn point(&self) -> Result<XOnlyPublicKey, CryptoError> {
        XOnlyPublicKey::from_slice(&self.0).map_err(|_| CryptoError::BadKey)
    }

    /// This point plus `tweak` times the generator, as in BIP-32.
    pub fn tweaked(&self, tweak: &Secret) -> Result<Self, CryptoError> {
        let sum = self.point()?.add_tweak(SECP256K1, &scalar(tweak)?);
        Ok(Self(sum.map_err(|_| CryptoError::BadKey)?.0.serialize()))
    }

    pub fn is_on_curve(&self) -> bool {
        self.point().is_ok()
    }

    pub fn verify(&self, hash: &[u8; 32], signature: &Signature) -> Result<(), CryptoError> {
        match folkmoot_feeds::Signature::new(*signature).is_by(folkmoot_feeds::Key(self.0), *hash) {
            true => Ok(()),
            false => self.point().and(Err(CryptoError::BadSignature)),
        }
    }

    /// Encrypts to the holder of this key, from a throwaway key that comes first in the result.
    pub fn seal_to(
        &self,
        label: &str,
        community: CommunityId,
        plaintext: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<u8>, CryptoError> {
        let sender = SecretKey::random(rng);
        let key = sender.agree(self)?.derive(label, &[&community.0, &sender.public.0, &self.0]);
        Ok([&sender.public.0[..], &key.seal_once(plaintext)].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_hash_is_the_start_of_a_long_one_for_input_of_any_size() {
        let (secret, input) = (Secret([7; 32]), [9; 2 * SHORT_INPUT_BYTES]);
        for size in 0..input.len() {
            let parts: &[&[u8]] = &[b"first", &input[..size]];
            assert_eq!(hash::<32>("label", parts), hash::<33>("label", parts)[..32]);
            assert_eq!(secret.tag::<24>("label", parts), secret.tag::<33>("label", parts)[..24]);
        }
    }
}
