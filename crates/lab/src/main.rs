//! `moot-lab`: plays scenarios against real clients and relays, and checks every promise.

use std::io;
use std::process::ExitCode;

use clap::Parser;

#[derive(Debug, Parser)]
#[command(version, about)]
enum Command {
    /// Fold the histories on standard input, one a line, and print the state that each leads to
    Replay,
    /// Play real clients through random trouble on a virtual clock, one run for each seed
    Simulate(moot_lab::simulate::SimulateArgs),
    /// Stand in front of a real relay and tell the scenario's lies
    Front(moot_lab::front::FrontArgs),
}

fn main() -> anyhow::Result<ExitCode> {
    match Command::parse() {
        Command::Replay => moot_lab::replay::run(io::stdin().lock(), io::stdout().lock())?,
        Command::Simulate(args) => return moot_lab::simulate::main(args, io::stdout().lock()),
        Command::Front(args) => moot_lab::front::main(args)?,
    }
    Ok(ExitCode::SUCCESS)
}
