//! A count of the events and members that have been looked up. Tests check with it that a cost does not grow with the log.

use std::cell::Cell;

thread_local! {
    static VISITS: Cell<u64> = const { Cell::new(0) };
}

/// How many this thread has made.
pub fn made() -> u64 {
    VISITS.get()
}

pub(super) fn count_one() {
    VISITS.set(made().saturating_add(1));
}
