//! `moot-lab`: plays scenarios against real clients and relays, and checks every promise.

use std::io;
use std::process::ExitCode;

use clap::Parser;

#[derive(Debug, Parser)]
#[command(version, about)]
enum Command {
    /// Fold the histories on standard input, one a line, and print the state that each leads to
    Replay,
}

fn main() -> anyhow::Result<ExitCode> {
    match Command::parse() {
        Command::Replay => moot_lab::replay::run(io::stdin().lock(), io::stdout().lock())?,
    }
    Ok(ExitCode::SUCCESS)
}
