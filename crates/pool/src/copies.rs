//! The copies that are on their way to one relay that takes them in bulk.
//!
//! Such a relay makes copies wait instead of refusing them, and nothing on the connection can overtake those that are still on
//! the line. So their window follows the delay: it grows while some answer in each round trip is about as quick as any has been.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_feeds::NostrId;
use folkmoot_feeds::limits::MAX_COPY_BYTES;

use crate::context::Context;
use crate::publish::Sent;

/// It lasts until a copy is answered that was sent after it began.
#[derive(Debug, Clone, Copy)]
struct Round {
    began: Duration,
    /// Only a queue delays every answer. The disk, and a busy processor at either end, delay some.
    quickest: Duration,
    has_filled_window: bool,
}

#[derive(Debug, Default)]
pub struct Copies {
    sent: BTreeMap<NostrId, Sent>,
    bytes: usize,
    /// What the window has beyond [`crate::Config::publish_bytes`].
    extra_bytes: usize,
    round: Option<Round>,
    /// The shortest time that an answer has taken on this connection.
    quickest: Option<Duration>,
    /// When the relay last answered for one, or else was sent the first.
    progress: Duration,
}

impl Copies {
    pub fn len(&self) -> usize {
        self.sent.len()
    }

    pub fn contains(&self, id: &NostrId) -> bool {
        self.sent.contains_key(id)
    }

    pub fn waiting_since(&self) -> Option<Duration> {
        (!self.sent.is_empty()).then_some(self.progress)
    }

    fn window_bytes(&self, context: &Context) -> usize {
        (context.config.publish_bytes + self.extra_bytes).min(MAX_COPY_BYTES)
    }

    pub fn has_room(&self, context: &Context) -> bool {
        self.bytes < self.window_bytes(context)
    }

    pub fn insert(&mut self, id: NostrId, sent: Sent) {
        if self.sent.is_empty() {
            self.progress = sent.at;
        }
        self.bytes += sent.bytes;
        self.sent.insert(id, sent);
    }

    pub fn answered(&mut self, id: &NostrId, context: &Context) -> Option<Sent> {
        let sent = self.sent.remove(id)?;
        let (now, took, window) = (context.now, context.now - sent.at, self.window_bytes(context));
        let quickest = self.quickest.map_or(took, |quickest| quickest.min(took));
        let new = Round { began: now, quickest: took, has_filled_window: false };
        let round = self.round.get_or_insert(new);
        round.quickest = round.quickest.min(took);
        round.has_filled_window |= self.bytes >= window;
        if let Some(round) = self.round.take_if(|round| round.began <= sent.at) {
            let next = match round.quickest > quickest + context.config.copies_queue {
                true => window * 3 / 4,
                false if round.has_filled_window => window * 3 / 2,
                false => window,
            };
            self.extra_bytes = next.saturating_sub(context.config.publish_bytes);
        }
        (self.quickest, self.progress) = (Some(quickest), now);
        self.bytes -= sent.bytes;
        Some(sent)
    }
}
