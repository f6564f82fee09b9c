//! Wakes those who have a database open and nothing to do, when one has to be closed for [a rewrite](super::database).

use std::sync::{Arc, Mutex, Weak};

use crate::lock;

type Wake = dyn Fn() + Send + Sync;

/// All in this process, since only one process opens a home. A rewrite is rare, so they are not told apart.
static SLEEPERS: Mutex<Vec<Weak<Wake>>> = Mutex::new(Vec::new());

/// It is woken until it is dropped.
#[derive(Clone)]
pub(crate) struct Sleeper {
    _wake: Arc<Wake>,
}

impl Sleeper {
    pub fn new(wake: impl Fn() + Send + Sync + 'static) -> Self {
        let (wake, mut all): (Arc<Wake>, _) = (Arc::new(wake), lock(&SLEEPERS));
        all.retain(|sleeper| sleeper.strong_count() > 0);
        all.push(Arc::downgrade(&wake));
        Self { _wake: wake }
    }
}

pub(super) fn wake_all() {
    lock(&SLEEPERS).iter().filter_map(Weak::upgrade).for_each(|wake| wake());
}
