use std::fs;
use std::io::Write;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use nostr_lmdb::NostrLMDB;
use nostr_relay_builder::{LocalRelay, RelayBuilder};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use serde_json::value::RawValue;
use tokio::runtime::{Builder, Runtime};

use super::member::MOOT;
use super::{ticking, until};

/// Names the `nostr-rs-relay` program. `make test-nostr-rs-relay` sets it.
const NOSTR_RS_RELAY: &str = "NOSTR_RS_RELAY";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Ours,
    /// With its default limits: nostr-rs-relay if that is named, or else nostr-relay-builder on nostr-lmdb.
    Stock,
    /// nostr-relay-builder, made to push live events on a 100 ms tick as strfry does.
    Ticking,
}

enum Server {
    Process(Child),
    /// nostr-relay-builder is a library. Dropping its runtime cuts every connection.
    Library {
        _runtime: Runtime,
    },
}

pub struct Relay {
    kind: Kind,
    address: SocketAddr,
    url: String,
    data: PathBuf,
    /// More options for `moot relay`.
    options: Vec<String>,
    server: Option<Server>,
    /// LMDB can be opened only once in a process.
    lmdb: Option<std::sync::Arc<NostrLMDB>>,
}

impl Relay {
    pub fn new(kind: Kind, data: PathBuf) -> Self {
        // It has a loopback address of its own, so that no other relay is given its port, even while it is down.
        let host = Ipv4Addr::new(
            127,
            rand::random_range(1..255),
            rand::random(),
            rand::random_range(1..255),
        );
        let free = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap();
        let address = SocketAddr::from((host, free.port()));
        let mut relay = Self {
            kind,
            address,
            url: format!("ws://{address}"),
            data,
            options: vec![],
            server: None,
            lmdb: None,
        };
        relay.start();
        relay
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn data(&self) -> &Path {
        &self.data
    }

    /// How many files it holds.
    pub fn files(&self) -> usize {
        let groups = std::fs::read_dir(self.data.join("files")).into_iter().flatten();
        groups.map(|group| group.unwrap().path().read_dir().unwrap().count()).sum()
    }

    pub fn lose_files(&mut self) {
        std::fs::remove_dir_all(self.data.join("files")).unwrap();
    }

    pub fn start(&mut self) {
        if self.server.is_some() {
            return;
        }
        fs::create_dir_all(&self.data).unwrap();
        self.server = Some(match (self.kind, std::env::var_os(NOSTR_RS_RELAY)) {
            (Kind::Ours, _) => {
                let listen = self.address.to_string();
                let notes = format!("--notes={}.notes", self.data.display());
                self.spawn(Command::new(MOOT).arg("relay").args(&self.options).args([
                    &notes,
                    "--threads",
                    "1",
                    "--allow-mirror=127.0.0.1",
                    "--listen",
                    &listen,
                    "--data",
                ]))
            }
            (Kind::Stock, Some(program)) => {
                let (host, port, config) =
                    (self.address.ip(), self.address.port(), self.data.join("config.toml"));
                fs::write(&config, format!("[network]\naddress = \"{host}\"\nport = {port}\n"))
                    .unwrap();
                self.spawn(Command::new(program).arg("--config").arg(config).arg("--db"))
            }
            (Kind::Stock, None) | (Kind::Ticking, _) => self.serve(),
        });
        until(&format!("{} listens", self.url), || TcpStream::connect(self.address).is_ok());
    }

    fn spawn(&self, command: &mut Command) -> Server {
        Server::Process(
            command.arg(&self.data).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap(),
        )
    }

    fn serve(&mut self) -> Server {
        let open = || NostrLMDB::builder(&self.data).map_size(1 << 28).build().unwrap().into();
        let database = self.lmdb.get_or_insert_with(open).clone();
        // The relay behind a front takes the same port on another loopback address.
        let (front, mut inner) =
            ((self.kind == Kind::Ticking).then_some(self.address), self.address);
        if let (Some(_), IpAddr::V4(host)) = (front, inner.ip()) {
            inner.set_ip(Ipv4Addr::from_bits(host.to_bits() ^ 0x100).into());
        }
        let builder =
            RelayBuilder::default().addr(inner.ip()).port(inner.port()).database(database);
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        runtime.spawn(async move {
            let relay = LocalRelay::new(builder);
            relay.run().await.unwrap();
            if let Some(front) = front {
                ticking::serve(tokio::net::TcpListener::bind(front).await.unwrap(), inner).await;
            }
            std::future::pending::<()>().await;
        });
        Server::Library { _runtime: runtime }
    }

    /// SIGTERM.
    pub fn stop(&mut self) {
        self.signal(Signal::TERM);
        if let Some(Server::Process(mut child)) = self.server.take() {
            child.wait().unwrap();
        }
    }

    /// SIGKILL.
    pub fn kill(&mut self) {
        if let Some(Server::Process(mut child)) = self.server.take() {
            _ = child.kill();
            _ = child.wait();
        }
    }

    pub fn restart_with(&mut self, options: &[&str]) {
        self.kill();
        self.options = options.iter().map(ToString::to_string).collect();
        self.start();
    }

    /// Stops, copies its data aside, and comes back at once.
    pub fn back_up(&mut self) -> PathBuf {
        self.kill();
        let backup = self.data.with_extension("backup");
        assert!(
            Command::new("cp").arg("-a").arg(&self.data).arg(&backup).status().unwrap().success()
        );
        self.start();
        backup
    }

    /// Comes back at once on that copy, which clients cannot tell from a restart.
    pub fn roll_back(&mut self, backup: PathBuf) {
        self.kill();
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/roll-back");
        assert!(Command::new(script).arg(&self.data).arg(backup).status().unwrap().success());
        self.start();
    }

    /// Comes back at once on a new store, with only these events.
    pub fn restore(&mut self, events: &[String]) {
        self.kill();
        fs::remove_dir_all(&self.data).unwrap();
        let mut import = Command::new(MOOT);
        import.args(["relay", "import", "--data"]).arg(&self.data).stdin(Stdio::piped());
        let mut import = import.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        import.stdin.take().unwrap().write_all(events.join("\n").as_bytes()).unwrap();
        assert!(import.wait().unwrap().success());
        self.start();
    }

    /// No file of its can grow from now on.
    pub fn fail_writes(&self) {
        use rustix::process::{Resource, Rlimit, prlimit};
        let Some(Server::Process(child)) = &self.server else { panic!("it is no process") };
        let limit = Rlimit { current: Some(1), maximum: None };
        prlimit(Some(Pid::from_child(child)), Resource::Fsize, limit).unwrap();
    }

    pub fn signal(&self, signal: Signal) {
        let Some(Server::Process(child)) = &self.server else {
            panic!("{} is no process", self.url)
        };
        kill_process(Pid::from_child(child), signal).unwrap();
    }

    /// Every event that it holds, as its operator could fetch them. Nothing while it is down.
    pub fn events(&self) -> Vec<String> {
        const PAGE: usize = 500;
        let Ok((mut socket, _)) = tungstenite::connect(&self.url) else { return Vec::new() };
        socket.send(format!(r#"["REQ","all",{{"kinds":[4747],"limit":{PAGE}}}]"#).into()).unwrap();
        let mut events = Vec::new();
        loop {
            let frame = socket.read().unwrap().into_text().unwrap();
            let parts: Vec<&RawValue> = serde_json::from_str(&frame).unwrap_or_default();
            match parts.first().and_then(|verb| serde_json::from_str::<Value>(verb.get()).ok()) {
                Some(verb) if verb == "EVENT" => events.push(parts[2].get().into()),
                Some(verb) if verb == "EOSE" => break,
                _ => {}
            }
        }
        assert!(events.len() < PAGE, "one page may not be everything");
        events
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.kill();
    }
}
