//! Which channels to look for unread posts in.

use folkmoot_protocol::ids::ChannelId;

/// A channel, and the Unix millisecond up to which it has been read.
pub type ReadMark = (ChannelId, u64);

/// Each mark costs an envelope, so a screen asks only for those that it needs.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Watchlist {
    /// Each of these is reported.
    pub each: Vec<ReadMark>,
    /// Of each of these lists, the first channel with news is reported. A few later ones may be, and may come first.
    pub first_of: Vec<Vec<ReadMark>>,
}

/// What the caller knows of a channel.
#[derive(Debug, Clone, Copy)]
pub enum Known {
    /// It has been read up to this Unix millisecond.
    ReadUntil(u64),
    Unread,
    /// It is followed, or cannot be read.
    Exempt,
}

impl Watchlist {
    /// Adds those of these channels that are not known to be unread.
    pub fn add_each(
        &mut self,
        channels: impl IntoIterator<Item = ChannelId>,
        known: impl Fn(ChannelId) -> Known,
    ) {
        self.each.extend(channels.into_iter().filter_map(|channel| match known(channel) {
            Known::ReadUntil(read_ms) => Some((channel, read_ms)),
            Known::Unread | Known::Exempt => None,
        }));
    }

    /// Adds a list, as far as the first channel that is known to be unread.
    pub fn add_first_of(
        &mut self,
        channels: impl IntoIterator<Item = ChannelId>,
        known: impl Fn(ChannelId) -> Known,
    ) {
        let mut list = Vec::new();
        for channel in channels {
            match known(channel) {
                Known::ReadUntil(read_ms) => list.push((channel, read_ms)),
                Known::Unread => break,
                Known::Exempt => {}
            }
        }
        self.first_of.extend((!list.is_empty()).then_some(list));
    }
}

impl FromIterator<ReadMark> for Watchlist {
    fn from_iter<I: IntoIterator<Item = ReadMark>>(each: I) -> Self {
        Self { each: each.into_iter().collect(), first_of: Vec::new() }
    }
}
