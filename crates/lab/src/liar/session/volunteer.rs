//! What a liar sends although nobody has just published it.

use std::time::Duration;

use folkmoot_protocol::wire::ShortId;

use super::{Session, To, active};
use crate::liar::lie::{mix, quota};
use crate::liar::{Liar, Trick, frames};

impl Session {
    /// Queues one second's replays and invented ids.
    pub(super) fn volunteer(&mut self, liar: &mut Liar, now: Duration) {
        let second = now.as_secs();
        let mut forged = Vec::new();
        for (index, lie) in active(&self.lies, &liar.lies, now) {
            for (&name, subscription) in self.subscriptions.iter().filter(|(_, known)| known.live) {
                let mut ids = Vec::new();
                let mut oldest = second;
                match lie.trick {
                    Trick::Replay { per_s } => {
                        let wanted = |tag| subscription.addresses.binary_search(tag).is_ok();
                        let picks = liar.hoard.picks(lie, per_s, second);
                        for old in picks.filter(|old| old.addresses.iter().any(wanted)) {
                            if subscription.wants_ids {
                                ids.push(old.id);
                                oldest = oldest.min(old.created_at);
                            } else {
                                forged.push((index, frames::event(name, &old.json)));
                            }
                        }
                    }
                    Trick::Withhold { invented_per_s, .. } if subscription.wants_ids => {
                        let seed = mix(lie.salt ^ second);
                        ids.extend((0..quota(invented_per_s, second)).map(|nth| {
                            ShortId(std::array::from_fn(|i| mix(mix(seed ^ nth) ^ i as u64) as u8))
                        }));
                    }
                    _ => {}
                }
                if !ids.is_empty() {
                    forged.push((index, frames::have(name, &ids, oldest)));
                }
            }
        }
        for (index, frame) in forged {
            liar.fired[index] += 1;
            self.hold(now, To::Client, frame);
        }
    }
}
