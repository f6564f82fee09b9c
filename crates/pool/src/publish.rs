//! Publishing to one relay: the most urgent envelope first, as fast as that relay takes them.
//!
//! Relays limit events and do not say how. We do not estimate the rate. After a refusal we pause, and then offer whatever
//! is most urgent by then.
//!
//! A relay that takes [`Copies`] in bulk is sent refills that way, and paces those itself.
//!
//! An `OK` in a write of its own costs both ends more than the message did. So all but the [`Quickest`] relays may defer those of chat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_feeds::{Envelope, NostrId, Priority};
use tracing::debug;

use crate::connection::Channel;
use crate::context::{Context, Timer};
use crate::copies::Copies;
use crate::{Event, RelayId, RelaySet};

/// Envelopes that may await a relay's `OK`. After a refusal it is one, and it grows by one with each that is accepted.
const MAX_WINDOW: usize = 256;

/// The pause doubles after this many refusals in a row. A relay that takes an event a second never gets that far.
const REFUSALS_PER_DOUBLING: u32 = 10;

/// With more envelopes than this awaiting an `OK`, the sender is in a burst, and would soon be waiting for room.
const MOST_DEFERRED: usize = 32;

/// A relay stays among the quickest if it is no later than this. Each syncs its disk on a beat of its own.
const AS_QUICK: Duration = Duration::from_millis(50);

/// The relays that were the first to acknowledge a recent message, as many as save one.
#[derive(Debug, Default)]
pub struct Quickest {
    known: Option<RelaySet>,
    last: Option<Race>,
}

/// Who has acknowledged the last message.
#[derive(Debug)]
struct Race {
    id: NostrId,
    winners: RelaySet,
    saved_at: Option<Duration>,
    /// The winners, and those that came just after them.
    timely: RelaySet,
}

impl Quickest {
    pub fn sending(&mut self, id: NostrId) {
        let none = RelaySet::default();
        let last = self.last.replace(Race { id, winners: none, saved_at: None, timely: none });
        if let Some(Race { winners, saved_at: Some(_), timely, .. }) = last
            && self.known.is_none_or(|known| !(known - timely).is_empty())
        {
            self.known = Some(winners);
        }
    }

    fn accepted(&mut self, id: NostrId, relay: RelayId, wanted: usize, now: Duration) {
        let Some(race) = self.last.as_mut().filter(|race| race.id == id) else { return };
        if race.saved_at.is_none() {
            race.winners.insert(relay);
            race.saved_at = (race.winners.len() == wanted).then_some(now);
        }
        if race.saved_at.is_none_or(|at| now <= at + AS_QUICK) {
            race.timely.insert(relay);
        }
    }

    fn are_without(&self, relay: RelayId) -> bool {
        self.known.is_some_and(|known| !known.contains(relay))
    }
}

/// Sorts in the order of sending.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    pub priority: Priority,
    pub serial: u64,
}

#[derive(Debug, Clone)]
pub struct Publication {
    pub turn: Turn,
    /// `["EVENT",{...}]`, shared by all the relays.
    pub frame: Arc<str>,
    /// Some relays pass these on without an `OK`.
    pub ephemeral: bool,
    /// Set if it may go as a copy.
    pub copy: Option<Arc<Envelope>>,
}

#[derive(Debug)]
pub struct Sent {
    pub at: Duration,
    priority: Priority,
    pub bytes: usize,
}

#[derive(Debug)]
pub struct Publisher {
    relay: RelayId,
    /// Everything that the relay has yet to accept or reject.
    publications: BTreeMap<NostrId, Publication>,
    /// Those of them that are not in `sent` or `copies`.
    queue: BTreeSet<(Turn, NostrId)>,
    /// Awaiting an `OK`, even if withdrawn since.
    sent: BTreeMap<NostrId, Sent>,
    copies: Copies,
    /// The newest ephemeral envelope that has gone. Nothing waits for its `OK`, but a refusal puts it back in the queue.
    last_ephemeral: Option<(NostrId, Publication, Sent)>,
    window: usize,
    refusals: u32,
    paused_until: Duration,
}

impl Publisher {
    pub fn new(relay: RelayId) -> Self {
        Self {
            relay,
            publications: BTreeMap::new(),
            queue: BTreeSet::new(),
            sent: BTreeMap::new(),
            copies: Copies::default(),
            last_ephemeral: None,
            window: MAX_WINDOW,
            refusals: 0,
            paused_until: Duration::ZERO,
        }
    }

    /// Whether the relay has yet to answer for this envelope.
    pub fn owes(&self, id: &NostrId) -> bool {
        self.publications.contains_key(id) || self.has_sent(id)
    }

    fn has_sent(&self, id: &NostrId) -> bool {
        self.sent.contains_key(id) || self.copies.contains(id)
    }

    pub fn is_idle(&self) -> bool {
        self.publications.is_empty() && self.sent.is_empty() && self.copies.len() == 0
    }

    /// An envelope that is offered twice keeps the earlier of its two turns.
    pub fn offer(&mut self, id: NostrId, mut publication: Publication) {
        if let Some(earlier) = self.withdraw(&id) {
            publication.turn = publication.turn.min(earlier.turn);
        }
        if !self.has_sent(&id) {
            self.queue.insert((publication.turn, id));
        }
        self.publications.insert(id, publication);
    }

    pub fn move_ahead(&mut self, id: &NostrId) {
        if let Some(mut publication) = self.withdraw(id) {
            publication.turn.serial = 0;
            self.offer(*id, publication);
        }
    }

    pub fn withdraw(&mut self, id: &NostrId) -> Option<Publication> {
        self.last_ephemeral.take_if(|(last, ..)| last == id);
        let publication = self.publications.remove(id)?;
        self.queue.remove(&(publication.turn, *id));
        Some(publication)
    }

    pub fn disconnected(&mut self) {
        (self.sent, self.copies) = Default::default();
        self.publications.retain(|_, publication| !publication.ephemeral);
        self.queue = self.publications.iter().map(|(&id, each)| (each.turn, id)).collect();
    }

    /// When the oldest envelope that awaits an `OK` was sent.
    pub fn waiting_since(&self) -> Option<Duration> {
        self.sent.values().map(|sent| sent.at).chain(self.copies.waiting_since()).min()
    }

    pub fn flush(&mut self, channel: &mut Channel, context: &mut Context) {
        if !self.queue.is_empty() {
            self.send_queued(channel, context);
            channel.flush_copies(context);
            channel.defer_oks(self.is_in_no_hurry(context), context);
        }
    }

    fn is_in_no_hurry(&self, context: &Context) -> bool {
        let bytes = || self.sent.values().map(|sent| sent.bytes).sum::<usize>();
        context.quickest.are_without(self.relay)
            && self.queue.is_empty()
            && self.copies.len() == 0
            && self.sent.len() <= MOST_DEFERRED
            && self.sent.values().all(|sent| sent.priority == Priority::Chat)
            && bytes() < context.config.publish_bytes / 2
    }

    fn send_queued(&mut self, channel: &mut Channel, context: &mut Context) {
        while let Some(&(Turn { priority, .. }, id)) = self.queue.first() {
            if self.paused_until > context.now {
                return context.timers.set(Timer::Throttled, self.paused_until);
            }
            let is_copy = priority == Priority::Refill && channel.is_bulk();
            if let Some(copy) = self.publications[&id].copy.as_ref().filter(|_| is_copy) {
                let is_refusing =
                    self.window < MAX_WINDOW && self.sent.len() + self.copies.len() >= self.window;
                if is_refusing || !self.copies.has_room(context) {
                    return;
                }
                self.queue.pop_first();
                self.copies
                    .insert(id, Sent { at: context.now, priority, bytes: copy.copy_bytes() });
                channel.send_copy(copy, context);
                continue;
            }
            // Less urgent envelopes do not count, so a rotation never waits for a refill to be acknowledged.
            let ahead = self.sent.values().filter(|sent| sent.priority <= priority);
            let ahead_bytes: usize = ahead.map(|sent| sent.bytes).sum();
            if self.sent.len() >= self.window || ahead_bytes >= context.config.publish_bytes {
                return;
            }
            self.queue.pop_first();
            let Publication { frame, ephemeral, .. } = self.publications[&id].clone();
            let sent = Sent { at: context.now, priority, bytes: frame.len() };
            if ephemeral {
                self.last_ephemeral = self.publications.remove(&id).map(|gone| (id, gone, sent));
            } else {
                self.sent.insert(id, sent);
            }
            channel.send_text(frame, context);
        }
    }

    /// Takes in an `OK`. Returns whether we were waiting for it.
    pub fn answered(
        &mut self,
        id: NostrId,
        accepted: bool,
        reason: &str,
        context: &mut Context,
    ) -> bool {
        let relay = self.relay;
        if let Some((_, publication, sent)) = self.last_ephemeral.take_if(|(last, ..)| *last == id)
        {
            self.publications.insert(id, publication);
            self.sent.insert(id, sent);
        }
        let sent = self.sent.remove(&id).or_else(|| self.copies.answered(&id, context));
        let Some(sent) = sent else { return false };
        if accepted || reason.starts_with("duplicate:") {
            self.withdraw(&id);
            (self.window, self.refusals) = (MAX_WINDOW.min(self.window + 1), 0);
            context.quickest.accepted(id, relay, context.config.prompt_oks, context.now);
            context.events.push_back(Event::Accepted { id, relay });
        } else if reason.starts_with("rate-limited:") || reason.starts_with("error:") {
            self.queue.extend(self.publications.get(&id).map(|publication| (publication.turn, id)));
            if reason.starts_with("error:") {
                context.events.push_back(Event::Failing(relay));
            }
            // Envelopes that were sent together are refused together, which is one refusal.
            if sent.at >= self.paused_until {
                let doublings = self.refusals / REFUSALS_PER_DOUBLING;
                let pause = context.config.throttled.wait(doublings, &mut context.rng);
                debug!(
                    ?relay,
                    reason,
                    ?pause,
                    queued = self.queue.len(),
                    "pausing sends to a relay"
                );
                (self.window, self.paused_until) = (1, context.now + pause);
                self.refusals = self.refusals.saturating_add(1);
                context.events.push_back(Event::Throttled(relay));
            }
        } else {
            debug!(?relay, ?id, reason, "a relay rejected an envelope");
            self.withdraw(&id);
            context.events.push_back(Event::Rejected { id, relay, reason: reason.to_owned() });
        }
        true
    }
}
