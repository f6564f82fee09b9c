//! What one of Tidewater Commons's eight relays carries at peak, on a schedule that never waits.
//!
//! 13,000 clients follow the control address and 1,000 of them also chat. All take whole events, by NIP-01 alone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::SinkExt;
use nostr::{Keys, Timestamp};
use parking_lot::Mutex;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rayon::prelude::*;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};

use crate::subject::{Cost, Subject};
use crate::traffic::{
    Count, Socket, address, connect, publication, receive, request, stamp, subscribe,
};

pub const CHANNELS: usize = 1_200;
pub const CONTROL: usize = CHANNELS;
pub const STAFF: usize = 231;
pub const CONTROL_PER_S: f64 = 15.0;
/// The share of a chatting client's batches of ids that name something it then fetches.
pub const FETCH_SHARE: f64 = 0.02;
/// How often a chatting client looks into the past.
pub const QUERY_EVERY: Duration = Duration::from_secs(5);
/// For what is still in flight at the end, and for the slowest batches of ids.
pub const SETTLE: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub struct Tally {
    pub acknowledged: Count,
    pub delivered: Count,
    pub announced: Count,
    pub answered: Count,
    pub received_bytes: Count,
    pub last_rotation_ms: Mutex<u64>,
    /// Microseconds from an event's time on the schedule until a reader has it.
    pub latencies: Mutex<Vec<u64>>,
}

struct Client {
    socket: Socket,
    channels: Vec<String>,
    /// The last is due first.
    schedule: Vec<(Duration, Utf8Bytes)>,
    tally: Arc<Tally>,
}

pub async fn run(subject: &Subject, scale: f64, length: Duration) -> Result<String> {
    let scaled = |full: f64| (full * scale).ceil() as usize;
    let (connected, chatting) = (scaled(13_000.0), scaled(1_000.0));
    let zipf = WeightedIndex::new((1..=CHANNELS).map(|rank| 1.0 / rank as f64))?;
    let staff: Vec<_> = (0..STAFF).map(|_| Keys::generate()).collect();
    let authors: Vec<_> = staff.iter().map(|keys| keys.public_key().to_hex()).collect();

    let tally = Arc::new(Tally::default());
    let mut followers = vec![0; CHANNELS + 1];
    followers[CONTROL] = connected;
    let mut clients = vec![];
    for index in 0..connected {
        let mut channels = BTreeSet::new();
        while index < chatting && channels.len() < 10 {
            channels.insert(rand::rng().sample(&zipf));
        }
        channels.iter().for_each(|&channel| followers[channel] += 1);
        let channels: Vec<_> = channels.into_iter().map(address).collect();
        let mut socket =
            connect(&subject.url, if index < chatting { 8 << 10 } else { 1 << 10 }).await?;
        for (name, mut filter) in filters(index, &channels, &authors) {
            filter["kinds"] = json!([4747]);
            subscribe(&mut socket, name, &filter).await?;
        }
        clients.push(Client { socket, channels, schedule: vec![], tally: tally.clone() });
    }

    let chat = scaled(3_000.0) * length.as_secs() as usize;
    let events = chat + (CONTROL_PER_S * length.as_secs_f64()) as usize;
    let now = Timestamp::now().as_secs();
    let sign = |number: usize| {
        let mut rng = rand::rng();
        let due = length.mul_f64(rng.random());
        let (keys, to) = match number < chat {
            true => (Keys::generate(), rng.sample(&zipf)),
            false => (staff[number % STAFF].clone(), CONTROL),
        };
        // One in ten also mentions a member, who is not here.
        let addresses =
            &[to, usize::MAX - number % 40_000][..1 + usize::from(number.is_multiple_of(10))];
        (to, due, publication(&keys, addresses, 650, now + due.as_secs(), due.as_micros() as u64))
    };
    let mut owed = 0;
    for (to, due, event) in (0..events).into_par_iter().map(sign).collect::<Vec<_>>() {
        owed += followers[to];
        clients[rand::random_range(0..chatting)].schedule.push((due, event));
    }

    let start = Instant::now() + Duration::from_millis(500);
    let tasks: JoinSet<_> = clients.into_iter().map(|client| client.play(start, length)).collect();
    tally.watch(subject, tasks, start, length, events, owed).await
}

impl Tally {
    /// The median latency and the 99th percentile.
    pub fn percentiles_ms(&self) -> [f64; 2] {
        let mut latencies = self.latencies.lock();
        latencies.sort_unstable();
        [0.5, 0.99].map(|share| {
            let sample = latencies.get((latencies.len() as f64 * share) as usize);
            sample.map_or(f64::INFINITY, |&micros| micros as f64 / 1e3)
        })
    }

    /// Waits for the clients to play their schedules, and reports.
    pub async fn watch(
        &self,
        subject: &Subject,
        mut tasks: JoinSet<Result<()>>,
        start: Instant,
        length: Duration,
        events: usize,
        owed: usize,
    ) -> Result<String> {
        sleep_until(start).await;
        let before = subject.usage()?;
        sleep_until(start + length).await;
        let cost = Cost(before, subject.usage()?);
        sleep_until(start + length + SETTLE).await;
        let mut failures = vec![];
        while let Some(ended) = tasks.try_join_next() {
            failures.extend(ended?.err());
        }

        let [p50, p99] = self.percentiles_ms();
        let rate = |count: &Count| count.get() as f64 / length.as_secs_f64();
        Ok(format!(
            "{} of {events} saved, {} of {owed} delivered ({:.0}/s in full, {:.0}/s as ids), \
         {:.0} queries/s; p50 {p50:.1} ms, p99 {p99:.1} ms; {cost}{}",
            self.acknowledged.get(),
            self.delivered.get() + self.announced.get(),
            rate(&self.delivered),
            rate(&self.announced),
            rate(&self.answered),
            failures
                .first()
                .map_or(String::new(), |why| format!("; {} clients failed: {why}", failures.len())),
        ))
    }
}

/// A client's live subscriptions.
fn filters(index: usize, channels: &[String], authors: &[String]) -> Vec<(&'static str, Value)> {
    let mut control = json!({ "#z": [address(CONTROL)] });
    if index.is_multiple_of(4) {
        control["authors"] = json!(authors);
    }
    let keys: Vec<_> =
        (0..1 + index % 20).map(|level| address(10_000 + index * 20 + level)).collect();
    let mut filters = vec![
        ("live-control", control),
        ("live-keys", json!({ "#z": keys })),
        ("live-news", json!({ "#z": [address(CONTROL + 1)] })),
    ];
    if !channels.is_empty() {
        filters.push(("live-chat", json!({ "#z": channels })));
    }
    filters
}

impl Client {
    async fn play(mut self, start: Instant, length: Duration) -> Result<()> {
        self.schedule.sort_by_key(|(due, _)| std::cmp::Reverse(*due));
        let never = length + 2 * SETTLE;
        let mut next_query =
            if self.channels.is_empty() { never } else { QUERY_EVERY.mul_f64(rand::random()) };
        loop {
            let next_event = self.schedule.last().map_or(never, |(due, _)| *due);
            let mut alarm = std::pin::pin!(sleep_until(start + next_event.min(next_query)));
            loop {
                tokio::select! {
                    biased;
                    () = &mut alarm => break,
                    frame = receive(&mut self.socket) => self.take(&frame?, start).await?,
                }
            }
            if let Some((_, event)) = self.schedule.pop_if(|_| next_event <= next_query) {
                self.socket.send(Message::Text(event)).await?;
            } else {
                self.socket.send(request("past", &self.query())).await?;
                next_query =
                    Some(next_query + QUERY_EVERY).filter(|due| *due < length).unwrap_or(never);
            }
        }
    }

    /// One bucket of a busy second, a screen of history, or now and then a catch-up.
    fn query(&self) -> Value {
        let (now, channels) = (Timestamp::now().as_secs(), &self.channels);
        let one = &channels[rand::random_range(0..channels.len())];
        match rand::random_range(0..100) {
            40..60 => {
                json!({ "#z": [&channels[0]], "#y": ["00", "01"], "since": now - 9, "until": now - 9 })
            }
            60..65 => {
                json!({ "#z": channels, "until": now - rand::random_range(0..60), "limit": 500 })
            }
            _ => json!({ "#z": [one], "until": now, "limit": 50 }),
        }
    }

    async fn take(&mut self, frame: &str, start: Instant) -> Result<()> {
        let mut strings = frame.split('"').skip(1).step_by(2);
        let (verb, name) = (strings.next().unwrap_or(""), strings.next().unwrap_or(""));
        let live = name.starts_with("live");
        match verb {
            "OK" if frame.contains(",true,") => self.tally.acknowledged.add(1),
            "EVENT" if live => {
                self.tally.delivered.add(1);
                if rand::random_ratio(1, 16)
                    && let Some(due) = stamp(frame)
                {
                    let now = start.elapsed().as_micros() as u64;
                    self.tally.latencies.lock().push(now.saturating_sub(due));
                }
            }
            "EOSE" => {
                self.tally.answered.add(1);
                self.socket.send(Message::text(format!(r#"["CLOSE","{name}"]"#))).await?;
            }
            "EVENT" | "CLOSED" if !live => {}
            _ => bail!("a client was sent {frame}"),
        }
        Ok(())
    }
}
