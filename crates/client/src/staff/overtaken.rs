//! Whether a staff command that was read back from the disk still says what its author wants.
//!
//! The disk may be an old backup, whose commands were carried out long ago and have since been reversed. So a stored
//! command remembers what the log held when it was given, and is checked against everything that came after.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec_struct;
use folkmoot_protocol::control::{Action, ControlEvent, Field};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use folkmoot_protocol::limits::MAX_BATCH;

use crate::StaffCommand;

/// The control events that a command's author had taken into account.
#[derive(Debug)]
pub struct Known {
    /// The newest events when the command was given. Their past is known too.
    heads: Vec<EventId>,
    /// Events that were signed since for earlier commands of the same queue. Their past is not.
    own: Vec<EventId>,
}

codec_struct!(Known { heads, own });

impl Known {
    pub fn now(authority: &Authority) -> Self {
        Self { heads: authority.heads().collect(), own: Vec::new() }
    }

    pub fn add_own(&mut self, event: EventId) {
        if !self.own.contains(&event) {
            self.own.push(event);
        }
    }

    fn includes(&self, authority: &Authority, event: EventId) -> bool {
        self.own.contains(&event)
            || self.heads.iter().any(|&head| head == event || authority.in_past(event, head))
    }

    /// A later event that has settled what `command` is about.
    pub fn overtaken_by(
        &self,
        authority: &Authority,
        me: MemberKey,
        command: &StaffCommand,
    ) -> Option<EventId> {
        let later = authority.events().rev().filter(|event| overtakes(event, me, command));
        later
            .map(|event| event.id())
            .find(|&id| authority.event_rank(id).is_some() && !self.includes(authority, id))
    }
}

/// A command that takes something away gives way only to the author's own signature of it, so that nobody else can
/// make it lapse. One that gives or sets something gives way to anyone's decision on the same account or setting.
pub fn overtakes(event: &ControlEvent, me: MemberKey, command: &StaffCommand) -> bool {
    let (action, is_mine) = (event.action(), event.signer() == me);
    // Short lists may share an event. A long one is signed in full batches, all at once.
    let is_batch_of = |batch: &[MemberKey], all: &[MemberKey]| {
        let is_part = || batch.len() == MAX_BATCH && batch.iter().all(|key| all.contains(key));
        is_mine && (all.iter().all(|key| batch.contains(key)) || is_part())
    };
    match (command, action) {
        (StaffCommand::WithEdits { removal, .. }, _) => overtakes(event, me, removal),
        (StaffCommand::Ban { targets, .. }, Action::Ban { targets: batch, .. }) => {
            is_batch_of(batch, targets)
        }
        (
            StaffCommand::Kick { scope, targets, .. },
            Action::Kick { scope: signed, targets: batch, left: false, .. },
        ) => scope == signed && is_batch_of(batch, targets),
        (StaffCommand::Demote(member), Action::Demote { target }) => is_mine && member == target,
        (StaffCommand::Resign, Action::Resign) => is_mine,
        (StaffCommand::Invite(_), Action::Edit { edits }) => {
            is_mine && edits.iter().any(|edit| matches!(edit.field, Field::InviteExpiry(_)))
        }
        (StaffCommand::Edit(settings), Action::Edit { edits }) => {
            edits.iter().any(|edit| settings.iter().any(|(field, _)| *field == edit.field))
        }
        (
            StaffCommand::Approve(members) | StaffCommand::Decline(members),
            Action::Edit { edits },
        ) => {
            let is_declined =
                |field| members.iter().any(|&member| field == Field::Declined(member));
            edits.iter().any(|edit| is_declined(edit.field))
        }
        (
            StaffCommand::Unban(members)
            | StaffCommand::Approve(members)
            | StaffCommand::Decline(members),
            _,
        ) => decides_on(action, Scope::Community, members),
        (StaffCommand::Grant { to, .. }, _) => decides_on(action, Scope::Community, &[*to]),
        (StaffCommand::AddToChannel { channel, members }, _) => {
            decides_on(action, channel.scope(), members)
        }
        _ => false,
    }
}

/// Whether `action` changes the membership in `scope`, or the role, of any of `accounts`.
fn decides_on(action: &Action, scope: Scope, accounts: &[MemberKey]) -> bool {
    let any_of = |targets: &[MemberKey]| targets.iter().any(|target| accounts.contains(target));
    match action {
        Action::Grant { to: target, .. } | Action::Demote { target } => {
            scope == Scope::Community && accounts.contains(target)
        }
        Action::Admit { scope: admitted_to, members, .. } => {
            *admitted_to == scope && members.iter().any(|each| accounts.contains(&each.member))
        }
        Action::Kick { scope: kicked_from, targets, .. } => {
            [scope, Scope::Community].contains(kicked_from) && any_of(targets)
        }
        Action::Ban { targets, .. } | Action::Unban { targets } => any_of(targets),
        _ => false,
    }
}
