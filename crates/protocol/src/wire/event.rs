//! The few Nostr events that are not envelopes.

use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use super::NostrId;
use crate::crypto::SecretKey;

/// Gives the event's id and its JSON.
pub(crate) fn signed_event(
    key: &SecretKey,
    (kind, date): (u16, u64),
    tags: &[Value],
    content: &str,
) -> (NostrId, String) {
    let (author, tags, content) = (key.public(), json!(tags), json!(content));
    let hashed = json!([0, author, date, kind, tags, content]).to_string();
    let id = NostrId(Sha256::digest(hashed).into());
    let signature = hex::encode(key.sign(&id.0));
    let event = format!(
        r#"{{"id":"{id}","pubkey":"{author}","created_at":{date},"kind":{kind},"tags":{tags},"content":{content},"sig":"{signature}"}}"#
    );
    (id, event)
}

/// An empty event that expires (NIP-40) at the Unix second `expiry`. Whether a relay takes it says something of its clock.
pub fn clock_probe(key: &SecretKey, kind: u16, date: u64, expiry: u64) -> (NostrId, String) {
    signed_event(key, (kind, date), &[json!(["expiration", expiry.to_string()])], "")
}
