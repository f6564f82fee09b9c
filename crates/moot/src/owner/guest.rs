//! The side of the process that was given a command: finding the owner or becoming it, doing the command's input and output, and
//! deciding what to do when the owner goes.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use base64_simd::STANDARD as BASE64;
use folkmoot_runtime::Error;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::net::UnixStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::pipes::Pipes;
use super::wire::{
    self, Ask, Credentials, Ending, FromGuest, FromOwner, Greeting, Life, Line, Request, Stage,
};
use super::{host, invocation, terminal};
use crate::cli::{Options, Queued, note};

/// How long an owner may be silent, or a home out of reach, unless `--timeout` is longer.
const PATIENCE: Duration = Duration::from_secs(10);
/// The same after Ctrl-C.
const INTERRUPTED_PATIENCE: Duration = Duration::from_secs(2);
/// How often a home is tried that is changing hands. An app is the quickest, since it would only ask for it again.
const RETRY: Duration = Duration::from_millis(20);
const APP_RETRY: Duration = Duration::from_millis(2);

pub struct Guest<'a> {
    options: &'a Options,
    folder: PathBuf,
    own: Greeting,
    request: Request,
    /// Whether any owner has been given the command.
    has_begun: bool,
    stage: Stage,
    /// All that the command has read, since standard input gives it only once.
    inputs: Vec<Result<String, String>>,
    pipes: Pipes,
    /// What a short command has written to standard error, and how much of that its earlier runs did.
    notes: (Vec<String>, usize),
    /// What this run has printed while [`Self::holds_output`], and its notes since then.
    held: Vec<Said>,
    is_interrupted: watch::Receiver<bool>,
}

enum Said {
    Output(String),
    Note(String),
}

struct Owner {
    line: Line,
    greeting: Greeting,
}

/// Why the home could not be had just now.
enum Obstacle {
    /// It may be changing hands, or its owner may soon be done.
    Passing(anyhow::Error),
    Lasting(anyhow::Error),
}

enum Parting {
    Ended(Ending),
    Gone,
    Frozen,
}

impl Parting {
    /// The command's output could not be printed.
    fn unheard(code: u8) -> Self {
        Self::Ended(Ending { code, ..Ending::default() })
    }
}

fn frozen(owner: impl std::fmt::Display) -> String {
    format!("{owner}, which has this home open, does not answer. Resume it or end it")
}

impl<'a> Guest<'a> {
    pub fn new(
        options: &'a Options,
        life: Life,
        credentials: Credentials,
        is_interrupted: watch::Receiver<bool>,
    ) -> Self {
        Self {
            options,
            folder: options.home_dir(),
            own: Greeting::own(life),
            request: invocation::request(credentials),
            has_begun: false,
            stage: Stage::Reading,
            inputs: Vec::new(),
            pipes: Pipes::default(),
            notes: (Vec::new(), 0),
            held: Vec::new(),
            is_interrupted,
        }
    }

    fn patience(&self) -> Duration {
        match *self.is_interrupted.borrow() {
            true => INTERRUPTED_PATIENCE,
            false => PATIENCE.max(self.options.timeout.unwrap_or_default()),
        }
    }

    /// Gives the command to one owner after another, until it has ended or cannot be given again.
    pub async fn run(mut self) -> Ending {
        loop {
            let mut is_interrupted = self.is_interrupted.clone();
            let found = tokio::select! {
                biased;
                Ok(_) = is_interrupted.wait_for(|it| *it) => return Ending::default(),
                found = self.find_owner() => found,
            };
            let mut owner = match found {
                Ok(owner) => owner,
                Err(error) => return self.cut_off(format!("{error:#}")),
            };
            let name = format!("process {}", owner.greeting.process);
            match (self.visit(&mut owner).await, &self.stage) {
                (Parting::Ended(ending), _) => return ending,
                _ if *self.is_interrupted.borrow() => return Ending::default(),
                (Parting::Frozen, _) => return self.cut_off(frozen(name)),
                (Parting::Gone, Stage::Reading | Stage::Repeatable) => sleep(self.retry()).await,
                (Parting::Gone, _) if owner.greeting.process == self.own.process => {
                    return self.cut_off("this command had to give up the home".into());
                }
                (Parting::Gone, _) => {
                    return self.cut_off(format!("{name}, which had this home open, has stopped"));
                }
            }
        }
    }

    fn retry(&self) -> Duration {
        if self.own.life == Life::App { APP_RETRY } else { RETRY }
    }

    /// How the command ends without an owner.
    fn cut_off(&self, reason: String) -> Ending {
        self.options.ending(&Err(match &self.stage {
            Stage::Reading => anyhow!(reason),
            Stage::Repeatable | Stage::Acting => Error::Undecided(reason).into(),
            &Stage::Queued(id) => Queued { id, reason }.into(),
            Stage::Settled(ending) => return ending.clone(),
        }))
    }

    /// A command that is meant to last says so and waits on, once it has begun.
    fn outlasts(&self, reason: &str, has_warned: &mut bool) -> bool {
        let waits =
            self.own.life != Life::Short && self.has_begun && !*self.is_interrupted.borrow();
        if waits && !std::mem::replace(has_warned, true) {
            note(format_args!("warning: {reason}"));
            self.options.show(json!({ "incomplete": [reason] }), "");
        }
        waits
    }

    async fn find_owner(&self) -> Result<Owner> {
        // The clock would also count the time for which this process was suspended.
        let (mut waited, mut has_warned) = (Duration::ZERO, false);
        loop {
            let error = match self.try_home(&mut waited).await {
                Ok(Some(owner)) => return Ok(owner),
                Ok(None) => continue,
                Err(Obstacle::Lasting(error)) => return Err(error),
                Err(Obstacle::Passing(error)) => error,
            };
            if waited >= self.patience() {
                if !self.outlasts(&error.to_string(), &mut has_warned) {
                    bail!(error);
                }
                waited = Duration::ZERO;
            }
            sleep(self.retry()).await;
            waited += self.retry();
        }
    }

    /// Nothing if an owner has just given way.
    async fn try_home(&self, waited: &mut Duration) -> Result<Option<Owner>, Obstacle> {
        use Obstacle::{Lasting, Passing};
        let (stream, holder) = match host::take(&self.folder, self.own.life).await {
            Ok(stream) => (Ok(stream), None),
            Err(Error::Owned(holder)) => (self.connect().await, Some(holder)),
            Err(earlier @ Error::EarlierProgram(_)) => return Err(Passing(earlier.into())),
            Err(error) => return Err(Lasting(error.into())),
        };
        let mut line = match (stream.and_then(Line::new), holder.clone()) {
            (Ok(line), _) => line,
            (Err(error), _) if error.kind() == ErrorKind::PermissionDenied => {
                return Err(Lasting(anyhow!(
                    "another user has this home open. Run this as that user"
                )));
            }
            (Err(_), Some(holder)) => return Err(Passing(Error::Owned(holder).into())),
            (Err(error), None) => return Err(Lasting(error.into())),
        };
        let name = line.process.map_or("a process".into(), |id| format!("process {id}"));
        let said: Option<Value> = loop {
            match timeout(host::BEAT, line.receive()).await {
                Ok(said) => break said,
                Err(_) if holder.is_none() || *waited < self.patience() => *waited += host::BEAT,
                Err(_) => return Err(Passing(anyhow!(frozen(name)))),
            }
        };
        let Some(said) = said else { return Err(Passing(anyhow!("{name} takes no commands"))) };
        let greeting = Greeting::deserialize(&said).ok();
        let refuse = |why: &str| {
            let error = anyhow!("{name} has this home open, and {why}");
            if said["life"] == json!(Life::Short) { Passing(error) } else { Lasting(error) }
        };
        let Some(greeting) = greeting.filter(|it| it.version == self.own.version) else {
            return Err(refuse("is another version of moot. Restart it with this one"));
        };
        let asks_for_home =
            self.own.life == Life::App && greeting.life != Life::App && holder.is_some();
        // Whichever of the two then runs in the other must not lose its proxy.
        let (guest, owner) = match asks_for_home {
            true => (&greeting.proxies, &self.own.proxies),
            false => (&self.own.proxies, &greeting.proxies),
        };
        if !guest.is_empty() && guest != owner {
            return Err(refuse("was started with other proxies. Give both the same, or stop it"));
        }
        if !asks_for_home {
            return Ok(Some(Owner { line, greeting }));
        }
        _ = line.send(&FromGuest::GiveWay).await;
        while let Ok(beat) = timeout(self.patience(), line.receive::<FromOwner>()).await {
            if beat.is_none() {
                *waited = Duration::ZERO;
                return Ok(None);
            }
        }
        *waited = self.patience();
        Err(Passing(anyhow!(frozen(name))))
    }

    async fn connect(&self) -> std::io::Result<UnixStream> {
        UnixStream::connect(wire::address(&self.folder)?).await
    }

    async fn visit(&mut self, Owner { line, greeting }: &mut Owner) -> Parting {
        (self.has_begun, self.notes.1) = (true, self.notes.0.len());
        self.held.clear();
        let is_own = greeting.process == self.own.process;
        if !is_own {
            crate::app::give_up_port().await;
        }
        let (mut next, mut read) = (Some(FromGuest::Run(Box::new(self.request.clone()))), 0);
        let (mut silence, mut has_warned, mut has_interrupted) = (Duration::ZERO, false, false);
        loop {
            if let Some(message) = next.take() {
                // If the owner has gone, what it said before that is still to be read.
                let patience = if is_own { Duration::MAX } else { self.patience() };
                if timeout(patience, line.send(&message)).await.is_err() {
                    return Parting::Frozen;
                }
            }
            let said = tokio::select! {
                biased;
                Ok(_) = self.is_interrupted.wait_for(|it| *it), if !has_interrupted => {
                    (next, has_interrupted) = (Some(FromGuest::Interrupt), true);
                    continue;
                }
                said = timeout(if is_own { Duration::MAX } else { host::BEAT }, line.receive()) => said,
            };
            let Ok(said) = said else {
                silence += host::BEAT;
                let reason = frozen(format_args!("process {}", greeting.process));
                if silence >= self.patience() && !is_own && !self.outlasts(&reason, &mut has_warned)
                {
                    return Parting::Frozen;
                }
                continue;
            };
            (silence, has_warned) = (Duration::ZERO, false);
            match said {
                None => return Parting::Gone,
                Some(FromOwner::Beat) => {}
                Some(FromOwner::Note(text)) if self.held.is_empty() => self.note(text),
                Some(FromOwner::Note(text)) => self.held.push(Said::Note(text)),
                Some(FromOwner::End(ending)) => {
                    return self.release().err().map_or(Parting::Ended(ending), Parting::unheard);
                }
                Some(FromOwner::Ask(ask, memory)) => {
                    self.request.memory.extend(memory);
                    match self.answer(ask, &mut read) {
                        Ok(answer) => next = Some(FromGuest::Answer(answer)),
                        Err(code) => return Parting::unheard(code),
                    }
                }
            }
        }
    }

    fn note(&mut self, text: String) {
        let (said, earlier) = &mut self.notes;
        if !said[..*earlier].contains(&text) {
            terminal::note(&text);
            said.extend((self.own.life == Life::Short).then_some(text));
        }
    }

    /// Whether the owner's going would have something else printed in place of what the command prints now.
    fn holds_output(&self) -> bool {
        self.own.life == Life::Short
            && match self.stage {
                Stage::Reading | Stage::Repeatable => true,
                // JSON is one value, and `cut_off` would add its own. Text tells of each step as it is done.
                Stage::Acting | Stage::Queued(_) => self.options.json,
                Stage::Settled(_) => false,
            }
    }

    /// Prints what was held back. It fails with an exit code.
    fn release(&mut self) -> Result<(), u8> {
        for said in std::mem::take(&mut self.held) {
            match said {
                Said::Output(text) => terminal::print(&text)?,
                Said::Note(text) => self.note(text),
            }
        }
        Ok(())
    }

    /// A failure settles the command, since its memory already counts these bytes as written.
    fn write(&mut self, to: Option<&Path>, text: &str) -> Result<String, String> {
        let bytes = BASE64.decode_to_vec(text).map_err(std::io::Error::other);
        let written = bytes.and_then(|bytes| match to {
            Some(path) => self.pipes.write(path, &bytes),
            None => terminal::write(&bytes),
        });
        written.map(|()| String::new()).map_err(|error| {
            let name = to.unwrap_or(Path::new("standard output")).display();
            let reason = format!("cannot write to {name}: {error}");
            self.stage = Stage::Settled(self.cut_off(reason.clone()));
            reason
        })
    }

    /// `read` counts this run's inputs. It fails with an exit code.
    fn answer(&mut self, ask: Ask, read: &mut usize) -> Result<Result<String, String>, u8> {
        match ask {
            Ask::Print(text) if self.holds_output() => self.held.push(Said::Output(text)),
            Ask::Print(text) => terminal::print(&text)?,
            Ask::Read(input) => {
                if *read == self.inputs.len() {
                    self.inputs.push(terminal::read(&input).map_err(|error| error.to_string()));
                }
                *read += 1;
                return Ok(self.inputs[*read - 1].clone());
            }
            Ask::ReadPipe { number, path, at, length } => {
                let bytes = self.pipes.read(number, path.as_ref(), at, length);
                return Ok(bytes.map(|bytes| BASE64.encode_to_string(bytes)));
            }
            Ask::Write(to, text) => return Ok(self.write(to.as_deref().map(Path::new), &text)),
            Ask::Reach(stage) => {
                self.stage = stage;
                self.release()?
            }
            Ask::Remember => {}
        }
        Ok(Ok(String::new()))
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    /// Whether a result that is printed at `stage` is held back.
    fn is_held(flags: &[&str], life: Life, stage: Stage) -> bool {
        let moot =
            crate::Moot::parse_from([&["moot", "--home", "unused"], flags, &["status"]].concat());
        let (credentials, interrupts) = (Credentials::Passphrase(None), watch::channel(false));
        let mut guest = Guest::new(&moot.options, life, credentials, interrupts.1);
        for ask in [Ask::Reach(stage), Ask::Print(String::new())] {
            assert!(guest.answer(ask, &mut 0).is_ok());
        }
        !guest.held.is_empty()
    }

    #[test]
    fn only_a_short_commands_json_is_held_until_it_settles() {
        for stage in [Stage::Acting, Stage::Queued(None)] {
            assert!(is_held(&["--json"], Life::Short, stage.clone()));
            assert!(!is_held(&[], Life::Short, stage.clone()));
            assert!(!is_held(&["--json"], Life::Resident, stage));
        }
        assert!(!is_held(&["--json"], Life::Short, Stage::Settled(Ending::default())));
    }
}
