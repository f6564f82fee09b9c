//! Keeping the pages up to date while a client runs, so that its next start has little to fold.
//!
//! The client is handed what has been folded here. So the two do not each hold a long log in memory, and once it is saved neither does.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use folkmoot_client::Hold;
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::paged::Folded;

use super::backlog::Slice;
use super::{FoldCache, Shared, restore, warn_unsaved, with_epochs};
use crate::driver::Handle;
use crate::host::{self, Instant, sleep, timeout};
use crate::limits::{
    FOLD_AFTER_A_RETURN, FOLD_AFTER_START, FOLD_BESIDE_THE_CLIENT, FOLD_QUIET, FOLD_SLICE,
    FOLD_UNSAVED, FOLD_WAIT, FOLD_WHILE_JOINING,
};
use crate::store::{StateDatabase, StateWriter, make_room};
use crate::{Result, blocking, lock};

/// Stored events that have been folded, and that the pages lack.
struct Draft {
    folded: Folded,
    slice: Slice,
    began: Instant,
}

#[derive(Default)]
struct Progress {
    draft: Option<Draft>,
    /// The events that have been saved since the client last went over to the pages.
    saved: usize,
}

impl FoldCache {
    pub async fn keep_up(self: &Arc<Self>, state: &StateWriter, client: &Handle) {
        let mut progress = Progress::default();
        if lock(&self.unsaved).is_some() {
            // The first screen goes first.
            sleep(FOLD_AFTER_START).await;
        } else {
            self.until_due(client).await;
        }
        loop {
            match self.round(state, &mut progress, is_joining(client).await).await {
                Ok(Some(log)) => {
                    // A client that has just read the whole log goes through much of it once more, which would read all those pages back.
                    if progress.draft.is_none() {
                        until_caught_up(client, FOLD_WHILE_JOINING).await;
                    }
                    _ = client.post(move |it, now| it.handle_stored_fold(now, &log));
                }
                Ok(None) => {}
                Err(error) => warn_unsaved(&error),
            }
            match progress.draft {
                Some(_) => while !self.is_written_to().await && is_joining(client).await {},
                None => self.until_due(client).await,
            }
        }
    }

    /// Waits a moment to see.
    async fn is_written_to(&self) -> bool {
        timeout(FOLD_QUIET, self.shared.is_due.notified()).await.is_ok()
    }

    pub(in crate::store) async fn until_due(&self, client: &Handle) {
        let (saved, Shared { is_due, has_root, .. }) = (self.written.load(Relaxed), &*self.shared);
        is_due.notified().await;
        // Members get the same events at the same time, and must not all stop to save them together.
        let spread = rand::random_range(0.5..1.5);
        let grown = async {
            let most = (FOLD_UNSAVED as f64 * spread) as usize;
            let unsaved = || self.written.load(Relaxed) - saved;
            while unsaved() < most && has_root.load(Relaxed) {
                is_due.notified().await;
            }
            loop {
                let is_joining = is_joining(client).await;
                if is_joining && unsaved() >= FOLD_BESIDE_THE_CLIENT {
                    return;
                } else if !self.is_written_to().await && !is_joining {
                    break;
                }
            }
            if (FOLD_UNSAVED / 2..FOLD_BESIDE_THE_CLIENT).contains(&unsaved()) {
                sleep(FOLD_AFTER_A_RETURN.mul_f64(spread)).await;
            }
        };
        _ = timeout(FOLD_WAIT.mul_f64(spread), grown).await;
    }

    /// Saves all that is worth saving.
    #[cfg(test)]
    pub(in crate::store) async fn catch_up(self: &Arc<Self>, state: &StateWriter) -> Result<()> {
        self.round(state, &mut Progress::default(), false).await.map(drop)
    }

    /// Gives a fold for the client to go on from, if that is worth its while.
    async fn round(
        self: &Arc<Self>,
        state: &StateWriter,
        progress: &mut Progress,
        is_joining: bool,
    ) -> Result<Option<Authority>> {
        make_room().await?;
        let (this, writer) = (self.clone(), state.clone());
        progress.saved += host::blocking(move || this.save_start(&writer)).await?;
        match self.fold_stored(state, progress.draft.take()).await? {
            Some(draft) if is_joining && draft.began.elapsed() < FOLD_WHILE_JOINING => {
                return Ok(Some(progress.draft.insert(draft).folded.log.clone()));
            }
            Some(draft) => progress.saved += self.save(state, draft).await?,
            None => {}
        }
        if progress.saved < FOLD_SLICE {
            return Ok(None);
        }
        progress.saved = 0;
        let (this, root) = (self.clone(), state.ask(StateDatabase::root).await?);
        let (root, folded) = blocking(move || Ok(this.open(root))).await?;
        Ok(root.map(|_| folded.log))
    }

    /// Nothing unless that is worth saving, and can be. It works in short steps, since a browser has only one thread.
    async fn fold_stored(
        self: &Arc<Self>,
        state: &StateWriter,
        draft: Option<Draft>,
    ) -> Result<Option<Draft>> {
        let began = draft.as_ref().map_or_else(Instant::now, |draft| draft.began);
        let (root, mut folded, mut earlier) = match draft {
            Some(Draft { folded, slice, .. }) => (slice.root, folded, Some(slice)),
            None => {
                let (this, root) = (self.clone(), state.ask(StateDatabase::root).await?);
                let (root, folded) = blocking(move || Ok(this.open(root))).await?;
                (root, folded, None)
            }
        };
        loop {
            let end = earlier.as_ref().map(Slice::end);
            let read = move |state: &StateDatabase| {
                let backlog = state.backlog(end.or(root), FOLD_SLICE)?;
                Ok(if end.is_some() { Some(backlog.any_slice()) } else { backlog.slice() })
            };
            let Some(later) = state.ask(read).await? else { return Ok(None) };
            let step = move || {
                let has_room = later.runs().all(|run| restore(&mut folded, run));
                Ok(has_room.then_some((folded, later)))
            };
            let Some((next, later)) = blocking(step).await? else { return Ok(None) };
            folded = next;
            let is_last = later.len() < FOLD_SLICE;
            let slice = match earlier {
                Some(earlier) => earlier.and(later),
                None => later,
            };
            if is_last {
                return Ok(Some(Draft { folded, slice, began }));
            }
            earlier = Some(slice);
        }
    }

    /// Says how many events it has saved.
    async fn save(self: &Arc<Self>, state: &StateWriter, draft: Draft) -> Result<usize> {
        make_room().await?;
        let (events, folded, slice) = (draft.slice.len(), draft.folded, Arc::new(draft.slice));
        let (this, written) = (self.clone(), slice.clone());
        let write = move || this.write(&with_epochs(folded, &written), &written);
        let Some(root) = blocking(write).await? else { return Ok(0) };
        let has_advanced = state.ask(move |state| state.advance(&slice, root)).await?;
        Ok(if has_advanced { events } else { 0 })
    }
}

async fn is_joining(client: &Handle) -> bool {
    client.call(|it, _| it.log_progress().is_some()).await.unwrap_or(false)
}

/// For work that is not to hold up a return.
pub async fn until_caught_up(client: &Handle, patience: Duration) {
    let is_behind = async || client.call(|it, _| it.status().hold == Some(Hold::CatchingUp)).await;
    let caught_up = async {
        while is_behind().await.unwrap_or(false) {
            sleep(FOLD_QUIET).await;
        }
    };
    _ = timeout(patience, caught_up).await;
}
