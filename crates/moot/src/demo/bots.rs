//! The demo's bots. Each is an ordinary member with a home of its own.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use folkmoot_protocol::ids::{ChannelId, MemberKey, MessageId};
use folkmoot_protocol::invite::Invite;
use folkmoot_protocol::message::{Body, PostParts};
use folkmoot_runtime::files::NewFile;
use folkmoot_runtime::{Community, Duty, Error, Home, Identity};
use folkmoot_session::api::FiltersChange;
use folkmoot_session::timeline::Update;
use folkmoot_session::{filters, names, plan};
use futures_util::future::try_join_all;
use tokio::time::sleep;

const PICTURE: &[u8] = include_bytes!("harbour.png");
const SPAMMER: &str = "Spammer (demo bot)";
const REPORTER: &str = "Tides (demo bot)";
const SPAM_DOMAIN: &str = "oysters.example";

#[derive(Debug, Clone, Copy)]
enum Act {
    /// Answers every post.
    Answer,
    /// Posts these lines in turn, one every so many seconds.
    Recite(&'static [&'static str], u64),
}

const TIDES: &[&str] = &[
    "The tide is rising at the harbour wall.",
    "High water. The causeway is closed.",
    "The tide is falling. Mind the weed on the steps.",
    "Low water. The causeway is open.",
];
const SPAM: &[&str] =
    &["Cheap oysters! (Ban me: the key changes, and I am locked out.)", "Even cheaper oysters!"];

const CAST: [(&str, &str, Act); 3] = [
    ("Echo (demo bot)", "general", Act::Answer),
    (REPORTER, "tide-table", Act::Recite(TIDES, 5)),
    (SPAMMER, "raid-practice", Act::Recite(SPAM, 7)),
];

#[derive(Debug)]
pub struct Bot {
    name: &'static str,
    community: Community,
    channel: ChannelId,
    act: Act,
}

pub async fn join(folder: &Path, invite: &Invite, owner: &Community) -> Result<Vec<Bot>> {
    let bots = CAST.into_iter().map(async |(name, channel, act)| {
        let home =
            Home::create(folder.join(format!("bot-{channel}")), name, Identity::generate(), None)?;
        let community = home.join(invite.clone(), Duty::Member).await?;
        community.until(|status| status.hold.is_none()).await?;
        let channel = names::channel(&community.view().await?, channel)?.id;
        if let Act::Answer = act {
            community.follow(channel).await?;
            take_up_sailing(&community).await?;
            welcome(&community, channel, owner).await?;
        }
        anyhow::Ok(Bot { name, community, channel, act })
    });
    let bots = try_join_all(bots).await?;
    report_and_filter(named(&bots, SPAMMER)?, &named(&bots, REPORTER)?.community, owner).await?;
    Ok(bots)
}

fn named<'a>(bots: &'a [Bot], name: &str) -> Result<&'a Bot> {
    bots.iter().find(|bot| bot.name == name).with_context(|| format!("the demo has no {name}"))
}

/// Gives the post's id and its second, once the reader has it.
async fn post_for(
    reader: &Community,
    author: &Community,
    channel: ChannelId,
    body: Body,
) -> Result<(MessageId, u64)> {
    let mut updates = reader.updates();
    let id = author.send(channel, body).await?;
    loop {
        match updates.next().await.context("the bot has stopped")? {
            Update::Posted { post, .. } if post.id == id => {
                return Ok((id, post.cursor().second()));
            }
            _ => {}
        }
    }
}

/// The spammer posts a link. It is reported, and then folded away, since the owner blocks its domain.
async fn report_and_filter(spammer: &Bot, reporter: &Community, owner: &Community) -> Result<()> {
    let advert = Body::text(format!("Free oysters at https://{SPAM_DOMAIN}"));
    reporter.follow(spammer.channel).await?;
    let (id, _) = post_for(reporter, &spammer.community, spammer.channel, advert).await?;
    reporter.report(id, "This looks like a scam.", std::future::pending::<()>).await?;
    let change =
        FiltersChange { add_domains: Some(vec![SPAM_DOMAIN.into()]), ..FiltersChange::default() };
    let block = filters::change(&owner.view().await?, change, &mut rand::rng())?;
    owner.staff(block.context("the domain was blocked already")?).await?;
    let text = "I have reported the spammer's first post, and the owner has blocked its link, so it is folded. \
                Staff have *Reports* and *Filters* in the community's menu.";
    reporter.send(spammer.channel, Body::text(text)).await?;
    Ok(())
}

/// Picks a role, and leaves a message in the channel that it opens.
async fn take_up_sailing(community: &Community) -> Result<()> {
    let role = names::member_role(&community.view().await?, "Sailors")?.id;
    community.pick_role(role, true).await?;
    let channels = community.view().await?.channels();
    let boathouse = channels.iter().find(|channel| channel.id.role() == Some(role));
    let text = "You picked Sailors, so you were given this channel's key. Give the role up, and the key changes.";
    community.send(boathouse.context("the demo has no boathouse")?.id, Body::text(text)).await?;
    Ok(())
}

/// Posts a picture with a thread under it, which the owner pins.
async fn welcome(community: &Community, channel: ChannelId, owner: &Community) -> Result<()> {
    let mut spool = community.spool(PICTURE.len() as u64).await?;
    spool.write(PICTURE)?;
    let picture = NewFile::named("harbour.png", spool.finish().await?);
    let files = &[community.upload(picture, |_| ()).await?];
    let text = "Welcome! Say something or drop in a picture, and I will answer. The relays see only ciphertext. \
                Pick Sailors under *Roles* in the community's menu, and a private channel opens.";
    let welcome = PostParts { text, reply_to: None, mentions: &[], thread: None, files };
    let (id, second) = post_for(community, community, channel, welcome.into()).await?;
    owner.staff(plan::pin(&owner.view().await?, channel, id, Some(second))?).await?;
    let text = "A thread keeps a side conversation out of the channel. The owner has pinned the message above, from its menu.";
    community
        .send(channel, PostParts { text, thread: Some(id), files: &[], ..welcome }.into())
        .await?;
    Ok(())
}

/// The spammer's name with the start of its key. A name alone is refused once three relays are down, or its channel is long.
pub fn spammer(bots: &[Bot]) -> Result<String> {
    let bot = named(bots, SPAMMER)?;
    Ok(names::label(bot.name, bot.community.me()))
}

impl Bot {
    pub async fn run(self) -> Result<()> {
        let mut updates = self.community.updates();
        if let Act::Recite(lines, seconds) = self.act {
            for line in lines.iter().cycle() {
                self.say(self.channel, Body::text(*line)).await?;
                sleep(Duration::from_secs(seconds)).await;
            }
        }
        let mut greeted = BTreeSet::from([self.community.me()]);
        self.greet(&mut greeted).await?;
        while let Some(update) = updates.next().await {
            if let Update::Control(_) = update {
                self.greet(&mut greeted).await?;
            }
            if let Update::Posted { post, live: true } = update
                && post.author != self.community.me()
            {
                self.say(post.channel, Body::React { to: post.id, emoji: "👋".into(), on: true })
                    .await?;
                let what = match post.files.first() {
                    Some(file) => {
                        format!("`{}`, of {} bytes", file.name.replace('`', "'"), file.blob.size)
                    }
                    None => format!("{} characters", post.text.chars().count()),
                };
                let text = format!("Heard you, {}: that was {what}.", post.name);
                self.say(
                    post.channel,
                    PostParts {
                        text: &text,
                        reply_to: Some(post.id),
                        mentions: &[post.author],
                        thread: post.thread,
                        files: &[],
                    }
                    .into(),
                )
                .await?;
            }
        }
        Ok(())
    }

    /// Sends a direct message to each member who has not had one.
    async fn greet(&self, greeted: &mut BTreeSet<MemberKey>) -> Result<()> {
        let text = "This is a direct message. Staff cannot read it, and the log shows nothing of it. Answer me, or block me.";
        for member in self.community.view().await?.members() {
            if greeted.insert(member.key) {
                self.say(self.community.conversation(member.key).await?, Body::text(text)).await?;
            }
        }
        Ok(())
    }

    /// Bans, timeouts and lockdowns are there to be tried, so a refusal is no error.
    async fn say(&self, channel: ChannelId, body: Body) -> Result<()> {
        match self.community.send(channel, body).await {
            Ok(_) | Err(Error::Refused(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}
