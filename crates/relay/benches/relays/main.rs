//! Measures our relay beside nostr-rs-relay and nostr-relay-builder. Run it with `make bench-relay`.
//!
//! Each relay is a process of its own, held to the same few cores, with a fresh database for each
//! workload. The load comes from the other cores. It needs Linux.

mod hostile;
mod messages;
mod narrow_link;
mod subject;
mod throughput;
mod tidewater;
mod tidewater_feeds;
mod traffic;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, ValueEnum};

use crate::hostile::Attack;
use crate::subject::{Software, Subject};

#[derive(Debug, Clone, Parser)]
struct Options {
    /// Which relays to measure
    #[arg(long, value_delimiter = ',', default_value = "moot,nostr-rs-relay,nostr-relay-builder")]
    relays: Vec<Software>,
    #[arg(long, value_delimiter = ',')]
    #[arg(default_value = "ingest,one-tag-each,ten-tags-each,same-tag,tidewater,tidewater-feeds")]
    workloads: Vec<Workload>,
    /// Instead of the workloads, measure memory under these attacks, or under all
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    attacks: Option<Vec<Attack>>,
    /// How many cores a relay may use
    #[arg(long, default_value_t = 4)]
    cores: usize,
    /// How long each workload lasts
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// The share of Tidewater's clients, and of its chat, to play
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    #[arg(long, default_value = "moot")]
    moot: PathBuf,
    /// More flags for `moot relay`
    #[arg(long, allow_hyphen_values = true, value_delimiter = ' ')]
    moot_flags: Vec<String>,
    /// Instead, measure one relay as each of these numbers of processes, with --cores for each, on the brokers in $BROKERS
    #[arg(long, value_delimiter = ',')]
    processes: Vec<usize>,
    #[arg(long, default_value = "nostr-rs-relay")]
    nostr_rs_relay: PathBuf,
    /// nostr-relay-builder is a library, so the benchmark runs itself with this to serve it
    #[arg(long, hide = true)]
    serve_builder_on: Option<u16>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Debug, Clone, Copy, ValueEnum)]
enum Workload {
    /// 100 publishers and no readers
    Ingest,
    /// 1,000 publishers who send 3,000 messages a second, and no readers
    Messages,
    /// 1,000 readers, each following one of 100 tags
    OneTagEach,
    /// 1,000 readers, each following ten of 100 tags
    TenTagsEach,
    /// 1,000 readers of one tag
    SameTag,
    /// One relay's part in Tidewater Commons at peak
    Tidewater,
    /// The same with the feeds extension, which only our relay has
    TidewaterFeeds,
    /// Chat and greedy strangers on a slow link, also with feeds
    NarrowLink,
}

fn main() -> Result<()> {
    let options = Options::parse();
    if let Some(port) = options.serve_builder_on {
        return tokio::runtime::Runtime::new()?.block_on(subject::serve_builder(port));
    }
    let relay_cores =
        subject::set_cores_aside(options.cores * options.processes.iter().max().unwrap_or(&1))?;
    let runtime = tokio::runtime::Runtime::new()?;
    if let Some(chosen) = &options.attacks {
        for &attack in if chosen.is_empty() { Attack::value_variants() } else { chosen } {
            let subject = Subject::start(Software::Moot, &options, &relay_cores)?;
            let length = Duration::from_secs(options.seconds);
            println!(
                "{}",
                runtime.block_on(hostile::run(&subject, attack, options.scale, length))?
            );
        }
        return Ok(());
    }
    for &workload in &options.workloads {
        println!("{}", name(&workload));
        for &count in &options.processes {
            let report = runtime.block_on(measure(
                workload,
                &cluster(count, &options, &relay_cores)?,
                &options,
            ))?;
            println!("  {count} in a cluster       {report}");
        }
        if !options.processes.is_empty() {
            continue;
        }
        let needs_feeds = matches!(workload, Workload::TidewaterFeeds | Workload::NarrowLink);
        for &software in options.relays.iter().filter(|&&it| it == Software::Moot || !needs_feeds) {
            let subject = Subject::start(software, &options, &relay_cores)?;
            let report = runtime.block_on(measure(workload, &[subject], &options));
            let report = report.unwrap_or_else(|error| format!("failed: {error:#}"));
            println!("  {:<20} {report}", name(&software));
        }
    }
    Ok(())
}

/// The processes of one relay on a new log, each on its own part of `cores`.
fn cluster(count: usize, options: &Options, cores: &str) -> Result<Vec<Subject>> {
    let (brokers, topic) = (std::env::var("BROKERS")?, format!("bench-{}", rand::random::<u32>()));
    let mut options = options.clone();
    options.moot_flags.extend(["--kafka".into(), brokers, "--kafka-topic".into(), topic]);
    let cores = Vec::from_iter(cores.split(','));
    let start = |own: &[&str]| Subject::start(Software::Moot, &options, &own.join(","));
    cores.chunks(options.cores).take(count).map(start).collect()
}

async fn measure(workload: Workload, subjects: &[Subject], options: &Options) -> Result<String> {
    let subject = &subjects[0];
    let length = Duration::from_secs(options.seconds);
    let audience = |readers, tags, follows| throughput::Audience { readers, tags, follows };
    match workload {
        Workload::Ingest => throughput::run(subjects, audience(0, 1_200, 0), length).await,
        Workload::Messages => messages::run(subject, length).await,
        Workload::OneTagEach => throughput::run(subjects, audience(1_000, 100, 1), length).await,
        Workload::TenTagsEach => throughput::run(subjects, audience(1_000, 100, 10), length).await,
        Workload::SameTag => throughput::run(subjects, audience(1_000, 1, 1), length).await,
        Workload::Tidewater => tidewater::run(subject, options.scale, length).await,
        Workload::TidewaterFeeds => tidewater_feeds::run(subject, options.scale, length).await,
        Workload::NarrowLink => narrow_link::run(subject, length).await,
    }
}

fn name(value: &impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}
