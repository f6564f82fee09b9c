//! What a liar does to the real relay's NIP-01 frames, and the parts of that which hold for its records too.

use std::time::Duration;

use folkmoot_client::Frame;
use folkmoot_feeds::ShortId;
use folkmoot_protocol::wire::FromRelay;

use super::{SECOND, Session, Sort, To, active};
use crate::liar::{Liar, Trick, frames};

/// How long a colluding relay makes everyone else wait: long enough for its insider to answer an event first.
const HEAD_START: Duration = Duration::from_millis(500);

/// What becomes of one frame or record from the relay.
pub(super) struct Answer {
    pub now: Duration,
    pub release: Duration,
    /// These go out at once.
    pub before: Vec<Frame>,
    pub fate: Fate,
}

#[derive(PartialEq)]
pub(super) enum Fate {
    Kept,
    Dropped,
    Replaced(Frame),
}

/// A whole event on its way to the client, in either encoding.
pub(super) trait Whole {
    fn created_at(&self) -> Option<u64>;

    /// A damaged copy. `way` picks the field.
    fn damaged(&self, way: f64) -> Option<Frame>;

    /// Its id alone, if the encoding allows that.
    fn announcement(&self, id: ShortId) -> Option<Frame>;
}

struct Json<'a> {
    subscription: u64,
    json: &'a str,
}

impl Whole for Json<'_> {
    fn created_at(&self) -> Option<u64> {
        frames::created_at(self.json)
    }

    fn damaged(&self, way: f64) -> Option<Frame> {
        Some(Frame::Text(
            frames::event(self.subscription, &frames::damaged(self.json, way)?).into(),
        ))
    }

    fn announcement(&self, _: ShortId) -> Option<Frame> {
        None
    }
}

impl Answer {
    pub fn new(now: Duration) -> Self {
        Self { now, release: now, before: Vec::new(), fate: Fate::Kept }
    }

    pub fn is_untouched(&self) -> bool {
        self.release == self.now && self.before.is_empty() && self.fate == Fate::Kept
    }
}

impl Session {
    /// Says whether the frame passes.
    pub fn handle_relay_text(&mut self, liar: &mut Liar, now: Duration, frame: &str) -> bool {
        if !self.reads_answers {
            return true;
        }
        let (mut answer, original) = (Answer::new(now), || Frame::Text(frame.into()));
        match FromRelay::parse(frame) {
            Some(FromRelay::Event { subscription, json }) => {
                if let Some(id) = frames::event_id(json) {
                    self.event(
                        liar,
                        &mut answer,
                        subscription,
                        id.short(),
                        &Json { subscription, json },
                    );
                }
            }
            Some(FromRelay::EndOfStored { subscription }) => self.end(&mut answer, subscription),
            Some(FromRelay::Closed { subscription, .. }) => {
                self.subscriptions.remove(&subscription);
            }
            Some(FromRelay::Ok { .. }) => self.repeat(liar, &mut answer, original),
            _ => {}
        }
        self.drip(liar, &mut answer, || frame.len());
        let passes = answer.is_untouched();
        if !passes {
            self.queue(answer, original);
        }
        passes
    }

    pub(super) fn event(
        &mut self,
        liar: &mut Liar,
        answer: &mut Answer,
        number: u64,
        id: ShortId,
        event: &impl Whole,
    ) {
        if self.hides(liar, answer.now, number, id, event.created_at()) {
            answer.fate = Fate::Dropped;
            return;
        }
        let sort = self.subscriptions.get(&number).map(|known| known.sort);
        let announcement = || event.announcement(id).filter(|_| sort != Some(Sort::Fetch));
        let mut wait = Duration::ZERO;
        for (index, lie) in active(&self.lies, &liar.lies, answer.now) {
            let is_new = |max: Duration| {
                event
                    .created_at()
                    .is_some_and(|at| Duration::from_secs(at) + SECOND + max > answer.now)
            };
            match lie.trick {
                Trick::Withhold { share, .. } if lie.picks(id, share) => {
                    liar.fired[index] += 1;
                    answer.fate = announcement().map_or(Fate::Dropped, Fate::Replaced);
                    break;
                }
                Trick::Stall { .. } => match announcement() {
                    Some(announcement) => answer.fate = Fate::Replaced(announcement),
                    None => continue,
                },
                Trick::Delay { share, max } if lie.picks(id, share) && is_new(max) => {
                    wait += max.mul_f64(lie.draw(id, 1));
                }
                Trick::CorruptFirst { share } if lie.picks(id, share) => {
                    answer.before.extend(event.damaged(lie.draw(id, 1)));
                }
                Trick::Substitute { share } if lie.picks(id, share) => {
                    answer.before.extend(announcement());
                    answer.fate =
                        event.damaged(lie.draw(id, 1)).map_or(Fate::Dropped, Fate::Replaced);
                }
                _ => continue,
            }
            liar.fired[index] += 1;
        }
        self.shuffle(liar, answer, number, id);
        answer.release += wait;
    }

    /// The stored events of a subscription, or all those of a request, have been sent.
    pub(super) fn end(&mut self, answer: &mut Answer, number: u64) {
        if let Some(subscription) = self.subscriptions.get_mut(&number) {
            subscription.live = true;
            answer.release = answer.release.max(subscription.ends_at);
            if std::mem::take(&mut subscription.hide_end) {
                answer.fate = Fate::Dropped;
            }
        }
    }

    /// Sends an acknowledgement three times, if that is among the lies.
    pub(super) fn repeat(
        &self,
        liar: &mut Liar,
        answer: &mut Answer,
        original: impl Fn() -> Frame,
    ) {
        for (index, lie) in active(&self.lies, &liar.lies, answer.now) {
            if matches!(lie.trick, Trick::RepeatAcks) {
                answer.before.extend([original(), original()]);
                liar.fired[index] += 1;
            }
        }
    }

    /// Whether the liar pretends not to have an event, be it asked for the event or for its id. An id has no date.
    pub(super) fn hides(
        &self,
        liar: &mut Liar,
        now: Duration,
        number: u64,
        id: ShortId,
        created_at: Option<u64>,
    ) -> bool {
        let known = self.subscriptions.get(&number);
        let live = known.is_none_or(|known| known.live);
        let hider = active(&self.lies, &liar.lies, now).find(|(_, lie)| match lie.trick {
            Trick::Discard { share } => lie.toward.is_some() && lie.picks(id, share),
            Trick::Censor { .. } => lie.toward.is_some() && liar.marked.contains(&id),
            Trick::OldView { newest } => {
                live || known.is_some_and(|known| known.sort == Sort::Feed)
                    || created_at.is_some_and(|at| at > newest)
            }
            Trick::Truncate { share } => lie.picks(id, share) && !live,
            _ => false,
        });
        hider.map(|(index, _)| liar.fired[index] += 1).is_some()
    }

    /// Applies the waits that lose nothing: whatever says that an event has been sent still comes after it.
    pub(super) fn shuffle(
        &mut self,
        liar: &mut Liar,
        answer: &mut Answer,
        number: u64,
        id: ShortId,
    ) {
        for (index, lie) in active(&self.lies, &liar.lies, answer.now) {
            answer.release += match &lie.trick {
                Trick::Reorder { max } => max.mul_f64(lie.draw(id, self.salt)),
                Trick::Collude { with } if self.member.is_none_or(|me| !with.contains(&me)) => {
                    HEAD_START
                }
                _ => continue,
            };
            liar.fired[index] += 1;
        }
        if let Some(known) = self.subscriptions.get_mut(&number) {
            answer.release = answer.release.max(known.starts_at);
            known.ends_at = known.ends_at.max(answer.release);
        }
    }

    pub(super) fn drip(&mut self, liar: &mut Liar, answer: &mut Answer, bytes: impl Fn() -> usize) {
        for (index, lie) in active(&self.lies, &liar.lies, answer.now) {
            if let Trick::Drip { bytes_per_s } = lie.trick
                && answer.fate != Fate::Dropped
            {
                let takes = Duration::try_from_secs_f64(bytes() as f64 / bytes_per_s);
                let done = self
                    .dripping_until
                    .max(answer.now)
                    .saturating_add(takes.unwrap_or(Duration::MAX));
                self.dripping_until = done.min(lie.during.end);
                answer.release = answer.release.max(self.dripping_until);
                liar.fired[index] += 1;
            }
        }
    }

    pub(super) fn queue(&mut self, answer: Answer, original: impl FnOnce() -> Frame) {
        let Answer { now, release, before, fate } = answer;
        before.into_iter().for_each(|extra| self.hold(now, To::Client, extra));
        match fate {
            Fate::Kept => self.hold(release, To::Client, original()),
            Fate::Replaced(frame) => self.hold(release, To::Client, frame),
            Fate::Dropped => {}
        }
    }
}
