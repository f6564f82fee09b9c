//! What docs/guides/bots.md promises a bot, against a real relay.

use std::time::Duration;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::client::{InviteTerms, Outcome, StaffCommand};
use folkmoot_runtime::protocol::ids::ChannelId;
use folkmoot_runtime::protocol::message::{Body, PostParts};
use folkmoot_runtime::session::names;
use folkmoot_runtime::session::timeline::Update;
use folkmoot_runtime::{Community, Duty, Error, Home, Identity, Result, Updates};

async fn say(community: &Community, channel: ChannelId, text: &str) -> Result<()> {
    community.send_tracked(channel, Body::text(text)).await?.saved().await.map(drop)
}

/// The posts that come before `last` accepts an update.
async fn posts_until(updates: &mut Updates, last: impl Fn(&Update) -> bool) -> Vec<String> {
    let mut texts = Vec::new();
    loop {
        let update = updates.next().await.unwrap();
        if let Update::Posted { post, .. } = &update {
            texts.push(post.text.clone());
        }
        if last(&update) {
            return texts;
        }
    }
}

async fn story() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let home = |name| Home::create(folder.path().join(name), name, Identity::generate(), None);
    let owner =
        home("owner")?.found("Commons", vec![relay.url().to_string()], Duty::Steward).await?;
    let Outcome::Invite(invite) = owner.staff(StaffCommand::Invite(InviteTerms::default())).await?
    else {
        panic!("no invite");
    };
    let general = names::channel(&owner.view().await?, "general")?.id;
    let following = |update: &Update| matches!(update, Update::Following(_));

    let home = home("bot")?;
    let bot = home.join(*invite, Duty::Member).await?;
    let mut updates = bot.updates();
    bot.until(|status| status.hold.is_none()).await?;
    bot.follow(general).await?;
    posts_until(&mut updates, following).await;
    say(&owner, general, "while it ran").await?;
    assert_eq!(
        posts_until(&mut updates, |update| matches!(update, Update::Posted { .. })).await,
        ["while it ran"]
    );
    assert!(matches!(home.forget(bot.id()).await, Err(Error::InUse)));
    bot.close().await?;
    while updates.next().await.is_some() {}
    assert!(matches!(bot.status().await, Err(Error::Stopped(_))));

    say(&owner, general, "while it was away").await?;
    owner.staff(StaffCommand::Rotate(general.scope())).await?;
    say(&owner, general, "under a new key").await?;
    let bot = home.connect(bot.id(), Duty::Member).await?;
    let mut updates = bot.updates();
    bot.follow(general).await?;
    let mut missed = posts_until(&mut updates, following).await;
    missed.sort();
    assert_eq!(missed, ["under a new key", "while it was away"]);
    assert_eq!(bot.stored_after(0, 9).await?.len(), 3);
    Ok(())
}

#[tokio::test]
async fn a_restarted_bot_hears_what_it_missed_and_nothing_twice() {
    tokio::time::timeout(Duration::from_secs(120), story()).await.unwrap().unwrap();
}

#[tokio::test]
async fn what_would_have_no_effect_is_refused_and_an_edit_follows_another_devices() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let home = |name, identity| Home::create(folder.path().join(name), name, identity, None);
    let owner = home("owner", Identity::generate())?;
    let owner = owner.found("Commons", vec![relay.url().to_string()], Duty::Steward).await?;
    let Outcome::Invite(invite) = owner.staff(StaffCommand::Invite(InviteTerms::default())).await?
    else {
        panic!("no invite");
    };
    let (general, identity) =
        (names::channel(&owner.view().await?, "general")?.id, Identity::generate());
    let device = async |name| {
        let device = home(name, identity.clone())?.join((*invite).clone(), Duty::Member).await?;
        device.until(|status| status.hold.is_none()).await.map(|_| device)
    };
    let (laptop, phone) = (device("laptop").await?, device("phone").await?);
    let mut updates = [owner.updates(), phone.updates()];
    owner.follow(general).await?;
    phone.follow(general).await?;
    let of = laptop.send(general, Body::text("v1")).await?;
    for updates in &mut updates {
        posts_until(updates, |update| matches!(update, Update::Posted { .. })).await;
    }
    phone.unfollow(general).await?;

    let edit = |text: &str| Body::Edit { of, text: text.into() };
    for (device, body) in [
        (&owner, Body::Delete { of }),
        (&owner, edit("mine")),
        (&phone, edit(" ")),
        (&phone, Body::text("")),
    ] {
        assert!(matches!(device.send(general, body).await, Err(Error::Refused(_))));
    }
    assert!(owner.ensure_written_by(of, owner.me()).await.is_err());

    // As if it had been written offline, by a clock that is far ahead.
    laptop.send_tracked(general, edit("v2")).await?.saved().await?;
    laptop.flush_messages().await?;
    let store = folder.path().join(format!("laptop/communities/{}/messages.db", laptop.id()));
    folkmoot_sqlite::open_plain(&store)?
        .execute("UPDATE amendments SET written_ms = 1 << 50", [])?;
    laptop.send_tracked(general, edit("v2")).await?.saved().await?;
    phone.send_tracked(general, edit("v3")).await?.saved().await?;
    say(&phone, general, "done").await?;
    posts_until(&mut updates[0], |update| matches!(update, Update::Posted { .. })).await;
    assert_eq!(owner.post(of).await?.unwrap().text, "v3");
    Ok(())
}

#[tokio::test]
async fn a_post_for_the_thread_of_a_reply_goes_to_that_of_its_root() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let home = Home::create(folder.path().join("owner"), "owner", Identity::generate(), None)?;
    let owner = home.found("Commons", vec![relay.url().to_string()], Duty::Steward).await?;
    let (general, mut posts) = (names::channel(&owner.view().await?, "general")?.id, Vec::new());
    for text in ["root", "reply", "answer"] {
        let parts = PostParts {
            text,
            reply_to: None,
            mentions: &[],
            thread: posts.last().copied(),
            files: &[],
        };
        let mut sent = owner.send_tracked(general, parts.into()).await?;
        sent.saved().await?;
        owner.flush().await?;
        owner.flush_messages().await?;
        posts.push(sent.id);
    }
    assert_eq!(owner.post(posts[2]).await?.unwrap().thread, Some(posts[0]));
    Ok(())
}
