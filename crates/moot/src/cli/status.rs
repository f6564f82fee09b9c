//! How this member stands with the community and its relays.

use std::time::Duration;

use anyhow::Result;
use folkmoot_client::{Membership, RelayStatus, Status};
use folkmoot_protocol::ids::Scope;
use folkmoot_session::status::{obstacle, offers_checkpoints, verification_in_words};
use folkmoot_session::{names, staff};
use serde_json::json;
use tokio::time::timeout;

use super::Session;
use super::output::{count, remarks, table};

/// How long the relays beyond the quorum have to answer before they are reported as they are.
const STRAGGLERS: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show the epoch, the fingerprint to compare with other members, and each relay's health
    Status,
    /// Print the community's address. Keep it with your key: together they recover everything
    Address,
    /// Check the community's whole history now, if this device began from a checkpoint
    Verify,
}

/// The member's position, in a sentence.
pub fn standing(status: &Status) -> String {
    match (status.membership, status.hold) {
        (Membership::Unknown, _) => obstacle(status),
        (Membership::Outside, _) => "you are not a member of this community".into(),
        (Membership::Joining(joining), _) => joining.to_string(),
        (Membership::Member, None) => "ready".into(),
        (Membership::Member, Some(hold)) => hold.to_string(),
        (Membership::Leaving, _) => "you have asked to leave".into(),
        (Membership::Left, _) => "you have left this community".into(),
        (Membership::Kicked, _) => "you were kicked from this community".into(),
        (Membership::Banned, _) => "you are banned from this community".into(),
        (Membership::Unbanned, _) => {
            "your ban was lifted, and an invite lets you join again".into()
        }
    }
}

fn keyword(membership: Membership) -> &'static str {
    match membership {
        Membership::Unknown => "unknown",
        Membership::Outside => "outside",
        Membership::Joining(_) => "joining",
        Membership::Member => "member",
        Membership::Leaving => "leaving",
        Membership::Left => "left",
        Membership::Kicked => "kicked",
        Membership::Banned => "banned",
        Membership::Unbanned => "unbanned",
    }
}

fn kept_for(relay: &RelayStatus) -> String {
    const DAY_S: u64 = 24 * 60 * 60;
    match relay.retention_s.unwrap_or(0) / DAY_S {
        0 => "under a day".into(),
        days => count(days as usize, "day"),
    }
}

fn relay_row(relay: &RelayStatus) -> [String; 3] {
    let state = match (relay.connected, relay.caught_up) {
        (false, _) if relay.connecting => "connecting",
        (false, _) => "out of reach",
        (true, false) => "behind",
        (true, true) => "up to date",
    };
    let remarks = remarks([
        (relay.round_trip_ms.is_some(), format!("{} ms", relay.round_trip_ms.unwrap_or_default())),
        (relay.retention_s.is_some(), format!("keeps chat for {}", kept_for(relay))),
        (relay.withheld > 0, format!("withheld {}", relay.withheld)),
        (relay.damaged > 0, format!("damaged {}", relay.damaged)),
        (
            relay.refusal.is_some(),
            format!("refused: {}", relay.refusal.as_deref().unwrap_or_default()),
        ),
    ]);
    [format!("  {}", relay.url), state.into(), remarks]
}

impl Command {
    pub async fn run(self, session: &Session<'_>) -> Result<()> {
        match self {
            Self::Status => status(session).await,
            Self::Verify => super::checkpoints::verify(session).await,
            Self::Address => {
                let address = session.community.address().await?.to_string();
                session.answer(json!({ "address": address }), &address)
            }
        }
    }
}

async fn status(session: &Session<'_>) -> Result<()> {
    let community = &session.community;
    _ = timeout(
        STRAGGLERS,
        community.until(|status| status.relays.iter().all(|relay| relay.caught_up)),
    )
    .await;
    let (status, view, queued) =
        (community.status().await?, community.view().await?, community.unsent().await?);
    let (log, me) = (view.authority(), names::account(&view, community.me()));
    let (whole, epoch) =
        (Some(log).filter(|_| !view.is_provisional()), log.epoch(Scope::Community));
    let fingerprint = whole.map(|log| hex::encode(log.fingerprint()));
    let (rotations, bans) =
        (epoch.and_then(|epoch| whole?.height(epoch)), whole.map(|log| log.banned_count()));
    let role = match log.is_member(Scope::Community, me.key) {
        true => staff::title(&staff::roles(&view), me.rank, me.role),
        false => keyword(status.membership).into(),
    };
    let held_up_by: Vec<_> =
        status.held_up_by.iter().map(|key| names::describe(&view, *key)).collect();

    super::format::advise(session).await?;
    if offers_checkpoints(&view) {
        super::note(
            "note: this community's history is long enough to slow joining down. `moot checkpoints on` lets newcomers begin from a summary",
        );
    }

    let relay = |relay: &RelayStatus| {
        json!({
            "url": relay.url, "connected": relay.connected, "caught_up": relay.caught_up,
            "round_trip_ms": relay.round_trip_ms, "withheld": relay.withheld, "damaged": relay.damaged,
            "refusal": relay.refusal, "retention_s": relay.retention_s,
        })
    };
    let copying = status.copying.as_ref().map(|it| {
        json!({ "relays": it.relays, "done": it.done, "total": it.total, "seconds_left": it.seconds_left })
    });
    let json = json!({
        "community": community.id(), "name": view.name(), "address": community.address().await?.to_string(),
        "member": me.key, "role": role, "membership": keyword(status.membership),
        "caught_up": status.caught_up, "can_send": status.hold.is_none(), "state": standing(&status),
        "epoch": epoch, "rotations": rotations, "fingerprint": fingerprint,
        "members": log.member_count(Scope::Community), "bans": bans,
        "verification": super::checkpoints::json(status.verification),
        "awaiting_lockout": status.awaiting_lockout, "held_up_by": status.held_up_by, "queued": queued,
        "newer_version_used_by": status.newer_version_used_by,
        "mentions_coming": status.mentions_are_coming, "copying": copying,
        "held": status.held, "given_up": status.given_up, "at_risk": status.at_risk,
        "relays": Vec::from_iter(status.relays.iter().map(relay)),
        "former_relays": Vec::from_iter(status.former_relays.iter().map(|relay| &relay.url)),
    });
    let unless_zero = |number: usize| if number == 0 { String::new() } else { number.to_string() };
    let facts = [
        ("community", format!("{} ({:.12})", view.name(), community.id())),
        ("you", format!("{}, {role}", names::label(&me.name, me.key))),
        ("state", standing(&status)),
        ("ban", if log.is_banned(me.key) { "`moot appeal` shows the reason" } else { "" }.into()),
        (
            "caught up",
            if status.caught_up { "" } else { "no, so these facts may be out of date" }.into(),
        ),
        (
            "mentions",
            if status.mentions_are_coming { "older ones are still being fetched" } else { "" }
                .into(),
        ),
        ("epoch", epoch.map_or("unknown".into(), |epoch| epoch.to_string())),
        ("history", verification_in_words(&view, &status).unwrap_or_default()),
        ("fingerprint", fingerprint.unwrap_or_default()),
        ("members", log.member_count(Scope::Community).to_string()),
        ("bans", unless_zero(bans.unwrap_or(0))),
        ("awaiting lockout", unless_zero(status.awaiting_lockout)),
        ("held up by", held_up_by.join(", ")),
        ("queued", unless_zero(queued)),
        ("held", unless_zero(status.held)),
        ("given up", unless_zero(status.given_up)),
        ("at risk", unless_zero(status.at_risk)),
        (
            "history",
            status.copying.as_deref().map(folkmoot_session::status::copying).unwrap_or_default(),
        ),
    ];
    let facts = facts
        .into_iter()
        .filter(|(_, value)| !value.is_empty())
        .map(|(name, value)| [name.into(), value]);
    let relays = table(status.relays.iter().map(relay_row));
    session.options.show(json, format_args!("{}\nrelays\n{relays}", table(facts)));
    Ok(())
}
