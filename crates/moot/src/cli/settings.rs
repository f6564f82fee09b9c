//! The community's relays and settings.

use anyhow::{Result, ensure};
use folkmoot_client::{Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_session::label;
use serde_json::json;

use super::output::table;
use super::owner;
use super::{Session, format, relays, time};
use crate::web_app::WebApp;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Switch {
    On,
    Off,
}

/// The value of a field that holds the time since which it is on.
pub fn since_now(switch: Switch) -> Setting {
    Setting::Number(if switch == Switch::On { time::now() } else { 0 })
}

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show the owner, hand the community over, or replace a lost or stolen key
    Owner {
        #[command(subcommand)]
        change: Option<owner::Change>,
    },
    /// List the relays, or change them (the owner only). New ones are filled from the others
    Relays {
        #[command(subcommand)]
        change: Option<relays::Change>,
        /// Drop the old relays even if not all of the history has been copied from them
        #[arg(long, global = true)]
        anyway: bool,
    },
    /// Show the community's format and the losses that its owner has accepted, or change them
    Format {
        #[command(subcommand)]
        change: Option<format::Change>,
    },
    /// Show whether newcomers may begin from a summary that senior staff vouch for, or change that (the owner only)
    Checkpoints {
        #[arg(value_name = "on|off")]
        switch: Option<Switch>,
    },
    /// Show the community's settings, or change them
    Settings {
        #[arg(long)]
        name: Option<String>,
        #[arg(long)]
        description: Option<String>,
        /// How many relays a sender must have read: `majority`, or a number. With fewer than a majority, members
        /// who are cut off keep talking under a key that someone since banned may hold
        #[arg(long, value_name = "majority|N", value_parser = quorum)]
        quorum: Option<u64>,
        /// Whether newcomers can read what was said under earlier keys
        #[arg(long, value_name = "on|off")]
        history: Option<Switch>,
        /// The web app that invites open, or `none` (the owner only). Whoever serves it holds the rank of all who use it
        #[arg(long, value_name = "URL|none", value_parser = web_app)]
        web_app: Option<String>,
    },
}

fn quorum(text: &str) -> Result<u64> {
    Ok(if text == "majority" { 0 } else { text.parse()? })
}

fn web_app(text: &str) -> Result<String> {
    Ok(if text == "none" { String::new() } else { text.parse::<WebApp>()?.to_string() })
}

impl Command {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        match self {
            Self::Checkpoints { switch } => super::checkpoints::run(session, switch).await,
            Self::Owner { change } => owner::run(session, change).await,
            Self::Relays { change, anyway } => relays::run(session, change, anyway).await,
            Self::Format { change } => format::run(session, change).await,
            Self::Settings { name, description, quorum, history, web_app } => {
                let majority =
                    (session.community.view().await?.relays().len() as u64 / 2).saturating_add(1);
                ensure!(
                    quorum.is_none_or(|quorum| quorum <= majority),
                    "the quorum can be at most a majority of the relays, which is {majority}"
                );
                let name = name.map(|name| label::checked("community", &name)).transpose()?;
                let edits = [
                    (Field::Name, name.map(Setting::Text)),
                    (Field::Description, description.map(Setting::Text)),
                    (Field::AppUrl, web_app.map(Setting::Text)),
                    (Field::SendQuorum, quorum.map(Setting::Number)),
                    (
                        Field::WithholdHistory,
                        history.map(|history| Setting::Flag(history == Switch::Off)),
                    ),
                ];
                let edits: Vec<_> =
                    edits.into_iter().filter_map(|(field, new)| Some((field, new?))).collect();
                session.save((!edits.is_empty()).then_some(StaffCommand::Edit(edits))).await?;
                show(session).await
            }
        }
    }
}

async fn show(session: &Session<'_>) -> Result<()> {
    let view = session.community.view().await?;
    let number =
        |field| if let Some(Setting::Number(number)) = view.setting(field) { number } else { 0 };
    let description = if let Some(Setting::Text(text)) = view.setting(Field::Description) {
        text
    } else {
        String::new()
    };
    let quorum = Some(number(Field::SendQuorum)).filter(|quorum| *quorum > 0);
    let (history, lockdown) = (
        view.setting(Field::WithholdHistory) != Some(Setting::Flag(true)),
        number(Field::Lockdown) > 0,
    );
    let switch = |on| if on { "on" } else { "off" }.to_owned();
    let rows = [
        ["name".into(), view.name()],
        ["description".into(), description.clone()],
        ["quorum".into(), quorum.map_or("majority".into(), |quorum| quorum.to_string())],
        ["history".into(), switch(history)],
        ["web app".into(), view.app_url().unwrap_or("none".into())],
        ["lockdown".into(), switch(lockdown)],
    ];
    let json = json!({
        "name": view.name(), "description": description, "quorum": quorum, "history": history, "lockdown": lockdown,
        "web_app": view.app_url(),
    });
    session.answer(json, table(rows))
}
