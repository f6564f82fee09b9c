//! A repeat of a request first asks the relays whether another device has taken it back.

use crate::core::Core;
use crate::wake::{Change, Part};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Recheck {
    Needed,
    Wanted,
    Begun,
}

impl Recheck {
    /// Has the relays asked for withdrawals, and says whether that has yet to begin.
    pub fn is_awaited(&mut self, core: &mut Core) -> bool {
        if *self == Self::Needed {
            *self = Self::Wanted;
            core.io.raise(Change::Progress(Part::Queue));
        }
        *self != Self::Begun
    }

    /// Whether the relays are to be asked for withdrawals now.
    pub fn begins(&mut self) -> bool {
        let is_wanted = *self == Self::Wanted;
        if is_wanted {
            *self = Self::Begun;
        }
        is_wanted
    }
}
