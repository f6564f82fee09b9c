//! Direct conversations: which there are, and keeping them on the relays. Their messages go the way of any channel's.

mod choices;
pub mod keeping;
pub mod notes;
mod restoring;
mod table;
mod vouching;

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::direct::{Pair, Stance};
use folkmoot_protocol::ids::{ChannelId, MemberKey};
use folkmoot_protocol::message::{Body, PostParts};

use self::choices::Choices;
use self::keeping::Keeping;
use self::notes::Notes;
use self::restoring::Restoring;
use self::table::Table;
use self::vouching::Vouching;
use crate::core::Core;
use crate::io::Said;
use crate::keys::Keys;
use crate::log::fold::Fold;
use crate::net::{Incoming, Purpose};
use crate::record::Key;
use crate::{ConversationState, Refusal};

#[derive(Debug, Default)]
pub struct Direct {
    table: Table,
    choices: Choices,
    notes: Notes,
    keeping: Keeping,
    restoring: Restoring,
    vouching: Vouching,
}

impl Direct {
    /// Takes up what an earlier run has stored.
    pub fn restore(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        records: &[(Key, &[u8])],
    ) -> Result<(), DecodeError> {
        for (_, value) in records.iter().filter(|(key, _)| matches!(key, Key::Conversation(_))) {
            self.table.restore(fold, Codec::from_bytes(value)?);
        }
        for (key, value) in records {
            match key {
                Key::Choice(_) => _ = self.table.choose(core, fold, Codec::from_bytes(value)?),
                Key::Restored(url) => self.restoring.restore(url, Codec::from_bytes(value)?),
                Key::VouchesFrom => self.vouching.from = Some(Codec::from_bytes(value)?),
                Key::Vouched(peer) => {
                    _ = self.vouching.told.insert(*peer, Codec::from_bytes(value)?)
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// For a choice that the relays lack, which another client on this disk may have made. Returns whether it is news.
    pub fn hear_of_untold(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        record: &[u8],
    ) -> Result<bool, DecodeError> {
        Ok(self.choices.hear_of_untold(core, fold, &mut self.table, Codec::from_bytes(record)?))
    }

    /// For a message that another client on this disk has left in the outbox, perhaps in a conversation that is new to this one.
    pub fn hear_of_queued(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        channel: ChannelId,
        recipient: MemberKey,
    ) {
        let pair = Pair::new(&core.me, recipient, core.address.community);
        if pair.is_ok_and(|pair| pair.channel() == channel) {
            self.table.ensure(core, fold, recipient);
        }
    }

    /// Makes a conversation known, and with a `stance` decides on it.
    pub fn converse(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        peer: MemberKey,
        stance: Option<Stance>,
    ) -> Result<(), Refusal> {
        if peer == core.key() {
            return Err(Refusal::Invalid("a direct message needs someone else to go to".into()));
        }
        self.table
            .ensure(core, fold, peer)
            .ok_or(Refusal::Invalid("that is nobody's key".into()))?;
        stance.into_iter().for_each(|it| self.choices.make(core, fold, &mut self.table, peer, it));
        Ok(())
    }

    pub fn take_requests(&mut self, core: &mut Core, fold: &mut Fold, on: bool) {
        let stance = if on { Stance::Open } else { Stance::Blocked };
        self.choices.make(core, fold, &mut self.table, core.key(), stance);
    }

    /// Whoever posts in a conversation has accepted it.
    pub fn note_post(&mut self, core: &mut Core, fold: &mut Fold, channel: ChannelId) {
        if let Some(entry) = fold.conversations.get(channel)
            && matches!(entry.state(), ConversationState::Request | ConversationState::Closed)
        {
            self.choices.make(core, fold, &mut self.table, entry.pair.peer(), Stance::Open);
        }
    }

    /// For an envelope from the mentions, or from one of this part's searches. Returns whether it is still the reader's to judge.
    pub fn receive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        incoming: &Incoming,
    ) -> bool {
        let event = &incoming.event;
        match incoming.purpose {
            Purpose::KeptDirect | Purpose::KeptChoices => self.restoring.receive(core, incoming),
            _ if self.choices.receive(core, fold, &mut self.table, event) => {}
            Purpose::Direct if vouching::receive(core, fold, event) => {}
            Purpose::Direct => return self.keeping.receive(core, fold, keys, event),
            _ => return !self.notes.receive(core, fold, event),
        }
        false
    }

    pub fn note_said(&mut self, core: &mut Core, fold: &mut Fold, said: Said) {
        let Said { channel, post_ms, is_own, .. } = said;
        // All of history was kept when the conversation was opened.
        let is_unkept = self.keeping.note_seen(said) && !said.is_history;
        self.table.update(core, fold, channel, |activity| {
            let latest = if is_own { &mut activity.written_ms } else { &mut activity.heard_ms };
            *latest = post_ms.unwrap_or(0).max(*latest);
        });
        if is_unkept {
            self.keeping.owe(core, fold, &mut self.table, channel, said.date);
        }
    }

    /// A majority of the relays has our note of this Unix millisecond.
    pub fn note_announced(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        channel: ChannelId,
        sent_ms: u64,
    ) {
        self.table.update(core, fold, channel, |activity| activity.noted_ms = sent_ms);
    }

    pub fn load_kept(&mut self, core: &mut Core, fold: &Fold, records: &[(Vec<u8>, Vec<u8>)]) {
        self.restoring.load(core, fold, records);
    }

    /// Whether the member's list and notes have been read, so that no conversation or block is yet to be heard of.
    pub fn knows_all(&self) -> bool {
        self.choices.are_read()
    }

    /// The Unix second that the mentions' mark may not pass, since a note from then is only in memory.
    pub fn mark_limit(&self) -> u64 {
        self.notes.oldest_waiting().unwrap_or(u64::MAX)
    }

    pub fn is_busy(&self, core: &Core, fold: &Fold) -> bool {
        let has_untold = !self.choices.are_told() || self.vouching.is_busy();
        let is_telling = has_untold && fold.is_settled() && fold.is_member();
        is_telling || self.keeping.is_fetching() || self.restoring.is_busy(core)
    }

    pub fn drive(&mut self, core: &mut Core, fold: &mut Fold, keys: &Keys) {
        self.choices.drive(core, fold, keys);
        if self.choices.are_read() {
            self.notes.drive(core, fold, &mut self.table, &mut self.keeping);
            self.keeping.drive(core, fold, &mut self.table);
            if choices::all(fold).next().is_some() {
                let is_all_kept = !self.keeping.is_fetching() && self.choices.are_told();
                self.restoring.drive(core, fold, keys, is_all_kept && fold.is_member());
            }
            let is_restored = self.restoring.is_on_a_majority(core, fold);
            self.vouching.drive(core, fold, keys, is_restored);
        }
        self.table.drive(core, fold);
    }
}

/// A post as it must be in a conversation, whose one other reader needs no mention.
pub fn fit(post: PostParts<'_>) -> Result<Body, Refusal> {
    match post.thread {
        Some(_) => Err(Refusal::Invalid("direct messages have no threads".into())),
        None => Ok(PostParts { mentions: &[], ..post }.into()),
    }
}
