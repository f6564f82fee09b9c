//! How far a member has read each channel, and which rows of her list of channels the page draws.
//!
//! It is known without a database, so it serves members who share.

use std::collections::BTreeMap;

use folkmoot_app::Sight;
use folkmoot_protocol::ids::ChannelId;

use crate::plan::{ChannelNo, channel_id};

/// The rows that fit in a window of 1,080 pixels, and those that the page draws beyond each edge.
const ROWS_IN_VIEW: ChannelNo = 28;
const OVERSCAN: ChannelNo = 8;

/// In Unix milliseconds.
#[derive(Debug, Default, Clone)]
pub struct Marks {
    /// For the channels that it has not opened in the run.
    pub all: u64,
    left: BTreeMap<ChannelId, u64>,
}

impl Marks {
    pub fn all_read_until(all: u64) -> Self {
        Self { all, left: BTreeMap::new() }
    }

    pub fn leave(&mut self, channel: ChannelNo, now_ms: u64) {
        self.left.insert(channel_id(channel), now_ms);
    }

    pub fn of(&self, channel: ChannelId) -> u64 {
        *self.left.get(&channel).unwrap_or(&self.all)
    }
}

/// The page's list of channels, with none muted or collapsed.
#[derive(Debug, Default, Clone, Copy)]
pub struct Sidebar {
    open: ChannelNo,
    top: ChannelNo,
}

impl Sidebar {
    /// The page scrolls just far enough to show the channel that is opened.
    pub fn open(&mut self, channel: ChannelNo) {
        self.open = channel;
        self.top = self.top.clamp(channel.saturating_sub(ROWS_IN_VIEW - 1), channel);
    }

    /// What `web/src/shell/ChannelList.tsx` asks for: the rows that it draws, and the next unread channel in each direction.
    pub fn sight(self, channels: ChannelNo) -> Sight {
        let end = self.top.saturating_add(ROWS_IN_VIEW + OVERSCAN).min(channels);
        let below = (self.open + 1..channels).map(channel_id).collect();
        let above = (0..self.open).rev().map(channel_id).collect();
        let channels = (self.top.saturating_sub(OVERSCAN)..end).map(channel_id).collect();
        Sight { channels, first_of: vec![below, above] }
    }
}
