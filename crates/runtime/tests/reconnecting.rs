//! What a follower says that it lacks, between a reconnection and the arrival of what it missed.

use std::sync::Arc;
use std::time::Duration;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::client::{Hold, InviteTerms, Outcome, StaffCommand};
use folkmoot_runtime::protocol::message::Body;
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

/// One of two relays is slow, so the bot's first follow has yet to get its backlog when the bot stops.
async fn story_of_a_short_follow() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relays =
        ["quick", "slow"].map(|name| Relay::start(Config::new(folder.path().join(name))).unwrap());
    let (slow, is_slow) = watch::channel(false);
    let urls =
        vec![relays[0].url().to_string(), front(relays[1].address().to_string(), is_slow).await];
    let home = |name| Home::create(folder.path().join(name), name, Identity::generate(), None);
    let owner = home("owner")?.found("Commons", urls, Duty::Steward).await?;
    let Outcome::Invite(invite) = owner.staff(StaffCommand::Invite(InviteTerms::default())).await?
    else {
        panic!("no invite");
    };
    let general = names::channel(&owner.view().await?, "general")?.id;
    let home = home("bot")?;
    let bot = home.join(*invite, Duty::Member).await?;
    bot.until(|status| status.hold.is_none()).await?;

    slow.send_replace(true);
    bot.until(|status| status.hold == Some(Hold::CatchingUp)).await?;
    bot.follow(general).await?;
    // It begins to follow once it has waited a second for the slow relay.
    tokio::time::sleep(Duration::from_secs(4)).await;
    bot.close().await?;
    slow.send_replace(false);
    owner.send_tracked(general, Body::text("while it was away")).await?.saved().await?;
    // Even a first follow goes two seconds back.
    tokio::time::sleep(Duration::from_secs(3)).await;

    let bot = home.connect(bot.id(), Duty::Member).await?;
    let mut updates = bot.updates();
    bot.follow(general).await?;
    while !matches!(updates.next().await.unwrap(), Update::Following(_)) {}
    assert_eq!(bot.stored_after(0, 9).await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn a_follower_who_stops_before_its_first_backlog_has_come_misses_nothing() {
    tokio::time::timeout(Duration::from_secs(120), story_of_a_short_follow())
        .await
        .unwrap()
        .unwrap();
}

#[tokio::test]
async fn nor_does_one_who_stops_before_any_relay_has_answered() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let (slow, is_slow) = watch::channel(false);
    let url = front(relay.address().to_string(), is_slow).await;
    let home = |name| Home::create(folder.path().join(name), name, Identity::generate(), None);
    let owner = home("owner")?.found("Commons", vec![url], Duty::Steward).await?;
    let Outcome::Invite(invite) = owner.staff(StaffCommand::Invite(InviteTerms::default())).await?
    else {
        panic!("no invite");
    };
    let general = names::channel(&owner.view().await?, "general")?.id;
    let home = home("bot")?;
    let bot = home.join(*invite, Duty::Member).await?;
    bot.until(|status| status.hold.is_none()).await?;
    bot.close().await?;

    slow.send_replace(true);
    let bot = home.connect(bot.id(), Duty::Member).await?;
    bot.follow(general).await?;
    bot.close().await?;
    slow.send_replace(false);
    owner.send_tracked(general, Body::text("while it was away")).await?.saved().await?;
    // Even a first follow goes two seconds back.
    tokio::time::sleep(Duration::from_secs(3)).await;

    let bot = home.connect(bot.id(), Duty::Member).await?;
    let mut updates = bot.updates();
    bot.follow(general).await?;
    while !matches!(updates.next().await.unwrap(), Update::Following(_)) {}
    assert_eq!(bot.stored_after(0, 9).await?.len(), 1);
    Ok(())
}
