//! Which relay is looked at next.
//!
//! One with alerts has its turn when it has news, and all the others are polled. Nearly every post is on all the relays, so one
//! look usually settles what the rest have said.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_pool::Alerts;

use crate::core::Core;
use crate::limits::*;
use crate::net::{AlertFor, RelayId, RelaySet};

#[derive(Debug, Default)]
pub struct Turns {
    /// The relays that have been looked at since the list of them last changed.
    pub asked: RelaySet,
    /// Those whose last look at many channels was mostly in vain. To ask them for the latest first would only double its cost.
    pub misleading: RelaySet,
    /// Those whose alerts lack many of the watched channels, and those that have not been looked at since that was put right.
    pub unarmed: RelaySet,
    pub rearmed: RelaySet,
    polls: usize,
    poll_due: Duration,
    /// The relays with alerts that may be due a look, and when that next goes for all of them.
    owed: RelaySet,
    review_due: Duration,
    /// The same, if new keys have brought that forward.
    early_review: Option<Duration>,
    /// The last of those to have had a look, and when that began.
    last: Option<(RelayId, Duration)>,
    /// After news that was no post, until when no relay has its turn, and until when the one that told it has none.
    paused_until: Duration,
    resting_until: BTreeMap<RelayId, Duration>,
}

impl Turns {
    /// There are more channels to watch, or earlier posts.
    pub fn hurry(&mut self) {
        self.poll_due = self.poll_due.saturating_sub(UNREAD_EVERY * 4 / 5);
        self.paused_until = Duration::ZERO;
        self.review();
    }

    /// Each member has a delay of her own.
    pub fn review_soon(&mut self, core: &Core) {
        let delay = UNREAD_ROTATION_SPREAD * u32::from(core.key().0[0]) / 256;
        self.early_review.get_or_insert(core.io.now + delay);
    }

    pub fn review(&mut self) {
        self.owed = RelaySet::ALL;
    }

    /// `asking` are the relays that are being looked at.
    pub fn next(&mut self, core: &mut Core, asking: RelaySet) -> Option<RelayId> {
        let polled = polled(core);
        self.next_polled(core, polled, asking).or_else(|| self.next_alerted(core, polled, asking))
    }

    fn next_polled(
        &mut self,
        core: &mut Core,
        polled: RelaySet,
        asking: RelaySet,
    ) -> Option<RelayId> {
        if polled.is_empty() || !core.io.due(self.poll_due) {
            return None;
        }
        let in_turn = polled.iter().nth(self.polls % polled.len());
        let in_turn = in_turn.filter(|_| (asking & polled).is_empty());
        (polled - self.asked - asking).iter().next().or(in_turn)
    }

    fn next_alerted(
        &mut self,
        core: &mut Core,
        polled: RelaySet,
        asking: RelaySet,
    ) -> Option<RelayId> {
        // The keepalive wakes the client often enough for this.
        if core.io.due_lazily(self.review_due) {
            self.review_due = core.io.now + UNREAD_REVIEW;
            core.io.due_lazily(self.review_due);
            self.review();
        }
        if self.early_review.take_if(|due| core.io.due(*due)).is_some() {
            self.review();
        }
        let alerted = core.net.reachable() - polled;
        self.owed = (self.owed | core.net.take_alerted()) & alerted;
        let slow_at = self.last.filter(|&(relay, _)| asking.contains(relay));
        let slow_at = slow_at.map(|(_, began)| began + UNREAD_FIRST_ROUND);
        let owed = self.owed - asking;
        if owed.is_empty() || !core.io.due(self.paused_until.max(slow_at.unwrap_or_default())) {
            return None;
        }
        let (earlier, later): (Vec<_>, Vec<_>) =
            owed.iter().partition(|&relay| self.last.is_some_and(|(last, _)| relay <= last));
        let relay = later.into_iter().chain(earlier).find(|relay| {
            let until = self.resting_until.get(relay).copied().unwrap_or_default();
            if core.net.is_resting() { core.io.due_lazily(until) } else { core.io.due(until) }
        })?;
        self.owed = self.owed - relay.into();
        Some(relay)
    }

    pub fn note_armed(&mut self, relay: RelayId) {
        self.rearmed = self.rearmed | (self.unarmed & relay.into());
        self.unarmed = self.unarmed - relay.into();
    }

    pub fn begin(&mut self, core: &mut Core, relay: RelayId, has_alerts: bool) {
        self.asked.insert(relay);
        self.rearmed = self.rearmed - relay.into();
        if has_alerts {
            self.last = Some((relay, core.io.now));
        } else {
            self.polls += 1;
            self.put_off_polls(core);
        }
    }

    pub fn end_poll(&mut self, core: &mut Core) {
        if (polled(core) - self.asked).is_empty() {
            self.put_off_polls(core);
        }
    }

    /// After a look at a relay with alerts in which so many channels had no post, or got no answer. Reactions and lies would
    /// otherwise have us ask without pause.
    pub fn rest(&mut self, core: &Core, relay: RelayId, channels: usize) {
        let rest = UNREAD_EVERY + UNREAD_REST_PER_CHANNEL * channels as u32;
        self.resting_until.insert(relay, core.io.now + rest);
        if !core.net.is_resting() {
            self.paused_until = core.io.now + UNREAD_PAUSE;
        }
    }

    /// A relay is polled no more often because the others need not be.
    fn put_off_polls(&mut self, core: &mut Core) {
        let (polled, all) = (polled(core), core.net.reachable().len().max(1) as u32);
        let wait = match (polled - self.asked).is_empty() {
            true => UNREAD_EVERY * all / (polled.len() as u32).max(1),
            false => UNREAD_FIRST_ROUND,
        };
        self.poll_due = core.io.now + wait;
        core.io.wake_at(self.poll_due);
    }
}

/// The relays in reach that take no alerts, or leave them unanswered.
pub fn polled(core: &mut Core) -> RelaySet {
    let is_polled = |&relay: &RelayId| match core.net.alerts(relay, AlertFor::Posts) {
        Alerts::Unavailable => true,
        Alerts::Unanswered(asked) => core.io.due_lazily(asked + UNREAD_EVERY),
        Alerts::Unset | Alerts::Standing { .. } => false,
    };
    core.net.reachable().iter().filter(is_polled).collect()
}
