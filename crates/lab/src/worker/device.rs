//! What a member keeps while its client is stopped: in memory if it shares, and otherwise in SQLite as `moot` does.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};

use folkmoot_client::{Arrival, Client, Saved, Write};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::message::Message;
use folkmoot_runtime::Sqlite;
use folkmoot_runtime::driver::{Memory, Storage};
use folkmoot_runtime::session::timeline::Update;

use super::Worker;
use super::witness::Witness;
use crate::heap::uncharged;
use crate::history::Home;
use crate::plan::MemberNo;

/// Messages on their way to the disk. It announces posts, and the recorder wants the messages behind them.
type Unannounced = Arc<Mutex<HashMap<MessageId, Message>>>;

pub enum Store {
    Memory(Memory),
    Sqlite(Box<Sqlite>, Unannounced),
}

impl Storage for Store {
    fn write(&mut self, write: Write) {
        match self {
            Self::Memory(memory) => memory.write(write),
            Self::Sqlite(sqlite, _) => sqlite.write(write),
        }
    }

    fn keep(&mut self, arrival: Arrival) -> Option<Arrival> {
        match self {
            Self::Memory(memory) => memory.keep(arrival),
            Self::Sqlite(sqlite, unannounced) => {
                let mut unannounced = unannounced.lock().unwrap_or_else(PoisonError::into_inner);
                uncharged(|| {
                    unannounced.insert(arrival.message.id, Message::clone(&arrival.message))
                });
                sqlite.keep(arrival)
            }
        }
    }

    fn once_stored(&mut self, callback: Box<dyn FnOnce() + Send>) {
        match self {
            Self::Memory(memory) => memory.once_stored(callback),
            Self::Sqlite(sqlite, _) => sqlite.once_stored(callback),
        }
    }

    fn folded(&self, client: &Client) {
        if let Self::Sqlite(sqlite, _) = self {
            sqlite.folded(client);
        }
    }

    fn commit(&mut self) {
        if let Self::Sqlite(sqlite, _) = self {
            sqlite.commit();
        }
    }
}

pub struct Device {
    worker: Arc<Worker>,
    member: MemberNo,
    /// `None` for a member who shares.
    folder: Option<PathBuf>,
    /// What a member who shares has in place of that.
    log: Arc<Authority>,
    memory: Memory,
    is_empty: bool,
}

impl Device {
    /// As the member has it at the start.
    pub fn new(worker: Arc<Worker>, member: MemberNo, witness: &Witness) -> anyhow::Result<Self> {
        let unshared = worker.run.plan.members[member as usize].unshared;
        let mut device = Self {
            folder: unshared.then(|| worker.disks.path().join(member.to_string())),
            log: worker.homes.empty().log.clone(),
            memory: Memory::default(),
            is_empty: true,
            worker,
            member,
        };
        device.restore(witness)?;
        Ok(device)
    }

    /// Goes back to how it was at the start.
    pub fn restore(&mut self, witness: &Witness) -> anyhow::Result<()> {
        self.wipe()?;
        let Home { log, keys } = self.worker.homes.of(self.member);
        self.is_empty = log.genesis().is_none();
        witness.note(|recorder, _| keys.iter().for_each(|write| recorder.stored(write)));
        if self.folder.is_none() {
            self.log = log.clone();
            keys.iter().for_each(|write| self.memory.write(write.clone()));
        } else if !self.is_empty {
            uncharged(|| {
                let (mut sqlite, _) = self.open_sqlite(|_| {})?;
                log.events().for_each(|event| sqlite.write(Write::Control(event.clone())));
                keys.iter().for_each(|write| sqlite.write(write.clone()));
                sqlite.commit();
                sqlite.close()
            })?;
        }
        Ok(())
    }

    pub fn wipe(&mut self) -> anyhow::Result<()> {
        (self.log, self.memory) = (self.worker.homes.empty().log.clone(), Memory::default());
        self.is_empty = true;
        if let Some(folder) = self.folder.as_ref().filter(|folder| folder.exists()) {
            std::fs::remove_dir_all(folder)?;
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.is_empty
    }

    pub fn open(&mut self, witness: &Witness) -> anyhow::Result<(Store, Saved)> {
        if self.folder.is_none() {
            let saved = Saved::new(self.log.clone(), self.memory.records());
            return Ok((Store::Memory(std::mem::take(&mut self.memory)), saved));
        }
        let unannounced = Unannounced::default();
        let (messages, witness, worker, member) =
            (unannounced.clone(), witness.clone(), self.worker.clone(), self.member);
        let (sqlite, saved) = self.open_sqlite(move |update| match update {
            Update::Posted { post, .. } => {
                let message =
                    messages.lock().unwrap_or_else(PoisonError::into_inner).remove(&post.id);
                match message {
                    Some(message) => witness.shown(&message),
                    None => worker
                        .cannot("a store announced a post twice, or one it was not given".into()),
                }
            }
            Update::Disk(Some(error)) => {
                let run = &worker.run;
                if run.plan.troubles.disk_full_until(member, run.clock.now()).is_none() {
                    worker.cannot(format!("a member's disk failed: {error}"));
                }
            }
            _ => {}
        })?;
        Ok((Store::Sqlite(Box::new(sqlite), unannounced), saved))
    }

    fn open_sqlite(
        &self,
        announce: impl Fn(Update) + Send + Sync + 'static,
    ) -> folkmoot_runtime::Result<(Sqlite, Saved)> {
        let run = &self.worker.run;
        let folder = self.folder.as_ref().expect("only an unshared member has SQLite");
        Sqlite::open(folder, &run.plan.seed().identity(self.member), run.past.address(), announce)
    }

    /// Keeps what the client had committed. It is given no notice, so this serves for a crash as well.
    pub fn close(&mut self, store: Store, client: &Client) -> anyhow::Result<()> {
        match store {
            Store::Memory(memory) => {
                (self.log, self.memory) = (client.view().authority().clone(), memory);
                self.is_empty = self.log.genesis().is_none();
            }
            Store::Sqlite(sqlite, _) => {
                sqlite.close()?;
                self.is_empty = false;
            }
        }
        Ok(())
    }
}
