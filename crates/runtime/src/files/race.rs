//! Requests to several servers at once, each with a measure of whether it is keeping up.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;

use super::limits::{LEAST_PACE, Pace, TRANSFER_TICK};
use super::{Fault, Server};
use crate::Result;
use crate::host::{Instant, timeout};

/// The bytes that one request has moved.
#[derive(Debug, Clone, Default)]
pub(crate) struct Meter(Arc<AtomicU64>);

impl Meter {
    pub fn add(&self, bytes: u64) {
        self.0.fetch_add(bytes, Ordering::Relaxed);
    }
}

/// The outer error is this device's, and ends the race. The inner one is the server's.
pub(super) type Outcome<T> = Result<Result<T, Fault>>;

pub(super) struct Runner<'a, T> {
    pub server: &'a Server,
    pub began: Instant,
    pub bytes: u64,
    meter: Meter,
    lags_at: Instant,
    fails_at: Instant,
    work: BoxFuture<'a, Outcome<T>>,
}

impl<T> Runner<'_, T> {
    pub fn lags(&self) -> bool {
        self.lags_at <= Instant::now()
    }
}

pub(super) struct Race<'a, T> {
    pub runners: Vec<Runner<'a, T>>,
    brisk: Pace,
}

impl<'a, T> Race<'a, T> {
    pub fn new(brisk: Pace) -> Self {
        Self { runners: Vec::new(), brisk }
    }

    pub fn start<F>(&mut self, server: &'a Server, work: impl FnOnce(Meter) -> F)
    where
        F: Future<Output = Outcome<T>> + Send + 'a,
    {
        let (meter, began) = (Meter::default(), Instant::now());
        let (lags_at, fails_at) = (began + self.brisk.grace, began + LEAST_PACE.grace);
        let work = work(meter.clone()).boxed();
        self.runners.push(Runner { server, began, bytes: 0, meter, lags_at, fails_at, work });
    }

    /// The next to finish or fail, or nothing after a tick.
    pub async fn next(&mut self) -> Option<(Runner<'a, T>, Outcome<T>)> {
        let any = poll_fn(|cx| {
            for (at, runner) in self.runners.iter_mut().enumerate() {
                if let Poll::Ready(outcome) = runner.work.poll_unpin(cx) {
                    return Poll::Ready((at, outcome));
                }
            }
            Poll::Pending
        });
        let (ended, now) = (timeout(TRANSFER_TICK, any).await.ok(), Instant::now());
        for runner in &mut self.runners {
            let moved = runner.meter.0.swap(0, Ordering::Relaxed);
            let put_off = |at: Instant, pace: Pace| {
                let earned = Duration::from_secs_f64(moved as f64 / pace.bytes_per_s as f64);
                (at + earned).min(now + pace.grace)
            };
            runner.bytes = runner.bytes.saturating_add(moved);
            runner.lags_at = put_off(runner.lags_at, self.brisk);
            runner.fails_at = put_off(runner.fails_at, LEAST_PACE);
        }
        let slow = || self.runners.iter().position(|runner| runner.fails_at <= now);
        let (at, outcome) = ended.or_else(|| Some((slow()?, Ok(Err(Fault::Slow)))))?;
        Some((self.runners.remove(at), outcome))
    }
}
