//! What filters selected when they were last looked up, for as long as that cannot have changed.
//!
//! An event that a filter selects has a term from each of its conditions. So an answer stands while
//! any one condition has had no event come or go: "these authors at this tag" outlives a flood at
//! the tag.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::event::{Event, Position};
use crate::filter::Filter;
use crate::term::Term;

/// With `MAX_RESULTS`, 40 MB at the very most.
const SLOTS: usize = 4_096;
const MAX_RESULTS: usize = 256;
/// Terms that share a cell cost each other a lookup, never a right answer.
const CELLS: usize = 1 << 19;

/// How many events had come or gone.
#[derive(Debug, Clone, Copy)]
pub struct Moment(u64);

#[derive(Debug)]
struct Answer {
    question: [u8; 32],
    found: Vec<Position>,
    as_of: Moment,
    /// The work that it took, in index entries.
    cost: usize,
    /// Rivals for the slot wear this down by their own cost, and each use restores it, so questions
    /// that are asked once do not push out a dear one that is asked often.
    score: usize,
}

#[derive(Debug)]
pub struct Answers {
    slots: Box<[Mutex<Option<Answer>>]>,
    changes: AtomicU64,
    /// The last change to any term that hashes to the cell.
    changed_at: Box<[AtomicU64]>,
}

impl Default for Answers {
    fn default() -> Self {
        Self {
            slots: (0..SLOTS).map(|_| Mutex::default()).collect(),
            changes: AtomicU64::new(0),
            changed_at: (0..CELLS).map(|_| AtomicU64::new(0)).collect(),
        }
    }
}

impl Answers {
    /// To be read before the lookup whose result is to be `put`.
    pub fn now(&self) -> Moment {
        Moment(self.changes.load(Ordering::SeqCst))
    }

    pub fn invalidate(&self, event: &Event) {
        let change = self.changes.fetch_add(1, Ordering::SeqCst) + 1;
        for &term in &event.terms {
            self.cell(term).fetch_max(change, Ordering::SeqCst);
        }
    }

    pub fn invalidate_all(&self) {
        let change = self.changes.fetch_add(1, Ordering::SeqCst) + 1;
        self.changed_at.iter().for_each(|cell| _ = cell.fetch_max(change, Ordering::SeqCst));
    }

    pub fn get(&self, filter: &Filter, limit: usize) -> Option<Vec<Position>> {
        let question = filter.fingerprint(limit);
        let mut slot = self.slot(&question).lock();
        let answer = slot.as_mut().filter(|answer| answer.question == question)?;
        let unchanged = |term: &Term| self.cell(*term).load(Ordering::SeqCst) <= answer.as_of.0;
        filter.conditions().any(|terms| terms.iter().all(unchanged)).then(|| {
            answer.score = answer.cost;
            answer.found.clone()
        })
    }

    pub fn put(
        &self,
        filter: &Filter,
        limit: usize,
        found: &[Position],
        as_of: Moment,
        cost: usize,
    ) {
        if found.len() > MAX_RESULTS {
            return;
        }
        let question = filter.fingerprint(limit);
        match &mut *self.slot(&question).lock() {
            Some(rival) if rival.question != question && rival.score > cost => rival.score -= cost,
            slot => {
                *slot = Some(Answer { question, found: found.into(), as_of, cost, score: cost })
            }
        }
    }

    fn slot(&self, question: &[u8; 32]) -> &Mutex<Option<Answer>> {
        &self.slots[usize::from(u16::from_be_bytes([question[0], question[1]])) % SLOTS]
    }

    fn cell(&self, term: Term) -> &AtomicU64 {
        &self.changed_at[term.hashes()[0] % CELLS]
    }
}
