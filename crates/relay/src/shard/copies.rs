//! Copies: envelopes that a client publishes in bulk. They wait here for the relay's spare time, where other events would be refused.
//!
//! Each is then judged and charged for its room like any event. Only its rate differs: see [`crate::allowance`].

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use folkmoot_feeds::limits::{MAX_COPY_BYTES, REFILLED_AFTER};
use folkmoot_feeds::{Envelope, Malformed};
use tungstenite::protocol::frame::coding::CloseCode;

use super::rota::Rota;
use super::{ConnectionKey, Shard};
use crate::allowance::Rate;
use crate::error::Refusal;
use crate::event::unix_now;
use crate::limits::{COPIES_WITH_THE_WRITER_BYTES, WIDE_FOR_COPY_BYTES};
use crate::rate::Bucket;

/// Chat waits no longer than this for copies in a turn.
const SLICE: Duration = Duration::from_millis(1);
/// How soon a connection that had to wait is looked at again.
const LOOK_AGAIN: Duration = Duration::from_millis(4);
/// A connection's copies in a row, before the next address has its turn.
const RUN: usize = 16;

/// One connection's, in the order in which they came.
#[derive(Debug, Default)]
pub struct Waiting {
    envelopes: VecDeque<Envelope>,
    bytes: usize,
}

impl Waiting {
    pub fn memory(&self) -> usize {
        self.bytes + (self.envelopes.capacity() - self.envelopes.len()) * size_of::<Envelope>()
    }
}

/// The connections that have some waiting. Each is in one of the two lists.
#[derive(Debug, Default)]
pub struct Copiers {
    ready: Rota,
    /// Those that are ahead of their rate or of the disk, and when they are ready again.
    paused: Vec<ConnectionKey>,
    resume_at: Option<Instant>,
}

impl Copiers {
    pub fn is_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        self.is_ready().then_some(now).or(self.resume_at)
    }
}

/// Where a connection stands after its turn.
#[derive(Debug, Clone, Copy)]
enum Next {
    Ready,
    Paused,
    Done,
}

impl Shard<'_> {
    pub(super) fn take_copies(
        &mut self,
        key: ConnectionKey,
        copies: impl Iterator<Item = Result<Envelope, Malformed>>,
    ) {
        for copy in copies {
            let connection = &mut self.connections[key];
            let Ok(envelope) = copy else {
                return self.close(key, CloseCode::Invalid, "a copy is malformed");
            };
            if connection.copies.is_none() {
                self.copiers.ready.push(connection.address, key);
            }
            let waiting = connection.copies.get_or_insert_default();
            if waiting.bytes >= MAX_COPY_BYTES {
                self.say_ok(key, &envelope.id().0, &Err(Refusal::TooFast));
                continue;
            }
            waiting.bytes += envelope.copy_bytes();
            self.budget.add(envelope.copy_bytes());
            waiting.envelopes.push_back(envelope);
        }
        let connection = &self.connections[key];
        let waiting = connection.copies.as_ref().map_or(0, |waiting| waiting.bytes);
        if waiting + connection.unacknowledged >= WIDE_FOR_COPY_BYTES {
            self.widen(key);
        }
    }

    /// Comes last in a turn.
    pub(super) fn work_off_copies(&mut self) {
        if self.copiers.resume_at.take_if(|at| *at <= self.now).is_some() {
            for key in std::mem::take(&mut self.copiers.paused) {
                let address = self.connections.get(key).map(|connection| connection.address);
                address.into_iter().for_each(|address| self.copiers.ready.push(address, key));
            }
        }
        let until = self.now + SLICE;
        while self.now < until
            && let Some(key) = self.copiers.ready.pop()
        {
            let Some(connection) = self.connections.get(key) else { continue };
            let (address, unsent) = (connection.address, connection.output.unsent());
            match self.publish_run(key, until) {
                Next::Ready => self.copiers.ready.push(address, key),
                Next::Paused => {
                    self.copiers.paused.push(key);
                    self.copiers.resume_at.get_or_insert(self.now + LOOK_AGAIN);
                }
                Next::Done => self.connections[key].copies = None,
            }
            if self.connections[key].output.unsent() > unsent {
                self.flush_soon(key);
            }
        }
        self.pass_on_published();
    }

    fn publish_run(&mut self, key: ConnectionKey, until: Instant) -> Next {
        for _ in 0..RUN {
            let connection = &self.connections[key];
            let first = connection.copies.as_ref().and_then(|waiting| waiting.envelopes.front());
            let Some(first) = first.filter(|_| self.stop_by.is_none()) else { return Next::Done };
            let Some(rate) = self.rate_for(key, first.created_at) else { return Next::Paused };
            let Some(waiting) = &mut self.connections[key].copies else { return Next::Done };
            let Some(envelope) = waiting.envelopes.pop_front() else { return Next::Done };
            waiting.bytes -= envelope.copy_bytes();
            let json = envelope.to_json().filter(|_| !envelope.ephemeral);
            let json = json.ok_or_else(|| Refusal::malformed("a copy must be signed, and stored"));
            if let Err(why) = json.and_then(|json| self.publish(key, &json, rate)) {
                if rate == Rate::Copies {
                    let address = self.connections[key].address;
                    self.shared.allowances.charge_refused_copy(address, self.now);
                }
                self.say_ok(key, &envelope.id().0, &Err(why));
            }
            self.now = Instant::now();
            if until <= self.now {
                break;
            }
        }
        Next::Ready
    }

    /// The rate that has room for a copy with this date, if the disk has too. One that feeds would send whole is as costly as
    /// live chat. So it counts as that, and leaves half of each burst to what the client says meanwhile.
    fn rate_for(&mut self, key: ConnectionKey, created_at: u64) -> Option<Rate> {
        let (shared, now) = (self.shared, self.now);
        let connection = &mut self.connections[key];
        if connection.unacknowledged.max(shared.pending.bytes()) >= COPIES_WITH_THE_WRITER_BYTES {
            return None;
        }
        let is_old = unix_now().saturating_sub(created_at) > REFILLED_AFTER.as_secs();
        if is_old && shared.allowances.has_room_for_a_copy(connection.address, now) {
            return Some(Rate::Copies);
        }
        let has_room = |bucket: &mut Bucket| bucket.is_half_full(now);
        (connection.event_allowance.as_mut().is_none_or(has_room)
            && shared.allowances.is_half_full(connection.address, now))
        .then_some(Rate::Events)
    }
}
