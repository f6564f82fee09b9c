//! Writing in the log that a relay has a new store. [`crate::replication::resets`] says when.

use std::time::Duration;

use folkmoot_protocol::control::{Action, Permissions};
use folkmoot_protocol::ids::Scope;
use tracing::warn;

use super::Tools;
use super::presence::Presence;
use crate::core::Core;
use crate::limits::TURN;
use crate::log::fold::Fold;
use crate::log::format;
use crate::replication::resets;

#[derive(Debug, Default)]
pub struct Resets {
    /// Since when there has been one to sign.
    since: Option<Duration>,
}

impl Resets {
    pub fn drive(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        tools: &mut Tools<'_>,
        presence: &Presence,
    ) {
        let (mut edits, mut holds_up_a_refill) = (Vec::new(), false);
        for relay in core.net.open().iter().filter(|_| fold.is_settled()) {
            if let Some((url, reset)) = resets::owed(core, fold, relay)
                && let Ok(Action::Edit { edits: edit }) =
                    format::reset(&fold.authority, core.key(), &url, reset, core.io.unix_s())
            {
                edits.extend(edit);
                holds_up_a_refill |= !core.net.with_feeds().contains(relay);
            }
        }
        self.since = self.since.or(Some(core.io.now)).filter(|_| !edits.is_empty());
        let turn = presence.turn(core, fold, Scope::Community, Permissions::ROTATE);
        if !self.since.zip(turn).is_some_and(|(since, turn)| core.io.due(since + TURN * turn)) {
            return;
        }
        // A reset decides nothing about any member, and there may be no quorum of witnesses until that refill has ended.
        if !tools.ready && !holds_up_a_refill {
            return core.net.attend(&core.io);
        }
        edits.sort_by_key(|edit| edit.field);
        if let Err(error) = tools.pen.sign(core, fold, Action::Edit { edits }) {
            warn!(%error, "cannot record that a relay has a new store");
        }
        self.since = None;
    }
}
