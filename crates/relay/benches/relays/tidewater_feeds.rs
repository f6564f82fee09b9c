//! The `tidewater` workload with the feeds extension: the same clients and events, with write keys on chat.
//!
//! Each client has eight feeds. Halfway through, a rotation goes to all of them, and each opens a feed under the new write key.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use folkmoot_feeds::{Filter, Form, Key, Priority, Range, Reply, Request, Start, WriteKey, decode};
use futures_util::{SinkExt, StreamExt};
use nostr::Timestamp;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rayon::prelude::*;
use secp256k1::Keypair;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};

use crate::subject::Subject;
use crate::tidewater::{
    CHANNELS, CONTROL, CONTROL_PER_S, FETCH_SHARE, QUERY_EVERY, SETTLE, STAFF, Tally,
};
use crate::traffic::{Socket, WHOLE, binary_address, connect, message, random_keys, sealed};

const ROTATIONS: usize = CONTROL + 1;
const ROTATION_BYTES: usize = 8_000;
/// As much as in an event of the `tidewater` workload.
const CONTENT_BYTES: usize = 200;

const CHAT_FEED: u32 = 0;
const ROTATION_FEED: u32 = 1;
const NEXT_CHAT_FEED: u32 = 2;
const FIRST_OTHER_FEED: u32 = 3;
const FIRST_REQUEST: u32 = 100;

struct Client {
    socket: Socket,
    /// Its channels, if it chats, and the address at which it is mentioned.
    chat: Filter,
    is_primary: bool,
    next_write_key: Key,
    /// The last is due first.
    schedule: Vec<(Duration, Utf8Bytes)>,
    next_request: u32,
    tally: Arc<Tally>,
}

fn open(feed: u32, priority: Priority, form: Form, interval_ms: u32, filter: Filter) -> Request {
    Request::Open { feed, priority, form, interval_ms, start: Start::Beginning, filter }
}

pub async fn run(subject: &Subject, scale: f64, length: Duration) -> Result<String> {
    let scaled = |full: f64| (full * scale).ceil() as usize;
    let (connected, chatting) = (scaled(13_000.0), scaled(1_000.0));
    let zipf = WeightedIndex::new((1..=CHANNELS).map(|rank| 1.0 / rank as f64))?;
    let staff: Vec<_> = (0..STAFF).map(|_| random_keys()).collect();
    let write_keys = [random_keys(), random_keys()];

    let tally = Arc::new(Tally::default());
    let mut followers = vec![0; ROTATIONS + 1];
    followers[CONTROL..].fill(connected);
    let mut clients = vec![];
    for index in 0..connected {
        let mut channels = BTreeSet::new();
        while index < chatting && channels.len() < 10 {
            channels.insert(rand::rng().sample(&zipf));
        }
        channels.iter().for_each(|&channel| followers[channel] += 1);
        let mut client = Client {
            socket: connect(&subject.url, if index < chatting { 8 << 10 } else { 1 << 10 }).await?,
            chat: Filter::at(channels.into_iter().chain([1_000_000 + index]).map(binary_address)),
            is_primary: index % 5 == 0,
            next_write_key: Key::from(&write_keys[1]),
            schedule: vec![],
            next_request: FIRST_REQUEST,
            tally: tally.clone(),
        };
        client.socket.send(message(client.feeds(index, &staff, Key::from(&write_keys[0])))).await?;
        clients.push(client);
    }

    let chat = scaled(3_000.0) * length.as_secs() as usize;
    let events = chat + (CONTROL_PER_S * length.as_secs_f64()) as usize + 1;
    let now = Timestamp::now().as_secs();
    let sign = |number: usize| {
        let (mut rng, rotation_at) = (rand::rng(), length / 2);
        let due = if number == chat { rotation_at } else { length.mul_f64(rng.random()) };
        // Senders take a second to adopt the rotation.
        let write_key = &write_keys[usize::from(due > rotation_at + Duration::from_secs(1))];
        let (author, to, write_key, bytes) = match number {
            _ if number < chat => (None, rng.sample(&zipf), Some(write_key), CONTENT_BYTES),
            _ if number == chat => (Some(&staff[0]), ROTATIONS, None, ROTATION_BYTES),
            _ => (Some(&staff[number % STAFF]), CONTROL, None, CONTENT_BYTES),
        };
        // One in ten also mentions a member, who is not here.
        let addresses = [to, usize::MAX - number % 40_000];
        let addresses = &addresses[..1 + usize::from(number.is_multiple_of(10))];
        let (date, stamp) = (now + due.as_secs(), due.as_micros() as u64);
        (to, due, sealed(author, addresses, write_key, bytes, date, stamp))
    };
    let mut owed = 0;
    for (to, due, event) in (0..events).into_par_iter().map(sign).collect::<Vec<_>>() {
        owed += followers[to];
        clients[rand::random_range(0..chatting)].schedule.push((due, event));
    }

    let start = Instant::now() + Duration::from_millis(500);
    let tasks: JoinSet<_> = clients.into_iter().map(|client| client.play(start, length)).collect();
    let url = subject.url.clone();
    let probe = tokio::task::spawn_blocking(move || longest_echo(&url, start + length / 2));
    let report = tally.watch(subject, tasks, start, length, events, owed).await?;
    let rotation = tally.last_rotation_ms.lock().to_owned();
    Ok(format!(
        "{report}; the rotation reached all in {rotation} ms, and held up chat for {:.1?}; {} skips, {} lookups",
        probe.await??,
        subject.metric("feed_skips_total")?,
        subject.metric("feed_lookups_total")?
    ))
}

/// The longest that a message takes to come back around the rotation. On a thread of its own, it does not wait for the other clients.
fn longest_echo(url: &str, rotation_at: Instant) -> Result<Duration> {
    let (mut socket, author, own) = (tungstenite::connect(url)?.0, random_keys(), [ROTATIONS + 2]);
    if let tungstenite::stream::MaybeTlsStream::Plain(stream) = socket.get_ref() {
        stream.set_nodelay(true)?;
    }
    socket.send(message([open(
        0,
        Priority::Chat,
        WHOLE,
        0,
        Filter::at(own.map(binary_address)),
    )]))?;
    socket.read()?;
    std::thread::sleep(rotation_at - Instant::now());
    let mut longest = Duration::ZERO;
    while rotation_at.elapsed() < Duration::from_secs(1) {
        let event = sealed(Some(&author), &own, None, CONTENT_BYTES, Timestamp::now().as_secs(), 0);
        let sent = Instant::now();
        socket.send(Message::Text(event))?;
        while !socket.read()?.is_binary() {}
        longest = longest.max(sent.elapsed());
    }
    Ok(longest)
}

impl Client {
    fn chats(&self) -> bool {
        self.chat.addresses.len() > 1
    }

    fn chat_feed(&self, feed: u32, write_key: Key) -> Request {
        let filter =
            Filter { write_keys: [(write_key, WriteKey::Open)].into(), ..self.chat.clone() };
        match self.is_primary {
            true => open(feed, Priority::Chat, Form { signatures: false, ..WHOLE }, 10, filter),
            false => open(feed, Priority::ChatIds, Form::IDS, 100, filter),
        }
    }

    /// Control events are read by rank, so three feeds share them. The forms and intervals are those of `tidewater`.
    fn feeds(&self, index: usize, staff: &[Keypair], write_key: Key) -> Vec<Request> {
        let by = |address, authors: &[Keypair]| Filter {
            authors: authors.iter().map(Key::from).collect(),
            ..Filter::at([binary_address(address)])
        };
        let ranks = [&staff[..1], &staff[1..11], &staff[11..]].map(|rank| by(CONTROL, rank));
        let keys = (0..1 + index % 20).map(|level| binary_address(10_000 + index * 20 + level));
        let others = ranks.into_iter().chain([Filter::at(keys), by(ROTATIONS + 1, &[])]);
        let (form, interval_ms) = match (self.is_primary, self.chats()) {
            (true, _) => (WHOLE, 10),
            (false, true) => (Form::IDS, 500),
            (false, false) => (Form::IDS, 3_000),
        };
        let others = (FIRST_OTHER_FEED..).zip(others);
        let others =
            others.map(|(feed, filter)| open(feed, Priority::Control, form, interval_ms, filter));
        let rotations = open(ROTATION_FEED, Priority::Rotation, WHOLE, 0, by(ROTATIONS, staff));
        others.chain([self.chat_feed(CHAT_FEED, write_key), rotations]).collect()
    }

    async fn play(mut self, start: Instant, length: Duration) -> Result<()> {
        self.schedule.sort_by_key(|(due, _)| std::cmp::Reverse(*due));
        let never = length + 2 * SETTLE;
        let mut next_query = if self.chats() { QUERY_EVERY.mul_f64(rand::random()) } else { never };
        loop {
            let next_event = self.schedule.last().map_or(never, |(due, _)| *due);
            let mut alarm = std::pin::pin!(sleep_until(start + next_event.min(next_query)));
            loop {
                tokio::select! {
                    biased;
                    () = &mut alarm => break,
                    next = self.socket.next() => self.take(next.context("the relay hung up")??, start).await?,
                }
            }
            if let Some((_, event)) = self.schedule.pop_if(|_| next_event <= next_query) {
                self.socket.send(Message::Text(event)).await?;
            } else {
                let query = self.query();
                self.socket.send(message([query])).await?;
                next_query =
                    Some(next_query + QUERY_EVERY).filter(|due| *due < length).unwrap_or(never);
            }
        }
    }

    fn request(&mut self) -> u32 {
        self.next_request += 1;
        self.next_request
    }

    /// A listing, a screen of history, or now and then a catch-up.
    fn query(&mut self) -> Request {
        let (by_date, all) = (Range::Dates { after: None }, self.chat.clone());
        let one = Filter::at(all.addresses.iter().copied().nth(rand::random_range(0..10)));
        let (form, limit, range, filter) = match rand::random_range(0..100) {
            0..40 => (Form::IDS, 512, Range::Offsets { from: 0, to: u64::MAX }, all),
            40..45 => (WHOLE, 500, by_date, all),
            _ => (WHOLE, 50, by_date, one),
        };
        Request::List {
            request: self.request(),
            priority: Priority::History,
            form,
            limit,
            range,
            filter,
        }
    }

    async fn take(&mut self, received: Message, start: Instant) -> Result<()> {
        let records = match received {
            Message::Binary(records) => records,
            Message::Text(text) if text.contains(",true,") => {
                self.tally.acknowledged.add(1);
                return Ok(());
            }
            other => bail!("a client was sent {other}"),
        };
        let mut requests = vec![];
        for reply in decode(&records) {
            match reply? {
                Reply::Event { number: number @ ..FIRST_REQUEST, envelope } => {
                    self.tally.delivered.add(1);
                    let due = envelope.content.first_chunk().copied().map_or(0, u64::from_be_bytes);
                    let latency = || (start.elapsed().as_micros() as u64).saturating_sub(due);
                    if number == ROTATION_FEED {
                        let mut last = self.tally.last_rotation_ms.lock();
                        *last = (latency() / 1_000).max(*last);
                        requests.push(self.chat_feed(NEXT_CHAT_FEED, self.next_write_key));
                    } else if rand::random_ratio(1, 16) {
                        self.tally.latencies.lock().push(latency());
                    }
                }
                Reply::Ids { number: number @ ..FIRST_REQUEST, mut ids } => {
                    self.tally.announced.add(ids.len());
                    if number < FIRST_OTHER_FEED && rand::random_bool(FETCH_SHARE) {
                        ids.truncate(20);
                        let (request, priority) = (self.request(), Priority::LateChat);
                        requests.push(Request::Fetch { request, priority, signatures: false, ids });
                    }
                }
                Reply::End { .. } => self.tally.answered.add(1),
                Reply::Refused { reason, .. } => bail!("a client was told {reason}"),
                _ => {}
            }
        }
        if !requests.is_empty() {
            self.socket.send(message(requests)).await?;
        }
        Ok(())
    }
}
