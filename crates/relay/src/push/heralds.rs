//! Which write keys may ring in one community, by the word of its staff.

use std::time::Duration;

use foldhash::HashMap;
use folkmoot_feeds::Key;
use folkmoot_feeds::limits::CLOSES_AFTER;
use folkmoot_feeds::push::Gate;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Serialize, Deserialize)]
enum Word {
    /// With the Unix time at which its write key was first heard of.
    Gate(Gate, Duration),
    /// It has handed over, and nothing more that it signs counts. The other one has a gate.
    HandedOver(Key),
}

/// Anyone can name any community, so these may be several that have nothing to do with each other.
#[derive(Debug, Default)]
pub struct Heralds {
    /// How many watches name each.
    named: HashMap<Key, usize>,
    words: HashMap<Key, Word>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Saved(Vec<(Key, Word)>);

/// The word that a watch goes by, if the staff have given one since it was made.
#[derive(Debug, Clone, Copy)]
pub struct Ruling<'a> {
    pub herald: Key,
    pub gate: &'a Gate,
    since: Duration,
}

impl Ruling<'_> {
    pub fn admits(&self, write_key: Key, now: Duration) -> bool {
        self.gate.write_key == write_key
            || self.gate.previous == Some(write_key) && now < self.since + CLOSES_AFTER
    }
}

impl Heralds {
    pub fn name(&mut self, herald: Key) {
        *self.named.entry(herald).or_default() += 1;
    }

    pub fn unname(&mut self, herald: Key) {
        self.named.entry(herald).and_modify(|count| *count -= 1);
        if self.named.get(&herald) == Some(&0) {
            self.named.remove(&herald);
            self.prune();
        }
    }

    pub fn count(&self) -> usize {
        self.named.len()
    }

    pub fn is_empty(&self) -> bool {
        self.named.is_empty()
    }

    fn successor(&self, herald: Key) -> Option<Key> {
        match self.words.get(&herald)? {
            Word::HandedOver(to) => Some(*to),
            Word::Gate(..) => None,
        }
    }

    fn prune(&mut self) {
        let successors = self.named.keys().filter_map(|&herald| self.successor(herald));
        let successors = foldhash::HashSet::from_iter(successors);
        self.words.retain(|key, _| self.named.contains_key(key) || successors.contains(key));
    }

    /// `earlier` are the heralds whose proofs for `by` are right. Returns whether anything has changed.
    pub fn take(&mut self, by: Key, mut gate: Gate, earlier: &[Key], now: Duration) -> bool {
        // An undo can make an earlier herald current again, and the staff then hold both.
        if self.successor(by).is_some_and(|to| !earlier.contains(&to)) {
            return false;
        }
        let is_known = |key: &Key| self.named.contains_key(key) || self.words.contains_key(key);
        let retires = |key: &&Key| **key != by && is_known(key) && self.successor(**key).is_none();
        let retired = Vec::from_iter(earlier.iter().filter(retires).copied());
        if retired.is_empty() && !is_known(&by) {
            return false;
        }
        gate.earlier = Vec::new();
        let word = match self.words.get(&by) {
            Some(Word::Gate(old, _)) if old.version >= gate.version => None,
            Some(Word::Gate(old, since)) if old.write_key == gate.write_key => {
                Some(Word::Gate(gate, *since))
            }
            _ => Some(Word::Gate(gate, now)),
        };
        let has_changed = word.is_some() || !retired.is_empty();
        self.words.extend(word.map(|word| (by, word)));
        if !retired.is_empty() {
            for word in self.words.values_mut() {
                if matches!(word, Word::HandedOver(to) if retired.contains(to)) {
                    *word = Word::HandedOver(by);
                }
            }
            self.words.extend(retired.into_iter().map(|key| (key, Word::HandedOver(by))));
            self.prune();
        }
        has_changed
    }

    /// For a watch that names this herald and version. A theft that is undone can take the version back, but changes the herald.
    pub fn ruling(&self, named: Key, version: u64) -> Option<Ruling<'_>> {
        let herald = self.successor(named).unwrap_or(named);
        let Word::Gate(gate, since) = self.words.get(&herald)? else { return None };
        (herald != named || gate.version > version).then_some(Ruling {
            herald,
            gate,
            since: *since,
        })
    }

    pub fn saved(&self) -> Option<Saved> {
        let words = self.words.iter().map(|(&key, word)| (key, word.clone()));
        (!self.words.is_empty()).then(|| Saved(words.collect()))
    }

    pub fn restore(&mut self, saved: Saved) {
        self.words = saved.0.into_iter().collect();
        self.prune();
    }
}
