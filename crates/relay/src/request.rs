//! What clients send.

use std::sync::Arc;

use serde_json::value::RawValue;

use crate::error::Refusal;
use crate::event::Text;
use crate::limits::MAX_SUBSCRIPTION_ID_CHARS;

/// A subscription's id, as the JSON string that goes into each of its frames.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Name(Arc<str>);

impl Name {
    fn parse(json: &RawValue) -> Result<Self, Refusal> {
        let name: Text<'_> = serde_json::from_str(json.get())?;
        if !(1..=MAX_SUBSCRIPTION_ID_CHARS).contains(&name.0.chars().count()) {
            return Err(Refusal::malformed("a subscription id has 1 to 64 characters"));
        }
        Ok(Self(serde_json::to_string(&name)?.into()))
    }

    pub fn json(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

/// A message taken apart only as far as is needed to address a refusal of the rest.
#[derive(Debug)]
pub enum Request<'a> {
    Publish { event: &'a str },
    Subscribe { name: Name, filters: Vec<&'a str> },
    Unsubscribe { name: Name },
    OpenSync { name: Name, filter: &'a str, message: &'a str },
    ContinueSync { name: Name, message: &'a str },
    CloseSync { name: Name },
}

impl<'a> Request<'a> {
    pub fn parse(text: &'a str) -> Result<Self, Refusal> {
        // Reading the event will find whatever else is wrong with such a text.
        if let Some(event) =
            text.strip_prefix(r#"["EVENT","#).and_then(|rest| rest.strip_suffix(']'))
            && event.starts_with('{')
            && event.ends_with('}')
        {
            return Ok(Self::Publish { event });
        }
        let parts: Vec<&RawValue> = serde_json::from_str(text)?;
        let (verb, rest) = parts.split_first().ok_or_else(|| Refusal::malformed("no verb"))?;
        let verb: Text<'_> = serde_json::from_str(verb.get())?;
        Ok(match (&*verb.0, rest) {
            ("EVENT", [event]) => Self::Publish { event: event.get() },
            ("REQ", [name, filters @ ..]) => Self::Subscribe {
                name: Name::parse(name)?,
                filters: filters.iter().map(|filter| filter.get()).collect(),
            },
            ("CLOSE", [name]) => Self::Unsubscribe { name: Name::parse(name)? },
            ("NEG-OPEN", [name, filter, message]) => Self::OpenSync {
                name: Name::parse(name)?,
                filter: filter.get(),
                message: message.get(),
            },
            ("NEG-MSG", [name, message]) => {
                Self::ContinueSync { name: Name::parse(name)?, message: message.get() }
            }
            ("NEG-CLOSE", [name]) => Self::CloseSync { name: Name::parse(name)? },
            (verb, _) => {
                let arguments = rest.len();
                return Err(Refusal::malformed(format_args!(
                    "no message is called {verb:?} and has {arguments} arguments"
                )));
            }
        })
    }
}

/// Decodes the JSON string of hex that carries a NIP-77 message.
pub fn sync_message(json: &str) -> Result<Vec<u8>, Refusal> {
    let hex: Text<'_> = serde_json::from_str(json)?;
    hex_simd::decode_to_vec(&*hex.0).map_err(|_| Refusal::malformed("the message is not hex"))
}
