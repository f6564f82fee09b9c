use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::Identity;

use super::*;

#[tokio::test]
async fn two_devices_that_write_together_keep_both_changes() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let relay = Relay::start(Config::new(folder.path().join("relay")))?;
    let (url, identity) = (format!("ws://{}", relay.address()), Identity::generate());
    let [laptop, phone, tablet] = ["laptop", "phone", "tablet"].map(|name| {
        Devices::open(
            Home::create(folder.path().join(name), "Ada", identity.clone(), None).unwrap(),
        )
    });
    // Within one second the ids decide which event stays, and otherwise the dates.
    for (turn, pause_ms) in [1_100, 0, 0, 0, 0, 0].into_iter().enumerate() {
        laptop.set("font", Some(turn.to_string())).await?;
        phone.set("theme", Some(turn.to_string())).await?;
        let read_early = laptop.take(&url, &[]).await?;
        phone.give(&url, phone.take(&url, &[]).await?, &[]).await?;
        folkmoot_runtime::host::sleep(std::time::Duration::from_millis(pause_ms)).await;
        laptop.give(&url, read_early, &[]).await?;
        tablet.take(&url, &[]).await?;
        let both = ["font", "theme"].map(|key| (key.into(), turn.to_string()));
        assert_eq!(tablet.settings(), both.into());
    }
    Ok(())
}
