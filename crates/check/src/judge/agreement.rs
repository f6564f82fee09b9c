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
    let mut by_heads: BTreeMap<&[Short], Vec<(u32, &Belief)>> = BTreeMap::new();
    for witness in case.honest() {
        for belief in &witness.beliefs {
            by_heads.entry(&belief.heads).or_default().push((witness.account, belief));
        }
    }
    // Each who left stopped at other heads, so Tidewater has hundreds of folds to make.
    let (log, held) = (case.log, Vec::from_iter(by_heads.keys().map(|heads| case.under(heads))));
    let by_the_rules =
        |held: Option<Events>| Some(State::by_the_rules(log, &Fold::new(log, held?)));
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

fn rollbacks(case: &Case<'_>, witness: &Witness, firm: &Events, tally: &mut Tally) {
    let account = witness.account;
    // A restart is no excuse, unless the disk was lost or put back.
    let remembers = |(life, at): (u32, Time), (later_life, later): (u32, Time)| {
        life == later_life || witness.presence.kept_disk(at, later)
    };
    let beliefs = witness.beliefs.array_windows();
    for [before, after] in beliefs.filter(|[a, b]| remembers((a.life, a.at), (b.life, b.at))) {
        if let (Some(had), Some(has)) = (case.under(&before.heads), case.under(&after.heads)) {
            let lost = had.difference(&has).find(|&event| firm.contains(event));
            tally.check(Promise::NoRollback, lost.is_none(), || {
                let lost = lost.map(|event| case.name(event)).unwrap_or_default();
                format!("by {} s account {account} had forgotten event {lost}", seconds(after.at))
            });
        }
    }
    let adoptions = witness.adoptions.array_windows();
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
    let due = case.log.newest(&known.ones().filter(due).collect::<Vec<_>>());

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
        let lacking = due.iter().find(|&&event| !held.contains(event));
        tally.check(Promise::Convergence, lacking.is_none(), || {
            let event = lacking.map(|&event| case.name(event)).unwrap_or_default();
            format!("account {account} still lacked event {event} at the end")
        });
        if repairable {
            let stuck = witness.presence.holds.last();
            let stuck =
                stuck.filter(|(during, _)| during.end == Time::MAX && during.start <= settled);
            tally.check(Promise::Convergence, stuck.is_none(), || {
                let (since, why) =
                    stuck.map(|(during, why)| (seconds(during.start), &**why)).unwrap_or_default();
                format!("account {account} could not send from {since} s to the end: {why}")
            });
        }
    }
}
