//! How many bytes a client moves, and how many of them are chat.

use base64_simd::STANDARD;
use foldhash::HashSet;
use folkmoot_client::Frame;
use folkmoot_feeds::{Address, Priority, Reply, Request, decode, encode};
use folkmoot_protocol::message::{EpochRef, KeyRef};
use folkmoot_protocol::wire::{FromRelay, Place};
use serde::{Deserialize, Serialize};

use crate::record::slot;
use crate::{SECOND, Short, Stage, Time, short};

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Bytes {
    pub received: u64,
    /// Both ways, in the timed part.
    pub timed: u64,
    /// Frames and records with chat envelopes, and how many there were. Only an independent client counts them,
    /// unless the run measures how the relays' lines are used.
    pub chat: u64,
    pub chat_frames: u64,
    /// Records of ids, but for those of the control log, keys and requests, and the positions on feeds of chat.
    pub announcements: u64,
    /// Messages, not bytes.
    pub shown: u64,
}

/// The frames and records that brought a client a chat envelope for the first time, from the start of the timed part.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct FirstCopies {
    pub bytes_by_second: Vec<u64>,
    pub count: u64,
}

impl FirstCopies {
    /// A second that is only partly within the times counts for that part.
    pub fn bytes_between(&self, from_s: f64, to_s: f64) -> f64 {
        let part = |second: f64| (to_s.min(second + 1.0) - from_s.max(second)).max(0.0);
        (0..).zip(&self.bytes_by_second).map(|(n, &bytes)| part(f64::from(n)) * bytes as f64).sum()
    }
}

#[derive(Debug)]
pub struct Traffic {
    pub bytes: Bytes,
    pub first_copies: FirstCopies,
    /// The chat envelopes that have come, if the run measures how the relays' lines are used.
    seen: Option<HashSet<Short>>,
    /// Telling chat from the rest costs a hash a frame.
    sorts: bool,
    control_address: Address,
    /// The feeds and lists of the control log, keys and requests, by relay and number.
    control_numbers: HashSet<(usize, u32)>,
    /// The feeds of chat, by relay and number.
    chat_feeds: HashSet<(usize, u32)>,
    epochs: HashSet<EpochRef>,
}

impl Traffic {
    pub fn new(stage: &Stage, account: u32) -> Self {
        let overload = stage.script().overload.as_ref();
        let measures_lines = overload.is_some_and(|overload| overload.line_bytes_per_s.is_some());
        Self {
            bytes: Bytes::default(),
            first_copies: FirstCopies::default(),
            seen: measures_lines.then(HashSet::default),
            sorts: stage.account(account).independent || measures_lines,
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
            if let Request::Open { feed: number, priority, filter, .. }
            | Request::List { request: number, priority, filter, .. } = request
            {
                let is_for_keys_or_staff = matches!(
                    priority,
                    Priority::Rotation | Priority::Control | Priority::Admission
                );
                match is_for_keys_or_staff || filter.addresses.contains(&self.control_address) {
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
            self.count_envelope(now, stage, &content, frame.len());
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
                    counted = self.count_envelope(now, stage, &envelope.content, record.len());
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
    fn count_envelope(&mut self, now: Time, stage: &Stage, content: &[u8], bytes: usize) -> bool {
        let control = &stage.script().address.control;
        let Ok(key) = KeyRef::of(content, control) else { return false };
        let is_chat = self.epochs.contains(&key.community) || control.open(content).is_err();
        if is_chat {
            self.epochs.insert(key.community);
            self.bytes.chat += bytes as u64;
            self.bytes.chat_frames += 1;
            // A ciphertext ends with its authentication tag, which tells it from every other.
            let tag = short(&content[content.len().saturating_sub(size_of::<Short>())..]);
            if self.seen.as_mut().is_some_and(|seen| seen.insert(tag)) && now >= 0 {
                let FirstCopies { bytes_by_second, count } = &mut self.first_copies;
                *slot(bytes_by_second, (now / SECOND) as usize) += bytes as u64;
                *count += 1;
            }
        }
        is_chat
    }
}
