//! The types that cross the client's boundary.

mod command;
mod event;
mod file_stores;
mod filing;
mod gap;
mod gaps;
mod io;
mod noted_files;
mod status;
mod summary;
mod watchlist;
mod work;

pub use command::*;
pub use event::*;
pub use file_stores::FileStores;
pub use filing::*;
pub use gap::*;
pub use gaps::Gaps;
pub use io::*;
pub use noted_files::NotedFiles;
pub use status::*;
pub(crate) use summary::{Answer, Question};
pub use summary::{Summary, SummaryJob};
pub use watchlist::*;
pub use work::*;
