//! How many bytes a client moves, and how many of them are chat.

use base64_simd::STANDARD;
use foldhash::HashSet;
use folkmoot_client::Frame;
use folkmoot_feeds::{Address, Priority, Reply, Request, decode, encode};
use folkmoot_protocol::message::{EpochRef, KeyRef};
use folkmoot_protocol::wire::{FromRelay, Place};
use serde::{Deserialize, Serialize};

use crate::{Stage, Time};

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Bytes {
    pub received: u64,
    /// Both ways, in the timed part.
    pub timed: u64,
    /// Frames and records with chat envelopes, and how many there were. Only an independent client counts them.
    pub chat: u64,
    pub chat_frames: u64,
    /// Records of ids, but for those of the control log, and the positions on feeds of chat.
    pub announcements: u64,
    /// Messages, not bytes.
    pub shown: u64,
}

#[derive(Debug)]
pub struct Traffic {
    pub bytes: Bytes,
    /// Telling chat from the rest costs a hash a frame.
    sorts: bool,
    control_address: Address,
    /// The feeds and lists of the control log, by relay and number.
    control_numbers: HashSet<(usize, u32)>,
    /// The feeds of chat, by relay and number.
    chat_feeds: HashSet<(usize, u32)>,
    epochs: HashSet<EpochRef>,
}

impl Traffic {
    pub fn new(stage: &Stage, account: u32) -> Self {
        Self {
            bytes: Bytes::default(),
            sorts: stage.account(account).independent,
            control_address: Address(stage.script().address.control.address(Place::Control).0),
            control_numbers: HashSet::default(),
            chat_feeds: HashSet::default(),
            epochs: HashSet::default(),
        }
    }

    fn count(&mut self, now: Time, stage: &Stage, bytes: usize) {
        if (0..stage.script().duration).contains(&now) {
            self.bytes.timed += bytes as u64;
        }
    }

    pub fn sent(&mut self, now: Time, stage: &Stage, relay: usize, frame: &Frame) {
        self.count(now, stage, frame.size());
        let (Frame::Binary(message), true) = (frame, self.sorts) else { return };
        for request in decode(message).map_while(Result::ok) {
            if let Request::Open { feed, priority, .. } = request {
                match priority {
                    Priority::Chat | Priority::ChatIds => self.chat_feeds.insert((relay, feed)),
                    _ => self.chat_feeds.remove(&(relay, feed)),
                };
            }
            if let Request::Open { feed: number, filter, .. }
            | Request::List { request: number, filter, .. } = request
            {
                match !filter.authors.is_empty() || filter.addresses.contains(&self.control_address)
                {
                    true => self.control_numbers.insert((relay, number)),
                    false => self.control_numbers.remove(&(relay, number)),
                };
            }
        }
    }

    pub fn received(&mut self, now: Time, stage: &Stage, bytes: usize) {
        self.count(now, stage, bytes);
        self.bytes.received += bytes as u64;
    }

    pub fn received_text(&mut self, now: Time, stage: &Stage, frame: &str) {
        self.received(now, stage, frame.len());
        if self.sorts
            && let Some(FromRelay::Event { json, .. }) = FromRelay::parse(frame)
            && let Some((_, rest)) = json.split_once("\"content\":\"")
            && let Some(Ok(content)) =
                rest.split('"').next().map(|text| STANDARD.decode_to_vec(text))
        {
            self.count_envelope(stage, &content, frame.len());
        }
    }

    pub fn received_binary(&mut self, now: Time, stage: &Stage, relay: usize, message: &[u8]) {
        self.received(now, stage, message.len());
        if !self.sorts {
            return;
        }
        // On other feeds, a position counts if the envelopes or ids before it did.
        let (mut record, mut counted) = (Vec::new(), false);
        for reply in decode::<Reply>(message).map_while(Result::ok) {
            record.clear();
            encode(&reply, &mut record);
            counted = match reply {
                Reply::Event { envelope, .. } => {
                    counted = self.count_envelope(stage, &envelope.content, record.len());
                    continue;
                }
                Reply::Ids { number, .. } => !self.control_numbers.contains(&(relay, number)),
                Reply::Reached { feed, .. } | Reply::Skipped { feed, .. } => {
                    counted || self.chat_feeds.contains(&(relay, feed))
                }
                _ => false,
            };
            self.bytes.announcements += if counted { record.len() as u64 } else { 0 };
        }
    }

    /// Counts an envelope if it is chat, and says whether it was.
    ///
    /// Chat is whatever does not open as a payload. Its first bytes name its epoch, which spares trying more than once.
    fn count_envelope(&mut self, stage: &Stage, content: &[u8], bytes: usize) -> bool {
        let control = &stage.script().address.control;
        let Ok(key) = KeyRef::of(content, control) else { return false };
        let is_chat = self.epochs.contains(&key.community) || control.open(content).is_err();
        if is_chat {
            self.epochs.insert(key.community);
            self.bytes.chat += bytes as u64;
            self.bytes.chat_frames += 1;
        }
        is_chat
    }
}
