//! The feeds extension to Nostr, which docs/reference/feeds.md specifies. Relays and clients both use this crate.
//!
//! A relay numbers envelopes in the order of their arrival. A client opens a *feed* from a position in that order, and
//! can list and fetch what came before. Everything travels as compact binary records.
//!
//! ```
//! use folkmoot_feeds::{Priority, Request, decode, encode};
//!
//! let request = Request::Sync { request: 1, priority: Priority::Control };
//! let mut message = Vec::new();
//! encode(&request, &mut message);
//! assert_eq!(decode::<Request>(&message).collect::<Vec<_>>(), [Ok(request)]);
//! ```

mod alerts;
mod authors;
pub mod checks;
mod copies;
mod envelope;
mod filter;
mod ids;
mod json;
pub mod lane;
pub mod limits;
#[cfg(feature = "model")]
pub mod model;
mod pass;
pub mod push;
mod record;
mod verify;

pub use alerts::{AddressSet, Addresses, Places};
pub use authors::{AuthorSet, KnownSets, Namer, Resolver};
pub use copies::{COPIES, copies_as_frames, decode_copies, encode_copy};
pub use envelope::{EPHEMERAL_KIND, Envelope, KIND, WriteProof};
pub use filter::{Filter, WriteKey};
pub use ids::{
    Address, Incarnation, Key, NostrId, SetName, ShortId, Signature, StoreId, byte_order,
};
pub use json::{NotAnEnvelope, signed};
pub use pass::{Listing, PASSES_EXTENSION, Pass};
pub use record::{
    Cursor, DateCursor, Form, Malformed, Position, Priority, Range, Reply, Request, Start, decode,
    decode_replies, encode, encode_event, encode_ids,
};

/// The name under `supported_extensions` in a relay's NIP-11 document.
pub const EXTENSION: &str = "feeds";

/// Listed beside it by a relay that takes [sets of authors by name](AuthorSet).
pub const AUTHOR_SETS_EXTENSION: &str = "feeds-author-sets";

/// Listed beside it by a relay that takes [`Request::Defer`].
pub const DEFERRED_OKS_EXTENSION: &str = "feeds-deferred-oks";

/// Listed beside it by a relay that takes [`Request::Alert`].
pub const ALERTS_EXTENSION: &str = "feeds-alerts";

/// Listed beside it by a relay that takes [messages of copies](COPIES), and larger requests at [`Priority::Refill`].
pub const BULK_EXTENSION: &str = "feeds-bulk";

/// The most `outages` that the document tells of.
pub const KEPT_OUTAGES: usize = 32;
