//! Faults that are inflicted on a run's machines from outside. The lab causes none of them. It is told of them so that
//! it can count members as away exactly when it would if it had suspended or partitioned them itself.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use super::{Apart, MemberNo, Partition, Plan};
use crate::time::{Micros, micros};

/// The file, as `crates/lab/README.md` describes it.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Troubles {
    /// How many workers the run has, which decides whose members are whose. Not needed if none is troubled.
    #[serde(default)]
    pub workers: u32,
    #[serde(rename = "trouble")]
    pub all: Vec<Trouble>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trouble {
    pub what: Mishap,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub workers: Vec<u32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub relays: Vec<usize>,
    /// Which process of each of `relays` is lost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub process: Option<usize>,
    pub from_s: f64,
    pub to_s: f64,
    /// For people.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub note: String,
    /// Those of `workers`, sorted.
    #[serde(skip)]
    members: Vec<MemberNo>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mishap {
    Paused,
    /// These machines reach only each other. TCP fares the same whether one way is cut or both.
    Partition,
    /// Cut off for good. A worker hands in its record at `to_s`, after which its machine may go.
    Destroyed,
    DiskFull,
    PowerLoss,
    SlowDisk,
    WrongClock,
    BadNetwork,
    /// One process of a cluster is gone for good. The relay is held to every promise.
    ProcessLost,
    BrokerLost,
}

impl Troubles {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    fn of(&self, what: Mishap) -> impl Iterator<Item = &Trouble> {
        self.all.iter().filter(move |trouble| trouble.what == what)
    }

    pub fn keep_away(&self, member: MemberNo, at: Micros) -> bool {
        let covers = |trouble: &Trouble| trouble.absence().is_some_and(|time| time.contains(&at));
        self.all.iter().any(|trouble| covers(trouble) && trouble.befalls(member))
    }

    /// When members go away and come back.
    pub fn absences(&self) -> impl Iterator<Item = Range<Micros>> {
        self.all.iter().filter_map(Trouble::absence)
    }

    /// When there will be room again, if the member's disk is full.
    pub fn disk_full_until(&self, member: MemberNo, at: Micros) -> Option<Micros> {
        let own = self.of(Mishap::DiskFull).filter(|trouble| trouble.befalls(member));
        own.map(Trouble::during).find(|time| time.contains(&at)).map(|time| time.end)
    }

    /// When a worker must hand in its record, if that is before the end.
    pub fn last_moment(&self, worker: u32) -> Option<Micros> {
        let own = self.of(Mishap::Destroyed).filter(|trouble| trouble.workers.contains(&worker));
        own.map(|trouble| trouble.during().end).min()
    }

    pub fn relays(&self, what: Mishap) -> impl Iterator<Item = usize> {
        self.of(what).flat_map(|trouble| trouble.relays.iter().copied())
    }

    /// Each as its relay, and its number in that cluster.
    pub fn lost_processes(&self) -> impl Iterator<Item = (usize, usize)> {
        let lost = self.all.iter().filter_map(|it| Some((&it.relays, it.process?)));
        lost.flat_map(|(relays, process)| relays.iter().map(move |&relay| (relay, process)))
    }
}

impl Trouble {
    fn during(&self) -> Range<Micros> {
        micros(self.from_s)..micros(self.to_s)
    }

    fn befalls(&self, member: MemberNo) -> bool {
        self.members.binary_search(&member).is_ok()
    }

    /// While its workers' members are away. Whatever befalls relays alone excuses nobody.
    fn absence(&self) -> Option<Range<Micros>> {
        match self.what {
            Mishap::Paused | Mishap::DiskFull => Some(self.during()),
            Mishap::Partition => self.relays.is_empty().then(|| self.during()),
            Mishap::Destroyed => Some(self.during().start..Micros::MAX),
            Mishap::PowerLoss
            | Mishap::SlowDisk
            | Mishap::WrongClock
            | Mishap::BadNetwork
            | Mishap::ProcessLost
            | Mishap::BrokerLost => None,
        }
    }
}

impl Plan {
    /// Call it once it is settled who shares, since that decides who is on which worker.
    pub fn expect(&mut self, mut troubles: Troubles) -> anyhow::Result<()> {
        troubles.all.sort_by_key(|trouble| trouble.during().start);
        for trouble in &mut troubles.all {
            self.expect_one(trouble, troubles.workers)
                .with_context(|| format!("in the trouble from {} s", trouble.from_s))?;
        }
        self.troubles = troubles;
        Ok(())
    }

    fn expect_one(&mut self, trouble: &mut Trouble, workers: u32) -> anyhow::Result<()> {
        let (relays, during) = (self.scenario.population.relays, trouble.during());
        ensure!(trouble.workers.iter().all(|&n| n < workers), "there are {workers} workers");
        ensure!(trouble.relays.iter().all(|&n| n < relays), "there are {relays} relays");
        ensure!(
            0 < during.start && during.start < during.end && during.end <= self.duration(),
            "it must begin and end while the load lasts"
        );
        ensure!(
            trouble.process.is_some() == (trouble.what == Mishap::ProcessLost),
            "`process` goes with `process-lost`"
        );
        trouble.members = self.members_of(&trouble.workers, workers, Apart::Nobody);
        match trouble.what {
            _ if trouble.workers.is_empty() => {}
            Mishap::PowerLoss => bail!("a worker's record would not survive it"),
            Mishap::ProcessLost | Mishap::BrokerLost => bail!("it befalls only relays"),
            Mishap::Partition if !trouble.relays.is_empty() => {
                let is_over = |last: &Partition| last.real && last.at <= during.start;
                ensure!(self.partitions.last().is_none_or(is_over), "there is another partition");
                let side = trouble.relays.iter().fold(0, |side, relay| side | 1 << relay);
                let heal = Partition { at: during.end, real: true, ..Partition::default() };
                let split = Partition {
                    at: during.start,
                    relays: vec![side, !side & u16::MAX >> (16 - relays)],
                    named: trouble.members.iter().map(|&member| (member, 0)).collect(),
                    others: Some(1),
                    ..heal.clone()
                };
                self.partitions.extend([split, heal]);
            }
            _ => {}
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;
    use crate::time::SECOND;

    fn village(trouble: &str) -> anyhow::Result<Plan> {
        let scenario = Scenario::parse(include_str!("../../../../scenarios/village.toml"))?;
        let text = format!("workers = 3\n[[trouble]]\nfrom_s = 4\nto_s = 8\n{trouble}");
        let mut plan = Plan::new(scenario)?;
        plan.expect(toml::from_str(&text)?)?;
        Ok(plan)
    }

    fn away(plan: &Plan, at: Micros) -> Vec<MemberNo> {
        let side = |member| plan.side(plan.partitions.iter().rposition(|p| p.at <= at), member);
        let members = plan.running().map(|(member, _)| member);
        members.filter(|&member| plan.is_stranded(member, at) || !side(member).1).collect()
    }

    #[test]
    fn only_a_troubled_workers_members_are_away_and_only_while_it_lasts() {
        for (trouble, comes_back) in [
            ("what = 'paused'", true),
            ("what = 'disk-full'", true),
            ("what = 'partition'", true),
            ("what = 'partition'\nrelays = [0]", true),
            ("what = 'destroyed'", false),
        ] {
            let plan = village(&format!("{trouble}\nworkers = [1]")).unwrap();
            assert_eq!(away(&plan, 4 * SECOND - 1), [0; 0], "{trouble}");
            assert_eq!(
                away(&plan, 4 * SECOND),
                plan.members_of(&[1], 3, Apart::Nobody),
                "{trouble}"
            );
            assert_eq!(away(&plan, 8 * SECOND).is_empty(), comes_back, "{trouble}");
        }
    }

    #[test]
    fn other_troubles_excuse_nobody() {
        for trouble in [
            "what = 'slow-disk'\nworkers = [1]",
            "what = 'wrong-clock'\nworkers = [1]",
            "what = 'bad-network'\nworkers = [1]",
            "what = 'power-loss'\nrelays = [0, 1, 2]",
            "what = 'partition'\nrelays = [0, 1, 2]",
            "what = 'process-lost'\nrelays = [0, 1, 2]\nprocess = 1",
            "what = 'broker-lost'\nrelays = [0, 1, 2]",
        ] {
            let plan = village(trouble).unwrap();
            assert!(away(&plan, 5 * SECOND).is_empty() && plan.partitions.is_empty(), "{trouble}");
        }
    }

    #[test]
    fn the_rehearsals_in_the_repository_can_be_planned() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/machines");
        for name in ["ten", "hundred", "../tidewater", "../town-hall"] {
            let scenario = Scenario::load(&folder.join(format!("{name}.toml")), None).unwrap();
            let name = name.trim_start_matches("../");
            let troubles = Troubles::load(&folder.join(format!("{name}.troubles.toml"))).unwrap();
            let mut plan = Plan::new(scenario).unwrap();
            plan.expect(troubles).unwrap();
            assert_eq!(plan.not_run, [""; 0]);
        }
    }

    #[test]
    fn what_cannot_be_judged_is_refused() {
        let split = "what = 'partition'\nworkers = [1]\nrelays = [0]";
        for trouble in [
            "what = 'paused'\nworkers = [3]",
            "what = 'paused'\nrelays = [16]",
            "what = 'power-loss'\nworkers = [0]",
            "what = 'process-lost'\nrelays = [0]",
            "what = 'destroyed'\nrelays = [0]\nprocess = 1",
            "what = 'broker-lost'\nworkers = [0]",
            &format!("{split}\n[[trouble]]\nfrom_s = 7\nto_s = 9\n{split}"),
            &format!("{split}\n[[trouble]]\nfrom_s = 9\nto_s = 9000\n{split}"),
        ] {
            assert!(village(trouble).is_err(), "{trouble}");
        }
    }
}
