//! The lists of relays that the owner has replaced. Under a shorter one, fewer relays were enough to save a message.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::ids::EventId;

use crate::RelayList;
use crate::core::Core;
use crate::limits::MARK_SLACK_S;
use crate::log::fold::Fold;
use crate::net::{RelaySet, saved_acks_among};

#[derive(Debug)]
pub struct EarlierList {
    pub relays: Vec<String>,
    /// Fewer relays saved a message under it than do now.
    pub is_short: bool,
    pub replaced_by: EventId,
    /// The Unix second by which the last message was saved under it.
    pub closed_s: u64,
}

#[derive(Debug, Default)]
pub struct EarlierLists {
    /// The edit of the list that they came before.
    edit: Option<EventId>,
    lists: Vec<EarlierList>,
}

impl EarlierLists {
    pub fn precede(&self, edit: Option<EventId>) -> bool {
        self.edit == edit
    }

    pub fn follow(&mut self, authority: &Authority, edit: Option<EventId>) {
        if std::mem::replace(&mut self.edit, edit) == edit {
            return;
        }
        let newest = edit.and_then(|edit| authority.event(edit));
        let (Some(newest), Some(present)) = (newest, RelayList::of(authority)) else { return };
        let all = Vec::from_iter(RelayList::history(authority));
        let acks = |list: &RelayList| saved_acks_among(list.listed.len());
        let earlier = all.iter().filter(|(event, _)| event.id() != newest.id());
        let earlier = earlier.map(|(event, list)| {
            let mut others = all.iter().map(|&(other, _)| other);
            let next = others.find(|other| {
                other.id() != event.id() && authority.in_past(event.id(), other.id())
            });
            let next = next.unwrap_or(newest);
            let closed_s = next.at().max(event.at()).saturating_add(MARK_SLACK_S);
            let is_short = acks(list) < acks(&present);
            EarlierList { relays: list.listed.clone(), is_short, replaced_by: next.id(), closed_s }
        });
        self.lists = earlier.collect();
    }

    pub fn iter(&self) -> impl Iterator<Item = &EarlierList> {
        self.lists.iter()
    }
}

/// Whether the `silent` relays, listed or former, were enough under an earlier list to save a message from the Unix second
/// `since` on, at an address or under a key that came into use with `epoch`.
///
/// This is for followers. Marks are no help to them, since they may have read past a message's date before it was copied.
pub fn may_have_saved(
    core: &Core,
    fold: &Fold,
    silent: RelaySet,
    epoch: EventId,
    since: u64,
) -> bool {
    let authority = &*fold.authority;
    let began = authority.event(epoch).map_or(0, |rotation| rotation.at());
    !silent.is_empty()
        && fold.earlier_lists.iter().any(|list| {
            since <= list.closed_s
                && (began <= list.closed_s || !authority.in_past(list.replaced_by, epoch))
                && (silent & core.net.named(&list.relays)).len()
                    >= saved_acks_among(list.relays.len())
        })
}
