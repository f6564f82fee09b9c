//! Listing, making and changing channels.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use folkmoot_client::{Channel, ChannelKeys, Setting, StaffCommand, View};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::{ChannelId, MemberKey, RoleId};
use folkmoot_session::{channel_keys, label, queue, staff};
use serde_json::json;

use super::output::{note, remarks, table};
use super::settings::{Switch, since_now};
use super::{Session, moderation, roles, time};
use crate::owner::caller;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// List the channels
    Channels,
    /// Make, change or delete a channel, or say who is in a private one
    #[command(subcommand)]
    Channel(Change),
}

#[derive(Debug, clap::Subcommand)]
pub enum Change {
    /// Make a channel
    Create {
        name: String,
        /// Readable only by those who are added to it. This can never be changed
        #[arg(long)]
        private: bool,
        /// Private, and readable by the holders of this member role, which you are given. This can never be changed
        #[arg(long)]
        role: Option<String>,
        #[command(flatten)]
        fields: Fields,
    },
    /// Change a channel
    Set {
        channel: String,
        #[arg(long)]
        name: Option<String>,
        #[command(flatten)]
        fields: Fields,
    },
    /// Delete a channel
    Delete { channel: String },
    /// Let members into a private channel
    Add {
        channel: String,
        #[arg(required = true)]
        who: Vec<String>,
    },
    /// Take members out of a private channel, and change its key
    Remove {
        channel: String,
        #[arg(required = true)]
        who: Vec<String>,
    },
    /// Leave a private channel. It takes effect when staff who manage channels are next online
    Leave { channel: String },
}

#[derive(Debug, clap::Args)]
pub struct Fields {
    #[arg(long)]
    topic: Option<String>,
    /// The heading to list it under
    #[arg(long, value_parser = label::category)]
    category: Option<String>,
    /// Its place in the list
    #[arg(long)]
    position: Option<u64>,
    /// Let only staff post
    #[arg(long, value_name = "on|off", num_args = 0..=1, default_missing_value = "on")]
    announcement_only: Option<Switch>,
    /// The member roles that may post while it is announcement-only, with commas between, or "" for none
    #[arg(long, value_name = "ROLES")]
    posters: Option<Vec<String>>,
    /// The least time between one member's posts, or 0
    #[arg(long, value_name = "TIME", value_parser = time::duration)]
    slow_mode: Option<Duration>,
}

impl Fields {
    fn warn_of_idle_posters(&self, was_limited: bool) {
        let is_limited = self.announcement_only.map_or(was_limited, |switch| switch == Switch::On);
        if !is_limited && self.posters.iter().flatten().any(|name| !name.is_empty()) {
            note(
                "warning: everyone who reads this channel can post in it, until you add --announcement-only",
            );
        }
    }

    fn posters<'a>(&'a self, view: &View) -> Result<Option<Setting>> {
        let Some(names) = &self.posters else { return Ok(None) };
        let split = |list: &'a String| match roles::is_member_role(view, list) {
            true => vec![list.as_str()],
            false => list.split(',').collect(),
        };
        let names = names.iter().flat_map(split).map(str::trim).filter(|name| !name.is_empty());
        let ids = names.map(|name| Ok(roles::member_role(view, name)?.id));
        Ok(Some(staff::posters(view, ids.collect::<Result<_>>()?)?))
    }

    fn edits(self, id: ChannelId, posters: Option<Setting>) -> Vec<(Field, Setting)> {
        let all = [
            (Field::ChannelTopic(id), self.topic.map(Setting::Text)),
            (Field::ChannelCategory(id), self.category.map(Setting::Text)),
            (Field::ChannelPosition(id), self.position.map(Setting::Number)),
            (Field::ChannelAnnouncementOnly(id), self.announcement_only.map(since_now)),
            (Field::ChannelPosters(id), posters),
            (Field::ChannelSlowMode(id), self.slow_mode.map(|gap| Setting::Number(gap.as_secs()))),
        ];
        all.into_iter().filter_map(|(field, setting)| Some((field, setting?))).collect()
    }
}

impl Command {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let view = session.community.view().await?;
        let Self::Channel(change) = self else {
            session.doubt_names(&view);
            let (channels, keys) = (view.channels(), view.channel_keys());
            session.doubt_topics(&view, channels.iter().map(|channel| channel.id));
            channels
                .iter()
                .filter_map(|each| channel_keys::notice(&view, &keys, each))
                .for_each(note);
            return session.answer(
                Vec::from_iter(channels.iter().map(|each| json(&view, &keys, each))),
                table(channels.iter().map(|each| row(&view, &keys, each))),
            );
        };
        match change {
            Change::Create { name, private, role, fields } => {
                let posters = fields.posters(&view)?;
                fields.warn_of_idle_posters(false);
                let edits = |id| fields.edits(id, posters);
                let (id, commands) = match role
                    .map(|role| roles::member_role(&view, &role))
                    .transpose()?
                {
                    Some(role) => {
                        staff::create_role_channel(&view, &name, role.id, &mut rand::rng(), edits)?
                    }
                    None => staff::create_channel(&view, &name, private, &mut rand::rng(), edits)?,
                };
                let events = session.save(commands).await?;
                let name = name.trim_start_matches('#');
                let json = json!({ "state": "saved", "id": id, "events": events });
                session.options.show(json, format_args!("Created #{name}."));
                Ok(())
            }
            Change::Set { channel, name, fields } => {
                let channel = session.channel(&channel).await?;
                let posters = fields.posters(&view)?;
                fields.warn_of_idle_posters(channel.announcement_only);
                let mut edits = fields.edits(channel.id, posters);
                edits.extend(
                    name.map(|name| staff::name_channel(&view, channel.id, &name)).transpose()?,
                );
                ensure!(
                    !edits.is_empty(),
                    "say what to change; `moot channel set --help` lists the options"
                );
                session
                    .act([StaffCommand::Edit(edits)], format_args!("Changed #{}.", channel.name))
                    .await
            }
            Change::Delete { channel } => {
                let channel = session.channel(&channel).await?;
                let edit = StaffCommand::Edit(vec![(
                    Field::ChannelDeleted(channel.id),
                    Setting::Flag(true),
                )]);
                session.act([edit], format_args!("Deleted #{}.", channel.name)).await
            }
            Change::Add { channel, who } => {
                let (channel, members) =
                    (for_named_people(session, &channel).await?, session.members(&who).await?);
                let who = session.describe(&members).await?;
                let events = session
                    .save([StaffCommand::AddToChannel { channel: channel.id, members }])
                    .await?;
                let view = session.community.latest_view().await?;
                let notice = channel_keys::notice(&view, &view.channel_keys(), &channel);
                let wait = notice.filter(|notice| notice.stopped).map(|notice| notice.to_string());
                let wait = wait.or_else(|| channel_keys::key_from_others(&view, &channel));
                let text = wait.as_ref().map_or(String::new(), |wait| format!(" {wait}"));
                let json = json!({ "state": "saved", "events": events, "key_awaits": wait });
                session.options.show(json, format_args!("Added {who} to #{}.{text}", channel.name));
                Ok(())
            }
            Change::Leave { channel } => {
                let channel = session.channel(&channel).await?;
                let role = match caller::recall(roles::ASKED) {
                    Some(true) => RoleId(channel.id.0),
                    _ => queue::to_leave(&view, channel.id)?,
                };
                roles::ask(session, role, false, &format!("#{}", channel.name)).await?;
                let json = json!({ "state": "saved" });
                session.options.show(json, format_args!("You have left #{}.", channel.name));
                Ok(())
            }
            Change::Remove { channel, who } => {
                let (channel, targets) =
                    (for_named_people(session, &channel).await?, session.members(&who).await?);
                session.refuse_strangers(&targets).await?;
                let done = describe_removal(session, &channel, &targets).await?;
                let scope = channel.id.scope();
                let kick = StaffCommand::Kick { scope, targets, reason: String::new() };
                moderation::remove(session, staff::RemovalPlan::urgent(scope, [kick]), &done).await
            }
        }
    }
}

/// Those who are not in the channel are removed all the same, since their admission may be on its way.
async fn describe_removal(
    session: &Session<'_>,
    channel: &Channel,
    targets: &[MemberKey],
) -> Result<String> {
    let (view, name) = (session.community.latest_view().await?, &channel.name);
    let (inside, outside): (Vec<_>, Vec<_>) =
        targets.iter().partition(|&&key| view.authority().is_member(channel.id.scope(), key));
    let mut sentences = Vec::new();
    if !inside.is_empty() {
        sentences.push(format!("Took {} out of #{name}.", session.describe(&inside).await?));
    }
    if !outside.is_empty() {
        let outside = session.describe(&outside).await?;
        sentences.push(format!("As far as this device knew, #{name} did not include {outside}."));
    }
    Ok(sentences.join(" "))
}

/// Tells someone who writes in a private channel if it needs a new key.
pub async fn warn_of_key(session: &Session<'_>, channel: ChannelId) -> Result<()> {
    if channel.is_private() {
        let view = session.community.latest_view().await?;
        let notice = |channel| channel_keys::notice(&view, &view.channel_keys(), &channel);
        view.channel(channel).and_then(notice).into_iter().for_each(note);
    }
    Ok(())
}

pub async fn private(session: &Session<'_>, name: &str) -> Result<Channel> {
    let channel = session.channel(name).await?;
    ensure!(channel.id.is_private(), "#{} is public: every member is in it", channel.name);
    Ok(channel)
}

async fn for_named_people(session: &Session<'_>, name: &str) -> Result<Channel> {
    let channel = private(session, name).await?;
    if let Some(role) = role_of(&session.community.view().await?, &channel) {
        bail!(
            "#{} is for the holders of the role {role}, so use `moot role give` or `moot role take`",
            channel.name
        );
    }
    Ok(channel)
}

fn role_of(view: &View, channel: &Channel) -> Option<String> {
    Some(view.member_role(channel.id.role()?)?.name)
}

fn posters_of(view: &View, channel: &Channel) -> Vec<String> {
    channel.posters.iter().filter_map(|&id| Some(view.member_role(id)?.name)).collect()
}

fn json(view: &View, keys: &ChannelKeys<'_>, channel: &Channel) -> serde_json::Value {
    let unreadable = view.unreadable_texts(channel.id);
    let known = |name, text| (!unreadable.contains(&name)).then_some(text);
    json!({
        "id": channel.id, "name": known("name", &channel.name), "topic": known("topic", &channel.topic),
        "category": known("category", &channel.category), "unreadable": unreadable,
        "private": channel.id.is_private(), "announcement_only": channel.announcement_only,
        "slow_mode_s": channel.slow_mode_s, "key_notice": channel_keys::notice(view, keys, channel),
        "lent_to_owner": keys.was_lent(channel.id), "role": role_of(view, channel), "posters": posters_of(view, channel),
    })
}

fn row(view: &View, keys: &ChannelKeys<'_>, channel: &Channel) -> [String; 4] {
    let (role, posters) = (role_of(view, channel), posters_of(view, channel));
    let unreadable = view.unreadable_texts(channel.id);
    let remarks = remarks([
        (channel.id.is_private(), "private".into()),
        (role.is_some(), format!("for {}", role.unwrap_or_default())),
        (keys.need(channel.id).is_some_and(|need| need.stops_messages()), "stopped".into()),
        (keys.was_lent(channel.id), "a move showed the owner its times, sizes and mentions".into()),
        (channel.announcement_only, "announcement-only".into()),
        (
            channel.announcement_only && !posters.is_empty(),
            format!("{} may post", posters.join(" and ")),
        ),
        (channel.slow_mode_s > 0, format!("slow mode {} s", channel.slow_mode_s)),
        (!unreadable.is_empty(), format!("{} set since you were out", unreadable.join(" and "))),
    ]);
    [format!("#{}", channel.name), channel.category.clone(), remarks, channel.topic.clone()]
}
