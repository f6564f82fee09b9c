//! Forged records of the feeds extension.

use folkmoot_client::Frame;
use folkmoot_feeds::{Cursor, Envelope, Incarnation, Position, Reply, ShortId, Signature, encode};
use serde::Serialize;

use super::lie::mix;

/// A sealed message starts with the name of its key. Rubbish keeps this much, so that a reader tries to open it.
const KEPT_BYTES: usize = 48;

/// How far a false offset is from the true one, at most, when it is meant to look plausible.
const PLAUSIBLE_ERROR: u64 = 1_000;

/// A binary message of one record.
pub fn message(record: &impl Serialize) -> Frame {
    let mut message = Vec::new();
    encode(record, &mut message);
    Frame::Binary(message)
}

fn noise(seed: u64, index: usize) -> u8 {
    mix(mix(seed) ^ index as u64) as u8
}

/// Ids of events that do not exist.
pub fn invented_ids(seed: u64, count: u64) -> Vec<ShortId> {
    (0..count).map(|nth| ShortId(std::array::from_fn(|index| noise(seed ^ nth, index)))).collect()
}

/// The envelope with its content, signature or author changed, as `way` picks. A wrong signature leaves the id as it was.
pub fn damaged(envelope: &Envelope, way: f64) -> Envelope {
    let mut copy = envelope.clone();
    match ((way * 3.0) as usize, copy.content.last_mut()) {
        (0, Some(byte)) => *byte ^= 1,
        (1, _) => copy.signature = Some(Signature::new([1; _])),
        _ => copy.author.0[0] ^= 1,
    }
    copy
}

/// Rubbish with the envelope's author, addresses and write proof. Only the signature shows that it is not the author's.
pub fn rubbish(envelope: &Envelope, seed: u64) -> Envelope {
    let mut copy = envelope.clone();
    let kept = KEPT_BYTES.min(copy.content.len() / 2);
    copy.content
        .iter_mut()
        .enumerate()
        .skip(kept)
        .for_each(|(index, byte)| *byte = noise(seed, index));
    copy
}

fn false_offset(offset: u64, seed: u64) -> u64 {
    let error = 1 + mix(seed) % PLAUSIBLE_ERROR;
    match seed % 4 {
        0 => offset.saturating_add(error),
        1 => offset.saturating_sub(error),
        2 => 0,
        _ => u64::MAX,
    }
}

/// The record with a false offset in it, if it is of a sort that has one.
pub fn with_false_offset(reply: &Reply, seed: u64) -> Option<Reply> {
    let (way, other_way) = (mix(seed), seed.is_multiple_of(2));
    Some(match *reply {
        Reply::Opened { feed, position } => {
            let offset = false_offset(position.offset, way);
            Reply::Opened { feed, position: Position { offset, ..position } }
        }
        // Either a gap where there is none, or none where there is one.
        Reply::Reached { feed, offset } | Reply::Skipped { feed, offset } => {
            let offset = false_offset(offset, way);
            if other_way {
                Reply::Skipped { feed, offset }
            } else {
                Reply::Reached { feed, offset }
            }
        }
        Reply::Synced { request, offset } => {
            Reply::Synced { request, offset: false_offset(offset, way) }
        }
        Reply::End { request, rest: Some(_) } if other_way => Reply::End { request, rest: None },
        Reply::End { request, rest: Some(Cursor::Date(mut rest)) } => {
            rest.created_at = false_offset(rest.created_at, way);
            Reply::End { request, rest: Some(Cursor::Date(rest)) }
        }
        Reply::End { request, rest } => {
            let offset = if let Some(Cursor::Offset(offset)) = rest { offset } else { 0 };
            Reply::End { request, rest: Some(Cursor::Offset(false_offset(offset, way))) }
        }
        Reply::Event { .. }
        | Reply::Ids { .. }
        | Reply::Refused { .. }
        | Reply::Wanted { .. }
        | Reply::News { .. } => {
            return None;
        }
    })
}

/// An `OPENED` from an incarnation that never was. Half of them also claim that the relay has lost everything.
pub fn false_opening(feed: u32, offset: u64, seed: u64) -> Reply {
    let incarnation = Incarnation(mix(seed).to_le_bytes());
    let offset = if seed.is_multiple_of(2) { 0 } else { offset };
    Reply::Opened { feed, position: Position { incarnation, offset } }
}
