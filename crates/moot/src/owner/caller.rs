//! Whoever gave the command that runs on this thread. A command reaches its streams, directory and time zone only through here.
//!
//! On any other thread, and for a command that needs no owner, that is this process itself.

use std::cell::RefCell;
use std::ffi::OsString;
use std::future::pending;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::{env, fs, io};

use base64_simd::STANDARD as BASE64;
use folkmoot_protocol::ids::MessageId;
use folkmoot_runtime::files::NewFile;
use jiff::fmt::temporal::DateTimeParser;
use jiff::tz::TimeZone;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, watch};

use super::host::Visit;
use super::terminal;
use super::wire::{Ask, Credentials, Ending, FromOwner, Life, Memory, Request, Stage};
pub use super::wire::{Input, Streams};
use crate::lock;

/// A message for the guest, and where its answer goes.
pub(super) type Outgoing = (FromOwner, Option<SyncSender<Result<String, String>>>);

pub(super) struct Caller {
    pub request: Request,
    pub process: Option<u32>,
    pub visit: Visit,
    pub outgoing: mpsc::UnboundedSender<Outgoing>,
    /// It closes when the guest has gone.
    pub is_interrupted: watch::Receiver<bool>,
    pub unsent: Mutex<Memory>,
    pub has_settled: AtomicBool,
}

thread_local! {
    static CALLER: RefCell<Option<(Arc<Caller>, Life)>> = const { RefCell::new(None) };
}

pub(super) fn set(caller: Arc<Caller>, life: Life) {
    CALLER.set(Some((caller, life)));
}

fn current() -> Option<Arc<Caller>> {
    CALLER.with_borrow(|caller| Some(caller.as_ref()?.0.clone()))
}

fn is_short() -> bool {
    CALLER.with_borrow(|caller| matches!(caller, Some((_, Life::Short))))
}

impl Caller {
    /// Blocks until the guest has done it.
    fn ask(&self, ask: Ask) -> io::Result<String> {
        if self.is_gone() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let (reply, answer) = sync_channel(1);
        let memory = std::mem::take(&mut *lock(&self.unsent));
        _ = self.outgoing.send((FromOwner::Ask(ask, memory), Some(reply)));
        answer.recv().map_err(|_| io::ErrorKind::ConnectionAborted)?.map_err(io::Error::other)
    }

    pub fn is_gone(&self) -> bool {
        self.outgoing.is_closed()
    }
}

/// If it cannot be printed, the command ends at its next wait. While a short command could still be run again, its guest holds
/// the text back: until the command acts, settles or ends.
/// JSON is held at the later stages too, each time until the next stage or the end.
pub fn print(text: String) {
    match current() {
        Some(caller) => _ = caller.ask(Ask::Print(text)),
        None => terminal::print(&text).unwrap_or_else(|code| std::process::exit(code.into())),
    }
}

/// Has the guest write to a pipe or device of its own, or else to standard output.
pub fn write(to: Option<&Path>, bytes: &[u8]) -> io::Result<()> {
    let caller = current().ok_or(io::ErrorKind::NotConnected)?;
    caller.ask(Ask::Write(to.map(OsString::from), BASE64.encode_to_string(bytes))).map(drop)
}

/// Writes to standard error, from any thread.
pub fn notes() -> impl Fn(String) + Send + Sync + use<> {
    let outgoing = current().map(|caller| caller.outgoing.clone());
    move |text| match &outgoing {
        Some(outgoing) => _ = outgoing.send((FromOwner::Note(text), None)),
        None => terminal::note(&text),
    }
}

pub fn read(input: Input) -> io::Result<String> {
    match current() {
        Some(caller) => caller.ask(Ask::Read(input)),
        None => terminal::read(&input),
    }
}

/// The command's file of this `number`. The guest reads any but a regular one, and keeps it in case the command is run again.
pub fn open(number: usize, given: &Path) -> folkmoot_runtime::Result<NewFile> {
    let place = path(given);
    match current().filter(|_| !place.is_file()) {
        Some(caller) => NewFile::from_reader(given, Pipe { caller, number, path: given, at: 0 }),
        None => NewFile::open(place),
    }
}

/// One of the guest's, as far as this run has read it.
struct Pipe<'a> {
    caller: Arc<Caller>,
    number: usize,
    path: &'a Path,
    at: u64,
}

impl io::Read for Pipe<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (number, path, at, length) = (self.number, self.path.into(), self.at, buffer.len());
        let text = self.caller.ask(Ask::ReadPipe { number, path, at, length })?;
        let bytes = BASE64.decode_to_vec(text).map_err(io::Error::other)?;
        let read = io::Read::read(&mut bytes.as_slice(), buffer)?;
        self.at = self.at.saturating_add(read as u64);
        Ok(read)
    }
}

pub fn streams() -> Streams {
    current().map_or_else(terminal::streams, |caller| caller.request.streams)
}

pub fn arguments() -> Vec<OsString> {
    current().map_or_else(|| env::args_os().collect(), |caller| caller.request.arguments.clone())
}

pub fn credentials() -> Option<Credentials> {
    Some(current()?.request.credentials.clone())
}

pub fn time_zone() -> TimeZone {
    let named = current().and_then(|caller| caller.request.time_zone.clone());
    let named = named.and_then(|name| DateTimeParser::new().parse_time_zone(name).ok());
    named.unwrap_or_else(TimeZone::system)
}

pub fn is_another_process() -> bool {
    current().is_some_and(|caller| caller.process != Some(std::process::id()))
}

/// What this process must open for a path that the caller has given.
pub fn path(given: &Path) -> PathBuf {
    let Some(caller) = current().filter(|_| is_another_process()) else {
        return given.into();
    };
    let process = Path::new("/proc").join(caller.process.unwrap_or(0).to_string());
    let descriptors =
        [("/dev/stdin", "fd/0"), ("/dev/stderr", "fd/2"), ("/dev/fd", "fd"), ("/proc/self", "")];
    for (name, there) in descriptors {
        if let Ok(rest) = given.strip_prefix(name) {
            return process.join(there).components().chain(rest.components()).collect();
        }
    }
    // A steward that runs as a service has a /tmp of its own, and may write nowhere else.
    let mounts = |process: &Path| fs::read_link(process.join("ns/mnt")).ok();
    let shares_mounts = mounts(&process).is_none_or(|it| Some(it) == mounts("/proc/self".as_ref()));
    match (given.strip_prefix("/"), &caller.request.directory) {
        (_, Some(directory)) if shares_mounts => directory.join(given),
        (Ok(_), None) if shares_mounts => given.into(),
        (Ok(rest), _) => process.join("root").join(rest),
        (Err(_), _) => process.join("cwd").join(given),
    }
}

/// Ready at Ctrl-C or SIGTERM, or once the guest has gone. Only a command that is not [short](Life::Short) is told.
pub fn interrupted() -> impl Future<Output = ()> + use<> {
    let receiver = current().map(|caller| caller.is_interrupted.clone());
    async {
        match receiver {
            Some(mut receiver) => _ = receiver.wait_for(|is_interrupted| *is_interrupted).await,
            None => pending().await,
        }
    }
}

/// What an earlier run of this command, in an owner that has gone, asked to [`remember`].
pub fn recall<T: DeserializeOwned>(name: &str) -> Option<T> {
    T::deserialize(current()?.request.memory.get(name)?).ok()
}

/// The guest gets it together with whatever is printed next.
pub fn remember(name: &str, value: impl Serialize) {
    if let Some(caller) = current() {
        lock(&caller.unsent).insert(name.into(), serde_json::json!(value));
    }
}

pub fn remember_now(name: &str, value: impl Serialize) {
    remember(name, value);
    current().map(|caller| caller.ask(Ask::Remember));
}

/// A command that is meant to last is always run again.
async fn reach(stage: Stage) {
    let caller = current().filter(|it| is_short() && !it.has_settled.load(Relaxed));
    if caller.is_some_and(|caller| caller.ask(Ask::Reach(stage)).is_err()) {
        pending().await
    }
}

/// Await it before a change that must not be made twice. It never returns if the guest has gone or given up, or if the owner is
/// about to go, and so leaves the command to the next.
pub async fn act() {
    let Some(caller) = current().filter(|it| !it.has_settled.load(Relaxed)) else { return };
    if !caller.visit.may_act() {
        pending().await
    }
    reach(Stage::Acting).await
}

/// The same before a change that giving the command again would finish. The owner need not stay for that.
pub async fn begin() {
    reach(Stage::Repeatable).await;
    if let Some(caller) = current() {
        caller.visit.release_owner();
    }
}

/// Says that the change is on the disk, and will go out whatever becomes of this process.
pub async fn queued(id: Option<MessageId>) {
    reach(Stage::Queued(id)).await
}

/// Says how a command will end, once it has tidied up. The owner need not stay for that.
pub async fn settle(ending: Ending) {
    reach(Stage::Settled(ending)).await;
    if let Some(caller) = current() {
        caller.has_settled.store(true, Relaxed);
        caller.visit.release_owner();
    }
}
