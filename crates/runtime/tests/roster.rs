//! The app's roster takes in the names that have been stored since it was read.

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::session::present::Roster;
use folkmoot_runtime::{Duty, Home, Identity, Result};

#[tokio::test]
async fn a_name_that_comes_with_a_post_or_only_with_a_reaction_is_listed() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let home = Home::create(folder.path().join("home"), "olive", Identity::generate(), None)?;
    let owner = home.found("Commons", vec![relay.url().to_string()], Duty::Steward).await?;
    let general = names::channel(&owner.view().await?, "general")?.id;
    let mut first = owner.send_tracked(general, Body::text("first")).await?;
    let to = first.id;
    first.saved().await?;
    let mut roster = owner.update_roster(Roster::default(), owner.view().await?).await?;
    assert_eq!(roster.name_of(owner.me()), Some("olive"));

    let reaction = Body::React { to, emoji: "👍".into(), on: true };
    for (name, body) in [("liv", Body::text("second")), ("olivia", reaction)] {
        owner.set_name(name).await?;
        // Of two messages of one millisecond, neither has the later name.
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
        owner.send_tracked(general, body).await?.saved().await?;
        owner.flush_messages().await?;
        roster = owner.update_roster(roster, owner.view().await?).await?;
        assert_eq!(roster.name_of(owner.me()), Some(name));
    }
    Ok(())
}
