//! What the command line and the app both need, as functions of a view.

pub mod audit;
pub mod names;
pub mod staff;
