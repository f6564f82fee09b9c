//! The relay as its clients see it, over real sockets and a real database.

mod alerts;
mod author_sets;
mod client;
mod cluster;
mod copies;
mod feed_client;
mod feeds;
mod feeds_fuzz;
mod files;
mod fuzz;
mod lanes;
mod limits;
mod line;
mod listing_cost;
mod live;
mod memory;
mod nips;
mod one_address;
mod positions;
mod proxied;
mod push;
mod shares;
mod transfer;
mod unlisted;
mod writes;

use std::net::Ipv4Addr;
use std::num::NonZeroUsize;

use folkmoot_relay::{Config, Limits, Relay};
use tempfile::TempDir;

use crate::client::Client;
use crate::feed_client::Reader;

/// A relay with two shards, so that neighbouring connections are on different ones. 127.0.0.1 may list everything.
struct Fixture {
    relay: Relay,
    data: TempDir,
}

impl Fixture {
    fn new() -> Self {
        Self::with(Limits::UNTHROTTLED)
    }

    fn with(limits: Limits) -> Self {
        Self::open(tempfile::tempdir().unwrap(), limits)
    }

    fn open(data: TempDir, limits: Limits) -> Self {
        let threads = NonZeroUsize::new(2).unwrap();
        let allowed_mirrors = vec![Ipv4Addr::LOCALHOST.into()];
        let config = Config { threads, limits, allowed_mirrors, ..Config::new(data.path()) };
        Self { relay: Relay::start(config).unwrap(), data }
    }

    fn stop(self) -> TempDir {
        self.relay.stop();
        self.data
    }

    fn connect(&self) -> Client {
        Client::connect(&self.relay.url())
    }

    fn url(&self) -> String {
        self.relay.url()
    }

    fn reader(&self) -> Reader {
        Reader::connect(&self.relay.url())
    }

    fn metric(&self, name: &str) -> u64 {
        client::metric(&self.relay.url(), name)
    }
}
