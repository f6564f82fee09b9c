//! Folding the whole log up to a checkpoint's base, beside the provisional fold.
//!
//! It takes no event from that fold but the base, since the stand-ins have the ids of real events.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::control::ControlEvent;

use crate::core::Core;
use crate::limits::*;
use crate::log::fold::{Fold, News};
use crate::log::payload::DecodedPayload;
use crate::log::{ReceivedPayload, WholeLog, rules};
use crate::net::{Incoming, SearchId};
use crate::sync::catch_up::{Aside, CatchUp};
use crate::wake::{Change, Part};

#[derive(Debug)]
pub struct Verifier {
    pub whole: WholeLog,
    catch_up: CatchUp,
    has_begun: bool,
    next_slice: Duration,
    pace: Pace,
}

/// What one search has taken of the line.
#[derive(Debug, Default)]
struct Pace {
    search: Option<SearchId>,
    began: Duration,
    bytes: u64,
    rests_until: Duration,
    /// In bytes a second, of this search so far and of the quickest before it.
    speed: u64,
    best_speed: u64,
}

impl Pace {
    fn note(&mut self, bytes: usize, now: Duration) {
        self.bytes = self.bytes.saturating_add(bytes as u64);
        let by_bytes = Duration::from_secs(self.bytes) / PACED_BYTES_PER_S;
        let took = now - self.began;
        self.speed = self.bytes.saturating_mul(1000).div_ceil((took.as_millis() as u64).max(1));
        let is_crowded = self.speed.saturating_mul(u64::from(CROWDED_SLOWDOWN)) < self.best_speed;
        let share = if is_crowded { CROWDED_SHARE } else { PACED_SHARE };
        self.rests_until = self.began + by_bytes.max(took * share);
    }

    /// The best speed fades, or a line that has become slower for good would always seem full. At first it is the least
    /// at which the whole pace can be kept.
    fn begin(&mut self, search: Option<SearchId>, now: Duration) {
        let best_speed = match self.best_speed {
            0 => (PACED_BYTES_PER_S * PACED_SHARE).into(),
            best => self.speed.max(best.saturating_sub(best / 4)).max(1),
        };
        *self = Self { search, began: now, best_speed, ..Self::default() };
    }
}

impl Verifier {
    pub fn new(whole: WholeLog) -> Self {
        let (catch_up, pace) = Default::default();
        Self { whole, catch_up, has_begun: false, next_slice: Duration::ZERO, pace }
    }

    pub fn receive(&mut self, core: &mut Core, incoming: &Incoming) {
        let (WholeLog { fold, log }, envelope) = (&mut self.whole, &incoming.event);
        let (id, publisher) = (envelope.id, envelope.pubkey);
        self.pace.note(envelope.size(), core.io.now);
        let open = || DecodedPayload::open(&envelope.content, &core.address).map(Arc::new);
        let payload = fold.work.payload(id, &open);
        self.catch_up.repeats.note(envelope, payload.as_deref());
        match payload.filter(|payload| payload.ids().next().is_some()) {
            Some(payload) => log.receive(core, fold, ReceivedPayload { id, publisher, payload }),
            None => log.note_junk(core, fold, publisher),
        }
        core.io.raise(Change::Progress(Part::Sync));
    }

    /// Says whether it is over: the base has been placed, or the relays do not have its past.
    pub fn drive(
        &mut self,
        core: &mut Core,
        provisional: &Fold,
        base: &Arc<ControlEvent>,
        is_paced: bool,
    ) -> bool {
        let WholeLog { fold, log } = &mut self.whole;
        if !std::mem::replace(&mut self.has_begun, true) {
            fold.work = provisional.work.another();
        }
        // Input and the other parts get their turn between two slices.
        if !core.io.due(self.next_slice) {
            return false;
        }
        log.fold_packs(core, fold);
        let has_more = log.end_slice(fold);
        fold.news = News::default();
        if has_more {
            self.next_slice = core.io.now + PAUSE;
            return core.io.due(self.next_slice);
        }
        log.fold_early(core, fold);
        if fold.authority.is_placed(base.id()) {
            return true;
        }
        if is_paced && !core.io.due(self.pace.rests_until) {
            return false;
        }
        let staff =
            [&fold.authority, &provisional.authority].map(|it| rules::rank_tiers(it).concat());
        let staff = if log.is_flooded() { staff.concat() } else { Vec::new() };
        self.catch_up.aside = Some(Aside { staff, is_paced });
        let denials = self.catch_up.climb(core, fold, log);
        let search = self.catch_up.current_search();
        if search != self.pace.search {
            self.pace.begin(search, core.io.now);
            // What it lacks is asked for by id, if no pack brings it.
            if !fold.authority.holds(base.id()) {
                log.take_checked(core, fold, base.clone());
            }
        }
        denials >= BASE_DENIALS
    }

    pub fn end(mut self, core: &mut Core) -> WholeLog {
        self.catch_up.stop(core);
        self.whole
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::secs;

    /// The seconds from the start of each search of 512 KB to that of the next, if they take these many.
    fn periods<const N: usize>(seconds: [u64; N]) -> [u64; N] {
        let mut pace = Pace::default();
        seconds.map(|took| {
            let began = pace.rests_until;
            pace.begin(None, began);
            pace.note(512_000, began + secs(took));
            (pace.rests_until - began).as_secs()
        })
    }

    #[test]
    fn a_search_that_meets_full_lines_is_followed_by_a_long_rest() {
        assert_eq!(periods([1, 1, 3, 1]), [16, 16, 96, 16]);
        assert_eq!(periods([10]), [320]);
    }

    #[test]
    fn a_slow_line_that_is_steady_soon_ceases_to_be_taken_for_a_full_one() {
        assert_eq!(periods([12, 12, 12, 12]), [384, 384, 48, 48]);
    }
}
