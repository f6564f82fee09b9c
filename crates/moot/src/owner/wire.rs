//! What a guest and the owner say to each other: one JSON value a line.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use folkmoot_protocol::ids::MessageId;
use folkmoot_runtime::Ownership;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::UnixStream;

/// How long a command lasts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Life {
    Short,
    /// Until it is interrupted.
    Resident,
    /// The same, and it takes the home from any owner but another app, so that its connections do not end with that.
    App,
}

/// The owner's first words. The guest says nothing before them, so a frozen owner is left nothing to do when it wakes.
///
/// Every later version must begin with `version` and `process`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Greeting {
    pub version: String,
    pub process: u32,
    pub life: Life,
    pub proxies: Vec<(String, String)>,
}

impl Greeting {
    pub fn own(life: Life) -> Self {
        // Two builds of one version may take different arguments.
        let build = fs::metadata("/proc/self/exe").map_or(0, |program| program.len());
        Self {
            version: format!("{}+{build:x}", env!("CARGO_PKG_VERSION")),
            process: std::process::id(),
            life,
            proxies: folkmoot_runtime::driver::named_proxies(),
        }
    }
}

/// What a command has asked to be given if it is run again.
pub type Memory = BTreeMap<String, Value>;

/// A command, and all that it may depend on of the process that was given it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    pub arguments: Vec<OsString>,
    /// Those that stand in for options.
    pub variables: BTreeMap<String, OsString>,
    pub directory: Option<PathBuf>,
    pub time_zone: Option<String>,
    pub streams: Streams,
    pub credentials: Credentials,
    pub memory: Memory,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Streams {
    pub is_input_a_terminal: bool,
    pub is_output_a_terminal: bool,
    pub is_output_a_file: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Credentials {
    /// The identity, which the guest has unlocked by itself. The owner's is never used in its place.
    Key(String),
    /// For the app, which may start without one.
    Passphrase(Option<String>),
}

#[derive(Serialize, Deserialize)]
pub enum FromGuest {
    Run(Box<Request>),
    /// An app wants the home.
    GiveWay,
    Answer(Result<String, String>),
    Interrupt,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FromOwner {
    /// It is not frozen.
    Beat,
    /// For standard error.
    Note(String),
    /// The command waits for the answer. The guest takes in the memory with it, or neither.
    Ask(Ask, Memory),
    End(Ending),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Ask {
    /// For standard output.
    Print(String),
    Read(Input),
    /// At most `length` bytes, in base64, of the command's file of this `number`, which is not a regular one. None at its end.
    ReadPipe {
        number: usize,
        path: OsString,
        at: u64,
        length: usize,
    },
    /// Bytes in base64, for the pipe or device at this path, or else for standard output.
    Write(Option<OsString>, String),
    Reach(Stage),
    Remember,
}

/// Something to read from standard input or the terminal.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Input {
    /// To its end, or at most so many bytes.
    All(u64),
    /// With its line ending, so it is empty only at the end.
    Line,
    /// From the terminal without echo, after this prompt.
    Secret(String),
}

/// How far a command has got, which decides what its guest does if the owner goes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Stage {
    /// It has changed nothing, and is run again.
    Reading,
    /// It may have changed something, and running it again finishes that.
    Repeatable,
    /// It may have changed something, and must not be run again.
    Acting,
    /// Its work is on the disk.
    Queued(Option<MessageId>),
    /// It has its result, and only tidies up.
    Settled(Ending),
}

/// A command's exit code and last words.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Ending {
    pub code: u8,
    pub output: String,
    pub errors: String,
}

/// Where the owner listens. It is an abstract address: a socket in the folder would stop many programs that copy one, and its path
/// could be too long. The lock file makes it this home's, and its random contents keep other users from taking it first.
pub fn address(home: &Path) -> io::Result<PathBuf> {
    let path = Ownership::lock_path(home);
    let (lock, mut secret) = (path.metadata()?, fs::read(&path)?);
    secret.truncate(SECRET_BYTES);
    Ok(format!("\0folkmoot/{:x}/{:x}/{}", lock.dev(), lock.ino(), hex::encode(secret)).into())
}

pub const SECRET_BYTES: usize = 16;

pub struct Line {
    lines: Lines<BufReader<UnixStream>>,
    /// The other end's, if it can be seen from here.
    pub process: Option<u32>,
}

impl Line {
    /// Anyone can reach or take an abstract address, so both ends refuse another user.
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        let peer = stream.peer_cred()?;
        if peer.uid() != rustix::process::geteuid().as_raw() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let process = peer.pid().and_then(|id| u32::try_from(id).ok()).filter(|&id| id > 0);
        Ok(Self { lines: BufReader::new(stream).lines(), process })
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut line = serde_json::to_vec(message)?;
        line.push(b'\n');
        self.lines.get_mut().write_all(&line).await
    }

    /// Nothing once the other end has gone, in the middle of a line or not. Safe to cancel.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Option<T> {
        serde_json::from_str(&self.lines.next_line().await.ok()??).ok()
    }
}
