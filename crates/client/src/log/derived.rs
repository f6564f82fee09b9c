//! What is worked out from the fold once, for every part to read.

use folkmoot_protocol::control::{Action, Field};
use folkmoot_protocol::ids::Scope;

use super::{roles, rules};
use crate::RelayList;
use crate::core::Core;

pub fn take_in_news(core: &mut Core) {
    if core.news.has(|action| matches!(action, Action::Edit { .. })) {
        update_quorum(core);
    }
    if core.news.in_fold() {
        let (authority, me) = (&core.authority, core.me.public());
        core.scopes.edit(super::OWNER).clear();
        let community = Some(Scope::Community).filter(|&scope| authority.is_member(scope, me));
        let private = authority.scopes_of(me).filter(|&scope| roles::has_keys(authority, scope));
        core.scopes.edit(super::OWNER).extend(community.into_iter().chain(private));
    }
}

/// Never above a majority: staff need a quorum too, so with one relay down nobody could undo the setting.
pub fn update_quorum(core: &mut Core) {
    let edit = core.relay_list_edit();
    core.earlier_lists.edit(super::OWNER).follow(&core.authority, edit);
    let is_listed =
        RelayList::of(&core.authority).is_some_and(|list| list.listed == core.address.relays);
    core.net.set_on_listed_relays(is_listed);
    let quorum = match rules::number(&core.authority, Field::SendQuorum) {
        0 => core.net.majority(),
        set => set.clamp(core.saved_acks() as u64, core.net.majority() as u64) as usize,
    };
    core.net.set_quorum(quorum, &mut core.io);
}
