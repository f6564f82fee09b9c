//! A newcomer takes only a warranted voucher's word, and names him if he lied. The other checks ask here what she is excused until then.
//!
//! The exceptions have the numbers that `docs/security/promises.md` gives them. The sixth needs no code, since
//! nobody is owed what is sent within 10 s of their readmission.

use std::collections::BTreeMap;

use folkmoot_protocol::control::{Action, Extension, Rank, Value};
use folkmoot_protocol::ids::{MemberKey, Scope};

use super::Case;
use super::epochs::could_know;
use crate::limits::GRACE;
use crate::promise::{Promise, Tally};
use crate::record::Witness;
use crate::recorder::Reliance;
use crate::rules::{Events, Log};
use crate::{Short, Time, seconds, short};

/// What a client can know that begins at one rotation.
#[derive(Debug)]
pub struct Base {
    event: usize,
    /// The events that are not in its past, and that cite what is, themselves or through others.
    unplaceable: Events,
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
            Base { event, unplaceable }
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

    fn is_spoiled(&self, case: &Case<'_>, by: Time) -> bool {
        self.spoilers(case).any(|event| case.provenance(event).published <= by)
    }
}

impl Case<'_> {
    fn bases_of(&self, witness: &Witness, from: Time, to: Time) -> impl Iterator<Item = &Base> {
        witness.trust.between(from, to).filter_map(|it| self.bases.get(&it.base))
    }

    /// Exception 3: she may be held up, if her checkpoint was spoiled by `to`.
    pub fn had_spoiled_checkpoint(&self, witness: &Witness, from: Time, to: Time) -> bool {
        self.bases_of(witness, from, to).any(|base| base.is_spoiled(self, to))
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

/// Whether a warrant names the voucher that no other had long replaced when she started.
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
    let is_replaced = |warrant: usize| {
        warrants.iter().any(|&(later, _)| {
            case.log.in_past(warrant, later)
                && case.firmly_saved(later).is_some_and(|saved| saved <= started - GRACE)
                && could_know(case, witness, began)
        })
    };
    warrants.iter().any(|(warrant, vouchers)| {
        vouchers.contains(&reliance.voucher)
            && case.provenance(*warrant).published <= began
            && !is_replaced(*warrant)
    })
}
