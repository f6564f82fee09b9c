//! Picking member roles.

use folkmoot_client::{Command, Refusal, Work};
use folkmoot_protocol::ids::RoleId;

use super::Community;
use crate::Result;

impl Community {
    /// Picks an open member role, or gives up any, and waits without limit until that is in the log. It takes a steward who
    /// manages the role. If the caller stops waiting, the request stands.
    pub async fn pick_role(&self, role: RoleId, on: bool) -> Result<()> {
        self.command(Command::PickRole { role, on }).await?;
        self.await_pick(role, on).await
    }

    /// The same for a request that has been made already.
    pub async fn await_pick(&self, role: RoleId, on: bool) -> Result<()> {
        self.until(|status| !status.picks.contains(&(role, on))).await?;
        let item = self.queue().await?.into_iter().find(|it| it.work == Work::Pick { role, on });
        if let Some(reason) = item.and_then(|item| item.held) {
            return Err(Refusal::Held(reason).into());
        }
        let why = "the request has lapsed, since the role or your standing has changed";
        let is_met = self.latest_view().await?.is_listed(self.me(), role) == on;
        is_met.then_some(()).ok_or_else(|| Refusal::Invalid(why.into()).into())
    }
}
