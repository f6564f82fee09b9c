//! One socket to a relay for all of a home's communities, if the relay takes [lanes](folkmoot_feeds::lane).
//!
//! A community never returns to a socket that it has left. So one that has given up on a dead socket gets a new one, and one that
//! keeps hanging up disturbs no other.

mod frames;
mod line;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use foldhash::HashMap;
use folkmoot_client::RelayInfo;
use folkmoot_protocol::ids::PublicKey;
use futures_util::future::BoxFuture;
use tokio::sync::OnceCell;

use self::line::{Lane, Line};
use super::{Connector, WebSockets};
use crate::lock;

/// Two identities, or two folders of one, share nothing.
static HOMES: Mutex<BTreeMap<(PathBuf, PublicKey), Weak<Lines>>> = Mutex::new(BTreeMap::new());

/// The socket to one relay that communities are to join, once it has been dialled. `None` if the relay takes no lanes.
type Slot = OnceCell<Option<Weak<Line>>>;

/// The sockets of one home.
#[derive(Default)]
pub(crate) struct Lines(Mutex<Directory>);

#[derive(Default)]
struct Directory {
    is_apart: bool,
    slots: HashMap<String, Arc<Slot>>,
    all: Vec<Weak<Line>>,
}

impl Lines {
    pub fn of(folder: &Path, identity: PublicKey) -> Arc<Self> {
        let mut homes = lock(&HOMES);
        homes.retain(|_, lines| lines.strong_count() > 0);
        let known = homes.entry((folder.into(), identity)).or_default();
        let lines = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&lines);
        lines
    }

    /// Keeping communities apart ends the sockets that they have shared.
    pub fn keep_apart(&self, is_apart: bool) {
        let mut directory = lock(&self.0);
        if !std::mem::replace(&mut directory.is_apart, is_apart) && is_apart {
            directory.slots.clear();
            directory.all.drain(..).filter_map(|line| line.upgrade()).for_each(|it| it.part());
        }
    }

    /// `None` while communities are kept apart.
    fn slot(&self, url: &str, unless: Option<&Arc<Slot>>) -> Option<Arc<Slot>> {
        let mut directory = Some(lock(&self.0)).filter(|directory| !directory.is_apart)?;
        let slot = directory.slots.entry(url.into()).or_default();
        let has_no_lanes = matches!(slot.get(), Some(None));
        if unless.is_some_and(|left| Arc::ptr_eq(left, slot)) && !has_no_lanes {
            *slot = Arc::default();
        }
        Some(slot.clone())
    }

    /// Gives what others may join, if anything.
    fn offer(&self, lane: &Lane, info: &RelayInfo) -> Option<Weak<Line>> {
        let mut directory = lock(&self.0);
        directory.all.retain(|line| line.strong_count() > 0);
        let line = (info.features.lanes && !directory.is_apart).then(|| lane.line());
        directory.all.extend(line.clone());
        line
    }
}

/// One community's way to the relays.
#[derive(Clone)]
pub(crate) struct SharedSockets {
    sockets: WebSockets,
    lines: Arc<Lines>,
    /// The slot in which it last had each relay.
    used: Arc<Mutex<HashMap<String, Arc<Slot>>>>,
}

impl SharedSockets {
    pub fn new(sockets: WebSockets, lines: Arc<Lines>) -> Self {
        Self { sockets, lines, used: Arc::default() }
    }

    async fn dial(&self, url: &str) -> io::Result<(Lane, RelayInfo)> {
        let (socket, info) = self.sockets.connect(url).await?;
        Ok((Line::open(socket, info), info))
    }

    async fn reach(self, url: String) -> io::Result<(Lane, RelayInfo)> {
        loop {
            let left = lock(&self.used).get(&url).cloned();
            let Some(slot) = self.lines.slot(&url, left.as_ref()) else {
                return self.dial(&url).await;
            };
            let mut own = None;
            let dial = async || {
                let (lane, info) = own.insert(self.dial(&url).await?);
                io::Result::Ok(self.lines.offer(lane, info))
            };
            let line = slot.get_or_try_init(dial).await?.clone();
            lock(&self.used).insert(url.clone(), slot);
            match (own, line) {
                (Some(own), _) => return Ok(own),
                (None, Some(line)) => {
                    if let Some(joined) = line.upgrade().and_then(Line::join) {
                        return Ok(joined);
                    }
                }
                (None, None) => {
                    let (lane, info) = self.dial(&url).await?;
                    // The relay has been upgraded.
                    if let line @ Some(_) = self.lines.offer(&lane, &info) {
                        let slot = Arc::new(Slot::from(line));
                        lock(&self.lines.0).slots.insert(url.clone(), slot.clone());
                        lock(&self.used).insert(url, slot);
                    }
                    return Ok((lane, info));
                }
            }
        }
    }
}

impl Connector for SharedSockets {
    type Transport = Lane;

    fn connect(&self, url: &str) -> BoxFuture<'static, io::Result<(Lane, RelayInfo)>> {
        Box::pin(self.clone().reach(url.into()))
    }
}
