//! The list by which a member's devices tell each other of conversations and blocks.
//!
//! Its address is in the filter of the mentions, so a member who has no conversations makes no request for it.

use std::collections::BTreeMap;
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::direct::{Choice, Stance};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::wire::{Envelope, KIND, NostrId, Received};

use super::table::{Table, chosen};
use crate::chat::dates::is_plausible;
use crate::chat::following::enough_in_reach;
use crate::core::Core;
use crate::io::Notice;
use crate::keys::Keys;
use crate::limits::{
    CHOICE_AGAIN, CONTROL_LIFETIME, MARK_SLACK_S, ONLY_HOLDER_WAIT, SEARCH_AGAIN, STRAGGLER_WAIT,
};
use crate::log::conversations::Entry;
use crate::log::earlier_lists::EarlierList;
use crate::log::fold::Fold;
use crate::net::{Need, Purpose, RelaySet, Search, SearchId, Topic, saved_acks_among};
use crate::record::Key;
use crate::wake::{Change, Part};

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Reading {
    #[default]
    Listening,
    /// A quorum has sent its backlog, and the other relays have until this time.
    Straggling(Duration),
    /// The stream may have passed some over.
    Searching(SearchId),
    /// Too few relays answered that, and it is begun again at this time.
    Resting(Duration),
    Done,
}

/// A choice that is told again if its epoch turns out to have ended before the relays had it.
#[derive(Debug)]
struct Sealed {
    epoch: Option<EventId>,
    /// A Unix second.
    arrived_by: u64,
    watched_until: Duration,
}

/// The newest that we hold, of those begun by this Unix second.
fn epoch_by(fold: &Fold, keys: &Keys, second: u64) -> Option<EventId> {
    let rotations = fold.authority.rotations(Scope::Community).rev();
    let begun = rotations.filter(|it| it.verdict.counts() && it.event.at() <= second);
    begun.map(|it| it.event.id()).find(|&epoch| keys.keyring.text_key(epoch).is_some())
}

#[derive(Debug, Default)]
pub struct Choices {
    reading: Reading,
    /// The stream has passed some envelopes over.
    pub may_have_missed: bool,
    /// Those that no majority of the relays is known to have, each with its envelope and when that expires.
    untold: BTreeMap<MemberKey, Option<(NostrId, Duration)>>,
    /// The last one for each peer that this run has set out to tell.
    taken_up: BTreeMap<MemberKey, Choice>,
    sealed: BTreeMap<MemberKey, Sealed>,
    /// The Unix second up to which this run has heard all that was saved under shorter lists of relays.
    heard_until: u64,
    came: Option<u64>,
}

/// The shorter lists from the member's time whose relays are still listed. Fewer saved a choice then, and nobody else can copy it.
pub fn short_lists<'a>(core: &'a Core, fold: &'a Fold) -> impl Iterator<Item = &'a EarlierList> {
    let came_later = |list: &EarlierList| {
        let admissions = fold.authority.admissions(Scope::Community, core.key());
        !admissions.is_empty()
            && admissions.iter().all(|it| fold.authority.in_past(list.replaced_by, it.id()))
    };
    (fold.earlier_lists.iter()).filter(move |list| {
        list.is_short && could_save(core, list, core.net.all()) && !came_later(list)
    })
}

fn search(core: &Core) -> Search {
    Search::new(Purpose::Direct, vec![Choice::address(&core.me)])
}

fn could_save(core: &Core, list: &EarlierList, relays: RelaySet) -> bool {
    (relays & core.net.named(&list.relays)).len() >= saved_acks_among(list.relays.len())
}

impl Choices {
    pub fn are_read(&self) -> bool {
        self.reading == Reading::Done
    }

    /// A device that was there in this Unix second has had the choices of every list that was replaced later.
    pub fn note_arrival(&mut self, second: u64) {
        self.came = Some(second);
    }

    /// Whether relays that have not been heard may be the only ones with some choice.
    pub fn may_be_hidden(&mut self, core: &mut Core, fold: &Fold) -> bool {
        let known = self.heard_until.max(fold.conversations.carried_until());
        if fold.earlier_lists.iter().all(|list| list.closed_s <= known) {
            return false;
        }
        let silent = core.net.all() - core.net.hearing(Topic::Mentions);
        let missed =
            known.saturating_add(1)..self.came.unwrap_or(u64::MAX).saturating_add(MARK_SLACK_S);
        if short_lists(core, fold)
            .any(|it| missed.contains(&it.closed_s) && could_save(core, it, silent))
        {
            core.io.look_again();
            return true;
        }
        self.heard_until = fold.earlier_lists.iter().map(|list| list.closed_s).max().unwrap_or(0);
        false
    }

    /// Leaves out those that the queue holds back.
    pub fn are_told(&self, fold: &Fold) -> bool {
        self.untold.keys().all(|peer| fold.conversations.withheld.contains(peer))
    }

    pub fn is_untold(&self, peer: MemberKey) -> bool {
        self.untold.contains_key(&peer)
    }

    /// Forgets a choice that was never published. The list is read again for what that had overruled.
    pub fn forget(&mut self, core: &mut Core, peer: MemberKey) {
        if let Some(Some((envelope, _))) = self.untold.remove(&peer) {
            core.net.withdraw(&envelope);
        }
        self.taken_up.remove(&peer);
        self.sealed.remove(&peer);
        self.may_have_missed = true;
        core.io.delete(Key::UntoldChoice(peer));
    }

    /// Leaves out the note that choices were carried, which is no decision of the member's.
    pub fn untold_count(&self) -> usize {
        self.untold.len() - usize::from(self.untold.contains_key(&Choice::CARRIED))
    }

    /// Whether another device may have lifted the block of `peer` unheard. One that is untold must not be replaced.
    pub fn may_be_lifted(&self, core: &Core, peer: MemberKey) -> bool {
        !self.untold.contains_key(&peer)
            && (!self.are_read() || core.net.hearing(Topic::Mentions).len() < core.net.quorum())
    }

    pub fn make(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        table: &mut Table,
        peer: MemberKey,
        stance: Stance,
    ) {
        let (before, now_ms) = (chosen(core, fold, peer), core.io.unix_ms());
        let after = |ms: Option<u64>| ms.map_or(now_ms, |ms| now_ms.max(ms.saturating_add(1)));
        let at_ms =
            before.map_or(0, |it| it.at_ms.saturating_add((it.stance == Stance::Blocked).into()));
        let written_ms = fold.conversations.with(peer).map(|entry| entry.activity.written_ms);
        let made_ms = after(before.map(|it| it.made_ms.max(it.at_ms)).max(written_ms));
        let as_of = |as_of_ms| Choice { peer, stance, at_ms, as_of_ms, made_ms };
        let choice = match (stance, fold.conversations.with(peer)) {
            (Stance::Open, Some(_)) => as_of(now_ms),
            (Stance::Closed, Some(entry)) => as_of(entry.activity.heard_ms.max(entry.closed_ms())),
            _ => Choice::new(peer, stance, after(before.map(|it| it.at_ms))),
        };
        self.take_up(core, fold, table, choice);
    }

    pub fn take_up(&mut self, core: &mut Core, fold: &mut Fold, table: &mut Table, choice: Choice) {
        core.io.put(Key::UntoldChoice(choice.peer), &choice);
        self.hear_of_untold(core, fold, table, choice);
    }

    /// A block that was made offline by a fast clock must not wait for its date.
    pub fn correct_blocks(&mut self, core: &mut Core, fold: &mut Fold, table: &mut Table) {
        let now_ms = core.io.unix_ms();
        let untold = self.untold.keys().filter_map(|&peer| fold.conversations.with(peer)?.choice);
        let ahead =
            untold.filter(|it| it.stance == Stance::Blocked && !is_plausible(it.as_of_ms, now_ms));
        for block in Vec::from_iter(ahead) {
            self.take_up(core, fold, table, Choice { as_of_ms: now_ms, ..block });
        }
    }

    /// Returns whether it is news.
    pub fn hear_of_untold(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        table: &mut Table,
        choice: Choice,
    ) -> bool {
        if self.taken_up.get(&choice.peer).is_some_and(|known| !choice.overrules(known)) {
            return false;
        }
        table.adopt(core, fold, choice);
        self.taken_up.insert(choice.peer, choice);
        self.sealed.remove(&choice.peer);
        if let Some(Some((overruled, _))) = self.untold.insert(choice.peer, None) {
            core.net.withdraw(&overruled);
        }
        true
    }

    /// Returns whether it was one.
    pub fn receive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        table: &mut Table,
        event: &Received,
    ) -> bool {
        let is_here = event.addresses.len() == 1 && event.addresses[0] == Choice::address(&core.me);
        let Some(Ok(choice)) = is_here.then(|| Choice::open(&event.content, &core.me)) else {
            return false;
        };
        if self.is_untold(choice.peer) {
            core.io.notify(Notice::Chosen(choice));
        }
        table.adopt(core, fold, choice);
        true
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        if !fold.is_settled() {
            return;
        }
        if fold.is_member() || matches!(self.reading, Reading::Searching(_)) {
            self.read(core, fold);
        }
        self.tell(core, fold, keys);
    }

    /// For someone who has no stream.
    pub fn search(&mut self, core: &mut Core) {
        self.reading = Reading::Searching(core.net.search(search(core), &core.io));
    }

    pub fn have_failed(&self) -> bool {
        matches!(self.reading, Reading::Resting(_))
    }

    fn read(&mut self, core: &mut Core, fold: &Fold) {
        if matches!(self.reading, Reading::Searching(last) if core.net.was_dropped(last)) {
            self.search(core);
        }
        if let Reading::Searching(search) = self.reading {
            let Some(found) = core.net.finished(search) else { return };
            self.reading = match !found.meets(Need::Quorum, &core.net) {
                true => Reading::Resting(core.io.now + SEARCH_AGAIN.longest),
                false => Reading::Done,
            };
        }
        if let Reading::Resting(until) = self.reading {
            if core.io.due(until) {
                self.search(core);
            }
            return;
        }
        if self.reading != Reading::Done {
            let hearing = core.net.hearing(Topic::Mentions).len();
            if self.reading == Reading::Listening && hearing >= core.net.quorum() {
                self.reading = Reading::Straggling(core.io.now + STRAGGLER_WAIT);
            }
            let may_be_hidden = self.may_be_hidden(core, fold);
            let are_enough = hearing >= enough_in_reach(core) && !may_be_hidden;
            let longer = if may_be_hidden { ONLY_HOLDER_WAIT } else { Duration::ZERO };
            let is_over = matches!(self.reading, Reading::Straggling(until)
                if are_enough || core.io.due(until + longer));
            if !is_over {
                return core.io.look_again();
            }
            // A filter that names write keys leaves out all but the newest.
            let is_partial = std::mem::take(&mut self.may_have_missed)
                || core.net.names_write_keys(Topic::Mentions);
            let search = is_partial.then(|| core.net.search(search(core), &core.io));
            self.reading = search.map_or(Reading::Done, Reading::Searching);
        } else if std::mem::take(&mut self.may_have_missed) {
            core.net.search_unattended(search(core), &core.io);
        }
    }

    fn tell(&mut self, core: &mut Core, fold: &Fold, keys: &Keys) {
        let (now, second) = (core.io.now, core.io.unix_s());
        self.sealed.retain(|&peer, sealed| {
            if self.untold.contains_key(&peer) {
                sealed.arrived_by = second;
            }
            let was_stale = epoch_by(fold, keys, sealed.arrived_by) != sealed.epoch;
            if was_stale && let Some(Some((stale, _))) = self.untold.insert(peer, None) {
                core.net.withdraw(&stale);
            }
            was_stale || now < sealed.watched_until
        });
        self.untold.retain(|&peer, telling| {
            match *telling {
                Some((envelope, expires)) if core.net.acks(&envelope) >= core.net.majority() => {
                    core.net.release(envelope, expires);
                    core.io.delete(Key::UntoldChoice(peer));
                    core.io.raise(Change::Progress(Part::Queue));
                    return false;
                }
                _ if fold.conversations.withheld.contains(&peer) => {
                    telling
                        .take()
                        .into_iter()
                        .for_each(|(envelope, _)| core.net.withdraw(&envelope));
                    return true;
                }
                Some((_, expires)) if !core.io.due(expires) => return true,
                Some((envelope, _)) => core.net.withdraw(&envelope),
                None => {}
            }
            let expires = core.io.now + CONTROL_LIFETIME;
            // Whoever is out has only old keys, and her choice must be there when she returns on any device.
            let write_key =
                if fold.is_member() { keys.newest_write_key(fold).map(Some) } else { Some(None) };
            *telling = chosen(core, fold, peer).zip(write_key).map(|(choice, write_key)| {
                let [lasting, prompt] = seal(core, [None, write_key.as_ref()], choice);
                // An unblocking may have been overruled before it went out, and it says where this block begins.
                if let Some(lifting) = fold.conversations.with(peer).and_then(Entry::lifting) {
                    let [lifting] = seal(core, [None], lifting);
                    core.net.post(Priority::Admission, lifting, core.net.all(), expires);
                }
                // It goes first, so a relay that has acknowledged the other has been offered this. Without a write key they are one.
                if lasting.id != prompt.id {
                    core.net.post(Priority::Admission, lasting, core.net.all(), expires);
                }
                (core.net.publish(Priority::Admission, prompt), expires)
            });
            core.io.wake_at(expires);
            let watched_until =
                self.sealed.get(&peer).map_or(now + CHOICE_AGAIN, |it| it.watched_until);
            let epoch = epoch_by(fold, keys, second);
            self.sealed.insert(peer, Sealed { epoch, arrived_by: second, watched_until });
            true
        });
    }
}

/// With a write key it expires as chat does. Without one it does not pass a stream that has been narrowed against junk.
pub fn seal<const N: usize>(
    core: &mut Core,
    write_keys: [Option<&SecretKey>; N],
    choice: Choice,
) -> [Envelope; N] {
    let (address, sealed) = (Choice::address(&core.me), choice.seal(&core.me, &mut core.io.rng));
    core.anonymously(|by, _| {
        write_keys.map(|key| Envelope::under(key, by.key, KIND, by.date, &[address], &sealed))
    })
}

/// All that the member has decided, less what the queue holds back.
pub fn all(fold: &Fold) -> impl Iterator<Item = Choice> {
    let all = fold.conversations.iter().filter_map(|entry| entry.choice);
    all.chain(fold.conversations.requests)
        .filter(|it| !fold.conversations.withheld.contains(&it.peer))
}
