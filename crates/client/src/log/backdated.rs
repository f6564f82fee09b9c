//! Notes when control events arrive that claim to be much older.
//!
//! Signers choose their own dates and parents, so the log alone cannot tell such an event from an old one.

use std::collections::BTreeMap;
use std::sync::Arc;

use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::EventId;

use crate::core::Core;
use crate::limits::BACKDATING_SLACK_S;
use crate::log::fold::Fold;
use crate::record::Key;

/// What this device knows of when control events reached it. Times are Unix seconds.
#[derive(Debug, Clone, Default)]
pub struct Arrivals {
    /// When each event came that claims a date at which we were reading the log and did not get it.
    pub backdated: BTreeMap<EventId, u64>,
    /// The other late events, whose dates we cannot check, by when each batch began to come.
    pub batches: BTreeMap<u64, LateBatch>,
}

/// The events of one absence. They share a record, since a newcomer to a large community gets many thousands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LateBatch {
    /// When the last of them came.
    arrived: u64,
    /// The first and last dates that they claim.
    oldest: u64,
    newest: u64,
}

codec_struct!(LateBatch { arrived, oldest, newest });

impl Arrivals {
    /// Whether an event came late, at `since` or after, so that only its signer says how old it is.
    pub fn came_late_since(&self, event: &ControlEvent, since: u64) -> bool {
        let mut recent = self.batches.values().filter(|batch| batch.arrived >= since);
        recent.any(|batch| (batch.oldest..=batch.newest).contains(&event.at()))
    }

    /// Notes that an event dated `at` has come `now`, and gives the key of its batch.
    fn note_late(&mut self, at: u64, now: u64) -> u64 {
        let open = self.batches.range(now.saturating_sub(BACKDATING_SLACK_S)..=now).next_back();
        let began = open.map_or(now, |(&began, _)| began);
        let batch =
            self.batches.entry(began).or_insert(LateBatch { arrived: now, oldest: at, newest: at });
        *batch =
            LateBatch { arrived: now, oldest: batch.oldest.min(at), newest: batch.newest.max(at) };
        began
    }
}

#[derive(Debug, Default)]
pub struct Backdated {
    /// The Unix second up to which we had all that a quorum of relays had.
    pub read_until: u64,
    /// We were caught up when we last looked, and have not slept since.
    pub is_listening: bool,
}

impl Backdated {
    pub fn drive(&mut self, core: &mut Core, fold: &mut Fold, is_caught_up: bool) {
        let (now, is_connected) = (core.io.unix_s(), core.has_quorum_since(Default::default()));
        if self.is_listening && is_connected {
            self.read_until = now;
        }
        // A mark in the future was made by a wrong clock.
        let read_until = if self.read_until <= now { self.read_until } else { 0 };
        let due = |event: &ControlEvent| event.at().saturating_add(BACKDATING_SLACK_S);
        let counts = |event: &&&Arc<ControlEvent>| fold.authority.event_rank(event.id()).is_some();
        let late = fold.news.placed.iter().filter(|event| due(event) < now);
        let (backdated, mut missed): (Vec<_>, Vec<_>) =
            late.partition(|each| due(each) < read_until);
        for event in backdated.iter().filter(counts) {
            Arc::make_mut(fold.arrivals.edit(super::OWNER)).backdated.insert(event.id(), now);
            core.io.put(Key::Backdated(event.id()), &now);
        }
        // A batch keeps only its first and last dates.
        missed.sort_by_key(|event| event.at());
        if let Some(ends) = missed.iter().find(counts).zip(missed.iter().rfind(counts)) {
            note_batch(core, fold, [ends.0.at(), ends.1.at()]);
        }
        self.is_listening = is_caught_up && is_connected;
        if self.is_listening {
            self.read_until = now;
        }
    }
}

/// Notes that events of these two dates, and of any between, have all come just now.
pub fn note_batch(core: &mut Core, fold: &mut Fold, dates: [u64; 2]) {
    let (arrivals, now) = (Arc::make_mut(fold.arrivals.edit(super::OWNER)), core.io.unix_s());
    let [_, began] = dates.map(|at| arrivals.note_late(at, now));
    core.io.put(Key::LateBatch(began), &arrivals.batches[&began]);
}

/// Takes up the record under [`Key::Backdated`].
pub fn restore(fold: &mut Fold, event: EventId, value: &[u8]) -> Result<(), DecodeError> {
    let arrivals = Arc::make_mut(fold.arrivals.edit(super::OWNER));
    arrivals.backdated.insert(event, Codec::from_bytes(value)?);
    Ok(())
}

/// Takes up the record under [`Key::LateBatch`].
pub fn restore_batch(fold: &mut Fold, began: u64, value: &[u8]) -> Result<(), DecodeError> {
    let arrivals = Arc::make_mut(fold.arrivals.edit(super::OWNER));
    arrivals.batches.insert(began, Codec::from_bytes(value)?);
    Ok(())
}
