//! `moot-lab serve`: runs plain relays with a prepared history, for ordinary clients to use.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use futures_util::future::try_join_all;

use super::program::RelayProgram;
use super::setting::PlanArgs;
use crate::history::{Folder, Past};
use crate::outage::copy_folder;
use crate::plan::{OWNER, Plan};

#[derive(Debug, Clone, clap::Args)]
pub struct ServeArgs {
    #[command(flatten)]
    plan: PlanArgs,
    #[command(flatten)]
    program: RelayProgram,
    /// The folder that `prepare` filled. Its --relay-urls must have been of the form ws://IP:PORT
    #[arg(long, value_name = "DIR")]
    history: PathBuf,
    /// Where the relays keep their data. Those that have none there start from a copy of the history's
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Start only so many of the relays
    #[arg(long, value_name = "N")]
    only: Option<usize>,
}

/// An invite, and the identity keys of the owner and of an ordinary member.
pub fn credentials(plan: &Plan, past: &Past) -> serde_json::Value {
    let key = |member| hex::encode(plan.seed().identity(member).secret().0);
    serde_json::json!({
        "invite": past.invite.to_string(),
        "address": past.address().to_string(),
        "owner_key": key(OWNER),
        "member_key": key(plan.scenario.population.members - 1),
    })
}

/// The relays die with this process, however it ends.
pub async fn main(args: ServeArgs) -> anyhow::Result<()> {
    let (plan, folder) = (args.plan.plan()?, Folder(&args.history));
    let past = Past::load(folder, &plan)?;
    let urls = past.address().relays.iter().take(args.only.unwrap_or(usize::MAX));
    std::fs::create_dir_all(&args.data)?;
    let start = async |(index, url): (usize, &String)| {
        let listen = url.strip_prefix("ws://").and_then(|at| at.parse::<SocketAddr>().ok());
        let listen = listen.with_context(|| format!("cannot listen at {url}: see --history"))?;
        let data = args.data.join(format!("relay-{index}"));
        if !data.exists() {
            copy_folder(&folder.relay(), &data)?;
            args.program.vouch_for(&data)?;
        }
        let relay = args.program.process(&plan.scenario.relay_limits, listen, data, vec![]).await?;
        relay.start().await?;
        anyhow::Ok(relay)
    };
    let _relays = try_join_all(urls.enumerate().map(start)).await?;
    writeln!(std::io::stdout(), "{}", credentials(&plan, &past))?;
    std::future::pending().await
}
