//! What casts doubt on a post without proving that it must be hidden, and the marked posts that are to be judged again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::ControlEvent;
use folkmoot_protocol::ids::EventId;
use folkmoot_protocol::message::Body;

use super::held::{Held, Way, push_bounded};
use super::restrictions::Case;
use super::turns::{Excess, Turns};
use crate::PostMark;
use crate::core::Core;
use crate::limits::{LATE_POSTS_OF_ONE, WAITING_RESTRICTION};
use crate::log::fold::Fold;
use crate::log::rules;
use crate::net::{RelaySet, Topic};
use crate::wake::{Change, Part};

/// What may lift a mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Until {
    /// A quorum has answered a sync that was sent then.
    Synced(Duration),
    /// One of these relays is heard again.
    Heard(RelaySet),
    /// This event no longer waits, or is no longer believed.
    Decided(EventId),
    /// This event, which the post cites, is in the fold. It may have ended slow mode.
    Placed(EventId),
    /// The post can have a turn at this Unix second.
    Turn(u64),
}

#[derive(Debug)]
pub struct Marked {
    turns: Turns,
    /// The [`rules::waiting_silencings`], each with the time until which it is believed.
    silencings: Vec<(Arc<ControlEvent>, Duration)>,
    /// [`Authority::held_apart`] when they were listed.
    listed_for: [[u8; 32]; 2],
    /// When the last sync was sent that chat has stopped waiting for.
    unanswered: Option<Duration>,
    provisional: VecDeque<(Held, Until)>,
}

impl Marked {
    pub fn new() -> Self {
        Self {
            turns: Turns::new(),
            silencings: Vec::new(),
            listed_for: Default::default(),
            unanswered: None,
            provisional: VecDeque::new(),
        }
    }

    pub fn note_unanswered(&mut self, sync: Option<Duration>) {
        self.unanswered = self.unanswered.max(sync);
    }

    /// A removal is believed for as long as it waits. A restriction is not, since a made-up lockdown would mark everyone.
    fn list_silencings(&mut self, authority: &Authority, now: Duration) {
        if authority.waiting().next().is_none() {
            self.listed_for = Default::default();
            return self.silencings.clear();
        } else if std::mem::replace(&mut self.listed_for, authority.held_apart()) == self.listed_for
        {
            return;
        }
        let known =
            BTreeMap::from_iter(self.silencings.drain(..).map(|(it, until)| (it.id(), until)));
        self.silencings.extend(rules::waiting_silencings(authority).map(|event| {
            let is_removal = !event.action().removed().is_empty();
            let until = if is_removal { Duration::MAX } else { now + WAITING_RESTRICTION };
            (event.clone(), known.get(&event.id()).copied().unwrap_or(until))
        }));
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
        until.into_iter().for_each(|until| self.keep(core, case, held, until));
        Some(mark)
    }

    /// Has a marked message judged again.
    pub fn keep(&mut self, core: &mut Core, case: &Case<'_>, held: &Held, until: Until) {
        if self.has_room(held, until) {
            // Only a turn depends on when the post is judged. What is dropped here keeps its mark until it is fetched again.
            let at = (!matches!(until, Until::Turn(_))).then_some(case.at);
            push_bounded(&mut self.provisional, (Held { at, ..held.clone() }, until), |it| &it.0);
            core.io.raise(Change::Progress(Part::Reader));
        }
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
        self.list_silencings(case.authority, core.io.now);
        let silences = |(event, until): &&(Arc<ControlEvent>, Duration)| {
            core.io.now < *until
                && (!is_direct || *until == Duration::MAX)
                && rules::would_silence(case.authority, event, content.author, content.channel)
                && (held.way != Way::History || case.at >= event.at())
        };
        if let Some((event, _)) = self.silencings.iter().find(silences) {
            return Some((PostMark::RemovalPending, Some(Until::Decided(event.id()))));
        }
        if !held.unread.is_empty() && !hears_any(core, held.unread) {
            return Some((PostMark::Unsynced, Some(Until::Heard(held.unread))));
        }
        self.unanswered.take_if(|&mut sync| !core.awaits_answers(sync));
        let is_covered = held.way == Way::History || held.at.is_some();
        let sync = self.unanswered.filter(|_| !is_covered && content.author != core.key())?;
        Some((PostMark::Unsynced, Some(Until::Synced(sync))))
    }

    /// One author's excess must not push out what others have posted.
    fn has_room(&self, held: &Held, until: Until) -> bool {
        let is_excess =
            |until| matches!(until, Until::Turn(_) | Until::Placed(_) | Until::Heard(_));
        let author = held.message.content.author;
        let theirs = (self.provisional.iter())
            .filter(|(other, until)| is_excess(*until) && other.message.content.author == author);
        !is_excess(until) || theirs.count() < LATE_POSTS_OF_ONE
    }

    /// Those that are to be judged again now, oldest first.
    pub fn take_due(&mut self, core: &mut Core, fold: &Fold) -> Vec<Held> {
        if self.provisional.is_empty() {
            return Vec::new();
        }
        self.list_silencings(&fold.authority, core.io.now);
        let mut is_due = |until| match until {
            Until::Synced(sync) => {
                core.io.look_again();
                !core.awaits_answers(sync)
            }
            Until::Heard(relays) => {
                core.io.look_again();
                hears_any(core, relays)
            }
            Until::Decided(event) => {
                let waiting = self.silencings.iter().find(|(it, _)| it.id() == event);
                waiting.is_none_or(|&(_, until)| until < Duration::MAX && core.io.due(until))
            }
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

fn hears_any(core: &Core, relays: RelaySet) -> bool {
    !(core.net.hearing(Topic::Chat) & relays).is_empty()
}
