//! What staff ask for: checking it, signing it when the [queue](crate::queue) lets it go, and reporting how it ended.

mod jobs;
mod overruled;

pub use jobs::{Jobs, Turn};
