//! The work that waits on this device, in a member's words.

use folkmoot_client::{Matter, View, Work};
use folkmoot_protocol::ids::{ChannelId, RoleId};
use folkmoot_protocol::message::Body;

use crate::api::WorkKind;
use crate::{Error, Result, audit, names};

pub fn kind(work: &Work) -> WorkKind {
    match work {
        Work::Message { .. } => WorkKind::Message,
        Work::Staff(_) => WorkKind::Staff,
        Work::Join => WorkKind::Join,
        Work::Leave => WorkKind::Leave,
        Work::Pick { .. } => WorkKind::Pick,
        Work::Block { .. } => WorkKind::Block,
        Work::File(_) => WorkKind::Report,
        Work::HandOver { .. } => WorkKind::HandOver,
    }
}

/// For a message it says no more than that. See [`text`].
pub fn describe(view: &View, work: &Work) -> String {
    match *work {
        Work::Message { .. } => "send a message".into(),
        Work::Staff(ref command) => audit::describe_command(view, command),
        Work::Join => "join".into(),
        Work::Leave => "leave".into(),
        Work::Pick { role, .. } if let Some(channel) = view.channel(ChannelId(role.0)) => {
            format!("leave #{}", channel.name)
        }
        Work::Pick { role, on } => {
            let name = view.member_role(role).map_or_else(|| format!("{role:.8}"), |it| it.name);
            format!("{} the role {name}", if on { "pick" } else { "drop" })
        }
        Work::Block { peer, on } if peer == view.me() => {
            format!("{} new conversations", if on { "refuse" } else { "allow" })
        }
        Work::Block { peer, on } => {
            format!("{} {}", if on { "block" } else { "unblock" }, names::describe(view, peer))
        }
        Work::File(ref draft) => match draft.matter {
            Matter::Report(ref it) => {
                format!("report a message by {}", names::describe(view, it.author))
            }
            Matter::Appeal(_) => "appeal against your ban".into(),
            Matter::Decision { .. } => "decide on reports or an appeal".into(),
            Matter::Note(about) => format!("add a note on {}", names::describe(view, about)),
            Matter::Strike(about, _) => {
                format!("remove a note on {}", names::describe(view, about))
            }
        },
        Work::HandOver { heir } => format!("make {} the owner", names::describe(view, heir)),
    }
}

/// What to drop, as if it were a role, so as to leave `channel`.
pub fn to_leave(view: &View, channel: ChannelId) -> Result<RoleId> {
    let is_in = channel.is_private() && view.channel(channel).is_some();
    match channel.role().and_then(|role| view.member_role(role)) {
        Some(role) => Err(Error::invalid(format!(
            "that channel comes with the role {}, so give that up instead",
            role.name
        ))),
        None if is_in && view.is_in(channel, view.me()) => Ok(RoleId(channel.0)),
        None => Err(Error::invalid("only a private channel that you are in can be left")),
    }
}

/// What a queued message says.
pub fn text(body: &Body) -> String {
    match body {
        Body::Post { text, .. }
        | Body::RichPost { text, .. }
        | Body::Edit { text, .. }
        | Body::React { emoji: text, .. } => text.clone(),
        Body::Delete { of } => format!("(deleting {of:.8})"),
        Body::Unknown(_) => "(written by a newer version)".into(),
    }
}
