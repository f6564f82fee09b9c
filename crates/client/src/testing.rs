//! What the unit tests share.

use std::time::Duration;

use folkmoot_protocol::crypto::{Secret, SecretKey};

use crate::io::Io;
use crate::{Client, Now, Setup};

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn at(elapsed: Duration) -> Now {
    Now { elapsed, unix_ms: 1_800_000_000_000 + elapsed.as_millis() as u64 }
}

pub fn io() -> Io {
    Io::new(at(Duration::ZERO), [0; 32])
}

/// Moves the time on to `now`, as if the client had asked to be woken then.
pub fn wait_until(io: &mut Io, now: Duration) {
    io.advance(at(now), now);
}

/// The same as if it had been suspended meanwhile.
pub fn sleep_until(io: &mut Io, now: Duration) {
    io.advance(at(now), io.now);
}

pub fn key(seed: u8) -> SecretKey {
    SecretKey::from_seed(&Secret([seed; 32]))
}

/// The owner of a new community on eight relays, of which none has answered.
pub fn founder() -> Client {
    let (identity, name) = (key(0), "Olive".into());
    let setup = Setup { identity, name, seed: [0; 32], steward: false };
    let relays = (0..8).map(|number| format!("ws://relay{number}")).collect();
    let mut client = Client::found(at(Duration::ZERO), setup, "Commons", relays).unwrap();
    while client.poll_output().is_some() {}
    client
}
