//! Who may transfer how much: the places for transfers, and each address's daily allowance.

use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Denial;
use super::limits::{MAX_TRANSFERS_PER_CLIENT, PLACE_PATIENCE};
use crate::listener::client_at;
use crate::rate::Bucket;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Places for one kind of transfer. One address has only a few, so that its slow transfers cannot take them all.
#[derive(Debug)]
pub struct Places {
    all: Arc<Semaphore>,
    per_client: usize,
    by_client: Mutex<HashMap<IpAddr, Weak<Semaphore>>>,
}

pub type Place = [OwnedSemaphorePermit; 2];

impl Places {
    pub fn new(count: usize, limits_clients: bool) -> Self {
        let per_client = if limits_clients { MAX_TRANSFERS_PER_CLIENT } else { count };
        Self { all: Arc::new(Semaphore::new(count)), per_client, by_client: Mutex::default() }
    }

    pub async fn take(&self, client: IpAddr) -> Result<Place, Denial> {
        let own = self.own(client_at(client));
        let both = async {
            Some([own.acquire_owned().await.ok()?, self.all.clone().acquire_owned().await.ok()?])
        };
        tokio::time::timeout(PLACE_PATIENCE, both).await.ok().flatten().ok_or(Denial::Busy)
    }

    fn own(&self, client: IpAddr) -> Arc<Semaphore> {
        let mut by_client = self.by_client.lock();
        by_client.get(&client).and_then(Weak::upgrade).unwrap_or_else(|| {
            if by_client.len() == by_client.capacity() {
                by_client.retain(|_, own| own.strong_count() > 0);
            }
            let own = Arc::new(Semaphore::new(self.per_client));
            by_client.insert(client, Arc::downgrade(&own));
            own
        })
    }
}

/// The bytes that each address may still upload.
#[derive(Debug)]
pub struct Allowances {
    per_day: Option<u64>,
    by_client: Mutex<HashMap<IpAddr, Bucket>>,
}

impl Allowances {
    pub fn new(per_day: Option<u64>) -> Self {
        Self { per_day, by_client: Mutex::default() }
    }

    /// Fails unless the address has `needed` bytes left, and then takes `taken` of them.
    pub fn spend(&self, client: IpAddr, needed: u64, taken: u64) -> Result<(), Denial> {
        let Some(per_day) = self.per_day else { return Ok(()) };
        let (mut by_client, now) = (self.by_client.lock(), Instant::now());
        if by_client.len() == by_client.capacity() {
            by_client.retain(|_, bucket| !bucket.is_full(now));
        }
        let full = || Bucket::full(per_day as f64 / DAY.as_secs_f64(), per_day as f64, now);
        let bucket = by_client.entry(client_at(client)).or_insert_with(full);
        if !bucket.holds(needed as usize, now) {
            return Err(Denial::Allowance);
        }
        bucket.charge(taken as usize);
        Ok(())
    }
}
