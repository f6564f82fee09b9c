//! Child processes that never outlive their parent.

use std::ffi::{OsStr, OsString};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{
    Resource, Rlimit, Signal, getpid, getppid, getrlimit, set_parent_process_death_signal,
    setrlimit,
};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::plan::Plan;

/// A relay reads its whole journal before it listens, perhaps on a busy machine.
const STARTUP_PATIENCE: Duration = Duration::from_secs(120);

/// The child is killed when it is dropped, and when the thread that spawned it ends in any way at all.
pub fn command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    command.stdin(Stdio::null()).kill_on_drop(true).process_group(0);
    let parent = getpid();
    #[allow(unsafe_code)]
    // SAFETY: the closure makes only system calls, and neither allocates nor takes a lock.
    unsafe {
        command.pre_exec(move || {
            // A limit on file size then fails writes as a full disk does, instead of killing the writer.
            libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
            set_parent_process_death_signal(Some(Signal::KILL))?;
            // The parent may have died before that.
            if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Interrupted.into()) }
        });
    }
    command
}

/// Another `moot-lab`.
pub fn subcommand(name: &str) -> io::Result<Command> {
    let mut command = command(std::env::current_exe()?);
    // Memory that is given back after the allocator's usual second is soon needed again, and a VM is slow to supply it.
    command.arg(name).env("MIMALLOC_PURGE_DELAY", "30000");
    Ok(command)
}

/// Lets relays on the same machine go first, since everyone waits for them. Applies to the calling thread, and to those
/// that it starts.
pub fn give_way() -> io::Result<()> {
    const NICENESS: i32 = 8;
    Ok(rustix::process::nice(NICENESS).map(drop)?)
}

/// Whether a rotation or a few returns would fill this machine if it played all members. A shortage is meant to.
pub fn is_crowded(plan: &Plan) -> io::Result<bool> {
    const MEMBERS_A_CORE: usize = 100;
    // More than any test plays, on however few cores.
    const LEAST_CROWD: usize = 1000;
    let crowd = LEAST_CROWD.max(MEMBERS_A_CORE * std::thread::available_parallelism()?.get());
    Ok(plan.scenario.shortage.is_none() && plan.running().count() >= crowd)
}

/// Has the calling thread, and all that it starts, run before any ordinary one, as if it had a machine of its own. Only root may.
///
/// Niceness does not do it: a thread that wakes still waits for the end of another's turn, so on a crowded machine relays
/// waited for cores longer than they ran. See `journal/the-labs-share-of-the-peak.md`.
pub fn go_first() -> io::Result<()> {
    let lowest = libc::sched_param { sched_priority: 1 };
    #[allow(unsafe_code)]
    // SAFETY: the call only reads `lowest`.
    let result = unsafe { libc::sched_setscheduler(0, libc::SCHED_RR, &raw const lowest) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Leaves the calling thread, and those that it starts, a quarter of the share of a full core that it had.
pub fn take_a_smaller_share() -> io::Result<()> {
    const NICENESS: i32 = 6;
    Ok(rustix::process::nice(NICENESS).map(drop)?)
}

/// Keeps the calling thread to a quarter of the cores. Ten thousand members who all open a new key at once would
/// otherwise hold up those who are talking, as they never could from machines of their own.
pub fn keep_to_a_corner() -> io::Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let mut corner = CpuSet::new();
    cores.iter().rev().take(cores.len().div_ceil(4)).for_each(|&core| corner.set(core));
    Ok(sched_setaffinity(None, &corner)?)
}

/// Raises the limit on open files as far as this process may, for its children too, and gives the new limit.
pub fn raise_open_files() -> io::Result<u64> {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    Ok(limit.maximum.unwrap_or(u64::MAX))
}

/// The CPU seconds that a running process has used, in all its threads.
pub fn cpu_s(pid: u32) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The fields after the name start with the third; user and system time are the 14th and 15th.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: Option<f64> = times.map(|time| time.parse::<f64>().ok()).sum();
    Some(ticks? / rustix::param::clock_ticks_per_second() as f64)
}

/// One real relay, which can be killed and started again at the same address.
#[derive(Debug)]
pub struct RelayProcess {
    program: OsString,
    args: Vec<OsString>,
    listen: SocketAddr,
    data: PathBuf,
    life: Mutex<Life>,
}

#[derive(Debug, Default)]
struct Life {
    child: Option<Child>,
    /// Used by the processes that were killed.
    earlier_cpu_s: f64,
}

impl RelayProcess {
    /// `args` must make it listen at `listen` and keep its events in `data`.
    pub fn new(program: OsString, args: Vec<OsString>, listen: SocketAddr, data: PathBuf) -> Self {
        Self { program, args, listen, data, life: Mutex::default() }
    }

    /// Returns once it accepts connections.
    pub async fn start(&self) -> anyhow::Result<()> {
        self.kill().await;
        std::fs::create_dir_all(&self.data)?;
        let child = command(&self.program).args(&self.args).stdout(Stdio::null()).spawn();
        self.life().child = Some(child.with_context(|| format!("cannot run {:?}", self.program))?);
        let listening = async {
            while TcpStream::connect(self.listen).await.is_err() {
                if let Some(status) = self.exit_status() {
                    bail!("the relay ended at once: {status}");
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Ok(())
        };
        tokio::time::timeout(STARTUP_PATIENCE, listening)
            .await
            .context("the relay never listened")?
    }

    /// With SIGKILL. Returns once it is gone.
    pub async fn kill(&self) {
        let used = self.cpu_s();
        let child =
            std::mem::replace(&mut *self.life(), Life { child: None, earlier_cpu_s: used }).child;
        if let Some(mut child) = child {
            // It fails only if the process has ended already.
            let _ = child.kill().await;
        }
    }

    /// Kills it and empties its folder.
    pub async fn wipe(&self) -> io::Result<()> {
        self.kill().await;
        std::fs::remove_dir_all(&self.data)?;
        std::fs::create_dir(&self.data)
    }

    /// Set if it has ended without being killed.
    pub fn exit_status(&self) -> Option<std::process::ExitStatus> {
        self.life().child.as_mut()?.try_wait().ok().flatten()
    }

    pub fn pid(&self) -> Option<u32> {
        self.life().child.as_ref()?.id()
    }

    /// Over all its lives.
    pub fn cpu_s(&self) -> f64 {
        self.pid().and_then(cpu_s).unwrap_or(0.0) + self.life().earlier_cpu_s
    }

    pub fn data_dir(&self) -> &Path {
        &self.data
    }

    /// The relay's own address, behind any liar.
    pub fn url(&self) -> String {
        format!("ws://{}", self.listen)
    }

    fn life(&self) -> MutexGuard<'_, Life> {
        self.life.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
