//! A relay may be a cluster of processes. Its entry in `--relays` then has the URL of each, with `+` between.

use rand::seq::IteratorRandom;

/// The URL of each of a relay's processes.
pub fn urls(relay: &str) -> impl Iterator<Item = &str> {
    relay.split('+')
}

/// The process that starts with the history.
pub fn first(relay: &str) -> &str {
    urls(relay).next().unwrap_or(relay)
}

/// One at random, as a client picks among the addresses of a relay's name.
pub fn any(relay: &str) -> &str {
    urls(relay).choose(&mut rand::rng()).unwrap_or(relay)
}

/// One process of one relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Host {
    pub relay: usize,
    pub process: usize,
}

impl Host {
    pub fn all(relays: &[String]) -> impl Iterator<Item = Self> {
        let counts = relays.iter().map(|relay| urls(relay).count()).enumerate();
        counts.flat_map(|(relay, count)| (0..count).map(move |process| Self { relay, process }))
    }

    /// What its files are called by. For a relay's first process, it is the relay's own number.
    pub fn number(self, relays: &[String]) -> usize {
        self.process * relays.len() + self.relay
    }
}
