//! Telling the member that a message would be filtered, before it goes.

use std::time::Duration;

use folkmoot_protocol::ids::MessageId;
use folkmoot_protocol::message::Content;

use crate::chat::pace::{Ledger, Posting};
use crate::core::Core;
use crate::keys::Keys;
use crate::limits::PACE_WINDOW_S;
use crate::log::filters;
use crate::log::fold::Fold;
use crate::record::Key;
use crate::{Hold, Refusal};

/// What she has lately sent. It is stored, since each `moot send` may be a run of its own.
#[derive(Debug, Default)]
pub struct Allowance {
    pub ledger: Ledger,
    /// It has changed since it was last stored.
    is_unstored: bool,
}

impl Allowance {
    /// Asked when a message is written, and again when it is sealed, which is the time that readers go by.
    pub fn refusal(
        &mut self,
        core: &Core,
        fold: &Fold,
        keys: &Keys,
        (content, id): (&Content, MessageId),
    ) -> Option<Refusal> {
        let (authority, me, now) = (&**fold.authority, core.key(), core.io.unix_s());
        if !filters::binds((authority, &fold.conversations), me, me, content.channel) {
            return None;
        }
        let filters = fold.filters.get(authority, &keys.keyring);
        let mark = filters.mark(authority, content, (now, u64::MAX)).or_else(|| {
            let is_direct = fold.conversations.contains(content.channel);
            let posting = Posting::of(content, id, now).filter(|_| !is_direct)?;
            let verdict = self.ledger.admit(&posting, (&filters, u64::MAX), PACE_WINDOW_S);
            self.is_unstored |= verdict.is_ok();
            verdict.err()
        });
        Some(filters.refusal(authority, content, mark?, now))
    }

    /// What has piled up in the queue goes out as fast as the limits allow. One that they never would is left to [`Self::refusal`].
    pub fn hold(
        &mut self,
        core: &mut Core,
        fold: &Fold,
        keys: &Keys,
        (content, id): (&Content, MessageId),
    ) -> Option<Hold> {
        self.refusal(core, fold, keys, (content, id))?;
        let (filters, now) = (fold.filters.get(&fold.authority, &keys.keyring), core.io.unix_s());
        let posting = Posting::of(content, id, now)?;
        Ledger::default().admit(&posting, (&filters, u64::MAX), PACE_WINDOW_S).ok()?;
        if filters.mark(&fold.authority, content, (now, u64::MAX)).is_some() {
            return None;
        }
        let oldest = self.ledger.0.iter().map(|it| it.at).min()?;
        let ends = Duration::from_secs(oldest.saturating_add(PACE_WINDOW_S));
        core.io
            .wake_at(core.io.now + ends.saturating_sub(Duration::from_millis(core.io.unix_ms())));
        Some(Hold::Paced)
    }

    /// Once for all that have been sealed together.
    pub fn store(&mut self, core: &mut Core) {
        if std::mem::take(&mut self.is_unstored) {
            core.io.put(Key::Allowance, &self.ledger.0);
        }
    }

    /// It has a short hash of each text, which should not outlast its use.
    pub fn drive(&mut self, core: &mut Core) {
        let Some(newest) = self.ledger.0.iter().map(|it| it.at).max() else { return };
        let ends = Duration::from_secs(newest.saturating_add(PACE_WINDOW_S));
        let left = ends.saturating_sub(Duration::from_millis(core.io.unix_ms()));
        if core.io.due_lazily(core.io.now + left.min(Duration::from_secs(PACE_WINDOW_S))) {
            *self = Self::default();
            core.io.delete(Key::Allowance);
        }
    }
}
