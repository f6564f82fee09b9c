//! A member's Nostr key, and the standard ways to write it down (NIP-19 and NIP-49).

use std::fmt;

use folkmoot_protocol::crypto::{Secret, SecretKey};
use nostr::nips::nip19::{FromBech32, ToBech32};
use nostr::nips::nip49::{EncryptedSecretKey, KeySecurity};

use crate::limits::PASSPHRASE_COST;
use crate::{Error, Result, host};

/// Some editors begin a file with it. It is invisible, so nobody could type it again.
const BYTE_ORDER_MARK: char = '\u{feff}';

/// A key without what an editor or a shell has put around it.
fn bare(text: &str) -> String {
    text.trim_matches(|each: char| !each.is_ascii_alphanumeric()).to_ascii_lowercase()
}

/// What of a passphrase a key is sealed under. Every way to set one comes through here.
fn sealing_words(passphrase: &str) -> Result<&str> {
    let words = passphrase.trim_start_matches(BYTE_ORDER_MARK);
    if words.trim().is_empty() { Err(Error::EmptyPassphrase) } else { Ok(words) }
}

/// The one secret from which every community's member key derives.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Identity(SecretKey);

impl Identity {
    pub fn generate() -> Self {
        Self(SecretKey::random(&mut rand::rng()))
    }

    /// Reads an `nsec`, 64 hex digits, or an `ncryptsec`, which needs its passphrase and takes a moment.
    pub fn import(text: &str, passphrase: Option<&str>) -> Result<Self> {
        let text = &bare(text);
        let key = if Self::is_encrypted(text) {
            let sealed = EncryptedSecretKey::from_bech32(text).map_err(|_| Error::BadKey)?;
            let words = passphrase.ok_or(Error::Locked)?.trim_start_matches(BYTE_ORDER_MARK);
            // Earlier versions took the mark for a part of the passphrase.
            let marked = |_| sealed.decrypt(&format!("{BYTE_ORDER_MARK}{words}"));
            sealed.decrypt(words).or_else(marked).map_err(|_| Error::WrongPassphrase)?
        } else {
            nostr::SecretKey::parse(text).map_err(|_| Error::BadKey)?
        };
        SecretKey::from_secret(&Secret(key.to_secret_bytes())).map(Self).map_err(|_| Error::BadKey)
    }

    /// Whether [`Self::import`] needs a passphrase for this key.
    pub fn is_encrypted(text: &str) -> bool {
        bare(text).starts_with("ncryptsec1")
    }

    /// Whether a key may be put under this passphrase. One that is blank protects nothing.
    pub fn is_passphrase(text: &str) -> bool {
        sealing_words(text).is_ok()
    }

    pub fn key(&self) -> &SecretKey {
        &self.0
    }

    pub fn npub(&self) -> String {
        let Ok(text) = nostr::PublicKey::from_byte_array(self.0.public().0).to_bech32();
        text
    }

    pub fn nsec(&self) -> String {
        let Ok(text) = self.nostr_key().to_bech32();
        text
    }

    /// The key under a passphrase. Takes a moment.
    pub fn ncryptsec(&self, passphrase: &str) -> Result<String> {
        let (key, words) = (self.nostr_key(), sealing_words(passphrase)?);
        let sealed = EncryptedSecretKey::new(&key, words, PASSPHRASE_COST, KeySecurity::Unknown);
        Ok(sealed.expect("the cost is valid").to_bech32().expect("its length is fixed"))
    }

    fn nostr_key(&self) -> nostr::SecretKey {
        nostr::SecretKey::from_slice(&self.0.secret().0).expect("both are secp256k1 keys")
    }
}

/// An identity, and the text that it is stored as. Nothing else waits while a passphrase is worked on.
#[derive(Clone)]
pub struct StoredKey {
    pub(crate) identity: Identity,
    pub(crate) text: String,
}

impl StoredKey {
    pub async fn new(identity: Identity, passphrase: Option<String>) -> Result<Self> {
        let text = match passphrase {
            Some(passphrase) => {
                let words = sealing_words(&passphrase)?.into();
                host::convert_key(identity.nsec(), words).await?.ok_or(Error::BadKey)?
            }
            None => identity.nsec(),
        };
        Ok(Self { identity, text })
    }

    /// Takes what [`Identity::import`] does.
    pub async fn open(text: String, passphrase: Option<String>) -> Result<Self> {
        let identity = match (Identity::import(&text, None), passphrase) {
            (Err(Error::Locked), Some(passphrase)) => {
                let nsec = host::convert_key(text.clone(), passphrase).await?;
                Identity::import(&nsec.ok_or(Error::WrongPassphrase)?, None)?
            }
            (identity, _) => identity?,
        };
        Ok(Self { identity, text })
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn into_text(self) -> String {
        self.text
    }

    /// The slow step: an `nsec` to an `ncryptsec`, or back. Nothing if the passphrase is wrong.
    pub fn convert(text: &str, passphrase: &str) -> Option<String> {
        let identity = Identity::import(text, Some(passphrase)).ok()?;
        match Identity::is_encrypted(text) {
            true => Some(identity.nsec()),
            false => identity.ncryptsec(passphrase).ok(),
        }
    }
}

impl fmt::Debug for StoredKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.identity.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_and_writes_the_vector_of_nip_19() {
        let nsec = "nsec1vl029mgpspedva04g90vltkh6fvh240zqtv9k0t9af8935ke9laqsnlfe5";
        let hex = "67dea2ed018072d675f5415ecfaed7d2597555e202d85b3d65ea4e58d2d92ffa";
        let identity = Identity::import(hex, None).unwrap();
        assert_eq!(identity.nsec(), nsec);
        assert_eq!(
            identity.npub(),
            "npub10elfcs4fr0l0r8af98jlmgdh9c8tcxjvz9qkw038js35mp4dma8qzvjptg"
        );
        assert_eq!(Identity::import(nsec, None).unwrap(), identity);
        assert!(matches!(Identity::import(&identity.npub(), None), Err(Error::BadKey)));
    }

    #[test]
    fn an_encrypted_key_opens_only_with_its_passphrase() {
        let identity = Identity::generate();
        let text = identity.ncryptsec("tide").unwrap();
        assert!(matches!(Identity::import(&text, None), Err(Error::Locked)));
        assert!(matches!(Identity::import(&text, Some("ebb")), Err(Error::WrongPassphrase)));
        assert_eq!(Identity::import(&text, Some("tide")).unwrap(), identity);
    }
}
