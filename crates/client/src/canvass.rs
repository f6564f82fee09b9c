//! Making sure that the relays' newest control events were not put there to hide something.
//!
//! Whoever ever had an invite can fill a relay's answer to "what is newest?" with old events, and former staff can
//! fill it with new ones that count as far as we know. So before we call ourselves caught up, we ask for the newest
//! of each rank of staff apart. Nobody can crowd out a senior, and it takes a senior to end a term.

use std::time::Duration;

use folkmoot_protocol::wire::Place;

use crate::core::Core;
use crate::limits::*;
use crate::net::{Lane, Search, SearchId};

#[derive(Debug, Default)]
pub struct Canvass {
    /// The version of the staff that was asked about.
    staff: Option<[u8; 32]>,
    /// The questions that a quorum has yet to answer.
    searches: Vec<SearchId>,
    rounds: u32,
    again_at: Duration,
}

impl Canvass {
    /// Whether a quorum has shown the newest events of all whom we take for staff. If not, sees to it.
    pub fn is_done(&mut self, core: &mut Core) -> bool {
        let mut failed = false;
        self.searches.retain(|&search| {
            let so_far = core.net.so_far(search);
            if so_far.is_some_and(|found| found.answered.count() >= core.quorum) {
                core.net.cancel(search);
                return false;
            }
            failed |= core.net.finished(search).is_some();
            true
        });
        if failed {
            self.forget(core);
            self.again_at = core.io.now + SEARCH_AGAIN.0;
        }
        if !self.searches.is_empty() {
            return false;
        }
        let staff = Some(core.authority.staff_version());
        let done = self.staff == staff || self.rounds >= CANVASS_ROUNDS;
        if !done && core.io.due(self.again_at) {
            (self.staff, self.searches, self.rounds) = (staff, ask(core), self.rounds + 1);
        }
        done
    }

    pub fn forget(&mut self, core: &mut Core) {
        (self.staff, self.rounds) = (None, 0);
        self.searches.drain(..).for_each(|search| core.net.cancel(search));
    }
}

fn ask(core: &mut Core) -> Vec<SearchId> {
    let staff = core.authority.staff();
    let ranks = staff.chunk_by(|a, b| a.1 == b.1).flat_map(|equals| equals.chunks(FILTER_AUTHORS));
    let search = |equals: &[_]| {
        let search = Search::new(Lane::Control, vec![core.at(Place::Control)])
            .by(equals.iter().map(|&(key, _)| key).collect());
        core.net.search(search.sample(NEWEST_CONTROL.1), &core.io)
    };
    ranks.map(search).collect()
}
