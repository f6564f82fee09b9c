//! What a closed home gives away to someone who has its disk.

#[path = "../../lab/tests/hostile/known_bug.rs"]
mod known_bug;

use std::fs;
use std::path::Path;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::session::timeline::Page;
use folkmoot_runtime::{Duty, Home, Identity, Result};

fn holds(path: &Path, text: &str) -> bool {
    match path.is_dir() {
        true => fs::read_dir(path).unwrap().any(|entry| holds(&entry.unwrap().path(), text)),
        false => fs::read(path).unwrap().windows(text.len()).any(|bytes| bytes == text.as_bytes()),
    }
}

async fn is_a_post_stored_in_the_clear(passphrase: Option<&str>) -> Result<bool> {
    const WORDS: &str = "the door code is 4711";
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let home = Home::create(folder.path().join("home"), "olive", Identity::generate(), passphrase)?;
    let community =
        home.found("Commons", vec![format!("ws://{}", relay.address())], Duty::Steward).await?;
    let channel = names::channel(&community.view().await?, "general")?.id;
    community.send(channel, Body::text(WORDS)).await?;
    community.until(|status| status.caught_up && status.unsaved == 0 && !status.busy).await?;
    community.fetch_history(channel, None, 9).await?;
    assert_eq!(community.page(channel, Page::Newest, 9).await?.len(), 1);
    community.close().await?;
    Ok(holds(home.dir(), WORDS))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_passphrase_protects_stored_messages() -> Result<()> {
    assert!(is_a_post_stored_in_the_clear(None).await?);
    let is_bare = is_a_post_stored_in_the_clear(Some("tide")).await?;
    known_bug::known_bug("passphrase-skips-messages", !is_bare);
    Ok(())
}
