//! One community's files, which any number of processes may have open at once.
//!
//! | File | Holds | A commit |
//! | --- | --- | --- |
//! | `state.db` (the ledger) | the control log, keys and unsent work | is synced to the disk |
//! | `messages.db` (the archive) | messages, marks and the search index | is not: relays have the same |
//!
//! Each has a writing thread, so the driver waits for neither, and messages never queue behind the ledger's syncs.

mod archive;
mod archivist;
mod files;
mod ledger;
mod locks;
mod query;
mod scribe;
mod sqlite;
#[cfg(test)]
mod tests;

use std::thread::{self, JoinHandle};

pub(crate) use archive::Archive;
pub(crate) use archivist::{Archivist, Job};
pub(crate) use files::{create_folder, take_turn, write_file};
pub(crate) use ledger::{Card, Ledger};
pub(crate) use locks::{Seat, Stewardship};
pub(crate) use query::{Hides, Reader};
pub(crate) use scribe::Scribe;
pub use sqlite::Sqlite;

use crate::Result;

fn spawn(name: &str, work: impl FnOnce() -> Result<()> + Send + 'static) -> JoinHandle<Result<()>> {
    thread::Builder::new().name(name.into()).spawn(work).expect("the system has no more threads")
}

/// Called once all that was queued before it is stored, or storing it has failed.
pub(crate) type Callback = Box<dyn FnOnce(Result<()>) + Send>;
