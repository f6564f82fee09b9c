//! Drives the Folkmoot client with tokio and SQLite.

pub mod driver;
mod limits;
