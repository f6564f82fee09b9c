//! Listing the community's relays, and moving it to others.

use std::pin::pin;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use folkmoot_client::{GraceRelay, Hold, Refusal, Status};
use folkmoot_protocol::ids::Scope;
use folkmoot_session::status::{COPY_UNFINISHED, RESCUE_RISK, copying, obstacle, still_owed};
use tokio::time::timeout;

use super::begun_move::BegunMove;
use super::files::warn_if_given_up;
use super::output::note;
use super::{Session, time};
use crate::owner::caller::{self, Input};

/// How long a change may be between two of its steps before it is taken to be stuck.
const RECONNECTING: Duration = Duration::from_secs(5);

const PROGRESS_EVERY: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Subcommand)]
pub enum Change {
    /// Add relays to the list
    Add(Urls),
    /// Take relays off the list
    Remove(Urls),
    /// Replace the whole list
    Set(Urls),
    /// Replace the whole list though most relays are gone. One must be in reach. This costs some safety, and asks first
    Rescue {
        #[command(flatten)]
        relays: Urls,
        /// Accept the risks without being asked
        #[arg(long)]
        yes: bool,
        /// The owner's key is lost too, so become the owner. Asks for the recovery key, or reads it from standard input
        #[arg(long)]
        take: bool,
    },
    /// Confirm that the community goes on from this device, after most relays have lost data, and refill them
    GoOn,
    /// Copy your private channels from the former relays, so that the owner can retire those
    Copy,
    /// Stop reading the former relays, once everything has been copied from them
    Retire,
    /// Print what a relay's operator needs for `moot relay --carry`: the owner's key, and yours if you are staff
    Key,
}

#[derive(Debug, clap::Args)]
pub struct Urls {
    #[arg(required = true, value_name = "URL")]
    urls: Vec<String>,
}

pub async fn run(session: &Session<'_>, change: Option<Change>, anyway: bool) -> Result<()> {
    let community = &session.community;
    let before = caller::recall("before").unwrap_or(community.latest_view().await?.relays());
    caller::remember("before", &before);
    let (change, anyway) = what_is_left(session, change, anyway).await?;
    match change {
        Some(Change::Add(Urls { mut urls })) => {
            let listed = finish(session, community.list_to_change()).await?.listed;
            urls.retain(|url| !listed.contains(url));
            // With nothing new, `anyway` would give up every former relay.
            let anyway = anyway && !urls.is_empty();
            set(session, [listed, urls].concat(), anyway).await?
        }
        Some(Change::Set(Urls { urls })) => {
            set(session, urls, anyway).await?;
            // A list that only adds relays leaves those of an earlier try, which this must not pass for copied.
            if !anyway && !community.latest_view().await?.former_relays().is_empty() {
                finish(session, community.retire_former_relays(false)).await?;
            }
        }
        Some(Change::Remove(Urls { urls })) => {
            let mut list = finish(session, community.list_to_change()).await?;
            let is_repeated = urls.iter().all(|url| list.former.contains(url));
            ensure!(
                !anyway || !is_repeated || list.former.iter().all(|url| urls.contains(url)),
                "that is a former relay already. Former relays are given up together, by `moot relays retire --anyway`"
            );
            for url in urls {
                let is_known = list.listed.contains(&url) || list.former.contains(&url);
                ensure!(is_known, "{url} is not one of the relays");
                list.listed.retain(|kept| *kept != url);
            }
            set(session, list.listed, anyway).await?;
        }
        Some(Change::Rescue { relays: Urls { urls }, yes, take }) => {
            rescue(session, urls, yes, take).await?
        }
        Some(Change::Retire) => {
            let listed = finish(session, community.list_to_change()).await?.listed;
            BegunMove::remember(&community.latest_view().await?, &listed);
            warn_if_given_up(finish(session, community.retire_former_relays(anyway)).await?)
        }
        Some(Change::GoOn) => super::go_on::run(session).await?,
        Some(Change::Copy) => copy(session).await?,
        Some(Change::Key) => return key(session).await,
        None => {}
    }
    let view = community.latest_view().await?;
    for url in view.former_relays() {
        note(format_args!("{url} is a former relay, which is read until `moot relays retire`"));
    }
    if let Some(relays) = community.unfinished_move().await? {
        note(format_args!(
            "A change of relays is unfinished. Finish it with `moot relays set {}`",
            relays.join(" ")
        ));
    }
    for GraceRelay { url, until } in view.grace_relays(time::now()) {
        note(format_args!(
            "{url} is a former relay until {}. Keep it running: direct messages and blocks have not been copied from \
             it, nor have the files of conversations. Only each member's own devices can do that, when they are next \
             online, and nothing shows who has yet to. Whoever is away for longer still needs it after that date",
            time::written(until)
        ));
    }
    if !before.is_empty() && view.relays().iter().all(|url| !before.contains(url)) {
        note(
            "Earlier invites, addresses and backups name only the old relays, and stop working when those do. \
             Make new invites, and ask the members to save a new backup or `moot address`.",
        );
    }
    session.answer(view.relays(), view.relays().join("\n"))
}

/// Of a change that an earlier run may have begun, and whether that may still give anything up.
async fn what_is_left(
    session: &Session<'_>,
    change: Option<Change>,
    anyway: bool,
) -> Result<(Option<Change>, bool)> {
    let Some(begun) = BegunMove::recall() else { return Ok((change, anyway)) };
    if !matches!(change, Some(Change::Rescue { .. })) {
        finish(session, session.community.list_to_change()).await?;
    }
    let view = session.community.latest_view().await?;
    begun.check(&view)?;
    let is_done =
        matches!(change, Some(Change::Remove(_) | Change::Retire)) && begun.has_retired_all(&view);
    Ok((change.filter(|_| !is_done), anyway && !begun.would_give_up_others(&view)))
}

async fn key(session: &Session<'_>) -> Result<()> {
    let view = session.community.view().await?;
    let owner = view.authority().owner().unwrap_or(session.community.address().await?.owner);
    let own = Some(view.me()).filter(|&me| me != owner && view.authority().has_powers(me));
    let keys = Vec::from_iter([owner].into_iter().chain(own).map(|key| key.to_string())).join(",");
    session.answer(serde_json::json!({ "key": keys }), keys)
}

async fn set(session: &Session<'_>, relays: Vec<String>, anyway: bool) -> Result<()> {
    let community = &session.community;
    session.home.check_move(community, &relays, anyway).await?;
    for old in community.status().await?.relays {
        if anyway && !old.connected && !relays.contains(&old.url) {
            note(format_args!(
                "{} is out of reach, so nothing is copied from it; if it returns, add it and remove it again",
                old.url
            ));
        }
    }
    let listed = finish(session, community.list_to_change()).await?.listed;
    BegunMove::remember(&community.latest_view().await?, &relays);
    let new = Vec::from_iter(relays.iter().filter(|url| !listed.contains(url)).cloned());
    match anyway {
        true => warn_if_given_up(fill(session, &new, community.set_relays_anyway(relays)).await?),
        false => fill(session, &new, community.set_relays(relays)).await?,
    }
    // The change has waited until it was caught up.
    session.take_doubts();
    Ok(())
}

/// Fails if something is still owed that this member should have copied.
async fn copy(session: &Session<'_>) -> Result<()> {
    let community = &session.community;
    let mut owed = finish(session, community.copy_from_former_relays()).await?;
    let files = finish(session, community.copy_owed_files()).await;
    let (status, view) = (community.status().await?, community.latest_view().await?);
    let authority = view.authority();
    owed.retain(|each| {
        authority.owner() == Some(view.me())
            || each.scope != Scope::Community && authority.is_member(each.scope, view.me())
    });
    ensure!(owed.is_empty(), still_owed(&view, &status, &owed));
    files
}

async fn rescue(session: &Session<'_>, relays: Vec<String>, yes: bool, take: bool) -> Result<()> {
    let community = &session.community;
    let status = community.status().await?;
    let owner = community.latest_view().await?.authority().owner();
    let is_owner = owner == Some(community.me());
    ensure!(is_owner || take, "{}. If the owner's key is lost, add --take", Refusal::NotPermitted);
    let old = [status.relays, status.former_relays].concat();
    let in_reach: Vec<_> = old.iter().filter(|old| old.answered).map(|old| &*old.url).collect();
    ensure!(!in_reach.is_empty(), "none of the relays is in reach, and a rescue needs one");
    session.home.check_move(community, &relays, true).await?;
    note(format_args!("In reach: {} of {} ({}).", in_reach.len(), old.len(), in_reach.join(", ")));
    note(RESCUE_RISK);
    if !is_owner {
        note(
            "Any of the owner's own actions that only the lost relays hold are undone, bans included.",
        );
    }
    if !yes {
        confirm()?;
    }
    BegunMove::remember(&community.latest_view().await?, &relays);
    let is_copied = if is_owner {
        finish(session, community.rescue(relays)).await?
    } else {
        let paper = super::owner::ask_for_paper()?;
        let is_copied = finish(session, community.rescue_as_heir(paper, relays)).await?;
        super::owner::take_office(session, owner).await?;
        is_copied
    };
    if !is_copied {
        note(format_args!("warning: {COPY_UNFINISHED}"));
    }
    // They were about the old relays, and the answer is from the new ones.
    session.take_doubts();
    note(format_args!(
        "Moved. Members who reach none of the old relays need this for `moot recover`:\n{}\n\
         Keep `moot steward` running, so that old relays are told if they come back.",
        community.address().await?
    ));
    let owed = finish(session, community.copy_from_former_relays()).await?;
    if !owed.is_empty() {
        note(still_owed(&community.latest_view().await?, &community.status().await?, &owed));
    }
    Ok(())
}

fn confirm() -> Result<()> {
    ensure!(caller::streams().is_input_a_terminal, "nothing was changed; add --yes to accept this");
    note("Type \"move\" to accept this:");
    ensure!(caller::read(Input::Line)?.trim() == "move", "nothing was changed");
    Ok(())
}

/// Waits for a change. A long copy may take any time, as long as the relays are there to take it.
pub(super) async fn finish<T>(
    session: &Session<'_>,
    change: impl Future<Output = folkmoot_runtime::Result<T>>,
) -> Result<T> {
    fill(session, &[], change).await
}

/// The same for one that needs most of the `new` relays.
async fn fill<T>(
    session: &Session<'_>,
    new: &[String],
    change: impl Future<Output = folkmoot_runtime::Result<T>>,
) -> Result<T> {
    caller::begin().await;
    let (mut change, progress) = (pin!(change), progress());
    loop {
        let waited = session.wait_explained_by(&progress, session.patience(), &mut change);
        if let Some(done) = waited.await? {
            return Ok(done?);
        }
        // Each step of a change begins on new connections.
        let community = &session.community;
        let is_copying = community
            .until(|status| status.caught_up && (status.busy || community.is_copying_files()));
        let is_copying = tokio::select! {
            done = &mut change => return Ok(done?),
            seen = timeout(RECONNECTING, is_copying) => seen.is_ok(),
        };
        let status = session.community.status().await?;
        let failing = Vec::from_iter(status.relays.iter().filter(|relay| relay.failing));
        let failing_new = failing.iter().filter(|relay| new.contains(&relay.url)).count();
        ensure!(
            failing.len() * 2 < status.relays.len() && failing_new * 2 < new.len().max(1),
            "the change is unfinished, since too many of the relays cannot store anything ({}). \
             Give it again without those. If all the old ones are full, use `moot relays rescue`",
            Vec::from_iter(failing.iter().map(|relay| relay.url.as_str())).join(", ")
        );
        if !is_copying {
            if let Some(hold @ Hold::Unconfirmed) = status.hold {
                bail!("the change is unfinished: {hold}, and give the change again");
            }
            let lost = status.relays.iter().filter(|relay| !relay.connected);
            bail!(
                "the change is unfinished; give it again when the relays are in reach ({}). \
                 If they are gone for good, use `moot relays rescue`",
                Vec::from_iter(lost.map(|relay| relay.url.as_str())).join(", ")
            );
        }
        if status.copying.is_none() {
            note("still copying to the new relays…");
        }
    }
}

/// What a change is waiting for. A copy's progress changes only now and then, since each change is a line.
fn progress() -> impl Fn(&Status) -> String {
    let last = Mutex::new(None::<(Instant, String)>);
    move |status| {
        let Some(now) = &status.copying else { return obstacle(status) };
        let mut last = last.lock().unwrap_or_else(PoisonError::into_inner);
        last.take_if(|(at, _)| at.elapsed() >= PROGRESS_EVERY);
        last.get_or_insert_with(|| (Instant::now(), copying(now))).1.clone()
    }
}
