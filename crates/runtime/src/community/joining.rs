//! Invites and requests to join that must not take effect once nobody is waiting for them.

use folkmoot_client::{
    Accepted, Command, Hold, InviteTerms, Membership, Outcome, Refusal, StaffCommand, Status, Work,
};
use folkmoot_protocol::invite::Invite;
use folkmoot_session::status::obstacle;

use super::Community;
use super::dispatch::Dispatch;
use crate::driver::Stopped;
use crate::host::timeout;
use crate::limits::RETRACTION_PATIENCE;
use crate::{Error, Result};

#[derive(Debug)]
pub struct NewInvite {
    pub invite: Box<Invite>,
    /// If not, it is signed and queued, and works once a majority of the relays has it.
    pub is_saved: bool,
}

impl Community {
    /// Makes an invite, and waits for it until `give_up` is ready. If that leaves no link to return, none is ever made.
    pub async fn invite(&self, terms: InviteTerms, give_up: impl Future) -> Result<NewInvite> {
        let wait = |accepted, dispatch: &Dispatch| match accepted {
            Accepted::Task(task) => (task, dispatch.await_task(task)),
            _ => unreachable!("staff work is a task"),
        };
        let (task, mut ended) =
            self.submit(Command::Staff(StaffCommand::Invite(terms)), wait).await?;
        let outcome = tokio::select! {
            outcome = &mut ended => outcome,
            _ = give_up => match self.0.handle.call(move |client, _| client.stop_waiting_for_invite(task)).await? {
                Some(invite) => return self.flush().await.map(|()| NewInvite { invite, is_saved: false }),
                None => ended.await,
            },
        };
        match outcome.map_err(|_| Stopped)? {
            Ok(Outcome::Invite(invite)) => Ok(NewInvite { invite, is_saved: true }),
            Ok(other) => unreachable!("an invite ended in {other:?}"),
            Err(Error::Refused(Refusal::Cancelled)) => Err(Error::invalid(format!(
                "cannot make an invite: {}",
                obstacle(&self.status().await?)
            ))),
            Err(error) => Err(error),
        }
    }

    /// Takes back the request to join, if one is waiting, and returns once the relays know. Call it before
    /// [`crate::Home::forget`], or staff may admit a member who is not there. If it fails, the request stands.
    pub async fn stop_joining(&self) -> Result<()> {
        let is_asking = async || self.0.handle.call(|client, _| client.is_asking_to_join()).await;
        if !is_asking().await? {
            return Ok(());
        }
        self.command(Command::Leave).await?;
        let is_decided = |status: &Status| {
            let is_offline = matches!(status.hold, Some(Hold::Offline { .. }))
                && status.relays.iter().all(|relay| !relay.connecting);
            is_offline || status.membership != Membership::Leaving
        };
        let status = match timeout(RETRACTION_PATIENCE, self.until(is_decided)).await {
            Ok(status) => status?,
            Err(_) => self.status().await?,
        };
        if let Some(leave) = self.queue().await?.into_iter().find(|it| it.work == Work::Leave) {
            self.command(Command::CancelWork(leave.id)).await?;
        }
        match is_asking().await? {
            true => Err(Error::invalid(format!(
                "your request to join could not be taken back yet ({})",
                obstacle(&status)
            ))),
            false => Ok(()),
        }
    }
}
