//! How many bytes a client moves, and how many of them are chat.

use base64_simd::{Out, STANDARD};
use foldhash::HashSet;
use folkmoot_protocol::message::{EpochRef, KeyRef};
use folkmoot_protocol::wire::{FromRelay, Place};
use serde::{Deserialize, Serialize};

use crate::{Stage, Time};

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Bytes {
    pub received: u64,
    /// Both ways, in the timed part.
    pub timed: u64,
    /// Frames with chat envelopes, and how many there were. Only an independent client counts them.
    pub chat: u64,
    pub chat_frames: u64,
    /// Lists of ids, but for those of the control log.
    pub announcements: u64,
    /// Messages, not bytes.
    pub shown: u64,
}

#[derive(Debug)]
pub struct Traffic {
    pub bytes: Bytes,
    /// Telling chat from the rest costs a hash a frame.
    sorts: bool,
    control_address: String,
    control_subscriptions: HashSet<u64>,
    epochs: HashSet<EpochRef>,
}

impl Traffic {
    pub fn new(stage: &Stage, account: u32) -> Self {
        Self {
            bytes: Bytes::default(),
            sorts: stage.account(account).independent,
            control_address: stage.script().address.control.address(Place::Control).to_string(),
            control_subscriptions: HashSet::default(),
            epochs: HashSet::default(),
        }
    }

    fn count(&mut self, now: Time, stage: &Stage, frame: &str) {
        if (0..stage.script().duration).contains(&now) {
            self.bytes.timed += frame.len() as u64;
        }
    }

    pub fn sent(&mut self, now: Time, stage: &Stage, frame: &str) {
        self.count(now, stage, frame);
        let request = frame.strip_prefix("[\"REQ\",\"").filter(|_| self.sorts);
        if let Some((name, filters)) = request.and_then(|rest| rest.split_once('"'))
            && let Ok(name) = name.parse()
        {
            match filters.contains("\"authors\"") || filters.contains(&self.control_address) {
                true => self.control_subscriptions.insert(name),
                false => self.control_subscriptions.remove(&name),
            };
        }
    }

    pub fn received(&mut self, now: Time, stage: &Stage, frame: &str) {
        self.count(now, stage, frame);
        let size = frame.len() as u64;
        self.bytes.received += size;
        match self.sorts.then(|| FromRelay::parse(frame)).flatten() {
            Some(FromRelay::Event { json, .. }) if self.is_chat(stage, json) => {
                self.bytes.chat += size;
                self.bytes.chat_frames += 1;
            }
            Some(FromRelay::Have { subscription, .. })
                if !self.control_subscriptions.contains(&subscription) =>
            {
                self.bytes.announcements += size;
            }
            _ => {}
        }
    }

    /// Chat is whatever does not open as a parcel. Its first bytes name its epoch, which spares trying more than once.
    fn is_chat(&mut self, stage: &Stage, json: &str) -> bool {
        let control = &stage.script().address.control;
        let Some((_, content)) = json.split_once("\"content\":\"") else { return false };
        let mut head = [0; 48];
        let head = content
            .get(..64)
            .and_then(|text| STANDARD.decode(text.as_bytes(), Out::from_slice(&mut head)).ok());
        let Some(key) = head.and_then(|head| KeyRef::of(head, control).ok()) else { return false };
        if self.epochs.contains(&key.community) {
            return true;
        }
        let whole = content.split('"').next().and_then(|text| STANDARD.decode_to_vec(text).ok());
        whole.is_some_and(|whole| control.open(&whole).is_err())
            && self.epochs.insert(key.community)
    }
}
