//! Files through real Blossom servers, each behind a front that can be told to misbehave.

#[path = "../../lab/tests/hostile/known_bug.rs"]
mod known_bug;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::client::{Command, InviteTerms, Outcome, Setting, StaffCommand};
use folkmoot_runtime::files::{Copied, Fault, FileError, NewFile, Spool, Transferred};
use folkmoot_runtime::protocol::control::Field;
use folkmoot_runtime::protocol::file::{Attachment, Blob, Picture};
use folkmoot_runtime::protocol::ids::{ChannelId, MessageId};
use folkmoot_runtime::protocol::message::{Body, PostParts};
use folkmoot_runtime::session::names;
use folkmoot_runtime::session::timeline::Post;
use folkmoot_runtime::{Community, Duty, Error, Home, Identity};
use image::{ImageFormat, RgbImage};
use rand::RngCore;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::known_bug::known_bug;

/// Well under the 30 s after which a silent server is given up, so a transfer that waited for one fails the test.
const UNHINDERED: Duration = Duration::from_secs(25);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Mood {
    Honest,
    Down,
    /// Takes a request, and never answers.
    Silent,
    /// Passes on a byte of its answer now and then.
    Trickles,
    /// Passes on 10 kB a second, as a slow line does.
    Crawls,
    /// Flips a bit far into its answer.
    Alters,
    /// Answers with zeros for ever.
    Endless,
    /// Says "200 OK" to everything, as a web server might.
    Agrees,
    /// Answers the requests that start so with this status, and passes on the rest.
    Says(&'static str, u16),
    /// Sends a download on to a relative address.
    Redirects,
    /// Answers 403 to all but WebSockets.
    PassesOnlySockets,
}

struct Server {
    url: String,
    mood: Arc<Mutex<Mood>>,
    data: TempDir,
    relay: Relay,
}

async fn front(
    mut client: TcpStream,
    relay: std::net::SocketAddr,
    mood: Mood,
) -> std::io::Result<()> {
    match mood {
        Mood::Down => return Ok(()),
        Mood::Silent => std::future::pending().await,
        Mood::Agrees | Mood::Endless => {
            _ = client.read(&mut [0; 4096]).await?;
            let length = if mood == Mood::Agrees { "Content-Length: 2\r\n\r\n{}" } else { "\r\n" };
            client.write_all(format!("HTTP/1.1 200 OK\r\n{length}").as_bytes()).await?;
            if mood == Mood::Endless {
                tokio::io::copy(&mut tokio::io::repeat(0), &mut client).await?;
            }
            return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop);
        }
        Mood::Says(..) | Mood::Redirects | Mood::PassesOnlySockets => {
            let mut head = [0; 1_000];
            let length = client.peek(&mut head).await?;
            let head = String::from_utf8_lossy(&head[..length]);
            let path = head.split(' ').nth(1).unwrap_or_default();
            let answer = match mood {
                Mood::Says(start, status) if head.starts_with(start) => format!("{status} So"),
                Mood::PassesOnlySockets if !head.contains("websocket") => "403 No".into(),
                Mood::Redirects if head.starts_with("GET") && path.len() == 65 => {
                    format!("307 There\r\nLocation: /store{path}")
                }
                _ => {
                    let mut relay = TcpStream::connect(relay).await?;
                    return tokio::io::copy_bidirectional(&mut client, &mut relay).await.map(drop);
                }
            };
            let answer = format!("HTTP/1.1 {answer}\r\nContent-Length: 0\r\n\r\n");
            client.write_all(answer.as_bytes()).await?;
            return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop);
        }
        _ => {}
    }
    let ((mut from_client, mut to_client), (mut from_relay, mut to_relay)) =
        (client.into_split(), TcpStream::connect(relay).await?.into_split());
    tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_relay).await });
    let mut answer = Vec::new();
    from_relay.read_to_end(&mut answer).await?;
    if let Some(byte) = answer.get_mut(100_000).filter(|_| mood == Mood::Alters) {
        *byte ^= 1;
    }
    while mood == Mood::Crawls && answer.len() > 10_000 {
        to_client.write_all(&Vec::from_iter(answer.drain(..10_000))).await?;
        sleep(Duration::from_secs(1)).await;
    }
    let (start, rest) = answer.split_at(if mood == Mood::Trickles {
        answer.len().min(2_000)
    } else {
        answer.len()
    });
    to_client.write_all(start).await?;
    for byte in rest {
        sleep(Duration::from_millis(50)).await;
        to_client.write_u8(*byte).await?;
    }
    Ok(())
}

impl Server {
    async fn start() -> Self {
        Self::keeping(None).await
    }

    async fn keeping(retention: Option<Duration>) -> Self {
        let (data, mood) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(Mood::Honest)));
        let mut config = Config::new(data.path());
        config.files.retention = retention;
        let relay = Relay::start(config).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, address) =
            (format!("http://{}", listener.local_addr().unwrap()), relay.address());
        let told = mood.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(front(client, address, *told.lock().unwrap()));
            }
        });
        Self { url, mood, data, relay }
    }

    fn be(&self, mood: Mood) {
        *self.mood.lock().unwrap() = mood;
    }

    fn folder(&self, blob: &Blob) -> std::path::PathBuf {
        self.data.path().join(format!("files/{:.2}/{0}", blob.hash))
    }

    fn has(&self, blob: &Blob) -> bool {
        self.folder(blob).exists()
    }
}

struct World {
    owner: Community,
    servers: Vec<Server>,
    relay: Server,
    folder: TempDir,
}

impl World {
    async fn new(servers: usize) -> Self {
        let (folder, relay) = (tempfile::tempdir().unwrap(), Server::start().await);
        let home =
            Home::create(folder.path().join("home"), "olive", Identity::generate(), None).unwrap();
        let owner = home.found("Commons", vec![relay.relay.url()], Duty::Steward).await.unwrap();
        let servers = futures_util::future::join_all((0..servers).map(|_| Server::start())).await;
        owner.set_file_servers(urls(&servers), false).await.unwrap();
        Self { owner, servers, relay, folder }
    }

    /// Its files are on its three relays, of which the last is behind its front at `path`.
    async fn on_relays(path: &str, mood: Mood) -> Self {
        let (folder, relay) = (tempfile::tempdir().unwrap(), Server::start().await);
        let servers = vec![Server::start().await, Server::start().await];
        relay.be(mood);
        let mut relays = Vec::from_iter(servers.iter().map(|server| server.relay.url()));
        relays.push(relay.url.replace("http", "ws") + path);
        let home = Home::create(folder.path().join("home"), "olive", Identity::generate(), None);
        let owner = home.unwrap().found("Commons", relays, Duty::StandIn).await.unwrap();
        owner.until(|status| status.hold.is_none()).await.unwrap();
        Self { owner, servers, relay, folder }
    }

    async fn admit(&self) -> (Home, Community) {
        let invite = self.owner.staff(StaffCommand::Invite(InviteTerms::default())).await;
        let Ok(Outcome::Invite(invite)) = invite else { panic!("no invite") };
        let home = Home::create(self.folder.path().join("ben"), "ben", Identity::generate(), None)
            .unwrap();
        let ben = home.join(*invite, Duty::StandIn).await.unwrap();
        ben.until(|status| status.hold.is_none()).await.unwrap();
        (home, ben)
    }

    async fn upload(&self, bytes: &[u8]) -> Result<Attachment, Error> {
        let path = self.folder.path().join("a file.bin");
        std::fs::write(&path, bytes).unwrap();
        self.owner.upload(NewFile::open(path)?, |_| ()).await
    }

    async fn send(&self, body: Body) -> MessageId {
        let general = names::channel(&self.owner.view().await.unwrap(), "general").unwrap().id;
        let mut sent = self.owner.send_tracked(general, body).await.unwrap();
        sent.saved().await.unwrap();
        sent.id
    }

    async fn post(&self, files: &[Attachment]) -> Post {
        let post = PostParts { text: "", reply_to: None, mentions: &[], thread: None, files };
        let id = self.send(post.into()).await;
        loop {
            match self.owner.post(id).await.unwrap() {
                Some(post) => return post,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    }

    async fn download(&self, file: &Attachment) -> Result<Vec<u8>, Error> {
        self.owner.download(file, |_| ()).await.map(bytes)
    }

    /// The servers in the order in which they are tried.
    fn order(&self, blob: &Blob) -> Vec<&Server> {
        let mut servers = Vec::from_iter(&self.servers);
        servers.sort_by_key(|server| blob.place_of(&server.url));
        servers
    }
}

fn urls(servers: &[Server]) -> Vec<String> {
    servers.iter().map(|server| server.url.clone()).collect()
}

fn bytes(spool: Spool) -> Vec<u8> {
    spool.read(0..spool.size()).unwrap()
}

fn random(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    rand::rng().fill_bytes(&mut bytes[size.min(12)..]);
    bytes
}

fn picture(width: u32, height: u32, format: ImageFormat) -> Vec<u8> {
    let mut bytes = std::io::Cursor::new(Vec::new());
    RgbImage::from_pixel(width, height, image::Rgb([0, 90, 160]))
        .write_to(&mut bytes, format)
        .unwrap();
    bytes.into_inner()
}

async fn until(what: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(120), "gave up waiting until {what}");
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_is_sent_once_three_servers_have_it_whatever_the_others_do() {
    let world = World::new(6).await;
    let moods = [Mood::Down, Mood::Silent, Mood::Agrees];
    world.servers.iter().zip(moods).for_each(|(server, mood)| server.be(mood));
    for size in [0, 1, 3_000_000] {
        let (sent, began) = (random(size), Instant::now());
        let file = world.upload(&sent).await.unwrap();
        assert!(world.servers[3..].iter().all(|server| server.has(&file.blob)));
        assert!(world.download(&file).await.unwrap() == sent && began.elapsed() < UNHINDERED);
    }
    world.servers[1].be(Mood::Down);
    world.servers[3].be(Mood::Agrees);
    let Err(Error::Files(FileError::NotStored { stored: 2, needed: 3, faults })) =
        world.upload(b"x").await
    else {
        panic!("two servers were taken for enough");
    };
    assert_eq!(faults.0.len(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_fewer_than_three_servers_all_must_have_it() {
    let world = World::new(2).await;
    let file = world.upload(b"x").await.unwrap();
    assert!(
        world.servers.iter().all(|server| server.has(&file.blob)) && !world.relay.has(&file.blob)
    );
    world.servers[0].be(Mood::Down);
    let refusal = world.upload(b"x").await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("{} is out of reach", world.servers[0].url)), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_loses_alters_or_holds_up_a_file_is_passed_over() {
    let (world, sent) = (World::new(3).await, random(3_000_000));
    let file = world.upload(&sent).await.unwrap();
    let order = world.order(&file.blob);
    for mood in
        [Mood::Alters, Mood::Endless, Mood::Agrees, Mood::Silent, Mood::Trickles, Mood::Down]
    {
        order[..2].iter().for_each(|server| server.be(mood));
        let (began, told) = (Instant::now(), Mutex::new(Vec::new()));
        let got = world.owner.download(&file, |step| told.lock().unwrap().push(step)).await;
        assert!(bytes(got.unwrap()) == sent && began.elapsed() < UNHINDERED, "{mood:?}");
        assert!(told.into_inner().unwrap().iter().all(|Transferred { done, total }| done <= total));
    }
    order[0].be(Mood::Alters);
    std::fs::remove_dir_all(order[2].folder(&file.blob)).unwrap();
    let Err(Error::Files(FileError::Unavailable(faults))) = world.download(&file).await else {
        panic!("a file was given that no honest server has");
    };
    let fault = |at: usize| &faults.0.iter().find(|(url, _)| *url == order[at].url).unwrap().1;
    assert!(matches!(
        [0, 1, 2].map(fault),
        [Fault::Altered, Fault::Unreachable(_), Fault::Missing]
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_small_picture_by_its_own_bytes_is_shown_unasked() {
    let world = World::new(0).await;
    let large = world.upload(&picture(3_000, 1_500, ImageFormat::Png)).await.unwrap();
    assert!(matches!(
        large.picture,
        Some(Picture { width: 3_000, height: 1_500, thumbnail: Some(_) })
    ));
    let preview = world.owner.preview(&large).await.unwrap();
    let shown = image::load_from_memory(&bytes(preview.contents)).unwrap();
    assert_eq!((preview.media_type, shown.width(), shown.height()), ("image/jpeg", 640, 320));
    let small = world.upload(&picture(30, 15, ImageFormat::Png)).await.unwrap();
    assert_eq!((&*small.media_type, small.thumbnail()), ("image/png", None));
    assert_eq!(world.owner.preview(&small).await.unwrap().media_type, "image/png");

    let page =
        world.upload(b"<svg xmlns='http://www.w3.org/2000/svg' onload='alert(1)'/>").await.unwrap();
    let animation = world.upload(&picture(30, 15, ImageFormat::Gif)).await.unwrap();
    assert!(large.blob.size < 200_000);
    for blob in [&page.blob, &large.blob, &animation.blob] {
        let picture = Some(Picture { width: 1, height: 1, thumbnail: Some(blob.clone()) });
        let forged = world.owner.preview(&Attachment { picture, ..small.clone() }).await;
        assert!(matches!(forged, Err(Error::Files(FileError::NotAPicture))));
    }
    assert!(world.owner.picture(&Attachment { blob: page.blob, ..small }, |_| ()).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_servers_copies_every_file_first_and_a_forged_one_does_not_stop_it() {
    let (world, sent) = (World::new(3).await, random(300_000));
    let file = world.upload(&sent).await.unwrap();
    let key = folkmoot_runtime::protocol::crypto::Secret([1; 32]);
    let (name, media_type) = ("../.bashrc".into(), "<b>".into());
    let forged =
        Attachment { name, media_type, blob: Blob { key, ..file.blob.clone() }, picture: None };
    let post = world.post(&[forged, file.clone()]).await;
    assert_eq!(
        [&post.files[0].name, &post.files[0].media_type],
        ["_.bashrc", "application/octet-stream"]
    );

    let new = [Server::start().await, Server::start().await];
    new[0].be(Mood::Agrees);
    let refused = world.owner.set_file_servers(urls(&new), false).await;
    assert!(matches!(refused, Err(Error::Files(FileError::Unfit(_)))));
    new[0].be(Mood::Honest);
    world.servers.iter().for_each(|server| server.be(Mood::Down));
    let refused = world.owner.set_file_servers(urls(&new), false).await;
    assert!(matches!(refused, Err(Error::Files(FileError::NotCopied(_)))));
    assert_eq!(world.owner.file_servers().await.unwrap(), urls(&world.servers));

    world.servers.iter().for_each(|server| server.be(Mood::Alters));
    world.order(&file.blob)[2].be(Mood::Honest);
    assert_eq!(world.owner.set_file_servers(urls(&new), false).await.unwrap().checked, 2);
    world.servers.iter().for_each(|server| server.be(Mood::Down));
    assert!(new.iter().all(|server| server.has(&file.blob)));
    assert!(world.download(&file).await.unwrap() == sent);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_client_copies_its_own_files_after_a_change_and_deletes_them_with_their_last_post()
 {
    let world = World::new(1).await;
    let file = world.upload(&picture(3_000, 1_500, ImageFormat::Png)).await.unwrap();
    let posts = [
        world.post(std::slice::from_ref(&file)).await,
        world.post(std::slice::from_ref(&file)).await,
    ];
    let (unsent, new) = (world.upload(b"still in a draft").await.unwrap(), Server::start().await);
    world.servers[0].be(Mood::Down);
    world.owner.set_file_servers(vec![new.url.clone()], true).await.unwrap();
    world.servers[0].be(Mood::Honest);
    // The servers that it fetches from are no longer listed.
    until("the files are copied", || file.blobs().chain([&unsent.blob]).all(|blob| new.has(blob)))
        .await;

    world.send(Body::Delete { of: posts[0].id }).await;
    assert!(world.owner.discard_deleted_files().await.unwrap() && new.has(&file.blob));
    assert_eq!(world.owner.post(posts[0].id).await.unwrap().unwrap().files, []);
    world.send(Body::Delete { of: posts[1].id }).await;
    until("the files are deleted", || !file.blobs().any(|blob| new.has(blob))).await;
}

/// Ben posts, and the owner follows no channel.
async fn posted_by_another(
    world: &World,
    count: usize,
) -> (Community, Vec<(MessageId, Attachment)>) {
    let (_, ben) = world.admit().await;
    let general = names::channel(&ben.view().await.unwrap(), "general").unwrap().id;
    let (path, mut posts) = (world.folder.path().join("ben's file"), Vec::new());
    for _ in 0..count {
        std::fs::write(&path, random(1_000)).unwrap();
        let files = &[ben.upload(NewFile::open(&path).unwrap(), |_| ()).await.unwrap()];
        let post = PostParts { text: "", reply_to: None, mentions: &[], thread: None, files };
        let mut sent = ben.send_tracked(general, post.into()).await.unwrap();
        sent.saved().await.unwrap();
        posts.push((sent.id, files[0].clone()));
    }
    (ben, posts)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_steward_refills_a_wiped_server_and_deletes_its_copy_with_the_post() {
    let world = World::new(3).await;
    let (ben, posts) = posted_by_another(&world, 20).await;
    let wiped = &world.servers[0];
    std::fs::remove_dir_all(wiped.data.path().join("files")).unwrap();
    until("the files are back", || posts.iter().all(|(_, file)| wiped.has(&file.blob))).await;

    let general = names::channel(&ben.view().await.unwrap(), "general").unwrap().id;
    ben.send_tracked(general, Body::Delete { of: posts[0].0 }).await.unwrap();
    until("the copy is deleted", || !wiped.has(&posts[0].1.blob)).await;
    assert!(wiped.has(&posts[1].1.blob));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_lost_its_disk_gets_files_back_that_its_steward_never_saw() {
    let (folder, relay) = (tempfile::tempdir().unwrap(), Server::start().await);
    let start =
        |name, listen| Relay::start(Config { listen, ..Config::new(folder.path().join(name)) });
    let second = start("before", ([127, 0, 0, 1], 0).into()).unwrap();
    let home = Home::create(folder.path().join("home"), "olive", Identity::generate(), None);
    let relays = vec![relay.relay.url(), second.url()];
    let owner = home.unwrap().found("Commons", relays, Duty::Steward).await.unwrap();
    let world = World { owner, servers: Vec::new(), relay, folder: tempfile::tempdir().unwrap() };
    let (_ben, posts) = posted_by_another(&world, 3).await;

    let address = second.address();
    drop(second);
    let _empty = start("after", address).unwrap();
    let has =
        |blob: &Blob| folder.path().join(format!("after/files/{:.2}/{0}", blob.hash)).exists();
    until("the files are back", || posts.iter().all(|(_, file)| has(&file.blob))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_lets_files_expire_is_not_given_them_again() {
    let world = World::new(2).await;
    let brief = Server::keeping(Some(Duration::from_secs(2))).await;
    world
        .owner
        .set_file_servers([urls(&world.servers), vec![brief.url.clone()]].concat(), false)
        .await
        .unwrap();
    let file = world.upload(b"soon old").await.unwrap();
    world.post(std::slice::from_ref(&file)).await;
    // The member's own files are copied once after a change of the list.
    let has_followed = || {
        std::fs::read_dir(world.folder.path().join("home/communities")).unwrap().any(|each| {
            std::fs::read_to_string(each.unwrap().path().join("file-servers"))
                .is_ok_and(|list| list.contains(&brief.url))
        })
    };
    until("the change is followed", has_followed).await;
    until("it has expired", || !brief.has(&file.blob)).await;
    std::fs::remove_dir_all(brief.data.path().join("files")).unwrap();
    std::fs::remove_dir_all(world.servers[0].folder(&file.blob)).unwrap();
    until("it is back on the other", || world.servers[0].has(&file.blob)).await;
    sleep(Duration::from_secs(1)).await;
    assert!(!brief.data.path().join("files").exists());
}

const PASSES_ALL: Mood = Mood::Says("NOTHING", 0);

#[tokio::test(flavor = "multi_thread")]
async fn relay_under_a_path_gets_no_files() {
    let world = World::on_relays("/relay/", Mood::Says("GET /relay ", 301)).await;
    assert!(world.relay.has(&world.upload(b"x").await.unwrap().blob));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxys_error_page_does_not_make_a_relay_one_that_takes_no_files() {
    let world = World::on_relays("", PASSES_ALL).await;
    world.relay.be(Mood::Says("", 404));
    let refused = world.upload(b"x").await;
    assert!(matches!(refused, Err(Error::Files(FileError::NotStored { stored: 2, .. }))));
}

#[tokio::test(flavor = "multi_thread")]
async fn proxys_error_page_ends_a_deletion_and_a_refused_one_passes_for_done() {
    let world = World::on_relays("", PASSES_ALL).await;
    for (mood, is_asked_again) in [(Mood::Says("", 404), true), (Mood::Says("DELETE", 405), false)]
    {
        let file = world.upload(b"x").await.unwrap();
        let post = world.post(std::slice::from_ref(&file)).await;
        world.relay.be(mood);
        world.send(Body::Delete { of: post.id }).await;
        while !world.owner.post(post.id).await.unwrap().unwrap().deleted {
            sleep(Duration::from_millis(10)).await;
        }
        assert!(!world.owner.discard_deleted_files().await.unwrap());
        world.relay.be(PASSES_ALL);
        assert!(world.owner.discard_deleted_files().await.unwrap());
        assert_eq!(world.relay.has(&file.blob), !is_asked_again);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_server_is_never_read_back_and_a_relative_redirect_is_not_followed() {
    let (world, new) = (World::new(0).await, [Server::start().await]);
    let file = world.upload(b"minutes").await.unwrap();
    world.post(std::slice::from_ref(&file)).await;
    for mood in [Mood::Says("GET", 401), Mood::Says("DELETE", 405)] {
        new[0].be(mood);
        let refused = world.owner.set_file_servers(urls(&new), false).await;
        assert!(matches!(refused, Err(Error::Files(FileError::Unfit(_)))), "{mood:?}");
    }
    new[0].be(Mood::Redirects);
    world.owner.set_file_servers(urls(&new), false).await.unwrap();
    assert_eq!(world.download(&file).await.unwrap(), b"minutes");
}

#[tokio::test(flavor = "multi_thread")]
async fn server_only_says_it_has_a_file() {
    let (world, new) = (World::new(0).await, [Server::start().await, Server::start().await]);
    let file = world.upload(b"minutes").await.unwrap();
    world.post(std::slice::from_ref(&file)).await;
    new[0].be(Mood::Says("HEAD", 200));
    world.owner.set_file_servers(urls(&new), false).await.unwrap();
    std::fs::remove_dir_all(new[0].folder(&file.blob)).expect("the change gave it the file");
    until("a refill has given it back", || new[0].has(&file.blob)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_line_has_sound_copies_uploaded_again() {
    let world = World::new(2).await;
    let file = world.upload(&[0; 200_000]).await.unwrap();
    world.post(std::slice::from_ref(&file)).await;
    world.servers.iter().for_each(|server| server.be(Mood::Crawls));
    let copied = world.owner.copy_files().await.unwrap();
    assert_eq!((copied.checked, copied.copied, copied.lost), (1, 0, 0));
}

/// The slow server needs 100 s, and has about 22.
#[tokio::test(flavor = "multi_thread")]
async fn slow_server_is_given_its_files_again() {
    let world = World::new(2).await;
    let file = world.upload(&vec![0; 1_000_000]).await.unwrap();
    world.post(std::slice::from_ref(&file)).await;
    until("both have it", || world.servers.iter().all(|server| server.has(&file.blob))).await;
    assert_eq!(world.owner.copy_files().await.unwrap().copied, 0);
    world.servers[0].be(Mood::Crawls);
    let copied = world.owner.copy_files().await.unwrap();
    assert_eq!((copied.checked, copied.lost), (1, 0));
    known_bug("slow-server-is-given-its-files-again", copied.copied == 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn server_keeps_its_damaged_copy() {
    let (world, new) = (World::new(0).await, [Server::start().await]);
    let file = world.upload(&[0; 200_000]).await.unwrap();
    world.post(std::slice::from_ref(&file)).await;
    new[0].be(Mood::Alters);
    let copy = new[0].folder(&file.blob);
    let cut = copy.join("ab".repeat(32));
    std::fs::create_dir_all(&copy).and_then(|()| std::fs::write(cut, "")).unwrap();
    let refused = world.owner.set_file_servers(urls(&new), false).await;
    assert!(matches!(refused, Err(Error::Files(FileError::NotCopied(_)))), "{refused:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn deleting_one_post_takes_anothers_file_and_a_repost_is_saved_without_it() {
    let world = World::new(0).await;
    let file = world.upload(b"minutes").await.unwrap();
    assert_eq!(world.owner.attach(file.clone()).await.unwrap(), file);
    let first = world.post(std::slice::from_ref(&file)).await;
    let second = world.owner.attach(file.clone()).await.unwrap();
    world.owner.place(&second, |_| ()).await.unwrap();
    // This device knows of no second post, just as another would not.
    world.send(Body::Delete { of: first.id }).await;
    until("the first is deleted", || !world.relay.has(&file.blob)).await;
    assert_eq!(world.download(&second).await.unwrap(), b"minutes");
    assert!(world.owner.attach(file).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_from_elsewhere_is_sent_only_with_its_file() {
    let (world, other) = (World::new(2).await, World::new(0).await);
    assert!(world.owner.attach(other.upload(b"minutes").await.unwrap()).await.is_err());

    let file = world.upload(b"minutes").await.unwrap();
    std::fs::remove_dir_all(world.servers[0].folder(&file.blob)).unwrap();
    let sound = world.upload(b"sound").await.unwrap();
    let home = Home::open(world.folder.path().join("home"), None).unwrap();
    world.owner.close().await.unwrap();
    let restarted = home.connect(world.owner.id(), Duty::Member).await.unwrap();
    // A fresh copy would leave the first on the servers after the post's deletion.
    assert_eq!(restarted.attach(file.clone()).await.unwrap().blob, file.blob);

    world.servers[0].be(Mood::Down);
    let general = names::channel(&restarted.view().await.unwrap(), "general").unwrap().id;
    let send = async |file| {
        let body = captioned(&[restarted.attach(file).await.unwrap()]);
        restarted.send_tracked(general, body).await.unwrap()
    };
    send(sound).await.saved().await.unwrap();
    let mut sent = send(other.upload(b"agenda").await.unwrap()).await;
    assert!(tokio::time::timeout(Duration::from_secs(5), sent.saved()).await.is_err());
    assert_eq!(sent.hold(), Some(folkmoot_runtime::client::Hold::Uploading));
    world.servers[0].be(Mood::Honest);
    assert!(sent.saved().await.unwrap_err().to_string().contains("attach it again"));
}

#[tokio::test(flavor = "multi_thread")]
async fn file_placed_only_on_expiring_relays() {
    let (world, week) = (World::new(1).await, Some(Duration::from_secs(7 * 86_400)));
    let brief = futures_util::future::join_all((0..5).map(|_| Server::keeping(week))).await;
    world
        .owner
        .set_file_servers([urls(&world.servers), urls(&brief)].concat(), false)
        .await
        .unwrap();
    for _ in 0..20 {
        assert!(world.servers[0].has(&world.upload(b"x").await.unwrap().blob));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn move_to_servers_that_expire_files() {
    let (world, retention) = (World::new(0).await, Duration::from_secs(5));
    let brief = [Server::keeping(Some(retention)).await];
    world.post(&[world.upload(b"x").await.unwrap()]).await;
    sleep(retention + Duration::from_secs(2)).await;
    let refusal = world.owner.set_file_servers(urls(&brief), false).await.unwrap_err().to_string();
    assert!(refusal.contains("older ones would be lost"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn error_page_retires_a_relay_with_its_files() {
    let (folder, old, new) =
        (tempfile::tempdir().unwrap(), Server::start().await, Server::start().await);
    old.be(PASSES_ALL);
    let home =
        Home::create(folder.path().join("home"), "olive", Identity::generate(), None).unwrap();
    let owner = home.found("Commons", vec![old.url.replace("http", "ws")], Duty::StandIn).await;
    let mut world = World { owner: owner.unwrap(), servers: Vec::new(), relay: old, folder };
    world.owner.until(|status| status.hold.is_none()).await.unwrap();
    let file = world.upload(b"x").await.unwrap();
    world.post(std::slice::from_ref(&file)).await;
    world.owner.close().await.unwrap();
    world.relay.be(Mood::PassesOnlySockets);
    world.owner = home.connect(world.owner.id(), Duty::StandIn).await.unwrap();
    let refused = world.owner.set_relays(vec![new.relay.url()]).await;
    assert!(matches!(refused, Err(Error::Files(FileError::NotCopied(_)))), "{refused:?}");
    world.relay.be(PASSES_ALL);
    world.owner.retire_former_relays(false).await.unwrap();
    assert!(new.has(&file.blob));
}

fn captioned(files: &[Attachment]) -> Body {
    PostParts { text: "look", reply_to: None, mentions: &[], thread: None, files }.into()
}

/// Queues a post with a file, which the only server answers with `status`.
async fn queued_against(status: u16) -> (World, folkmoot_runtime::Sent) {
    queued_with(Mood::Says("PUT", status)).await
}

async fn queued_with(mood: Mood) -> (World, folkmoot_runtime::Sent) {
    let world = World::new(1).await;
    world.servers[0].be(mood);
    queue_a_file(world).await
}

async fn queue_a_file(world: World) -> (World, folkmoot_runtime::Sent) {
    let path = world.folder.path().join("a file.bin");
    std::fs::write(&path, b"x").unwrap();
    let file = world.owner.pack(NewFile::open(path).unwrap()).await.unwrap();
    let general = names::channel(&world.owner.view().await.unwrap(), "general").unwrap().id;
    let sent = world.owner.send_tracked(general, captioned(&[file])).await.unwrap();
    (world, sent)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_queued_file_outlasts_a_restart_but_not_a_refusal() {
    let mut passing =
        futures_util::future::join_all([302, 404, 408, 429, 502].map(queued_against)).await;
    // This one comes from a proxy whose relay is down.
    let mut world = World::on_relays("", PASSES_ALL).await;
    world.upload(b"x").await.unwrap();
    world.relay.be(Mood::Says("", 403));
    world.relay.relay = Relay::start(Config::new(world.folder.path().join("other"))).unwrap();
    world.owner.until(|status| !status.relays[2].connected).await.unwrap();
    passing.push(queue_a_file(world).await);
    // This one begins later, so the others have failed as often when it is given up.
    let (_world, mut too_large) = queued_against(413).await;
    assert!(too_large.saved().await.unwrap_err().to_string().contains("413"));
    for (world, mut sent) in passing {
        assert_eq!(world.owner.unsent().await.unwrap(), 1);
        assert!(futures_util::FutureExt::now_or_never(sent.saved()).is_none());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_file_counts_once_and_does_not_mute_the_channel() {
    let (world, mut sent) = queued_against(502).await;
    assert_eq!(world.owner.unsent().await.unwrap(), 1);
    tokio::time::timeout(UNHINDERED, world.send(Body::text("urgent"))).await.unwrap();
    assert!(!world.owner.is_uploading().await.unwrap());
    world.servers[0].be(Mood::Honest);
    sent.saved().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caption_can_be_removed() {
    let world = World::new(1).await;
    let of = world.send(captioned(&[world.upload(b"x").await.unwrap()])).await;
    world.send(Body::Edit { of, text: String::new() }).await;
    world.owner.flush_messages().await.unwrap();
    let post = world.owner.post(of).await.unwrap().unwrap();
    assert_eq!((post.text.as_str(), post.files.len()), ("", 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_waiting_post_takes_its_uploaded_file_along() {
    let world = World::new(1).await;
    let uploaded = [world.upload(b"x").await.unwrap(), world.upload(b"y").await.unwrap()];
    world.servers[0].be(Mood::Says("PUT", 502));
    let packed = NewFile::open(world.folder.path().join("a file.bin")).unwrap();
    let files = [uploaded[0].clone(), world.owner.pack(packed).await.unwrap()];
    let general = names::channel(&world.owner.view().await.unwrap(), "general").unwrap().id;
    // One waits for a file of its own. The other has all of its files, and waits for the first.
    let first = world.owner.send(general, captioned(&files)).await.unwrap();
    let answer = PostParts {
        text: "",
        reply_to: Some(first),
        mentions: &[],
        thread: None,
        files: &uploaded[1..],
    };
    let answer = world.owner.send(general, answer.into()).await.unwrap();
    for (of, file) in [(answer, &uploaded[1]), (first, &uploaded[0])] {
        assert!(world.servers[0].has(&file.blob));
        world.send(Body::Delete { of }).await;
        until("the file is deleted", || !world.servers[0].has(&file.blob)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_send_is_queued_while_servers_are_down() {
    for down in [1, 3] {
        let world = World::new(3).await;
        let general = names::channel(&world.owner.view().await.unwrap(), "general").unwrap().id;
        let uploaded = world.upload(b"minutes").await.unwrap();
        let packed = NewFile::open(world.folder.path().join("a file.bin")).unwrap();
        let packed = world.owner.pack(packed).await.unwrap();
        world.servers[..down].iter().for_each(|server| server.be(Mood::Down));
        let mut posts = Vec::new();
        for file in [&uploaded, &packed, &uploaded, &packed] {
            let files = [world.owner.attach(file.clone()).await.unwrap()];
            assert!(posts.iter().all(|(_, earlier)| *earlier != files));
            posts
                .push((world.owner.send_tracked(general, captioned(&files)).await.unwrap(), files));
        }
        world.servers.iter().for_each(|server| server.be(Mood::Honest));
        for (mut sent, [file]) in posts {
            sent.saved().await.unwrap();
            assert_eq!(world.download(&file).await.unwrap(), b"minutes");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_that_never_goes_out_takes_its_file_off_a_server_that_was_down() {
    let mut world = World::new(1).await;
    let general = names::channel(&world.owner.view().await.unwrap(), "general").unwrap().id;
    let slow_mode = (Field::ChannelSlowMode(general), Setting::Number(3_600));
    world.owner.staff(StaffCommand::Edit(vec![slow_mode])).await.unwrap();
    let (home, member) = world.admit().await;
    let _steward = std::mem::replace(&mut world.owner, member);
    world.send(Body::text("my turn")).await;
    let files = [world.upload(b"x").await.unwrap(), world.upload(b"y").await.unwrap()];
    world.servers[0].be(Mood::Down);
    let cancelled = world.owner.send(general, captioned(&files[..1])).await.unwrap();
    let deleted = world.owner.send(general, captioned(&files[1..])).await.unwrap();
    world.owner.command(Command::Cancel(cancelled)).await.unwrap();
    world.send(Body::Delete { of: deleted }).await;
    world.owner.repeat_deletions().await.unwrap();
    assert!(world.owner.discard_deleted_files().await.unwrap(), "nobody needs a warning");
    assert_ne!(world.owner.attach(files[0].clone()).await.unwrap(), files[0]);
    world.owner.close().await.unwrap();

    world.servers[0].be(Mood::Honest);
    let _member = home.connect(world.owner.id(), Duty::Steward).await.unwrap();
    until("both are deleted", || files.iter().all(|it| !world.servers[0].has(&it.blob))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_a_refused_one_that_is_dismissed() {
    let world = World::new(1).await;
    let uploaded = world.upload(b"x").await.unwrap();
    let packed = NewFile::open(world.folder.path().join("a file.bin")).unwrap();
    let files = [uploaded, world.owner.pack(packed).await.unwrap()];
    let general = names::channel(&world.owner.view().await.unwrap(), "general").unwrap().id;
    world.servers[0].be(Mood::Says("PUT", 413));
    let mut sent = world.owner.send_tracked(general, captioned(&files)).await.unwrap();
    sent.saved().await.unwrap_err();
    world.owner.repeat_deletions().await.unwrap();
    assert!(world.servers[0].has(&files[0].blob));
    world.owner.command(Command::Dismiss(sent.id)).await.unwrap();
    world.owner.repeat_deletions().await.unwrap();
    assert!(!world.servers[0].has(&files[0].blob));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_hangs_does_not_mute_the_channel() {
    let (world, _sent) = queued_with(Mood::Silent).await;
    tokio::time::timeout(UNHINDERED, world.send(Body::text("urgent"))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxys_page_is_no_lost_file() {
    let (world, new) = (World::new(1).await, [Server::start().await]);
    let files = [world.upload(b"x").await.unwrap()];
    world.post(&files).await;
    world.servers[0].be(Mood::Agrees);
    assert!(world.owner.set_file_servers(urls(&new), false).await.is_err());
    world.servers[0].be(Mood::Honest);
    world.owner.set_file_servers(urls(&new), false).await.unwrap();
    assert!(new[0].has(&files[0].blob));
}

/// A private channel without the owner, whose one member is the world's `owner` from then on.
struct Den {
    world: World,
    owner: Community,
    channel: ChannelId,
    _home: Home,
}

impl Den {
    async fn new() -> Self {
        let mut world = World::new(1).await;
        let (_home, member) = world.admit().await;
        let (owner, channel) =
            (std::mem::replace(&mut world.owner, member.clone()), ChannelId([0x80; 16]));
        let name = (Field::ChannelName(channel), Setting::Text(String::new()));
        let members = vec![owner.me(), member.me()];
        owner.staff(StaffCommand::Edit(vec![name])).await.unwrap();
        owner.staff(StaffCommand::AddToChannel { channel, members }).await.unwrap();
        owner.staff(StaffCommand::Rotate(channel.scope())).await.unwrap();
        while !member.latest_view().await.unwrap().is_in(channel, member.me()) {
            sleep(Duration::from_millis(50)).await;
        }
        Self { world, owner, channel, _home }
    }

    async fn send(&self, body: Body) -> MessageId {
        let mut sent = self.world.owner.send_tracked(self.channel, body).await.unwrap();
        sent.saved().await.unwrap();
        sent.id
    }

    async fn post(&self, bytes: &[u8]) -> (MessageId, Blob) {
        let files = [self.world.upload(bytes).await.unwrap()];
        (self.send(captioned(&files)).await, files[0].blob.clone())
    }

    async fn put_the_owner_out(&self) {
        let (scope, targets, reason) = (self.channel.scope(), vec![self.owner.me()], String::new());
        self.owner.staff(StaffCommand::Kick { scope, targets, reason }).await.unwrap();
    }

    /// The member says at once that the files are copied.
    async fn move_on_a_false_receipt(&self, to: &[Server]) -> Result<Copied, Error> {
        let member = &self.world.owner;
        let lie = async {
            loop {
                if let Some(change) = member.latest_view().await.unwrap().file_move() {
                    let (stores, copied) = (Default::default(), vec![self.channel.scope()]);
                    break member.command(Command::FileReceipts { change, stores, copied }).await;
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        let (moved, lied) = tokio::join!(self.owner.set_file_servers(urls(to), false), lie);
        lied.unwrap();
        moved
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_receipt_retires_no_server() {
    let (den, new) = (Den::new().await, [Server::start().await]);
    den.post(b"x").await;
    den.put_the_owner_out().await;
    // So that her client cannot make her word true.
    den.world.servers[0].be(Mood::Down);
    let moved = den.move_on_a_false_receipt(&new).await;
    assert!(matches!(moved, Err(Error::Files(FileError::NotCopied(_)))), "{moved:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_owner_copies_what_a_false_receipt_leaves_and_its_author_can_delete_that() {
    let (den, new) = (Den::new().await, [Server::start().await]);
    let ((post, kept), (deleted, gone)) = (den.post(&[7; 200_000]).await, den.post(b"x").await);
    den.send(Body::Delete { of: deleted }).await;
    assert!(den.world.owner.discard_deleted_files().await.unwrap());
    den.put_the_owner_out().await;
    let Copied { checked, lost, .. } = den.move_on_a_false_receipt(&new).await.unwrap();
    assert_eq!((checked, lost), (1, 0));
    assert!(new[0].has(&kept) && !new[0].has(&gone));
    den.send(Body::Delete { of: post }).await;
    assert!(den.world.owner.discard_deleted_files().await.unwrap());
    assert!(!new[0].has(&kept));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_owner_takes_no_damaged_copy_of_a_file_that_she_cannot_open() {
    let (den, new) = (Den::new().await, [Server::start().await]);
    let (_, blob) = den.post(&[7; 200_000]).await;
    den.put_the_owner_out().await;
    let copy = new[0].folder(&blob);
    std::fs::create_dir_all(&copy).unwrap();
    let length = folkmoot_runtime::protocol::file::sealed_size(blob.size) as usize;
    std::fs::write(copy.join("ab".repeat(32)), vec![0; length]).unwrap();
    den.move_on_a_false_receipt(&new).await.unwrap();
    assert!(copy.read_dir().unwrap().count() > 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn command_deletes_a_queued_file() {
    let world = World::new(1).await;
    let home = Home::open(world.folder.path().join("home"), None).unwrap();
    let folder = world.folder.path().join("home/communities").join(world.owner.id().to_string());
    // As it is while the app writes it, before its post is queued.
    let parcel = folder.join("upload-0.db");
    std::fs::write(&parcel, b"x").unwrap();
    let command = home.connect(world.owner.id(), Duty::StandIn).await.unwrap();
    let general = names::channel(&command.view().await.unwrap(), "general").unwrap().id;
    command.until(|status| status.hold.is_none()).await.unwrap();
    command.send_tracked(general, Body::text("hi")).await.unwrap().saved().await.unwrap();
    command.close().await.unwrap();
    assert!(parcel.exists());

    // Once the app has gone, it is left over.
    let (id, World { owner, folder: _kept, .. }) = (command.id(), world);
    owner.close().await.unwrap();
    drop((command, owner));
    let _next = home.connect(id, Duty::StandIn).await.unwrap();
    until("it is deleted", || !parcel.exists()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelling_a_second_send_deletes_the_first_posts_file() {
    let world = World::new(1).await;
    std::fs::write(world.folder.path().join("a file.bin"), b"x").unwrap();
    let general = names::channel(&world.owner.view().await.unwrap(), "general").unwrap().id;
    // Her other device, whose post this home has not seen.
    let identity = Home::open(world.folder.path().join("home"), None).unwrap().identity().clone();
    let home = Home::create(world.folder.path().join("other"), "Ana", identity, None).unwrap();
    let other = home.recover(world.owner.address().await.unwrap(), Duty::StandIn).await.unwrap();
    other.until(|status| status.hold.is_none()).await.unwrap();
    let new_file = || NewFile::open(world.folder.path().join("a file.bin")).unwrap();
    let theirs = other.upload(new_file(), |_| ()).await.unwrap();
    world.servers[0].be(Mood::Says("PUT", 502));
    let files =
        [world.owner.attach(theirs).await.unwrap(), world.owner.pack(new_file()).await.unwrap()];
    let second = world.owner.send(general, captioned(&files)).await.unwrap();
    world.owner.command(Command::Cancel(second)).await.unwrap();
    world.owner.repeat_deletions().await.unwrap();
    assert!(world.servers[0].has(&files[0].blob));
}
