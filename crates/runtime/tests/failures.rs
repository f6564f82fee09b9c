//! A panic stops one community with its reason, leaves nobody waiting, and spares the others.

use std::time::Duration;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::client::{Client, Command, Event, StaffCommand};
use folkmoot_runtime::driver::{Clock, Driver, Handle, Sink, SystemClock, WebSockets};
use folkmoot_runtime::protocol::ids::Scope;
use folkmoot_runtime::protocol::message::Body;
use folkmoot_runtime::session::names;
use folkmoot_runtime::{Community, Duty, Error, Home, Identity, Result};
use futures_util::{FutureExt, join};

/// Only a call that hangs meets it.
const PATIENCE: Duration = Duration::from_secs(60);

/// Its relay has gone by the time this returns, so all that is sent stays queued.
async fn found(home: &Home) -> Result<Community> {
    let folder = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config::new(folder.path())).unwrap();
    home.found("Commons", vec![format!("ws://{}", relay.address())], Duty::Member).await
}

struct Unboxed(Box<dyn Sink>);

impl Sink for Unboxed {
    fn event(&mut self, client: &Client, event: Event) {
        self.0.event(client, event)
    }

    fn end_batch(&mut self, client: &Client) {
        self.0.end_batch(client)
    }
}

/// Opens a community so that the test has its driver's handle.
async fn opened_by_hand(home: &Home) -> Result<(Community, Handle)> {
    let founded = found(home).await?;
    let address = founded.address().await?;
    founded.close().await?;
    let (clock, mut kept) = (SystemClock::default(), None);
    let drive = |client, store, sink| {
        let (driver, handle) =
            Driver::new(client, WebSockets::default(), clock, store, Unboxed(sink));
        (driver, kept.insert(handle).clone())
    };
    let community =
        Community::open_driven(home, address, Duty::Member, clock.now(), |_| {}, drive)?;
    Ok((community, kept.unwrap()))
}

#[tokio::test]
async fn a_panic_of_the_client_fails_all_who_wait_and_it_opens_again() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let home = Home::create(folder.path(), "Ada", Identity::generate(), None)?;
    let other = found(&home).await?;
    let (community, handle) = opened_by_hand(&home).await?;
    let general = names::channel(&community.view().await?, "general")?.id;
    let mut sent = community.send_tracked(general, Body::text("queued")).await?;
    let mut updates = community.updates();

    // The test has one thread, so the driver takes all of these in one batch, which the panic cuts short.
    let waiting = async {
        join!(
            community.staff(StaffCommand::Rotate(Scope::Community)).map(|it| it.is_err()),
            community.status().map(|it| it.is_err()),
            community.flush().map(|it| it.is_err()),
            community.command(Command::TakeRequests(false)).map(|it| it.is_err()),
            sent.saved().map(|it| it.is_err()),
            async { handle.post(|_, _| panic!("out of range")).is_ok() },
        )
    };
    let failed = tokio::time::timeout(PATIENCE, waiting).await.expect("a call hangs");
    assert_eq!(<[bool; 6]>::from(failed), [true; 6]);
    while updates.next().await.is_some() {}
    assert!(matches!(community.close().await, Err(Error::Bug(why)) if why == "out of range"));

    assert!(other.failure().is_none() && other.status().await.is_ok());
    let again = home.connect(community.id(), Duty::Member).await?;
    assert_eq!(again.unsaved_contents().await?[0].body, Body::text("queued"));
    again.close().await
}

#[tokio::test]
async fn a_panic_in_work_that_it_needs_stops_the_community_too() -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let home = Home::create(folder.path(), "Ada", Identity::generate(), None)?;
    let community = found(&home).await?;
    let mut updates = community.updates();
    assert!(community.guard(async { panic!("in a helper") }).await.is_err());
    let ended = async { while updates.next().await.is_some() {} };
    tokio::time::timeout(PATIENCE, ended).await.expect("it runs on");
    assert!(community.has_stopped() && matches!(community.failure(), Some(Error::Bug(_))));
    Ok(())
}
