//! What a follower says that it lacks, between a reconnection and the arrival of what it missed.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::client::Hold;
use folkmoot_runtime::session::names;
use folkmoot_runtime::session::timeline::Update;
use folkmoot_runtime::{Duty, Home, Identity, Result};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Once `is_slow`, it ends the connections that it had, and passes on only the handshakes of new ones until that is over.
async fn front(relay: String, is_slow: watch::Receiver<bool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, relay) = (format!("ws://{}", listener.local_addr().unwrap()), Arc::new(relay));
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let (relay, mut is_slow) = (relay.clone(), is_slow.clone());
            tokio::spawn(async move {
                let (mut server, mut bytes) = (TcpStream::connect(&*relay).await?, [0; 4096]);
                let count = client.read(&mut bytes).await?;
                server.write_all(&bytes[..count]).await?;
                let count = server.read(&mut bytes).await?;
                client.write_all(&bytes[..count]).await?;
                is_slow.wait_for(|&is_slow| !is_slow).await.unwrap();
                tokio::select! {
                    copied = io::copy_bidirectional(&mut client, &mut server) => copied.map(drop),
                    _ = is_slow.changed() => Ok(()),
                }
            });
        }
    });
    url
}

async fn story() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let (slow, is_slow) = watch::channel(false);
    let url = front(relay.url().to_string().replace("ws://", "").replace('/', ""), is_slow).await;
    let home = Home::create(folder.path().join("owner"), "owner", Identity::generate(), None)?;
    let owner = home.found("Commons", vec![url], Duty::Steward).await?;
    let general = names::channel(&owner.view().await?, "general")?.id;
    let lacks_the_newest = async || {
        Result::<bool>::Ok(owner.gaps(general).await?.iter().any(|gap| gap.until == u64::MAX))
    };
    let mut updates = owner.updates();
    owner.follow(general).await?;
    while !matches!(updates.next().await.unwrap(), Update::Following(_)) {}
    owner.until(|status| !status.has_backlog).await?;
    assert!(!lacks_the_newest().await?);

    slow.send_replace(true);
    owner.until(|status| status.hold == Some(Hold::CatchingUp)).await?;
    assert!(lacks_the_newest().await?);

    let mut updates = owner.updates();
    slow.send_replace(false);
    while !matches!(updates.next().await.unwrap(), Update::GapsChanged(_)) {}
    assert!(!lacks_the_newest().await?);
    Ok(())
}

#[tokio::test]
async fn a_followed_channel_has_a_gap_until_what_was_missed_has_come() {
    tokio::time::timeout(Duration::from_secs(120), story()).await.unwrap().unwrap();
}
