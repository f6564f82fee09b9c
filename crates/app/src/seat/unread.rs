//! Keeps what is unread, and tells the client where to look for more.
//!
//! The marks of all channels are read once. After that only those are read again that something has touched.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use folkmoot_client::{Command, ConversationState, Known, View, Watchlist};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_runtime::host::Instant;
use folkmoot_session::api::{Id, Layout, Push, Unread, to_ms};
use folkmoot_session::present::bears_on_posts;
use folkmoot_session::timeline::{Mark, MarksOf, Update};

use super::Seat;
use crate::audience::{Sight, Wanted};
use crate::limits::{SIGHT_PATIENCE, UNREAD_GAP, UNREAD_RECOUNT};
use crate::lock;

/// Which marks must be read again, beside those of single channels.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    #[default]
    None,
    /// The log may have hidden posts. In a ban wave that is always so.
    UnreadSoon,
    /// It may also have shown some again.
    StoredSoon,
    Stored,
    All,
}

/// What has happened since [`Marks`] last looked.
#[derive(Debug, Default)]
pub struct News {
    doubt: Doubt,
    touched: HashSet<ChannelId>,
    /// For each channel whether the relays have something new there, or the member has read it, whichever came last.
    stirred: HashMap<ChannelId, bool>,
    pub wanted: Option<Wanted>,
    /// Public channels that have unread posts stored. One more there changes nothing, unless it is a mention.
    known_unread: HashSet<ChannelId>,
}

impl News {
    /// Returns whether it may change a mark.
    pub fn note(&mut self, update: &Update) -> bool {
        match update {
            Update::Posted { post, .. }
                if !post.mentions_me && self.known_unread.contains(&post.channel) =>
            {
                return false;
            }
            Update::Posted { post, .. }
            | Update::Marked(post)
            | Update::Changed(post)
            | Update::Moved(post) => _ = self.touched.insert(post.channel),
            Update::MentionToFetch(mention) => _ = self.touched.insert(mention.channel),
            Update::Read(channel) => self.note_read(*channel),
            Update::Following(channel) => _ = self.touched.insert(*channel),
            Update::Unread(channel) => _ = self.stirred.insert(*channel, true),
            Update::Control(event) if bears_on_posts(event.action()) => {
                self.doubt = self.doubt.max(Doubt::StoredSoon)
            }
            Update::Adopted { .. } => self.doubt = self.doubt.max(Doubt::StoredSoon),
            Update::Restored | Update::Conversations => self.recount(),
            Update::Lagged => self.reread(),
            _ => return false,
        }
        true
    }

    /// For a [routine](folkmoot_session::present::is_routine) event.
    pub fn note_routine(&mut self, update: &Update) {
        if matches!(update, Update::Control(event) if bears_on_posts(event.action())) {
            self.doubt = self.doubt.max(Doubt::UnreadSoon);
        }
    }

    pub fn note_read(&mut self, channel: ChannelId) {
        self.touched.insert(channel);
        self.stirred.insert(channel, false);
    }

    pub fn recount(&mut self) {
        self.doubt = self.doubt.max(Doubt::Stored);
    }

    pub fn reread(&mut self) {
        self.doubt = Doubt::All;
    }
}

#[derive(Debug)]
pub struct Marks {
    pub pushed: Vec<Unread>,
    /// The channels that can be read, each with its place in the layout, and when the member joined.
    readable: Option<(HashMap<ChannelId, usize>, u64)>,
    read_ms: HashMap<ChannelId, u64>,
    /// The channels with unread posts stored, and those in which the relays have one.
    stored: HashMap<ChannelId, Mark>,
    stirring: HashSet<ChannelId>,
    doubt: Doubt,
    /// When the marks of all stored channels were last read, and when at least those with unread posts were.
    counted_at: Instant,
    checked_at: Instant,
    /// The archive's changes and the log's events at that count, and at the last look.
    counted: (u64, usize),
    seen: (u64, usize),
    sights: Vec<Arc<Sight>>,
    /// From when all channels are watched, for a connection that has not said which it shows.
    all_from: Option<Instant>,
    /// The sights are new, or the client has dropped a channel.
    is_watchlist_stale: bool,
    /// What the client was last told, and whether that was for all channels and which were followed then.
    watchlist: Option<Watchlist>,
    watched_with: (bool, HashSet<ChannelId>),
}

impl Default for Marks {
    fn default() -> Self {
        Self {
            pushed: Vec::new(),
            readable: None,
            read_ms: HashMap::default(),
            stored: HashMap::default(),
            stirring: HashSet::default(),
            doubt: Doubt::All,
            counted_at: Instant::now(),
            checked_at: Instant::now(),
            counted: (0, 0),
            seen: (0, 0),
            sights: Vec::new(),
            all_from: Some(Instant::now() + SIGHT_PATIENCE),
            is_watchlist_stale: false,
            watchlist: Some(Watchlist::default()),
            watched_with: Default::default(),
        }
    }
}

impl Marks {
    /// The channels, the conversations or the membership have changed.
    pub fn outdate(&mut self) {
        (self.readable, self.doubt) = (None, self.doubt.max(Doubt::Stored));
    }

    /// How long the next [`Self::push`] may be left, if nothing happens.
    pub fn patience(&self) -> Option<Duration> {
        let awaits_sights = self.all_from.is_some() && !self.watched_with.0;
        let soon = (self.doubt != Doubt::None || awaits_sights).then_some(UNREAD_GAP);
        soon.or((self.seen != self.counted).then_some(UNREAD_RECOUNT))
    }

    /// There is no `layout` for someone who is not a member.
    pub async fn push(&mut self, seat: &Seat, view: &View, layout: Option<&Layout>) -> Result<()> {
        let touched = self.take_news(seat);
        self.seen = (seat.community.archive_changes(), view.authority().events().len());
        // If the reading fails, the next one makes up for it.
        let doubt = std::mem::replace(&mut self.doubt, Doubt::All);
        let has_changed = self.read(seat, doubt, touched).await?;
        if self.readable.is_none() || has_changed || self.is_watchlist_stale {
            self.readable.get_or_insert_with(|| {
                let channels = layout.iter().flat_map(|it| &it.channels).filter(|it| it.readable);
                let joined_ms = to_ms(view.nameless(view.me()).joined_at);
                (channels.map(|channel| channel.id.0).zip(0..).collect(), joined_ms)
            });
            self.is_watchlist_stale = true;
            let unread = if layout.is_some() { self.list(view) } else { Vec::new() };
            if self.pushed != unread {
                *lock(&seat.unread_mentions) = unread.iter().map(|it| it.mentions).sum();
                self.pushed = unread.clone();
                seat.push(Push::Unread { community: seat.id(), channels: unread });
            }
        }
        self.watch(seat, layout).await
    }

    /// Gives the channels that were touched.
    fn take_news(&mut self, seat: &Seat) -> HashSet<ChannelId> {
        let mut news = lock(&seat.unread_news);
        self.doubt = self.doubt.max(std::mem::take(&mut news.doubt));
        for (channel, is_stirring) in news.stirred.drain() {
            let was_stirring = self.stirring.remove(&channel);
            self.stirring.extend(is_stirring.then_some(channel));
            // The client stops watching a channel that it has reported, and may have just done so. So it has to be told again.
            if is_stirring || was_stirring || !self.watched_with.1.contains(&channel) {
                (self.watchlist, self.is_watchlist_stale) = (None, true);
            }
        }
        if let Some(Wanted { sights, is_all }) = news.wanted.take() {
            let all_from = self.all_from.unwrap_or_else(|| Instant::now() + SIGHT_PATIENCE);
            self.all_from = is_all.then_some(all_from);
            (self.sights, self.is_watchlist_stale) = (sights, true);
        }
        std::mem::take(&mut news.touched)
    }

    /// Returns whether any mark has changed.
    async fn read(
        &mut self,
        seat: &Seat,
        doubt: Doubt,
        mut touched: HashSet<ChannelId>,
    ) -> Result<bool> {
        let is_rested = self.checked_at.elapsed() >= UNREAD_GAP;
        let is_old = self.seen != self.counted && self.counted_at.elapsed() >= UNREAD_RECOUNT;
        let wide = match doubt {
            Doubt::All => Some(MarksOf::All),
            Doubt::Stored => Some(MarksOf::Stored),
            _ => (is_old || doubt == Doubt::StoredSoon && is_rested).then_some(MarksOf::Stored),
        };
        let is_settled =
            wide.is_some() || doubt == Doubt::UnreadSoon && (is_rested || self.stored.is_empty());
        if is_settled {
            self.checked_at = Instant::now();
            touched.extend(self.stored.keys());
        }
        let left = if is_settled { Doubt::None } else { doubt };
        // A post that is stored while they are read must not be passed over.
        lock(&seat.unread_news).known_unread.retain(|it| wide.is_none() && !touched.contains(it));
        let (elsewhere, mut marks) = (lock(&seat.shown_elsewhere).clone(), Vec::new());
        if let Some(of) = wide {
            (self.counted_at, self.counted) = (Instant::now(), self.seen);
            marks = seat.community.marks_beside(of, elsewhere.clone()).await?;
            marks.iter().for_each(|mark| _ = touched.remove(&mark.channel));
        }
        if !touched.is_empty() {
            let of = MarksOf::These(touched.into_iter().collect());
            marks.extend(seat.community.marks_beside(of, elsewhere).await?);
        }
        self.doubt = left;
        let public = marks.iter().filter(|mark| mark.unread > 0 && !mark.channel.is_private());
        lock(&seat.unread_news).known_unread.extend(public.map(|mark| mark.channel));
        Ok(marks.into_iter().filter(|&mark| self.enter(mark)).count() > 0)
    }

    /// Returns whether it has changed.
    fn enter(&mut self, mark: Mark) -> bool {
        let stored = (mark.unread > 0).then_some(mark);
        let was_stored = self.stored.remove(&mark.channel);
        self.stored.extend(stored.map(|mark| (mark.channel, mark)));
        self.read_ms.insert(mark.channel, mark.read_ms).unwrap_or(0) != mark.read_ms
            || was_stored != stored
    }

    /// A channel's place in the layout and the Unix millisecond up to which it counts as read, if it can be read.
    fn place_and_mark(&self, channel: ChannelId) -> Option<(usize, u64)> {
        let (places, joined_ms) = self.readable.as_ref()?;
        Some((
            *places.get(&channel)?,
            self.read_ms.get(&channel).copied().unwrap_or(0).max(*joined_ms),
        ))
    }

    /// The channels in the order of the layout, and then the conversations.
    fn list(&self, view: &View) -> Vec<Unread> {
        let only_stored = self.stored.keys().filter(|channel| !self.stirring.contains(channel));
        let mut placed = Vec::from_iter(only_stored.chain(&self.stirring).filter_map(|&channel| {
            let ((place, read_at), mark) =
                (self.place_and_mark(channel)?, self.stored.get(&channel));
            let mentions = mark.map_or(0, |mark| mark.mentions);
            let first_mention = mark.and_then(|mark| mark.first_mention).map(Into::into);
            Some((place, Unread { channel: Id(channel), mentions, first_mention, read_at }))
        }));
        placed.sort_unstable_by_key(|(place, _)| *place);
        let mut unread = Vec::from_iter(placed.into_iter().map(|(_, unread)| unread));
        for conversation in view.conversations() {
            let Some(mark) = self.stored.get(&conversation.channel) else { continue };
            let mentions = match conversation.state {
                ConversationState::Open => mark.unread,
                ConversationState::Request => 0,
                ConversationState::Closed | ConversationState::Blocked => continue,
            };
            let (channel, read_at) = (Id(mark.channel), mark.read_ms);
            unread.push(Unread { channel, mentions, first_mention: None, read_at });
        }
        unread
    }

    /// Has the client watch those of the wanted channels that are not known to be unread.
    async fn watch(&mut self, seat: &Seat, layout: Option<&Layout>) -> Result<()> {
        let is_all = self.all_from.is_some_and(|from| from <= Instant::now());
        let with = (is_all, seat.followers.lock().await.keys().copied().collect());
        if !self.is_watchlist_stale && with == self.watched_with {
            return Ok(());
        }
        let known = |channel| match self.place_and_mark(channel) {
            Some(_) if HashSet::contains(&with.1, &channel) => Known::Exempt,
            Some(_) if self.stored.contains_key(&channel) || self.stirring.contains(&channel) => {
                Known::Unread
            }
            Some((_, read_ms)) => Known::ReadUntil(read_ms),
            None => Known::Exempt,
        };
        let mut watchlist = Watchlist::default();
        if is_all {
            watchlist.add_each(layout.iter().flat_map(|it| &it.channels).map(|it| it.id.0), known);
        } else {
            self.sights.iter().for_each(|sight| sight.add_to(&mut watchlist, known));
        }
        if self.watchlist.as_ref() != Some(&watchlist) {
            seat.community.command(Command::WatchUnread(watchlist.clone())).await?;
        }
        (self.watchlist, self.watched_with, self.is_watchlist_stale) =
            (Some(watchlist), with, false);
        Ok(())
    }
}
