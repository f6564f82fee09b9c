//! Starting where the last run left each relay, so that a start is a reconnection.
//!
//! A position is stored only while everything below it is on the disk and nothing can lie buried there. It is used only while the
//! disk still has all of that. Without one, a relay is read as by a device that has never seen it.

use std::time::Duration;

use folkmoot_feeds::{Incarnation, Position};
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::EventId;

use super::Dig;
use crate::core::Core;
use crate::limits::*;
use crate::log::Log;
use crate::log::fold::Fold;
use crate::net::RelaySet;
use crate::record::Key;

#[derive(Debug, Clone, Default)]
pub struct Positions {
    /// See [`crate::net::Net::control_fingerprint`].
    fingerprint: [u8; 16],
    /// Of the log, which had every event below the positions.
    heads: Vec<EventId>,
    relays: Vec<RelayPosition>,
}

codec_struct!(Positions { fingerprint, heads, relays });

#[derive(Debug, Clone)]
struct RelayPosition {
    url: String,
    incarnation: [u8; 8],
    offset: u64,
    /// When it was stored, as a Unix second and as the length of the log.
    unix_s: u64,
    frontier: u64,
}

codec_struct!(RelayPosition { url, incarnation, offset, unix_s, frontier });

impl RelayPosition {
    /// Whether what came after it is likely to cost less than a start without it.
    fn is_recent(&self, core: &Core, fold: &Fold) -> bool {
        core.io.unix_s().abs_diff(self.unix_s) <= POSITION_LASTS.as_secs()
            && fold.authority.frontier().abs_diff(self.frontier) <= POSITION_LASTS_BYTES
    }
}

#[derive(Debug, Default)]
pub struct Resume {
    pub stored: Positions,
    has_begun: bool,
    /// The relays that have been read in this run.
    read: RelaySet,
    /// When the log last changed.
    changed_at: Duration,
    last_write: Option<Written>,
}

#[derive(Debug, Clone, Copy)]
struct Written {
    at: Duration,
    relays: RelaySet,
    /// When the oldest of its syncs was sent.
    synced_at: Duration,
}

impl Resume {
    /// Whether [`Self::begin`] is about to resume most relays, unless the staff have changed.
    pub fn is_likely(&self, core: &Core, fold: &Fold) -> bool {
        let recent = self.stored.relays.iter().filter(|it| it.is_recent(core, fold));
        !self.has_begun && recent.count() >= core.net.majority()
    }

    /// For when the streams of control events have first been set. Returns whether any relay was resumed.
    pub fn begin(&mut self, core: &mut Core, fold: &Fold) -> bool {
        if std::mem::replace(&mut self.has_begun, true) {
            return false;
        }
        let authority = &fold.authority;
        let is_valid = !self.stored.relays.is_empty()
            && core.net.reachable().is_empty()
            && authority.waiting().next().is_none()
            && self.stored.heads.iter().all(|&head| authority.is_placed(head))
            && self.stored.fingerprint == core.net.control_fingerprint();
        self.stored.relays.retain(|it| is_valid && it.is_recent(core, fold));
        let mut has_resumed = false;
        for RelayPosition { url, incarnation, offset, .. } in &self.stored.relays {
            let position = Position { incarnation: Incarnation(*incarnation), offset: *offset };
            for relay in core.net.named(std::slice::from_ref(url)).iter() {
                core.net.resume_control(relay, position);
                has_resumed = true;
            }
        }
        has_resumed
    }

    /// The positions say nothing of a fold that has taken the place of theirs.
    pub fn forget(&mut self, core: &mut Core) {
        (self.stored, self.last_write) = Default::default();
        core.io.delete(Key::Positions);
    }

    /// The relays that must not count as read yet. One without feeds is asked for its rotations by the sync itself.
    pub fn unsure(&mut self, core: &mut Core) -> RelaySet {
        self.read = self.read | core.net.answered_since(Duration::ZERO);
        core.net.owing_rotations(core.net.with_feeds() - self.read, &mut core.io)
    }

    /// Stores the positions, if they are sound and worth a write.
    pub fn drive(&mut self, core: &mut Core, fold: &Fold, log: &Log, dig: &mut Dig) {
        let (authority, now) = (&fold.authority, core.io.now);
        if fold.news.in_fold() {
            self.changed_at = now;
        }
        let has_answers = |last: Written| {
            core.net.read_times().any(|at| at > last.synced_at)
                || !(core.net.read() - last.relays).is_empty()
        };
        if !fold.is_settled()
            || !self.last_write.is_none_or(has_answers)
            || self.last_write.is_some_and(|last| !core.io.due_lazily(last.at + POSITIONS_GAP))
            || authority.heads().len() > POSITIONS_HEADS
            || !log.has_stored_all(fold)
        {
            return;
        }
        let whole = dig.unbroken_relays(core, fold).iter();
        let read =
            Vec::from_iter(whole.filter_map(|it| Some((it, core.net.control_position(it)?))));
        let Some(synced_at) = read.iter().map(|(_, (_, at))| *at).min() else { return };
        let relays: RelaySet = read.iter().map(|&(relay, _)| relay).collect();
        let is_wanted = self.last_write.is_none_or(|last| {
            let is_behind = self.changed_at >= last.synced_at;
            let has_moved = is_behind || synced_at >= last.at + POSITIONS_EVERY;
            synced_at > last.synced_at && has_moved || !(relays - last.relays).is_empty()
        });
        if !is_wanted {
            return;
        }
        let fingerprint = core.net.control_fingerprint();
        let is_alike = std::mem::replace(&mut self.stored.fingerprint, fingerprint) == fingerprint;
        let renewed = core.net.urls_of(relays);
        self.stored.relays.retain(|it| is_alike && !renewed.contains(&it.url));
        self.stored.relays.extend(read.into_iter().zip(renewed).map(
            |((_, (position, _)), url)| {
                let (incarnation, offset) = (position.incarnation.0, position.offset);
                let (unix_s, frontier) = (core.io.unix_s(), authority.frontier());
                RelayPosition { url, incarnation, offset, unix_s, frontier }
            },
        ));
        self.stored.heads = authority.heads().collect();
        core.io.put(Key::Positions, &self.stored);
        self.last_write = Some(Written { at: now, relays, synced_at });
    }
}
