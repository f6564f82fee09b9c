//! Which members have names that a reader could confuse.

use std::cmp::Reverse;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use folkmoot_client::{Member, look_of};
use folkmoot_protocol::control::Rank;
use folkmoot_protocol::ids::{MemberKey, PublicKey};
use imbl::OrdSet;

/// By a hash of their names' look, and then seniors first.
#[derive(Debug, Clone, Default)]
pub struct Namesakes(OrdSet<(u64, Reverse<Rank>, MemberKey)>);

/// Whoever finds a collision gains only a tag beside their own name.
fn hashed(look: &str) -> u64 {
    FixedState::with_seed(0).hash_one(look)
}

impl Namesakes {
    pub fn insert(&mut self, member: &Member) {
        self.0.insert((hashed(&look_of(&member.name)), Reverse(member.rank), member.key));
    }

    pub fn remove(&mut self, member: &Member) {
        self.0.remove(&(hashed(&look_of(&member.name)), Reverse(member.rank), member.key));
    }

    /// The most senior member, other than `key`, whose name has this [look](look_of).
    pub fn senior(&self, key: MemberKey, look: &str) -> Option<MemberKey> {
        let look = hashed(look);
        let after = self.0.range((look, Reverse(Rank(u8::MAX)), PublicKey([0; _]))..);
        after.take_while(|it| it.0 == look).map(|it| it.2).find(|&other| other != key)
    }
}

/// Whether a word of `name`, or all of it, looks like one of these titles.
pub fn claims_title<'a>(name: &str, titles: impl IntoIterator<Item = &'a String>) -> bool {
    let words = name.split(|c: char| c.is_whitespace() || c.is_ascii_punctuation());
    let looks = Vec::from_iter(words.filter(|word| *word != name).chain([name]).map(look_of));
    titles.into_iter().any(|title| looks.contains(title))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_senior_other_bearer_of_a_name_is_found_until_she_drops_it() {
        let [olive, twin, impostor] =
            [("Olive", 9, 50), ("olive", 1, 0), ("0live", 2, 0)].map(|(name, byte, rank)| Member {
                name: name.into(),
                rank: Rank(rank),
                ..Member::unknown(PublicKey([byte; _]))
            });
        let mut all = Namesakes::default();
        all.insert(&olive);
        assert_eq!(all.senior(olive.key, &look_of("Olive")), None);
        all.insert(&twin);
        assert_eq!(all.senior(olive.key, &look_of("Olive")), Some(twin.key));
        assert_eq!(all.senior(impostor.key, &look_of(&impostor.name)), Some(olive.key));
        assert_eq!(all.senior(impostor.key, &look_of("Oliver")), None);
        all.remove(&olive);
        assert_eq!(all.senior(impostor.key, &look_of(&impostor.name)), Some(twin.key));
    }

    #[test]
    fn a_title_is_claimed_only_by_a_whole_word() {
        let titles = ["Admin", "Support team"].map(look_of);
        for name in ["admin", "Ana (Adm1n)", "[ADMIN]Bo", "support-team"] {
            assert!(claims_title(name, &titles), "{name}");
        }
        for name in ["Badminton", "Ana", "", "Support"] {
            assert!(!claims_title(name, &titles), "{name}");
        }
    }
}
