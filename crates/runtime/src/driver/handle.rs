//! Reaching a running client from other tasks.

use std::sync::{Arc, OnceLock};

use folkmoot_client::{Accepted, Client, Command, Now, Refusal};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::limits::MAX_QUEUED_CALLS;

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
pub struct Handle {
    calls: mpsc::UnboundedSender<Call>,
    /// Each queued call whose caller has given up holds a permit. The others must not, since waiting for one loses their order.
    room: Arc<Semaphore>,
}

/// When it goes, it leaves a permit with its call, which keeps that for as long as it is queued.
struct Caller<'a> {
    room: &'a Arc<Semaphore>,
    permit: Arc<OnceLock<OwnedSemaphorePermit>>,
}

impl Drop for Caller<'_> {
    fn drop(&mut self) {
        if let Ok(permit) = self.room.clone().try_acquire_owned() {
            self.permit.get_or_init(|| permit);
        }
    }
}

impl Handle {
    pub(super) fn new(calls: mpsc::UnboundedSender<Call>) -> Self {
        Self { calls, room: Arc::new(Semaphore::new(MAX_QUEUED_CALLS)) }
    }

    /// Queues `work` without waiting, so nothing may do that in a loop. It runs before any event that it causes reaches the sink.
    pub fn post(
        &self,
        work: impl FnOnce(&mut Client, Now) + Send + 'static,
    ) -> Result<(), Stopped> {
        self.calls.send(Call::Run(Box::new(work))).map_err(|_| Stopped)
    }

    pub async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Client, Now) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (reply, answer) = oneshot::channel();
        if self.room.available_permits() == 0 {
            drop(self.room.acquire().await.map_err(|_| Stopped)?);
        }
        let caller = Caller { room: &self.room, permit: Arc::default() };
        let permit = caller.permit.clone();
        self.post(move |client, now| _ = (reply.send(work(client, now)), permit))?;
        answer.await.map_err(|_| Stopped)
    }

    pub async fn command(&self, command: Command) -> Result<Result<Accepted, Refusal>, Stopped> {
        self.call(move |client, now| client.handle_command(now, command)).await
    }

    /// Ends the driver once it has run what was queued before.
    pub fn stop(&self) {
        _ = self.calls.send(Call::Stop);
    }
}

#[cfg(test)]
impl Handle {
    pub(crate) fn stopped() -> Self {
        Self::new(mpsc::unbounded_channel().0)
    }
}

#[test]
fn calls_that_were_given_up_do_not_pile_up_before_a_stalled_driver() {
    use futures_util::FutureExt;
    let (calls, queue) = mpsc::unbounded_channel();
    let handle = Handle::new(calls);
    (0..3 * MAX_QUEUED_CALLS).for_each(|_| _ = handle.call(|_, _| ()).now_or_never());
    assert_eq!(queue.len(), MAX_QUEUED_CALLS);
    drop(queue);
    assert_eq!(handle.call(|_, _| ()).now_or_never(), Some(Err(Stopped)));
}

#[test]
fn any_number_of_awaited_calls_are_queued_as_they_are_made() {
    use futures_util::FutureExt;
    let (calls, queue) = mpsc::unbounded_channel();
    let handle = Handle::new(calls);
    let call = |_| Box::pin(handle.call(|_, _| ()));
    let mut awaited = Vec::from_iter((0..3 * MAX_QUEUED_CALLS).map(call));
    awaited.iter_mut().for_each(|call| assert!(call.now_or_never().is_none()));
    assert_eq!(queue.len(), awaited.len());
}
