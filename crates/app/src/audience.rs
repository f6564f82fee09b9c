//! Whether anyone can see what the app pushes.

use std::collections::BTreeMap;

/// The connections, by a number of each, and whether it has said that it is out of sight.
#[derive(Debug, Default)]
pub struct Audience(BTreeMap<u64, bool>);

impl Audience {
    pub fn set(&mut self, connection: u64, is_hidden: bool) {
        self.0.insert(connection, is_hidden);
    }

    pub fn remove(&mut self, connection: u64) {
        self.0.remove(&connection);
    }

    /// With no connection it is not, so that the next one finds all up to date.
    pub fn is_hidden(&self) -> bool {
        !self.0.is_empty() && self.0.values().all(|&is_hidden| is_hidden)
    }
}

#[test]
fn one_connection_in_sight_is_an_audience() {
    let mut audience = Audience::default();
    audience.set(1, true);
    assert!(audience.is_hidden());
    audience.set(2, false);
    assert!(!audience.is_hidden());
    audience.remove(2);
    assert!(audience.is_hidden());
    audience.remove(1);
    assert!(!audience.is_hidden());
}
