//! Picking member roles.

use folkmoot_client::{Command, Refusal};
use folkmoot_protocol::ids::RoleId;
use folkmoot_session::plan;

use super::Community;
use crate::Result;

impl Community {
    /// The command for [`Self::pick_role`]. While messages are unsaved, staff too give a role up by a request, which waits for them.
    pub async fn plan_pick(&self, role: RoleId, on: bool) -> Result<Command> {
        if !on && self.unsaved_messages().await? > 0 {
            return Ok(Command::PickRole { role, on });
        }
        Ok(plan::pick_role(&self.latest_view().await?, role, on))
    }

    /// Picks an open member role, or gives up any, and waits without limit until that is in the log. It takes a steward who
    /// manages the role. If the caller stops waiting, the request stands.
    pub async fn pick_role(&self, role: RoleId, on: bool) -> Result<()> {
        match self.plan_pick(role, on).await? {
            Command::Staff(command) => return self.staff(command).await.map(drop),
            request => self.command(request).await?,
        };
        self.until(|status| !status.picks.contains(&(role, on))).await?;
        let why = "the request has lapsed, since the role or your standing has changed";
        let is_met = self.latest_view().await?.holds(self.me(), role) == on;
        is_met.then_some(()).ok_or_else(|| Refusal::Invalid(why.into()).into())
    }
}
