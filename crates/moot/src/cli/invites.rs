//! Invites, and the queue of those who need approval.

use std::future::pending;
use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use folkmoot_client::{Applicant, InviteInfo, InviteTerms, Member, Setting, StaffCommand};
use folkmoot_protocol::control::Field;
use folkmoot_protocol::ids::MemberKey;
use folkmoot_runtime::NewInvite;
use folkmoot_session::{names, staff};
use serde_json::json;

use super::output::{note, remarks, table};
use super::{Session, time};
use crate::web_app::WebApp;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Print a new invite link. By default it admits up to 100 people for 7 days, without approval
    Invite {
        /// How long it works
        #[arg(long, value_name = "TIME", value_parser = time::duration)]
        expires: Option<Duration>,
        #[arg(long, conflicts_with = "expires")]
        never_expires: bool,
        /// How many people it lets in
        #[arg(long, value_name = "N")]
        max_uses: Option<NonZeroU64>,
        /// Let in any number of people
        #[arg(long, conflicts_with = "max_uses")]
        unlimited_uses: bool,
        /// Each person waits for `moot approve`
        #[arg(long)]
        approval: bool,
        /// Those who use it cannot read what was said under earlier keys
        #[arg(long)]
        no_history: bool,
        /// Make a link that opens in a browser, in the web app at this address and not the one that the owner has set
        #[arg(long, value_name = "URL", env = "MOOT_WEB_APP")]
        web_app: Option<WebApp>,
    },
    /// List the invites
    Invites,
    /// Stop invites from working, given their links or the start of their ids
    Revoke {
        #[arg(required = true)]
        invites: Vec<String>,
    },
    /// Let newcomers by these invites in without approval, as after a ban has made them need it
    Reopen {
        #[arg(required = true)]
        invites: Vec<String>,
    },
    /// List those who are waiting for approval
    Applicants,
    /// Admit applicants, unless that would take an invite past its limit
    Approve(Whom),
    /// Turn applicants down
    Decline(Whom),
}

#[derive(Debug, clap::Args)]
pub struct Whom {
    #[arg(required_unless_present = "all")]
    who: Vec<String>,
    /// Everyone who is waiting
    #[arg(long, conflicts_with = "who")]
    all: bool,
}

impl Whom {
    /// With `admits`, `--all` leaves out those whose invite is revoked, who may be the rest of a raid.
    async fn keys(self, session: &Session<'_>, admits: bool) -> Result<Vec<MemberKey>> {
        let mut waiting = applicants(session).await?;
        if self.all && admits && waiting.extract_if(.., |it| it.invite_revoked).count() > 0 {
            let why = "those whose invite is revoked must be approved by name";
            ensure!(!waiting.is_empty(), "{why}");
            note(format!("warning: {why}, and stay in the queue"));
        }
        ensure!(
            !waiting.is_empty() || !session.has_doubts(),
            "it is not known yet who is waiting for approval"
        );
        ensure!(!waiting.is_empty(), "nobody is waiting for approval");
        if self.all {
            return Ok(waiting.iter().map(|applicant| applicant.member).collect());
        }
        let account = |one: Applicant| Member { name: one.name, ..Member::unknown(one.member) };
        let accounts = Vec::from_iter(waiting.into_iter().map(account));
        Ok(session.community.resolve_stored("applicant", &accounts, &self.who).await?)
    }
}

async fn applicants(session: &Session<'_>) -> Result<Vec<Applicant>> {
    if session
        .until(session.patience(), |status| !status.busy && !status.has_unread_requests)
        .await?
        .is_none()
    {
        session.doubt("the requests to join are still being read, so some may be missing");
    }
    Ok(session.community.applicants().await?)
}

impl Command {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let view = session.community.view().await?;
        match self {
            Self::Invite {
                expires,
                never_expires,
                max_uses,
                unlimited_uses,
                approval,
                no_history,
                web_app,
            } => {
                let valid_for_s =
                    expires.map(|time| time.as_secs()).or(InviteTerms::default().valid_for_s);
                let max_uses = max_uses.map_or(InviteTerms::DEFAULT_USES, NonZeroU64::get);
                let terms = InviteTerms {
                    valid_for_s: valid_for_s.filter(|_| !never_expires),
                    max_uses: (!unlimited_uses).then_some(max_uses),
                    needs_approval: approval,
                    withholds_history: no_history,
                };
                // Without its link an invite is of no use, so it never counts as queued until that is shown.
                crate::owner::caller::act().await;
                let give_up = session.wait(session.patience(), pending::<()>());
                let NewInvite { invite, is_saved } =
                    session.community.invite(terms, give_up).await?;
                let owners = session.community.view().await?.app_url();
                let web_app = web_app.or_else(|| owners?.parse().ok());
                let link = web_app.map_or_else(|| invite.to_string(), |app| app.link(&invite));
                if !is_saved {
                    let mut queued = session.queued().await?;
                    queued.reason += &format!(". Once it is saved, its link is <{link}>");
                    bail!(queued);
                }
                session.options.show(json!({ "link": link, "id": invite.id() }), link);
                note(
                    "Whoever gets this link can see for ever which keys are members, staff, banned or in a private \
                     channel, even once it is revoked. Names and messages stay hidden until they are let in.",
                );
            }
            Self::Invites => {
                let invites = view.invites();
                let row = |invite: &InviteInfo| {
                    [format!("{:.8}", invite.id), names::describe(&view, invite.by), terms(invite)]
                };
                session.answer(
                    Vec::from_iter(invites.iter().map(json)),
                    table(invites.iter().map(row)),
                )?;
            }
            Self::Revoke { invites } => {
                let revoke = |text: &String| {
                    Ok((Field::InviteRevoked(names::invite(&view, text)?.id), Setting::Flag(true)))
                };
                let edits = invites.iter().map(revoke).collect::<Result<_>>()?;
                session
                    .act(
                        [StaffCommand::Edit(edits)],
                        "Revoked. Those who have already joined stay.",
                    )
                    .await?;
            }
            Self::Reopen { invites } => {
                let open = |text: &String| {
                    let invite = names::invite(&view, text)?;
                    ensure!(
                        staff::is_open(&invite),
                        "invite {:.8} is revoked or used up",
                        invite.id
                    );
                    Ok(invite.id)
                };
                let invites = invites.iter().map(open).collect::<Result<Vec<_>>>()?;
                session
                    .act(
                        [staff::reopen(invites)],
                        "Reopened. Those who were waiting for that alone are let in.",
                    )
                    .await?;
            }
            Self::Applicants => {
                let waiting = applicants(session).await?;
                let json = waiting.iter().map(|one| {
                    json!({
                        "key": one.member, "name": one.name, "invite": one.invite, "asked_at": one.asked_at,
                        "invite_expired": one.invite_expired, "invite_revoked": one.invite_revoked, "was_kicked": one.was_kicked,
                        "invite_predates_ban": one.invite_predates_ban, "uses_left": one.uses_left,
                    })
                });
                let rows = waiting.iter().map(|one| {
                    let remarks = remarks([
                        (true, format!("invite {:.8}", one.invite)),
                        (one.invite_expired, "which has expired".into()),
                        (one.invite_revoked, "which is revoked".into()),
                        (one.invite_predates_ban, "which someone banned may have".into()),
                        (one.was_kicked, "was kicked".into()),
                    ]);
                    [names::label(&one.name, one.member), time::written(one.asked_at), remarks]
                });
                if waiting.is_empty() {
                    note("Nobody is waiting.");
                }
                session.answer(Vec::from_iter(json), table(rows))?;
            }
            Self::Approve(whom) => {
                session
                    .act([StaffCommand::Approve(whom.keys(session, true).await?)], "Admitted.")
                    .await?
            }
            Self::Decline(whom) => {
                session
                    .act([StaffCommand::Decline(whom.keys(session, false).await?)], "Declined.")
                    .await?
            }
        }
        Ok(())
    }
}

fn json(invite: &InviteInfo) -> serde_json::Value {
    json!({
        "id": invite.id, "by": invite.by, "expires_at": invite.expires_at, "max_uses": invite.max_uses,
        "uses": invite.uses, "needs_approval": invite.needs_approval,
        "withholds_history": invite.withholds_history, "revoked": invite.revoked, "left_behind": invite.left_behind,
    })
}

fn terms(invite: &InviteInfo) -> String {
    let limit = invite.max_uses.map_or(String::new(), |most| format!(" of {most}"));
    let expiry = invite.expires_at.map_or("never expires".into(), |at| {
        format!("{} {}", if at <= time::now() { "expired" } else { "expires" }, time::written(at))
    });
    remarks([
        (invite.revoked, "revoked".into()),
        (invite.left_behind, "out of date: its relays have all been replaced".into()),
        (true, format!("used by {}{limit}", invite.uses)),
        (true, expiry),
        (invite.needs_approval, "needs approval".into()),
        (invite.withholds_history, "no history".into()),
    ])
}
