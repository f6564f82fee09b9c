//! Folkmoot's client for one community, as a state machine with no sockets, disk or clock.
//!
//! A driver calls `handle_*` with input and the time, then drains `poll_output` and sleeps until `poll_timeout`.

mod api;

pub use api::*;
