//! Which gap to fetch next while nobody is waiting for a page, and when.
//!
//! Each channel's gaps are gone through from the newest to the oldest, again and again. A page that leaves a gap makes
//! the next one wait longer, so a gap that never closes costs little and holds up no other for good.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use folkmoot_pool::{Backoff, Budget};
use folkmoot_protocol::ids::ChannelId;
use rand::Rng;

use crate::GapChange;
use crate::limits::{
    FILL_AGAIN, FILL_AGAIN_IN_VAIN, FILL_AGAIN_SOON, FILL_BYTES, FILL_REQUEST_BYTES,
};
use crate::{Cause, Gap, Gaps};

/// What to fetch.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Fill {
    pub channel: ChannelId,
    pub gap: Gap,
    /// The URLs of the only relays that need to be asked, if the others have been read.
    pub only: Option<Vec<String>>,
}

#[derive(Debug, Default)]
struct Channel {
    gaps: Gaps,
    /// The Unix second that this round has got back to.
    reached: Option<u64>,
    failures: u32,
    due: Duration,
}

#[derive(Debug, Default)]
pub struct Filling {
    channels: BTreeMap<ChannelId, Channel>,
    budget: Budget,
}

impl Filling {
    pub fn is_empty(&self) -> bool {
        self.channels.is_empty()
    }

    pub fn forget(&mut self, id: ChannelId) {
        self.channels.remove(&id);
    }

    /// Whether opening this gap would change nothing.
    pub fn has(&self, id: ChannelId, gap: &Gap) -> bool {
        self.channels.get(&id).is_some_and(|channel| {
            let mut gaps = channel.gaps.clone();
            gaps.apply(&GapChange::Opened(gap.clone()));
            gaps == channel.gaps
        })
    }

    pub fn apply(&mut self, id: ChannelId, change: &GapChange, now: Duration, rng: &mut impl Rng) {
        let channel = self.channels.entry(id).or_default();
        let is_news = channel.gaps.is_empty() || matches!(change, GapChange::Opened(_));
        channel.gaps.apply(change);
        // What nobody has asked for is not fetched unasked.
        channel.gaps.close(&(0..=u64::MAX), |cause| {
            matches!(cause, Cause::Unfetched | Cause::Replaced { .. } | Cause::Unverified)
        });
        if channel.gaps.is_empty() {
            self.channels.remove(&id);
        } else if is_news {
            let backoff = match change {
                GapChange::Opened(_) => FILL_AGAIN,
                GapChange::Fetched { .. } => backoff(&channel.gaps),
            };
            let soon = now + backoff.wait(0, rng);
            channel.due = if channel.due > now { channel.due.min(soon) } else { soon };
            channel.reached = None;
        }
    }

    /// A key has come, which may be the one that some gap waits for.
    pub fn note_key(&mut self, now: Duration, rng: &mut impl Rng) {
        for channel in self.channels.values_mut() {
            if channel
                .gaps
                .iter()
                .any(|gap| matches!(gap.cause, Cause::NoKey | Cause::UnknownAddress))
            {
                channel.due = channel.due.min(now + FILL_AGAIN.wait(channel.failures, rng));
            }
        }
    }

    /// The fill that is due first, and when. `may_answer` says whether it is worth asking for what the relay at a URL holds.
    pub fn next(&self, may_answer: impl Fn(&String) -> bool) -> Option<(Duration, Fill)> {
        let fills = self.channels.iter().filter_map(|(&id, channel)| {
            Some((channel.due, id, channel, channel.next_gap(&may_answer)?))
        });
        let (due, id, channel, gap) = fills.min_by_key(|&(due, ..)| due)?;
        let beside = channel.to_fetch().within(&gap.seconds());
        let is_alone = beside.iter().all(|other| *other == gap || other.is_final());
        let only = match &gap.cause {
            Cause::Unread { relays, .. } if is_alone => Some(relays.clone()),
            _ => None,
        };
        Some((due.max(self.budget.available_at(FILL_BYTES)), Fill { channel: id, gap, only }))
    }

    /// A fill has covered `seconds` and brought so many `bytes`. What it left has been applied.
    pub fn note_filled(
        &mut self,
        (id, seconds): (ChannelId, &RangeInclusive<u64>),
        bytes: usize,
        now: Duration,
        rng: &mut impl Rng,
    ) {
        self.budget.charge(FILL_REQUEST_BYTES + bytes, FILL_BYTES, now);
        let Some(channel) = self.channels.get_mut(&id) else { return };
        channel.reached = Some(*seconds.start());
        let left = channel.gaps.within(seconds);
        if left.is_empty() {
            (channel.due, channel.failures) = (now, 0);
        } else {
            channel.due = now + backoff(&left).wait(channel.failures, rng);
            channel.failures += 1;
        }
    }
}

/// For asking again after a page that has `left` these.
fn backoff(left: &Gaps) -> Backoff {
    let is_lasting = |gap: &Gap| {
        matches!(
            gap.cause,
            Cause::NoKey | Cause::UnknownAddress | Cause::Buried | Cause::Missing { .. }
        )
    };
    let awaits_relays = |gap: &Gap| matches!(gap.cause, Cause::Unread { could_save: true, .. });
    if left.iter().any(is_lasting) {
        FILL_AGAIN_IN_VAIN
    } else if left.iter().all(awaits_relays) {
        FILL_AGAIN_SOON
    } else {
        FILL_AGAIN
    }
}

impl Channel {
    /// One fetch does for all that the same relays have left unread, firm or not.
    fn to_fetch(&self) -> Gaps {
        let alike = self.gaps.iter().cloned().map(|gap| match gap.cause {
            Cause::Unread { relays, .. } => {
                Gap { cause: Cause::Unread { relays, could_save: false }, ..gap }
            }
            _ => gap,
        });
        alike.collect()
    }

    fn next_gap(&self, may_answer: impl Fn(&String) -> bool) -> Option<Gap> {
        let gaps = self.to_fetch();
        let is_hopeful = |gap: &&Gap| match &gap.cause {
            Cause::Unread { relays, .. } => relays.iter().any(&may_answer),
            // Whatever a lost relay turns out to hold is copied to the listed ones, and read there by the next page.
            _ => !gap.is_final(),
        };
        let newest_by = |last: u64| {
            let hopeful = gaps.iter().filter(is_hopeful);
            hopeful.filter_map(|gap| gap.within(&(0..=last))).max_by_key(|gap| gap.until)
        };
        let rest = self.reached.and_then(|reached| newest_by(reached.checked_sub(1)?));
        rest.or_else(|| newest_by(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha20Rng;

    use super::*;

    const HALL: ChannelId = ChannelId([1; 16]);
    const DAY: Duration = Duration::from_secs(86_400);

    fn rng() -> ChaCha20Rng {
        ChaCha20Rng::from_seed([0; 32])
    }

    fn with(gaps: &[Gap]) -> Filling {
        let mut filling = Filling::default();
        for gap in gaps {
            filling.apply(HALL, &GapChange::Opened(gap.clone()), Duration::ZERO, &mut rng());
        }
        filling
    }

    fn unread() -> Gap {
        let cause = Cause::Unread { relays: vec!["wss://slow.example".into()], could_save: false };
        Gap { from: 0, until: 99, cause }
    }

    /// The fills of one day, if each covers ten seconds, brings `bytes`, and leaves its gap if that `stays`.
    fn play(mut filling: Filling, bytes: usize, stays: impl Fn(&Gap) -> bool) -> Vec<Gap> {
        let (mut now, mut asked) = (Duration::ZERO, Vec::new());
        while let Some((due, Fill { gap, .. })) = filling.next(|_| true)
            && due < DAY
        {
            now = now.max(due);
            let seconds = gap.from.max(gap.until.saturating_sub(9))..=gap.until;
            let left = Vec::from_iter(gap.within(&seconds).filter(&stays));
            let change = GapChange::Fetched { seconds: seconds.clone(), left };
            filling.apply(HALL, &change, now, &mut rng());
            filling.note_filled((HALL, &seconds), bytes, now, &mut rng());
            asked.push(gap);
        }
        asked
    }

    #[test]
    fn only_the_unread_relays_are_asked_and_not_while_they_are_down() {
        let filling = with(&[unread()]);
        assert_eq!(filling.next(|_| false), None);
        assert_eq!(filling.next(|_| true).unwrap().1.only, Some(vec!["wss://slow.example".into()]));
    }

    #[test]
    fn relays_that_may_hide_a_saved_message_are_soon_asked_again_however_long_they_were_silent() {
        let cause = Cause::Unread { relays: vec!["wss://slow.example".into()], could_save: true };
        let mut filling = with(&[Gap { cause, ..unread() }]);
        for minute in 1..60 {
            let now = Duration::from_secs(60 * minute);
            filling.note_filled((HALL, &(0..=99)), 0, now, &mut rng());
            assert!(filling.next(|_| true).unwrap().0 < now + Duration::from_secs(30));
        }
    }

    #[test]
    fn every_relay_is_asked_if_those_seconds_lack_something_else_too() {
        let filling = with(&[unread(), Gap { from: 5, until: 6, cause: Cause::Skipped }]);
        assert_eq!(filling.next(|_| true).unwrap().1.only, None);
    }

    #[test]
    fn history_that_nobody_asked_for_is_not_fetched() {
        assert!(with(&Vec::from_iter(Gaps::unfetched())).is_empty());
    }

    #[test]
    fn a_gap_that_never_closes_costs_few_pages_and_holds_up_no_older_one() {
        let stuck = Gap { from: 200, until: 209, cause: Cause::NoKey };
        let filling = with(&[Gap { from: 0, until: 99, cause: Cause::Skipped }, stuck.clone()]);
        let asked = play(filling, 0, |gap| *gap == stuck);
        assert!(asked[1..=10].iter().all(|gap| gap.cause == Cause::Skipped));
        assert!(asked[11..].iter().all(|gap| *gap == stuck) && asked.len() < 100);
    }

    #[test]
    fn an_endless_gap_is_fetched_no_faster_than_the_allowance() {
        let page = 100_000;
        let filling = with(&[Gap { from: 0, until: u64::MAX, cause: Cause::Skipped }]);
        let bytes = play(filling, page, |_| false).len() * page;
        assert!((40_000_000..50_000_000).contains(&bytes), "{bytes}");
    }
}
