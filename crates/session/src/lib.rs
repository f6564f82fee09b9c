//! What a screen or a bot sees of a community. The app, the command line and bots all use it.
//!
//! It has no sockets, files, threads or clock, so that a browser can run it. The time and randomness are parameters,
//! and [`history`] reaches the store and the relays through a trait.
//!
//! | Module | What it has |
//! | --- | --- |
//! | [`timeline`] | Posts, places among them, and the updates of an open community |
//! | [`history`] | Reads a page that has no holes, or says why it may have some |
//! | [`status`] | What the client is waiting for, in a member's words |
//! | [`queue`] | The same of the work that waits on this device |
//! | [`channel_keys`] | Which private channels need a new key, and who can make one |
//! | [`names`] | Finds the member, channel or role that someone typed |
//! | [`label`] | Checks the name of a community, channel, category or role |
//! | [`staff`], [`audit`] | Staff work that takes several commands, the audit log, and undoing it |
//! | [`filters`] | Changes the filters, and applies them to stored posts |
//! | [`reports`] | Chooses among reports and appeals, and describes them |
//! | [`notices`] | What a device whose app is closed shows for a push |
//! | [`api`] | The calls, answers and pushes of the app's API |
//! | [`present`] | Turns a view of the community into those answers and pushes |
//! | [`plan`] | Turns the API's calls into messages and staff commands |

#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects))]

pub mod api;
pub mod audit;
pub mod channel_keys;
mod error;
pub mod files;
pub mod filters;
pub mod history;
pub mod label;
mod limits;
pub mod link;
pub mod name_tags;
pub mod names;
pub mod notices;
pub mod order;
pub mod plan;
pub mod present;
pub mod queue;
pub mod reports;
pub mod staff;
pub mod status;
pub mod timeline;
pub mod words;

pub use error::Error;

pub type Result<T, E = Error> = std::result::Result<T, E>;
