//! `moot-lab merge`: gathers what every process recorded, and has the checker judge it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::Context;
use folkmoot_check::{Archive, Evidence, Holdings, Measured, Record, Report, Stage, judge};
use serde_json::json;

use super::cluster::Host;
use super::usage::{self, Machine, Role, Usage};
use super::{Run, RunArgs, script};
use crate::history::Folder;
use crate::plan::{Mishap, Origin, Plan};
use crate::tally::Tally;
use crate::worker::turns::Turns;

/// A warm-up that leaves more than this share of the members behind did not produce the scenario's start.
const MOST_LATE: f64 = 0.01;

#[derive(Debug, Clone, clap::Args)]
pub struct MergeArgs {
    /// Records are looked for in --out and all folders below it
    #[command(flatten)]
    pub run: RunArgs,
    /// Also write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
}

/// Every file and folder of the records.
#[derive(Default)]
struct Found {
    folders: Vec<PathBuf>,
    files: Vec<PathBuf>,
}

impl Found {
    fn search(&mut self, folder: &Path) -> std::io::Result<()> {
        self.folders.push(folder.into());
        for entry in std::fs::read_dir(folder)? {
            let entry = entry?;
            match entry.file_type()?.is_dir() {
                true => self.search(&entry.path())?,
                false => self.files.push(entry.path()),
            }
        }
        Ok(())
    }

    /// Reads the files whose names are a prefix, a number and a suffix.
    fn read<T>(
        &self,
        (prefix, suffix): (&str, &str),
        parse: impl Fn(&Path) -> anyhow::Result<T>,
    ) -> anyhow::Result<BTreeMap<usize, T>> {
        let number = |path: &Path| {
            path.file_name()?.to_str()?.strip_prefix(prefix)?.strip_suffix(suffix)?.parse().ok()
        };
        let files = self.files.iter().filter_map(|path| Some((number(path)?, path)));
        let read = |(number, path): (usize, &PathBuf)| {
            Ok((number, parse(path).with_context(|| format!("cannot read {}", path.display()))?))
        };
        files.map(read).collect()
    }
}

/// Whether every promise held, every limit was met and everything ran.
pub fn main(args: MergeArgs) -> anyhow::Result<bool> {
    let (report, cost) = assess(&Run::load(args.run)?)?;
    if let Some(path) = args.report {
        let written = std::fs::write(&path, serde_json::to_string_pretty(&report)? + "\n");
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    println!("{cost}\n{}", report.to_string().trim_end());
    Ok(report.passed())
}

fn assess(run: &Run) -> anyhow::Result<(Report, String)> {
    let (plan, mut found) = (&run.plan, Found::default());
    found.search(&run.args.out)?;
    let busiest = found.read(("busiest-honest-", ""), |link| {
        Ok(std::fs::read_link(link)?.to_string_lossy().parse()?)
    })?;
    let stage = Stage::new(script::script(run, &Vec::from_iter(busiest)));
    let records =
        found.read(("worker-", ".record"), |f| Ok(Record::from_bytes(&std::fs::read(f)?)?))?;
    let read_usage = |file: &Path| Ok(serde_json::from_slice::<Usage>(&std::fs::read(file)?)?);
    let usages = Usages {
        workers: found.read(("worker-", usage::SUFFIX), read_usage)?,
        relays: found.read(("relay-", usage::SUFFIX), read_usage)?,
    };

    let mut archive = Archive::new(&stage);
    for event in BufReader::new(File::open(Folder(&run.args.history).payloads())?).lines() {
        archive.published(&event?);
    }
    let mut holdings =
        found.read(("relay-", ".holdings"), |f| Ok(Holdings::from_bytes(&std::fs::read(f)?)))?;
    for host in Host::all(&run.args.relays) {
        if let Some(holdings) = holdings.remove(&host.number(&run.args.relays)) {
            archive.holds(host.relay, holdings);
        }
    }

    let tally = Tally::gather(&found.folders)?;
    let not_run =
        [plan.not_run.clone(), usages.not_run(run, &records), tally.not_run(&plan.scenario)];
    let mut machine = json!(Machine::this());
    machine["processes"] = usages.describe();
    machine["turns"] = json!(usages.turns());
    machine["faults_fired"] = json!(tally);
    let mut report = judge(Evidence {
        stage: &stage,
        records: records.into_values().collect(),
        archive,
        identity: &|account| plan.seed().identity(account),
        measured: usages.measured(),
        not_run: not_run.concat(),
        shared_state: shared_state(plan),
        machine,
        machines: usages.machines(plan),
    });
    report.apply_limits(&plan.scenario.pass.limits);
    Ok((report, usages.summary(plan)))
}

fn shared_state(plan: &Plan) -> String {
    let all = plan.running().count();
    match plan.running().filter(|(_, member)| member.unshared).count() {
        unshared if unshared == all => format!("None of the {all} members shares anything."),
        unshared => format!(
            "{unshared} of the {all} members share nothing and run the app; times and memory are judged on them. \
             The others keep their state in memory, and within each process share the folded control log, \
             signature checks and opened messages."
        ),
    }
}

/// The least, the median and the most that one process used.
fn spread(usages: &BTreeMap<usize, Usage>, plan: &Plan) -> serde_json::Value {
    let of = |pick: &dyn Fn(&Usage) -> f64| {
        let mut values: Vec<_> = usages.values().map(pick).collect();
        values.sort_by(f64::total_cmp);
        json!({ "min": values.first(), "median": values.get(values.len() / 2), "max": values.last() })
    };
    json!({
        "count": usages.len(),
        "cores_busy": of(&|usage| usage.cpu_s / plan.scenario.duration_s),
        "peak_memory_mb": of(&|usage| usage.peak_memory_mb),
    })
}

/// By index, and by [`Host::number`].
struct Usages {
    workers: BTreeMap<usize, Usage>,
    relays: BTreeMap<usize, Usage>,
}

impl Usages {
    fn all(&self) -> impl Iterator<Item = &Usage> {
        self.workers.values().chain(self.relays.values())
    }

    fn values(&self, pick: impl Fn(&Role) -> Option<f64>) -> impl Iterator<Item = f64> {
        self.all().filter_map(move |usage| pick(&usage.role))
    }

    fn late(&self) -> f64 {
        self.values(
            |role| if let Role::Worker { late, .. } = role { Some(*late as f64) } else { None },
        )
        .sum()
    }

    fn not_run(&self, run: &Run, records: &BTreeMap<usize, Record>) -> Vec<String> {
        let (plan, urls) = (&run.plan, &run.args.relays);
        let mut not_run: BTreeSet<_> = self.all().flat_map(|usage| usage.not_run.clone()).collect();
        let expected = self.values(|role| {
            if let Role::Worker { of, .. } = role { Some(f64::from(*of)) } else { None }
        });
        let expected = expected.fold(1.0, f64::max) as usize;
        let missing: Vec<_> = (0..expected)
            .filter(|n| !self.workers.contains_key(n) || !records.contains_key(n))
            .collect();
        if !missing.is_empty() {
            not_run.insert(format!("the members of workers {missing:?}, who left no record"));
        }
        not_run.extend(plan.troubles.relays(Mishap::PowerLoss).filter_map(|relay| {
            let back = self.back_at_s().contains_key(&relay);
            (!back)
                .then(|| format!("the power loss of relay {relay}, which was never started again"))
        }));
        let destroyed: Vec<_> = plan.troubles.relays(Mishap::Destroyed).collect();
        let has_record = |host: &Host| self.relays.contains_key(&host.number(urls));
        let lost: Vec<_> = run.lost_hosts().collect();
        not_run.extend(lost.iter().filter(|host| has_record(host)).map(
            |Host { relay, process }| {
                format!("the loss of process {process} of relay {relay}, which ran to the end")
            },
        ));
        let silent = Host::all(urls).filter(|host| !has_record(host) && !lost.contains(host));
        let silent = silent.map(|host| host.relay).filter(|relay| !destroyed.contains(relay));
        // Relays that the lab did not start leave nothing.
        if !self.relays.is_empty() {
            not_run.extend(silent.map(|n| format!("relay {n}, whose host left no record")));
        }
        let online = plan.members.iter().filter(|member| member.origin == Origin::Online).count();
        if self.late() > MOST_LATE * online as f64 {
            let late = self.late();
            not_run.insert(format!(
                "{late} of {online} members were not caught up at the start: allow a longer warm-up"
            ));
        }
        Vec::from_iter(not_run)
    }

    fn back_at_s(&self) -> BTreeMap<usize, f64> {
        let back = |usage: &Usage| match usage.role {
            Role::Relay { index, back_at_s, .. } => Some((index, back_at_s?)),
            Role::Worker { .. } => None,
        };
        self.all().filter_map(back).collect()
    }

    fn clock(&self, pick: impl Fn(&super::sync::ClockError) -> f64) -> Option<f64> {
        let of = |role: &Role| {
            if let Role::Worker { clock, .. } = role { clock.as_ref().map(&pick) } else { None }
        };
        self.values(of).reduce(f64::max)
    }

    fn measured(&self) -> Measured {
        let memory = |role: &Role| {
            if let Role::Worker { client_memory_max_mb, .. } = role {
                *client_memory_max_mb
            } else {
                None
            }
        };
        Measured {
            relay_cpu_s: self.relays.values().map(|usage| usage.cpu_s).reduce(|a, b| a + b),
            client_memory_max_mb: self.values(memory).reduce(f64::max),
            // A sender's clock and a reader's may be out in opposite directions.
            clock_error_ms: self.clock(|clock| 2.0 * clock.bound_ms),
        }
    }

    /// CPU seconds under load: workers, relays, and the liars in front of relays.
    fn cpu_s(&self) -> [f64; 3] {
        let sum = |usages: &BTreeMap<usize, Usage>| usages.values().map(|usage| usage.cpu_s).sum();
        let fronts = |role: &Role| {
            if let Role::Relay { fronts_cpu_s, .. } = role { Some(*fronts_cpu_s) } else { None }
        };
        [sum(&self.workers), sum(&self.relays), self.values(fronts).sum()]
    }

    fn are_relays_real_time(&self) -> bool {
        self.all().any(|usage| matches!(usage.role, Role::Relay { is_real_time: true, .. }))
    }

    fn turns(&self) -> Turns {
        let mut all = Turns::default();
        for usage in self.workers.values() {
            if let Role::Worker { turns, .. } = &usage.role {
                all.merge(turns.clone());
            }
        }
        all
    }

    fn describe(&self) -> serde_json::Value {
        let [workers, relays, fronts] = self.cpu_s();
        let memory = |usages: &BTreeMap<usize, Usage>| {
            usages.values().map(|u| u.peak_memory_mb).fold(0.0, f64::max)
        };
        json!({
            "workers": { "count": self.workers.len(), "cpu_s": workers, "memory_max_mb": memory(&self.workers) },
            "relays": { "count": self.relays.len(), "cpu_s": relays, "memory_max_mb": memory(&self.relays) },
            "fronts": { "cpu_s": fronts },
            "relays_at_real_time_priority": self.are_relays_real_time(),
            "members_late_at_start": self.late(),
        })
    }

    /// Nothing if there was only one.
    fn machines(&self, plan: &Plan) -> Option<serde_json::Value> {
        let machines: BTreeSet<_> = self.all().map(|usage| &usage.machine).collect();
        let mut kinds = BTreeMap::new();
        for Machine { processor, cores, memory_mb, .. } in &machines {
            *kinds
                .entry(format!("{cores} x {processor}, {} GB", (memory_mb + 500) / 1000))
                .or_insert(0) += 1;
        }
        let unmeasured =
            self.values(|role| matches!(role, Role::Worker { clock: None, .. }).then_some(1.0));
        (machines.len() > 1).then(|| {
            json!({
                "count": machines.len(),
                "cores": machines.iter().map(|machine| machine.cores).sum::<usize>(),
                "kinds": kinds,
                "workers": spread(&self.workers, plan),
                "relays": self.relays.values().map(|usage| json!({
                    "role": usage.role,
                    "cores": usage.machine.cores,
                    "cores_busy": usage.cpu_s / plan.scenario.duration_s,
                    "peak_memory_mb": usage.peak_memory_mb,
                })).collect::<Vec<_>>(),
                "troubles": plan.troubles.all,
                "clock_corrected_max_ms": self.clock(|clock| clock.corrected_ms.abs()),
                "workers_with_unmeasured_clocks": unmeasured.count(),
            })
        })
    }

    fn summary(&self, plan: &Plan) -> String {
        let [workers, relays, fronts] =
            self.cpu_s().map(|cpu_s| cpu_s / plan.scenario.duration_s + 0.0);
        let priority = if self.are_relays_real_time() { " (at real-time priority)" } else { "" };
        format!(
            "{}Cores busy under load: members {workers:.2}, relays {relays:.2}{priority}, lying fronts {fronts:.2}",
            self.turns()
        )
    }
}
