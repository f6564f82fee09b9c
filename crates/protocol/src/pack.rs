//! Packs: many control events in few bytes, for catching up.
//!
//! Most of a small event is names that another in the pack has already spelt out: its parents, signer and grant.
//! A pack writes each name once. It vouches for nothing: its events come out unverified.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;

use crate::codec::{Codec, DecodeError, Reader};
use crate::control::{Action, ControlEvent, Draft, Unverified};
use crate::ids::{CommunityId, EventId, MemberKey};
use crate::limits::{MAX_PARENTS, MAX_PAYLOAD_BYTES};

const VERSION: u8 = 1;

/// At most [`MAX_PAYLOAD_BYTES`] that can be unpacked alone.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Pack {
    pub bytes: Vec<u8>,
    /// Which of the events given to [`pack`] it holds.
    pub events: Range<usize>,
}

/// The names that a pack has used so far. A reference is how far back the name stands, or 0 and then the name.
#[derive(Debug)]
struct Names<T> {
    list: Vec<T>,
    positions: HashMap<T, usize>,
}

impl<T> Default for Names<T> {
    fn default() -> Self {
        Self { list: Vec::new(), positions: HashMap::default() }
    }
}

impl<T: Codec + Copy + Eq + std::hash::Hash> Names<T> {
    fn push(&mut self, name: T) {
        self.positions.insert(name, self.list.len());
        self.list.push(name);
    }

    fn write(&mut self, name: T, out: &mut Vec<u8>) {
        let distance = self.positions.get(&name).map_or(0, |position| self.list.len() - position);
        (distance as u64).encode(out);
        if distance == 0 {
            name.encode(out);
            self.push(name);
        }
    }

    fn read(&mut self, input: &mut Reader<'_>) -> Result<T, DecodeError> {
        let distance = input.read::<u32>()? as usize;
        if distance == 0 {
            let name = input.read()?;
            self.push(name);
            return Ok(name);
        }
        let position = self.list.len().checked_sub(distance);
        position.map(|at| self.list[at]).ok_or(DecodeError::Invalid("a reference in a pack"))
    }
}

/// What the writer and the reader of a pack both know after the same events.
#[derive(Debug, Default)]
struct Context {
    ids: Names<EventId>,
    /// A signer, and the grant that it acts under.
    actors: Names<(MemberKey, Option<EventId>)>,
    at: u64,
}

impl Context {
    fn write(&mut self, event: &Unverified, out: &mut Vec<u8>) {
        self.actors.write((event.signer(), event.under()), out);
        (event.parents().len() as u8).encode(out);
        event.parents().iter().for_each(|&parent| self.ids.write(parent, out));
        let step = event.at().wrapping_sub(self.at).cast_signed();
        (step << 1 ^ step >> 63).cast_unsigned().encode(out);
        event.action().encode(out);
        event.signature().encode(out);
        self.advance(event);
    }

    fn read(
        &mut self,
        input: &mut Reader<'_>,
        community: CommunityId,
    ) -> Result<Unverified, DecodeError> {
        let (signer, under) = self.actors.read(input)?;
        let count = usize::from(input.read::<u8>()?);
        if count > MAX_PARENTS {
            return Err(DecodeError::TooLarge("the list of parents"));
        }
        let mut parents = Vec::with_capacity(count);
        for _ in 0..count {
            parents.push(self.ids.read(input)?);
        }
        let step = input.read::<u64>()?;
        let at = self.at.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
        let action = input.read()?;
        let community = (!matches!(action, Action::Genesis { .. })).then_some(community);
        let event = Unverified::new(
            signer,
            Draft { community, under, parents, at, action },
            input.read()?,
        )?;
        self.advance(&event);
        Ok(event)
    }

    fn advance(&mut self, event: &Unverified) {
        self.ids.push(event.id());
        self.at = event.at();
    }
}

/// Packs events of one community, keeping their order. Parents should come first, or they are spelt out in full.
pub fn pack(events: &[Arc<ControlEvent>]) -> Vec<Pack> {
    let mut packs = Vec::new();
    let mut start = 0;
    while start < events.len() {
        let mut context = Context::default();
        let mut packed = Pack { bytes: vec![VERSION], events: start..start };
        for event in &events[start..] {
            let before = packed.bytes.len();
            context.write(event, &mut packed.bytes);
            // The limit on an event's size leaves room for any one of them.
            if packed.bytes.len() > MAX_PAYLOAD_BYTES && !packed.events.is_empty() {
                packed.bytes.truncate(before);
                break;
            }
            packed.events.end += 1;
        }
        start = packed.events.end;
        packs.push(packed);
    }
    packs
}

/// The events of one pack, in the order in which they were packed.
///
/// Each takes at least 68 bytes of the pack, so the result is never more than about 15 times its size.
pub fn unpack(bytes: &[u8], community: CommunityId) -> Result<Vec<Unverified>, DecodeError> {
    if bytes.len() > MAX_PAYLOAD_BYTES {
        return Err(DecodeError::TooLarge("the pack"));
    }
    let mut input = Reader::new(bytes);
    match input.read()? {
        VERSION => {}
        tag => return Err(DecodeError::Unknown { what: "pack version", tag }),
    }
    let (mut context, mut events) = (Context::default(), Vec::new());
    while !input.rest().is_empty() {
        events.push(context.read(&mut input, community)?);
    }
    Ok(events)
}
