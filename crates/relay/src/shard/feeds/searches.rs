//! Paces each address's long searches of the log. While one runs, no shard can add an envelope to it.

use std::net::IpAddr;

use foldhash::HashMap;

use crate::feeds::Millis;
use crate::limits::{SEARCH_BURST, SEARCH_VISITS_PER_MS, SHORT_SEARCH_VISITS};
use crate::listener::client_at;

/// When each address will have paid for its searches on this shard. Usually it is empty.
#[derive(Debug, Default)]
pub struct Searches(HashMap<IpAddr, Millis>);

impl Searches {
    pub fn charge(&mut self, address: IpAddr, visits: usize, now: Millis) {
        if visits > SHORT_SEARCH_VISITS {
            let paid_at = self.0.entry(client_at(address)).or_default();
            *paid_at = now.max(*paid_at) + (visits / SEARCH_VISITS_PER_MS) as Millis;
        }
    }

    /// When the address's feeds and requests may go on, unless they may now.
    pub fn paused_until(&self, address: IpAddr, now: Millis) -> Option<Millis> {
        let paid_at = self.0.get(&client_at(address))?;
        Some(paid_at.saturating_sub(SEARCH_BURST.as_millis() as Millis)).filter(|&at| at > now)
    }

    pub fn forget_paid(&mut self, now: Millis) {
        self.0.retain(|_, paid_at| *paid_at > now);
    }
}
