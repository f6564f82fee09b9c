//! The community's past, built before the run with real keys and signatures, as its staff would have made it.
//!
//! `schedule` says what happens when. `builder` signs the control log and deals the keys, one event after another. `encoder`
//! then puts all that and the messages into envelopes, on every core. `offers` has its checkpoints, and `homes` what members keep of it.

mod builder;
mod encoder;
mod homes;
mod offers;
mod original;
mod past;
mod schedule;
#[cfg(test)]
mod tests;

use std::path::{Path, PathBuf};

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::Unverified;

pub use homes::{Home, Homes};
pub use past::Past;

use crate::plan::Plan;

/// Each rotation has only a few milliseconds of work to share. With more threads, waking them takes longer than that.
const BUILDER_THREADS: usize = 8;

/// Where a history is kept.
#[derive(Debug, Clone, Copy)]
pub struct Folder<'a>(pub &'a Path);

impl Folder<'_> {
    /// Written last, so a folder that has it is complete.
    pub fn past(self) -> PathBuf {
        self.0.join("past.bin")
    }

    fn log(self) -> PathBuf {
        self.0.join("log.bin")
    }

    fn keys(self) -> PathBuf {
        self.0.join("keys.bin")
    }

    /// The Nostr events under the control key, one a line.
    pub fn payloads(self) -> PathBuf {
        self.0.join("parcels.jsonl")
    }

    /// All the Nostr events: the payloads, and then the messages.
    pub fn events(self) -> [PathBuf; 2] {
        [self.payloads(), self.0.join("messages.jsonl")]
    }

    /// A relay's data, holding all the events.
    pub fn relay(self) -> PathBuf {
        self.0.join("relay")
    }
}

/// Writes the log and the events of a history that ends at the Unix time `until`.
pub fn build(plan: &Plan, until: u64, folder: Folder<'_>) -> anyhow::Result<Past> {
    std::fs::create_dir_all(folder.0)?;
    let cores = std::thread::available_parallelism()?.get();
    let threads = rayon::ThreadPoolBuilder::new().num_threads(cores.min(BUILDER_THREADS));
    let built = threads.build()?.install(|| builder::write(plan, until))?;
    let log: Vec<Unverified> = built.authority.events().map(|e| Unverified::clone(e)).collect();
    std::fs::write(folder.log(), log.to_bytes())?;
    let keys: homes::KeysFile = (
        built.epochs.iter().map(|epoch| (epoch.id, epoch.secret.clone())).collect(),
        built.pieces.iter().map(|((_, piece), ..)| piece.bytes().into()).collect(),
    );
    std::fs::write(folder.keys(), keys.to_bytes())?;
    encoder::print(plan, &built, until, folder)
}
