//! The authority rules of `docs/reference/protocol.md`, read as literally as they can be. Nothing here is incremental, and
//! nothing is shared with the fold that clients run.

mod events;
mod fold;
mod log;

pub use events::Events;
pub use fold::Fold;
pub use log::{Log, accounts, removes};
