//! Noticing that chat reaches us long after it was saved.
//!
//! A sync with a relay with feeds cannot show that, since it goes ahead of chat. The pool sees what a relay has named or skipped
//! and we still lack. What waits for its turn on the relay, or in the network, shows only by the dates of what comes.

use std::time::Duration;

use super::{Incoming, Net, RelaySet, Topic, saved_acks_among};
use crate::io::Io;
use crate::limits::{CHAT_LAG, LATE_IN_A_ROW};
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
pub struct ChatLag {
    /// The least age in seconds at which live chat has come, which is no more than our clock's error.
    least_age_s: Option<u64>,
    /// How many of the last live messages were late.
    in_a_row: u32,
    /// When a message last showed that we are behind. One relay's word is not enough, since it can make up ids.
    shown_at: Option<Duration>,
}

impl Net {
    /// For an envelope that held a message.
    pub fn note_message(&mut self, incoming: &Incoming, io: &Io) {
        if incoming.topic != Some(Topic::Chat) {
            return;
        }
        let lag = &mut self.chat_lag;
        let age_s = io.unix_s().saturating_sub(incoming.event.created_at);
        let is_late = age_s >= lag.least_age_s.unwrap_or(0).saturating_add(CHAT_LAG.as_secs());
        if incoming.live {
            lag.least_age_s = Some(lag.least_age_s.map_or(age_s, |least_s| least_s.min(age_s)));
            lag.in_a_row = if is_late { lag.in_a_row.saturating_add(1) } else { 0 };
        }
        let has_more = || !self.pool.lagging(Topic::Chat.id()).is_empty();
        if is_late
            && (lag.in_a_row >= LATE_IN_A_ROW || has_more())
            && lag.shown_at.replace(io.now).is_none()
        {
            self.raise(Change::Progress(Part::Net));
        }
    }

    pub(super) fn watch_chat_lag(&mut self, io: &mut Io) {
        self.chat_lag.shown_at.take_if(|at| io.due(*at + CHAT_LAG));
    }

    /// The relays that may have chat for us which they have had no chance to name. Those without feeds answer a sync in its turn.
    pub(super) fn held_up(&self) -> RelaySet {
        let Some(at) = self.chat_lag.shown_at else { return RelaySet::default() };
        self.reachable() - (self.answered_since(at.saturating_sub(CHAT_LAG)) - self.with_feeds())
    }

    /// Whether enough relays to save a message are seconds ahead of what has come from them.
    pub fn is_chat_late(&self) -> bool {
        let late = (self.pool.lagging(Topic::Chat.id()) | self.held_up()) & self.listed;
        !late.is_empty() && late.len() >= saved_acks_among(self.count()).min(self.open().len())
    }
}
