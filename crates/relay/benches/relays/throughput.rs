//! As many 600-byte events as the relay will take, with or without readers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{FutureExt, SinkExt};
use nostr::{Keys, Timestamp};
use rayon::prelude::*;
use serde_json::json;
use tokio::task::JoinSet;
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};

use crate::subject::{Cost, Software, Subject};
use crate::traffic::{Count, Socket, address, connect, publication, receive, subscribe};

const PUBLISHERS: usize = 100;
/// Events that a publisher has unacknowledged.
const WINDOW: usize = 32;
/// Publishers pause while this many deliveries are owed, so that what is measured can be kept up.
const MAX_OWED: usize = 500_000;

#[derive(Debug, Clone, Copy)]
pub struct Audience {
    pub readers: usize,
    pub tags: usize,
    pub follows: usize,
}

#[derive(Debug, Default)]
struct Tally {
    sent: Count,
    acknowledged: Count,
    delivered: Count,
}

/// Several `subjects` are the processes of one relay. Each gets the whole audience, and its part of the publishers.
pub async fn run(subjects: &[Subject], audience: Audience, length: Duration) -> Result<String> {
    let (subject, url) = (&subjects[0], |index: usize| &subjects[index % subjects.len()].url);
    let readers_per_event = audience.readers * audience.follows / audience.tags;
    let ceiling = if subject.software == Software::Moot { 80_000 } else { 15_000 };
    let count = ceiling.min(10_000_000 / readers_per_event.max(1)) * length.as_secs() as usize;
    let now = Timestamp::now().as_secs();
    let events: Vec<_> = (0..count)
        .into_par_iter()
        .map(|number| {
            let at = now + number as u64 * length.as_secs() / count as u64;
            publication(&Keys::generate(), &[number / PUBLISHERS % audience.tags], 600, at, 0)
        })
        .collect();

    let tally = Arc::new(Tally::default());
    let mut tasks = JoinSet::new();
    for reader in 0..audience.readers * subjects.len() {
        let mut socket = connect(url(reader / audience.readers), 32 << 10).await?;
        let tags = (0..audience.follows).map(|step| address((reader + step * 7) % audience.tags));
        subscribe(&mut socket, "s", &json!({ "#z": tags.collect::<Vec<_>>() })).await?;
        tasks.spawn(read(socket, tally.clone()));
    }
    let mut publishers = vec![];
    for publisher in 0..PUBLISHERS {
        publishers.push(connect(url(publisher), 4 << 10).await?);
    }
    let before = subject.usage()?;
    for (index, socket) in publishers.into_iter().enumerate() {
        let mut own: Vec<_> = events.iter().skip(index).step_by(PUBLISHERS).cloned().collect();
        // Each starts on a different tag.
        own.rotate_left(index % audience.tags);
        tasks.spawn(publish(socket, own, (readers_per_event, subjects.len()), tally.clone()));
    }
    // A publisher that runs out of events ends the measurement early.
    if let Ok(Some(ended)) = tokio::time::timeout(length, tasks.join_next()).await {
        ended??;
    }
    let cost = Cost(before, subject.usage()?);
    let rate = |count: &Count| count.get() as f64 / cost.seconds();
    let (events, deliveries) = (rate(&tally.acknowledged), rate(&tally.delivered));
    Ok(format!("{events:>6.0} events/s, {deliveries:>7.0} deliveries/s; {cost}"))
}

async fn read(mut socket: Socket, tally: Arc<Tally>) -> Result<()> {
    loop {
        let (mut frame, mut count) = (Some(receive(&mut socket).await), 0);
        while let Some(text) = frame.transpose()? {
            ensure!(text.starts_with(r#"["EVENT""#), "a reader was sent {text}");
            count += 1;
            frame = receive(&mut socket).now_or_never();
        }
        tally.delivered.add(count);
    }
}

async fn publish(
    mut socket: Socket,
    events: Vec<Utf8Bytes>,
    (readers, processes): (usize, usize),
    tally: Arc<Tally>,
) -> Result<()> {
    let mut events = events.into_iter();
    let mut unacknowledged = 0;
    while events.len() + unacknowledged > 0 {
        while unacknowledged < WINDOW
            && tally.sent.get() * readers < tally.delivered.get() / processes + MAX_OWED
            && let Some(event) = events.next()
        {
            socket.feed(Message::Text(event)).await?;
            tally.sent.add(1);
            unacknowledged += 1;
        }
        socket.flush().await?;
        if unacknowledged == 0 {
            tokio::time::sleep(Duration::from_millis(2)).await;
            continue;
        }
        let mut reply = Some(receive(&mut socket).await);
        while let Some(text) = reply.transpose()? {
            ensure!(text.contains(",true,"), "a publisher was sent {text}");
            tally.acknowledged.add(1);
            unacknowledged -= 1;
            reply = receive(&mut socket).now_or_never();
        }
    }
    Ok(())
}
