//! Which relays a fault befalls. `busiest-honest` is settled just before the fault starts, from the relays' metrics.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::run::{Run, cluster};
use crate::scenario::{RelayFault, Relays, Scenario};
use crate::time::{Micros, SECOND};

/// The busiest relay is the one that sent the most bytes between these times before the fault.
const MEASURED_BEFORE: [Micros; 2] = [5 * SECOND, SECOND / 2];

/// A relay that takes longer to give its metrics is down, and so not busy.
const PATIENCE: Duration = Duration::from_millis(400);

/// The relays that the fault may befall, as far as the scenario alone says.
pub fn candidates(scenario: &Scenario, fault: &RelayFault) -> Vec<usize> {
    if let Relays::Numbered(relays) = &fault.relays {
        return relays.clone();
    }
    let lies = |relay: &usize| {
        scenario.relay_faults.iter().any(|fault| {
            !fault.behaviour.is_outage()
                && matches!(&fault.relays, Relays::Numbered(relays) if relays.contains(relay))
        })
    };
    (0..scenario.population.relays).filter(|relay| !lies(relay)).collect()
}

/// The relays that the plan's fault number `index` befalls. Returns before the fault is due.
pub async fn of(run: &Run, index: usize) -> Vec<usize> {
    let scenario = &run.plan.scenario;
    let fault = &scenario.relay_faults[index];
    let candidates = candidates(scenario, fault);
    if fault.relays != Relays::BusiestHonest {
        return candidates;
    }
    let sample = async |before: Micros| {
        run.clock.sleep_until(run.plan.relay_faults[index].during.start - before).await;
        join_all(candidates.iter().map(|&relay| sent_by_all(&run.args.relays[relay]))).await
    };
    let (first, second) = (sample(MEASURED_BEFORE[0]).await, sample(MEASURED_BEFORE[1]).await);
    let sent = |n: usize| second[n].map(|bytes| bytes.saturating_sub(first[n].unwrap_or(0)));
    let busiest = (0..candidates.len()).max_by_key(|&n| sent(n)).map(|n| candidates[n]);
    Vec::from_iter(busiest.map(|relay| agree(run, index, relay)))
}

/// Processes that measure a moment apart could break a near tie differently. Those that share a folder take the
/// first one's answer, which also records it.
fn agree(run: &Run, fault: usize, relay: usize) -> usize {
    let link = run.args.out.join(format!("busiest-honest-{fault}"));
    let _taken = std::os::unix::fs::symlink(relay.to_string(), &link);
    std::fs::read_link(link).ok().and_then(|first| first.to_str()?.parse().ok()).unwrap_or(relay)
}

async fn sent_by_all(relay: &str) -> Option<u64> {
    join_all(cluster::urls(relay).map(sent_bytes)).await.into_iter().sum()
}

async fn sent_bytes(url: &str) -> Option<u64> {
    let host = url.trim_start_matches("ws://").trim_end_matches('/');
    let fetch = async {
        let mut stream = TcpStream::connect(host).await.ok()?;
        let request = format!("GET /metrics HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n");
        stream.write_all(request.as_bytes()).await.ok()?;
        let mut text = String::new();
        stream.read_to_string(&mut text).await.ok()?;
        text.lines()
            .find_map(|line| line.strip_prefix("moot_relay_sent_bytes_total ")?.parse().ok())
    };
    tokio::time::timeout(PATIENCE, fetch).await.ok()?
}
