//! Fetching the member's conversations and blocks from the relays that the community has left, while those still run.

use std::collections::BTreeMap;

use folkmoot_client::Salvage;
use folkmoot_feeds::{Filter, Priority};
use folkmoot_pool::{Depth, Query, RelaySet, Retrieval};
use folkmoot_protocol::wire::{Received, Tag};
use futures_util::future::join_all;

use super::dispatch::Dispatch;
use crate::driver::{Handle, Stopped, WebSockets};
use crate::host::{Instant, timeout};
use crate::limits::{SALVAGE_AGAIN, SALVAGE_BYTES, SALVAGE_CONNECT};
use crate::relay_check::line::Line;

pub(super) async fn run(
    handle: &Handle,
    dispatch: &Dispatch,
    sockets: &WebSockets,
) -> Result<(), Stopped> {
    let (mut next_try, mut stirrings) = (Instant::now(), dispatch.chores.stirrings());
    loop {
        let changed = dispatch.status_changed.notified();
        match handle.call(|client, _| client.salvage()).await? {
            Some(salvage) if salvage.is_new || next_try <= Instant::now() => {
                fetch(handle, sockets, &salvage).await?;
                next_try = Instant::now() + SALVAGE_AGAIN;
            }
            _ => tokio::select! {
                () = changed => {}
                () = stirrings.next() => {}
            },
        }
    }
}

async fn fetch(handle: &Handle, sockets: &WebSockets, salvage: &Salvage) -> Result<(), Stopped> {
    let lines =
        salvage.relays.iter().map(|url| timeout(SALVAGE_CONNECT, open(sockets, url, salvage.log)));
    let mut lines =
        Vec::from_iter(join_all(Vec::from_iter(lines)).await.into_iter().flatten().flatten());
    for &address in &salvage.addresses {
        let asked = lines.iter_mut().map(|(_, line)| ask(line, address, u32::MAX));
        let mut answers = join_all(Vec::from_iter(asked)).await.into_iter();
        let mut envelopes = BTreeMap::new();
        // One that has failed is not waited for again.
        lines.retain(|_| {
            let (found, is_all) = answers.next().unwrap_or_default();
            envelopes.extend(found.into_iter().map(|envelope| (envelope.id, envelope)));
            is_all
        });
        let read = Vec::from_iter(lines.iter().map(|(url, _)| url.clone()));
        let (salvage, envelopes) = (salvage.clone(), Vec::from_iter(envelopes.into_values()));
        handle
            .call(move |client, now| {
                client.handle_salvaged(now, &salvage, address, &envelopes, &read)
            })
            .await?;
    }
    Ok(())
}

/// Nothing unless the relay still has the community's log. Most have been switched off, as their owner was told that they may be.
async fn open(sockets: &WebSockets, url: &str, log: Tag) -> Option<(String, Line)> {
    let mut line = Line::open(sockets, url).await.ok()?;
    let (found, _) = ask(&mut line, log, 1).await;
    (!found.is_empty()).then(|| (url.into(), line))
}

/// Gives the newest `count` envelopes at an address, and whether the relay has finished its answer.
async fn ask(line: &mut Line, address: Tag, count: u32) -> (Vec<Received>, bool) {
    let (filter, depth) = (Filter::at([address.into()]), Depth::newest(count));
    let (priority, retrieval) = (Priority::History, Retrieval::Authentic);
    let query = Query { filter, priority, relays: RelaySet::ALL, depth, retrieval };
    let query = line.pool.query(query).expect("the filter is within the limits");
    let outcome = |line: &Line| match line.pool.query_status(query) {
        Some(status) if line.room > 0 && status.failed.is_empty() => {
            (!status.answered.is_empty()).then_some(true)
        }
        _ => Some(false),
    };
    line.room = SALVAGE_BYTES;
    if let Err(why) = line.until(|line| outcome(line).is_some()).await {
        tracing::debug!(why, "an earlier relay did not give all that was left on it");
    }
    let is_all = outcome(line) == Some(true);
    line.pool.cancel(query);
    (std::mem::take(&mut line.envelopes), is_all)
}
