//! Edits from two devices of one account, in a channel that neither follows.

use std::time::{Duration, Instant};

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::{Community, Duty, Home, Identity, Result};

/// As the runtime's limit of this name.
const OWN_EDITS_PATIENCE: Duration = Duration::from_secs(3);

/// An edit is dated after those that its device has stored, so it can lose to one that the device has not fetched.
#[tokio::test]
async fn each_edit_first_fetches_what_the_other_device_has_just_saved() -> Result<()> {
    let (folder, identity) = (tempfile::tempdir().unwrap(), Identity::generate());
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let home = |name| Home::create(folder.path().join(name), "owner", identity.clone(), None);
    let (first_home, second_home) = (home("first")?, home("second")?);
    let first = first_home.found("Commons", vec![relay.url().to_string()], Duty::Member).await?;
    let general = names::channel(&first.view().await?, "general")?.id;
    let save = async |device: &Community, body| -> Result<_> {
        let mut sent = device.begin_send(general, body).await?.await?;
        sent.saved().await?;
        Ok(sent.id)
    };
    let edit = |of, text: &str| Body::Edit { of, text: text.into() };
    // With one clock the last edit of a post wins anyway, so a second post shows what has been fetched.
    let post = save(&first, Body::text("post")).await?;
    let witness = save(&first, Body::text("witness")).await?;
    let second = second_home.recover(first.address().await?, Duty::Member).await?;
    second.until(|status| status.hold.is_none()).await?;

    let began = Instant::now();
    save(&first, edit(post, "one")).await?;
    save(&second, edit(witness, "two")).await?;
    save(&first, edit(post, "three")).await?;
    // On a machine that has stalled for this long, an edit may rightly have gone without its answer.
    if began.elapsed() < OWN_EDITS_PATIENCE {
        assert_eq!(first.post(witness).await?.unwrap().text, "two");
    }
    Ok(())
}
