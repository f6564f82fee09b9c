//! Events shaped like Folkmoot's, and connections that count what comes back.

use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, bail};
use folkmoot_feeds::{Address, Envelope, Form, Request, WriteProof, encode};
use futures_util::{SinkExt, StreamExt};
use nostr::{EventBuilder, JsonUtil, Keys, Kind, Tag, Timestamp};
use rand::Rng;
use secp256k1::{Keypair, SECP256K1};
use serde_json::Value;
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async_with_config};

pub type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;

/// Opaque and 22 characters long, as Folkmoot's addresses are.
pub fn address(number: usize) -> String {
    format!("{:022x}", (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// An EVENT message whose event has about `bytes` of JSON. Its content opens with `stamp`.
pub fn publication(
    keys: &Keys,
    addresses: &[usize],
    bytes: usize,
    at: u64,
    stamp: u64,
) -> Utf8Bytes {
    let mut rng = rand::rng();
    let mut noise = vec![0; (bytes - 368 - 31 * addresses.len()) * 3 / 4];
    rng.fill(&mut noise[..]);
    let content = format!("{stamp:012}{}", base64_simd::STANDARD.encode_to_string(noise));
    let tags = addresses.iter().map(|&number| ["z".into(), address(number)]);
    let tags = tags.chain([["y".into(), format!("{:02x}", rng.random::<u8>())]]);
    let event = EventBuilder::new(Kind::Custom(4747), content)
        .tags(tags.map(|tag| Tag::parse(tag).expect("a tag with a name")))
        .custom_created_at(Timestamp::from_secs(at))
        .sign_with_keys(keys)
        .expect("signing with a key at hand");
    format!(r#"["EVENT",{}]"#, event.as_json()).into()
}

pub const WHOLE: Form = Form { whole_below: u32::MAX, signatures: true };

pub fn binary_address(number: usize) -> Address {
    Address((number as u128).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835).to_be_bytes())
}

pub fn random_keys() -> Keypair {
    Keypair::from_seckey_slice(SECP256K1, &rand::random::<[u8; 32]>()).expect("almost any bytes")
}

/// An EVENT message with an envelope that feeds can carry, by `author` or a new key. Its content opens with `stamp`.
pub fn sealed(
    author: Option<&Keypair>,
    addresses: &[usize],
    write_key: Option<&Keypair>,
    content_bytes: usize,
    created_at: u64,
    stamp: u64,
) -> Utf8Bytes {
    let author = author.copied().unwrap_or_else(random_keys);
    let mut content = stamp.to_be_bytes().to_vec();
    content.resize_with(content_bytes, rand::random);
    let envelope = Envelope {
        ephemeral: false,
        author: (&author).into(),
        created_at,
        addresses: addresses.iter().copied().map(binary_address).collect(),
        write: write_key.map(|key| WriteProof::new(key, (&author).into())),
        bucket: rand::random(),
        content,
        signature: None,
    };
    format!(r#"["EVENT",{}]"#, envelope.signed(&author).to_json().expect("it is signed")).into()
}

pub fn message(requests: impl IntoIterator<Item = Request>) -> Message {
    let mut records = vec![];
    requests.into_iter().for_each(|request| encode(&request, &mut records));
    Message::binary(records)
}

pub fn stamp(frame: &str) -> Option<u64> {
    frame.split_once(r#""content":""#)?.1.get(..12)?.parse().ok()
}

pub async fn connect(url: &str, read_buffer: usize) -> Result<Socket> {
    let config = WebSocketConfig::default().read_buffer_size(read_buffer);
    Ok(connect_async_with_config(url, Some(config), true).await?.0)
}

pub async fn receive(socket: &mut Socket) -> Result<Utf8Bytes> {
    loop {
        if let Message::Text(text) = socket.next().await.context("the relay hung up")?? {
            return Ok(text);
        }
    }
}

pub fn request(name: &str, filter: &Value) -> Message {
    Message::text(format!(r#"["REQ","{name}",{filter}]"#))
}

/// Returns once the subscription is live. The relay is still empty.
pub async fn subscribe(socket: &mut Socket, name: &str, filter: &Value) -> Result<()> {
    socket.send(request(name, filter)).await?;
    match receive(socket).await? {
        reply if reply.starts_with(r#"["EOSE""#) => Ok(()),
        reply => bail!("expected EOSE, not {reply}"),
    }
}

#[derive(Debug, Default)]
pub struct Count(AtomicUsize);

impl Count {
    pub fn add(&self, amount: usize) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}
