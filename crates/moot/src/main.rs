//! The `moot` command.

#![cfg_attr(not(test), warn(clippy::arithmetic_side_effects))]

mod app;
mod cli;
mod demo;
#[cfg(test)]
mod manual;
mod owner;
mod relay;
mod suspension;
mod web_app;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::cli::Options;
use crate::owner::Life;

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

impl Command {
    /// Nothing if it opens no community of a home that others may use.
    fn life(&self) -> Option<Life> {
        match self {
            Self::App(_) => Some(Life::App),
            Self::Member(command) => command.life(),
            Self::Relay(_) | Self::Demo(_) => None,
        }
    }

    async fn run(self, options: &Options) -> anyhow::Result<()> {
        match self {
            Self::App(args) => app::run(args, options).await,
            Self::Member(command) => command.run(options).await,
            Self::Relay(args) => relay::run(*args, options).await,
            Self::Demo(args) => demo::run(args, options).await,
        }
    }
}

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
    if let Err(error) = allow_more_files() {
        tracing::debug!("cannot raise the limit on open files: {error}");
    }
    if command.life().is_some()
        && let Err(error) = suspension::defer()
    {
        tracing::debug!("Ctrl-Z will not give up the home: {error}");
    }
    run(command, options)
}

/// Each community takes eight files and its sockets, and the usual soft limit is 1,024 or 256.
fn allow_more_files() -> rustix::io::Result<()> {
    /// The most that macOS takes, whatever its hard limit says.
    const OPEN_MAX: u64 = 10_240;
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let raise = |current| setrlimit(Resource::Nofile, Rlimit { current, maximum });
    raise(maximum).or_else(|_| raise(Some(OPEN_MAX)))
}

#[tokio::main(worker_threads = 2)]
async fn run(command: Command, options: Options) -> ExitCode {
    // Under `ulimit -f` a write then fails as on a full disk, instead of killing the process.
    let _too_large = signal(SignalKind::from_raw(SIGXFSZ));
    ExitCode::from(match command.life() {
        Some(life) => owner::run(&options, life).await,
        None => owner::end(&options.ending(&command.run(&options).await)),
    })
}

/// No lock here guards anything that a panic could leave half changed.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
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
