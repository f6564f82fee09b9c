//! What a batch of deletions downloads, in a channel that is not followed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::{Duty, Home, Identity, Result};
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

const POSTS: usize = 200;
const POLL: Duration = Duration::from_millis(20);
const HUNG: Duration = Duration::from_secs(120);

/// It counts the bytes that the relay sends.
async fn front(relay: String, count: Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (server, count) = (TcpStream::connect(&relay).await.unwrap(), count.clone());
            [&client, &server].iter().for_each(|it| it.set_nodelay(true).unwrap());
            let ((mut asked, mut to_client), (mut answered, mut to_server)) =
                (client.into_split(), server.into_split());
            tokio::spawn(async move { io::copy(&mut asked, &mut to_server).await });
            tokio::spawn(async move {
                let mut bytes = vec![0; 1 << 16];
                while let size @ 1.. = answered.read(&mut bytes).await? {
                    count.fetch_add(size, Relaxed);
                    to_client.write_all(&bytes[..size]).await?;
                }
                io::Result::Ok(())
            });
        }
    });
    url
}

#[tokio::test]
async fn each_deletion_does_not_fetch_all_the_earlier_ones() -> Result<()> {
    let (folder, count) = (tempfile::tempdir().unwrap(), Arc::default());
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let address = relay.url().to_string().replace("ws://", "").replace('/', "");
    let url = front(address, Arc::clone(&count)).await;
    let home = Home::create(folder.path().join("owner"), "owner", Identity::generate(), None)?;
    let owner = home.found("Commons", vec![url], Duty::Member).await?;
    let general = names::channel(&owner.view().await?, "general")?.id;
    let mut posts = Vec::new();
    for number in 0..POSTS {
        posts.push(owner.send(general, Body::text(number.to_string())).await?);
    }
    // The archive has a message only some time after the relays do.
    let until_stored = async |deleted: bool| {
        while owner.posts(posts.clone()).await?.iter().filter(|it| it.deleted == deleted).count()
            < POSTS
        {
            tokio::time::sleep(POLL).await;
        }
        owner.until(|status| status.unsaved == 0).await
    };
    timeout(HUNG, until_stored(false)).await.unwrap()?;

    count.store(0, Relaxed);
    let began = Instant::now();
    for &of in &posts {
        owner.send(general, Body::Delete { of }).await?;
    }
    // Each second allows one more look, which fetches every deletion at most once.
    let most = 8_000 + 500 * began.elapsed().as_secs() as usize;
    timeout(HUNG, until_stored(true)).await.unwrap()?;
    let each = count.load(Relaxed) / POSTS;
    assert!(each < most, "{each} bytes for each");
    Ok(())
}
