//! `moot-lab`: plays scenarios against real clients and relays, and checks every promise.

use std::io;
use std::process::ExitCode;

use clap::Parser;
use moot_lab::heap::Heap;
use moot_lab::run::{host, launch, merge, prepare, serve};
use moot_lab::{front, replay, simulate, worker};

#[global_allocator]
static HEAP: Heap = Heap;

/// Exits with 0 if all went well, 1 if a scenario did not pass, and 2 if it could not be played.
#[derive(Debug, Parser)]
#[command(version)]
enum Command {
    /// Play a scenario on this machine, and check every promise
    Run(launch::LaunchArgs),
    /// Build a scenario's history
    Prepare(prepare::PrepareArgs),
    /// Run relays with a prepared history, for ordinary clients to use
    Serve(serve::ServeArgs),
    /// Host one relay of a run
    Relay(host::HostArgs),
    /// Run a share of a run's members
    Worker(worker::WorkerArgs),
    /// Judge the records of a run
    Merge(merge::MergeArgs),
    /// Fold the histories on standard input, one a line, and print the state that each leads to
    Replay,
    /// Play real clients through random trouble on a virtual clock, one run for each seed
    Simulate(simulate::SimulateArgs),
    /// Stand in front of a real relay and tell the scenario's lies
    Front(front::FrontArgs),
}

/// On the main thread, whose end is what kills any children.
fn block_on<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

/// Whether it passed, where there is anything to pass.
fn execute(command: Command) -> anyhow::Result<bool> {
    match command {
        Command::Run(args) => return block_on(launch::main(args)),
        Command::Merge(args) => return merge::main(args),
        Command::Simulate(args) => return simulate::main(args, io::stdout().lock()),
        Command::Prepare(args) => block_on(prepare::main(args))?,
        Command::Serve(args) => block_on(serve::main(args))?,
        Command::Relay(args) => block_on(host::main(args))?,
        Command::Worker(args) => block_on(worker::main(args))?,
        Command::Replay => replay::run(io::stdin().lock(), io::stdout().lock())?,
        Command::Front(args) => front::main(args)?,
    }
    Ok(true)
}

fn main() -> ExitCode {
    moot_lab::heap::use_huge_pages();
    match execute(Command::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("moot-lab: {error:#}");
            ExitCode::from(2)
        }
    }
}
