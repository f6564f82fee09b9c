//! How a forest differs from a roster, kept up to date at a cost that follows the changes and not the size.

use std::collections::{BTreeMap, BTreeSet};
use std::ptr;
use std::sync::Arc;

use super::forest::{Below, Node};
use super::{Forest, Prefix, Roster, TreePosition};
use crate::authority::MemberSet;
use crate::ids::MemberKey;
use crate::limits::COHORT_BITS;

/// How those to whom an epoch's cohorts give the key differ from the roster.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Comparison {
    /// On the roster and in no cohort. That is normal for those admitted since the rotation.
    pub left_out: Vec<MemberKey>,
    /// Off the roster, yet in a cohort or the maker of one. That is normal for those removed since.
    pub included: Vec<MemberKey>,
    /// Whether every cohort could be read. If not, those under the others are counted as left out.
    pub complete: bool,
}

impl Forest {
    /// Call it once `load` wants nothing more. It believes what cohorts say of their children: a maker who lies
    /// about that is found out by the members who cannot open them.
    pub fn compare(&self, roster: &impl Roster) -> Comparison {
        let census = self.census.updated(self.top.current_only().as_ref(), roster);
        let makers = census.makers.keys().chain(&self.signer);
        let mut included = census.strangers;
        included.extend(makers.filter(|maker| !roster.contains(maker)));
        let left_out = census.missing.into_iter().filter(|member| Some(*member) != self.signer);
        Comparison {
            left_out: left_out.collect(),
            included: included.into_iter().collect(),
            complete: self.top.is_complete(),
        }
    }
}

#[derive(Debug, Clone, Default)]
pub(super) struct Census {
    top: Option<Arc<Node>>,
    roster: Option<MemberSet>,
    /// On the roster and in no cohort.
    pub missing: BTreeSet<MemberKey>,
    /// In a cohort and off the roster.
    pub strangers: BTreeSet<MemberKey>,
    /// How many cohorts each made.
    pub makers: BTreeMap<MemberKey, usize>,
}

impl Census {
    /// Looks again at the accounts that came or went, in the cohorts or on the roster, since this was taken.
    pub fn updated(&self, top: Option<&Arc<Node>>, roster: &impl Roster) -> Self {
        let snapshot = roster.snapshot();
        let (mut census, mut accounts) = match (&self.roster, &snapshot) {
            (Some(before), Some(now)) => (self.clone(), before.differences(now)),
            _ => (Self::default(), roster.members().collect()),
        };
        let before = std::mem::replace(&mut census.top, top.cloned());
        census.roster = snapshot;
        census.replace(before.as_deref(), top.map(Arc::as_ref), &mut accounts);
        accounts.sort_unstable();
        accounts.dedup();
        for account in accounts {
            census.missing.remove(&account);
            census.strangers.remove(&account);
            match (roster.contains(&account), holds(top.map(Arc::as_ref), &account)) {
                (true, false) => drop(census.missing.insert(account)),
                (false, true) => drop(census.strangers.insert(account)),
                _ => {}
            }
        }
        census
    }

    /// Counts the makers under `new` instead of those under `old`, and adds the members of both to `accounts`.
    fn replace(&mut self, old: Option<&Node>, new: Option<&Node>, accounts: &mut Vec<MemberKey>) {
        if old.map(ptr::from_ref) == new.map(ptr::from_ref) {
            return;
        }
        if let Some(new) = new {
            *self.makers.entry(new.maker).or_default() += 1;
        }
        if let Some(old) = old {
            match self.makers.get_mut(&old.maker) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.makers.remove(&old.maker)),
            }
        }
        for node in old.into_iter().chain(new) {
            if let Below::Members(members) = &node.below {
                accounts.extend(members);
            }
        }
        for digit in 0..Prefix::FAN_OUT {
            let [old, new] = [old, new].map(|node| node?.child(digit).map(Arc::as_ref));
            self.replace(old, new, accounts);
        }
    }
}

/// Loading refuses a member out of place, so there is only one path to look down.
fn holds(mut node: Option<&Node>, member: &MemberKey) -> bool {
    let (position, mut depth) = (TreePosition::of(member), 0);
    while let Some(parent) = node {
        if let Below::Members(members) = &parent.below {
            return members.contains(member);
        }
        node = parent.child(position.digit(depth)).map(Arc::as_ref);
        depth = depth.saturating_add(COHORT_BITS);
    }
    false
}
