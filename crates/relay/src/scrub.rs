//! Looks for damage in the whole store when a client asks, as an owner does before she retires other relays.

use std::fs::File;
use std::io::{self, Read};
use std::time::Instant;

use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3Default;

use crate::disk::unless_missing;
use crate::error::Error;
use crate::limits::{LEAST_SCRUB_REST, SCRUB_REST_FACTOR, SLICE_BYTES};
use crate::relay::Shared;

#[derive(Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Idle,
    Wanted,
    Running,
    /// The last result stands until then, since anyone may ask.
    Resting(Instant),
}

#[derive(Debug, Default)]
pub struct Scrub(Mutex<State>);

impl Scrub {
    /// Returns whether the result is still to come.
    pub fn ask(&self, now: Instant) -> bool {
        let mut state = self.0.lock();
        match *state {
            State::Resting(until) if now < until => return false,
            State::Running => {}
            _ => *state = State::Wanted,
        }
        true
    }

    /// Returns whether the caller must now call [`run`].
    pub fn begin(&self) -> bool {
        let mut state = self.0.lock();
        let is_wanted = *state == State::Wanted;
        if is_wanted {
            *state = State::Running;
        }
        is_wanted
    }
}

/// Gives up once `go_on` fails.
pub fn run(shared: &Shared, go_on: impl Fn() -> io::Result<()>) {
    let began = Instant::now();
    let outcome = read_files(shared, go_on);
    let has_result = outcome.as_ref().err().is_none_or(Error::is_damage);
    if let Err(error) = outcome {
        tracing::warn!(%error, "a check of the store has failed");
        shared.refusal(error);
    }
    let rest = LEAST_SCRUB_REST.max(began.elapsed() * SCRUB_REST_FACTOR);
    *shared.scrub.0.lock() =
        if has_result { State::Resting(Instant::now() + rest) } else { State::Idle };
}

/// It goes round the engine, whose cache would hide damage and be emptied.
fn read_files(shared: &Shared, go_on: impl Fn() -> io::Result<()>) -> Result<(), Error> {
    // First, since commits move from there to the tables.
    shared.store.check_journal()?;
    let (files, mut slice) = (shared.store.tables()?.files(), vec![0; SLICE_BYTES]);
    for listed @ (path, checksum) in &files {
        let mut found = None;
        if let Some(mut file) = unless_missing(File::open(path))? {
            let mut hasher = Xxh3Default::new();
            // The engine's error, so that a bad sector counts as damage.
            while let length @ 1.. = file.read(&mut slice).map_err(fjall::Error::Io)? {
                hasher.update(&slice[..length]);
                go_on()?;
            }
            found = Some(hasher.digest128());
        }
        // A compaction may have replaced it meanwhile, and has then read it.
        if found != Some(*checksum) && shared.store.tables()?.files().contains(listed) {
            return Err(Error::DamagedStore { path: path.clone(), what: "is damaged".into() });
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn asking_again_begins_no_check_until_the_last_has_ended_and_its_rest_is_over() {
        let (scrub, now) = (Scrub::default(), Instant::now());
        assert!(!scrub.begin());
        assert!(scrub.ask(now) && scrub.begin());
        assert!(scrub.ask(now) && !scrub.begin());
        *scrub.0.lock() = State::Resting(now + LEAST_SCRUB_REST);
        assert!(!scrub.ask(now) && !scrub.begin());
        assert!(scrub.ask(now + LEAST_SCRUB_REST) && scrub.begin());
    }
}
