//! The owner's switch to the present format.

use folkmoot_client::{Command, Refusal, StaffCommand};

use super::Community;
use crate::Result;

impl Community {
    /// Only the owner may. Earlier programs stop sending once they see it, and it cannot be taken back. Waits until it is saved.
    pub async fn switch_format(&self) -> Result<()> {
        let view = self.latest_view().await?;
        if !view.is_switched() {
            if view.authority().owner() != Some(self.me()) {
                return Err(Refusal::NotPermitted.into());
            }
            // From then on readers believe no store that has replaced another, unless a tally bears it out.
            self.task(Command::Tally).await?;
            self.note_everyones_earlier_files(&view).await?;
            self.staff(StaffCommand::switch_format()).await?;
        }
        Ok(())
    }
}
