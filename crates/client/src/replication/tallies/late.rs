//! Messages that turn up long after their dates: telling a channel's followers of them, and hearing of them as one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use folkmoot_feeds::Priority;
use folkmoot_pool::Budget;
use folkmoot_protocol::ids::{ChannelId, MemberKey, Scope};
use folkmoot_protocol::tally::Tally;
use folkmoot_protocol::wire::{NostrId, Received, ShortId};

use super::signing::{seal, tallier};
use crate::core::Core;
use crate::keys::Keys;
use crate::keys::opening::{self, Opened};
use crate::keys::tally_keys::TallyKeys;
use crate::limits::*;
use crate::log::custody;
use crate::log::fold::Fold;
use crate::net::{Incoming, RelayId, RelaySet};
use crate::replication::comparison::LateFind;
use crate::wake::{Change, Part};
use crate::{Cause, Gap};
use folkmoot_protocol::message::Content;

#[derive(Debug)]
struct Spreading {
    channel: ChannelId,
    date: u64,
    holders: RelaySet,
    deadline: Duration,
}

#[derive(Debug, Default)]
pub struct Late {
    /// Those that a majority of the relays has yet to acknowledge.
    spreading: BTreeMap<NostrId, Spreading>,
    /// Those that have come to us as they were sent, each with its date and when to see which relays have it.
    arrived: Vec<(ChannelId, NostrId, u64, Duration)>,
    /// The rest, and when to announce them.
    spread: BTreeMap<ChannelId, Tally>,
    due: Duration,
    /// The last that have come to us long after their dates. They need no second reading.
    received: VecDeque<ShortId>,
    /// What each signer's announcements have had us read again.
    heeded: BTreeMap<MemberKey, Budget>,
}

impl Late {
    pub fn is_busy(&self) -> bool {
        !self.spreading.is_empty()
    }

    /// The relays have other numbers now.
    pub fn renumber(&mut self) {
        self.spreading.values_mut().for_each(|find| find.holders = RelaySet::default());
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, finds: Vec<LateFind>) {
        for LateFind { channel, envelope, holders } in finds {
            if self.spreading.len() < LATE_FINDS && !self.spreading.contains_key(&envelope.id) {
                let (date, deadline) = (envelope.created_at, core.io.now + COPY_PATIENCE);
                let id = core.net.publish_to(Priority::Refill, envelope, core.net.all() - holders);
                self.spreading.insert(id, Spreading { channel, date, holders, deadline });
            }
        }
        let mut spread = Vec::new();
        self.spreading.retain(|id, &mut Spreading { channel, date, holders, deadline }| {
            let is_spread = core.net.acks(id) + holders.len() >= core.net.majority();
            if is_spread {
                spread.push((channel, *id, date, LATE_FINDS_WAIT));
            } else if !core.io.due(deadline) {
                return true;
            }
            core.net.release(*id, deadline);
            false
        });
        for (channel, id, date, _) in
            Vec::from_iter(self.arrived.extract_if(.., |it| core.io.due(it.3)))
        {
            // A refill's copies are live too.
            let had_a_store = |&relay: &RelayId| {
                core.net.listed_at(relay).is_some_and(|listed_s| {
                    listed_s <= core.io.unix_s().saturating_sub(FIRST_FILL_S).max(date)
                }) && custody::answers_from(core, fold, relay) <= date
            };
            let holders = (core.net.named_by(id) - core.net.emptied()).iter().filter(had_a_store);
            if holders.count() >= core.net.majority() {
                spread.push((
                    channel,
                    id,
                    date,
                    LATE_FINDS_WAIT + core.crowd_delay(fold, TALLY_EVERY),
                ));
            }
        }
        for (channel, id, date, wait) in spread {
            self.due = if self.spread.is_empty() { core.io.now + wait } else { self.due };
            let none = Tally::new(channel, date..=date, Vec::new(), Vec::new());
            let tally = self.spread.entry(channel).or_insert(none);
            (tally.from, tally.until) = (tally.from.min(date), tally.until.max(date));
            tally.ids.push((date, id.short()));
        }
        if !self.spread.is_empty() && core.io.due(self.due) {
            std::mem::take(&mut self.spread)
                .into_values()
                .for_each(|it| announce(core, fold, keys, it));
        }
    }

    /// Where relays tell no time, a slow clock can date a message before all that an absent follower will ask for. And a sender can
    /// repeat one after we have tallied its date, which `is_passed` says of a scope.
    pub fn note_chat(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        incoming: &Incoming,
        is_passed: impl Fn(Scope) -> bool,
    ) {
        let (envelope, age_s) =
            (&incoming.event, core.io.unix_s().saturating_sub(incoming.event.created_at));
        if age_s > RESUME_SLACK_S {
            if self.received.len() >= LATE_FINDS {
                self.received.pop_front();
            }
            self.received.push_back(envelope.id.short());
        }
        if incoming.live
            && age_s > MARK_SLACK_S
            && self.arrived.len() < LATE_FINDS
            && let Some(Opened::Message(message)) = opening::open(core, fold, keys, envelope)
            && let Content { channel, author, .. } = message.content
            && (age_s > UNCORRECTED_SLACK_S || is_passed(channel.scope()))
            && !fold.conversations.contains(channel)
            && fold.authority.is_member(channel.scope(), author)
        {
            self.arrived.push((
                channel,
                envelope.id,
                envelope.created_at,
                core.io.now + LATE_FINDS_WAIT,
            ));
            core.io.raise(Change::Progress(Part::Replication));
        }
    }

    /// Gives the time to read again, if an announcement at a channel's address is one to heed.
    pub fn hear(
        &mut self,
        core: &Core,
        fold: &Fold,
        keys: &Keys,
        envelope: &Received,
    ) -> Option<(ChannelId, Vec<Gap>)> {
        let scope = fold.scopes.iter().copied().find(|&scope| {
            let newest = fold.authority.rotations(scope).rev().take(ANNOUNCED_EPOCHS);
            let mut write_keys = newest.filter_map(|it| keys.keyring.write_key(it.event.id()));
            write_keys.any(|key| envelope.write_key() == Some(key))
        })?;
        let (signer, mut tally) =
            TallyKeys::of(fold, keys, scope).open_announcement(fold, envelope)?;
        let budget = self.heeded.entry(signer).or_default();
        if !fold.authority.is_member(scope, signer)
            || budget.available_at(LATE_FINDS_HEEDED) > core.io.now
        {
            return None;
        }
        // Other followers have met the same messages.
        if let Some(ours) = self.spread.get_mut(&tally.channel) {
            ours.ids.retain(|id| tally.ids.binary_search(id).is_err());
        }
        let received = BTreeSet::from_iter(&self.received);
        tally.ids.retain(|(_, id)| !received.contains(id));
        let near = tally
            .ids
            .chunk_by(|earlier, later| later.0.saturating_sub(earlier.0) <= LATE_FINDS_APART_S);
        let gaps = near.map(|ids| Gap {
            from: ids[0].0,
            until: ids[ids.len() - 1].0,
            cause: Cause::Skipped,
        });
        budget.charge(tally.ids.len() + 1, LATE_FINDS_HEEDED, core.io.now);
        Some((tally.channel, gaps.collect()))
    }
}

fn announce(core: &mut Core, fold: &Fold, keys: &Keys, tally: Tally) {
    let Some(tallier) = tallier(core, fold, keys, tally.channel.scope()) else { return };
    for part in tally.cut() {
        let (control, now_s) = (&core.address.control, core.io.unix_s());
        let announcement = tallier.announce(part.clone(), control, now_s, &mut core.io.rng);
        for envelope in [seal(core, &tallier, part), announcement] {
            core.net.post(Priority::Refill, envelope, core.net.all(), core.io.now + COPY_PATIENCE);
        }
    }
}
