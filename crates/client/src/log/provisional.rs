//! Putting a checkpoint's fold in the place of the whole log's, and the other way round.
//!
//! The stored control log has only the whole fold's events. Those that follow the base are records until that has reached it.

use std::sync::Arc;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::codec::{Codec, DecodeError};
use folkmoot_protocol::control::{Action, ControlEvent, Permissions, Unverified};

use super::fold::{Fold, News, Vouched};
use super::payload::DecodedPayload;
use super::{Log, OWNER, Step, backdated, rules};
use crate::Event;
use crate::core::Core;
use crate::limits::{COVERED_GRANTS, COVERED_ROTATIONS};
use crate::record::Key;
use crate::wake::Change;

/// The log from its genesis, as far as it has been read. No part goes by it while there is a provisional fold.
#[derive(Debug)]
pub struct WholeLog {
    pub fold: Fold,
    pub log: Log,
}

impl WholeLog {
    /// For a start. Returns the provisional fold with the values of the records under [`Key::AfterBase`] in it.
    pub fn restore(
        stored: Arc<Authority>,
        (mut provisional, vouched): (Authority, Vouched),
        later: &[&[u8]],
    ) -> Result<(Self, Fold), DecodeError> {
        let later = later.iter().map(|value| <(u64, Unverified)>::from_bytes(value));
        let mut later = later.collect::<Result<Vec<_>, _>>()?;
        later.sort_by_key(|(offset, _)| *offset);
        provisional.restore_all(later.into_iter().map(|(_, it)| Arc::new(it.checked_before())));
        let mut fold = Fold::new(Arc::new(provisional));
        *fold.vouched.edit(OWNER) = Some(Arc::new(vouched));
        Ok((Self::new(stored, Log::default()), fold))
    }

    fn new(authority: Arc<Authority>, log: Log) -> Self {
        Self { fold: Fold::new(authority), log: Log { is_hidden: true, ..log } }
    }
}

impl Log {
    /// Has all parts go by a checkpoint's fold. Returns what they have gone by until now.
    pub fn begin_from(
        &mut self,
        core: &mut Core,
        fold: &mut Fold,
        (provisional, vouched): (Authority, Vouched),
    ) -> WholeLog {
        self.fold_early(core, fold);
        let base = provisional.event(vouched.offer.base).cloned();
        base.into_iter().for_each(|base| core.io.emit(Event::Control(base)));
        backdated::note_batch(core, fold, [0, vouched.offer.at]);
        let mut whole = swap(core, fold, Arc::new(provisional), Some(vouched));
        let unstored = std::mem::take(&mut self.unstored);
        self.stash.clear();
        let waiting = Arc::make_mut(&mut whole).take_waiting();
        let step = Step::take(fold.authority.edit(OWNER), waiting.into_iter());
        self.record(core, fold, &step);
        WholeLog::new(whole, Log { unstored, ..Log::default() })
    }

    /// Has all parts go by the whole fold, with all that the provisional one has taken in. They are told only of its heads.
    pub fn replace(&mut self, core: &mut Core, fold: &mut Fold, whole: WholeLog) {
        let WholeLog { fold: mut verified, mut log } = whole;
        let provisional = fold.authority.clone();
        // A base that its voucher has made up would hold sends for good.
        Arc::make_mut(verified.authority.edit(OWNER)).take_waiting();
        log.import(core, &mut verified, &provisional);
        let step = Step::take(verified.authority.edit(OWNER), provisional.waiting().cloned());
        log.record(core, &mut verified, &step);
        let later =
            provisional.events().rev().take_while(|it| !provisional.is_vouched_for(it.id()));
        later.for_each(|event| core.io.delete(Key::AfterBase(event.id())));

        swap(core, fold, verified.authority.clone(), None);
        self.unstored = log.unstored;
        let heads = fold.authority.heads().filter_map(|head| fold.authority.event(head));
        heads.for_each(|head| core.io.emit(Event::Control(head.clone())));
    }
}

/// Returns the fold that was in use.
fn swap(
    core: &mut Core,
    fold: &mut Fold,
    authority: Arc<Authority>,
    vouched: Option<Vouched>,
) -> Arc<Authority> {
    *fold.vouched.edit(OWNER) = vouched.map(Arc::new);
    *fold.covered_rotations.edit(OWNER) = Default::default();
    *fold.covered_grants.edit(OWNER) = Default::default();
    *fold.earlier_lists.edit(OWNER) = Default::default();
    *fold.filters.edit(OWNER) = Default::default();
    fold.news = News::everything();
    core.io.raise(Change::Folded);
    std::mem::replace(fold.authority.edit(OWNER), authority)
}

pub(super) fn store(core: &mut Core, fold: &Fold, events: &[Arc<ControlEvent>]) {
    for event in events {
        let offset = fold.authority.offset(event.id()).unwrap_or_default();
        core.io.put(Key::AfterBase(event.id()), &(offset, Unverified::clone(event)));
    }
}

/// Remembers what the fold will pass over, and we may have to know of.
pub(super) fn note_covered(fold: &mut Fold, payload: &DecodedPayload) {
    for event in payload.unverified() {
        match *event.action() {
            _ if !fold.authority.seems_covered(event) => {}
            // An id is a hash of the date too, so no signature needs checking.
            Action::Rotate { .. } | Action::Genesis { .. }
                if !payload.is_unchecked_pack()
                    && fold.covered_rotations.len() < COVERED_ROTATIONS =>
            {
                fold.covered_rotations.edit(OWNER).insert(event.id());
            }
            Action::Grant { to, .. }
                if fold.covered_grants.len() < COVERED_GRANTS
                    && !fold.authority.holds(event.id())
                    && rules::may(&fold.authority, event.signer(), Permissions::GRANT)
                    && super::verified(&fold.authority, event, &*fold.work).is_some() =>
            {
                fold.covered_grants.edit(OWNER).insert(event.id(), to);
            }
            _ => {}
        }
    }
}

/// Whether a pack needs events from before the base, which will never come.
pub(super) fn reaches_below_base(pack: &DecodedPayload, authority: &Authority) -> bool {
    let mut events = pack.unverified().iter().chain(pack.verified().iter().map(|it| &***it));
    authority.base().is_some_and(|base| {
        pack.ids().any(|id| id == base) || events.all(|event| authority.seems_covered(event))
    })
}
