//! Readers of the feeds extension miss nothing when `moot relay` is killed under load.

#[path = "../../relay/tests/relay/client.rs"]
#[expect(dead_code, reason = "the relay's own tests use the rest")]
mod client;
#[path = "../../relay/tests/relay/feed_client.rs"]
#[expect(dead_code, reason = "the relay's own tests use the rest")]
mod feed_client;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use folkmoot_feeds::{Form, Range, Reply, ShortId, Start};
use serde_json::json;
use tungstenite::Message;

use crate::client::{Client, metric, now, wait_until};
use crate::feed_client::{Draft, EVERYTHING, Got, Reader, at, open};

struct Process(Child);

impl Process {
    fn start(data: &Path) -> (Self, String) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_moot"));
        command.args([
            "relay",
            "--listen=127.0.0.1:0",
            "--threads=2",
            "--events-per-connection-s=0",
        ]);
        command.env("XDG_STATE_HOME", env!("CARGO_TARGET_TMPDIR"));
        let mut child = command.arg("--data").arg(data).stdout(Stdio::piped()).spawn().unwrap();
        let url = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        (Self(child), url)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// Returns what the relay said that it had saved. It never waits for an OK, so a kill always finds some unsaved.
fn publish_until_killed(mut client: Client, draft: &Draft) -> Vec<ShortId> {
    let mut saved = vec![];
    for sent in 0.. {
        let message = json!(["EVENT", feed_client::json(&draft.sign())]).to_string();
        let is_gone = client.0.send(Message::text(message)).is_err();
        if sent >= 50 || is_gone {
            let Some(reply) = client.try_receive() else { break };
            assert_eq!(reply[2], true, "{reply}");
            let id = folkmoot_feeds::NostrId::from_hex(reply[1].as_str().unwrap());
            saved.push(id.unwrap().short());
        }
    }
    saved
}

fn short_ids(got: Vec<Got>) -> impl Iterator<Item = ShortId> {
    got.into_iter().filter_map(|got| if let Got::Id(id) = got { Some(id) } else { None })
}

#[test]
fn a_reader_that_resumes_and_lists_its_gaps_has_all_that_the_relay_holds() {
    let data = tempfile::tempdir().unwrap();
    let (mut start, mut gaps) = (Start::Beginning, vec![]);
    let (mut seen, mut saved) = (BTreeSet::new(), BTreeSet::new());
    for round in 0..6 {
        let (process, url) = Process::start(data.path());
        let mut reader = Reader::connect(&url);
        // An old date sends an envelope by the slower path, on which the writer numbers it.
        let drafts = [0, 0, 5_000].map(|age| Draft { created_at: now() - age, ..Draft::at(0) });
        std::thread::scope(|scope| {
            let publishers = drafts.each_ref().map(|draft| {
                let client = Client::connect(&url);
                scope.spawn(move || publish_until_killed(client, draft))
            });
            // The relay gives the lost offsets out again before the reader is back.
            wait_until("it has saved some", || metric(&url, "accepted_events_total") > 300);
            let mut position = reader.open(open(1, Form::IDS, start, at(0)));
            let kill_at = position.offset + 600 + 37 * round;
            let mut process = Some(process);
            while let Some(reply) = reader.try_next() {
                if let Reply::Skipped { offset, .. } = reply {
                    gaps.push(Range::Offsets { from: position.offset, to: offset });
                }
                position = reader.positions[&1];
                process.take_if(|_| position.offset >= kill_at);
            }
            assert!(process.is_none(), "the connection ended before the kill");
            start = Start::At(position);
            seen.extend(short_ids(reader.take(1)));
            saved.extend(publishers.into_iter().flat_map(|each| each.join().unwrap()));
        });
    }

    let (_process, url) = Process::start(data.path());
    let mut reader = Reader::connect(&url);
    let from = reader.open(open(1, Form::IDS, start, at(0))).offset;
    gaps.push(Range::Offsets { from, to: reader.sync() });
    let heard_live = seen.len();
    for gap in gaps {
        seen.extend(short_ids(reader.list(Form::IDS, gap, &at(0))));
    }
    let listed: Vec<_> = short_ids(reader.list(Form::IDS, EVERYTHING, &at(0))).collect();
    let held: BTreeSet<_> = listed.iter().copied().collect();
    assert!(heard_live > 0 && held.len() == listed.len());
    assert!(held.is_superset(&saved) && seen.is_superset(&held));
}
