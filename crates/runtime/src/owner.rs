//! Owning a home. Only the process that holds its lock opens its databases, and runs one client for each community.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use folkmoot_protocol::ids::CommunityId;
use futures_util::future::join_all;
use tokio::sync::OwnedMutexGuard;

use crate::home::COMMUNITIES;
use crate::host::Instant;
use crate::limits::{LOCK_PATIENCE, LOCK_POLL};
use crate::store::{Lock, LockId, create_folder, exists, names_in, refuse_earlier_programs};
use crate::{Community, Error, Result, lock};

/// The homes that this process owns. The kernel would take a second lock of its own for a rival's.
static OWNED: Mutex<BTreeMap<LockId, Weak<Owned>>> = Mutex::new(BTreeMap::new());

/// Keeps every other process out of a home's databases. Each open [`Community`] holds one, so a bot need not.
#[derive(Debug, Clone)]
pub struct Ownership(Arc<Owned>);

#[derive(Debug)]
struct Owned {
    /// Each is the client's own handle, which does not keep it running.
    running: Mutex<BTreeMap<CommunityId, Community>>,
    turns: Mutex<BTreeMap<CommunityId, Arc<tokio::sync::Mutex<()>>>>,
    _lock: Lock,
}

impl Ownership {
    /// The file that the owner locks. Its contents are the owner's to use.
    pub fn lock_path(home: &Path) -> PathBuf {
        home.join("owner.lock")
    }

    /// Fails at once with [`Error::Owned`] or [`Error::EarlierProgram`] if another process has the home.
    pub fn try_take(home: &Path) -> Result<Self> {
        let path = Self::lock_path(home);
        if !exists(&path) {
            create_folder(home)?;
        }
        let (file, mut all) = (Lock::open(path)?, lock(&OWNED));
        if let Some(owned) = all.get(&file.id).and_then(Weak::upgrade) {
            return Ok(Self(owned));
        }
        file.take()?;
        let communities = home.join(COMMUNITIES);
        for name in names_in(&communities).unwrap_or_default() {
            // A community whose files cannot be used must not stop the others.
            if let Err(running @ Error::EarlierProgram(_)) =
                refuse_earlier_programs(&communities.join(name))
            {
                return Err(running);
            }
        }
        all.retain(|_, owned| owned.strong_count() > 0);
        let entry = all.entry(LockId::clone(&file.id)).or_default();
        let owned =
            Arc::new(Owned { running: Mutex::default(), turns: Mutex::default(), _lock: file });
        *entry = Arc::downgrade(&owned);
        Ok(Self(owned))
    }

    /// The same, but it blocks for as long as a short command may have the home.
    #[allow(clippy::disallowed_methods, reason = "a browser's home has no other process")]
    pub(crate) fn take(home: &Path) -> Result<Self> {
        let began = Instant::now();
        loop {
            match Self::try_take(home) {
                Err(Error::Owned(_) | Error::EarlierProgram(_))
                    if began.elapsed() < LOCK_PATIENCE =>
                {
                    std::thread::sleep(LOCK_POLL)
                }
                taken => return taken,
            }
        }
    }

    /// Held while a community is opened or deleted.
    pub(crate) async fn turn(&self, id: CommunityId) -> OwnedMutexGuard<()> {
        let turn = lock(&self.0.turns).entry(id).or_default().clone();
        turn.lock_owned().await
    }

    /// Its client may be about to stop.
    pub(crate) fn running(&self, id: CommunityId) -> Option<Community> {
        lock(&self.0.running).get(&id).cloned()
    }

    pub(crate) fn note_running(&self, own: Community) {
        lock(&self.0.running).insert(own.id(), own);
    }

    pub(crate) fn note_stopped(&self, id: CommunityId) {
        lock(&self.0.running).remove(&id);
    }

    /// Closes every community, whoever has it open, and returns once everything is on the disk.
    pub async fn give_up(self) -> Result<()> {
        let ids = Vec::from_iter(lock(&self.0.turns).keys().copied());
        let stop = async |id| {
            let _turn = self.turn(id).await;
            match self.running(id) {
                Some(community) => community.stop().await,
                None => Ok(()),
            }
        };
        join_all(ids.into_iter().map(stop)).await.into_iter().collect()
    }
}
