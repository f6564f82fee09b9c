//! In a cluster, keeps each request back until this process has read the shared log as far as it reached when the request came.

use std::collections::VecDeque;

use folkmoot_feeds::{Request, decode};
use tungstenite::protocol::frame::coding::CloseCode;

use super::{ConnectionKey, Shard};
use crate::socket::Received;

/// The first byte of a FETCH record.
const FETCH: u8 = 2;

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
        Received::Nothing | Received::Closed => 0,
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
        Received::Nothing | Received::Closed => true,
    }
}

impl Shard<'_> {
    pub(super) fn take_message(&mut self, key: ConnectionKey, message: Received) {
        let Some(link) = self.shared.cluster.as_ref().filter(|_| !may_go_ahead(&message)) else {
            return self.act_on(key, &message);
        };
        let held = self.connections[key].held.get_or_insert_with(|| {
            self.holding.push(key);
            Box::default()
        });
        held.bytes += size(&message);
        held.messages.push_back((link.next_round(), message));
    }

    fn act_on(&mut self, key: ConnectionKey, message: &Received) {
        match message {
            Received::Text(text) => self.serve(key, text),
            Received::Binary(records) => self.serve_records(key, records),
            Received::Nothing | Received::Closed => {}
        }
    }

    pub(super) fn serve_held(&mut self) {
        let Some(passed) = self.shared.cluster.as_ref().map(|link| link.passed()) else { return };
        if std::mem::replace(&mut self.passed_round, passed) == passed {
            return;
        }
        for key in std::mem::take(&mut self.holding) {
            while let Some(message) = self.next_released(key, passed) {
                self.act_on(key, &message);
                self.flush_soon(key);
                self.keep_to_budget();
            }
            self.holding
                .extend(self.connections.get(key).and_then(|each| each.held.as_ref()).map(|_| key));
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
