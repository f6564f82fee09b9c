//! Choosing which relays to compare next, and how much of them.

use std::time::Duration;

use folkmoot_pool::Allowance;
use folkmoot_protocol::ids::Scope;
use rand::Rng;

use super::{Bookmarked, Context, Reason, Role, Running, Target, Watch};
use crate::limits::*;
use crate::net::{RelayId, RelaySet};
use crate::replication::comparison::{Comparisons, Reach, Terms, Ticket};

impl Watch {
    /// Whether a relay may bring about a comparison now. If not, there will be a look when it may.
    fn may_cause(&mut self, now: Duration, reason: Reason, relay: RelayId) -> bool {
        let account = self.accounts.entry((reason, relay)).or_default();
        let at = account.retry_at.max(account.caused.available_at(COMPARISONS_CAUSED));
        if at > now {
            self.call(at);
        }
        at <= now
    }

    /// The sources that a relay is being compared with, in the comparisons that `test` picks.
    fn under_way(
        &self,
        comparisons: &Comparisons,
        target: RelayId,
        test: impl Fn(&Running) -> bool,
    ) -> RelaySet {
        let picked = self.running.iter().filter(|(_, running)| test(running));
        let shares = picked.flat_map(|(&ticket, _)| comparisons.shares(ticket));
        let shares = shares.filter(|share| share.targets.contains(target));
        shares.fold(RelaySet::default(), |all, share| all | share.sources)
    }

    pub(super) fn plan(&mut self, context: &mut Context<'_>) {
        let (now, now_s) = (context.core.io.now, context.core.io.unix_s());
        if let Some(lately_s) = self.lately_s(context.fold)
            && self.role == Role::Member
            && self.read_s.saturating_add(lately_s) > now_s
        {
            return self.call(
                now + Duration::from_secs(
                    self.read_s.saturating_add(lately_s).saturating_sub(now_s),
                ),
            );
        }
        let reachable = context.core.net.reachable();
        let [mut unmarked, mut behind, mut steady, mut short, mut left_out] =
            [RelaySet::default(); 5];
        for (&relay, link) in context.links {
            let since_s = link.since_s(&context.core.io, self.role);
            let Some(target) = self.targets.get(&relay).filter(|target| target.is_read) else {
                continue;
            };
            let is_whole = |running: &Running| running.reason <= Reason::Sources;
            let (compared_s, under_way) =
                (target.compared_s(), self.under_way(context.comparisons, relay, is_whole));
            if context.refilling.contains(relay) {
                self.call(now + REPLICATION_CHECK);
            } else if compared_s > since_s {
                steady.insert(relay);
                let owed = (reachable - under_way)
                    .iter()
                    .filter(|&source| target.covered_s(source) <= since_s);
                for source in Vec::from_iter(owed) {
                    if self.may_cause(now, Reason::Sources, source) {
                        (short, left_out) = (short | relay.into(), left_out | source.into());
                    }
                }
            } else if under_way.is_empty() && self.may_cause(now, Reason::Targets, relay) {
                if compared_s == 0 { &mut unmarked } else { &mut behind }.insert(relay);
            }
        }
        let oldest =
            |targets: RelaySet| targets.iter().map(|relay| self.targets[&relay].compared_s()).min();
        let (behind_s, steady_s) = (oldest(behind), oldest(steady));
        let pairs =
            short.iter().flat_map(|relay| left_out.iter().map(move |source| (relay, source)));
        let short_s = pairs.map(|(relay, source)| self.targets[&relay].covered_s(source)).min();
        self.start(context, Reason::Targets, (reachable, unmarked), Some(0));
        self.start(context, Reason::Targets, (reachable, behind), behind_s);
        self.start(context, Reason::Sources, (left_out, short), short_s);
        let is_routine = self.routine_at <= now;
        // The members are about to look too, and should not have to compare the relays that stayed.
        let spares_members = self.role != Role::Member
            && !(unmarked | behind).is_empty()
            && steady_s.is_some_and(|steady_s| steady_s.saturating_add(MARK_SLACK_S) < now_s);
        if (is_routine || spares_members) && !self.is_running(Reason::Skim) {
            self.move_on(context, steady);
            self.start(context, Reason::Skim, (reachable, steady), steady_s);
        }
        self.audit(context, behind | steady, is_routine);
        if is_routine && !self.is_running(Reason::SpotCheck) {
            let founded_s = context.fold.authority.genesis().map_or(0, |genesis| genesis.at());
            let rng = &mut context.core.io.rng;
            let anywhere_s =
                steady_s.map(|newest| rng.random_range(founded_s.min(newest)..=newest));
            self.start(context, Reason::SpotCheck, (reachable, steady), anywhere_s);
        }
        if is_routine {
            self.routine_at = now + LOOK_EVERY / 2;
        }
    }

    pub(super) fn is_running(&self, reason: Reason) -> bool {
        self.running.values().any(|running| running.reason == reason)
    }

    /// Begins the audits that these relays need, and ends those that someone else has made needless.
    fn audit(&mut self, context: &mut Context<'_>, marked: RelaySet, is_routine: bool) {
        let is_needless = |_: &Ticket, running: &mut Running| {
            let mut targets = running.targets.iter().filter_map(|relay| self.targets.get(&relay));
            running.reason.is_audit()
                && targets.all(|target| (running.sources - target.audited).is_empty())
        };
        for (ticket, _) in self.running.extract_if(.., is_needless) {
            context.comparisons.cancel(context.core, ticket);
        }
        let (now, now_s) = (context.core.io.now, context.core.io.unix_s());
        let reachable = context.core.net.reachable();
        let [mut unaudited, mut short, mut left_out] = [RelaySet::default(); 3];
        for relay in marked.iter() {
            let goes_to_the_start = |running: &Running| {
                running.from_s == 0
                    && (running.reason <= Reason::Sources || running.reason.is_audit())
            };
            let under_way = self.under_way(context.comparisons, relay, goes_to_the_start);
            let target = &self.targets[&relay];
            let owed = (target.unaudited() & reachable) - under_way - relay.into();
            // A stock relay never says whether it has restarted. Fresh marks show a steward at work, so members wait a look.
            let may_wait = self.role == Role::Member
                && !is_routine
                && !context.core.net.with_feeds().contains(relay)
                && target.compared_s().saturating_add(STALE_S) >= now_s;
            if owed.is_empty() || may_wait {
                continue;
            } else if target.audited.is_empty() && under_way.is_empty() {
                if self.may_cause(now, Reason::Audit, relay) {
                    unaudited.insert(relay);
                }
                continue;
            }
            for source in owed.iter() {
                if self.may_cause(now, Reason::AuditSources, source) {
                    (short, left_out) = (short | relay.into(), left_out | source.into());
                }
            }
        }
        self.start(context, Reason::Audit, (reachable, unaudited), Some(0));
        self.start(context, Reason::AuditSources, (left_out, short), Some(0));
    }

    /// Takes relays that have stayed connected since they were compared to have been sent what was said since.
    fn move_on(&mut self, Context { core, links, .. }: &mut Context<'_>, steady: RelaySet) {
        for (relay, target) in self.targets.iter_mut().filter(|(relay, _)| steady.contains(**relay))
        {
            let since_s = links[relay].since_s(&core.io, self.role);
            let compared = target.covered.values_mut().filter(|until| **until > since_s);
            compared.for_each(|until| *until = core.io.unix_s().max(*until));
            target.is_ahead = true;
        }
    }

    fn start(
        &mut self,
        context: &mut Context<'_>,
        reason: Reason,
        (sources, targets): (RelaySet, RelaySet),
        from_s: Option<u64>,
    ) {
        let available_at = |relay| Some((relay, self.fillings.get(&relay)?.available_at()));
        let resting = targets.iter().filter_map(available_at);
        let resting = Vec::from_iter(resting.filter(|&(_, at)| at > context.core.io.now));
        resting.iter().for_each(|&(_, at)| self.call(at));
        let targets = targets - resting.into_iter().map(|(relay, _)| relay).collect();
        let Some(from_s) = from_s.filter(|_| !targets.is_empty()) else { return };
        let before_marks_s = from_s.saturating_sub(self.subject.slack_s(context.core));
        let is_bookmarked = reason == Reason::Audit && self.bookmarked.is_none();
        let (since, until, reach) = match reason {
            Reason::Targets | Reason::Sources => (before_marks_s, None, Reach::Whole),
            Reason::Skim => (
                from_s,
                Some(context.core.io.unix_s().saturating_sub(RESUME_SLACK_S)),
                Reach::WhileLacking,
            ),
            Reason::SpotCheck => (0, Some(before_marks_s), self.spots()),
            Reason::Audit | Reason::AuditSources => {
                (0, context.bookmarks.get(self.subject).filter(|_| is_bookmarked), Reach::Whole)
            }
        };
        let newest_s = self.targets.values().map(Target::compared_s).max().unwrap_or_default();
        let is_doubted = targets.iter().any(|relay| self.targets[&relay].doubted_s.is_some());
        let has_lost = reason == Reason::Targets
            && (from_s.saturating_add(STALE_S) < newest_s || (from_s == 0 && is_doubted));
        let is_thrifty = self.role == Role::Member && !has_lost;
        let (subject, audit) = (self.subject, reason.is_audit().then(|| self.audit_allowance()));
        let terms = Terms {
            subject,
            since,
            until,
            reach,
            is_requested: false,
            unattested_bytes: match self.role {
                _ if !has_lost => None,
                Role::Member => Some(MEMBERS_UNATTESTED_BYTES),
                _ => Some(usize::MAX),
            },
            is_thrifty,
            audit,
        };
        let ticket = context.comparisons.start(context.core, terms, sources, targets);
        if is_bookmarked {
            self.bookmarked = Some(Bookmarked { ticket, began: context.core.io.now });
        }
        let (counts, is_resumed) = (context.fold.is_settled(), is_bookmarked && until.is_some());
        self.running
            .insert(ticket, Running { reason, sources, targets, from_s, counts, is_resumed });
    }

    fn spot_check_bytes(&self) -> usize {
        match (self.role, self.subject.scope()) {
            (Role::Member, Scope::Community) => MEMBERS_SPOT_CHECK_BYTES,
            (Role::Member, Scope::Channel(_)) => PRIVATE_SPOT_CHECK_BYTES,
            _ => STEWARDS_SPOT_CHECK_BYTES,
        }
    }

    fn spots(&self) -> Reach {
        let bytes = self.spot_check_bytes();
        let skips = if bytes > MEMBERS_SPOT_CHECK_BYTES { SPOT_CHECK_SKIPS } else { 0 };
        Reach::Spots { bytes, skips }
    }

    fn audit_allowance(&self) -> Allowance {
        let bytes_per_second = match self.role {
            Role::Member => MEMBERS_AUDIT_BYTES_PER_SECOND,
            Role::FirstSteward | Role::SecondSteward => STEWARDS_AUDIT_BYTES_PER_SECOND,
        };
        Allowance { bytes_per_second, burst_bytes: self.spot_check_bytes() as u32 }
    }
}
