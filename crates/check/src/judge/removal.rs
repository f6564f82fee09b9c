//! The removed are silenced at once, and locked out soon after.

use std::collections::BTreeMap;

use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::{MemberKey, Scope};

use super::Case;
use super::epochs::could_know;
use crate::histogram::Code;
use crate::limits::{BATCH, GRACE, LOCKOUT};
use crate::promise::{Promise, Tally};
use crate::record::{LastShown, Order, Sighting, Slice, Spread};
use crate::report::{Lockout, Observed};
use crate::rules::{Fold, accounts, removes};
use crate::{SECOND, Short, Time, seconds, short};

/// Bans that one step gives to several moderators reach them this close together, and none is before the others.
const TOGETHER: Time = SECOND / 10;

pub fn check(
    case: &Case<'_>,
    bans: &[((Short, Slice), Spread)],
    tally: &mut Tally,
    observed: &mut Observed,
) {
    silence(case, tally);
    let forced = case.new_events().filter(|&event| is_forced(case.log.action(event)));
    let asked: BTreeMap<usize, Time> =
        forced.map(|removal| (removal, asked_at(case, removal))).collect();
    for ((id, slice), spread) in bans {
        let ban = case.log.number(*id).filter(|&ban| case.firmly_saved(ban).is_some());
        let Some((ban, &asked)) = ban.and_then(|ban| Some((ban, asked.get(&ban)?))) else {
            continue;
        };
        if case
            .signer(ban)
            .and_then(|signer| signer.presence.at(asked))
            .is_some_and(|spell| spell.is_whole())
        {
            let silences = observed.silences.entry(*slice).or_default();
            for (later, count) in spread.later.counts() {
                silences.add(Some(Code::of(spread.first + later - asked)), count);
            }
            silences.add(None, spread.later.infinite());
        }
    }
    lockouts(case, &asked, tally, observed);
}

/// A ban, or a kick that the account did not ask for.
pub fn is_forced(action: &Action) -> bool {
    removes(action, Scope::Community) && !matches!(action, Action::Kick { left: true, .. })
}

/// When a removal's signer was first asked for it.
fn asked_at(case: &Case<'_>, removal: usize) -> Time {
    let published = case.provenance(removal).published;
    let orders = case.signer(removal).map_or(&[][..], |signer| &signer.orders);
    let order = |target: MemberKey| {
        orders
            .iter()
            .rfind(|&&(at, order)| at <= published && order == Order::Ban(short(&target.0)))
    };
    accounts(case.log.action(removal))
        .into_iter()
        .filter_map(order)
        .map(|&(at, _)| at)
        .min()
        .unwrap_or(published)
}

fn silence(case: &Case<'_>, tally: &mut Tally) {
    let Case { log, whole, .. } = case;
    let silences = |removal, author, at| {
        let known = |later| case.provenance(later).published <= at;
        // A reader is right to believe a readmission until it hears why that is void.
        let seemed_to_readmit = |&later: &usize| {
            matches!(log.action(later), Action::Admit { .. } | Action::Grant { .. })
                && known(later)
                && at <= case.doubted_until(later)
                && !whole.is_authorised(later)
                && Fold::new(log, log.closure([later, removal])).is_member(Scope::Community, author)
        };
        whole.is_firm(removal)
            && whole.counts_against(removal, author)
            && !case.readmitted(author, Scope::Community, removal, known)
            && !log.naming(author).iter().any(seemed_to_readmit)
    };
    for &Sighting { reader, author, at, despite } in &case.record.sightings {
        let Some((author, removal)) = case.named(author).zip(case.log.number(despite)) else {
            continue;
        };
        if silences(removal, author, at) {
            tally.violate(Promise::Silence, || {
                let (at, removal) = (seconds(at), case.name(removal));
                format!("at {at} s account {reader} showed a message by {author:.8}, having folded removal {removal}")
            });
        }
    }
    for (&author, &LastShown { at, reader, written, removed }) in &case.record.last_shown {
        let Some(author) = case.named(author) else { continue };
        for removal in case.whole.removals(Scope::Community, author) {
            let Some(saved) =
                case.firmly_saved(removal).filter(|_| is_forced(case.log.action(removal)))
            else {
                continue;
            };
            let from = case.witness(reader).and_then(|it| case.binds_from(it, removal, saved, at));
            let is_early = from.is_none_or(|from| at <= from + GRACE);
            tally.check(Promise::Silence, is_early || !silences(removal, author, at), || {
                let (at, removal) = (seconds(at), case.name(removal));
                let (written, saved) = (seconds(written), seconds(saved));
                let removed = removed.map_or("never".into(), |at| format!("at {} s", seconds(at)));
                format!(
                    "at {at} s account {reader} showed a message of {written} s by {author:.8}, long after removal \
                     {removal} was saved at {saved} s. It folded one {removed}"
                )
            });
        }
    }
}

fn lockouts(
    case: &Case<'_>,
    asked: &BTreeMap<usize, Time>,
    tally: &mut Tally,
    observed: &mut Observed,
) {
    // For each epoch, the last sealing under it by anyone, and by a sender who was in a position to know better.
    let mut last_used: BTreeMap<usize, [Time; 2]> = BTreeMap::new();
    for witness in case.honest() {
        for run in witness.informed_runs() {
            if let Some(epoch) = case.log.number(short(&run.key.0)) {
                let [by_anyone, knowingly] = last_used.entry(epoch).or_insert([Time::MIN; 2]);
                *by_anyone = run.last.max(*by_anyone);
                if could_know(case, witness, run.last) {
                    *knowingly = run.last.max(*knowingly);
                }
            }
        }
    }
    for (&removal, &at) in asked {
        let Some(saved) = case.firmly_saved(removal) else { continue };
        let targets = accounts(case.log.action(removal));
        let near = |(&other, &other_at): (&usize, &Time)| {
            let others = || accounts(case.log.action(other));
            (at - BATCH..=at + TOGETHER).contains(&other_at)
                && others() != targets
                && others().iter().any(|&target| case.whole.counts_against(other, target))
        };
        let isolated = !asked.iter().any(near);
        let had_steward = case.had_steward(saved..saved + LOCKOUT);
        for &target in targets.iter().filter(|&&target| case.whole.counts_against(removal, target))
        {
            let open =
                || last_used.iter().filter(|&(&epoch, _)| !locks_out(case, epoch, removal, target));
            let [by_anyone, knowingly] =
                [0, 1].map(|by| open().map(|(_, last)| last[by]).max().unwrap_or(Time::MIN));
            if matches!(case.log.action(removal), Action::Ban { .. }) {
                observed
                    .lockouts
                    .push(Lockout { isolated, seconds: seconds(by_anyone.max(at) - at) });
            }
            if had_steward {
                tally.check(Promise::Lockout, knowingly <= saved + LOCKOUT, || {
                    let (saved, last) = (seconds(saved), seconds(knowingly));
                    format!("{target:.8} was removed at {saved} s, and could read what was sealed at {last} s")
                });
            }
        }
    }
}

/// An account is taken to have every key that is not after its removal. That it has no other is for `secrecy`.
fn locks_out(case: &Case<'_>, epoch: usize, removal: usize, account: MemberKey) -> bool {
    let Case { log, whole, .. } = case;
    let admissions = || whole.admissions(Scope::Community, account);
    let undone = |other| admissions().any(|admission| log.in_past(other, admission));
    log.in_past(removal, epoch)
        || admissions().next().is_none()
        || whole
            .removals(Scope::Community, account)
            .any(|other| log.in_past(other, epoch) && !undone(other))
}
