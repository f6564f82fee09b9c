//! Finding many channels in a sorted list. With a thousand watched, a search for each would be most of what marks cost.

use folkmoot_protocol::ids::ChannelId;

/// A channel that is not among so many of the next is searched for, or a few watched would cost as much as a thousand.
const NEAR: usize = 4;

/// Goes through sorted channels once, for a caller that asks in rising order too.
#[derive(Debug)]
pub struct Rows<'a> {
    channels: &'a [ChannelId],
    next: usize,
}

impl<'a> Rows<'a> {
    pub fn of(channels: &'a [ChannelId]) -> Self {
        Self { channels, next: 0 }
    }

    pub fn find(&mut self, channel: ChannelId) -> Option<usize> {
        let rest = &self.channels[self.next..];
        self.next += match rest.iter().take(NEAR).position(|&it| it >= channel) {
            Some(near) => near,
            None => rest.partition_point(|&it| it < channel),
        };
        (self.channels.get(self.next) == Some(&channel)).then_some(self.next)
    }
}

#[test]
fn it_finds_those_that_are_there_and_passes_over_the_rest() {
    let channels = [2, 4, 6, 8].map(|number| ChannelId([number; _]));
    let mut rows = Rows::of(&channels);
    let found = [1, 2, 2, 5, 8, 9].map(|number| rows.find(ChannelId([number; _])));
    assert_eq!(found, [None, Some(0), Some(0), None, Some(3), None]);
}
