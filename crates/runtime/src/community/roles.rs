//! Picking member roles.

use folkmoot_client::{Command, Refusal};
use folkmoot_protocol::ids::RoleId;
use folkmoot_session::plan;

use super::Community;
use crate::Result;

impl Community {
    /// Picks an open member role, or gives up any, and waits without limit until that is in the log. It takes a steward who
    /// manages the role. If the caller stops waiting, the request stands.
    pub async fn pick_role(&self, role: RoleId, on: bool) -> Result<()> {
        match plan::pick_role(&self.latest_view().await?, role, on) {
            Command::Staff(command) => return self.staff(command).await.map(drop),
            request => self.command(request).await?,
        };
        self.until(|status| !status.picks.contains(&(role, on))).await?;
        let why = "the request has lapsed, since the role or your standing has changed";
        let is_met = self.latest_view().await?.holds(self.me(), role) == on;
        is_met.then_some(()).ok_or_else(|| Refusal::Invalid(why.into()).into())
    }
}
