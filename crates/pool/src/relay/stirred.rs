//! Which of a relay's subscriptions may have work. A frame seldom concerns more than one, and the others are left untouched.

/// A set of streams, by their places in the order of their ids. Two that share a bit are only visited more often.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Stirred(u64);

impl Stirred {
    pub const ALL: Self = Self(u64::MAX);

    pub fn insert(&mut self, place: usize) {
        self.0 |= bit(place);
    }

    pub fn contains(self, place: usize) -> bool {
        self.0 & bit(place) != 0
    }

    /// Those of `all` that are at these places.
    pub fn among<T>(self, all: impl IntoIterator<Item = T>) -> impl Iterator<Item = T> {
        all.into_iter()
            .enumerate()
            .filter(move |&(place, _)| self.contains(place))
            .map(|(_, each)| each)
    }
}

fn bit(place: usize) -> u64 {
    1 << (place % u64::BITS as usize)
}
