//! Rotations are few, are adopted soon, and end the use of the keys before them.

use std::collections::BTreeMap;

use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::Scope;

use super::Case;
use super::removal::is_forced;
use crate::limits::{BATCH, GRACE, LEAST_BATCH};
use crate::promise::{Promise, Tally};
use crate::record::{Order, Slice, Witness};
use crate::recorder::Run;
use crate::report::Observed;
use crate::rules::{Events, Fold, accounts};
use crate::{Reach, Time, seconds, short};

pub fn check(case: &Case<'_>, tally: &mut Tally, observed: &mut Observed) {
    let rotations: Vec<usize> =
        case.new_events().filter(|&event| case.log.rotated(event).is_some()).collect();
    // An insider can publish any number of void rotations that nobody adopts. An honest client's is work wasted.
    let is_epoch = |&&rotation: &&usize| {
        case.whole.counts(rotation)
            || !case.stage.is_insider(case.log.events[rotation].signer())
            || was_adopted(case, rotation)
    };
    let times =
        rotations.iter().filter(is_epoch).map(|&rotation| case.provenance(rotation).published);
    observed.rotations = times.filter(|&published| published >= 0).collect();

    let saved = |&rotation: &usize| Some((rotation, case.firmly_saved(rotation)?));
    let saved: Vec<(usize, Time)> = rotations.iter().filter_map(saved).collect();
    for &(rotation, at) in saved.iter().filter(|(rotation, _)| is_communal(case, *rotation)) {
        adoption(case, rotation, at, tally, observed);
    }
    let mut keys = Keys { case, saved, decisive: decisive(case), verdicts: BTreeMap::new() };
    for witness in case.honest() {
        witness.informed_runs().for_each(|run| keys.check(witness, run, tally));
    }
    batching(case, &rotations, &keys.decisive, tally);
}

/// Whether any honest client adopted a rotation. Of a private channel's, the record shows only who sealed under it.
fn was_adopted(case: &Case<'_>, rotation: usize) -> bool {
    case.honest().any(|witness| {
        let adopted = witness.adoptions.iter().map(|adoption| adoption.epoch);
        let sealed_under = witness.runs.iter().filter_map(|run| Some(short(&run.key.1?)));
        adopted.chain(sealed_under).any(|epoch| case.log.number(epoch) == Some(rotation))
    })
}

fn is_communal(case: &Case<'_>, event: usize) -> bool {
    case.log.rotated(event) == Some(Scope::Community)
}

fn adoption(
    case: &Case<'_>,
    rotation: usize,
    saved: Time,
    tally: &mut Tally,
    observed: &mut Observed,
) {
    let rotator = case.signer(rotation).and_then(|rotator| rotator.presence.at(saved));
    let side = match rotator.map(|spell| spell.reach) {
        Some(Reach::Connected { side }) => side,
        _ => 0,
    };
    for witness in case.honest().filter(|_| saved + GRACE <= case.stage.script().end) {
        let account = witness.account;
        let spell = witness.presence.attending(saved);
        if spell.is_none_or(|spell| spell.reach != Reach::Connected { side })
            || case.was_removed(account, Scope::Community, saved - GRACE..saved + GRACE, true)
            // Exceptions 1, 3 and 4.
            || witness.trust.was_misled(saved, saved + GRACE)
            || case.awaited_whole_log(witness, saved, saved + GRACE)
            || case.binds_from(witness, rotation, saved, saved + GRACE) != Some(saved)
        {
            continue;
        }
        let supersedes = |epoch| {
            is_communal(case, epoch)
                && case.whole.precedence(epoch) >= case.whole.precedence(rotation)
        };
        let adopted = witness
            .adoptions
            .iter()
            .find(|adoption| case.log.number(adoption.epoch).is_some_and(supersedes));
        let took = adopted.map_or(f64::INFINITY, |adoption| seconds((adoption.at - saved).max(0)));
        observed.adoptions.push((Slice::of(case.stage, account), took));
        tally.check(Promise::Adoption, took <= seconds(GRACE), || {
            let (rotation, saved) = (case.name(rotation), seconds(saved));
            format!("account {account} took {took} s to adopt epoch {rotation}, saved at {saved} s")
        });
    }
}

/// The events that can make a key unfit to use: rotations, successions, and whatever names someone who was ever granted a rank.
fn decisive(case: &Case<'_>) -> Events {
    let mut events = case.log.closure([]);
    for event in case.whole.held.ones() {
        match case.log.action(event) {
            Action::Rotate { .. } | Action::Succeed { .. } => events.insert(event),
            Action::Grant { to, .. } => events.extend(case.log.naming(*to).iter().copied()),
            _ => {}
        }
    }
    events
}

struct Keys<'a> {
    case: &'a Case<'a>,
    saved: Vec<(usize, Time)>,
    decisive: Events,
    /// By the key's epochs, and the decisive events that the sender knew beyond them.
    verdicts: BTreeMap<(Vec<usize>, Vec<usize>), Option<&'static str>>,
}

impl Keys<'_> {
    fn check(&mut self, witness: &Witness, run: &Run, tally: &mut Tally) {
        let (case, account, at) = (self.case, witness.account, seconds(run.last));
        tally.count(Promise::NoStaleKey, run.count);
        let epochs = [Some(run.key.0), run.key.1].into_iter().flatten();
        let epochs = epochs.map(|id| {
            case.log.number(short(&id)).filter(|&event| case.log.rotated(event).is_some())
        });
        let Some(epochs) = epochs.collect::<Option<Vec<usize>>>() else {
            return tally.violate(Promise::NoStaleKey, || {
                format!(
                    "at {at} s account {account} sealed under an epoch that was never published"
                )
            });
        };
        let names =
            || epochs.iter().map(|&epoch| case.name(epoch)).collect::<Vec<_>>().join(" and ");
        if let Some(why) = self.known_to_be_unfit(&epochs, run) {
            tally.violate(Promise::NoStaleKey, || {
                format!(
                    "at {at} s account {account} sealed under epoch {}, which it knew {why}",
                    names()
                )
            });
        } else if let Some(removal) = fallen_behind(case, epochs[0], witness, run.last) {
            tally.violate(Promise::NoStaleKey, || {
                let (epoch, removal) = (names(), case.name(removal));
                format!("at {at} s account {account} sealed under epoch {epoch}, having once held a key after removal {removal}")
            });
        } else if let Some((rotation, saved)) = self.long_superseded(&epochs, witness, run.last) {
            tally.violate(Promise::NoStaleKey, || {
                let (epoch, rotation, saved) = (names(), case.name(rotation), seconds(saved));
                format!("at {at} s account {account} sealed under epoch {epoch}, though {rotation} was saved at {saved} s")
            });
        }
    }

    /// Judges the key by the events that the sender itself had folded.
    fn known_to_be_unfit(&mut self, epochs: &[usize], run: &Run) -> Option<&'static str> {
        let log = self.case.log;
        let heads = run.heads.iter().filter_map(|&head| log.number(head));
        let known = log.closure(heads.chain(epochs.iter().copied()));
        let before = log.closure([epochs[0]]);
        let news: Vec<usize> =
            known.difference(&before).filter(|&event| self.decisive.contains(event)).collect();
        if news.is_empty() {
            return None;
        }
        *self.verdicts.entry((epochs.to_vec(), news)).or_insert_with(|| {
            let fold = Fold::new(log, known);
            let current = |&epoch: &usize| {
                log.rotated(epoch).and_then(|scope| fold.epoch(scope)) == Some(epoch)
            };
            if !epochs.iter().all(current) {
                Some("was not the current one")
            } else {
                (!fold.is_sendable()).then_some("was not sendable")
            }
        })
    }

    /// A later rotation that the sender had had its time to learn of.
    fn long_superseded(
        &self,
        epochs: &[usize],
        sender: &Witness,
        at: Time,
    ) -> Option<(usize, Time)> {
        let Case { log, whole, .. } = self.case;
        let supersedes = |rotation, epoch| {
            log.rotated(rotation) == log.rotated(epoch)
                && whole.precedence(rotation) > whole.precedence(epoch)
        };
        self.saved.iter().copied().find(|&(rotation, saved)| {
            self.case.binds_from(sender, rotation, saved, at).is_some_and(|from| from + GRACE < at)
                && epochs.iter().any(|&epoch| supersedes(rotation, epoch))
                && could_know(self.case, sender, at)
        })
    }
}

/// A standing removal that an epoch which the sender adopted earlier is after, and this one is not.
fn fallen_behind(case: &Case<'_>, epoch: usize, sender: &Witness, at: Time) -> Option<usize> {
    let Case { log, whole, .. } = case;
    let stands = |removal: usize| {
        let stands_for = |account| {
            whole.standing_removals(Scope::Community, account).any(|other| other == removal)
        };
        accounts(log.action(removal)).into_iter().any(stands_for) && whole.is_firm(removal)
    };
    let adopted = sender
        .adoptions
        .iter()
        .filter(|adoption| adoption.at < at && sender.presence.kept_disk(adoption.at, at))
        .filter(|adoption| !sender.trust.was_misled(adoption.at, adoption.at));
    let mut rivals = adopted
        .filter_map(|adoption| log.number(adoption.epoch))
        .filter(|&earlier| !log.in_past(earlier, epoch));
    rivals.find_map(|earlier| {
        log.past(earlier).difference(log.past(epoch)).find(|&event| stands(event))
    })
}

/// Whether a sender's quorum must have included an honest relay that has whatever was saved.
pub fn could_know(case: &Case<'_>, sender: &Witness, at: Time) -> bool {
    let (stage, script) = (case.stage, case.stage.script());
    let whole = |time| {
        sender.presence.at(time).is_some_and(|spell| spell.is_whole() && spell.during.end >= at)
    };
    let shared_by_majorities = 2 * stage.majority() - stage.relays();
    if stage.has_small_quorum() {
        return whole(at - GRACE);
    }
    // Just after a heal, a sender may not yet have reconnected to the relays of the other side. One that has started
    // since has had every relay in reach from the first.
    let reconnecting =
        |&heal: &Time| (heal..heal + GRACE).contains(&at) && !sender.presence.started_in(heal..at);
    script.unreliable_relays.len() < shared_by_majorities
        || whole(at) && !script.heals.iter().any(reconnecting)
}

/// Of two rotations in a row that do nothing but lock plain members out, the second waits for its batch,
/// unless it answers a removal that came after a quiet time.
fn batching(case: &Case<'_>, rotations: &[usize], decisive: &Events, tally: &mut Tally) {
    let log = case.log;
    // Gives the epoch that such a rotation follows.
    let only_locks_out = |rotation: usize| {
        let published = case.provenance(rotation).published;
        let rotator = case.signer(rotation).filter(|_| case.firmly_saved(rotation).is_some())?;
        let previous = Fold::before(log, rotation).epoch(Scope::Community)?;
        let since: Vec<usize> = log.past(rotation).difference(&log.closure([previous])).collect();
        let removes = |event| matches!(log.action(event), Action::Ban { .. } | Action::Kick { .. });
        let is_urgent = |event| match log.action(event) {
            Action::Rotate { scope, .. } => *scope == Scope::Community,
            action @ (Action::Admit { .. } | Action::Grant { .. }) => {
                let mut removals = accounts(action)
                    .into_iter()
                    .flat_map(|key| case.whole.removals(Scope::Community, key));
                removals.any(|removal| log.in_past(removal, event))
            }
            _ => decisive.contains(event),
        };
        let ordered = |&(at, order): &(Time, Order)| order == Order::Rotate && at <= published;
        (is_communal(case, rotation)
            && !case.stage.is_insider(log.events[previous].signer())
            && !rotator.orders.iter().any(ordered)
            && since.iter().any(|&event| removes(event))
            && !since.iter().any(|&event| is_urgent(event)))
        .then_some(previous)
    };
    let plain: BTreeMap<usize, usize> = rotations
        .iter()
        .filter_map(|&rotation| Some((rotation, only_locks_out(rotation)?)))
        .collect();
    for (&rotation, &previous) in &plain {
        let published = case.provenance(rotation).published;
        let gap = published.saturating_sub(case.provenance(previous).published);
        let quiet_before = |removal: usize| {
            let at = case.provenance(removal).published;
            let earlier = log.past(previous).ones().filter(|&event| is_forced(log.action(event)));
            earlier
                .map(|event| case.provenance(event).published)
                .all(|earlier| earlier <= at - LEAST_BATCH)
        };
        let mut removals = log
            .past(rotation)
            .difference(log.past(previous))
            .filter(|&event| is_forced(log.action(event)));
        // A steward that has just arrived, or is cut off, cannot tell when the removals came.
        let spell = case.signer(rotation).and_then(|rotator| rotator.presence.at(published));
        let just_started = spell.is_some_and(|spell| {
            spell.reach == Reach::Away || spell.during.start > (published - BATCH).max(0)
        });
        // One by sitting staff whose past is withheld is in no log, and holds sends until a steward rotates past it.
        let provoked = case.archive.events.values().any(|(event, provenance)| {
            matches!(event.action(), Action::Rotate { .. })
                && log.number(short(&event.id().0)).is_none()
                && event.under().and_then(|grant| log.number(short(&grant.0))).is_some_and(
                    |grant| {
                        let ends_later = |&ending: &usize| {
                            case.provenance(ending).published + GRACE > provenance.published
                        };
                        accounts(log.action(grant)) == [event.signer()]
                            && matches!(log.action(grant), Action::Grant { .. })
                            && case.whole.is_authorised(grant)
                            && case.whole.endings(grant).iter().all(ends_later)
                    },
                )
                && (published - BATCH..=published).contains(&provenance.published)
        });
        let batched = !plain.contains_key(&previous)
            || gap >= LEAST_BATCH
            || just_started
            || provoked
            || removals.any(quiet_before);
        tally.check(Promise::BansBatch, batched, || {
            let (rotation, previous) = (case.name(rotation), case.name(previous));
            format!(
                "epoch {rotation} came {} s after {previous}, and both were only for removals",
                seconds(gap)
            )
        });
    }
}
