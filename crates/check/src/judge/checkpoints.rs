//! A newcomer takes only a warranted voucher's word, and names him if he lied. The other checks ask here what she is excused until then.
//!
//! The exceptions have the numbers that `docs/security/promises.md` gives them. The sixth needs no code, since
//! nobody is owed what is sent within 10 s of their readmission.

use std::collections::BTreeMap;

use folkmoot_protocol::control::{Action, Extension, Rank, Value};
use folkmoot_protocol::ids::{MemberKey, Scope};

use super::Case;
use super::epochs::could_know;
use crate::limits::{CATCH_UP, GRACE, LOG_BYTES_PER_S, PACED_LOG_BYTES_PER_S, VERIFYING};
use crate::promise::{Promise, Tally};
use crate::record::Witness;
use crate::recorder::Reliance;
use crate::rules::{Events, Log, removes};
use crate::{SECOND, Short, Time, seconds, short};

/// What a client can know that begins at one rotation.
#[derive(Debug)]
pub struct Base {
    event: usize,
    /// The events that are not in its past, and that cite what is, themselves or through others.
    unplaceable: Events,
    /// Of the events in its past, which verifying reads.
    bytes: Time,
}

/// Each that an honest client went by. A liar's may never have been published.
pub fn bases<'a>(log: &Log, witnesses: impl Iterator<Item = &'a Witness>) -> BTreeMap<Short, Base> {
    let mut bases = BTreeMap::new();
    for reliance in witnesses.flat_map(|witness| &witness.trust.reliances) {
        let Some(event) = log.number(reliance.base) else { continue };
        bases.entry(reliance.base).or_insert_with(|| {
            let mut unplaceable = Events::default();
            for later in log.closure(0..log.events.len()).difference(&log.closure([event])) {
                let parents = log.events[later].parents().iter();
                let mut parents = parents.filter_map(|parent| log.number(short(&parent.0)));
                if parents.any(|it| log.in_past(it, event) || unplaceable.contains(it)) {
                    unplaceable.insert(later);
                }
            }
            let bytes = log.closure([event]).ones().map(|it| log.events[it].size() as Time).sum();
            Base { event, unplaceable, bytes }
        });
    }
    bases
}

impl Base {
    /// It races the base and is dated before it, so it looks like one of its past.
    fn hides(&self, case: &Case<'_>, event: usize) -> bool {
        let date = |event: usize| case.log.events[event].at();
        self.unplaceable.contains(event) && date(event) <= date(self.event)
    }

    /// The events that spoil the checkpoint: those by anyone who ever had a term that can be neither placed nor overlooked.
    fn spoilers(&self, case: &Case<'_>) -> impl Iterator<Item = usize> {
        self.unplaceable.ones().filter(move |&event| {
            !self.hides(case, event) && case.whole.rank_of(event) > Rank::MEMBER
        })
    }

    /// When the last of those that were published by then was.
    fn last_spoiled(&self, case: &Case<'_>, by: Time) -> Option<Time> {
        let published = self.spoilers(case).map(|event| case.provenance(event).published);
        published.filter(|&at| at <= by).max()
    }
}

impl Case<'_> {
    fn bases_of(&self, witness: &Witness, from: Time, to: Time) -> impl Iterator<Item = &Base> {
        witness.trust.between(from, to).filter_map(|it| self.bases.get(&it.base))
    }

    /// Exception 3: whether a spoiled checkpoint held her at some time from `from` to `to`, and for no longer than the whole log takes.
    pub fn awaited_whole_log(&self, witness: &Witness, from: Time, to: Time) -> bool {
        let connected = witness.presence.at(from).map_or(Time::MIN, |spell| spell.during.start);
        let holds = witness.presence.holds.iter().map(|(during, _)| during);
        holds.filter(|hold| hold.start <= to && from <= hold.end).any(|hold| {
            self.bases_of(witness, from, to).any(|base| {
                let takes = CATCH_UP + GRACE + base.bytes * SECOND / LOG_BYTES_PER_S;
                let spoiled = base.last_spoiled(self, to);
                spoiled.is_some_and(|at| from <= at.max(hold.start).max(connected) + takes)
            })
        })
    }

    /// Exception 4: from when an event that was `saved` sets her deadlines, as she stood at `at`. Nothing if it sets none.
    pub fn binds_from(
        &self,
        witness: &Witness,
        event: usize,
        saved: Time,
        at: Time,
    ) -> Option<Time> {
        let Some(base) = self.bases_of(witness, at, at).find(|base| base.hides(self, event)) else {
            return Some(saved);
        };
        let citing = base.spoilers(self).filter(|&later| self.log.in_past(event, later));
        citing.filter_map(|later| self.provenance(later).saved).min().map(|cited| cited.max(saved))
    }

    /// Exception 5: whether a message is beyond one who went by a checkpoint at some time from `from` to `to`.
    pub fn is_beyond_checkpoint(
        &self,
        reader: &Witness,
        message: u32,
        from: Time,
        to: Time,
    ) -> bool {
        let planned = self.stage.planned(message);
        let epoch = self.sent(message).and_then(|sent| self.log.number(short(&sent.key?.0)));
        self.bases_of(reader, from, to).any(|base| match epoch {
            _ if self.scope(planned) != Scope::Community => true,
            Some(epoch) => self.log.in_past(epoch, base.event) || base.hides(self, epoch),
            None => planned.at < self.stage.claimed(self.log.events[base.event].at()),
        })
    }
}

pub fn check(case: &Case<'_>, tally: &mut Tally) {
    let warrants = warrants(case);
    for witness in case.honest() {
        let account = witness.account;
        for reliance in &witness.trust.reliances {
            let is_warranted = was_warranted(case, &warrants, witness, reliance);
            let is_real = reliance.is_false || case.bases.contains_key(&reliance.base);
            tally.check(Promise::Authority, is_warranted && is_real, || {
                let at = seconds(reliance.during.start);
                format!("at {at} s account {account} took a checkpoint that no warranted voucher had offered")
            });
            verifying(case, witness, reliance, tally);
        }
        for belief in &witness.beliefs {
            let mut reliances = witness.trust.between(belief.at, belief.at);
            if belief.base.is_some_and(|base| !reliances.any(|it| it.base == base)) {
                tally.violate(Promise::Authority, || {
                    let at = seconds(belief.at);
                    format!("at {at} s account {account} went by a checkpoint, and did not say so")
                });
            }
        }
        naming(case, witness, tally);
    }
}

/// The exceptions end: she verifies once she has been connected for long enough at a stretch.
fn verifying(case: &Case<'_>, witness: &Witness, reliance: &Reliance, tally: &mut Tally) {
    let bytes = case.bases.get(&reliance.base).map_or(0, |base| base.bytes);
    let takes = VERIFYING + bytes * SECOND / PACED_LOG_BYTES_PER_S;
    let spells = witness.presence.spells.iter().filter(|spell| spell.is_whole());
    let mut deadlines = spells.filter_map(|spell| {
        let due = spell.during.start.max(reliance.during.start) + takes;
        (due <= spell.during.end.min(case.stage.script().end)).then_some(due)
    });
    if let Some(due) = deadlines.next() {
        tally.check(Promise::Convergence, reliance.during.end <= due, || {
            let (account, due) = (witness.account, seconds(due));
            format!("account {account} had not verified its checkpoint by {due} s")
        });
    }
}

/// Exception 1 has its price: once she has verified, she names a voucher if and only if one has lied to her.
fn naming(case: &Case<'_>, witness: &Witness, tally: &mut Tally) {
    let mut since = Time::MIN;
    for &(at, named) in &witness.trust.verdicts {
        let lies =
            || witness.trust.reliances.iter().filter(|it| it.is_false && it.during.start <= at);
        let is_unanswered = |it: &Reliance| {
            since < it.during.end && witness.presence.kept_disk(it.during.start + 1, at)
        };
        let is_right = match named {
            Some(named) => lies().any(|it| it.voucher == named),
            None => !lies().any(is_unanswered),
        };
        tally.check(Promise::Authority, is_right, || {
            let (account, at) = (witness.account, seconds(at));
            match named.map(|named| case.named(named)) {
                Some(Some(key)) => {
                    format!("at {at} s account {account} wrongly called {key:.8} a liar")
                }
                Some(None) => format!("at {at} s account {account} called a stranger a liar"),
                None => format!(
                    "at {at} s account {account} verified, and did not name its lying voucher"
                ),
            }
        });
        since = at;
    }
}

/// The owner's edits that name the vouchers, each with those whom it names.
fn warrants(case: &Case<'_>) -> Vec<(usize, Vec<Short>)> {
    let warrant = |event: usize| {
        let Action::Edit { edits } = case.log.action(event) else { return None };
        let edit = edits.iter().find(|edit| edit.field == Extension::WARRANT.field())?;
        let Value::Plain(text) = &edit.value else { return None };
        let keys = text.lines().skip(2).filter_map(|line| line.parse::<MemberKey>().ok());
        case.whole.is_authorised(event).then(|| (event, keys.map(|key| short(&key.0)).collect()))
    };
    case.whole.held.ones().filter_map(warrant).collect()
}

/// Whether a warrant names the voucher, and had not long been replaced or outlived his term when she started.
fn was_warranted(
    case: &Case<'_>,
    warrants: &[(usize, Vec<Short>)],
    witness: &Witness,
    reliance: &Reliance,
) -> bool {
    let began = reliance.during.start;
    // A restored disk has a checkpoint that was judged when it was first taken.
    let same = |it: &&Reliance| (it.voucher, it.base) == (reliance.voucher, reliance.base);
    let began = witness.trust.reliances.iter().find(same).map_or(began, |it| it.during.start);
    let started = witness.presence.last_start(began).unwrap_or(began);
    let was_known = |event: usize| {
        case.firmly_saved(event).is_some_and(|saved| saved <= started - GRACE)
            && could_know(case, witness, began)
    };
    let ends_term = |event: usize, voucher: MemberKey| {
        let action = case.log.action(event);
        (matches!(action, Action::Demote { .. }) || removes(action, Scope::Community))
            && case.whole.counts_against(event, voucher)
    };
    let is_replaced = |warrant: usize| {
        warrants.iter().any(|&(later, _)| case.log.in_past(warrant, later) && was_known(later))
            || case.named(reliance.voucher).is_some_and(|voucher| {
                case.log.naming(voucher).iter().any(|&event| {
                    ends_term(event, voucher)
                        && !case.log.in_past(event, warrant)
                        && was_known(event)
                })
            })
    };
    warrants.iter().any(|(warrant, vouchers)| {
        vouchers.contains(&reliance.voucher)
            && case.provenance(*warrant).published <= began
            && !is_replaced(*warrant)
    })
}
