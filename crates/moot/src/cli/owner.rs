//! Who owns the community, and changing that with the recovery key.

use anyhow::{Context, Result, bail, ensure};
use folkmoot_client::{Command as Order, Fallout, StaffCommand, Status, Succession, Theft, View};
use folkmoot_protocol::ids::{MemberKey, Scope};
use folkmoot_protocol::recovery::Paper;
use folkmoot_runtime::Urgency;
use folkmoot_session::names;
use folkmoot_session::staff::RemovalPlan;
use serde_json::json;

use super::Session;
use super::output::{count, note};
use crate::owner::caller::{self, Input};

#[derive(Debug, clap::Subcommand)]
pub enum Change {
    /// Show the recovery key if this device still has it, and then delete it here
    Key,
    /// Make a member the owner, and add them to the private channels in which you are the only staff. Asks for the recovery key, or reads it from standard input
    Give { who: String },
    /// Become the owner in place of a lost or stolen key. Asks for the recovery key, or reads it from standard input
    Take {
        /// The owner's last entry in `moot log` before her key was stolen. Her later ones are undone, and the key is banned
        #[arg(
            long,
            value_name = "ENTRY",
            conflicts_with = "lost",
            required_unless_present = "lost"
        )]
        stolen_after: Option<String>,
        /// Nobody else has used the old key, so all that it signed stands. Its account is kicked, in case the key is found
        #[arg(long)]
        lost: bool,
        /// Leave the old account a member, who goes on reading
        #[arg(long, requires = "lost", conflicts_with = "stolen_after")]
        keep_member: bool,
        /// Also ban this account, such as one whose rightful ban would be undone
        #[arg(long, value_name = "WHO", conflicts_with = "lost")]
        ban: Vec<String>,
        /// Only show what would be undone, and who would be banned or let back
        #[arg(long, conflicts_with = "lost")]
        dry_run: bool,
    },
}

pub async fn run(session: &Session<'_>, change: Option<Change>) -> Result<()> {
    let community = &session.community;
    let is_lost = matches!(change, Some(Change::Take { lost: true, keep_member: false, .. }));
    let (heir, theft, dry_run) = match change {
        None => return show(session).await,
        Some(Change::Key) => {
            let paper = community
                .recovery_key()
                .await?
                .context("this device does not have the recovery key")?;
            session.options.show(json!({ "recovery_key": paper.to_string() }), advice(&paper));
            return forget(session).await;
        }
        Some(Change::Give { who }) => (session.members(&[who]).await?[0], None, false),
        Some(Change::Take { stolen_after: None, .. }) => (community.me(), None, false),
        Some(Change::Take { stolen_after: Some(entry), ban, dry_run, .. }) => {
            let view = community.latest_view().await?;
            let last_good = names::event(&view, &entry)?;
            let accounts = community.candidates(&view, &ban).await?;
            let bans = community.resolve("account", &accounts, &ban).await?;
            (community.me(), Some(Theft { last_good, bans }), dry_run)
        }
    };
    let view = community.latest_view().await?;
    let paper = match view.authority().recovery_key() {
        Some(_) => Some(ask_for_paper()?),
        None => None,
    };
    let lost = view.authority().owner().filter(|_| is_lost);
    succeed(session, Succession { paper, heir, theft }, lost, dry_run).await
}

pub fn advice(paper: &Paper) -> String {
    format!(
        "The recovery key is\n\n  {paper}\n\n\
         Write it down and keep it away from your devices. It is shown only once, and can never be changed.\n\
         Only it can replace a lost or stolen owner's key, or hand the community over. Whoever has it can take the community."
    )
}

pub async fn forget(session: &Session<'_>) -> Result<()> {
    // This returns only if the key has been printed.
    caller::act().await;
    session.community.command(Order::ForgetRecoveryKey).await?;
    Ok(())
}

async fn show(session: &Session<'_>) -> Result<()> {
    let view = session.community.latest_view().await?;
    let log = view.authority();
    let owner = log.owner().context("the relays have yet to show this community")?;
    let has_key = log.recovery_key().is_some();
    let limit = match (has_key, session.community.recovery_key().await?) {
        (false, _) => "\nThere is no recovery key, so only the founder can change that.",
        (true, Some(_)) => {
            "\nThe recovery key is still on this device. Run `moot owner key`, and write it down."
        }
        (true, None) => "",
    };
    let json = json!({ "owner": owner, "founder": log.founder(), "has_recovery_key": has_key });
    session.answer(json, format!("{}{limit}", names::describe(&view, owner)))
}

pub fn ask_for_paper() -> Result<Paper> {
    let text = caller::read(match caller::streams().is_input_a_terminal {
        true => Input::Secret("Recovery key".into()),
        false => Input::All(1_000),
    })?;
    ensure!(!text.trim().is_empty(), "give the recovery key on standard input");
    Ok(text.parse()?)
}

async fn succeed(
    session: &Session<'_>,
    succession: Succession,
    lost: Option<MemberKey>,
    dry_run: bool,
) -> Result<()> {
    let (community, heir) = (&session.community, succession.heir);
    let before = community.latest_view().await?;
    let fallout = succession.paper.as_ref().zip(succession.theft.as_ref());
    let fallout = fallout.map(|(paper, theft)| before.fallout(paper, theft)).transpose()?;
    let fallout = fallout.unwrap_or_default();
    let mut json = json!({ "undone": fallout.undone, "banned": fallout.banned, "removed": fallout.removed, "lowered": fallout.lowered,
        "restored": fallout.restored, "stripped": fallout.stripped });
    if dry_run {
        community.check_way_back(&succession).await?;
        return session
            .answer(json, format!("Nothing was changed.{}", describe(&before, &fallout)));
    }
    // They were about relays that may be a thief's.
    session.take_doubts();
    caller::act().await;
    let Some(saved) = session.wait(session.patience(), community.succeed(succession)).await? else {
        let queued = session.queued().await?;
        let is_signed = community.latest_view().await?.authority().succession()
            != before.authority().succession();
        let way_out = match heir == community.me() {
            true => ". If most relays are gone or have lost data, use `moot relays rescue --take`",
            false => "",
        };
        ensure!(is_signed, "nothing was changed: {}{way_out}", queued.reason);
        if let Some(lost) = lost {
            community.command(Order::Staff(kick(lost))).await?;
        }
        bail!(queued);
    };
    (json["state"], json["owner"], json["events"]) = (json!("saved"), json!(heir), json!([saved?]));
    let mut advice = "";
    if heir == community.me() {
        take_office(session, lost).await?;
        if lost.is_some() {
            advice = " The old account is no longer a member.";
        }
        if !fallout.thiefs_relays.is_empty() {
            copy_back(session, &fallout.thiefs_relays).await?;
        }
    } else {
        advice = " Messages wait until their app or a moderator's has changed the key.";
    }
    let view = community.latest_view().await?;
    let (owner, fallout) = (names::describe(&view, heir), describe(&view, &fallout));
    session.options.show(json, format_args!("{owner} is the owner.{advice}{fallout}"));
    Ok(())
}

fn kick(lost: MemberKey) -> StaffCommand {
    let reason = "the key was lost".into();
    StaffCommand::Kick { scope: Scope::Community, targets: vec![lost], reason }
}

/// For one who has just become the owner. Whoever finds a key that is `lost` must not read on.
pub async fn take_office(session: &Session<'_>, lost: Option<MemberKey>) -> Result<()> {
    session.home.set_current(session.community.id())?;
    if let Some(lost) = lost {
        let (scope, commands) = (Scope::Community, vec![kick(lost)]);
        let plan = RemovalPlan { scope, commands, is_urgent: true, revoked: Vec::new() };
        let give_up = || session.wait_for_queued_work();
        if session.community.remove(plan, Urgency::Now, give_up).await?.is_none() {
            note(
                "warning: the old key can read until its kick, which is queued. Run `moot steward`",
            );
        }
    }
    let is_ready = |status: &Status| status.hold.is_none() && status.unsaved == 0;
    if session.until(session.patience(), is_ready).await?.is_none() {
        note("warning: messages wait for a new key. Run `moot steward` to make one");
    }
    Ok(())
}

/// The thief could drag this out, so it gets no more time for moving.
async fn copy_back(session: &Session<'_>, relays: &[String]) -> Result<()> {
    let retired = async {
        session
            .community
            .until(|status| status.former_relays.iter().any(|it| relays.contains(&it.url)))
            .await?;
        session.community.retire_former_relays(false).await
    };
    let copying = |_: &Status| "copying what members wrote on the thief's relays".to_owned();
    let why = match session.wait_explained_by(copying, 2 * session.patience(), retired).await? {
        Some(Ok(_)) => return Ok(()),
        Some(Err(error)) => format!("\n{error}"),
        None => String::new(),
    };
    note(format_args!(
        "warning: what members wrote on the thief's relays ({}) is not all copied back. They are read until \
         `moot relays retire`, and while they are out of reach, reads exit with 4{why}",
        relays.join(", ")
    ));
    Ok(())
}

fn describe(
    view: &View,
    Fallout { undone, banned, removed, lowered, restored, stripped, .. }: &Fallout,
) -> String {
    let mut text = String::new();
    if !undone.is_empty() {
        text += &format!(
            "\nUndone: {}. `moot reissue` repeats any that were honest.",
            count(undone.len(), "action")
        );
    }
    for (heading, keys) in [
        ("Banned", banned),
        ("No longer members, since the stolen key had let them in", removed),
        ("Without a role or a private channel that the stolen key had given them", lowered),
        ("No longer banned, kicked or demoted", restored),
        ("Without a role that the stolen key had opened", stripped),
    ] {
        if !keys.is_empty() {
            text += &format!("\n{heading}:");
            text.extend(keys.iter().map(|&key| format!("\n  {}", names::describe(view, key))));
        }
    }
    text
}
