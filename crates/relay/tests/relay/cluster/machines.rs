//! Three real brokers and three relay processes, each on a loopback address of its own.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::client::http;

const BROKER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/broker");
const KAFKA: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.tools/kafka/*");
/// Names a `moot` that was built with the feature `kafka`.
const MOOT: &str = "MOOT_WITH_KAFKA";
/// Brokers are slow to start on a busy machine.
const PATIENCE: Duration = Duration::from_secs(240);

/// Dropping it is a SIGKILL.
pub struct Process(Child);

impl Process {
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// All that has been logged by the runs on the folder `data`.
pub fn said(data: &Path) -> String {
    fs::read_to_string(data.with_extension("log")).unwrap_or_default()
}

pub struct Machines {
    pub brokers: [Option<Process>; 3],
    pub relays: [Option<Process>; 3],
    /// More options for `moot relay`.
    pub options: Vec<String>,
    hosts: [Ipv4Addr; 3],
    folder: TempDir,
}

impl Machines {
    /// The brokers are starting, and no relay process is.
    pub fn new() -> Self {
        let (second, third) = (rand::random_range(1..255), rand::random());
        let hosts = [1, 2, 3].map(|host| Ipv4Addr::new(127, second, third, host));
        let (brokers, relays, options) = Default::default();
        let mut machines =
            Self { brokers, relays, options, hosts, folder: tempfile::tempdir().unwrap() };
        let format = |index| machines.format(index);
        assert!([0, 1, 2].map(format).iter_mut().all(|each| each.wait().unwrap().success()));
        (0..3).for_each(|index| machines.start_broker(index));
        machines
    }

    fn format(&self, index: usize) -> Child {
        let mut format = Command::new(BROKER);
        format.arg("format").arg(self.broker_data(index)).arg((index + 1).to_string());
        format.arg(self.list()).spawn().unwrap()
    }

    pub fn empty_broker(&self, index: usize) {
        fs::remove_dir_all(self.broker_data(index)).unwrap();
        assert!(self.format(index).wait().unwrap().success());
    }

    /// What the guide says to do when none leads.
    pub fn elect(&mut self) {
        self.until("a broker leads", |machines| {
            Command::new(BROKER).args(["elect", &machines.list()]).output().unwrap();
            // For a moment, Kafka may name a broker that is down as the only one in sync.
            let described = machines.describe();
            described.split('\t').any(|field| field.starts_with("Isr:") && field.contains(','))
        });
    }

    fn list(&self) -> String {
        self.hosts.map(|host| format!("{host}:19092")).join(",")
    }

    pub fn urls(&self) -> [String; 3] {
        self.hosts.map(|host| format!("ws://{host}:17447"))
    }

    pub fn broker_data(&self, index: usize) -> PathBuf {
        self.folder.path().join(format!("broker-{index}"))
    }

    pub fn relay_data(&self, index: usize) -> PathBuf {
        self.folder.path().join(format!("relay-{index}"))
    }

    fn spawn(&self, command: &mut Command, data: PathBuf) -> Option<Process> {
        let log =
            File::options().create(true).append(true).open(data.with_extension("log")).unwrap();
        command.stdin(Stdio::null()).stdout(log.try_clone().unwrap()).stderr(log);
        Some(Process(command.spawn().unwrap()))
    }

    pub fn start_broker(&mut self, index: usize) {
        let mut command = Command::new(BROKER);
        command.arg("start").arg(self.broker_data(index)).env("BROKER_HEAP", "256m");
        command.env("JAVA_TOOL_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2");
        self.brokers[index] = self.spawn(&mut command, self.broker_data(index));
    }

    /// What `broker start` says of a broker that it will not start.
    pub fn refusal_to_start(&mut self, index: usize) -> String {
        self.start_broker(index);
        self.until("it has ended", |machines| {
            machines.brokers[index].as_mut().unwrap().0.try_wait().unwrap().is_some()
        });
        self.brokers[index] = None;
        fs::read_to_string(self.broker_data(index).with_extension("log"))
            .unwrap()
            .lines()
            .last()
            .unwrap()
            .into()
    }

    /// What it says of one that runs.
    pub fn refusal_to_start_twice(&self, index: usize) -> String {
        let second = Command::new(BROKER).arg("start").arg(self.broker_data(index)).output();
        String::from_utf8(second.unwrap().stderr).unwrap()
    }

    pub fn start_relay(&mut self, index: usize) {
        let mut command =
            Command::new(std::env::var_os(MOOT).expect("`make test-cluster` runs this"));
        command.args([
            "relay",
            "--threads=2",
            "--events-per-connection-s=0",
            "--kafka",
            &self.list(),
        ]);
        command.args(["--listen", &self.urls()[index]["ws://".len()..], "--data"]);
        command.arg(self.relay_data(index)).args(&self.options);
        self.relays[index] = self.spawn(&mut command, self.relay_data(index));
    }

    /// What a relay process says when it will not start.
    pub fn refusal_to_join(&mut self, index: usize) -> String {
        self.start_relay(index);
        let mut process = self.relays[index].take().unwrap();
        self.until("it has ended", |_| process.0.try_wait().unwrap().is_some());
        said(&self.relay_data(index)).lines().last().unwrap().into()
    }

    /// As an operator would, with Kafka's own tool.
    pub fn make_topic(&mut self, options: &str) {
        self.until("the topic is made", |machines| {
            let mut command = Command::new("java");
            command.args(["-cp", KAFKA, "org.apache.kafka.tools.TopicCommand", "--create"]);
            // A request that timed out while the brokers were starting may have made it all the same.
            command.arg("--if-not-exists");
            command.args(["--bootstrap-server", &machines.list()]).args(options.split(' '));
            command.output().unwrap().status.success()
        });
    }

    /// Meanwhile it does as systemd would, and starts again any relay process that has ended by itself.
    #[track_caller]
    pub fn until(&mut self, what: &str, mut holds: impl FnMut(&mut Self) -> bool) {
        let began = Instant::now();
        while !holds(self) {
            assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
            for index in 0..3 {
                if self.relays[index]
                    .as_mut()
                    .is_some_and(|relay| relay.0.try_wait().unwrap().is_some())
                {
                    self.start_relay(index);
                }
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// The status and the text of a process's `/health`, if it listens.
    pub fn health(&self, index: usize) -> Option<String> {
        let url = &self.urls()[index];
        TcpStream::connect(&url["ws://".len()..]).ok()?;
        let page = std::panic::catch_unwind(|| http(url, "GET /health HTTP/1.1\r\n\r\n")).ok()?;
        Some(format!("{} {}", page.get(9..12)?, page.lines().last()?))
    }

    #[track_caller]
    pub fn until_healthy(&mut self) {
        let is_well = |machines: &Self, index: usize| {
            machines.relays[index].is_none()
                || machines.health(index).is_some_and(|health| health == "200 ok")
        };
        self.until("every relay process is well", |machines| {
            (0..3).all(|index| is_well(machines, index))
        });
    }

    /// What the brokers say of the usual topic.
    pub fn describe(&self) -> String {
        let output = Command::new(BROKER).arg("describe").arg(self.list()).output().unwrap();
        let lines = String::from_utf8(output.stdout).unwrap();
        lines.lines().filter(|line| line.contains("moot-relay")).collect()
    }

    /// Waits until all three brokers are in sync, and gives the one that leads.
    #[track_caller]
    pub fn leader(&mut self) -> usize {
        let mut leader = None;
        self.until("all brokers are in sync", |machines| {
            let line = machines.describe();
            let field =
                |name| line.split(name).nth(1).and_then(|rest| rest.split_whitespace().next());
            leader = field("Leader:").and_then(|number| number.parse::<usize>().ok());
            leader.is_some() && field("Isr:").is_some_and(|all| all.split(',').count() == 3)
        });
        leader.unwrap() - 1
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        let data = (0..3).flat_map(|index| [self.broker_data(index), self.relay_data(index)]);
        for log in data.map(|data| data.with_extension("log")).filter(|_| std::thread::panicking())
        {
            let text = fs::read_to_string(&log).unwrap_or_default();
            let lines = Vec::from_iter(text.lines().map(|line| format!("{line:.300}")));
            eprintln!(
                "--- {}\n{}",
                log.display(),
                lines[lines.len().saturating_sub(15)..].join("\n")
            );
        }
    }
}
