//! `moot-lab run`: starts the other subcommands on this machine, and clears up after them.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};
use futures_util::future::try_join_all;
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};

use super::cluster::Host;
use super::process::{is_crowded, raise_open_files, subcommand};
use super::program::{RelayProgram, private_address, publish, vouch_as_owner};
use super::setting::{PlanArgs, RunArgs};
use super::{serve, shortage};
use crate::history::{Folder, Past};
use crate::network::relay_lines;
use crate::plan::{OWNER, Origin, Plan};
use crate::time::{RunClock, seconds, unix_micros};

/// Beside its sockets, an unshared member has a home's lock, two databases with a reader, and a thread's own poller.
const FILES_OF_AN_UNSHARED_MEMBER: usize = 22;

/// The rest is for reconnections that overlap, and for the threads of stewards and arrivals.
const USABLE_SHARE_OF_FILES: f64 = 0.85;

#[derive(Debug, Clone, clap::Args)]
pub struct LaunchArgs {
    #[command(flatten)]
    plan: PlanArgs,
    /// Also write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    program: RelayProgram,
    /// Use relays that are already running, and publish the history to them
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["relay_command", "relay_threads"])]
    relays: Vec<String>,
    /// Make each relay a cluster on these brokers. `moot` must have been built with the feature `kafka`
    #[arg(long, value_name = "HOST:PORT,...", conflicts_with_all = ["relay_command", "relays"])]
    kafka: Option<String>,
    /// The processes in each cluster
    #[arg(long, value_name = "N", default_value = "1", requires = "kafka")]
    processes: NonZeroUsize,
    /// Use the history that `prepare` left here, instead of building it afresh
    #[arg(long, value_name = "DIR")]
    history: Option<PathBuf>,
    /// Seconds for the members to connect and catch up [default: by the scenario's size]
    #[arg(long, value_name = "SECONDS")]
    warm_up: Option<f64>,
    /// Processes to spread the members over [default: as few as the limit on open files allows]
    #[arg(long, value_name = "N")]
    workers: Option<NonZeroUsize>,
    /// Work in this new folder, and leave it behind with the records and the relays' data
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Leave a file there with the frames of each member who shares nothing
    #[arg(long, requires = "keep")]
    trace: bool,
    /// First print a line of JSON with an invite, the owner's key and the start time, for `moot` to look in with.
    /// The checker knows nothing of visitors, so whatever they do counts against the run
    #[arg(long, conflicts_with = "history")]
    visitors: bool,
}

/// Whether the scenario passed.
pub async fn main(args: LaunchArgs) -> anyhow::Result<bool> {
    let plan = args.plan.plan()?;
    if plan.scenario.network.relay_line_mbit.is_some() {
        let is_alone = args.relays.is_empty() && !args.visitors;
        ensure!(is_alone, "with `relay_line_mbit`, the run has a network that nobody else reaches");
        relay_lines::enter_own_network()?;
    }
    let scratch = tempfile::Builder::new().prefix("moot-lab-").tempdir()?;
    args.keep.as_ref().map(std::fs::create_dir).transpose()?;
    let folder = args.keep.as_deref().unwrap_or(scratch.path());
    let [mut interrupt, mut terminate, mut hangup] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
    let mut children = Vec::new();
    let outcome = tokio::select! {
        biased;
        _ = stopped(&mut interrupt) => Err(anyhow::anyhow!("interrupted")),
        _ = stopped(&mut terminate) => Err(anyhow::anyhow!("terminated")),
        _ = stopped(&mut hangup) => Err(anyhow::anyhow!("hung up on")),
        outcome = play(&args, &plan, folder, &mut children) => outcome,
    };
    for (_, child) in &mut children {
        // It fails only for one that has ended already.
        let _ = child.kill().await;
    }
    clear(scratch.path()).await;
    outcome
}

async fn stopped(signal: &mut std::io::Result<tokio::signal::unix::Signal>) {
    match signal {
        Ok(signal) => _ = signal.recv().await,
        Err(_) => std::future::pending().await,
    }
}

/// The children's own children die a moment after them, and may still be writing.
async fn clear(folder: &Path) {
    for _ in 0..50 {
        if std::fs::remove_dir_all(folder).is_ok() {
            return;
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

type Children = Vec<(String, Child)>;

async fn play(
    args: &LaunchArgs,
    plan: &Plan,
    folder: &Path,
    children: &mut Children,
) -> anyhow::Result<bool> {
    let relays = plan.scenario.population.relays;
    ensure!([0, relays].contains(&args.relays.len()), "the scenario needs {relays} relays");
    let processes = args.processes.get();
    let hosted: Vec<_> =
        (args.relays.len()..relays * processes).map(|_| private_address()).collect();
    let urls: Vec<_> = hosted.iter().map(|at| format!("ws://{at}")).collect();
    let clusters = urls.chunks(processes).map(|cluster| cluster.join("+"));
    let urls: Vec<_> = args.relays.iter().cloned().chain(clusters).collect();
    if let Some(mbit) = plan.scenario.network.relay_line_mbit {
        relay_lines::limit(&hosted, mbit)?;
    }
    let history = args.history.clone().unwrap_or(folder.join("history"));
    if args.history.is_none() {
        let mut prepare = subcommand("prepare")?;
        prepare
            .args(args.plan.to_args())
            .args(args.program.to_args())
            .arg("--history")
            .arg(&history)
            .args(args.visitors.then(|| format!("--relay-urls={}", urls.join(","))));
        start(children, "prepare".into(), &mut prepare)?;
        finish(children).await?;
    }
    for events in Folder(&history).events() {
        try_join_all(args.relays.iter().map(|url| publish(&events, url))).await?;
    }
    if !args.relays.is_empty() {
        let (owner, past) = (plan.seed().identity(OWNER), Past::load(Folder(&history), plan)?);
        try_join_all(args.relays.iter().map(|url| vouch_as_owner(&owner, past.address(), url)))
            .await?;
    }

    let cores = std::thread::available_parallelism()?.get();
    let open_files = raise_open_files()?;
    let [idlers, readers] = [false, true].map(|active| workers_needed(plan, active, open_files));
    let (workers, readers) = match args.workers {
        Some(workers) => (workers.get(), 0),
        None => (idlers + readers, readers),
    };
    let warm_up =
        args.warm_up.or(plan.scenario.warm_up_s).unwrap_or_else(|| warm_up_s(plan, cores));
    let mut program = args.program.clone();
    if program.relay_command.is_none() {
        // Each relay would otherwise take the whole machine for its own.
        let share = NonZeroUsize::new(cores / 2 / relays / processes).unwrap_or(NonZeroUsize::MIN);
        program.relay_threads.get_or_insert(share);
    }
    let run = RunArgs {
        plan: args.plan.clone(),
        history,
        relays: urls,
        start: (unix_micros() / 1000) as u64 + (warm_up * 1000.0) as u64,
        out: folder.join("records"),
        troubles: None,
    };
    if args.visitors {
        let mut credentials = serve::credentials(plan, &Past::load(Folder(&run.history), plan)?);
        credentials["start_ms"] = run.start.into();
        println!("{credentials}");
    }
    // Strangers are played by the relays' hosts, and take all that they can get.
    let relays_go_first = is_crowded(plan)? && plan.scenario.strangers.is_empty();
    for (which, listen) in Host::all(&run.relays).zip(&hosted) {
        let mut host = subcommand("relay")?;
        host.args(run.to_args()).args(program.to_args());
        host.args([format!("--index={}", which.relay), format!("--process={}", which.process)]);
        host.args(args.kafka.iter().map(|brokers| format!("--kafka={brokers}")));
        host.args(relays_go_first.then_some("--go-first"));
        host.arg(format!("--listen={listen}"));
        let name = format!("relay-{}", which.number(&run.relays));
        start(children, name.clone(), host.arg("--data").arg(folder.join(name)))?;
    }
    for index in 0..workers {
        let mut worker = subcommand("worker")?;
        worker.args(run.to_args()).args([format!("--index={index}"), format!("--of={workers}")]);
        let alike = if index < readers { readers } else { workers - readers };
        let threads = threads_needed(plan, cores).div_ceil(alike);
        worker.args([format!("--readers={readers}"), format!("--threads={threads}")]);
        worker.args(args.trace.then_some("--trace"));
        start(children, format!("worker-{index}"), worker.arg("--data").arg(folder))?;
    }
    eprintln!(
        "Playing {} with {} members in {workers} workers: {warm_up:.0} s to warm up, {:.0} s of load, {:.0} s to settle",
        plan.scenario.name,
        plan.running().count(),
        seconds(plan.duration()),
        plan.scenario.settle_s,
    );
    let shortage = async {
        let Some(shortage) = &plan.scenario.shortage else { return Ok(()) };
        shortage::play(shortage, RunClock::starting_at(run.start), &run.out).await
    };
    tokio::try_join!(finish(children), shortage)?;

    let mut merge = subcommand("merge")?;
    merge
        .args(run.to_args())
        .args(args.report.iter().flat_map(|path| [Path::new("--report"), path]));
    start(children, "merge".into(), &mut merge)?;
    match children[0].1.wait().await?.code() {
        Some(code @ (0 | 1)) => Ok(code == 0),
        _ => bail!("the records could not be judged"),
    }
}

fn start(children: &mut Children, name: String, command: &mut Command) -> std::io::Result<()> {
    children.push((name, command.spawn()?));
    Ok(())
}

/// Waits for them all, or until one fails.
async fn finish(children: &mut Children) -> anyhow::Result<()> {
    let ends = children.iter_mut().map(async |(name, child)| {
        let status = child.wait().await?;
        ensure!(status.success(), "{name} failed: {status}");
        Ok(())
    });
    try_join_all(ends).await?;
    children.clear();
    Ok(())
}

/// The fewer the workers, the more their members share.
fn workers_needed(plan: &Plan, active: bool, open_files: u64) -> usize {
    let relays = plan.scenario.population.relays;
    let members = plan.running().filter(|(_, member)| member.active == active);
    let files =
        members.map(|(_, m)| relays + FILES_OF_AN_UNSHARED_MEMBER * usize::from(m.unshared));
    (files.sum::<usize>() as f64 / (open_files as f64 * USABLE_SHARE_OF_FILES)).ceil().max(1.0)
        as usize
}

/// For the members who share, in all. A thread with little to do wakes for every frame, which costs more than the frame.
fn threads_needed(plan: &Plan, cores: usize) -> usize {
    const MEMBERS_A_THREAD: usize = 100;
    plan.running().count().div_ceil(MEMBERS_A_THREAD).clamp(1, cores * 3 / 4 + 1)
}

/// About three times what it takes on an idle machine.
fn warm_up_s(plan: &Plan, cores: usize) -> f64 {
    let history = &plan.scenario.history;
    let events = [history.bans, history.leaves, history.admitted_singly, history.role_changes];
    let log = events.into_iter().map(f64::from).sum::<f64>() + plan.members.len() as f64 / 5.0;
    let online =
        plan.members.iter().filter(|member| member.origin == Origin::Online).count() as f64;
    let unshared = plan.running().filter(|(_, member)| member.unshared).count() as f64;
    let cpu_s = 0.03 * online + unshared * (0.3 + 1e-4 * log);
    6.0 + 2e-4 * log + 3e-6 * plan.sends.len() as f64 + cpu_s / cores as f64
}
