//! A subscription's part in [pacing](crate::pacing), while its reader is behind.

use std::time::Duration;

use folkmoot_feeds::Request;

use super::{Queue, Role, Stream, Subscription};
use crate::arrivals::Arrivals;
use crate::connection::{Channel, Purpose};
use crate::context::Context;
use crate::pacing::LATE_RUN_ENVELOPES;

impl Subscription {
    /// Moves stale ids to the gap, reports a backlog, and bounds what is kept of it.
    pub(super) fn review_lateness(
        &mut self,
        role: Role,
        stream: &Stream,
        arrivals: &mut Arrivals,
        channel: &Channel,
        context: &mut Context,
    ) {
        self.join_spread(role, stream, arrivals, channel, context);
        self.late.age(stale_before(stream, context), &mut self.gap, arrivals);
        if stream.is_scouted(role)
            && !stream.is_pulled(context)
            && let Some(since) = self.late.missing_since(LATE_RUN_ENVELOPES as usize, arrivals)
        {
            context.pacing.note_missing(since, context.looks.before);
        }
        // It is we who are behind, so the relay is not charged, and the newest ids are kept.
        if stream.is_pulled(context) && self.wanted() > context.config.max_wants {
            let oldest =
                if self.gap.len() > self.late.len() { &mut self.gap } else { &mut self.late };
            if let Some((offsets, progress)) = oldest.shed(arrivals).zip(self.progress.as_mut()) {
                progress.reopen(offsets, &stream.backlog.on(self.relay));
            }
        }
    }

    /// What was late when pulling began may be behind a fetch that waits for a full line, so it is spread too.
    fn join_spread(
        &mut self,
        role: Role,
        stream: &Stream,
        arrivals: &mut Arrivals,
        channel: &Channel,
        context: &mut Context,
    ) {
        let takes_spread = role != Role::Stock && stream.is_pulled(context);
        let has_begun = !std::mem::replace(&mut self.takes_spread, takes_spread) && takes_spread;
        if has_begun && role != Role::Announcer && self.is_listening(stream) {
            for want in self.late.missing(arrivals) {
                context.spread.push(self.stream, (want.id, want.due), context.config.max_wants);
            }
        }
        if takes_spread && !channel.is_free(stream.class.priority(Queue::Late)) {
            self.late.spread_stuck(self.stream, arrivals, context);
        }
    }

    pub(super) fn fetch_spread(
        &mut self,
        role: Role,
        stream: &Stream,
        arrivals: &mut Arrivals,
        channel: &mut Channel,
        context: &mut Context,
    ) {
        let priority = stream.class.priority(Queue::Spread);
        if !channel.is_free(priority) {
            return;
        } else if stream.is_scouted(role) && context.pacing.wants_a_trial(context.now) {
            let Some(newest) = self.late.newest() else { return };
            context.spread.push(self.stream, (newest, context.now), context.config.max_wants);
        } else if !self.takes_spread || context.pacing.terms(false).is_some() {
            return;
        }
        self.spread.ask_spread((self.stream, stale_before(stream, context)), arrivals, context);
        if let Some(ids) = self.spread.fetch() {
            let signatures = stream.class.has_signatures();
            let fetch = |request| Request::Fetch { request, priority, signatures, ids };
            channel.ask(priority, Purpose::StreamFetch(self.stream, Queue::Spread), fetch, context);
        }
    }

    /// Whether gaps wait until this relay has no new chat to fetch. A relay's priorities order only its own line, and not ours or our
    /// processor. While a backlog is read in order, the scouts' gaps are the oldest of it, and the others' are nearly all repeats.
    pub(super) fn puts_off_gaps(
        &self,
        role: Role,
        stream: &Stream,
        channel: &Channel,
        context: &Context,
    ) -> bool {
        stream.is_pulled(context)
            && (role == Role::Announcer || !context.pacing.is_pulling_in_order())
            && [Queue::Late, Queue::Spread].into_iter().any(|it| channel.is_asking(self.stream, it))
    }
}

/// What was due before this is fetched with the gaps.
fn stale_before(stream: &Stream, context: &Context) -> Duration {
    let Context { pacing, now, .. } = context;
    match stream.class.is_chat() && (pacing.is_pulling_in_order() || pacing.may_pull_soon(*now)) {
        true => Duration::ZERO,
        false => context.now.saturating_sub(context.config.stale_after),
    }
}
