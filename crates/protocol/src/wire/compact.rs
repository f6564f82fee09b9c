//! A short cut for reading envelopes that are written exactly as we write them, which nearly all are. The text of such
//! an event is already that of its id's preimage, so it needs neither a JSON parser nor writing out again.

use base64_simd::STANDARD;
use sha2::{Digest, Sha256};

use super::envelope::signature;
use super::{NostrId, Received, Tag};

struct Cursor<'a>(&'a str);

impl<'a> Cursor<'a> {
    fn skip(&mut self, expected: &str) -> Option<()> {
        self.0.strip_prefix(expected).map(|rest| self.0 = rest)
    }

    /// Skips `before`, and takes `length` bytes.
    fn take(&mut self, before: &str, length: usize) -> Option<&'a str> {
        let taken;
        (taken, self.0) = self.0.strip_prefix(before)?.split_at_checked(length)?;
        Some(taken)
    }

    fn hex(&mut self, before: &str, digits: usize) -> Option<&'a str> {
        let lowercase = |all, byte| all & matches!(byte, b'0'..=b'9' | b'a'..=b'f');
        self.take(before, digits).filter(|text| text.bytes().fold(true, lowercase))
    }

    fn number(&mut self, before: &str) -> Option<&'a str> {
        let digits = self.0.get(before.len()..)?.bytes().take_while(u8::is_ascii_digit).count();
        self.take(before, digits).filter(|text| !text.starts_with('0'))
    }
}

/// Nothing if the event is written in any other way, or is damaged. Whatever it gives, the full parser would too.
pub(super) fn parse(json: &str) -> Option<Received> {
    const END: &str = "\"}";
    const SIG: &str = "\",\"sig\":\"";
    const SIG_DIGITS: usize = 128;

    let mut text = Cursor(json.strip_suffix(END)?);
    let id: NostrId = text.take("{\"id\":\"", 64)?.parse().ok()?;
    let pubkey = text.hex("\",\"pubkey\":\"", 64)?;
    let created_at = text.number("\",\"created_at\":")?;
    let kind = text.number(",\"kind\":").filter(|kind| kind.parse::<u16>().is_ok())?;
    text.skip(",\"tags\":")?;
    let (from_tags, mut addresses) = (text.0, Vec::with_capacity(1));
    text.skip("[")?;
    while let Some(address) = text.take("[\"z\",\"", Tag::TEXT_BYTES) {
        addresses.push(Tag::parse(address)?);
        text.skip("\"],")?;
    }
    text.hex("[\"y\",\"", 2)?;
    text.skip("\"]]")?;
    let tags = &from_tags[..from_tags.len() - text.0.len()];
    text.skip(",\"content\":\"")?;
    let content = text.take("", text.0.len().checked_sub(SIG.len() + SIG_DIGITS)?)?;
    let sig = text.hex(SIG, SIG_DIGITS)?;

    let preimage =
        ["[0,\"", pubkey, "\",", created_at, ",", kind, ",", tags, ",\"", content, "\"]"];
    let hash = preimage.into_iter().fold(Sha256::new(), Sha256::chain_update).finalize();
    (hash[..] == id.0).then_some(())?;
    Some(Received {
        id,
        pubkey: pubkey.parse().ok()?,
        created_at: created_at.parse().ok()?,
        addresses,
        content: STANDARD.decode_to_vec(content).ok()?,
        json: json.into(),
        sig: signature(sig),
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::crypto::{Secret, SecretKey};
    use crate::wire::{Envelope, KIND};

    proptest! {
        #[test]
        fn it_takes_our_envelopes_and_agrees_with_the_full_parser_on_altered_ones(
            addresses: Vec<[u8; 16]>,
            content: Vec<u8>,
            date in 1_u64..,
            place: prop::sample::Index,
            removed in 0..3_usize,
            added in "[0A\"\\\\ ,\\]é]{0,2}",
        ) {
            let addresses: Vec<_> = addresses.into_iter().map(Tag).take(3).collect();
            let signer = SecretKey::from_seed(&Secret([1; 32]));
            let mut json = Envelope::new(&signer, KIND, date, &addresses, &content).json().to_owned();
            prop_assert!(parse(&json).is_some());
            prop_assert_eq!(parse(&json), Received::parse_any(&json).ok());

            let start = place.index(json.len() - removed);
            json.replace_range(start..start + removed, &added);
            if let Some(event) = parse(&json) {
                prop_assert_eq!(Ok(event), Received::parse_any(&json));
            }
        }
    }
}
