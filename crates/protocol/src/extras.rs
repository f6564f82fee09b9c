//! What a message can carry beside its body. A reader passes over the extras that it does not know, and shows the rest.

use crate::codec::{Codec, DecodeError, Reader};
use crate::ids::{MessageId, id};
use crate::limits::{MAX_EXTRAS_BYTES, MAX_SEEN};

id!(
    /// The start of a message's id, which tells it from the others in one window of a channel.
    MessageRef,
    8
);

impl From<MessageId> for MessageRef {
    fn from(id: MessageId) -> Self {
        Self(std::array::from_fn(|i| id.0[i]))
    }
}

/// An extra's number, and its bytes.
pub type Extra = (u8, Box<[u8]>);

const SEEN: u8 = 0;
const SEEN_LIST: &str = "the list of what an author had seen";

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Extras {
    /// For a post, the newest posts that its author had seen.
    pub seen: Vec<MessageRef>,
    /// Those of later versions, in the order of their numbers.
    pub later: Vec<Extra>,
}

impl Extras {
    pub fn is_empty(&self) -> bool {
        self.seen.is_empty() && self.later.is_empty()
    }
}

impl Codec for Extras {
    fn encode(&self, out: &mut Vec<u8>) {
        u64::from(!self.seen.is_empty()).saturating_add(self.later.len() as u64).encode(out);
        if !self.seen.is_empty() {
            (SEEN, size_of_val(&self.seen[..]) as u64).encode(out);
            self.seen.iter().for_each(|post| post.encode(out));
        }
        self.later.iter().for_each(|extra| extra.encode(out));
    }

    fn decode(input: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let before = input.rest().len();
        let mut later: Vec<Extra> = input.read()?;
        if before - input.rest().len() > MAX_EXTRAS_BYTES {
            return Err(DecodeError::TooLarge("a message's extras"));
        } else if !later.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(DecodeError::NotCanonical("a message's extras"));
        }
        let Some((SEEN, bytes)) = later.first() else {
            return Ok(Self { seen: Vec::new(), later });
        };
        let (seen @ [_, ..], []) = bytes.as_chunks() else {
            return Err(DecodeError::Invalid(SEEN_LIST));
        };
        if seen.len() > MAX_SEEN {
            return Err(DecodeError::TooLarge(SEEN_LIST));
        }
        let seen = seen.iter().copied().map(MessageRef).collect();
        later.remove(0);
        Ok(Self { seen, later })
    }
}
