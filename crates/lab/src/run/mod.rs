//! The processes that play a scenario.

pub mod process;
pub mod setting;

pub use process::RelayProcess;
pub use setting::{Run, RunArgs};
