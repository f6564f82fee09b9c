//! Between the client and its driver.

use std::sync::Arc;
use std::time::Duration;

pub use folkmoot_pool::{Connection, Features, Frame, Outages, StoreDate};
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::EventId;

use super::Event;

/// The time, as the driver's two clocks give it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Now {
    /// Since any fixed moment. Never goes back.
    pub elapsed: Duration,
    /// May be wrong or jump. The client corrects it by the relays' clocks, and takes a jump forward for a sleep.
    pub unix_ms: u64,
}

/// What a relay says about itself. The default suits one that says nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct RelayInfo {
    pub features: Features,
    /// The relay's clock at the moment of `handle_connected`, from an HTTP `Date` header.
    pub unix_ms: Option<u64>,
}

impl RelayInfo {
    /// Reads a NIP-11 document, ignoring whatever is missing or malformed.
    pub fn from_nip11(json: &str) -> Self {
        Self { features: Features::from_nip11(json), unix_ms: None }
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
    Send {
        connection: Connection,
        frame: Frame,
    },
    /// To be committed in order. Frames need not wait for it.
    Store(Write),
    Event(Event),
}

#[derive(Debug, Clone)]
pub enum Write {
    /// Adds to the control log. Parents come first; the same event may come twice.
    Control(Arc<ControlEvent>),
    /// Takes out of the control log an event of this member's that will never be published.
    Discard(EventId),
    /// Records hold keys and unsent messages.
    Put {
        key: Vec<u8>,
        value: Vec<u8>,
    },
    Delete {
        key: Vec<u8>,
    },
}
