//! Telling that an emptied relay which names no run has not lost its disk again.
//!
//! We leave an envelope at a random address there. Anyone could publish it again after a wipe, but so they could the start of the log.

use std::collections::BTreeMap;

use folkmoot_feeds::Priority;
use folkmoot_protocol::crypto;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::wire::{NostrId, Payload, Place};

use crate::Connection;
use crate::core::Core;
use crate::net::{Purpose, RelayId, Search, SearchId};

pub type Token = [u8; 8];

#[derive(Debug, Clone, Copy)]
enum Stage {
    Leaving(NostrId),
    Seeking(SearchId),
    Held,
    Lacking,
}

#[derive(Debug)]
struct Exchange {
    connection: Connection,
    token: Token,
    stage: Stage,
}

#[derive(Debug, Default)]
pub struct Tokens(BTreeMap<RelayId, Exchange>);

fn place(token: Token) -> Place<'static> {
    Place::Receipts(EventId(crypto::hash("folkmoot/1/refill-token", &[&token])))
}

impl Tokens {
    /// The one that a relay has taken or shown on this connection.
    pub fn held_by(&self, relay: RelayId) -> Option<Token> {
        self.0.get(&relay).filter(|it| matches!(it.stage, Stage::Held)).map(|it| it.token)
    }

    /// Does nothing if the relay has one, or may be about to show it.
    pub fn leave(&mut self, core: &mut Core, relay: RelayId, connection: Connection) {
        if self.0.get(&relay).is_none_or(|it| matches!(it.stage, Stage::Lacking)) {
            let (publisher, rng) = core.as_staff();
            let token = crypto::random(rng);
            let envelope = publisher.payload(&Payload::Delivery(Vec::new()), &[place(token)], rng);
            let stage =
                Stage::Leaving(core.net.publish_to(Priority::Control, envelope, relay.into()));
            self.0.insert(relay, Exchange { connection, token, stage });
        }
    }

    /// Once on a connection.
    pub fn seek(&mut self, core: &mut Core, relay: RelayId, connection: Connection, token: Token) {
        self.0.entry(relay).or_insert_with(|| {
            let search = Search::new(Purpose::Presence, vec![core.at(place(token))]);
            let search = search.by(vec![core.key()]).sample(1).on(relay.into());
            Exchange { connection, token, stage: Stage::Seeking(core.net.search(search, &core.io)) }
        });
    }

    pub fn drive(&mut self, core: &mut Core) {
        self.0.retain(|&relay, Exchange { connection, stage, .. }| {
            let is_open = core.net.connection(relay) == Some(*connection);
            match *stage {
                Stage::Leaving(envelope) if !is_open || core.net.acks(&envelope) > 0 => {
                    core.net.withdraw(&envelope);
                    *stage = Stage::Held;
                }
                Stage::Seeking(search) if !is_open => core.net.cancel(search),
                Stage::Seeking(search) => match core.net.finished(search) {
                    Some(found) if found.holders.contains(relay) => *stage = Stage::Held,
                    Some(_) => *stage = Stage::Lacking,
                    None => {}
                },
                Stage::Leaving(_) | Stage::Held | Stage::Lacking => {}
            }
            is_open
        });
    }
}
