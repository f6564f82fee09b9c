//! Everything under the control key that was ever published, and what the relays held in the end.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{ControlEvent, Unverified};
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::invite::Address;
use folkmoot_protocol::keys::{Piece, PieceName};
use folkmoot_protocol::pack;
use folkmoot_protocol::wire::{Payload, Received};

use crate::recorder::Publication;
use crate::{Short, Stage, Time, short};

/// The events that one relay has.
#[derive(Debug, Default)]
pub struct Holdings(pub(crate) HashSet<Short>);

impl Holdings {
    /// One that no longer matches its id is as good as lost.
    pub fn add(&mut self, json: &str) {
        self.0.extend(Received::parse(json).map(|event| short(&event.id.0)));
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.iter().flat_map(|id| id.to_le_bytes()).collect()
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.as_chunks().0.iter().copied().map(Short::from_le_bytes).collect())
    }
}

/// How a control event reached the relays. [`Time::MIN`] is in the history.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Provenance {
    pub published: Time,
    /// When a majority had acknowledged it to one client.
    pub saved: Option<Time>,
    /// Bit `n` if relay `n` acknowledged it to anyone.
    pub acks: u16,
}

#[derive(Debug)]
pub struct Archive {
    address: Address,
    pub(crate) events: BTreeMap<EventId, (ControlEvent, Provenance)>,
    pub(crate) pieces: BTreeMap<PieceName, Piece>,
    /// By address.
    pub(crate) deliveries: HashMap<[u8; 16], Vec<Arc<[u8]>>>,
    pub(crate) holdings: BTreeMap<usize, Holdings>,
}

impl Archive {
    pub fn new(stage: &Stage) -> Self {
        Self {
            address: stage.script().address.clone(),
            events: BTreeMap::new(),
            pieces: BTreeMap::new(),
            deliveries: HashMap::default(),
            holdings: BTreeMap::new(),
        }
    }

    /// A Nostr event that was on all relays from the start. Chat is ignored.
    pub fn published(&mut self, json: &str) {
        let Ok(event) = Received::parse(json) else { return };
        let Ok(payload) = self.address.control.open(&event.content) else { return };
        let addresses: Vec<_> = event.addresses.iter().map(|address| address.0).collect();
        let history = Provenance { published: Time::MIN, saved: Some(Time::MIN), acks: u16::MAX };
        self.file(payload, &addresses, history);
    }

    /// All that a relay has at the end, to be checked against what it acknowledged. For a cluster, call it for each
    /// process: a reader may come to any of them, so the relay holds only what they all do.
    pub fn holds(&mut self, relay: usize, mut holdings: Holdings) {
        if let Some(others) = self.holdings.get(&relay) {
            holdings.0.retain(|id| others.0.contains(id));
        }
        self.holdings.insert(relay, holdings);
    }

    pub(crate) fn add(&mut self, publication: &Publication) {
        let &Publication { at: published, saved, acks, .. } = publication;
        if let Ok(payload) = Payload::from_bytes(&publication.payload) {
            self.file(payload, &publication.addresses, Provenance { published, saved, acks });
        }
    }

    fn file(&mut self, payload: Payload, addresses: &[[u8; 16]], provenance: Provenance) {
        match payload {
            Payload::Control(event) => self.file_event(*event, provenance),
            Payload::Pack(bytes) => {
                for event in pack::unpack(&bytes, self.address.community).unwrap_or_default() {
                    self.file_event(event, provenance);
                }
            }
            Payload::Piece(bytes) => {
                let piece = Piece::new(&bytes);
                self.pieces.insert(piece.name(), piece);
            }
            Payload::Delivery(sealed) => {
                // Each recipient downloads them all, and the attacker tries them all.
                let payloads: Vec<Arc<[u8]>> =
                    sealed.into_iter().map(|(_, payload)| payload.into()).collect();
                for address in addresses {
                    self.deliveries.entry(*address).or_default().extend_from_slice(&payloads);
                }
            }
            Payload::Request(_)
            | Payload::Presence { .. }
            | Payload::Copies(_)
            | Payload::Mark { .. }
            | Payload::Receipt { .. }
            | Payload::Withdrawals(_)
            | Payload::MembersWithdrawals { .. }
            | Payload::Attestation(_)
            | Payload::Claim { .. }
            | Payload::Entry { .. }
            | Payload::Knock
            | Payload::Manifest(_)
            | Payload::Part(_)
            | Payload::Loan(_) => {}
        }
    }

    fn file_event(&mut self, event: Unverified, provenance: Provenance) {
        if let Some((_, known)) = self.events.get_mut(&event.id()) {
            known.published = known.published.min(provenance.published);
            known.saved = known.saved.into_iter().chain(provenance.saved).min();
            known.acks |= provenance.acks;
        } else if let Ok(event) = event.verify(self.address.community) {
            self.events.insert(event.id(), (event, provenance));
        }
    }
}
