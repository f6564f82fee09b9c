//! `moot relay` as a process: killed, stopped and out of disk, with publishers at work.

#[path = "../../relay/tests/relay/client.rs"]
#[expect(dead_code, reason = "the relay's own tests use the rest")]
mod client;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tungstenite::Message;
use tungstenite::client::IntoClientRequest;

use crate::client::{Client, dial, envelope, metric, now, wait_until};

fn moot_relay(args: &[&str], data: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_moot"));
    command.arg("relay").args(args).arg("--data").arg(data).stdout(Stdio::piped());
    command.env("XDG_STATE_HOME", env!("CARGO_TARGET_TMPDIR"));
    command
}

struct Process {
    child: Child,
    url: String,
}

impl Process {
    fn start(data: &Path, flags: &[&str]) -> Self {
        let args = ["--listen=127.0.0.1:0", "--threads=2", "--events-per-connection-s=0"];
        Self::spawn(moot_relay(&args, data).args(flags))
    }

    fn spawn(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let url = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self { child, url }
    }

    fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    fn wait_for_more(&self, counter: &str, more: u64) {
        let goal = metric(&self.url, counter) + more;
        wait_until(counter, || metric(&self.url, counter) >= goal);
    }

    /// Publishes from four connections until `fault` ends the process, and returns what was saved.
    fn under_load(&self, fault: impl FnOnce()) -> BTreeSet<String> {
        std::thread::scope(|scope| {
            let clients = [(); 4].map(|()| Client::connect(&self.url));
            let publishers = clients.map(|client| scope.spawn(|| publish_until_closed(client)));
            let _unblocks_publishers = KillOnPanic(self.pid());
            fault();
            publishers.into_iter().flat_map(|publisher| publisher.join().unwrap()).collect()
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

struct KillOnPanic(Pid);

impl Drop for KillOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let _ = kill_process(self.0, Signal::KILL);
        }
    }
}

fn id(value: &Value) -> String {
    value.as_str().unwrap().into()
}

fn publish_until_closed(mut client: Client) -> Vec<String> {
    let mut saved = vec![];
    loop {
        for _ in 0..20 {
            let message = json!(["EVENT", envelope("a", now(), 300)]).to_string();
            // The replies that came before the end are still to be read.
            let _ = client.0.send(Message::text(message));
        }
        for _ in 0..20 {
            let Some(reply) = client.try_receive() else { return saved };
            match reply[2] == true {
                true => saved.push(id(&reply[1])),
                false => assert!(reply[3].as_str().unwrap().starts_with("error:"), "{reply}"),
            }
        }
    }
}

fn export(data: &Path) -> Vec<u8> {
    let output = moot_relay(&["export"], data).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    output.stdout
}

fn stored_ids(data: &Path) -> BTreeSet<String> {
    let lines = export(data);
    let events = serde_json::Deserializer::from_slice(&lines).into_iter::<Value>();
    events.map(|event| id(&event.unwrap()["id"])).collect()
}

#[test]
fn nothing_acknowledged_is_lost_to_sigkill() {
    let (data, mut saved) = (tempfile::tempdir().unwrap(), BTreeSet::new());
    for _ in 0..4 {
        let relay = Process::start(data.path(), &[]);
        saved.extend(relay.under_load(|| {
            relay.wait_for_more("accepted_events_total", 1_000);
            kill_process(relay.pid(), Signal::KILL).unwrap();
        }));
    }
    assert!(saved.len() > 3_000 && saved.is_subset(&stored_ids(data.path())));
}

#[test]
fn sigterm_acknowledges_exactly_what_was_stored() {
    let data = tempfile::tempdir().unwrap();
    let mut relay = Process::start(data.path(), &[]);
    let saved = relay.under_load(|| {
        relay.wait_for_more("accepted_events_total", 1_000);
        kill_process(relay.pid(), Signal::TERM).unwrap();
    });
    assert!(relay.child.wait().unwrap().success());
    assert_eq!(saved, stored_ids(data.path()));
}

/// A limit on the size of files makes writes fail part-way, as a full disk does, without needing root.
#[cfg(target_os = "linux")]
#[test]
fn failed_writes_are_refused_and_the_relay_recovers_by_itself() {
    use rustix::process::{Resource, Rlimit, prlimit};

    let data = tempfile::tempdir().unwrap();
    let mut relay = Process::start(data.path(), &[]);
    let limit =
        |current| prlimit(Some(relay.pid()), Resource::Fsize, Rlimit { current, maximum: None });
    let saved = relay.under_load(|| {
        for _ in 0..2 {
            let stored = metric(&relay.url, "stored_bytes");
            limit(Some(3 * stored + 1_000_000)).unwrap();
            relay.wait_for_more("refused_events_total", 100);
            limit(None).unwrap();
            relay.wait_for_more("accepted_events_total", 500);
        }
        kill_process(relay.pid(), Signal::KILL).unwrap();
    });
    relay.child.wait().unwrap();
    assert!(saved.len() > 1_000 && saved.is_subset(&stored_ids(data.path())));
}

#[test]
fn events_pass_through_import_a_mirror_and_export() {
    let [source, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut import = moot_relay(&["import"], source.path()).stdin(Stdio::piped()).spawn().unwrap();
    let lines: String = (0..100).map(|second| format!("{}\n", envelope("a", second, 9))).collect();
    import.stdin.take().unwrap().write_all(format!("\u{feff}{lines}rubbish\n").as_bytes()).unwrap();
    let output = import.wait_with_output().unwrap();
    assert!(!output.status.success());
    assert_eq!(output.stdout, b"100 stored, 0 skipped, 1 invalid\n");

    let upstream = Process::start(source.path(), &["--allow-mirror=127.0.0.1"]);
    let without_tls = upstream.url.replace("ws:", "wss:");
    let mirror =
        Process::start(copy.path(), &["--mirror", &without_tls, "--mirror", &upstream.url]);
    assert_eq!(Client::connect(&mirror.url).query(json!({ "#z": ["a"] })).len(), 100);
    drop((upstream, mirror));
    assert_eq!(export(copy.path()), export(source.path()));
}

#[test]
fn a_relay_that_strangers_can_reach_must_be_told_whom_to_serve() {
    let data = tempfile::tempdir().unwrap();
    let (proxy, url) = ("--client-address-header=X-Client", "--url=wss://relay.example.org");
    for exposed in ["--listen=0.0.0.0:0", "--listen=[::]:0", proxy, url] {
        let refused = moot_relay(&[exposed], data.path()).output().unwrap();
        let words = String::from_utf8_lossy(&refused.stderr);
        assert!(!refused.status.success() && words.contains("--open"), "{exposed}: {words}");
    }
    assert_eq!(data.path().read_dir().unwrap().count(), 0);
    let carry = format!("--carry={}=1GB", nostr::Keys::generate().public_key().to_hex());
    for flags in [&[][..], &[proxy, "--open"], &[proxy, url, &carry]] {
        Client::connect(&Process::start(data.path(), flags).url);
    }
}

#[test]
fn a_first_relay_takes_a_new_community_and_no_more_than_its_common_share() {
    let (data, home) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let relay =
        Process::start(data.path(), &["--url=wss://relay.example.org", "--common-share=2MB"]);
    let moot = |arguments: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_moot"));
        command.arg("--home").arg(home.path()).args(arguments).output().unwrap().status.success()
    };
    assert!(moot(&["init", "--name", "ana"]) && moot(&["create", "First", "--relay", &relay.url]));
    assert!(moot(&["relays", "key"]));
    let mut stranger = Client::connect(&relay.url);
    let is_refused = |_| {
        stranger
            .0
            .send(Message::text(json!(["EVENT", envelope("a", now(), 30_000)]).to_string()))
            .unwrap();
        stranger.try_receive().unwrap()[2] == false
    };
    assert!((0..100).any(is_refused), "it has taken 3 MB");
}

#[test]
fn an_import_refuses_a_members_home() {
    let home = tempfile::tempdir().unwrap();
    let mut init = Command::new(env!("CARGO_BIN_EXE_moot"));
    init.arg("--home").arg(home.path()).args(["init", "--name", "ana"]);
    assert!(init.output().unwrap().status.success());
    let output = moot_relay(&["import"], home.path()).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("is a member's home"));
    assert!(!output.status.success() && !home.path().join("keyspaces").exists());
}

#[test]
fn a_few_addresses_that_take_every_connection_keep_no_member_out() {
    let (data, mut command) = (tempfile::tempdir().unwrap(), Command::new("sh"));
    // That allows 100 connections.
    command.args([
        "-c",
        r#"ulimit -n 200 && exec "$@""#,
        "sh",
        env!("CARGO_BIN_EXE_moot"),
        "relay",
    ]);
    command.args(["--listen=127.0.0.1:0", "--threads=2", "--client-address-header=X-Client"]);
    command.arg("--open").env("XDG_STATE_HOME", env!("CARGO_TARGET_TMPDIR"));
    let relay = Process::spawn(command.arg("--data").arg(data.path()));
    let connect = |host: usize| {
        let mut request = relay.url.as_str().into_client_request().unwrap();
        request.headers_mut().insert("X-Client", format!("192.0.2.{host}").parse().unwrap());
        Client(tungstenite::client(request, dial(&relay.url)).unwrap().0)
    };
    let early = connect(100);
    let _strangers = Vec::from_iter((0..99).map(|count| connect(count % 3)));
    for (mut member, name) in [(early, "early"), (connect(101), "late")] {
        member.publish(&envelope(name, now(), 9)).unwrap();
    }
}

#[test]
fn a_number_out_of_range_is_refused_at_the_start_and_the_largest_in_range_serves() {
    let (data, huge) = (tempfile::tempdir().unwrap(), &*u64::MAX.to_string());
    let rates = ["events-per-connection-s", "copies-per-s", "publishers-per-client", "egress-mbit"];
    let rates = rates.into_iter().flat_map(|flag| [huge, "inf", "NaN", "-1"].map(|it| (flag, it)));
    let others = [("max-event-bytes", huge), ("max-event-bytes", "0"), ("threads", huge)];
    for (flag, value) in rates.chain(others) {
        // A relay that takes the number ends too, for want of --open.
        let args = [&format!("--{flag}={value}"), "--url=wss://relay.example.org"];
        let said = String::from_utf8(moot_relay(&args, data.path()).output().unwrap().stderr);
        assert!(said.unwrap().contains("give a number from"), "--{flag} {value}");
    }
    let relay = Process::start(data.path(), &["--max-event-bytes=16777216", "--egress-mbit=1e6"]);
    Client::connect(&relay.url).publish(&envelope("large limits", now(), 2_000)).unwrap();
    assert_eq!(metric(&relay.url, "refusing_events"), 0);
}
