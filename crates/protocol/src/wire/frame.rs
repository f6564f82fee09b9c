//! NIP-01 frames as a client sees them.

use std::fmt::Write;
use std::ops::RangeInclusive;

use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

use super::{EPHEMERAL_KIND, KIND, NostrId, Tag};
use crate::ids::PublicKey;

/// What to ask a relay for. An empty list sets no condition.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Filter {
    pub addresses: Vec<Tag>,
    pub authors: Vec<PublicKey>,
    /// Splits a second that holds more than a page.
    pub buckets: Option<RangeInclusive<u8>>,
    pub since: Option<u64>,
    pub until: Option<u64>,
    pub limit: Option<usize>,
    pub ephemeral_too: bool,
}

impl Filter {
    fn write(&self, out: &mut String) {
        let _ = match self.ephemeral_too {
            true => write!(out, "{{\"kinds\":[{KIND},{EPHEMERAL_KIND}]"),
            false => write!(out, "{{\"kinds\":[{KIND}]"),
        };
        write_list(out, "#z", &self.addresses, |out, tag| tag.write(out));
        write_list(out, "authors", &self.authors, |out, author| _ = write!(out, "\"{author}\""));
        let buckets = self.buckets.clone().into_iter().flatten();
        write_list(out, "#y", buckets, |out, bucket| _ = write!(out, "\"{bucket:02x}\""));
        let limit = self.limit.map(|limit| limit as u64);
        for (name, number) in [("since", self.since), ("until", self.until), ("limit", limit)] {
            if let Some(number) = number {
                let _ = write!(out, ",\"{name}\":{number}");
            }
        }
        out.push('}');
    }
}

fn write_list<T>(
    out: &mut String,
    name: &str,
    items: impl IntoIterator<Item = T>,
    write: impl Fn(&mut String, T),
) {
    let mut items = items.into_iter().peekable();
    if items.peek().is_some() {
        let _ = write!(out, ",\"{name}\":[");
        for item in items {
            write(out, item);
            out.push(',');
        }
        out.pop();
        out.push(']');
    }
}

/// Subscriptions are named by a number.
pub fn req_frame<'a>(subscription: u64, filters: impl IntoIterator<Item = &'a Filter>) -> String {
    let mut out = format!("[\"REQ\",\"{subscription}\"");
    for filter in filters {
        out.push(',');
        filter.write(&mut out);
    }
    out.push(']');
    out
}

/// A frame from a relay.
#[derive(Debug, PartialEq, Eq)]
pub enum FromRelay<'a> {
    /// `json` has not been looked at.
    Event {
        subscription: u64,
        json: &'a str,
    },
    EndOfStored {
        subscription: u64,
    },
    Closed {
        subscription: u64,
        reason: String,
    },
    Ok {
        id: NostrId,
        accepted: bool,
        reason: String,
    },
}

impl<'a> FromRelay<'a> {
    /// `None` for notices, for what is malformed and for what answers nothing that we could have asked.
    pub fn parse(frame: &'a str) -> Option<Self> {
        Self::parse_compact_event(frame).or_else(|| Self::parse_any(frame))
    }

    /// Nearly every frame is an event without white space, and most of the cost of parsing it can be left for later.
    fn parse_compact_event(frame: &'a str) -> Option<Self> {
        let (subscription, rest) = frame.strip_prefix("[\"EVENT\",\"")?.split_once('"')?;
        let json = rest.strip_prefix(',')?.strip_suffix(']')?;
        Some(Self::Event { subscription: subscription.parse().ok()?, json })
    }

    fn parse_any(frame: &'a str) -> Option<Self> {
        fn field<T: DeserializeOwned>(raw: &RawValue) -> Option<T> {
            serde_json::from_str(raw.get()).ok()
        }
        let text = |raw: &'a RawValue| raw.get().strip_prefix('"')?.strip_suffix('"');
        let reason =
            |rest: &[&RawValue]| rest.first().and_then(|raw| field(raw)).unwrap_or_default();

        let parts: Vec<&'a RawValue> = serde_json::from_str(frame).ok()?;
        let [verb, subject, rest @ ..] = &parts[..] else { return None };
        let subscription = || text(subject)?.parse().ok();
        Some(match (text(verb)?, rest) {
            ("EVENT", [event]) => Self::Event { subscription: subscription()?, json: event.get() },
            ("EOSE", _) => Self::EndOfStored { subscription: subscription()? },
            ("CLOSED", _) => Self::Closed { subscription: subscription()?, reason: reason(rest) },
            ("OK", [accepted, rest @ ..]) => Self::Ok {
                id: text(subject)?.parse().ok()?,
                accepted: field(accepted)?,
                reason: reason(rest),
            },
            _ => return None,
        })
    }
}
