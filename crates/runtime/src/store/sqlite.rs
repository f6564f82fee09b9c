//! The ledger and the archive together, as a driver's storage.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use folkmoot_client::{Arrival, Client, Hidden, Saved, View, Write};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::invite::Address;
use folkmoot_session::timeline::Update;

use super::{Archive, Archivist, Hides, Job, Ledger, Reader, Scribe, Seat, create_folder};
use crate::driver::{Stopped, Storage};
use crate::{Result, lock};

type Thread = JoinHandle<Result<()>>;

/// One community's storage on a disk. [`crate::Community`] opens its own; this is for use with a bare driver.
#[derive(Clone)]
pub struct Sqlite {
    pub(crate) scribe: Scribe,
    pub(crate) archivist: Archivist,
    pub(crate) hides: Hides,
    view: Arc<Mutex<Option<View>>>,
    threads: Arc<Mutex<Option<(Thread, Thread)>>>,
}

impl Sqlite {
    /// Blocks while it reads and folds the control log. `announce` is called on other threads, with
    /// [`Update::Posted`], [`Update::Changed`] and [`Update::Disk`].
    pub fn open(
        folder: &Path,
        identity: &SecretKey,
        address: &Address,
        announce: impl Fn(Update) + Send + Sync + 'static,
    ) -> Result<(Self, Saved)> {
        create_folder(folder)?;
        let seat = Seat::take(folder)?;
        let ledger = Ledger::open(folder, address.community, identity)?;
        let saved = ledger.load(&seat)?;

        let view = Arc::<Mutex<Option<View>>>::default();
        let latest = view.clone();
        let hides: Hides = Arc::new(move |author, id| {
            lock(&latest).as_ref().is_some_and(|view| view.hides(author, id).is_some())
        });
        let archive = Archive::open(folder, address.member_key(identity).public())?;
        let news = Arc::new(announce);
        let health = news.clone();
        let (archivist, archiving) = Archivist::start(
            Reader { archive, hides: hides.clone() },
            view.clone(),
            move |update| news(update),
        )?;
        let (scribe, scribing) = Scribe::start(ledger, seat, move |error| {
            health(Update::Disk(error.map(ToString::to_string)));
        });
        let threads = Arc::new(Mutex::new(Some((archiving, scribing))));
        Ok((Self { scribe, archivist, hides, view, threads }, saved))
    }

    /// Blocks until all that was committed is on the disk, and the files are closed.
    pub fn close(&self) -> Result<()> {
        let Some((archiving, scribing)) = lock(&self.threads).take() else { return Ok(()) };
        let join = |thread: Thread| thread.join().unwrap_or(Err(Stopped.into()));
        self.archivist.send(Job::Finish);
        let archived = join(archiving);
        self.scribe.finish();
        join(scribing).and(archived)
    }
}

impl Storage for Sqlite {
    fn write(&mut self, write: Write) {
        self.scribe.write(write);
    }

    fn keep(&mut self, arrival: Arrival) -> Option<Arrival> {
        if matches!(arrival.hidden, None | Some(Hidden::Unverified)) {
            self.archivist.send(Job::Keep(arrival));
        }
        None
    }

    fn folded(&self, client: &Client) {
        *lock(&self.view) = Some(client.view());
    }

    fn commit(&mut self) {
        self.scribe.commit();
    }
}

impl std::fmt::Debug for Sqlite {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Sqlite").finish_non_exhaustive()
    }
}
