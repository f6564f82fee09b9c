//! Lifting bans, without bringing back what they had hidden.

use folkmoot_client::{StaffCommand, View};
use folkmoot_protocol::ids::MemberKey;

use crate::{Error, Result, names};

/// The commands that lift these accounts' bans. What a purge has hidden stays so, unless
/// `restore_posts`. That also shows what an earlier pardon has left hidden.
pub fn pardon(
    view: &View,
    accounts: Vec<MemberKey>,
    restore_posts: bool,
) -> Result<Vec<StaffCommand>> {
    let those = |test: fn(&View, MemberKey) -> bool| {
        accounts.iter().copied().filter(move |&account| test(view, account))
    };
    if let Some(purged) = those(View::is_purged).next().filter(|_| !restore_posts)
        && !view.is_switched()
    {
        return Err(Error::invalid(format!(
            "lifting the ban would show again all that {} posted. Choose to restore their posts, or have the owner switch \
             this community to the present format, in which they can stay hidden",
            names::describe(view, purged)
        )));
    }
    if !restore_posts {
        return Ok(vec![StaffCommand::Unban(accounts)]);
    }
    let edits = Vec::from_iter(those(View::is_purge_kept).map(|it| view.ending_purge(it)));
    let edit = (!edits.is_empty()).then_some(StaffCommand::Edit(edits));
    let is_all = edit.is_some() && !accounts.iter().any(|&it| view.authority().is_banned(it));
    Ok(edit.into_iter().chain((!is_all).then_some(StaffCommand::Restore(accounts))).collect())
}

/// Call it before any other action that lifts these accounts' bans.
pub fn ensure_none_is_purged(view: &View, accounts: &[MemberKey]) -> Result<()> {
    let is_exposed = |&&account: &&MemberKey| view.is_purged(account);
    let Some(&purged) = accounts.iter().find(is_exposed) else { return Ok(()) };
    Err(Error::invalid(format!(
        "that would lift the ban of {}, and show again all that they posted. Unban them first",
        names::describe(view, purged)
    )))
}
