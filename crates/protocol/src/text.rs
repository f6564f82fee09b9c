//! What each sealed text is for. It is sealed with that as its context, so that it cannot be moved elsewhere.

use crate::codec::Codec;
use crate::control::Field;

/// The reason for a kick or a ban: UTF-8.
pub const REASON: &[u8] = b"reason";

/// The names in an admission: a list of strings, in the order of the members.
pub const NAMES: &[u8] = b"names";

/// The value of a field: UTF-8.
pub fn of_field(field: Field) -> Vec<u8> {
    [&b"field"[..], &field.to_bytes()].concat()
}
