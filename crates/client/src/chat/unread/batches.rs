//! What a look asks about, and in which order.
//!
//! The channels that are wanted for their own sake come first, at their newest addresses first. Those of lists follow a few at a
//! time, since one mark makes the rest of its list needless.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{ChannelId, Scope};
use folkmoot_protocol::keys::Span;
use folkmoot_protocol::wire::Tag;

use super::Secrets;
use super::tally::{Tally, Watch};
use crate::core::Core;
use crate::keys::{Keys, write_keys};
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{RelayId, WriteKeys};

/// How far back a channel is asked about.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Depth {
    #[default]
    LastAnswer,
    /// The relay's last answer did not have it, so this may be much further.
    ReadMark,
    /// To before the last move or the relay's last loss, so posts have come to the relay as copies.
    Copies,
}

/// No question mixes two of these.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    is_of_lists: bool,
    depth: Depth,
    /// See [`Subject::probed`].
    needs_probe: bool,
}

/// Channels that have yet to be asked about under one address secret.
#[derive(Debug, Clone)]
pub struct Batch {
    kind: Kind,
    /// How many newer secrets their scope has.
    age: usize,
    scope: Scope,
    span: Span,
    /// The last Unix second at which the secret was in use, and the first that any of the channels is asked from.
    until: u64,
    earliest: u64,
    /// Each channel with the second that it is asked from, and which of those belong to this batch.
    group: Arc<[(ChannelId, u64)]>,
    part: Range<usize>,
}

impl Batch {
    /// They are worked out only as it is asked about, since a channel that was never read has a batch for every secret.
    fn write_keys(&self, core: &Core, fold: &Fold, keys: &Keys) -> WriteKeys {
        let epochs = BTreeSet::from_iter(keys.keyring.epochs_in(&fold.authority, &self.span));
        let near = write_keys::within(core, fold, keys, self.scope, self.span.heights());
        let used = near.filter(|it| epochs.contains(&it.epoch) && it.was_used_since(self.earliest));
        used.map(|it| (it.key, it.closing)).collect()
    }

    /// The channels that may still show news here, each with its index in the group.
    fn owed(&self, tally: &Tally) -> impl Iterator<Item = (usize, ChannelId)> {
        let all = self.part.clone().map(|index| (index, self.group[index]));
        all.filter(|&(_, (channel, since))| since <= self.until && tally.since(channel).is_some())
            .map(|(index, (channel, _))| (index, channel))
    }
}

/// What one question is about.
#[derive(Debug, Default)]
pub struct Subject {
    pub depth: Depth,
    pub open: BTreeMap<Tag, ChannelId>,
    pub keys: WriteKeys,
    /// If there are any, it has no keys, and asks only whether these batches have anything at all. An old secret's write keys take
    /// the bytes of 200 addresses, and a channel that is asked about so far back is most likely empty.
    pub probed: Vec<Batch>,
}

#[derive(Debug)]
pub struct Batches {
    queue: VecDeque<Batch>,
    /// How many channels of lists the next question may have.
    room: usize,
}

impl Batches {
    pub fn new(
        core: &Core,
        fold: &Fold,
        relay: RelayId,
        watches: &BTreeMap<ChannelId, Watch>,
        secrets: &Secrets,
    ) -> Self {
        let mut lists = fold.authority.edits(Field::Relays, None);
        let last_move = lists.next().filter(|_| lists.next().is_some());
        let moved = last_move.and_then(|(_, edit)| Some(fold.authority.event(edit)?.at()));
        let copied_until = moved.max(core.net.lost_before(relay));
        let mut in_order = Vec::from_iter(watches);
        in_order.sort_by_key(|(_, watch)| watch.place);
        let mut groups = BTreeMap::<(Scope, Kind), Vec<_>>::new();
        for (&channel, watch) in in_order {
            let depth = match watch.is_current {
                _ if Some(watch.since()) <= copied_until => Depth::Copies,
                true => Depth::LastAnswer,
                false => Depth::ReadMark,
            };
            let kind = Kind { is_of_lists: watch.place.is_some(), depth, needs_probe: false };
            groups.entry((channel.scope(), kind)).or_default().push((channel, watch.since()));
        }
        let mut batches = Vec::new();
        for ((scope, kind), group) in groups {
            let earliest = group.iter().map(|&(_, since)| since).min().unwrap_or_default();
            let group: Arc<[_]> = group.into();
            let newest = secrets[&scope].iter().rev().enumerate();
            batches.extend(newest.filter(|(_, it)| it.until >= earliest).map(|(age, used)| {
                let (span, until, group) = (used.span.clone(), used.until, group.clone());
                let kind = Kind { needs_probe: age >= ALERTED_SECRETS, ..kind };
                Batch { kind, age, scope, span, until, earliest, part: 0..group.len(), group }
            }));
        }
        batches.sort_by_key(|batch| (batch.kind, batch.age));
        Self { queue: batches.into(), room: UNREAD_FIRST_OF_LISTS }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn take(&mut self, core: &Core, fold: &Fold, keys: &Keys, tally: &Tally) -> Subject {
        let kind = self.queue.front().map(|batch| batch.kind).unwrap_or_default();
        let mut subject = Subject { depth: kind.depth, ..Subject::default() };
        let room = if kind.is_of_lists { self.room } else { FILTER_ADDRESSES };
        while subject.open.len() < room
            && subject.keys.len() < REPLACED_WRITE_KEYS
            && let Some(mut batch) = self.queue.pop_front_if(|batch| batch.kind == kind)
        {
            let is_cut = kind.is_of_lists || kind.needs_probe;
            let left = if is_cut { room - subject.open.len() } else { batch.part.len() };
            let mut owed = Vec::from_iter(batch.owed(tally).take(left + 1));
            if let Some(&(cut, _)) = owed.get(left) {
                self.queue.push_front(Batch { part: cut..batch.part.end, ..batch.clone() });
                batch.part.end = cut;
                owed.truncate(left);
            }
            if owed.is_empty() {
                continue;
            }
            let secret = &batch.span.secret;
            let addresses = owed.into_iter().map(|(_, it)| (Tag::channel(secret, it), it));
            if kind.needs_probe {
                subject.open.extend(addresses);
                subject.probed.push(batch);
                continue;
            }
            let mut write_keys = batch.write_keys(core, fold, keys);
            if !write_keys.is_empty() {
                // A key that a newer epoch has too is closed only with that one.
                write_keys.append(&mut subject.keys);
                subject.keys = write_keys;
                subject.open.extend(addresses);
            }
        }
        if kind.is_of_lists && !subject.open.is_empty() {
            self.room = (4 * self.room).min(FILTER_ADDRESSES);
        }
        subject
    }

    /// A probe has found something, so its batches are asked about in earnest.
    pub fn put_back(&mut self, probed: Vec<Batch>) {
        for batch in probed.into_iter().rev() {
            self.queue
                .push_front(Batch { kind: Kind { needs_probe: false, ..batch.kind }, ..batch });
        }
    }
}
