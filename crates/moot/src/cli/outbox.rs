//! Listing and cancelling what is queued or was given up: messages, and staff work that has not been signed.

use anyhow::{Result, ensure};
use folkmoot_client::{Command as Order, Progress, Refusal, WorkId};
use folkmoot_protocol::ids::{MessageId, RoleId};
use folkmoot_protocol::message::Body;
use folkmoot_runtime::Community;
use folkmoot_session::status::obstacle;
use folkmoot_session::{audit, names};
use futures_util::future::try_join_all;
use serde_json::json;

use super::Session;
use super::output::{count, note, table};

pub const AT_RISK: &str = "saved on too few relays to be safe";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Take out the one whose id starts so
    #[arg(long, value_name = "ID")]
    cancel: Option<String>,
    /// Forget the messages that were given up or that too few relays took, once they have been listed
    #[arg(long)]
    dismiss: bool,
}

impl Args {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let community = &session.community;
        if self.cancel.is_some() || self.dismiss {
            crate::owner::caller::act().await;
        }
        // Before the relays have been read, since the queue goes out as soon as they have.
        if let Some(id) = self.cancel {
            cancel(community, &id).await?;
        }
        session.catch_up().await?;
        // The queue is on this device, so being offline does not make the list incomplete.
        session.take_doubts();

        let (mut json, mut rows, mut given_up) = (Vec::new(), Vec::new(), Vec::new());
        let unsaved = community.outbox().await?.into_iter().map(|(each, how)| (each, Some(how)));
        let at_risk = community.at_risk().await?.into_iter().map(|each| (each, None));
        for (content, progress) in at_risk.chain(unsaved) {
            given_up.extend(progress.as_ref().is_some_and(is_given_up).then(|| content.id()));
            let (state, reason) = match progress {
                None => ("saved", AT_RISK.into()),
                Some(Progress::Refused(why)) => ("refused", format!("not sent: {why}")),
                Some(Progress::Unconfirmed(why)) => {
                    ("unconfirmed", format!("may or may not have been sent: {why}"))
                }
                Some(Progress::Queued(hold)) => ("queued", hold.to_string()),
                Some(Progress::Sending { .. } | Progress::Saved { .. }) => {
                    ("sending", "sending".into())
                }
            };
            let text = match &content.body {
                Body::Post { text, .. }
                | Body::RichPost { text, .. }
                | Body::Edit { text, .. }
                | Body::React { emoji: text, .. } => text.clone(),
                Body::Delete { of } => format!("(deleting {of:.8})"),
                Body::Unknown(_) => "(written by a newer version)".into(),
            };
            json.push(json!({
                "kind": "message", "id": content.id(), "channel": content.channel, "text": text,
                "state": state, "reason": reason,
            }));
            rows.push([content.id().to_string(), reason, text]);
        }
        let mut listed = rows.len() - given_up.len();
        let (view, status) = (community.view().await?, community.status().await?);
        for work in community.queued_work().await? {
            let (id, text) = (work.id.to_string(), audit::describe_command(&view, &work.command));
            let set_aside = work.set_aside.is_some();
            let reason =
                work.set_aside.map_or(obstacle(&status), |why| format!("set aside: {why}"));
            json.push(json!({ "kind": "staff", "id": id, "text": text, "reason": reason, "set_aside": set_aside }));
            rows.push([id, reason, format!("({text})")]);
            listed += usize::from(!set_aside);
        }
        for (role, on) in
            status.picks.iter().filter_map(|&(id, on)| Some((view.member_role(id)?, on)))
        {
            let text = format!("{} the role {}", if on { "pick" } else { "drop" }, role.name);
            let reason = "waiting for a steward who manages the role";
            json.push(json!({
                "kind": "pick", "id": role.id, "text": text,
                "state": "queued", "reason": reason,
            }));
            rows.push([String::new(), reason.into(), format!("({text})")]);
        }
        let others = community.unsent().await?.saturating_sub(listed);
        if others > 0 {
            session.doubt(format!("not listed: {} already signed", count(others, "item")));
        }
        let dismissals = given_up.into_iter().map(Order::Dismiss).chain([Order::DismissAtRisk]);
        if self.dismiss
            && let Err(error) = try_join_all(dismissals.map(|order| community.command(order))).await
        {
            session.doubt(format!("these could not be dismissed: {error}"));
        }
        session.answer(json, table(rows))
    }
}

fn is_given_up(progress: &Progress) -> bool {
    matches!(progress, Progress::Refused(_) | Progress::Unconfirmed(_))
}

fn is_whole_id(text: &str) -> bool {
    text.parse::<MessageId>().is_ok()
        || text.parse::<WorkId>().is_ok_and(|id| id.to_string() == text)
}

async fn whole_id(community: &Community, start: &str) -> Result<String> {
    let messages =
        community.outbox().await?.into_iter().map(|(content, _)| content.id().to_string());
    let work = community.queued_work().await?.into_iter().map(|work| work.id.to_string());
    let start = start.to_lowercase();
    let found = Vec::from_iter(messages.chain(work).filter(|id| id.starts_with(&start)));
    ensure!(!start.is_empty() && !found.is_empty(), Refusal::NoSuchWork);
    Ok(names::only("queued item", &start, found, String::clone)?)
}

/// `text` is an id, or the start of one.
async fn cancel(community: &Community, text: &str) -> Result<()> {
    let is_meant = |role: RoleId| text.to_lowercase() == role.to_string();
    ensure!(
        !community.status().await?.picks.iter().any(|&(role, _)| is_meant(role)),
        "that request may be on the relays: take it back with `moot role drop` or `moot role pick`"
    );
    let id = if is_whole_id(text) { text.to_owned() } else { whole_id(community, text).await? };
    let Ok(message) = id.parse::<MessageId>() else {
        community.command(Order::CancelWork(id.parse()?)).await?;
        return Ok(());
    };
    let outbox = community.outbox().await?;
    let (_, progress) =
        outbox.iter().find(|(content, _)| content.id() == message).ok_or(Refusal::NoSuchWork)?;
    if is_given_up(progress) {
        community.command(Order::Dismiss(message)).await?;
        return Ok(());
    }
    community.command(Order::Cancel(message)).await?;
    note("Cancelled. If a copy went out earlier, others may still have it.");
    Ok(())
}
