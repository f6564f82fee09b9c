//! Load, faults and hostile actors for Folkmoot. `crates/lab/README.md` says how the parts fit together.

mod direct;
pub mod front;
pub mod heap;
pub mod history;
pub mod insider;
pub mod liar;
pub mod network;
pub mod outage;
pub mod plan;
pub mod replay;
pub mod run;
pub mod scenario;
pub mod simulate;
mod sleepers;
mod strangers;
pub mod tally;
pub mod time;
mod victims;
pub mod worker;
