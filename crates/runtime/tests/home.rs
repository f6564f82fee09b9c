//! What a home must not lose.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::client::{Setting, StaffCommand};
use folkmoot_runtime::protocol::control::Field;
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::session::timeline::{Page, Update};
use folkmoot_runtime::{Duty, Home, Identity, Result};

#[test]
fn a_passphrase_is_not_undone_by_another_process() {
    let folder = tempfile::tempdir().unwrap();
    let home = Home::create(folder.path(), "Ana", Identity::generate(), None).unwrap();
    let other = Home::open(folder.path(), None).unwrap();
    for _ in 0..5 {
        home.set_passphrase(None).unwrap();
        std::thread::scope(|scope| {
            let protecting = scope.spawn(|| home.set_passphrase(Some("tide")).unwrap());
            while !protecting.is_finished() {
                other.set_name("Ana").unwrap();
            }
        });
        assert!(Home::open(folder.path(), None).is_err(), "the key is in the clear again");
    }
}

async fn move_on_opening() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = |name| Relay::start(Config::new(folder.path().join(name))).unwrap();
    let (old, new, identity) = (relay("old"), relay("new"), Identity::generate());
    let home = |name| Home::create(folder.path().join(name), name, identity.clone(), None);
    let first = home("first")?;
    let owner = first.found("Commons", vec![old.url()], Duty::Steward).await?;
    let general = names::channel(&owner.view().await?, "general")?.id;
    owner.send_tracked(general, Body::text("worth keeping")).await?.saved().await?;
    owner.close().await?;

    // The move is asked for while the old relay is out of reach.
    let listen = old.address();
    old.stop();
    let owner = first.connect(owner.id(), Duty::Steward).await?;
    let (moved, old) = tokio::join!(owner.set_relays(vec![new.url()]), async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        Relay::start(Config { listen, ..Config::new(folder.path().join("old")) }).unwrap()
    });
    moved?;
    old.stop();

    let second = home("second")?.recover(owner.address().await?, Duty::Member).await?;
    second.until(|status| status.hold.is_none()).await?;
    second.fetch_history(general, None, 9).await?;
    assert_eq!(second.page(general, Page::Newest, 9).await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn a_move_asked_for_while_offline_takes_the_history_along() {
    tokio::time::timeout(Duration::from_secs(120), move_on_opening()).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_move_given_again_keeps_the_old_relays_while_the_new_are_out_of_reach() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = |name| Relay::start(Config::new(folder.path().join(name))).unwrap();
    // Nothing listens at this port, and unlike that of a stopped relay it is never given to another test.
    let (old, new) = (["a", "b"].map(relay), "ws://127.0.0.1:1".to_owned());
    let home = Home::create(folder.path().join("home"), "Ana", Identity::generate(), None)?;
    let owner = home.found("Commons", old.iter().map(Relay::url).collect(), Duty::Steward).await?;
    owner.until(|status| status.unsaved == 0 && status.hold.is_none()).await?;
    for _ in 0..2 {
        let moving = owner.set_relays(vec![new.clone()]);
        assert!(tokio::time::timeout(Duration::from_secs(2), moving).await.is_err());
        assert!(owner.view().await?.relays().contains(&old[0].url()));
    }
    Ok(())
}

#[tokio::test]
async fn a_move_to_a_relay_that_refuses_some_history_drops_the_old_only_if_told_to() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let old = Relay::start(Config::new(folder.path().join("old"))).unwrap();
    let mut strict = Config::new(folder.path().join("new"));
    strict.limits.max_event_bytes = 4_000;
    let new = Relay::start(strict).unwrap();
    let home = Home::create(folder.path().join("home"), "Ana", Identity::generate(), None)?;
    let owner = home.found("Commons", vec![old.url()], Duty::Steward).await?;
    let general = names::channel(&owner.view().await?, "general")?.id;
    owner.send_tracked(general, Body::text("long ".repeat(700))).await?.saved().await?;
    for _ in 0..2 {
        let refusal = owner.set_relays(vec![new.url()]).await.unwrap_err();
        assert!(refusal.to_string().contains("no relay was dropped"), "{refusal}");
        assert!(owner.view().await?.relays().contains(&old.url()));
    }
    owner.set_relays_anyway(vec![new.url()]).await?;
    assert_eq!(owner.view().await?.relays(), [new.url()]);
    Ok(())
}

#[test]
fn a_draft_with_the_bare_key_does_not_outlive_the_next_start() {
    let (folder, identity) = (tempfile::tempdir().unwrap(), Identity::generate());
    let draft = folder.path().join("profile.1f.new");
    std::fs::write(&draft, identity.nsec()).unwrap();
    Home::create(folder.path(), "Ana", identity.clone(), Some("tide")).unwrap();
    assert!(!draft.exists(), "a killed `init` left it");

    std::fs::write(&draft, identity.nsec()).unwrap();
    assert!(Home::open(folder.path(), None).is_err());
    assert!(!draft.exists(), "an earlier version left it");
}

#[tokio::test]
async fn a_damaged_database_is_named_with_the_way_out() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let home = Home::create(folder.path().join("home"), "Ana", Identity::generate(), None)?;
    let owner = home.found("Commons", vec![relay.url()], Duty::Member).await?;
    let id = owner.id();
    owner.close().await?;
    drop(owner);
    for (name, way_out) in [("messages.db", "delete it"), ("state.db", "moot recover")] {
        let files = home.dir().join("communities").join(id.to_string());
        _ = std::fs::remove_file(files.join(format!("{name}-wal")));
        std::fs::remove_file(files.join(name)).unwrap();
        std::fs::write(files.join(name), [7; 8192]).unwrap();
        let error = home.connect(id, Duty::Member).await.unwrap_err().to_string();
        assert!(error.contains(name) && error.contains(way_out), "{error}");
    }
    Ok(())
}

#[tokio::test]
async fn a_damaged_page_of_posts_becomes_a_gap() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let home = Home::create(folder.path().join("home"), "Ana", Identity::generate(), None)?;
    let owner = home.found("Commons", vec![relay.url()], Duty::Member).await?;
    let (id, general) = (owner.id(), names::channel(&owner.view().await?, "general")?.id);
    owner.send_tracked(general, Body::text("hello")).await?.saved().await?;
    owner.close().await?;
    owner.close_archive();
    let path = home.dir().join("communities").join(id.to_string()).join("messages.db");
    let database = rusqlite::Connection::open(&path)?;
    let place = "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = 'posts'";
    let offset = database.query_row(place, [], |row| row.get(0))?;
    drop(database);
    std::fs::File::options()
        .write(true)
        .open(path)
        .unwrap()
        .write_all_at(&[0; 512], offset)
        .unwrap();
    let owner = home.connect(id, Duty::Member).await?;
    let stored = owner.stored_history(general, Page::Newest, 9).await?;
    assert!(stored.posts.is_empty() && !stored.gaps.is_empty(), "{stored:?}");
    owner.fetch_history(general, None, 9).await?;
    assert_eq!(owner.page(general, Page::Newest, 9).await?[0].text, "hello");
    Ok(())
}

#[test]
fn homes_under_an_empty_passphrase_or_a_byte_order_mark_still_open() {
    use nostr::nips::nip19::ToBech32;
    use nostr::nips::nip49::{EncryptedSecretKey, KeySecurity};
    for (sealed_under, given, protects) in [("", "", false), ("\u{feff}tide", "tide", true)] {
        let (folder, identity) = (tempfile::tempdir().unwrap(), Identity::generate());
        let key = nostr::SecretKey::parse(&identity.nsec()).unwrap();
        let key = EncryptedSecretKey::new(&key, sealed_under, 4, KeySecurity::Unknown).unwrap();
        let profile = serde_json::json!({ "name": "Ana", "key": key.to_bech32().unwrap() });
        std::fs::write(folder.path().join("profile.json"), profile.to_string()).unwrap();
        let home = Home::open(folder.path(), Some(given)).unwrap();
        assert_eq!((home.identity(), home.is_protected()), (&identity, protects));
    }
}

#[tokio::test]
async fn a_bot_hears_of_a_log_entry_only_once_the_disk_has_it() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let identity = Identity::generate();
    let home = |name| Home::create(folder.path().join(name), name, identity.clone(), None);
    let owner = home("first")?.found("Commons", vec![relay.url()], Duty::Member).await?;
    owner.until(|status| status.unsaved == 0 && status.hold.is_none()).await?;
    let second = home("second")?;
    let bot = second.recover(owner.address().await?, Duty::Member).await?;
    bot.until(|status| status.hold.is_none()).await?;
    bot.flush().await?;
    drop(bot.updates());
    let mut updates = bot.updates();
    let mut hear =
        async || while !matches!(updates.next().await, Some(Update::Control(_)) | None) {};

    // Another connection keeps the bot from writing.
    let path = second.dir().join("communities").join(bot.id().to_string()).join("state.db");
    let database = rusqlite::Connection::open(path)?;
    database.busy_timeout(Duration::from_secs(10))?;
    database.execute_batch("BEGIN IMMEDIATE")?;
    let edit = (Field::Description, Setting::Text("news".into()));
    owner.staff(StaffCommand::Edit(vec![edit])).await?;
    assert!(tokio::time::timeout(Duration::from_secs(2), hear()).await.is_err());
    database.execute_batch("ROLLBACK")?;
    tokio::time::timeout(Duration::from_secs(60), hear()).await.unwrap();
    Ok(())
}

#[tokio::test]
async fn a_move_that_another_has_overtaken_does_not_drop_the_others_relays() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = |name| Relay::start(Config::new(folder.path().join(name))).unwrap();
    let [old, first, second] = ["old", "first", "second"].map(relay);
    let home = Home::create(folder.path().join("home"), "Ana", Identity::generate(), None)?;
    let owner = home.found("Commons", vec![old.url()], Duty::Steward).await?;
    let mut moving = std::pin::pin!(owner.set_relays(vec![first.url()]));
    // The first move makes no further step until the second has ended.
    tokio::select! {
        ended = &mut moving => panic!("{ended:?}"),
        status = owner.until(|status| status.former_relays.len() == 1) => drop(status?),
    }
    owner.set_relays(vec![second.url()]).await?;
    let ended = tokio::time::timeout(Duration::from_secs(30), moving).await.unwrap();
    assert!(ended.unwrap_err().to_string().contains("overtaken"));
    assert_eq!(owner.view().await?.relays(), [second.url()]);
    Ok(())
}

#[tokio::test]
async fn of_two_moves_at_once_only_one_signs_a_list() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = |name| Relay::start(Config::new(folder.path().join(name))).unwrap();
    let [old, first, second] = ["old", "first", "second"].map(relay);
    let home = Home::create(folder.path().join("home"), "Ana", Identity::generate(), None)?;
    let owner = home.found("Commons", vec![old.url()], Duty::Steward).await?;
    owner.until(|status| status.unsaved == 0 && status.hold.is_none()).await?;
    let before = owner.view().await?.authority().all_edits(Field::Relays).count();
    let ended = tokio::join!(
        owner.set_relays(vec![old.url(), first.url()]),
        owner.set_relays(vec![old.url(), second.url()])
    );
    assert!(ended.0.is_ok() != ended.1.is_ok(), "{ended:?}");
    assert_eq!(owner.view().await?.authority().all_edits(Field::Relays).count(), before + 1);
    Ok(())
}

#[tokio::test]
async fn remove_leaves_only_forgetful_relays() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let keeper = Relay::start(Config::new(folder.path().join("keeper"))).unwrap();
    let (mut brief, retention) = (Config::new(folder.path().join("brief")), Duration::from_secs(2));
    brief.limits.retention = Some(retention);
    let brief = Relay::start(brief).unwrap();
    let home = Home::create(folder.path().join("home"), "Ana", Identity::generate(), None)?;
    let owner = home.found("Commons", vec![keeper.url(), brief.url()], Duty::Steward).await?;
    tokio::time::sleep(2 * retention).await;
    let refusal = owner.set_relays(vec![brief.url()]).await.unwrap_err().to_string();
    assert!(refusal.contains("older messages would be lost"), "{refusal}");
    assert_eq!(owner.view().await?.relays().len(), 2);
    owner.set_relays_anyway(vec![brief.url()]).await.map(drop)
}
