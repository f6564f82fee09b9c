//! Brings the workers' clocks in line with that of relay 0's machine, as NTP would, and says how well.
//!
//! That relay's host answers any datagram at the relay's own port with the time.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;

use super::{Run, cluster};
use crate::time::{Micros, RunClock};

const PROBES: u64 = 24;
const PATIENCE: Duration = Duration::from_millis(250);

/// Relays that the lab did not start never answer, and that should not cost the warm-up much.
const MOST_UNANSWERED: usize = 12;

/// A probe is its number and room for the time, so that the answer is no larger than the question.
type Probe = [[u8; 8]; 2];

pub async fn serve(
    listen: SocketAddr,
    clock: RunClock,
) -> std::io::Result<std::convert::Infallible> {
    let socket = UdpSocket::bind(listen).await?;
    loop {
        let mut probe = Probe::default();
        if let Ok((16, from)) = socket.recv_from(probe.as_flattened_mut()).await {
            probe[1] = clock.now().to_le_bytes();
            // The asker tries again.
            let _ = socket.send_to(probe.as_flattened(), from).await;
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Agreement {
    /// How far our clock is behind.
    pub behind: Micros,
    /// Half of the quickest round trip, by which `behind` may be wrong.
    doubt: Micros,
}

pub async fn measure(run: &Run) -> Option<Agreement> {
    let host = cluster::first(&run.args.relays[0]).strip_prefix("ws://")?.trim_end_matches('/');
    let peer = tokio::net::lookup_host(host).await.ok()?.next()?;
    let socket = UdpSocket::bind(if peer.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).await.ok()?;
    let (mut samples, mut unanswered) = (Vec::new(), 0);
    for number in (0..PROBES).map(u64::to_le_bytes) {
        let (asked, mut answer) = (run.clock.now(), Probe::default());
        socket.send_to([number, [0; 8]].as_flattened(), peer).await.ok()?;
        let answered = async {
            while socket.recv(answer.as_flattened_mut()).await.is_err() || answer[0] != number {}
        };
        if tokio::time::timeout(PATIENCE, answered).await.is_ok() {
            let doubt = (run.clock.now() - asked) / 2;
            samples.push(Agreement {
                behind: Micros::from_le_bytes(answer[1]) - asked - doubt,
                doubt,
            });
        } else {
            unanswered += 1;
            if unanswered == MOST_UNANSWERED {
                break;
            }
        }
    }
    samples.into_iter().min_by_key(|sample| sample.doubt)
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct ClockError {
    /// How far the machine's clock was out before the run.
    pub corrected_ms: f64,
    /// The most by which this worker's times can differ from the reference, drift during the run included.
    pub bound_ms: f64,
}

impl ClockError {
    /// `afterwards` was measured with the corrected clock.
    pub fn of(before: Agreement, afterwards: Option<Agreement>) -> Self {
        let drift = afterwards.map_or(0, |after| after.behind.abs() + after.doubt);
        Self {
            corrected_ms: before.behind as f64 / 1e3,
            bound_ms: before.doubt.max(drift) as f64 / 1e3,
        }
    }
}
