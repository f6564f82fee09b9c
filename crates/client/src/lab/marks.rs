//! The unread marks of members who never ran, but whom a load test starts as if they had.

use folkmoot_protocol::ids::{ChannelId, MessageId};

use crate::Client;
use crate::chat::KeptMark;

impl Client {
    /// Goes on as if an earlier run had found a post of this Unix millisecond in each of these channels.
    pub fn assume_unread(&mut self, channels: impl Iterator<Item = ChannelId>, sent_ms: u64) {
        let (author, found_s) = (self.core.address.owner, self.core.io.unix_s());
        let mark = KeptMark { author, id: MessageId([0; _]), sent_ms, found_s };
        channels.for_each(|channel| self.unread.kept.restore(channel, mark));
    }
}
