//! Answers to the calls that name a community.

mod read;
mod staff;

use anyhow::Result;
use folkmoot_client::Command;
use folkmoot_protocol::message::Body;
use folkmoot_session::api::{ChatCall, bare};
use folkmoot_session::plan;
use serde_json::{Value, json};

pub use self::read::read;
pub use self::staff::staff;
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
        ChatCall::Dismiss { post } => return command(Command::Dismiss(post.0)).await,
        ChatCall::CancelWork { work } => return command(Command::CancelWork(work.parse()?)).await,
        ChatCall::Leave => return command(Command::Leave).await,
        ChatCall::Send { channel, text, reply_to, mentions } => {
            let mut mentions = bare(mentions);
            if text.contains('@') {
                let view = seat.community.view().await?;
                mentions = plan::mentions(&view, &seat.roster(), channel.0, &text, mentions)?;
            }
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
