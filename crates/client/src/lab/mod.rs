//! What only tests and load tests need. It is compiled with the feature `lab`, and does nothing unless it is called.

pub mod audit;
mod homes;
mod shared;

pub use homes::{keyring_writes, progress_writes};
pub use shared::Shared;
