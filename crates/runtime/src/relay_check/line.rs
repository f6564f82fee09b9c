//! One connection to one relay, driven by the pool that the client uses. So the check sends the very frames that a member will.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::io;

use folkmoot_feeds::{Incarnation, NostrId};
use folkmoot_pool::{Config, Connection, Event, Frame, Now, Output, Pool};
use folkmoot_protocol::wire::Received;
use folkmoot_session::status::quote_refusal;
use rand::Rng;

use super::RelayFault;
use crate::driver::net::connection_fault;
use crate::driver::{Clock, Connector, Inbound, SystemClock, Transport, WebSocket, WebSockets};
use crate::host::{sleep, timeout, yield_now};
use crate::limits::{
    RELAY_CHECK_RETRIES, RELAY_CHECK_RETRY_PAUSE, RELAY_CHECK_STEP, SUCCESSIONS_READ,
};

/// A relay could otherwise fill our memory with envelopes of its own. The check writes about twenty.
const MOST_DELIVERED: usize = 1_000;

pub struct Line {
    pub pool: Pool,
    pub accepted: BTreeSet<NostrId>,
    pub delivered: BTreeSet<NostrId>,
    /// Those of the first few that were delivered.
    pub contents: Vec<Vec<u8>>,
    /// Whole envelopes, for as many bytes as there is `room` for.
    pub envelopes: Vec<Received>,
    pub room: usize,
    /// Only a relay with feeds names one.
    pub incarnation: Option<Incarnation>,
    pub takes_passes: bool,
    socket: WebSocket,
    connection: Connection,
    clock: SystemClock,
    /// The relay's clock less ours. The client dates events by the relays' clocks, so a wrong one here must not fail a relay.
    correction_ms: i64,
    /// Some relays explain a refusal only in a notice.
    notice: Option<String>,
}

impl Line {
    /// A good relay drops a connection now and then, so one failure is not enough to call it unreachable.
    pub async fn open(sockets: &WebSockets, url: &str) -> Result<Self, RelayFault> {
        let connect = async {
            for _ in 0..RELAY_CHECK_RETRIES {
                match sockets.connect(url).await {
                    Ok(connected) => return Ok(connected),
                    Err(error) => tracing::debug!(url, %error, "cannot connect; trying again"),
                }
                sleep(RELAY_CHECK_RETRY_PAUSE).await;
            }
            sockets.connect(url).await.map_err(|error| connection_fault(&error))
        };
        let connected = timeout(RELAY_CHECK_STEP, connect).await;
        let (socket, info) = connected.map_err(|_| RelayFault::Unreachable(no_answer()))??;

        let (clock, mut pool) =
            (SystemClock::default(), Pool::new(Config::default(), rand::rng().random()));
        let folkmoot_client::Now { elapsed, unix_ms } = clock.now();
        let now = Now { elapsed, unix_ms: info.unix_ms.unwrap_or(unix_ms) };
        pool.add_relay(url).expect("a new pool has room");
        pool.flush(now);
        let Some(Output::Connect { connection, .. }) = pool.poll_output() else {
            unreachable!("a pool begins by connecting")
        };
        pool.handle_connected(now, connection, info.features);
        let correction_ms = (now.unix_ms as i64).saturating_sub(unix_ms as i64);
        let (accepted, delivered, incarnation, notice) = Default::default();
        Ok(Self {
            pool,
            accepted,
            delivered,
            contents: Vec::new(),
            envelopes: Vec::new(),
            room: 0,
            incarnation,
            takes_passes: info.features.passes,
            socket,
            connection,
            clock,
            correction_ms,
            notice,
        })
    }

    pub fn now(&self) -> Now {
        let now = self.clock.now();
        Now { unix_ms: now.unix_ms.saturating_add_signed(self.correction_ms), elapsed: now.elapsed }
    }

    /// Lets the pool work until `is_done`, for as long as a step may take. Fails with a reason for the member to read.
    pub async fn until(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<(), String> {
        let earlier = self.refusal();
        let work = async {
            loop {
                self.pool.flush(self.now());
                self.take_events()?;
                if is_done(self) {
                    return Ok(Ok(()));
                } else if self.exchange().await.is_err() {
                    return Ok::<_, String>(Err("the connection was lost".to_owned()));
                }
            }
        };
        let outcome =
            timeout(RELAY_CHECK_STEP, work).await.unwrap_or_else(|_| Ok(Err(no_answer())));
        let said =
            self.refusal().filter(|last| Some(last) != earlier.as_ref()).or(self.notice.take());
        outcome?.map_err(|failure| said.unwrap_or(failure))
    }

    /// The last reason that the relay gave for refusing something.
    pub fn refusal(&self) -> Option<String> {
        self.pool.status().pop()?.refusal.as_deref().map(quote)
    }

    fn take_events(&mut self) -> Result<(), String> {
        while let Some(event) = self.pool.poll_event() {
            match event {
                Event::Accepted { id, .. } => _ = self.accepted.insert(id),
                Event::Delivered(delivery) if self.room > 0 => {
                    let envelope = Received::new(delivery.id, delivery.envelope);
                    self.room = self.room.saturating_sub(envelope.size());
                    self.envelopes.push(envelope);
                }
                Event::Delivered(delivery) if self.delivered.len() < MOST_DELIVERED => {
                    self.delivered.insert(delivery.id);
                    if self.contents.len() < SUCCESSIONS_READ as usize {
                        self.contents.push(delivery.envelope.content);
                    }
                }
                Event::Introduced { incarnation, .. } => self.incarnation = Some(incarnation),
                Event::Rejected { reason, .. } => return Err(quote(&reason)),
                _ => {}
            }
        }
        Ok(())
    }

    /// Sends what the pool has to send, and gives it the next frame, unless one of its timers comes first.
    async fn exchange(&mut self) -> io::Result<()> {
        while let Some(output) = self.pool.poll_output() {
            let Output::Send { frame, .. } = output else {
                return Err(io::ErrorKind::TimedOut.into());
            };
            self.socket.send(frame)?;
        }
        poll_fn(|cx| self.socket.poll_flush(cx)).await?;
        let wait = self.pool.poll_timeout().map(|at| at.saturating_sub(self.now().elapsed));
        let next = poll_fn(|cx| self.socket.poll_frame(cx));
        let Ok(inbound) = timeout(wait.unwrap_or(RELAY_CHECK_STEP), next).await else {
            return Ok(());
        };
        let (now, connection) = (self.now(), self.connection);
        match inbound? {
            Inbound::Text(frame) => {
                if let Ok(("NOTICE", text)) = serde_json::from_str::<(&str, String)>(&frame) {
                    self.notice = Some(quote(&text));
                }
                self.pool.handle_text(now, connection, &frame);
            }
            Inbound::Binary(message) => self.pool.handle_binary(now, connection, &message),
            Inbound::Control(bytes) => self.pool.handle_waste(now, connection, bytes),
        }
        // A relay that floods us must not keep the timeout from being noticed.
        yield_now().await;
        Ok(())
    }

    /// Sends an event that is no envelope, which the pool cannot, and waits for any answer that names it.
    pub async fn close_with(mut self, event: nostr::Event) -> io::Result<()> {
        let id = event.id.to_hex();
        let frame = nostr::JsonUtil::as_json(&nostr::ClientMessage::event(event));
        self.socket.send(Frame::Text(frame.into()))?;
        poll_fn(|cx| self.socket.poll_flush(cx)).await?;
        while !poll_fn(|cx| self.socket.poll_frame(cx))
            .await?
            .text()
            .unwrap_or_default()
            .contains(&id)
        {
            yield_now().await;
        }
        Ok(())
    }
}

fn no_answer() -> String {
    format!("no answer in {} s", RELAY_CHECK_STEP.as_secs())
}

fn quote(reason: &str) -> String {
    format!("it says {}", quote_refusal(reason))
}
