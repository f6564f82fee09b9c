//! For any tag, a date after which it certainly has no events: a Bloom filter that holds dates.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use crate::term::Term;

/// 16 MB. With 200,000 distinct tags, one absent tag in a hundred is looked up in vain.
const CELLS: usize = 1 << 22;

#[derive(Debug)]
pub struct Horizon {
    /// Each is later than every event of every tag that hashes to it.
    cells: Box<[AtomicU32]>,
    /// Whether the events that were stored before this run have all been entered.
    complete: AtomicBool,
}

impl Default for Horizon {
    fn default() -> Self {
        Self { cells: (0..CELLS).map(|_| AtomicU32::new(0)).collect(), complete: false.into() }
    }
}

impl Horizon {
    fn cells(&self, term: Term) -> [&AtomicU32; 2] {
        term.hashes().map(|hash| &self.cells[hash % CELLS])
    }

    pub fn raise(&self, term: Term, date: u64) {
        if term.field().is_tag() {
            // Most are raised only once a second, and a write would take their cache lines from the other shards.
            let is_lower = |cell: &&AtomicU32| cell.load(Ordering::SeqCst) < just_after(date);
            for cell in self.cells(term).into_iter().filter(is_lower) {
                cell.fetch_max(just_after(date), Ordering::SeqCst);
            }
        }
    }

    pub fn set_complete(&self) {
        self.complete.store(true, Ordering::SeqCst);
    }

    /// False only if no event with `term` is dated `since` or later.
    pub fn reaches(&self, term: Term, since: u64) -> bool {
        !term.field().is_tag()
            || !self.complete.load(Ordering::SeqCst)
            || self.cells(term).iter().all(|cell| cell.load(Ordering::SeqCst) >= just_after(since))
    }
}

pub(super) fn just_after(date: u64) -> u32 {
    u32::try_from(date).unwrap_or(u32::MAX).saturating_add(1)
}
