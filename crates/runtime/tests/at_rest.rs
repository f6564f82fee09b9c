//! What a home gives away to someone who has its disk, and what becomes of damage there.

use std::fs;
use std::future::pending;
use std::path::{Path, PathBuf};
use std::time::Duration;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::client::{InviteTerms, Setting, StaffCommand};
use folkmoot_runtime::protocol::control::Field;
use folkmoot_runtime::protocol::ids::{ChannelId, MessageId};
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::history::Request;
use folkmoot_runtime::session::names;
use folkmoot_runtime::session::timeline::Page;
use folkmoot_runtime::{Community, Duty, Error, Home, Identity, Result};
use tempfile::TempDir;

const WORD: &str = "quokka7731";
const WITHIN_A_MINUTE: Duration = Duration::from_secs(60);

fn files_in(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.into()] };
    entries.flatten().flat_map(|entry| files_in(&entry.path())).collect()
}

/// Another process reads, since closing a file here would drop SQLite's locks on it.
fn holders(home: &Home, text: &str) -> Vec<String> {
    let found = std::process::Command::new("grep").args(["-rlaF", text]).arg(home.dir()).output();
    String::from_utf8(found.unwrap().stdout).unwrap().lines().map(Into::into).collect()
}

async fn until_gone(home: &Home, text: &str) {
    let gone = async {
        while !holders(home, text).is_empty() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let waited = tokio::time::timeout(WITHIN_A_MINUTE, gone).await;
    assert!(waited.is_ok(), "{text} is still in {:?}", holders(home, text));
}

struct Owner {
    home: Home,
    community: Community,
    general: ChannelId,
    relay: Option<Relay>,
    folder: TempDir,
}

impl Owner {
    async fn new(passphrase: Option<&str>) -> Result<Self> {
        Self::with_retention(passphrase, None).await
    }

    async fn with_retention(passphrase: Option<&str>, retention: Option<Duration>) -> Result<Self> {
        let folder = tempfile::tempdir().unwrap();
        let mut config = Config::new(folder.path().join("relay"));
        config.limits.retention = retention;
        let relay = Relay::start(config).unwrap();
        let home =
            Home::create(folder.path().join("home"), "olive", Identity::generate(), passphrase)?;
        let community = home.found("Commons", vec![relay.url()], Duty::Steward).await?;
        let general = names::channel(&community.view().await?, "general")?.id;
        community.follow(general).await?;
        Ok(Self { home, community, general, relay: Some(relay), folder })
    }

    async fn send(&self, body: Body) -> Result<MessageId> {
        let mut sent = self.community.send_tracked(self.general, body).await?;
        sent.saved().await?;
        self.community.flush_messages().await?;
        Ok(sent.id)
    }

    /// With enough others around it to fill many pages, and all of them in the search index.
    async fn post_among_others(&self, text: &str) -> Result<MessageId> {
        let others = async |numbers: std::ops::Range<u32>| {
            let posts =
                numbers.map(|n| self.send(Body::text(format!("{n} {}", "chat ".repeat(30)))));
            futures_util::future::try_join_all(posts).await
        };
        others(0..30).await?;
        let id = self.send(Body::text(text)).await?;
        others(30..60).await?;
        self.read().await?;
        assert_eq!(self.found(text).await?, [text]);
        Ok(id)
    }

    /// Staff can remove only a junior's post.
    async fn post_of_a_member(&self, text: &str) -> Result<(Community, MessageId)> {
        let invite = self.community.invite(InviteTerms::default(), pending::<()>()).await?.invite;
        let home = Home::create(self.folder.path().join("ana"), "ana", Identity::generate(), None)?;
        let ana = home.join(*invite, Duty::Member).await?;
        ana.until(|status| status.hold.is_none()).await?;
        let mut sent = ana.send_tracked(self.general, Body::text(text)).await?;
        sent.saved().await?;
        assert!(self.read().await?.contains(&text.into()));
        Ok((ana, sent.id))
    }

    async fn set(&self, field: Field, on: bool) -> Result<()> {
        self.community.staff(StaffCommand::Edit(vec![(field, Setting::Flag(on))])).await.map(drop)
    }

    /// The texts of the channel, which must be whole.
    async fn read(&self) -> Result<Vec<String>> {
        self.community.until(|status| status.caught_up).await?;
        let request = Request { page: Page::Newest, limit: 99, enough: 99, batch: 99 };
        let read = self.community.history(self.general, request, |_| pending::<()>()).await?;
        assert_eq!(read.doubts, []);
        Ok(read.posts.into_iter().map(|post| post.text).collect())
    }

    async fn found(&self, text: &str) -> Result<Vec<String>> {
        let posts = self.community.search(text, None, 9).await?;
        Ok(posts.into_iter().map(|post| post.text).collect())
    }

    async fn close(&self) -> Result<()> {
        self.community.close().await?;
        self.community.close_archive();
        Ok(())
    }

    async fn reopen(&mut self, passphrase: Option<&str>) -> Result<()> {
        self.home = Home::open(self.home.dir(), passphrase)?;
        self.community = self.home.connect(self.community.id(), Duty::Steward).await?;
        Ok(())
    }

    fn file(&self, name: &str) -> PathBuf {
        files_in(self.home.dir()).into_iter().find(|path| path.ends_with(name)).unwrap()
    }

    fn assert_encrypted(&self) {
        for plain in [WORD, "chat chat", "CREATE TABLE", "ws://", "olive"] {
            assert_eq!(holders(&self.home, plain), [""; 0], "{plain}");
        }
        // All that any SQLite can read is a format, which earlier releases refuse as another version's.
        let signpost = fs::canonicalize(self.file("state.db")).unwrap();
        let readable = holders(&self.home, "SQLite format").into_iter().flat_map(fs::canonicalize);
        assert_eq!(Vec::from_iter(readable), std::slice::from_ref(&signpost));
        let sql = "SELECT *, (SELECT count(*) FROM sqlite_schema) FROM pragma_user_version";
        let read =
            rusqlite::Connection::open(signpost).unwrap().query_row(sql, [], |row| row.try_into());
        assert_eq!(read.ok(), Some((1_000_000_u32, 0_u32)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_passphrase_protects_stored_messages() -> Result<()> {
    let mut olive = Owner::new(Some("tide")).await?;
    olive.post_among_others(WORD).await?;
    olive.assert_encrypted();
    olive.close().await?;
    olive.assert_encrypted();
    olive.relay.take();
    olive.reopen(Some("tide")).await?;
    assert_eq!(olive.community.page(olive.general, Page::Newest, 99).await?.len(), 61);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_passphrase_is_set_changed_and_removed_under_a_running_community() -> Result<()> {
    let mut olive = Owner::new(None).await?;
    olive.post_among_others(WORD).await?;
    assert!(!holders(&olive.home, WORD).is_empty());
    let mut posts = 61;
    for passphrase in [Some("tide"), Some("ebb"), None] {
        let talk = futures_util::future::try_join_all((0..5).map(|_| olive.send(Body::text(WORD))));
        tokio::try_join!(olive.home.clone().protect(passphrase.map(Into::into)), talk)?;
        posts += 5;
        if passphrase.is_some() {
            olive.assert_encrypted();
        }
        assert_eq!(olive.read().await?.len(), posts);
        assert_eq!(olive.found("59 chat").await?.len(), 1);
        olive.close().await?;
        olive.reopen(passphrase).await?;
        assert_eq!(olive.community.page(olive.general, Page::Newest, 99).await?.len(), posts);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_passphrase_encrypts_a_linked_database_where_it_lies() -> Result<()> {
    let mut olive = Owner::new(None).await?;
    olive.post_among_others(WORD).await?;
    olive.close().await?;
    let (links, elsewhere) =
        (["messages.db", "state.db"].map(|name| olive.file(name)), olive.home.dir().join("disk"));
    fs::create_dir(&elsewhere).unwrap();
    for link in &links {
        let target = elsewhere.join(link.file_name().unwrap()).with_extension("moved");
        fs::rename(link, &target).and_then(|()| std::os::unix::fs::symlink(target, link)).unwrap();
    }
    olive.home.clone().protect(Some("tide".into())).await?;
    olive.assert_encrypted();
    assert!(links.iter().all(|link| link.is_symlink()));
    olive.reopen(Some("tide")).await?;
    olive.send(Body::text("one more")).await?;
    assert_eq!(olive.read().await?.len(), 62);
    Ok(())
}

/// As an earlier version, or a crash in the middle of a rewrite, leaves a home.
#[tokio::test(flavor = "multi_thread")]
async fn plain_databases_under_a_passphrase_are_encrypted_at_the_next_opening() -> Result<()> {
    let mut olive = Owner::new(None).await?;
    olive.post_among_others(WORD).await?;
    olive.relay.take();
    olive.community.send(olive.general, Body::text("queued")).await?;
    olive.close().await?;
    let key = olive.home.identity().ncryptsec("tide")?;
    let profile = serde_json::json!({ "name": "olive", "key": key });
    fs::write(olive.file("profile.json"), profile.to_string()).unwrap();
    fs::write(olive.file("state.db").with_extension("db-draft"), "half a copy").unwrap();

    Home::open(olive.home.dir(), Some("tide"))?;
    olive.assert_encrypted();
    olive.reopen(Some("tide")).await?;
    assert_eq!(olive.home.name(), "olive");
    assert_eq!(olive.community.page(olive.general, Page::Newest, 99).await?.len(), 61);
    assert_eq!(olive.community.outbox().await?.len(), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_state_that_a_crash_left_beside_its_encrypted_copy_is_replaced() -> Result<()> {
    let mut olive = Owner::new(None).await?;
    olive.send(Body::text(WORD)).await?;
    olive.close().await?;
    let plain = fs::read(olive.file("state.db")).unwrap();
    olive.home.set_passphrase(Some("tide"))?;
    fs::write(olive.file("state.db"), plain).unwrap();
    olive.reopen(Some("tide")).await?;
    assert_eq!(olive.read().await?, [WORD]);
    olive.close().await?;
    olive.assert_encrypted();
    fs::remove_file(olive.file("state.db-encrypted")).unwrap();
    assert!(matches!(olive.reopen(Some("tide")).await, Err(Error::Damaged(_))));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_post_and_an_edits_old_text_leave_a_running_home() -> Result<()> {
    let olive = Owner::new(None).await?;
    let of = olive.post_among_others(WORD).await?;
    olive.send(Body::Edit { of, text: "wombat5512".into() }).await?;
    olive.send(Body::Edit { of, text: "numbat9034".into() }).await?;
    until_gone(&olive.home, WORD).await;
    until_gone(&olive.home, "wombat5512").await;
    // Fetching it all again brings no old text back.
    assert!(olive.read().await?.contains(&"numbat9034".into()));
    assert_eq!(holders(&olive.home, WORD), [""; 0]);
    assert_eq!(olive.found("numbat").await?, ["numbat9034"]);
    olive.send(Body::Delete { of }).await?;
    until_gone(&olive.home, "numbat9034").await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn they_also_leave_a_running_home_that_does_not_follow_their_channel() -> Result<()> {
    let olive = Owner::new(None).await?;
    let deleted = olive.send(Body::text(WORD)).await?;
    let edited = olive.send(Body::text("wombat5512")).await?;
    let home = Home::create(
        olive.folder.path().join("second"),
        "olive",
        olive.home.identity().clone(),
        None,
    )?;
    let second = home.recover(olive.community.address().await?, Duty::Member).await?;
    second.until(|status| status.hold.is_none()).await?;
    second.fetch_history(olive.general, None, 9).await?;
    assert!(!holders(&home, WORD).is_empty() && !holders(&home, "wombat5512").is_empty());
    olive.send(Body::Delete { of: deleted }).await?;
    olive.send(Body::Edit { of: edited, text: "numbat9034".into() }).await?;
    until_gone(&home, WORD).await;
    until_gone(&home, "wombat5512").await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn what_staff_hide_leaves_the_disk_and_an_undo_brings_it_back() -> Result<()> {
    let olive = Owner::new(None).await?;
    olive.post_among_others("her own").await?;
    let invite = olive.community.invite(InviteTerms::default(), pending::<()>()).await?.invite;
    let home = Home::create(olive.folder.path().join("ana"), "ana", Identity::generate(), None)?;
    let ana = home.join(*invite, Duty::Member).await?;
    ana.until(|status| status.hold.is_none()).await?;
    let say = async |body| {
        let mut sent = ana.send_tracked(olive.general, body).await?;
        sent.saved().await.map(|_| sent.id)
    };
    let of = say(Body::text("first words")).await?;
    say(Body::Edit { of, text: WORD.into() }).await?;
    let plain = say(Body::text(format!("{WORD} again"))).await?;
    let all = olive.read().await?;
    assert_eq!(olive.found(WORD).await?.len(), 2);
    let removals = [of, plain].map(|post| Field::MessageRemoved(ana.me(), post));
    let deletion = [Field::ChannelDeleted(olive.general)];
    for (fields, by_search) in [(&removals[..], false), (&removals, true), (&deletion, false)] {
        for &field in fields {
            olive.set(field, true).await?;
        }
        until_gone(&olive.home, WORD).await;
        for &field in fields {
            olive.set(field, false).await?;
        }
        if by_search {
            olive.community.fetch_unsearched(None, pending::<()>()).await?;
        } else {
            let stored = olive.community.stored_history(olive.general, Page::Newest, 99).await?;
            assert!(stored.is_partial());
            assert_eq!(olive.read().await?, all);
        }
        assert_eq!(olive.found(WORD).await?.len(), 2);
    }
    let ban = StaffCommand::Ban { targets: vec![ana.me()], purge: true, reason: String::new() };
    olive.community.staff(ban).await?;
    olive.close().await?;
    assert_eq!(holders(&olive.home, WORD), [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_undo_needs_no_relay_for_what_the_relays_expire() -> Result<()> {
    let mut olive = Owner::with_retention(None, Some(Duration::from_secs(2 * 86_400))).await?;
    let (ana, of) = olive.post_of_a_member(WORD).await?;
    let removal = Field::MessageRemoved(ana.me(), of);
    for field in [removal, Field::ChannelDeleted(olive.general)] {
        olive.set(field, true).await?;
        assert_eq!(olive.found(WORD).await?, [""; 0]);
        // Closing erases all that is due.
        olive.close().await?;
        assert!(!holders(&olive.home, WORD).is_empty());
        olive.reopen(None).await?;
        olive.set(field, false).await?;
        let stored = olive.community.page(olive.general, Page::Newest, 99).await?;
        assert!(stored.iter().any(|post| post.text == WORD));
    }
    olive.community.follow(olive.general).await?;
    olive.set(removal, true).await?;
    ana.send_tracked(olive.general, Body::Delete { of }).await?.saved().await?;
    until_gone(&olive.home, WORD).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_for_what_they_expired_under_an_earlier_setting() -> Result<()> {
    let mut olive = Owner::new(None).await?;
    let (ana, of) = olive.post_of_a_member(WORD).await?;
    olive.close().await?;
    // The relay then said that it keeps chat for a second, and that has passed.
    let archive = folkmoot_sqlite::open_plain(&olive.file("messages.db"))?;
    archive
        .execute_batch("UPDATE erasure SET kept_s = 1; UPDATE posts SET at_ms = at_ms - 9000")?;
    drop(archive);
    olive.reopen(None).await?;
    olive.set(Field::MessageRemoved(ana.me(), of), true).await?;
    olive.close().await?;
    assert!(!holders(&olive.home, WORD).is_empty());
    Ok(())
}

/// Whichever page it is in, a flipped bit costs nothing that a relay has. The first hundred bytes say what the file is.
#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_any_page_is_noticed_and_made_good() -> Result<()> {
    const PAGE: usize = 2_048;
    for passphrase in [None, Some("tide")] {
        let mut olive = Owner::new(passphrase).await?;
        olive.post_among_others(WORD).await?;
        let all = olive.read().await?;
        olive.close().await?;
        let path = olive.file("messages.db");
        let sound = fs::read(&path).unwrap();
        for at in (PAGE - 99..sound.len()).step_by(PAGE) {
            let mut damaged = sound.clone();
            damaged[at] ^= 1;
            fs::write(&path, damaged).unwrap();
            olive.community = olive.home.connect(olive.community.id(), Duty::Steward).await?;
            let stored = olive.community.stored_history(olive.general, Page::Newest, 99).await?;
            let is_lacking = stored.posts.len() < all.len();
            let first = stored.posts.first().map_or(u64::MAX, |post| post.at_ms / 1000);
            assert!(!is_lacking || stored.gaps.iter().any(|gap| gap.from <= first), "at {at}");
            assert!(stored.posts.iter().all(|post| all.contains(&post.text)), "at {at}");
            assert_eq!(olive.read().await?, all, "at {at}");
            assert_eq!(olive.found(WORD).await?, [WORD], "at {at}");
            olive.close().await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_costs_only_the_posts_of_its_page_and_no_serial_is_used_twice() -> Result<()> {
    let mut olive = Owner::new(None).await?;
    olive.post_among_others(WORD).await?;
    olive.send(Body::text("the last one")).await?;
    let last = olive.community.last_serial().await?;
    olive.close().await?;
    olive.relay.take();
    let mut bytes = fs::read(olive.file("messages.db")).unwrap();
    for text in [WORD, "the last one"] {
        while let Some(at) = bytes.windows(text.len()).position(|found| found == text.as_bytes()) {
            bytes[at] ^= 1;
        }
    }
    fs::write(olive.file("messages.db"), bytes).unwrap();
    olive.reopen(None).await?;
    let stored = olive.community.stored_history(olive.general, Page::Newest, 99).await?;
    assert!((45..=60).contains(&stored.posts.len()) && stored.is_partial(), "{stored:?}");
    assert_eq!(olive.community.last_serial().await?, last);
    Ok(())
}

/// No relay is left to make up for anything.
#[tokio::test(flavor = "multi_thread")]
async fn a_lost_page_of_the_schema_or_a_cut_file_is_mended() -> Result<()> {
    const PAGE: usize = 2_048;
    for (passphrase, is_a_copy) in [(None, false), (None, true), (Some("tide"), false)] {
        let mut olive = Owner::new(passphrase).await?;
        let of = olive.post_among_others("first words").await?;
        olive.send(Body::Edit { of, text: WORD.into() }).await?;
        olive.close().await?;
        olive.relay.take();
        let path = olive.file("messages.db");
        let texts_in = async |bytes: &[u8]| -> Result<Vec<String>> {
            fs::write(&path, bytes).unwrap();
            let community = olive.home.connect(olive.community.id(), Duty::Member).await?;
            let posts = community.page(olive.general, Page::Newest, 99).await?;
            community.close().await?;
            community.close_archive();
            Ok(posts.into_iter().map(|post| post.text).collect())
        };
        if is_a_copy {
            fs::write(path.with_extension("db-damaged"), "").unwrap();
        }
        let all = texts_in(&fs::read(&path).unwrap()).await?;
        assert!(all.len() == 61 && all.contains(&WORD.into()));
        let (sound, mut schema_pages) = (fs::read(&path).unwrap(), 0);
        for (number, page) in sound.chunks(PAGE).enumerate().skip(1) {
            let is_schema = page.windows(7).any(|bytes| bytes == b"CREATE ");
            if is_schema || passphrase.is_some() {
                let mut damaged = sound.clone();
                damaged[number * PAGE..][..PAGE].fill(0);
                let texts = texts_in(&damaged).await?;
                assert!(!is_schema || texts == all, "page {number}: {texts:?}");
                schema_pages += usize::from(is_schema);
            }
        }
        assert!(passphrase.is_some() || schema_pages > 2);
        for tenths in [1, 5, 9] {
            let texts = texts_in(&sound[..sound.len() * tenths / 10]).await?;
            assert!(texts.iter().all(|text| all.contains(text)), "{texts:?}");
        }
    }
    Ok(())
}

/// A copy of a running home is what a kill leaves.
#[tokio::test(flavor = "multi_thread")]
async fn queued_posts_outlive_a_kill_and_damage_to_the_log() -> Result<()> {
    let mut olive = Owner::new(None).await?;
    olive.send(Body::text("hello")).await?;
    olive.relay.take();
    for text in ["one", "two", "three"] {
        olive.community.send(olive.general, Body::text(text)).await?;
    }
    let queued_in_a_damaged_copy = async || -> Result<usize> {
        let folder = tempfile::tempdir().unwrap();
        let mut copy = std::process::Command::new("cp");
        copy.arg("-aT").arg(olive.home.dir()).arg(folder.path()).status().unwrap();
        for log in files_in(folder.path()).iter().filter(|path| path.ends_with("state.db-wal")) {
            let mut bytes = fs::read(log).unwrap();
            bytes.iter_mut().skip(99).take(1).for_each(|byte| *byte ^= 1);
            fs::write(log, bytes).unwrap();
        }
        let home = Home::open(folder.path(), None)?;
        let community = home.connect(olive.community.id(), Duty::Member).await?;
        let queued = community.outbox().await?.len();
        community.close().await.map(|()| queued)
    };
    // A slow disk takes a moment longer.
    let all_are_kept = async { while !matches!(queued_in_a_damaged_copy().await, Ok(3)) {} };
    assert!(tokio::time::timeout(WITHIN_A_MINUTE, all_are_kept).await.is_ok());
    Ok(())
}

/// When rows move between pages, SQLite can leave copies in the pages' unused space.
#[tokio::test(flavor = "multi_thread")]
async fn no_copy_of_any_of_many_deleted_posts_is_left() -> Result<()> {
    let olive = Owner::new(None).await?;
    let text = |word: &str, n: usize| format!("{word}{n:03}x {}", "y".repeat(n * 37 % 400));
    let word = |n: usize| if n.is_multiple_of(4) { "kept" } else { WORD };
    let posts = (0..400).map(|n| olive.send(Body::text(text(word(n), n))));
    let posts = futures_util::future::try_join_all(posts).await?;
    assert_eq!(olive.found(WORD).await?.len(), 9);
    let doomed = || (0..400).map(|n| n * 151 % 400).filter(|&n| word(n) == WORD);
    let edits =
        doomed().map(|n| olive.send(Body::Edit { of: posts[n], text: text(WORD, n + 500) }));
    futures_util::future::try_join_all(edits).await?;
    futures_util::future::try_join_all(doomed().map(|n| olive.send(Body::Delete { of: posts[n] })))
        .await?;
    until_gone(&olive.home, WORD).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_temporary_file_is_encrypted_under_a_passphrase() -> Result<()> {
    for (passphrase, is_plain) in [(None, true), (Some("tide"), false)] {
        let olive = Owner::new(passphrase).await?;
        let mut spool = olive.community.spool(0).await?;
        ["one ", WORD].into_iter().try_for_each(|part| spool.write(part.as_bytes()))?;
        let open = fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
        let is_nameless = |at: PathBuf| at.starts_with(olive.home.dir()) && !at.exists();
        let file = open.into_iter().find(|fd| fs::read_link(fd).is_ok_and(is_nameless)).unwrap();
        assert_eq!(fs::read(file).unwrap().ends_with(WORD.as_bytes()), is_plain);
        assert_eq!(spool.finish().await?.read(4..14)?, WORD.as_bytes());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn fetching_a_damaged_community_again_keeps_its_unsaved_recovery_key() -> Result<()> {
    for name in ["messages.db", "state.db"] {
        let mut olive = Owner::new(None).await?;
        olive.send(Body::text("hello")).await?;
        olive.community.until(|status| status.unsaved == 0 && !status.busy).await?;
        let (address, paper) =
            (olive.community.address().await?, olive.community.recovery_key().await?);
        olive.close().await?;
        match name {
            "messages.db" => fs::write(olive.file(name), [7; 8192]).unwrap(),
            _ => {
                _ = rusqlite::Connection::open(olive.file(name))?
                    .execute("UPDATE card SET sealed = x'00'", [])?
            }
        }
        let Err(Error::Damaged(damage)) = olive.reopen(None).await else { panic!("{name} opens") };
        let aside = olive.home.set_aside(address.community, &damage).await?;
        assert_eq!(aside.is_some_and(|folder| folder.join(name).exists()), name == "state.db");
        olive.community = olive.home.recover(address, Duty::Steward).await?;
        assert_eq!(olive.read().await?, ["hello"]);
        assert!(paper.is_some() && olive.community.recovery_key().await? == paper, "{name}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_passphrase_seals_what_is_damaged_and_its_removal_gives_that_back() -> Result<()> {
    for (name, is_set_aside) in [("messages.db", false), ("state.db", false), ("state.db", true)] {
        let mut olive = Owner::new(None).await?;
        olive.send(Body::text(WORD)).await?;
        olive.community.until(|status| status.unsaved == 0 && !status.busy).await?;
        let address = olive.community.address().await?;
        olive.close().await?;
        let mut damaged = fs::read(olive.file(name)).unwrap();
        damaged[..4_096].fill(0);
        damaged[8_192..][..WORD.len()].copy_from_slice(WORD.as_bytes());
        fs::write(olive.file(name), &damaged).unwrap();
        let fetch_again = async |olive: &mut Owner, passphrase| -> Result<()> {
            let Err(Error::Damaged(damage)) = olive.reopen(passphrase).await else { panic!() };
            olive.home.set_aside(address.community, &damage).await?;
            olive.community = olive.home.recover(address.clone(), Duty::Steward).await?;
            olive.read().await?;
            olive.close().await
        };
        if is_set_aside {
            fetch_again(&mut olive, None).await?;
        }

        olive.home.clone().protect(Some("tide".into())).await?;
        assert_eq!(holders(&olive.home, WORD), [""; 0], "{name}");
        if name == "state.db" && !is_set_aside {
            fetch_again(&mut olive, Some("tide")).await?;
        }
        olive.reopen(Some("tide")).await?;
        assert_eq!(olive.read().await?, [WORD]);
        olive.close().await?;
        olive.assert_encrypted();
        olive.home.set_passphrase(None)?;
        let aside = files_in(&olive.home.dir().join("damaged"));
        assert!(aside.iter().any(|file| fs::read(file).unwrap() == damaged), "{name}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_passphrase_keeps_the_recovery_key_of_a_damaged_state() -> Result<()> {
    let mut olive = Owner::new(None).await?;
    olive.send(Body::text(WORD)).await?;
    olive.community.until(|status| status.unsaved == 0 && !status.busy).await?;
    let (address, paper) =
        (olive.community.address().await?, olive.community.recovery_key().await?);
    olive.close().await?;
    let mut bytes = fs::read(olive.file("state.db")).unwrap();
    // The root of the control log.
    bytes[2_048..4_096].fill(0);
    fs::write(olive.file("state.db"), bytes).unwrap();
    olive.home.set_passphrase(Some("tide"))?;
    olive.assert_encrypted();
    let Err(Error::Damaged(damage)) = olive.reopen(Some("tide")).await else { panic!("it opens") };
    olive.home.set_aside(address.community, &damage).await?;
    olive.community = olive.home.recover(address, Duty::Steward).await?;
    assert_eq!(olive.read().await?, [WORD]);
    assert!(paper.is_some() && olive.community.recovery_key().await? == paper);
    Ok(())
}

/// Each row has a check of its own, so a page need not be lost whole.
#[tokio::test(flavor = "multi_thread")]
async fn a_flipped_bit_in_the_tags_of_an_encrypted_state_costs_nothing() -> Result<()> {
    let mut olive = Owner::new(Some("tide")).await?;
    olive.send(Body::text("hello")).await?;
    olive.close().await?;
    let mut bytes = fs::read(olive.file("state.db-encrypted")).unwrap();
    bytes.chunks_mut(2_048).for_each(|page| page[2_047] ^= 1);
    fs::write(olive.file("state.db-encrypted"), bytes).unwrap();
    olive.reopen(Some("tide")).await?;
    assert_eq!(olive.read().await?, ["hello"]);
    Ok(())
}
