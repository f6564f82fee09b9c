//! Lifting bans.

use anyhow::Result;
use folkmoot_session::staff;

use super::Session;

pub async fn run(session: &Session<'_>, who: &[String], restore_posts: bool) -> Result<()> {
    let (community, view) = (&session.community, session.community.latest_view().await?);
    let mut accounts = community.candidates(&view, who).await?;
    accounts.retain(|account| view.authority().is_banned(account.key));
    if restore_posts {
        accounts.extend(view.accounts(view.pardoned_with_purge_kept()));
    }
    let keys = community.resolve("banned account", &accounts, who).await?;
    session.refuse_strangers(&keys).await?;
    let names = session.describe(&keys).await?;
    let is_hidden = |&key: &_| view.is_purged(key) || view.is_purge_kept(key);
    let mut done = match keys.iter().any(|&key| view.authority().is_banned(key)) || !restore_posts {
        true => format!("Unbanned {names}. It takes an invite to come back."),
        false => format!("Restored the posts of {names}."),
    };
    if !restore_posts && keys.iter().any(is_hidden) {
        done += " What they posted stays hidden: --restore-posts shows it again.";
    }
    session.act(staff::pardon(&view, keys, restore_posts)?, done).await
}
