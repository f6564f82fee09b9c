//! `moot relays go-on`: the owner's word that the community goes on from this device.

use anyhow::{Result, ensure};
use folkmoot_client::{Refusal, Status, Witnessing};

use super::output::note;
use super::relays::finish;
use super::{Session, time};

pub async fn run(session: &Session<'_>) -> Result<()> {
    let community = &session.community;
    let view = community.latest_view().await?;
    ensure!(view.authority().owner() == Some(community.me()), Refusal::NotPermitted);
    let is_sound = |status: &Status| status.caught_up && status.witnesses == Witnessing::Enough;
    let can_tell = |status: &Status| {
        is_sound(status) || status.caught_up && status.relays.iter().all(|relay| relay.answered)
    };
    let status = session.until(session.patience(), can_tell).await?.ok_or(Refusal::RelaysSilent)?;
    if is_sound(&status) {
        note("Enough relays have their data, so there is nothing to confirm.");
    } else {
        let view = community.latest_view().await?;
        let newest = view.authority().events().map(|event| event.at()).max().unwrap_or(0);
        note(format_args!(
            "Going on from this device's log, whose newest entry is of {}. Repeat any later ban or demotion.",
            time::written(newest)
        ));
        finish(session, community.go_on()).await?;
        finish(session, community.until(|status| is_sound(status) && !status.busy)).await?;
    }
    // They were about the relays before they were refilled.
    session.take_doubts();
    Ok(())
}
