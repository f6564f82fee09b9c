//! What follows a page: the next one, another round, or the wait for the last copies.

use rand::Rng;

use super::{Context, Pass, Share, Stage, Unattested, expired};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::RelayId;
use crate::replication::comparison::page::Page;
use crate::replication::comparison::{Job, Reach};
use crate::replication::refill;
use crate::replication::resets::{self, Marking};

impl Pass {
    pub(super) fn end_page(
        &mut self,
        Context { core, fold, keys, job, pace, .. }: &mut Context<'_>,
    ) -> Stage {
        // Unless something has been left for a later page, the relays now agree on all that they have listed.
        let settled = self.listed_by_all.take().filter(|_| self.beyond.is_empty());
        self.slices.go_on(self.share.until, settled.as_ref().unwrap_or(&self.agreed));
        self.tallied.end_page();
        let bytes = job.copied.cost() - std::mem::replace(&mut job.paced_bytes, job.copied.cost());
        if let Some(rate) = job.slowed_to().filter(|_| !self.has_copied) {
            pace.audits.charge(bytes, rate, core.io.now);
        }
        let continuing = self.found.continuing | self.page.overflowed;
        let is_barren = !self.has_copied && continuing.len() <= core.net.most_liars().max(1);
        let goes_on = u32::from(!continuing.is_empty());
        self.barren_pages = if is_barren { self.barren_pages + goes_on } else { 0 };
        let most =
            if continuing.len() > 1 { BARREN_PAGES_OF_SEVERAL } else { COMPARISON_BARREN_PAGES };
        if self.barren_pages > most {
            self.share.sources = self.share.sources - continuing;
            self.share.targets = self.share.targets - continuing;
        }
        let has_more = !(continuing & self.share.sources).is_empty() || !self.beyond.is_empty();
        let is_kept = !(self.share.targets - expired(core, job, self.found.next)).is_empty();
        let next = self.found.next.filter(|_| has_more).or(self.slices.floor());
        let is_spent = job.draft.as_ref().is_some_and(|draft| job.copied.cost() > draft.most_bytes);
        if let Some(next) = next.filter(|_| is_spent && !self.share.is_patient) {
            job.terms.since = job.terms.since.max(next.saturating_add(1));
        }
        let last_page = self.slices.last_page().filter(|&since| since >= job.terms.since);
        let next = next.filter(|&next| is_kept && next >= job.terms.since).or(last_page);
        self.share.until = next.and_then(|next| match &mut job.terms.reach {
            Reach::Whole => Some(next),
            _ if self.has_copied => Some(next),
            Reach::Spots { bytes, .. } if job.copied.cost() < *bytes => Some(next),
            Reach::Spots { skips: skips @ 1.., .. } => {
                (*skips, self.has_skipped) = (*skips - 1, true);
                let founded = fold.authority.genesis().map_or(0, |genesis| genesis.at());
                Some(core.io.rng.random_range(founded.min(next)..=next))
            }
            Reach::Spots { .. } | Reach::WhileLacking => None,
        });
        if self.share.until.is_none() {
            return self.end_round(core, fold, keys, job);
        }
        job.copied.is_long |= !matches!(job.terms.reach, Reach::Spots { .. });
        self.leave_pacing_relays(core, fold);
        if self.has_copied || job.terms.is_requested {
            return Stage::BetweenPages;
        }
        Stage::Resting(core.io.now + (COMPARISON_RESTS * self.relays_took).min(COMPARISON_REST))
    }

    /// Begins again with the next batch of the members' keys, if there is one.
    pub(super) fn end_round(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        job: &mut Job,
    ) -> Stage {
        let batches = job.authors.as_ref().map_or(0, |authors| authors.all.batches());
        match &mut self.share.round {
            Some(round) if round.batch + 1 < batches && !self.share.sources.is_empty() => {
                (round.batch, self.share.until) = (round.batch + 1, round.until);
                self.beyond.clear();
                job.copied.is_long = true;
                Stage::Addresses(core.io.now)
            }
            _ => self.fetch_tallied(core, fold, keys, job),
        }
    }

    /// Where few relays have more, liars can choose where each page ends, and could end it after one second. So those that keep
    /// ending pages far sooner than a source needs go on without it.
    fn leave_pacing_relays(&mut self, core: &mut Core, fold: &Fold) {
        let (Share { sources, targets, .. }, pacing) = (self.share, self.found.pacing);
        let is_wanted = |source: RelayId| !(targets - source.into()).is_empty();
        let is_held_back = ((sources & self.found.holders) - pacing).iter().any(is_wanted);
        self.held_back_pages += u32::from(is_held_back);
        let can_part = !(targets - pacing).is_empty() || !(sources & pacing).is_empty();
        if self.held_back_pages < HELD_BACK_PAGES || !can_part {
            return;
        }
        self.chat.finish(core, fold);
        self.held_back_pages = 0;
        let shares = [(sources & pacing, targets), (sources - pacing, targets & pacing)];
        let shares = shares
            .into_iter()
            .filter(|(sources, targets)| !sources.is_empty() && !targets.is_empty());
        self.split_off.extend(shares.map(|(sources, targets)| Share {
            sources,
            targets,
            ..self.share
        }));
        (self.share.sources, self.share.targets) = (sources - pacing, targets - pacing);
    }

    /// Goes back to what it has put off, or else finishes. So no mark says that a target has everything before it has that too.
    pub(super) fn resume_unattested(&mut self, core: &mut Core, fold: &Fold) -> Stage {
        let Unattested::PutOff(until) = self.share.unattested else {
            return self.finish(core, fold);
        };
        (self.share.unattested, self.share.until) = (Unattested::Paced, until);
        self.beyond.clear();
        self.chat.finish(core, fold);
        Stage::Addresses(core.io.now)
    }

    pub(super) fn finish(&mut self, core: &mut Core, fold: &Fold) -> Stage {
        self.page = Page::default();
        self.chat.finish(core, fold);
        Stage::Draining
    }

    pub(super) fn drain(
        &mut self,
        Context { core, fold, job, .. }: &mut Context<'_>,
    ) -> Option<Stage> {
        for target in self.share.targets.iter() {
            let sources = self.share.sources - self.share.flawed;
            let copier = job.terms.copier();
            let is_drained = |core: &Core| core.net.copies(copier, target) == 0;
            let is_whole = job.terms.reach == Reach::Whole && !sources.is_empty();
            if is_whole
                && is_drained(core)
                && let Some(markers) = job.markers.get_mut(&target)
            {
                refill::post_markers(core, fold, copier, markers, target, job.terms.is_requested);
                if !markers.is_empty() && resets::marking(core, fold, target) == Marking::Soon {
                    continue;
                }
            }
            if is_drained(core) {
                let has_markers = job.markers.get(&target).is_none_or(Vec::is_empty);
                match self.read_back(core, job, target) {
                    Some(true) if is_whole && has_markers => job.credit(target, sources),
                    Some(true) => {}
                    Some(false) => _ = job.copied.whole.remove(&target),
                    None => continue,
                }
                self.share.targets = self.share.targets - target.into();
            }
        }
        None
    }
}
