//! How a member's devices tell each other what she has asked for: to be in or out of the community, or of a role.
//!
//! Only staff can read a request, and the log shows none that is unanswered or was met already. So each leaves a marker among the
//! member's [withdrawals](crate::withdrawals). A device reads those before it dates a request, and dates it after them all.

use folkmoot_protocol::ids::Scope;

use crate::core::Core;
use crate::io::Notice;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::withdrawals::{self, Withdrawn};

/// Where the log has the member in one scope. It only grows, unless events turn void.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub round: u32,
    pub is_in: bool,
}

folkmoot_protocol::codec_struct!(Position { round, is_in });

impl Position {
    pub fn of(core: &Core, fold: &Fold, scope: Scope) -> Self {
        let (authority, me) = (&fold.authority, core.key());
        Self { round: rules::round_in(authority, scope, me), is_in: authority.is_member(scope, me) }
    }

    pub fn start_of(round: u32) -> Self {
        Self { round, is_in: false }
    }
}

/// A request that one of the member's devices has made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Decision {
    pub made_in: Position,
    /// The request's date.
    pub at: u64,
    pub wants_in: bool,
}

fn kind(core: &Core, scope: Scope, made_in: Position, wants_in: bool) -> withdrawals::Name {
    withdrawals::marker_kind(core, &(scope, (made_in, wants_in)))
}

/// Call it before the request goes out, so that a relay which has that has been offered this.
pub fn announce(core: &mut Core, fold: &Fold, scope: Scope, wants_in: bool, at: u64) {
    let kind = kind(core, scope, Position::of(core, fold, scope), wants_in);
    withdrawals::post_marker(core, kind, at);
    core.io.notify(Notice::Decided(scope, at));
}

/// The last one that the relays have shown, of those made in `from` or since.
pub fn newest(
    core: &Core,
    fold: &Fold,
    withdrawn: &Withdrawn,
    scope: Scope,
    from: Position,
) -> Option<Decision> {
    let rounds = from.round..=Position::of(core, fold, scope).round;
    let positions = rounds.flat_map(|round| [false, true].map(|is_in| Position { round, is_in }));
    let decisions = positions.filter(|&made_in| made_in >= from).flat_map(|made_in| {
        [false, true].map(|wants_in| {
            let at = withdrawn.last_marker(kind(core, scope, made_in, wants_in))?;
            Some(Decision { made_in, at, wants_in })
        })
    });
    decisions.flatten().max_by_key(|decision| (decision.at, decision.wants_in))
}
