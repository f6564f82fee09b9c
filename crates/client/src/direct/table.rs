//! Every change to the table of conversations goes through here, so that the disk, the streams and the member hear of it.

use std::collections::BTreeSet;

use folkmoot_protocol::direct::{Choice, Pair, Stance};
use folkmoot_protocol::ids::{ChannelId, MemberKey};

use crate::core::Core;
use crate::limits::CONVERSATION_REQUESTS;
use crate::log::conversations::{Activity, edit};
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{ConversationState, Event};

#[derive(Debug, Default)]
pub struct Table {
    unstored: BTreeSet<ChannelId>,
    has_changed: bool,
}

impl Table {
    pub fn restore(&mut self, core: &mut Core, (pair, activity): (Pair, Activity)) {
        edit(core).insert(pair, activity);
    }

    fn note_change(&mut self, core: &mut Core, channel: Option<ChannelId>) {
        self.unstored.extend(channel);
        self.has_changed = true;
        core.io.raise(Change::Progress(Part::Direct));
    }

    /// `None` if `peer` is not a key.
    pub fn ensure(&mut self, core: &mut Core, peer: MemberKey) -> Option<ChannelId> {
        if let Some(known) = core.conversations.with(peer) {
            return Some(known.channel);
        }
        let pair = Pair::new(&core.me, peer, core.address.community).ok()?;
        let channel = edit(core).insert(pair, Activity::default());
        self.note_change(core, Some(channel));
        Some(channel)
    }

    pub fn update(&mut self, core: &mut Core, channel: ChannelId, change: impl Fn(&mut Activity)) {
        let Some(before) = core.conversations.get(channel).map(|entry| entry.activity) else {
            return;
        };
        let mut after = before;
        change(&mut after);
        if after != before
            && let Some(entry) = edit(core).get_mut(channel)
        {
            entry.activity = after;
            self.note_change(core, Some(channel));
        }
    }

    /// Returns whether it overrules what was known.
    pub fn choose(&mut self, core: &mut Core, choice: Choice) -> bool {
        if chosen(core, choice.peer).is_some_and(|known| !choice.overrules(&known)) {
            return false;
        } else if choice.peer == core.key() {
            edit(core).requests = Some(choice);
        } else if let Some(channel) = self.ensure(core, choice.peer)
            && let Some(entry) = edit(core).get_mut(channel)
        {
            entry.choice = Some(choice);
        }
        self.note_change(core, None);
        true
    }

    /// The same for one that is new to the disk too.
    pub fn adopt(&mut self, core: &mut Core, choice: Choice) -> bool {
        let before = chosen(core, choice.peer);
        if !self.choose(core, choice) {
            return false;
        }
        core.io.put(Key::Choice(choice.peer), &choice);
        let Some(channel) = core.conversations.with(choice.peer).map(|entry| entry.channel) else {
            return true;
        };
        let was = |stance| before.filter(|before| before.stance == stance);
        if choice.stance == Stance::Open && was(Stance::Open).is_none() {
            self.update(core, channel, |activity| activity.unkept_from = Some(0));
        }
        if let Some(block) = was(Stance::Blocked).filter(|_| choice.stance != Stance::Blocked) {
            core.io.emit(Event::skipped(Some(channel), block.at_ms / 1000, core.io.unix_s()));
        }
        true
    }

    /// Forgets the oldest conversations that the member has decided nothing about, and first those of the removed.
    pub fn make_room_for_a_request(&mut self, core: &mut Core) {
        let undecided = core.conversations.iter().filter(|entry| entry.choice.is_none());
        let mut undecided =
            Vec::from_iter(undecided.filter(|entry| entry.activity.heard_ms > 0).map(|entry| {
                let is_shown = entry.state() == ConversationState::Request;
                (!entry.has_ended(&core.authority), is_shown, entry.used_ms(), entry.channel)
            }));
        undecided.sort_unstable();
        undecided.truncate(undecided.len().saturating_sub(CONVERSATION_REQUESTS));
        for (.., channel) in undecided {
            let peer = edit(core).remove(channel);
            peer.into_iter().for_each(|peer| core.io.delete(Key::Conversation(peer)));
            self.note_change(core, None);
        }
    }

    pub fn drive(&mut self, core: &mut Core) {
        for channel in std::mem::take(&mut self.unstored) {
            if let Some(entry) = core.conversations.get(channel) {
                let record = (entry.pair.clone(), entry.activity);
                core.io.put(Key::Conversation(entry.pair.peer()), &record);
            }
        }
        if self.has_changed || core.news.in_fold() {
            let heard = core.conversations.worth_hearing(&core.authority, core.io.unix_ms());
            if heard != core.conversations.heard {
                edit(core).heard = heard;
                core.io.raise(Change::Progress(Part::Following));
            }
        }
        if std::mem::take(&mut self.has_changed) {
            core.io.emit(Event::Conversations);
        }
    }
}

/// What the member has decided about `peer`, or with their own key about requests.
pub fn chosen(core: &Core, peer: MemberKey) -> Option<Choice> {
    if peer == core.key() {
        core.conversations.requests
    } else {
        core.conversations.with(peer)?.choice
    }
}
