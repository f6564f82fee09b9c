//! A message is announced as new even if a page of history brings it before its stream does.

use std::time::Duration;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::client::{InviteTerms, Outcome, StaffCommand};
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::session::timeline::Update;
use folkmoot_runtime::{Duty, Home, Identity, Result};

/// An idle member holds a mention until its next sync, so the page wins.
async fn story() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let home = |name| Home::create(folder.path().join(name), name, Identity::generate(), None);
    let owner =
        home("owner")?.found("Commons", vec![relay.url().to_string()], Duty::Steward).await?;
    let Outcome::Invite(invite) = owner.staff(StaffCommand::Invite(InviteTerms::default())).await?
    else {
        panic!("no invite");
    };
    let general = names::channel(&owner.view().await?, "general")?.id;
    let bot = home("bot")?.join(*invite, Duty::Member).await?;
    bot.until(|status| status.hold.is_none() && !status.has_backlog).await?;
    let mut updates = bot.updates();
    for number in 0..20 {
        let body =
            Body::Post { text: number.to_string(), reply_to: None, mentions: vec![bot.me()] };
        owner.send_tracked(general, body).await?.saved().await?;
        bot.fetch_history(general, None, 5).await?;
        loop {
            if let Update::Posted { post, live } = updates.next().await.unwrap() {
                assert_eq!((&post.text, live), (&number.to_string(), true));
                break;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_mention_that_a_page_brings_first_is_live() {
    tokio::time::timeout(Duration::from_secs(120), story()).await.unwrap().unwrap();
}
