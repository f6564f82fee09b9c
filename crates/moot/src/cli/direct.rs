//! Direct conversations: finding the one with a member, listing them, and deciding on them.

use anyhow::{Result, ensure};
use folkmoot_client::{Command as Order, ConversationState, Member, Status};
use folkmoot_protocol::direct::Stance;
use folkmoot_protocol::ids::{ChannelId, MemberKey};
use folkmoot_runtime::Error;
use folkmoot_session::api;
use serde_json::json;

use super::Session;

use super::output::{note, remarks};
use super::settings::Switch;
use super::time;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(subcommand)]
    change: Option<Change>,
}

#[derive(Debug, clap::Subcommand)]
enum Change {
    /// List the requests that there is no room for, about 100 at a time
    Older {
        /// Only from before this time: 2h (ago), or 2027-01-31T18:00
        #[arg(long, value_name = "TIME", value_parser = time::moment)]
        before: Option<time::Moment>,
    },
    /// Accept a request. Answering it does that too
    Accept { who: String },
    /// Take a conversation or a request off the list, until one of you writes again
    Close { who: String },
    /// Receive nothing more from a member. They are not told
    Block { who: String },
    /// End a block. What they wrote meanwhile can then be read
    Unblock { who: String },
    /// Say whether others may begin conversations with you
    Requests { switch: Switch },
}

impl Args {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        let accepts = matches!(self.change, Some(Change::Accept { .. }));
        let (who, stance, done) = match self.change {
            None => return list(session).await,
            Some(Change::Older { before }) => return list_older(session, before).await,
            Some(Change::Requests { switch }) => {
                let on = switch == Switch::On;
                crate::owner::caller::act().await;
                session.community.command(Order::TakeRequests(on)).await?;
                let done =
                    if on { "Any member may write to you." } else { "You get no new requests." };
                session.options.show(json!({ "takes_requests": on }), done);
                return Ok(());
            }
            Some(Change::Accept { who }) => (who, Stance::Open, "Accepted"),
            Some(Change::Close { who }) => (who, Stance::Closed, "Closed the conversation with"),
            Some(Change::Block { who }) => (who, Stance::Blocked, "Blocked"),
            Some(Change::Unblock { who }) => (who, Stance::Open, "Unblocked"),
        };
        let peer = account(session, &who).await?;
        let known = session.community.latest_view().await?.conversation_with(peer);
        let is_blocked = known.is_some_and(|it| it.state == ConversationState::Blocked);
        ensure!(
            !accepts || !is_blocked,
            "you have blocked that member. `moot dms unblock` ends that"
        );
        // An unblocking lifts no block that this home has not heard of.
        let unblocks = stance == Stance::Open && !accepts;
        ensure!(
            !unblocks || is_blocked || until_known(session).await?,
            "this home knows of no block of that member, and cannot check whether another device has made one. Try again online"
        );
        if stance == Stance::Closed {
            // It closes the conversation only on what this home has.
            let has_all = |status: &Status| !status.has_backlog || status.hold.is_some();
            session.until(session.patience(), has_all).await?;
        }
        crate::owner::caller::act().await;
        session.community.decide(peer, stance).await?;
        let label = session.community.describe(peer).await?;
        session.options.show(json!({ "key": peer }), format_args!("{done} {label}."));
        Ok(())
    }
}

pub const MAY_LACK: &str = "the relays may have conversations and messages that this home lacks";

/// Waits to hear of the member's conversations and blocks. Says whether it has.
async fn until_known(session: &Session<'_>) -> Result<bool> {
    let known = session.community.until_conversations_are_known();
    Ok(session.wait(session.patience(), known).await?.transpose()? == Some(true))
}

/// Also waits for the requests that came while this device was away, which are among its mentions.
/// `None` if the conversations cannot be known, and else whether those have all come.
pub async fn until_all_known(session: &Session<'_>) -> Result<Option<bool>> {
    if !until_known(session).await? {
        return Ok(None);
    }
    let has_all = session.until(session.patience(), |status| !status.has_backlog).await?.is_some();
    Ok(Some(has_all && until_known(session).await?))
}

/// The members whom `who` may mean, and the former ones with whom there is a conversation. It first waits for what the member's other devices have decided.
async fn accounts(session: &Session<'_>, who: &str) -> Result<Vec<Member>> {
    super::checkpoints::require_whole_log(session).await?;
    until_known(session).await?;
    let view = session.community.latest_view().await?;
    let mut accounts = session.community.candidates(&view, &[who.into()]).await?;
    accounts
        .retain(|it| view.authority().is_member(folkmoot_protocol::ids::Scope::Community, it.key));
    accounts.extend(view.accounts(view.conversations().iter().map(|each| each.peer)));
    Ok(accounts)
}

async fn account(session: &Session<'_>, who: &str) -> Result<MemberKey> {
    let accounts = accounts(session, who).await?;
    Ok(session.community.resolve_stored("member", &accounts, &[who.into()]).await?[0])
}

/// The conversation to write in. A name may have changed hands, so one that cannot be checked only continues a conversation.
pub async fn addressed_to(session: &Session<'_>, who: &str) -> Result<ChannelId> {
    let (community, accounts) = (&session.community, accounts(session, who).await?);
    let peer = match community.resolve("member", &accounts, &[who.into()]).await {
        Err(unchecked @ Error::NameUnchecked { .. }) => {
            let peer = community.resolve_stored("member", &accounts, &[who.into()]).await?[0];
            let known = community.latest_view().await?.conversation_with(peer);
            if known.is_some_and(|known| known.used_ms > 0) {
                peer
            } else {
                // A short `--timeout` is for the message, which then stays queued.
                let patience = session.patience().max(super::session::PATIENCE);
                community.read_all_names(patience).await?.then_some(()).ok_or(unchecked)?;
                community.resolve_stored("member", &accounts, &[who.into()]).await?[0]
            }
        }
        keys => keys?[0],
    };
    Ok(community.conversation(peer).await?)
}

pub async fn conversation(session: &Session<'_>, who: &str) -> Result<ChannelId> {
    Ok(session.community.conversation(account(session, who).await?).await?)
}

async fn list(session: &Session<'_>) -> Result<()> {
    let community = &session.community;
    if until_all_known(session).await? != Some(true) {
        session.doubt(MAY_LACK);
    }
    community.flush_messages().await?;
    let (view, marks) = (community.view().await?, community.marks().await?);
    if community.latest_view().await?.may_lack_conversations() {
        session.doubt(
            "the relays have changed or lost data, so earlier conversations and blocks may be missing until one of your \
             earlier devices has been online. If there is none, block again whom you had, and give `moot dms requests on` or `off`",
        );
    }
    if let held @ 1.. = view.held_requests() {
        session.doubt(format!(
            "requests from members whom you may have blocked are not shown ({held} so far). `moot dms requests on` shows them"
        ));
    }
    let (mut listed, mut lines) = (Vec::new(), Vec::new());
    for each in view.conversations().iter().filter(|each| each.state != ConversationState::Closed) {
        let unread =
            marks.iter().find(|mark| mark.channel == each.channel).map_or(0, |it| it.unread);
        let label = community.describe(each.peer).await?;
        let remarks = remarks([
            (each.state == ConversationState::Request, "request".into()),
            (each.state == ConversationState::Blocked, "blocked".into()),
            (each.is_unverified, "date unverified".into()),
            (each.has_ended, "no longer a member".into()),
            (unread > 0, format!("{unread} unread")),
        ]);
        lines.push(if remarks.is_empty() { label.clone() } else { format!("{label} ({remarks})") });
        listed.push(json!({
            "channel": each.channel, "key": each.peer, "label": label, "ended": each.has_ended, "unverified": each.is_unverified,
            "state": api::ConversationState::from(each.state), "unread": unread, "used_ms": each.used_ms,
        }));
    }
    if view.withholds_requests() {
        session.doubt(
            "some requests are not shown until a lockdown, or their sender's timeout, is over",
        );
    }
    if view.has_more_requests() {
        session.doubt("there are more requests. `moot dms older` lists them");
    }
    if !view.takes_requests() {
        note("You get no new requests. `moot dms requests on` changes that.");
    }
    session.answer(listed, lines.join("\n"))
}

async fn list_older(session: &Session<'_>, before: Option<time::Moment>) -> Result<()> {
    let is_known = until_all_known(session).await? == Some(true);
    let page = session.community.older_requests(before.map(time::Moment::unix_s));
    let page = session.wait(session.patience(), page).await?.transpose()?;
    if !is_known || page.as_ref().is_none_or(|page| page.is_partial) {
        session.doubt("too few relays have answered, so some requests may be missing");
    }
    let (page, mut listed, mut lines) = (page.unwrap_or_default(), Vec::new(), Vec::new());
    for (key, second) in page.senders {
        let label = session.community.describe(key).await?;
        lines.push(format!("{label} ({})", time::written(second)));
        listed.push(json!({ "key": key, "label": label, "used_ms": api::to_ms(second) }));
    }
    if let Some(next) = page.next {
        note(format_args!("There may be more: add --before {next}."));
    }
    session.answer(json!({ "requests": listed, "next": page.next }), lines.join("\n"))
}
