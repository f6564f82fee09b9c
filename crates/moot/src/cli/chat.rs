//! Writing: messages, replies, reactions, edits and deletions.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use folkmoot_client::{Command as Order, Status};
use folkmoot_protocol::ids::{ChannelId, MessageId};
use folkmoot_protocol::message::{Body, PostParts};
use folkmoot_runtime::{Error, Sent};
use folkmoot_session::link::MessageLink;
use folkmoot_session::names;
use folkmoot_session::status::obstacle;
use folkmoot_session::timeline::{Acks, Post};
use futures_util::future::{join_all, try_join_all};
use serde_json::{Value, json};

use super::files::{Attach, discard};
use super::output::{count, note};
use super::{Queued, Session};
use crate::owner::caller::{self, Input};

/// Editors on Windows begin a file with it.
const BYTE_ORDER_MARK: char = '\u{feff}';

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Words {
    /// In a channel, @name mentions a member, a member role or everyone. A lone - reads standard input
    #[arg(allow_hyphen_values = true, required_unless_present = "files")]
    text: Option<String>,
    /// Send each line as a message of its own
    #[arg(long, conflicts_with = "files")]
    lines: bool,
    #[command(flatten)]
    attach: Attach,
}

impl Words {
    async fn send(self, session: &Session<'_>, channel: ChannelId) -> Result<()> {
        let Self { text, lines, attach } = self;
        if !attach.files.is_empty() {
            let body = post_with(session, text, (None, None), &attach).await?;
            return send_one(session, channel, body).await;
        }
        let text = given(text.unwrap_or_default())?;
        let (numbers, texts): (Vec<usize>, Vec<_>) = match lines {
            true => (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()).unzip(),
            false => (vec![1], vec![text.as_str()]),
        };
        let bodies = try_join_all(texts.into_iter().map(|text| post(session, text, None))).await?;
        let saved = send(session, channel, numbers, bodies).await?;
        let mut answer = json!(saved.last());
        if lines {
            answer["messages"] = json!(saved);
        }
        session.options.show(answer, "");
        Ok(())
    }
}

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Send a message. Exits with 0 once it is saved, or with 3 and the reason if it stays queued
    Send {
        channel: String,
        #[command(flatten)]
        words: Words,
    },
    /// Send a direct message, which only you and one member can read. It ends as `send` does
    Dm {
        who: String,
        #[command(flatten)]
        words: Words,
    },
    /// Reply to a message, named by the start of the id that `read` shows
    Reply {
        message: String,
        #[arg(allow_hyphen_values = true, required_unless_present = "files")]
        text: Option<String>,
        #[command(flatten)]
        attach: Attach,
        /// Post in the message's thread, and begin it if need be. A reply to a message in a thread stays there anyway
        #[arg(long)]
        thread: bool,
    },
    /// React to a message
    React {
        message: String,
        emoji: String,
        /// Take the reaction back
        #[arg(long)]
        remove: bool,
    },
    /// Change the text of one of your messages
    Edit {
        message: String,
        #[arg(allow_hyphen_values = true)]
        text: String,
    },
    /// Delete one of your messages
    Delete { message: String },
}

impl Command {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        super::name::settle(session).await;
        let (channel, body) = match self {
            Self::Send { channel, words } => {
                let channel = session.channel(&channel).await?.id;
                return words.send(session, channel).await;
            }
            Self::Dm { who, words } => {
                return words
                    .send(session, super::direct::addressed_to(session, &who).await?)
                    .await;
            }
            Self::Reply { message, text, attach, thread } => {
                let to = find(session, &message).await?;
                let (reply_to, thread) =
                    if thread { (None, Some(to.root())) } else { (Some(to.id), to.thread) };
                (to.channel, post_with(session, text, (reply_to, thread), &attach).await?)
            }
            Self::React { message, emoji, remove } => {
                let to = find(session, &message).await?;
                ensure!(!emoji.trim().is_empty(), "the reaction is empty");
                (to.channel, Body::React { to: to.id, emoji, on: !remove })
            }
            Self::Edit { message, text } => {
                let own = find_own(session, &message).await?;
                (own.channel, Body::Edit { of: own.id, text: read_text(text)? })
            }
            Self::Delete { message } => {
                let (channel, of) = match find_own(session, &message).await {
                    Ok(own) => (own.channel, own.id),
                    Err(error) => {
                        let linked =
                            message.parse::<MessageLink>().map(|link| link.post.id.to_string());
                        let hidden = session
                            .community
                            .find_own_hidden_post(linked.as_ref().unwrap_or(&message));
                        hidden.await.map_err(|_| error)?
                    }
                };
                (channel, Body::Delete { of })
            }
        };
        once_names_are_known(session, async || send_one(session, channel, body.clone()).await).await
    }
}

async fn once_names_are_known<T>(
    session: &Session<'_>,
    work: impl AsyncFn() -> Result<T>,
) -> Result<T> {
    match work().await {
        Err(error) if matches!(error.downcast_ref(), Some(Error::NameAwaitsLog)) => {
            super::checkpoints::require_whole_log(session).await?;
            work().await
        }
        done => done,
    }
}

async fn send_one(session: &Session<'_>, channel: ChannelId, body: Body) -> Result<()> {
    let sent = send(session, channel, vec![1], vec![body.clone()]).await;
    if let (Err(error), Some(post)) = (&sent, body.post())
        && matches!(error.downcast_ref(), Some(Error::Refused(_)))
    {
        discard(session, post.files).await;
    }
    session.options.show(sent?.pop(), "");
    Ok(())
}

fn given(text: String) -> Result<String> {
    let text = read_text(text)?;
    ensure!(!text.trim().is_empty(), "the message is empty");
    Ok(text)
}

fn read_text(text: String) -> Result<String> {
    let is_name =
        |name: &str| name.starts_with(char::is_lowercase) && !name.contains(char::is_whitespace);
    ensure!(
        !text.strip_prefix("--").is_some_and(is_name)
            || caller::arguments().iter().any(|word| word == "--"),
        "there is no option {text}. To send it as text, put -- before it"
    );
    let text = match text.as_str() {
        "-" => {
            let input = caller::read(Input::All(u64::MAX)).context("cannot read standard input")?;
            input.trim_start_matches(BYTE_ORDER_MARK).trim_end().into()
        }
        _ => text,
    };
    Ok(text.replace("\r\n", "\n"))
}

pub async fn find(session: &Session<'_>, id: &str) -> Result<Post> {
    if MessageLink::is_meant(id) {
        return super::threads::follow_link(session, id.parse()?).await;
    }
    let found = session.community.find_post(id).await;
    found.context("looked among the messages that `moot read` has fetched")
}

async fn find_own(session: &Session<'_>, id: &str) -> Result<Post> {
    let post = find(session, id).await?;
    ensure!(
        post.author == session.community.me(),
        "that is not your message; staff can use `moot remove`"
    );
    ensure!(!post.deleted, "that message has been deleted");
    Ok(post)
}

async fn post(session: &Session<'_>, text: &str, reply_to: Option<MessageId>) -> Result<Body> {
    if !text.contains('@') {
        return Ok(Body::Post { text: text.into(), reply_to, mentions: Vec::new() });
    }
    let (view, accounts) = once_names_are_known(session, async || {
        let view = session.community.latest_view().await?;
        let accounts = session.community.mentionable(&view, text, &[]).await?;
        Ok((view, accounts))
    })
    .await?;
    let accounts = accounts.iter().map(|member| (member.name.as_str(), member.key));
    let is_present =
        |key| view.authority().is_member(folkmoot_protocol::ids::Scope::Community, key);
    let names::Named { mentions, barred } = names::named_in(&view, accounts, is_present, text);
    for name in barred {
        note(format_args!(
            "warning: @{name} notifies nobody, since that takes permission to moderate"
        ));
    }
    let mentions = Vec::from_iter(mentions);
    names::check_mentions(&mentions)?;
    Ok(Body::Post { text: text.into(), reply_to, mentions })
}

async fn post_with(
    session: &Session<'_>,
    text: Option<String>,
    (reply_to, thread): (Option<MessageId>, Option<MessageId>),
    attach: &Attach,
) -> Result<Body> {
    // A shell turns `--file *.txt` into `--file a.txt b.txt`.
    if let Some(path) = text.as_deref().filter(|text| *text != "-").map(Path::new) {
        let real = |path| caller::path(path).canonicalize().ok();
        let is_attached = attach.files.iter().any(|file| real(file) == real(path));
        ensure!(
            attach.files.is_empty() || is_attached || !caller::path(path).exists(),
            "{} is a file too. Give --file before each file, or to post its name as text, give - and write it to standard input",
            path.display()
        );
    }
    let text = if attach.files.is_empty() { given } else { read_text }(text.unwrap_or_default())?;
    let plain = post(session, &text, reply_to).await?;
    let Some(parts) = plain.post() else { return Ok(plain) };
    Ok(PostParts { files: &attach.upload(session).await?, thread, ..parts }.into())
}

/// Returns what to say of each message in JSON, once all are saved. In text, each is reported as soon as it is.
async fn send(
    session: &Session<'_>,
    channel: ChannelId,
    numbers: Vec<usize>,
    bodies: Vec<Body>,
) -> Result<Vec<Value>> {
    let total = bodies.len();
    let queue = bodies.into_iter().map(|body| session.community.send_tracked(channel, body));
    caller::act().await;
    let accepted = join_all(queue).await;
    if let Some(Ok(last)) = accepted.last().filter(|_| accepted.iter().all(Result::is_ok)) {
        caller::queued(Some(last.id)).await;
    }
    let (mut saved, mut failed, mut queued) = (Vec::new(), Vec::new(), None);
    for (place, accepted) in numbers.into_iter().zip(accepted) {
        let outcome = match accepted {
            Ok(_) if queued.is_some() => continue,
            Ok(sent) => await_saved(session, sent).await,
            Err(error) => Err(error.into()),
        };
        match outcome {
            Ok(json) => saved.push(json),
            Err(error) if error.is::<Queued>() => queued = Some(error),
            Err(error) => failed.push((place, error)),
        }
    }
    super::channels::warn_of_key(session, channel).await?;
    let places = Vec::from_iter(failed.iter().map(|(place, _)| place.to_string()));
    // A failure comes before "queued", which would promise that every message is on the disk.
    let Some((_, error)) = failed.into_iter().next() else { return queued.map_or(Ok(saved), Err) };
    if let Some(other) = queued {
        note(format_args!("the other messages: {other:#}"));
    }
    Err(match places.len() < total {
        true => error.context(format!("only some messages failed (number {})", places.join(", "))),
        false => error,
    })
}

async fn await_saved(session: &Session<'_>, mut sent: Sent) -> Result<Value> {
    let watched = sent.clone();
    // What holds every message is explained more fully by the status.
    let explain = |status: &Status| match (status.hold, watched.hold()) {
        (None, Some(hold)) if !status.disk_behind => hold.to_string(),
        _ => obstacle(status),
    };
    let waiting = session.wait_explained_by(explain, session.patience(), sent.saved());
    let Some(saved) = waiting.await? else {
        session.ensure_not_held(|item| item.id == sent.id.into()).await?;
        let reason = sent.hold().map_or(session.queued().await?.reason, |hold| hold.to_string());
        return Err(Queued { id: Some(sent.id), reason }.into());
    };
    // The error tells the member now, so there is no need to tell them again.
    if saved.is_err()
        && let Err(error) = session.community.command(Order::Dismiss(sent.id)).await
    {
        note(format_args!("warning: {error}"));
    }
    let Acks { acks, relays } = saved?;
    let json = json!({ "state": "saved", "id": sent.id, "acks": acks, "relays": relays });
    if !session.options.json {
        let text = format!("{:.8} saved on {acks} of {}", sent.id, count(relays, "relay"));
        session.options.show(&json, text);
    }
    Ok(json)
}
