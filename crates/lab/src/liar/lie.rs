use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use folkmoot_feeds::ShortId;
use folkmoot_protocol::ids::MemberKey;

#[derive(Debug, Clone)]
pub struct Lie {
    pub trick: Trick,
    pub during: Range<Duration>,
    /// Everyone, if absent.
    pub toward: Option<HashSet<MemberKey>>,
    /// Relays with the same salt pick the same events, so that one never makes up for another.
    pub salt: u64,
}

#[derive(Debug, Clone)]
pub enum Trick {
    /// Acknowledges every event at once, and never stores this share. Toward a group, it also hides from the group
    /// that share of what others publish.
    Discard {
        share: f64,
    },
    /// Acknowledges and drops what these members write. Toward a group, it stores it and hides it from the group.
    Censor {
        authors: HashSet<MemberKey>,
    },
    /// Holds back a share of new events but announces their ids on time, so that it looks the best relay to ask.
    Delay {
        share: f64,
        max: Duration,
    },
    /// Gives each connection its events and ids in an order of its own.
    Reorder {
        max: Duration,
    },
    /// Sends so many old events a second to every subscription that they match.
    Replay {
        per_s: f64,
    },
    /// Answers as if nothing had been published after this Unix second.
    OldView {
        newest: u64,
    },
    /// Leaves a share of the events out of every answer, the same ones however often it is asked.
    Truncate {
        share: f64,
    },
    CorruptFirst {
        share: f64,
    },
    /// Repeats each `OK`, `END` and `SYNCED`.
    RepeatAcks,
    Drip {
        bytes_per_s: f64,
    },
    /// Reads and writes nothing, so the connection stays open and picks up again afterwards.
    BlackHole,
    /// Makes everyone else wait, so that these members see each event first.
    Collude {
        with: HashSet<MemberKey>,
    },
    /// Announces every id, and so many invented ones a second, but never serves this share nor ends a fetch of them.
    Withhold {
        share: f64,
        invented_per_s: f64,
    },
    /// Tries to set its clients' clocks.
    WrongDate {
        ahead_s: i64,
    },
    /// Gives a false offset in this share of the records that have one.
    FalsePositions {
        share: f64,
    },
    /// Opens every feed under an incarnation that never was, and claims another every second.
    FalseIncarnations,
    /// Announces so many invented ids a second on every feed, and adds as many to every page. It answers all fetches.
    Invent {
        per_s: f64,
    },
    /// Announces every event at once and sends none whole, and then makes each fetch wait.
    Stall {
        wait: Duration,
    },
    /// Announces the true ids of a share of the events, and serves only damaged copies of them.
    Substitute {
        share: f64,
    },
    /// Gives the other relays each event as soon as it has it, so that they may get it from here before its sender.
    PassOn,
    /// Sends so many envelopes of rubbish a second on every feed, under the keys and write proofs of recent authors.
    Impersonate {
        per_s: f64,
    },
}

impl Lie {
    pub(super) fn concerns(&self, member: Option<MemberKey>) -> bool {
        self.toward
            .as_ref()
            .is_none_or(|group| member.is_some_and(|member| group.contains(&member)))
    }

    /// Whether it ever touches what a relay sends. If not, a session need not look at those frames.
    pub(super) fn touches_answers(&self) -> bool {
        match self.trick {
            Trick::Discard { .. } | Trick::Censor { .. } => self.toward.is_some(),
            Trick::WrongDate { .. } | Trick::PassOn => false,
            _ => true,
        }
    }

    /// Whether it has something to do every second.
    pub(super) fn ticks(&self) -> bool {
        use Trick::*;
        matches!(
            self.trick,
            Replay { .. }
                | Withhold { .. }
                | OldView { .. }
                | FalseIncarnations
                | Invent { .. }
                | Impersonate { .. }
        )
    }

    pub(super) fn picks(&self, id: ShortId, share: f64) -> bool {
        self.draw(id, 0) < share
    }

    /// A number in `0.0..1.0`, fixed by the event and by `purpose`.
    pub(super) fn draw(&self, id: ShortId, purpose: u64) -> f64 {
        let start = u64::from_le_bytes(std::array::from_fn(|i| id.0[i]));
        (mix(start ^ mix(self.salt ^ mix(purpose))) >> 11) as f64 / (1u64 << 53) as f64
    }
}

/// SplitMix64's finaliser.
pub(super) fn mix(seed: u64) -> u64 {
    let mut x = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// How many of `per_s` a second fall in the Unix second `second`, so that fractions add up.
pub(super) fn quota(per_s: f64, second: u64) -> u64 {
    let second = (second % 1_000_000) as f64;
    ((second + 1.0) * per_s) as u64 - (second * per_s) as u64
}
