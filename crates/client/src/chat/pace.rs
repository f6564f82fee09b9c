//! The limits on repeats and mentions. A sender and her readers count in the same way, each what it has seen.

use folkmoot_protocol::codec_struct;
use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::limits::MAX_MENTIONS;
use folkmoot_protocol::message::{Body, Content};
use smallvec::SmallVec;

use crate::PostMark;
use crate::limits::{GREETING_BYTES, PACE_USES, PAGE_REPEATS};
use crate::log::filters::{self, Filters, Limit};
use crate::wording::{Gist, digest};

/// What a [`Use`] is of. They are stored.
const TEXT: u8 = 0;
const LINKS: u8 = 1;
const MENTION: u8 = 2;
/// An `@name` in an edit, which lists no mentions.
const NAME: u8 = 3;
const PAGES: u8 = 4;

/// One thing that a post has used up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Use {
    kind: u8,
    what: u32,
    channel: u32,
    /// An edit counts for its post.
    post: u64,
    /// A Unix second.
    pub at: u64,
}

codec_struct!(Use { kind, what, channel, post, at });

impl Use {
    /// Equal for two posts with the same text.
    pub fn what(self) -> u32 {
        self.what
    }

    fn is_same(self, other: Self) -> bool {
        (self.kind, self.what, self.post) == (other.kind, other.what, other.post)
    }
}

/// A post or an edit in a channel.
#[derive(Debug, Clone, Copy)]
pub struct Posting<'a> {
    body: &'a Body,
    pub gist: Option<Gist>,
    /// Its other fields are those of all its uses.
    blank: Use,
}

impl<'a> Posting<'a> {
    /// `at` is a Unix second.
    pub fn of(content: &'a Content, id: MessageId, at: u64) -> Option<Self> {
        let (body, [.., a, b, c, d]) = (&content.body, content.channel.0);
        let gist = Gist::of(filters::text_of(body)?);
        let post = u64::from_le_bytes(*body.amends().unwrap_or(id).0.first_chunk()?);
        let channel = u32::from_le_bytes([a, b, c, d]);
        Some(Self { body, gist, blank: Use { kind: TEXT, what: 0, channel, post, at } })
    }

    /// Its one use, if it is a post with neither links nor mentions, as nearly all are.
    pub fn as_plain(&self) -> Option<Use> {
        let Some(Gist::Text(what)) = self.gist else { return None };
        let is_plain = self.body.post().is_some_and(|post| post.mentions.is_empty());
        is_plain.then_some(Use { what, ..self.blank })
    }

    /// One short word is said in many channels by honest members too, and advertises nothing.
    fn is_a_greeting(&self) -> bool {
        let text = filters::text_of(self.body).unwrap_or_default().trim();
        text.len() <= GREETING_BYTES && text.chars().all(char::is_alphabetic)
    }

    fn uses(&self) -> SmallVec<[Use; 4]> {
        let gist = self.gist.map(|gist| match gist {
            Gist::Links { links, .. } => (LINKS, links),
            Gist::Text(what) => (TEXT, what),
        });
        let pages = match self.gist {
            Some(Gist::Links { pages, .. }) => Some((PAGES, pages)),
            _ => None,
        };
        let mentions = self.body.mentions().iter().map(|key| (MENTION, digest([key.0])));
        let edited = if let Body::Edit { text, .. } = self.body { text } else { "" };
        let prose = edited.split('`').step_by(2).flat_map(str::split_whitespace);
        let names = prose.flat_map(|word| word.split('@').skip(1).filter(|it| !it.is_empty()));
        let names = names.take(MAX_MENTIONS).map(|name| (NAME, digest([name])));
        let all = gist.into_iter().chain(pages).chain(mentions).chain(names);
        all.map(|(kind, what)| Use { kind, what, ..self.blank }).collect()
    }
}

/// What one author has lately been allowed.
#[derive(Debug, Clone, Default)]
pub struct Ledger(pub Vec<Use>);

impl Ledger {
    /// Notes a posting, unless some `window` of seconds would then be over a limit that was set by the Unix second `set_by`.
    /// It may be asked again, and postings may come in any order.
    pub fn admit(
        &mut self,
        posting: &Posting<'_>,
        (filters, set_by): (&Filters, u64),
        window: u64,
    ) -> Result<(), PostMark> {
        let (at, new) = (posting.blank.at, posting.uses());
        self.0.retain(|old| old.at.abs_diff(at) < window);
        let most = |limit| filters.limit_at(limit, set_by) as usize;
        let exceeds = |most: usize, counts: &dyn Fn(&Use) -> bool, by: fn(&Use) -> u64| {
            let older = self.0.iter().filter(|old| !new.iter().any(|it| it.is_same(**old)));
            let uses = older.chain(&new).filter(|it| counts(it)).map(|it| (by(it), it.at));
            most > 0 && new.iter().any(counts) && is_over(uses.collect(), most, at, window)
        };
        let gist = new.first().filter(|it| it.kind <= LINKS).map(|it| (it.kind, it.what));
        let repeats = |it: &Use| Some((it.kind, it.what)) == gist;
        let places = |it: &Use| if it.kind == LINKS { it.post } else { it.channel.into() };
        let pages = new.iter().find(|it| it.kind == PAGES).map(|it| (it.kind, it.what));
        let varies = |it: &Use| Some((it.kind, it.what)) == pages;
        if !posting.is_a_greeting() && exceeds(most(Limit::Repeats), &repeats, places)
            || exceeds(PAGE_REPEATS * most(Limit::Repeats), &varies, |it| it.post)
            || exceeds(most(Limit::AnyRepeats), &repeats, |it| it.post)
        {
            return Err(PostMark::Repeated);
        }
        let mentions =
            |kind| exceeds(most(Limit::Mentions), &|it| it.kind == kind, |it| it.what.into());
        if mentions(MENTION) || mentions(NAME) {
            return Err(PostMark::TooManyMentions);
        }
        if let Some(text) = new.first().filter(|it| it.kind == TEXT)
            && filters.limit(Limit::AnyRepeats) == 0
        {
            // Only the channels count, so one use in each will do.
            self.0.retain(|old| Use { post: text.post, at, ..*old } != *text);
        }
        new.into_iter().for_each(|it| self.note(it));
        Ok(())
    }

    fn note(&mut self, new: Use) {
        self.0.retain(|old| !old.is_same(new));
        if self.0.len() >= PACE_USES {
            // A run of plain posts must not push out what counts for more.
            self.0.remove(self.0.iter().position(|old| old.kind == TEXT).unwrap_or(0));
        }
        self.0.push(new);
    }
}

/// Whether some window that has the second `at` has more than `most` different things. Each comes with its second.
fn is_over(mut things: SmallVec<[(u64, u64); 32]>, most: usize, at: u64, window: u64) -> bool {
    if things.len() <= most {
        return false;
    }
    things.sort_unstable();
    let latest = things.iter().map(|&(_, second)| second).fold(at, u64::max);
    (at..=latest).any(|end| {
        let is_within =
            |&(_, second): &(u64, u64)| second <= end && end.saturating_sub(second) < window;
        things.chunk_by(|a, b| a.0 == b.0).filter(|same| same.iter().any(is_within)).count() > most
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_shares_a_window_counts_together_in_whichever_order_it_came() {
        let things = |seconds: [u64; 3]| SmallVec::from_iter((0..).zip(seconds));
        assert!(!is_over(things([80, 120, 100]), 2, 100, 25));
        assert!(is_over(things([90, 110, 100]), 2, 100, 25));
        assert!(!is_over(smallvec::smallvec![(7, 98), (7, 99), (8, 100)], 2, 100, 25));
    }
}
