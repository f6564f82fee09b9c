//! The ids that one relay has named and that we lack. A relay is asked only for these, so its lies waste only its own turns.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use folkmoot_feeds::ShortId;

use crate::arrivals::Arrivals;
use crate::context::{Context, Timer};

#[derive(Debug, Clone)]
pub struct Want {
    pub id: ShortId,
    /// When to fetch it, if it has not come by then.
    pub due: Duration,
    /// Where the relay can list it again, if we have to forget it.
    pub offsets: Range<u64>,
}

#[derive(Debug, Default)]
pub struct Wants {
    /// In the order in which they were named.
    new: VecDeque<Want>,
    asked_elsewhere: VecDeque<Want>,
    /// In this relay's unanswered fetch.
    asked: Vec<Want>,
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

    /// Adds to the next fetch the ids that are due, and that no relay has been asked for.
    /// The relay has `each` longer to deliver an id for each one that is ahead of it in the fetch.
    pub fn ask_new(&mut self, each: Duration, arrivals: &mut Arrivals, context: &mut Context) {
        while self.asked_elsewhere.pop_front_if(|want| arrivals.has(&want.id)).is_some() {}
        while self.asked.len() < context.config.fetch_size
            && let Some(want) = self.new.pop_front()
        {
            if arrivals.has(&want.id) {
                continue;
            } else if want.due > context.now {
                context.timers.set(Timer::Late, want.due);
                return self.new.push_front(want);
            } else if arrivals.asked(&want.id).is_some() {
                self.asked_elsewhere.push_back(want);
            } else {
                self.ask(want, each, arrivals, context);
            }
        }
    }

    fn ask(&mut self, want: Want, each: Duration, arrivals: &mut Arrivals, context: &Context) {
        arrivals.ask(want.id, context.now + each * self.asked.len() as u32);
        self.asked.push(want);
    }

    /// Adds to the next fetch the ids that another relay has had long enough to deliver.
    pub fn ask_again(&mut self, each: Duration, arrivals: &mut Arrivals, context: &mut Context) {
        let patience = context.patience();
        while self.asked.len() < context.config.fetch_size
            && let Some(want) = self.asked_elsewhere.pop_front()
        {
            let asked = arrivals.asked(&want.id).map(|asked| asked.max(context.resumed));
            let due = asked.map_or(context.now, |asked| asked + patience);
            if arrivals.has(&want.id) {
                continue;
            } else if due > context.now {
                context.timers.set(Timer::AskElsewhere, due);
                return self.asked_elsewhere.push_front(want);
            }
            self.ask(want, each, arrivals, context);
        }
    }

    /// The next fetch, or the unanswered one.
    pub fn fetch(&self) -> Option<Vec<ShortId>> {
        (!self.asked.is_empty()).then(|| self.asked.iter().map(|want| want.id).collect())
    }

    /// The fetch was answered. Returns how many ids the relay named and then did not serve.
    pub fn answered(&mut self, arrivals: &Arrivals) -> usize {
        self.asked.drain(..).filter(|want| !arrivals.has(&want.id)).count()
    }

    /// The fetch was refused, so its ids are still wanted.
    pub fn refused(&mut self) {
        self.asked_elsewhere.extend(self.asked.drain(..));
    }
}
