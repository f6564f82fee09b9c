//! Reading and forging NIP-01 frames. A liar sees every delivery, so it reads no more of one than it must.

use folkmoot_client::Frame;
use folkmoot_feeds::{Address, NostrId};
use folkmoot_protocol::wire::Tag;
use serde_json::Value;

/// Where the value of one of an event's fields starts. Our contents and tags are base64, and cannot fake a field.
fn field(json: &str, quoted_name: &str) -> Option<usize> {
    let after = json.find(quoted_name)? + quoted_name.len();
    Some(after + json[after..].find(|c: char| !matches!(c, ':' | '"' | ' '))?)
}

pub fn event_id(json: &str) -> Option<NostrId> {
    let at = field(json, "\"id\"")?;
    NostrId::from_hex(json.get(at..at + 64)?)
}

pub fn created_at(json: &str) -> Option<u64> {
    let digits = &json[field(json, "\"created_at\"")?..];
    digits[..digits.find(|c: char| !c.is_ascii_digit())?].parse().ok()
}

/// The event with one character changed and its id left alone, to poison a reader that remembers ids too early.
/// `way` picks the field.
pub fn damaged(json: &str, way: f64) -> Option<String> {
    const FIELDS: [&str; 3] = ["\"content\"", "\"sig\"", "\"pubkey\""];
    let at = field(json, FIELDS[(way * FIELDS.len() as f64) as usize])?;
    let other = if json[at..].starts_with('0') { '1' } else { '0' };
    Some(format!("{}{other}{}", &json[..at], json.get(at + 1..)?))
}

pub fn event(subscription: u64, json: &str) -> String {
    format!("[\"EVENT\",\"{subscription}\",{json}]")
}

pub fn accepted(id: NostrId) -> String {
    format!("[\"OK\",\"{}\",true,\"\"]", id.to_hex())
}

/// The event in a client's `EVENT` frame.
pub fn published(frame: &str) -> Option<&str> {
    frame.strip_prefix("[\"EVENT\",")?.strip_suffix(']')
}

pub fn closed_subscription(frame: &str) -> Option<u64> {
    frame.strip_prefix("[\"CLOSE\",\"")?.strip_suffix("\"]")?.parse().ok()
}

/// A client's `REQ`.
#[derive(Debug, Clone)]
pub struct Request {
    pub subscription: u64,
    filters: Vec<Value>,
}

impl Request {
    pub fn parse(frame: &str) -> Option<Self> {
        frame.starts_with("[\"REQ\"").then_some(())?;
        let mut parts = serde_json::from_str::<Vec<Value>>(frame).ok()?.into_iter().skip(1);
        let subscription = parts.next()?.as_str()?.parse().ok()?;
        Some(Self { subscription, filters: parts.filter(Value::is_object).collect() })
    }

    /// Sorted.
    pub fn addresses(&self) -> Vec<Address> {
        let lists = self.filters.iter().filter_map(|filter| filter["#z"].as_array());
        let mut all: Vec<_> = lists
            .flatten()
            .filter_map(|tag| Tag::parse(tag.as_str()?))
            .map(Address::from)
            .collect();
        all.sort_unstable();
        all
    }

    /// The same request, with `bound` at most `most` in every filter.
    pub fn capped(mut self, bound: &str, most: u64) -> Self {
        for filter in &mut self.filters {
            filter[bound] = filter[bound].as_u64().map_or(most, |asked| asked.min(most)).into();
        }
        self
    }

    pub fn frame(&self) -> Frame {
        let head = ["REQ".into(), self.subscription.to_string().into()];
        Frame::Text(
            Value::from_iter(head.into_iter().chain(self.filters.iter().cloned()))
                .to_string()
                .into(),
        )
    }
}
