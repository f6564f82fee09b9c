//! What a command answers stays true, whichever write the disk fails at, and whether the home is then reopened or copied.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use folkmoot_relay::{Config, PushConfig, Relay};
use folkmoot_runtime::client::{Command, InviteTerms, Membership, StaffCommand, Status};
use folkmoot_runtime::protocol::control::{Action, Permissions, Rank};
use folkmoot_runtime::protocol::ids::{ChannelId, MemberKey, RoleId, Scope};
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::session::staff::MemberRoleFields;
use folkmoot_runtime::session::timeline::Page;
use folkmoot_runtime::{Community, Duty, Home, Identity, Result};
use futures_util::{StreamExt, stream};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

#[derive(Debug, Clone, Copy)]
enum Deed {
    Post,
    Ban,
    Leave,
    Pick,
}

#[derive(Debug, Clone, Copy)]
enum Fate {
    /// It is queued offline, and the home is copied.
    Copied,
    /// The same, but only the permissions of its files change.
    Shared,
    /// The same, but it is moved: by renaming, or as to another disk, by copying it and removing the original.
    Moved { renames: bool },
    /// The disk takes so many writes of records and then fails, for a while or until the program has ended.
    Fails { after: u32, heals: bool, online: bool },
}

/// The way to a relay, which takes no connection while it is shut.
async fn gate(relay: &Relay) -> (String, Arc<AtomicBool>) {
    let (listener, behind) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), relay.address());
    let url = format!("ws://{}", listener.local_addr().unwrap());
    let is_open = Arc::new(AtomicBool::new(true));
    let seen = is_open.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            if seen.load(Ordering::SeqCst)
                && let Ok(mut far) = TcpStream::connect(behind).await
            {
                tokio::spawn(
                    async move { tokio::io::copy_bidirectional(&mut near, &mut far).await },
                );
            }
        }
    });
    (url, is_open)
}

fn set_writes_left(folder: &Path, left: u32) {
    let database = rusqlite::Connection::open(folder.join("state.db")).unwrap();
    database.busy_timeout(Duration::from_secs(60)).unwrap();
    let trigger = |on| {
        format!(
            "CREATE TRIGGER IF NOT EXISTS fail_{on} BEFORE {on} ON records BEGIN
                SELECT RAISE(ABORT, 'the disk fails') FROM fuse WHERE writes = 0;
                UPDATE fuse SET writes = writes - 1;
            END;"
        )
    };
    let triggers = ["INSERT", "DELETE"].map(trigger).concat();
    let fuse = format!(
        "CREATE TABLE IF NOT EXISTS fuse (writes); DELETE FROM fuse; INSERT INTO fuse VALUES ({left})"
    );
    database.execute_batch(&format!("BEGIN IMMEDIATE; {fuse}; {triggers} COMMIT")).unwrap();
}

fn is_idle(status: &Status) -> bool {
    status.caught_up && status.unsaved == 0 && !status.busy
}

/// What a deed is about.
struct Objects {
    channel: ChannelId,
    role: RoleId,
    stranger: MemberKey,
}

impl Deed {
    async fn give(self, community: &Community, objects: &Objects) -> Result<()> {
        match self {
            Self::Post => community.send(objects.channel, Body::text("once")).await.map(drop),
            Self::Leave => community.command(Command::Leave).await.map(drop),
            Self::Pick => community
                .command(Command::PickRole { role: objects.role, on: true })
                .await
                .map(drop),
            Self::Ban => {
                let (targets, reason) = (vec![objects.stranger], String::new());
                let ban = StaffCommand::Ban { targets, purge: false, reason };
                community.staff_all(vec![ban], community.status()).await?;
                community.flush().await
            }
        }
    }

    /// How often it has been done, or is being asked for.
    async fn count(self, community: &Community, objects: &Objects) -> Result<usize> {
        let status = community.until(is_idle).await?;
        Ok(match self {
            Self::Leave => (status.membership != Membership::Member).into(),
            Self::Pick => status.picks.len(),
            Self::Post => {
                community.fetch_history(objects.channel, None, 9).await?;
                community.page(objects.channel, Page::Newest, 9).await?.len()
            }
            Self::Ban => {
                let view = community.view().await?;
                view.authority()
                    .events()
                    .filter(|it| matches!(it.action(), Action::Ban { .. }))
                    .count()
            }
        })
    }
}

async fn play(deed: Deed, fate: Fate) -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let (url, is_open) = gate(&relay).await;
    let new_home = |name| Home::create(folder.path().join(name), name, Identity::generate(), None);
    let owner = new_home("owner")?.found("Commons", vec![url], Duty::Steward).await?;
    let invite = owner.invite(InviteTerms::default(), std::future::pending::<()>()).await?.invite;
    let mut home = new_home("meg")?;
    let meg = home.join(*invite, Duty::Member).await?;
    meg.until(|status| status.hold.is_none()).await?;
    let (rank, permissions) = (Rank::MODERATOR, Permissions::MODERATOR);
    owner.staff(StaffCommand::Grant { to: meg.me(), rank, permissions, role: None }).await?;
    let view = owner.view().await?;
    let fields =
        MemberRoleFields { name: Some("Crew".into()), open: Some(true), ..Default::default() };
    let (role, create) = fields.create(&view, None, &mut rand::rng())?;
    owner.staff(create).await?;
    let channel = names::channel(&view, "general")?.id;
    let objects = Objects { channel, role, stranger: Identity::generate().key().public() };
    let mut updates = meg.updates();
    while meg.view().await?.member_role(role).is_none_or(|role| !role.open) {
        updates.next().await;
    }
    owner.until(is_idle).await?;
    owner.close().await?;
    meg.close().await?;

    let (id, online) = (meg.id(), matches!(fate, Fate::Fails { online: true, .. }));
    let files = home.dir().join("communities").join(id.to_string());
    is_open.store(online, Ordering::SeqCst);
    let meg = home.connect(id, Duty::Member).await?;
    meg.until(|status| !online || is_idle(status)).await?;
    if let Fate::Fails { after, .. } = fate {
        set_writes_left(&files, after);
    }
    let answer = deed.give(&meg, &objects).await;
    if let Fate::Fails { heals: true, .. } = fate {
        set_writes_left(&files, u32::MAX);
    }
    let closed = meg.close().await;
    set_writes_left(&files, u32::MAX);
    if let Fate::Copied | Fate::Moved { renames: false } = fate {
        answer.clone().and(closed)?;
        let copy = folder.path().join("copy");
        let copied = std::process::Command::new("cp").arg("-a").args([home.dir(), &copy]).status();
        assert!(copied.unwrap().success());
        if let Fate::Moved { .. } = fate {
            std::fs::remove_dir_all(home.dir()).unwrap();
        }
        home = Home::open(copy, None)?;
    }

    if let Fate::Moved { renames: true } = fate {
        let moved = folder.path().join("moved");
        std::fs::rename(home.dir(), &moved).unwrap();
        home = Home::open(moved, None)?;
    }

    if let Fate::Shared = fate {
        let changed =
            std::process::Command::new("chmod").args(["-R", "g+r"]).arg(home.dir()).status();
        assert!(changed.unwrap().success());
    }

    is_open.store(true, Ordering::SeqCst);
    let allowed = match (fate, &answer) {
        (Fate::Copied, _) => 0..=0,
        (_, Ok(())) => 1..=1,
        (_, Err(error)) if error.to_string().contains("may or may not") => 0..=1,
        (_, Err(_)) => 0..=0,
    };
    if let Fate::Copied | Fate::Moved { renames: false } = fate {
        let meg = home.connect(id, Duty::Member).await?;
        assert_eq!(deed.count(&meg, &objects).await?, 0, "{deed:?}, {fate:?}");
        let queue = meg.queue().await?;
        assert!(matches!(&queue[..], [item] if item.held.is_some()), "{deed:?}: {queue:?}");
        if let Fate::Moved { .. } = fate {
            meg.command(Command::ResumeWork(queue[0].id)).await?;
            meg.until(is_idle).await?;
        }
        meg.close().await?;
    }
    for _ in 0..2 {
        let meg = home.connect(id, Duty::Member).await?;
        let times = deed.count(&meg, &objects).await?;
        assert!(allowed.contains(&times), "{deed:?}, {fate:?}: {answer:?}, and done {times} times");
        meg.close().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_moved_home_keeps_its_outbox() -> Result<()> {
    play(Deed::Post, Fate::Moved { renames: true }).await?;
    play(Deed::Post, Fate::Moved { renames: false }).await
}

/// `SEED` chooses other faults.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn what_failed_never_happens_what_is_queued_happens_once_and_a_copy_does_nothing() {
    let mut rng = StdRng::seed_from_u64(std::env::var("SEED").map_or(0, |it| it.parse().unwrap()));
    let mut cases = Vec::new();
    for deed in [Deed::Post, Deed::Ban, Deed::Leave, Deed::Pick] {
        cases.extend([(deed, Fate::Copied), (deed, Fate::Shared)]);
        for (after, heals) in
            [(0, true), (0, false), (1, rng.random()), (rng.random_range(2..5), rng.random())]
        {
            cases.push((deed, Fate::Fails { after, heals, online: rng.random() }));
        }
    }
    let in_time = async |(deed, fate)| {
        let played =
            tokio::time::timeout(std::time::Duration::from_secs(180), play(deed, fate)).await;
        assert!(matches!(played, Ok(Ok(()))), "{deed:?}, {fate:?}: {played:?}");
    };
    stream::iter(cases).for_each_concurrent(5, in_time).await;
}

/// A command beside an app queues it, and ends.
#[tokio::test]
async fn the_very_next_post_waits_for_a_rotation_that_another_user_has_queued() {
    let story = async {
        let folder = tempfile::tempdir().unwrap();
        let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
        let home = Home::create(folder.path().join("owner"), "owner", Identity::generate(), None)?;
        let app = home.found("Commons", vec![relay.url()], Duty::Steward).await?;
        let general = names::channel(&app.view().await?, "general")?.id;
        let first_epoch = app.until(is_idle).await?.epoch;
        let command = home.connect(app.id(), Duty::StandIn).await?;
        command.command(Command::Staff(StaffCommand::Rotate(Scope::Community))).await?;
        let mut sent = app.send_tracked(general, Body::text("secret")).await?;
        command.close().await?;
        sent.saved().await?;
        assert_ne!(app.status().await?.epoch, first_epoch);
        app.close().await
    };
    timeout(Duration::from_secs(120), story).await.unwrap().unwrap();
}

/// Has the relay notify the member at `service`.
async fn watch(member: &Community, relay: &Relay, service: &TcpListener) -> anyhow::Result<()> {
    // The generator of P-256, whose secret is 1.
    const POINT: &str =
        "BGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU";
    let (_, watching) = member.watch(Vec::new(), Vec::new()).await?;
    let subscription = serde_json::json!({
        "endpoint": format!("http://{}/", service.local_addr()?), "p256dh": POINT, "auth": "A".repeat(22),
        "vapidPublic": POINT, "vapidSecret": "A".repeat(42) + "E",
    });
    let call = serde_json::json!({
        "call": "watch", "token": "0".repeat(32), "delay": 0, "subscription": subscription, "event": watching.envelope.json(),
    });
    let (call, mut line) = (call.to_string(), TcpStream::connect(relay.address()).await?);
    let request = format!("POST /push HTTP/1.1\r\nContent-Length: {}\r\n\r\n{call}", call.len());
    line.write_all(request.as_bytes()).await?;
    let mut status = [0; 12];
    line.read_exact(&mut status).await?;
    assert_eq!(&status, b"HTTP/1.1 204");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_that_a_later_run_sends_notifies_whom_it_answers() -> anyhow::Result<()> {
    let (folder, service) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0").await?);
    let push = PushConfig { mock: Some(service.local_addr()?), ..PushConfig::default() };
    let relay = Relay::start(Config { push, ..Config::new(folder.path().join("relay")) })?;
    let (url, is_open) = gate(&relay).await;
    let new_home = |name| Home::create(folder.path().join(name), name, Identity::generate(), None);
    let owner = new_home("owner")?.found("Commons", vec![url], Duty::Steward).await?;
    let general = names::channel(&owner.view().await?, "general")?.id;
    let invite = owner.invite(InviteTerms::default(), std::future::pending::<()>()).await?.invite;
    let home = new_home("meg")?;
    let meg = home.join(*invite, Duty::Member).await?;
    meg.until(|status| status.hold.is_none()).await?;
    owner.send_tracked(general, Body::text("who is in?")).await?.saved().await?;
    watch(&owner, &relay, &service).await?;
    meg.fetch_history(general, None, 9).await?;
    let reply_to = Some(meg.page(general, Page::Newest, 9).await?[0].id);
    meg.close().await?;

    is_open.store(false, Ordering::SeqCst);
    let offline = home.connect(owner.id(), Duty::Member).await?;
    offline.send(general, Body::Post { text: "I am".into(), reply_to, mentions: vec![] }).await?;
    offline.close().await?;
    is_open.store(true, Ordering::SeqCst);
    let _online = home.connect(owner.id(), Duty::Member).await?;
    timeout(Duration::from_secs(120), service.accept()).await.expect("no push came")?;
    Ok(())
}
