//! The community's past, built before the run with real keys and signatures.

mod past;

pub use past::Past;
