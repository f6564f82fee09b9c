//! `moot report`, `moot appeal` and `moot notes`.

use anyhow::{Context, Result};
use folkmoot_protocol::ids::MemberKey;
use folkmoot_session::api::{Filed, OwnBan, Person, Ruling};
use folkmoot_session::names;
use serde_json::{Value, json};

use super::output::{indented, note};
use super::{Session, chat, time};
use crate::owner::caller;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show a message or a direct message to the staff, with proof of who wrote it. Nobody else learns of that
    Report {
        message: String,
        /// What is wrong with it
        #[arg(allow_hyphen_values = true)]
        reason: Option<String>,
    },
    /// Show why you are banned and what the staff have answered. With a text, appeal, which you can do once
    Appeal {
        #[arg(allow_hyphen_values = true)]
        text: Option<String>,
    },
    /// Show the staff's notes on a member, or add one. Only staff can read them
    Notes {
        who: String,
        /// The note to add
        text: Option<String>,
        /// Take back the note with this id
        #[arg(long, value_name = "ID", conflicts_with = "text")]
        remove: Option<String>,
    },
}

impl Command {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let (community, give_up) = (&session.community, || patience(session));
        let saved = json!({ "state": "saved" });
        match self {
            Self::Report { message, reason } => {
                let post = chat::find(session, &message).await?;
                caller::act().await;
                let filed = community.report(post.id, &reason.unwrap_or_default(), give_up).await?;
                if filed.unproven {
                    note(
                        "warning: the relays no longer have all of that message, so the staff have only your word for the rest",
                    );
                }
                let json = json!({ "state": "saved", "unproven": filed.unproven });
                done(session, filed, json, "Reported to the staff.").await
            }
            Self::Appeal { text: Some(text) } => {
                caller::act().await;
                let filed = community.appeal(&text, give_up).await?;
                done(
                    session,
                    filed,
                    saved,
                    "The staff have your appeal. `moot appeal` shows their answer.",
                )
                .await
            }
            Self::Appeal { text: None } => {
                let own = community.own_ban(true, give_up).await?.context("you are not banned")?;
                own.doubts.iter().for_each(|doubt| session.doubt(doubt));
                session.answer(&own, ban_in_words(&own))
            }
            Self::Notes { who, text: Some(text), .. } => {
                let member = account(session, who).await?;
                caller::act().await;
                done(session, community.add_note(member, &text, give_up).await?, saved, "Noted.")
                    .await
            }
            Self::Notes { who, text: None, remove } => {
                let member = account(session, who).await?;
                let all = community.notes(member, true, give_up).await?;
                all.doubts.iter().for_each(|doubt| session.doubt(doubt));
                let Some(id) = remove else {
                    let notes = all.notes.iter();
                    let lines = notes.map(|it| {
                        format!("{:.8}  {}", it.id.0, said(it.at, "by", &it.by, &it.text))
                    });
                    let lines = Vec::from_iter(lines.map(|line| indented(&line))).join("\n");
                    return session
                        .answer(&all, if lines.is_empty() { "No notes." } else { &lines });
                };
                let ids = all.notes.iter().map(|it| it.id.0);
                let found = ids.filter(|it| !id.is_empty() && it.to_string().starts_with(&id));
                let note = names::only("note", &id, found.collect(), ToString::to_string)?;
                caller::act().await;
                let filed = community.remove_note((member, note), give_up).await?;
                done(session, filed, saved, "Removed the note.").await
            }
        }
    }
}

/// Ready when it is time to stop waiting for the relays.
pub async fn patience(session: &Session<'_>) {
    _ = session.wait(session.patience(), std::future::pending::<()>()).await;
}

/// Gives the answer if it is saved, and otherwise says that it is queued.
pub async fn done(session: &Session<'_>, filed: Filed, json: Value, text: &str) -> Result<()> {
    if !filed.saved {
        return Err(session.queued().await?.into());
    }
    session.options.show(json, text);
    Ok(())
}

/// Someone who is or has been a member.
pub async fn account(session: &Session<'_>, who: String) -> Result<MemberKey> {
    let community = &session.community;
    let key = match who.parse() {
        Ok(key) => key,
        Err(_) => {
            let (members, departed) = (community.members().await?, community.departed().await?);
            let accounts = [members, departed, community.banned().await?].concat();
            community.resolve("member", &accounts, &[who]).await?[0]
        }
    };
    session.refuse_strangers(&[key]).await?;
    Ok(key)
}

pub fn label(person: &Person) -> String {
    names::label(&person.name, person.key.0)
}

pub fn written(unix_ms: u64) -> String {
    time::written(unix_ms / 1000)
}

/// When someone did something, and in which words.
pub fn said(at_ms: u64, what: &str, by: &Person, text: &str) -> String {
    let colon = if text.is_empty() { "" } else { ": " };
    format!("{}  {what} {}{colon}{text}", written(at_ms), label(by))
}

fn ban_in_words(OwnBan { ban, appeal, queued, answer, .. }: &OwnBan) -> String {
    let reason = match ban.reason.as_deref() {
        None => "(the reason is under a key that this device lacks)",
        Some("") => "(no reason was given)",
        Some(reason) => reason,
    };
    let mut lines = vec![said(ban.at, "banned by", &ban.by, reason)];
    lines.extend(appeal.iter().map(|it| said(it.at, "appeal by", &it.by, &it.text)));
    lines.push(match (appeal, answer) {
        (_, Some(it)) if it.ruling == Ruling::Dismissed => {
            said(it.at, "turned down by", &it.by, &it.text)
        }
        (_, Some(it)) => said(it.at, "answered by", &it.by, &it.text),
        (Some(_), None) => "The staff have not answered yet.".into(),
        (None, None) if *queued => "Your appeal is queued.".into(),
        (None, None) => "You can appeal once: moot appeal TEXT".into(),
    });
    Vec::from_iter(lines.iter().map(|line| indented(line))).join("\n")
}
