//! Fetching what a page has shown to be lacking, and copying what is fit to be copied.

use std::collections::BTreeMap;

use folkmoot_feeds::ShortId;
use folkmoot_protocol::wire::Received;

use super::{Context, Pass, Share, Stage, Unattested, expired, is_coming};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{Need, RelaySet, SearchId};
use crate::replication::comparison::{Job, Reach, Subject};
use crate::replication::refill::{self, is_of_the_log};
use crate::replication::refill_chat;

impl Pass {
    pub(super) fn begin_batch(&mut self, context: &mut Context<'_>) -> Option<Stage> {
        let ended = self
            .evidence
            .extract_if(.., |copy| !copy.is_awaited(context.core, context.fold, context.keys));
        Vec::from_iter(ended).into_iter().for_each(|copy| copy.end(context.core));
        if !self.evidence.is_empty() {
            return None;
        } else if self.page.holders.is_empty() {
            return Some(self.end_page(context));
        } else if !self.has_room(context) {
            return None;
        } else if let Some(search) = self.begin_trimming(context.core, context.job) {
            return Some(Stage::Trimming(search));
        }
        let Share { sources, targets, .. } = self.share;
        let is_sparing = context.job.terms.is_thrifty || self.share.unattested == Unattested::Paced;
        let (now, is_bulk) = (context.core.io.now, self.is_bulk(context.core, context.job));
        let count = if is_sparing { THRIFTY_BATCH } else { self.stride.next_batch(now, is_bulk) };
        let targets = targets - expired(context.core, context.job, self.share.until);
        let (Job { draft, addresses, .. }, net) = (&mut *context.job, &context.core.net);
        let (followed, mut met) = (context.followed, 0);
        let is_wanted = |id, holders| {
            met += 1;
            if (targets - holders).is_empty() {
                self.tallied.settle(id);
            }
            if let Some(draft) = draft {
                draft.note_holders(id, holders);
                if let Some((address, date)) = followed.get(&id)
                    && let Some(&Some(channel)) = addresses.get(&address)
                    && net.suffice(holders & net.all(), Need::Majority)
                {
                    draft.note(id, channel, date, holders);
                }
            }
            self.sample == Some(id) || draft.as_ref().is_some_and(|draft| !draft.has(&id))
        };
        self.batch =
            self.page.take_lacking((sources, targets), is_wanted, count).into_iter().collect();
        context.job.progress.note(self.share.targets, met - self.batch.len());
        if self.batch.len() == count {
            self.stride.note_full_batch(now);
        }
        let wanted = self.batch.iter().filter(|(id, _)| !self.page.envelopes.contains_key(id));
        let givers = sources & context.core.net.with_feeds();
        let wanted = Vec::from_iter(wanted.map(|(&id, &holders)| (id, holders & givers)));
        if wanted.is_empty() {
            return Some(Stage::Keys);
        }
        let search = self.slices.fetching(self.purpose()).of_listed(wanted);
        Some(Stage::Fetching(self.start(context.core, search)))
    }

    pub(super) fn end_fetch(
        &mut self,
        context: &mut Context<'_>,
        search: SearchId,
    ) -> Option<Stage> {
        self.copy_arrived(context);
        let core = &mut *context.core;
        let found = self.finished(core, search)?;
        let unserved = self.batch.iter().filter(|(id, _)| !self.page.envelopes.contains_key(id));
        let owing = unserved.fold(RelaySet::default(), |all, (_, &holders)| all | holders);
        self.drop_sources(core, found.silent(owing) - found.failed);
        self.note_flawed(core, owing & self.share.sources);
        Some(Stage::Keys)
    }

    /// Does not wait for the rest of the batch, so that copies go up while others come down, and no turn takes long.
    fn copy_arrived(&mut self, context: &mut Context<'_>) {
        let mut coming = BTreeMap::new();
        for id in std::mem::take(&mut self.arrived) {
            let Context { core, fold, keys, epochs, job, .. } = context;
            let Some(event) = self.page.envelopes.get(&id) else { continue };
            let needed = job.terms.subject.epochs_of(core, fold, event);
            let awaits = |epoch| {
                *coming.entry(epoch).or_insert_with(|| is_coming(core, fold, keys, epochs, epoch))
            };
            if !needed.into_iter().any(awaits) {
                self.deal_with(context, id);
            }
        }
    }

    pub(super) fn copy_batch(&mut self, context: &mut Context<'_>) -> Option<Stage> {
        let Context { core, fold, keys, epochs, job, .. } = context;
        let subject = job.terms.subject;
        let events = self.batch.keys().filter_map(|id| self.page.envelopes.get(id));
        let mut needed =
            Vec::from_iter(events.flat_map(|event| subject.epochs_of(core, fold, event)));
        needed.sort_unstable();
        needed.dedup();
        let coming =
            needed.into_iter().filter(|&epoch| is_coming(core, fold, keys, epochs, epoch)).count();
        if coming > 0 && !core.io.has_waited(self.stage_began, REFILL_KEY_WAIT) {
            return None;
        }
        Vec::from_iter(self.batch.keys().copied())
            .into_iter()
            .for_each(|id| self.deal_with(context, id));
        let Context { core, fold, job, .. } = context;
        let most = match self.share.is_patient {
            false => COMPARISON_JUNK_NOTICED,
            true if job.terms.is_requested => usize::MAX,
            true => COMPARISON_JUNK_BYTES,
        };
        let spent = self.faults.iter().filter(|(_, faults)| faults.junk_bytes > most);
        self.drop_sources(core, spent.map(|(&relay, _)| relay).collect());
        if self.lists_due <= core.io.now {
            self.lists_due = core.io.now + LISTS_WAIT;
            self.chat.finish(core, fold);
        }
        Some(Stage::BetweenBatches)
    }

    /// Copies an envelope of the batch to the targets that lack it, if it has come and is fit to be copied.
    fn deal_with(&mut self, context: &mut Context<'_>, id: ShortId) {
        let Context { core, fold, keys, job, junk, late_finds, .. } = context;
        let Some(holders) = self.batch.remove(&id) else { return };
        let Some(event) = self.page.envelopes.remove(&id) else { return };
        let expired =
            event.write_key().map(|_| core.net.expired_at(event.created_at, core.io.unix_s()));
        let lacking = self.share.targets - holders - expired.unwrap_or_default();
        if self.sample == Some(id) && job.authors.is_none() && !job.is_fit(core, fold, keys, &event)
        {
            let ids: usize = self.page.counts().map(|(_, count)| count).sum();
            junk.charge(ids * size_of::<ShortId>(), MEMBERS_COMPARISON_JUNK, core.io.now);
        }
        let channel = event.addresses.first().and_then(|tag| *job.addresses.get(tag)?);
        if let Some((draft, channel)) = job.draft.as_mut().zip(channel)
            && refill_chat::is_fit(core, fold, keys, &event)
        {
            draft.note(id, channel, event.created_at, holders);
        }
        let is_early = Some(event.created_at) <= self.found.next;
        let late_find = channel.filter(|_| !lacking.is_empty());
        let late_find =
            late_find.and_then(|it| self.late_find((core, fold, keys), it, holders, &event));
        // Most relays may only seem to lack it because their pages end sooner, and every follower would be told to read again.
        let doubted = if late_find.is_some() { self.relays() - holders } else { lacking };
        let may_be_held = || {
            self.listed_by_all.is_none() || !self.page.have_passed(doubted, &id, event.created_at)
        };
        // A relay that lacks what most have is a refill's concern, whose budget keeps a liar from being filled without end.
        if lacking.is_empty()
            || job.draft.is_some() && core.net.suffice(holders & core.net.all(), Need::Majority)
        {
        } else if is_early && may_be_held() {
            self.beyond.insert(id, event.created_at);
            self.trim.wasted_bytes += event.size();
            return;
        } else if self.copy(core, fold, keys, job, lacking, &event) {
            self.has_copied = true;
            self.copied_early.extend(is_early.then_some((id, event.created_at)));
            self.tallied.settle(id);
            late_finds.extend(late_find);
            for relay in lacking.iter() {
                *job.copied.copies.entry(relay).or_default() += 1;
                *job.copied.given.entry(relay).or_default() += event.size();
            }
        } else if holders.len() <= core.net.most_liars() {
            let blame = |relay| self.faults.entry(relay).or_default().junk_bytes += event.size();
            holders.iter().for_each(blame);
        }
        job.progress.note(self.share.targets, 1);
    }

    /// Returns whether it was fit to copy.
    fn copy(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        job: &mut Job,
        relays: RelaySet,
        event: &Received,
    ) -> bool {
        if let Some(tally) = job.open_tally(core, fold, event) {
            self.tallied.note(fold, tally, job.terms.since, relays);
            return event.authenticate().map(|it| refill_chat::post(core, &it, relays)).is_ok();
        } else if job.terms.subject != Subject::Log {
            let is_fit = self.chat.copy(core, fold, keys, relays, event);
            if is_fit && job.draft.is_none() {
                relays.iter().for_each(|relay| job.samples.entry(relay).or_default().note(event));
            }
            if is_fit && job.terms.reach == Reach::Whole {
                for epoch in job.terms.subject.epochs_of(core, fold, event) {
                    self.chat.attest(core, fold, keys, relays, epoch);
                }
            }
            return is_fit;
        }
        let Some(envelope) = event.authenticate().ok().filter(|_| is_of_the_log(core, fold, event))
        else {
            return false;
        };
        if refill::is_marker(core, fold, &envelope) {
            relays
                .iter()
                .for_each(|relay| job.markers.entry(relay).or_default().push(envelope.clone()));
        } else {
            for relay in relays.iter() {
                core.net.post_copy(job.terms.copier(), envelope.clone(), relay, &core.io);
            }
        }
        true
    }
}
