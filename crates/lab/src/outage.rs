//! The faults that befall a relay's process or its disk.

use std::io;
use std::path::Path;
use std::sync::Mutex as SyncMutex;

use anyhow::Context;
use futures_util::future::try_join_all;
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use tokio::process::Child;
use tokio::sync::Mutex;

use crate::run::{RelayProcess, Run};
use crate::scenario::RelayBehaviour;
use crate::tally::Tally;
use crate::time::{SECOND, micros};
use crate::victims;

/// Returns once the last of this relay's outages is over.
pub async fn play(
    run: &Run,
    relay: usize,
    process: &RelayProcess,
    fronts: &[Child],
) -> anyhow::Result<()> {
    let host =
        Host { run, relay, process, fronts, downs: Mutex::new(0), tally: SyncMutex::default() };
    let faults = run.plan.scenario.relay_faults.iter().enumerate();
    let outages = faults.filter(|(_, fault)| fault.behaviour.is_outage());
    try_join_all(outages.map(|(index, _)| host.suffer(index))).await.map(drop)
}

struct Host<'a> {
    run: &'a Run,
    relay: usize,
    process: &'a RelayProcess,
    fronts: &'a [Child],
    /// How many faults are keeping the relay down. They may overlap.
    downs: Mutex<usize>,
    tally: SyncMutex<Tally>,
}

impl Host<'_> {
    async fn suffer(&self, index: usize) -> anyhow::Result<()> {
        let (plan, clock) = (&self.run.plan, &self.run.clock);
        let (fault, during) =
            (&plan.scenario.relay_faults[index], &plan.relay_faults[index].during);
        let victims = victims::of(self.run, index).await;
        if !victims.contains(&self.relay) {
            return Ok(());
        }
        clock.sleep_until(during.start).await;
        match fault.behaviour {
            RelayBehaviour::Destroyed => {
                self.stop().await;
                self.process.wipe().await?;
                self.count(index)
            }
            RelayBehaviour::WipeInTurn => {
                let every = fault.every_s.map_or(10 * SECOND, micros).max(SECOND / 10);
                let turns = during.clone().step_by(every as usize).zip(victims.iter().cycle());
                for (at, _) in turns.filter(|&(_, &whose)| whose == self.relay) {
                    clock.sleep_until(at).await;
                    self.stop().await;
                    self.process.wipe().await?;
                    self.resume().await?;
                    self.count(index)?;
                }
                Ok(())
            }
            RelayBehaviour::RestoreOldDisk => {
                let data = self.process.data_dir();
                let backup = data.with_extension(format!("backup-{index}"));
                self.stop().await;
                copy_folder(data, &backup)?;
                self.resume().await?;
                clock.sleep_until(during.end).await;
                self.stop().await;
                let mut roll_back = std::process::Command::new("sh");
                roll_back.args(["-c", include_str!("../../../scripts/roll-back"), "sh"]);
                let status = roll_back.arg(data).arg(backup).status()?;
                anyhow::ensure!(status.success(), "cannot roll a relay's folder back");
                self.resume().await?;
                self.count(index)
            }
            RelayBehaviour::DiskFull => {
                self.limit_file_size(Some(0))?;
                self.count(index)?;
                clock.sleep_until(during.end).await;
                self.limit_file_size(None)
            }
            // On one machine the page cache outlives the process, so this tests a crash and not the syncing.
            RelayBehaviour::PowerLoss => {
                self.stop().await;
                self.count(index)?;
                clock.sleep_until(during.end).await;
                self.resume().await
            }
            RelayBehaviour::Pause => {
                self.signal(Signal::STOP)?;
                self.count(index)?;
                clock.sleep_until(during.end).await;
                self.signal(Signal::CONT)
            }
            lie => unreachable!("{lie:?} is no outage"),
        }
    }

    async fn stop(&self) {
        let mut downs = self.downs.lock().await;
        *downs += 1;
        self.process.kill().await;
    }

    async fn resume(&self) -> anyhow::Result<()> {
        let mut downs = self.downs.lock().await;
        *downs -= 1;
        if *downs == 0 { self.process.start().await } else { Ok(()) }
    }

    /// Signals the relay, and any liar in front of it, which would otherwise go on answering.
    fn signal(&self, signal: Signal) -> anyhow::Result<()> {
        let pids = self.fronts.iter().map(Child::id).chain([self.process.pid()]).flatten();
        for pid in pids.filter_map(|pid| Pid::from_raw(pid as i32)) {
            kill_process(pid, signal)?;
        }
        Ok(())
    }

    /// With a limit of 0 the kernel fails every write to a file, which needs no privilege and no file system of its own.
    fn limit_file_size(&self, bytes: Option<u64>) -> anyhow::Result<()> {
        let pid = self.process.pid().and_then(|pid| Pid::from_raw(pid as i32));
        let pid = pid.context("a relay that is down cannot have a full disk")?;
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: bytes, maximum: None })?;
        Ok(())
    }

    fn count(&self, index: usize) -> anyhow::Result<()> {
        let mut tally = self.tally.lock().expect("no holder panics");
        *tally.relay_faults.entry(index).or_default() += 1;
        tally.save(&self.run.args.out, &format!("outage-{}", self.relay))
    }
}

pub(crate) fn copy_folder(from: &Path, to: &Path) -> io::Result<()> {
    std::fs::create_dir_all(to)?;
    std::fs::read_dir(from)?.try_for_each(|entry| {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => std::fs::copy(entry.path(), to.join(entry.file_name())).map(drop),
        }
    })
}
