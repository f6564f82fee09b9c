//! What every process of a run is told, and what it derives from that.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};

use super::cluster::{self, Host};
use crate::history::{Folder, Past};
use crate::plan::{Plan, Troubles};
use crate::scenario::Scenario;
use crate::time::RunClock;

#[derive(Debug, Clone, clap::Args)]
pub struct PlanArgs {
    /// The scenario, as crates/lab/SCENARIOS.md describes it
    pub file: PathBuf,
    /// Replaces the scenario's own seed
    #[arg(long, value_name = "N")]
    pub seed: Option<u64>,
    /// No member shares anything with another
    #[arg(long)]
    pub share_nothing: bool,
}

impl PlanArgs {
    pub fn to_args(&self) -> Vec<OsString> {
        let mut args: Vec<OsString> = vec![self.file.clone().into()];
        args.extend(self.seed.map(|seed| format!("--seed={seed}").into()));
        args.extend(self.share_nothing.then(|| "--share-nothing".into()));
        args
    }

    pub fn plan(&self) -> anyhow::Result<Plan> {
        let mut plan = Plan::new(Scenario::load(&self.file, self.seed)?)?;
        plan.members.iter_mut().for_each(|member| member.unshared |= self.share_nothing);
        Ok(plan)
    }
}

/// The same for every process of one run, except for the folders.
#[derive(Debug, Clone, clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    pub plan: PlanArgs,
    /// The folder that `prepare` filled
    #[arg(long, value_name = "DIR")]
    pub history: PathBuf,
    /// Where members reach each relay, in order. A cluster has its processes' URLs, with + between
    #[arg(long, value_name = "URL,...", value_delimiter = ',', required = true)]
    pub relays: Vec<String>,
    /// When the timed part starts, in Unix milliseconds
    #[arg(long, value_name = "MS")]
    pub start: u64,
    /// The folder for records
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// What will be done to the machines from outside, as crates/lab/README.md describes it
    #[arg(long, value_name = "FILE")]
    pub troubles: Option<PathBuf>,
}

impl RunArgs {
    /// The command line that gives another process the same.
    pub fn to_args(&self) -> Vec<OsString> {
        let mut args = self.plan.to_args();
        args.extend(["--history".into(), self.history.clone().into()]);
        args.extend(["--out".into(), self.out.clone().into()]);
        args.extend(self.troubles.iter().flat_map(|file| ["--troubles".into(), file.into()]));
        args.push(format!("--relays={}", self.relays.join(",")).into());
        args.push(format!("--start={}", self.start).into());
        args
    }
}

#[derive(Debug)]
pub struct Run {
    pub plan: Arc<Plan>,
    pub past: Past,
    pub clock: RunClock,
    pub args: RunArgs,
}

impl Run {
    pub fn load(args: RunArgs) -> anyhow::Result<Self> {
        let mut plan = args.plan.plan()?;
        if let Some(file) = &args.troubles {
            plan.expect(Troubles::load(file)?)?;
        }
        let past = Past::load(Folder(&args.history), &plan)?;
        let relays = plan.scenario.population.relays;
        ensure!(args.relays.len() == relays, "the scenario has {relays} relays");
        for (relay, process) in plan.troubles.lost_processes() {
            let processes = cluster::urls(&args.relays[relay]).count();
            ensure!(
                processes > 1 && process < processes,
                "relay {relay} is no cluster with a process {process} to lose"
            );
        }
        std::fs::create_dir_all(&args.out)?;
        Ok(Self { plan: Arc::new(plan), past, clock: RunClock::starting_at(args.start), args })
    }

    /// For a process that runs no members. The planned messages are most of a plan's memory.
    pub fn load_without_sends(args: RunArgs) -> anyhow::Result<Self> {
        let run = Self::load(args)?;
        let plan = Arc::into_inner(run.plan).context("the plan is in use")?;
        Ok(Self { plan: Arc::new(Plan { sends: Vec::new(), ..plan }), ..run })
    }

    pub fn lost_hosts(&self) -> impl Iterator<Item = Host> {
        self.plan.troubles.lost_processes().map(|(relay, process)| Host { relay, process })
    }
}
