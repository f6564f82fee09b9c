//! What lies between a page and a follow.

use std::time::{Duration, Instant};

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::session::names;
use folkmoot_runtime::{Duty, Home, Identity, Result};

#[tokio::test(flavor = "multi_thread")]
async fn a_follow_just_after_a_page_leaves_no_gap() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let home = Home::create(folder.path().join("home"), "olive", Identity::generate(), None)?;
    let community =
        home.found("Commons", vec![format!("ws://{}", relay.address())], Duty::Steward).await?;
    let channel = names::channel(&community.view().await?, "general")?.id;
    community.until(|status| status.caught_up).await?;
    community.fetch_history(channel, None, 9).await?;
    assert!(!community.gaps(channel).await?.is_empty());
    community.follow(channel).await?;
    let began = Instant::now();
    while let Some(gap) = community.gaps(channel).await?.into_iter().next() {
        assert!(began.elapsed() < Duration::from_secs(60), "{gap:?}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    community.close().await
}
