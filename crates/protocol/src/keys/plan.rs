//! Decides which cohorts a rotation keeps and which it makes. Secrecy rests on this file.

use std::collections::{BTreeMap, BTreeSet};

use super::forest::{Below, Node, Slot};
use super::{Forest, Position, Prefix, Roster, Standing};
use crate::ids::MemberKey;
use crate::limits::{COHORT_BITS, MAX_COHORT_MEMBERS, RETIRED_PER_ROTATION};

/// Reasons to replace cohorts that look sound.
#[derive(Debug, Clone, Default)]
pub struct Repairs {
    /// Members who could not open an epoch. Every cohort above them is made anew.
    pub failed: Vec<MemberKey>,
    /// Makers who were caught giving rubbish. Nothing that they made is kept.
    pub distrusted: Vec<MemberKey>,
}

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

/// What a rotation would cost.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Estimate {
    pub cohorts: usize,
    pub wraps: usize,
    /// An upper bound on the size of the cohorts, without the 150 bytes that frame each piece.
    pub bytes: usize,
    /// Cohorts made by former staff that would be left for later rotations.
    pub unretired: usize,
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
    /// Call it once `load` wants nothing more. It believes what cohorts say of their children: a maker who lies
    /// about that is found out by the members who cannot open them.
    pub fn compare(&self, roster: &impl Roster) -> Comparison {
        let survey = Survey::take(&self.top, roster, |slot| slot.current);
        let makers =
            survey.makers.iter().chain(&self.signer).filter(|maker| !roster.contains(maker));
        let included: BTreeSet<_> = survey.strangers.iter().chain(makers).copied().collect();
        let mut left_out: Vec<_> = survey.missing.into_iter().map(|(_, member)| member).collect();
        left_out.retain(|member| Some(*member) != self.signer);
        left_out.sort_unstable();
        Comparison { left_out, included: included.into_iter().collect(), complete: survey.complete }
    }

    pub fn estimate(&self, roster: &impl Roster, repairs: &Repairs) -> Estimate {
        self.plan(roster, repairs).cost
    }

    /// The top is always made anew: its secret is the epoch's, and is delivered to members who are not below it.
    pub(super) fn plan(&self, roster: &impl Roster, repairs: &Repairs) -> Making<'_> {
        let survey = Survey::take(&self.top, roster, |_| true);
        let standing = |maker: MemberKey| match repairs.distrusted.contains(&maker) {
            true => (maker, Standing::Outsider),
            false => (maker, roster.standing(&maker)),
        };
        let makers = survey.makers.into_iter().map(standing).collect();
        let mut planner = Planner { roster, makers, retired: 0, unretired: 0 };

        let added = survey.missing.into_iter().map(|(at, member)| Change { at, add: Some(member) });
        let touched = survey.strangers.iter().chain(&repairs.failed);
        let touched = touched.map(|member| Change { at: Position::of(member), add: None });
        let mut changes: Vec<_> = added.chain(touched).collect();
        changes.sort_unstable_by_key(|change| change.at);

        let mut top = match planner.plan(Prefix::TOP, self.top.node.as_deref(), &changes) {
            Some(Plan::Make(top)) => top,
            Some(Plan::Keep(_)) | None => Making::new(Planned::Members(Vec::new())),
        };
        top.cost.unretired = planner.unretired;
        top
    }
}

/// One pass over the cohorts, and over the roster only if the count says that someone is missing.
#[derive(Default)]
struct Survey {
    missing: Vec<(Position, MemberKey)>,
    strangers: Vec<MemberKey>,
    makers: BTreeSet<MemberKey>,
    present: usize,
    complete: bool,
}

/// Says which slots a survey looks into.
type Follow = fn(&Slot) -> bool;

fn followed(slot: &Slot, follow: Follow) -> Option<&Node> {
    slot.node.as_deref().filter(|_| follow(slot))
}

impl Survey {
    fn take(top: &Slot, roster: &impl Roster, follow: Follow) -> Self {
        let mut survey = Self { complete: true, ..Self::default() };
        survey.visit(top, roster, follow);
        let placed = roster.members().map(|member| (Position::of(&member), member));
        let missing = placed.filter(|(at, member)| !holds(top, *at, member, follow));
        // Loading refuses a member out of place, so none is counted twice.
        survey.missing = missing.take(roster.count() - survey.present).collect();
        survey
    }

    fn visit(&mut self, slot: &Slot, roster: &impl Roster, follow: Follow) {
        let Some(node) = followed(slot, follow) else {
            self.complete = false;
            return;
        };
        self.makers.insert(node.maker);
        match &node.below {
            Below::Members(members) => {
                let before = self.strangers.len();
                self.strangers.extend(members.iter().filter(|member| !roster.contains(member)));
                self.present += members.len() - (self.strangers.len() - before);
            }
            Below::Cohorts(slots) => {
                slots.iter().for_each(|(_, slot)| self.visit(slot, roster, follow))
            }
        }
    }
}

fn holds(top: &Slot, at: Position, member: &MemberKey, follow: Follow) -> bool {
    let (mut slot, mut depth) = (Some(top), 0);
    while let Some(node) = slot.and_then(|slot| followed(slot, follow)) {
        if let Below::Members(members) = &node.below {
            return members.contains(member);
        }
        slot = node.slot(at.digit(depth));
        depth += COHORT_BITS;
    }
    false
}

/// A reason to make anew every cohort above `at`.
#[derive(Clone, Copy)]
struct Change {
    at: Position,
    add: Option<MemberKey>,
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
    retired: usize,
    unretired: usize,
}

impl<R: Roster> Planner<'_, R> {
    /// A cohort is known to its maker and to all who know a child. So it is kept only if its maker is entitled
    /// and every child is kept. Returns `None` where nobody is left.
    fn plan<'a>(
        &mut self,
        prefix: Prefix,
        node: Option<&'a Node>,
        changes: &[Change],
    ) -> Option<Plan<'a>> {
        let added = changes.iter().filter_map(|change| change.add);
        let Some(node) = node else { return build(prefix, added.collect()) };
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
            let child = node.slot(digit).and_then(|slot| slot.node.as_deref());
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

    fn may_keep(&mut self, prefix: Prefix, node: &Node) -> bool {
        match self.makers.get(&node.maker) {
            _ if prefix == Prefix::TOP => false,
            Some(Standing::Staff) => true,
            Some(Standing::Member) if self.retired < RETIRED_PER_ROTATION => {
                self.retired += 1;
                false
            }
            Some(Standing::Member) => {
                self.unretired += 1;
                true
            }
            Some(Standing::Outsider) | None => false,
        }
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
    let place = |member| Change { at: Position::of(&member), add: Some(member) };
    let mut placed: Vec<_> = members.into_iter().map(place).collect();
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
