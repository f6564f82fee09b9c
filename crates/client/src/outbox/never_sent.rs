//! Storing that a message has never left this device.
//!
//! Frames do not wait for the disk, so a stored message without a sealing may have gone out all the same. One that has to wait
//! anyway is stored as never sent, and is then not sealed until the disk has taken that back.

use super::Outbox;
use super::intent::{Intent, Stage, Stored};
use crate::core::Core;
use crate::log::fold::Fold;
use crate::record::Key;
use crate::wake::{Change, Part};
use crate::{Event, Hold, Progress};

/// What is known of the copies of a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Copies {
    /// There are none, and the disk says so.
    NoneOnRecord,
    /// There are none, and the disk is being told that there may be.
    Clearing,
    /// There are none, which only this run knows.
    None,
    MayBeOut,
}

impl Intent {
    /// Tells the member what it waits for.
    pub(super) fn wait(&mut self, core: &mut Core, fold: &Fold, hold: Hold) {
        let is_brief = matches!(hold, Hold::CatchingUp | Hold::NoKey | Hold::EarlierMessages);
        if self.copies == Copies::None && !is_brief {
            self.copies = Copies::NoneOnRecord;
            core.io.put(Key::Outbox(self.id), &Stored::new(core, fold, self, Stage::NeverSent));
        }
        self.tell(core, Progress::Queued(hold));
    }

    pub(super) fn awaits_the_disk(&self) -> bool {
        matches!(self.copies, Copies::NoneOnRecord | Copies::Clearing)
    }
}

impl Outbox {
    /// For when the first queued message could be sealed but for its record. One sync serves those behind it too.
    pub(super) fn clear_records(&mut self, core: &mut Core, fold: &Fold) {
        if std::mem::replace(&mut self.is_clearing, true) {
            return;
        }
        for intent in self.queued.iter_mut().take(crate::limits::OUTBOX_IN_FLIGHT) {
            if intent.copies == Copies::NoneOnRecord && !self.uploads.contains_key(&intent.id) {
                intent.copies = Copies::Clearing;
                core.io
                    .put(Key::Outbox(intent.id), &Stored::new(core, fold, intent, Stage::Unsaved));
            }
        }
        core.io.emit(Event::WantsStored);
    }

    pub fn note_stored(&mut self, core: &mut Core) {
        self.is_clearing = false;
        let all = self.queued.iter_mut().chain(self.held.values_mut());
        all.filter(|it| it.copies == Copies::Clearing).for_each(|it| it.copies = Copies::None);
        core.io.raise(Change::Progress(Part::Outbox));
    }
}
