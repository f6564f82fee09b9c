//! Measures the CPU that storing costs: 600 messages a second for 10 s, into an archive that holds 100,000.
//!
//! ```text
//! cargo run --release -p folkmoot-runtime --example store_cost
//! ```

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use folkmoot_runtime::client::Arrival;
use folkmoot_runtime::driver::Storage;
use folkmoot_runtime::protocol::crypto::Secret;
use folkmoot_runtime::protocol::ids::{ChannelId, CommunityId, EventId, PublicKey};
use folkmoot_runtime::protocol::invite::Address;
use folkmoot_runtime::protocol::message::{Body, Content, KeyRef, Sealing};
use folkmoot_runtime::protocol::wire::ControlKey;
use folkmoot_runtime::{Identity, Sqlite};

const RATE: u32 = 600;
/// As many as a relay sends together at that rate.
const BATCH: usize = 12;
const MEASURED: u32 = 10 * RATE;

/// 200 bytes of long-tailed words, from one of 1,000 authors in one of 10 channels.
fn message(at_ms: u64) -> Arrival {
    let word = |_| format!("w{:06x} ", 2_f64.powf(rand::random_range(0.0..16.0)) as u32);
    let author = rand::random_range(0..1_000_u32);
    let content = Content {
        author: PublicKey(folkmoot_runtime::protocol::crypto::hash(
            "author",
            &[&author.to_le_bytes()],
        )),
        name: format!("member {author}"),
        channel: ChannelId([rand::random_range(0..10); 16]),
        written_ms: at_ms,
        nonce: rand::random(),
        body: Body::text(String::from_iter((0..25).map(word))),
        extras: <_>::default(),
    };
    let sealing = Sealing { content, sent_ms: at_ms, head: EventId([0; 32]) };
    let message = Arc::new(sealing.into_message(KeyRef { community: [0; 12], channel: None }));
    Arrival {
        message,
        at_ms,
        live: true,
        was_missed: false,
        may_be_news: false,
        hidden: None,
        if_undone: None,
        mark: None,
        mentions_our_crowd: false,
    }
}

/// Of every thread but this one, those that have ended too. Linux only.
fn cpu_of_the_store() -> Result<Duration> {
    let ticks = |path| -> Result<u64> {
        let stat = std::fs::read_to_string(path)?;
        let times = stat.rsplit_once(')').context("no name")?.1.split_whitespace().skip(11).take(2);
        Ok(times.map(str::parse::<u64>).sum::<Result<_, _>>()?)
    };
    Ok(Duration::from_millis(
        10 * ticks("/proc/self/stat")?.saturating_sub(ticks("/proc/thread-self/stat")?),
    ))
}

fn main() -> Result<()> {
    let (folder, identity, (tell, shown)) =
        (tempfile::tempdir()?, Identity::generate(), mpsc::channel());
    let (control, owner) = (ControlKey(Secret([0; 32])), identity.key().public());
    let address = Address {
        community: CommunityId([0; 32]),
        control,
        owner,
        staff: Vec::new(),
        epoch: None,
        relays: Vec::new(),
    };
    let (mut store, _) = Sqlite::open(folder.path(), identity.key(), &address, move |_| {
        _ = tell.send(Instant::now())
    })?;
    for thousand in 0..100 {
        (0..1_000).for_each(|number| _ = store.keep(message(thousand * 1_000 + number)));
        store.commit();
        shown.iter().take(1_000).count();
    }

    let (before, began, mut kept) = (cpu_of_the_store()?, Instant::now(), Vec::new());
    for first in (0..MEASURED).step_by(BATCH) {
        let arrivals = Vec::from_iter((100_000 + u64::from(first)..).take(BATCH).map(message));
        std::thread::sleep((Duration::from_secs(1) / RATE * first).saturating_sub(began.elapsed()));
        kept.extend([Instant::now(); BATCH]);
        arrivals.into_iter().for_each(|arrival| _ = store.keep(arrival));
        store.commit();
    }
    let mut waits = Vec::from_iter(kept.into_iter().zip(&shown).map(|(kept, shown)| shown - kept));
    waits.sort();
    let (cpu, [median, p99]) = (
        (cpu_of_the_store()? - before) / MEASURED,
        [50, 99].map(|rank| waits[waits.len() * rank / 100]),
    );
    println!("{cpu:.0?} of CPU a message; shown after {median:.1?} (median), {p99:.1?} (p99)");
    Ok(store.close()?)
}
