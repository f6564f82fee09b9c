//! Keeps the member's devices in step: their communities, name, settings and read marks.
//!
//! A round connects to each relay once, takes in what it holds, and leaves the merged result there.

mod linking;
mod name;
mod notes;
mod rounds;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use anyhow::{Result, ensure};
use folkmoot_protocol::ids::{ChannelId, CommunityId};
use folkmoot_protocol::invite::Address;
use folkmoot_runtime::Home;
use folkmoot_runtime::devices::{Record, Shelf, ShelfError};
use folkmoot_runtime::host::Instant;
use folkmoot_session::timeline::ThreadShown;
use tokio::sync::Notify;

pub use self::linking::{Grant, Linking};
pub use self::name::settle_name;
use self::notes::Notes;
pub use self::rounds::keep_in_step;
use crate::limits::{MAX_SETTING_BYTES, MAX_SETTINGS, WRITES_IN_A_VISIT};
use crate::{blocking, lock, now_ms};

/// The slot of the account's record. Each community's marks are in one that has its id for a name.
const ACCOUNT: &str = "account";

/// The slots of the pages of the account's record.
fn account_slot(page: usize) -> String {
    if page == 0 { ACCOUNT.into() } else { format!("{ACCOUNT}/{page}") }
}

/// Why a round is wanted.
#[derive(Debug, Default)]
struct Wishes {
    /// The account's record has changed.
    is_changed: bool,
    /// The member has come to this device, or is leaving it.
    is_asked: bool,
    /// Another device has left something for this one.
    is_beckoned: bool,
    /// The communities in which something has been read.
    read: BTreeSet<CommunityId>,
    has_read_a_mention: bool,
    /// The relays that may have lost the records, or have come back since they failed to take them.
    restarted: BTreeSet<String>,
}

pub struct Devices {
    home: Home,
    notes: Mutex<Notes>,
    /// The notes as the disk has them. Held while they are written.
    stored: tokio::sync::Mutex<Option<Notes>>,
    wishes: Mutex<Wishes>,
    wished: Notify,
    /// What the communities add to this device's clock.
    correction_ms: AtomicI64,
    /// The account has been sent to a new device in this run. Its receipt may never come, though it has the account.
    has_granted: AtomicBool,
    /// A round has ended in this run.
    has_looked: AtomicBool,
    /// Since when this device has been in each community that another has unlisted.
    disputed: Mutex<BTreeMap<CommunityId, Instant>>,
    /// How often the member had been removed from each community, when she was last seen in it.
    removals: Mutex<BTreeMap<CommunityId, usize>>,
    /// The run in which each community last saw each of its relays.
    runs: Mutex<BTreeMap<(CommunityId, String), u64>>,
    /// The relays whose last visit failed.
    missed: Mutex<BTreeSet<String>>,
    /// How often each community had been beckoned in, when it was last looked at.
    beckoned: Mutex<BTreeMap<CommunityId, u64>>,
}

impl Devices {
    /// Damaged notes are begun again, since the relays have the rest.
    pub fn open(home: Home) -> Self {
        let read = || {
            anyhow::Ok(home.device_notes()?.map(|json| serde_json::from_slice(&json)).transpose()?)
        };
        let stored: Option<Notes> = read().unwrap_or_else(|error| {
            tracing::warn!("cannot read what is known of other devices: {error}");
            None
        });
        let mut notes = stored.clone().unwrap_or_else(|| Notes::new(home.name()));
        if let Some(mark) = home.folder_mark() {
            notes.note_folder(mark, now_ms());
        }
        Self {
            home,
            notes: Mutex::new(notes),
            stored: stored.into(),
            wishes: Mutex::default(),
            wished: Notify::new(),
            correction_ms: AtomicI64::new(0),
            has_granted: AtomicBool::new(false),
            has_looked: AtomicBool::new(false),
            disputed: Mutex::default(),
            removals: Mutex::default(),
            runs: Mutex::default(),
            missed: Mutex::default(),
            beckoned: Mutex::default(),
        }
    }

    fn correction_ms(&self) -> i64 {
        self.correction_ms.load(Ordering::Relaxed)
    }

    /// Where the member's list says that a community is.
    pub fn address(&self, id: CommunityId) -> Option<Address> {
        notes::addresses(&lock(&self.notes).account).find(|address| address.community == id)
    }

    pub async fn store(&self) -> Result<()> {
        let mut stored = self.stored.lock().await;
        let changed = Some(&*lock(&self.notes)).filter(|&it| Some(it) != stored.as_ref()).cloned();
        if let Some(notes) = changed {
            let (home, json) = (self.home.clone(), serde_json::to_vec(&notes)?);
            blocking(move || home.set_device_notes(&json)).await??;
            *stored = Some(notes);
        }
        Ok(())
    }

    fn wish(&self, change: impl FnOnce(&mut Wishes)) {
        change(&mut lock(&self.wishes));
        self.wished.notify_one();
    }

    pub fn ask(&self) {
        self.wish(|wishes| wishes.is_asked = true);
    }

    pub fn others(&self) -> usize {
        lock(&self.notes).other_devices(now_ms())
    }

    pub fn settings(&self) -> BTreeMap<String, String> {
        lock(&self.notes).settings()
    }

    pub async fn set(&self, key: &str, value: Option<String>) -> Result<()> {
        let bytes = key.len() + value.as_ref().map_or(0, String::len);
        ensure!(bytes <= MAX_SETTING_BYTES, "a setting takes at most {MAX_SETTING_BYTES} bytes");
        let settings = self.settings();
        let has_room =
            value.is_none() || settings.contains_key(key) || settings.len() < MAX_SETTINGS;
        ensure!(has_room, "there can be at most {MAX_SETTINGS} settings");
        lock(&self.notes).set(key, value, now_ms());
        self.wish(|wishes| wishes.is_changed = true);
        self.store().await
    }

    pub fn note_shown(
        &self,
        community: CommunityId,
        channel: ChannelId,
        shown: RangeInclusive<u64>,
    ) {
        if lock(&self.notes).note_shown(community, channel, shown.into_inner().into(), now_ms()) {
            lock(&self.wishes).read.insert(community);
        }
    }

    pub fn note_mentions(&self, community: CommunityId, shown: Vec<(u64, String)>) {
        let has_any = !shown.is_empty();
        if lock(&self.notes).note_mentions(community, shown, now_ms()) {
            let mut wishes = lock(&self.wishes);
            wishes.read.insert(community);
            wishes.has_read_a_mention |= has_any;
        }
    }

    pub fn note_thread_shown(&self, community: CommunityId, shown: ThreadShown) {
        if lock(&self.notes).note_thread_shown(community, shown, now_ms()) {
            lock(&self.wishes).read.insert(community);
        }
    }

    /// The member is out of it, so a new device need not open it. Devices that have it keep it.
    pub fn unlist(&self, id: CommunityId) {
        lock(&self.notes).unlist(id, now_ms());
        self.wish(|wishes| wishes.is_changed = true);
    }

    /// Whether this device has listed it while asking to join.
    pub fn has_asked(&self, id: CommunityId) -> bool {
        lock(&self.notes).has_asked(id)
    }

    pub fn asked_elsewhere(&self) -> BTreeSet<CommunityId> {
        lock(&self.notes).asked_elsewhere()
    }

    /// The communities from a backup, until the list has been looked for.
    pub fn unchecked(&self) -> Vec<CommunityId> {
        match self.has_looked.load(Ordering::Relaxed) {
            true => Vec::new(),
            false => lock(&self.notes).unheard_of(),
        }
    }

    /// It is opened because the list or a backup has it.
    pub fn borrow(&self, id: CommunityId) {
        lock(&self.notes).borrow(id);
    }

    /// Whether this device has it only for that reason, and it has since left the list.
    pub fn is_stale(&self, id: CommunityId) -> bool {
        lock(&self.notes).is_stale(id)
    }

    /// Its files are gone, though the member has not removed it. It is opened afresh whenever it is in the list.
    pub fn fetch_again(&self, id: CommunityId) {
        lock(&self.notes).release(id);
        self.wish(|wishes| wishes.is_changed = true);
    }

    /// The communities that the last backup would find, in the list on one of its relays that is still `in_use`.
    pub fn restorable(&self, in_use: &BTreeSet<String>) -> BTreeSet<CommunityId> {
        let named = self.home.backed_up_relays().into_values().flatten();
        let notes = lock(&self.notes);
        let lists =
            named.filter(|url| in_use.contains(url)).filter_map(|url| notes.listed.get(&url));
        lists.flatten().copied().collect()
    }

    /// Returns whether the relay now holds the records.
    async fn visit(&self, url: &str, communities: &[CommunityId]) -> bool {
        let given = async { self.give(url, self.take(url, communities).await?, communities).await };
        let is_served =
            given.await.map_err(|error| tracing::debug!(url, %error, "no record")).is_ok();
        let mut missed = lock(&self.missed);
        _ = if is_served { missed.remove(url) } else { missed.insert(url.into()) };
        is_served
    }

    /// Takes in what one relay holds.
    async fn take(&self, url: &str, communities: &[CommunityId]) -> Result<Shelf, ShelfError> {
        let mut shelf = self.home.open_shelf(url, self.correction_ms()).await?;
        self.merge(&mut shelf, communities);
        Ok(shelf)
    }

    /// Says whether the shelf had anything that had not been taken from it.
    fn merge(&self, shelf: &mut Shelf, communities: &[CommunityId]) -> bool {
        let (mut notes, mut had_any) = (lock(&self.notes), false);
        let slots = (0..).map(account_slot).take_while(|slot| shelf.get::<Record>(slot).is_some());
        for page in Vec::from_iter(slots).iter().flat_map(|slot| shelf.take_news(slot)) {
            notes.account.merge(&page);
            had_any = true;
        }
        for id in communities {
            for marks in shelf.take_news(&id.to_string()) {
                notes.marks.entry(*id).or_default().merge(&marks);
                had_any = true;
            }
        }
        had_any
    }

    /// Leaves the account's record on a relay that has just been read, and the marks of the communities that use it.
    /// If another device has written meanwhile, one of the two events is gone, so both are merged and written again.
    async fn give(
        &self,
        url: &str,
        mut shelf: Shelf,
        communities: &[CommunityId],
    ) -> Result<(), ShelfError> {
        for _ in 0..WRITES_IN_A_VISIT {
            let outcome = match self.write(url, &mut shelf, communities).await {
                outcome @ (Ok(true) | Err(ShelfError::Refused(_))) => outcome,
                outcome => return outcome.map(drop),
            };
            shelf.read().await?;
            if !self.merge(&mut shelf, communities) {
                return outcome.map(drop);
            }
        }
        Err(ShelfError::Dropped)
    }

    /// Says whether the relay lacked anything.
    async fn write(
        &self,
        url: &str,
        shelf: &mut Shelf,
        communities: &[CommunityId],
    ) -> Result<bool, ShelfError> {
        let (account, mut has_written) = (lock(&self.notes).account.clone(), false);
        // Entries move to later pages as they age, so in this order none is ever missing from the relay.
        for (number, page) in account.pages().iter().enumerate().rev() {
            has_written |= shelf.put(&account_slot(number), page).await?;
        }
        let listed = notes::addresses(&account).map(|address| address.community).collect();
        lock(&self.notes).listed.insert(url.into(), listed);
        for id in communities {
            let marks = lock(&self.notes).marks.get(id).map(Record::fitted);
            if let Some(marks) = marks {
                has_written |= shelf.put(&id.to_string(), &marks).await?;
            }
        }
        Ok(has_written)
    }
}
