//! Looks at a frame as a relay would, for anything that it should not learn.

use folkmoot_feeds::Envelope;
use folkmoot_feeds::push::{self, Body, Signal};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::ids::{ChannelId, PublicKey};
use folkmoot_protocol::wire::{Received, Tag};
use memchr::memmem;
use serde_json::Value;

use crate::Stage;
use crate::limits::LEAST_TELLTALE_BYTES;

/// What would give one client away, each with its name.
#[derive(Debug)]
pub struct Telltales(Vec<(&'static str, Box<[u8]>)>);

impl Telltales {
    pub fn new(stage: &Stage, account: u32, identity: &SecretKey) -> Self {
        let (identity, community) = (identity.public(), stage.script().address.community);
        let all = [
            ("its identity", identity.0.into()),
            ("its identity", identity.to_string().into_bytes()),
            ("its name", stage.account(account).name.clone().into_bytes()),
            ("the community's id", community.0.into()),
            ("the community's id", community.to_string().into_bytes()),
        ];
        let telling = all.into_iter().filter(|(_, bytes)| bytes.len() >= LEAST_TELLTALE_BYTES);
        Self(telling.map(|(what, bytes): (_, Vec<u8>)| (what, bytes.into())).collect())
    }

    pub fn in_bytes(&self, bytes: &[u8]) -> Option<&'static str> {
        self.0
            .iter()
            .find(|(_, telltale)| memmem::find(bytes, telltale).is_some())
            .map(|found| found.0)
    }

    /// `anonymous` says that not even the member key may show.
    pub fn in_event(
        &self,
        stage: &Stage,
        json: &str,
        event: &Received,
        anonymous: bool,
    ) -> Option<&'static str> {
        let channel = |tag: [u8; 16]| stage.channel_of(ChannelId(tag)).is_some();
        if !has_only_opaque_fields(json) {
            Some("a field or tag that is not opaque")
        } else if anonymous && stage.account_of(event.pubkey).is_some() {
            Some("its member key")
        } else if event.write_key().is_some_and(|key| stage.account_of(key).is_some()) {
            Some("a member key as its write key")
        } else if event.addresses.iter().any(|address| channel(address.0)) {
            Some("a channel's id")
        } else if event.addresses.contains(&Tag(push::ADDRESS.0)) && !is_opaque_signal(stage, json)
        {
            Some("a ring or a gate that is not opaque")
        } else {
            let in_write_key = || self.in_bytes(&event.write_key()?.0);
            self.in_bytes(json.as_bytes())
                .or_else(|| self.in_bytes(&event.content))
                .or_else(in_write_key)
        }
    }
}

/// Whether it is by no member's key, and holds nothing but its date and an expiry that follows from that.
pub fn is_clock_probe(stage: &Stage, json: &str) -> bool {
    let Ok(Value::Object(event)) = serde_json::from_str(json) else { return false };
    let field = |name: &str| event.get(name).unwrap_or(&Value::Null);
    let expiry = field("created_at").as_u64().map(|date| (date + 61).to_string());
    let signer = field("pubkey").as_str().and_then(|key| key.parse().ok());
    event.len() == 7
        && field("content") == ""
        && *field("tags") == serde_json::json!([["expiration", expiry]])
        && signer.is_some_and(|key| stage.account_of(key).is_none())
}

/// Whether it holds a signal and nothing more, with no member's key in it and no channel's id as a name.
fn is_opaque_signal(stage: &Stage, json: &str) -> bool {
    let Ok((_, envelope)) = Envelope::from_json(json) else { return false };
    let content = &envelope.content;
    let Some(signal) = Signal::of(&envelope) else { return false };
    let mut names = vec![signal.community];
    if let Body::Ring(ring) = &signal.body {
        names.extend(ring.peals.iter().map(|peal| peal.bell));
        names.extend((ring.topic != push::DIRECT).then_some(ring.topic));
    }
    signal.to_content() == *content
        && content.array_windows().all(|&key| stage.account_of(PublicKey(key)).is_none())
        && names.iter().all(|name| stage.channel_of(ChannelId(name.0)).is_none())
}

fn has_only_opaque_fields(json: &str) -> bool {
    let Ok(Value::Object(event)) = serde_json::from_str(json) else { return false };
    let opaque = |tag: &Value| match tag.as_array().map(Vec::as_slice) {
        Some([Value::String(name), Value::String(value)]) => {
            matches!((name.as_str(), value.len()), ("z", 22) | ("w", 43) | ("proof", 86) | ("y", 2))
        }
        _ => false,
    };
    let base64 = |text: &str| base64_simd::STANDARD.check(text.as_bytes()).is_ok();
    event.len() == 7
        && event.get("tags").and_then(Value::as_array).is_some_and(|tags| tags.iter().all(opaque))
        && event.get("content").and_then(Value::as_str).is_some_and(base64)
}
