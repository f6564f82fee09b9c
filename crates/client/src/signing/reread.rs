//! Reading the relays once more before a term is ended.
//!
//! An ending voids whatever its target did that is not in its past. So all that was saved before its cause was seen must be read
//! first. [`Reread`] is the only maker of the [`EndingPermit`] without which the [pen](super::Pen) ends no term.

use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::Action;
use folkmoot_protocol::ids::Scope;

use crate::core::Core;
use crate::log::rules;

/// A question to every relay, asked after the cause of an ending was seen.
#[derive(Debug, Clone, Copy)]
pub struct Reread {
    began: Duration,
}

/// Proof that a quorum has answered a [`Reread`].
#[derive(Debug)]
pub struct EndingPermit(());

impl Reread {
    pub fn begin(core: &mut Core) -> Self {
        core.net.sync(&core.io);
        Self { began: core.io.now }
    }

    /// Whether it is good for a cause that was seen at this time.
    pub fn covers(self, seen: Duration) -> bool {
        seen <= self.began
    }

    pub fn permit(self, core: &Core) -> Option<EndingPermit> {
        core.has_read_since(self.began).then_some(EndingPermit(()))
    }
}

pub(super) fn ends_a_term(authority: &Authority, action: &Action) -> bool {
    match action {
        Action::Demote { .. } => true,
        Action::Kick { scope: Scope::Community, targets, .. } | Action::Ban { targets, .. } => {
            targets.iter().any(|&target| rules::is_staff(authority, target))
        }
        _ => false,
    }
}
