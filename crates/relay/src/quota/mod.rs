//! Shares the disk out, so that nobody can take it from the others. docs/reference/passes.md has the rules.
//!
//! On an open relay each IP address gets a part of the room that it finds. A relay that lists communities gives each a share, and
//! everyone else a small common one. The `ledger` does the sums, and a `community` knows whose keys spend its share.

#[cfg(feature = "kafka")]
mod clustered;
mod community;
mod ledger;
mod saved;

use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use folkmoot_feeds::{Envelope, Key, Listing, Pass};
use parking_lot::{Mutex, RwLock};

#[cfg(feature = "kafka")]
pub use self::clustered::Spent;
pub use self::community::Carried;
use self::community::{Community, Right};
use self::ledger::{Account, Cost, Lack, Ledger, Pool};
pub use self::ledger::{Extract, Part};
use self::saved::Saved;
pub use self::saved::{FILE_NAME, is_saved_in};
use crate::config::Config;
use crate::error::{Error, Refusal};
use crate::event::{Event, Verified, unix_now};
use crate::limits::Limits;

/// An event pays this much for each of its index entries beyond the usual few, which is about what one takes on the disk.
const ENTRY_BYTES: usize = 128;
const FREE_ENTRIES: usize = 8;

/// With its indexes, an event takes up to this many times its cost on the disk.
const DISK_BYTES_PER_BYTE: u64 = 2;

/// Expired bytes are given back in so many steps over the time of retention.
const RETENTION_STEPS: u64 = 32;
/// Without retention they are grouped too, in case it is set later: by about an hour, or by up to this part of their age.
const SHORTEST_STEP_S: u64 = 1 << 12;
const STEPS_IN_AN_AGE: u64 = 4;

/// Strangers leave one part in so many of the common share, so that a member who lacks the current key can ask for it.
const STRAGGLERS_PART: u64 = 16;

/// How far a pass's date may be from the relay's clock.
const PASS_SLACK_S: u64 = 900;

/// A share counts as full for this long after it has refused an event.
const FULL_FOR_S: u64 = 60;

/// What was stored in this time before a crash is not counted afterwards.
const SAVE_EVERY_S: u64 = 10;

/// The keys that a connection has shown, the latest first. Staff show their own and the write key.
#[derive(Debug, Default, Clone)]
pub struct Passes(Option<Box<[Option<Key>; 2]>>);

impl Passes {
    fn show(&mut self, key: Key) {
        let keys = self.0.get_or_insert_default();
        if keys[0] != Some(key) {
            **keys = [Some(key), keys[0]];
        }
    }

    fn keys(&self) -> impl Iterator<Item = Key> {
        self.0.iter().flat_map(|keys| keys.iter().flatten().copied())
    }
}

/// What a pass has told the relay.
#[derive(Debug, Clone, Copy)]
pub enum Shown {
    Key,
    /// A key, and a listing that was taken.
    Listing,
}

/// Who is publishing.
#[derive(Debug, Clone, Copy)]
pub struct Payer<'a> {
    pub address: IpAddr,
    pub passes: &'a Passes,
}

/// Room that is held for an event. It is given back when this is dropped, unless it has been settled.
#[derive(Debug, Default)]
pub struct Charge {
    spent: Option<(Arc<Mutex<Ledger>>, Arc<Account>, Cost)>,
    is_settled: AtomicBool,
}

impl Charge {
    /// To be called before the publisher is answered, or its next event could be refused for room that nothing takes.
    pub fn settle(&self, is_stored: bool) {
        self.settle_less(if is_stored { 0 } else { u64::MAX });
    }

    /// The same for an event that has taken the place of another, and pays only for what it adds.
    pub fn settle_replacing(&self, replaced: &Event) {
        self.settle_less(bytes_of(replaced));
    }

    fn settle_less(&self, bytes: u64) {
        if let Some((ledger, account, cost)) = &self.spent
            && !self.is_settled.swap(true, Relaxed)
            && bytes > 0
        {
            ledger.lock().refund(account, Cost { bytes: bytes.min(cost.bytes), ..*cost });
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.settle(false);
    }
}

/// How full one part of a community's share is, or the common share.
#[derive(Debug, Clone, Copy)]
pub struct Usage {
    pub of: Option<(Key, Part)>,
    pub used_bytes: u64,
    pub size_bytes: u64,
}

/// What the staff of a community have told the relay so far.
#[derive(Debug, Clone, Copy)]
pub struct Listed {
    pub owner: Key,
    pub staff: usize,
    pub has_write_key: bool,
}

#[derive(Debug)]
pub struct Quotas {
    limits: Limits,
    data: PathBuf,
    /// The names under which clients reach this relay.
    urls: Vec<String>,
    /// What the unlisted spend from.
    anyone: Arc<Account>,
    /// All of the common share, for [`Right::Stragglers`].
    stragglers: Arc<Account>,
    ledger: Arc<Mutex<Ledger>>,
    communities: Mutex<Vec<Community>>,
    /// One of them is not in the file that it was opened from.
    #[cfg_attr(not(feature = "kafka"), expect(dead_code))]
    has_a_new_community: bool,
    /// Any community can list another's keys, so a key may have rights in several.
    rights: RwLock<HashMap<Key, Vec<Right>>>,
    /// Unix seconds: when the staff or members of a listed community were last refused, and a pass for another URL was last logged.
    share_refused_at: AtomicU64,
    warned_at: AtomicU64,
    /// When the file has to be written next, or `u64::MAX` if nothing has changed.
    save_at: AtomicU64,
    /// Everything dated before this has been given back, or without retention regrouped.
    horizon: AtomicU64,
    /// A listing has changed somebody's rights since the file was written.
    has_unsaved_rights: AtomicBool,
    /// Held while the file is written.
    saving: Mutex<()>,
}

impl Quotas {
    /// `own_url` is the relay's name if the operator gives none.
    pub fn open(config: &Config, own_url: String) -> Result<Self, Error> {
        let (Saved { ledger, mut listings, counted_below, mut write_keys }, now) =
            (Saved::read(&config.data)?, unix_now());
        let mut ledger = Ledger::from(ledger);
        ledger.counted_below = counted_below;
        let has_a_new_community = config.carried.iter().any(|it| !listings.contains_key(&it.owner));
        let community = |carried: &Carried| {
            Community::new(
                carried.clone(),
                listings.remove(&carried.owner).unwrap_or_default(),
                write_keys.remove(&carried.owner).unwrap_or_default(),
                now,
            )
        };
        let communities = Vec::from_iter(config.carried.iter().map(community));
        let common = |size| Account { pool: Pool::Common, size: Some(size), keys: vec![] };
        let common_bytes = config.limits.common_share_bytes;
        let anyone = match communities.is_empty() {
            true => Account { pool: Pool::Open, size: None, keys: vec![] },
            false => common(common_bytes - common_bytes / STRAGGLERS_PART),
        };
        Ok(Self {
            limits: config.limits.clone(),
            data: config.data.clone(),
            urls: if config.urls.is_empty() { vec![own_url] } else { config.urls.clone() },
            anyone: anyone.into(),
            stragglers: common(common_bytes).into(),
            ledger: Arc::new(Mutex::new(ledger)),
            rights: RwLock::new(rights_in(&communities)),
            communities: Mutex::new(communities),
            has_a_new_community,
            share_refused_at: 0.into(),
            warned_at: 0.into(),
            save_at: u64::MAX.into(),
            horizon: 0.into(),
            has_unsaved_rights: false.into(),
            saving: Mutex::default(),
        })
    }

    fn lists_communities(&self) -> bool {
        self.anyone.pool == Pool::Common
    }

    /// `None` unless `event` is a pass, which is for the relay alone. Its key is kept even if nobody has listed it yet.
    pub fn take_pass(
        &self,
        event: &Verified,
        passes: &mut Passes,
    ) -> Result<Option<Shown>, Refusal> {
        let is_pass =
            event.envelope.as_ref().is_some_and(|each| each.ephemeral && each.addresses.is_empty());
        if !is_pass || !self.lists_communities() {
            return Ok(None);
        }
        let envelope =
            str::from_utf8(&event.json).ok().and_then(|json| Envelope::from_json(json).ok());
        let pass = envelope.and_then(|(_, envelope)| Some((Pass::of(&envelope)?, envelope)));
        let (Pass { relay, listing }, envelope) =
            pass.ok_or_else(|| Refusal::malformed("that is not a pass"))?;
        let (signer, now) = (Key(event.author), unix_now());
        if !self.urls.iter().any(|url| is_same_url(url, &relay)) {
            if self.rights.read().contains_key(&signer)
                && self.warned_at.swap(now, Relaxed) + FULL_FOR_S < now
            {
                tracing::warn!(
                    ?relay,
                    "a listed key showed a pass for another URL; if that is this relay, give it as --url"
                );
            }
            return Err(Refusal::PassForAnotherRelay);
        } else if event.position.created_at().abs_diff(now) > PASS_SLACK_S {
            return Err(Refusal::malformed("the pass is dated too far from now"));
        }
        passes.show(signer);
        let is_taken = listing.is_some_and(|listing| self.take_shown(&envelope, &listing));
        Ok(Some(if is_taken { Shown::Listing } else { Shown::Key }))
    }

    /// Takes the `listing` of a pass, after any appointments that it encloses. Returns whether any community has taken either.
    fn take_shown(&self, pass: &Envelope, listing: &Listing) -> bool {
        let appointed = Pass::enclosed_in(pass).and_then(|enclosed| {
            let (owner, appointed) = (enclosed.author, Pass::appointed_by(&enclosed)?);
            let is_news =
                self.communities.lock().iter().any(|it| it.lacks_appointments(owner, &appointed));
            (is_news && enclosed.is_authentic()).then_some((owner, appointed))
        });
        let has_appointed = appointed.is_some_and(|(owner, appointed)| {
            self.change_rights(|each, now| each.take_appointments(owner, &appointed, now))
        });
        self.take_listing(pass.author, listing) || has_appointed
    }

    /// Returns whether any community has taken it.
    pub fn take_listing(&self, signer: Key, listing: &Listing) -> bool {
        self.change_rights(|each, now| each.take(signer, listing, now))
    }

    fn change_rights(&self, take: impl Fn(&mut Community, u64) -> bool) -> bool {
        let (mut communities, now) = (self.communities.lock(), unix_now());
        let taken = communities.iter_mut().map(|each| take(each, now));
        if !taken.fold(false, |any, taken| any | taken) {
            return false;
        }
        self.save_at.store(0, Relaxed);
        let rights = rights_in(&communities);
        self.has_unsaved_rights.fetch_or(rights != *self.rights.read(), Relaxed);
        *self.rights.write() = rights;
        true
    }

    /// Whether it is part of a listed community's log or keys, by one of its staff.
    pub fn is_by_listed_staff(&self, event: &Event) -> bool {
        let is_staff =
            |rights: &Vec<Right>| rights.iter().any(|each| matches!(each, Right::Staff { .. }));
        is_of_a_log(event) && self.rights.read().get(&Key(event.author)).is_some_and(is_staff)
    }

    /// Whether whoever holds `write_key` may upload a file.
    pub fn admits_upload(&self, write_key: Option<Key>) -> bool {
        let (rights, now) = (self.rights.read(), unix_now());
        let mut rights = write_key.and_then(|key| rights.get(&key)).into_iter().flatten();
        !self.lists_communities()
            || rights.any(|each| matches!(each, Right::Members { until, .. } if now < *until))
    }

    /// Holds room for `event`. `quota_left` is what `max_storage_bytes` leaves.
    pub fn charge(
        &self,
        payer: Payer<'_>,
        event: &Verified,
        quota_left: u64,
        now: u64,
    ) -> Result<Charge, Refusal> {
        let part =
            self.limits.storage_per_client.filter(|_| self.limits.connections_per_client.is_some());
        if part.is_none() && !self.lists_communities() {
            return Ok(Charge::default());
        }
        let cost = Cost {
            client: part.map(|part| (network_of(payer.address), part)),
            ..self.cost_of(event, now)
        };
        let spend = |account: &Arc<Account>, cost| {
            self.ledger.lock().spend(account, cost, quota_left)?;
            self.save_soon(now);
            Ok(Charge {
                spent: Some((self.ledger.clone(), account.clone(), cost)),
                is_settled: false.into(),
            })
        };

        let (mut refusal, mut unlisted) = (None, &self.anyone);
        if self.lists_communities() {
            let rights = self.rights.read();
            let write_key = event.envelope.as_ref().and_then(|envelope| envelope.summary.write_key);
            let keys = [Key(event.author)].into_iter().chain(write_key).chain(payer.passes.keys());
            let held = keys.filter_map(|key| rights.get(&key)).flatten();
            for (account, is_staff) in held.flat_map(|right| accounts_of(right, event, now)) {
                // A refill is a whole community's history from one address.
                let lack = match spend(
                    account,
                    Cost { client: cost.client.filter(|_| !is_staff), ..cost },
                ) {
                    Ok(charge) => return Ok(charge),
                    Err(lack) => lack,
                };
                refusal.get_or_insert(match (lack, account.pool) {
                    (Lack::Client, _) => Refusal::ClientFull,
                    (Lack::Account, Pool::Share(_, Part::Joins)) => Refusal::InviteFull,
                    (Lack::Account, _) => Refusal::ShareFull,
                });
            }
            let under = write_key.and_then(|key| rights.get(&key));
            if under.is_some_and(|rights| rights.contains(&Right::Stragglers)) {
                unlisted = &self.stragglers;
            }
        }
        match refusal {
            Some(Refusal::ShareFull) => {
                self.share_refused_at.store(now, Relaxed);
                Err(Refusal::ShareFull)
            }
            Some(refusal) => Err(refusal),
            None => spend(unlisted, cost).map_err(|lack| match lack {
                _ if self.lists_communities() => Refusal::CommonShareFull,
                Lack::Account if quota_left < self.ledger.lock().disk_room => Refusal::QuotaFull,
                Lack::Account => Refusal::DiskFull,
                Lack::Client => Refusal::ClientFull,
            }),
        }
    }

    fn cost_of(&self, event: &Event, now: u64) -> Cost {
        let dated = event.expires.then(|| self.end_of_step(event.position.created_at(), now));
        Cost { bytes: bytes_of(event), dated, client: None }
    }

    fn end_of_step(&self, date: u64, now: u64) -> u64 {
        date.checked_next_multiple_of(self.step_s(now.saturating_sub(date))).unwrap_or(date)
    }

    /// Without retention it is a power of two, so that a step joins whole younger ones.
    fn step_s(&self, age_s: u64) -> u64 {
        match self.limits.retention {
            Some(kept) => (kept.as_secs() / RETENTION_STEPS).max(1),
            None => 1 << (age_s / STEPS_IN_AN_AGE).max(SHORTEST_STEP_S).ilog2(),
        }
    }

    /// To be called every second or so, with what the disk has free beyond its reserve.
    pub fn upkeep(&self, free_disk_bytes: u64) {
        let now = unix_now();
        self.ledger.lock().disk_room = free_disk_bytes / DISK_BYTES_PER_BYTE;
        let kept = self.limits.retention.as_ref().map(Duration::as_secs);
        let (horizon, step_s) = (now.saturating_sub(kept.unwrap_or(0)), self.step_s(0));
        if self.horizon.swap(horizon, Relaxed).div_ceil(step_s) != horizon.div_ceil(step_s) {
            match kept {
                Some(_) => self.ledger.lock().expire(horizon),
                None => self.ledger.lock().regroup(|date| self.end_of_step(date, now)),
            }
        }
        self.ledger.lock().trim();
        if self.save_at.load(Relaxed) <= now {
            self.save_or_warn();
        }
    }

    fn save_soon(&self, now: u64) {
        if self.save_at.load(Relaxed) == u64::MAX {
            self.save_at.fetch_min(now + SAVE_EVERY_S, Relaxed);
        }
    }

    pub fn save_or_warn(&self) {
        if let Err(error) = self.save() {
            tracing::warn!(%error, "cannot save the quotas");
        }
    }

    /// Writes the file, if anything has changed.
    pub fn save(&self) -> io::Result<()> {
        self.save_if(|| self.save_at.load(Relaxed) != u64::MAX)
    }

    /// Returns once everybody would have the same rights after a power cut.
    pub fn save_rights(&self) -> io::Result<()> {
        self.save_if(|| self.has_unsaved_rights.load(Relaxed))
    }

    fn save_if(&self, is_due: impl Fn() -> bool) -> io::Result<()> {
        let _saving = self.saving.lock();
        if !is_due() {
            return Ok(());
        }
        let communities = self.communities.lock();
        self.save_at.store(u64::MAX, Relaxed);
        let had_unsaved_rights = self.has_unsaved_rights.swap(false, Relaxed);
        let listings = |each: &Community| (each.carried.owner, each.listings.clone());
        let listings = communities.iter().map(listings).collect();
        let write_keys = |each: &Community| (each.carried.owner, each.write_keys.clone());
        let write_keys = communities.iter().map(write_keys).collect();
        drop(communities);
        let ledger = self.ledger.lock();
        let counted_below = ledger.counted_below;
        let saved = Saved { ledger: ledger.extract(), listings, counted_below, write_keys };
        drop(ledger);
        saved.write(&self.data).inspect_err(|_| {
            self.has_unsaved_rights.fetch_or(had_unsaved_rights, Relaxed);
            self.save_soon(unix_now());
        })
    }

    /// Whether a listed community has lately been refused for want of room.
    pub fn has_a_full_share(&self) -> bool {
        unix_now() < self.share_refused_at.load(Relaxed) + FULL_FOR_S
    }

    pub fn usage(&self) -> Vec<Usage> {
        let (communities, ledger) = (self.communities.lock(), self.ledger.lock());
        let parts = communities.iter().flat_map(|Community { carried, .. }| {
            [Part::Reserve, Part::Chat, Part::Joins].map(|part| Usage {
                of: Some((carried.owner, part)),
                used_bytes: ledger.used(Pool::Share(carried.owner, part)),
                size_bytes: carried.size_of(part),
            })
        });
        let common =
            |size_bytes| Usage { of: None, used_bytes: ledger.used(Pool::Common), size_bytes };
        parts.chain(self.anyone.size.and(self.stragglers.size).map(common)).collect()
    }

    pub fn listed(&self) -> Vec<Listed> {
        let describe = |each: &Community| {
            let has_write_key =
                each.rights.iter().any(|(_, right)| matches!(right, Right::Members { .. }));
            Listed { owner: each.carried.owner, staff: each.staff_count(), has_write_key }
        };
        self.communities.lock().iter().map(describe).collect()
    }
}

/// What `right` can pay for `event` from, in the order to try, and whether as staff.
fn accounts_of<'a>(
    right: &'a Right,
    event: &Event,
    now: u64,
) -> impl Iterator<Item = (&'a Arc<Account>, bool)> + use<'a> {
    let accounts = match right {
        Right::Staff { reserve, chat } => [is_of_a_log(event).then_some(reserve), Some(chat)],
        Right::Members { chat, until } => [(now < *until).then_some(chat), None],
        Right::Invite { joins } => [Some(joins), None],
        Right::Stragglers => [None, None],
    };
    accounts
        .into_iter()
        .flatten()
        .map(move |account| (account, matches!(right, Right::Staff { .. })))
}

fn bytes_of(event: &Event) -> u64 {
    (event.json.len() + ENTRY_BYTES * event.entries().saturating_sub(FREE_ENTRIES)) as u64
}

fn is_of_a_log(event: &Event) -> bool {
    event.has_envelope_kind() && !event.expires
}

fn rights_in(communities: &[Community]) -> HashMap<Key, Vec<Right>> {
    let mut all = HashMap::<Key, Vec<Right>>::default();
    for (key, right) in communities.iter().flat_map(|community| &community.rights) {
        all.entry(*key).or_default().push(right.clone());
    }
    all
}

fn is_same_url(a: &str, b: &str) -> bool {
    a.trim_end_matches('/').eq_ignore_ascii_case(b.trim_end_matches('/'))
}

/// One subscriber may be given a whole /48.
fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 80 << 80).into(),
        address => address,
    }
}
