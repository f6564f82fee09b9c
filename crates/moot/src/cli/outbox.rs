//! Listing, resuming and cancelling what is queued, and what was given up.

use anyhow::{Result, ensure};
use folkmoot_client::{Command as Order, Progress, Queued, Refusal, Status, View, Work, WorkId};
use folkmoot_protocol::ids::{MessageId, RoleId};
use folkmoot_protocol::message::Content;
use folkmoot_runtime::Community;
use folkmoot_session::status::obstacle;
use folkmoot_session::{names, queue};
use futures_util::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Session;
use super::output::{count, note, table};
use super::session::LINGER;

pub const AT_RISK: &str = "saved on too few relays to be safe";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Take out the one whose id starts so
    #[arg(long, value_name = "ID")]
    cancel: Option<String>,
    /// Go on with the held one whose id starts so, or without an id with all that are held
    #[arg(long, value_name = "ID", num_args = 0..=1, conflicts_with = "cancel")]
    resume: Option<Option<String>>,
    /// Forget the messages that were given up or that too few relays took, once they have been listed
    #[arg(long)]
    dismiss: bool,
}

/// An entry in JSON, and as a row.
type Line = (Value, [String; 3]);

impl Args {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let community = &session.community;
        if self.cancel.is_some() || self.resume.is_some() || self.dismiss {
            crate::owner::caller::act().await;
        }
        // Before the relays have been read, since the queue goes out as soon as they have.
        if let Some(id) = self.cancel {
            cancel(community, &id).await?;
        }
        // What the relays are about to show has not been put to the member.
        let resumed = match &self.resume {
            Some(which) => held(community, which.as_deref()).await?,
            None => Vec::new(),
        };
        session.catch_up().await?;
        // The queue is on this device, so being offline does not make the list incomplete.
        session.take_doubts();
        if self.resume.is_some() {
            resume(session, resumed).await?;
        }
        session
            .until(session.patience(), |status| !status.caught_up || !status.asks_before_sending)
            .await?;

        // What is signed can no longer be listed, and is saved in a moment.
        let is_saved = |status: &Status| !status.caught_up || !status.busy;
        if community.status().await?.unsaved > community.unsaved_messages().await? {
            _ = timeout(LINGER, community.until(is_saved)).await;
        }

        let (view, status) = (community.view().await?, community.status().await?);
        let queue = community.queue().await?;
        let (mut lines, mut given_up) = (Vec::new(), Vec::new());
        let unsaved = community.outbox().await?.into_iter().map(|(each, how)| (each, Some(how)));
        let at_risk = community.at_risk().await?.into_iter().map(|each| (each, None));
        for (content, progress) in at_risk.chain(unsaved) {
            given_up.extend(progress.as_ref().is_some_and(is_given_up).then(|| content.id()));
            lines.push(message_line(&content, progress, &queue));
        }
        let commands = community.queued_work().await?;
        let listed = lines.len() - given_up.len()
            + commands.iter().filter(|work| work.set_aside.is_none()).count();
        let commands = commands.into_iter().map(|work| Queued {
            id: work.id,
            work: Work::Staff(work.command),
            held: work.set_aside,
        });
        let is_other = |it: &&Queued| !matches!(it.work, Work::Message { .. } | Work::Staff(_));
        let others = commands.chain(queue.iter().filter(is_other).cloned());
        lines.extend(others.map(|item| work_line(&view, &status, item)));
        for &(role, on) in &status.picks {
            let is_listed = queue.iter().any(|item| item.work == Work::Pick { role, on });
            lines.extend((!is_listed).then(|| request_line(&view, role, on)));
        }
        let unlisted = community.unsent().await?.saturating_sub(listed);
        if unlisted > 0 {
            session.doubt(format!("not listed: {} already signed", count(unlisted, "item")));
        }
        let dismissals = given_up.into_iter().map(Order::Dismiss).chain([Order::DismissAtRisk]);
        if self.dismiss
            && let Err(error) = try_join_all(dismissals.map(|order| community.command(order))).await
        {
            session.doubt(format!("these could not be dismissed: {error}"));
        }
        let (json, rows): (Vec<_>, Vec<_>) = lines.into_iter().unzip();
        session.answer(json, table(rows))
    }
}

/// One without `progress` is at risk.
fn message_line(content: &Content, progress: Option<Progress>, queue: &[Queued]) -> Line {
    let id = content.id();
    let why_held = || queue.iter().find(|item| item.id == id.into())?.held.as_ref();
    let (state, reason) = match progress {
        None => ("saved", AT_RISK.into()),
        Some(Progress::Refused(why)) => ("refused", format!("not sent: {why}")),
        Some(Progress::Unconfirmed(why)) => {
            ("unconfirmed", format!("may or may not have been sent: {why}"))
        }
        Some(Progress::Queued(hold @ folkmoot_client::Hold::Held)) => {
            ("held", why_held().map_or_else(|| hold.to_string(), |why| format!("held: {why}")))
        }
        Some(Progress::Queued(hold)) => ("queued", hold.to_string()),
        Some(Progress::Sending { .. } | Progress::Saved { .. }) => ("sending", "sending".into()),
    };
    let text = queue::text(&content.body);
    let json = json!({
        "kind": "message", "id": id, "channel": content.channel, "text": text,
        "state": state, "reason": reason,
    });
    (json, [id.to_string(), reason, text])
}

fn work_line(view: &View, status: &Status, Queued { id, work, held }: Queued) -> Line {
    let (id, text, is_held) = (id.to_string(), queue::describe(view, &work), held.is_some());
    let reason = held.map_or_else(|| obstacle(status), |why| format!("held: {why}"));
    let json = json!({
        "kind": queue::kind(&work), "id": id, "text": text, "reason": reason,
        "state": if is_held { "held" } else { "queued" }, "set_aside": is_held,
    });
    (json, [id, reason, format!("({text})")])
}

/// For a request about a role that the relays may have.
fn request_line(view: &View, role: RoleId, on: bool) -> Line {
    let text = queue::describe(view, &Work::Pick { role, on });
    let reason = "waiting for a steward who manages it";
    let json =
        json!({ "kind": "pick", "id": role, "text": text, "state": "queued", "reason": reason });
    (json, [String::new(), reason.into(), format!("({text})")])
}

fn is_given_up(progress: &Progress) -> bool {
    matches!(progress, Progress::Refused(_) | Progress::Unconfirmed(_))
}

fn is_whole_id(text: &str) -> bool {
    text.parse::<MessageId>().is_ok()
        || text.parse::<WorkId>().is_ok_and(|id| id.to_string() == text)
}

/// `text` is an id, or the start of one.
async fn whole_id(community: &Community, text: &str) -> Result<String> {
    if is_whole_id(text) {
        return Ok(text.into());
    }
    let messages =
        community.outbox().await?.into_iter().map(|(content, _)| content.id().to_string());
    let work = community.queue().await?.into_iter();
    let work =
        work.filter(|it| !matches!(it.work, Work::Message { .. })).map(|it| it.id.to_string());
    let start = text.to_lowercase();
    let found = Vec::from_iter(messages.chain(work).filter(|id| id.starts_with(&start)));
    ensure!(!start.is_empty() && !found.is_empty(), Refusal::NoSuchWork);
    Ok(names::only("queued item", &start, found, String::clone)?)
}

/// The held items, or the one whose id starts with `which`.
async fn held(community: &Community, which: Option<&str>) -> Result<Vec<WorkId>> {
    let queue = community.queue().await?;
    let mut held = queue.iter().filter(|item| item.held.is_some()).map(|item| item.id);
    let Some(text) = which else { return Ok(held.collect()) };
    let id = whole_id(community, text).await?;
    let id = id.parse::<MessageId>().map(WorkId::from).or_else(|_| id.parse())?;
    ensure!(queue.iter().any(|item| item.id == id), Refusal::NoSuchWork);
    ensure!(held.any(|each| each == id), "that is not held: it goes out when it can");
    Ok(vec![id])
}

/// Waits until they have gone. One that cannot be resumed does not stop the others.
async fn resume(session: &Session<'_>, ids: Vec<WorkId>) -> Result<()> {
    let (community, mut failure) = (&session.community, None);
    let before = community.queue().await?;
    for &id in &ids {
        if let Err(error) = community.command(Order::ResumeWork(id)).await {
            failure.get_or_insert(anyhow::Error::new(error).context(format!("{id} stays held")));
        }
    }
    // An edit or a block goes on under a new id.
    let is_ours = |it: &Queued| ids.contains(&it.id) || before.iter().all(|old| old.id != it.id);
    let gone = async {
        while community.queue().await?.iter().any(|it| is_ours(it) && it.held.is_none()) {
            tokio::time::sleep(super::session::TICK).await;
        }
        community.until(|status| status.unsaved == 0).await
    };
    let has_gone = session.wait(session.patience(), gone).await?.transpose()?.is_some();
    failure.map_or(Ok(()), Err)?;
    session.ensure_not_held(is_ours).await?;
    ensure!(has_gone, session.queued().await?);
    note(format_args!("Resumed {}.", count(ids.len(), "item")));
    Ok(())
}

async fn cancel(community: &Community, text: &str) -> Result<()> {
    let is_meant = |role: RoleId| text.to_lowercase() == role.to_string();
    ensure!(
        !community.status().await?.picks.iter().any(|&(role, _)| is_meant(role)),
        "that request may be on the relays: take it back with `moot role drop` or `moot role pick`"
    );
    let id = whole_id(community, text).await?;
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
