//! Comparing filters. A position holds for one filter, so when that changes we must know which part is new.

use std::collections::BTreeSet;

use folkmoot_feeds::{Filter, WriteKey};

/// Filters that together match everything that `new` matches and `old` does not, and nothing that `new` does not.
pub fn added(old: &Filter, new: &Filter) -> Vec<Filter> {
    let until = |filter: &Filter| filter.until.unwrap_or(u64::MAX);
    let lifted_authors = new.authors.is_empty() && !old.authors.is_empty();
    let lifted_keys = new.write_keys.is_empty() && !old.write_keys.is_empty();
    if std::ptr::eq(old, new) {
        return Vec::new();
    } else if lifted_authors || lifted_keys || new.since < old.since || until(new) > until(old) {
        return vec![new.clone()];
    }
    let mut parts = Vec::new();
    let addresses = &new.addresses - &old.addresses;
    if !addresses.is_empty() {
        parts.push(Filter { addresses, ..new.clone() });
    }
    let authors = &new.authors - &old.authors;
    if !authors.is_empty() && !old.authors.is_empty() {
        parts.push(Filter { authors, ..new.clone() });
    }
    let mut write_keys = new.write_keys.clone();
    write_keys.retain(|key, state| {
        old.write_keys.get(key).is_none_or(|was| was != state && *was != WriteKey::Open)
    });
    if !write_keys.is_empty() && !old.write_keys.is_empty() {
        parts.push(Filter { write_keys, ..new.clone() });
    }
    parts
}

/// Whether a part that [`added`] gave is just what has been written under a key that is still open.
pub fn is_only_a_new_key(part: &Filter, old: &Filter) -> bool {
    let is_new = |(key, state): (_, &WriteKey)| {
        *state == WriteKey::Open && !old.write_keys.contains_key(key)
    };
    !part.write_keys.is_empty()
        && part.write_keys.iter().all(is_new)
        && part.addresses.is_subset(&old.addresses)
}

/// Whether `wide` matches everything that `narrow` does.
pub fn covers(wide: &Filter, narrow: &Filter) -> bool {
    added(wide, narrow).is_empty()
}

/// The part of `filter` that `limit` still wants, if there is one.
pub fn within(filter: &Filter, limit: &Filter) -> Option<Filter> {
    /// An empty set allows anything.
    fn both<T: Ord + Copy>(a: &BTreeSet<T>, b: &BTreeSet<T>) -> Option<BTreeSet<T>> {
        match a.is_empty() || b.is_empty() {
            true => Some(a | b),
            false => Some(a & b).filter(|both| !both.is_empty()),
        }
    }
    let keys = |filter: &Filter| filter.write_keys.keys().copied().collect();
    let state = |key| Some((key, *limit.write_keys.get(&key).or(filter.write_keys.get(&key))?));
    Some(Filter {
        addresses: Some(&filter.addresses & &limit.addresses).filter(|both| !both.is_empty())?,
        authors: both(&filter.authors, &limit.authors)?,
        write_keys: both(&keys(filter), &keys(limit))?.into_iter().filter_map(state).collect(),
        since: filter.since.max(limit.since),
        until: filter.until.into_iter().chain(limit.until).min(),
    })
}
