//! Having one relay send a first page whole, while the others list its ids.
//!
//! That saves the round trips of fetching, which are most of the wait of someone who has just come back. The others' lists are
//! read as ever, so the lead can hide nothing. What they name at the top is taken to have been asked of the lead, and is fetched
//! from them if its answer lacks it or is late.

use std::collections::BTreeSet;
use std::time::Duration;

use folkmoot_feeds::ShortId;

use crate::arrivals::Arrivals;
use crate::context::{Context, Timer};
use crate::{RelayId, Source};

/// However much a lead brings, it is waited for no longer than this many times the usual patience.
const LONGEST_WAIT: u32 = 3;

#[derive(Debug, Default)]
pub struct Leads {
    all: Vec<Lead>,
    /// The relays that have opened a feed. Nothing is expected of one that has done no more than connect.
    pub heard: BTreeSet<RelayId>,
}

#[derive(Debug)]
struct Lead {
    source: Source,
    relay: RelayId,
    asked_at: Duration,
    /// The most envelopes in its page.
    count: usize,
    /// The ids that it is expected to bring. `None` once it has answered or has been given up.
    expected: Option<Vec<ShortId>>,
    /// How many of those have arrived, and when that last grew.
    progress: (usize, Duration),
}

impl Leads {
    /// Makes this relay the lead, unless one has been.
    pub fn take(&mut self, source: Source, relay: RelayId, count: u32, now: Duration) -> bool {
        let is_free = self.all.iter().all(|lead| lead.source != source);
        if is_free {
            let (count, expected) = (count as usize, Some(Vec::new()));
            self.all.push(Lead {
                source,
                relay,
                asked_at: now,
                count,
                expected,
                progress: (0, now),
            });
        }
        is_free
    }

    /// Their sources may then have a lead again.
    pub fn forget_ended(&mut self) {
        self.all.retain(|lead| lead.expected.is_some());
    }
}

impl Lead {
    fn end(&mut self, arrivals: &mut Arrivals) {
        for id in self.expected.take().into_iter().flatten() {
            if arrivals.asked(&id) == Some(self.asked_at) {
                arrivals.release(&id);
            }
        }
    }

    fn expect(&mut self, ids: &[ShortId], arrivals: &mut Arrivals) {
        let Some(expected) = &mut self.expected else { return };
        for &id in ids.iter().take(self.count) {
            if expected.len() < self.count && !arrivals.has(&id) && arrivals.asked(&id).is_none() {
                arrivals.ask(id, self.asked_at);
                expected.push(id);
            }
        }
    }

    fn end_if_late(&mut self, arrivals: &mut Arrivals, context: &mut Context) {
        let Some(expected) = &self.expected else { return };
        let arrived = expected.iter().filter(|id| arrivals.has(id)).count();
        if arrived > self.progress.0 {
            self.progress = (arrived, context.now);
        }
        let after = |since, times| context.pauses.after(since, times * context.patience());
        match after(self.progress.1, 1).min(after(self.asked_at, LONGEST_WAIT)) {
            due if due <= context.now => self.end(arrivals),
            due if arrived < expected.len() => context.timers.set(Timer::AskElsewhere, due),
            _ => {}
        }
    }
}

impl Arrivals {
    /// A relay has ended a page that began with these ids.
    pub fn follow_lead(&mut self, source: Source, relay: RelayId, ids: &[ShortId]) {
        self.with_leads(|lead, arrivals| match (lead.source == source, lead.relay == relay) {
            (true, true) => lead.end(arrivals),
            (true, false) if arrivals.leads.heard.contains(&lead.relay) => {
                lead.expect(ids, arrivals)
            }
            _ => {}
        });
    }

    pub fn give_up_late_leads(&mut self, context: &mut Context) {
        self.with_leads(|lead, arrivals| lead.end_if_late(arrivals, context));
    }

    fn with_leads(&mut self, mut work: impl FnMut(&mut Lead, &mut Self)) {
        let mut leads = std::mem::take(&mut self.leads.all);
        leads.iter_mut().for_each(|lead| work(lead, self));
        self.leads.all = leads;
    }
}
