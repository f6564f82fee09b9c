//! What only tests and load tests need. It is compiled with the feature `lab`, and does nothing unless it is called.

pub mod audit;
mod shared;

pub use shared::Shared;
