//! Reads a page of a channel that has no holes, or says why it may have some. Nothing else decides that.
//!
//! The store has holes: it holds mentions from channels never opened, and nothing from while one was closed. So a
//! page is cut where what was fetched from the relays ends.

mod coverage;
#[cfg(test)]
mod tests;

use std::fmt;
use std::ops::RangeInclusive;

use folkmoot_client::{Cause, Gap, Gaps, RelayStatus, SAVED_ACKS, Status};

pub use self::coverage::Coverage;
use self::coverage::Span;
use crate::timeline::{Cursor, Page, Post};

/// After an empty stretch, how many times as far ahead a forward read looks next.
const WIDENING: u64 = 4;

/// How one fetch from the relays went. The messages themselves are in the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fetched {
    /// The `until` for the next fetch, or nothing at the start of the channel.
    pub next: Option<u64>,
    /// Messages under keys that this member does not have. At least 1 without the current key, which says where to look.
    pub locked: usize,
    /// The member is entitled to some of those keys, and they have not come.
    pub lacks_key: bool,
    /// Relays that did not answer in full. Messages that only they hold are missing.
    pub unanswered: usize,
    /// A void rotation that the member cannot open may have moved the channel, so messages may be where nobody looked.
    pub unknown_address: bool,
    /// Some relay holds more junk than could be read through, and it may be the only honest one with a message.
    pub buried: bool,
}

/// The parts of the client's status that bear on history.
#[derive(Debug, Clone, Copy)]
pub struct Connection {
    pub relays: usize,
    /// With those that are being connected to afresh, for a new list of relays or after a sleep. A device that has only just
    /// started may have no network, and does not wait to find out.
    pub connected: usize,
}

impl From<Status> for Connection {
    fn from(status: Status) -> Self {
        let counts =
            |relay: &&RelayStatus| relay.connected || relay.connecting && status.has_been_online;
        let connected = status.relays.iter().filter(counts).count();
        Self { relays: status.relays.len(), connected }
    }
}

/// One channel's store and relays, as a platform provides them.
#[expect(async_fn_in_trait, reason = "a browser's futures are not `Send`")]
pub trait Source {
    type Error;

    /// The Unix second.
    fn now_s(&self) -> u64;

    fn coverage<T>(&self, with: impl FnOnce(&mut Coverage) -> T) -> T;

    async fn connection(&mut self) -> Result<Connection, Self::Error>;

    /// Stored posts, oldest first. Fewer than `limit` means that the store has no more in that direction.
    async fn stored(&mut self, page: Page, limit: usize) -> Result<Vec<Post>, Self::Error>;

    /// Stores at least the newest `count` messages from the Unix second `until` and before, if there are so many.
    /// Gives nothing if the relays take too long.
    async fn fetch(
        &mut self,
        until: Option<u64>,
        count: usize,
    ) -> Result<Option<Fetched>, Self::Error>;
}

#[derive(Debug, Clone, Copy)]
pub struct Request {
    pub page: Page,
    /// The most posts to give.
    pub limit: usize,
    /// Fetching stops at this many posts, or at the end of the channel. A screen wants its first post soon, and a
    /// script wants all `limit`.
    pub enough: usize,
    /// Messages asked of the relays at a time.
    pub batch: usize,
}

/// A reason why a saved message may be missing from a page.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    Offline,
    TimedOut,
    /// See [`Fetched::lacks_key`].
    NoKey,
    /// See [`Fetched::unknown_address`].
    UnknownAddress,
    /// See [`Fetched::buried`].
    Buried,
    /// This many relays did not answer, and all that saved some message could be among them.
    Unanswered(usize),
    /// Some posts are [`Post::unchecked`].
    Unchecked,
    /// See [`folkmoot_client::Cause::Lost`]. Asking again does not help.
    Lost,
    /// See [`folkmoot_client::Cause::Uncarried`].
    Uncarried,
}

impl Doubt {
    /// What a gap means for a read that has gone through it.
    pub fn of(gap: &Gap) -> Option<Self> {
        Some(match &gap.cause {
            _ if !gap.is_firm() => return None,
            Cause::Unfetched | Cause::Expired => return None,
            Cause::Skipped => Self::TimedOut,
            Cause::Unread { relays, .. } => Self::Unanswered(relays.len()),
            Cause::NoKey => Self::NoKey,
            Cause::UnknownAddress => Self::UnknownAddress,
            Cause::Buried => Self::Buried,
            Cause::Lost { .. } => Self::Lost,
            Cause::Uncarried { .. } => Self::Uncarried,
        })
    }
}

impl fmt::Display for Doubt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Offline => {
                write!(f, "no relay is in reach, so these are only the messages on this device")
            }
            Self::TimedOut => {
                write!(f, "the relays did not finish answering, so messages may be missing")
            }
            Self::NoKey => {
                write!(
                    f,
                    "a key that you are entitled to has not arrived, so messages may be missing"
                )
            }
            Self::UnknownAddress => {
                write!(
                    f,
                    "a key from that time was withdrawn and you do not have it, so messages may be missing"
                )
            }
            Self::Buried => {
                write!(f, "a relay holds too much junk to read through, so messages may be missing")
            }
            Self::Unchecked => {
                write!(
                    f,
                    "these messages may have been edited or deleted: too few relays answered in time, or a later key is missing"
                )
            }
            Self::Lost => {
                write!(
                    f,
                    "the community lost most of its relays or gave them up, and earlier messages that only those held are gone"
                )
            }
            Self::Uncarried => {
                write!(
                    f,
                    "the community has changed relays or they have lost data, so earlier messages may be missing until each of you has been online with a device from before that"
                )
            }
            Self::Unanswered(count) => {
                let relays = if *count == 1 { "relay" } else { "relays" };
                write!(f, "{count} {relays} did not answer; anything held only there is missing")
            }
        }
    }
}

/// Consecutive posts of a channel, and what they may lack.
#[derive(Debug, Default)]
pub struct Stretch {
    /// Oldest first.
    pub posts: Vec<Post>,
    /// Whether there may be more in the direction read.
    pub more: bool,
    /// Messages that this read fetched, under keys that the member does not have.
    pub locked: usize,
    /// The most relays that left one fetch unanswered. A few do no harm.
    pub unanswered: usize,
    /// If there are none, every saved message in the stretch is among the posts, or is hidden or not the member's to read.
    pub doubts: Vec<Doubt>,
    /// What the store may lack of the stretch, and why.
    pub gaps: Gaps,
}

impl Stretch {
    /// From the `limit + 1` posts that the store gave for `page`, with no word from the relays.
    pub fn stored(mut posts: Vec<Post>, page: Page, limit: usize) -> Self {
        let extra = posts.len().saturating_sub(limit);
        match page {
            Page::After(_) => posts.truncate(limit),
            Page::Newest | Page::Before(_) => drop(posts.drain(..extra)),
        }
        Self { posts, more: extra > 0, ..Self::default() }
    }

    /// The Unix seconds that it spans, if it was read for `page`.
    pub fn seconds(&self, page: Page) -> RangeInclusive<u64> {
        let end =
            |post: Option<&Post>| post.filter(|_| self.more).map(|post| post.cursor().second());
        match page {
            Page::Newest => end(self.posts.first()).unwrap_or(0)..=u64::MAX,
            Page::Before(cursor) => end(self.posts.first()).unwrap_or(0)..=cursor.second(),
            Page::After(cursor) => cursor.second()..=end(self.posts.last()).unwrap_or(u64::MAX),
        }
    }

    /// Whether a saved message, an edit or a deletion may be missing.
    pub fn is_partial(&self) -> bool {
        !self.doubts.is_empty()
    }
}

/// Reads a page, and first fetches whatever part of it the store is not known to hold. The newest page is always
/// fetched. If the relays cannot be asked, it gives what the store has, with a doubt.
pub async fn read<S: Source>(source: &mut S, request: Request) -> Result<Stretch, S::Error> {
    let mut reading = Reading { source, request, locked: 0, unanswered: 0, doubts: Vec::new() };
    let whole = match request.page {
        Page::Newest => reading.backwards(None).await?,
        Page::Before(cursor) => reading.backwards(Some(cursor.second())).await?,
        Page::After(cursor) => reading.forwards(cursor).await?,
    };
    let Stretch { posts, more, .. } = match whole {
        Some(stretch) => stretch,
        None => reading.stored().await?,
    };
    let Reading { source, locked, unanswered, mut doubts, .. } = reading;
    let Connection { relays, .. } = source.connection().await?;
    if unanswered >= SAVED_ACKS.min(relays / 2 + 1) {
        doubts.push(Doubt::Unanswered(unanswered));
    }
    Ok(Stretch { posts, more, locked, unanswered, doubts, gaps: Gaps::default() })
}

/// A read under way. Its methods give `None` if the relays could not be asked, and note why.
struct Reading<'a, S> {
    source: &'a mut S,
    request: Request,
    locked: usize,
    unanswered: usize,
    doubts: Vec<Doubt>,
}

impl<S: Source> Reading<'_, S> {
    /// Goes on through any stretch that holds only reactions, hidden posts or locked ones.
    async fn backwards(&mut self, mut until: Option<u64>) -> Result<Option<Stretch>, S::Error> {
        loop {
            let Some(span) = self.cover(until, until).await? else { return Ok(None) };
            self.rely_on(span);
            let mut stretch = self.stored().await?;
            stretch.posts.retain(|post| post.cursor().second() >= span.first);
            stretch.more |= span.first > 0;
            if span.first == 0 || self.is_enough(&stretch) {
                return Ok(Some(stretch));
            }
            until = Some(span.first - 1);
        }
    }

    /// Relays list only backwards, so this looks for a second from which one fetch reaches back to `after`.
    async fn forwards(&mut self, after: Cursor) -> Result<Option<Stretch>, S::Error> {
        // The first second that is not known to be whole.
        let mut from = after.second();
        // The page ends no later than it would if the store had no holes.
        let Stretch { posts, more, .. } = self.stored().await?;
        let last = posts.last().filter(|_| more);
        let mut width = last.map_or(u64::MAX, |post| post.cursor().second() - from);
        loop {
            let now_s = self.source.now_s();
            let until = Some(from.saturating_add(width)).filter(|&until| until < now_s);
            let Some(span) = self.cover(Some(from), until).await? else { return Ok(None) };
            if span.first > from {
                // The channel was probably about as busy then as in what was fetched.
                let next = span.first - 1;
                width = until.unwrap_or(now_s).saturating_sub(next).min(next - from) / 2;
                continue;
            }
            self.rely_on(span);
            let mut stretch = self.stored().await?;
            stretch.posts.retain(|post| post.cursor().second() <= span.last);
            stretch.more |= span.last < u64::MAX;
            if span.last == u64::MAX || self.is_enough(&stretch) {
                return Ok(Some(stretch));
            }
            (from, width) = (span.last + 1, width.saturating_add(1).saturating_mul(WIDENING));
        }
    }

    /// The known span around the second `wanted`, or else whatever a fetch back from `until` covers.
    async fn cover(
        &mut self,
        wanted: Option<u64>,
        until: Option<u64>,
    ) -> Result<Option<Span>, S::Error> {
        if let Some(known) = self.source.coverage(|coverage| coverage.around(wanted?)) {
            // The read that fetched it has reported what was locked.
            return Ok(Some(Span { locked: 0, ..known }));
        }
        if self.source.connection().await?.connected == 0 {
            self.doubts.push(Doubt::Offline);
            return Ok(None);
        }
        let now_s = self.source.now_s();
        let pending = self.source.coverage(|coverage| coverage.begin(until, now_s));
        let Some(fetched) = self.source.fetch(until, self.request.batch).await? else {
            self.doubts.push(Doubt::TimedOut);
            return Ok(None);
        };
        self.source.coverage(|coverage| coverage.finish(pending, fetched));
        Ok(Some(Span::of(until, fetched)))
    }

    fn rely_on(&mut self, span: Span) {
        self.locked += span.locked;
        self.unanswered = self.unanswered.max(span.unanswered);
        for (applies, doubt) in [
            (span.lacks_key, Doubt::NoKey),
            (span.unknown_address, Doubt::UnknownAddress),
            (span.buried, Doubt::Buried),
        ] {
            if applies && !self.doubts.contains(&doubt) {
                self.doubts.push(doubt);
            }
        }
    }

    fn is_enough(&self, stretch: &Stretch) -> bool {
        stretch.posts.len() >= self.request.enough.min(self.request.limit)
    }

    async fn stored(&mut self) -> Result<Stretch, S::Error> {
        let Request { page, limit, .. } = self.request;
        Ok(Stretch::stored(self.source.stored(page, limit.saturating_add(1)).await?, page, limit))
    }
}
