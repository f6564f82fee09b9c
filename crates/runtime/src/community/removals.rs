//! Seeing a kick or a ban through to the change of key that locks its targets out.

use std::pin::pin;

use folkmoot_client::{Command, Outcome, StaffCommand};
use folkmoot_protocol::ids::{EventId, Scope};
use folkmoot_session::audit;
use folkmoot_session::staff::{RemovalPlan, may_rotate, still_reading};

use super::Community;
use crate::Result;
use crate::host::{Instant, sleep};
use crate::limits::{LOCKOUT_POLL, STEWARD_PATIENCE};

/// When to change a key rather than leave that to a steward.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// If no steward does within a moment.
    Now,
    /// If none is online. One that is gets a moment, so that the caller can report its rotation.
    Soon,
    /// If none is online.
    LeftOver,
}

/// A removal that the relays have saved.
#[derive(Debug, Clone)]
pub struct Removed {
    pub events: Vec<EventId>,
    /// Whether the key has been changed since. Until then its targets can still read.
    pub is_rotated: bool,
}

impl Community {
    /// Carries out a kick or a ban. Unless the plan is urgent, the key is changed as `otherwise` says.
    ///
    /// Once a future from `give_up` is ready it gives nothing, and what is left stays queued.
    pub async fn remove<F: Future>(
        &self,
        RemovalPlan { scope, commands, is_urgent, .. }: RemovalPlan,
        otherwise: Urgency,
        give_up: impl Fn() -> F,
    ) -> Result<Option<Removed>> {
        let Some(outcomes) = self.staff_all(commands, give_up()).await? else {
            // A private channel stops by itself until it has a new key.
            if is_urgent && scope == Scope::Community && may_rotate(&self.view().await?, scope) {
                self.command(Command::Staff(StaffCommand::Rotate(scope))).await?;
            }
            return Ok(None);
        };
        let saved =
            |outcome| if let Outcome::Saved(events) = outcome { events } else { Vec::new() };
        let events = Vec::from_iter(outcomes.into_iter().flat_map(saved));
        let urgency = if is_urgent { Urgency::Now } else { otherwise };
        let is_rotated = self.lock_out(scope, urgency, give_up()).await?;
        // A removal that has turned out void meanwhile is no longer pending either.
        audit::ensure_counts(&self.latest_view().await?, &events)?;
        Ok(is_rotated.map(|is_rotated| Removed { events, is_rotated }))
    }

    /// Says whether the key has been changed since the last kick or ban. Nothing if its own rotation is still queued at `give_up`.
    pub async fn lock_out(
        &self,
        scope: Scope,
        urgency: Urgency,
        give_up: impl Future,
    ) -> Result<Option<bool>> {
        let (began, give_up) = (Instant::now(), pin!(give_up));
        loop {
            let (status, view) = (self.status().await?, self.latest_view().await?);
            if still_reading(&view, scope).is_empty() {
                return Ok(Some(true));
            }
            let is_here = self.has_a_steward() && may_rotate(&view, scope);
            // The steward that is online may not be in a private channel, and then cannot change its key.
            let has_steward = is_here || status.steward_online && scope == Scope::Community;
            if began.elapsed() >= STEWARD_PATIENCE || urgency == Urgency::LeftOver && has_steward {
                if has_steward && urgency != Urgency::Now || !may_rotate(&view, scope) {
                    return Ok(Some(false));
                }
                let rotated = self.staff_all(vec![StaffCommand::Rotate(scope)], give_up).await?;
                return Ok(rotated.map(|_| true));
            }
            sleep(LOCKOUT_POLL).await;
        }
    }
}
