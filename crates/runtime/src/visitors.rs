//! Tells a program that stays when a command may be changing its home.
//!
//! Commands run in the process that owns the home, and each opens a [`crate::Home`] of its own.

use std::sync::LazyLock;

use tokio::sync::watch;

/// How many are open in this process.
static HOMES: LazyLock<watch::Sender<usize>> = LazyLock::new(watch::Sender::default);

/// Each opened home holds one.
pub(crate) struct Visit(());

impl Visit {
    pub fn begin() -> Self {
        HOMES.send_modify(|count| *count += 1);
        Self(())
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        HOMES.send_modify(|count| *count -= 1);
    }
}

/// For a caller that has one home open itself.
#[derive(Debug)]
pub struct Visitors(watch::Receiver<usize>);

impl Visitors {
    /// Call it before a look at the home.
    pub fn from_now() -> Self {
        let mut homes = HOMES.subscribe();
        if *homes.borrow_and_update() > 1 {
            homes.mark_changed();
        }
        Self(homes)
    }

    /// Ready once anybody has been there since.
    pub async fn any(mut self) {
        self.0.changed().await.expect("the sender is static")
    }

    /// Has all who wait for that look again, because a community has stopped.
    pub(crate) fn alert() {
        HOMES.send_modify(|_| ());
    }
}
