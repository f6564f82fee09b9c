//! The pages of history that a client gave, and what each claimed to hold.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::limits::{CLOCK_ERROR, GRACE};
use crate::{Stage, Time};

/// A page of a channel's posts, read backwards.
#[derive(Debug, Clone)]
pub struct Page {
    pub asked: Time,
    pub channel: u32,
    /// The Unix millisecond of the post that it ends before. Without one, it ends at the present.
    pub before_ms: Option<u64>,
    /// Each post's date in Unix milliseconds, and its text. Oldest first.
    pub posts: Vec<(u64, String)>,
    /// It says that there may be older ones.
    pub more: bool,
    /// It says that nothing is missing.
    pub is_whole: bool,
}

/// What a page that called itself whole must have held.
#[derive(Debug)]
pub struct Claim {
    pub asked: Time,
    pub channel: u32,
    /// A message that was due and sealed in this time is dated within the page, whatever its sender's clock.
    pub during: Range<Time>,
    /// The places of its posts in the channel's timeline.
    pub held: BTreeSet<u32>,
}

impl Page {
    pub(super) fn claim(&self, stage: &Stage) -> Option<Claim> {
        let from = match (self.more, self.posts.first()) {
            _ if !self.is_whole => return None,
            (false, _) => Time::MIN,
            (true, oldest) => stage.claimed_ms(oldest?.0) + CLOCK_ERROR,
        };
        let before = self.before_ms.map_or(Time::MAX, |before| stage.claimed_ms(before));
        let numbers = self.posts.iter().filter_map(|(_, text)| stage.number_of(text));
        Some(Claim {
            asked: self.asked,
            channel: self.channel,
            during: from..before.min(self.asked - GRACE),
            held: numbers.map(|number| stage.position(number)).collect(),
        })
    }
}
