//! Telling a primary that drops envelopes from one that is slow, or that their author passed over.
//!
//! A clock cannot tell a relay that has stalled from one that drops. A sync can, since its answer comes after all that the
//! relay had for us. And any member can post to some relays alone, so it takes several authors to convict one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use folkmoot_feeds::{Key, ShortId};

use crate::arrivals::Arrivals;
use crate::{Class, RelayId};

/// Late envelopes that may wait for one relay to be asked about them.
const MAX_DOUBTS: usize = 256;

/// It takes six authors. An idle member has only the staff's events to judge by, and those are few, so there it takes any two.
const CONVICTING_WEIGHT: u32 = 6;
const RARE_WEIGHT: u32 = 3;

/// One signer's events within this time count as one. A demotion and its rotation go out together, behind their keys, so they
/// are late together wherever the signer's line is slow.
const ONE_BURST: Duration = Duration::from_secs(1);

/// So many envelopes in time make up for one author, who may have been cut off from that relay.
const PROMPT_PER_AUTHOR: u32 = 16;

/// An envelope that the primary owed, and that came from another relay.
#[derive(Debug, Clone, Copy)]
pub struct Doubt {
    pub id: ShortId,
    pub author: Key,
    pub class: Class,
    pub is_rare: bool,
    pub since: Duration,
}

#[derive(Debug, Default)]
struct Case {
    /// The oldest first.
    doubts: VecDeque<Doubt>,
    /// The authors of what it has dropped, with their weights. The oldest first.
    authors: VecDeque<(Key, u32)>,
    prompt: u32,
    /// The last rare one that counted.
    burst: Option<Doubt>,
}

#[derive(Debug, Default)]
pub struct Drops(BTreeMap<RelayId, Case>);

impl Drops {
    /// Returns whether the relay had nothing else to be asked about.
    pub fn doubt(&mut self, relay: RelayId, doubt: Doubt) -> bool {
        let doubts = &mut self.0.entry(relay).or_default().doubts;
        doubts.extend((doubts.len() < MAX_DOUBTS).then_some(doubt));
        doubts.len() == 1
    }

    /// When the oldest doubt arose that the relay has not settled by sending the envelope.
    pub fn oldest(&mut self, relay: RelayId, arrivals: &Arrivals) -> Option<Duration> {
        let doubts = &mut self.0.get_mut(&relay)?.doubts;
        while doubts.pop_front_if(|doubt| !arrivals.has_come_without(&doubt.id, relay)).is_some() {}
        Some(doubts.front()?.since)
    }

    /// The doubts that had arisen by then.
    pub fn take_until(&mut self, relay: RelayId, time: Duration) -> Vec<Doubt> {
        let doubts = &mut self.0.entry(relay).or_default().doubts;
        let due = doubts.partition_point(|doubt| doubt.since <= time);
        doubts.drain(..due).collect()
    }

    /// For what a relay that has lost its connection can no longer send.
    pub fn forget(&mut self, relay: RelayId) {
        self.0.entry(relay).and_modify(|case| case.doubts.clear());
    }

    /// The relay has answered a sync without having sent this. Returns whether that convicts it.
    pub fn count(&mut self, relay: RelayId, dropped: &Doubt) -> bool {
        let Case { authors, burst, .. } = self.0.entry(relay).or_default();
        let is_same_burst = burst.is_some_and(|first| {
            first.author == dropped.author && dropped.since < first.since + ONE_BURST
        });
        if dropped.is_rare && !is_same_burst {
            *burst = Some(*dropped);
            authors.push_back((dropped.author, RARE_WEIGHT));
        } else if authors.iter().all(|(author, _)| *author != dropped.author) {
            authors.push_back((dropped.author, 1));
        }
        authors.iter().map(|(_, weight)| weight).sum::<u32>() >= CONVICTING_WEIGHT
    }

    /// Starts a convicted relay's case afresh.
    pub fn close(&mut self, relay: RelayId) {
        self.0.remove(&relay);
    }

    /// The primary has sent an envelope in time.
    pub fn count_prompt(&mut self, relay: RelayId) {
        let Some(case) = self.0.get_mut(&relay) else { return };
        case.prompt = case.prompt.wrapping_add(1);
        case.authors.pop_front_if(|_| case.prompt.is_multiple_of(PROMPT_PER_AUTHOR));
    }
}
