//! What goes between the former relays and the listed ones, after the owner has moved.
//!
//! After a move without a quorum, the owner could not see every saved event, and staff who were cut off may have gone on signing. So every client brings
//! over the events that the move did not know of. Stewards also keep offering the move to the former relays, where
//! members may still be waiting.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use folkmoot_pool::Backoff;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::request::Ask;
use tracing::debug;

use super::ensure::{Ensure, Turn};

use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::log::{custody, rules};

use crate::net::{RelayId, RelaySet};
use crate::replication::pass_on::PassOn;
use crate::replication::refill::{Extent, Refills};
use crate::wake::{Change, Part};

/// The events that are neither before the move nor after it.
#[derive(Debug, Default)]
pub struct LeftBehind {
    /// How many of the log's events have been sorted.
    sorted: usize,
    /// Those that the listed relays may lack, parents first.
    unchecked: VecDeque<EventId>,
    /// For the first of them.
    check: Option<Ensure>,
}

impl LeftBehind {
    pub fn is_busy(&self) -> bool {
        self.check.is_some()
    }

    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        moved_by: EventId,
        pass_on: &mut PassOn,
    ) {
        self.sort_new_events(fold, moved_by);
        while let Some(&id) = self.unchecked.front() {
            let check = self.check.get_or_insert_with(|| {
                // Of the many members who have it, a few are enough.
                let is_staff = rules::is_staff(&fold.authority, core.key());
                let wait = core.crowd_delay(fold, SEARCH_AGAIN.longest);
                Ensure::at(core.io.now + if is_staff { Duration::ZERO } else { wait })
            });
            let whom = |core: &Core| {
                (!is_left_to_staff(core, fold, id, moved_by)).then(|| core.net.open())
            };
            match check.poll(core, fold, id, whom) {
                Turn::Waiting => return,
                Turn::Answered(found) if found.holders.len() < core.net.majority() => {
                    if found.lacking().is_empty() {
                        return check.ask_again_in(&mut core.io, CITED_AGAIN);
                    }
                    bring_over(core, fold, keys, id, core.net.all() - found.holders, pass_on);
                }
                Turn::Answered(_) | Turn::Spared => {}
            }
            self.unchecked.pop_front();
            self.check = self.unchecked.front().map(|_| Ensure::at(core.io.now));
            core.io.raise(Change::Progress(Part::Replication));
        }
    }

    fn sort_new_events(&mut self, fold: &Fold, moved_by: EventId) {
        let authority = &fold.authority;
        let count = authority.events().len();
        // An unpublished event of ours has been taken out of the fold.
        if count < self.sorted {
            self.sorted = 0;
            self.unchecked.truncate(usize::from(self.check.is_some()));
        }
        let new = authority.events().rev().take(count - self.sorted).map(|event| event.id());
        // Anyone can make void events. Those that matter are in the past of a head.
        let is_cited = |id| authority.heads().any(|head| head == id || authority.in_past(id, head));
        let is_apart = |&id: &EventId| {
            id != moved_by && !authority.in_past(id, moved_by) && !authority.in_past(moved_by, id)
        };
        let apart: Vec<_> = new.filter(is_apart).filter(|&id| is_cited(id)).collect();
        self.unchecked.extend(apart.into_iter().rev());
        self.sorted = count;
    }
}

/// Once staff on the new relays have cited an event, they answer for it.
fn is_left_to_staff(core: &Core, fold: &Fold, id: EventId, moved_by: EventId) -> bool {
    let authority = &fold.authority;
    let joins_both = |head| authority.in_past(id, head) && authority.in_past(moved_by, head);
    !rules::is_staff(authority, core.key()) && authority.heads().any(joins_both)
}

fn bring_over(
    core: &mut Core,
    fold: &Fold,
    keys: &Keys,
    id: EventId,
    lacking: RelaySet,
    pass_on: &mut PassOn,
) {
    debug!(%id, ?lacking, "bringing over an event that the move missed");
    pass_on.event(core, fold, id, lacking);
    if fold.authority.event(id).is_some_and(|event| matches!(event.action(), Action::Rotate { .. }))
    {
        pass_on.past(core, fold, id, lacking);
    }
    // A member's own copy is not on the control streams, so nobody would notice it. A head leads to the rest.
    if fold.authority.heads().any(|head| head == id) {
        core.ask(fold, keys, Ask::Stuck { events: vec![id] });
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Told {
    Unasked,
    /// It has lacked the move this often.
    Lacking(u32),
    /// It has shown the move, and has been sent what a member needs to place it.
    Yes,
}

/// Which former relays hold the move.
#[derive(Debug, Default)]
pub struct Offers(BTreeMap<RelayId, (Told, Ensure)>);

impl Offers {
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        moved_by: EventId,
        pass_on: &mut PassOn,
        refills: &mut Refills,
    ) {
        for relay in (core.net.former() & core.net.reachable()).iter() {
            let (told, check) =
                self.0.entry(relay).or_insert((Told::Unasked, Ensure::at(Duration::ZERO)));
            let Turn::Answered(found) = check.poll(core, fold, moved_by, |_| Some(relay.into()))
            else {
                continue;
            };
            let holds = !found.holders.is_empty();
            match (*told, holds) {
                (Told::Unasked, true) => pass_on.past(core, fold, moved_by, relay.into()),
                (Told::Lacking(_), true) => refills.start(core, relay.into(), Extent::Recent),
                (Told::Yes, true) => {}
                (_, false) => pass_on.event(core, fold, moved_by, relay.into()),
            }
            *told = match (*told, holds) {
                (_, true) => Told::Yes,
                (Told::Lacking(times), false) => Told::Lacking(times + 1),
                (_, false) => Told::Lacking(0),
            };
            let wait = match *told {
                Told::Lacking(times) => core.io.backoff(
                    Backoff { first: PASS_ON_AGAIN, longest: LONGEST_ROTATION_CHECK },
                    times,
                ),
                Told::Unasked | Told::Yes => LONGEST_ROTATION_CHECK,
            };
            check.ask_again_in(&mut core.io, wait);
        }
    }
}

/// The epochs that nobody has attested to, if the relays that have not said so are too few to have saved an attestation.
pub fn surely_unused(
    core: &Core,
    fold: &Fold,
    answer: crate::keys::attestations::Answer,
) -> std::collections::BTreeSet<folkmoot_protocol::ids::EventId> {
    if custody::has_heard_savers(core, fold, &answer.found) {
        answer.unused
    } else {
        Default::default()
    }
}
