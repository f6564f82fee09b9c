//! The owner's switch to the present format.

use std::pin::pin;

use folkmoot_client::{Command, Refusal, StaffCommand};

use super::Community;
use crate::Result;

const UNPREPARED: &str = "the format has not been switched, since the relays must first show all the history, and have stopped \
                          answering. Nothing is queued, so try again when they are in reach";

impl Community {
    /// Only the owner may. Gives the command that switches, once that is safe, unless it is done. Earlier programs stop sending
    /// when they see it, and it cannot be taken back. `stalled` is like [`Self::stalled`].
    pub async fn prepare_switch<F: Future>(
        &self,
        stalled: impl Fn() -> F,
    ) -> Result<Option<StaffCommand>> {
        let view = self.latest_view().await?;
        if view.is_switched() {
            return Ok(None);
        } else if view.authority().owner() != Some(self.me()) {
            return Err(Refusal::NotPermitted.into());
        }
        // From then on readers believe no store that has replaced another, unless a tally bears it out.
        let mut tally = pin!(self.task(Command::Tally));
        loop {
            tokio::select! {
                tallied = &mut tally => break tallied.map(drop)?,
                _ = stalled() => {}
            }
            // While the relays are in reach, it ends by itself.
            if self.status().await?.hold.is_some() {
                return Err(Refusal::Invalid(UNPREPARED.into()).into());
            }
        }
        tokio::select! {
            noted = self.note_everyones_earlier_files(&view) => noted?,
            _ = stalled() => return Err(Refusal::Invalid(UNPREPARED.into()).into()),
        }
        Ok(Some(StaffCommand::switch_format()))
    }
}
