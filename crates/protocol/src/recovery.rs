//! The recovery key, which is kept on paper and can name a new owner.

use std::fmt;
use std::str::FromStr;

use crate::codec::{Codec, DecodeError, Reader};
use crate::codec_struct;
use crate::control::{Action, ControlEvent};
use crate::crypto::{self, Secret, SecretKey};
use crate::ids::PublicKey;
use crate::keys::{Header, Tail, Wrap};

const CHECK_BYTES: usize = 2;

/// What the owner writes down.
#[derive(Clone, PartialEq, Eq)]
pub struct Paper([u8; 16]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum PaperError {
    #[error("a recovery key has nine groups of four digits and letters from A to F")]
    Malformed,
    #[error("the recovery key has a typing mistake")]
    Mistyped,
}

/// What a genesis says of its recovery key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Recovery {
    pub key: PublicKey,
    /// The founder's member secret. An heir may have nobody else from whom to get the community's earlier keys.
    founder: Wrap,
}

codec_struct!(Recovery { key, founder });

impl Paper {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(crypto::hash("folkmoot/1/paper-seed", &[seed]))
    }

    /// `salt` is the genesis's.
    pub fn key(&self, salt: &[u8; 16]) -> SecretKey {
        SecretKey::from_seed(&Secret(crypto::hash("folkmoot/1/recovery", &[&self.0, salt])))
    }

    pub fn recovery(&self, founder: &SecretKey, salt: &[u8; 16]) -> Recovery {
        Recovery { key: self.key(salt).public(), founder: self.mask(&founder.secret().0, salt) }
    }

    /// The recovery key and the founder's, if this paper is the one that `genesis` names.
    pub fn open(&self, genesis: &ControlEvent) -> Option<(SecretKey, SecretKey)> {
        let Action::Genesis { salt, .. } = genesis.action() else { return None };
        let (named, key) = (genesis.action().recovery()?, self.key(salt));
        let founder = SecretKey::from_secret(&Secret(self.mask(&named.founder, salt))).ok()?;
        (key.public() == named.key).then_some((key, founder))
    }

    fn mask(&self, bytes: &Wrap, salt: &[u8; 16]) -> Wrap {
        let pad: Wrap = crypto::hash("folkmoot/1/recovery-wrap", &[&self.0, salt]);
        std::array::from_fn(|i| bytes[i] ^ pad[i])
    }

    fn check(&self) -> [u8; CHECK_BYTES] {
        crypto::hash("folkmoot/1/paper", &[&self.0])
    }
}

impl Action {
    /// Nothing for a genesis that names no recovery key, and for any other action.
    pub fn recovery(&self) -> Option<Recovery> {
        let Self::Genesis { keys, .. } = self else { return None };
        match Header::from_bytes(keys).ok()?.tail? {
            Tail::Recovery(recovery) => Some(recovery),
            _ => None,
        }
    }
}

impl fmt::Display for Paper {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = [&self.0[..], &self.check()].concat();
        f.pad(&Vec::from_iter(bytes.chunks(2).map(hex::encode_upper)).join("-"))
    }
}

impl fmt::Debug for Paper {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Paper(..)")
    }
}

impl FromStr for Paper {
    type Err = PaperError;

    /// Takes it as people copy it: in any case, with any separators, and with letters for the digits that look like them.
    fn from_str(text: &str) -> Result<Self, PaperError> {
        let digits = text.chars().filter(|each| each.is_alphanumeric()).map(|each| match each {
            'o' | 'O' => '0',
            'i' | 'I' | 'l' | 'L' => '1',
            other => other,
        });
        let bytes = hex::decode(String::from_iter(digits)).map_err(|_| PaperError::Malformed)?;
        let (paper, check) =
            <(Self, [u8; CHECK_BYTES])>::from_bytes(&bytes).map_err(|_| PaperError::Malformed)?;
        (paper.check() == check).then_some(paper).ok_or(PaperError::Mistyped)
    }
}

impl Codec for Paper {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        input.read().map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_paper_is_read_as_people_copy_it_and_a_slip_is_noticed() {
        let paper = Paper([0x01; 16]);
        let text = paper.to_string();
        assert!(text.starts_with("0101-0101-") && text.len() == 44, "{text}");
        let copied = format!(" {}\r\n", text.to_lowercase().replace("0101-", "Ol0I \u{2013} "));
        assert_eq!(copied.parse(), Ok(paper));
        assert_eq!(text.replacen('0', "7", 1).parse::<Paper>(), Err(PaperError::Mistyped));
        assert_eq!(text[5..].parse::<Paper>(), Err(PaperError::Malformed));
    }
}
