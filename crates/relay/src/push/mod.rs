//! The relay as a watcher, which sends Web Push to devices whose app is closed. docs/reference/notifications.md describes it.
//!
//! A device makes its watch by one of the `calls`. Shards pass rings and gates to the `sender`, which asks `watches` whom each
//! concerns, and posts a `message` to those of their `destinations` that the operator allows.

mod budget;
mod calls;
mod destinations;
mod folder;
mod heralds;
mod limits;
mod message;
mod sender;
mod watches;

use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, SystemTime};

use foldhash::{HashMap, HashSet};
use folkmoot_feeds::push::{ADDRESS, Signal};
use folkmoot_feeds::{Address, Envelope};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, mpsc};

pub use self::budget::Worth;
pub use self::calls::answer;
pub use self::destinations::is_host_name;
pub use self::limits::PushConfig;
pub use self::sender::Sender;
pub use self::watches::{Order, Push, Subscription, Watches};
use crate::config::Config;
use crate::error::Refusal;
use crate::event::Verified;
use crate::listener::client_at;
use crate::metrics::Metrics;
use crate::rate::Bucket;

/// RFC 8292 asks for a way to reach the sender, and some services insist.
const NO_CONTACT: &str = "mailto:operator@example.com";

/// A ring or a gate on its way from a shard.
#[derive(Debug)]
struct Heard {
    envelope: Envelope,
    signal: Signal,
    client: IpAddr,
}

#[derive(Debug)]
pub struct Watcher {
    pub is_on: bool,
    contact: String,
    folder: PathBuf,
    watches: Mutex<Watches>,
    /// The communities of those, for the shards, which must not wait while a crowd is rung.
    watched: RwLock<HashSet<Address>>,
    /// It changes whenever a community gets its first watch, and is 0 until one has.
    edition: AtomicU64,
    signals: mpsc::Sender<Heard>,
    allowances: Mutex<HashMap<IpAddr, Bucket>>,
    /// Held while files are written, so that they end up in the newest state.
    saving: tokio::sync::Mutex<()>,
    has_unsaved: Notify,
    stopped: Notify,
}

fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Whether the event is for the relay alone. One that takes no watches passes it to no reader either.
pub fn is_signal(event: &Verified) -> bool {
    event.envelope.as_ref().is_some_and(|it| it.ephemeral && *it.addresses == [ADDRESS])
}

impl Watcher {
    pub fn open(config: &Config) -> io::Result<(Self, Sender)> {
        // In a cluster a watch would be on one process, and its rings and hushes on any.
        let is_on = config.push.watch_bytes > 0 && config.kafka.is_none();
        let folder = config.data.join(folder::FOLDER);
        let watches = if is_on { folder::load(&folder)? } else { Watches::default() };
        let is_uri = |it: &String| it.starts_with("mailto:") || it.starts_with("https://");
        let url = config.urls.iter().find_map(|url| url.strip_prefix("wss://"));
        let contact =
            config.contact.clone().filter(is_uri).or(url.map(|it| format!("https://{it}")));
        let (signals, heard) = mpsc::channel(limits::QUEUED_SIGNALS);
        let watcher = Self {
            is_on,
            contact: contact.unwrap_or(NO_CONTACT.into()),
            folder,
            watched: RwLock::new(watches.communities().collect()),
            edition: u64::from(watches.count() > 0).into(),
            watches: Mutex::new(watches),
            signals,
            allowances: Mutex::default(),
            saving: Default::default(),
            has_unsaved: Notify::new(),
            stopped: Notify::new(),
        };
        Ok((watcher, Sender::new(heard)?))
    }

    /// Whether a connection that was last told of the edition `told` may now have someone to ring.
    pub fn has_news(&self, told: &mut u64) -> bool {
        let edition = self.edition.load(SeqCst);
        std::mem::replace(told, edition) != edition
    }

    /// Returns whether its community is watched. Of a ring itself nothing is told, or anyone could find out who watches.
    pub fn take(&self, event: &Verified, client: IpAddr) -> Result<bool, Refusal> {
        let envelope = str::from_utf8(&event.json).ok().and_then(|it| Envelope::from_json(it).ok());
        let signal = envelope.and_then(|(_, envelope)| Some((Signal::of(&envelope)?, envelope)));
        let (signal, envelope) = signal.ok_or(Refusal::malformed("that is no ring or gate"))?;
        let is_watched = self.watched.read().contains(&signal.community);
        if is_watched {
            let heard = Heard { envelope, signal, client: client_at(client) };
            self.signals.try_send(heard).map_err(|_| Refusal::Overloaded)?;
        }
        Ok(is_watched)
    }

    fn change<T>(&self, metrics: &Metrics, change: impl FnOnce(&mut Watches) -> T) -> T {
        let mut watches = self.watches.lock();
        let outcome = change(&mut watches);
        for community in std::mem::take(&mut watches.changed_communities) {
            if !watches.is_watched(community) {
                self.watched.write().remove(&community);
            } else if self.watched.write().insert(community) {
                self.edition.fetch_add(1, SeqCst);
            }
        }
        if !watches.unsaved.is_empty() {
            self.has_unsaved.notify_one();
        }
        metrics.watches.set(watches.count());
        metrics.watch_bytes.set(watches.bytes());
        outcome
    }

    /// Returns once all that has changed so far is on the disk.
    async fn save(&self) -> io::Result<()> {
        let _saving = self.saving.lock().await;
        let unsaved = Vec::from_iter(self.watches.lock().unsaved.iter().copied());
        for record in unsaved {
            let contents = {
                let mut watches = self.watches.lock();
                watches.unsaved.remove(&record);
                folder::contents(&watches, record)
            };
            let folder = self.folder.clone();
            let saved =
                tokio::task::spawn_blocking(move || folder::save(&folder, record, contents));
            if let Err(error) = saved.await? {
                tracing::debug!(%error, "cannot save a watch");
                self.watches.lock().unsaved.insert(record);
                return Err(error);
            }
        }
        Ok(())
    }

    pub fn stop(&self) {
        self.stopped.notify_one();
    }
}
