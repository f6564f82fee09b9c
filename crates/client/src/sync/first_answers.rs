//! The wait for every relay in reach, after starting or reconnecting.
//!
//! A quorum's answers do not prove that the client is up to date. Liars are the quickest to answer, and the rest of
//! the first quorum may be honest relays that were down for the last ban. So the others get a moment to answer too.
//!
//! The wait follows the loss of a quorum, and not the loss of one relay. Otherwise a single relay could delay every
//! message by reconnecting and saying nothing.
//!
//! Relays with feeds show whether they have been down. If all that answered may be liars or have been down, messages wait
//! longer. Nothing else does, so no ban is put off.

use std::time::Duration;

use crate::core::Core;
use crate::limits::{SLOW_HOLDERS_WAIT, SLOWER_RELAYS_WAIT};
use crate::wake::Change;

/// An answer counts if the client asked for it at `since` or later.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FirstAnswers {
    AwaitingQuorum {
        since: Duration,
    },
    AwaitingOthers {
        since: Duration,
        deadline: Duration,
    },
    /// Only messages wait.
    AwaitingHolders {
        since: Duration,
        deadline: Duration,
    },
    Complete,
}

impl Default for FirstAnswers {
    fn default() -> Self {
        Self::AwaitingQuorum { since: Duration::ZERO }
    }
}

impl FirstAnswers {
    pub fn is_complete(self) -> bool {
        matches!(self, Self::AwaitingHolders { .. } | Self::Complete)
    }

    pub fn holds_messages(self) -> bool {
        self != Self::Complete
    }

    /// The client was suspended for so long that it must treat the connections that it still has as new.
    pub fn restart(&mut self, core: &mut Core) {
        *self = Self::AwaitingQuorum { since: core.io.now };
        core.net.sync(&core.io);
    }

    pub fn drive(&mut self, core: &mut Core) {
        let since = match *self {
            Self::AwaitingQuorum { since }
            | Self::AwaitingOthers { since, .. }
            | Self::AwaitingHolders { since, .. } => since,
            Self::Complete => Duration::ZERO,
        };
        if !core.has_read_since(since) {
            *self = Self::AwaitingQuorum { since };
            return;
        }
        if let Self::AwaitingQuorum { .. } = self {
            *self = Self::AwaitingOthers { since, deadline: core.io.now + SLOWER_RELAYS_WAIT };
        }
        if let Self::AwaitingOthers { deadline, .. } = *self
            && (core.net.can_spare(core.net.yet_to_answer(since), core.net.read_since(since))
                || core.io.due(deadline))
        {
            let deadline = deadline - SLOWER_RELAYS_WAIT + SLOW_HOLDERS_WAIT;
            *self = Self::AwaitingHolders { since, deadline };
            core.io.raise(Change::Readiness);
        }
        if let Self::AwaitingHolders { deadline, .. } = *self
            && (!may_all_lack_it(core, since)
                || core.net.all_in_reach_answered(since)
                || core.io.due(deadline))
        {
            *self = Self::Complete;
            core.io.raise(Change::Readiness);
        }
        if *self == Self::Complete {
            core.net.forget_restarts(&mut core.io);
        }
    }
}

/// Whether a rotation can have been saved that each relay which has answered is either hiding, or was down for.
fn may_all_lack_it(core: &Core, since: Duration) -> bool {
    let (answered, liars) = (core.net.read_since(since), core.net.most_liars());
    let stayed_up = answered - core.net.restarted();
    !core.has_small_quorum() && stayed_up.len() <= liars && !core.net.are_nearly_all(answered)
}
