//! Several connections in one WebSocket, as docs/reference/lanes.md specifies.

use crate::encode;

/// Listed by a relay that takes lanes.
pub const EXTENSION: &str = "lanes";

/// Lanes that one WebSocket may have open.
pub const MAX_LANES: usize = 32;

/// No record begins with it.
const TAG: u8 = 0x7f;

/// What goes before a lane's bytes in a binary message. With no bytes, the message ends the lane.
pub fn header(lane: u32) -> Vec<u8> {
    let mut header = vec![TAG];
    encode(&lane, &mut header);
    header
}

/// The lane and its bytes, if the message is for one.
pub fn split(message: &[u8]) -> Option<(u32, &[u8])> {
    postcard::take_from_bytes(message.strip_prefix(&[TAG])?).ok()
}
