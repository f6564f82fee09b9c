//! What staff ask for: checking it, queueing it, and reporting how it ended.

mod elsewhere;
mod overruled;
mod overtaken;
mod queue;
mod removals;

pub use overtaken::Known;
pub use queue::StaffQueue;
