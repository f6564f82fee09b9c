//! Seeing to it that relays hold a control event: ask them, pass it on to those that lack it, wait, and ask again.
//!
//! This keeps the turns. Whom to ask, how many holders are enough and what to pass on are for the caller.

use std::time::Duration;

use folkmoot_pool::Backoff;
use folkmoot_protocol::ids::EventId;

use super::holding::Look;
use crate::core::Core;
use crate::io::Io;
use crate::log::fold::Fold;
use crate::net::{Found, RelaySet};

#[derive(Debug, Clone, Copy)]
enum Stage {
    Due(Duration),
    Asking(Look),
    Over,
}

#[derive(Debug, Clone, Copy)]
pub struct Ensure {
    stage: Stage,
    /// How often it has backed off.
    pub tries: u32,
}

/// After either of the last two it is over, unless it is told to ask again.
#[derive(Debug, Clone, Copy)]
pub enum Turn {
    Waiting,
    /// It was time, and the caller had nobody to ask.
    Spared,
    /// The `holders` have shown the event.
    Answered(Found),
}

impl Ensure {
    pub const OVER: Self = Self { stage: Stage::Over, tries: 0 };

    pub fn at(time: Duration) -> Self {
        Self { stage: Stage::Due(time), tries: 0 }
    }

    /// `whom` is called when it is time to ask.
    pub fn poll(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        event: EventId,
        whom: impl FnOnce(&Core) -> Option<RelaySet>,
    ) -> Turn {
        let turn = match &mut self.stage {
            Stage::Due(time) if core.io.due(*time) => match whom(core) {
                Some(relays) => {
                    self.stage = Stage::Asking(Look::start(core, fold, event, relays));
                    Turn::Waiting
                }
                None => Turn::Spared,
            },
            Stage::Asking(look) => look.finished(core, fold).map_or(Turn::Waiting, Turn::Answered),
            Stage::Due(_) | Stage::Over => Turn::Waiting,
        };
        if !matches!(turn, Turn::Waiting) {
            self.stage = Stage::Over;
        }
        turn
    }

    pub fn ask_again_in(&mut self, io: &mut Io, wait: Duration) {
        self.stage = Stage::Due(io.now + wait);
        io.due(io.now + wait);
    }

    /// Asks again after a wait that doubles each time.
    pub fn back_off(&mut self, io: &mut Io, backoff: Backoff) {
        let wait = io.backoff(backoff, self.tries);
        self.ask_again_in(io, wait);
        self.tries += 1;
    }

    pub fn cancel(&self, core: &mut Core) {
        if let Stage::Asking(look) = self.stage {
            look.cancel(core);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Client;
    use crate::limits::SEARCH_SILENCE;
    use crate::testing::{founder, secs, wait_until};

    fn poll(ensure: &mut Ensure, core: &mut Core, fold: &Fold, now: Duration, asks: bool) -> Turn {
        wait_until(&mut core.io, now);
        core.net.drive(&mut core.io);
        ensure
            .poll(core, fold, core.address.community.genesis(), |core| asks.then(|| core.net.all()))
    }

    #[test]
    fn it_asks_when_it_is_time_and_hands_the_answer_over_once() {
        let Client { core, fold, .. } = &mut founder();
        let mut ensure = Ensure::at(secs(5));
        poll(&mut ensure, core, fold, secs(4), true);
        assert!(matches!(ensure.stage, Stage::Due(_)));
        poll(&mut ensure, core, fold, secs(5), true);
        assert!(matches!(ensure.stage, Stage::Asking(_)));
        let silent = secs(5) + SEARCH_SILENCE;
        let turn = poll(&mut ensure, core, fold, silent, true);
        assert!(matches!(turn, Turn::Answered(found) if found.holders.is_empty()), "{turn:?}");
        assert!(matches!(poll(&mut ensure, core, fold, silent, true), Turn::Waiting));
    }

    #[test]
    fn each_wait_is_longer_up_to_the_longest() {
        let Client { core, fold, .. } = &mut founder();
        let mut ensure = Ensure::at(Duration::ZERO);
        let mut waits = Vec::new();
        for _ in 0..8 {
            let Stage::Due(due) = ensure.stage else { panic!("{ensure:?}") };
            waits.push(due - core.io.now);
            assert!(matches!(poll(&mut ensure, core, fold, due, false), Turn::Spared));
            ensure.back_off(&mut core.io, Backoff { first: secs(1), longest: secs(16) });
        }
        assert!(waits[1] <= secs(1) && waits[7] > secs(4) && waits[7] <= secs(16), "{waits:?}");
    }
}
