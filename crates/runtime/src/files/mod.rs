//! Files on their way between this device and the community's Blossom servers. None of their bytes reach the client.
//!
//! | Stage | What it does |
//! | --- | --- |
//! | `prepare` | takes the `metadata` out of a file, makes its thumbnail, and encrypts both into [`Spool`]s |
//! | `lists` | says where the community's files go |
//! | `servers` | makes each of Blossom's requests |
//! | `put`, `get` | run a `race` among those servers, passing over any that fail or lag |
//! | `platform` | disk space, HTTP and scaling pictures, natively or in a browser |

mod get;
mod limits;
mod lists;
#[allow(
    clippy::arithmetic_side_effects,
    reason = "its numbers are places in a file of the member's own"
)]
mod metadata;
mod picture;
#[cfg_attr(target_family = "wasm", path = "platform/browser.rs")]
#[cfg_attr(not(target_family = "wasm"), path = "platform/native.rs")]
mod platform;
mod prepare;
mod put;
mod race;
mod servers;

use std::fmt;

use folkmoot_protocol::limits::MAX_FILE_BYTES;

pub(crate) use self::get::{Keep, Proof};
pub(crate) use self::limits::*;
pub(crate) use self::lists::Server;
pub(crate) use self::picture::{Format, sniff};
#[cfg(target_family = "wasm")]
pub(crate) use self::platform::clear_scratch;
pub use self::platform::{Spool, SpoolWriter};
pub(crate) use self::prepare::{Prepared, prepare};
pub(crate) use self::servers::{Blossom, Deletion, Owned, Signer, Silence};

/// A file to upload.
#[derive(Debug, Clone)]
pub struct NewFile {
    /// It is made safe, and cut to fit.
    pub name: String,
    /// A picture's type is taken from its bytes instead.
    pub media_type: String,
    pub contents: Spool,
    /// Sends the exact bytes, with whatever a camera wrote into them.
    pub keep_metadata: bool,
}

/// How far a transfer has got, in bytes of ciphertext. An upload counts every copy. It goes back when a server is passed over.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Transferred {
    pub done: u64,
    pub total: u64,
}

/// Is told of a transfer's progress, up to ten times a second.
pub trait Watcher: Fn(Transferred) + Send + Sync {}

impl<F: Fn(Transferred) + Send + Sync> Watcher for F {}

/// What a copying of files did. Thumbnails count as files.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize)]
pub struct Copied {
    pub checked: usize,
    pub copied: usize,
    /// No server in use has them, and no earlier one gave them.
    pub lost: usize,
    /// Others may not have been copied, and the change was made anyway.
    pub gave_up: bool,
}

/// What each server that failed did.
#[derive(Debug, Clone, Default)]
pub struct Faults(pub Vec<(String, Fault)>);

impl fmt::Display for Faults {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let each = self.0.iter().filter_map(|one @ (server, fault)| {
            let mut alike = self.0.iter().filter(|(_, other)| other == fault);
            (alike.next() == Some(one)).then(|| match alike.count() {
                0 => format!("{server} {fault}"),
                more => format!("{server}, like {more} more, {fault}"),
            })
        });
        f.write_str(&Vec::from_iter(each).join("; "))
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Fault {
    #[error("is out of reach ({0})")]
    Unreachable(String),
    #[error("is too slow")]
    Slow,
    #[error("refused it ({0})")]
    Refused(String),
    /// With a status that passes, as a proxy's does while the server behind it restarts.
    #[error("refused it ({0})")]
    Busy(String),
    #[error("does not have it")]
    Missing,
    #[error("gave something else")]
    Altered,
    #[error("is not a file server")]
    NotAServer,
    #[error("took it, but when asked for it {0}")]
    Unreadable(String),
    #[error("took it, but did not delete it, so files would outlast their posts")]
    Undeletable,
}

impl Fault {
    /// Whether the server has answered that it has no good copy, so that asking again would not help.
    pub(crate) fn is_final(&self) -> bool {
        matches!(self, Self::Missing | Self::Altered | Self::NotAServer)
    }
}

#[derive(Debug, Clone, thiserror::Error)]
#[non_exhaustive]
pub enum FileError {
    #[error("a file may have at most {} MB", MAX_FILE_BYTES >> 20)]
    TooLarge,
    #[error(
        "this picture or video may say where it was taken, and its metadata cannot be removed: \
         convert it to JPEG or MP4, or choose to keep the metadata (--keep-metadata)"
    )]
    Tangled,
    #[error("none of the community's relays takes files; its owner can list servers that do")]
    NoServers,
    #[error("the file needs {needed} of the servers, and {stored} took it: {faults}")]
    NotStored { stored: usize, needed: usize, faults: Faults },
    #[error("a test file failed: {0}")]
    Unfit(Faults),
    #[error("no server gave the file: {0}")]
    Unavailable(Faults),
    #[error("that is not a picture that can be shown")]
    NotAPicture,
    #[error("the old servers must keep running, since not every file is copied yet: {0}")]
    NotCopied(String),
    #[error("some files are on no listed server, and an earlier one may still have them: {0}")]
    Stranded(Faults),
}
