//! Chat on a link of 17 Mbit/s, which the relay is not told of, while strangers on 100 addresses download at the top priority.
//!
//! It limits the loopback interface, so it runs only in a network namespace of its own: see `make bench-relay-link`.

use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use folkmoot_feeds::{Filter, Priority, Range, Reply, Request, Start, decode};
use futures_util::{SinkExt, StreamExt};
use nostr::Timestamp;
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{WebSocketStream, client_async};

use crate::subject::Subject;
use crate::tidewater::Tally;
use crate::traffic::{WHOLE, binary_address, connect, message, receive, sealed};

const LINK_MBIT: f64 = 17.0;
const STRANGERS: u32 = 100;
const READERS: u32 = 100;
const MESSAGES_PER_S: u32 = 10;
/// Strangers begin at once, and chat is timed only after this.
const WARM_UP: Duration = Duration::from_secs(5);

fn shell(script: &str) -> Result<String> {
    let output = Command::new("sh").args(["-ec", script]).output()?;
    ensure!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

async fn connect_from(url: &str, host: u32) -> Result<WebSocketStream<TcpStream>> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((Ipv4Addr::from_bits(0x7f01_0000 + host), 0).into())?;
    let stream = socket.connect(url.trim_start_matches("ws://").parse()?).await?;
    Ok(client_async(url, stream).await?.0)
}

pub async fn run(subject: &Subject, length: Duration) -> Result<String> {
    ensure!(
        shell("ip -o link show up")?.lines().count() == 1,
        "this needs a network namespace of its own"
    );
    shell("ip link set lo mtu 1500 gso_max_size 1500")?;
    let now = Timestamp::now().as_secs();
    let mut publisher = connect(&subject.url, 8 << 10).await?;
    for _ in 0..500 {
        publisher.send(Message::Text(sealed(None, &[1], None, 4_000, now, 0))).await?;
        receive(&mut publisher).await?;
    }
    let mut sockets = vec![];
    for host in 0..STRANGERS + READERS {
        sockets.push(connect_from(&subject.url, host).await?);
    }
    // Both directions share this queue, which holds two seconds.
    shell(&format!("tc qdisc replace dev lo root tbf rate {LINK_MBIT}mbit burst 5k latency 2s"))?;

    let (tally, start) = (Arc::new(Tally::default()), Instant::now());
    let mut clients = JoinSet::new();
    for (host, socket) in (0..).zip(sockets) {
        clients.spawn(read(socket, host < STRANGERS, start, tally.clone()));
    }
    let mut sent_before = None;
    for number in 0..(WARM_UP + length).as_secs() as u32 * MESSAGES_PER_S {
        let due = Duration::from_secs(number.into()) / MESSAGES_PER_S;
        sleep_until(start + due).await;
        let event = sealed(None, &[0], None, 200, now + due.as_secs(), due.as_micros() as u64);
        publisher.send(Message::Text(event)).await?;
        if due >= WARM_UP {
            sent_before.get_or_insert(tally.received_bytes.get());
        }
    }
    let bytes = tally.received_bytes.get() - sent_before.unwrap_or(0);
    sleep_until(start + WARM_UP + length + Duration::from_secs(3)).await;
    clients.abort_all();
    shell("tc qdisc del dev lo root")?;
    let (mbit, owed) = (
        bytes as f64 * 8e-6 / length.as_secs_f64(),
        READERS * MESSAGES_PER_S * length.as_secs() as u32,
    );
    let ([p50, p99], timed) = (tally.percentiles_ms(), tally.latencies.lock().len());
    Ok(format!(
        "{timed} of {owed} delivered; p50 {p50:.0} ms, p99 {p99:.0} ms; {mbit:.1} of {LINK_MBIT} Mbit/s received; \
         the relay held itself to {:.1}",
        subject.metric("line_bytes_per_second")? as f64 * 8e-6
    ))
}

async fn read(
    mut socket: WebSocketStream<TcpStream>,
    is_stranger: bool,
    start: Instant,
    tally: Arc<Tally>,
) -> Result<()> {
    let (form, range) = (WHOLE, Range::Offsets { from: 0, to: u64::MAX });
    let (priority, filter) = (Priority::Rotation, Filter::at([binary_address(1)]));
    let download = Request::List { request: 1, priority, form, limit: 500, range, filter };
    let (priority, filter) = (Priority::Chat, Filter::at([binary_address(0)]));
    let chat =
        Request::Open { feed: 0, priority, form, interval_ms: 20, start: Start::Continue, filter };
    socket.send(message([if is_stranger { download.clone() } else { chat }])).await?;
    loop {
        let records = socket.next().await.context("the relay hung up")??.into_data();
        tally.received_bytes.add(records.len());
        for reply in decode(&records) {
            match reply? {
                Reply::End { .. } => socket.send(message([download.clone()])).await?,
                Reply::Event { number: 0, envelope } => {
                    let due = envelope.content.first_chunk().copied().map_or(0, u64::from_be_bytes);
                    if Duration::from_micros(due) >= WARM_UP {
                        tally.latencies.lock().push(start.elapsed().as_micros() as u64 - due);
                    }
                }
                _ => {}
            }
        }
    }
}
