//! How far the long copies have come, and how long they will take. It is for people to read, and decides nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::{Comparisons, Job, Reach, Terms, Ticket};
use crate::Copying;
use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{RelayId, RelaySet};
use crate::wake::{Change, Part};

/// How many envelopes a job has to go through. A comparison of one source with itself counts them, since that only lists.
#[derive(Debug, Clone, Copy, Default)]
enum Total {
    #[default]
    Unasked,
    Counting(Ticket),
    /// `None` if that source gave out.
    Counted(Option<usize>),
}

/// One job's.
#[derive(Debug, Default)]
pub struct Progress {
    began: Duration,
    /// For each target, the envelopes that it had or has been offered.
    met: BTreeMap<RelayId, usize>,
    total: Total,
    /// Set if the job is there only to count for this one.
    counts_for: Option<Ticket>,
}

impl Progress {
    pub fn since(began: Duration) -> Self {
        Self { began, ..Self::default() }
    }

    pub fn note(&mut self, targets: RelaySet, count: usize) {
        targets.iter().for_each(|target| *self.met.entry(target).or_default() += count);
    }

    fn most_met(&self) -> usize {
        self.met.values().copied().max().unwrap_or_default()
    }
}

/// What is shown of all the jobs together.
#[derive(Debug, Default)]
pub struct Meter {
    /// When so many were done.
    samples: VecDeque<(Duration, u64)>,
    pub shown: Option<Copying>,
}

impl Job {
    pub(super) fn is_count(&self) -> bool {
        self.progress.counts_for.is_some()
    }

    fn is_long_copy(&self) -> bool {
        self.terms.reach == Reach::Whole
            && self.draft.is_none()
            && !self.is_count()
            && (self.terms.is_requested || self.copied.copies() >= PROGRESS_AFTER_ENVELOPES)
    }
}

impl Comparisons {
    pub fn copying(&self) -> Option<&Copying> {
        self.meter.shown.as_ref()
    }

    pub(super) fn measure(&mut self, core: &mut Core, fold: &Fold) {
        let is_needless =
            |job: &Job| job.progress.counts_for.is_some_and(|it| !self.is_running(it));
        let needless = self.jobs.iter().filter(|(_, job)| is_needless(job));
        for count in Vec::from_iter(needless.map(|(&count, _)| count)) {
            self.cancel(core, count);
        }
        let long = self.jobs.iter().filter(|(_, job)| job.is_long_copy());
        let long = Vec::from_iter(long.map(|(&ticket, _)| ticket));
        long.iter().for_each(|&ticket| self.follow_count(core, ticket));
        let running = long.iter().filter(|&&ticket| self.is_running(ticket));
        let began = running.map(|ticket| self.jobs[ticket].progress.began).min();
        let met: usize = long.iter().map(|ticket| self.jobs[ticket].progress.most_met()).sum();
        let Some(began) = began.filter(|_| met >= PROGRESS_AFTER_ENVELOPES) else {
            if std::mem::take(&mut self.meter).shown.is_some() {
                core.io.raise(Change::Progress(Part::Status));
            }
            return;
        };
        let last = self.meter.samples.back().map(|&(at, _)| at);
        if !core.io.due_lazily(last.map_or(began + PROGRESS_AFTER, |at| at + PROGRESS_EVERY)) {
            return;
        }
        let each = long.iter().map(|&ticket| self.done_and_total(core, fold, ticket));
        let (done, total) = each.fold((0_u64, 0_u64), |sum, one| {
            (sum.0.saturating_add(one.0), sum.1.saturating_add(one.1))
        });
        let relays = core.net.urls_of(long.iter().flat_map(|&it| self.filling(it)).collect());
        let sent = long.iter().map(|ticket| self.jobs[ticket].copied.copies() as u64).sum();
        let seconds_left = self.meter.seconds_left(core.io.now, done, total);
        self.meter.shown = Some(Copying { relays, done, total, sent, seconds_left });
        core.io.raise(Change::Progress(Part::Status));
    }

    /// The targets, without those that have lacked next to nothing beside another.
    fn filling(&self, ticket: Ticket) -> impl Iterator<Item = RelayId> {
        let copies = &self.jobs[&ticket].copied.copies;
        let least = copies.values().max().map_or(0, |most| most / 10);
        let targets = self.shares(ticket).flat_map(|share| share.targets.iter());
        targets.filter(move |target| copies.get(target).copied().unwrap_or_default() >= least)
    }

    fn follow_count(&mut self, core: &mut Core, ticket: Ticket) {
        let Job { terms, copied, progress, .. } = &self.jobs[&ticket];
        let total = match progress.total {
            Total::Unasked if copied.copies() >= COUNT_AFTER_COPIES => {
                let sources: RelaySet =
                    self.shares(ticket).flat_map(|it| it.sources.iter()).collect();
                let sources = (sources - self.filling(ticket).collect::<RelaySet>())
                    & copied.holders()
                    & core.net.with_bulk();
                let Some(source) = sources.iter().choose(&mut core.io.rng) else { return };
                let terms =
                    Terms { unattested_bytes: None, is_thrifty: false, audit: None, ..*terms };
                let count = self.start(core, terms, source.into(), source.into());
                self.jobs.entry(count).and_modify(|job| job.progress.counts_for = Some(ticket));
                Total::Counting(count)
            }
            Total::Counting(count) if !self.is_running(count) => {
                let count = self.jobs.remove(&count).filter(|job| !job.copied.whole.is_empty());
                Total::Counted(count.map(|job| job.progress.most_met()))
            }
            _ => return,
        };
        self.jobs.entry(ticket).and_modify(|job| job.progress.total = total);
    }

    /// For the target in the middle. Without a count, the rest of history is taken to be as busy as what has been met.
    fn done_and_total(&self, core: &Core, fold: &Fold, ticket: Ticket) -> (u64, u64) {
        let Job { terms, copied, progress, .. } = &self.jobs[&ticket];
        let taken = |(&target, &met): (&RelayId, &usize)| {
            (met.saturating_sub(core.net.copies(terms.copier(), target)), met, target)
        };
        let mut targets = Vec::from_iter(progress.met.iter().map(taken));
        targets.sort_unstable();
        let Some(&(done, met, target)) = targets.get(targets.len().saturating_sub(1) / 2) else {
            return (0, 0);
        };
        let own = self.shares(ticket).filter(|share| share.targets.contains(target));
        let founded_s = fold.authority.genesis().map_or(0, |genesis| genesis.at());
        let age = |second: u64| u128::from(copied.began_s.saturating_sub(second).max(1));
        let total = match (own.map(|share| share.until).min(), progress.total) {
            (None, _) => met as u128,
            (_, Total::Counted(Some(total))) => total as u128,
            (Some(None), _) => met as u128,
            (Some(Some(until)), _) => {
                (met as u128).saturating_mul(age(terms.since.max(founded_s))).div_ceil(age(until))
            }
        };
        (done as u64, total.max(met as u128).min(u32::MAX.into()) as u64)
    }
}

impl Meter {
    fn seconds_left(&mut self, now: Duration, done: u64, total: u64) -> Option<u64> {
        self.samples.retain(|&(_, earlier)| earlier <= done);
        self.samples.push_back((now, done));
        self.samples.drain(..self.samples.len().saturating_sub(PROGRESS_SAMPLES));
        let &(since, earlier) = self.samples.front()?;
        let left_ms =
            u128::from(total.saturating_sub(done)).saturating_mul((now - since).as_millis());
        Some(left_ms.checked_div(done.saturating_sub(earlier).into())?.div_ceil(1000) as u64)
    }
}
