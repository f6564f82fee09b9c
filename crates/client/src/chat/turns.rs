//! Which posts are over slow mode. Of an author's posts in one interval, the first that a reader gets has the turn.

use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use folkmoot_protocol::message::{Content, Message};

use super::restrictions::Case;
use crate::io::Recent;
use crate::limits::{CHAT_LIFETIME, RESUME_SLACK_S, SLOW_MODE_POSTS, SLOW_MODE_RACE_MS};
use crate::log::rules;

/// One interval of slow mode, for one author.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Turn {
    channel: ChannelId,
    author: MemberKey,
    interval: u64,
    /// Late posts have turns of their own, since any relay can replay one.
    late: bool,
}

/// The post that has a turn.
#[derive(Debug, Clone, Copy)]
struct Holder {
    sent_ms: u64,
    id: MessageId,
    /// One that another of its author's devices may have sent at the same time.
    racer: Option<MessageId>,
}

/// A post that has no turn.
#[derive(Debug, Clone, Copy)]
pub struct Excess {
    /// If that is only because it came late, the Unix second at which it can have one. A slow relay or a liar can make honest
    /// posts come together, and giving them one turn an interval gains a backdater nothing.
    pub next_turn: Option<u64>,
}

#[derive(Debug)]
pub struct Turns(Recent<Turn, Holder>);

impl Turns {
    pub fn new() -> Self {
        Self(Recent::new(SLOW_MODE_POSTS))
    }

    /// Gives a post its turn, if it needs one. It may be asked again.
    pub fn take(&mut self, case: &Case<'_>) -> Result<(), Excess> {
        let Some(seconds) = interval_s(case) else { return Ok(()) };
        let &Message { ref content, sent_ms, .. } = case.message;
        let (&Content { channel, author, .. }, sent) = (content, sent_ms / 1000);
        let interval = |second: u64| second.checked_div(seconds).unwrap_or(second);
        let turn = Turn { channel, author, interval: interval(dated(case)), late: case.at > sent };
        if self.claim(turn, case.message) {
            return Ok(());
        }
        let as_dated = Turn { interval: interval(sent), late: false, ..turn };
        let was_free = rules::slow_mode(case.authority, content, sent).is_none();
        let is_only_late = turn.late && (was_free || self.claim(as_dated, case.message));
        let next = turn.interval.saturating_add(1).saturating_mul(seconds);
        Err(Excess {
            next_turn: is_only_late.then(|| next.saturating_add(CHAT_LIFETIME.as_secs())),
        })
    }

    fn claim(&mut self, turn: Turn, &Message { sent_ms, id, .. }: &Message) -> bool {
        let holder = match self.0.get(&turn) {
            None => Holder { sent_ms, id, racer: None },
            Some(holder) if holder.id == id || holder.racer == Some(id) => return true,
            Some(&holder @ Holder { racer: None, .. })
                if !turn.late && holder.sent_ms.abs_diff(sent_ms) <= SLOW_MODE_RACE_MS =>
            {
                Holder { racer: Some(id), ..holder }
            }
            Some(_) => return false,
        };
        self.0.insert(turn, holder);
        true
    }
}

fn dated(case: &Case<'_>) -> u64 {
    case.at.min(case.now.saturating_add(CHAT_LIFETIME.as_secs()))
}

/// The length of the interval whose turn a post needs. It needs none if its author may not have been bound yet, since dating a
/// post before slow mode would gain her as much.
pub fn interval_s(case: &Case<'_>) -> Option<u64> {
    let rules::SlowMode { seconds, edit } =
        rules::slow_mode(case.authority, &case.message.content, dated(case))?;
    let is_news = || {
        case.authority
            .event(edit)
            .is_some_and(|it| case.at <= it.at().saturating_add(RESUME_SLACK_S))
    };
    let may_not_have_known = (!case.live || is_news())
        && rules::may_precede(case.authority, edit, case.at)
        && !case.follows(edit);
    (!may_not_have_known && !case.may_be_by_staff()).then_some(seconds)
}
