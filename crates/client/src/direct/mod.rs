//! Direct conversations: which there are, and keeping them on the relays. Their messages go the way of any channel's.

pub(crate) mod beckons;
mod choices;
mod implied;
pub mod keeping;
pub mod notes;
pub(crate) mod older;
mod parting;
mod restoring;
pub mod salvage;
mod table;
mod vouching;
mod wipes;

use std::collections::BTreeSet;

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::direct::{Choice, Pair, Stance};
use folkmoot_protocol::ids::{ChannelId, MemberKey};
use folkmoot_protocol::message::{Body, PostParts};

use self::choices::Choices;
use self::implied::Implied;
use self::keeping::Keeping;
use self::notes::Notes;
use self::parting::Parting;
use self::restoring::Restoring;
use self::table::Table;
use self::vouching::Vouching;
use self::wipes::Wipes;
use crate::chat::Following;
use crate::core::Core;
use crate::io::Said;
use crate::keys::Keys;
use crate::log::conversations::{Past, edit};
use crate::log::departures::Departures;
use crate::log::fold::Fold;
use crate::log::unverified::unverified_move;
use crate::net::{Incoming, Purpose};
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{ConversationState, Event, Refusal};

#[derive(Debug, Default)]
pub struct Direct {
    table: Table,
    choices: Choices,
    pub beckons: beckons::Beckons,
    implied: Implied,
    notes: Notes,
    pub older: older::Older,
    keeping: Keeping,
    parting: Parting,
    /// Its searches began with every key. One that comes later has an address that they did not ask at.
    has_parted_with_keys: bool,
    /// Somebody has asked for the whole list in this run.
    is_asked: bool,
    restoring: Restoring,
    vouching: Vouching,
    wipes: Wipes,
    /// Worked out once the log has been read.
    departures: Option<Departures>,
    /// How the salvage of the member's choices has gone.
    own_past: Past,
    /// The conversations to fetch once the relays have what was salvaged of them.
    unread: BTreeSet<ChannelId>,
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
                Key::BeforeBlock(_) => {
                    for choice in Table::read_choices(value)? {
                        self.table.choose(core, fold, choice);
                    }
                }
                Key::Beckoned => self.beckons.named_ms = Codec::from_bytes(value)?,
                Key::Restored(url) => self.restoring.restore(url, Codec::from_bytes(value)?),
                Key::VouchesFrom => self.vouching.from = Some(Codec::from_bytes(value)?),
                Key::Wipes => {
                    self.wipes.dates = Codec::from_bytes(value)?;
                    let (all, dates) = (edit(fold), self.wipes.dates);
                    (all.wiped, all.bridged) = (dates.wiped, dates.bridged);
                }
                Key::DirectPast(peer) if *peer == core.key() => {
                    self.own_past = Codec::from_bytes(value)?
                }
                Key::DirectPast(peer) => {
                    let channel = fold.conversations.with(*peer).map(|entry| entry.channel);
                    if let Some(entry) = channel.and_then(|channel| edit(fold).get_mut(channel)) {
                        entry.past = Codec::from_bytes(value)?;
                    }
                }
                Key::Vouched(peer) => {
                    _ = self.vouching.told.insert(*peer, Codec::from_bytes(value)?)
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// For a choice that the relays lack, from an earlier run. Returns whether it is news.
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
        if stance == Some(Stance::Standing) {
            return Err(Refusal::Invalid("only the other member can make a request".into()));
        }
        let state = fold.conversations.with(peer).map(|entry| entry.state());
        if (state, stance) == (Some(ConversationState::Blocked), Some(Stance::Closed)) {
            let why =
                "you have blocked that member, and closing the conversation would end the block";
            return Err(Refusal::Invalid(why.into()));
        }
        self.table
            .ensure(core, fold, peer)
            .ok_or(Refusal::Invalid("that is nobody's key".into()))?;
        // On a device that lacks the first block, a second shows what that has hidden. So it is made only if it may be needed.
        let stays_blocked =
            state == Some(ConversationState::Blocked) && !self.choices.may_be_lifted(core, peer);
        let stance = stance.filter(|&it| it != Stance::Blocked || !stays_blocked);
        stance.into_iter().for_each(|it| self.choices.make(core, fold, &mut self.table, peer, it));
        Ok(())
    }

    pub fn chosen(&self, core: &Core, fold: &Fold, peer: MemberKey) -> Option<Choice> {
        table::chosen(core, fold, peer)
    }

    pub fn is_untold(&self, peer: MemberKey) -> bool {
        self.choices.is_untold(peer)
    }

    /// Says about whom no choice may be published for now.
    pub fn withhold(&mut self, fold: &mut Fold, peers: BTreeSet<MemberKey>) {
        if fold.conversations.withheld != peers {
            edit(fold).withheld = peers;
        }
    }

    /// Makes a choice that overrules all that this device knows.
    pub fn choose_again(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        peer: MemberKey,
        stance: Stance,
    ) {
        self.choices.make(core, fold, &mut self.table, peer, stance);
    }

    /// Undoes the unpublished choice about `peer`. `known` is the last that others have.
    pub fn take_back(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        peer: MemberKey,
        known: Option<Choice>,
    ) {
        self.choices.forget(core, peer);
        self.table.replace(core, fold, peer, known);
    }

    /// Whoever decides this goes on with the choices that there are, and gives up any that were left behind.
    pub fn take_requests(&mut self, core: &mut Core, fold: &mut Fold, on: bool) {
        if fold.conversations.lacks_choices {
            self.call_choices_carried(core, fold);
        }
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
            Purpose::OlderRequests => self.older.receive(core, fold, event),
            _ if self.choices.receive(core, fold, &mut self.table, event) => {}
            _ if self.beckons.receive(core, event) => {}
            Purpose::Direct if let Some(channel) = vouching::receive(core, fold, event) => {
                self.note_voucher(core, fold, channel)
            }
            Purpose::Direct
                if event.addresses.iter().any(|it| fold.conversations.at(it).is_some()) =>
            {
                return self.keeping.receive(core, fold, keys, event);
            }
            Purpose::Direct => _ = self.notes.receive(core, fold, event),
            _ => return !self.notes.receive(core, fold, event),
        }
        false
    }

    /// What both have vouched for is fetched and kept, so that this device can speak for it after the next change.
    fn note_voucher(&mut self, core: &mut Core, fold: &mut Fold, channel: ChannelId) {
        let (authority, all) = (&fold.authority, &fold.conversations);
        let Some(entry) = all.get(channel) else { return };
        let until =
            Departures::of(authority).uncarried(authority, core.key(), all, entry).vouched_until();
        if let Some(until) = until.filter(|&until| until > entry.past.vouched_until) {
            self.table.update_past(core, fold, channel, |past| past.vouched_until = until);
            self.keeping.owe(core, fold, &mut self.table, channel, 0);
        }
    }

    pub fn note_said(&mut self, core: &mut Core, fold: &mut Fold, said: Said) {
        let Said { channel, post_ms, is_own, .. } = said;
        // All of history was kept when the conversation was opened.
        let is_unkept = self.keeping.note_seen(said) && !said.is_history;
        match post_ms {
            Some(post_ms) if is_own => {
                self.implied.note_own_post(channel, said.written_ms.min(post_ms))
            }
            Some(post_ms) => self.table.note_waking(core, fold, channel, post_ms),
            None => {}
        }
        self.table.update(core, fold, channel, |activity| {
            let latest = if is_own { &mut activity.written_ms } else { &mut activity.heard_ms };
            *latest = post_ms.unwrap_or(0).max(*latest);
        });
        self.table.note_begun(core, fold, channel, said.date);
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

    /// For when the whole log has taken a checkpoint's place, and their older envelopes can be opened.
    pub fn fetch_all_again(&mut self, core: &mut Core, fold: &mut Fold) {
        for channel in fold.conversations.heard.clone() {
            self.keeping.owe(core, fold, &mut self.table, channel, 0);
        }
    }

    pub fn load_kept(&mut self, core: &mut Core, fold: &Fold, records: &[(Vec<u8>, Vec<u8>)]) {
        self.restoring.load(core, fold, records);
    }

    pub fn ask_for_all(&mut self, core: &mut Core) {
        self.is_asked = true;
        core.io.raise(Change::Progress(Part::Direct));
    }

    /// Whether the member's list and notes have been read, so that no conversation or block is yet to be heard of.
    pub fn knows_all(&self) -> bool {
        self.choices.are_read()
            && !self.notes.is_digging()
            && !self.keeping.may_find_a_request()
            && self.parting.lacks_nothing()
    }

    /// The Unix second that the mentions' mark may not pass, since a note from then is only in memory.
    pub fn mark_limit(&self) -> u64 {
        self.notes.oldest_waiting().unwrap_or(u64::MAX)
    }

    /// Whether searches are doing the work of the streams, for someone who has left.
    pub fn is_parting(&self) -> bool {
        matches!(self.parting, Parting::Listing | Parting::Fetching)
    }

    pub fn untold_choices(&self) -> usize {
        self.choices.untold_count()
    }

    pub fn is_busy(&self, core: &Core, fold: &Fold) -> bool {
        let is_telling =
            !self.choices.are_told(fold) || self.vouching.is_busy() && fold.is_member();
        is_telling && fold.is_settled()
            || self.is_parting()
            || self.is_asked && self.may_begin_parting(core, fold)
            || self.keeping.is_fetching()
            || self.restoring.is_busy(core)
    }

    fn may_begin_parting(&self, core: &Core, fold: &Fold) -> bool {
        self.parting == Parting::NotBegun
            && !self.choices.are_read()
            && parting::is_due(core, fold, self.is_asked)
    }

    /// Streams have brought all that was sent before the Unix second `since`.
    fn drive_parting(&mut self, core: &mut Core, fold: &mut Fold, keys: &Keys, since: u64) {
        let next = match self.parting {
            _ if fold.is_member() => Parting::NotBegun,
            _ if self.may_begin_parting(core, fold) => {
                self.has_parted_with_keys = parting::has_keys(core, fold, keys);
                self.choices.search(core);
                self.notes.note_unheard(core, fold, keys, since);
                Parting::Listing
            }
            Parting::Listing if self.choices.have_failed() => Parting::Over { is_whole: false },
            Parting::Listing if self.choices.are_read() && !self.notes.is_digging() => {
                for channel in fold.conversations.heard.clone() {
                    self.keeping.owe(core, fold, &mut self.table, channel, since);
                }
                self.keeping.has_failed = false;
                Parting::Fetching
            }
            Parting::Fetching if fold.is_settled() && !self.keeping.is_fetching() => {
                let is_whole = !self.keeping.has_failed
                    && !self.notes.has_buried()
                    && self.has_parted_with_keys;
                Parting::Over { is_whole }
            }
            same => same,
        };
        if std::mem::replace(&mut self.parting, next) != next {
            core.io.raise(Change::Progress(Part::Direct));
        }
    }

    pub fn drive(&mut self, core: &mut Core, fold: &mut Fold, keys: &Keys, following: &Following) {
        let has_backlog = following.has_backlog();
        if core.net.take_mentions_incomplete() {
            self.choices.may_have_missed = true;
            self.notes.note_buried(core, fold, keys);
        }
        self.choices.correct_blocks(core, fold, &mut self.table);
        self.choices.drive(core, fold, keys);
        if fold.is_settled() {
            self.assess(core, fold);
        }
        if self.choices.are_read() {
            self.notes.drive(core, fold, &mut self.table, &mut self.keeping);
            self.notes.seek_dropped(core, fold, keys, &mut self.table);
            for choice in self.implied.choices(fold) {
                self.choices.take_up(core, fold, &mut self.table, choice);
            }
            if self.parting != Parting::Listing {
                self.keeping.drive(core, fold, &mut self.table);
            }
            let has_choices = choices::all(fold).next().is_some();
            let is_all_kept = !self.keeping.is_fetching()
                && !fold.authority.is_provisional()
                && self.choices.are_told(fold)
                && self.parting.lacks_nothing();
            if has_choices || fold.conversations.carried.is_some() {
                self.restoring.drive(core, fold, keys, is_all_kept && fold.is_member());
            }
            self.note_endings(core, fold, is_all_kept && !has_backlog);
            self.vouching.watch(core);
            if !fold.authority.is_provisional()
                && (!has_choices || self.restoring.is_on_a_majority(core, fold))
            {
                let has_all = is_all_kept && !has_backlog;
                if has_all && (!has_choices || self.restoring.is_on_all_in_reach(core)) {
                    self.wipes.note_restored(core, fold);
                }
                self.vouch(core, fold, keys);
            }
        }
        self.older.drive(core, fold, keys);
        self.table.drive(core, fold);
        self.drive_parting(core, fold, keys, following.mentions_owed_from());
    }

    /// A conversation that has ended, and of which nothing is left behind, cannot come to lack anything on this device.
    fn note_endings(&mut self, core: &mut Core, fold: &mut Fold, has_all: bool) {
        let (all, authority) = (fold.conversations.clone(), fold.authority.clone());
        for entry in all.iter() {
            let (past, has_ended) = (entry.past, entry.has_ended(&authority));
            let is_whole = has_all
                && fold.is_settled()
                && entry.state() == ConversationState::Open
                && all.heard.contains(&entry.channel)
                && entry.activity.unkept_from.is_none()
                && (all.left_until <= past.vouched_until.max(past.salvaged_until)
                    || !all.lacks_choices && past.began > Some(all.left_until));
            let until = match past.salvaged_until {
                Past::FOR_GOOD if !has_ended => 0,
                _ if has_ended && is_whole => Past::FOR_GOOD,
                _ => continue,
            };
            self.table.update_past(core, fold, entry.channel, |past| past.salvaged_until = until);
        }
    }

    /// Works out what changes and wipes of the relays may have left behind.
    fn assess(&mut self, core: &mut Core, fold: &mut Fold) {
        self.wipes.drive(core, fold);
        if self.departures.is_none() || fold.news.has(Departures::may_change) {
            let present = Departures::of(&fold.authority);
            let last = present.last();
            if self.departures.replace(present).is_some_and(|before| before.last() != last) {
                self.vouching.abandon(core);
            }
        }
        let Some(departures) = &self.departures else { return };
        let wiped = self.wipes.dates.wiped;
        let left_until = departures.until().max(wiped);
        let came = *self.vouching.from.get_or_insert_with(|| {
            let came = left_until.max(core.io.unix_s());
            core.io.put(Key::VouchesFrom, &came);
            came
        });
        self.choices.note_arrival(came);
        let carried = fold.conversations.carried_until();
        let are_left_behind = left_until > carried && {
            let known = carried.max(departures.spared(&fold.authority, wiped, core.key()));
            let moves = |after| departures.lists_since(after).count();
            moves(known.max(self.own_past.salvaged_until)) > moves(came)
                || (known.saturating_add(1)..=came).contains(&wiped)
        };
        // Only the whole log names the relays that may have our blocks.
        let moved = unverified_move(&fold.authority).filter(|_| fold.predates_base(core.key()));
        if moved.is_some() {
            core.io.notify(crate::io::Notice::WholeLogWanted);
        }
        let left_until = left_until.max(moved.unwrap_or(0));
        let lacks_choices = moved.is_some()
            || are_left_behind
            || self.choices.are_read() && self.choices.may_be_hidden(core, fold);
        let closed = || fold.earlier_lists.iter().map(|list| list.closed_s);
        let lacked_until = if lacks_choices { closed().fold(left_until, u64::max) } else { 0 };
        let (all, found) = (&fold.conversations, (wiped, left_until, lacks_choices, lacked_until));
        if (all.wiped, all.left_until, all.lacks_choices, all.lacked_until) != found {
            let all = edit(fold);
            (all.wiped, all.left_until, all.lacks_choices, all.lacked_until) = found;
            core.io.emit(Event::Conversations);
        }
    }

    /// For when a majority of the present relays has all that this device keeps.
    fn vouch(&mut self, core: &mut Core, fold: &mut Fold, keys: &Keys) {
        let Some(departures) = self.departures.as_ref().filter(|_| fold.is_member()) else {
            return;
        };
        if fold.conversations.left_until > 0 {
            self.vouching.tell((core, fold, keys), departures, &self.wipes);
        }
        if !fold.conversations.lacks_choices {
            self.call_choices_carried(core, fold);
        }
        for channel in std::mem::take(&mut self.unread) {
            self.keeping.owe(core, fold, &mut self.table, channel, 0);
        }
    }

    fn call_choices_carried(&mut self, core: &mut Core, fold: &mut Fold) {
        let (all, peer) = (&fold.conversations, Choice::CARRIED);
        let grown = choices::short_lists(core, fold).map(|list| list.closed_s).max();
        let until = all.left_until.max(grown.unwrap_or(0));
        let spared = |of: &Departures| of.spared(&fold.authority, all.wiped, core.key());
        if until > all.carried_until()
            && (grown.is_some()
                || self.departures.as_ref().is_some_and(|of| spared(of) < all.left_until))
        {
            let choice = Choice::new(peer, Stance::Closed, until.saturating_mul(1000));
            self.choices.take_up(core, fold, &mut self.table, choice);
        }
    }
}

/// A post as it must be in a conversation, whose one other reader needs no mention.
pub fn fit(post: PostParts<'_>) -> Result<Body, Refusal> {
    match post.thread {
        Some(_) => Err(Refusal::Invalid("direct messages have no threads".into())),
        None => Ok(PostParts { mentions: &[], ..post }.into()),
    }
}
