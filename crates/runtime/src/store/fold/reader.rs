//! Reading the pages of one root, for as long as any copy of its fold lives. That can be longer than the store is open.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::paged::{Disk, Folded, PageName, Pages};

use super::backlog::{Root, epoch_in};
use super::{Shared, followed_by, restore};
use crate::limits::FOLD_RUN;
use crate::store::database::Database;
use crate::{Error, Result, lock};

/// All that this process has open. No other process opens a home meanwhile.
static READERS: Mutex<Vec<Weak<Reader>>> = Mutex::new(Vec::new());

#[cfg(test)]
thread_local! {
    /// The pages and bytes that this thread has read.
    pub static READ: std::cell::Cell<(usize, usize)> = const { std::cell::Cell::new((0, 0)) };
}

struct Reader {
    cache: Arc<Shared>,
    root: Root,
    source: Mutex<Source>,
}

enum Source {
    File(Box<Database>),
    Memory(BTreeMap<PageName, Vec<u8>>),
}

impl Source {
    /// Every page that can still be read.
    fn take_all(&mut self, cache: &Shared) -> BTreeMap<PageName, Vec<u8>> {
        match self {
            Self::File(database) => cache.file.read_all(database).into_iter().flatten().collect(),
            Self::Memory(pages) => std::mem::take(pages),
        }
    }
}

pub fn open(cache: &Arc<Shared>, root: Root) -> Result<Folded> {
    let database = cache.file.open()?;
    let bytes = cache.file.read(&database, root.name)?;
    let source = Mutex::new(Source::File(database.into()));
    let reader = Arc::new(Reader { cache: cache.clone(), root, source });
    let mut readers = lock(&READERS);
    readers.retain(|reader| reader.strong_count() > 0);
    readers.push(Arc::downgrade(&reader));
    drop(readers);
    Ok(Folded::open(&bytes, &(reader as Disk))?)
}

fn readers() -> Vec<Arc<Reader>> {
    lock(&READERS).iter().filter_map(Weak::upgrade).collect()
}

pub fn roots_in_use() -> impl Iterator<Item = PageName> {
    readers().into_iter().map(|reader| reader.root.name)
}

/// Has all who still read a community's pages take them into memory and close the file, so that it can be deleted.
pub fn let_go(folder: &Path) {
    for reader in readers().iter().filter(|reader| reader.cache.file.folder() == folder) {
        let mut source = lock(&reader.source);
        *source = Source::Memory(source.take_all(&reader.cache));
    }
}

impl Reader {
    /// Folds again all that the root covers, in the same runs, which gives the same pages. The file is not trusted again.
    /// The pages that are `sound` stand in for rows that are damaged too.
    fn make_again(&self, sound: &BTreeMap<PageName, Vec<u8>>) -> Result<Vec<(PageName, Vec<u8>)>> {
        let (state, mut folded) = (self.cache.state.open()?, Folded::new(self.cache.community));
        if let Err(error) = state.forget_root() {
            tracing::warn!("the next start will meet the same damage: {error}");
        }
        self.cache.has_root.store(false, std::sync::atomic::Ordering::Relaxed);
        self.cache.is_due.notify_one();
        let unread: Disk = Arc::new(Unread);
        let events =
            || sound.values().flat_map(|it| Authority::events_in_page(it, &unread)).collect();
        if let Err(error) = state.mend_events(events) {
            tracing::warn!("cannot mend the stored log: {error}");
        }
        let mut rows = state.events_after(0, usize::MAX)?;
        rows.retain(|&(serial, _)| serial <= self.root.links);
        let tail = rows.split_off(rows.partition_point(|&(serial, _)| serial <= self.root.events));
        rows.chunks(FOLD_RUN).for_each(|run| _ = restore(&mut folded, run));
        let epochs = state.epochs_under(self.root)?;
        let log = followed_by(&folded.log, &tail);
        folded.keyring = folded.keyring.resume(epochs.iter().filter_map(epoch_in), &log);
        let (_, pages) = folded.save(&self.cache.file.key);
        Ok(pages.into_iter().map(|page| (page.name, page.bytes)).collect())
    }
}

/// For decoding a page without any below it.
#[derive(Debug)]
struct Unread;

impl Pages for Unread {
    fn read(&self, _: PageName) -> Vec<u8> {
        Vec::new()
    }
}

impl Pages for Reader {
    fn read(&self, name: PageName) -> Vec<u8> {
        let mut source = lock(&self.source);
        let found = match &*source {
            Source::Memory(pages) => pages.get(&name).cloned(),
            Source::File(database) => (self.cache.file.read(database, name))
                .inspect_err(|error| {
                    tracing::warn!("a page of the saved fold is made again: {error}")
                })
                .ok(),
        };
        let bytes = found.unwrap_or_else(|| {
            let (mut pages, failure) = (source.take_all(&self.cache), &self.cache.failure);
            let made = self.make_again(&pages).map(|made| pages.extend(made));
            let bytes = made.and_then(|()| pages.get(&name).cloned().ok_or(Error::LostTwice));
            // A file that could not be read just now may be sound, so that is tried again by whoever asks next.
            if bytes.is_ok() || matches!(*source, Source::Memory(_)) {
                *source = Source::Memory(pages);
            }
            bytes.unwrap_or_else(|error| failure.abort(error))
        });
        #[cfg(test)]
        READ.with(|read| read.update(|(pages, all)| (pages + 1, all + bytes.len())));
        bytes
    }
}

impl std::fmt::Debug for Reader {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Reader").field("root", &self.root).finish_non_exhaustive()
    }
}
