//! The records in a binary WebSocket message. They are encoded with postcard, so the order of fields and of variants here
//! is the wire format.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{
    Address, Addresses, Envelope, Filter, Incarnation, Key, Places, SetName, ShortId, Signature,
    WriteProof,
};

/// The order in which a connection is served, and in which a client publishes. The most urgent comes first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Rotations, with their keys and their past.
    Rotation,
    /// Other control events, acknowledgements and catching up.
    Control,
    Chat,
    ChatIds,
    /// Chat that another relay failed to deliver in time.
    LateChat,
    /// Admissions, and keys for those who have just joined.
    Admission,
    /// Gaps and history.
    History,
    /// Copies for a relay that lacks them.
    Refill,
}

impl Priority {
    /// Whether a feed of this priority is sent ephemeral envelopes. Anyone can have a relay pass one on again and again, which
    /// its reader cannot tell from a relay that repeats itself. No control event is in one.
    pub fn carries_ephemeral(self) -> bool {
        self != Self::Control
    }

    pub const ALL: [Self; 8] = [
        Self::Rotation,
        Self::Control,
        Self::Chat,
        Self::ChatIds,
        Self::LateChat,
        Self::Admission,
        Self::History,
        Self::Refill,
    ];
}

/// A place in one relay's order of arrival. It stands before the envelope that has this offset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub incarnation: Incarnation,
    pub offset: u64,
}

/// Where a feed starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    Beginning,
    At(Position),
    /// Where the open feed with the same number has got to, or the present if there is none.
    Continue,
}

/// How envelopes are to be sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Form {
    /// An envelope is sent whole if its content is shorter than this. Otherwise only its id is sent.
    pub whole_below: u32,
    pub signatures: bool,
}

impl Form {
    pub const IDS: Self = Self { whole_below: 0, signatures: false };

    pub fn takes_whole(self, content_bytes: usize) -> bool {
        content_bytes < self.whole_below as usize
    }
}

/// What a list pages through, newest first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Range {
    /// By arrival. `from` is included and `to` is not.
    Offsets { from: u64, to: u64 },
    /// By `created_at`, and within a second from the lowest id.
    Dates { after: Option<DateCursor> },
    /// The last to arrive at each address, unless one there is dated later. A relay may leave out any, and gives no cursor.
    Latest,
}

/// Where the next page of a list starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cursor {
    /// The next page's `to`.
    Offset(u64),
    /// The next page's `after`.
    Date(DateCursor),
}

/// The last envelope that a page by date looked at.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DateCursor {
    pub created_at: u64,
    pub id: ShortId,
}

/// From a client to a relay. The client chooses the numbers of its feeds and requests, which share one range.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Opens a feed, or replaces the one with this number.
    Open {
        feed: u32,
        priority: Priority,
        form: Form,
        interval_ms: u32,
        start: Start,
        filter: Filter,
    },
    /// Ends a feed or an alert.
    Close { feed: u32 },
    /// Asks for envelopes whole.
    Fetch { request: u32, priority: Priority, signatures: bool, ids: Vec<ShortId> },
    /// Asks for one page of stored envelopes.
    List { request: u32, priority: Priority, form: Form, limit: u32, range: Range, filter: Filter },
    /// Asks the feeds of this priority, and the more urgent ones, to catch up with the present.
    Sync { request: u32, priority: Priority },
    /// Gives the authors of the next record, if that is the `Open` or the `List` with this number.
    Authors { number: u32, name: SetName },
    /// Answers [`Reply::Wanted`].
    Define { authors: BTreeSet<Key> },
    /// From now on, an `OK` that accepts an event may wait this long for a feed's write.
    Defer { interval_ms: u32 },
    /// Asks to be told once, of each armed place, that its address has an envelope which is dated from `since` on and whose
    /// offset is `from` or more.
    Alert {
        alert: u32,
        addresses: Addresses,
        armed: Places,
        since: u64,
        from: u64,
        /// With none, news waits for the next sync.
        interval_ms: Option<u32>,
    },
}

/// From a relay to a client. `number` is that of a feed or a request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "most records are envelopes, and none is kept")]
pub enum Reply {
    Event {
        number: u32,
        envelope: Envelope,
    },
    Ids {
        number: u32,
        ids: Vec<ShortId>,
    },
    /// The feed starts here. An offset below the one asked for means that the relay has lost what lay between.
    Opened {
        feed: u32,
        position: Position,
    },
    /// Every match from the feed's last offset up to this one has been sent.
    Reached {
        feed: u32,
        offset: u64,
    },
    /// Matches from the feed's last offset up to this one may not have been sent, and must be listed.
    Skipped {
        feed: u32,
        offset: u64,
    },
    /// Ends a fetch or a page. A page with no `rest` is the last.
    End {
        request: u32,
        rest: Option<Cursor>,
    },
    /// Ends a sync. Each feed that it covers has reached this offset.
    Synced {
        request: u32,
        offset: u64,
    },
    /// Ends a feed or a request. The reason starts with one of NIP-01's prefixes.
    Refused {
        number: u32,
        reason: String,
    },
    /// The relay does not know this set of authors. The record that named it waits, and so do all later ones.
    Wanted {
        name: SetName,
    },
    /// These places of an alert have news, and are no longer armed. The others have none below this offset.
    News {
        alert: u32,
        offset: u64,
        places: Vec<u32>,
    },
}

/// The places of [`Reply::Event`] and [`Reply::Ids`] among the variants.
const EVENT: u32 = 0;
const IDS: u32 = 1;

/// The other end sent bytes that are not a record.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("a record of the feeds extension is malformed: {0}")]
pub struct Malformed(postcard::Error);

/// postcard's own flavours either own their vector, or extend it through an iterator for each byte.
struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends a [`Request`], a [`Reply`] or a part of one.
pub fn encode(record: &impl Serialize, message: &mut Vec<u8>) {
    postcard::serialize_with_flavor(record, Append(message))
        .expect("a vector grows, and every list in a record knows its length");
}

/// Appends a [`Reply::Event`] whose envelope is already encoded, so that a relay encodes it once for all its readers.
pub fn encode_event(number: u32, encoded_envelope: &[u8], message: &mut Vec<u8>) {
    encode(&(EVENT, number), message);
    message.extend_from_slice(encoded_envelope);
}

/// Appends a [`Reply::Ids`], an id and not a byte at a time.
pub fn encode_ids(number: u32, ids: &[ShortId], message: &mut Vec<u8>) {
    encode(&(IDS, number, ids.len()), message);
    ids.iter().for_each(|id| message.extend_from_slice(&id.0));
}

/// The records of a message. Nothing follows an error.
pub fn decode<T: DeserializeOwned>(message: &[u8]) -> impl Iterator<Item = Result<T, Malformed>> {
    records(message, postcard::take_from_bytes)
}

/// Gives what [`decode`] does, but copies the keys and ids of [`Reply::Event`] and [`Reply::Ids`] whole. postcard takes
/// them a byte at a time, and a reader gets 200 such bytes for each message.
pub fn decode_replies(message: &[u8]) -> impl Iterator<Item = Result<Reply, Malformed>> {
    records(message, |bytes| {
        let mut rest = Unread(bytes);
        match rest.event_or_ids() {
            Some(reply) => Ok((reply, rest.0)),
            None => postcard::take_from_bytes(bytes),
        }
    })
}

fn records<'a, T>(
    mut message: &'a [u8],
    take: impl Fn(&'a [u8]) -> postcard::Result<(T, &'a [u8])>,
) -> impl Iterator<Item = Result<T, Malformed>> {
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut message)).filter(|rest| !rest.is_empty())?;
        Some(take(rest).map_err(Malformed).map(|(record, rest)| {
            message = rest;
            record
        }))
    })
}

/// What is left of a message.
struct Unread<'a>(&'a [u8]);

impl<'a> Unread<'a> {
    fn event_or_ids(&mut self) -> Option<Reply> {
        match self.value()? {
            (EVENT, number) => Some(Reply::Event { number, envelope: self.envelope()? }),
            (IDS, number) => Some(Reply::Ids { number, ids: self.list(ShortId)? }),
            _ => None,
        }
    }

    fn envelope(&mut self) -> Option<Envelope> {
        Some(Envelope {
            ephemeral: self.value()?,
            author: self.key()?,
            created_at: self.value()?,
            addresses: self.list(Address)?,
            write: self.option(|rest| {
                Some(WriteProof { key: rest.option(Self::key)?, signature: rest.signature()? })
            })?,
            bucket: self.value()?,
            content: self.value::<&[u8]>()?.to_vec(),
            signature: self.option(Self::signature)?,
        })
    }

    fn value<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let (value, rest) = postcard::take_from_bytes(self.0).ok()?;
        self.0 = rest;
        Some(value)
    }

    fn option<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        if self.value()? { read(self).map(Some) } else { Some(None) }
    }

    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    fn key(&mut self) -> Option<Key> {
        self.array().map(Key)
    }

    fn signature(&mut self) -> Option<Signature> {
        self.array().map(Signature::new)
    }

    fn list<T, const N: usize>(&mut self, item: impl Fn([u8; N]) -> T) -> Option<Vec<T>> {
        let length = self.value::<usize>()?.checked_mul(N)?;
        Some(self.0.split_off(..length)?.as_chunks().0.iter().copied().map(item).collect())
    }
}
