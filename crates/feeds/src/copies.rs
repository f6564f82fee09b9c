//! A message of copies: envelopes that a client publishes in binary, and that may wait at the relay behind all else.

use crate::{Envelope, Malformed, decode, encode};

/// The first byte of such a message. No record begins with it.
pub const COPIES: u8 = 0x20;

/// Appends an envelope to a message of copies, which may be empty so far.
pub fn encode_copy(envelope: &Envelope, message: &mut Vec<u8>) {
    message.extend(message.is_empty().then_some(COPIES));
    encode(envelope, message);
}

/// `None` if it is a message of records. Nothing follows an error.
pub fn decode_copies(message: &[u8]) -> Option<impl Iterator<Item = Result<Envelope, Malformed>>> {
    message.strip_prefix(&[COPIES]).map(decode)
}

/// The `EVENT` frames that a message of copies stands for. `None` if it is another message, or malformed.
pub fn copies_as_frames(message: &[u8]) -> Option<Vec<String>> {
    let frame = |envelope: Envelope| Some(format!("[\"EVENT\",{}]", envelope.to_json()?));
    decode_copies(message)?.map(|copy| frame(copy.ok()?)).collect()
}

impl Envelope {
    /// What it counts toward [`MAX_COPY_BYTES`](crate::limits::MAX_COPY_BYTES).
    pub fn copy_bytes(&self) -> usize {
        const OTHER_FIELDS_BYTES: usize = 256;
        OTHER_FIELDS_BYTES + size_of_val(&self.addresses[..]) + self.content.len()
    }
}
