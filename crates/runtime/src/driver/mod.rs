//! Connects a client to sockets, a clock and a disk.
//!
//! Each of these is a trait, so that a load test can put delays in the way and keep thousands of members in memory.
//! Bots and apps want [`crate::Community`], which is a driver with the real ones.

mod dial;
mod handle;
mod link;
mod memory;
mod ports;
mod run;
mod websocket;

pub use dial::WebSockets;
pub use handle::{Handle, Stopped};
pub use memory::Memory;
pub use ports::{Clock, Connector, Inbound, Sink, Storage, SystemClock, Transport};
pub use run::Driver;
pub use websocket::WebSocket;
