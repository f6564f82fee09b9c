//! A map in which the later entry for each key wins. Keys that this release does not know are kept for those that do.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::limits::MAX_RECORD_BYTES;

/// Unix milliseconds, and the value.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Entry(u64, Value);

impl Entry {
    /// Of two with one date, the greater text wins.
    fn is_after(&self, other: &Self) -> bool {
        self != other && (self.0, self.1.to_string()) > (other.0, other.1.to_string())
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Record(BTreeMap<String, Entry>);

impl Record {
    /// Nothing if the key is absent, or its value is no `T`.
    pub fn get<T: DeserializeOwned>(&self, key: &str) -> Option<T> {
        T::deserialize(&self.0.get(key)?.1).ok()
    }

    pub fn date_of(&self, key: &str) -> Option<u64> {
        self.0.get(key).map(|entry| entry.0)
    }

    /// The values that are a `T` and whose keys begin with `prefix`, each with the rest of its key.
    pub fn under<T: DeserializeOwned>(&self, prefix: &str) -> impl Iterator<Item = (&str, T)> {
        self.0.iter().filter_map(move |(key, entry)| {
            Some((key.strip_prefix(prefix)?, T::deserialize(&entry.1).ok()?))
        })
    }

    /// Wins over the entry that it replaces, even if a faster clock dated that. Returns whether the value is new.
    pub fn set(&mut self, key: String, value: Value, now_ms: u64) -> bool {
        let date = match self.0.get(&key) {
            Some(Entry(_, old)) if *old == value => return false,
            Some(Entry(date, _)) => now_ms.max(date.saturating_add(1)),
            None => now_ms,
        };
        self.0.insert(key, Entry(date, value));
        true
    }

    /// Returns whether anything changed.
    pub fn merge(&mut self, other: &Self) -> bool {
        let mut changed = false;
        for (key, theirs) in &other.0 {
            if self.0.get(key).is_none_or(|ours| theirs.is_after(ours)) {
                self.0.insert(key.clone(), theirs.clone());
                changed = true;
            }
        }
        changed
    }

    /// As much as one event can hold. The oldest entries are left out first.
    pub fn fitted(&self) -> Self {
        self.pages().swap_remove(0)
    }

    /// All of it, newest first, in one or more parts that each fit an event.
    pub fn pages(&self) -> Vec<Self> {
        let mut entries = Vec::from_iter(&self.0);
        entries.sort_by_key(|(_, entry)| Reverse(entry.0));
        let (mut pages, mut page, mut bytes) = (Vec::new(), Self::default(), 0);
        for (key, entry) in entries {
            let size = serde_json::to_vec(&(key, entry)).expect("it is JSON").len();
            if bytes + size > MAX_RECORD_BYTES {
                pages.push(std::mem::take(&mut page));
                bytes = 0;
            }
            bytes += size;
            page.0.insert(key.clone(), entry.clone());
        }
        pages.push(page);
        pages
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn record(entries: &[(&str, u64, &str)]) -> Record {
        Record(
            entries.iter().map(|&(key, at, text)| (key.into(), Entry(at, json!(text)))).collect(),
        )
    }

    #[test]
    fn records_merge_to_the_same_in_either_order() {
        let laptop = record(&[("name", 5, "Ada"), ("tie", 7, "a"), ("unknown", 1, "kept")]);
        let phone = record(&[("name", 6, "Adelaide"), ("tie", 7, "b")]);
        let (mut one, mut other) = (laptop.clone(), phone.clone());
        assert!(one.merge(&phone) && other.merge(&laptop));
        assert_eq!(
            one,
            record(&[("name", 6, "Adelaide"), ("tie", 7, "b"), ("unknown", 1, "kept")])
        );
        assert_eq!(one, other);
        assert!(!one.merge(&laptop));
    }

    #[test]
    fn a_change_wins_over_what_a_fast_clock_wrote_before_it() {
        let fast = record(&[("name", 9_000, "Ada")]);
        let mut slow = fast.clone();
        assert!(slow.set("name".into(), json!("Adelaide"), 1_000));
        assert!(!slow.merge(&fast));
        assert_eq!(slow.get::<String>("name").unwrap(), "Adelaide");
    }

    #[test]
    fn a_record_that_is_too_large_has_its_oldest_entries_in_later_pages() {
        let mut large = Record::default();
        for at in 0..1_000 {
            large.set(at.to_string(), json!("x".repeat(100)), at);
        }
        let fitted = large.fitted();
        let bytes = serde_json::to_vec(&fitted).unwrap().len();
        assert!((MAX_RECORD_BYTES * 9 / 10..=MAX_RECORD_BYTES).contains(&bytes), "{bytes}");
        assert_eq!((fitted.date_of("0"), fitted.date_of("999")), (None, Some(999)));
        let mut whole = Record::default();
        large.pages().iter().for_each(|page| _ = whole.merge(page));
        assert_eq!(whole, large);
    }
}
