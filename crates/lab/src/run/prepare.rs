//! `moot-lab prepare`: builds a scenario's history, and a relay's folder that holds it.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::ensure;

use super::program::RelayProgram;
use super::setting::PlanArgs;
use crate::history::{self, Folder};
use crate::time::{SECOND, unix_micros};

/// By default the history ends this long ago, so that no clock that is a little wrong finds it in the future.
const AGE_S: u64 = 3600;

#[derive(Debug, Clone, clap::Args)]
pub struct PrepareArgs {
    #[command(flatten)]
    plan: PlanArgs,
    #[command(flatten)]
    program: RelayProgram,
    /// A new folder for the history
    #[arg(long, value_name = "DIR")]
    history: PathBuf,
    /// The Unix time at which the history ends. With the same one, every machine builds the same [default: an hour ago]
    #[arg(long, value_name = "SECONDS")]
    until: Option<u64>,
    /// Name these relays in the history, so that an ordinary client can find them
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    relay_urls: Option<Vec<String>>,
}

pub async fn main(args: PrepareArgs) -> anyhow::Result<()> {
    let (began, mut plan, folder) = (Instant::now(), args.plan.plan()?, Folder(&args.history));
    if let Some(urls) = args.relay_urls {
        ensure!(
            urls.len() == plan.relay_urls.len(),
            "the scenario needs {} relays",
            plan.relay_urls.len()
        );
        plan.relay_urls = urls;
    }
    ensure!(!folder.past().exists(), "{} holds a history already", args.history.display());
    let until = args.until.unwrap_or((unix_micros() / SECOND) as u64 - AGE_S);
    let past = history::build(&plan, until, folder)?;
    for events in folder.events() {
        args.program.seed(&events, &folder.relay()).await?;
    }
    past.save(folder)?;
    eprintln!("Built the history in {:.1} s", began.elapsed().as_secs_f64());
    Ok(())
}
