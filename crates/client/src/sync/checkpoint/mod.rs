//! Beginning from a checkpoint, and verifying it afterwards.

use crate::Verification;
use crate::io::Io;
use crate::log::fold::Fold;
use crate::wake::{Change, Part};

#[derive(Debug, Default)]
pub struct Checkpoint {
    is_hurried: bool,
}

impl Checkpoint {
    /// Has the whole log read at full speed.
    pub fn hurry(&mut self, io: &mut Io) {
        if !std::mem::replace(&mut self.is_hurried, true) {
            io.raise(Change::Progress(Part::Sync));
        }
    }

    pub fn verification(&self, fold: &Fold) -> Verification {
        fold.vouched.as_ref().map_or(Verification::Verified, |it| Verification::Pending {
            voucher: it.voucher,
            base: it.offer.base,
            at: it.offer.at,
        })
    }
}
