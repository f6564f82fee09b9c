//! The owner's switch to the present format.

use folkmoot_client::StaffCommand;

use super::Community;
use crate::Result;

impl Community {
    /// Only the owner may. Earlier programs stop sending once they see it, and it cannot be taken back. Waits until it is saved.
    pub async fn switch_format(&self) -> Result<()> {
        if !self.latest_view().await?.is_switched() {
            self.staff(StaffCommand::switch_format()).await?;
        }
        Ok(())
    }
}
