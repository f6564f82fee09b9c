//! `moot-lab worker`: runs its share of the members, and records what happens to them.
//!
//! | Part | What it does |
//! | --- | --- |
//! | `thread_groups` | puts members on threads |
//! | `conductor`, `cues` | prompts each member at the right time |
//! | `member`, `device` | starts, stops and troubles one client, and keeps its state |
//! | `hands` | gives the client commands, as a person would |
//! | `app`, `marks` | the real app for a member who shares nothing, and its unread marks for the others |
//! | `witness`, `wiretap` | tells the checker's recorder all that passes |
//! | `turns` | notes each client's longest turn, and why it was disconnected |
//! | `trace` | prints that for a person |

mod app;
mod conductor;
mod cues;
mod device;
mod hands;
mod marks;
mod member;
mod thread_groups;
mod trace;
pub(crate) mod turns;
mod wiretap;
mod witness;

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::ensure;
use folkmoot_check::{Record, Stage};
use folkmoot_client::Shared;
use folkmoot_runtime::driver::WebSockets;
use tempfile::TempDir;

use self::conductor::Conductor;
use self::cues::{Cue, Cues};
use crate::history::{Folder, Homes};
use crate::insider::Insiders;
use crate::network::Network;
use crate::plan::Apart;
use crate::run::usage::{Role, Usage, cpu_under_load};
use crate::run::{Run, RunArgs, process, script, sync};
use crate::scenario::Verb;
use crate::time::Micros;

#[derive(Debug, Clone, clap::Args)]
pub struct WorkerArgs {
    #[command(flatten)]
    run: RunArgs,
    /// Which worker this is, counting from 0
    #[arg(long, value_name = "N")]
    index: u32,
    /// How many workers there are
    #[arg(long, value_name = "N")]
    of: u32,
    /// Give all the active members to this many workers, the first, and the passive to the rest [default: mix them]
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true)]
    #[arg(conflicts_with = "troubles")]
    readers: u32,
    /// Give the members who share nothing, and the stewards, to this many workers, the first, and all others to the rest
    #[arg(long, value_name = "N", default_value_t = 0, hide_default_value = true)]
    #[arg(conflicts_with_all = ["troubles", "readers"])]
    timed: u32,
    /// Threads for the members who share [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Where members keep their files while it runs [default: the temporary folder]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Leave a file with the frames of each member who shares nothing, beside the record
    #[arg(long)]
    trace: bool,
}

/// This worker's share of one step.
#[derive(Debug)]
struct Progress {
    units: u64,
    saved: AtomicU64,
}

/// What the members of one process have in common.
struct Worker {
    run: Arc<Run>,
    index: u32,
    /// When it hands in its record, which is early if its machine is to be destroyed.
    end: Micros,
    /// No active member shares anything with a passive one, and so never waits for one.
    readers_apart: bool,
    stage: Arc<Stage>,
    homes: Homes,
    shared: Shared,
    network: Arc<Network>,
    sockets: WebSockets,
    cues: Arc<Cues>,
    insiders: Arc<Insiders>,
    disks: TempDir,
    steps: Vec<Progress>,
    not_run: Mutex<BTreeSet<String>>,
    /// Members who were not yet caught up when the timed part started.
    late: AtomicU64,
    turns: Mutex<turns::Turns>,
    /// Set if members are traced.
    traces: Option<Mutex<Vec<trace::Trace>>>,
}

impl Worker {
    fn cannot(&self, what: String) {
        self.not_run.lock().unwrap_or_else(PoisonError::into_inner).insert(what);
    }

    fn missed(&self, step: Option<usize>) {
        let what = step.map_or("the load or the churn".into(), |step| format!("step {}", step + 1));
        self.cannot(format!("{what}: it fell on a member who was offline"));
    }

    /// One more of a step's acts or sends has taken effect.
    fn saved(&self, step: Option<usize>) {
        let Some(step) = step else { return };
        let Progress { units, ref saved } = self.steps[step];
        if saved.fetch_add(1, Relaxed) + 1 == units {
            self.cues.give(Cue::Saved { step: step as u32, worker: self.index, units });
        }
    }

    fn take_not_run(&self) -> Vec<String> {
        for (number, (step, done)) in
            (1..).zip(self.run.plan.scenario.steps.iter().zip(&self.steps))
        {
            if matches!(step.verb, Verb::FetchHistory | Verb::Follow)
                && self.end == self.run.plan.end()
                && done.saved.load(Relaxed) < done.units
            {
                self.cannot(format!("step {number}: some members never finished loading"));
            }
        }
        Vec::from_iter(self.not_run.lock().unwrap_or_else(PoisonError::into_inner).clone())
    }
}

pub async fn main(args: WorkerArgs) -> anyhow::Result<()> {
    ensure!(args.index < args.of, "--index must be less than --of");
    ensure!(args.readers < args.of, "--readers must be less than --of");
    ensure!(args.timed < args.of, "--timed must be less than --of");
    process::raise_open_files()?;
    process::give_way()?;
    tracing::subscriber::set_global_default(turns::listener())?;
    let mut run = Run::load(args.run)?;
    ensure!([0, args.of].contains(&run.plan.troubles.workers), "the troubles are for another --of");
    let agreement = sync::measure(&run).await;
    agreement.inspect(|agreement| run.clock.advance(agreement.behind));
    let run = Arc::new(run);
    let apart = match (args.readers, args.timed) {
        (0, 0) => Apart::Nobody,
        (readers, 0) => Apart::Active(readers),
        (_, timed) => Apart::Timed(timed),
    };
    let members = run.plan.members_of(&[args.index], args.of, apart);
    let progress = |step| {
        let own = conductor::units(&run.plan, step).filter(|m| members.binary_search(m).is_ok());
        Progress { units: own.count() as u64, saved: 0.into() }
    };
    let data = args.data.unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&data)?;
    let disks = tempfile::Builder::new().prefix("moot-lab-members-").tempdir_in(data)?;
    let worker = Arc::new(Worker {
        index: args.index,
        end: run.plan.troubles.last_moment(args.index).unwrap_or(run.plan.end()),
        readers_apart: args.readers > 0,
        stage: Arc::new(Stage::new(script::script(&run, &[]))),
        homes: Homes::load(
            Folder(&run.args.history),
            &run.plan,
            &run.past,
            &members,
            disks.path(),
        )?,
        shared: Shared::default(),
        network: Network::new(run.plan.clone(), run.args.relays.clone()),
        sockets: WebSockets::default(),
        cues: Cues::start(&run),
        insiders: Insiders::new(run.clone()),
        disks,
        steps: (0..run.plan.steps.len()).map(progress).collect(),
        not_run: Mutex::default(),
        late: 0.into(),
        turns: Mutex::default(),
        traces: args.trace.then(Mutex::default),
        run,
    });

    let threads = args.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let (inboxes, groups) = thread_groups::seat(&worker, &members, threads);
    Conductor { worker: worker.clone(), members: inboxes }.start();
    let run = &worker.run;
    let watching = async {
        let [cpu_s] =
            cpu_under_load(run, worker.end, || [process::cpu_s(std::process::id()).unwrap_or(0.0)])
                .await;
        Ok((cpu_s, sync::measure(run).await))
    };
    let (outcome, (cpu_s, afterwards)) =
        tokio::try_join!(thread_groups::run(&worker, groups), watching)?;

    if let Some(traces) = &worker.traces {
        let traces = std::mem::take(&mut *traces.lock().unwrap_or_else(PoisonError::into_inner));
        trace::save(&worker, traces)?;
    }
    let name = format!("worker-{}", args.index);
    let record = Record::reduce(&worker.stage, outcome.recorders);
    std::fs::write(run.args.out.join(format!("{name}.record")), record.to_bytes())?;
    let role = Role::Worker {
        index: args.index,
        of: args.of,
        late: worker.late.load(Relaxed),
        client_memory_max_mb: outcome.memory_max_bytes.map(|bytes| bytes as f64 / 1e6),
        turns: worker.turns.lock().unwrap_or_else(PoisonError::into_inner).clone(),
        clock: agreement.map(|first| sync::ClockError::of(first, afterwards)),
    };
    Usage::of_this_process(role, cpu_s, worker.take_not_run()).save(&run.args.out, &name)
}
