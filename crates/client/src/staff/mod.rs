//! What staff ask for: checking it, signing it, and seeing it saved.

mod actions;
pub mod confirmation;
mod floods;
mod overtaken;
mod queue;
mod removals;
mod signer;

pub use actions::{actions, check, editions, seal_text};
pub use queue::StaffQueue;
pub use signer::Signer;
