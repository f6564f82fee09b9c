//! What a member keeps while its client is stopped: in memory if it shares, and otherwise in a real home.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError};

use folkmoot_client::{Arrival, Client, Now, Saved, Write};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::keys::Keyring;
use folkmoot_protocol::message::Message;
use folkmoot_runtime::driver::{Handle, Memory, Sink, Storage};
use folkmoot_runtime::session::timeline::Update;
use folkmoot_runtime::{Community, Duty, Home, Identity, Sqlite};
use tokio::sync::oneshot;

use super::Worker;
use super::app::App;
use super::marks::Marks;
use super::witness::Witness;
use crate::heap::uncharged;
use crate::plan::{MemberNo, member_name};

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
                // The store announces under a lock that keeping may take, so this one must be free by then.
                uncharged(|| {
                    let mut unannounced =
                        unannounced.lock().unwrap_or_else(PoisonError::into_inner);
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

    fn status_changed(&self, client: &Client) {
        if let Self::Sqlite(sqlite, _) = self {
            sqlite.status_changed(client);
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
    home: Option<Home>,
    /// Each home has a folder of its own, since the app takes a moment to let go of the last.
    homes: u32,
    /// What a member who shares has in place of that.
    log: Arc<Authority>,
    earlier_keys: Keyring,
    memory: Memory,
    pub marks: Marks,
    /// The home has yet to be given those.
    lacks_marks: bool,
    is_empty: bool,
    /// Dropping it tells the app that its driver has ended.
    driving: Option<oneshot::Sender<()>>,
}

impl Device {
    /// As the member has it at the start.
    pub fn new(worker: Arc<Worker>, member: MemberNo, witness: &Witness) -> anyhow::Result<Self> {
        let mut device = Self {
            home: None,
            homes: 0,
            log: worker.homes.empty().log.clone(),
            earlier_keys: Keyring::default(),
            memory: Memory::default(),
            marks: Marks::default(),
            lacks_marks: false,
            is_empty: true,
            driving: None,
            worker,
            member,
        };
        device.restore(witness)?;
        Ok(device)
    }

    /// Goes back to how it was at the start.
    pub fn restore(&mut self, witness: &Witness) -> anyhow::Result<()> {
        self.wipe()?;
        let (run, start) = (&self.worker.run, self.worker.homes.of(self.member));
        if start.log.genesis().is_none() {
            return Ok(());
        }
        // A member has read all that came before it was last online.
        let origin = run.plan.members[self.member as usize].origin;
        self.marks = Marks::all_read_until(run.past.last_online_ms(origin));
        (self.is_empty, self.lacks_marks) = (false, true);
        witness.note(|recorder, _| start.records.iter().for_each(|write| recorder.stored(write)));
        let Some(home) = &self.home else {
            (self.log, self.earlier_keys) = (start.log.clone(), start.earlier_keys.clone());
            start.records.iter().for_each(|write| self.memory.write(write.clone()));
            return Ok(());
        };
        let address = run.past.address();
        uncharged(|| {
            start.store(&home.folder_of(address.community), home.identity().key(), address)
        })
    }

    pub fn wipe(&mut self) -> anyhow::Result<()> {
        (self.log, self.memory) = (self.worker.homes.empty().log.clone(), Memory::default());
        self.earlier_keys = Keyring::default();
        (self.marks, self.lacks_marks, self.is_empty) = (Marks::default(), false, true);
        let plan = &self.worker.run.plan;
        if plan.members[self.member as usize].unshared {
            self.homes += 1;
            let folder = self.worker.disks.path().join(format!("{}-{}", self.member, self.homes));
            let key = hex::encode(plan.seed().identity(self.member).secret().0);
            let (name, identity) = (member_name(self.member), Identity::import(&key, None)?);
            self.home = Some(Home::create(folder, &name, identity, None)?);
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.is_empty
    }

    /// For a member who shares.
    pub fn open_memory(&mut self) -> (Store, Saved) {
        let saved = Saved::new(self.log.clone(), self.memory.records());
        let saved = Saved { keyring: self.earlier_keys.clone(), ..saved };
        (Store::Memory(std::mem::take(&mut self.memory)), saved)
    }

    /// For one who does not. `drive` must run the client, and give its handle.
    pub fn open_app(
        &mut self,
        witness: &Witness,
        (duty, now): (Duty, Now),
        drive: impl FnOnce(Client, Store, Box<dyn Sink>) -> Handle,
    ) -> anyhow::Result<App> {
        let home = self.home.clone().expect("an unshared member has a home");
        let (unannounced, (driving, ended)) = (Unannounced::default(), oneshot::channel());
        let overhear = self.overhearer(witness.clone(), unannounced.clone());
        let drive = |client, sqlite, sink| {
            (
                async { _ = ended.await },
                drive(client, Store::Sqlite(Box::new(sqlite), unannounced), sink),
            )
        };
        let address = self.worker.run.past.address().clone();
        let community = Community::open_driven(&home, address, duty, now, overhear, drive)?;
        self.driving = Some(driving);
        let marks = (self.worker.run.plan.channels(), self.marks.all);
        let marks = std::mem::take(&mut self.lacks_marks).then_some(marks);
        Ok(App::new(home, community, witness.clone(), marks))
    }

    fn overhearer(
        &self,
        witness: Witness,
        unannounced: Unannounced,
    ) -> impl Fn(&Update) + Send + Sync + use<> {
        let (worker, member) = (self.worker.clone(), self.member);
        move |update| match update {
            Update::Posted { post, .. } => {
                let message =
                    unannounced.lock().unwrap_or_else(PoisonError::into_inner).remove(&post.id);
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
        }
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
                (self.is_empty, self.driving) = (false, None);
            }
        }
        Ok(())
    }
}
