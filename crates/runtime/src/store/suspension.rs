//! Lets a process be suspended at a moment when it holds no lock that the others on its home wait for.

use std::sync::{PoisonError, RwLock, RwLockReadGuard};

static WRITING: RwLock<()> = RwLock::new(());

/// Hold it for as long as a database is locked. A thread must not hold two.
pub(super) fn writing() -> RwLockReadGuard<'static, ()> {
    WRITING.read().unwrap_or_else(PoisonError::into_inner)
}

/// Blocks until this process is writing to no database, and lets no write begin until `suspend` returns.
pub fn between_writes<T>(suspend: impl FnOnce() -> T) -> T {
    let _quiet = WRITING.write().unwrap_or_else(PoisonError::into_inner);
    suspend()
}
