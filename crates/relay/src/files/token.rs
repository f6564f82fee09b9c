//! Blossom's tokens (BUD-11). A token says whose copy it is, and may show that its author holds a write key.

use folkmoot_feeds::{Key, Signature, WriteProof};
use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, HOST};
use serde::Deserialize;

use super::Denial;
use super::shelf::Hash;
use crate::event::{Author, Verified, from_hex, unix_now};
use crate::limits::MAX_HTTP_BYTES;

const KIND: u16 = 24_242;
/// How far a client's clock may be ahead.
const MAX_FUTURE_S: u64 = 60;

#[derive(Debug)]
pub struct Token {
    pub author: Author,
    /// From `w` and `proof` tags like an envelope's, if the proof is right.
    pub write_key: Option<Key>,
    hashes: Vec<Hash>,
}

#[derive(Deserialize)]
struct Tags {
    tags: Vec<Vec<String>>,
}

impl Token {
    pub fn check(headers: &HeaderMap, verb: &str) -> Result<Self, Denial> {
        let event = decode(headers).ok_or(Denial::Token("is missing or is not signed"))?;
        let Tags { tags } = serde_json::from_slice(&event.json).map_err(std::io::Error::from)?;
        let values = |name: &'static str| {
            tags.iter().filter_map(move |tag| tag.get(1).filter(|_| tag[0] == name))
        };
        let is_ours = |server: &String| {
            let hosts = [HOST.as_str(), "x-forwarded-host"].map(|name| headers.get(name));
            let mut hosts = hosts.into_iter().filter_map(|host| host?.to_str().ok());
            hosts.any(|host| domain(host).is_some() && domain(host) == domain(server))
        };
        let expiry = values("expiration").next().and_then(|time| time.parse::<u64>().ok());
        let fault = if event.kind != KIND || !values("t").any(|given| given == verb) {
            "is for something else"
        } else if event.position.created_at() > unix_now() + MAX_FUTURE_S {
            "is dated in the future"
        } else if expiry.is_none_or(|expiry| expiry <= unix_now()) {
            "has expired"
        } else if values("server").next().is_some() && !values("server").any(is_ours) {
            "is for another server"
        } else {
            let hashes = values("x").filter_map(|hash| from_hex(hash).ok()).collect();
            let proof = values("w").zip(values("proof")).next().and_then(write_proof);
            let write_key =
                proof.filter(|proof| proof.allows(Key(event.author))).and_then(|it| it.key);
            return Ok(Self { author: event.author, write_key, hashes });
        };
        Err(Denial::Token(fault))
    }

    pub fn covers(&self, hash: &Hash) -> Result<(), Denial> {
        self.hashes.contains(hash).then_some(()).ok_or(Denial::Token("is for another file"))
    }
}

fn write_proof((key, proof): (&String, &String)) -> Option<WriteProof> {
    let bytes = |text: &String| base64_simd::URL_SAFE_NO_PAD.decode_to_vec(text).ok();
    let key = Some(Key(bytes(key)?.try_into().ok()?));
    Some(WriteProof { key, signature: Signature::new(bytes(proof)?.try_into().ok()?) })
}

/// Clients use both alphabets of base64, with and without padding.
fn decode(headers: &HeaderMap) -> Option<Verified> {
    let (scheme, text) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let standard = text.trim().replace('-', "+").replace('_', "/");
    let json = base64_simd::forgiving_decode_to_vec(standard.as_bytes()).ok()?;
    let json = str::from_utf8(&json).ok().filter(|_| scheme.eq_ignore_ascii_case("nostr"))?;
    Verified::parse(json, MAX_HTTP_BYTES).ok()
}

/// Of a host, with or without a port, or of a URL.
fn domain(server: &str) -> Option<String> {
    Some(server.parse::<hyper::Uri>().ok()?.host()?.to_ascii_lowercase())
}
