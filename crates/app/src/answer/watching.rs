//! Calls about notifications to a device whose app is closed.

use anyhow::{Context, Result};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::ids::ChannelId;
use folkmoot_session::api::{Subject, Watch};
use folkmoot_session::notices::{self, Briefing};
use folkmoot_session::present::Describer;

use crate::seat::Seat;

pub async fn watch(
    seat: &Seat,
    now: &Describer,
    muted: Vec<ChannelId>,
    chosen: Vec<ChannelId>,
) -> Result<Watch> {
    let (wants, watching) = seat.community.watch(muted, chosen).await?;
    // A page of the site can read the key from its storage anyway. The token of `moot app` must not give it.
    let briefing = (cfg!(target_family = "wasm") && !seat.home.is_protected()).then(|| {
        let members = now.roster.members().map(|it| (it.member.key, it.member.name.as_str()));
        hex::encode(Briefing::new(&now.view, members, &wants, &watching).to_bytes())
    });
    let (event, digest) = (watching.envelope.json().to_owned(), hex::encode(watching.digest));
    Ok(Watch { event, digest, briefing })
}

pub async fn open(seat: &Seat, payload: &str) -> Result<Option<Subject>> {
    let payload = hex::decode(payload).context("a push's payload is given in hex")?;
    Ok(seat.community.open_push(&payload).await?.map(notices::subject))
}
