//! The community's format, and the losses that its owner has accepted.

use anyhow::Result;
use folkmoot_session::staff;
use folkmoot_session::status::switch_advice;
use serde_json::json;

use super::Session;
use super::output::{note, table};
use super::time::{self, Moment};

#[derive(Debug, clap::Subcommand)]
pub enum Change {
    /// Switch to the present format (the owner only). Members then need an updated program, and it cannot be undone
    Switch,
    /// Accept that posts from a span of time may be lost, so that reads of it only warn (the owner only)
    Accept {
        /// When the span begins: how long ago, a date and time, or a Unix time
        #[arg(long, value_name = "WHEN", value_parser = time::moment, default_value = "0")]
        from: Moment,
        /// When it ends
        #[arg(long, value_name = "WHEN", value_parser = time::moment, default_value = "0s")]
        until: Moment,
    },
}

pub async fn run(session: &Session<'_>, change: Option<Change>) -> Result<()> {
    match change {
        None => {}
        Some(Change::Switch) => {
            session.save(session.community.prepare_switch(|| session.stalled()).await?).await?;
        }
        Some(Change::Accept { from, until }) => {
            session.save([staff::accept(from.unix_s(), until.unix_s(), time::now())?]).await?;
        }
    }
    let view = session.community.view().await?;
    advise(session).await?;
    let format = if view.is_switched() { "present" } else { "earlier" };
    let spans = view.acceptances().map(|span| {
        let [from, until] = [span.from, span.until].map(time::written);
        ["accepted".into(), format!("{from} to {until}")]
    });
    let accepted = view.acceptances().map(|span| json!({ "from": span.from, "until": span.until }));
    session.answer(
        json!({ "switched": view.is_switched(), "accepted": Vec::from_iter(accepted) }),
        table([["format".into(), format.into()]].into_iter().chain(spans)),
    )
}

/// Asks the owner to switch, if she has yet to.
pub async fn advise(session: &Session<'_>) -> Result<()> {
    let (view, status) = (session.community.view().await?, session.community.status().await?);
    if let Some(advice) = switch_advice(&view, &status) {
        note(format_args!("note: {advice}"));
    }
    Ok(())
}
