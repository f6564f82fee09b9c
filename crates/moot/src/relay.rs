//! `moot relay`: runs a relay, or moves events in and out of its data directory.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use folkmoot_protocol::invite::check_relays;
use folkmoot_relay::{
    Carried, Config, FileLimits, Imported, Kafka, Limits, MirrorError, PushConfig, Relay,
};
use folkmoot_runtime::Home;
use serde_json::json;

use crate::cli::Options;

/// A few such events fill the writer's queue, and each is held whole in memory.
const MOST_EVENT_BYTES: usize = 16 << 20;
/// Far beyond any machine, and far below what the relay's sums can hold.
const MOST_EGRESS_MBIT: f64 = 1e6;
const MOST_RATE: f64 = 1e9;
const MOST_THREADS: NonZeroUsize = NonZeroUsize::new(1_024).expect("it is not 0");

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    transfer: Option<Transfer>,
    /// Where to listen. Port 0 picks a free one. The URL is printed once the relay is serving
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7447")]
    listen: SocketAddr,
    /// Where to keep events
    #[arg(long, value_name = "DIR", required = true)]
    data: Option<PathBuf>,
    /// Where to keep notes, outside --data, that show if it is rolled back [default: ~/.local/state/folkmoot/relays]
    #[arg(long, value_name = "DIR")]
    notes: Option<PathBuf>,
    /// Before serving, fetch from this relay whatever is missing here. May be repeated
    #[arg(long, value_name = "URL")]
    mirror: Vec<String>,
    /// Let the client at this IP address list everything, as --mirror needs to. May be repeated
    #[arg(long, value_name = "IP")]
    allow_mirror: Vec<IpAddr>,
    /// Threads that serve connections [default: one for each core, up to 4]
    #[arg(long, value_name = "N", value_parser = within(NonZeroUsize::MIN, MOST_THREADS))]
    threads: Option<NonZeroUsize>,
    /// How long live events may be gathered into one write to a busy connection
    #[arg(long, value_name = "MS", default_value_t = Config::BATCH_DELAY_MS)]
    #[arg(value_parser = clap::value_parser!(u64).range(..=1000))]
    batch_delay_ms: u64,
    /// Take the client's address from this header. Only behind a proxy that sets it
    #[arg(long, value_name = "NAME")]
    client_address_header: Option<String>,
    /// The relay's public name
    #[arg(long, default_value = Config::NAME)]
    name: String,
    /// The relay's public description
    #[arg(long)]
    description: Option<String>,
    /// How to reach the operator, such as a mailto: address
    #[arg(long)]
    contact: Option<String>,
    /// Give the community with this owner a share of its own, and all others only the common share. May be repeated
    #[arg(long, value_name = "KEY[,STAFF…]=SIZE", conflicts_with = "max_storage_bytes")]
    carry: Vec<Carried>,
    /// Without --carry, let anyone store here. A relay that others can reach needs this, that or --common-share
    #[arg(long, env = "MOOT_RELAY_OPEN")]
    open: bool,
    /// The relay's public URL, which --carry needs unless clients dial the --listen address. May be repeated
    #[arg(long, value_name = "URL")]
    url: Vec<String>,
    /// Be one of several processes that serve one URL, and share a log on these Kafka brokers. It takes no files and sends no notifications
    #[arg(long, value_name = "HOST:PORT,…", conflicts_with_all = ["mirror", "retention_days", "file_storage_bytes", "push_host", "watch_bytes", "push_mock"])]
    kafka: Option<String>,
    /// The topic of that log
    #[arg(long, value_name = "NAME", default_value = "moot-relay", requires = "kafka")]
    kafka_topic: String,
    #[command(flatten)]
    limits: LimitArgs,
    #[command(flatten)]
    files: FileArgs,
    #[command(flatten)]
    push: PushArgs,
}

#[derive(Debug, clap::Subcommand)]
enum Transfer {
    /// Verify and store the events on standard input, one a line, in a stopped relay
    Import {
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
    /// Print a relay's events, one a line, oldest first
    Export {
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
    /// Copy a relay's events, files and quotas to a new folder, on which a relay can start. The relay may be running
    Backup {
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        #[arg(long, value_name = "NEW_DIR")]
        to: PathBuf,
    },
    /// Let a folder from another machine keep its store's name. Only if the relay was stopped for the copy, and has not served since
    Moved {
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Limits")]
struct LimitArgs {
    /// The largest event
    #[arg(long, value_name = "BYTES", default_value_t = Limits::DEFAULT.max_event_bytes)]
    #[arg(value_parser = within(1, MOST_EVENT_BYTES))]
    max_event_bytes: usize,
    /// Stored events returned for one filter
    #[arg(long, value_name = "N", default_value_t = Limits::DEFAULT.max_results_per_query)]
    max_results_per_query: usize,
    /// Subscriptions open on one connection
    #[arg(long, value_name = "N", default_value_t = Limits::DEFAULT.max_subscriptions)]
    max_subscriptions: usize,
    /// Events a second from one connection (0: no limit)
    #[arg(long, value_name = "N", value_parser = within(0.0, MOST_RATE))]
    #[arg(default_value_t = Limits::DEFAULT.events_per_connection_s.unwrap_or_default())]
    events_per_connection_s: f64,
    /// Events that one connection may send at once
    #[arg(long, value_name = "N", default_value_t = Limits::DEFAULT.burst_events)]
    burst_events: u32,
    /// Old envelopes a second that all clients together may publish in bulk, as in a refill (0: no limit)
    #[arg(long, value_name = "N", value_parser = within(0.0, MOST_RATE))]
    #[arg(default_value_t = Limits::DEFAULT.copies_per_s.unwrap_or_default())]
    copies_per_s: f64,
    /// Connections from one address (0: no limit)
    #[arg(long, value_name = "N")]
    #[arg(default_value_t = Limits::DEFAULT.connections_per_client.unwrap_or_default())]
    connections_per_client: usize,
    /// One address may publish as much as this many connections (0: no limit)
    #[arg(long, value_name = "N", value_parser = within(0.0, MOST_RATE))]
    #[arg(default_value_t = Limits::DEFAULT.publishers_per_client.unwrap_or_default())]
    publishers_per_client: f64,
    /// Values in all the subscriptions and feeds of one address (0: no limit)
    #[arg(long, value_name = "N")]
    #[arg(default_value_t = Limits::DEFAULT.filter_values_per_client.unwrap_or_default())]
    filter_values_per_client: usize,
    /// Index entries that one deletion may remove
    #[arg(long, value_name = "N", default_value_t = Limits::DEFAULT.max_deleted_entries)]
    max_deleted_entries: usize,
    /// Give up on each --mirror after this long, and start with what has come (0: never)
    #[arg(long, value_name = "SECONDS")]
    #[arg(default_value_t = Limits::DEFAULT.mirror_timeout.unwrap_or_default().as_secs())]
    mirror_timeout_s: u64,
    /// Close a connection when nothing has passed either way for this long (0: never)
    #[arg(long, value_name = "SECONDS", default_value = "0", value_parser = seconds)]
    idle_close_s: Duration,
    /// The most to send to all clients together, in megabits a second (0: find the link's speed)
    #[arg(long, value_name = "MBIT", default_value_t = 0.0)]
    #[arg(value_parser = within(0.0, MOST_EGRESS_MBIT))]
    egress_mbit: f64,
    /// Drop a reader that is this far behind the live events
    #[arg(long, value_name = "BYTES", default_value_t = Limits::DEFAULT.max_backlog_bytes)]
    max_backlog_bytes: usize,
    /// Memory for all that is held for clients. Beyond it, those that hold most are dropped
    #[arg(long, value_name = "BYTES", default_value_t = Limits::DEFAULT.client_memory_bytes)]
    client_memory_bytes: usize,
    /// Memory for the newest envelopes. A feed that falls further behind skips
    #[arg(long, value_name = "BYTES", default_value_t = Limits::DEFAULT.feed_memory_bytes)]
    feed_memory_bytes: usize,
    /// Refuse events that are dated further ahead
    #[arg(long, value_name = "SECONDS", default_value_t = Limits::DEFAULT.max_future.as_secs())]
    max_future_s: u64,
    /// Delete and refuse older chat and files. Roles, bans and keys are kept (0: keep everything)
    #[arg(long, value_name = "DAYS", default_value = "0", value_parser = days)]
    retention_days: Duration,
    /// Refuse events beyond this much stored JSON, such as 20GB (0: no quota)
    #[arg(long, value_name = "SIZE", default_value_t = 0, value_parser = size)]
    max_storage_bytes: u64,
    /// The part of the free room that one address may fill (0: no limit)
    #[arg(long, value_name = "PART", value_parser = within(0.0, 1.0))]
    #[arg(default_value_t = Limits::DEFAULT.storage_per_client.unwrap_or_default())]
    storage_per_client: f64,
    /// What all whom --carry does not name may store together. Alone, it lets a first community be made [default: 64 MiB]
    #[arg(long, value_name = "SIZE", value_parser = size)]
    common_share: Option<u64>,
    /// Refuse events while the disk has less than this free [default: 256 MB, or a tenth of a small disk]
    #[arg(long, value_name = "BYTES")]
    min_free_bytes: Option<u64>,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Files")]
struct FileArgs {
    /// Refuse files beyond this much in all (0: take no files)
    #[arg(long, value_name = "BYTES", default_value_t = FileLimits::DEFAULT.storage_bytes)]
    file_storage_bytes: u64,
    /// The largest file, once it is encrypted
    #[arg(long, value_name = "BYTES", default_value_t = FileLimits::DEFAULT.max_file_bytes)]
    max_file_bytes: u64,
    /// What one address may upload in a day (0: no limit)
    #[arg(long, value_name = "BYTES")]
    #[arg(default_value_t = FileLimits::DEFAULT.bytes_per_client_day.unwrap_or_default())]
    file_bytes_per_client_day: u64,
    /// Delete files this long after they were uploaded (0: keep them) [default: --retention-days]
    #[arg(long, value_name = "DAYS", value_parser = days)]
    file_retention_days: Option<Duration>,
}

impl FileArgs {
    fn limits(&self, retention: Duration) -> FileLimits {
        FileLimits {
            storage_bytes: self.file_storage_bytes,
            max_file_bytes: self.max_file_bytes,
            bytes_per_client_day: unless_zero(self.file_bytes_per_client_day),
            retention: unless_zero(self.file_retention_days.unwrap_or(retention)),
        }
    }
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Notifications")]
struct PushArgs {
    /// Send notifications only to these push services, such as ntfy.example.org or *.push.example. May be repeated
    #[arg(long, value_name = "NAME", value_parser = host, default_values = PushConfig::HOSTS)]
    push_host: Vec<String>,
    /// Refuse devices' watches beyond this much memory (0: send no notifications)
    #[arg(long, value_name = "SIZE", value_parser = size)]
    #[arg(default_value_t = PushConfig::WATCH_BYTES as u64)]
    watch_bytes: u64,
    /// For tests: send notifications only to a mock service at this loopback address, without TLS
    #[arg(long, value_name = "ADDR", value_parser = loopback, conflicts_with = "push_host")]
    push_mock: Option<SocketAddr>,
}

impl From<PushArgs> for PushConfig {
    fn from(args: PushArgs) -> Self {
        let watch_bytes = args.watch_bytes.try_into().unwrap_or(usize::MAX);
        Self { hosts: args.push_host, watch_bytes, mock: args.push_mock }
    }
}

fn host(text: &str) -> anyhow::Result<String> {
    let text = text.to_ascii_lowercase();
    let is_name = folkmoot_relay::is_host_name(text.strip_prefix("*.").unwrap_or(&text));
    ensure!(is_name, "give a host's name with no port, which may begin with `*.`");
    Ok(text)
}

fn loopback(text: &str) -> anyhow::Result<SocketAddr> {
    Some(text.parse::<SocketAddr>()?)
        .filter(|it| it.ip().is_loopback())
        .context("it is not on loopback")
}

fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

fn days(text: &str) -> anyhow::Result<Duration> {
    seconds(text)?.checked_mul(24 * 60 * 60).context("that is too long")
}

fn size(text: &str) -> Result<u64, String> {
    Ok(text.parse::<bytesize::ByteSize>()?.as_u64())
}

fn within<T>(least: T, most: T) -> impl Fn(&str) -> Result<T, String> + Clone
where
    T: FromStr + PartialOrd + Display + Copy,
{
    move |text| {
        let number = text.parse().ok().filter(|number| (least..=most).contains(number));
        number.ok_or_else(|| format!("give a number from {least} to {most}"))
    }
}

fn unless_zero<T: Default + PartialOrd>(limit: T) -> Option<T> {
    (limit > T::default()).then_some(limit)
}

impl From<LimitArgs> for Limits {
    fn from(args: LimitArgs) -> Self {
        Self {
            max_event_bytes: args.max_event_bytes,
            max_results_per_query: args.max_results_per_query,
            max_subscriptions: args.max_subscriptions,
            events_per_connection_s: unless_zero(args.events_per_connection_s),
            burst_events: args.burst_events,
            copies_per_s: unless_zero(args.copies_per_s),
            idle_close: unless_zero(args.idle_close_s),
            ping_after: Self::DEFAULT.ping_after,
            egress_mbit: unless_zero(args.egress_mbit),
            connections_per_client: unless_zero(args.connections_per_client),
            publishers_per_client: unless_zero(args.publishers_per_client),
            filter_values_per_client: unless_zero(args.filter_values_per_client),
            max_deleted_entries: args.max_deleted_entries,
            mirror_timeout: unless_zero(Duration::from_secs(args.mirror_timeout_s)),
            max_backlog_bytes: args.max_backlog_bytes,
            client_memory_bytes: args.client_memory_bytes,
            feed_memory_bytes: args.feed_memory_bytes,
            max_future: Duration::from_secs(args.max_future_s),
            retention: unless_zero(args.retention_days),
            max_storage_bytes: unless_zero(args.max_storage_bytes),
            storage_per_client: unless_zero(args.storage_per_client),
            common_share_bytes: args.common_share.unwrap_or(Limits::DEFAULT.common_share_bytes),
            min_free_bytes: args.min_free_bytes,
        }
    }
}

pub async fn run(args: Args, options: &Options) -> anyhow::Result<()> {
    match args.transfer {
        Some(Transfer::Import { data }) => {
            ensure!(
                !Home::is_at(&data),
                "{} is a member's home, not a relay's folder",
                data.display()
            );
            let imported = folkmoot_relay::import(&data, io::stdin().lock())?;
            if imported.invalid == 0 || !options.json {
                options.show(
                    json!({ "stored": imported.stored, "skipped": imported.skipped }),
                    imported,
                );
            }
            ensure!(
                imported.invalid == 0,
                "some lines were not valid events; the others were imported ({imported})"
            );
            Ok(())
        }
        Some(Transfer::Export { data }) => {
            let count = folkmoot_relay::export(&data, io::stdout().lock())?;
            eprintln!("{count} exported");
            Ok(())
        }
        Some(Transfer::Backup { data, to }) => {
            let Imported { stored, invalid, .. } = folkmoot_relay::backup(&data, &to)?;
            ensure!(
                invalid == 0,
                "{invalid} stored events are damaged; the backup has the other {stored}"
            );
            options.show(json!({ "stored": stored }), format_args!("{stored} events backed up"));
            Ok(())
        }
        Some(Transfer::Moved { data }) => {
            ensure!(
                folkmoot_relay::keep_name(&data)?,
                "this folder has no name to keep, so it will serve as a new store"
            );
            options.show(json!({ "kept": true }), "The store keeps its name");
            Ok(())
        }
        None => serve(args, options).await,
    }
}

/// `None` for an account that has no home, as in many containers.
fn usual_notes() -> Option<PathBuf> {
    let folder = |name| std::env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let state = folder("XDG_STATE_HOME").or_else(|| Some(folder("HOME")?.join(".local/state")));
    Some(state?.join("folkmoot/relays"))
}

async fn serve(args: Args, options: &Options) -> anyhow::Result<()> {
    let is_proxied = args.client_address_header.is_some() || !args.url.is_empty();
    let is_local = args.listen.ip().to_canonical().is_loopback() && !is_proxied;
    let only_share = args.limits.common_share.filter(|_| !args.open && args.carry.is_empty());
    ensure!(
        is_local || args.open || !args.carry.is_empty() || only_share.is_some(),
        "strangers could reach this relay and fill its disk. List the communities to carry with --carry KEY=SIZE \
         (each owner has the key from `moot relays key`), or give --open to serve anyone. For a community that has yet \
         to be made, begin with --common-share 64MiB"
    );
    let is_dialled_directly =
        args.client_address_header.is_none() && !args.listen.ip().is_unspecified();
    ensure!(
        args.carry.is_empty() || is_dialled_directly || !args.url.is_empty(),
        "--carry needs the relay's public address, as in --url wss://relay.example.org"
    );
    if !args.url.is_empty() {
        check_relays(&args.url).context("--url")?;
    }
    let mut owners = BTreeSet::new();
    ensure!(
        args.carry.iter().all(|each| owners.insert(each.owner)),
        "--carry names one community twice"
    );
    let most = NonZeroUsize::new(4).expect("4 is not 0");
    let cores = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    let mut config = Config {
        listen: args.listen,
        data: args.data.context("--data is required")?,
        notes: args.notes.or_else(usual_notes),
        threads: args.threads.unwrap_or(cores.min(most)),
        batch_delay: Duration::from_millis(args.batch_delay_ms),
        client_address_header: args.client_address_header,
        allowed_mirrors: args.allow_mirror,
        name: args.name,
        description: args.description,
        contact: args.contact,
        files: args.files.limits(args.limits.retention_days),
        kafka: args.kafka.map(|brokers| Kafka { brokers, topic: args.kafka_topic }),
        carried: args.carry,
        urls: args.url,
        limits: args.limits.into(),
        push: args.push.into(),
    };
    if let Some(bytes) = only_share {
        config.limits.max_storage_bytes =
            Some(config.limits.max_storage_bytes.unwrap_or(bytes).min(bytes));
        config.files.storage_bytes = 0;
    }
    // A file would be on one process alone.
    if config.kafka.is_some() {
        config.files.storage_bytes = 0;
    }
    for url in &args.mirror {
        eprintln!("Catching up from {url}");
        match folkmoot_relay::mirror(&config.data, url, &config.limits) {
            Ok(imported) => eprintln!("{imported}"),
            Err(MirrorError::Local(error)) => return Err(error.into()),
            // Relays that mirror each other must be able to start when all of them are down.
            Err(error) => eprintln!("Going on without the rest of {url}: {error}"),
        }
    }
    let relay = Relay::start(config)?;
    let mut interrupted = pin!(crate::interrupted()?);
    options.show(json!({ "url": relay.url() }), relay.url());

    let mut checks = tokio::time::interval(Duration::from_secs(1));
    loop {
        tokio::select! {
            () = &mut interrupted => break,
            _ = checks.tick() => ensure!(relay.is_healthy(), "one of the relay's threads has ended; start it again"),
        }
    }
    tracing::info!("stopping");
    relay.stop();
    Ok(())
}
