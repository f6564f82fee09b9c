//! The choices that follow from what one device has seen, and that the member's other devices could not work out.

use std::collections::BTreeMap;

use folkmoot_protocol::direct::{Choice, Stance};
use folkmoot_protocol::ids::ChannelId;

use crate::ConversationState;
use crate::log::fold::Fold;

#[derive(Debug, Default)]
pub struct Implied {
    /// When the member's last post that this run has seen in each conversation was written.
    written_ms: BTreeMap<ChannelId, u64>,
}

impl Implied {
    pub fn note_own_post(&mut self, channel: ChannelId, written_ms: u64) {
        let latest = self.written_ms.entry(channel).or_default();
        *latest = written_ms.max(*latest);
    }

    /// Those that have yet to be made. Every device makes the same, and any later decision overrules them.
    pub fn choices(&self, fold: &Fold) -> Vec<Choice> {
        self.reopenings(fold).chain(standing_requests(fold)).filter(|_| fold.is_member()).collect()
    }

    /// A device that does not know of a closing sends no opening with its post.
    fn reopenings(&self, fold: &Fold) -> impl Iterator<Item = Choice> {
        self.written_ms.iter().filter_map(|(&channel, &ms)| {
            let closing = fold.conversations.get(channel)?.closing()?;
            let opening = Choice { stance: Stance::Open, as_of_ms: ms, made_ms: ms, ..closing };
            (ms > closing.made_ms).then_some(opening)
        })
    }
}

/// A device that hears first that requests are off cannot tell these from later ones, whose dates their senders choose.
fn standing_requests(fold: &Fold) -> impl Iterator<Item = Choice> {
    let all = (!fold.conversations.takes_requests()).then(|| fold.conversations.iter());
    let listed = all.into_iter().flatten().filter(|entry| {
        entry.state() == ConversationState::Request && !fold.authority.is_banned(entry.pair.peer())
    });
    listed
        .map(|entry| entry.choice.unwrap_or(Choice::new(entry.pair.peer(), Stance::Closed, 0)))
        .filter(|closing| closing.stance == Stance::Closed)
        .map(|closing| Choice { stance: Stance::Standing, ..closing })
}
