//! Load, faults and hostile actors for Folkmoot. `docs/lab.md` says how the parts fit together.

pub mod plan;
pub mod replay;
pub mod scenario;
pub mod time;
