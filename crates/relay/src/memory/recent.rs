//! The events that arrived last, by short id, for those who heard of them and now fetch them.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;

use crate::event::{Position, Verified, short};
use crate::filter::Filter;
use crate::term::Term;

/// Fifteen seconds at 3,000 events a second. Readers who have fallen behind must not send us to the disk.
const CAPACITY_BYTES: usize = 64 << 20;

#[derive(Debug, Default)]
pub struct Recent(RwLock<Events>);

#[derive(Debug, Default)]
struct Events {
    by_short_id: HashMap<Term, Arc<Verified>>,
    /// Each with its size, oldest first.
    arrivals: VecDeque<(Term, usize)>,
    bytes: usize,
}

fn key(position: &Position) -> Term {
    Term::short_id(short(&position.id))
}

impl Recent {
    pub fn insert(&self, event: Arc<Verified>) {
        let (key, size) = (key(&event.position), event.memory());
        let mut events = self.0.write();
        events.by_short_id.insert(key, event);
        events.arrivals.push_back((key, size));
        events.bytes += size;
        while events.bytes > CAPACITY_BYTES
            && let Some((key, size)) = events.arrivals.pop_front()
        {
            events.by_short_id.remove(&key);
            events.bytes -= size;
        }
    }

    pub fn remove(&self, position: &Position) {
        self.0.write().by_short_id.remove(&key(position));
    }

    pub fn clear(&self) {
        *self.0.write() = Events::default();
    }

    pub fn get(&self, position: &Position) -> Option<Arc<Verified>> {
        let events = self.0.read();
        events.by_short_id.get(&key(position)).filter(|event| event.position == *position).cloned()
    }

    /// Answers a filter that is looked up by ids, if each of them is here and matches.
    pub fn answer(&self, filter: &Filter, limit: usize) -> Option<Vec<Position>> {
        let events = self.0.read();
        let find = |term| events.by_short_id.get(term).filter(|event| filter.matches(event));
        let found = filter.lookup()?.iter().map(|term| Some(find(term)?.position));
        let mut found: Vec<_> = found.collect::<Option<_>>()?;
        found.sort_unstable();
        found.truncate(limit);
        Some(found)
    }
}
