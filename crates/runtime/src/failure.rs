//! A panic, or a read that fails where no error can be returned, stops one community and leaves the program running.
//!
//! A browser cannot unwind. There either of them ends the worker, which its tab starts again: see `host/crashes.rs`.

use std::any::Any;
use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use folkmoot_protocol::ids::CommunityId;
use futures_util::{FutureExt, TryFutureExt};
use tokio::sync::watch;

use crate::host::{Instant, on_behalf_of};
use crate::{Error, Result};

/// The first and the longest wait before a community that has failed is opened again.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(300);

/// Gives an error in place of a panic. The work is boxed, since a browser's stack has no room for copies of large futures.
pub fn contain<F: Future>(work: F) -> impl Future<Output = Result<F::Output>> {
    AssertUnwindSafe(Box::pin(work)).catch_unwind().map(|outcome| outcome.map_err(cause))
}

fn cause(panic: Box<dyn Any + Send>) -> Error {
    let words =
        panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
    let bug = || Error::Bug(words.unwrap_or("it has no description").into());
    panic.downcast_ref().cloned().unwrap_or_else(bug)
}

/// Why one community cannot go on. It stops as soon as this is raised, and the first reason is kept.
#[derive(Debug, Clone)]
pub(crate) struct Failure {
    community: CommunityId,
    first: watch::Sender<Option<Error>>,
}

impl Failure {
    pub fn of(community: CommunityId) -> Self {
        Self { community, first: watch::Sender::default() }
    }

    fn raise(&self, error: Error) {
        self.first.send_modify(|first| _ = first.get_or_insert(error));
    }

    /// For code that cannot return the error. It also leaves whatever the caller was doing.
    pub fn abort(&self, error: Error) -> ! {
        self.raise(error.clone());
        match cfg!(panic = "unwind") {
            true => std::panic::resume_unwind(Box::new(error)),
            false => panic!("{error}"),
        }
    }

    /// Runs work that the community cannot do without.
    pub fn guard<F: Future>(self, work: F) -> impl Future<Output = Result<F::Output>> {
        contain(on_behalf_of(self.community, work)).inspect_err(move |it| self.raise(it.clone()))
    }

    pub fn error(&self) -> Option<Error> {
        self.first.borrow().clone()
    }

    pub async fn until_raised(&self) {
        _ = self.first.subscribe().wait_for(Option::is_some).await;
    }
}

/// When the communities that have failed may be opened again. The wait doubles for as long as one keeps failing.
#[derive(Debug, Default)]
pub struct Reopenings(BTreeMap<CommunityId, (Instant, Duration)>);

impl Reopenings {
    pub fn note_failure(&mut self, id: CommunityId) {
        let wait = match self.0.get(&id) {
            Some(&(at, wait)) if at.elapsed() < wait + LONGEST_WAIT => LONGEST_WAIT.min(wait * 2),
            _ => FIRST_WAIT,
        };
        self.0.insert(id, (Instant::now(), wait));
    }

    pub fn is_due(&self, id: CommunityId) -> bool {
        self.0.get(&id).is_none_or(|&(at, wait)| at.elapsed() >= wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_wait_doubles_up_to_a_limit_and_a_steady_run_resets_it() {
        let (mut reopenings, id) = (Reopenings::default(), CommunityId([1; _]));
        let mut wait_s = async || {
            let began = Instant::now();
            reopenings.note_failure(id);
            while !reopenings.is_due(id) {
                tokio::time::advance(FIRST_WAIT).await;
            }
            began.elapsed().as_secs()
        };
        for expected in [1, 2, 4, 8, 16, 32, 64, 128, 256, 300, 300] {
            assert_eq!(wait_s().await, expected);
        }
        tokio::time::advance(LONGEST_WAIT).await;
        assert_eq!(wait_s().await, 1);
    }
}
