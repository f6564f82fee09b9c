//! Offline members whose phones are watched, so that a run bears the cost of notifications. Each relay's host makes its watches.
//!
//! No phone hushes its watchers, as if all were switched off. That costs the relays most.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::ensure;
use folkmoot_feeds::push::{Body, Watch};
use folkmoot_protocol::bells::Ringer;
use folkmoot_protocol::roles::Crowd;
use folkmoot_protocol::wire::{EPHEMERAL_KIND, Envelope};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::plan::{MemberNo, Origin, channel_id};
use crate::run::Run;

const DELAYS_S: [u64; 4] = [0, 8, 20, 40];
const CALLS_AT_ONCE: usize = 16;

/// The generator of P-256, and its secret. Nobody decrypts these pushes.
const POINT: &str =
    "BGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU";
const SECRET: &str = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAE";

/// Starts a push service that takes everything, if the scenario needs one.
pub async fn push_service(run: &Run) -> std::io::Result<Option<SocketAddr>> {
    if run.plan.scenario.population.watched_fraction == 0.0 {
        return Ok(None);
    }
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(take_pushes(BufReader::new(stream)));
        }
    });
    Ok(Some(address))
}

async fn take_pushes(mut stream: BufReader<TcpStream>) -> Option<()> {
    loop {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            stream.read_line(&mut head).await.ok().filter(|&read| read > 0)?;
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "))?;
        stream.read_exact(&mut vec![0; length.parse().ok()?]).await.ok()?;
        stream.write_all(b"HTTP/1.1 201 Created\r\nContent-Length: 0\r\n\r\n").await.ok()?;
    }
}

pub async fn watch(
    run: &Run,
    relay: usize,
    listen: SocketAddr,
    service: SocketAddr,
) -> anyhow::Result<()> {
    let population = &run.plan.scenario.population;
    let offline = (0..).zip(&run.plan.members);
    let offline = offline.filter(|(_, it)| matches!(it.origin, Origin::Offline { .. }) && !it.runs);
    let offline = Vec::from_iter(offline.map(|(number, _): (MemberNo, _)| number));
    let watched = &offline[..(offline.len() as f64 * population.watched_fraction) as usize];
    let calls = watched.iter().filter_map(|&member| {
        let delay = DELAYS_S.get((member as usize + relay) % population.relays)?;
        Some(async move { call(listen, &request(run, member, *delay, service)?).await })
    });
    stream::iter(calls).buffer_unordered(CALLS_AT_ONCE).try_collect().await
}

/// Each has chosen one channel. The first gate from the staff says which write key may ring.
fn request(run: &Run, member: MemberNo, delay: u64, service: SocketAddr) -> anyhow::Result<Value> {
    let (address, belfry) = (run.past.address(), &run.past.belfry);
    let me = address.member_key(&run.plan.seed().identity(member));
    let key = Ringer::new(&me, &address.control)?.key;
    let (version, invites, staff, muted, peers, shut) = Default::default();
    let bells = vec![belfry.channel(channel_id(member % run.plan.scenario.population.channels))];
    let (herald, called) = (run.past.herald.into(), vec![belfry.call(Crowd::Everyone.key())]);
    let watch = Watch { version, herald, invites, bells, called, staff, muted, peers, shut };
    let (to, content) = address.control.signal(Body::Watch(watch));
    let event = Envelope::under(Some(&key), &key, EPHEMERAL_KIND, 0, &to, &content);
    let subscription = json!({
        "endpoint": format!("http://{service}/{member}"), "p256dh": POINT, "auth": "A".repeat(22),
        "vapidPublic": POINT, "vapidSecret": SECRET,
    });
    let token = format!("{member:032x}");
    Ok(
        json!({ "call": "watch", "token": token, "delay": delay, "subscription": subscription, "event": event.json() }),
    )
}

async fn call(relay: SocketAddr, call: &Value) -> anyhow::Result<()> {
    let (body, mut answer) = (call.to_string(), String::new());
    let request = format!("POST /push HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let mut stream = TcpStream::connect(relay).await?;
    stream.write_all(request.as_bytes()).await?;
    stream.read_to_string(&mut answer).await?;
    ensure!(answer.starts_with("HTTP/1.1 204"), "a watch was refused: {answer}");
    Ok(())
}
