//! The history that an owner has given up, by retiring relays that were still owed.
//!
//! It is worked out from the log, so every device tells the same. A relay that is listed again is no longer abandoned.

use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::control::{ControlEvent, Field};
use folkmoot_protocol::ids::Scope;

use crate::net::saved_acks_among;
use crate::{RelayList, View};

impl RelayList {
    /// Whether these relays alone could save a message under this list.
    pub(super) fn is_saved_by(&self, relays: &[String]) -> bool {
        let listed = self.listed.iter().filter(|url| relays.contains(url));
        listed.count() >= saved_acks_among(self.listed.len())
    }
}

/// Whether no list that counts has ever had this former relay. A thief's had, and there it may have saved messages alone.
pub fn was_a_thiefs(authority: &Authority, url: &String) -> bool {
    RelayList::history(authority).all(|(_, list)| !list.listed.contains(url))
}

impl View {
    /// Whether these relays alone could ever save a message.
    pub fn could_save(&self, relays: &[String]) -> bool {
        RelayList::history(self.authority()).any(|(_, list)| list.is_saved_by(relays))
            || self.could_save_for_a_thief(relays)
    }

    /// By his lists, if we hold any under which the former relays could.
    fn could_save_for_a_thief(&self, relays: &[String]) -> bool {
        let (authority, former) = (self.authority(), self.former_relays());
        let lists =
            authority.all_edits(Field::Relays).filter_map(|it| RelayList::set_by(it.action()));
        let lists = Vec::from_iter(lists.filter(|list| list.is_saved_by(&former)));
        relays.iter().filter(|url| was_a_thiefs(authority, url)).any(|url| {
            let mut his = lists.iter().filter(|list| list.listed.contains(url)).peekable();
            his.peek().is_none() || his.any(|list| list.is_saved_by(relays))
        })
    }

    /// Whether they still could when the last of them was taken off the list.
    pub fn could_save_to_the_last(&self, relays: &[String]) -> bool {
        let lists = RelayList::history(self.authority()).map(|(_, list)| list);
        let last = lists.filter(|list| list.listed.iter().any(|url| relays.contains(url))).last();
        last.is_some_and(|list| list.is_saved_by(relays)) || self.could_save_for_a_thief(relays)
    }
}

/// Each set of abandoned relays that may have the only copies of messages in `scope`, with the event until which they could save one.
pub fn losses(authority: &Authority, scope: Scope) -> Vec<(&ControlEvent, Vec<String>)> {
    let all = Vec::from_iter(RelayList::history(authority));
    let loss = |at: usize| {
        let ((earlier, later), list) = (all.split_at(at + 1), &all[at].1);
        let is_gone = |url: &String| {
            later.iter().all(|(_, it)| !it.listed.contains(url) && !it.former.contains(url))
        };
        let is_given_up = list.uncopied.is_empty() || list.uncopied.contains(&scope);
        (is_given_up && list.abandoned.iter().any(is_gone)).then_some(())?;
        let mut relays = [&list.abandoned[..], &list.lost].concat();
        relays.retain(is_gone);
        let ends_a_theft = |before: &RelayList, after: &RelayList| {
            let is_new = |url: &&String| after.former.contains(url) && !before.former.contains(url);
            relays.iter().filter(is_new).any(|url| was_a_thiefs(authority, url))
        };
        let mut changes = earlier.windows(2);
        let last =
            changes.rfind(|it| it[0].1.is_saved_by(&relays) || ends_a_theft(&it[0].1, &it[1].1))?;
        Some((last[1].0, relays))
    };
    (0..all.len()).filter_map(loss).collect()
}

/// Whether all that was ever said in a private `scope` has been given up, since its last member had gone by then.
pub fn is_wholly(authority: &Authority, scope: Scope) -> bool {
    authority.member_count(scope) == 0
        && losses(authority, scope).iter().any(|(until, _)| {
            let former = super::rules::former_members(authority, scope);
            let mut removals = former.iter().flat_map(|&member| authority.removals(scope, member));
            !former.is_empty() && removals.all(|it| authority.in_past(it.event.id(), until.id()))
        })
}
