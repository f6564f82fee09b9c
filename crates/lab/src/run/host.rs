//! `moot-lab relay`: hosts one of a scenario's relays, with whatever faults the scenario has in store for it.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::ensure;
use folkmoot_check::Holdings;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::cluster::{self, Host};
use super::program::{RelayProgram, moot, private_address};
use super::usage::{Role, Usage, cpu_under_load, peak_memory_mb};
use super::{Run, RunArgs, process, sync};
use crate::history::Folder;
use crate::network::relay_lines;
use crate::time::{Micros, SECOND, seconds};
use crate::{front, outage, sleepers, strangers};

/// The relays outlast the final checks by this much, so that no client sees them go.
const LINGER: Micros = 2 * SECOND;

#[derive(Debug, Clone, clap::Args)]
pub struct HostArgs {
    #[command(flatten)]
    run: RunArgs,
    #[command(flatten)]
    program: RelayProgram,
    /// Which of the scenario's relays this is, counting from 0
    #[arg(long, value_name = "N")]
    index: usize,
    /// Which of that relay's processes, if it is a cluster
    #[arg(long, value_name = "N", default_value_t = 0)]
    process: usize,
    /// The brokers of that cluster. `moot` must have been built with the feature `kafka`
    #[arg(long, value_name = "HOST:PORT,...", conflicts_with = "relay_command")]
    kafka: Option<String>,
    /// Where members connect
    #[arg(long, value_name = "ADDR")]
    listen: SocketAddr,
    /// The relay's folder. If it does not exist yet, it starts as a copy of the history's, or empty after a cluster's first process
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Do not list what the relay holds at the end, which takes 8 bytes of record for each event
    #[arg(long)]
    no_holdings: bool,
    /// Run the relay before any member on this machine, which only root may
    #[arg(long)]
    go_first: bool,
}

pub async fn main(args: HostArgs) -> anyhow::Result<()> {
    let HostArgs { index, listen, data, program, .. } = args;
    process::raise_open_files()?;
    let run = Run::load_without_sends(args.run)?;
    ensure!(index < run.args.relays.len(), "there is no relay {index}");
    let (host, processes) = (
        Host { relay: index, process: args.process },
        cluster::urls(&run.args.relays[index]).count(),
    );
    ensure!(host.process < processes, "relay {index} has no process {}", host.process);
    ensure!(
        processes == 1 || args.kafka.is_some(),
        "relay {index} is a cluster, so it needs --kafka"
    );
    let time = tokio::spawn(sync::serve(listen, run.clock));
    let is_back = data.exists() && run.clock.now() > 0;
    if !data.exists() && host.process == 0 {
        outage::copy_folder(&Folder(&run.args.history).relay(), &data)?;
        program.vouch_for(&data)?;
        // The history is not to be lost with the power.
        sync_tree(&data)?;
        File::open(data.join(".."))?.sync_all()?;
    }
    let (fronted, limits) = (front::needed(&run.plan, index), &run.plan.scenario.relay_limits);
    let backend = if fronted { private_address() } else { listen };
    let topic = format!("--kafka-topic=lab-{}-{index}", run.args.start);
    let service = sleepers::push_service(&run).await?;
    let mut options =
        args.kafka.map_or(vec![], |brokers| vec![format!("--kafka={brokers}"), topic]);
    options.extend(service.map(|service| format!("--push-mock={service}")));
    let refused =
        |error: &_| eprintln!("relay {index} may not go first, and will wait for cores: {error}");
    let is_real_time = args.go_first && process::go_first().inspect_err(refused).is_ok();
    let relay = program.process(limits, backend, data, options).await?;
    relay.start().await?;
    if let Some(service) = service.filter(|_| !is_back) {
        sleepers::watch(&run, index, backend, service).await?;
    }
    let back_at_s = is_back.then(|| seconds(run.clock.now()));
    let mut fronts = if fronted { front::spawn(&run, index, listen, backend)? } else { Vec::new() };

    let fronts_cpu_s = || fronts.iter().filter_map(|front| process::cpu_s(front.id()?)).sum();
    let watching = async {
        let cpu_s = cpu_under_load(&run, run.plan.end(), || [relay.cpu_s(), fronts_cpu_s()]).await;
        run.clock.sleep_until(run.plan.end() + LINGER).await;
        Ok(cpu_s)
    };
    let ((), (), [cpu_s, fronts_cpu_s]) = tokio::try_join!(
        outage::play(&run, index, &relay, &fronts),
        strangers::play(&run, index, listen),
        watching
    )?;
    time.abort();

    let liars = fronts.iter_mut().filter_map(|front| front.try_wait().ok().flatten());
    let deaths = relay.exit_status().into_iter().chain(liars);
    let mut not_run: Vec<_> =
        deaths.map(|how| format!("relay {index} ended by itself: {how}")).collect();
    not_run.extend(program.unapplied(limits));
    if run.plan.scenario.network.relay_line_mbit.is_some() && !relay_lines::is_in_own_network() {
        not_run.push("`relay_line_mbit`, which only `moot-lab run` imposes".into());
    }
    let (was_up, name) =
        (relay.pid().is_some(), format!("relay-{}", host.number(&run.args.relays)));
    let usage = Usage {
        peak_memory_mb: relay.pid().map_or(0.0, peak_memory_mb),
        ..Usage::of_this_process(
            Role::Relay { index, fronts_cpu_s, back_at_s, is_real_time },
            cpu_s,
            not_run,
        )
    };
    drop(fronts);
    relay.kill().await;
    if was_up && program.relay_command.is_none() && !args.no_holdings {
        let holdings = holdings(relay.data_dir()).await?;
        std::fs::write(run.args.out.join(format!("{name}.holdings")), holdings.to_bytes())?;
    }
    usage.save(&run.args.out, &name)
}

/// Syncing the whole file system would wait for all that other programs have written, which can outlast the run.
fn sync_tree(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        std::fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    File::open(path)?.sync_all()
}

async fn holdings(data: &Path) -> anyhow::Result<Holdings> {
    let mut export = process::command(moot().await?);
    export.args(["relay", "export", "--data"]).arg(data);
    let mut export = export.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let output = export.stdout.take().expect("it is piped");
    let (mut lines, mut holdings) =
        (BufReader::with_capacity(1 << 20, output).lines(), Holdings::default());
    while let Some(event) = lines.next_line().await? {
        holdings.add(&event);
    }
    ensure!(export.wait().await?.success(), "the relay could not export its events");
    Ok(holdings)
}
