//! Going [idle](super::idle) unasked, while the log is busy and nothing is being said in the channels on screen.
//!
//! Most members in a ban wave have such a channel open. Taking each ban at once would wake them twelve times a second, to silence
//! authors from whom nothing comes.

use std::time::Duration;

use crate::core::Core;
use crate::limits::{BUSY_LOG_SPAN, DOZE_AFTER, DOZE_SPREAD, DOZE_TALK};

#[derive(Debug, Default)]
pub struct Doze {
    is_dozing: bool,
    /// When the log became busy, if it still is.
    busy_since: Option<Duration>,
    last_chat: Option<Duration>,
    /// When the member last did something, or two messages last came close together.
    stirred: Option<Duration>,
    /// When it last ended. The relays may still be holding a ban from before.
    pub woke: Option<Duration>,
}

impl Doze {
    pub fn is_dozing(&self) -> bool {
        self.is_dozing
    }

    /// Says whether that has ended a doze.
    pub fn note_chat(&mut self, now: Duration) -> bool {
        self.last_chat.replace(now).is_some_and(|last| now < last + DOZE_TALK) && self.stir(now)
    }

    /// The same.
    pub fn stir(&mut self, now: Duration) -> bool {
        self.stirred = Some(now);
        self.end(now)
    }

    fn end(&mut self, now: Duration) -> bool {
        self.woke = self.is_dozing.then_some(now).or(self.woke);
        std::mem::take(&mut self.is_dozing)
    }

    pub fn drive(&mut self, core: &mut Core, may_doze: bool) {
        // Each change opens feeds again on every relay, and all members see the same log.
        let (now, spread) = (core.io.now, DOZE_SPREAD * u32::from(core.key().0[0]) / 256);
        let ends = core.net.log_last_busy().map(|at| at + BUSY_LOG_SPAN + spread);
        let Some(ends) = ends.filter(|&ends| may_doze && now < ends) else {
            self.busy_since = None;
            self.end(now);
            return;
        };
        self.is_dozing = *self.busy_since.get_or_insert(now) + spread <= now
            && self.stirred.is_none_or(|at| at + DOZE_AFTER <= now);
        if self.is_dozing {
            core.io.wake_at(ends);
        }
    }
}
