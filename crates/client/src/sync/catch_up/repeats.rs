//! Passing over further copies of the log.
//!
//! A steward may have packed the whole log again, beside the packs that there were. Such a copy is of one date, and all that
//! follows it was packed later. So once a stretch has come more than once, the rest is asked for only from the newest date on.

use folkmoot_protocol::wire::Received;

use crate::log::fold::Fold;
use crate::log::payload::DecodedPayload;

#[derive(Debug, Default)]
pub struct Repeats {
    /// The events in the packs of the present stretch, the newest date on those, and the fold's events before it.
    packed: usize,
    newest: u64,
    placed: usize,
    /// The Unix second from which packs are asked for.
    pub(super) since: u64,
    /// The date of a copy that has ended.
    ended: Option<u64>,
}

impl Repeats {
    pub fn note(&mut self, envelope: &Received, payload: Option<&DecodedPayload>) {
        if let Some(pack @ (DecodedPayload::Pack { .. } | DecodedPayload::Checked { .. })) = payload
        {
            self.packed += pack.ids().count();
            if self.ended.is_none_or(|ended| envelope.created_at < ended) {
                self.newest = self.newest.max(envelope.created_at);
            }
        }
    }

    /// For a stretch that is asked for whatever its dates.
    pub(super) fn begin(fold: &Fold) -> Self {
        Self { placed: fold.authority.events().len(), ..Self::default() }
    }

    pub(super) fn end_copy(&mut self, fold: &Fold) {
        *self = Self { ended: Some(self.since), ..Self::begin(fold) };
    }

    /// For the stretch after one that has been folded.
    pub(super) fn go_on(&mut self, fold: &Fold) {
        let new = fold.authority.events().len().saturating_sub(self.placed);
        let is_repeated = self.since == 0 && self.packed > new + new / 2;
        let since = if is_repeated { self.newest } else { self.since };
        *self = Self { since, ended: self.ended, ..Self::begin(fold) };
    }
}
