//! Leaving while another user of the client has messages to send.

use std::time::Duration;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::client::{Command, InviteTerms, Membership, Setting, StaffCommand};
use folkmoot_runtime::protocol::control::Field;
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::{Duty, Home, Identity, Result};

#[tokio::test(flavor = "multi_thread")]
async fn a_leave_waits_for_the_goodbye_of_any_user() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let new_home = |name| Home::create(folder.path().join(name), name, Identity::generate(), None);
    let relays = vec![format!("ws://{}", relay.address())];
    let owner = new_home("owner")?.found("Commons", relays, Duty::Steward).await?;
    let general = names::channel(&owner.view().await?, "general")?.id;
    let slow_mode = (Field::ChannelSlowMode(general), Setting::Number(15));
    owner.staff(StaffCommand::Edit(vec![slow_mode])).await?;
    let invite = owner.invite(InviteTerms::default(), std::future::pending::<()>()).await?.invite;
    let home = new_home("meg")?;
    let sender = home.join(*invite, Duty::Member).await?;
    sender.until(|status| status.hold.is_none()).await?;
    let app = home.connect(sender.id(), Duty::Member).await?;
    app.until(|status| status.hold.is_none()).await?;

    sender.send_tracked(general, Body::text("one")).await?.saved().await?;
    let mut goodbye = sender.send_tracked(general, Body::text("goodbye")).await?;
    app.command(Command::Leave).await?;
    let _started_later = home.connect(sender.id(), Duty::Member).await?;
    goodbye.saved().await?;
    sender.close().await?;
    let left = app.until(|status| status.membership == Membership::Left);
    tokio::time::timeout(Duration::from_secs(60), left).await.expect("she never left").map(drop)
}
