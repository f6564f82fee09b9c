//! What the relay can answer without the store, on the shard that was asked.
//!
//! Most queries fetch events that were just announced, ask about tags at which nothing has
//! happened, or repeat a question that thousands of others have asked. Each has a part here.

mod answers;
mod horizon;
mod recent;
mod seen;

use std::sync::Arc;

pub use self::answers::{Answers, Moment};
pub use self::horizon::Horizon;
pub use self::recent::Recent;
pub use self::seen::Seen;
use crate::event::{Event, Position, Verified};
use crate::filter::Filter;

#[derive(Debug)]
pub struct Memory {
    pub answers: Answers,
    pub horizon: Horizon,
    pub recent: Recent,
    pub seen: Seen,
}

impl Memory {
    pub fn new(seen: Seen) -> Self {
        let (answers, horizon, recent) = Default::default();
        Self { answers, horizon, recent, seen }
    }

    /// To be called before `event` goes to the writer, since even a commit that fails may store it.
    pub fn expect(&self, event: &Event) {
        for &term in &event.terms {
            self.horizon.raise(term, event.position.created_at());
        }
        self.seen.enter(event);
    }

    /// To be called as `event` becomes visible to queries, and before anyone is told of it.
    pub fn learn(&self, event: &Arc<Verified>) {
        self.answers.invalidate(event);
        // The log keeps envelopes, for the feeds by which nearly all their readers come.
        if event.envelope.is_none() {
            self.recent.insert(event.clone());
        }
    }

    /// To be called once `event` is no longer visible to queries, and before anyone is told so.
    pub fn forget(&self, event: &Event) {
        self.answers.invalidate(event);
        self.recent.remove(&event.position);
    }

    /// Forgets all that a change to unknown events could have made wrong.
    pub fn clear(&self) {
        self.answers.invalidate_all();
        self.recent.clear();
    }

    /// The newest `limit` matches in order, if they are known.
    pub fn answer(&self, filter: &Filter, limit: usize) -> Option<Vec<Position>> {
        if filter.lookup()?.iter().all(|&term| !self.horizon.reaches(term, filter.since)) {
            return Some(vec![]);
        }
        self.recent.answer(filter, limit).or_else(|| self.answers.get(filter, limit))
    }
}
