//! The relay under test, as a process whose costs are read from outside.

use std::fmt;
use std::fs;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nostr_relay_builder::builder::RateLimit;
use nostr_relay_builder::{LocalRelay, RelayBuilder};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tempfile::TempDir;

use crate::Options;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Software {
    Moot,
    NostrRsRelay,
    NostrRelayBuilder,
}

/// Keeps this process off `count` cores, if it has more, and lists them for `taskset`.
pub fn set_cores_aside(count: usize) -> Result<String> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let mut ours = sched_getaffinity(None)?;
    let theirs: Vec<_> =
        (0..CpuSet::MAX_CPU).rev().filter(|&core| ours.is_set(core)).take(count).collect();
    theirs.iter().for_each(|&core| ours.unset(core));
    if ours.count() > 0 {
        sched_setaffinity(None, &ours)?;
    } else {
        println!("The load shares the relay's {} cores, so the figures are too low.", theirs.len());
    }
    Ok(theirs.iter().map(usize::to_string).collect::<Vec<_>>().join(","))
}

pub async fn serve_builder(port: u16) -> Result<()> {
    let builder = RelayBuilder::default()
        .addr(Ipv4Addr::LOCALHOST.into())
        .port(port)
        .database(nostr_lmdb::NostrLMDB::open("lmdb")?)
        .rate_limit(RateLimit { max_reqs: 32, notes_per_minute: u32::MAX });
    let relay = LocalRelay::new(builder);
    relay.run().await?;
    std::future::pending().await
}

#[derive(Debug)]
pub struct Subject {
    pub software: Software,
    pub url: String,
    process: Child,
    _data: TempDir,
}

impl Subject {
    pub fn start(software: Software, options: &Options, cores: &str) -> Result<Self> {
        // Not in /tmp, which may be memory, where a sync is free.
        let data = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR"))?;
        let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
        let port = address.port();
        let mut command = Command::new("taskset");
        command.args(["-c", cores]).current_dir(&data).stdout(Stdio::null()).stderr(Stdio::null());
        match software {
            Software::Moot => command
                .arg(&options.moot)
                .args(["relay", "--data", "db", "--listen", &address.to_string()])
                .args(["--events-per-connection-s", "0", "--connections-per-client", "0"])
                .args(&options.moot_flags),
            Software::NostrRsRelay => {
                let config = format!("[network]\naddress = \"127.0.0.1\"\nport = {port}\n");
                fs::write(data.path().join("config.toml"), config)?;
                command.arg(&options.nostr_rs_relay).args(["--config", "config.toml"])
            }
            Software::NostrRelayBuilder => {
                command.arg(std::env::current_exe()?).arg(format!("--serve-builder-on={port}"))
            }
        };
        let process = command.spawn().context("cannot run taskset")?;
        let mut subject = Self { software, url: format!("ws://{address}"), process, _data: data };
        while TcpStream::connect(address).is_err() {
            ensure!(subject.process.try_wait()?.is_none(), "{software:?} did not start");
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(subject)
    }

    pub fn usage(&self) -> Result<Usage> {
        let read = |file| fs::read_to_string(format!("/proc/{}/{file}", self.process.id()));
        let field = |file, name| -> Result<f64> {
            let text = read(file)?;
            let value = text.split_once(name).and_then(|(_, rest)| rest.split_whitespace().next());
            Ok(value.context("/proc has changed")?.parse()?)
        };
        let stat = read("stat")?;
        let ticks = stat.rsplit(')').take(1).flat_map(str::split_whitespace).skip(11).take(2);
        let ticks: f64 = ticks.map(str::parse::<f64>).sum::<Result<_, _>>()?;
        Ok(Usage {
            at: Instant::now(),
            cpu_s: ticks / rustix::param::clock_ticks_per_second() as f64,
            disk_bytes: field("io", "\nwrite_bytes:")?,
            peak_kb: field("status", "VmHWM:")?,
        })
    }
}

impl Drop for Subject {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Usage {
    at: Instant,
    cpu_s: f64,
    disk_bytes: f64,
    peak_kb: f64,
}

/// What the relay used between two readings.
#[derive(Debug)]
pub struct Cost(pub Usage, pub Usage);

impl Cost {
    pub fn seconds(&self) -> f64 {
        (self.1.at - self.0.at).as_secs_f64()
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(before, after) = self;
        let cores = (after.cpu_s - before.cpu_s) / self.seconds();
        let disk = (after.disk_bytes - before.disk_bytes) / self.seconds() / 1e6;
        write!(
            f,
            "{cores:.2} cores, {disk:.1} MB/s to disk, {:.0} MB of memory",
            after.peak_kb / 1e3
        )
    }
}
