//! What staff ask for: checking it, queueing it, and reporting how it ended.

mod actions;
mod floods;
mod overtaken;
mod queue;
mod removals;

pub use actions::{actions, check, editions};
pub use queue::StaffQueue;
