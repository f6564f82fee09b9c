//! A change of relays that the old list may not know of.
//!
//! Until half of the old relays hold the new list, the others can go on saving bans that no quorum of the new list shows. So
//! nobody seals, signs or saves by the new list before then. That goes for the owner too, so any later event of hers says that the
//! time has come. She signs a merge for the purpose.

use std::collections::BTreeSet;

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{ControlEvent, Field, Value};
use folkmoot_protocol::ids::EventId;

use crate::RelayList;

#[derive(Debug, Clone)]
pub struct ListChange {
    pub edit: EventId,
    pub old_edit: EventId,
    pub old: RelayList,
    /// Some of those are not even former relays.
    pub drops_relays: bool,
}

impl ListChange {
    /// `None` for the first list, one of the same relays, a rescue, and one that the owner has confirmed. So it is for one by
    /// a version that confirmed none. `edit` is the newest.
    pub fn unconfirmed(authority: &Authority, edit: EventId) -> Option<Self> {
        let new = RelayList::set_by(authority.event(edit)?.action())?;
        is_to_be_confirmed(authority, edit).then_some(())?;
        let (before, old) = RelayList::history(authority)
            .filter(|(event, _)| event.id() != edit && authority.in_past(event.id(), edit))
            .last()?;
        let is_same = BTreeSet::from_iter(&old.listed) == BTreeSet::from_iter(&new.listed);
        let is_rescue = new.lost.iter().any(|url| old.listed.contains(url));
        let drops_relays =
            old.listed.iter().any(|url| !new.listed.contains(url) && !new.former.contains(url));
        let change = Self { edit, old_edit: before.id(), old, drops_relays };
        let mut later = authority.events().rev().take_while(|event| event.id() != edit);
        (!is_same && !is_rescue && !later.any(|event| change.is_confirmed_by(authority, event)))
            .then_some(change)
    }

    pub fn is_confirmed_by(&self, authority: &Authority, event: &ControlEvent) -> bool {
        let owners = [authority.owner(), authority.event(self.edit).map(|edit| edit.signer())];
        owners.contains(&Some(event.signer()))
            && event.id() != self.edit
            && authority.in_past(self.edit, event.id())
    }

    /// Whether every majority of the old relays includes one of so many.
    pub fn is_known_by(&self, holders: usize) -> bool {
        2 * holders >= self.old.listed.len()
    }
}

/// Every list after the switch of format is. Of those before it, only the ones whose text ends with a line break.
fn is_to_be_confirmed(authority: &Authority, edit: EventId) -> bool {
    super::format::switch(authority).is_some_and(|switch| authority.in_past(switch.id(), edit))
        || matches!(authority.edition(Field::Relays), Some((Value::Plain(text), _)) if text.ends_with('\n'))
}
