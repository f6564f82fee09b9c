//! A stranger who has no key, but sees the addresses of what is published, as anyone who runs a relay does.

use folkmoot_feeds as feeds;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::wire::{Envelope, KIND, Tag};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::relay::Relay;

/// The stranger aims at one of so many of the newest events.
const NEWEST: usize = 6;

/// Within what relays take.
const POSTDATED_S: u64 = 600;

/// One volley of junk, at the addresses of one event.
#[derive(Debug, Clone)]
pub struct Junk {
    count: usize,
    content: Content,
    date: Date,
    seed: u64,
}

#[derive(Debug, Clone, Copy)]
enum Content {
    Noise {
        bytes: usize,
    },
    /// The event's own ciphertext, under another key.
    Copied,
}

#[derive(Debug, Clone, Copy)]
enum Date {
    OfTheEvent,
    Now,
    Future,
}

impl Junk {
    /// A volley takes the slowest line a few seconds, if it comes from every relay. Relays without feeds cannot stop it.
    pub(super) fn random(rng: &mut ChaCha8Rng) -> Self {
        let (count, content) = match rng.random_range(0..4) {
            0 => (45, Content::Noise { bytes: 50 }),
            1 => (6, Content::Noise { bytes: 3_000 }),
            2 => (1, Content::Noise { bytes: 20_000 }),
            _ => (6, Content::Copied),
        };
        let date = [Date::OfTheEvent, Date::Now, Date::Future][rng.random_range(0..3)];
        Self { count, content, date, seed: rng.random() }
    }

    /// Nothing, if the relay that the stranger watches is empty.
    pub(super) fn envelopes(&self, relays: &[Relay], now_s: u64) -> Vec<Envelope> {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        let events = relays[rng.random_range(0..relays.len())].events();
        let events = events.filter_map(|json| Some(feeds::Envelope::from_json(json).ok()?.1));
        let newest = Vec::from_iter(events.filter(|event| event.created_at <= now_s).take(NEWEST));
        let Some(target) = newest.choose(rng) else { return Vec::new() };
        let addresses = Vec::from_iter(target.addresses.iter().map(|address| Tag(address.0)));
        let date = match self.date {
            Date::OfTheEvent => target.created_at,
            Date::Now => now_s,
            Date::Future => now_s + POSTDATED_S,
        };
        let envelope = |_| {
            let content: Vec<u8> = match self.content {
                Content::Noise { bytes } => (0..bytes).map(|_| rng.random()).collect(),
                Content::Copied => target.content.to_vec(),
            };
            Envelope::new(&SecretKey::random(rng), KIND, date, &addresses, &content)
        };
        (0..self.count).map(envelope).collect()
    }
}
