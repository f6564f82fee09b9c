//! Searching, and fetching all the history that this home lacks.

use std::cell::Cell;
use std::time::Instant;

use anyhow::Result;
use folkmoot_client::{Cause, Gap};
use folkmoot_protocol::ids::ChannelId;
use folkmoot_runtime::Backfill;
use folkmoot_session::history::Doubt;
use tokio::sync::Notify;

use super::output::{count, note};
use super::read::{Room, cut_short, line, note_lasting_gaps, title};
use super::session::EXPLAIN;
use super::{Session, time};

/// How many messages are shown without `--limit`.
const USUAL_LIMIT: usize = 100;

#[derive(Debug, clap::Args)]
pub struct Only {
    /// Only this channel
    #[arg(long)]
    channel: Option<String>,
    /// Only your conversation with this member
    #[arg(long, value_name = "WHO", conflicts_with = "channel")]
    dm: Option<String>,
}

impl Only {
    pub async fn find(self, session: &Session<'_>) -> Result<Option<ChannelId>> {
        Ok(match (self.channel, self.dm) {
            (None, None) => None,
            (channel, dm) => Some(Room::find(session, channel, dm).await?.id),
        })
    }
}

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    /// Every word must occur. The last may be unfinished
    #[arg(required = true)]
    words: Vec<String>,
    #[command(flatten)]
    only: Only,
    /// Fetch all of every channel, however long that takes
    #[arg(long)]
    all: bool,
    /// Show only the newest N [default: 100]
    #[arg(long, short = 'n', value_name = "N")]
    limit: Option<usize>,
}

impl Args {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let (text, limit) = (self.words.join(" "), self.limit.unwrap_or(USUAL_LIMIT));
        let only = self.only.find(session).await?;
        if only.is_none() && super::direct::until_all_known(session).await? == Some(false) {
            session.doubt(super::direct::MAY_LACK);
        }
        let to_the_end = self.all || only.is_some();
        if let left @ 1.. = backfill(session, only, to_the_end).await?.len() {
            session.doubt(format!(
                "part of {} has not been fetched, and was not searched; to search further, run this again{}",
                count(left, "channel"),
                if to_the_end { "" } else { " or add --all" }
            ));
        }
        let mut posts = session.community.search(&text, only, limit.saturating_add(1)).await?;
        if posts.len() > limit {
            posts.truncate(limit);
            cut_short(session, self.limit, "raise --limit".into());
        }
        if posts.iter().any(|post| post.unchecked) {
            session.doubt(Doubt::Unchecked.to_string());
        }
        let view = session.community.view().await?;
        let lines =
            posts.iter().map(|post| format!("{} {}", title(&view, post.channel), line(post)));
        session.answer(&posts, Vec::from_iter(lines).join("\n"))
    }
}

/// Fetches what this home lacks, and gives the channels of which more could still be fetched. It has the command's patience
/// for all of that, or with `to_the_end` for each page.
pub async fn backfill(
    session: &Session<'_>,
    only: Option<ChannelId>,
    to_the_end: bool,
) -> Result<Vec<ChannelId>> {
    let (community, moved, told) = (&session.community, Notify::new(), Cell::new(Instant::now()));
    let view = community.latest_view().await?;
    let watch = |Backfill { channels, done, reached }| {
        if to_the_end {
            moved.notify_one();
        }
        if told.get().elapsed() >= EXPLAIN && done < channels {
            let place = |(id, second)| {
                format!(", and {} back to {}", title(&view, id), time::written(second))
            };
            let place = reached.map(place).unwrap_or_default();
            note(format_args!("fetched {done} of {}{place}…", count(channels, "channel")));
            told.set(Instant::now());
        }
    };
    let give_up = async {
        let progress = async || {
            tokio::select! {
                () = moved.notified() => {}
                Ok(()) = session.community.fetch_progress(), if to_the_end => {}
            }
        };
        while let Ok(Some(())) = session.wait(session.patience(), progress()).await {}
    };
    let mut left = community.backfill(only, give_up, watch).await?;
    if let Some(any) = only.or(view.channels().first().map(|channel| channel.id)) {
        note_lasting_gaps(community.gaps(any).await?.iter());
    }
    if left.values().flat_map(|gaps| gaps.iter()).any(|gap| matches!(gap.cause, Cause::Lost { .. }))
    {
        session.doubt(Doubt::Lost.to_string());
    }
    let signer =
        |gap: &Gap| if let Cause::Missing { signer } = gap.cause { Some(signer) } else { None };
    if let Some(signer) = left.values().flat_map(|gaps| gaps.iter()).find_map(signer) {
        session.doubt(Doubt::Missing(signer).to_string());
    }
    // Fetching again cannot bring what only the other member has.
    let is_uncarried = |gap: &Gap| gap.cause == Cause::Uncarried { is_awaited: true };
    if left.values().flat_map(|gaps| gaps.iter()).any(is_uncarried) {
        session.doubt(format!("in a direct conversation, {}", Doubt::Uncarried));
    }
    left.retain(|_, gaps| {
        !gaps.iter().all(|gap| gap.is_final() || is_uncarried(gap) || signer(gap).is_some())
    });
    Ok(left.into_keys().collect())
}
