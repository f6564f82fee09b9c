//! The store that the homes of members who share nothing are copied from, as a device has it that has long run the app.

use std::path::{Path, PathBuf};

use folkmoot_client::{Client, Event, RelayInfo, Write};
use folkmoot_protocol::authority::Authority;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::invite::Address;
use folkmoot_runtime::driver::{Clock, Connector, Driver, Sink, Storage, SystemClock, WebSocket};
use folkmoot_runtime::{Community, Duty, Home, Identity, Sqlite, lab};
use futures_util::future::{BoxFuture, pending};

#[derive(Debug)]
pub struct Original {
    folder: PathBuf,
    maker: SecretKey,
}

impl Original {
    pub fn make(
        folder: &Path,
        address: &Address,
        log: &Authority,
        keys: Vec<Write>,
    ) -> anyhow::Result<Self> {
        let home = Home::create(folder, "original", Identity::generate(), None)?;
        let (folder, maker) = (home.folder_of(address.community), home.identity().key().clone());
        write(&folder, &maker, address, log.events().cloned().map(Write::Control).chain(keys))?;
        // On a thread of its own, since the caller's may be running another runtime.
        let run = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(run_offline(&home, address.clone()))
        };
        std::thread::scope(|scope| scope.spawn(run).join()).expect("the original did not panic")?;
        Ok(Self { folder, maker })
    }

    /// Fills a member's folder for the community, and adds her own records.
    pub fn copy_to(
        &self,
        (folder, identity): (&Path, &SecretKey),
        address: &Address,
        records: &[Write],
    ) -> anyhow::Result<()> {
        lab::copy_store(address.community, (&self.folder, &self.maker), (folder, identity))?;
        write(folder, identity, address, records.iter().cloned())
    }
}

fn write(
    folder: &Path,
    identity: &SecretKey,
    address: &Address,
    writes: impl IntoIterator<Item = Write>,
) -> anyhow::Result<()> {
    let (mut sqlite, _) = Sqlite::open(folder, identity, address, |_| {})?;
    writes.into_iter().for_each(|write| sqlite.write(write));
    sqlite.commit();
    Ok(sqlite.close()?)
}

/// Makes what a device makes once: the saved fold, and the directory of names.
async fn run_offline(home: &Home, address: Address) -> anyhow::Result<()> {
    let clock = SystemClock::default();
    let drive = |client, store, sink| Driver::new(client, Offline, clock, store, Boxed(sink));
    let community =
        Community::open_driven(home, address, Duty::Member, clock.now(), |_| (), drive)?;
    community.update_directory().await?;
    Ok(community.close().await?)
}

struct Offline;

impl Connector for Offline {
    type Transport = WebSocket;

    fn connect(&self, _: &str) -> BoxFuture<'static, std::io::Result<(WebSocket, RelayInfo)>> {
        Box::pin(pending())
    }
}

struct Boxed(Box<dyn Sink>);

impl Sink for Boxed {
    fn event(&mut self, client: &Client, event: Event) {
        self.0.event(client, event);
    }

    fn end_batch(&mut self, client: &Client) {
        self.0.end_batch(client);
    }
}
