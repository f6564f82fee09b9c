//! What key distribution needs to know of the authority chain.

use crate::authority::{Authority, MemberSet};
use crate::control::Rank;
use crate::ids::{MemberKey, Scope};

/// What may be done with the cohorts that an account made.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// They are reused.
    Staff,
    /// They are safe, and are retired bit by bit, so that banning former staff does not cost a rebuild.
    Member,
    /// They are never used again.
    Outsider,
}

/// Those who are entitled to a key.
pub trait Roster {
    fn scope(&self) -> Scope;

    fn contains(&self, account: &MemberKey) -> bool;

    /// Exactly as many as `members` yields.
    fn count(&self) -> usize;

    /// Each once, in any order.
    fn members(&self) -> impl Iterator<Item = MemberKey>;

    fn standing(&self, maker: &MemberKey) -> Standing;

    /// The same members, in a form that can say cheaply what has changed. Without it, everyone is looked at.
    fn snapshot(&self) -> Option<MemberSet> {
        None
    }
}

/// The present roster of one scope.
#[derive(Debug, Clone, Copy)]
pub struct ScopeRoster<'a>(pub &'a Authority, pub Scope);

impl Roster for ScopeRoster<'_> {
    fn scope(&self) -> Scope {
        self.1
    }

    fn contains(&self, account: &MemberKey) -> bool {
        self.0.is_member(self.1, *account)
    }

    fn count(&self) -> usize {
        self.0.member_count(self.1)
    }

    fn members(&self) -> impl Iterator<Item = MemberKey> {
        self.0.members(self.1)
    }

    fn snapshot(&self) -> Option<MemberSet> {
        Some(self.0.member_set(self.1))
    }

    fn standing(&self, maker: &MemberKey) -> Standing {
        if !self.contains(maker) {
            Standing::Outsider
        } else if self.0.rank(*maker) > Rank::MEMBER {
            Standing::Staff
        } else {
            Standing::Member
        }
    }
}
