//! How a search ended, and whether enough relays have answered it.
//!
//! A caller says what it [needs](Need), and counts no relays itself. Whether some dates of a channel are whole is a harder
//! question, which `verdict` answers.

use std::time::Duration;

use super::{Net, RelayId, RelaySet, saved_acks_among};

/// Whose answers it takes to be sure that nothing was missed. That depends on how widely the thing was stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// More relays than can lie.
    Honest,
    /// As many as a sender must be caught up with.
    Quorum,
    Majority,
    /// A quorum, with enough relays that kept their disks to have all that a majority has stored and any relay still has.
    Witnessed,
    /// A quorum, and so many that the others could not have saved a message by themselves.
    Savers,
}

impl Net {
    /// The fewest relays that can meet a need.
    pub fn fewest(&self, need: Need) -> usize {
        match need {
            Need::Honest => self.most_liars() + 1,
            Need::Quorum | Need::Witnessed => self.quorum,
            Need::Majority => self.majority(),
            Need::Savers => {
                (self.count() + 1).saturating_sub(saved_acks_among(self.count())).max(self.quorum)
            }
        }
    }

    pub fn suffice(&self, relays: RelaySet, need: Need) -> bool {
        relays.len() >= self.fewest(need)
            && (need != Need::Witnessed
                || self.quorum < self.majority()
                || relays == self.listed
                || self.has_enough_witnesses_among(relays))
    }
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Found {
    pub began: Duration,
    /// The relays that answered in full, and whose answers count.
    pub(super) answered: RelaySet,
    /// The same of the relays that are read but whose answers do not count, which are the former ones.
    pub(super) former_answered: RelaySet,
    /// The relays that refused, or that could not show all that they had.
    pub failed: RelaySet,
    /// Those that had more in one second than they could list, or more for a page than they could send in time.
    pub truncated: RelaySet,
    /// The relays that listed anything. For a proof, those that showed the event.
    pub holders: RelaySet,
    /// For a page, the second at which to go on, if there may be more.
    pub next: Option<u64>,
    /// The relays that say there is more, and the former ones that do.
    pub continuing: RelaySet,
    pub former_continuing: RelaySet,
    /// Those whose own pages ended about where this one does, or sooner. The others could have gone much further.
    pub pacing: RelaySet,
}

impl Found {
    pub fn meets(&self, need: Need, net: &Net) -> bool {
        net.suffice(self.answered, need)
    }

    /// Whether a relay, listed or former, has answered in full.
    pub fn is_from(&self, relay: RelayId) -> bool {
        self.heard(relay.into()).contains(relay)
    }

    /// Those of these relays, listed or former, that have.
    pub fn heard(&self, relays: RelaySet) -> RelaySet {
        relays & (self.answered | self.former_answered)
    }

    /// Those that have not.
    pub fn silent(&self, relays: RelaySet) -> RelaySet {
        relays - self.heard(relays)
    }

    /// Whether no relay that counts has answered.
    pub fn is_unanswered(&self) -> bool {
        self.answered.is_empty()
    }

    /// The relays that count, and have said that they hold nothing of the kind.
    pub fn lacking(&self) -> RelaySet {
        self.answered - self.holders
    }

    /// As if these relays had not answered.
    pub fn without(self, relays: RelaySet) -> Self {
        let (answered, former_answered) = (self.answered - relays, self.former_answered - relays);
        Self { answered, former_answered, ..self }
    }

    /// As if the relays that say there is more had not answered.
    pub fn exhausted(self) -> Self {
        self.without(self.continuing | self.former_continuing)
    }

    /// As if these relays had answered, since they have on another occasion.
    pub fn with(self, relays: RelaySet, net: &Net) -> Self {
        let answered = self.answered | (relays & net.all());
        Self { answered, former_answered: self.former_answered | (relays & net.former()), ..self }
    }
}
