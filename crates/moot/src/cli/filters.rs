//! `moot filter`, and removing many posts at once.

use std::time::Duration;

use anyhow::Result;
use folkmoot_client::{Setting, StaffCommand, in_words};
use folkmoot_protocol::control::Field;
use folkmoot_session::api::{Filters, FiltersChange, Id};
use folkmoot_session::{filters, names};
use serde_json::json;

use super::output::{note, table};
use super::time::{self, Moment};
use super::{Session, chat};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Show the filters. That is the default
    List,
    /// Block words or domains, or exempt a role
    Add(Entries),
    /// Take that back
    Remove(Entries),
    /// Change the limits, and what a steward may do by itself. 0 turns one off
    Set(Limits),
    /// Say which blocked word or domain a text has, if any
    Test { text: String },
}

#[derive(Debug, clap::Args)]
#[group(required = true)]
struct Entries {
    /// Whole words or phrases. A * at an end lets the word go on there
    #[arg(long, num_args = 1..)]
    word: Vec<String>,
    /// Domains, each with its subdomains
    #[arg(long, num_args = 1..)]
    domain: Vec<String>,
    /// Member roles whose holders no filter binds, such as one for bots
    #[arg(long, value_name = "ROLE", num_args = 1..)]
    exempt: Vec<String>,
}

#[derive(Debug, clap::Args)]
#[group(required = true)]
struct Limits {
    /// Different members and roles that one member may mention in 30 seconds
    #[arg(long, value_name = "N")]
    mentions: Option<u64>,
    /// In 30 seconds, the posts that may have the same links, and the channels that may get the same text
    #[arg(long, value_name = "N")]
    repeats: Option<u64>,
    /// In 30 seconds, the posts that may have the same text, even in one channel
    #[arg(long, value_name = "N")]
    any_repeats: Option<u64>,
    /// How long a newcomer posts no links, and begins conversations only with staff
    #[arg(long, value_name = "TIME", value_parser = time::duration)]
    newcomer_wait: Option<Duration>,
    /// Let a steward time out a flooder for this long
    #[arg(long, value_name = "TIME", value_parser = time::duration)]
    flood_timeout: Option<Duration>,
    /// Let a steward lock down once so many have joined in a minute
    #[arg(long, value_name = "N")]
    lockdown_joins: Option<u64>,
}

impl Args {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let view = session.community.latest_view().await?;
        let roles = |roles: Vec<String>| -> Result<_> {
            let ids = roles.iter().map(|role| Ok(Id(names::member_role(&view, role)?.id)));
            ids.collect::<Result<_>>().map(Some)
        };
        let seconds = |time: Option<Duration>| time.map(|it| it.as_secs_f64().ceil() as u64);
        let command = self.command.unwrap_or(Command::List);
        if matches!(command, Command::List | Command::Test { .. }) && !view.filters().is_whole() {
            session.doubt("some blocked words or domains are under a key that this device lacks");
        }
        let change = match command {
            Command::List => {
                let filters = filters::describe(&view);
                let roles = filters.exempt_roles.iter().filter_map(|id| view.member_role(id.0));
                return session.answer(&filters, list(&filters, roles.map(|role| role.name)));
            }
            Command::Test { text } => {
                let entry = filters::blocking(&view, &text);
                let said = entry.as_deref().unwrap_or("no word or domain in it");
                return session
                    .answer(json!({ "blocked": entry }), format!("This community blocks {said}."));
            }
            Command::Add(Entries { word, domain, exempt }) => FiltersChange {
                add_words: Some(word),
                add_domains: Some(domain),
                exempt_roles: roles(exempt)?,
                ..FiltersChange::default()
            },
            Command::Remove(Entries { word, domain, exempt }) => FiltersChange {
                remove_words: Some(word),
                remove_domains: Some(domain),
                unexempt_roles: roles(exempt)?,
                ..FiltersChange::default()
            },
            Command::Set(limits) => FiltersChange {
                mentions: limits.mentions,
                repeats: limits.repeats,
                any_repeats: limits.any_repeats,
                newcomer_wait_seconds: seconds(limits.newcomer_wait),
                flood_timeout_seconds: seconds(limits.flood_timeout),
                lockdown_joins: limits.lockdown_joins,
                ..FiltersChange::default()
            },
        };
        let needs_a_steward = change.flood_timeout_seconds.max(change.lockdown_joins) > Some(0);
        let command = filters::change(&view, change, &mut rand::rng())?;
        let done = if command.is_some() { "Saved." } else { "That is blocked already." };
        session.act(command, done).await?;
        if needs_a_steward {
            note("That takes a running `moot steward` or `moot app` of someone who may moderate.");
        }
        Ok(())
    }
}

fn list(filters: &Filters, exempt: impl Iterator<Item = String>) -> String {
    let row = |name: &str, value: String| [name.to_owned(), value];
    let or_off = |number, text: String| if number == 0 { "off".into() } else { text };
    let rate = |name, number| row(name, or_off(number, format!("{number} in 30 seconds")));
    let length = |name, seconds| row(name, or_off(seconds, in_words(seconds)));
    let joins = filters.lockdown_joins;
    let limits = [
        rate("mentions", filters.mentions),
        rate("repeats", filters.repeats),
        rate("any-repeats", filters.any_repeats),
        length("newcomer-wait", filters.newcomer_wait_seconds),
        length("flood-timeout", filters.flood_timeout_seconds),
        row("lockdown-joins", or_off(joins, format!("{joins} in a minute"))),
    ];
    let words = filters.words.iter().map(|word| row("word", word.clone()));
    let domains = filters.domains.iter().map(|domain| row("domain", domain.clone()));
    let exempt = exempt.map(|role| row("exempt", role));
    table(limits.into_iter().chain(exempt).chain(domains).chain(words))
}

#[derive(Debug, clap::Args)]
pub struct Removal {
    /// Ids or links
    #[arg(required_unless_present = "by", conflicts_with = "by")]
    messages: Vec<String>,
    /// Hide all that this member has posted in any channel, without a ban
    #[arg(long, value_name = "WHO", requires = "span")]
    by: Option<String>,
    /// From when: how long ago, a date and time, or a Unix time
    #[arg(long, value_name = "WHEN", value_parser = time::moment, group = "span", requires = "by")]
    since: Option<Moment>,
    /// Show again all that was hidden with --by
    #[arg(long, group = "span", requires = "by")]
    restore: bool,
}

impl Removal {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let Some(who) = self.by else {
            let mut edits = Vec::new();
            for message in &self.messages {
                let post = chat::find(session, message).await?;
                session.community.ensure_not_direct(post.id).await?;
                edits.push((Field::MessageRemoved(post.author, post.id), Setting::Flag(true)));
            }
            return session.act([StaffCommand::Edit(edits)], "Removed.").await;
        };
        let community = &session.community;
        let who = [who];
        let accounts = community.candidates(&community.latest_view().await?, &who).await?;
        let keys = community.resolve("member", &accounts, &who).await?;
        session.refuse_strangers(&keys).await?;
        let (who, view) = (session.describe(&keys).await?, community.latest_view().await?);
        let Some(since) = self.since.map(Moment::unix_s) else {
            let done = format!("Restored the posts of {who}.");
            return session.act([view.restoring_posts(keys[0])?], done).await;
        };
        session.check_clock("Give the ids of the messages").await?;
        let command = view.removing_posts(keys[0], since.saturating_mul(1000)..=time::now_ms())?;
        let done = format!("Removed all that {who} has posted since {}.", time::written(since));
        session.act([command], done).await
    }
}
