//! What each process says of itself when it ends.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::Run;
use super::sync::ClockError;
use crate::time::Micros;
use crate::worker::turns::Turns;

pub const SUFFIX: &str = ".usage.json";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Usage {
    pub role: Role,
    pub machine: Machine,
    /// From the start of the timed part until the load stops.
    pub cpu_s: f64,
    pub peak_memory_mb: f64,
    pub not_run: Vec<String>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Worker {
        index: u32,
        of: u32,
        /// Members who were not caught up when the timed part started.
        late: u64,
        client_memory_max_mb: Option<f64>,
        turns: Turns,
        clock: Option<ClockError>,
    },
    /// The figures beside it are the real relay's alone.
    Relay {
        index: usize,
        fronts_cpu_s: f64,
        /// When it listened again, if its host was started in the middle of the run. CPU is counted from then.
        back_at_s: Option<f64>,
        /// It ran before any member on its machine.
        is_real_time: bool,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Machine {
    pub name: String,
    pub processor: String,
    pub cores: usize,
    pub memory_mb: u64,
}

/// The value of a `name: value` line.
fn field(file: &str, name: &str) -> Option<String> {
    let text = std::fs::read_to_string(file).ok()?;
    let line = text.lines().find(|line| line.starts_with(name))?;
    Some(line.split_once(':')?.1.trim().to_owned())
}

fn megabytes(file: &str, name: &str) -> Option<f64> {
    Some(field(file, name)?.strip_suffix(" kB")?.parse::<f64>().ok()? * 1024.0 / 1e6)
}

pub fn peak_memory_mb(pid: u32) -> f64 {
    megabytes(&format!("/proc/{pid}/status"), "VmHWM").unwrap_or(0.0)
}

impl Machine {
    pub fn this() -> Self {
        Self {
            name: rustix::system::uname().nodename().to_string_lossy().into(),
            processor: field("/proc/cpuinfo", "model name").unwrap_or_default(),
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            memory_mb: megabytes("/proc/meminfo", "MemTotal").unwrap_or(0.0) as u64,
        }
    }
}

impl Usage {
    pub fn of_this_process(role: Role, cpu_s: f64, not_run: Vec<String>) -> Self {
        let peak_memory_mb = peak_memory_mb(std::process::id());
        Self { role, machine: Machine::this(), cpu_s, peak_memory_mb, not_run }
    }

    pub fn save(&self, out: &Path, name: &str) -> anyhow::Result<()> {
        Ok(std::fs::write(out.join(format!("{name}{SUFFIX}")), serde_json::to_vec(self)?)?)
    }
}

/// How much some counts of CPU seconds grow while the load lasts, or until `end` if that is sooner.
pub async fn cpu_under_load<const N: usize>(
    run: &Run,
    end: Micros,
    read: impl Fn() -> [f64; N],
) -> [f64; N] {
    run.clock.sleep_until(0).await;
    let before = read();
    run.clock.sleep_until(run.plan.duration().min(end)).await;
    let after = read();
    std::array::from_fn(|n| after[n] - before[n])
}
