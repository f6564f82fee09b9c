//! Turning checkpoints on and off, and keeping the owner's warrant true while they are on.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::checkpoint::Warrant;
use folkmoot_protocol::control::{Action, Field, Value};
use folkmoot_protocol::ids::{EventId, MemberKey, Scope};
use tracing::warn;

use super::Pen;
use crate::core::Core;
use crate::log::fold::Fold;
use crate::{Setting, StaffCommand, View};

impl StaffCommand {
    /// The owner's choice of whether newcomers may begin from a checkpoint.
    pub fn checkpoints(is_on: bool) -> Self {
        Self::Edit(vec![(Warrant::FIELD, Setting::Flag(is_on))])
    }
}

impl View {
    /// Whom the owner lets vouch for checkpoints. With nobody, they are off.
    pub fn vouchers(&self) -> Vec<MemberKey> {
        vouchers(self.authority())
    }
}

pub fn vouchers(authority: &Authority) -> Vec<MemberKey> {
    Warrant::of(authority).map(|warrant| warrant.vouchers).unwrap_or_default()
}

/// `edits` with a warrant for the present staff in place of a wish for checkpoints, or of a warrant that is signed again.
pub(super) fn spelled_out(
    authority: &Authority,
    edits: &[(Field, Setting)],
) -> Vec<(Field, Setting)> {
    let spell = |(field, setting): &(Field, Setting)| {
        let is_on = match setting {
            _ if *field != Warrant::FIELD => return Some((*field, setting.clone())),
            Setting::Text(text) => Warrant::names_anyone(text),
            other => *other == Setting::Flag(true),
        };
        match Warrant::due(authority, is_on, &[])?.value {
            Value::Plain(text) => Some((*field, Setting::Text(text))),
            _ => None,
        }
    };
    edits.iter().filter_map(spell).collect()
}

/// The warrant that must go before `actions`, if they end a voucher's term or appoint someone who could.
pub(super) fn before(authority: &Authority, me: MemberKey, actions: &[Action]) -> Option<Action> {
    let unseats = |action: &Action, voucher: MemberKey| match *action {
        Action::Demote { target } => target == voucher,
        Action::Kick { scope: Scope::Community, .. } | Action::Ban { .. } => {
            action.removed().contains(&voucher)
        }
        Action::Grant { rank, permissions, .. } => {
            rank > authority.rank(voucher) && !permissions.is_empty()
        }
        _ => false,
    };
    let mut leaving = vouchers((authority.owner() == Some(me)).then_some(authority)?);
    leaving.retain(|&voucher| actions.iter().any(|action| unseats(action, voucher)));
    let edit = Warrant::due(authority, true, &leaving).filter(|_| !leaving.is_empty())?;
    Some(Action::Edit { edits: vec![edit] })
}

/// Signs a new warrant once the senior staff or the relays have changed. Any device of the owner's does, steward or not.
#[derive(Debug, Default)]
pub struct Renewal {
    /// The version of the staff, the warrant and the list of relays for which none was due.
    sound: Option<([u8; 32], EventId, Option<EventId>)>,
}

impl Renewal {
    pub fn drive(&mut self, core: &mut Core, fold: &mut Fold, pen: &mut Pen<'_>, ready: bool) {
        let Some((_, warrant)) = fold.authority.edition(Warrant::FIELD) else { return };
        let state = Some((fold.authority.staff_version(), warrant, fold.relay_list_edit()));
        // Any event of the owner's would confirm a change of relays.
        let is_moving = fold.list_change.is_some() || !core.net.is_on_listed_relays();
        if self.sound == state || !core.is_owner(fold) || !fold.is_settled() || is_moving {
            return;
        }
        match Warrant::due(&fold.authority, !vouchers(&fold.authority).is_empty(), &[]) {
            Some(_) if !ready => return core.net.attend(&core.io),
            Some(edit) => {
                if let Err(error) = pen.sign(core, fold, Action::Edit { edits: vec![edit] }) {
                    warn!(%error, "cannot say who may vouch for checkpoints");
                }
            }
            None => {}
        }
        self.sound = state;
    }
}
