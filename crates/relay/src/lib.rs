//! A Nostr relay built for fan-out. It knows nothing of communities; docs/reference/relay.md describes it.
//!
//! An event's path, one stage a module: the `listener` hands its connection to a `shard`, which
//! reads it; `intake` verifies it and posts it to every shard's `mailbox` for delivery; the
//! `writer` commits it to the `store` and only then has it acknowledged. A `reader` answers each
//! `query` from the store, a slice at a time, unless the shard finds the answer in `memory`.
//! Envelopes also go into the log of `feeds`, from which shards serve the extension of that name.
//! A connection that asks for a file is handed to `files`, a Blossom server with a thread of its own.
//! Rings and gates go to `push`, which notifies devices whose app is closed.
//!
//! ```
//! use folkmoot_relay::{Config, Relay};
//!
//! let data = tempfile::tempdir()?;
//! let relay = Relay::start(Config::new(data.path()))?;
//! assert!(relay.url().starts_with("ws://127.0.0.1:"));
//! relay.stop();
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod allowance;
mod backup;
mod cluster;
mod config;
mod disk;
mod error;
mod event;
mod feeds;
mod files;
mod filter;
mod folder;
mod http;
mod intake;
mod limits;
mod line;
mod listener;
mod mailbox;
mod memory;
mod metrics;
mod mirror;
mod monitor;
mod notes;
mod push;
mod query;
mod quota;
mod rate;
mod reader;
mod relay;
mod reply;
mod request;
mod scrub;
mod shard;
mod socket;
mod store;
mod tcp;
mod term;
#[cfg(test)]
mod tests;
mod transfer;
mod writer;

pub use backup::backup;
pub use cluster::Kafka;
pub use config::Config;
pub use error::Error;
pub use files::FileLimits;
pub use limits::Limits;
pub use mirror::{MirrorError, mirror};
pub use push::{Order, Push, PushConfig, Subscription, Watches, Worth, is_host_name};
pub use quota::Carried;
pub use relay::Relay;
pub use transfer::{Imported, export, import, keep_name, vouch_for};
