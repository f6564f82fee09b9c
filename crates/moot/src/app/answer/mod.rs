//! Answers to the calls that name a community.

mod history;
mod read;
mod staff;

use anyhow::{Result, ensure};
use folkmoot_client::Command;
use folkmoot_protocol::ids::{ChannelId, MemberKey};
use folkmoot_protocol::limits::MAX_MENTIONS;
use folkmoot_protocol::message::Body;
use folkmoot_runtime::names;
use serde_json::{Value, json};

pub use self::read::read;
pub use self::staff::staff;
use super::api::{ChatCall, bare};
use super::seat::Seat;

pub async fn chat(seat: &Seat, call: ChatCall) -> Result<Value> {
    let command = async |command| Ok(seat.community.command(command).await.map(|_| Value::Null)?);
    let (channel, body) = match call {
        ChatCall::Follow { channel } => return Ok(json!(seat.follow(channel.0).await?)),
        ChatCall::Unfollow { channel } => return Ok(json!(seat.unfollow(channel.0).await?)),
        ChatCall::MarkRead { channel, at } => {
            return Ok(json!(seat.mark_read(channel.0, at).await?));
        }
        ChatCall::Typing => return command(Command::Typing).await,
        ChatCall::Cancel { post } => return command(Command::Cancel(post.0)).await,
        ChatCall::CancelWork { work } => return command(Command::CancelWork(work.parse()?)).await,
        ChatCall::Leave => return command(Command::Leave).await,
        ChatCall::Send { channel, text, reply_to, mentions } => {
            let mentions = with_typed_names(seat, channel.0, &text, bare(mentions)).await?;
            (channel, Body::Post { text, reply_to: reply_to.map(|id| id.0), mentions })
        }
        ChatCall::React { channel, post, emoji, on } => {
            (channel, Body::React { to: post.0, emoji, on })
        }
        ChatCall::Edit { channel, post, text } => (channel, Body::Edit { of: post.0, text }),
        ChatCall::Delete { channel, post } => (channel, Body::Delete { of: post.0 }),
    };
    Ok(json!(seat.community.send(channel.0, body).await?))
}

/// Those whom the caller picked, and the readers of the channel whose `@name` was only typed.
async fn with_typed_names(
    seat: &Seat,
    channel: ChannelId,
    text: &str,
    picked: Vec<MemberKey>,
) -> Result<Vec<MemberKey>> {
    if !text.contains('@') {
        return Ok(picked);
    }
    let (view, roster) = (seat.community.view().await?, seat.roster());
    let readers = roster
        .members
        .iter()
        .map(|listed| (listed.member.name.as_str(), listed.member.key))
        .filter(|(_, key)| view.authority().is_member(channel.scope(), *key));
    let mut mentions = names::mentioned(readers, text);
    mentions.remove(&view.me());
    mentions.extend(picked);
    ensure!(mentions.len() <= MAX_MENTIONS, "a message can mention at most {MAX_MENTIONS} members");
    Ok(Vec::from_iter(mentions))
}
