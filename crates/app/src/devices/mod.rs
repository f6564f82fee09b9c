//! Keeps the member's devices in step: their communities, name, settings and read marks.
//!
//! A round connects to each relay once, takes in what it holds, and leaves the merged result there.

mod linking;
mod notes;
mod rounds;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use folkmoot_protocol::ids::{ChannelId, CommunityId};
use folkmoot_runtime::Home;
use folkmoot_runtime::devices::{Record, Shelf, ShelfError};
use folkmoot_session::timeline::ThreadShown;
use tokio::sync::Notify;

pub use self::linking::{Grant, Linking};
use self::notes::Notes;
pub use self::rounds::keep_in_step;
use crate::limits::{MAX_SETTING_BYTES, MAX_SETTINGS};
use crate::{blocking, lock, now_ms};

/// The slot of the account's record. Each community's marks are in one that has its id for a name.
const ACCOUNT: &str = "account";

/// Why a round is wanted.
#[derive(Debug, Default)]
struct Wishes {
    /// The account's record has changed.
    is_changed: bool,
    /// The member has come to this device, or is leaving it.
    is_asked: bool,
    /// The communities in which something has been read.
    read: BTreeSet<CommunityId>,
}

pub struct Devices {
    home: Home,
    notes: Mutex<Notes>,
    /// The notes as the disk has them. Held while they are written.
    stored: tokio::sync::Mutex<Option<Notes>>,
    wishes: Mutex<Wishes>,
    wished: Notify,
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
        let notes = Mutex::new(stored.clone().unwrap_or_else(|| Notes::new(home.name())));
        Self { home, notes, stored: stored.into(), wishes: Mutex::default(), wished: Notify::new() }
    }

    pub async fn store(&self) -> Result<()> {
        let mut stored = self.stored.lock().await;
        let notes = lock(&self.notes).clone();
        if stored.as_ref() != Some(&notes) {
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

    /// Its files were damaged, and are gone. It is opened afresh if it is in the list.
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

    /// Takes in what one relay holds.
    async fn take(&self, url: &str, communities: &[CommunityId]) -> Result<Shelf, ShelfError> {
        let shelf = self.home.open_shelf(url).await?;
        let mut notes = lock(&self.notes);
        notes.account.merge(&shelf.get(ACCOUNT).unwrap_or_default());
        for id in communities {
            if let Some(marks) = shelf.get::<Record>(&id.to_string()) {
                notes.marks.entry(*id).or_default().merge(&marks);
            }
        }
        Ok(shelf)
    }

    /// Leaves the account's record on a relay that has just been read, and the marks of the communities that use it.
    async fn give(
        &self,
        url: &str,
        mut shelf: Shelf,
        communities: &[CommunityId],
    ) -> Result<(), ShelfError> {
        let account = lock(&self.notes).account.fitted();
        shelf.put(ACCOUNT, &account).await?;
        let listed = notes::addresses(&account).map(|address| address.community).collect();
        lock(&self.notes).listed.insert(url.into(), listed);
        for id in communities {
            let marks = lock(&self.notes).marks.get(id).map(Record::fitted);
            if let Some(marks) = marks {
                shelf.put(&id.to_string(), &marks).await?;
            }
        }
        Ok(())
    }
}
