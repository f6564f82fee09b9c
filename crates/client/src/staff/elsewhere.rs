//! The removals that other processes on this disk have in hand. The member's messages must not overtake those either.

use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::control::{Action, Unverified};

use super::Jobs;
use crate::View;
use crate::core::Core;
use crate::keys::Keys;
use crate::log::fold::Fold;
use crate::record::Key;
use crate::signing::Reread;

#[derive(Debug, Default, Clone, Copy)]
pub enum RemovalElsewhere {
    #[default]
    None,
    /// It is queued, or it is signed and has not reached our fold.
    Pending,
    /// Its record has gone. If that is because it is saved, a quorum of the relays will show it.
    Gone(Reread),
}

impl RemovalElsewhere {
    /// Takes in the [staff work](crate::is_staff_work) that the other processes have now.
    pub fn note(&mut self, core: &mut Core, fold: &Fold, keys: &Keys, work: &[(Vec<u8>, Vec<u8>)]) {
        let shuts_out = |action: &Action| {
            matches!(action, Action::Rotate { .. })
                || View::of(core, fold, &keys.keyring)
                    .command_for(action)
                    .is_some_and(|command| Jobs::shuts_out(fold, &command))
        };
        let is_pending = work.iter().any(|(key, value)| match Key::from_bytes(key) {
            Ok(Key::Queued(_)) => crate::queue::Item::from_bytes(value).is_ok_and(|item| {
                item.held.is_none() && item.command().is_some_and(|it| Jobs::shuts_out(fold, it))
            }),
            Ok(Key::Unsaved(id)) if !fold.authority.is_placed(id) => Unverified::from_bytes(value)
                .is_ok_and(|event| shuts_out(event.checked_before().action())),
            _ => false,
        });
        *self = match *self {
            _ if is_pending => Self::Pending,
            Self::Pending => Self::Gone(Reread::begin(core)),
            _ if self.holds_messages(core) => *self,
            _ => Self::None,
        };
    }

    pub fn holds_messages(self, core: &Core) -> bool {
        match self {
            Self::None => false,
            Self::Pending => true,
            Self::Gone(reread) => reread.permit(core).is_none(),
        }
    }
}
