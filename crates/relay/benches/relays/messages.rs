//! What a message costs a relay before anyone reads it: Tidewater's senders at their peak, with an `OK` written for each message.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{SinkExt, StreamExt, TryStreamExt};
use nostr::Timestamp;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rayon::prelude::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};

use crate::subject::{Cost, Subject};
use crate::tidewater::CHANNELS;
use crate::traffic::{Socket, connect, random_keys, sealed};

const SENDERS: usize = 1_000;
const EACH_PER_S: usize = 3;
const CONTENT_BYTES: usize = 200;

pub async fn run(subject: &Subject, length: Duration) -> Result<String> {
    let zipf = WeightedIndex::new((1..=CHANNELS).map(|rank| 1.0 / rank as f64))?;
    let (write_key, now) = (random_keys(), Timestamp::now().as_secs());
    let each = EACH_PER_S * length.as_secs() as usize;
    let schedule = |_| {
        let (author, mut rng) = (random_keys(), rand::rng());
        let mut times = Vec::from_iter((0..each).map(|_| length.mul_f64(rng.random())));
        times.sort();
        Vec::from_iter(times.into_iter().map(|due| {
            let (to, date) = ([rng.sample(&zipf)], now + due.as_secs());
            (due, sealed(Some(&author), &to, Some(&write_key), CONTENT_BYTES, date, 0))
        }))
    };
    let mut senders = vec![];
    for schedule in (0..SENDERS).into_par_iter().map(schedule).collect::<Vec<_>>() {
        senders.push((connect(&subject.url, 1 << 10).await?, schedule));
    }

    let (start, before) = (Instant::now(), subject.usage()?);
    let tasks = senders.into_iter().map(|(socket, schedule)| send(socket, schedule, start));
    JoinSet::from_iter(tasks).join_all().await.into_iter().collect::<Result<()>>()?;
    let cost = Cost(before, subject.usage()?);
    Ok(format!("{:.0} µs a message; {cost}", cost.cpu_s() * 1e6 / (SENDERS * each) as f64))
}

async fn send(socket: Socket, schedule: Vec<(Duration, Utf8Bytes)>, start: Instant) -> Result<()> {
    let (mut sink, replies) = socket.split();
    let mut replies = replies.take(schedule.len());
    let sending = async {
        for (due, event) in schedule {
            sleep_until(start + due).await;
            sink.send(Message::Text(event)).await?;
        }
        Ok(())
    };
    let checking = async {
        while let Some(reply) = replies.try_next().await? {
            ensure!(reply.to_text()?.contains(",true,"), "a sender was told {reply}");
        }
        Ok(())
    };
    tokio::try_join!(sending, checking).map(drop)
}
