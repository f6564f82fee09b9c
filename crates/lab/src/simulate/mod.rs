//! `moot-lab simulate`: real clients and simple relays on a virtual clock. A seed and a commit replay a run exactly.
//!
//! A seed gives a `plot`, the `world` plays it onto a `tape`, and the promise checker judges the tape.

mod compound;
mod deeds;
mod deferral;
mod feed_lies;
mod junk;
mod line;
mod member;
mod network;
mod plot;
mod relay;
mod scarcity;
mod tape;
mod treachery;
mod trouble;
mod vouchers;
mod world;

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use anyhow::{Context, anyhow};
use folkmoot_check::{Promise, Report};

pub use plot::{Deed, Disk, Plot, RelayPlot, Scene};
pub use relay::Relay;
pub use scarcity::{RateLimit, Scarcity};
pub use tape::{Entry, Observation, Tape};
pub use treachery::Treachery;
pub use vouchers::BAD_VOUCHER;

use self::world::World;

/// The true Unix time at which the trouble starts.
const START_UNIX_MS: u64 = 1_800_000_000_000;

#[derive(Debug, clap::Args)]
pub struct SimulateArgs {
    /// One seed, or the seeds from A up to but not including B
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Draw plots in which troubles coincide, instead of each by itself
    #[arg(long)]
    compound: bool,
    /// Add an insider, whom the owner bans, to each run
    #[arg(long)]
    insider: bool,
    /// Add limited rates, slow lines, slow processors and junk from strangers to each run
    #[arg(long)]
    scarce: bool,
    /// Turn checkpoints on, with honest, lying, removed or absent vouchers or a spoiler, and add newcomers
    #[arg(long)]
    checkpoints: bool,
    /// Print what each client was asked and told. Given twice, print every frame too
    #[arg(long, action = clap::ArgAction::Count)]
    trace: u8,
    /// Seeds to run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    match text.split_once("..") {
        Some((from, to)) => Ok(from.parse()?..to.parse()?),
        None => Ok(text.parse()?..text.parse::<u64>()?.saturating_add(1)),
    }
}

/// Plays a plot, with keys and delays from the seed. The tape is as far as it got, if a client panicked or went round in circles.
pub fn play(seed: u64, mut plot: Plot) -> anyhow::Result<(Tape, anyhow::Result<()>)> {
    plot.scenes.sort_by_key(|(at, _)| *at);
    let mut world = World::new(seed, &plot).context("founding the community")?;
    world.observe(
        0,
        Observation::Note(format!(
            "{:?}, shaky {:?}, delay {:?}, distances {:?}, {:?}, {:?}",
            plot.relays, plot.shaky, plot.delay, plot.distances, plot.treachery, plot.scarcity
        )),
    );
    let played = catch_unwind(AssertUnwindSafe(|| world.play(&plot)));
    Ok((world.tape, played.unwrap_or_else(|_| Err(anyhow!("a client panicked")))))
}

#[derive(Debug, Default)]
pub struct Summary {
    /// Over all the seeds.
    pub checked: BTreeMap<Promise, u64>,
    /// For each seed that failed, the first violation of each promise that it broke.
    pub failures: BTreeMap<u64, Vec<String>>,
}

impl Summary {
    fn add(&mut self, other: Self) {
        other
            .checked
            .into_iter()
            .for_each(|(promise, cases)| *self.checked.entry(promise).or_default() += cases);
        self.failures.extend(other.failures);
    }

    fn of(seed: u64, plot: Plot) -> Self {
        let (mut summary, first_end) = (Self::default(), plot.first_end);
        let judge = |tape: Tape| {
            let earlier = first_end.map(|end| tape.until(end).judge());
            let failed = |report: &Report| report.broken().next().is_some();
            earlier.filter(failed).unwrap_or_else(|| tape.judge())
        };
        let failures = match play(seed, plot)
            .and_then(|(tape, played)| played.map(|()| judge(tape)))
        {
            Err(error) => vec![format!("{error:#}")],
            Ok(report) => {
                summary.checked.extend(
                    report.promises.iter().map(|(promise, finding)| (*promise, finding.checked)),
                );
                let broken = report.broken().map(|(promise, finding)| {
                    format!("{promise:?} ({} times): {}", finding.violated, finding.violations[0])
                });
                broken.chain(report.not_run.iter().cloned()).collect()
            }
        };
        summary.failures.extend((!failures.is_empty()).then_some((seed, failures)));
        summary
    }
}

pub fn simulate(
    seeds: Range<u64>,
    plot: impl Fn(u64) -> Plot + Sync,
    jobs: Option<usize>,
) -> Summary {
    let jobs = jobs.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let shared = Mutex::new((seeds, Summary::default()));
    let lock = || shared.lock().expect("no seed runs under the lock");
    std::thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(|| {
                for summary in
                    std::iter::from_fn(|| lock().0.next()).map(|seed| Summary::of(seed, plot(seed)))
                {
                    lock().1.add(summary);
                }
            });
        }
    });
    std::mem::take(&mut lock().1)
}

pub fn main(args: SimulateArgs, mut out: impl Write) -> anyhow::Result<bool> {
    let draw = if args.compound { Plot::compound } else { Plot::random };
    let plot = |seed| {
        let plot = if args.insider { draw(seed).with_insider(seed) } else { draw(seed) };
        let plot = if args.checkpoints { plot.with_newcomers_on_checkpoints(seed) } else { plot };
        if args.scarce { plot.with_scarcity(seed) } else { plot }
    };
    for seed in args.seeds.clone().filter(|_| args.trace > 0) {
        play(seed, plot(seed))?
            .0
            .trace(args.trace > 1)
            .try_for_each(|line| writeln!(out, "{line}"))?;
    }
    let Summary { checked, failures } = simulate(args.seeds.clone(), plot, args.jobs);
    for (seed, failures) in &failures {
        failures.iter().try_for_each(|failure| writeln!(out, "seed {seed}: {failure}"))?;
    }
    checked
        .iter()
        .try_for_each(|(promise, cases)| writeln!(out, "{cases:>12} cases of {promise:?}"))?;
    writeln!(out, "{} passed, {} failed", args.seeds.count() - failures.len(), failures.len())?;
    Ok(failures.is_empty())
}
