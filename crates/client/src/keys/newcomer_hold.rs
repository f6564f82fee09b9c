//! Holding sends between an admission and the rotation that its newcomer needs, who could never read them.
//!
//! Someone who may only admit must not be able to stop a community. So the hold is short, and there is one for each epoch.

use std::time::Duration;

use folkmoot_protocol::ids::{EventId, Scope};

use crate::core::Core;
use crate::limits::NEWCOMER_HOLDS_S;
use crate::log::fold::Fold;
use crate::log::newcomers::takes_epoch;
use crate::wake::Change;

#[derive(Debug, Default)]
pub struct NewcomerHold {
    /// The epoch of the community that `state` is about.
    epoch: Option<EventId>,
    state: State,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum State {
    #[default]
    Unneeded,
    Until(Duration),
    Over,
}

impl NewcomerHold {
    pub fn holds(&self, epoch: EventId) -> bool {
        self.epoch == Some(epoch) && matches!(self.state, State::Until(_))
    }

    pub fn drive(&mut self, core: &mut Core, fold: &Fold) {
        let (authority, now_s) = (&fold.authority, core.io.unix_s());
        let epoch = authority.epoch(Scope::Community).filter(|_| fold.is_settled());
        let is_new = std::mem::replace(&mut self.epoch, epoch) != epoch;
        if is_new {
            self.state = State::Unneeded;
        }
        if epoch.is_some() && self.state == State::Unneeded {
            let is_due = |event| takes_epoch(authority, event);
            let is_recent = |at: u64| at.abs_diff(now_s) < NEWCOMER_HOLDS_S;
            let all = || authority.admissions_since_epoch(Scope::Community);
            let has_any = match is_new {
                true => all().any(|event| is_recent(event.at()) && is_due(event)),
                false => {
                    fold.news.placed.iter().any(|event| is_recent(event.at()) && is_due(event))
                }
            };
            if has_any {
                let first = all().filter(|event| is_due(event)).map(|event| event.at()).min();
                let age = now_s.saturating_sub(first.unwrap_or(now_s));
                let left = Duration::from_secs(NEWCOMER_HOLDS_S.saturating_sub(age));
                self.state = State::Until(core.io.now + left);
            }
        }
        if matches!(self.state, State::Until(end) if core.io.due(end)) {
            self.state = State::Over;
            core.io.raise(Change::Readiness);
        }
    }
}
