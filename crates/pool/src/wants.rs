//! The ids that one relay has named and that we lack. A relay is asked only for these, so its lies waste only its own turns.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use folkmoot_feeds::limits::{MAX_BULK_FETCH, MAX_FETCH};
use folkmoot_feeds::{Priority, ShortId};

use crate::arrivals::Arrivals;
use crate::context::{Context, Timer};
use crate::{RelayId, StreamId};

#[derive(Debug, Clone)]
pub struct Want {
    pub id: ShortId,
    /// When to fetch it, if it has not come by then.
    pub due: Duration,
    /// Where the relay can list it again, if we have to forget it.
    pub offsets: Range<u64>,
}

/// The least range that covers them all.
pub fn span(ranges: impl Iterator<Item = Range<u64>>) -> Option<Range<u64>> {
    ranges.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
}

/// A relay is given this many times as long to answer as another has just taken, before that other is asked too.
const SLOWER_THAN_ANOTHER: u32 = 3;
/// A slower answer than this was an outage, and says nothing of what the next will take.
const LONGEST_USUAL_ANSWER: Duration = Duration::from_secs(2);

/// More than a second of the busiest chat.
const USUAL_WANTS: usize = 1_024;

/// The shortest timer.
const AT_ONCE: Duration = Duration::from_millis(1);

/// Whether an envelope is worth downloading twice, to have it sooner.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Haste {
    Urgent,
    /// When every relay is slow, a second copy would only add to the load.
    Thrifty,
    /// And while other envelopes wait to be asked for, it would take their place.
    Patient,
}

/// How sparing a fetch must be.
#[derive(Debug, Clone, Copy)]
pub struct Terms {
    /// How much longer each id has to come by itself.
    pub wait: Duration,
    pub most: usize,
    /// See [`crate::context::Looks`].
    pub takes_a_second_look: bool,
}

impl Terms {
    pub const FREE: Self =
        Self { wait: Duration::ZERO, most: usize::MAX, takes_a_second_look: false };
}

#[derive(Debug, Default)]
pub struct Wants {
    /// In the order in which they were named.
    new: VecDeque<Want>,
    asked_elsewhere: VecDeque<Want>,
    /// In this relay's unanswered fetch.
    asked: Vec<Want>,
    asked_at: Duration,
    /// Those have been [spread](Self::spread_stuck).
    is_spread: bool,
    /// How long this relay took to answer the last one.
    took: Duration,
    /// The envelopes may be large, so the first fetch is of one, and the relays share the work evenly.
    pub starts_small: bool,
    /// How often the size of a fetch has doubled.
    pub doublings: u32,
    /// They are for a refill, and the relay serves those in bulk.
    pub is_bulk: bool,
    /// Every fetch is of one.
    pub one_at_a_time: bool,
    /// [`Arrivals::releases`] when we last looked for ids that another relay failed to serve.
    releases: u64,
}

impl Wants {
    pub fn push(&mut self, want: Want) {
        self.new.push_back(want);
    }

    pub fn len(&self) -> usize {
        self.new.len() + self.asked_elsewhere.len() + self.asked.len()
    }

    pub fn missing<'a>(&'a self, arrivals: &'a Arrivals) -> impl Iterator<Item = &'a Want> {
        let all = self.new.iter().chain(&self.asked_elsewhere).chain(&self.asked);
        all.filter(|want| !arrivals.has(&want.id))
    }

    /// A backlog takes half a megabyte on each relay.
    pub fn give_back_memory(&mut self) {
        self.new.shrink_to(USUAL_WANTS);
        self.asked_elsewhere.shrink_to(USUAL_WANTS);
    }

    /// Since when so many in line have been due, if the last of them is still missing.
    pub fn missing_since(&self, count: usize, arrivals: &Arrivals) -> Option<Duration> {
        let last = self.asked_elsewhere.iter().chain(&self.new).nth(count - 1)?;
        (!arrivals.has(&last.id)).then_some(last.due)
    }

    pub fn newest(&self) -> Option<ShortId> {
        Some(self.new.back()?.id)
    }

    pub fn first_due(&self) -> Option<Duration> {
        Some(self.new.front()?.due)
    }

    /// Whatever has been named so far is due by then.
    pub fn hurry(&mut self, due: Duration) {
        self.new.iter_mut().for_each(|want| want.due = want.due.min(due));
    }

    /// Forgets the oldest that have arrived, and moves to `stale` those that were due before `cutoff`.
    pub fn age(&mut self, cutoff: Duration, stale: &mut Self, arrivals: &Arrivals) {
        for queue in [&mut self.new, &mut self.asked_elsewhere] {
            while let Some(want) =
                queue.pop_front_if(|want| want.due < cutoff || arrivals.has(&want.id))
            {
                stale.new.extend(Some(want).filter(|want| !arrivals.has(&want.id)));
            }
        }
    }

    /// The feed has reached this offset, so whatever it has announced lies below.
    pub fn reached(&mut self, offset: u64) {
        let open_ended = self.new.iter_mut().rev().take_while(|want| want.offsets.end == u64::MAX);
        open_ended.for_each(|want| want.offsets.end = offset);
    }

    /// Forgets all but the unanswered fetch, and says where to list again those that are missing.
    pub fn shed(&mut self, arrivals: &Arrivals) -> Option<Range<u64>> {
        let all = self.new.drain(..).chain(self.asked_elsewhere.drain(..));
        span(all.filter(|want| !arrivals.has(&want.id)).map(|want| want.offsets))
    }

    /// Lets any relay be asked for the ids of the unanswered fetch, once that has had its time.
    pub fn spread_stuck(
        &mut self,
        stream: StreamId,
        arrivals: &mut Arrivals,
        context: &mut Context,
    ) {
        if context.pauses.after(self.asked_at, context.patience()) <= context.looks.before
            && !std::mem::replace(&mut self.is_spread, true)
        {
            for want in self.asked.iter().filter(|want| arrivals.release(&want.id)) {
                context.spread.push(stream, (want.id, want.due), context.config.max_wants);
            }
        }
    }

    /// Makes the next fetch from what is [spread](crate::spread), and was due from `cutoff` on.
    pub fn ask_spread(
        &mut self,
        (stream, cutoff): (StreamId, Duration),
        arrivals: &mut Arrivals,
        context: &mut Context,
    ) {
        // What was released is still wanted of the relays that named it.
        self.asked_elsewhere.clear();
        while self.asked.len() < self.fetch_size(context)
            && let Some(id) = context.spread.pop(stream, cutoff, context.now)
        {
            if !arrivals.has(&id) && arrivals.asked(&id).is_none() {
                self.ask(Want { id, due: context.now, offsets: 0..0 }, arrivals, context);
            }
        }
        if let Some(due) = context.spread.due(stream).filter(|&due| due > context.now) {
            context.timers.set(Timer::Late, due);
        }
    }

    /// Adds to the next fetch the ids that are due, and that no relay has been asked for. Returns the fetch's size.
    pub fn ask_new(
        &mut self,
        terms: Terms,
        arrivals: &mut Arrivals,
        context: &mut Context,
    ) -> usize {
        while self.asked_elsewhere.pop_front_if(|want| arrivals.has(&want.id)).is_some() {}
        if std::mem::replace(&mut self.releases, arrivals.releases()) != self.releases {
            let (released, asked) =
                self.asked_elsewhere.drain(..).partition(|want| arrivals.asked(&want.id).is_none());
            self.asked_elsewhere = asked;
            let later = std::mem::replace(&mut self.new, released);
            self.new.extend(later);
        }
        let as_of = if terms.takes_a_second_look { context.looks.before } else { context.now };
        while self.asked.len() < self.fetch_size(context).min(terms.most)
            && let Some(want) = self.new.pop_front()
        {
            if arrivals.has(&want.id) {
                continue;
            } else if want.due + terms.wait > as_of {
                context.timers.set(Timer::Late, (want.due + terms.wait).max(context.now + AT_ONCE));
                self.new.push_front(want);
                break;
            } else if arrivals.asked(&want.id).is_some() {
                self.asked_elsewhere.push_back(want);
            } else {
                self.ask(want, arrivals, context);
            }
        }
        self.asked.len()
    }

    fn fetch_size(&self, context: &Context) -> usize {
        match self.doublings.checked_sub(self.starts_small.into()) {
            Some(doublings) if !self.one_at_a_time => context.config.fetch_size << doublings,
            _ => 1,
        }
    }

    fn ask(&mut self, want: Want, arrivals: &mut Arrivals, context: &Context) {
        arrivals.ask(want.id, context.now);
        (self.asked_at, self.is_spread) = (context.now, false);
        self.asked.push(want);
    }

    /// Adds to the next fetch the ids that another relay has had long enough to deliver.
    pub fn ask_again(&mut self, haste: Haste, arrivals: &mut Arrivals, context: &mut Context) {
        let patience = match haste {
            Haste::Urgent => context.patience(),
            Haste::Patient => {
                LONGEST_USUAL_ANSWER.max(self.took.min(LONGEST_USUAL_ANSWER) * SLOWER_THAN_ANOTHER)
            }
            // One that has answered before goes first, or an id could pass through every relay that stalls.
            Haste::Thrifty if self.took.is_zero() => {
                context.patience() + context.round_trip + context.config.late_after
            }
            Haste::Thrifty => {
                context.patience().max(self.took.min(LONGEST_USUAL_ANSWER) * SLOWER_THAN_ANOTHER)
            }
        };
        while self.asked.len() < self.fetch_size(context)
            && let Some(want) = self.asked_elsewhere.pop_front()
        {
            let asked = arrivals.asked(&want.id);
            // A slow line is no relay's fault. But liars can send large junk, so only so much time is put down to it.
            let since = |asked: Duration| match haste {
                Haste::Urgent => asked,
                Haste::Thrifty | Haste::Patient => {
                    arrivals.large_at.clamp(asked, asked + context.config.longest_patience)
                }
            };
            let due = asked.map_or(context.now, |at| context.pauses.after(since(at), patience));
            if arrivals.has(&want.id) {
                continue;
            } else if due > context.now {
                context.timers.set(Timer::AskElsewhere, due);
                return self.asked_elsewhere.push_front(want);
            }
            self.ask(want, arrivals, context);
        }
    }

    /// Makes the next fetch from the ids of another queue, whose own fetch may take long. That queue keeps all the rest.
    pub fn ask_for(&mut self, other: &mut Self, arrivals: &mut Arrivals, context: &mut Context) {
        let swap = |one: &mut Self, other: &mut Self| {
            std::mem::swap(&mut one.new, &mut other.new);
            std::mem::swap(&mut one.asked_elsewhere, &mut other.asked_elsewhere);
        };
        swap(self, other);
        self.ask_new(Terms::FREE, arrivals, context);
        if self.asked.is_empty() {
            self.ask_again(Haste::Thrifty, arrivals, context);
        }
        swap(self, other);
    }

    /// Returns to that queue the ids of a fetch that has been released.
    pub fn hand_back(&mut self, other: &mut Self) {
        other.asked_elsewhere.append(&mut self.asked_elsewhere);
    }

    /// The next fetch, or the unanswered one.
    pub fn fetch(&self) -> Option<Vec<ShortId>> {
        (!self.asked.is_empty()).then(|| self.asked.iter().map(|want| want.id).collect())
    }

    /// Whether the first id in line was listed from a gap which begins at a position.
    pub fn begins_after_a_position(&self) -> bool {
        let first = self.asked.first().or(self.new.front()).or(self.asked_elsewhere.front());
        first.is_some_and(|want| want.offsets.start > 0 && want.offsets.end < u64::MAX)
    }

    /// To be called before [`Self::answered`]. A large answer is slow anyway, and any but an urgent one is sent last.
    pub fn time_answer(
        &self,
        relay: RelayId,
        (bytes, priority): (usize, Priority),
        context: &mut Context,
    ) {
        if priority <= Priority::Control
            && bytes <= context.config.fetch_bytes
            && !self.asked.is_empty()
        {
            let waited = (context.now - self.asked_at).saturating_sub(context.round_trip);
            context.queueing.note(relay, waited, context.now);
        }
    }

    /// The fetch was answered with so many bytes. Returns how many ids the relay named and then did not serve.
    ///
    /// A relay that served a full fetch of small envelopes promptly is asked for twice as many next time. A slow answer
    /// brings the size back down, so an overloaded relay is never asked for more. History is never too slow: the relay
    /// sends it last anyway, and a small fetch on a long or lossy line would only add round trips. Nor is a small answer of control
    /// events: every one is needed, and in a ban wave a few for each round trip would fall ever further behind.
    pub fn answered(
        &mut self,
        (bytes, priority): (usize, Priority),
        arrivals: &mut Arrivals,
        context: &Context,
    ) -> usize {
        let was_full = self.asked.len() == self.fetch_size(context);
        self.took = context.now - self.asked_at;
        let prompt_within = match priority {
            Priority::Chat | Priority::LateChat => context.config.chat_prompt_within,
            _ => context.config.prompt_within,
        };
        // It is then we who were slow to look, and a smaller fetch would take as long.
        let was_there_at_once =
            priority <= Priority::LateChat && self.asked_at >= context.looks.last;
        let was_prompt = self.took <= context.round_trip + prompt_within
            || priority == Priority::History
            || (priority <= Priority::Control || was_there_at_once)
                && bytes <= context.config.small_fetch_bytes;
        let unserved = self.asked.drain(..).filter(|want| arrivals.release(&want.id)).count();
        let (most, most_bytes) = match self.is_bulk {
            true => (MAX_BULK_FETCH, context.config.bulk_fetch_bytes),
            false => (MAX_FETCH, context.config.fetch_bytes),
        };
        if unserved == 0 && !was_prompt && (priority <= Priority::LateChat || self.is_bulk) {
            self.doublings = self.doublings.saturating_sub(1);
        } else if unserved > 0 || !was_prompt {
            self.doublings = 0;
        } else if bytes > 2 * most_bytes || self.fetch_size(context) == 1 {
            self.doublings = self.starts_small.into();
        } else if was_full && bytes <= most_bytes && self.fetch_size(context) * 2 <= most {
            self.doublings += 1;
        }
        unserved
    }

    /// The fetch is overdue. If large envelopes have been arriving meanwhile, its answer is probably behind them.
    pub fn give_up(&mut self, arrivals: &mut Arrivals, context: &Context) {
        if arrivals.large_at > self.asked_at {
            self.took = context.now - self.asked_at;
            self.asked_elsewhere.extend(self.asked.drain(..));
        }
        self.release(arrivals);
    }

    /// The fetch was refused or given up, so its ids are still wanted, and may be asked of any relay at once.
    pub fn release(&mut self, arrivals: &mut Arrivals) {
        self.asked_elsewhere.extend(self.asked.drain(..).filter(|want| arrivals.release(&want.id)));
    }
}
