//! Clients agree with each other and with the rules, never go back, and end up knowing the same.

use std::collections::BTreeMap;

use folkmoot_protocol::ids::Scope;
use rayon::prelude::*;

use super::Case;
use crate::belief::{Belief, State};
use crate::limits::GRACE;
use crate::promise::{Promise, Tally};
use crate::record::Witness;
use crate::rules::{Events, Fold};
use crate::{Short, Time, seconds};

pub fn check(case: &Case<'_>, tally: &mut Tally) {
    states(case, tally);
    let mut firm = case.log.closure([]);
    firm.extend(case.whole.held.ones().filter(|&event| case.whole.is_firm(event)));
    case.honest().for_each(|witness| rollbacks(case, witness, &firm, tally));
    convergence(case, &firm, tally);
}

fn states(case: &Case<'_>, tally: &mut Tally) {
    let mut by_heads: BTreeMap<_, Vec<(u32, &Belief)>> = BTreeMap::new();
    for witness in case.honest() {
        for belief in witness.beliefs.iter().filter(|belief| !is_misled(witness, belief)) {
            by_heads
                .entry((&belief.heads, belief.base))
                .or_default()
                .push((witness.account, belief));
        }
    }
    // Each who left stopped at other heads, so Tidewater has hundreds of folds to make.
    let held = Vec::from_iter(by_heads.keys().map(|&(heads, base)| (case.under(heads), base)));
    let (log, accounts) = (case.log, &case.stage.script().accounts);
    let by_the_rules = |(held, base): (Option<Events>, Option<Short>)| {
        let fold = Fold::new(log, held?);
        Some(match base {
            Some(base) => State::by_the_rules_from(log.number(base)?, log, &fold, accounts),
            None => State::by_the_rules(log, &fold),
        })
    };
    let right: Vec<_> = held.into_par_iter().map(by_the_rules).collect();
    for (beliefs, right) in by_heads.into_values().zip(right) {
        let (first, Belief { state: agreed, .. }) = beliefs[0];
        for (account, Belief { state, .. }) in &beliefs[1..] {
            tally.check(Promise::SameState, state == agreed, || {
                let parts = state.differences(agreed);
                format!(
                    "accounts {first} and {account} held the same events, and differed on {parts}"
                )
            });
        }
        // A signer holds its own event for a moment before it is on the wire.
        let Some(right) = right else { continue };
        for (account, Belief { state, at, .. }) in beliefs {
            tally.check(Promise::Authority, *state == right, || {
                let (at, parts) = (seconds(*at), state.differences(&right));
                format!("at {at} s account {account} differed from the rules on {parts}")
            });
        }
    }
}

/// Exception 1.
fn is_misled(witness: &Witness, belief: &Belief) -> bool {
    belief.base.is_some() && witness.trust.was_misled(belief.at, belief.at)
}

fn rollbacks(case: &Case<'_>, witness: &Witness, firm: &Events, tally: &mut Tally) {
    let account = witness.account;
    // A restart is no excuse, unless the disk was lost or put back.
    let remembers = |(life, at): (u32, Time), (later_life, later): (u32, Time)| {
        life == later_life || witness.presence.kept_disk(at, later)
    };
    let beliefs = Vec::from_iter(witness.beliefs.iter().filter(|it| !is_misled(witness, it)));
    let beliefs = beliefs.array_windows();
    for [before, after] in beliefs.filter(|[a, b]| remembers((a.life, a.at), (b.life, b.at))) {
        if let (Some(had), Some(has)) = (case.under(&before.heads), case.under(&after.heads)) {
            let lost = had.difference(&has).find(|&event| firm.contains(event));
            tally.check(Promise::NoRollback, lost.is_none(), || {
                let lost = lost.map(|event| case.name(event)).unwrap_or_default();
                format!("by {} s account {account} had forgotten event {lost}", seconds(after.at))
            });
        }
    }
    let adoptions = witness.adoptions.iter().filter(|it| !witness.trust.was_misled(it.at, it.at));
    let adoptions = Vec::from_iter(adoptions);
    let adoptions = adoptions.array_windows();
    for [before, after] in adoptions.filter(|[a, b]| remembers((a.life, a.at), (b.life, b.at))) {
        let epoch = |id| case.log.number(id).filter(|&event| case.log.rotated(event).is_some());
        let left = epoch(before.epoch).filter(|&left| firm.contains(left));
        if let Some((left, entered)) = left.zip(epoch(after.epoch)) {
            let forward = case.whole.precedence(left) <= case.whole.precedence(entered);
            tally.check(Promise::NoRollback, forward, || {
                let (at, left, entered) = (seconds(after.at), case.name(left), case.name(entered));
                format!("at {at} s account {account} went back from epoch {left} to {entered}")
            });
        }
    }
}

/// Every member that is connected at the end holds whatever any of them holds and whatever was saved, but for the
/// very latest, and can send.
fn convergence(case: &Case<'_>, firm: &Events, tally: &mut Tally) {
    let script = case.stage.script();
    let settled = script.end - GRACE;
    let present = |witness: &&Witness| {
        witness.presence.stays_from(settled)
            && case.whole.is_member(Scope::Community, case.key(witness.account))
    };
    let last_held = |witness: &Witness| {
        let last = witness.beliefs.last().filter(|belief| belief.at >= settled);
        last.map(|belief| belief.heads.iter().filter_map(|&head| case.log.number(head)).collect())
    };
    let members: Vec<(&Witness, Option<Vec<usize>>)> =
        case.honest().filter(present).map(|witness| (witness, last_held(witness))).collect();

    let saved = firm.ones().filter(|&event| {
        let acks = case.provenance(event).acks;
        case.firmly_saved(event).is_some()
            && (0..case.stage.relays())
                .any(|relay| acks >> relay & 1 == 1 && case.stage.is_reliable(relay))
    });
    let known = case
        .log
        .closure(members.iter().flat_map(|(_, heads)| heads).flatten().copied().chain(saved));
    let due =
        |&event: &usize| case.provenance(event).published <= settled && case.whole.counts(event);
    let due = Events::from_iter(known.ones().filter(due));

    let repairable = case.had_steward(settled - GRACE..script.end);
    for (witness, heads) in members {
        let account = witness.account;
        let Some(heads) = heads else {
            tally.check(Promise::Convergence, false, || {
                format!("account {account} was not running at the end")
            });
            continue;
        };
        let held = case.log.closure(heads);
        let hold = witness.presence.holds.last().filter(|(during, _)| during.end == Time::MAX);
        // Exceptions 3 and 4.
        if case.awaited_whole_log(witness, script.end, script.end) {
            continue;
        }
        let binds = |&event: &usize| {
            let from = case.binds_from(witness, event, settled, script.end);
            from.is_some_and(|from| from <= settled)
        };
        let lacking = due.difference(&held).find(binds);
        tally.check(Promise::Convergence, lacking.is_none(), || {
            let event = lacking.map(|event| case.name(event)).unwrap_or_default();
            format!("account {account} still lacked event {event} at the end")
        });
        if repairable {
            let stuck = hold.filter(|(during, _)| during.start <= settled);
            tally.check(Promise::Convergence, stuck.is_none(), || {
                let (since, why) =
                    stuck.map(|(during, why)| (seconds(during.start), &**why)).unwrap_or_default();
                format!("account {account} could not send from {since} s to the end: {why}")
            });
        }
    }
}
