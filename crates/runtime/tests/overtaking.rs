//! A message is announced as new even if a page of history brings it before its stream does.

use std::time::Duration;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::client::{Command, InviteTerms, Outcome, Setting, StaffCommand};
use folkmoot_runtime::protocol::control::Field;
use folkmoot_runtime::protocol::ids::{ChannelId, MemberKey};
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::session::timeline::Update;
use folkmoot_runtime::{Community, Duty, Home, Identity, Result, Updates};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(120);

struct World {
    owner: Community,
    general: ChannelId,
    _relay: Relay,
    folder: TempDir,
}

impl World {
    async fn new() -> Result<Self> {
        let folder = tempfile::tempdir().unwrap();
        let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
        let home = Home::create(folder.path().join("owner"), "owner", Identity::generate(), None)?;
        let owner = home.found("Commons", vec![relay.url()], Duty::Steward).await?;
        let general = names::channel(&owner.view().await?, "general")?.id;
        Ok(Self { owner, general, _relay: relay, folder })
    }

    async fn admit(&self, name: &str) -> Result<(Home, Community)> {
        let invite = self.owner.staff(StaffCommand::Invite(InviteTerms::default())).await?;
        let Outcome::Invite(invite) = invite else { panic!("no invite") };
        let home = Home::create(self.folder.path().join(name), name, Identity::generate(), None)?;
        let member = home.join(*invite, Duty::Member).await?;
        member.until(|status| status.hold.is_none() && !status.has_backlog).await?;
        Ok((home, member))
    }

    async fn mention(&self, author: &Community, text: &str, member: MemberKey) -> Result<()> {
        let body = Body::Post { text: text.into(), reply_to: None, mentions: vec![member] };
        author.send_tracked(self.general, body).await?.saved().await.map(drop)
    }
}

/// Its text, and whether it is live.
async fn next_post(updates: &mut Updates) -> (String, bool) {
    loop {
        if let Update::Posted { post, live } = updates.next().await.unwrap() {
            return (post.text.clone(), live);
        }
    }
}

/// An idle member holds a mention until its next sync, so the page wins.
#[tokio::test]
async fn a_mention_that_a_page_brings_first_is_live() {
    let story = async {
        let world = World::new().await?;
        let (_, bot) = world.admit("bot").await?;
        let mut updates = bot.updates();
        for number in 0..20 {
            world.mention(&world.owner, &number.to_string(), bot.me()).await?;
            bot.fetch_history(world.general, None, 5).await?;
            assert_eq!(next_post(&mut updates).await, (number.to_string(), true));
        }
        Result::<()>::Ok(())
    };
    timeout(PATIENCE, story).await.unwrap().unwrap();
}

#[tokio::test]
async fn so_is_one_in_slow_mode() {
    let story = async {
        let world = World::new().await?;
        let slow_mode = (Field::ChannelSlowMode(world.general), Setting::Number(30));
        world.owner.staff(StaffCommand::Edit(vec![slow_mode])).await?;
        let mut authors = Vec::new();
        for name in ["ann", "ben", "cai", "dee"] {
            authors.push((name, world.admit(name).await?.1));
        }
        let (_, bot) = world.admit("bot").await?;
        let mut updates = bot.updates();
        for (name, author) in authors {
            world.mention(&author, name, bot.me()).await?;
            bot.fetch_history(world.general, None, 5).await?;
            assert_eq!(next_post(&mut updates).await, (name.into(), true));
        }
        Result::<()>::Ok(())
    };
    timeout(PATIENCE, story).await.unwrap().unwrap();
}

/// The page is asked for first, as when a screen opens a channel. What was said before the bot first followed stays history.
#[tokio::test]
async fn so_is_a_post_that_a_follower_missed_long_ago() {
    let story = async {
        let world = World::new().await?;
        let (World { owner, general, .. }, (home, bot)) = (&world, world.admit("bot").await?);
        world.mention(owner, "before", owner.me()).await?;
        sleep(Duration::from_secs(3)).await;
        let mut updates = bot.updates();
        bot.follow(*general).await?;
        while !matches!(updates.next().await.unwrap(), Update::Following(_)) {}
        bot.close().await?;
        let away_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        world.mention(owner, "missed", owner.me()).await?;
        sleep(Duration::from_secs(31)).await;

        let bot = home.connect(owner.id(), Duty::Member).await?;
        bot.until(|status| status.hold.is_none() && !status.has_backlog).await?;
        let mut updates = bot.updates();
        let follow = Command::Follow { channel: *general, since_ms: Some(away_ms + 15_000) };
        tokio::try_join!(bot.fetch_history(*general, None, 5), bot.command(follow))?;
        let mut posts = [next_post(&mut updates).await, next_post(&mut updates).await];
        posts.sort();
        assert_eq!(posts, [("before".into(), false), ("missed".into(), true)]);
        Result::<()>::Ok(())
    };
    timeout(PATIENCE, story).await.unwrap().unwrap();
}
