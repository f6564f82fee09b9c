//! The envelopes by which a relay can show that it holds a control event, without sending it.

use std::collections::{BTreeMap, VecDeque};

use folkmoot_feeds::ShortId;
use folkmoot_protocol::ids::{EventId, MemberKey, PublicKey};
use folkmoot_protocol::wire::{Envelope, Received};

use crate::limits::KNOWN_ORIGINALS;

#[derive(Debug, Default)]
pub struct KnownEnvelopes {
    /// The last few in which staff seem to have published their own events. They are checked only when they are needed, since
    /// every member gets a rotation in the same instant.
    originals: VecDeque<(EventId, Received)>,
    /// The new ones in which we have put events for the control address.
    ///
    /// There is one for each event, however often relays claim to need one. Otherwise a liar could collect any number of
    /// envelopes signed by staff, and publish them all after a ban to push it out of the newest few.
    reissued: BTreeMap<EventId, Envelope>,
}

impl KnownEnvelopes {
    pub fn ids(&mut self, event: EventId) -> Vec<ShortId> {
        self.originals.retain(|(of, envelope)| *of != event || envelope.authenticate().is_ok());
        let originals = self.originals.iter().filter(|&&(other, _)| other == event);
        let own = self.reissued(event).map(|own| own.id.short().into());
        originals.map(|(_, envelope)| envelope.id.short().into()).chain(own).collect()
    }

    pub fn note_original(&mut self, event: EventId, envelope: &Received) {
        if self.originals.iter().all(|(_, other)| other.id != envelope.id) {
            self.originals.push_front((event, envelope.clone()));
            self.originals.truncate(KNOWN_ORIGINALS);
        }
    }

    pub fn reissued(&self, event: EventId) -> Option<&Envelope> {
        self.reissued.get(&event)
    }

    /// The key that signed our envelope for this event.
    pub fn reissuer(&self, event: EventId) -> Option<MemberKey> {
        self.reissued(event).map(|envelope| PublicKey(envelope.compact().author.0))
    }

    pub fn note_reissued(&mut self, event: EventId, envelope: Envelope) {
        self.reissued.insert(event, envelope);
    }
}
