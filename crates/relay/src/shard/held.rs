//! Keeps requests back. In a cluster, each waits until this process has read the shared log as far as it reached when the request
//! came. Otherwise they wait only in the [backlog](super::backlog), and nothing on their own connection overtakes them.

use std::collections::VecDeque;
use std::time::Instant;

use folkmoot_feeds::{Request, decode, decode_copies};
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::Connection;
use super::{ConnectionKey, Shard};
use crate::limits::READ_BYTES;
use crate::socket::Received;

/// The first bytes of the records that chat waits for.
const FETCH: u8 = 2;
const SYNC: u8 = 4;
const DEFER: u8 = 7;

/// A connection's messages, each with the round of barriers that it waits for.
#[derive(Debug, Default)]
pub struct Held {
    messages: VecDeque<(u64, Received)>,
    bytes: usize,
}

impl Held {
    pub fn memory(&self) -> usize {
        self.bytes + self.messages.capacity() * size_of::<(u64, Received)>()
    }
}

fn size(message: &Received) -> usize {
    match message {
        Received::Text(text) => text.len(),
        Received::Binary(records) => records.len(),
        Received::Pong(_) | Received::Nothing | Received::Closed => 0,
    }
}

/// A publication waits for the log anyway, and a fetch says nothing of what else there is.
fn may_go_ahead(message: &Received) -> bool {
    match message {
        Received::Text(text) => text.starts_with(r#"["EVENT""#),
        Received::Binary(records) => {
            records.first() == Some(&FETCH)
                && decode(records).all(|each| matches!(each, Ok(Request::Fetch { .. })))
        }
        Received::Pong(_) | Received::Nothing | Received::Closed => true,
    }
}

fn may_wait_for_chat(message: &Received) -> bool {
    matches!(message, Received::Binary(records) if !matches!(records.first(), Some(&(FETCH | SYNC | DEFER))))
}

impl Shard<'_> {
    pub(super) fn take_message(&mut self, key: ConnectionKey, message: Received) {
        if let Received::Binary(bytes) = &message
            && let Some(copies) = decode_copies(bytes)
        {
            return self.take_copies(key, copies);
        }
        let Connection { held, address, has_requests_in_backlog, .. } = &mut self.connections[key];
        let round = match &self.shared.cluster {
            Some(_) if may_go_ahead(&message) => return self.act_on(key, &message),
            Some(link) => {
                self.holding.extend(held.is_none().then_some(key));
                link.next_round()
            }
            None if may_wait_for_chat(&message)
                && !self.backlog.has_time_for_a_request()
                && held.as_ref().is_none_or(|held| held.memory() < READ_BYTES) =>
            {
                if !std::mem::replace(has_requests_in_backlog, true) {
                    self.backlog.requests.push(*address, key);
                }
                0
            }
            None => return self.act_in_order(key, &message),
        };
        let held = held.get_or_insert_default();
        held.bytes += size(&message);
        held.messages.push_back((round, message));
    }

    fn act_in_order(&mut self, key: ConnectionKey, message: &Received) {
        self.release(key, u64::MAX);
        if self.connections[key].is_open() {
            let began = may_wait_for_chat(message).then(Instant::now);
            self.act_on(key, message);
            self.backlog.spent_on_requests += began.map(|at| at.elapsed()).unwrap_or_default();
        }
    }

    fn act_on(&mut self, key: ConnectionKey, message: &Received) {
        match message {
            Received::Text(text) => self.serve(key, text),
            Received::Binary(records) => self.serve_records(key, records),
            Received::Pong(_) | Received::Nothing | Received::Closed => {}
        }
    }

    pub(super) fn serve_held(&mut self) {
        let Some(passed) = self.shared.cluster.as_ref().map(|link| link.passed()) else { return };
        if std::mem::replace(&mut self.passed_round, passed) == passed {
            return;
        }
        for key in std::mem::take(&mut self.holding) {
            self.release(key, passed);
            self.holding
                .extend(self.connections.get(key).and_then(|each| each.held.as_ref()).map(|_| key));
        }
    }

    /// Acts on the connection's messages that waited for no later round than `passed`.
    pub(super) fn release(&mut self, key: ConnectionKey, passed: u64) {
        while let Some(message) = self.next_released(key, passed) {
            self.act_on(key, &message);
            self.flush_soon(key);
            self.keep_to_budget();
        }
    }

    fn next_released(&mut self, key: ConnectionKey, passed: u64) -> Option<Received> {
        let connection = self.connections.get_mut(key)?;
        let is_served = connection.is_open() && !connection.output.is_overflowing();
        connection.held.take_if(|held| held.messages.is_empty() || !is_served);
        let held = connection.held.as_mut()?;
        let (_, message) = held.messages.pop_front_if(|(round, _)| *round <= passed)?;
        held.bytes -= size(&message);
        Some(message)
    }

    /// Silence would pass for a quiet community, and another process may still have the log.
    pub(super) fn send_readers_away_if_cut_off(&mut self) {
        if self.shared.cluster.as_ref().is_some_and(|link| link.is_out_of_reach()) {
            let readers = self.connections.iter().filter(|(_, each)| {
                each.is_open()
                    && (each.held.is_some()
                        || each.agenda.is_some()
                        || !each.subscriptions.is_empty())
            });
            for key in Vec::from_iter(readers.map(|(key, _)| key)) {
                self.connections[key].held = None;
                self.close(key, CloseCode::Again, "the relay's log is out of reach");
            }
            self.holding.clear();
        }
    }
}
