//! Making roles of both kinds, and giving, taking and picking member roles.

use anyhow::{Context, Result, ensure};
use folkmoot_client::{Command as Order, MemberRole, Role, StaffCommand, View};
use folkmoot_protocol::control::{Permissions, Rank};
use folkmoot_protocol::ids::RoleId;
use folkmoot_session::staff::{MemberRoleFields, RoleFields};
use folkmoot_session::{Error, channel_keys, names, staff};
use serde_json::json;

use super::output::{count, remarks, table};
use super::settings::Switch;
use super::{Queued, Session, moderation};
use crate::owner::caller;

/// What the guest remembers once a pick has been asked for.
pub const ASKED: &str = "asked";

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// List the staff roles and the member roles
    Roles,
    /// Make, change or delete a role, or give, take or pick a member role
    #[command(subcommand)]
    Role(Change),
}

#[derive(Debug, clap::Subcommand)]
pub enum Change {
    /// Make a member role, of which a member may hold many, or with --rank a staff role
    Create {
        name: String,
        #[command(flatten)]
        fields: Fields,
        /// The least rank that may change, give or take it, for good. The default is 50, or yours if that is lower
        #[arg(long, value_name = "1-100")]
        managed_by: Option<u8>,
        /// Make a staff role. Staff act only on lower ranks. Moderators have 10, admins 50 and the owner 100
        #[arg(long, value_name = "1-99", conflicts_with_all = ["open", "mentionable", "managed_by"])]
        rank: Option<u8>,
        /// Any of admit, kick, ban, unban, grant, demote, rotate, channels, roles, invites, settings, moderate
        #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = permission, requires = "rank")]
        permissions: Vec<Permissions>,
    },
    /// Change a member role
    Set {
        role: String,
        #[arg(long)]
        name: Option<String>,
        #[command(flatten)]
        fields: Fields,
    },
    /// Take a role from all who hold it, and delete it with its channels
    Delete { role: String },
    /// Give members a member role
    Give {
        role: String,
        #[arg(required = true)]
        who: Vec<String>,
    },
    /// Take a member role from members, and change the key of its channels
    Take {
        role: String,
        #[arg(required = true)]
        who: Vec<String>,
    },
    /// Take an open member role for yourself
    Pick { role: String },
    /// Give up a member role
    Drop { role: String },
}

#[derive(Debug, clap::Args)]
pub struct Fields {
    #[arg(long, value_name = "RRGGBB", value_parser = colour)]
    colour: Option<u32>,
    /// Let any member pick it, and so read its channels
    #[arg(long, value_name = "on|off", num_args = 0..=1, default_missing_value = "on")]
    open: Option<Switch>,
    /// Let any member mention it. Moderators always can
    #[arg(long, value_name = "on|off", num_args = 0..=1, default_missing_value = "on")]
    mentionable: Option<Switch>,
}

impl Fields {
    fn named(self, name: Option<String>) -> MemberRoleFields {
        let [open, mentionable] =
            [self.open, self.mentionable].map(|given| given.map(|switch| switch == Switch::On));
        MemberRoleFields { name, colour: self.colour, open, mentionable }
    }
}

fn permission(name: &str) -> Result<Permissions> {
    Permissions::from_name(&name.to_uppercase())
        .with_context(|| format!("the permissions are {}", words(Permissions::all()).join(", ")))
}

fn words(permissions: Permissions) -> Vec<String> {
    permissions.iter_names().map(|(name, _)| name.to_lowercase()).collect()
}

fn colour(text: &str) -> Result<u32> {
    let digits = Some(text.trim_start_matches('#')).filter(|digits| digits.len() == 6);
    digits
        .and_then(|digits| u32::from_str_radix(digits, 16).ok())
        .context("expected six hex digits")
}

/// For the commands that take either kind.
pub fn is_member_role(view: &View, text: &str) -> bool {
    matches!(names::role(view, text), Err(Error::Unknown { .. }))
        && !matches!(names::member_role(view, text), Err(Error::Unknown { .. }))
}

pub fn member_role(view: &View, text: &str) -> Result<MemberRole> {
    let found = names::member_role(view, text);
    ensure!(
        found.is_ok() || names::role(view, text).is_err(),
        "{text} is a staff role, and this takes a member role. `moot grant` and `moot demote` give and take staff roles"
    );
    Ok(found?)
}

impl Command {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let Self::Role(change) = self else { return list(session).await };
        let view = session.community.latest_view().await?;
        match change {
            Change::Create { name, fields, rank: Some(rank), permissions, .. } => {
                let done = format!("Created the role {}.", name.trim());
                let (permissions, colour) =
                    (Some(permissions.into_iter().collect()), fields.colour);
                let fields =
                    RoleFields { name: Some(name), rank: Some(Rank(rank)), permissions, colour };
                session.act([fields.create(&view, &mut rand::rng())?], done).await
            }
            Change::Create { name, fields, managed_by, .. } => {
                let done = format!("Created the member role {}.", name.trim());
                let (id, command) = fields.named(Some(name)).create(
                    &view,
                    managed_by.map(Rank),
                    &mut rand::rng(),
                )?;
                let events = session.save([command]).await?;
                session.options.show(json!({ "state": "saved", "id": id, "events": events }), done);
                Ok(())
            }
            Change::Set { role, name, fields } => {
                let role = member_role(&view, &role)?;
                let edit = fields.named(name).edit(&view, role.id)?;
                ensure!(
                    edit != StaffCommand::Edit(Vec::new()),
                    "say what to change; `moot role set --help` lists the options"
                );
                session.act([edit], format_args!("Changed the role {}.", role.name)).await
            }
            Change::Delete { role } if is_member_role(&view, &role) => {
                let role = member_role(&view, &role)?;
                let mut done = format!(
                    "Deleted the role {}, which had {}.",
                    role.name,
                    count(role.holders, "holder")
                );
                for channel in view.channels().iter().filter(|each| each.id.role() == Some(role.id))
                {
                    done += &format!("\n#{} has gone with it.", channel.name);
                }
                session.act(staff::delete_role(&view, role.id)?, done).await
            }
            Change::Delete { role } => {
                let role = names::role(&view, &role)?;
                let mut done = format!("Deleted the role {}.", role.name);
                for holder in staff::holders(&view, role.id) {
                    done += &format!("\n{} no longer has it.", names::describe(&view, holder));
                }
                session.act(staff::delete_role(&view, role.id)?, done).await
            }
            Change::Give { role, who } => give(session, &role, &who).await,
            Change::Take { role, who } => {
                let (role, targets) = (member_role(&view, &role)?, session.members(&who).await?);
                session.refuse_strangers(&targets).await?;
                let mut done = format!(
                    "Took the role {} from {}.",
                    role.name,
                    session.describe(&targets).await?
                );
                // They are named all the same, since the giving may be on its way.
                let without = Vec::from_iter(
                    targets.iter().copied().filter(|&key| !view.holds(key, role.id)),
                );
                if !without.is_empty() {
                    done += &format!(
                        " As far as this device knew, {} did not have it.",
                        session.describe(&without).await?
                    );
                }
                let (take, scope) = ([staff::take_role(role.id, targets)], role.id.scope());
                match view.authority().epoch(scope) {
                    Some(_) => {
                        moderation::remove(session, staff::RemovalPlan::urgent(scope, take), &done)
                            .await
                    }
                    None => session.act(take, done).await,
                }
            }
            Change::Pick { role } => pick(session, member_role(&view, &role)?, true).await,
            Change::Drop { role } => pick(session, member_role(&view, &role)?, false).await,
        }
    }
}

pub async fn give(session: &Session<'_>, role: &str, who: &[String]) -> Result<()> {
    let role = member_role(&session.community.latest_view().await?, role)?;
    let members = session.members(who).await?;
    let who = session.describe(&members).await?;
    let events = session.save([StaffCommand::GiveRole { role: role.id, members }]).await?;
    let view = session.community.latest_view().await?;
    let channel = view.channels().into_iter().find(|channel| channel.id.role() == Some(role.id));
    let wait = channel.and_then(|channel| channel_keys::key_from_others(&view, &channel));
    let text = wait.as_ref().map_or(String::new(), |wait| format!(" {wait}"));
    let json = json!({ "state": "saved", "events": events, "key_awaits": wait });
    session.options.show(json, format_args!("Gave {who} the role {}.{text}", role.name));
    Ok(())
}

/// Asks the stewards for `what`, or to be rid of it, and waits for their answer.
pub async fn ask(session: &Session<'_>, role: RoleId, on: bool, what: &str) -> Result<()> {
    // If it is run again it only waits, since the member may have asked for the opposite meanwhile.
    if caller::recall(ASKED) != Some(true) {
        caller::act().await;
        session.community.command(Order::PickRole { role, on }).await?;
        caller::remember(ASKED, true);
        caller::begin().await;
    }
    let answer = session.community.await_pick(role, on);
    let answer = session.wait(session.patience(), answer).await?;
    if answer.transpose()?.is_none() {
        let mut reason = format!("no steward who may do that for {what} has answered yet");
        if !on && session.community.unsaved_messages().await? > 0 {
            reason += ", or a queued message needs it";
        }
        return Err(match session.community.status().await?.caught_up {
            true => Queued { id: None, reason }.into(),
            false => session.queued().await?.into(),
        });
    }
    Ok(())
}

async fn pick(session: &Session<'_>, role: MemberRole, on: bool) -> Result<()> {
    ask(session, role.id, on, &format!("the role {}", role.name)).await?;
    let have = if on { "have" } else { "no longer have" };
    session.options.show(
        json!({ "state": "saved", "held": on }),
        format_args!("You {have} the role {}.", role.name),
    );
    Ok(())
}

async fn list(session: &Session<'_>) -> Result<()> {
    let (view, picks) = (session.community.view().await?, session.community.status().await?.picks);
    let of_staff = |role: Role| {
        let permissions = words(role.permissions);
        (
            json!({ "id": role.id, "kind": "staff", "name": role.name, "rank": role.rank, "permissions": permissions }),
            [role.name, format!("rank {}", role.rank.0), permissions.join(", ")],
        )
    };
    let of_members = |role: MemberRole| {
        let held = view.holds(view.me(), role.id);
        let asked = picks.contains(&(role.id, !held));
        let remarks = remarks([
            (role.open, "open".into()),
            (role.mentionable, "mentionable".into()),
            (true, format!("managed from rank {}", role.managers.0)),
            (held, "yours".into()),
            (asked, "your request waits for a steward".into()),
        ]);
        let json = json!({
            "id": role.id, "kind": "member", "name": role.name, "rank": 0, "permissions": [], "open": role.open,
            "mentionable": role.mentionable, "managed_by": role.managers, "holders": role.holders, "held": held,
            "asked": asked,
        });
        (json, [role.name, count(role.holders, "holder"), remarks])
    };
    let staff = staff::roles(&view).into_iter().map(of_staff);
    let (json, rows): (Vec<_>, Vec<_>) =
        staff.chain(view.member_roles().into_iter().map(of_members)).unzip();
    session.answer(json, table(rows))
}
