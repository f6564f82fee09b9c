//! Whether an item was overtaken while it waited.
//!
//! Two decisions that were made blind to each other cannot be put in order, since either clock may have been wrong. But an item's
//! [basis](super::Basis) shows that there was another, and then only the member can say which should stand.

use folkmoot_protocol::control::{Action, ControlEvent};
use folkmoot_protocol::ids::{MemberKey, Scope};

use super::overtaken::{Division, is_in_force};
use super::{Entry, Item, Queue, Rival, is_block};
use crate::core::Core;
use crate::keys::Keys;
use crate::log::fold::Fold;
use crate::log::{roles, rules};
use crate::membership::decisions::{self, Position};
use crate::withdrawals::{self, Withdrawn};
use crate::{Refusal, StaffCommand, View, Work, WorkId};

pub const COPIED: &str = "it was queued before this home was copied, moved or restored";
pub const LAPSED: &str = "the role or your standing changed before a steward answered";
pub const UNCHECKED: &str =
    "the relays did not show whether you have sent or changed that elsewhere";
const REMOVED: &str = "you left or were removed while it waited";
const SENT_BEFORE: &str =
    "it has been sent before, and a new copy would reach members who came since";
const EDITED: &str = "you edited that message on another device while this waited";
const REACTED: &str = "you did the opposite with that reaction on another device while this waited";
pub const ITS_POST_IS_HELD: &str = "the message that it belongs to is held";
pub const REMOVAL_FAILED: &str =
    "a kick or ban that you gave before it has not taken effect, so its target would read this";
const NAME_TAKEN: &str = "another channel or role was given that name while it waited";
const ASKED_OTHERWISE: &str = "you asked for the opposite on another device while it waited";
const BLOCKED: &str = "you blocked them on another device while it waited";
const UNBLOCKED: &str = "you unblocked them on another device while it waited";

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing has been decided about its subject that its author had not seen.
    Go,
    /// What it would do is so already.
    Done,
    /// The member herself has since ended it, on this disk or another.
    Ended(Refusal),
    Held(String),
    /// For a command about several accounts or settings, of which only the `overtaken` part may not go.
    Divided {
        overtaken: StaffCommand,
        rest: StaffCommand,
    },
}

/// What the device has read.
#[derive(Debug, Clone, Copy)]
pub struct Facts<'a> {
    pub fold: &'a Fold,
    pub keys: &'a Keys,
    pub withdrawn: &'a Withdrawn,
}

impl Queue {
    /// Call it only with a log that is up to date, and once the item has been [read](super::reading).
    pub fn judge(&self, core: &Core, facts: Facts<'_>, id: WorkId) -> Verdict {
        let Some(Entry { item, rival, is_out, .. }) = self.entries.get(&id) else {
            return Verdict::Done;
        };
        if self.is_watched(core, id) {
            return Verdict::Go;
        } else if facts.withdrawn.contains(item.name) {
            // A message that was reported as refused or cancelled is never sent.
            return match item.is_message() {
                true => Verdict::Ended(withdrawals::refusal()),
                false => Verdict::Held(withdrawals::refusal().to_string()),
            };
        }
        let reason = match (&item.work, rival) {
            (Work::Staff(command), _) => return judge_command(core, facts, item, command),
            (Work::Message { .. }, Some(Rival::Amendment(amended))) if amended.is_deletion => {
                return Verdict::Ended(Refusal::Cancelled);
            }
            (&Work::Message { channel, .. }, _)
                if *is_out && item.has_new_readers(facts.fold, channel) =>
            {
                return Verdict::Ended(Refusal::Invalid(SENT_BEFORE.into()));
            }
            (Work::Message { .. }, Some(_)) if item.toggle.is_none() => Some(EDITED.into()),
            (Work::Message { .. }, Some(Rival::Amendment(it))) if it.toggle != item.toggle => {
                Some(REACTED.into())
            }
            (Work::Message { .. }, _) => {
                has_returned(core, facts.fold, item).then(|| REMOVED.into())
            }
            (&Work::Block { on, .. }, &Some(Rival::Choice(choice))) => {
                // Opening or closing a conversation keeps the date of the last block, and lifting one moves it on.
                let has_moved = choice.at_ms > item.basis.choice().map_or(0, |known| known.at_ms);
                let reason = if on { UNBLOCKED } else { BLOCKED };
                (has_moved && is_block(choice) != on).then(|| reason.into())
            }
            _ => item.wish().and_then(|wish| bar_to_wish(core, facts, item, wish)),
        };
        reason.map_or(Verdict::Go, Verdict::Held)
    }
}

/// Whether the member has been out, and is back. The outbox refuses the messages of someone who still is.
fn has_returned(core: &Core, fold: &Fold, item: &Item) -> bool {
    let removals = || fold.authority.removals(Scope::Community, core.key());
    fold.is_member()
        && removals().iter().any(|it| !item.basis.log.includes(&fold.authority, it.event.id()))
}

fn judge_command(core: &Core, facts: Facts<'_>, item: &Item, command: &StaffCommand) -> Verdict {
    let (Facts { fold, keys, .. }, known) = (facts, &item.basis.log);
    let by = match known.divide(core, fold, command) {
        Some(Division { parts: Some((overtaken, rest)), .. }) => {
            return Verdict::Divided { overtaken, rest };
        }
        Some(Division { by, parts: None }) => Some(by),
        None => known.overtaken_by(core, fold, command),
    };
    let view = || View::of(core, fold, &keys.keyring);
    match by {
        None if command.names().any(|name| known.has_lost_name(&view(), name)) => {
            Verdict::Held(NAME_TAKEN.into())
        }
        None => Verdict::Go,
        Some(_) if is_in_force(&view(), command) => Verdict::Done,
        Some(by) => Verdict::Held(settled_by(by)),
    }
}

fn settled_by(later: folkmoot_protocol::ids::EventId) -> String {
    format!("log entry {later:.8} has settled the matter, and this device had not seen it")
}

fn bar_to_wish(
    core: &Core,
    Facts { fold, withdrawn, .. }: Facts<'_>,
    Item { basis, .. }: &Item,
    (scope, wants_in): (Scope, bool),
) -> Option<String> {
    let (me, present) = (core.key(), Position::of(core, fold, scope));
    // A request that the log has answered, and that has been undone since, is no reason to doubt one that is met.
    let is_met = present.is_in == wants_in;
    let from = if is_met { present } else { basis.position };
    match decisions::newest(core, fold, withdrawn, scope, from) {
        Some(last) if last.at <= basis.decided => {}
        Some(last) if last.wants_in != wants_in => return Some(ASKED_OTHERWISE.into()),
        Some(last) if last.made_in == present => return None,
        _ => {}
    }
    // An answer to a request is no decision of its own, if the device knew of that request or of another steward's answer.
    let is_expected = basis.awaits_answer || basis.position.is_in != wants_in;
    let overtakes = |event: &ControlEvent| {
        effect(event, scope, me).is_some_and(|lets_in| {
            lets_in == wants_in || !is_expected || !is_answer(event, scope, me)
        })
    };
    let by = (!is_met).then(|| basis.log.later(&fold.authority, overtakes).next())??;
    Some(settled_by(by.id()))
}

/// Whether an event lets a member into `scope` or puts her out, if it does either.
fn effect(event: &ControlEvent, scope: Scope, me: MemberKey) -> Option<bool> {
    match event.action() {
        Action::Kick { scope: from, .. } if ![scope, Scope::Community].contains(from) => None,
        action if action.removed().contains(&me) => Some(false),
        action => {
            let (to, mut admitted) = action.admitted()?;
            (to == scope && admitted.any(|key| key == me)).then_some(true)
        }
    }
}

/// Whether a steward signed it because the member had asked.
fn is_answer(event: &ControlEvent, scope: Scope, me: MemberKey) -> bool {
    match event.action() {
        action @ Action::Kick { scope: from, .. } => *from == scope && rules::is_leave(action),
        Action::Admit { .. } => {
            scope == Scope::Community || roles::picked_at(event, me) != Some(u64::MAX)
        }
        _ => false,
    }
}
