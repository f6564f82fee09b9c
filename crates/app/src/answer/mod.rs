//! Answers to the calls that name a community.

mod read;
mod reports;
mod staff;
mod watching;

use std::future::ready;
use std::sync::Arc;

use anyhow::Result;
use folkmoot_client::Command;
use folkmoot_protocol::message::{Body, PostParts};
use folkmoot_session::api::{ChatCall, Uploaded, bare};
use folkmoot_session::timeline::Part;
use folkmoot_session::{plan, queue};
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use serde_json::{Value, json};

pub use self::read::{page, read};
pub use self::reports::reports;
pub use self::staff::staff;
use super::files::pushing;
use super::seat::Seat;

/// The rest of a call that the client already has. It may wait for the disk.
pub type Ending = BoxFuture<'static, Result<Value>>;

fn ended() -> Ending {
    ready(Ok(Value::Null)).boxed()
}

/// Returns once the client has the call, so that the next one can follow it without waiting for the disk.
pub async fn chat(seat: Arc<Seat>, call: ChatCall) -> Result<Ending> {
    let command = async |command| -> Result<Ending> {
        Ok(seat.community.begin_command(command).await?.map_ok(|_| Value::Null).err_into().boxed())
    };
    let (channel, body) = match call {
        // The connection has done these.
        ChatCall::Follow { .. } | ChatCall::Unfollow { .. } | ChatCall::WatchUnread { .. } => {
            return Ok(ended());
        }
        ChatCall::MarkRead { channel, at, from, thread, without_threads } => {
            let part = Part::of(thread.map(|id| id.0), without_threads == Some(true));
            let shown = from.unwrap_or(0)..=at;
            return Ok(
                async move { Ok(json!(seat.mark_read(channel.0, part, shown).await?)) }.boxed()
            );
        }
        ChatCall::MarkSeen { post, .. } => {
            return Ok(async move { Ok(json!(seat.mark_seen(post.id.0).await?)) }.boxed());
        }
        ChatCall::Place { record, transfer } => {
            let file = Uploaded::parse(&record)?;
            let place =
                async move { seat.community.place(&file, pushing(&seat.pushes, transfer)).await };
            return Ok(place.map_ok(|()| Value::Null).err_into().boxed());
        }
        ChatCall::Discard { record } => {
            let file = Uploaded::parse(&record)?;
            seat.community.drop_parcel(&file);
            return Ok(async move { Ok(json!(seat.community.discard(&file).await?)) }.boxed());
        }
        ChatCall::Converse { member, stance } => {
            let stance = stance.map(Into::into);
            let stored = command(Command::Converse { peer: member.0, stance }).await?;
            return Ok(async move {
                stored.await?;
                seat.push_stored_state().await?;
                Ok(json!(seat.community.conversation(member.0).await?))
            }
            .boxed());
        }
        ChatCall::TakeRequests { on } => return command(Command::TakeRequests(on)).await,
        ChatCall::Typing => return command(Command::Typing).await,
        ChatCall::Cancel { post } => return command(Command::Cancel(post.0)).await,
        ChatCall::Dismiss { post } => return command(Command::Dismiss(post.0)).await,
        ChatCall::ForgetRecoveryKey => return command(Command::ForgetRecoveryKey).await,
        ChatCall::Verify => return command(Command::Verify).await,
        ChatCall::GoOn => return command(Command::GoOn).await,
        ChatCall::DismissAtRisk => return command(Command::DismissAtRisk).await,
        ChatCall::CancelWork { work } => return command(Command::CancelWork(work.parse()?)).await,
        ChatCall::ResumeWork { work } => return command(Command::ResumeWork(work.parse()?)).await,
        ChatCall::Leave => return command(Command::Leave).await,
        ChatCall::LeaveChannel { channel } => {
            let role = queue::to_leave(&seat.community.latest_view().await?, channel.0)?;
            return command(Command::PickRole { role, on: false }).await;
        }
        ChatCall::PickRole { role, on } => {
            return command(Command::PickRole { role: role.0, on }).await;
        }
        ChatCall::Send {
            channel,
            text,
            reply_to,
            mentions,
            thread,
            mention_root,
            files,
            unplaced,
        } => {
            for record in unplaced.iter().flatten() {
                seat.community.check_packed(&Uploaded::parse(record)?)?;
            }
            let files = files.iter().flatten().map(|record| Uploaded::parse(record));
            let mut attached = Vec::new();
            for file in files.collect::<Result<Vec<_>, _>>()? {
                attached.push(seat.community.attach(file).await?);
            }
            let files = &attached;
            let mut mentions = bare(mentions);
            if let Some(root) = thread.filter(|_| mention_root == Some(true))
                && let Some(author) = read::root_author(&seat, channel.0, root.0).await?
                && author != seat.community.latest_view().await?.me()
                && !mentions.contains(&author)
            {
                mentions.push(author);
            }
            if text.contains('@') {
                let view = seat.community.latest_view().await?;
                let accounts = seat.community.mentionable(&view, &text, &mentions).await?;
                mentions = plan::mentions(&view, &accounts, channel.0, &text, mentions)?;
            }
            let (text, reply_to, mentions) = (&text, reply_to.map(|id| id.0), &mentions);
            (
                channel,
                PostParts { text, reply_to, mentions, thread: thread.map(|id| id.0), files }.into(),
            )
        }
        ChatCall::React { channel, post, emoji, on } => {
            (channel, Body::React { to: post.0, emoji, on })
        }
        ChatCall::Edit { channel, post, text } => (channel, Body::Edit { of: post.0, text }),
        ChatCall::Delete { channel, post } => (channel, Body::Delete { of: post.0 }),
    };
    let sent = seat.community.begin_send(channel.0, body).await?;
    let sent = sent.inspect_ok(move |sent| seat.track(channel.0, sent.clone()));
    Ok(sent.map_ok(|sent| json!(sent.id)).err_into().boxed())
}
