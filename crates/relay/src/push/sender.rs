//! The thread that takes rings and gates from the shards, sends the pushes that are due, and saves what has changed.

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use http_body_util::{BodyExt, Full, Limited};
use hyper::StatusCode;
use hyper::body::Bytes;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{sleep, timeout};

use super::destinations::{PublicResolver, admit};
use super::limits::*;
use super::watches::Push;
use super::{Heard, message, unix_time};
use crate::rate::Bucket;
use crate::relay::Shared;

type Https = Client<HttpsConnector<HttpConnector<PublicResolver>>, Full<Bytes>>;

/// Of an answer, which is read only so that its connection can be used again.
const ANSWER_BYTES: usize = 4_096;

/// One kind of push to one listed host. A service that stalls holds up no other.
struct Line {
    queued: Arc<Semaphore>,
    under_way: Semaphore,
}

#[derive(Debug)]
pub struct Sender {
    runtime: Runtime,
    signals: mpsc::Receiver<Heard>,
}

impl Sender {
    pub(super) fn new(signals: mpsc::Receiver<Heard>) -> std::io::Result<Self> {
        let runtime =
            Builder::new_current_thread().enable_all().thread_name("push-disk").build()?;
        Ok(Self { runtime, signals })
    }

    /// Pushes that have not gone when it stops are left to the devices' other watchers.
    pub fn run(mut self, shared: &Arc<Shared>) {
        self.runtime.spawn(keep(shared.clone()));
        self.runtime.block_on(async {
            tokio::select! {
                () = serve(shared, &mut self.signals) => {}
                () = shared.push.stopped.notified() => {}
            }
            _ = shared.push.save().await;
        });
        // A name may be taking long to resolve.
        self.runtime.shutdown_background();
    }
}

async fn keep(shared: Arc<Shared>) {
    let mut sweep_at = Instant::now();
    loop {
        if sweep_at <= Instant::now() {
            sweep_at += SWEEP_EVERY;
            shared.push.change(&shared.metrics, |watches| watches.expire(unix_time()));
            shared.push.allowances.lock().retain(|_, bucket| !bucket.is_full(Instant::now()));
        }
        // After a failure the next try is soon enough.
        let is_saved = shared.push.save().await.is_ok();
        sleep(SAVE_EVERY).await;
        if is_saved {
            _ = timeout(SWEEP_EVERY, shared.push.has_unsaved.notified()).await;
        }
    }
}

async fn serve(shared: &Arc<Shared>, signals: &mut mpsc::Receiver<Heard>) {
    let (mut client, mut lines, mut visits) = (None, HashMap::default(), HashMap::default());
    loop {
        let due = shared.push.watches.lock().next_due();
        let wait = due.map_or(SWEEP_EVERY, |due| due.saturating_sub(unix_time()));
        if let Ok(Some(heard)) = timeout(wait, signals.recv()).await {
            take(shared, heard, &mut visits);
        }
        while let Some(push) = next(shared) {
            let Some((uri, host)) = admit(&shared.config.push, &push.subscription.endpoint) else {
                continue;
            };
            let line = lines.entry((host, push.is_shared)).or_insert_with(|| {
                let most = if push.is_shared { SHARED_REQUESTS } else { OWN_REQUESTS };
                let queued = Semaphore::new(QUEUED_PUSHES).into();
                Arc::new(Line { queued, under_way: Semaphore::new(most) })
            });
            let Ok(place) = line.queued.clone().try_acquire_owned() else {
                shared.metrics.failed_pushes.add(1);
                continue;
            };
            let client = client.get_or_insert_with(https).clone();
            let (shared, line) = (shared.clone(), line.clone());
            tokio::spawn(async move {
                let _held = (place, line.under_way.acquire().await);
                // Boxed, so that a push which only waits is small.
                Box::pin(send(&shared, &client, &push, &uri)).await;
            });
        }
    }
}

fn next(shared: &Shared) -> Option<Push> {
    shared.push.watches.lock().poll(unix_time())
}

fn take(shared: &Shared, heard: Heard, visits: &mut HashMap<std::net::IpAddr, Bucket>) {
    let now = Instant::now();
    if visits.len() >= QUEUED_SIGNALS && visits.len() == visits.capacity() {
        visits.retain(|_, bucket| !bucket.is_full(now));
    }
    let full = || Bucket::full(VISITS_PER_CLIENT_S, VISITS_PER_CLIENT_AT_ONCE, now);
    let bucket = visits.entry(heard.client).or_insert_with(full);
    if bucket.holds(1, now) || shared.config.limits.connections_per_client.is_none() {
        let Heard { envelope, signal, .. } = heard;
        bucket.charge(
            shared.push.change(&shared.metrics, |it| it.take(&envelope, signal, unix_time())),
        );
    }
}

/// It follows no redirect and uses no proxy. Only the mock's endpoints are admitted without TLS.
fn https() -> Https {
    let mut tcp = HttpConnector::new_with_resolver(PublicResolver);
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but so does Web Push")]
    let tls = HttpsConnectorBuilder::new()
        .with_provider_and_webpki_roots(rustls::crypto::ring::default_provider())
        .expect("ring supports the default versions of TLS");
    Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        .pool_idle_timeout(IDLE_CONNECTION)
        .pool_max_idle_per_host(OWN_REQUESTS + SHARED_REQUESTS)
        .build(tls.https_or_http().enable_http1().wrap_connector(tcp))
}

/// There is no second try: the device's next watcher is that.
async fn send(shared: &Shared, client: &Https, push: &Push, uri: &hyper::Uri) {
    let (payload, now_s) = (push.payload.clone(), unix_time().as_secs());
    let contact = &shared.push.contact;
    let Some(request) = message::request(&push.subscription, uri, payload, contact, now_s) else {
        return;
    };
    let exchange = async {
        let (head, body) = client.request(request).await?.into_parts();
        _ = Limited::new(body, ANSWER_BYTES).collect().await;
        Ok::<_, hyper_util::client::legacy::Error>(head.status)
    };
    match timeout(REQUEST_PATIENCE, exchange).await {
        Ok(Ok(status)) if status.is_success() => shared.metrics.pushes.add(1),
        Ok(Ok(StatusCode::NOT_FOUND | StatusCode::GONE)) => {
            shared.push.change(&shared.metrics, |watches| {
                let order = watches.order(push.token);
                if order.is_some_and(|it| it.subscription == push.subscription) {
                    watches.unwatch(push.token);
                }
            });
        }
        outcome => {
            tracing::debug!(host = uri.host(), ?outcome, "a push was not taken");
            shared.metrics.failed_pushes.add(1);
        }
    }
}
