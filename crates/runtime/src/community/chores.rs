//! When a community keeps house. A client changes only with input, so nothing here looks at one that has had none.

use std::sync::Mutex;
use std::time::Duration;

use folkmoot_client::Client;
use tokio::sync::{Notify, watch};

use crate::host::{Instant, sleep_until, timeout_at};
use crate::limits::CHORE_INTERVAL;
use crate::lock;

/// The times at which one community's periodic work is done, so that all of it shares one wake-up.
#[derive(Debug, Clone, Copy)]
pub(super) struct Beat(Instant);

impl Beat {
    /// Ready at the next multiple of `period`.
    pub async fn next(self, period: Duration) {
        let periods = self.0.elapsed().as_millis().saturating_add(1).div_ceil(period.as_millis());
        sleep_until(self.0 + period * u32::try_from(periods).unwrap_or(u32::MAX)).await
    }
}

pub(super) struct Chores {
    pub beat: Beat,
    /// The client's time at the last round, until it has had more input.
    done_at: Mutex<Option<Duration>>,
    due: Notify,
    rounds: watch::Sender<()>,
}

impl Chores {
    pub fn new() -> Self {
        let due = Notify::new();
        due.notify_one();
        let rounds = watch::Sender::new(());
        Self { beat: Beat(Instant::now()), done_at: Mutex::default(), due, rounds }
    }

    /// Call it after each of the driver's batches.
    pub fn watch(&self, client: &Client) {
        if lock(&self.done_at).take_if(|at| *at != client.last_input()).is_some() {
            self.ask();
        }
    }

    /// Asks for a round though the client may have no input.
    pub fn ask(&self) {
        self.due.notify_one();
    }

    /// With `anyway`, also at the first beat after that time.
    pub async fn until_due(&self, anyway: Option<Instant>) {
        match anyway {
            Some(at) => _ = timeout_at(at, self.due.notified()).await,
            None => self.due.notified().await,
        }
        self.beat.next(CHORE_INTERVAL).await
    }

    pub fn note_done(&self, client: &Client) {
        *lock(&self.done_at) = Some(client.last_input());
        self.rounds.send_replace(());
    }

    pub fn stirrings(&self) -> Stirrings {
        Stirrings(self.rounds.subscribe())
    }
}

/// Tells when to look again at what changes without an update, such as which relays are connected.
#[derive(Debug)]
pub struct Stirrings(watch::Receiver<()>);

impl Stirrings {
    /// Ready within a second of any such change, and never while the client has no input. Safe to cancel.
    pub async fn next(&mut self) {
        if self.0.changed().await.is_err() {
            std::future::pending().await
        }
    }
}

impl super::Community {
    pub fn stirrings(&self) -> Stirrings {
        self.0.dispatch.chores.stirrings()
    }

    /// It grows soon after each change to the stored messages or to what has been read.
    pub fn archive_changes(&self) -> u64 {
        self.0.dispatch.store.message_writer.changes()
    }
}

#[cfg(test)]
mod tests {
    use folkmoot_client::{Now, Setup};
    use folkmoot_protocol::crypto::{Secret, SecretKey};

    use super::*;
    use crate::host::timeout;

    #[tokio::test(start_paused = true)]
    async fn a_round_follows_input_and_none_follows_mere_questions() {
        let at = |seconds| Now {
            elapsed: Duration::from_secs(seconds),
            unix_ms: (1 << 40) + 1000 * seconds,
        };
        let identity = SecretKey::from_seed(&Secret([7; 32]));
        let setup = Setup { identity, name: "me".into(), seed: [0; 32], steward: false };
        let mut client = Client::found(at(0), setup, "Commons", vec!["ws://relay".into()]).unwrap();
        let chores = Chores::new();
        let is_due = async |within| timeout(within, chores.until_due(None)).await.is_ok();
        assert!(is_due(2 * CHORE_INTERVAL).await);
        chores.note_done(&client);
        chores.watch(&client);
        assert!(!is_due(3_600 * CHORE_INTERVAL).await);
        for second in 1..=3 {
            client.handle_timeout(at(second));
            chores.watch(&client);
        }
        assert!(is_due(2 * CHORE_INTERVAL).await);
        assert!(!is_due(3_600 * CHORE_INTERVAL).await);
    }
}
