//! Asking the archive, which may find that it has to be mended, or that it has erased what it now has to show.

use std::sync::Weak;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use folkmoot_client::Command;
use futures_util::FutureExt;
use tokio::sync::watch;

use super::{Community, Running};
use crate::driver::Stopped;
use crate::host::sleep;
use crate::limits::{CHORE_INTERVAL, MENDINGS, REWRITE_POLL};
use crate::store::{Attempt, Job, Lacking, Note, Reader, Sleeper};
use crate::{Error, Result, blocking, lock};

impl Running {
    /// It blocks.
    fn attempt<T>(
        &self,
        query: impl FnOnce(&Reader) -> Result<T>,
    ) -> Result<(Attempt<T>, Vec<Lacking>)> {
        let mut reader = lock(&self.reader);
        let reader = reader.as_mut().ok_or(Stopped)?;
        let (before, attempt) = (reader.reopenings(), reader.attempt(query));
        self.dispatch.store.setbacks.fetch_add(reader.reopenings().saturating_sub(before), Relaxed);
        Ok((attempt?, reader.take_lacking()))
    }
}

impl Community {
    /// Either of those opens gaps, which a [`Footing`] tells of.
    pub(super) async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Reader) -> Result<T> + Clone + Send + 'static,
    ) -> Result<T> {
        let mut mendings = 0;
        let name_damage = |error| Error::or_damaged_archive(&self.0.folder)(error);
        loop {
            let (inner, query) = (self.0.clone(), query.clone());
            let attempt = move || inner.attempt(query);
            let (attempt, lacking) = blocking(attempt).await.map_err(name_damage)?;
            if !lacking.is_empty() {
                match self.want(lacking).await {
                    // Reading goes on after closing.
                    Ok(()) | Err(Error::Stopped(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            match attempt {
                Attempt::Answered(answer) => return Ok(answer),
                Attempt::Closed => sleep(REWRITE_POLL).await,
                Attempt::Damaged(error) if mendings == MENDINGS => return Err(name_damage(error)),
                Attempt::Damaged(_) => mendings += 1,
            }
        }
    }

    /// Opens gaps for these rows. A channel that is followed may be on a screen, so there the client fills them unasked.
    async fn want(&self, lacking: Vec<Lacking>) -> Result<()> {
        let (dispatch, gaps) = (&self.0.dispatch, Lacking::gaps(&lacking));
        dispatch.store.message_writer.store(Job::Want(lacking)).await?;
        dispatch.store.setbacks.fetch_add(1, Relaxed);
        for (channel, gap) in gaps {
            if lock(&dispatch.waiting).follows.contains_key(&channel) {
                self.submit(Command::FillGaps { channel, gaps: vec![gap] }, |_, _| ()).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn read_note(&self, note: Note) -> Result<Vec<u8>> {
        let notes = self.0.dispatch.store.notes.clone();
        blocking(move || Ok(notes.read(note))).await
    }

    pub(super) async fn write_note(&self, note: Note, contents: Vec<u8>) -> Result<()> {
        let notes = self.0.dispatch.store.notes.clone();
        blocking(move || notes.write(note, &contents)).await
    }

    /// Take it before a read that looks at the gaps first, and then at the posts.
    pub(super) fn footing(&self) -> Footing<'_> {
        let setbacks = &*self.0.dispatch.store.setbacks;
        Footing { setbacks, seen: setbacks.load(Relaxed) }
    }
}

pub(super) struct Footing<'a> {
    setbacks: &'a AtomicU64,
    seen: u64,
}

impl Footing<'_> {
    /// If not, gaps may have opened behind the read, and it has to begin again. Each damaged page and each undo causes that
    /// only once, so it ends.
    pub fn has_held(&mut self) -> bool {
        std::mem::replace(&mut self.seen, self.setbacks.load(Relaxed)) == self.seen
    }
}

/// An idle reader has to close the archive too, when that is to be rewritten.
pub(super) async fn give_way(running: Weak<Running>) {
    let Some(mut closed) = running.upgrade().map(|it| it.closed.clone()) else { return };
    let (bell, mut rung) = watch::channel(());
    let _sleeper = Sleeper::new(move || bell.send_replace(()));
    let mut is_closed = false;
    loop {
        tokio::select! {
            biased;
            // Reading goes on after closing, for as long as somebody has a handle. To take one just then could leave the archive
            // for us to close, under its lock, while the process is being suspended.
            _ = closed.wait_for(Option::is_some).map(drop), if !is_closed => {
                is_closed = true;
                continue;
            }
            _ = rung.changed(), if !is_closed => sleep(REWRITE_POLL).await,
            () = sleep(CHORE_INTERVAL), if is_closed => {}
        }
        let Some(running) = running.upgrade() else { return };
        match blocking(move || running.attempt(|_| Ok(()))).await {
            Err(Error::Stopped(_)) => return,
            Err(error) => tracing::debug!("cannot open the archive again: {error}"),
            Ok(_) => {}
        }
    }
}
