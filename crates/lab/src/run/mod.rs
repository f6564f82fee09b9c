//! The processes that play a scenario: `prepare`, then `relay` and `worker` side by side, then `merge`.

pub mod cluster;
pub mod host;
pub mod launch;
pub mod merge;
pub mod prepare;
pub mod process;
mod program;
pub(crate) mod script;
pub mod serve;
pub mod setting;
mod shortage;
pub(crate) mod sync;
pub(crate) mod usage;

pub use process::RelayProcess;
pub use setting::{Run, RunArgs};
