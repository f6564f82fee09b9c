//! Records what clients do, and checks the record against the promises of `docs/security/promises.md`.
//!
//! | Stage | Where it runs | What it makes |
//! | --- | --- | --- |
//! | [`Stage`] | everywhere | an index of the [`Script`]: what the scenario intends |
//! | [`Recorder`] | beside each client | what it was asked, sent, was told and showed |
//! | [`Record::reduce`] | in each process | histograms, and every exception in full |
//! | [`judge`] | once | the [`Report`] |
//!
//! The protocol crate is used to decode and decrypt, never to decide: `rules` is a separate reading of the
//! authority rules, and `attack` a separate way to open keys.

mod archive;
mod attack;
mod belief;
mod histogram;
mod judge;
mod limits;
mod promise;
mod record;
mod recorder;
mod report;
mod rules;
mod script;
#[cfg(test)]
mod tests;

pub use archive::{Archive, Holdings};
pub use judge::{Evidence, Measured, judge};
pub use promise::{Finding, Promise};
pub use record::Record;
pub use recorder::{Page, Reach, Recorder, Start};
pub use report::{FIGURES, Figure, Limit, Report};
pub use script::{Account, Overload, Planned, Script, Stage, text};

/// Microseconds from the start of the timed part by the true clock, negative before it.
pub type Time = i64;

pub const SECOND: Time = 1_000_000;

/// The start of a hash or key. Nobody in the lab grinds 64 bits.
type Short = u64;

fn short(bytes: &[u8]) -> Short {
    bytes.first_chunk().copied().map_or(0, u64::from_be_bytes)
}

fn seconds(time: Time) -> f64 {
    time as f64 / SECOND as f64
}
