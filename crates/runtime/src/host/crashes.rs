//! A panic ends the worker. So that one community cannot keep the others closed, the worker says whose work it was doing, and
//! the next one is told to leave that community closed for a while.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::time::Duration;

use folkmoot_protocol::ids::CommunityId;

use super::Instant;
use crate::{Error, Result};

thread_local! {
    static AT_WORK: Cell<Option<CommunityId>> = const { Cell::new(None) };
    /// Each with the message of its panic, and when it may be opened.
    static CLOSED: RefCell<BTreeMap<CommunityId, (String, Instant)>> = RefCell::default();
}

pub fn on_behalf_of<F: Future>(id: CommunityId, work: F) -> impl Future<Output = F::Output> {
    let mut work = Box::pin(work);
    poll_fn(move |cx| {
        let outer = AT_WORK.replace(Some(id));
        let polled = work.as_mut().poll(cx);
        AT_WORK.set(outer);
        polled
    })
}

/// For the panic hook.
pub fn community_at_work() -> Option<CommunityId> {
    AT_WORK.get()
}

pub fn keep_closed(id: CommunityId, panic: String, time: Duration) {
    CLOSED.with_borrow_mut(|closed| closed.insert(id, (panic, Instant::now() + time)));
}

pub(crate) fn ensure_may_open(id: CommunityId) -> Result<()> {
    CLOSED.with_borrow(|closed| match closed.get(&id) {
        Some((panic, until)) if Instant::now() < *until => Err(Error::Bug(panic.clone())),
        _ => Ok(()),
    })
}
