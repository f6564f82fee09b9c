//! What a test sees of the traffic between a relay and a member, whether the relay has feeds or is a stock one.

use folkmoot_feeds::{Address, Envelope, Filter, Reply, Request, ShortId};
use folkmoot_protocol::wire::{FromRelay, NostrId, Tag};

/// What a member sent: one NIP-01 frame, or one record of the feeds extension.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Asked {
    Text(String),
    Record(Request),
}

/// What a relay sends: one NIP-01 frame, or one record of the feeds extension.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "tests match on the record")]
pub enum Said {
    Text(String),
    Record(Reply),
}

/// Something on its way from a relay to a member.
pub struct Passing<'a> {
    pub relay: usize,
    pub member: usize,
    /// What the member sent that this answers: its `EVENT`, its `REQ`, or the request or `OPEN` with this number.
    pub cause: &'a Asked,
    /// It comes on a feed, or on a subscription whose stored events have all been sent.
    pub live: bool,
    pub frame: Said,
}

impl Asked {
    /// Empty for a record.
    pub fn text(&self) -> &str {
        match self {
            Self::Text(text) => text,
            Self::Record(_) => "",
        }
    }

    /// The filter of an `OPEN` or a `LIST`.
    pub fn filter(&self) -> Option<&Filter> {
        match self {
            Self::Record(Request::Open { filter, .. } | Request::List { filter, .. }) => {
                Some(filter)
            }
            _ => None,
        }
    }

    /// The name of a `REQ`, or the number of a record.
    pub fn number(&self) -> Option<u32> {
        match *self {
            Self::Text(ref text) => {
                text.strip_prefix("[\"REQ\",\"")?.split('"').next()?.parse().ok()
            }
            Self::Record(Request::Open { feed, .. } | Request::Close { feed }) => Some(feed),
            Self::Record(
                Request::Fetch { request, .. }
                | Request::List { request, .. }
                | Request::Sync { request, .. }
                | Request::Alert { alert: request, .. },
            ) => Some(request),
            Self::Record(
                Request::Authors { .. } | Request::Define { .. } | Request::Defer { .. },
            ) => None,
        }
    }

    /// Whether it is a `REQ`, an `OPEN` or a `LIST` that names this address.
    pub fn reads(&self, address: Tag) -> bool {
        self.is_req_with(&address.to_string())
            || self.filter().is_some_and(|filter| filter.addresses.contains(&Address(address.0)))
    }

    /// Whether it asks for envelopes by their ids.
    pub fn is_fetch(&self) -> bool {
        // A subscription's last filter names an id too, but its first never does.
        self.is_req_with(r#"",{"ids""#) || matches!(self, Self::Record(Request::Fetch { .. }))
    }

    fn is_req_with(&self, part: &str) -> bool {
        self.text().starts_with("[\"REQ\"") && self.text().contains(part)
    }

    /// An `EVENT` that answers this request. On a stock relay the envelope needs its signature.
    pub fn answer(&self, envelope: Envelope) -> Said {
        let number = self.number().expect("only a request is answered with events");
        match self {
            Self::Text(_) => {
                Said::Text(format!(r#"["EVENT","{number}",{}]"#, envelope.to_json().unwrap()))
            }
            Self::Record(_) => Said::Record(Reply::Event { number, envelope }),
        }
    }

    /// A `CLOSED` or a `REFUSED` for this request.
    pub fn refusal(&self, reason: &str) -> Said {
        let number = self.number().expect("only a request is refused in this way");
        match self {
            Self::Text(_) => Said::Text(format!(r#"["CLOSED","{number}","{reason}"]"#)),
            Self::Record(_) => Said::Record(Reply::Refused { number, reason: reason.into() }),
        }
    }
}

impl Said {
    /// Empty for a record.
    pub fn text(&self) -> &str {
        match self {
            Self::Text(text) => text,
            Self::Record(_) => "",
        }
    }

    /// The subscription, feed or request that it belongs to.
    pub fn number(&self) -> Option<u32> {
        match *self {
            Self::Text(ref text) => text.split('"').nth(3)?.parse().ok(),
            Self::Record(
                Reply::Event { number, .. }
                | Reply::Ids { number, .. }
                | Reply::Refused { number, .. }
                | Reply::News { alert: number, .. }
                | Reply::Opened { feed: number, .. }
                | Reply::Reached { feed: number, .. }
                | Reply::Skipped { feed: number, .. }
                | Reply::End { request: number, .. }
                | Reply::Synced { request: number, .. },
            ) => Some(number),
            Self::Record(Reply::Wanted { .. }) => None,
        }
    }

    /// The event that an `OK` is about.
    pub fn acknowledged(&self) -> Option<NostrId> {
        match FromRelay::parse(self.text())? {
            FromRelay::Ok { id, .. } => Some(id),
            _ => None,
        }
    }

    pub fn is_ok(&self) -> bool {
        self.acknowledged().is_some()
    }

    /// Whether it is a whole envelope, or a list of ids.
    pub fn offers_events(&self) -> bool {
        self.text().starts_with("[\"EVENT\"")
            || matches!(self, Self::Record(Reply::Event { .. } | Reply::Ids { .. }))
    }

    /// Whether it ends an answer: `EOSE`, `END` or `SYNCED`.
    pub fn is_end(&self) -> bool {
        self.text().starts_with("[\"EOSE\"")
            || matches!(self, Self::Record(Reply::End { .. } | Reply::Synced { .. }))
    }
}

impl From<String> for Said {
    fn from(text: String) -> Self {
        Self::Text(text)
    }
}

impl From<&str> for Said {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<Reply> for Said {
    fn from(reply: Reply) -> Self {
        Self::Record(reply)
    }
}

impl Passing<'_> {
    /// The whole envelope in this frame, with its write key put back if the feed left that out.
    pub fn envelope(&self) -> Option<Envelope> {
        if let Said::Record(Reply::Event { envelope, .. }) = &self.frame {
            let mut envelope = envelope.clone();
            if let Some(proof) = &mut envelope.write {
                proof.key = proof.key.or_else(|| self.cause.filter()?.only_write_key());
            }
            return Some(envelope);
        }
        let FromRelay::Event { json, .. } = FromRelay::parse(self.frame.text())? else {
            return None;
        };
        Some(Envelope::from_json(json).ok()?.1)
    }

    /// The events that this frame offers, whole or as ids.
    pub fn ids(&self) -> Vec<ShortId> {
        match &self.frame {
            Said::Record(Reply::Ids { ids, .. }) => ids.clone(),
            _ => self.envelope().iter().map(|envelope| envelope.id().short()).collect(),
        }
    }
}
