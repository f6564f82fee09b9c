//! What a message changes of its author's earlier word on a post.

use folkmoot_protocol::message::{Body, Content};

use crate::core::Core;
use crate::io::{Amended, Toggle};
use crate::withdrawals;

/// An emoji without the selectors that only say how to draw it. Keyboards differ in which they add.
pub fn unvaried(emoji: &str) -> String {
    emoji.replace(['\u{fe0e}', '\u{fe0f}'], "")
}

pub fn toggle(core: &Core, body: &Body) -> Option<Toggle> {
    let Body::React { emoji, on, .. } = body else { return None };
    Some(Toggle { emoji: withdrawals::name(core, &unvaried(emoji)), on: *on })
}

/// Nothing unless it is an edit, a deletion or a reaction of this member's.
pub fn by_us(core: &Core, content: &Content) -> Option<Amended> {
    let (Body::Edit { of: post, .. } | Body::Delete { of: post } | Body::React { to: post, .. }) =
        content.body
    else {
        return None;
    };
    (content.author == core.key()).then(|| Amended {
        id: content.id(),
        post,
        written_ms: content.written_ms,
        is_deletion: matches!(content.body, Body::Delete { .. }),
        toggle: toggle(core, &content.body),
    })
}
