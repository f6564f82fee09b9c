//! Blossom's tokens (BUD-11): a Nostr event that lets its bearer do one thing to one file on one server.

use serde_json::json;

use super::FileHash;
use crate::crypto::SecretKey;
use crate::wire::signed_event;

const KIND: u16 = 24_242;
/// A token is dated this long ago and expires this far ahead, so that clocks need not agree.
const SLACK_S: u64 = 3_600;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verb {
    Upload,
    Delete,
}

/// The value of an `Authorization` header. With `write_key`, it shows a relay that the bearer is of a community that it carries.
///
/// It names no server: behind a proxy one may not know its own name, and another gains nothing by a replay.
pub fn authorization(
    key: &SecretKey,
    verb: Verb,
    hash: FileHash,
    write_key: Option<&SecretKey>,
    now_s: u64,
) -> String {
    let (verb, content) = match verb {
        Verb::Upload => ("upload", "Upload a file"),
        Verb::Delete => ("delete", "Delete a file"),
    };
    // To the minute, so that a token does not show how its author's clock is set.
    let now_s = now_s.saturating_sub(now_s % 60);
    let (author, date) = (key.public(), now_s.saturating_sub(SLACK_S));
    let expiry = now_s.saturating_add(SLACK_S).to_string();
    let mut tags = vec![json!(["t", verb]), json!(["x", hash]), json!(["expiration", expiry])];
    if let Some(write_key) = write_key {
        let text = |bytes: &[u8]| base64_simd::URL_SAFE_NO_PAD.encode_to_string(bytes);
        tags.push(json!(["w", text(&write_key.public().0)]));
        tags.push(json!(["proof", text(write_key.write_proof(author).signature.as_bytes())]));
    }
    let (_, event) = signed_event(key, (KIND, date), &tags, content);
    format!("Nostr {}", base64_simd::URL_SAFE_NO_PAD.encode_to_string(event))
}
