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
    pub relays: Vec<(String, Option<Handover>)>,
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
    /// The store is taken to have begun with all that was dated before this second.
    pub restored_before: u64,
}

/// A tally, once its ids have been looked for.
#[derive(Debug, Clone)]
pub struct Checked {
    pub signer: MemberKey,
    /// Any member's tally can account for relays. Only one by staff can show that something is missing.
    pub is_staff: bool,
    pub read: Vec<(String, RangeInclusive<u64>)>,
    /// The dates of the ids that were not found.
    pub missing: Vec<u64>,
}

/// The owner's word that the community goes on without whatever it had lost of these dates.
#[derive(Debug, Clone)]
pub struct Accepted {
    pub seconds: RangeInclusive<u64>,
    pub given_at: u64,
}

/// How many of so many listed relays must acknowledge a message for it to be saved.
pub fn saved_acks_among(relays: usize) -> usize {
    SAVED_ACKS.min(relays / 2 + 1)
}

impl Relay {
    /// The first date of which its present store has all that the relay ever acknowledged.
    pub fn answers_from(&self) -> u64 {
        if self.began == 0 { 0 } else { self.began.saturating_add(DATE_AHEAD_S + 1) }
    }

    /// Whether its store began without a message of this date that it was given then, or in the second `copied_at`.
    pub(super) fn began_without(&self, date: u64, copied_at: Option<u64>) -> bool {
        match copied_at {
            Some(at) => (self.restored_before..self.began).contains(&at),
            None => (self.restored_before..self.answers_from()).contains(&date),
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
        let stores = self.relays.values().flat_map(|it| [it.restored_before, it.answers_from()]);
        let lists = self.lists.iter().flat_map(|list| edges_of(&list.seconds));
        stores.chain(lists).chain([self.since]).collect()
    }
}

pub(super) fn edges_of(seconds: &RangeInclusive<u64>) -> [u64; 2] {
    [*seconds.start(), seconds.end().saturating_add(1)]
}
