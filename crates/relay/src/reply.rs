//! What the relay sends, framed straight into a connection's buffer so that one write takes many.

use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Data, OpCode};

use crate::error::Refusal;
use crate::event::{Id, to_hex};
use crate::request::Name;
use crate::store::{Outcome, Verdict};

/// Bytes for the wire.
#[derive(Debug, Default)]
pub struct Frames(pub Vec<u8>);

impl Frames {
    fn text<const N: usize>(&mut self, parts: [&[u8]; N]) {
        self.text_without(parts, 0);
    }

    fn text_without<const N: usize>(&mut self, parts: [&[u8]; N], left_out: usize) {
        let length: usize = parts.iter().map(|part| part.len()).sum();
        let header = FrameHeader { opcode: OpCode::Data(Data::Text), ..FrameHeader::default() };
        let whole = (length + left_out) as u64;
        self.0.reserve(header.len(whole) + length);
        header.format(whole, &mut self.0).expect("a Vec takes any write");
        for part in parts {
            self.0.extend_from_slice(part);
        }
    }

    /// Begins a message of the feeds extension.
    pub fn binary_header(&mut self, length: usize) {
        let header = FrameHeader { opcode: OpCode::Data(Data::Binary), ..FrameHeader::default() };
        header.format(length as u64, &mut self.0).expect("a Vec takes any write");
    }

    pub fn event(&mut self, name: &Name, json: &[u8]) {
        self.text([br#"["EVENT","#, name.json(), b",", json, b"]"]);
    }

    /// The frame around an event of `length` bytes. Gives the place where the event belongs.
    pub fn event_without(&mut self, name: &Name, length: usize) -> usize {
        self.text_without([br#"["EVENT","#, name.json(), b",]"], length);
        self.0.len() - 1
    }

    pub fn end_of_stored(&mut self, name: &Name) {
        self.text([br#"["EOSE","#, name.json(), b"]"]);
    }

    pub fn ok(&mut self, id: &Id, verdict: &Verdict) {
        let refused;
        let rest = match verdict {
            Ok(Outcome::New) => r#"true,"""#,
            Ok(Outcome::Duplicate) => r#"true,"duplicate: already have this event""#,
            Ok(Outcome::Superseded) => r#"true,"duplicate: already have a newer version""#,
            Err(refusal) => {
                refused = format!("false,{}", quoted(refusal));
                &refused
            }
        };
        self.text([br#"["OK",""#, to_hex(id).as_bytes(), b"\",", rest.as_bytes(), b"]"]);
    }

    pub fn closed(&mut self, name: &Name, why: &Refusal) {
        self.text([br#"["CLOSED","#, name.json(), b",", quoted(why).as_bytes(), b"]"]);
    }

    /// Says whether rings and gates are of any use on this connection.
    pub fn watched(&mut self, is_watched: bool) {
        use folkmoot_feeds::push::{UNWATCHED, WATCHED};
        self.text([if is_watched { WATCHED } else { UNWATCHED }.as_bytes()]);
    }

    pub fn notice(&mut self, why: &Refusal) {
        self.text([br#"["NOTICE","#, quoted(why).as_bytes(), b"]"]);
    }

    pub fn sync_message(&mut self, name: &Name, message: &[u8]) {
        self.text([br#"["NEG-MSG","#, name.json(), b",\"", to_hex(message).as_bytes(), b"\"]"]);
    }

    pub fn sync_error(&mut self, name: &Name, why: &Refusal) {
        self.text([br#"["NEG-ERR","#, name.json(), b",", quoted(why).as_bytes(), b"]"]);
    }
}

fn quoted(refusal: &Refusal) -> String {
    serde_json::Value::from(refusal.to_string()).to_string()
}
