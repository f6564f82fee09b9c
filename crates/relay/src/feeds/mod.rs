//! The parts of the feeds extension (docs/reference/feeds.md) that all threads share. Each shard's own part is `shard::feeds`.
//!
//! Every accepted envelope gets an offset in the [`Log`], which keeps the newest in memory. A feed is an offset in that
//! log and a [`Selector`]. What the log has dropped is on disk, and only a [`Job`] reads it there.

mod alert;
mod compact;
mod job;
mod log;
mod page;
mod pages;
mod past;
mod selector;
mod sets;

pub use self::alert::{Alert, WatchedSets};
pub use self::compact::{Arrival, Compact, Excerpt, Records, Summary, parse_envelope};
pub use self::job::{ByMemory, Job, Loaded, Needs};
pub use self::log::{Clock, Direction, Entry, Log, Millis};
pub use self::page::{Found, Page, SortKey};
pub use self::pages::{Pages, Question};
pub use self::past::{Past, Topic};
pub use self::selector::{Conditions, Criteria, Selector};
pub use self::sets::Sets;
