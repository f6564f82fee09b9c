//! What a liar sends although nobody has just published it.

use std::time::Duration;

use folkmoot_client::Frame;
use folkmoot_feeds::{Envelope, Reply, ShortId};

use super::{Session, Sort, Subscription, To, active};
use crate::liar::lie::{mix, quota};
use crate::liar::{Liar, Lie, Trick, forge, frames};

impl Session {
    /// Queues one second's replays, forgeries and invented ids.
    pub(super) fn volunteer(&mut self, liar: &mut Liar, now: Duration) {
        let mut forged = Vec::new();
        for (index, lie) in active(&self.lies, &liar.lies, now) {
            for (&number, subscription) in &self.subscriptions {
                if subscription.live || subscription.sort == Sort::Feed {
                    let target = Target { number, subscription };
                    let frames = target.forgeries(liar, lie, now.as_secs());
                    forged.extend(frames.into_iter().map(|frame| (index, frame)));
                }
            }
        }
        for (index, frame) in forged {
            liar.fired[index] += 1;
            self.hold(now, To::Client, frame);
        }
    }
}

/// A feed, or a subscription that is live.
struct Target<'a> {
    number: u64,
    subscription: &'a Subscription,
}

impl Target<'_> {
    fn forgeries(&self, liar: &Liar, lie: &Lie, second: u64) -> Vec<Frame> {
        let (seed, wants_ids) = (mix(lie.salt ^ second), self.subscription.wants_ids);
        let invented = |per_s| self.ids(forge::invented_ids(seed, quota(per_s, second)));
        match lie.trick {
            Trick::Replay { per_s } => {
                let picks = liar
                    .replay_buffer
                    .picks(lie, per_s, second)
                    .filter(|old| self.matches(&old.envelope));
                match wants_ids {
                    true => self.ids(picks.map(|old| old.id).collect()),
                    false => picks.filter_map(|old| self.event(old.envelope.clone())).collect(),
                }
            }
            Trick::Withhold { invented_per_s, .. } if wants_ids => invented(invented_per_s),
            Trick::Invent { per_s } => invented(per_s),
            Trick::Impersonate { per_s } => {
                let models: Vec<_> =
                    liar.replay_buffer.newest().filter(|model| self.matches(model)).collect();
                let forgeries = models.iter().cycle().zip(0..quota(per_s, second));
                forgeries
                    .filter_map(|(model, nth)| self.event(forge::rubbish(model, seed ^ nth)))
                    .collect()
            }
            Trick::FalseIncarnations if self.subscription.sort == Sort::Feed => {
                vec![forge::message(&forge::false_opening(self.number as u32, second, seed))]
            }
            _ => Vec::new(),
        }
    }

    fn matches(&self, envelope: &Envelope) -> bool {
        envelope
            .addresses
            .iter()
            .any(|address| self.subscription.addresses.binary_search(address).is_ok())
    }

    fn event(&self, envelope: Envelope) -> Option<Frame> {
        Some(match self.subscription.sort {
            Sort::Nip01 => Frame::Text(frames::event(self.number, &envelope.to_json()?).into()),
            _ => forge::message(&Reply::Event { number: self.number as u32, envelope }),
        })
    }

    fn ids(&self, ids: Vec<ShortId>) -> Vec<Frame> {
        let sends = !ids.is_empty() && self.subscription.sort == Sort::Feed;
        Vec::from_iter(
            sends.then(|| forge::message(&Reply::Ids { number: self.number as u32, ids })),
        )
    }
}
