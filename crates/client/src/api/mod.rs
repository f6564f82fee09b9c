//! The types that cross the client's boundary.

mod command;
mod event;
mod io;
mod status;

pub use command::*;
pub use event::*;
pub use io::*;
pub use status::*;
