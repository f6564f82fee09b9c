//! The `moot` command.

mod app;
mod cli;
mod demo;
#[cfg(test)]
mod manual;
mod relay;
mod suspension;
mod web_app;

use std::process::ExitCode;

use clap::Parser;
use folkmoot_runtime::Error;
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::cli::{Incomplete, Options, Queued};

/// A relay frees on one thread what another allocated, at which the system's allocator is slow.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// End-to-end encrypted community chat over relays that are trusted with nothing
#[derive(Debug, Parser)]
#[command(
    version,
    after_help = "Start with `moot app`, or with `moot init --name NAME` and then `moot create` or `moot join`."
)]
struct Moot {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: Options,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Open the app in your browser, and stay online until interrupted
    App(app::Args),
    #[command(flatten)]
    Member(cli::Command),
    /// Run a Nostr relay
    Relay(Box<relay::Args>),
    /// Run eight relays and a small community with bots, until interrupted
    Demo(demo::Args),
}

/// The work is safely queued, but no relay quorum has it yet. 1 is any other failure, and 2 is wrong usage.
const QUEUED: u8 = 3;
/// An answer was printed, but it may be out of date or lack something.
const INCOMPLETE: u8 = 4;
/// A message was given up after it may have gone out, or the disk failed after the client had the command.
const UNCONFIRMED: u8 = 5;

fn main() -> ExitCode {
    let Moot { command, options } = Moot::parse();
    // Huge pages spare a relay, whose every connection is cold, but a member would only use more memory.
    if !matches!(command, Command::Relay(_)) {
        _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    let level = match command {
        Command::Relay(_) => "info,fjall=warn,lsm_tree=warn",
        _ => "warn",
    };
    let filter = EnvFilter::try_from_env("MOOT_LOG").unwrap_or_else(|_| level.into());
    // Reporting that the log cannot be written would panic, and the log is often on the very disk that is full.
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(std::io::IsTerminal::is_terminal(&std::io::stderr()))
        .log_internal_errors(false)
        .init();
    if matches!(command, Command::App(_) | Command::Member(_))
        && let Err(error) = suspension::defer()
    {
        tracing::debug!("Ctrl-Z will not wait for writes: {error}");
    }
    run(command, options)
}

#[tokio::main(worker_threads = 2)]
async fn run(command: Command, options: Options) -> ExitCode {
    // Under `ulimit -f` a write then fails as on a full disk, instead of killing the process.
    let _too_large = signal(SignalKind::from_raw(SIGXFSZ));
    let result = match command {
        Command::App(args) => app::run(args, &options).await,
        Command::Member(command) => command.run(&options).await,
        Command::Relay(args) => relay::run(*args, &options).await,
        Command::Demo(args) => demo::run(args, &options).await,
    };
    let Err(error) = result else { return ExitCode::SUCCESS };
    options.report(&error);
    if error.is::<Queued>() {
        ExitCode::from(QUEUED)
    } else if error.is::<Incomplete>() {
        ExitCode::from(INCOMPLETE)
    } else if let Some(Error::Unconfirmed { .. } | Error::Undecided(_)) = error.downcast_ref() {
        ExitCode::from(UNCONFIRMED)
    } else {
        ExitCode::FAILURE
    }
}

const SIGXFSZ: i32 = 25;

/// Ready at Ctrl-C or SIGTERM, from the moment of this call.
fn interrupted() -> std::io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
