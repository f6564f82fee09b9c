//! Tallying: reading a scope's relays, and signing which envelopes they have.
//!
//! The first stewards of a scope keep up with its chat. After a relay or a store has been replaced, so does whoever has refilled
//! it, until the time before that has been tallied. Readers go by tallies for relays that can no longer answer for themselves.

mod claims;
mod late;
mod outlook;
mod planning;
mod progress;
mod round;
mod shelf;
mod signing;
mod standby;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use folkmoot_pool::Budget;
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::wire::Envelope;
use tracing::debug;

use self::late::Late;
use self::outlook::Outlooks;
use self::planning::LastChange;
pub use self::planning::Lot;
pub use self::progress::Progress;
use self::round::{Kind, Plan, Round};
use self::shelf::Shelf;
use self::signing::Delivery;
use self::standby::Standby;
use super::Line;
use super::comparison::Comparisons;
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::batching::is_throttled;
use crate::net::{Incoming, RelaySet};
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{Connection, Event, Outcome, Refusal, Task};

/// How the tallying of one lot stands in this run.
#[derive(Debug, Default)]
struct Duty {
    round: Option<Round>,
    /// When the next round is due if nothing changes, and how many in a row have found nothing.
    routine_at: Duration,
    silent_rounds: u32,
    has_kept_up: bool,
    /// It may be worth going back, which is costly to work out.
    may_go_back: bool,
    /// The rounds back that have failed in a row, and when the next may begin. The present is not held up for that.
    failures_back: u32,
    go_back_at: Duration,
    failures: u32,
    retry_at: Duration,
    /// The change for which a round has been made at once.
    heeded_s: u64,
}

/// Tallies that are signed, and what we will have done once the relays have them.
#[derive(Debug)]
struct Signed {
    lot: Lot,
    envelopes: Vec<Envelope>,
    progress: Progress,
}

/// The member's wish that all her scopes be tallied now.
#[derive(Debug)]
struct Request {
    task: Task,
    /// The scopes that are not yet tallied up to this Unix second, which is set when it begins.
    left: BTreeSet<Scope>,
    until_s: Option<u64>,
}

#[derive(Debug, Default)]
pub struct Tallies {
    pub progress: BTreeMap<Lot, Progress>,
    duties: BTreeMap<Lot, Duty>,
    /// The scopes in which we have refilled a relay, and have yet to tally the time before that.
    refilled: BTreeSet<Scope>,
    standby: BTreeMap<Scope, Standby>,
    requests: Vec<Request>,
    /// The first is being delivered.
    signed: Vec<Signed>,
    delivery: Option<Delivery>,
    /// The relays' connections, and when those last changed.
    connections: (Vec<Connection>, Duration),
    readable: RelaySet,
    /// What changes of relays have cost. A liar can feign one after another.
    caused: Budget,
    last_change: LastChange,
    outlooks: Outlooks,
    /// Of this turn: the Unix second of that change, and how many rounds there are.
    changed_s: u64,
    running: usize,
    /// The lots of each scope, and when to count its channels again.
    lots: BTreeMap<Scope, (Duration, Vec<Lot>)>,
    /// How many stewards of the community are online.
    pub stewards: usize,
    pub late: Late,
    pub shelf: Shelf,
}

impl Tallies {
    /// For a new list of relays.
    pub fn renewed(mut self) -> Self {
        self.late.renumber();
        let Self { progress, refilled, requests, caused, late, shelf, .. } = self;
        Self {
            progress,
            refilled,
            requests,
            caused,
            late,
            shelf: shelf.renewed(),
            ..Self::default()
        }
    }

    pub fn ask(&mut self, fold: &Fold, task: Task) {
        let left = fold.scopes.iter().copied().collect();
        self.requests.push(Request { task, left, until_s: None });
        self.duties
            .values_mut()
            .for_each(|duty| (duty.failures, duty.retry_at) = Default::default());
    }

    /// For chat from the relays.
    pub fn note_chat(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, incoming: &Incoming) {
        let is_passed = |scope: Scope| {
            let lots = Lot { scope, share: None }..=Lot { scope, share: Some(u8::MAX) };
            self.progress.range(lots).any(|(_, it)| incoming.event.created_at < it.next_s)
        };
        self.late.note_chat((core, fold, keys), incoming, is_passed);
    }

    pub fn is_on_duty(&self) -> bool {
        !self.duties.is_empty() && !self.lots.is_empty()
    }

    /// What we do unasked keeps no command waiting, unless followers are waiting for it.
    pub fn is_busy(&self) -> bool {
        !self.requests.is_empty() || self.late.is_busy() || self.shelf.is_giving()
    }

    pub fn drive(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        comparisons: &mut Comparisons,
        line: Line<'_>,
    ) {
        self.late.drive(core, fold, keys, std::mem::take(&mut comparisons.late_finds));
        self.refilled.append(&mut comparisons.refilled);
        self.end_rounds((core, fold, keys), comparisons);
        if !core.net.connections().eq(self.connections.0.iter().copied()) {
            if core.net.connections().any(|it| !self.connections.0.contains(&it)) {
                self.shelf.note_connection();
            }
            self.connections.0 = core.net.connections().collect();
            // A relay that keeps reconnecting must not put the rounds off for ever.
            if self.connections.1 + 2 * TALLIES_SETTLE <= core.io.now {
                self.connections.1 = core.io.now;
            }
        }
        let readable = claims::readable(core);
        if !(readable - std::mem::replace(&mut self.readable, readable)).is_empty() {
            self.duties.values_mut().for_each(|duty| duty.may_go_back = true);
        }
        self.deliver(core);
        let is_ready = fold.is_settled()
            && core.net.is_on_listed_relays()
            && core.net.open().len() >= core.net.majority();
        let is_concerned = |&scope: &Scope| fold.authority.member_count(scope) <= CROWD;
        if is_ready
            && (line(core, Scope::Community).is_some()
                || !self.requests.is_empty()
                || !self.refilled.is_empty()
                || fold.scopes.iter().any(is_concerned))
        {
            self.changed_s = self.last_change.second(core, fold);
            self.running = self.duties.values().filter(|duty| duty.round.is_some()).count();
            for &scope in &fold.scopes {
                if self.is_fresh(core)
                    && is_concerned(&scope)
                    && self.standby.entry(scope).or_default().poll(
                        (core, fold, keys),
                        scope,
                        self.changed_s,
                    )
                {
                    self.refilled.insert(scope);
                }
                let place = line(core, scope).filter(|&place| place < TALLY_SHARES.into());
                self.drive_scope((core, fold, keys), comparisons, scope, place);
            }
        }
        self.answer(core, fold);
    }

    /// Whether the time before the last change is still to be tallied.
    fn is_fresh(&self, core: &Core) -> bool {
        self.changed_s.saturating_add(CHANGES_TALLIED_S) > core.io.unix_s()
    }

    fn drive_scope(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        comparisons: &mut Comparisons,
        scope: Scope,
        place: Option<u32>,
    ) {
        let asking = self.requests.iter_mut().filter(|request| request.left.contains(&scope));
        // A request waits the few seconds in which messages can still be saved as they were before a change.
        let changed_s =
            Some(self.changed_s).filter(|&it| it <= core.io.unix_s().saturating_add(UNCITED_S));
        let until_s = planning::last_claimable(core).max(changed_s.unwrap_or(0));
        let asked_s = asking.map(|it| *it.until_s.get_or_insert(until_s)).max();
        let is_ours =
            place.is_some() || self.refilled.contains(&scope) || self.lots.contains_key(&scope);
        if asked_s.is_none() && !(is_ours && core.io.due(self.connections.1 + TALLIES_SETTLE)) {
            return;
        }
        let mut is_done = true;
        for lot in self.lots_of(core.io.now, fold, scope) {
            let is_routine = place.is_some_and(|place| lot.falls_to(place, self.stewards));
            if is_routine || asked_s.is_some() || self.refilled.contains(&scope) {
                is_done &=
                    self.drive_lot((core, fold, keys), comparisons, lot, is_routine, asked_s);
            } else if let Some(round) = self.duties.remove(&lot).and_then(|duty| duty.round) {
                // Stewards who connect together all take themselves for the first.
                round.cancel(core, comparisons);
            }
        }
        if is_done {
            self.refilled.remove(&scope);
            if place.is_none() {
                self.lots.remove(&scope);
            }
            self.requests.iter_mut().for_each(|request| _ = request.left.remove(&scope));
        }
    }

    fn lots_of(&mut self, now: Duration, fold: &Fold, scope: Scope) -> Vec<Lot> {
        let (due, lots) = self.lots.entry(scope).or_default();
        if *due <= now {
            (*due, *lots) = (now + TALLY_EVERY, Lot::all_of(fold, scope));
        }
        lots.clone()
    }

    /// Begins a round if one is due. Returns whether nothing is left to do but the routine.
    fn drive_lot(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        comparisons: &mut Comparisons,
        lot: Lot,
        is_routine: bool,
        asked_s: Option<u64>,
    ) -> bool {
        // A start has enough to do, and stewards who connect together have yet to hear of each other.
        let routine_at = core.io.now + TALLY_EVERY;
        let (changed_s, is_fresh) = (self.changed_s, self.is_fresh(core));
        let duty = self.duties.entry(lot).or_insert(Duty {
            routine_at,
            may_go_back: true,
            ..Duty::default()
        });
        if duty.round.is_some()
            || self.running + self.signed.len() >= TALLY_ROUNDS
            || self.signed.iter().any(|signed| signed.lot == lot)
            || !core.io.due(duty.retry_at)
        {
            return false;
        }
        if !self.progress.contains_key(&lot) {
            let unshared = self.progress.get(&Lot { share: None, ..lot }).cloned();
            self.progress.insert(lot, unshared.unwrap_or_default().keep_to(&lot.channels(fold)));
        }
        let progress = self.progress.entry(lot).or_default();
        let until = planning::last_claimable(core);
        let may_heed = core.io.due(self.caused.available_at(TALLIES_CAUSED));
        let is_behind = is_fresh && progress.signed_s <= changed_s;
        let owed_s = asked_s.filter(|&asked_s| progress.claimed_s <= asked_s);
        if owed_s.is_some_and(|owed_s| !core.io.due(planning::end_of(core, owed_s))) {
            return false;
        }
        // The next relay may be replaced within seconds, so the moment of a change is tallied as soon as it is over.
        let heeds = is_behind && may_heed;
        let is_unclaimed = heeds && progress.claimed_s <= changed_s && until < changed_s;
        let reaches_present =
            owed_s > Some(until) || is_unclaimed && core.io.due(planning::end_of(core, changed_s));
        let is_imminent = is_unclaimed
            && changed_s <= core.io.unix_s().saturating_add(DATE_AHEAD_S).saturating_add(1);
        let is_urgent = owed_s.is_some()
            || reaches_present
            || heeds
                && (duty.heeded_s != changed_s && !is_imminent
                    || core.io.due(planning::claimable_at(core, changed_s)));
        let goes_on = is_urgent || is_routine && core.io.due(duty.routine_at);
        let may_go_back =
            asked_s.is_some() || duty.may_go_back && may_heed && core.io.due(duty.go_back_at);
        if !goes_on && !may_go_back {
            return !is_behind && !duty.may_go_back;
        }
        let (channels, outlook) =
            (lot.channels(fold), self.outlooks.of(core, fold, keys, lot.scope));
        if planning::is_outdated(fold, progress, &outlook.sight, &channels) {
            debug!(?lot, "an old epoch or channel has turned up, so tallying begins again");
            (*progress, duty.has_kept_up) = (Progress::default(), false);
        }
        let last = if reaches_present { core.io.unix_s().saturating_sub(1) } else { until };
        let plan = if goes_on && progress.next_s <= last {
            duty.heeded_s = changed_s;
            let is_daily =
                progress.next_s > 0 && progress.signed_s.saturating_add(SILENCES_SIGNED_S) <= until;
            Some(Plan {
                kind: if duty.has_kept_up { Kind::KeepingUp } else { Kind::Returning },
                seconds: progress.next_s..=last,
                settled: until,
                sources: claims::readable(core),
                signs_silences: is_urgent || is_daily,
                is_asked: false,
            })
        } else if goes_on {
            // No second has become claimable since the last round, or the clock has gone back.
            duty.retry_at =
                planning::claimable_at(core, progress.next_s).min(core.io.now + TALLY_EVERY);
            return core.io.due(duty.retry_at);
        } else {
            let wanted_before =
                asked_s.map(|_| u64::MAX).or(is_fresh.then_some(changed_s.saturating_add(1)));
            duty.may_go_back = false;
            planning::going_back(core, fold, (progress, &outlook.sight), wanted_before.unwrap_or(0))
        };
        let Some(plan) = plan else { return !is_behind || asked_s.is_some() };
        let plan = Plan { is_asked: asked_s.is_some(), ..plan };
        debug!(?lot, ?plan, "tallying");
        self.running += 1;
        duty.round = Some(Round::begin(core, comparisons, (lot.scope, channels), outlook, plan));
        false
    }

    fn end_rounds(
        &mut self,
        (core, fold, keys): (&mut Core, &Fold, &Keys),
        comparisons: &mut Comparisons,
    ) {
        // Asking after many silent channels every minute would cost more than a steward's whole rest.
        let longest = (TALLY_EVERY * self.duties.len().div_ceil(2) as u32).min(LOOK_EVERY);
        for (&lot, duty) in &mut self.duties {
            if !fold.scopes.contains(&lot.scope) {
                duty.round.take().into_iter().for_each(|round| round.cancel(core, comparisons));
            }
            let Some(round) = duty.round.take_if(|round| round.is_over(core, comparisons)) else {
                continue;
            };
            let (kind, is_caused) =
                (round.plan.kind, round.plan.signs_silences && !round.plan.is_asked);
            let progress = self.progress.get(&lot).cloned().unwrap_or_default();
            let outcome =
                round.end((core, fold, keys), (comparisons, &mut self.outlooks), progress);
            if kind == Kind::Back {
                duty.failures_back = if outcome.is_some() { 0 } else { duty.failures_back + 1 };
                let waits =
                    duty.failures_back.checked_sub(1).map(|n| core.io.backoff(COMPARE_AGAIN, n));
                duty.go_back_at = core.io.now + waits.unwrap_or_default();
            }
            duty.may_go_back |= kind != Kind::KeepingUp || is_caused;
            let Some(outcome) = outcome else {
                duty.fail(core);
                continue;
            };
            let mut envelopes = Vec::new();
            if !outcome.tallies.is_empty() {
                let Some(tallier) = signing::tallier(core, fold, keys, lot.scope) else {
                    duty.fail(core);
                    continue;
                };
                envelopes.extend(
                    outcome.tallies.into_iter().map(|it| signing::seal(core, &tallier, it)),
                );
            }
            if is_caused {
                let bytes: usize = envelopes.iter().map(|envelope| envelope.frame.len()).sum();
                let read =
                    if kind == Kind::Back { 0 } else { outcome.cost.min(MOST_COMPARISON_BYTES) };
                self.caused.charge(
                    (bytes + read).min(MOST_COMPARISON_BYTES),
                    TALLIES_CAUSED,
                    core.io.now,
                );
            }
            if kind != Kind::Back {
                duty.silent_rounds = if outcome.has_found_any { 0 } else { duty.silent_rounds + 1 };
                duty.routine_at =
                    core.io.now + (TALLY_EVERY * (duty.silent_rounds + 1)).min(longest);
                duty.has_kept_up = true;
            }
            self.signed.push(Signed { lot, envelopes, progress: outcome.progress });
            core.io.raise(Change::Progress(Part::Replication));
        }
    }

    fn deliver(&mut self, core: &mut Core) {
        while (self.delivery.is_some() || self.shelf.drive(core))
            && let Some(first) = self.signed.first()
        {
            // A relay that takes one event a second has better uses for it.
            if self.delivery.is_none()
                && !first.envelopes.is_empty()
                && self.requests.is_empty()
                && is_throttled(&core.net, core.io.now)
            {
                return core.io.wake_at(core.io.now + THROTTLE_REMEMBERED);
            }
            let begin = || Delivery::begin(core, first.envelopes.clone(), core.net.open());
            let is_saved = match first.envelopes.is_empty() {
                true => true,
                false => match self.delivery.get_or_insert_with(begin).poll(core) {
                    Some(is_saved) => is_saved,
                    None => return,
                },
            };
            let Signed { lot, progress, envelopes } = self.signed.remove(0);
            let duty = self.duties.entry(lot).or_default();
            self.delivery = None;
            if is_saved {
                duty.failures = 0;
                self.shelf.keep(core, &envelopes);
                core.io.put(Key::Tallied(lot.scope, lot.share), &progress);
                self.progress.insert(lot, progress);
            } else {
                duty.fail(core);
            }
        }
    }

    fn answer(&mut self, core: &mut Core, fold: &Fold) {
        self.requests.retain_mut(|Request { task, left, .. }| {
            left.retain(|scope| fold.scopes.contains(scope));
            let mut duties = self.duties.iter().filter(|(lot, _)| left.contains(&lot.scope));
            let result = match duties.any(|(_, duty)| duty.failures > MOVE_RETRIES) {
                true => Err(Refusal::RefillUnfinished),
                false if left.is_empty() => Ok(Outcome::Saved(Vec::new())),
                false => return true,
            };
            core.io.emit(Event::Finished { task: *task, result });
            false
        });
    }
}

impl Duty {
    fn fail(&mut self, core: &mut Core) {
        self.retry_at = core.io.now + core.io.backoff(COMPARE_AGAIN, self.failures);
        (self.failures, self.heeded_s) = (self.failures + 1, 0);
    }
}
