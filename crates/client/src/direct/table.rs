//! Every change to the table of conversations goes through here, so that the disk, the streams and the member hear of it.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::direct::{Choice, Pair, Stance};
use folkmoot_protocol::ids::{ChannelId, MemberKey};

use crate::core::Core;
use crate::limits::{CONVERSATION_REQUESTS, WAKING_POSTS};
use crate::log::conversations::{Activity, Past, edit};
use crate::log::fold::Fold;
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{ConversationState, Event};

#[derive(Debug, Default)]
pub struct Table {
    /// How many members' requests this run has dropped for lack of room.
    pub drops: u64,
    unstored: BTreeSet<ChannelId>,
    has_changed: bool,
    /// The dates of the other's posts in this run that may be the first after a closing.
    posts_ms: BTreeMap<ChannelId, BTreeSet<u64>>,
}

impl Table {
    pub fn restore(&mut self, fold: &mut Fold, (pair, activity): (Pair, Activity)) {
        let channel = edit(fold).insert(pair, activity);
        // Its record of the past, if it has one, follows.
        let dates = [activity.heard_ms, activity.written_ms].into_iter().filter(|&ms| ms > 0);
        if let Some(entry) = edit(fold).get_mut(channel) {
            entry.past.began = dates.min().map(|ms| ms / 1000);
        }
    }

    pub fn note_change(&mut self, core: &mut Core, channel: Option<ChannelId>) {
        self.unstored.extend(channel);
        self.has_changed = true;
        core.io.raise(Change::Progress(Part::Direct));
    }

    /// `None` if `peer` is not a key.
    pub fn ensure(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        peer: MemberKey,
    ) -> Option<ChannelId> {
        if let Some(known) = fold.conversations.with(peer) {
            return Some(known.channel);
        }
        let pair = Pair::new(&core.me, peer, core.address.community).ok()?;
        let channel = edit(fold).insert(pair, Activity::default());
        self.note_change(core, Some(channel));
        Some(channel)
    }

    pub fn update(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        channel: ChannelId,
        change: impl Fn(&mut Activity),
    ) {
        let Some(before) = fold.conversations.get(channel).map(|entry| entry.activity) else {
            return;
        };
        let mut after = before;
        change(&mut after);
        if after != before
            && let Some(entry) = edit(fold).get_mut(channel)
        {
            entry.activity = after;
            self.note_change(core, Some(channel));
        }
    }

    pub fn update_past(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        channel: ChannelId,
        change: impl FnOnce(&mut Past),
    ) {
        let Some(before) = fold.conversations.get(channel).map(|entry| entry.past) else { return };
        let mut after = before;
        change(&mut after);
        if after != before
            && let Some(entry) = edit(fold).get_mut(channel)
        {
            entry.past = after;
            core.io.put(Key::DirectPast(entry.pair.peer()), &after);
            core.io.raise(Change::Progress(Part::Direct));
        }
    }

    /// The conversation was there in this Unix second.
    pub fn note_begun(&mut self, core: &mut Core, fold: &mut Fold, channel: ChannelId, by: u64) {
        self.update_past(core, fold, channel, |past| {
            past.began = Some(past.began.map_or(by, |known| known.min(by)))
        });
    }

    /// Call it before a post of the other's is noted.
    pub fn note_waking(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        channel: ChannelId,
        post_ms: u64,
    ) {
        let Some(entry) = fold.conversations.get(channel) else { return };
        let (state, dates) = (entry.state(), self.posts_ms.entry(channel).or_default());
        if dates.is_empty() && state == ConversationState::Request {
            dates.insert(entry.closed_ms().saturating_add(1));
        }
        dates.insert(post_ms);
        dates.retain(|&ms| ms > entry.closed_ms());
        if dates.len() > WAKING_POSTS {
            _ = if state == ConversationState::Open { dates.pop_first() } else { dates.pop_last() };
        }
        self.defer_unwanted(core, fold, channel);
    }

    /// A post may arrive before the news that its conversation had been closed, or that requests had been switched off.
    fn defer_unwanted(&mut self, core: &mut Core, fold: &mut Fold, channel: ChannelId) {
        let all = &fold.conversations;
        if let Some(off) = all.requests.filter(|it| it.stance == Stance::Blocked)
            && let Some(closing) = all.get(channel).and_then(|entry| entry.choice)
            && closing.stance == Stance::Closed
            && let Some(dates) = self.posts_ms.get(&channel)
            && let Some(&first_ms) = dates.iter().find(|&&ms| ms > closing.as_of_ms)
        {
            self.update(core, fold, channel, |it| it.is_deferred |= first_ms > off.as_of_ms);
        }
    }

    /// Each is stored with its length, since a choice ends where its input does.
    pub fn read_choices(record: &[u8]) -> Result<Vec<Choice>, DecodeError> {
        Vec::<Vec<u8>>::from_bytes(record)?.iter().map(|it| Choice::from_bytes(it)).collect()
    }

    /// Keeps a choice that has been overruled, if it bears on when the present block began.
    fn note_overruled(&mut self, core: &mut Core, fold: &mut Fold, choice: Choice) {
        let Some(entry) = fold.conversations.with(choice.peer) else { return };
        let (channel, kept) = (entry.channel, entry.before_block_with(choice));
        if kept != entry.before_block
            && let Some(entry) = edit(fold).get_mut(channel)
        {
            let record = Vec::from_iter(kept.iter().map(Codec::to_bytes));
            core.io.put(Key::BeforeBlock(choice.peer), &record);
            entry.before_block = kept;
            self.note_change(core, None);
        }
    }

    /// Returns whether it overrules what was known.
    pub fn choose(&mut self, core: &mut Core, fold: &mut Fold, choice: Choice) -> bool {
        if chosen(core, fold, choice.peer).is_some_and(|known| !choice.overrules(&known)) {
            self.note_overruled(core, fold, choice);
            return false;
        } else if choice.peer == core.key() {
            edit(fold).requests = Some(choice);
        } else if choice.peer == Choice::CARRIED {
            edit(fold).carried = Some(choice);
        } else if let Some(channel) = self.ensure(core, fold, choice.peer)
            && let Some(entry) = edit(fold).get_mut(channel)
            && let Some(overruled) = entry.choice.replace(choice)
        {
            self.note_overruled(core, fold, overruled);
        }
        self.note_change(core, None);
        true
    }

    /// The same for one that is new to the disk too.
    pub fn adopt(&mut self, core: &mut Core, fold: &mut Fold, choice: Choice) -> bool {
        let before = chosen(core, fold, choice.peer);
        let blocked_ms =
            |fold: &Fold| fold.conversations.with(choice.peer)?.blocked_since(choice.peer);
        let (hidden_ms, is_news) = (blocked_ms(fold), self.choose(core, fold, choice));
        if let Some(from_ms) = hidden_ms.filter(|&ms| blocked_ms(fold).is_none_or(|new| new > ms)) {
            let channel = fold.conversations.with(choice.peer).map(|entry| entry.channel);
            core.io.emit(Event::skipped(channel, from_ms / 1000, core.io.unix_s()));
        }
        if !is_news {
            return false;
        }
        core.io.put(Key::Choice(choice.peer), &choice);
        if choice.peer == core.key() && before.is_some_and(|it| it.stance == Stance::Blocked) {
            self.owe_closed(core, fold);
        }
        if choice.peer == core.key() {
            for channel in Vec::from_iter(self.posts_ms.keys().copied()) {
                self.defer_unwanted(core, fold, channel);
            }
        }
        let Some(channel) = fold.conversations.with(choice.peer).map(|entry| entry.channel) else {
            return true;
        };
        self.defer_unwanted(core, fold, channel);
        if choice.as_of_ms > 0 {
            self.note_begun(core, fold, channel, choice.as_of_ms / 1000);
        }
        let was = |stance| before.filter(|before| before.stance == stance);
        if matches!(choice.stance, Stance::Open | Stance::Standing) && was(choice.stance).is_none()
        {
            self.update(core, fold, channel, |activity| activity.unkept_from = Some(0));
        }
        true
    }

    /// Puts `known` in the place of all that has been chosen about `peer`, though that overrules it.
    pub fn replace(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        peer: MemberKey,
        known: Option<Choice>,
    ) {
        let entry = fold.conversations.with(peer);
        let (channel, hidden_ms) =
            (entry.map(|it| it.channel), entry.and_then(|it| it.blocked_since(peer)));
        if peer == core.key() {
            edit(fold).requests = None;
            self.owe_closed(core, fold);
        } else if let Some(entry) = channel.and_then(|channel| edit(fold).get_mut(channel)) {
            (entry.choice, entry.before_block) = (None, Vec::new());
        }
        [Key::Choice(peer), Key::BeforeBlock(peer)].into_iter().for_each(|key| core.io.delete(key));
        self.note_change(core, None);
        known.into_iter().for_each(|choice| _ = self.adopt(core, fold, choice));
        if let Some(from_ms) = hidden_ms {
            core.io.emit(Event::skipped(channel, from_ms / 1000, core.io.unix_s()));
        }
    }

    /// Nobody listens to a closed conversation while requests are off, and its other end may have sent no note.
    fn owe_closed(&mut self, core: &mut Core, fold: &mut Fold) {
        let closed = fold
            .conversations
            .iter()
            .filter(|it| it.choice.is_some_and(|it| it.stance == Stance::Closed));
        for (channel, from) in Vec::from_iter(closed.map(|it| (it.channel, it.closed_ms() / 1000)))
        {
            self.update(core, fold, channel, |activity| {
                activity.unkept_from =
                    Some(activity.unkept_from.map_or(from, |known| known.min(from)))
            });
        }
    }

    /// Forgets the oldest conversations that the member has decided nothing about, and first those of the removed.
    pub fn make_room_for_a_request(&mut self, core: &mut Core, fold: &mut Fold) {
        let undecided = fold.conversations.iter().filter(|entry| entry.choice.is_none());
        let mut undecided =
            Vec::from_iter(undecided.filter(|entry| entry.activity.heard_ms > 0).map(|entry| {
                let is_shown = entry.state() == ConversationState::Request;
                (!entry.has_ended(&fold.authority), is_shown, entry.used_ms(), entry.channel)
            }));
        undecided.sort_unstable();
        undecided.truncate(undecided.len().saturating_sub(CONVERSATION_REQUESTS));
        let wanted = undecided.iter().filter(|&&(is_member, ..)| is_member);
        self.drops = self.drops.saturating_add(wanted.clone().count() as u64);
        if let Some(from) = wanted.map(|&(.., used_ms, _)| used_ms / 1000).min()
            && fold.conversations.dropped_from.is_none_or(|known| from < known)
        {
            edit(fold).dropped_from = Some(from);
            core.io.put(Key::DroppedRequests, &from);
        }
        for (.., channel) in undecided {
            self.posts_ms.remove(&channel);
            let peer = edit(fold).remove(channel);
            let records =
                peer.into_iter().flat_map(|it| [Key::Conversation(it), Key::DirectPast(it)]);
            records.for_each(|key| core.io.delete(key));
            self.note_change(core, None);
        }
    }

    pub fn drive(&mut self, core: &mut Core, fold: &mut Fold) {
        for channel in std::mem::take(&mut self.unstored) {
            if let Some(entry) = fold.conversations.get(channel) {
                let record = (entry.pair.clone(), entry.activity);
                core.io.put(Key::Conversation(entry.pair.peer()), &record);
            }
        }
        if self.has_changed || fold.news.in_fold() {
            let heard = fold.conversations.worth_hearing(&fold.authority, core.io.unix_ms());
            if heard != fold.conversations.heard {
                edit(fold).heard = heard;
                core.io.raise(Change::Progress(Part::Following));
            }
        }
        if std::mem::take(&mut self.has_changed) {
            core.io.emit(Event::Conversations);
        }
    }
}

/// What the member has decided about `peer`, or with their own key about requests.
pub fn chosen(core: &Core, fold: &Fold, peer: MemberKey) -> Option<Choice> {
    if peer == core.key() {
        fold.conversations.requests
    } else if peer == Choice::CARRIED {
        fold.conversations.carried
    } else {
        fold.conversations.with(peer)?.choice
    }
}
