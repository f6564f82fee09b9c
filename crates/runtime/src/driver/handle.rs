//! Reaching a running client from other tasks.

use folkmoot_client::{Accepted, Client, Command, Now, Refusal};
use tokio::sync::{mpsc, oneshot};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the community has been closed")]
pub struct Stopped;

type Work = Box<dyn FnOnce(&mut Client, Now) + Send>;

pub(super) enum Call {
    Run(Work),
    Stop,
}

/// Runs code on a [`super::Driver`]'s task, in the order given. The driver ends when the last clone is dropped.
#[derive(Debug, Clone)]
pub struct Handle(pub(super) mpsc::UnboundedSender<Call>);

impl Handle {
    /// Queues `work` without waiting. It runs before any event that it causes reaches the sink.
    pub fn post(
        &self,
        work: impl FnOnce(&mut Client, Now) + Send + 'static,
    ) -> Result<(), Stopped> {
        self.0.send(Call::Run(Box::new(work))).map_err(|_| Stopped)
    }

    pub async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Client, Now) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (reply, answer) = oneshot::channel();
        self.post(move |client, now| _ = reply.send(work(client, now)))?;
        answer.await.map_err(|_| Stopped)
    }

    pub async fn command(&self, command: Command) -> Result<Result<Accepted, Refusal>, Stopped> {
        self.call(move |client, now| client.handle_command(now, command)).await
    }

    /// Ends the driver once it has run what was queued before.
    pub fn stop(&self) {
        _ = self.0.send(Call::Stop);
    }
}

#[cfg(test)]
impl Handle {
    pub(crate) fn stopped() -> Self {
        Self(mpsc::unbounded_channel().0)
    }
}
