//! The relay under test, as a process whose costs are read from outside.

use std::fmt;
use std::fs;
use std::io::{Read, Write};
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
                .env("XDG_STATE_HOME", data.path().join("state"))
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

    fn read(&self, file: &str) -> Result<String> {
        Ok(fs::read_to_string(format!("/proc/{}/{file}", self.process.id()))?)
    }

    fn field(&self, file: &str, name: &str) -> Result<f64> {
        number_after(&self.read(file)?, name)
    }

    pub fn resident_mb(&self) -> Result<f64> {
        Ok(self.field("status", "VmRSS:")? / 1e3)
    }

    /// What the kernel holds for the relay's sockets: received, reserved, and waiting to be sent or acknowledged.
    pub fn kernel_mb(&self) -> Result<f64> {
        let own = format!("src {}", self.url.trim_start_matches("ws://"));
        let listing = Command::new("ss").args(["-tnmH", &own]).output().context("cannot run ss")?;
        let listing = String::from_utf8(listing.stdout)?;
        let sockets = listing.split("skmem:(").skip(1).filter_map(|rest| rest.split(')').next());
        let parts = sockets.flat_map(|fields| fields.split(','));
        let bytes =
            parts.filter_map(|part| part.strip_prefix(['r', 'f', 'w'])?.parse::<f64>().ok());
        Ok(bytes.sum::<f64>() / 1e6)
    }

    pub fn metric(&self, name: &str) -> Result<u64> {
        let (mut stream, mut page) =
            (TcpStream::connect(self.url.trim_start_matches("ws://"))?, String::new());
        stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n")?;
        stream.read_to_string(&mut page)?;
        Ok(number_after(&page, &format!("\nmoot_relay_{name} "))? as u64)
    }

    pub fn usage(&self) -> Result<Usage> {
        let stat = self.read("stat")?;
        let ticks = stat.rsplit(')').take(1).flat_map(str::split_whitespace).skip(11).take(2);
        let ticks: f64 = ticks.map(str::parse::<f64>).sum::<Result<_, _>>()?;
        Ok(Usage {
            at: Instant::now(),
            cpu_s: ticks / rustix::param::clock_ticks_per_second() as f64,
            disk_bytes: self.field("io", "\nwrite_bytes:")?,
            peak_kb: self.field("status", "VmHWM:")?,
        })
    }
}

fn number_after(text: &str, name: &str) -> Result<f64> {
    let value = text.split_once(name).and_then(|(_, rest)| rest.split_whitespace().next());
    Ok(value.with_context(|| format!("{name} is missing"))?.parse()?)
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
    pub fn cpu_s(&self) -> f64 {
        self.1.cpu_s - self.0.cpu_s
    }

    pub fn seconds(&self) -> f64 {
        (self.1.at - self.0.at).as_secs_f64()
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(before, after) = self;
        let cores = self.cpu_s() / self.seconds();
        let disk = (after.disk_bytes - before.disk_bytes) / self.seconds() / 1e6;
        write!(
            f,
            "{cores:.2} cores, {disk:.1} MB/s to disk, {:.0} MB of memory",
            after.peak_kb / 1e3
        )
    }
}
