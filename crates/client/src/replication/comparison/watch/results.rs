//! What comparisons have shown, and the marks and bookmarks that record it.

use std::collections::{BTreeMap, BTreeSet};

use folkmoot_feeds::Priority;
use folkmoot_protocol::ids::Scope;
use tracing::debug;

use super::{Bookmarked, Context, Link, Reason, Role, Running, Watch};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::*;
use crate::log::fold::Fold;
use crate::net::{RelayId, RelaySet};
use crate::replication::comparison::marks::Marks;
use crate::replication::comparison::{Copied, Subject, Ticket};

impl Watch {
    fn move_bookmark(&mut self, Context { core, comparisons, bookmarks, .. }: &mut Context<'_>) {
        let Some(Bookmarked { ticket, began }) = self.bookmarked else { return };
        // Relays that have been left to a patient pass may be lying, and must not hold it back.
        let shares = comparisons.shares(ticket).filter(|share| !share.is_patient);
        match shares.map(|share| share.until).min() {
            Some(Some(until_s)) => bookmarks.note(&mut core.io, self.subject, until_s, began),
            Some(None) => {}
            None if !comparisons.so_far(ticket).whole.is_empty() => {
                bookmarks.remove(&mut core.io, self.subject);
                self.bookmarked = None;
            }
            None if comparisons.is_running(ticket) => {}
            None => self.bookmarked = None,
        }
    }

    pub(super) fn follow_comparisons(&mut self, context: &mut Context<'_>) {
        self.move_bookmark(context);
        let Context { core, fold, keys, comparisons, links, .. } = context;
        let mut is_at_work = false;
        for ticket in Vec::from_iter(self.running.keys().copied()) {
            let Some(job) = comparisons.jobs.get(&ticket) else { continue };
            if self.running[&ticket].counts
                && !self.running[&ticket].is_resumed
                && job.unknown.is_some()
                && job.unknown == self.marks.as_ref().map(|marks| marks.unknown)
            {
                self.take_credit(
                    core,
                    fold,
                    keys,
                    links,
                    ticket,
                    (&job.copied, &mut comparisons.refilled),
                );
            }
            is_at_work |= job.copied.was_work();
            if let Some(copied) = comparisons.finished(ticket)
                && let Some(running) = self.running.remove(&ticket)
            {
                self.ended(core, &running, &copied);
                if running.is_resumed || self.is_anything_owed(core, links) {
                    self.call(core.io.now);
                }
            }
        }
        // A liar can hide its own marks, so the crowd is told on every relay that someone is at work.
        if is_at_work
            && self.lately_s(fold).is_some_and(|lately_s| {
                self.written_s.saturating_add(lately_s / 2) <= core.io.unix_s()
            })
        {
            self.write_marks(core, fold, keys, core.net.open());
        }
    }

    fn is_anything_owed(&self, core: &Core, links: &BTreeMap<RelayId, Link>) -> bool {
        self.targets.iter().any(|(relay, target)| {
            let since_s = links
                .get(relay)
                .filter(|_| target.is_read)
                .map(|link| link.since_s(&core.io, self.role));
            links.keys().any(|&source| Some(target.covered_s(source)) <= since_s)
        })
    }

    fn take_credit(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        links: &BTreeMap<RelayId, Link>,
        ticket: Ticket,
        (copied, refilled): (&Copied, &mut BTreeSet<Scope>),
    ) {
        let Running { reason, targets, from_s, .. } = self.running[&ticket];
        // Stewards' marks spare every member the work. Where there was none to speak of, marks would only take up room.
        let is_worth_marks =
            copied.was_work() || (self.role != Role::Member && !copied.listed.is_empty());
        let mut ahead = RelaySet::default();
        for relay in targets.iter() {
            let (Some(target), Some(link)) = (self.targets.get_mut(&relay), links.get(&relay))
            else {
                continue;
            };
            for source in copied.whole.get(&relay).copied().unwrap_or_default().iter() {
                // The comparison began after the connection did, even if it was in the same second.
                let (before, until) = (
                    target.covered_s(source),
                    copied.began_s.max(link.since_s(&core.io, self.role).saturating_add(1)),
                );
                if (from_s..until).contains(&before) {
                    target.covered.insert(source, until);
                    target.is_ahead = true;
                }
                if from_s == 0 && !target.audited.contains(source) {
                    target.audited.insert(source);
                    target.is_ahead = true;
                }
            }
            // The community's members are too many to each tally it.
            if let Subject::Chat(scope) = self.subject
                && copied.whole.contains_key(&relay)
                && reason <= Reason::Sources
                && (copied.was_work()
                    || self.role != Role::Member
                    || fold.authority.member_count(scope) <= CROWD)
            {
                refilled.insert(scope);
            }
            if target.is_ahead
                && is_worth_marks
                && (reason == Reason::Skim || copied.whole.contains_key(&relay))
            {
                ahead.insert(relay);
            }
        }
        self.write_marks(core, fold, keys, ahead);
    }

    fn write_marks(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, relays: RelaySet) {
        let Some(marks) = Some(relays)
            .filter(|relays| !relays.is_empty())
            .and_then(|_| Marks::of(core, fold, keys, self.subject))
        else {
            return;
        };
        let unknown = self.marks.as_ref().map_or(marks.unknown, |earlier| earlier.unknown);
        let marks = marks.knowing_all_but(unknown);
        for relay in relays.iter() {
            let target = self.targets.entry(relay).or_default();
            let Some(mark) = marks.write(core, fold, relay, &target.covered, target.audited) else {
                continue;
            };
            target.written.replace(mark.id).iter().for_each(|earlier| core.net.withdraw(earlier));
            (target.is_ahead, self.written_s) = (false, core.io.unix_s());
            core.net.post(Priority::Refill, mark, relay.into(), core.io.now + CONTROL_LIFETIME);
        }
    }

    fn ended(&mut self, core: &mut Core, running: &Running, copied: &Copied) {
        let &Running { reason, sources, targets, counts, .. } = running;
        debug!(subject = ?self.subject, ?reason, whole = ?copied.whole, copies = ?copied.copies, "a comparison has ended");
        // What was said after a relay's marks is new to it, and no refill.
        let is_news = matches!(reason, Reason::Targets | Reason::Sources) && running.from_s > 0;
        for (&relay, &bytes) in &copied.given {
            let bytes = if is_news { 0 } else { bytes };
            self.fillings.entry(relay).or_default().charge(core, relay, bytes, copied);
        }
        let bytes = copied.cost();
        match reason {
            Reason::Targets | Reason::Audit => {
                for relay in targets.iter() {
                    self.settle(
                        core,
                        reason,
                        relay,
                        bytes,
                        counts && copied.whole.contains_key(&relay),
                    );
                }
            }
            Reason::Sources | Reason::AuditSources => {
                for relay in sources.iter() {
                    let is_done =
                        counts && (targets - copied.targets_with(relay.into())).is_empty();
                    self.settle(core, reason, relay, bytes, is_done);
                }
            }
            Reason::Skim => {}
            Reason::SpotCheck => {
                let lacked_much = copied.copies.iter().filter(|&(relay, &copies)| {
                    SPOT_CHECK_SHARE * copies
                        > copied.listed.get(relay).copied().unwrap_or_default()
                });
                for (&relay, _) in lacked_much.filter(|&(&relay, _)| targets.contains(relay)) {
                    debug!(?relay, "a relay lacks what its marks promise");
                    self.doubt(core, relay);
                }
            }
        }
    }

    pub(super) fn settle(
        &mut self,
        core: &mut Core,
        reason: Reason,
        relay: RelayId,
        bytes: usize,
        is_done: bool,
    ) {
        let account = self.accounts.entry((reason, relay)).or_default();
        let bytes = bytes.clamp(LEAST_COMPARISON_BYTES, MOST_COMPARISON_BYTES);
        account.caused.charge(bytes, COMPARISONS_CAUSED, core.io.now);
        if is_done {
            account.failures = 0;
        } else {
            let retry_at = core.io.now + core.io.backoff(COMPARE_AGAIN, account.failures);
            (account.retry_at, account.failures) = (retry_at, account.failures + 1);
            self.call(retry_at);
        }
    }
}
