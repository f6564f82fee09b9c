//! Which part of a channel's history the store is known to hold.

use super::Fetched;

/// A range of Unix seconds for which the store has everything that the relays gave.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Span {
    /// 0 if it reaches the start of the channel.
    pub first: u64,
    /// Included. `u64::MAX` if it reaches the present.
    pub last: u64,
    /// Messages in it that could not be opened.
    pub locked: usize,
    /// See [`Fetched::lacks_key`].
    pub lacks_key: bool,
    /// Relays that did not answer for it in full.
    pub unanswered: usize,
    /// See [`Fetched::unknown_address`].
    pub unknown_address: bool,
    /// See [`Fetched::buried`].
    pub buried: bool,
}

impl Span {
    /// What a fetch back from the second `until`, or else from the present, has covered.
    pub fn of(until: Option<u64>, fetched: Fetched) -> Self {
        let Fetched { next, locked, lacks_key, unanswered, unknown_address, buried } = fetched;
        let first = next.map_or(0, |next| next.saturating_add(1));
        let last = until.unwrap_or(u64::MAX);
        Self { first, last, locked, lacks_key, unanswered, unknown_address, buried }
    }

    /// One span for both, if no second lies between them and they are equally certain. A span that lacks a key
    /// joins no other, so that it is fetched again, when the key may have come.
    fn join(self, other: Self) -> Option<Self> {
        let touch = self.first <= other.last.saturating_add(1)
            && other.first <= self.last.saturating_add(1);
        let has_keys = |span: Self| span.locked == 0 && !span.unknown_address;
        let alike = (self.unanswered, self.buried) == (other.unanswered, other.buried)
            && has_keys(self)
            && has_keys(other);
        let (first, last) = (self.first.min(other.first), self.last.max(other.last));
        (touch && alike).then_some(Self { first, last, ..self })
    }
}

/// A fetch that has begun.
#[derive(Debug)]
pub(super) struct Pending {
    until: Option<u64>,
    /// The last second that the fetch can vouch for afterwards.
    last: u64,
    generation: u64,
}

/// What is known of one channel: the unbroken span around its latest fetch.
///
/// A reader looks at one place at a time, so one span is enough. Forgetting a span only costs another fetch.
#[derive(Debug, Default)]
pub struct Coverage {
    span: Option<Span>,
    /// New messages are reaching the store as they are sent, so a span that reaches the present goes on doing so.
    followed: bool,
    /// Counts the calls of [`Self::forget`], each of which also voids the fetches that were under way.
    generation: u64,
}

impl Coverage {
    pub fn follow(&mut self) {
        self.followed = true;
    }

    pub fn unfollow(&mut self) {
        self.followed = false;
        self.forget();
    }

    /// For when the client reports a gap: it has skipped messages of a followed channel.
    pub fn forget(&mut self) {
        self.span = None;
        self.generation += 1;
    }

    /// New messages have not been reaching the store since this Unix second, though the channel may be followed.
    pub fn interrupt(&mut self, since: u64) {
        if let Some(span) = self.span.as_mut().filter(|span| span.last == u64::MAX) {
            span.last = since.saturating_sub(1);
        }
        self.span.take_if(|span| span.first > span.last);
    }

    pub(super) fn around(&self, second: u64) -> Option<Span> {
        self.span.filter(|span| (span.first..=span.last).contains(&second))
    }

    pub(super) fn begin(&self, until: Option<u64>, now_s: u64) -> Pending {
        // More can still be sent in the present second.
        let last = if self.followed { u64::MAX } else { now_s.saturating_sub(1) };
        Pending { until, last: until.unwrap_or(u64::MAX).min(last), generation: self.generation }
    }

    /// A fetch from the present starts afresh, which is how a reader has everything asked for again.
    pub(super) fn finish(&mut self, pending: Pending, fetched: Fetched) {
        if pending.generation == self.generation {
            let new = Span::of(Some(pending.last), fetched);
            let old = self.span.filter(|_| pending.until.is_some());
            self.span = Some(old.and_then(|old| old.join(new)).unwrap_or(new));
        }
    }
}
