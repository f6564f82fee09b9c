//! What junk has cost history, which decides whose envelopes a page takes, and from which relays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_feeds::Key;
use folkmoot_pool::Budget;
use folkmoot_protocol::ids::{EventId, MemberKey, PublicKey, Scope};
use folkmoot_protocol::wire::{Payload, Received, ShortId, Tag};
use tracing::debug;

use super::junk::Junk;
use crate::core::Core;
use crate::keys::member_keys::Derived;
use crate::limits::*;
use crate::net::{Incoming, RelayId, RelaySet, SearchId};

use crate::wake::{Change, Part};

/// Whose envelopes a search takes, from the widest.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Writers {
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
    write_key: Option<PublicKey>,
    has_member_key: bool,
    /// The former member whose envelope key it has.
    former_member: Option<MemberKey>,
}

/// What junk has cost history so far.
#[derive(Debug, Default)]
pub struct HistoryGuard {
    /// What the newest search takes.
    pub asked: Writers,
    strangers_bytes: usize,
    late: Budget,
    /// The write keys that searches have named, and how much of that junk has come under each.
    pub named: BTreeSet<Key>,
    late_bytes: BTreeMap<PublicKey, usize>,
    in_time: BTreeMap<RelayId, Budget>,
    /// The envelope keys last asked for in each scope, and the junk that each relay has sent under them.
    member_keys: BTreeMap<Scope, BTreeSet<PublicKey>>,
    under_member_keys: BTreeMap<RelayId, Budget>,
    /// Those of the keys that are former members', the junk under each member's, and whose are no longer asked for.
    former_keys: BTreeMap<PublicKey, MemberKey>,
    under_former_keys: BTreeMap<MemberKey, usize>,
    pub flooding: BTreeSet<MemberKey>,
    /// The epochs whose secrets did not come while a page waited to derive such keys. No later page waits for them.
    pub awaited_in_vain: BTreeSet<EventId>,
    /// The searches that take late junk on purpose.
    pub reading_through: BTreeSet<SearchId>,
    /// What the lists of copies at each address have named.
    pub copied: BTreeMap<Tag, BTreeSet<ShortId>>,
}

impl HistoryGuard {
    pub fn writers(&self, core: &Core) -> Writers {
        if self.strangers_bytes <= JUNK_NOTICED {
            Writers::Anyone
        } else if self.late.available_at(HISTORY_JUNK) <= core.io.now {
            Writers::KeyHolders
        } else {
            Writers::InTime
        }
    }

    /// Where an envelope has come from, in case it turns out junk.
    pub fn origin(&self, core: &Core, incoming: &Incoming) -> Origin {
        let event = &incoming.event;
        let has_member_key = self.member_keys.values().any(|keys| keys.contains(&event.pubkey));
        let is_read_through = !self.reading_through.is_empty()
            && core.net.search_of(incoming).is_some_and(|id| self.reading_through.contains(&id));
        Origin {
            relay: incoming.receipt.relay,
            bytes: event.size(),
            writers: if is_read_through { Writers::KeyHolders } else { self.asked },
            write_key: event.write_key(),
            has_member_key,
            former_member: self.former_keys.get(&event.pubkey).copied(),
        }
    }

    /// Whether the search that brought it has been replaced by a narrower one.
    pub fn has_narrowed_since(&self, origin: Origin) -> bool {
        origin.writers < self.asked
    }

    pub fn note_junk(&mut self, core: &mut Core, origin: Origin, junk: Junk) {
        let Origin { relay, bytes, writers, write_key, has_member_key, former_member } = origin;
        if let Some(member) = former_member {
            *self.under_former_keys.entry(member).or_default() += bytes;
        }
        if has_member_key {
            charge_relay(self.under_member_keys.entry(relay).or_default(), bytes, core.io.now);
        }
        let has_feeds = core.net.with_feeds().contains(relay);
        match writers {
            Writers::Anyone => self.strangers_bytes = self.strangers_bytes.saturating_add(bytes),
            // A relay without feeds cannot keep junk out, so it is read to the end.
            _ if !has_feeds => {}
            Writers::KeyHolders => {
                self.late.charge(bytes, HISTORY_JUNK, core.io.now);
                if let Some(key) = write_key.filter(|key| self.named.contains(&(*key).into())) {
                    *self.late_bytes.entry(key).or_default() += bytes;
                }
            }
            Writers::InTime if junk == Junk::Rubbish => {
                charge_relay(self.in_time.entry(relay).or_default(), bytes, core.io.now)
            }
            Writers::InTime => {}
        }
        core.io.raise(Change::Progress(Part::History));
    }

    /// The relays to read. Junk that is in time on a few was made up there, or written while they had lost the rotation that
    /// closes its key. If more have it, a member wrote it, and the messages under it can only be reached through it.
    fn relays(junk: &BTreeMap<RelayId, Budget>, core: &Core) -> RelaySet {
        let spent = |budget: &Budget| budget.available_at(HISTORY_JUNK) > core.io.now;
        let flooded = junk.iter().filter(|(_, budget)| spent(budget));
        let flooded: RelaySet = flooded.map(|(&relay, _)| relay).collect();
        let is_majority = (core.net.open() - flooded).len() <= (flooded & core.net.all()).len();
        if is_majority { RelaySet::ALL } else { RelaySet::ALL - flooded }
    }

    pub fn late_bytes(&self, write_key: &PublicKey) -> usize {
        self.late_bytes.get(write_key).copied().unwrap_or_default()
    }

    /// The relays whose junk that is in time does not keep them out.
    pub fn relays_in_time(&self, core: &Core) -> RelaySet {
        Self::relays(&self.in_time, core)
    }

    pub fn note_asked_for(&mut self, scope: Scope, Derived { keys, former, .. }: Derived) {
        self.former_keys.extend(former);
        self.member_keys.insert(scope, keys);
    }

    /// The relays to ask for members' envelope keys. Those without feeds have been read to the end already.
    pub fn relays_for_members(&self, core: &Core) -> RelaySet {
        Self::relays(&self.under_member_keys, core) & core.net.with_feeds()
    }

    /// Notes the former members who have written junk under their keys, and returns how many there are by now.
    /// While only a few relays have such junk, they may have made it up, and it is they who are left out.
    pub fn update_flooding(&mut self, core: &Core) -> usize {
        let spent = |budget: &Budget| budget.available_at(HISTORY_JUNK) > core.io.now;
        let is_everywhere = self.under_member_keys.values().any(spent)
            && Self::relays(&self.under_member_keys, core) == RelaySet::ALL;
        let flooding = self.under_former_keys.iter().filter(|(_, bytes)| **bytes > JUNK_NOTICED);
        self.flooding.extend(flooding.map(|(&member, _)| member).filter(|_| is_everywhere));
        self.flooding.len()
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

/// The debt has a ceiling, or a few seconds of junk would keep a relay out of every page for hours.
fn charge_relay(budget: &mut Budget, bytes: usize, now: Duration) {
    budget.charge(bytes, HISTORY_JUNK, now);
    budget.limit_debt(HISTORY_JUNK, now + HISTORY_LEFT_OUT);
}
