//! What casts doubt on a post without proving that it must be hidden, and the marked posts that are to be judged again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::message::Body;

use super::held::{Held, Way, push_bounded};
use super::restrictions::Case;
use super::turns::{Excess, Turns};
use crate::PostMark;
use crate::core::Core;
use crate::limits::LATE_POSTS_OF_ONE;
use crate::log::fold::Fold;
use crate::log::rules;
use crate::wake::{Change, Part};

/// What may lift a mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Until {
    /// A quorum has answered a sync that was sent then.
    Synced(Duration),
    /// This ban or kick no longer waits, or its signer is no longer believed.
    Decided(EventId),
    /// This event, which the post cites, is in the fold. It may have ended slow mode.
    Placed(EventId),
    /// The post can have a turn at this Unix second.
    Turn(u64),
}

#[derive(Debug)]
pub struct Marked {
    turns: Turns,
    /// See [`rules::waiting_removals`].
    removals: Vec<Arc<ControlEvent>>,
    /// When the last sync was sent that chat has stopped waiting for.
    unanswered: Option<Duration>,
    provisional: VecDeque<(Held, Until)>,
}

impl Marked {
    pub fn new() -> Self {
        Self {
            turns: Turns::new(),
            removals: Vec::new(),
            unanswered: None,
            provisional: VecDeque::new(),
        }
    }

    pub fn note_unanswered(&mut self, sync: Option<Duration>) {
        self.unanswered = self.unanswered.max(sync);
    }

    pub fn note_waiting_removals(&mut self, core: &mut Core, fold: &Fold) {
        let removals = Vec::from_iter(rules::waiting_removals(&fold.authority).cloned());
        if !removals.iter().map(|it| it.id()).eq(self.removals.iter().map(|it| it.id())) {
            self.removals = removals;
            core.io.raise(Change::Progress(Part::Reader));
        }
    }

    /// Marks a message that is not hidden, if it is in doubt, and keeps it if the doubt can end.
    pub fn judge(
        &mut self,
        core: &mut Core,
        case: &Case<'_>,
        held: &Held,
        is_direct: bool,
    ) -> Option<PostMark> {
        let (mark, until) = self.doubt(core, case, held, is_direct)?;
        if let Some(until) = until.filter(|&until| self.has_room(held, until)) {
            // Only a turn depends on when the post is judged. What is dropped here keeps its mark until it is fetched again.
            let at = (!matches!(until, Until::Turn(_))).then_some(case.at);
            push_bounded(&mut self.provisional, (Held { at, ..held.clone() }, until), |it| &it.0);
            core.io.raise(Change::Progress(Part::Reader));
        }
        Some(mark)
    }

    fn doubt(
        &mut self,
        core: &Core,
        case: &Case<'_>,
        held: &Held,
        is_direct: bool,
    ) -> Option<(PostMark, Option<Until>)> {
        let (content, head) = (&case.message.content, case.message.head);
        // Whatever else counts a ban's date when it is read, and puts no words on a screen meanwhile.
        if !content.body.is_post() && !matches!(content.body, Body::Edit { .. }) {
            return None;
        }
        if !is_direct && let Err(Excess { next_turn }) = self.turns.take(case) {
            let cited = (!case.authority.is_placed(head)).then_some(Until::Placed(head));
            return Some((PostMark::OverSlowMode, next_turn.map(Until::Turn).or(cited)));
        }
        let silences = |removal: &&Arc<ControlEvent>| {
            rules::would_remove(case.authority, removal, content.author)
                && (held.way != Way::History || case.at >= removal.at())
        };
        if let Some(removal) = self.removals.iter().find(silences) {
            return Some((PostMark::RemovalPending, Some(Until::Decided(removal.id()))));
        }
        self.unanswered.take_if(|&mut sync| !core.awaits_answers(sync));
        let is_covered = held.way == Way::History || held.at.is_some();
        let sync = self.unanswered.filter(|_| !is_covered && content.author != core.key())?;
        Some((PostMark::Unsynced, Some(Until::Synced(sync))))
    }

    /// One author's excess must not push out what others have posted.
    fn has_room(&self, held: &Held, until: Until) -> bool {
        let is_excess = |until| matches!(until, Until::Turn(_) | Until::Placed(_));
        let author = held.message.content.author;
        let theirs = (self.provisional.iter())
            .filter(|(other, until)| is_excess(*until) && other.message.content.author == author);
        !is_excess(until) || theirs.count() < LATE_POSTS_OF_ONE
    }

    /// Those that are to be judged again now, oldest first.
    pub fn take_due(&mut self, core: &mut Core, fold: &Fold) -> Vec<Held> {
        let mut is_due = |until| match until {
            Until::Synced(sync) => {
                core.io.look_again();
                !core.awaits_answers(sync)
            }
            Until::Decided(removal) => self.removals.iter().all(|it| it.id() != removal),
            Until::Placed(event) => fold.authority.is_placed(event),
            Until::Turn(second) => {
                let wait_ms = second.saturating_mul(1000).saturating_sub(core.io.unix_ms());
                core.io.due(core.io.now.saturating_add(Duration::from_millis(wait_ms)))
            }
        };
        let (due, still): (VecDeque<_>, _) =
            self.provisional.drain(..).partition(|&(_, until)| is_due(until));
        self.provisional = still;
        let mut due = Vec::from_iter(due.into_iter().map(|(held, _)| held));
        due.sort_by_key(|held| held.message.sent_ms);
        due
    }

    /// Those whose marks only this run can lift, so that the next must fetch them again.
    pub fn owed(&self) -> impl Iterator<Item = &Held> {
        let is_owed = |until| matches!(until, Until::Synced(_) | Until::Turn(_));
        self.provisional.iter().filter(move |(_, until)| is_owed(*until)).map(|(held, _)| held)
    }
}
