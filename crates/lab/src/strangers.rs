//! Strangers, who have no invite and attack the relays. Each relay's host runs those who attack its relay.

use std::future::poll_fn;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use folkmoot_client::Frame;
use folkmoot_feeds::{Filter, Form, Priority, Range, Reply, Request, decode, encode};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::wire::{Envelope, FromRelay, KIND, Tag};
use folkmoot_runtime::driver::{Connector, Inbound, Transport, WebSockets};
use futures_util::future::{join_all, try_join_all};
use rand::RngCore;

use crate::network::source;
use crate::run::Run;
use crate::scenario::{StrangerBehaviour, Strangers};
use crate::tally::Tally;
use crate::time::micros;

/// Strangers know no address of the community, so they download what they have put at one of their own.
const OWN_ADDRESS: Tag = Tag([0x5a; 16]);
const STOCK_EVENTS: u32 = 50;
const DEFAULT_EVENT_BYTES: u32 = 4_000;

/// With several requests open, the relay always has something more to send.
const OPEN_REQUESTS: u32 = 4;

/// How long a stranger waits after a relay has hung up on it.
const RECONNECT_AFTER: Duration = Duration::from_millis(200);

/// Returns once the last attack on this relay is over.
pub async fn play(run: &Run, relay: usize, mut listen: SocketAddr) -> anyhow::Result<()> {
    if listen.ip().is_unspecified() {
        listen.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let url = format!("ws://{listen}");
    let attacks = run.plan.scenario.strangers.iter().enumerate().map(async |(index, strangers)| {
        let bytes = match strangers.behaviour {
            StrangerBehaviour::Download => download(run, strangers, &url).await?,
        };
        let tally = Tally { strangers: [(index, bytes)].into(), ..Tally::default() };
        tally.save(&run.args.out, &format!("strangers-{index}-{relay}"))
    });
    try_join_all(attacks).await.map(drop)
}

/// Gives the bytes of the events that they downloaded.
async fn download(run: &Run, strangers: &Strangers, url: &str) -> anyhow::Result<u64> {
    let sockets = WebSockets::default();
    run.clock.sleep_until(micros(strangers.from_s)).await;
    stock(run, strangers, &sockets, url).await?;
    let bytes = AtomicU64::new(0);
    let stranger = async |number| {
        let sockets = source::sockets_from(&sockets, source::of_stranger(number));
        loop {
            // A relay may drop a stranger for any reason, and the stranger comes back.
            let _dropped: io::Result<()> = download_until_dropped(&sockets, url, &bytes).await;
            tokio::time::sleep(RECONNECT_AFTER).await;
        }
    };
    let end = strangers.to_s.map_or(run.plan.duration(), micros).min(run.plan.duration());
    tokio::select! {
        _ = join_all((0..strangers.addresses).map(stranger)) => {}
        () = run.clock.sleep_until(end) => {}
    }
    Ok(bytes.into_inner())
}

/// Publishes what the strangers will download.
async fn stock(
    run: &Run,
    strangers: &Strangers,
    sockets: &WebSockets,
    url: &str,
) -> io::Result<()> {
    let mut rng = run.plan.seed().rng("strangers", 0);
    let (key, date) = (SecretKey::random(&mut rng), run.clock.unix_ms(run.clock.now()) / 1000);
    let mut noise = vec![0; strangers.bytes.unwrap_or(DEFAULT_EVENT_BYTES) as usize];
    let (mut relay, _) = sockets.connect(url).await?;
    for _ in 0..STOCK_EVENTS {
        rng.fill_bytes(&mut noise);
        relay.send(Frame::Text(Envelope::new(&key, KIND, date, &[OWN_ADDRESS], &noise).frame))?;
    }
    poll_fn(|cx| relay.poll_flush(cx)).await?;
    let mut unanswered = STOCK_EVENTS;
    while unanswered > 0 {
        let frame = poll_fn(|cx| relay.poll_frame(cx)).await?;
        let answer = frame.text().and_then(FromRelay::parse);
        unanswered -= u32::from(matches!(answer, Some(FromRelay::Ok { .. })));
    }
    Ok(())
}

async fn download_until_dropped(
    sockets: &WebSockets,
    url: &str,
    bytes: &AtomicU64,
) -> io::Result<()> {
    let (mut relay, _) = sockets.connect(url).await?;
    let mut answered = Vec::from_iter(0..OPEN_REQUESTS);
    loop {
        answered.drain(..).try_for_each(|request| relay.send(ask_for_everything(request)))?;
        poll_fn(|cx| relay.poll_flush(cx)).await?;
        let Inbound::Binary(message) = poll_fn(|cx| relay.poll_frame(cx)).await? else { continue };
        for reply in decode(&message) {
            match reply.map_err(io::Error::other)? {
                Reply::Event { envelope, .. } => {
                    bytes.fetch_add(envelope.content.len() as u64, Ordering::Relaxed);
                }
                Reply::End { request, .. } => answered.push(request),
                Reply::Refused { reason, .. } => return Err(io::Error::other(reason)),
                _ => {}
            }
        }
    }
}

fn ask_for_everything(request: u32) -> Frame {
    let list = Request::List {
        request,
        priority: Priority::Rotation,
        form: Form { whole_below: u32::MAX, signatures: true },
        limit: STOCK_EVENTS,
        range: Range::Offsets { from: 0, to: u64::MAX },
        filter: Filter::at([OWN_ADDRESS.into()]),
    };
    let mut message = Vec::new();
    encode(&list, &mut message);
    Frame::Binary(message)
}
