//! Pages of a channel.
//!
//! The store has holes: it holds mentions from channels never opened, and nothing from while one was closed. So a
//! page is cut where what was fetched from the relays ends, and never spans a hole.

use anyhow::Result;
use folkmoot_client::{Hold, Membership};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_runtime::{Cursor, Fetched, Page, Post};
use tokio::time::{Instant, timeout_at};

use crate::app::api::{self, Anchor};
use crate::app::limits::{HISTORY_BATCH, HISTORY_PATIENCE};
use crate::app::seat::Seat;
use crate::app::{lock, now_ms};

struct Stretch {
    posts: Vec<Post>,
    more: bool,
    locked: usize,
    partial: bool,
}

pub async fn page(
    seat: &Seat,
    channel: ChannelId,
    anchor: Anchor,
    limit: usize,
    fetch: bool,
) -> Result<api::Page> {
    let cursor = |cursor: api::Cursor| Cursor { at_ms: cursor.at, id: cursor.id.0 };
    let page = match anchor {
        Anchor::Newest => Page::Newest,
        Anchor::Before(from) => Page::Before(cursor(from)),
        Anchor::After(from) | Anchor::From(from) => Page::After(cursor(from)),
    };
    let fetch = fetch && seat.community.status().await?.membership == Membership::Member;
    let Stretch { mut posts, more, locked, partial } = match page {
        Page::Newest if fetch => backwards(seat, channel, None, limit).await?,
        Page::Before(before) if fetch => backwards(seat, channel, Some(before), limit).await?,
        Page::After(after) if fetch => forwards(seat, channel, after, limit).await?,
        _ => stored(seat, channel, page, limit).await?,
    };
    if let Anchor::From(first) = anchor {
        posts.splice(
            ..0,
            seat.community.post(first.id.0).await?.filter(|post| post.channel == channel),
        );
    }
    let posts = seat.describer().await?.posts(&seat.community, posts).await?;
    Ok(api::Page { posts, more, locked, partial })
}

async fn stored(seat: &Seat, channel: ChannelId, page: Page, limit: usize) -> Result<Stretch> {
    let posts = seat.community.page(channel, page, limit).await?;
    Ok(Stretch { more: posts.len() == limit, posts, locked: 0, partial: false })
}

async fn backwards(
    seat: &Seat,
    channel: ChannelId,
    before: Option<Cursor>,
    limit: usize,
) -> Result<Stretch> {
    let page = before.map_or(Page::Newest, Page::Before);
    let mut until = before.map(|cursor| cursor.at_ms / 1000);
    let mut earlier = lock(&seat.fetched).get(&channel).copied().filter(|(top, fetched)| {
        until.is_some_and(|until| until <= *top && fetched.next.is_none_or(|next| next < until))
    });
    let (deadline, mut locked, mut partial) = (Instant::now() + HISTORY_PATIENCE, 0, false);
    // Goes on through any stretch that holds only reactions, hidden posts or locked ones.
    loop {
        let fetched = match earlier.take() {
            Some((_, fetched)) => Fetched { locked: 0, ..fetched },
            None => match fetch(seat, channel, until, limit, deadline).await? {
                Some(fetched) => fetched,
                None => {
                    return Ok(Stretch {
                        locked,
                        partial: true,
                        ..stored(seat, channel, page, limit).await?
                    });
                }
            },
        };
        locked += fetched.locked;
        partial |= seat.community.could_hide_a_message(fetched.unanswered).await?;
        let Stretch { mut posts, more, .. } = stored(seat, channel, page, limit).await?;
        posts.retain(|post| fetched.next.is_none_or(|next| post.at_ms / 1000 > next));
        if !posts.is_empty() || fetched.next.is_none() {
            return Ok(Stretch { posts, more: more || fetched.next.is_some(), locked, partial });
        }
        until = fetched.next;
    }
}

/// Relays list only backwards, so this looks for a second from which one fetch reaches back to `after`.
async fn forwards(seat: &Seat, channel: ChannelId, after: Cursor, limit: usize) -> Result<Stretch> {
    let page = Page::After(after);
    // The first second that is not known to be whole.
    let mut from = after.at_ms / 1000;
    let mut earlier = lock(&seat.fetched)
        .get(&channel)
        .copied()
        .filter(|(top, fetched)| *top > from && fetched.next.is_none_or(|next| next < from));
    // The page ends no later than it would if the store had no holes.
    let Stretch { posts, more, .. } = stored(seat, channel, page, limit).await?;
    let last = posts.last().filter(|_| more);
    let mut span = last.map_or(u64::MAX, |post| (post.at_ms / 1000).saturating_sub(from));
    let (deadline, mut locked, mut partial) = (Instant::now() + HISTORY_PATIENCE, 0, false);
    loop {
        let (until, fetched) = match earlier.take() {
            Some((top, fetched)) => (Some(top), Some(Fetched { locked: 0, ..fetched })),
            None => {
                let until = Some(from.saturating_add(span)).filter(|&at| at < now_ms() / 1000);
                (until, fetch(seat, channel, until, limit, deadline).await?)
            }
        };
        let Some(fetched) = fetched else {
            let stored = stored(seat, channel, page, limit).await?;
            return Ok(Stretch { locked, partial: true, ..stored });
        };
        if let Some(next) = fetched.next.filter(|&next| next >= from) {
            // The channel was probably about as busy then as in what was fetched.
            span = until.unwrap_or(now_ms() / 1000).saturating_sub(next).min(next - from) / 2;
            continue;
        }
        locked += fetched.locked;
        partial |= seat.community.could_hide_a_message(fetched.unanswered).await?;
        let Stretch { mut posts, more, .. } = stored(seat, channel, page, limit).await?;
        let Some(until) = until else { return Ok(Stretch { posts, more, locked, partial }) };
        posts.retain(|post| post.at_ms / 1000 <= until);
        if !posts.is_empty() {
            return Ok(Stretch { posts, more: true, locked, partial });
        }
        (from, span) = (until + 1, span.saturating_add(1).saturating_mul(4));
    }
}

/// Nothing if the relays cannot be asked, or not in time.
async fn fetch(
    seat: &Seat,
    channel: ChannelId,
    until: Option<u64>,
    limit: usize,
    deadline: Instant,
) -> Result<Option<Fetched>> {
    if let Some(Hold::Offline { reached: 0, .. }) = seat.community.status().await?.hold {
        return Ok(None);
    }
    let top = until.unwrap_or(now_ms() / 1000);
    let fetching = seat.community.fetch_history(channel, until, limit.max(HISTORY_BATCH));
    let Ok(fetched) = timeout_at(deadline, fetching).await else { return Ok(None) };
    let fetched = fetched?;
    lock(&seat.fetched).insert(channel, (top, fetched));
    Ok(Some(fetched))
}
