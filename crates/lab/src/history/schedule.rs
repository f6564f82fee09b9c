//! What befalls whom in a history, and when. Who signs it is left to the builder.

use anyhow::ensure;
use rand::Rng;

use crate::plan::{MemberNo, Origin, Plan, Standing};
use crate::scenario::History;

/// Far enough apart that a lying relay can cut the history by date.
const LEAST_EPOCH_SECONDS: u64 = 600;

/// Leaves and single admissions come no faster than this, which is about 110 a day.
const TURNOVER_SECONDS: u64 = 800;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Change {
    Admit(MemberNo),
    Ban(MemberNo),
    Leave(MemberNo),
    Promote(MemberNo),
    Demote(MemberNo),
}

/// One rotation, and the changes since the one before. Times are Unix seconds.
#[derive(Debug)]
pub struct Period {
    pub changes: Vec<(u64, Change)>,
    pub rotated_at: u64,
}

#[derive(Debug)]
pub struct Schedule {
    pub founded_at: u64,
    /// Those who are admitted together at the founding.
    pub founders: Vec<MemberNo>,
    /// The first has the rotation that follows the founding.
    pub periods: Vec<Period>,
}

impl Schedule {
    pub fn new(plan: &Plan, until: u64) -> anyhow::Result<Self> {
        let history = &plan.scenario.history;
        let those = |wanted: &dyn Fn(Standing, Origin) -> bool| -> Vec<MemberNo> {
            let all = (0..).zip(&plan.members).skip(1);
            all.filter(|(_, m)| wanted(m.standing, m.origin)).map(|(n, _)| n).collect()
        };
        let stays = |origin| !matches!(origin, Origin::New | Origin::Gone);
        let mut ordinary = those(&|standing, origin| standing == Standing::Member && stays(origin));
        ensure!(history.role_changes == 0 || !ordinary.is_empty(), "there is nobody to promote");
        ordinary.sort_by_key(|&member| plan.members[member as usize].runs);

        // Members who stay have written and read throughout. So those admitted singly are the ones who go, and only then the others,
        // who come before the first epoch.
        let mut going = those(&|_, origin| origin == Origin::Gone);
        let mut coming =
            going.split_off(going.len().saturating_sub(history.admitted_singly as usize));
        let mut founders = those(&|_, origin| stays(origin));
        let early = founders.split_off(
            founders.len().saturating_sub(history.admitted_singly as usize - coming.len()),
        );
        founders.extend(&going);

        let length = epoch_seconds(history);
        let founded_at = until.checked_sub((u64::from(history.epochs) + 2) * length);
        let founded_at =
            founded_at.ok_or(anyhow::anyhow!("the history would begin before 1970"))?;
        let (late, mut rng) = (coming.len() as u32, plan.seed().rng("departures", 0));
        let periods = (0..=history.epochs).map(|epoch| {
            let due = |all: u32| {
                let before = epoch.checked_sub(1).map_or(0, |last| due_by(history, all, last));
                before..due_by(history, all, epoch)
            };
            let arrivals = coming.split_off(coming.len() - due(late).len());
            going.extend(&arrivals);
            let arrivals = early.iter().filter(|_| epoch == 0).chain(&arrivals);
            let arrivals = Vec::from_iter(arrivals.copied().map(Change::Admit));

            let mut one = || going.swap_remove(rng.random_range(0..going.len()));
            let mut last = Vec::from_iter(due(history.leaves).map(|_| Change::Leave(one())));
            last.extend(due(history.bans).map(|_| Change::Ban(one())));
            // Each pair promotes a member and demotes them again, so the staff end up as the scenario says.
            last.extend(due(history.role_changes.next_multiple_of(2)).map(|number| {
                let member = ordinary[number / 2 % ordinary.len()];
                if number % 2 == 0 { Change::Promote(member) } else { Change::Demote(member) }
            }));
            Period::new(founded_at + u64::from(epoch) * length, length, arrivals, last)
        });
        Ok(Self { founded_at, founders, periods: periods.collect() })
    }
}

impl Period {
    /// `arrivals` are spread over its first half, and `last` come in its last seconds, since a rotation soon follows a removal.
    fn new(from: u64, length: u64, arrivals: Vec<Change>, last: Vec<Change>) -> Self {
        let (rotated_at, half, parts) = (from + length, length / 2, arrivals.len() as u64 + 1);
        let spread = (1..).map(|n| from + half * n / parts).zip(arrivals);
        let before = (1..=last.len() as u64).rev().map(|left| rotated_at - left.min(half));
        Self { changes: spread.chain(before.zip(last)).collect(), rotated_at }
    }
}

fn epoch_seconds(history: &History) -> u64 {
    let turnover = u64::from(history.leaves) + u64::from(history.admitted_singly);
    LEAST_EPOCH_SECONDS.max(TURNOVER_SECONDS * turnover / u64::from(history.epochs.max(1)))
}

/// How many of `all` have happened by the rotation of this number.
fn due_by(history: &History, all: u32, epoch: u32) -> usize {
    match history.epochs {
        0 => all as usize,
        epochs => (u64::from(all) * u64::from(epoch) / u64::from(epochs)) as usize,
    }
}
