//! The owner's choice of checkpoints, and a newcomer's check of the one that she began from.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use folkmoot_client::{StaffCommand, Verification};
use folkmoot_session::names;
use folkmoot_session::status::{CHECKPOINT_RISK, obstacle, verification_in_words};
use serde_json::json;
use tokio::time::timeout;

use super::Session;
use super::output::{note, table};
use super::session::EXPLAIN;
use super::settings::Switch;

/// Making one reads the whole log, and sends a megabyte or so to every relay.
const VOUCH_PATIENCE: Duration = Duration::from_secs(180);

pub async fn run(session: &Session<'_>, switch: Option<Switch>) -> Result<()> {
    if let Some(switch) = switch {
        session.save([StaffCommand::checkpoints(switch == Switch::On)]).await?;
    }
    if switch == Some(Switch::On) {
        note(format_args!("note: {CHECKPOINT_RISK}"));
        let (explain, patience) = (|_: &_| "publishing a checkpoint".into(), VOUCH_PATIENCE);
        let made = session.wait_explained_by(explain, patience, session.community.vouch()).await?;
        if let Err(why) = made
            .map_or(Err("the relays took too long".into()), |it| it.map_err(|it| it.to_string()))
        {
            session.doubt(format!("checkpoints are on, but newcomers have none yet: {why}"));
        }
    }
    let view = session.community.view().await?;
    let vouchers = view.vouchers();
    let state = ["checkpoints".into(), if vouchers.is_empty() { "off" } else { "on" }.into()];
    let rows = vouchers.iter().map(|&key| ["may vouch".into(), names::describe(&view, key)]);
    let text = table([state].into_iter().chain(rows));
    session.answer(json!({ "on": !vouchers.is_empty(), "vouchers": vouchers }), text)
}

pub async fn verify(session: &Session<'_>) -> Result<()> {
    let verification = read_whole_log(session).await?;
    let (view, status) = (session.community.view().await?, session.community.status().await?);
    let words = verification_in_words(&view, &status);
    if let (Verification::Refuted { .. }, Some(words)) = (verification, &words) {
        bail!("{words}");
    }
    let text = words.unwrap_or("This device has checked the community's whole history.".into());
    session.answer(json(verification), text)
}

pub fn json(verification: Verification) -> serde_json::Value {
    match verification {
        Verification::Verified => json!({ "state": "verified" }),
        Verification::Pending { voucher, .. } => json!({ "state": "pending", "voucher": voucher }),
        Verification::Refuted { voucher } => json!({ "state": "refuted", "voucher": voucher }),
    }
}

/// Call it before whatever a checkpoint cannot answer. If the log stops coming, the command's answer is incomplete.
pub async fn require_whole_log(session: &Session<'_>) -> Result<()> {
    if !session.community.latest_view().await?.is_provisional() {
        return Ok(());
    }
    read_whole_log(session).await?;
    let (view, status) = (session.community.view().await?, session.community.status().await?);
    if let Verification::Refuted { .. } = status.verification {
        verification_in_words(&view, &status)
            .inspect(|words| note(format_args!("warning: {words}")));
    }
    Ok(())
}

async fn read_whole_log(session: &Session<'_>) -> Result<Verification> {
    let (mut verified, mut moved, mut shown) =
        (std::pin::pin!(session.community.verify()), Instant::now(), None);
    let before = session.community.status().await?.verification;
    loop {
        if let Ok(verification) = timeout(EXPLAIN, &mut verified).await {
            // The whole log may lead to more keys.
            if matches!(before, Verification::Pending { .. }) {
                session.take_doubts();
                session.catch_up().await?;
            }
            return Ok(verification?);
        }
        let status = session.community.status().await?;
        if let Some(progress) = status.log_progress.filter(|&now| shown != Some(now)) {
            note(format_args!("checking the community's whole history: {}%…", progress.percent()));
            (moved, shown) = (Instant::now(), Some(progress));
        } else if moved.elapsed() >= session.patience() {
            let why = obstacle(&status);
            session.doubt(format!(
                "this device could not check the whole history ({why}), so it knows only part"
            ));
            return Ok(status.verification);
        }
    }
}
