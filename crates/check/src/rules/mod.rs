//! The authority rules of `docs/reference/protocol.md`, read as literally as they can be. Nothing here is incremental, and
//! nothing is shared with the fold that clients run.

mod fold;
mod log;

pub use fold::Fold;
pub use log::{Events, Log, accounts, removes};
