//! The network between each member and the relays: latency, loss, bandwidth and partitions, and the member's clock.
//! It is imposed at the member's end, so honest relays need nothing in front of them.

mod line;
pub mod relay_lines;
pub mod source;
#[cfg(test)]
mod tests;
mod transport;

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use folkmoot_client::{Now, RelayInfo};
use folkmoot_protocol::ids::MemberKey;
use folkmoot_runtime::driver::{Clock, Connector, SystemClock};
use futures_util::future::BoxFuture;

use crate::plan::{MemberNo, Plan};
use crate::run::cluster;
use line::Line;
pub use transport::Shaped;

/// A connection attempt that gets no answer tries again this much later, as TCP does at first.
const SYN_RETRY: Duration = Duration::from_secs(1);

/// TCP's handshake, then WebSocket's.
const ROUND_TRIPS_TO_CONNECT: u32 = 2;

/// One process's share of the network.
#[derive(Debug)]
pub struct Network {
    plan: Arc<Plan>,
    urls: Vec<String>,
    /// By relay: whether a liar stands in front of it, who is told which member is calling.
    fronted: Vec<bool>,
    /// How many of the plan's partitions have begun.
    entered: AtomicUsize,
    lines: Mutex<Vec<Weak<Line>>>,
}

impl Network {
    pub fn new(plan: Arc<Plan>, urls: Vec<String>) -> Arc<Self> {
        let fronted = (0..urls.len()).map(|relay| crate::front::needed(&plan, relay)).collect();
        Arc::new(Self { plan, urls, fronted, entered: 0.into(), lines: Mutex::default() })
    }

    /// Puts the plan's partition number `index` in force, unless a later one already is.
    pub fn enter(&self, index: usize) {
        self.entered.fetch_max(index + 1, Ordering::Relaxed);
        let lines = self.lines.lock().expect("no holder panics");
        lines.iter().filter_map(Weak::upgrade).for_each(|line| line.wake());
    }

    fn reaches(&self, member: MemberNo, relay: usize) -> bool {
        let current = self.entered.load(Ordering::Relaxed).checked_sub(1);
        current.is_none_or(|index| self.plan.partitions[index].reaches(member, relay))
    }

    /// Gives a member its line. Clones of the result share the line's bandwidth.
    pub fn attach<C>(self: &Arc<Self>, member: MemberNo, key: MemberKey, inner: C) -> Access<C> {
        let line = Arc::new(Line::new(&self.plan, member, self.urls.len()));
        let mut lines = self.lines.lock().expect("no holder panics");
        lines.push(Arc::downgrade(&line));
        Access { network: self.clone(), member, key, line, inner }
    }
}

/// A member's way to the relays, and the switches on it.
#[derive(Debug, Clone)]
pub struct Access<C> {
    network: Arc<Network>,
    member: MemberNo,
    key: MemberKey,
    line: Arc<Line>,
    inner: C,
}

impl<C> Access<C> {
    pub fn clock(&self) -> SkewedClock {
        let ahead_ms = self.network.plan.members[self.member as usize].skew_ms;
        SkewedClock { true_time: SystemClock::default(), ahead_ms }
    }

    /// While set, the member's sockets stay open and it goes on sending, but nothing is read from them.
    pub fn stop_reading(&self, stopped: bool) {
        self.line.deaf.store(stopped, Ordering::Relaxed);
        self.line.wake();
    }

    /// Setting it resets every connection, and new ones are refused until it is cleared.
    pub fn cut(&self, cut: bool) {
        self.line.cut.store(cut, Ordering::Relaxed);
        self.line.cuts.fetch_add(cut.into(), Ordering::Relaxed);
        self.line.wake();
    }
}

impl<C: Connector + Clone> Connector for Access<C> {
    type Transport = Shaped<C::Transport>;

    fn connect(&self, url: &str) -> BoxFuture<'static, io::Result<(Self::Transport, RelayInfo)>> {
        let Self { network, member, key, line, inner } = self.clone();
        let relay = network.urls.iter().position(|known| known == url);
        Box::pin(async move {
            let relay = relay.ok_or(ErrorKind::HostUnreachable)?;
            let handshakes = line.round_trip(relay) * ROUND_TRIPS_TO_CONNECT;
            if !handshakes.is_zero() {
                tokio::time::sleep(handshakes).await;
            }
            while !network.reaches(member, relay) {
                tokio::time::sleep(SYN_RETRY).await;
            }
            let cuts = line.cuts.load(Ordering::Relaxed);
            if line.cut.load(Ordering::Relaxed) {
                return Err(ErrorKind::NetworkDown.into());
            }
            let url = cluster::any(&network.urls[relay]);
            let connecting = match network.fronted[relay] {
                true => inner.connect(&crate::front::url_for(url, key)),
                false => inner.connect(url),
            };
            let (transport, info) = connecting.await?;
            Ok((Shaped::new(transport, network, member, relay, line, cuts), info))
        })
    }
}

/// A wall clock that is wrong by a fixed amount.
#[derive(Debug, Clone, Copy)]
pub struct SkewedClock {
    true_time: SystemClock,
    ahead_ms: i64,
}

impl Clock for SkewedClock {
    fn now(&self) -> Now {
        let now = self.true_time.now();
        Now { unix_ms: now.unix_ms.saturating_add_signed(self.ahead_ms), ..now }
    }
}
