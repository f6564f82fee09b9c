//! Reads a page of a channel that has no holes, or says why it may have some. Nothing else decides that.
//!
//! The store has holes: it holds mentions from channels never opened, and nothing from while one was closed. So a
//! page is cut where what was fetched from the relays ends.

mod asked;
mod doubt;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

use folkmoot_client::{Cause, Gap, Gaps, RESUME_SLACK_S, RelayStatus, Status};

pub use self::asked::Asked;
pub use self::doubt::Doubt;
use crate::timeline::{Cursor, Page, Post};

/// After an empty stretch, how many times as far ahead a forward read looks next.
const WIDENING: u64 = 4;
/// How often a read fetches the same seconds, if the follower passes over some of them meanwhile.
const FETCHES_OF_ONE_SPAN: usize = 2;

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

impl Fetched {
    /// The Unix seconds that it has gone through, back from `until` or else from the present.
    pub fn seconds(&self, until: Option<u64>) -> RangeInclusive<u64> {
        self.next.map_or(0, |next| next.saturating_add(1))..=until.unwrap_or(u64::MAX)
    }
}

/// The parts of the client's status that bear on history.
#[derive(Debug, Clone, Copy)]
pub struct Connection {
    pub relays: usize,
    /// With former ones, and those that are being connected to afresh, for a new list of relays or after a sleep. A device that
    /// has only just started may have no network, and does not wait to find out.
    pub connected: usize,
}

impl From<Status> for Connection {
    fn from(status: Status) -> Self {
        let counts =
            |relay: &&RelayStatus| relay.connected || relay.connecting && status.has_been_online;
        let connected = status.relays.iter().chain(&status.former_relays).filter(counts).count();
        Self { relays: status.relays.len(), connected }
    }
}

/// One channel's store and relays, as a platform provides them.
#[expect(async_fn_in_trait, reason = "a browser's futures are not `Send`")]
pub trait Source {
    type Error;

    /// The Unix second.
    fn now_s(&self) -> u64;

    fn asked<T>(&self, with: impl FnOnce(&mut Asked) -> T) -> T;

    /// What the store may lack, after all the fetches that have ended.
    async fn gaps(&mut self) -> Result<Gaps, Self::Error>;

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
    /// Why the relays were not asked for all of it, if they were to be.
    pub stopped: Option<Doubt>,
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

    /// Works out its doubts. Edits or deletions of its posts may lie in the gaps `of_edits`.
    pub fn judge(&mut self, of_edits: &Gaps) {
        self.doubts = Doubt::all(self.stopped, &self.gaps, of_edits);
        let unread = self.gaps.iter().filter_map(|gap| match &gap.cause {
            Cause::Unread { relays, could_save } => Some((could_save, relays.len())),
            _ => None,
        });
        self.unanswered = unread.max().filter(|_| self.stopped.is_none()).map_or(0, |most| most.1);
    }

    /// Whether a saved message, an edit or a deletion may be missing.
    pub fn is_partial(&self) -> bool {
        !self.doubts.is_empty()
    }
}

/// Reads a page, and first fetches whatever part of it the store is not known to hold. The last few seconds are
/// always fetched. If the relays cannot be asked, it gives what the store has, with a doubt.
pub async fn read<S: Source>(source: &mut S, request: Request) -> Result<Stretch, S::Error> {
    let mut reading = Reading { source, request, locked: 0, gaps: Gaps::default(), stopped: None };
    let fetched = match request.page {
        Page::Newest => reading.backwards(None).await?,
        _ if reading.fetch_the_present().await?.is_none() => None,
        Page::Before(cursor) => reading.backwards(Some(cursor.second())).await?,
        Page::After(cursor) => reading.forwards(cursor).await?,
    };
    let stretch = match fetched {
        Some(stretch) => stretch,
        None => {
            reading.gaps = reading.source.gaps().await?;
            reading.stored().await?
        }
    };
    let gaps = reading.gaps.within(&stretch.seconds(request.page));
    let mut stretch = Stretch { locked: reading.locked, stopped: reading.stopped, gaps, ..stretch };
    stretch.judge(&Gaps::default());
    Ok(stretch)
}

/// Unix seconds that a read has fetched, or need not.
struct Span {
    /// 0 if it reaches the start of the channel.
    first: u64,
    /// Included. `u64::MAX` if it reaches the present.
    last: u64,
    /// Messages in it that could not be opened.
    locked: usize,
    /// They are read before its posts, or one might close after the page had been read without its messages.
    gaps: Gaps,
}

/// A read under way. Its methods give `None` if the relays could not be asked, and note why.
struct Reading<'a, S> {
    source: &'a mut S,
    request: Request,
    locked: usize,
    /// Those of the spans that it has relied on.
    gaps: Gaps,
    stopped: Option<Doubt>,
}

impl<S: Source> Reading<'_, S> {
    /// Following brings a post some time after it was saved, so a page that reaches the last few seconds does not rely on it.
    async fn fetch_the_present(&mut self) -> Result<Option<()>, S::Error> {
        let now_s = self.source.now_s();
        let last = match self.request.page {
            Page::Before(cursor) => cursor.second(),
            page => *self.stored().await?.seconds(page).end(),
        };
        let last = last.min(now_s.saturating_add(RESUME_SLACK_S));
        if last.saturating_add(RESUME_SLACK_S) >= now_s
            && last >= self.source.asked(|asked| asked.fetched_until)
        {
            let gaps = self.source.gaps().await?;
            if self.source.asked(|asked| asked.around(last, &gaps)).is_some() {
                return Ok(self.fetch(Some(last)).await?.map(drop));
            }
        }
        Ok(Some(()))
    }

    /// Goes on through any stretch that holds only reactions, hidden posts or locked ones.
    async fn backwards(&mut self, mut until: Option<u64>) -> Result<Option<Stretch>, S::Error> {
        loop {
            let Some(span) = self.cover(until, until).await? else { return Ok(None) };
            self.rely_on(&span);
            let mut stretch = self.stored().await?;
            stretch.posts.retain(|post| post.cursor().second() >= span.first);
            stretch.more |= span.first > 0;
            if span.first == 0 || self.is_enough(&stretch) {
                return Ok(Some(stretch));
            }
            until = Some(span.first.saturating_sub(1));
        }
    }

    /// Relays list only backwards, so this looks for a second from which one fetch reaches back to `after`.
    async fn forwards(&mut self, after: Cursor) -> Result<Option<Stretch>, S::Error> {
        // The first second that is not known to be whole.
        let mut from = after.second();
        // The page ends no later than it would if the store had no holes.
        let Stretch { posts, more, .. } = self.stored().await?;
        let last = posts.last().filter(|_| more);
        let mut width = last.map_or(u64::MAX, |post| post.cursor().second().saturating_sub(from));
        loop {
            let now_s = self.source.now_s();
            let until = Some(from.saturating_add(width)).filter(|&until| until < now_s);
            let Some(span) = self.cover(Some(from), until).await? else { return Ok(None) };
            if span.first > from {
                // The channel was probably about as busy then as in what was fetched.
                let next = span.first.saturating_sub(1);
                width =
                    until.unwrap_or(now_s).saturating_sub(next).min(next.saturating_sub(from)) / 2;
                continue;
            }
            self.rely_on(&span);
            let mut stretch = self.stored().await?;
            stretch.posts.retain(|post| post.cursor().second() <= span.last);
            stretch.more |= span.last < u64::MAX;
            if span.last == u64::MAX || self.is_enough(&stretch) {
                return Ok(Some(stretch));
            }
            (from, width) =
                (span.last.saturating_add(1), width.saturating_add(1).saturating_mul(WIDENING));
        }
    }

    /// The known span around the second `wanted`, or else whatever a fetch back from `until` covers.
    async fn cover(
        &mut self,
        wanted: Option<u64>,
        until: Option<u64>,
    ) -> Result<Option<Span>, S::Error> {
        if let Some(wanted) = wanted {
            let gaps = self.source.gaps().await?;
            if let Some(known) = self.source.asked(|asked| asked.around(wanted, &gaps)) {
                let (gaps, (first, last)) = (gaps.within(&known), known.into_inner());
                // The read that fetched it has reported what was locked.
                return Ok(Some(Span { first, last, locked: 0, gaps }));
            }
        }
        let mut span = None;
        for _ in 0..FETCHES_OF_ONE_SPAN {
            span = self.fetch(until).await?;
            if span.as_ref().is_none_or(|span| !span.gaps.iter().any(Gap::is_unasked)) {
                break;
            }
        }
        Ok(span)
    }

    async fn fetch(&mut self, until: Option<u64>) -> Result<Option<Span>, S::Error> {
        if self.source.connection().await?.connected == 0 {
            self.stopped = Some(Doubt::Offline);
            return Ok(None);
        }
        let Some(fetched) = self.source.fetch(until, self.request.batch).await? else {
            self.stopped = Some(Doubt::TimedOut);
            return Ok(None);
        };
        let now_s = self.source.now_s();
        self.source.asked(|asked| asked.note(until, fetched, now_s));
        let (first, last) = fetched.seconds(until).into_inner();
        let mut gaps = self.source.gaps().await?.after_fetching(&(first..=last));
        // A fetch from the present replaces no gap that a fast clock has left in the future.
        gaps = gaps.within(&(first..=until.unwrap_or(self.source.now_s().max(first))));
        Ok(Some(Span { first, last, locked: fetched.locked, gaps }))
    }

    fn rely_on(&mut self, span: &Span) {
        self.locked += span.locked;
        self.gaps.extend(span.gaps.iter().cloned());
    }

    fn is_enough(&self, stretch: &Stretch) -> bool {
        stretch.posts.len() >= self.request.enough.min(self.request.limit)
    }

    async fn stored(&mut self) -> Result<Stretch, S::Error> {
        let Request { page, limit, .. } = self.request;
        Ok(Stretch::stored(self.source.stored(page, limit.saturating_add(1)).await?, page, limit))
    }
}
