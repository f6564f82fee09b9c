//! Keeping the member's name the same on all her devices.

use anyhow::Result;

use super::Session;
use super::output::note;

/// Takes up a newer name from her other devices, or gives them this one.
pub async fn settle(session: &Session<'_>) {
    let name = session.home.name();
    if let Err(error) = folkmoot_app::settle_name(&session.home, &session.community).await {
        note(format_args!("warning: cannot take up the name from your other devices: {error}"));
    } else if session.home.name() != name {
        note(format_args!(
            "You are now {}, as on your other device. `moot name` changes that.",
            session.home.name()
        ));
    }
}

/// `moot name` connects to no relay, so the next command that does passes the name on.
pub async fn pass_on(session: &Session<'_>) -> Result<()> {
    let community = &session.community;
    if session.home.named_ms() > Some(community.beckoned().await?.named_ms)
        && community.status().await?.caught_up
    {
        settle(session).await;
    }
    Ok(())
}
