//! The communities of one home share a socket to each relay.

use std::sync::Arc;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::{Community, Duty, Home, Identity, Result};
use futures_util::future::try_join_all;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Stands before a relay. It counts the connections that are open, and ends them when told.
struct Front {
    url: String,
    open: Arc<watch::Sender<usize>>,
    cuts: watch::Sender<()>,
}

impl Front {
    async fn before(relay: &Relay) -> Self {
        let (listener, to) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), relay.address());
        let url = format!("ws://{}", listener.local_addr().unwrap());
        let front = Self { url, open: Arc::default(), cuts: watch::Sender::default() };
        let (open, cuts) = (front.open.clone(), front.cuts.clone());
        tokio::spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                let (open, mut cut) = (open.clone(), cuts.subscribe());
                open.send_modify(|open| *open += 1);
                tokio::spawn(async move {
                    let mut server = TcpStream::connect(to).await.unwrap();
                    tokio::select! {
                        _ = copy_bidirectional(&mut client, &mut server) => {}
                        _ = cut.changed() => {}
                    }
                    open.send_modify(|open| *open -= 1);
                });
            }
        });
        front
    }

    /// Has each community save a post, and then waits for the connections that only fetched a document to end.
    async fn serves(&self, communities: &[Community], sockets: usize) -> Result<()> {
        let post = async |community: &Community| {
            let general = names::channel(&community.view().await?, "general")?.id;
            community.send_tracked(general, Body::text("hello")).await?.saved().await
        };
        try_join_all(communities.iter().map(post)).await?;
        let open = *self.open.subscribe().wait_for(|&open| open <= sockets).await.unwrap();
        assert_eq!(open, sockets);
        Ok(())
    }
}

async fn story() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path().join("relay"))).unwrap();
    let front = Front::before(&relay).await;
    let home =
        |name: &str| Home::create(folder.path().join(name), name, Identity::generate(), None);
    let (olive, ann, mut all) = (home("olive")?, home("ann")?, Vec::new());
    for _ in 0..10 {
        all.push(olive.found("Commons", vec![front.url.clone()], Duty::Steward).await?);
    }
    front.serves(&all, 1).await?;

    // The socket outlives the community that dialled it.
    all.remove(0).close().await?;
    front.serves(&all, 1).await?;
    front.cuts.send_replace(());
    front.serves(&all, 1).await?;

    all.push(ann.found("Elsewhere", vec![front.url.clone()], Duty::Steward).await?);
    front.serves(&all, 2).await?;
    olive.keep_apart(true)?;
    front.serves(&all, 10).await?;
    assert!(Home::open(olive.dir(), None)?.keeps_apart());

    try_join_all(all.iter().map(Community::close)).await?;
    front.serves(&[], 0).await
}

#[tokio::test]
async fn communities_share_a_socket_unless_kept_apart_and_identities_never_do() {
    tokio::time::timeout(std::time::Duration::from_secs(300), story()).await.unwrap().unwrap();
}
