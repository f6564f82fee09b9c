//! How much waits for the archive's writer, and what has been dropped for lack of room.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use folkmoot_client::{Arrival, Cause, Gap};
use folkmoot_protocol::ids::{ChannelId, MemberKey};
use folkmoot_protocol::message::Body;

use crate::limits::{MAX_UNSTORED_BYTES, MAX_UNSTORED_WITH_MENTIONS};
use crate::lock;

#[derive(Debug)]
pub(super) struct Backlog {
    me: MemberKey,
    pub bytes: AtomicUsize,
    /// How many commits have stored more than marks.
    pub changes: AtomicU64,
    drops: Mutex<Drops>,
    /// One was dropped that may have been for the member herself. Only the marks of the last start lead to that again.
    has_dropped_own: AtomicBool,
}

/// In each channel, the seconds of some dropped messages.
pub(super) type Lost = BTreeMap<ChannelId, Gap>;

#[derive(Debug, Default)]
struct Drops {
    count: u64,
    /// A Unix second after the newest.
    until: u64,
    /// Those that the archive has no gap for, and then those that the client has not been told of.
    unrecorded: Lost,
    unsought: Lost,
}

fn widen(lost: &mut Lost, channel: ChannelId, gap: Gap) {
    let all = lost.entry(channel).or_insert(gap.clone());
    (all.from, all.until) = (all.from.min(gap.from), all.until.max(gap.until));
}

impl Backlog {
    pub fn new(me: MemberKey) -> Self {
        let (bytes, changes, drops, has_dropped_own) = Default::default();
        Self { me, bytes, changes, drops, has_dropped_own }
    }

    pub fn is_full(&self) -> bool {
        self.bytes.load(Relaxed) > MAX_UNSTORED_BYTES
    }

    /// For a message that finds it full. If there is no room for it all the same, it is counted as dropped.
    pub fn spares(&self, arrival: &Arrival) -> bool {
        let (content, second) = (&arrival.message.content, arrival.at_ms / 1000);
        // These come unasked in any channel, and no gap there is filled unasked.
        let may_be_own = arrival.mentions(self.me)
            || content.channel.is_private()
            || matches!(content.body, Body::Edit { .. });
        if may_be_own && self.bytes.load(Relaxed) <= MAX_UNSTORED_WITH_MENTIONS {
            return true;
        }
        self.has_dropped_own.fetch_or(may_be_own, Relaxed);
        let mut drops = lock(&self.drops);
        (drops.count, drops.until) =
            (drops.count.saturating_add(1), drops.until.max(second.saturating_add(1)));
        // It is filed under the date that it claims, which can be later than the one that it is shown at.
        let until = second.max(arrival.message.sent_ms / 1000);
        let gap = Gap { from: second, until, cause: Cause::Skipped };
        widen(&mut drops.unrecorded, content.channel, gap);
        false
    }

    /// What a commit has to open gaps for, if it has any job that was sent before this call.
    pub fn unrecorded(&self) -> (Lost, u64) {
        let drops = lock(&self.drops);
        (drops.unrecorded.clone(), drops.count)
    }

    /// Takes what [`Self::unrecorded`] gave for a commit that has succeeded.
    pub fn note_recorded(&self, (lost, count): (Lost, u64)) {
        let mut drops = lock(&self.drops);
        if drops.count == count {
            drops.unrecorded.clear();
        }
        lost.into_iter().for_each(|(channel, gap)| widen(&mut drops.unsought, channel, gap));
    }

    pub fn take_unsought(&self) -> Lost {
        std::mem::take(&mut lock(&self.drops).unsought)
    }

    pub fn has_dropped_own(&self) -> bool {
        self.has_dropped_own.load(Relaxed)
    }

    pub fn has_overflowed(&self) -> bool {
        self.has_dropped_own() || !lock(&self.drops).unrecorded.is_empty()
    }

    /// How many messages have been dropped, and a Unix second after the newest, or 0.
    pub fn dropped(&self) -> (u64, u64) {
        let drops = lock(&self.drops);
        (drops.count, drops.until)
    }
}
