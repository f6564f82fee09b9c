//! NIP-01's text frames, as a client sees them.

use folkmoot_feeds::{Address, EPHEMERAL_KIND, Filter, KIND, Key, NostrId};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::listing::Slice;

/// Reasons are shown to people and written to logs, so a relay may not make them long.
const MAX_REASON_BYTES: usize = 200;

/// A frame from a relay.
#[derive(Debug, PartialEq, Eq)]
pub enum Text<'a> {
    Event { subscription: u64, json: &'a str },
    EndOfStored { subscription: u64 },
    Closed { subscription: u64, reason: String },
    Ok { id: NostrId, accepted: bool, reason: String },
}

impl<'a> Text<'a> {
    /// `None` for notices, and for what is malformed.
    pub fn parse(frame: &'a str) -> Option<Self> {
        let text = |raw: &'a RawValue| raw.get().strip_prefix('"')?.strip_suffix('"');
        let reason = |rest: &[&RawValue]| {
            shorten(
                rest.first()
                    .and_then(|raw| serde_json::from_str(raw.get()).ok())
                    .unwrap_or_default(),
            )
        };
        let parts: Vec<&'a RawValue> = serde_json::from_str(frame).ok()?;
        let [verb, subject, rest @ ..] = &parts[..] else { return None };
        let subscription = || text(subject)?.parse().ok();
        Some(match (text(verb)?, rest) {
            ("EVENT", [event]) => Self::Event { subscription: subscription()?, json: event.get() },
            ("EOSE", _) => Self::EndOfStored { subscription: subscription()? },
            ("CLOSED", _) => Self::Closed { subscription: subscription()?, reason: reason(rest) },
            ("OK", [accepted, rest @ ..]) => Self::Ok {
                id: NostrId::from_hex(text(subject)?)?,
                accepted: accepted.get().parse().ok()?,
                reason: reason(rest),
            },
            _ => return None,
        })
    }
}

pub fn shorten(mut reason: String) -> String {
    reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
    reason
}

/// The date by which a relay sorts an event, even one that is not an envelope.
pub fn claimed_date(json: &str) -> Option<u64> {
    #[derive(Deserialize)]
    struct Dated {
        created_at: u64,
    }
    serde_json::from_str(json).ok().map(|Dated { created_at }| created_at)
}

/// Asks for one slice of the stored envelopes.
pub fn stored(subscription: u64, filter: &Filter, slice: &Slice) -> String {
    let mut fields = fields(filter, slice.since, slice.until);
    (fields["kinds"], fields["limit"]) = (json!([KIND]), slice.limit.into());
    if let Some(buckets) = slice.buckets.clone() {
        fields["#y"] = buckets.map(|bucket| format!("{bucket:02x}")).collect();
    }
    request(subscription, &fields)
}

/// Asks for new envelopes only.
pub fn live(subscription: u64, filter: &Filter) -> String {
    let mut fields = fields(filter, filter.since, filter.until);
    (fields["kinds"], fields["limit"]) = (json!([KIND, EPHEMERAL_KIND]), 0.into());
    request(subscription, &fields)
}

/// Asks for an event that cannot exist, so that the answer is only `EOSE`.
pub fn nothing(subscription: u64) -> String {
    request(
        subscription,
        &json!({ "ids": [NostrId([0; 32]).to_hex()], "kinds": [KIND], "limit": 1 }),
    )
}

pub fn close(subscription: u64) -> String {
    json!(["CLOSE", subscription.to_string()]).to_string()
}

fn request(subscription: u64, fields: &Value) -> String {
    json!(["REQ", subscription.to_string(), fields]).to_string()
}

fn fields(filter: &Filter, since: u64, until: Option<u64>) -> Value {
    let mut fields =
        json!({ "#z": filter.addresses.iter().map(Address::to_tag).collect::<Value>() });
    if !filter.authors.is_empty() {
        fields["authors"] = filter.authors.iter().map(Key::to_hex).collect();
    }
    if !filter.write_keys.is_empty() {
        fields["#w"] = filter.write_keys.keys().map(Key::to_tag).collect();
    }
    if since > 0 {
        fields["since"] = since.into();
    }
    if let Some(until) = until {
        fields["until"] = until.into();
    }
    fields
}
