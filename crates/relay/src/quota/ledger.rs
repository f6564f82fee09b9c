//! Who has stored how much, and whether they may store more.
//!
//! There is one rule. Whoever spends from a pool may take only a fixed part of the room that they find there, so something is always
//! left for the next. It nests: a key's room is the pool for the keys that it has named. Switches share their buffers in this way.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;

use foldhash::HashMap;
use folkmoot_feeds::Key;
use serde::{Deserialize, Serialize};

/// The part of its room that one key may take.
const KEY_PART: f64 = 7.0 / 8.0;

/// About 10 MB. Beyond it the smaller half is forgotten, none of whom can be near a limit.
const MAX_TALLIES: usize = 65_536;

/// Only those who have stored this much are written to the disk, so most members' IP addresses never are.
const SAVED_FROM_BYTES: u64 = 1 << 20;
const MAX_SAVED_TALLIES: usize = 1_024;

/// What a part of a community's share is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Part {
    /// The log and the keys, as staff publish them.
    Reserve,
    Chat,
    /// Requests to join, from those who hold nothing but an invite.
    Joins,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pool {
    /// All the room of a relay that lists no communities.
    Open,
    /// What a relay that does list them allows everyone else.
    Common,
    /// Of the community with this owner.
    Share(Key, Part),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Holder {
    Everyone,
    Key(Key),
    Client(IpAddr),
}

/// A pool, and the keys through which it is spent. Each of them named the next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub pool: Pool,
    /// `None` if the pool is whatever the disk has left.
    pub size: Option<u64>,
    pub keys: Vec<Key>,
}

/// What one event costs.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Cost {
    pub bytes: u64,
    /// The bytes come back once everything up to this date has expired. `None` if they never do.
    pub dated: Option<u64>,
    /// The IP address that is held to a part of the room too, and that part.
    pub client: Option<(IpAddr, f64)>,
}

/// Who has run out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Lack {
    Account,
    Client,
}

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
struct Tally {
    bytes: u64,
    /// The part of that which will expire, by [`Cost::dated`].
    expiring: BTreeMap<u64, u64>,
}

#[derive(Debug, Default)]
pub struct Ledger {
    tallies: HashMap<(Pool, Holder), Tally>,
    /// The cost of the events that would fill the disk.
    pub disk_room: u64,
    /// In a cluster, what other processes charged for the records below this offset has been recorded.
    pub counted_below: u64,
}

/// The part of a ledger that is worth keeping over a restart.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Extract(Vec<((Pool, Holder), Tally)>);

impl From<Extract> for Ledger {
    fn from(Extract(tallies): Extract) -> Self {
        Self { tallies: tallies.into_iter().collect(), ..Self::default() }
    }
}

impl Extract {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Ledger {
    pub fn used(&self, pool: Pool) -> u64 {
        self.used_by(pool, Holder::Everyone)
    }

    fn used_by(&self, pool: Pool, holder: Holder) -> u64 {
        self.tallies.get(&(pool, holder)).map_or(0, |tally| tally.bytes)
    }

    /// Records `cost` if the account has room for it. A pool with no size has `quota_left`, or what the disk has.
    pub fn spend(&mut self, account: &Account, cost: Cost, quota_left: u64) -> Result<(), Lack> {
        let pool = account.pool;
        let narrow = |room: u64, holder, part: f64| {
            let used = self.used_by(pool, holder);
            ((room.saturating_add(used) as f64 * part) as u64).saturating_sub(used)
        };
        let free = quota_left.min(self.disk_room);
        let left = account.size.map_or(free, |size| size.saturating_sub(self.used(pool)));
        let room =
            account.keys.iter().fold(left, |room, &key| narrow(room, Holder::Key(key), KEY_PART));
        if room < cost.bytes {
            return Err(Lack::Account);
        }
        if let Some((at, part)) = cost.client
            && narrow(room, Holder::Client(at), part) < cost.bytes
        {
            // Of the last few bytes nobody's part is enough, and that is no fault of the address.
            let has_had_much = self.used_by(pool, Holder::Client(at)) > room;
            return Err(if has_had_much { Lack::Client } else { Lack::Account });
        }
        self.record(account, cost);
        Ok(())
    }

    pub fn record(&mut self, account: &Account, cost: Cost) {
        self.disk_room = self.disk_room.saturating_sub(cost.bytes);
        for holder in holders(account, cost) {
            let tally = self.tallies.entry((account.pool, holder)).or_default();
            tally.bytes += cost.bytes;
            if let Some(date) = cost.dated {
                *tally.expiring.entry(date).or_default() += cost.bytes;
            }
        }
    }

    /// Takes back what [`Self::spend`] recorded, unless that has expired or been forgotten meanwhile.
    pub fn refund(&mut self, account: &Account, cost: Cost) {
        self.disk_room = self.disk_room.saturating_add(cost.bytes);
        for holder in holders(account, cost) {
            let Some(tally) = self.tallies.get_mut(&(account.pool, holder)) else { continue };
            let mut bytes = cost.bytes.min(tally.bytes);
            if let Some(date) = cost.dated {
                let held = tally.expiring.remove(&date).unwrap_or(0);
                bytes = bytes.min(held);
                tally.expiring.extend((held > bytes).then_some((date, held - bytes)));
            }
            tally.bytes -= bytes;
        }
    }

    /// Gives back what was dated before `horizon`.
    pub fn expire(&mut self, horizon: u64) {
        self.tallies.retain(|_, tally| {
            let kept = tally.expiring.split_off(&horizon);
            let gone: u64 = std::mem::replace(&mut tally.expiring, kept).into_values().sum();
            tally.bytes = tally.bytes.saturating_sub(gone);
            tally.bytes > 0
        });
    }

    /// Moves what will expire to the dates that `later` gives.
    pub fn regroup(&mut self, later: impl Fn(u64) -> u64) {
        for tally in self.tallies.values_mut() {
            if tally.expiring.keys().any(|&date| later(date) != date) {
                for (date, bytes) in std::mem::take(&mut tally.expiring) {
                    *tally.expiring.entry(later(date)).or_default() += bytes;
                }
            }
        }
    }

    /// Bounds the memory that very many addresses can take.
    pub fn trim(&mut self) {
        if self.tallies.len() > MAX_TALLIES {
            self.tallies = self.largest(MAX_TALLIES / 2, 0).0.into_iter().collect();
        }
    }

    pub fn extract(&self) -> Extract {
        self.largest(MAX_SAVED_TALLIES, SAVED_FROM_BYTES)
    }

    /// The total of every pool, and up to `most` of the other tallies.
    /// How full each pool is. It names no key or address.
    #[cfg(feature = "kafka")]
    pub fn totals(&self) -> Extract {
        self.largest(0, 0)
    }

    /// Doing this twice changes nothing, nor does doing it to the ledger that they came from.
    #[cfg(feature = "kafka")]
    pub fn raise_to(&mut self, Extract(tallies): &Extract) {
        for ((pool, holder), tally) in tallies {
            if self.used_by(*pool, *holder) < tally.bytes {
                self.tallies.insert((*pool, *holder), tally.clone());
            }
        }
    }

    fn largest(&self, most: usize, least_bytes: u64) -> Extract {
        let weight = |(_, holder): &(Pool, Holder), tally: &Tally| match holder {
            Holder::Everyone => u64::MAX,
            _ => tally.bytes,
        };
        let large = self.tallies.iter().filter(|(name, tally)| weight(name, tally) >= least_bytes);
        let mut large = Vec::from_iter(large);
        large.sort_unstable_by_key(|(name, tally)| Reverse(weight(name, tally)));
        let pools = large.partition_point(|((_, holder), _)| *holder == Holder::Everyone);
        let chosen = large.into_iter().take(pools + most);
        Extract(chosen.map(|(&name, tally)| (name, tally.clone())).collect())
    }
}

fn holders(account: &Account, cost: Cost) -> impl Iterator<Item = Holder> {
    let everyone = account.size.map(|_| Holder::Everyone);
    let keys = account.keys.iter().copied().map(Holder::Key);
    everyone.into_iter().chain(keys).chain(cost.client.map(|(at, _)| Holder::Client(at)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEPT: Cost = Cost { bytes: 1, dated: None, client: None };

    fn account(keys: &[u8]) -> Account {
        let keys = keys.iter().map(|&key| Key([key; 32])).collect();
        Account { pool: Pool::Common, size: Some(6_400), keys }
    }

    fn fill(ledger: &mut Ledger, account: &Account, cost: Cost) -> usize {
        (0..).take_while(|_| ledger.spend(account, cost, 0).is_ok()).count()
    }

    #[test]
    fn any_number_of_keys_that_one_key_names_leave_room_for_its_peers_and_seniors() {
        let mut ledger = Ledger::default();
        let taken: usize =
            (10..200).map(|puppet| fill(&mut ledger, &account(&[1, 2, puppet]), KEPT)).sum();
        assert!((4_890..=4_900).contains(&taken), "{taken}");
        assert!(fill(&mut ledger, &account(&[1, 3]), KEPT) > 600);
        assert!(fill(&mut ledger, &account(&[1]), KEPT) > 80);
        assert!(fill(&mut ledger, &account(&[]), KEPT) >= 800);
        assert_eq!(ledger.used(Pool::Common), 6_400);
    }

    #[test]
    fn bytes_come_back_once_by_a_refund_or_by_expiry_and_the_kept_never_expire() {
        let (mut ledger, account) = (Ledger::default(), account(&[1]));
        let [early, late] = [10, 20].map(|date| Cost { bytes: 100, dated: Some(date), ..KEPT });
        for cost in [KEPT, early, early, late] {
            ledger.spend(&account, cost, 0).unwrap();
        }
        ledger.refund(&account, early);
        assert_eq!(ledger.used(Pool::Common), 201);
        ledger.expire(20);
        ledger.refund(&account, early);
        assert_eq!(ledger.used(Pool::Common), 101);
        ledger.expire(u64::MAX);
        assert_eq!(ledger.used(Pool::Common), 1);
    }

    #[test]
    fn a_crowd_of_addresses_does_not_make_it_forget_the_one_that_stored_most() {
        let (mut ledger, open) =
            (Ledger::default(), Account { pool: Pool::Open, size: None, keys: vec![] });
        let from = |host: u32, bytes| Cost {
            bytes,
            client: Some((IpAddr::V4(host.into()), 0.75)),
            ..KEPT
        };
        ledger.disk_room = u64::MAX;
        ledger.spend(&open, from(0, 3 << 20), 4 << 20).unwrap();
        (1..100_000).for_each(|host| ledger.spend(&open, from(host, 1), 1 << 20).unwrap());
        ledger.trim();
        assert_eq!(ledger.tallies.len(), MAX_TALLIES / 2);
        let mut ledger = Ledger { disk_room: u64::MAX, ..ledger.extract().into() };
        assert_eq!(ledger.tallies.len(), 1);
        assert_eq!(ledger.spend(&open, from(0, 1), 1 << 20), Err(Lack::Client));
    }
}
