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
}

impl Pace {
    fn note(&mut self, bytes: usize, now: Duration) {
        self.bytes += bytes as u64;
        let by_bytes = Duration::from_secs(self.bytes) / PACED_BYTES_PER_S;
        self.rests_until = self.began + by_bytes.max((now - self.began) * PACED_SHARE);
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
        match fold.work.payload(id, &open).filter(|payload| payload.ids().next().is_some()) {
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
            self.pace = Pace { search, began: core.io.now, ..Pace::default() };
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
