//! Load, faults and hostile actors for Folkmoot. `docs/lab.md` says how the parts fit together.

pub mod history;
pub mod plan;
pub mod replay;
pub mod run;
pub mod scenario;
pub mod time;
