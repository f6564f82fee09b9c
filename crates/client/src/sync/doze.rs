//! Going [idle](super::idle) unasked, while nothing is being said in the channels on screen.
//!
//! Most members in a ban wave have such a channel open. Taking each ban at once would wake them twelve times a second, to silence
//! authors from whom nothing comes.
//!
//! Each change opens feeds again on every relay, and all members see the same log. So in a large community the log has no say in
//! it, or thousands would change together at both ends of a wave. In a small one a member dozes only while the log is busy.

use std::time::Duration;

use folkmoot_protocol::ids::Scope;

use crate::Command;
use crate::core::Core;
use crate::limits::*;
use crate::log::fold::Fold;

#[derive(Debug, Default)]
pub struct Doze {
    is_dozing: bool,
    is_in_a_crowd: bool,
    /// When the log became busy, if it still is.
    busy_since: Option<Duration>,
    /// When the last message came, and how many have come close together.
    talk: (Duration, u32),
    /// When the member last wrote something or there was last talk, and when she last opened a channel.
    stirred: Option<Duration>,
    followed: Duration,
    /// When it last ended. The relays may still be holding a ban from before.
    pub woke: Option<Duration>,
}

impl Doze {
    pub fn is_dozing(&self) -> bool {
        self.is_dozing
    }

    pub fn is_in_a_crowd(&self) -> bool {
        self.is_in_a_crowd
    }

    /// Says whether that has ended a doze.
    pub fn note_chat(&mut self, now: Duration) -> bool {
        let (last, count) = self.talk;
        self.talk = (now, if now < last + DOZE_TALK { count.saturating_add(1) } else { 1 });
        let enough = if self.is_dozing && self.is_in_a_crowd { DOZE_TALK_IN_A_CROWD } else { 2 };
        self.talk.1 >= enough && self.stir(now)
    }

    /// The same.
    pub fn note_command(&mut self, command: &Command, now: Duration) -> bool {
        match command {
            Command::Send { .. } | Command::Amend { .. } | Command::Typing => self.stir(now),
            // In a crowd she starts dozing, or every start would open her feeds twice.
            Command::Follow { .. } => {
                self.followed = now;
                !self.is_in_a_crowd && self.end(now)
            }
            _ => false,
        }
    }

    fn stir(&mut self, now: Duration) -> bool {
        self.stirred = Some(now);
        self.end(now)
    }

    fn end(&mut self, now: Duration) -> bool {
        self.woke = self.is_dozing.then_some(now).or(self.woke);
        std::mem::take(&mut self.is_dozing)
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold, may_doze: bool) {
        let (now, spread) = (core.io.now, DOZE_SPREAD * u32::from(core.key().0[0]) / 256);
        self.is_in_a_crowd = fold.authority.member_count(Scope::Community) >= DOZE_CROWD;
        if may_doze && self.is_in_a_crowd {
            let is_quiet = |stirred| core.io.due(stirred + DOZE_AFTER_IN_A_CROWD + spread);
            self.is_dozing |= self.stirred.is_none_or(is_quiet);
            return;
        }
        let ends = core.net.log_last_busy().map(|at| at + BUSY_LOG_SPAN + spread);
        let Some(ends) = ends.filter(|&ends| may_doze && now < ends) else {
            self.busy_since = None;
            self.end(now);
            return;
        };
        self.is_dozing = *self.busy_since.get_or_insert(now) + spread <= now
            && self.stirred.unwrap_or_default().max(self.followed) + DOZE_AFTER <= now;
        if self.is_dozing {
            core.io.wake_at(ends);
        }
    }
}
