//! Short tags by which an index finds the few accounts that a name can mean, among all that there have been.
//!
//! A match is only a candidate. [`crate::names`] decides.

use std::collections::BTreeSet;

use folkmoot_client::look_of;
use folkmoot_protocol::crypto;

use crate::label::bare;
use crate::names;

/// Of a name's characters. Nothing shows where a name ends in a text, so each `@` takes this many look-ups.
const START: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag(pub i32);

impl Tag {
    fn new(kind: &'static str, text: &str) -> Self {
        Self(i32::from_le_bytes(crypto::hash(kind, &[text.as_bytes()])))
    }

    fn of_start(bare: &str) -> Self {
        Self::new("start of a name", &String::from_iter(bare.chars().take(START)))
    }

    /// Shared by the names that have this [look](look_of), which a reader could take for one another.
    pub fn of_look(look: &str) -> Self {
        Self::new("look of a name", look)
    }

    /// All that a name is found by.
    pub fn of(name: &str) -> impl Iterator<Item = Self> + use<> {
        let tags = (!name.is_empty())
            .then(|| [Self::of_start(&bare(name)), Self::of_look(&look_of(name))]);
        tags.into_iter().flatten()
    }

    /// Of the names that a text may mention.
    pub fn mentioned_in(text: &str) -> BTreeSet<Self> {
        let (_, seen) = names::as_mentions_are_read(text);
        let rests = seen.match_indices('@').map(|(at, _)| seen[at..].trim_start_matches('@'));
        let starts = rests.flat_map(|rest| {
            let ends = rest.char_indices().map(|(at, _)| at).chain([rest.len()]);
            ends.take(START + 1).map(|end| &rest[..end])
        });
        starts.map(Self::of_start).collect()
    }

    /// Of the names that [`names::key`] may take `text` for, and the starts of the keys.
    pub fn meant_by(text: &str) -> (Vec<Self>, Vec<Vec<u8>>) {
        let wanted = bare(text);
        let (label, tail) = wanted.rsplit_once('#').unwrap_or((&wanted, &wanted));
        let even = tail.get(..tail.len() & !1).filter(|even| even.len() >= names::MIN_PREFIX);
        let key = even.and_then(|even| hex::decode(even).ok());
        (vec![Self::of_start(&wanted), Self::of_start(label)], Vec::from_iter(key))
    }
}

#[cfg(test)]
mod tests {
    use folkmoot_protocol::ids::PublicKey;

    use super::*;

    #[test]
    fn whoever_a_text_names_is_among_its_candidates() {
        let key = PublicKey([0xab; 32]);
        let long = "Wilhelmina Featherstonehaugh";
        for name in ["a", "Ana Maria", "Jos\u{e9}", "@kim", "太郎", "C# fan", "Ｏwner", long] {
            let tags = BTreeSet::from_iter(Tag::of(name));
            for text in [format!("`x` hi @{name}, bye"), format!("@{}", name.to_uppercase())] {
                assert_eq!(names::mentioned([(name, key)], &text), [key].into(), "{text}");
                assert!(!Tag::mentioned_in(&text).is_disjoint(&tags), "{text}");
            }
            for text in [name.to_uppercase(), format!("@{name}#a")] {
                assert_eq!(names::key("member", [(name, key)], &text).unwrap(), key);
                assert!(Tag::meant_by(&text).0.iter().any(|tag| tags.contains(tag)), "{text}");
            }
            assert!(Tag::mentioned_in("@bo and @cy").is_disjoint(&tags));
        }
        for text in ["ababa", "anyone#ababab"] {
            assert!(key.0.starts_with(&Tag::meant_by(text).1[0]));
        }
    }
}
