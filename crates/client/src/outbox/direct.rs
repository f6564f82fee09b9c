//! What a direct message needs on its way that a channel's does not: a note to its recipient, and a copy of its envelope.

use folkmoot_feeds::Priority;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::message::{Message, Sealing};
use folkmoot_protocol::wire::{Envelope, NostrId};

use super::Outbox;
use super::flights::Flight;
use crate::Hold;
use crate::core::Core;
use crate::direct::{keeping, notes};
use crate::io::{Notice, Said};
use crate::keys::Keys;
use crate::limits::CHAT_LIFETIME;
use crate::log::fold::Fold;
use crate::log::newcomers;

#[derive(Debug)]
pub struct DirectFlight {
    envelope: Envelope,
    /// The message is no better saved than this is.
    note: Option<NostrId>,
}

impl DirectFlight {
    pub fn note_acks(&self, core: &Core) -> Option<usize> {
        self.note.map(|note| core.net.acks(&note))
    }

    pub fn note_saved(&self, core: &mut Core, Message { content, sent_ms, .. }: &Message) {
        keeping::keep(core, content.channel, &self.envelope);
        core.io.notify(Notice::Said(Said {
            channel: content.channel,
            envelope: self.envelope.id.short(),
            date: self.envelope.created_at,
            post_ms: content.body.is_post().then_some(*sent_ms),
            written_ms: content.written_ms,
            is_own: true,
            is_kept: true,
            is_history: false,
        }));
    }

    pub fn end(self, core: &mut Core, message: &Message) {
        let Some(note) = self.note else { return };
        if core.net.acks(&note) >= core.net.majority() {
            core.io.notify(Notice::Announced(message.content.channel, message.sent_ms));
        }
        core.net.release(note, core.io.now + CHAT_LIFETIME);
    }
}

impl Outbox {
    fn flight_with_note(&self, channel: ChannelId) -> Option<&Flight> {
        self.flights.iter().find(|flight| {
            flight.intent.content.channel == channel
                && flight.direct.as_ref().is_some_and(|direct| direct.note.is_some())
        })
    }

    /// Messages wait for a key that their recipient gets. And for the note that an earlier one has taken, so that a burst sends only one.
    pub(super) fn direct_hold(&self, fold: &Fold, channel: ChannelId) -> Option<Hold> {
        if newcomers::awaits_epoch(&fold.authority, fold.conversations.get(channel)?.pair.peer()) {
            return Some(Hold::AwaitingRotation);
        }
        let unsaved =
            self.flight_with_note(channel).filter(|flight| flight.intent.acks().is_none());
        unsaved.map(|_| Hold::EarlierMessages)
    }

    /// `None` in a channel.
    pub(super) fn begin_direct(
        &self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        Sealing { content, sent_ms, .. }: &Sealing,
        envelope: &Envelope,
        is_sealed_again: bool,
    ) -> Option<DirectFlight> {
        let conversation = fold.conversations.get(content.channel)?;
        let peer = conversation.pair.peer();
        // A note from before either of the two came back may have been dropped, or be under a key that the other is not given.
        let removals = [core.key(), peer].map(|key| fold.authority.removals(Scope::Community, key));
        let lost_until = (removals.iter().flatten().map(|removal| removal.event.at()))
            .fold(fold.conversations.left_until, u64::max);
        // The last note may have gone to the address of an epoch that has turned out void.
        let needs_note = content.body.is_post()
            && (conversation.needs_note(*sent_ms, lost_until) || is_sealed_again)
            && self.flight_with_note(content.channel).is_none();
        let note = needs_note.then(|| notes::seal(core, fold, keys, peer, *sent_ms)).flatten();
        let note = note.map(|note| core.net.publish(Priority::Chat, note));
        Some(DirectFlight { envelope: envelope.clone(), note })
    }
}
