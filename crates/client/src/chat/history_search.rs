//! Searching for a page of history that junk may be burying.
//!
//! History spans many write keys, so a reader names none until junk turns up. Then it names them all, which keeps strangers out.
//! If junk still comes, it takes only what was written in time, and what a steward has listed as copied by a refill.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_feeds::WriteKey;
use folkmoot_pool::Budget;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::wire::{Payload, Place, Received, ShortId, Tag};
use tracing::debug;

use super::junk::Junk;
use super::{Reader, write_keys};
use crate::core::Core;
use crate::limits::*;
use crate::net::{Found, Incoming, Purpose, RelayId, RelaySet, Search, SearchId};
use crate::rules;

/// Whose envelopes a search takes, from the widest.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Writers {
    #[default]
    Anyone,
    KeyHolders,
    InTime,
}

#[derive(Debug, Clone, Copy)]
pub struct Origin {
    relay: RelayId,
    pub bytes: usize,
    writers: Writers,
}

/// What junk has cost history so far.
#[derive(Debug, Default)]
pub struct HistoryGuard {
    /// What the newest search takes.
    asked: Writers,
    strangers_bytes: usize,
    late: Budget,
    in_time: BTreeMap<RelayId, Budget>,
    /// What the lists of copies at each address have named.
    copied: BTreeMap<Tag, BTreeSet<ShortId>>,
}

impl HistoryGuard {
    fn writers(&self, core: &Core) -> Writers {
        if self.strangers_bytes <= JUNK_NOTICED {
            Writers::Anyone
        } else if self.late.available_at(HISTORY_JUNK) <= core.io.now {
            Writers::KeyHolders
        } else {
            Writers::InTime
        }
    }

    /// Where an envelope has come from, in case it turns out junk.
    pub fn origin(&self, incoming: &Incoming) -> Origin {
        Origin { relay: incoming.receipt.relay, bytes: incoming.event.size(), writers: self.asked }
    }

    /// Whether the search that brought it has been replaced by a narrower one.
    pub fn has_narrowed_since(&self, origin: Origin) -> bool {
        origin.writers < self.asked
    }

    pub fn note_junk(&mut self, core: &mut Core, origin: Origin, junk: Junk) {
        let Origin { relay, bytes, writers } = origin;
        let has_feeds = core.net.with_feeds().contains(relay);
        match writers {
            Writers::Anyone => self.strangers_bytes = self.strangers_bytes.saturating_add(bytes),
            Writers::KeyHolders => self.late.charge(bytes, HISTORY_JUNK, core.io.now),
            // A relay without feeds cannot keep junk out, so it is read to the end.
            Writers::InTime if has_feeds && junk == Junk::Rubbish => {
                self.in_time.entry(relay).or_default().charge(bytes, HISTORY_JUNK, core.io.now)
            }
            Writers::InTime => {}
        }
        core.net.stirred = true;
    }

    /// The relays to read. Junk that is in time on a few was made up there, or written while they had lost the rotation that
    /// closes its key. If more have it, a member wrote it, and the messages under it can only be reached through it.
    fn relays(&self, core: &Core) -> RelaySet {
        let spent = |budget: &Budget| budget.available_at(HISTORY_JUNK) > core.io.now;
        let flooded = self.in_time.iter().filter(|(_, budget)| spent(budget));
        let flooded: RelaySet = flooded.map(|(&relay, _)| relay).collect();
        let is_majority = (core.net.open() - flooded).len() <= (flooded & core.net.all()).len();
        if is_majority { RelaySet::ALL } else { RelaySet::ALL - flooded }
    }

    /// The pool has checked its signature, and that a steward made it.
    pub fn receive_list(&mut self, core: &Core, event: &Received) {
        match (core.address.control.open(&event.content), &event.addresses[..]) {
            (Ok(Payload::Copies(ids)), &[address]) if ids.len() <= COPIES_PER_LIST => {
                self.copied.entry(address).or_default().extend(ids)
            }
            _ => debug!(steward = %event.pubkey, "dropping a malformed list of copies"),
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct PageSearch {
    until: Option<u64>,
    count: usize,
    writers: Writers,
    stage: Stage,
}

#[derive(Debug, Clone, Copy)]
enum Stage {
    Messages(SearchId),
    Lists(SearchId, Found),
    Copies(SearchId, Found),
}

impl PageSearch {
    pub fn start(
        core: &mut Core,
        guard: &mut HistoryGuard,
        (scope, tags): (Scope, &[Tag]),
        until: Option<u64>,
        count: usize,
    ) -> Self {
        let writers = guard.writers(core);
        guard.asked = writers;
        let named = if writers == Writers::Anyone { 0 } else { usize::MAX };
        let keys = write_keys::of(core, scope).take(named).map(|key| match writers {
            Writers::InTime => (key.key, key.closing),
            _ => (key.key, WriteKey::Open),
        });
        let search = Search::new(Purpose::History, tags.to_vec()).under(keys.collect());
        let search = search.until(until).page(count).on(guard.relays(core));
        Self { until, count, writers, stage: Stage::Messages(core.net.search(search, &core.io)) }
    }

    /// How it ended, once it has.
    pub fn finished(
        &mut self,
        core: &mut Core,
        reader: &mut Reader,
        (scope, tags): (Scope, &[Tag]),
    ) -> Option<Found> {
        let guard = &mut reader.history_guard;
        let lists_at =
            |core: &Core| Vec::from_iter(tags.iter().map(|&tag| core.at(Place::Copies(tag))));
        match self.stage {
            Stage::Messages(search) if guard.writers(core) > self.writers => {
                debug!(writers = ?guard.writers(core), "junk has turned up in history, so a page begins again");
                core.net.cancel(search);
                *self = Self::start(core, guard, (scope, tags), self.until, self.count);
            }
            Stage::Messages(search) => {
                core.net.keep_to(search, guard.relays(core));
                let found = core.net.finished(search)?;
                if self.writers != Writers::InTime {
                    return Some(found);
                }
                let staff = rules::rank_tiers(&core.authority).into_iter().flatten();
                let former = rules::former_staff(&core.authority);
                let former = former.filter(|&key| core.authority.is_member(Scope::Community, key));
                let stewards = staff.chain(former).take(FILTER_AUTHORS).collect();
                // A list has the date of its oldest message, so the first and the last may lie mostly outside the page.
                let lists = Search::new(Purpose::Copies, lists_at(core)).by(stewards);
                let lists = lists.until(self.until).page(self.count / COPIES_PER_LIST + 2);
                self.stage = Stage::Lists(core.net.search(lists, &core.io), found);
            }
            Stage::Lists(search, messages) => {
                let lists = core.net.finished(search)?;
                let found = Found {
                    answered: messages.answered & lists.answered,
                    next: messages.next.max(lists.next),
                    continuing: messages.continuing | lists.continuing,
                    ..messages
                };
                let named = lists_at(core).into_iter().filter_map(|at| guard.copied.remove(&at));
                let named: Vec<_> = named.flatten().collect();
                let lacking = named.into_iter().filter(|id| !reader.history_ids.contains(id));
                let copies = Search::new(Purpose::History, tags.to_vec()).on(core.net.with_feeds());
                let copies = copies.of(lacking.map(Into::into).collect());
                self.stage = Stage::Copies(core.net.search(copies, &core.io), found);
            }
            Stage::Copies(search, found) => return core.net.finished(search).map(|_| found),
        }
        None
    }
}
