//! The notes that open a conversation, or wake one that its other end may have stopped listening to.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::direct::Note;
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::message::{KeyRef, epoch_ref};
use folkmoot_protocol::wire::{Envelope, KIND, Received, Tag};

use super::keeping::Keeping;
use super::table::Table;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::{
    BURIED_NOTES_APART, BURIED_NOTES_READ, CLOCK_SPREAD_MS, CONVERSATION_REQUESTS,
    DROPPED_NOTES_APART, MARK_HELD, NOTES_WAITING, STALE_S,
};
use crate::log::conversations::{bar_to_beginning, edit};
use crate::log::fold::Fold;
use crate::net::{Found, Need, Purpose, Search, SearchId};
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{ConversationState, Refusal};

/// Says that we have written to `peer` from `sent_ms` on. `None` while we lack the current key, or no relay has it.
pub fn seal(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    peer: MemberKey,
    sent_ms: u64,
) -> Option<Envelope> {
    let epoch =
        fold.authority.epoch(Scope::Community).filter(|it| !fold.unpublished.contains(it))?;
    let to = keys.keyring.destination(&fold.authority, epoch)?;
    let (key, date) = (SecretKey::random(&mut core.io.rng), core.io.unix_s());
    let (here, rng) = ((core.address.community, &core.address.control), &mut core.io.rng);
    let sealed = Note::seal((&core.me, peer), sent_ms, key.public(), here, epoch_ref(epoch), rng);
    let address = Tag::mentions(&to.address_secret, peer);
    Some(Envelope::under(Some(&to.write_key), &key, KIND, date, &[address], &sealed.ok()?))
}

pub fn open(core: &Core, event: &Received) -> Option<Note> {
    let key = KeyRef::of(&event.content, &core.address.control).ok()?;
    (key.channel == Some(Note::MARK)).then_some(())?;
    Note::open(&event.content, &core.me, core.address.community, event.pubkey).ok()
}

/// One account's notes that have yet to be judged.
#[derive(Debug, Clone, Copy)]
struct Waiting {
    first_ms: u64,
    last_ms: u64,
    /// The earliest date on their envelopes.
    date: u64,
    arrived: Duration,
}

#[derive(Debug, Default)]
pub struct Notes {
    waiting: BTreeMap<MemberKey, Waiting>,
    /// The addresses at which the stream has passed envelopes over, each with the Unix second from which it owed them.
    buried: BTreeMap<Tag, u64>,
    digging: Option<(SearchId, BTreeMap<Tag, u64>)>,
    next_dig: Duration,
    /// If the search is for requests that there was no room for, [`Table::drops`] when it began.
    seeks_dropped: Option<u64>,
    next_dropped: Duration,
}

impl Notes {
    /// Returns whether it is a note, and no junk as far as we can tell.
    pub fn receive(&mut self, core: &mut Core, fold: &Fold, event: &Received) -> bool {
        let Some(Note { from, sent_ms }) = open(core, event) else { return false };
        let is_member = |key: &MemberKey| fold.authority.is_member(Scope::Community, *key);
        if self.waiting.len() >= NOTES_WAITING {
            self.waiting.retain(|key, _| is_member(key));
        }
        let (sent_ms, date) = (sent_ms.clamp(1, core.io.latest_date_ms()), event.created_at);
        let fresh = Waiting { first_ms: sent_ms, last_ms: sent_ms, date, arrived: core.io.now };
        let all = self.waiting.entry(from).or_insert(fresh);
        (all.first_ms, all.last_ms) = (all.first_ms.min(sent_ms), all.last_ms.max(sent_ms));
        all.date = all.date.min(date);
        let is_sound = !fold.is_informed()
            || may_have_written(fold, from, date) && !fold.authority.is_banned(from);
        core.io.raise(Change::Progress(Part::Direct));
        is_sound
    }

    pub fn oldest_waiting(&self) -> Option<u64> {
        let digging = self.digging.iter().flat_map(|(_, places)| places.values());
        let buried = self.buried.values().chain(digging).copied();
        self.waiting.values().map(|waiting| waiting.date).chain(buried).min()
    }

    /// Notes share their addresses with the mentions, of which the stream brings only the newest.
    pub fn note_buried(&mut self, core: &Core, fold: &Fold, keys: &Keys) {
        for address in addresses(core, fold, keys) {
            if let Some(since) = core.net.owed_since(&address) {
                self.buried.entry(address).or_insert(since);
            }
        }
    }

    /// No stream has brought those from this Unix second on.
    pub fn note_unheard(&mut self, core: &Core, fold: &Fold, keys: &Keys, since: u64) {
        self.buried.extend(addresses(core, fold, keys).into_iter().map(|address| (address, since)));
    }

    /// Looks again for the requests that were dropped, once answers or bans have made room for some.
    pub fn seek_dropped(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        keys: &Keys,
        table: &mut Table,
    ) {
        let Some(from) = fold.conversations.dropped_from else { return };
        let undecided =
            fold.conversations.iter().filter(|it| it.choice.is_none() && it.activity.heard_ms > 0);
        let has_room =
            undecided.filter(|it| !it.has_ended(&fold.authority)).count() < CONVERSATION_REQUESTS;
        if self.is_digging() || self.has_buried() {
            return;
        }
        if self.seeks_dropped.take() == Some(table.drops) {
            edit(fold).dropped_from = None;
            core.io.delete(Key::DroppedRequests);
            table.note_change(core, None);
        } else if has_room && fold.is_settled() && core.io.due(self.next_dropped) {
            self.note_unheard(core, fold, keys, from.saturating_sub(STALE_S));
            (self.seeks_dropped, self.next_dig) = (Some(table.drops), core.io.now);
            self.next_dropped = core.io.now + DROPPED_NOTES_APART;
            core.io.raise(Change::Progress(Part::Direct));
        }
    }

    pub fn has_buried(&self) -> bool {
        !self.buried.is_empty()
    }

    pub fn is_digging(&self) -> bool {
        self.digging.is_some()
    }

    fn dig(&mut self, core: &mut Core) {
        if let Some((search, places)) = &mut self.digging {
            let is_dropped = core.net.was_dropped(*search);
            let Some(found) = core.net.finished(*search).or(is_dropped.then(Found::default)) else {
                return;
            };
            if !found.meets(Need::Quorum, &core.net) {
                self.buried.append(places);
            } else if found.next.is_some() && found.continuing.len() > core.net.most_liars() {
                *search = dig_page(core, places, found.next);
                return;
            }
            self.digging = None;
        }
        if !self.buried.is_empty() && core.io.due(self.next_dig) {
            let search = dig_page(core, &self.buried, None);
            self.digging = Some((search, std::mem::take(&mut self.buried)));
            self.next_dig = core.io.now + BURIED_NOTES_APART;
        }
    }

    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        table: &mut Table,
        keeping: &mut Keeping,
    ) {
        self.dig(core);
        for (from, waiting) in std::mem::take(&mut self.waiting) {
            if may_have_written(fold, from, waiting.date) {
                judge(core, fold, table, keeping, from, waiting);
            } else if !core.io.due(waiting.arrived + MARK_HELD) {
                // Its admission may be on the way.
                self.waiting.insert(from, waiting);
            }
        }
        if fold.conversations.takes_requests() {
            end_deferrals(core, fold, table);
        }
    }
}

pub fn addresses(core: &Core, fold: &Fold, keys: &Keys) -> Vec<Tag> {
    let secrets = keys.keyring.addresses(&fold.authority, Scope::Community).into_iter();
    secrets.map(|(_, secret)| Tag::mentions(&secret, core.key())).collect()
}

fn dig_page(core: &mut Core, places: &BTreeMap<Tag, u64>, until: Option<u64>) -> SearchId {
    let since = places.values().copied().min().unwrap_or(0);
    let search = Search::new(Purpose::Direct, places.keys().copied().collect());
    core.net.search(search.since(since).until(until).page(BURIED_NOTES_READ as usize), &core.io)
}

/// Whether an account is a member, or has been one until the Unix second `date`.
pub fn may_have_written(fold: &Fold, from: MemberKey, date: u64) -> bool {
    let (authority, scope) = (&fold.authority, Scope::Community);
    authority.is_member(scope, from)
        || !authority.admissions(scope, from).is_empty()
            && (authority.removals(scope, from).iter())
                .any(|removal| date <= removal.event.at().saturating_add(CLOCK_SPREAD_MS / 1000))
}

fn judge(
    core: &mut Core,
    fold: &mut Fold,
    table: &mut Table,
    keeping: &mut Keeping,
    from: MemberKey,
    notes: Waiting,
) {
    let known = fold.conversations.with(from);
    let is_new = known.is_none_or(|entry| entry.choice.is_none() && !entry.has_begun());
    let state = known.map_or(ConversationState::Closed, |entry| entry.state());
    let is_wanted = state != ConversationState::Blocked && from != core.key();
    // It is kept for when requests are on again, since no other note may come for a day.
    let is_shut_out = state == ConversationState::Closed && !fold.conversations.takes_requests();
    let Some(channel) = is_wanted.then(|| table.ensure(core, fold, from)).flatten() else { return };
    // By our clock, or backdating would get round it.
    let is_barred = bar_to_beginning(&fold.authority, (from, core.key()), core.io.unix_s())
        .is_some()
        || fold.conversations.may_be_blocked(&fold.authority, from);
    table.update(core, fold, channel, |activity| {
        activity.heard_ms = activity.heard_ms.max(notes.last_ms);
        activity.is_deferred = is_shut_out || (is_new && is_barred);
    });
    // They may be from before the time that the streams read from, if they have been put back on the relays since.
    keeping.owe(core, fold, table, channel, notes.first_ms / 1000);
    table.make_room_for_a_request(core, fold);
}

fn end_deferrals(core: &mut Core, fold: &mut Fold, table: &mut Table) {
    let deferred = fold.conversations.iter().filter(|entry| entry.activity.is_deferred);
    for (channel, peer) in Vec::from_iter(deferred.map(|entry| (entry.channel, entry.pair.peer())))
    {
        if fold.conversations.may_be_blocked(&fold.authority, peer) {
            continue;
        }
        let now = core.io.unix_s();
        let is_new = fold.conversations.get(channel).is_some_and(|entry| entry.choice.is_none());
        match bar_to_beginning(&fold.authority, (peer, core.key()), now).filter(|_| is_new) {
            None => table.update(core, fold, channel, |activity| activity.is_deferred = false),
            Some(Refusal::TimedOut { until } | Refusal::Newcomer { until, .. }) => {
                let wait = Duration::from_secs(until.saturating_sub(now).max(1));
                core.io.wake_at(core.io.now.saturating_add(wait));
            }
            Some(_) => {}
        }
    }
}
