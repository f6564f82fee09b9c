//! Sends 400-byte messages to a home's #general at a steady rate, to measure what a reader pays.
//!
//! ```text
//! cargo run --release -p folkmoot-runtime --example steady -- HOME_DIR PER_SECOND SECONDS
//! ```
//!
//! The relays need `--events-per-connection-s 0`.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::{Duty, Home, names};
use tokio::task::JoinSet;

#[tokio::main]
async fn main() -> Result<()> {
    let [_, folder, rate, seconds] = &Vec::from_iter(std::env::args())[..] else {
        bail!("give a home, a rate and a number of seconds");
    };
    let (home, rate, seconds) =
        (Home::open(folder, None)?, rate.parse::<u32>()?, seconds.parse::<u32>()?);
    let community = home.connect(home.current().context("no community")?, Duty::Member).await?;
    let general = names::channel(&community.view().await?, "general")?.id;

    let (mut beat, mut sends) =
        (tokio::time::interval(Duration::from_secs(1) / rate), JoinSet::new());
    for _ in 0..rate * seconds {
        beat.tick().await;
        // Words from a long-tailed vocabulary, as the search index would get from people.
        let word = |_| format!("w{:06x} ", 2_f64.powf(rand::random_range(0.0..16.0)) as u32);
        let (community, body) =
            (community.clone(), Body::text(String::from_iter((0..50).map(word))));
        sends.spawn(async move { community.send_tracked(general, body).await?.saved().await });
    }
    for saved in sends.join_all().await {
        saved?;
    }
    Ok(community.close().await?)
}
