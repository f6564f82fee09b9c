//! Fields that any later version can add to without another switch of format.
//!
//! An extension's kind says who may set it, so a version that does not know its meaning still folds it as every other does.

use super::{Field, Permissions};
use crate::codec_struct;

/// What an extension is about: a key, a hash, or numbers. Zeros fill the rest.
pub type Subject = [u8; 32];

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Extension {
    /// The place of the permission bit that it needs. Any number that is no such place leaves it to the owner.
    needs: u8,
    number: u8,
}

codec_struct!(Extension { needs, number });

impl Extension {
    const OWNER: u8 = u8::MAX;

    /// Flag: the community has switched to the present format. That is for good, whatever a later edit says.
    pub const SWITCHED: Self = Self::new(None, 0);
    /// Number: the Unix time at which the owner accepted that posts from a span may be lost, or 0.
    pub const ACCEPTED: Self = Self::new(None, 1);
    /// Flag, beside a list of file servers: those that it replaces are still read.
    pub const FILES_MOVING: Self = Self::new(None, 2);
    /// Plain: who may vouch for checkpoints. See [`Warrant`](crate::checkpoint::Warrant).
    pub const WARRANT: Self = Self::new(None, 3);
    /// Flag: a relay's store began afresh in some second.
    pub const RESET: Self = Self::new(Some(Permissions::ROTATE), 0);
    /// Number: the Unix millisecond before which an account's posts stay purged though it is pardoned, or 0.
    pub const PURGE_KEPT: Self = Self::new(Some(Permissions::UNBAN), 0);
    /// Text, under a random subject: a blocked word or domain.
    pub const BLOCKED: Self = Self::new(Some(Permissions::MODERATE), 16);
    /// Number: one of the filters' limits, plus one. With 0 it has its default.
    pub const LIMIT: Self = Self::new(Some(Permissions::MODERATE), 17);
    /// Flag: no filter binds the holders of this member role.
    pub const EXEMPT: Self = Self::new(Some(Permissions::MODERATE), 18);
    /// Plain: the stretches of time whose posts by this member are removed, one a line.
    pub const POSTS_REMOVED: Self = Self::new(Some(Permissions::MODERATE), 19);
    /// Number: the Unix time at which a steward made the edits beside this one by itself.
    pub const UNASKED: Self = Self::new(Some(Permissions::MODERATE), 20);

    /// `needs` is one permission, or none for the owner alone.
    pub const fn new(needs: Option<Permissions>, number: u8) -> Self {
        let needs = match needs {
            Some(permission) => permission.bits().trailing_zeros() as u8,
            None => Self::OWNER,
        };
        Self { needs, number }
    }

    pub fn permission(self) -> Option<Permissions> {
        Permissions::from_bits(1_u32.checked_shl(self.needs.into())?)
    }

    /// Its field, if it has no subject.
    pub const fn field(self) -> Field {
        Field::Extension(self, [0; _])
    }
}
