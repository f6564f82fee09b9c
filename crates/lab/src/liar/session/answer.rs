//! What a liar does to the real relay's frames.

use std::time::Duration;

use folkmoot_protocol::wire::{FromRelay, ShortId};

use super::{SECOND, Session, To, active};
use crate::liar::{Liar, Trick, frames};

/// How long a colluding relay makes everyone else wait: long enough for its insider to answer an event first.
const HEAD_START: Duration = Duration::from_millis(500);

/// What becomes of one frame from the relay.
struct Answer {
    now: Duration,
    release: Duration,
    before: Vec<String>,
    instead: Option<String>,
}

impl Session {
    /// Says whether the frame passes.
    pub fn handle_relay_frame(&mut self, liar: &mut Liar, now: Duration, frame: &str) -> bool {
        if !self.reads_answers {
            return true;
        }
        let mut answer = Answer { now, release: now, before: Vec::new(), instead: None };
        let keep = match FromRelay::parse(frame) {
            Some(FromRelay::Event { subscription, json }) => frames::event_id(json)
                .is_none_or(|id| self.event(liar, &mut answer, subscription, id.short(), json)),
            Some(FromRelay::Have { subscription, ids, oldest }) => {
                self.have(liar, &mut answer, subscription, ids, oldest)
            }
            Some(FromRelay::EndOfStored { subscription }) => {
                self.subscriptions.get_mut(&subscription).is_none_or(|subscription| {
                    subscription.live = true;
                    answer.release = now.max(subscription.ends_at);
                    !std::mem::take(&mut subscription.hide_end)
                })
            }
            Some(FromRelay::Closed { subscription, .. }) => {
                self.subscriptions.remove(&subscription);
                true
            }
            Some(FromRelay::Ok { .. }) => {
                for (index, lie) in active(&self.lies, &liar.lies, now) {
                    if matches!(lie.trick, Trick::RepeatAcks) {
                        answer.before.extend([frame.to_owned(), frame.to_owned()]);
                        liar.fired[index] += 1;
                    }
                }
                true
            }
            None => true,
        };
        keep && self.send(liar, answer, frame)
    }

    fn event(
        &mut self,
        liar: &mut Liar,
        answer: &mut Answer,
        subscription: u64,
        id: ShortId,
        json: &str,
    ) -> bool {
        if self.hides(liar, answer.now, subscription, id) {
            return false;
        }
        for (index, lie) in active(&self.lies, &liar.lies, answer.now) {
            let is_new = |max: Duration| {
                frames::created_at(json)
                    .is_some_and(|at| Duration::from_secs(at) + SECOND + max > answer.now)
            };
            match lie.trick {
                Trick::Withhold { share, .. } if lie.picks(id, share) => {
                    liar.fired[index] += 1;
                    return false;
                }
                Trick::Delay { share, max } if lie.picks(id, share) && is_new(max) => {
                    answer.release += max.mul_f64(lie.draw(id, 1));
                }
                Trick::CorruptFirst { share } if lie.picks(id, share) => {
                    let copy = frames::damaged(json, lie.draw(id, 1));
                    answer.before.extend(copy.map(|copy| frames::event(subscription, &copy)));
                }
                _ => continue,
            }
            liar.fired[index] += 1;
        }
        self.shuffle(liar, answer, subscription, id);
        true
    }

    fn have(
        &mut self,
        liar: &mut Liar,
        answer: &mut Answer,
        subscription: u64,
        mut ids: Vec<ShortId>,
        oldest: u64,
    ) -> bool {
        let announced = ids.len();
        ids.retain(|&id| !self.hides(liar, answer.now, subscription, id));
        let Some(&first) = ids.first() else { return announced == 0 };
        if ids.len() < announced {
            answer.instead = Some(frames::have(subscription, &ids, oldest));
        }
        self.shuffle(liar, answer, subscription, first);
        true
    }

    /// Whether the liar pretends not to have an event, be it asked for the event or for its id.
    fn hides(&self, liar: &mut Liar, now: Duration, subscription: u64, id: ShortId) -> bool {
        let live = || self.subscriptions.get(&subscription).is_none_or(|known| known.live);
        let hider = active(&self.lies, &liar.lies, now).find(|(_, lie)| match lie.trick {
            Trick::Discard { share } => lie.toward.is_some() && lie.picks(id, share),
            Trick::Censor { .. } => lie.toward.is_some() && liar.marked.contains(&id),
            Trick::OldView { .. } => live(),
            Trick::Truncate { share } => lie.picks(id, share) && !live(),
            _ => false,
        });
        hider.map(|(index, _)| liar.fired[index] += 1).is_some()
    }

    /// Applies the waits that lose nothing: a stored answer still ends after its last event.
    fn shuffle(&mut self, liar: &mut Liar, answer: &mut Answer, subscription: u64, id: ShortId) {
        let mut wait = Duration::ZERO;
        for (index, lie) in active(&self.lies, &liar.lies, answer.now) {
            wait += match &lie.trick {
                Trick::Reorder { max } => max.mul_f64(lie.draw(id, self.salt)),
                Trick::Collude { with } if self.member.is_none_or(|me| !with.contains(&me)) => {
                    HEAD_START
                }
                _ => continue,
            };
            liar.fired[index] += 1;
        }
        if !wait.is_zero() {
            answer.release += wait;
            if let Some(known) = self.subscriptions.get_mut(&subscription) {
                known.ends_at = known.ends_at.max(answer.now + wait);
            }
        }
    }

    /// Queues an answer, unless `frame` can simply pass.
    fn send(&mut self, liar: &mut Liar, answer: Answer, frame: &str) -> bool {
        let Answer { now, mut release, before, instead } = answer;
        for (index, lie) in active(&self.lies, &liar.lies, now) {
            if let Trick::Drip { bytes_per_s } = lie.trick {
                let takes = Duration::try_from_secs_f64(frame.len() as f64 / bytes_per_s);
                let done =
                    self.dripping_until.max(now).saturating_add(takes.unwrap_or(Duration::MAX));
                self.dripping_until = done.min(lie.during.end);
                release = release.max(self.dripping_until);
                liar.fired[index] += 1;
            }
        }
        before.into_iter().for_each(|extra| self.hold(now, To::Client, extra));
        let passes = release == now && instead.is_none();
        if !passes {
            self.hold(release, To::Client, instead.unwrap_or_else(|| frame.to_owned()));
        }
        passes
    }
}
