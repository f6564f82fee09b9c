//! Between the client and its driver.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::control::ControlEvent;

use super::Event;

/// The time, as the driver's two clocks give it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Now {
    /// Since any fixed moment. Never goes back.
    pub elapsed: Duration,
    /// May be wrong or jump. The client corrects it by the relays' clocks, and takes a jump forward for a sleep.
    pub unix_ms: u64,
}

/// One attempt to connect to a relay. Never reused, so late news of an old connection does no harm.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Connection(pub u64);

/// What a relay says about itself (NIP-11). The default suits one that says nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RelayInfo {
    pub max_limit: Option<usize>,
    pub max_subscriptions: Option<usize>,
    /// The most short ids in one answer, if the relay has the `have` extension.
    pub max_have_limit: Option<usize>,
    /// The relay's clock at the moment of `handle_connected`, from an HTTP `Date` header.
    pub unix_ms: Option<u64>,
}

impl RelayInfo {
    /// Reads a NIP-11 document, ignoring whatever is missing or malformed.
    pub fn from_nip11(json: &str) -> Self {
        let document: serde_json::Value = serde_json::from_str(json).unwrap_or_default();
        let limit = |name: &str| {
            document["limitation"][name].as_u64().and_then(|n| usize::try_from(n).ok())
        };
        let have = document["supported_extensions"]
            .as_array()
            .is_some_and(|all| all.iter().any(|name| name == "have"));
        Self {
            max_limit: limit("max_limit"),
            max_subscriptions: limit("max_subscriptions"),
            max_have_limit: limit("max_have_limit").filter(|_| have),
            unix_ms: None,
        }
    }
}

/// Something for the driver to do.
#[derive(Debug, Clone)]
pub enum Output {
    /// Answer with `handle_connected` or `handle_disconnected`. The client does the backing off and timing out.
    Connect {
        connection: Connection,
        url: String,
    },
    /// Needs no answer.
    Disconnect(Connection),
    /// A text frame.
    Send {
        connection: Connection,
        frame: Arc<str>,
    },
    /// To be committed in order. Frames need not wait for it.
    Store(Write),
    Event(Event),
}

#[derive(Debug, Clone)]
pub enum Write {
    /// Adds to the control log. Parents come first; the same event may come twice.
    Control(Arc<ControlEvent>),
    /// Records hold keys and unsent messages.
    Put {
        key: Vec<u8>,
        value: Vec<u8>,
    },
    Delete {
        key: Vec<u8>,
    },
}
