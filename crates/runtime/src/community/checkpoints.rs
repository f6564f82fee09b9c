//! Checkpoints: turning them on, doing a voucher's slow work, and waiting until one has been verified.

use std::sync::Mutex;

use folkmoot_client::{Command, StaffCommand, SummaryJob, Verification};
use tokio::sync::Notify;

use super::Community;
use crate::driver::{Handle, Stopped};
use crate::host::blocking;
use crate::{Result, lock};

/// The client has one job out at a time.
#[derive(Default)]
pub(super) struct Summaries {
    job: Mutex<Option<SummaryJob>>,
    wanted: Notify,
}

impl Summaries {
    /// A browser has no other thread and little memory, so there only a job that the member has asked for is done.
    pub fn push(&self, job: SummaryJob) {
        if job.is_awaited || !cfg!(target_family = "wasm") {
            *lock(&self.job) = Some(job);
            self.wanted.notify_one();
        }
    }

    pub async fn serve(&self, handle: &Handle) -> Result<(), Stopped> {
        loop {
            self.wanted.notified().await;
            let Some(job) = lock(&self.job).take() else { continue };
            let summary = blocking(move || job.run()).await?;
            handle.post(move |client, now| client.handle_summary(now, summary))?;
        }
    }
}

impl Community {
    /// Ends once the owner's choice is saved, and with it a first checkpoint.
    pub async fn set_checkpoints(&self, is_on: bool) -> Result<()> {
        self.staff(StaffCommand::checkpoints(is_on)).await?;
        if is_on { self.vouch().await } else { Ok(()) }
    }

    /// Publishes a checkpoint, if the owner has named this member to.
    pub async fn vouch(&self) -> Result<()> {
        self.task(Command::Vouch).await.map(drop)
    }

    /// Has the whole log read at full speed if this device began from a checkpoint, and waits for that.
    pub async fn verify(&self) -> Result<Verification> {
        self.command(Command::Verify).await?;
        let status = self.until(|it| !matches!(it.verification, Verification::Pending { .. }));
        Ok(status.await?.verification)
    }
}
