//! Drives the Folkmoot client with tokio and SQLite. The API that bots use.
