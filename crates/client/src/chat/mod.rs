//! Messages: following channels, reading, history and the outbox.

mod following;
mod given_up;
mod heard;
mod history;
mod lost;
mod missing_keys;
mod outbox;
mod overlap;
mod reader;
mod restrictions;
mod unread;
mod void_epochs;
mod writer;

pub use following::Following;
pub use history::History;
pub use outbox::{Outbox, refusal};
pub use reader::Reader;
pub use unread::Unread;
