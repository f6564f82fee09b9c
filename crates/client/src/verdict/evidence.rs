//! What the verdict goes by. Relays are named by their URLs, and dates are Unix seconds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use folkmoot_protocol::ids::MemberKey;

use crate::limits::{DATE_AHEAD_S, SAVED_ACKS};

#[derive(Debug, Clone, Default)]
pub struct Evidence {
    /// Nothing older is wanted: it was before the channel or the reader, or it has expired.
    pub since: u64,
    pub lists: Vec<Listing>,
    /// Every relay that any of the lists names.
    pub relays: BTreeMap<String, Relay>,
    pub tallies: Vec<Checked>,
    pub accepted: Vec<Accepted>,
}

/// A list of relays, and the dates of the messages that it can have saved.
#[derive(Debug, Clone)]
pub struct Listing {
    pub seconds: RangeInclusive<u64>,
    pub relays: Vec<Listed>,
}

#[derive(Debug, Clone)]
pub struct Listed {
    pub url: String,
    /// Since when it has been on the owner's lists without a break. A store that had begun by then has lost nothing of this one's.
    pub since: u64,
    pub handover: Option<Handover>,
}

impl Listed {
    pub fn new(url: String, handover: Option<Handover>) -> Self {
        Self { url, since: 0, handover }
    }
}

/// The owner has retired a relay, once what it held had been copied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Handover {
    /// The place among [`Evidence::lists`] of those that were given the copy. It is after that of any list which hands over to it.
    pub to: usize,
    pub at: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum State {
    /// In full.
    Answered,
    /// It has answered, but without its earlier data, and nobody has yet made up for that. Its disk may still come back.
    Emptied,
    #[default]
    Silent,
    /// It has not been asked since this second, or is not expected to answer.
    Gone(u64),
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Relay {
    pub state: State,
    /// When its store replaced another, or 0 if it never has: the later of its own word and of the log's.
    pub began: u64,
    /// Its own word alone, which tells that store from any other.
    pub says_began: u64,
    /// The store began as a copy that had all that was dated before this second,
    pub restored_before: u64,
    /// except that the copy was of a store which had itself begun empty then.
    pub wiped: u64,
}

/// A tally, once its ids have been looked for.
#[derive(Debug, Clone)]
pub struct Checked {
    pub signer: MemberKey,
    /// Any member's tally can account for relays. Only one by staff can show that something of these dates is missing.
    pub shows_loss: Option<RangeInclusive<u64>>,
    pub read: Vec<(String, RangeInclusive<u64>)>,
    /// The same for stores that began after those dates, and before the owner accepted their loss.
    pub read_after_loss: Vec<(String, RangeInclusive<u64>)>,
    /// The dates of the ids that were not found.
    pub missing: Vec<u64>,
}

/// The owner's word that the community goes on without whatever it had lost of these dates.
#[derive(Debug, Clone)]
pub struct Accepted {
    pub seconds: RangeInclusive<u64>,
    /// The relays that she then listed, and when that was. They have all that is left.
    pub heirs: Handover,
}

/// How many of so many listed relays must acknowledge a message for it to be saved.
pub fn saved_acks_among(relays: usize) -> usize {
    SAVED_ACKS.min(relays / 2 + 1)
}

/// The first date of which a store that began in this second has all that its relay acknowledged. A post can be dated ahead.
fn first_date_after(began: u64) -> u64 {
    if began == 0 { 0 } else { began.saturating_add(DATE_AHEAD_S + 1) }
}

impl Relay {
    /// The first date from which its present store has all that the relay ever acknowledged.
    pub fn answers_from(&self) -> u64 {
        first_date_after(self.began)
    }

    /// All the dates of which it has that, in order.
    pub fn answers_for(&self) -> impl Iterator<Item = RangeInclusive<u64>> + use<> {
        let copied = self.restored_before.min(self.answers_from()).checked_sub(1);
        let copied = copied.map(|last| first_date_after(self.wiped)..=last);
        copied.into_iter().chain([self.answers_from()..=u64::MAX]).filter(|it| !it.is_empty())
    }

    /// Whether its store still has what the relay held in this second.
    pub fn has_kept(&self, second: u64) -> bool {
        second >= self.wiped && !(self.restored_before..self.began).contains(&second)
    }

    /// As it stands for messages that it was given after this second.
    pub fn after(self, second: u64) -> Self {
        let later = |began| if began > second { began } else { 0 };
        Self { began: later(self.began), wiped: later(self.wiped), ..self }
    }

    /// Whether its store began without a message of this date that it was given then, or in the second `copied_at`.
    pub(super) fn began_without(&self, date: u64, copied_at: Option<u64>) -> bool {
        match copied_at {
            Some(at) => !self.has_kept(at),
            None => !self.answers_for().any(|dates| dates.contains(&date)),
        }
    }

    /// When it last lost anything.
    pub(super) fn lost_at(&self) -> u64 {
        if let State::Gone(at) = self.state { at.max(self.began) } else { self.began }
    }
}

impl Checked {
    /// From its first missing id to its last.
    pub(super) fn lacking(&self) -> Option<RangeInclusive<u64>> {
        Some(*self.missing.iter().min()?..=*self.missing.iter().max()?)
    }
}

impl Evidence {
    pub(super) fn relay(&self, url: &str) -> Relay {
        self.relays.get(url).copied().unwrap_or_default()
    }

    /// The seconds at which a list or a store begins or ends to matter.
    pub(super) fn edges(&self) -> BTreeSet<u64> {
        let stores = self.relays.values().flat_map(Relay::answers_for).flat_map(|it| edges_of(&it));
        let lists = self.lists.iter().flat_map(|list| edges_of(&list.seconds));
        stores.chain(lists).chain([self.since]).collect()
    }
}

pub(super) fn edges_of(seconds: &RangeInclusive<u64>) -> [u64; 2] {
    [*seconds.start(), seconds.end().saturating_add(1)]
}
