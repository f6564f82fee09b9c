//! The name, for a program that makes no rounds.

use anyhow::Result;
use folkmoot_client::Membership;
use folkmoot_runtime::host::{Instant, sleep, timeout};
use folkmoot_runtime::{Community, Home};
use folkmoot_session::names;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::Devices;
use crate::limits::{BECKON_POLL, NAME_PATIENCE, NAME_STRAGGLER_WAIT};
use crate::{lock, now_ms};

/// Call it before posting. If the name may have changed, here or on another device, it is settled by the devices' record.
///
/// A message under another name is only a reason to look, since it cannot say whether or when that name was chosen. So is a
/// beckon, which the device that leaves a new name there sends.
pub async fn settle_name(home: &Home, community: &Community) -> Result<()> {
    // Its notes are never stored, since a running app owns that file.
    let devices = Devices::open(home.clone());
    let (status, beckoned_ms) = (community.status().await?, beckoned_ms(community).await?);
    if status.membership != Membership::Member
        || devices.others() == 0
            && beckoned_ms == home.named_ms().unwrap_or(0)
            && community.last_used_name().await? == home.name()
    {
        return Ok(());
    }
    let now_ms = now_ms().saturating_add_signed(community.clock_correction_ms().await?);
    let ((name, named_ms), view) = (home.dated_name(now_ms), community.latest_view().await?);
    let is_noted = devices.stored.lock().await.as_ref().is_some_and(|notes| notes.name == name);
    // Earlier releases did not date a change, so it may be older or newer than any in the record.
    if named_ms.is_none() && !is_noted && name != names::account(&view, view.me()).name {
        return Ok(());
    }
    lock(&devices.notes).note_name((name, named_ms), 0);
    let visit = async |url: String| devices.give(&url, devices.take(&url, &[]).await?, &[]).await;
    let in_reach = status.relays.into_iter().filter(|relay| relay.connected);
    let mut visits = FuturesUnordered::from_iter(in_reach.map(|relay| visit(relay.url)));
    _ = timeout(NAME_PATIENCE, async {
        while let Some(Err(error)) = visits.next().await {
            tracing::debug!(%error, "no record");
        }
        timeout(NAME_STRAGGLER_WAIT, visits.count()).await
    })
    .await;
    let (new_name, shelved_ms) = {
        let notes = lock(&devices.notes);
        (notes.new_name(), notes.named_ms())
    };
    if shelved_ms > beckoned_ms && !lock(&devices.notes).listed.is_empty() {
        community.beckon(shelved_ms).await?;
    }
    let Some((name, named_ms)) = new_name else { return Ok(()) };
    home.adopt_name(&name, named_ms)?;
    Ok(community.set_name(&home.name()).await?)
}

/// The newest date of a name that a device has beckoned for. It comes with the mentions, which are asked for at the start.
async fn beckoned_ms(community: &Community) -> Result<u64> {
    let deadline = Instant::now() + NAME_STRAGGLER_WAIT;
    loop {
        let (beckoned, status) = (community.beckoned().await?, community.status().await?);
        if beckoned.is_current || !status.caught_up || Instant::now() >= deadline {
            return Ok(beckoned.named_ms);
        }
        sleep(BECKON_POLL).await;
    }
}
