//! Connects a client to sockets, a clock and a disk.
//!
//! Each of these is a trait, so that a load test can put delays in the way and keep thousands of members in memory.

mod dial;
mod memory;
mod ports;
mod websocket;

pub use dial::WebSockets;
pub use memory::Memory;
pub use ports::{Clock, Connector, Frame, Storage, SystemClock, Transport};
pub use websocket::WebSocket;
