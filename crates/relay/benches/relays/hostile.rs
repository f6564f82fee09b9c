//! 15,000 connections, each of which makes the relay hold as much as it can. Reports the peak, the kernel's buffers included.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use folkmoot_feeds::{Address, Filter, Priority, Range, Request, Start};
use futures_util::SinkExt;
use nostr::{EventBuilder, JsonUtil, Keys, Timestamp};
use rayon::prelude::*;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};

use crate::subject::Subject;
use crate::traffic::{WHOLE, binary_address, connect, message, receive, sealed};

const CONNECTIONS: f64 = 15_000.0;
/// Just under the most that one reconciliation may cover.
const STORED_NOTES: u64 = 249_000;
/// Of each size.
const STORED_ENVELOPES: usize = 1_000;
/// A small buffer on the attacker's side leaves the rest with the relay.
const ATTACKER_BUFFER_BYTES: u32 = 4 << 10;
const UPGRADE: &str = "GET / HTTP/1.1\r\nUpgrade: websocket\r\nSec-WebSocket-Key: a\r\nSec-WebSocket-Version: 13\r\n\r\n";

/// None of the attackers ever reads.
#[derive(Debug, Clone, Copy, clap::ValueEnum)]
pub enum Attack {
    /// One feed of a busy address, as from an honest reader that has stopped
    StalledFeeds,
    /// 32 subscriptions to a busy address
    StalledSubscriptions,
    /// 32 queries for pages of large events
    Queries,
    /// 16 lists for pages of large envelopes
    Lists,
    /// 4 reconciliations of all that is stored
    Reconciliations,
    /// Subscriptions with thousands of values that nobody else has
    LargeFilters,
    /// Feeds of the same sort
    LargeFeeds,
    /// Most of a message of the largest size
    UnfinishedMessages,
    /// Only the header of one
    AnnouncedMessages,
    /// Events as fast as the relay takes them, with their replies unread
    Uploads,
}

fn frame(data: Data, length: usize, payload: &[u8]) -> Vec<u8> {
    let header =
        FrameHeader { opcode: OpCode::Data(data), mask: Some([0; 4]), ..Default::default() };
    let mut bytes = vec![];
    header.format(length as u64, &mut bytes).expect("a Vec takes any write");
    [&bytes, payload].concat()
}

fn texts(messages: impl Iterator<Item = Value>) -> Vec<u8> {
    let texts = messages.map(|message| message.to_string());
    texts.flat_map(|text| frame(Data::Text, text.len(), text.as_bytes())).collect()
}

fn records(requests: impl Iterator<Item = Request>) -> Vec<u8> {
    let payload = message(requests).into_data();
    frame(Data::Binary, payload.len(), &payload)
}

impl Attack {
    /// What one attacker sends.
    fn bytes(self, event: &str) -> Vec<u8> {
        let (priority, form, busy) = (Priority::Chat, WHOLE, binary_address(0));
        let feed = |feed, filter| Request::Open {
            feed,
            priority,
            form,
            interval_ms: 20,
            start: Start::Continue,
            filter,
        };
        let requests = |count, filter: &dyn Fn() -> Value| {
            texts((0..count).map(|name: u32| json!(["REQ", name.to_string(), filter()])))
        };
        match self {
            Self::StalledFeeds => records([feed(0, Filter::at([busy]))].into_iter()),
            Self::StalledSubscriptions => {
                requests(32, &|| json!({ "#z": [busy.to_tag()], "limit": 0 }))
            }
            Self::Queries => requests(32, &|| json!({ "#z": [binary_address(1).to_tag()] })),
            Self::Lists => records((0..16).map(|request| {
                let (range, filter) =
                    (Range::Dates { after: None }, Filter::at([binary_address(1)]));
                Request::List { request, priority, form, limit: 512, range, filter }
            })),
            Self::Reconciliations => texts(
                ["a", "b", "c", "d"]
                    .iter()
                    .map(|name| json!(["NEG-OPEN", name, { "kinds": [1] }, "61"])),
            ),
            Self::LargeFilters => requests(1, &|| {
                let values = (0..4_000).map(|_| format!("{:x}", rand::random::<u32>()));
                json!({ "#t": values.collect::<Vec<_>>(), "limit": 0 })
            }),
            Self::LargeFeeds => records(
                [feed(0, Filter::at((0..4_000).map(|_| Address(rand::random()))))].into_iter(),
            ),
            Self::UnfinishedMessages => frame(Data::Text, 256 << 10, &vec![b' '; 250 << 10]),
            Self::AnnouncedMessages => frame(Data::Text, 256 << 10, b" "),
            Self::Uploads => frame(Data::Text, event.len(), event.as_bytes()).repeat(400),
        }
    }
}

async fn publish(url: &str, events: &[Utf8Bytes]) -> Result<()> {
    let mut socket = connect(url, 8 << 10).await?;
    for window in events.chunks(1_000) {
        for event in window {
            socket.feed(Message::Text(event.clone())).await?;
        }
        socket.flush().await?;
        for _ in window {
            ensure!(receive(&mut socket).await?.contains(",true,"), "an event was refused");
        }
    }
    Ok(())
}

/// Each attacker has an address of its own.
async fn upgrade(relay: SocketAddr, number: usize) -> Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(ATTACKER_BUFFER_BYTES)?;
    socket.bind((Ipv4Addr::from_bits(0x7f01_0000 + number as u32), 0).into())?;
    let mut stream = socket.connect(relay).await?;
    stream.write_all(UPGRADE.as_bytes()).await?;
    ensure!(stream.read(&mut [0; 512]).await? > 0, "the relay hung up");
    Ok(stream)
}

pub async fn run(
    subject: &Subject,
    attack: Attack,
    scale: f64,
    length: Duration,
) -> Result<String> {
    let (keys, now) = (Keys::generate(), Timestamp::now().as_secs());
    let note = |number: u64| -> Utf8Bytes {
        let note = EventBuilder::text_note(number.to_string());
        let note = note
            .custom_created_at((now - (STORED_NOTES - number) / 100).into())
            .sign_with_keys(&keys);
        format!(r#"["EVENT",{}]"#, note.expect("signing with a key at hand").as_json()).into()
    };
    let envelopes = |address, count, bytes| -> Vec<_> {
        (0..count).into_par_iter().map(|_| sealed(None, &[address], None, bytes, now, 0)).collect()
    };
    // This also fills the relay's own caches.
    let mut stored: Vec<_> = (0..STORED_NOTES).into_par_iter().map(note).collect();
    stored.extend(envelopes(1, STORED_ENVELOPES, 1_500).into_iter().chain(envelopes(
        1,
        STORED_ENVELOPES,
        45_000,
    )));
    publish(&subject.url, &stored).await?;
    let (live, before) =
        (envelopes(0, 200 * length.as_secs() as usize, 1_000), subject.resident_mb()?);

    let (relay, event) =
        (subject.url.trim_start_matches("ws://").parse()?, Arc::new(live[0].clone()));
    let mut streams = vec![];
    for number in 0..(CONNECTIONS * scale) as usize {
        streams.push(upgrade(relay, number).await.context("cannot connect")?);
    }
    let end = Instant::now() + length;
    let mut attackers = JoinSet::new();
    for mut stream in streams {
        let event = event.clone();
        // The task returns its stream, which so stays open. Being dropped, or running out of time, is no failure.
        attackers.spawn(async move {
            let bytes = attack.bytes(&event);
            let finished = timeout_at(end, stream.write_all(&bytes)).await;
            (stream, finished)
        });
    }
    let url = subject.url.clone();
    let chat = tokio::spawn(async move {
        for tenth in live.chunks(20) {
            publish(&url, tenth).await?;
            sleep(Duration::from_millis(100)).await;
        }
        anyhow::Ok(())
    });
    let (mut peak, mut parts) = (0.0, (0.0, 0.0));
    while Instant::now() < end {
        let (resident, kernel) = (subject.resident_mb()?, subject.kernel_mb()?);
        if resident + kernel > peak {
            (peak, parts) = (resident + kernel, (resident, kernel));
        }
        sleep(Duration::from_millis(100)).await;
    }
    chat.abort();
    let refused = chat.await.ok().and_then(Result::err);
    Ok(format!(
        "{attack:?}: {peak:.0} MB at the peak ({:.0} resident, {:.0} in the kernel; {before:.0} before); {} dropped{}",
        parts.0,
        parts.1,
        subject.metric("slow_readers_total")?,
        refused.map_or(String::new(), |why| format!("; the honest publisher failed: {why}")),
    ))
}
