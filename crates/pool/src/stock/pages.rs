//! Telling a page that has everything from one that the relay has cut short.
//!
//! A relay may give fewer events than it was asked for, whatever limit it states. So a short page is the last only if the
//! relay says so (NIP-67), or is known to give longer ones. journal/other-peoples-relays.md has the reasons.

/// Every relay must give this many events for one filter, or state its limit. The check of a new relay tries it.
pub const LEAST_PAGE: usize = 16;

/// One that states no limit is relied on for only this many. With fewer, chance could put a whole page in one bucket.
const LEAST_UNSTATED_PAGE: usize = 5;

/// Events to ask of a relay that states no limit. Some refuse a filter that asks for more than theirs.
const UNSTATED_PAGE: usize = 100;
const LARGEST_PAGE: usize = 500;

/// What an `EOSE` says of the stored events that match.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Hint {
    Finish,
    More,
}

/// The answer to one filter.
#[derive(Debug, Clone, Copy)]
pub struct Answer {
    pub limit: usize,
    pub count: usize,
    pub hint: Option<Hint>,
    /// All its events have one date, so that to look for more would bring them up to three more times.
    pub is_one_second: bool,
}

#[derive(Debug, Clone, Copy)]
pub struct Pages {
    /// The most that we ask for.
    pub size: usize,
    is_stated: bool,
    /// The most that the relay is known to give.
    longest: usize,
}

impl Pages {
    pub fn new(stated_limit: Option<usize>) -> Self {
        let (size, longest) = match stated_limit {
            Some(limit) => (limit.clamp(1, LARGEST_PAGE), LEAST_PAGE),
            None => (UNSTATED_PAGE, LEAST_UNSTATED_PAGE),
        };
        Self { size, is_stated: stated_limit.is_some(), longest }
    }

    /// Returns whether the relay may have more.
    pub fn ended(&mut self, Answer { limit, count, hint, is_one_second }: Answer) -> bool {
        self.longest = self.longest.max(count);
        match hint {
            // Whatever came beyond the limit was dropped.
            _ if count >= limit => true,
            Some(Hint::Finish) => false,
            // An empty page gives no date to go on from.
            Some(Hint::More) => count > 0,
            None if count < self.longest => false,
            None if !self.is_stated || is_round(count) => true,
            // A relay seldom states a limit that it does not keep to, so every read on every strfry should not pay for that.
            None => count < UNSTATED_PAGE && !is_one_second,
        }
    }
}

/// Whether an operator might set it as a limit.
fn is_round(count: usize) -> bool {
    (count < 100 && count.is_multiple_of(10)) || count.is_multiple_of(25) || count.is_power_of_two()
}
