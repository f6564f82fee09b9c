//! Decides which cohorts a rotation keeps and which it makes. Secrecy rests on this file.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::forest::{Below, Node};
use super::{Forest, Prefix, Roster, Standing, TreePosition};
use crate::ids::MemberKey;
use crate::limits::MAX_COHORT_MEMBERS;

/// Reasons to replace cohorts that look sound.
#[derive(Debug, Clone, Default)]
pub struct Repairs {
    /// Members who could not open an epoch. Every cohort above them is made anew.
    pub failed: Vec<MemberKey>,
    /// Makers who were caught giving rubbish. Nothing that they made is kept.
    pub distrusted: Vec<MemberKey>,
}

/// What a rotation would cost.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Estimate {
    pub cohorts: usize,
    pub wraps: usize,
    /// An upper bound on the size of the cohorts, without the 150 bytes that frame each piece.
    pub bytes: usize,
}

/// One cohort of the next epoch.
pub(super) enum Plan<'a> {
    Keep(&'a Node),
    Make(Making<'a>),
}

pub(super) struct Making<'a> {
    pub children: Planned<'a>,
    /// Of the new cohorts from here down.
    pub cost: Estimate,
}

pub(super) enum Planned<'a> {
    Members(Vec<MemberKey>),
    Cohorts(Vec<(u8, Plan<'a>)>),
}

/// The most bytes that each part of a piece encodes to.
const COHORT_BYTES: usize = 45;
const MEMBER_BYTES: usize = 64;
const CHILD_BYTES: usize = 36;
const NAME_BYTES: usize = 16;

impl<'a> Making<'a> {
    fn new(children: Planned<'a>) -> Self {
        let mut cost = Estimate { cohorts: 1, bytes: COHORT_BYTES, ..Estimate::default() };
        match &children {
            Planned::Members(members) => {
                cost.wraps = members.len();
                cost.bytes += members.len() * MEMBER_BYTES;
            }
            Planned::Cohorts(plans) => {
                cost.wraps = plans.len();
                cost.bytes += plans.len() * CHILD_BYTES;
                for (_, plan) in plans {
                    match plan {
                        Plan::Keep(_) => cost.bytes += NAME_BYTES,
                        Plan::Make(making) => {
                            cost.cohorts += making.cost.cohorts;
                            cost.wraps += making.cost.wraps;
                            cost.bytes += making.cost.bytes;
                        }
                    }
                }
            }
        }
        Self { children, cost }
    }
}

impl Forest {
    pub fn estimate(&self, roster: &impl Roster, repairs: &Repairs) -> Estimate {
        self.plan(roster, repairs).cost
    }

    /// The top is always made anew: its secret is the epoch's, and is delivered to members who are not below it.
    pub(super) fn plan(&self, roster: &impl Roster, repairs: &Repairs) -> Making<'_> {
        self.plan_some(roster, repairs, |_| None)
    }

    /// Leaves out the changes from the one that `cut` picks. The top of such a plan is no epoch's.
    pub(super) fn plan_some(
        &self,
        roster: &impl Roster,
        repairs: &Repairs,
        cut: impl FnOnce(&[Change]) -> Option<usize>,
    ) -> Making<'_> {
        let census = self.census.updated(self.top.node.as_ref(), roster);
        let standing = |maker: MemberKey| match repairs.distrusted.contains(&maker) {
            true => (maker, Standing::Outsider),
            false => (maker, roster.standing(&maker)),
        };
        let makers: BTreeMap<_, _> = census.makers.into_keys().map(standing).collect();
        let all_staff = makers.values().all(|standing| *standing == Standing::Staff);
        let planner = Planner { roster, makers, all_staff };

        let added = census.missing.into_iter().map(Change::adding);
        let touched = census.strangers.iter().chain(&repairs.failed);
        let touched = touched.map(|member| Change { at: TreePosition::of(member), add: None });
        let mut changes: Vec<_> = added.chain(touched).collect();
        changes.sort_unstable_by_key(|change| change.at);
        changes.truncate(cut(&changes).unwrap_or(changes.len()));

        match planner.plan(Prefix::TOP, self.top.node.as_deref(), &changes) {
            Some(Plan::Make(top)) => top,
            Some(Plan::Keep(_)) | None => Making::new(Planned::Members(Vec::new())),
        }
    }
}

/// A reason to make anew every cohort above `at`.
#[derive(Clone, Copy)]
pub(super) struct Change {
    pub at: TreePosition,
    add: Option<MemberKey>,
}

impl Change {
    fn adding(member: MemberKey) -> Self {
        Self { at: TreePosition::of(&member), add: Some(member) }
    }
}

/// Sorted `changes` under `prefix`, shared out among its children.
fn share(prefix: Prefix, mut changes: &[Change]) -> impl Iterator<Item = (u8, &[Change])> {
    (0..Prefix::FAN_OUT).map(move |digit| {
        let end = changes.partition_point(|change| change.at.digit(prefix.depth()) <= digit);
        let own;
        (own, changes) = changes.split_at(end);
        (digit, own)
    })
}

struct Planner<'r, R> {
    roster: &'r R,
    makers: BTreeMap<MemberKey, Standing>,
    /// If so, there is no need to look below a cohort under which nothing has changed.
    all_staff: bool,
}

impl<R: Roster> Planner<'_, R> {
    /// A cohort is known to its maker and to all who know a child. So it is kept only if its maker is entitled
    /// and every child is kept. Returns `None` where nobody is left.
    fn plan<'a>(
        &self,
        prefix: Prefix,
        node: Option<&'a Node>,
        changes: &[Change],
    ) -> Option<Plan<'a>> {
        let added = changes.iter().filter_map(|change| change.add);
        let Some(node) = node else { return build(prefix, added.collect()) };
        if self.all_staff && changes.is_empty() && node.complete && prefix != Prefix::TOP {
            return Some(Plan::Keep(node));
        }
        let slots = match &node.below {
            Below::Members(_) if changes.is_empty() && self.may_keep(prefix, node) => {
                return Some(Plan::Keep(node));
            }
            Below::Members(members) => {
                let staying = members.iter().copied().filter(|member| self.roster.contains(member));
                return build(prefix, staying.chain(added).collect());
            }
            Below::Cohorts(slots) => slots,
        };
        let plans = share(prefix, changes).filter_map(|(digit, changes)| {
            let child = node.child(digit).map(Arc::as_ref);
            Some((digit, self.plan(prefix.child(digit), child, changes)?))
        });
        let plans: Vec<_> = plans.collect();
        let same_children = plans.len() == slots.len()
            && slots.iter().all(|(_, slot)| slot.current)
            && plans.iter().all(|(_, plan)| matches!(plan, Plan::Keep(_)));
        if changes.is_empty() && same_children && self.may_keep(prefix, node) {
            return Some(Plan::Keep(node));
        }
        let mut few = Vec::new();
        if plans.iter().all(|(_, plan)| gather(plan, &mut few)) {
            return build(prefix, few);
        }
        Some(Plan::Make(Making::new(Planned::Cohorts(plans))))
    }

    /// A maker could have given a cohort's secret to an outsider, so it lasts no longer than their term.
    fn may_keep(&self, prefix: Prefix, node: &Node) -> bool {
        prefix != Prefix::TOP && self.makers.get(&node.maker) == Some(&Standing::Staff)
    }
}

/// Adds the members under `plan` to `few`, and says whether they would all still fit one cohort.
fn gather(plan: &Plan<'_>, few: &mut Vec<MemberKey>) -> bool {
    let members: &[MemberKey] = match plan {
        Plan::Keep(Node { below: Below::Members(members), .. }) => members,
        Plan::Make(Making { children: Planned::Members(members), .. }) => members,
        // A cohort of cohorts is only ever made for more than fit one.
        _ => return false,
    };
    few.extend(members);
    few.len() <= MAX_COHORT_MEMBERS
}

fn build(prefix: Prefix, members: Vec<MemberKey>) -> Option<Plan<'static>> {
    let mut placed: Vec<_> = members.into_iter().map(Change::adding).collect();
    placed.sort_unstable_by_key(|change| change.at);
    build_placed(prefix, &placed)
}

fn build_placed(prefix: Prefix, placed: &[Change]) -> Option<Plan<'static>> {
    let children = if placed.is_empty() {
        return None;
    } else if placed.len() <= MAX_COHORT_MEMBERS || prefix.is_deepest() {
        let mut members: Vec<_> = placed.iter().filter_map(|change| change.add).collect();
        members.sort_unstable();
        Planned::Members(members)
    } else {
        let plans = share(prefix, placed)
            .filter_map(|(digit, own)| Some((digit, build_placed(prefix.child(digit), own)?)));
        Planned::Cohorts(plans.collect())
    };
    Some(Plan::Make(Making::new(children)))
}
