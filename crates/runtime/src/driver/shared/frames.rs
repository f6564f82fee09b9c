//! The WebSocket frames inside a lane, none of which is a fragment.

use std::io::{self, Cursor};

use bytes::{Buf, Bytes, BytesMut};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::OpCode;

use crate::limits::MAX_FRAME_BYTES;

/// The socket around it has a real mask.
pub fn frame(opcode: OpCode, payload: &[u8]) -> Vec<u8> {
    let header = FrameHeader { opcode, mask: Some([0; 4]), ..FrameHeader::default() };
    let mut frame = Vec::with_capacity(header.len(payload.len() as u64) + payload.len());
    header.format(payload.len() as u64, &mut frame).expect("a Vec takes any write");
    frame.extend_from_slice(payload);
    frame
}

/// The first frame, once all of it is there.
pub fn take(bytes: &mut BytesMut) -> io::Result<Option<(OpCode, Bytes)>> {
    let mut cursor = Cursor::new(&bytes[..]);
    let parsed = FrameHeader::parse(&mut cursor).map_err(|_| io::ErrorKind::InvalidData)?;
    let Some((header, length)) = parsed else { return Ok(None) };
    let is_plain = header == FrameHeader { opcode: header.opcode, ..FrameHeader::default() };
    if !is_plain || length > MAX_FRAME_BYTES as u64 {
        return Err(io::ErrorKind::InvalidData.into());
    } else if length > cursor.remaining() as u64 {
        return Ok(None);
    }
    bytes.advance(cursor.position() as usize);
    let payload = bytes.split_to(length as usize).freeze();
    if bytes.is_empty() {
        // A large frame must not leave its buffer behind.
        *bytes = BytesMut::new();
    }
    Ok(Some((header.opcode, payload)))
}

#[cfg(test)]
mod tests {
    use tungstenite::protocol::frame::coding::Data;

    use super::*;

    #[test]
    fn a_frame_is_taken_only_when_whole_and_plain() {
        let mut bytes = BytesMut::new();
        for byte in [0x82, 2, 7] {
            bytes.extend([byte]);
            assert!(take(&mut bytes).unwrap().is_none());
        }
        bytes.extend([8, 0x81]);
        let whole = (OpCode::Data(Data::Binary), Bytes::from_static(&[7, 8]));
        assert_eq!((take(&mut bytes).unwrap(), &bytes[..]), (Some(whole), &[0x81][..]));

        let (fragment, masked) = (vec![0x02, 0], frame(OpCode::Data(Data::Text), b""));
        let too_long = vec![0x82, 127, 0, 0, 0, 1, 0, 0, 0, 0];
        for bad in [fragment, masked, too_long] {
            assert!(take(&mut bad[..].into()).is_err());
        }
    }
}
