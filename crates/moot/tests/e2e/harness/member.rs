use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{eventually, until};

pub const MOOT: &str = env!("CARGO_BIN_EXE_moot");

/// One home.
#[derive(Debug, Clone)]
pub struct Member {
    pub name: String,
    pub home: PathBuf,
    pub environment: Vec<(&'static str, String)>,
}

/// A `moot` in the background. Dropping it is a SIGKILL.
pub struct Running {
    child: Child,
    command: String,
    logs: tempfile::TempDir,
}

impl Member {
    pub fn new(folder: &Path, name: &str) -> Self {
        Self { name: name.into(), home: folder.join(name), environment: Vec::new() }
    }

    pub fn init(self) -> Self {
        self.ok(["init", "--name", &self.name]);
        self
    }

    pub fn start<'a>(&self, arguments: impl IntoIterator<Item = &'a str>) -> Running {
        self.start_with(Command::new(MOOT), arguments)
    }

    /// `command` runs `moot`, perhaps through something else.
    pub fn start_with<'a>(
        &self,
        mut command: Command,
        arguments: impl IntoIterator<Item = &'a str>,
    ) -> Running {
        let logs = tempfile::tempdir().unwrap();
        let log = |name| File::create(logs.path().join(name)).unwrap();
        // The relays are on this machine, whatever proxy its user has.
        for (name, _) in std::env::vars_os() {
            if name.to_string_lossy().to_lowercase().ends_with("_proxy") {
                command.env_remove(name);
            }
        }
        command.args(arguments).arg("--home").arg(&self.home).envs(self.environment.clone());
        let child =
            command.stdin(Stdio::piped()).stdout(log("out")).stderr(log("err")).spawn().unwrap();
        Running { child, command: format!("{command:?}"), logs }
    }

    #[track_caller]
    pub fn ok<'a>(&self, arguments: impl IntoIterator<Item = &'a str>) -> String {
        self.start(arguments).exits(0).output()
    }

    #[track_caller]
    pub fn json<'a>(&self, arguments: impl IntoIterator<Item = &'a str>) -> Value {
        serde_json::from_str(&self.ok(["--json"].into_iter().chain(arguments))).unwrap()
    }

    /// Requires exit code 1, and `reason` in the error.
    #[track_caller]
    pub fn fails<'a>(&self, arguments: impl IntoIterator<Item = &'a str>, reason: &str) {
        let errors = self.start(arguments).exits(1).errors();
        assert!(errors.contains(reason), "expected {reason:?} in {errors:?}");
    }

    /// One field of each object that a command lists.
    #[track_caller]
    pub fn list<'a>(
        &self,
        arguments: impl IntoIterator<Item = &'a str>,
        field: &str,
    ) -> Vec<String> {
        self.json(arguments)
            .as_array()
            .unwrap()
            .iter()
            .map(|item| item[field].as_str().unwrap().into())
            .collect()
    }

    #[track_caller]
    pub fn field<'a>(&self, arguments: impl IntoIterator<Item = &'a str>, field: &str) -> String {
        self.json(arguments)[field].as_str().unwrap().into()
    }

    /// Sends to #general, and gives the id.
    #[track_caller]
    pub fn say(&self, text: &str) -> String {
        self.field(["send", "general", text], "id")
    }

    /// Sends to #general, requires that it stays queued, and gives the reason.
    #[track_caller]
    pub fn queue(&self, text: &str) -> String {
        self.start(["send", "general", text, "--timeout", "3"]).exits(3).errors()
    }

    #[track_caller]
    pub fn read(&self) -> Vec<String> {
        self.list(["read", "general"], "text")
    }

    /// As [`Self::list`], with so many relays down that the answer has to be marked as incomplete.
    #[track_caller]
    pub fn list_partly<'a>(
        &self,
        arguments: impl IntoIterator<Item = &'a str>,
        field: &str,
    ) -> Vec<String> {
        let output = self.start(["--json"].into_iter().chain(arguments)).exits(4).output();
        let answer: Value = serde_json::from_str(&output).unwrap();
        let field = |item: &Value| item[field].as_str().unwrap().into();
        answer["partial"].as_array().unwrap().iter().map(field).collect()
    }

    #[track_caller]
    pub fn read_partly(&self) -> Vec<String> {
        self.list_partly(["read", "general"], "text")
    }

    #[track_caller]
    pub fn status(&self) -> Value {
        self.json(["status"])
    }

    /// For commands that are given while the relays cannot be read in full, when a name alone is refused.
    #[track_caller]
    pub fn key(&self) -> String {
        self.field(["status"], "member")
    }

    #[track_caller]
    pub fn roster(&self) -> Vec<String> {
        self.list(["members"], "name")
    }

    #[track_caller]
    pub fn invite<'a>(&self, options: impl IntoIterator<Item = &'a str>) -> String {
        self.ok(["invite"].into_iter().chain(options)).trim_end().into()
    }

    pub fn steward(&self) -> Running {
        let steward = self.start(["steward"]);
        steward.prints("ready");
        steward
    }

    pub fn follow(&self) -> Running {
        let follower = self.start(["read", "general", "--follow", "--json"]);
        follower.prints("Following #general");
        follower
    }

    /// Another home with this identity, and nothing else.
    pub fn second_device(&self, name: &str) -> Self {
        let device = Self::new(self.home.parent().unwrap(), name);
        device
            .start(["init", "--name", &self.name, "--import"])
            .input(&self.ok(["export"]))
            .exits(0);
        device
    }
}

impl Running {
    pub fn input(mut self, text: &str) -> Self {
        self.child.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
        self
    }

    pub fn output(&self) -> String {
        fs::read_to_string(self.logs.path().join("out")).unwrap()
    }

    pub fn errors(&self) -> String {
        fs::read_to_string(self.logs.path().join("err")).unwrap()
    }

    /// One field of each whole line of JSON that has it.
    pub fn fields(&self, field: &str) -> Vec<String> {
        let field = |line| Some(serde_json::from_str::<Value>(line).ok()?[field].as_str()?.into());
        self.output().lines().filter_map(field).collect()
    }

    #[track_caller]
    pub fn prints(&self, text: &str) {
        until(&format!("{} prints {text:?}", self.command), || {
            (self.output() + &self.errors()).contains(text)
        });
    }

    #[track_caller]
    pub fn wait(&mut self) -> ExitStatus {
        self.child.stdin.take();
        eventually(&format!("{} ends", self.command), || self.child.try_wait().unwrap())
    }

    #[track_caller]
    pub fn exits(mut self, code: i32) -> Self {
        assert_eq!(self.wait().code(), Some(code), "{}", self.command);
        self
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn is_stopped(&self) -> bool {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id()));
        status.unwrap().contains("(stopped)")
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("--- {}\n{:.4000}{:.4000}", self.command, self.output(), self.errors());
        }
    }
}
