//! What crosses a relay: Nostr events with opaque tags and padded ciphertext, and the frames that carry them.

mod envelope;
mod event;
mod frame;
mod payload;
mod tag;

pub use envelope::{
    EPHEMERAL_KIND, Envelope, EnvelopeError, KIND, NostrId, Received, ShortId, pad, unpad,
};
pub use event::clock_probe;
pub(crate) use event::signed_event;
pub use frame::{Filter, FromRelay, req_frame};
pub use payload::{ControlKey, OFFSET_BUCKET_BYTES, Payload, Place};
pub use tag::Tag;
