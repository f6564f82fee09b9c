//! Threads, pins and links to messages.

use anyhow::{Context, Result, ensure};
use folkmoot_session::history::Request;
use folkmoot_session::link::MessageLink;
use folkmoot_session::plan;
use folkmoot_session::timeline::{Page, Part, Post};
use serde_json::json;

use super::output::count;
use super::read::{FETCH, USUAL_READ_LIMIT, check_reactions, line};
use super::{Session, chat};

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Fetch and show the thread that a message begins or is in. `reply --thread` adds to it
    Thread { message: String },
    /// Pin a message in its channel
    Pin {
        message: String,
        /// Take the pin away
        #[arg(long)]
        remove: bool,
    },
    /// Fetch and show a channel's pinned messages, newest first
    Pins { channel: String },
    /// Print a link to a message. Any command takes it in place of the message's id
    Link { message: String },
}

impl Command {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let community = &session.community;
        match self {
            Self::Thread { message } => {
                let post = chat::find(session, &message).await?;
                let (part, limit) = (Part::Thread(post.root()), USUAL_READ_LIMIT);
                let request = Request { page: Page::Newest, limit, enough: limit, batch: FETCH };
                let give_up = |_| session.stalled();
                let mut stretch =
                    community.history_of(post.channel, part, request, give_up).await?;
                check_reactions(session, post.channel, &mut stretch.posts).await?;
                stretch.doubts.iter().for_each(|doubt| session.doubt(doubt.to_string()));
                if stretch.more {
                    session.doubt(format!(
                        "there are more than these {limit}: `moot read` pages through all"
                    ));
                }
                let newest = stretch.posts.last().map_or(0, |post| post.at_ms);
                community.mark_part_shown(post.channel, part, 0..=newest).await?;
                let mut posts = folkmoot_session::order::for_display(stretch.posts, false);
                posts.retain(|post| !post.deleted);
                show(session, &posts)
            }
            Self::Pin { message, remove } => {
                let post = chat::find(session, &message).await?;
                ensure!(remove || !post.deleted, "that message has been deleted");
                let (view, second) =
                    (community.latest_view().await?, (!remove).then(|| post.cursor().second()));
                let done = if remove { "Unpinned." } else { "Pinned." };
                session.act([plan::pin(&view, post.channel, post.id, second)?], done).await
            }
            Self::Pins { channel } => {
                let channel = session.channel_to_read(&channel).await?.id;
                let (pins, patience) = (community.view().await?.pins(channel), session.patience());
                let (mut posts, doubt) = community
                    .fetch_posts(channel, pins.clone(), || session.community.stalled(patience))
                    .await?;
                check_reactions(session, channel, &mut posts).await?;
                doubt.iter().for_each(|doubt| session.doubt(doubt.to_string()));
                if posts.len() < pins.len() {
                    super::output::note(format_args!(
                        "Not shown: {} that staff have hidden, or that could not be fetched.",
                        count(pins.len() - posts.len(), "pinned message")
                    ));
                }
                posts.retain(|post| !post.deleted);
                show(session, &posts)
            }
            Self::Link { message } => {
                let post = chat::find(session, &message).await?;
                let link = MessageLink {
                    community: community.id(),
                    channel: post.channel,
                    post: post.cursor(),
                };
                session.options.show(json!({ "link": link.to_string() }), link);
                Ok(())
            }
        }
    }
}

fn show(session: &Session<'_>, posts: &[Post]) -> Result<()> {
    session.answer(posts, Vec::from_iter(posts.iter().map(line)).join("\n"))
}

/// Fetches the post if this home lacks it.
pub async fn follow_link(session: &Session<'_>, link: MessageLink) -> Result<Post> {
    let MessageLink { community, channel, post } = link;
    ensure!(
        community == session.community.id(),
        "that link is to another community: add --community {community:.8}"
    );
    if !session.community.latest_view().await?.channels().iter().any(|it| it.id == channel) {
        super::direct::until_all_known(session).await?;
    }
    let patience = session.patience();
    let fetch = || {
        session.community.fetch_posts(channel, vec![(post.id, post.second())], || {
            session.community.stalled(patience)
        })
    };
    let was_provisional = session.community.latest_view().await?.is_provisional();
    let mut found = fetch().await?.0.pop();
    // It may be from before the checkpoint.
    if found.is_none() && was_provisional {
        super::checkpoints::require_whole_log(session).await?;
        found = fetch().await?.0.pop();
    }
    found.context("that message is hidden, is not yours to read, or could not be fetched")
}
