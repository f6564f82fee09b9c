//! Turns the bytes that a shard has read into WebSocket messages, holding no memory between them.

use std::borrow::Cow;
use std::io::{self, Cursor, Read, Write};

use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tungstenite::protocol::{CloseFrame, Role, WebSocketConfig, WebSocketContext};
use tungstenite::{Bytes, Error, Message, Utf8Bytes};

use crate::reply::Frames;

const DECODER_BYTES: usize = 2 << 10;

/// What the library takes for the network: it reads `input`, and its pongs go to `output`.
struct Buffers<'a, 'b> {
    input: &'a mut &'b [u8],
    output: &'a mut Frames,
}

impl Read for Buffers<'_, '_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.input.is_empty() {
            Err(io::ErrorKind::WouldBlock.into())
        } else {
            self.input.read(into)
        }
    }
}

impl Write for Buffers<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Debug)]
pub enum Received {
    Text(Utf8Bytes),
    Binary(Bytes),
    Pong(Bytes),
    /// The input is used up.
    Nothing,
    /// The closing frame is in the output, and nothing may follow it.
    Closed,
}

#[derive(Debug, Default)]
pub struct WebSocket {
    /// The start of a frame. The decoder gets only whole ones, since it would reserve all that a header announces.
    partial: Vec<u8>,
    /// Its buffer grows to the largest message and never shrinks, so it is dropped when empty.
    decoder: Option<Box<WebSocketContext>>,
    /// Bytes given to the decoder, less the fewest that its messages can have taken.
    unaccounted: usize,
    /// Bytes given to the decoder since it was made, up to the size of the largest message.
    fed: usize,
}

impl WebSocket {
    /// The decoder holds one frame and the start of a fragmented message, in buffers that grow by doubling.
    pub fn memory(&self) -> usize {
        self.partial.capacity() + self.decoder.as_ref().map_or(0, |_| DECODER_BYTES + 2 * self.fed)
    }

    pub fn receive(
        &mut self,
        input: &mut &[u8],
        output: &mut Frames,
        max_bytes: usize,
    ) -> Received {
        while let Some(frame) = self.next_frame(input, max_bytes) {
            if self.decoder.is_none()
                && let Some(message) = whole_message(&frame)
            {
                return message;
            }
            match self.decode(&mut &*frame, output, max_bytes) {
                Received::Nothing => {}
                received => return received,
            }
        }
        self.decoder.take_if(|_| self.unaccounted == 0);
        Received::Nothing
    }

    fn next_frame<'a>(&mut self, input: &mut &'a [u8], max_bytes: usize) -> Option<Cow<'a, [u8]>> {
        if self.partial.is_empty()
            && let Some(frame) =
                frame_length(input, max_bytes).and_then(|length| input.split_off(..length))
        {
            return Some(frame.into());
        }
        loop {
            let length = frame_length(&self.partial, max_bytes).unwrap_or(self.partial.len() + 1);
            let missing = length.saturating_sub(self.partial.len());
            if missing == 0 {
                return Some(std::mem::take(&mut self.partial).into());
            }
            let more =
                input.split_off(..missing.min(input.len())).filter(|more| !more.is_empty())?;
            self.partial.extend_from_slice(more);
        }
    }

    fn decode(&mut self, input: &mut &[u8], output: &mut Frames, max_bytes: usize) -> Received {
        let decoder = self.decoder.get_or_insert_with(|| {
            self.fed = 0;
            let config = WebSocketConfig::default()
                .read_buffer_size(DECODER_BYTES)
                .write_buffer_size(0)
                .max_frame_size(Some(max_bytes))
                .max_message_size(Some(max_bytes));
            Box::new(WebSocketContext::new(Role::Server, Some(config)))
        });
        loop {
            let before = input.len();
            let result = decoder.read(&mut Buffers { input, output });
            self.unaccounted += before - input.len();
            self.fed = (self.fed + before - input.len()).min(max_bytes);
            if let Ok(message) = &result {
                let masked = FrameHeader { mask: Some([0; 4]), ..FrameHeader::default() };
                let least = masked.len(message.len() as u64) + message.len();
                self.unaccounted = self.unaccounted.saturating_sub(least);
            }
            let (code, reason) = match result {
                Ok(Message::Text(text)) => return Received::Text(text),
                Ok(Message::Binary(records)) => return Received::Binary(records),
                Ok(Message::Pong(payload)) => return Received::Pong(payload),
                Ok(_) => continue,
                Err(Error::Io(_)) => return Received::Nothing,
                Err(Error::ConnectionClosed | Error::AlreadyClosed) => return Received::Closed,
                Err(Error::Capacity(_)) => (CloseCode::Size, "the message is too large"),
                Err(Error::Utf8(_)) => (CloseCode::Invalid, "the text is not UTF-8"),
                Err(_) => (CloseCode::Protocol, "that is not WebSocket"),
            };
            close_frame(output, code, reason);
            return Received::Closed;
        }
    }
}

/// Nearly every frame is a whole and valid message, for which no decoder need be made.
fn whole_message(frame: &[u8]) -> Option<Received> {
    let mut cursor = Cursor::new(frame);
    let (header, length) = FrameHeader::parse(&mut cursor).ok()??;
    let FrameHeader { is_final: true, rsv1: false, rsv2: false, rsv3: false, opcode, mask } =
        header
    else {
        return None;
    };
    let masked = frame.get(cursor.position() as usize..).filter(|rest| rest.len() as u64 == length);
    let (mut payload, mask) = (masked?.to_vec(), mask?);
    let unmask = |bytes: &mut [u8]| bytes.iter_mut().zip(mask).for_each(|(byte, by)| *byte ^= by);
    let (words, rest) = payload.as_chunks_mut::<4>();
    words.iter_mut().for_each(|word| unmask(word));
    unmask(rest);
    match opcode {
        OpCode::Data(Data::Text) => payload.try_into().ok().map(Received::Text),
        OpCode::Data(Data::Binary) => Some(Received::Binary(payload.into())),
        _ => None,
    }
}

/// The length of the frame that `bytes` begin with, once its header is there. Of a frame that the decoder will refuse, it is
/// only as much as shows that.
fn frame_length(bytes: &[u8], max_bytes: usize) -> Option<usize> {
    let mut cursor = Cursor::new(bytes);
    let Ok(header) = FrameHeader::parse(&mut cursor) else { return Some(bytes.len()) };
    let payload = usize::try_from(header?.1).ok().filter(|&length| length <= max_bytes);
    Some(cursor.position() as usize + payload.unwrap_or(0))
}

pub fn close_frame(output: &mut Frames, code: CloseCode, reason: &'static str) {
    let close = CloseFrame { code, reason: Utf8Bytes::from_static(reason) };
    let frame = tungstenite::protocol::frame::Frame::close(Some(close));
    frame.format(&mut output.0).expect("a Vec takes any write");
}

pub fn ping_frame(output: &mut Frames, payload: &[u8]) {
    let frame = tungstenite::protocol::frame::Frame::ping(payload.to_vec());
    frame.format(&mut output.0).expect("a Vec takes any write");
}
