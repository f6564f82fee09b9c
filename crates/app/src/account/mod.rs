//! The identity, and which of its communities are open. All of them are, for as long as the app runs.

mod communities;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::{Context, Result, ensure};
use folkmoot_protocol::ids::CommunityId;
use folkmoot_protocol::invite::{Address, LinkError, relay_url};
use folkmoot_runtime::{Duty, Error, Home, Identity, Snapshot, StoredKey};
use folkmoot_session::api::{
    self, AccountCall, BackedUp, Backup, BackupSaved, DeviceCall, Id, Preview, Push,
};
use folkmoot_session::names::Listing;
use serde_json::{Value, json};

use self::communities::{Link, Unopened, watch_home};
use super::audience::Audience;
use super::devices::{Devices, Grant, Linking, keep_in_step};
use super::seat::{Followers, Seat};
use super::{Pushes, blocking, lock};

/// How what could give the key away reaches the member. With `moot app` it must not cross the API, whose token could be stolen.
#[derive(Debug, Clone, Copy)]
pub struct Host {
    /// Saves a backup of the given home where the member will find it, and says where.
    pub save_backup: fn(&Path, &Backup) -> Result<PathBuf>,
    /// Shows the code that links a device, or gives it back for the page to show.
    pub show_code: fn(String) -> Option<String>,
    /// Ends the program, if a call may. The site's page ends its workers by itself.
    pub lock: Option<fn()>,
}

pub struct Account {
    folder: PathBuf,
    /// Whether the folder held an identity at the start that needed a passphrase.
    locked: bool,
    /// The passphrase that the app was started with, until there is an identity to put under it.
    first_passphrase: Mutex<Option<String>>,
    home: OnceLock<(Home, Arc<Devices>)>,
    has_entered: tokio::sync::Notify,
    linking: Linking,
    is_closed: AtomicBool,
    is_locking: AtomicBool,
    seats: Mutex<Vec<Arc<Seat>>>,
    audience: Mutex<Audience>,
    unopened: Mutex<BTreeMap<CommunityId, Unopened>>,
    reopenings: Mutex<folkmoot_runtime::Reopenings>,
    followers: Mutex<BTreeMap<CommunityId, Arc<Followers>>>,
    /// The name that the communities were last told. Held while they are.
    name_in_use: tokio::sync::Mutex<String>,
    pub(crate) pushes: Pushes,
    pushed: Mutex<Option<api::Account>>,
    host: Host,
    /// The last backup that may not have reached the member: where it is, and the communities in it.
    uncounted_backup: Mutex<Option<(String, Vec<Address>)>>,
    /// Held through each call, so that two tabs cannot both open one community.
    turn: tokio::sync::Mutex<()>,
}

impl Account {
    pub async fn open(folder: &Path, passphrase: Option<String>, host: Host) -> Result<Arc<Self>> {
        let home = Home::unlock(folder, passphrase.clone()).await;
        let account = Arc::new(Self {
            folder: folder.into(),
            locked: matches!(home, Err(Error::Locked)),
            first_passphrase: Mutex::new(passphrase),
            home: OnceLock::new(),
            has_entered: tokio::sync::Notify::new(),
            linking: Linking::default(),
            is_closed: AtomicBool::new(false),
            is_locking: AtomicBool::new(false),
            seats: Mutex::default(),
            audience: Mutex::default(),
            unopened: Mutex::default(),
            reopenings: Mutex::default(),
            followers: Mutex::default(),
            name_in_use: tokio::sync::Mutex::default(),
            pushes: Pushes::default(),
            pushed: Mutex::default(),
            host,
            uncounted_backup: Mutex::default(),
            turn: tokio::sync::Mutex::default(),
        });
        match home {
            Err(Error::NoIdentity | Error::Locked) => {}
            home => account.enter(home?, None).await?,
        }
        Ok(account)
    }

    async fn enter(self: &Arc<Self>, home: Home, grant: Option<&Grant>) -> Result<()> {
        ensure!(self.home.get().is_none(), "an identity is already open");
        lock(&self.first_passphrase).take();
        for listing in home.communities()? {
            self.open_community(&home, listing.id, listing.name).await;
        }
        let devices = Arc::new(Devices::open(home.clone()));
        grant.inspect(|grant| grant.introduce(&devices));
        _ = self.home.set((home, devices.clone()));
        let is_opening = grant.is_none() && !self.seats().is_empty();
        crate::spawn(keep_in_step(Arc::downgrade(self), devices, is_opening));
        crate::spawn(watch_home(Arc::downgrade(self)));
        self.has_entered.notify_waiters();
        Ok(())
    }

    /// Waits until the account is open. It is for [`Self::inherit`], and no call of the API gives it.
    pub async fn key_for_heir(&self) -> String {
        loop {
            let entered = self.has_entered.notified();
            match self.home() {
                Ok(home) => return home.identity().nsec(),
                Err(_) => entered.await,
            }
        }
    }

    /// Unlocks the home with the key of the program that last had it open. It stays locked if that is not its key.
    pub async fn inherit(self: &Arc<Self>, key: &str) {
        let enter = async {
            self.enter(Home::resume(&self.folder, Identity::import(key, None)?)?, None).await
        };
        if self.locked
            && let Err(error) = enter.await
        {
            tracing::warn!("the home stays locked: {error}");
        }
    }

    fn entered(&self) -> Result<&(Home, Arc<Devices>)> {
        let missing = if self.locked { Error::Locked } else { Error::NoIdentity };
        Ok(self.home.get().ok_or(missing)?)
    }

    fn home(&self) -> Result<Home> {
        Ok(self.entered()?.0.clone())
    }

    pub(crate) fn devices(&self) -> Result<&Arc<Devices>> {
        Ok(&self.entered()?.1)
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.load(Ordering::Relaxed)
    }

    /// The relays of the communities that the member is in.
    fn relays(&self) -> BTreeSet<String> {
        self.seats().iter().flat_map(|seat| seat.relays()).collect()
    }

    pub(crate) fn seats(&self) -> Vec<Arc<Seat>> {
        lock(&self.seats).clone()
    }

    /// Tells every seat how the audience stands after `change`.
    pub(crate) fn review_audience(&self, change: impl FnOnce(&mut Audience)) {
        let mut audience = lock(&self.audience);
        change(&mut audience);
        self.seats().iter().for_each(|seat| seat.set_wanted(audience.wanted(seat.community.id())));
    }

    pub(crate) fn seat(&self, id: CommunityId) -> Result<Arc<Seat>> {
        let seat = lock(&self.seats).iter().find(|seat| seat.community.id() == id).cloned();
        let why = || lock(&self.unopened).get(&id).map(|it| it.why.clone());
        if let Some(error) = seat.as_ref().and_then(|seat| seat.community.failure()) {
            return Err(error.into());
        }
        seat.with_context(|| why().unwrap_or_else(|| "this home has no such community".into()))
    }

    fn summary(&self) -> api::Account {
        let unopened = lock(&self.unopened).clone();
        match self.home.get() {
            _ if self.is_locking.load(Ordering::Relaxed) => api::Account::Locked,
            None if self.locked => api::Account::Locked,
            None => api::Account::Absent,
            Some((home, devices)) => api::Account::Ready {
                name: home.name(),
                npub: home.identity().npub(),
                protected: home.is_protected(),
                keeps_apart: home.keeps_apart(),
                communities: self.seats().iter().map(|seat| seat.id()).collect(),
                unopened_ids: unopened.keys().copied().map(Id).collect(),
                damaged_ids: unopened
                    .iter()
                    .filter(|it| it.1.damage.is_some())
                    .map(|it| Id(*it.0))
                    .collect(),
                unopened: unopened.into_values().map(|it| it.why).collect(),
                backed_up: home.backed_up().into_iter().map(Id).collect(),
                backed_up_relays: home
                    .backed_up_relays()
                    .into_iter()
                    .map(|(id, relays)| (id.to_string(), relays))
                    .collect(),
                restorable: devices.restorable(&self.relays()).into_iter().map(Id).collect(),
                asked_elsewhere: devices.asked_elsewhere().into_iter().map(Id).collect(),
                unchecked: devices.unchecked().into_iter().map(Id).collect(),
                other_devices: devices.others(),
                settings: devices.settings(),
            },
        }
    }

    /// All that a connection needs to be told if it has been told nothing. The account comes last.
    pub async fn state(&self) -> Vec<Push> {
        let mut pushes = Vec::new();
        for seat in self.seats() {
            pushes.extend(seat.state().await);
        }
        pushes.push(Push::Account { account: self.summary() });
        pushes
    }

    pub async fn answer(self: &Arc<Self>, call: AccountCall) -> Result<Value> {
        let _turn = self.turn.lock().await;
        let result = self.perform(call).await;
        lock(&self.pushed).take();
        self.push_summary();
        result
    }

    /// These wait for the relays or for another device, so they take their turn only to change something.
    pub(crate) async fn answer_device(self: &Arc<Self>, call: DeviceCall) -> Result<Value> {
        match call {
            DeviceCall::OfferLink { current } => {
                self.home_given(current).await?;
                // A community may just have corrected the clock.
                self.devices()?.look_around(self).await;
                let relays = Vec::from_iter(self.relays());
                let code = self.linking.offer(self.devices()?, &relays).await?;
                return Ok(json!((self.host.show_code)(code)));
            }
            DeviceCall::ConfirmLink { digits } => self.linking.confirm(self, &digits).await?,
            DeviceCall::AwaitReceipt => self.linking.receipt().await?,
            DeviceCall::WithdrawLink => self.linking.withdraw().await,
            DeviceCall::RequestLink { code } => {
                ensure!(!self.locked && self.home.get().is_none(), "this device has an account");
                return Ok(json!(self.linking.request(&code).await?));
            }
            DeviceCall::AwaitLink => {
                let grant = self.linking.granted().await?;
                let turn = self.turn.lock().await;
                let (folder, name) = (self.folder.clone(), grant.name.clone());
                let identity = Identity::import(&grant.key, None)?;
                let key = self.to_store(identity, None).await?;
                let home = blocking(move || Home::create_with(&folder, &name, key)).await??;
                self.enter(home, Some(&grant)).await?;
                drop(turn);
                let devices = self.devices()?;
                devices.store().await?;
                tokio::join!(devices.apply(self), self.linking.acknowledge()).0?;
            }
            DeviceCall::Restore { from } => {
                let relays = match Link::parse(&from) {
                    Err(LinkError::WrongPrefix(_)) => vec![relay_url(&from)?],
                    link => link?.address().relays.clone(),
                };
                return Ok(json!(self.devices()?.restore(self, &relays).await?));
            }
            DeviceCall::SigningOut => self.devices()?.sign_out(self).await,
            DeviceCall::SyncDevices => self.devices()?.ask(),
            // Its connection has seen to it.
            DeviceCall::Hide { .. } => {}
            DeviceCall::Prefer { key, value } => self.devices()?.set(&key, value).await?,
        }
        self.push_summary();
        Ok(Value::Null)
    }

    /// Takes on what another device has done.
    pub(crate) async fn adopt(
        &self,
        name: Option<(String, u64)>,
        communities: Vec<Address>,
    ) -> Result<()> {
        let _turn = self.turn.lock().await;
        let mut outcome = Ok(());
        for address in communities {
            let id = address.community;
            if !self.is_closed()
                && self.seat(id).is_err()
                && !lock(&self.unopened).contains_key(&id)
            {
                self.devices()?.borrow(id);
                outcome = outcome.and(self.join(Link::Address(address)).await.map(drop));
            }
        }
        if let Some((name, named_ms)) = name {
            let adopted = self.home()?.adopt_name(&name, named_ms).map_err(Into::into);
            outcome = outcome.and(adopted).and(self.reread_profile().await);
        }
        self.push_summary();
        outcome
    }

    async fn rename(&self, name: &str) -> Result<()> {
        self.home()?.set_name(name)?;
        self.reread_profile().await
    }

    /// Only if it has changed.
    pub(crate) fn push_summary(&self) {
        let (mut pushed, summary) = (lock(&self.pushed), self.summary());
        if pushed.replace(summary.clone()).as_ref() != Some(&summary) {
            self.pushes.send(Push::Account { account: summary });
        }
    }

    async fn perform(self: &Arc<Self>, call: AccountCall) -> Result<Value> {
        match call {
            AccountCall::Start { name, key, passphrase, addresses } => {
                let addresses = addresses.iter().flatten().map(|address| address.parse());
                let addresses: Vec<Address> =
                    addresses.collect::<Result<_, _>>().context("the backup is damaged")?;
                let key = match key {
                    Some(key) => self.imported(key, passphrase).await?,
                    None => self.to_store(Identity::generate(), passphrase).await?,
                };
                let folder = self.folder.clone();
                self.enter(blocking(move || Home::create_with(&folder, &name, key)).await??, None)
                    .await?;
                // First, so that whatever is not opened now is found in the list on those relays.
                let mut outcome =
                    self.home()?.set_backed_up(addresses.clone()).map_err(anyhow::Error::from);
                for address in addresses {
                    self.devices()?.borrow(address.community);
                    outcome = outcome.and(self.join(Link::Address(address)).await.map(drop));
                }
                self.devices()?.ask();
                outcome?;
            }
            AccountCall::Unlock { passphrase, key } => {
                let home = match key {
                    Some(key) => {
                        let (folder, key) =
                            (self.folder.clone(), self.imported(key, Some(passphrase)).await?);
                        blocking(move || Home::reset_passphrase(&folder, key)).await??
                    }
                    None => Home::unlock(&self.folder, Some(passphrase)).await?,
                };
                self.enter(home, None).await?;
            }
            AccountCall::Lock => {
                let lock =
                    self.host.lock.context("this program cannot be locked. Stop it instead")?;
                self.reread_profile().await?;
                ensure!(self.home()?.is_protected(), "there is no passphrase to lock it with");
                lock()
            }
            AccountCall::Rename { name } => self.rename(&name).await?,
            AccountCall::KeepApart { on } => {
                let home = self.home()?;
                blocking(move || home.keep_apart(on)).await??
            }
            AccountCall::Protect { passphrase, current } => {
                self.home_given(current).await?.protect(passphrase).await?;
            }
            AccountCall::Backup { passphrase, current, uncounted } => {
                let (saved, addresses) =
                    self.backup(self.home_given(current).await?, passphrase).await?;
                match uncounted {
                    Some(true) => {
                        *lock(&self.uncounted_backup) = Some((saved.file.clone(), addresses))
                    }
                    _ => self.count_backup(addresses).await?,
                }
                return Ok(json!(saved));
            }
            AccountCall::CountBackup { file } => {
                let made = lock(&self.uncounted_backup).take_if(|(last, _)| *last == file);
                let (_, addresses) = made.context("that is not the last backup that was made")?;
                self.count_backup(addresses).await?;
            }
            AccountCall::DraftKey => {
                let key = self.home()?.identity().key().secret().derive("folkmoot/1/drafts", &[]);
                return Ok(json!(key.0));
            }
            AccountCall::Preview { link } => {
                let link = Link::parse(&link)?;
                let Address { community, relays, .. } = link.address().clone();
                let name = if let Link::Invite(invite) = link { Some(invite.name) } else { None };
                return Ok(json!(Preview { community: Id(community), name, relays }));
            }
            AccountCall::Join { link } => return Ok(json!(self.join(Link::parse(&link)?).await?)),
            AccountCall::Create { name, relays } => {
                let home = self.home()?;
                let community = home.found(&name, relays, Duty::Steward).await?;
                let id = community.id();
                self.sit(&home, community, name).await?;
                return Ok(json!(id));
            }
            AccountCall::Forget { target, force } => {
                self.forget(target.0, force == Some(true)).await?
            }
        }
        Ok(Value::Null)
    }

    /// A key that came under a passphrase stays under it, at our own cost for each guess.
    async fn imported(&self, key: String, passphrase: Option<String>) -> Result<StoredKey> {
        let opened = StoredKey::open(key, passphrase.clone()).await?;
        self.to_store(opened.identity().clone(), passphrase).await
    }

    async fn to_store(&self, identity: Identity, given: Option<String>) -> Result<StoredKey> {
        let given = given.filter(|words| Identity::is_passphrase(words));
        let passphrase = given.or_else(|| lock(&self.first_passphrase).clone());
        Ok(StoredKey::new(identity, passphrase).await?)
    }

    /// The home, for a caller who knows its passphrase if it has one. An unlocked app is no proof of that.
    async fn home_given(&self, passphrase: Option<String>) -> Result<Home> {
        self.reread_profile().await?;
        self.home()?.check_passphrase(passphrase).await?;
        self.home()
    }

    async fn backup(&self, home: Home, passphrase: String) -> Result<(BackupSaved, Vec<Address>)> {
        ensure!(!passphrase.is_empty(), "a backup needs a passphrase");
        let on_disk = async { anyhow::Ok(self.reread_home().await.map(|()| home.communities())??) };
        let listings = on_disk.await.unwrap_or_else(|error| {
            tracing::warn!("the backup has only the communities that are open: {error}");
            let listing = |seat: &Arc<Seat>| Listing {
                id: seat.community.id(),
                name: seat.known_as.clone(),
                former_names: Vec::new(),
            };
            self.seats().iter().map(listing).collect()
        });
        let (mut addresses, mut communities) = (Vec::new(), Vec::new());
        for Listing { id, name, .. } in listings {
            let (current, address) = match self.seat(id) {
                Ok(seat) => {
                    let Snapshot { view, address, .. } = seat.community.snapshot().await?;
                    (Some(view.name()).filter(|name| !name.is_empty()), Some(address))
                }
                Err(_) => (None, home.address(id).ok().flatten().or(self.devices()?.address(id))),
            };
            // The result says which are in.
            let Some(address) = address else { continue };
            communities
                .push(BackedUp { name: current.unwrap_or(name), address: address.to_string() });
            addresses.push(address);
        }
        let save = self.host.save_backup;
        let key = StoredKey::new(home.identity().clone(), Some(passphrase)).await?.into_text();
        blocking(move || {
            let contents = Backup { name: home.name(), key, communities };
            let file = save(home.dir(), &contents)?.display().to_string();
            let communities = contents.communities.into_iter().map(|one| one.name).collect();
            Ok((BackupSaved { file, communities }, addresses))
        })
        .await?
    }

    async fn count_backup(&self, addresses: Vec<Address>) -> Result<()> {
        let home = self.home()?;
        // A backup is needed most when the disk is failing.
        if let Err(error) = blocking(move || home.set_backed_up(addresses)).await? {
            tracing::warn!("cannot note that a backup was saved: {error}");
        }
        self.devices()?.list_requests(self).await;
        Ok(())
    }

    /// Tells every connection that the account is locked. The program must then close it, and end.
    pub fn announce_lock(&self) {
        self.is_locking.store(true, Ordering::Relaxed);
        self.push_summary();
    }

    pub async fn close(&self) -> Result<()> {
        self.is_closed.store(true, Ordering::Relaxed);
        if let Ok(devices) = self.devices()
            && let Err(error) = devices.store().await
        {
            tracing::warn!("cannot store what other devices are to be told: {error}");
        }
        let seats = self.seats();
        let closed =
            futures_util::future::join_all(seats.iter().map(|seat| seat.community.close()));
        Ok(closed.await.into_iter().collect::<Result<(), _>>()?)
    }
}

impl std::fmt::Debug for Account {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Account").field(&self.folder).finish()
    }
}
