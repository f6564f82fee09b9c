//! What is worked out from the fold once, for every part to read.

use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::Scope;

use super::list_change::ListChange;
use super::{roles, rules};
use crate::RelayList;
use crate::core::Core;
use crate::log::fold::Fold;

pub fn take_in_news(core: &mut Core, fold: &mut Fold) {
    if fold.news.has(|action| matches!(action, Action::Edit { .. })) {
        update_quorum(core, fold);
    }
    if let Some(change) = &*fold.list_change
        && fold.news.placed.iter().any(|event| change.is_confirmed_by(&fold.authority, event))
    {
        *fold.list_change.edit(super::OWNER) = None;
        core.net.set_list_in_doubt(false);
    }
    if fold.news.in_fold() {
        let (authority, me) = (&fold.authority, core.me.public());
        fold.scopes.edit(super::OWNER).clear();
        let community = Some(Scope::Community).filter(|&scope| authority.is_member(scope, me));
        let private = authority.scopes_of(me).filter(|&scope| roles::has_keys(authority, scope));
        fold.scopes.edit(super::OWNER).extend(community.into_iter().chain(private));
    }
}

/// Never above a majority: staff need a quorum too, so with one relay down nobody could undo the setting.
pub fn update_quorum(core: &mut Core, fold: &mut Fold) {
    let edit = fold.relay_list_edit();
    if !fold.earlier_lists.precede(edit) {
        let change = edit.and_then(|edit| ListChange::unconfirmed(&fold.authority, edit));
        core.net.set_list_in_doubt(change.is_some());
        *fold.list_change.edit(super::OWNER) = change;
    }
    fold.earlier_lists.edit(super::OWNER).follow(&fold.authority, edit);
    let is_listed =
        RelayList::of(&fold.authority).is_some_and(|list| list.listed == core.address.relays);
    core.net.set_on_listed_relays(is_listed);
    let quorum = match rules::number(&fold.authority, Field::SendQuorum) {
        0 => core.net.majority(),
        set => set.clamp(core.saved_acks() as u64, core.net.majority() as u64) as usize,
    };
    core.net.set_quorum(quorum, &mut core.io);
}
