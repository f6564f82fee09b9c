//! Encrypted slots on one relay (NIP-78). Each relay sees another author, so none can look for a member on the others.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::io;

use base64_simd::STANDARD;
use folkmoot_pool::Frame;
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::wire::{pad, unpad};
use folkmoot_session::status::quote_refusal;
use nostr::{
    ClientMessage, EventBuilder, Filter, JsonUtil, Keys, Kind, RelayMessage, SubscriptionId, Tag,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::driver::{Clock, Connector, SystemClock, Transport, WebSocket, WebSockets};
use crate::host::{timeout, yield_now};
use crate::limits::{MAX_SLOTS, SHELF_PATIENCE};

/// Each reads as the end of a sentence that starts with the relay's address.
#[derive(Debug, thiserror::Error)]
pub enum ShelfError {
    #[error("cannot be reached: {0}")]
    Unreachable(#[from] io::Error),
    #[error("gave no answer in {} s", SHELF_PATIENCE.as_secs())]
    Silent,
    #[error("refused, and says {}", quote_refusal(.0))]
    Refused(String),
    #[error("did not keep what it was given")]
    Dropped,
}

type Result<T> = std::result::Result<T, ShelfError>;

struct Slot {
    created_at: u64,
    json: Vec<u8>,
}

/// The subscription that stays open, so that nothing is replaced unseen.
const WATCH: &str = "shelf";
const REREAD: &str = "shelf-again";

/// A connection to one relay, and what it held when it was last read.
pub struct Shelf {
    socket: WebSocket,
    secret: Secret,
    signer: Keys,
    /// The relay's clock less ours.
    correction_ms: i64,
    /// By their `d` tags.
    slots: BTreeMap<String, Slot>,
    /// The tags and contents for [`Self::take_news`].
    news: BTreeSet<(String, Vec<u8>)>,
}

impl Shelf {
    pub(super) async fn open(
        sockets: &WebSockets,
        url: &str,
        secret: &Secret,
        correction_ms: i64,
    ) -> Result<Self> {
        let (socket, info) = patiently(async { Ok(sockets.connect(url).await?) }).await?;
        let place = url.split_once("://").map_or(url, |(_, rest)| rest);
        let place = place.trim_end_matches('/').to_ascii_lowercase();
        let secret = secret.derive("folkmoot/1/shelf", &[place.as_bytes()]);
        let signer = nostr::SecretKey::from_slice(&SecretKey::from_seed(&secret).secret().0);
        let signer = Keys::new(signer.expect("both are secp256k1 keys"));
        let ours = SystemClock::default().now().unix_ms;
        let correction_ms = info
            .unix_ms
            .map_or(correction_ms, |theirs| (theirs as i64).saturating_sub(ours as i64));
        let (slots, news) = Default::default();
        let mut shelf = Self { socket, secret, signer, correction_ms, slots, news };
        patiently(shelf.list(SubscriptionId::new(WATCH))).await?;
        Ok(shelf)
    }

    pub fn get<T: DeserializeOwned>(&self, slot: &str) -> Option<T> {
        serde_json::from_slice(&self.slots.get(&self.tag(slot))?.json).ok()
    }

    /// Every value that others have given a slot, as far as it was seen since the last call. Some may have been replaced.
    pub fn take_news<T: DeserializeOwned>(&mut self, slot: &str) -> Vec<T> {
        let tag = self.tag(slot);
        let news = self.news.extract_if(.., |(of, _)| *of == tag);
        news.filter_map(|(_, json)| serde_json::from_slice(&json).ok()).collect()
    }

    /// When a slot was written, less the time by our clock.
    pub(super) fn lead_ms(&self, slot: &str) -> Option<i64> {
        let written_ms = self.slots.get(&self.tag(slot))?.created_at.checked_mul(1000)?;
        i64::try_from(written_ms).ok()?.checked_sub_unsigned(SystemClock::default().now().unix_ms)
    }

    pub async fn read(&mut self) -> Result<()> {
        let id = SubscriptionId::new(REREAD);
        patiently(async {
            self.list(id.clone()).await?;
            self.send(ClientMessage::close(id)).await
        })
        .await
    }

    async fn list(&mut self, id: SubscriptionId) -> Result<()> {
        let filter = Filter::new().kind(Kind::ApplicationSpecificData).limit(MAX_SLOTS);
        self.send(ClientMessage::req(id.clone(), filter.author(self.signer.public_key()))).await?;
        loop {
            match self.receive().await? {
                RelayMessage::Event { event, .. } => _ = self.take(&event),
                RelayMessage::EndOfStoredEvents(ended) if *ended == id => return Ok(()),
                RelayMessage::Closed { subscription_id, message } if *subscription_id == id => {
                    return Err(ShelfError::Refused(message.into()));
                }
                _ => {}
            }
        }
    }

    /// Replaces what the slot holds, unless that is `value` already. Says whether it did.
    pub async fn put(&mut self, slot: &str, value: &impl Serialize) -> Result<bool> {
        let (tag, json) = (self.tag(slot), serde_json::to_vec(value).expect("it is JSON"));
        let old = self.slots.get(&tag);
        if old.is_some_and(|old| old.json == json) {
            return Ok(false);
        }
        let now_ms = SystemClock::default().now().unix_ms.saturating_add_signed(self.correction_ms);
        let created_at = old.map_or(0, |old| old.created_at.saturating_add(1)).max(now_ms / 1000);
        let sealed = self.secret.seal(&pad(json.clone()), tag.as_bytes(), &mut rand::rng());
        let event =
            EventBuilder::new(Kind::ApplicationSpecificData, STANDARD.encode_to_string(sealed))
                .tag(Tag::identifier(&tag))
                .custom_created_at(created_at.into())
                .sign_with_keys(&self.signer)
                .expect("any key can sign any event");
        let id = event.id;
        patiently(async {
            self.send(ClientMessage::event(event)).await?;
            loop {
                match self.receive().await? {
                    RelayMessage::Event { event, .. } if event.id != id => _ = self.take(&event),
                    RelayMessage::Ok { event_id, status, message } if event_id == id => {
                        return status
                            .then_some(())
                            .ok_or_else(|| ShelfError::Refused(message.into()));
                    }
                    _ => {}
                }
            }
        })
        .await?;
        self.slots.insert(tag, Slot { created_at, json });
        Ok(true)
    }

    fn tag(&self, slot: &str) -> String {
        STANDARD.encode_to_string(self.secret.tag::<12>("folkmoot/1/slot", &[slot.as_bytes()]))
    }

    /// What opens was sealed for this slot of this relay, so its signature needs no check.
    fn take(&mut self, event: &nostr::Event) -> Option<()> {
        let (tag, created_at) = (event.tags.identifier()?, event.created_at.as_secs());
        let sealed = STANDARD.decode_to_vec(&event.content).ok()?;
        let json = unpad(&self.secret.open(&sealed, tag.as_bytes()).ok()?).ok()?.to_vec();
        let held = self.slots.get(tag);
        if held.is_none_or(|held| held.json != json) && self.news.len() < 2 * MAX_SLOTS {
            self.news.insert((tag.into(), json.clone()));
        }
        // Of two with one date, the relay lists the one that it has kept.
        if held.is_none_or(|held| held.created_at <= created_at) {
            self.slots.insert(tag.into(), Slot { created_at, json });
        }
        Some(())
    }

    async fn send(&mut self, message: ClientMessage<'_>) -> Result<()> {
        self.socket.send(Frame::Text(message.as_json().into()))?;
        Ok(poll_fn(|cx| self.socket.poll_flush(cx)).await?)
    }

    async fn receive(&mut self) -> Result<RelayMessage<'static>> {
        loop {
            // A relay that floods us must not keep the timeout from being noticed.
            yield_now().await;
            let frame = poll_fn(|cx| self.socket.poll_frame(cx)).await?;
            if let Some(Ok(message)) = frame.text().map(RelayMessage::from_json) {
                return Ok(message);
            }
        }
    }
}

impl std::fmt::Debug for Shelf {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Shelf").field("slots", &self.slots.len()).finish_non_exhaustive()
    }
}

async fn patiently<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(SHELF_PATIENCE, step).await.unwrap_or(Err(ShelfError::Silent))
}
