//! The owner's side: taking guests, running each one's command on a thread of its own, and giving the home up.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use folkmoot_protocol::crypto;
use folkmoot_runtime::{Error, Ownership};
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::caller::{self, Caller, Outgoing};
use super::wire::{self, Ending, FromGuest, FromOwner, Greeting, Life, Line, Request};
use super::{invocation, terminal};

/// How long an owner whose own command has ended stays for guests that cannot be run again. Over a command's usual patience.
const STAY: Duration = Duration::from_secs(20);
/// The same if someone is waiting for it to go.
const SHORT_STAY: Duration = Duration::from_secs(3);
/// Before that, it gives the other short commands this long. Each would have to begin again, and most are nearly done.
const COURTESY: Duration = Duration::from_secs(1);
/// How long commands have to end once their guests are sent away. One may be stuck on a file.
const DISMISSAL_PATIENCE: Duration = Duration::from_secs(5);
pub const BEAT: Duration = Duration::from_millis(500);
/// After a failure such as having no more descriptors.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// As much as the main thread has.
const COMMAND_STACK_BYTES: usize = 8 << 20;

/// Locked while the home is taken or given up, and while this process is suspended.
static HOST: tokio::sync::Mutex<Option<Host>> = tokio::sync::Mutex::const_new(None);

struct Host {
    ownership: Ownership,
    house: Arc<House>,
    door: Option<JoinHandle<()>>,
}

struct House {
    folder: PathBuf,
    greeting: Greeting,
    runtime: Handle,
    state: watch::Sender<State>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    #[default]
    Open,
    /// No command may begin to act.
    Leaving,
    Closed,
}

#[derive(Default)]
struct State {
    phase: Phase,
    next: u64,
    running: BTreeSet<u64>,
    short: BTreeSet<u64>,
    /// Those of them that the next owner could not run again.
    acting: BTreeSet<u64>,
}

/// One command's place in the owner, for as long as it runs.
pub(super) struct Visit {
    house: Arc<House>,
    number: u64,
}

impl Visit {
    fn new(house: Arc<House>) -> Self {
        let mut number = 0;
        house.state.send_modify(|state| {
            (number, state.next) = (state.next, state.next.saturating_add(1));
            state.running.insert(number);
        });
        Self { house, number }
    }

    /// Has the owner stay for this command, unless it has begun to go.
    pub fn may_act(&self) -> bool {
        self.house.state.send_if_modified(|state| {
            let is_acting = state.acting.contains(&self.number);
            let holds = state.phase == Phase::Open || is_acting && state.phase < Phase::Closed;
            state.acting.extend(holds.then_some(self.number));
            holds
        })
    }

    pub fn release_owner(&self) {
        self.house.state.send_modify(|state| _ = state.acting.remove(&self.number));
    }

    fn end(&self) {
        self.house.state.send_modify(|State { running, short, acting, .. }| {
            [running, short, acting].into_iter().for_each(|set| _ = set.remove(&self.number))
        });
    }
}

/// Takes the home, unless this process has it already, and gives the line on which it serves itself.
pub async fn take(folder: &Path, life: Life) -> Result<UnixStream, Error> {
    let mut held = HOST.lock().await;
    let host = match held.take() {
        Some(host) => host,
        None => Host::new(Ownership::try_take(folder)?, folder, life),
    };
    let house = held.insert(host).house.clone();
    let failed = |error| Error::File { path: folder.into(), error: Arc::new(error) };
    let (ours, its) = UnixStream::pair().map_err(failed)?;
    tokio::spawn(serve(house, its));
    Ok(ours)
}

/// Gives the home up, if this process has it. Call it when its own command has ended.
pub async fn leave() {
    let house = HOST.lock().await.as_ref().map(|host| host.house.clone());
    match house.filter(|house| house.greeting.life == Life::Short) {
        Some(house) => {
            let (mut state, present) = (house.state.subscribe(), house.state.borrow().next);
            let are_done = |state: &State| state.short.range(..present).next().is_none();
            _ = timeout(COURTESY, state.wait_for(are_done)).await;
            leave_within(STAY).await
        }
        None => leave_within(SHORT_STAY).await,
    }
}

/// Guests that cannot be run again have this long to finish.
async fn leave_within(stay: Duration) {
    let mut held = HOST.lock().await;
    if let Some(host) = held.take() {
        host.leave(stay).await;
    }
}

/// Runs `suspend` while this process does not have the home. It blocks.
pub fn without_the_home<T>(suspend: impl FnOnce() -> T) -> T {
    let mut held = HOST.blocking_lock();
    if let Some(host) = held.take() {
        host.house.runtime.clone().block_on(host.leave(SHORT_STAY));
    }
    suspend()
}

impl Host {
    fn new(ownership: Ownership, folder: &Path, life: Life) -> Self {
        let house = Arc::new(House {
            folder: folder.into(),
            greeting: Greeting::own(life),
            runtime: Handle::current(),
            state: watch::Sender::default(),
        });
        let listener = listen(folder)
            .inspect_err(|error| tracing::warn!("no other command can run meanwhile: {error}"));
        let door = listener.ok().map(|listener| tokio::spawn(accept(house.clone(), listener)));
        Self { ownership, house, door }
    }

    async fn leave(self, stay: Duration) {
        let (state, mut news) = (&self.house.state, self.house.state.subscribe());
        state.send_modify(|state| state.phase = Phase::Leaving);
        let close_if_free = |state: &mut State| {
            state.phase = if state.acting.is_empty() { Phase::Closed } else { state.phase };
            state.phase == Phase::Closed
        };
        let finish = async {
            while !state.send_if_modified(close_if_free) && news.changed().await.is_ok() {}
        };
        _ = timeout(stay, finish).await;
        if let Some(door) = self.door {
            door.abort();
            _ = door.await;
        }
        state.send_modify(|state| state.phase = Phase::Closed);
        _ = timeout(DISMISSAL_PATIENCE, news.wait_for(|state| state.running.is_empty())).await;
        if let Err(error) = self.ownership.give_up().await {
            terminal::note(&format!("warning: {error}\n"));
        }
    }
}

fn listen(folder: &Path) -> io::Result<UnixListener> {
    let secret = crypto::random::<{ wire::SECRET_BYTES }>(&mut rand::rng());
    let mut lock = File::options().write(true).open(Ownership::lock_path(folder))?;
    // A full disk must not keep guests out, and the last one still makes an address.
    if let Err(error) = lock.write_all(&secret) {
        tracing::debug!("the address for guests stays as it was: {error}");
    }
    UnixListener::bind(wire::address(folder)?)
}

async fn accept(house: Arc<House>, listener: UnixListener) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => _ = tokio::spawn(serve(house.clone(), stream)),
            Err(error) => {
                tracing::debug!("cannot take a guest: {error}");
                sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

/// Ends, and so hangs up, when the owner goes.
async fn serve(house: Arc<House>, stream: UnixStream) {
    let mut state = house.state.subscribe();
    let closed = async { _ = state.wait_for(|state| state.phase == Phase::Closed).await };
    tokio::select! {
        biased;
        Err(error) = converse(house.clone(), stream) => tracing::debug!("a guest has gone: {error}"),
        () = closed => {}
    }
}

/// Always ends with an error, since a line is only ever hung up.
async fn converse(house: Arc<House>, stream: UnixStream) -> io::Result<std::convert::Infallible> {
    let hung_up = || io::Error::from(io::ErrorKind::ConnectionAborted);
    let mut line = Line::new(stream)?;
    line.send(&house.greeting).await?;
    let (outgoing, mut messages) = mpsc::unbounded_channel::<Outgoing>();
    let (interrupt, is_interrupted) = watch::channel(false);
    // An app that waits for the home has no command here, and its line stays open all the same.
    let _unused = match line.receive().await.ok_or_else(hung_up)? {
        FromGuest::Run(request) => {
            start(house, *request, line.process, outgoing, is_interrupted)?;
            None
        }
        FromGuest::GiveWay => {
            house.runtime.spawn(leave_within(SHORT_STAY));
            Some(outgoing)
        }
        FromGuest::Answer(_) | FromGuest::Interrupt => return Err(hung_up()),
    };
    let (mut asking, is_own) = (None, line.process == Some(std::process::id()));
    loop {
        tokio::select! {
            biased;
            said = line.receive() => match said.ok_or_else(hung_up)? {
                FromGuest::Answer(answer) => {
                    let reply: std::sync::mpsc::SyncSender<_> = asking.take().ok_or_else(hung_up)?;
                    _ = reply.send(answer);
                }
                FromGuest::Interrupt => _ = interrupt.send(true),
                FromGuest::Run(_) | FromGuest::GiveWay => return Err(hung_up()),
            },
            message = messages.recv() => {
                let (message, reply) = message.ok_or_else(hung_up)?;
                asking = reply.or(asking);
                line.send(&message).await?;
            }
            // A guest that waits at a prompt reads none, and this process knows that it is alive.
            () = sleep(BEAT), if asking.is_none() && !is_own => line.send(&FromOwner::Beat).await?,
        }
    }
}

fn start(
    house: Arc<House>,
    request: Request,
    process: Option<u32>,
    outgoing: mpsc::UnboundedSender<Outgoing>,
    is_interrupted: watch::Receiver<bool>,
) -> io::Result<()> {
    let caller = Arc::new(Caller {
        request,
        process,
        visit: Visit::new(house.clone()),
        outgoing,
        is_interrupted,
        unsent: Mutex::default(),
        has_settled: false.into(),
    });
    let thread = thread::Builder::new().name("command".into()).stack_size(COMMAND_STACK_BYTES);
    thread.spawn(move || {
        let run = std::panic::AssertUnwindSafe(|| house.runtime.block_on(run(&house, &caller)));
        // Its guest would otherwise give it to this process again.
        let ending = std::panic::catch_unwind(run).unwrap_or_else(|_| Some(Ending::of_a_panic()));
        if let Some(ending) = ending {
            _ = caller.outgoing.send((FromOwner::End(ending), None));
            house.runtime.block_on(caller.outgoing.closed());
        }
        caller.visit.end();
    })?;
    Ok(())
}

/// Nothing if the guest has gone.
async fn run(house: &House, caller: &Arc<Caller>) -> Option<Ending> {
    // The arguments may name a local time.
    caller::set(caller.clone(), Life::Short);
    let crate::Moot { command, mut options } = match invocation::parse(&caller.request) {
        Ok(parsed) => parsed,
        Err(error) => return Some(Ending::of_wrong_usage(&error)),
    };
    options.home = Some(house.folder.clone());
    let life = command.life()?;
    caller::set(caller.clone(), life);
    if life == Life::Short {
        house.state.send_modify(|state| _ = state.short.insert(caller.visit.number));
    }
    let result = tokio::select! {
        biased;
        // The app has tasks of its own to end.
        () = caller.outgoing.closed(), if life != Life::App => return None,
        result = command.run(&options) => result,
    };
    (!caller.is_gone()).then(|| options.ending(&result))
}
