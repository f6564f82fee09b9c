//! A count of signature checks. They are most of what reading costs, so tests bound their number.

use std::cell::Cell;

thread_local! {
    static CHECKS: Cell<u64> = const { Cell::new(0) };
}

/// How many this thread has made.
pub fn made() -> u64 {
    CHECKS.get()
}

pub fn count_one() {
    CHECKS.set(made() + 1);
}
