//! How far a member has read each channel. It is known without a database, so it serves members who share.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::ids::ChannelId;

use crate::history::Past;
use crate::plan::{ChannelNo, Origin, channel_id};
use crate::scenario::Reading;

/// In Unix milliseconds.
#[derive(Debug, Default)]
pub struct Marks {
    /// For the channels that it has not opened in the run.
    pub all: u64,
    /// Each of those is known to have a later post.
    pub are_all_passed: bool,
    left: BTreeMap<ChannelNo, u64>,
}

impl Marks {
    /// A member has read all that came before it was last online.
    pub fn at_start(origin: Origin, past: &Past, reading: &Reading) -> Self {
        let are_all_passed = reading.start_unread && origin == Origin::Online;
        Self { all: past.last_online_ms(origin), are_all_passed, ..Self::default() }
    }

    pub fn leave(&mut self, channel: ChannelNo, now_ms: u64) {
        self.left.insert(channel, now_ms);
    }

    /// The mark of each of so many channels that is not followed, and may have nothing unread.
    pub fn beside(
        &self,
        follows: &BTreeSet<ChannelNo>,
        channels: ChannelNo,
    ) -> Vec<(ChannelId, u64)> {
        let others = (0..channels).filter(|channel| !follows.contains(channel));
        let others =
            others.filter(|channel| !self.are_all_passed || self.left.contains_key(channel));
        let mark = |channel| (channel_id(channel), *self.left.get(&channel).unwrap_or(&self.all));
        others.map(mark).collect()
    }
}
