//! Locking ends every app on the home, since a passphrase is only ever asked for at a terminal.
//!
//! They all run in the process that owns the home.

use std::sync::LazyLock;
use std::time::Duration;

use folkmoot_app::Account;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::owner::caller;

/// How long connections have to hear of it. A page hangs up at once, but a bot may not.
const PATIENCE: Duration = Duration::from_secs(2);

static LOCKS: LazyLock<watch::Sender<()>> = LazyLock::new(watch::Sender::default);

pub fn lock() {
    LOCKS.send_replace(());
}

/// An app or a connection. Locking waits until all are dropped.
pub struct Watch(watch::Receiver<()>);

impl Watch {
    pub fn new() -> Self {
        Self(LOCKS.subscribe())
    }

    /// Returns once the member has locked, and the pages of `account` know that.
    pub async fn until_locked(mut self, account: &Account) {
        _ = self.0.changed().await;
        // Has the owner stay until this app has ended. Otherwise a second app would take over, unlocked.
        caller::act().await;
        account.announce_lock();
        drop(self);
        _ = timeout(PATIENCE, LOCKS.closed()).await;
    }
}
