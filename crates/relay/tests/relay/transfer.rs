//! Import, export and mirroring.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use folkmoot_relay::{Error, Imported, Limits, MirrorError, export, import, mirror};
use nostr_relay_builder::{LocalRelay, RelayBuilder};
use serde_json::{Value, json};
use tempfile::{TempDir, tempdir};
use tungstenite::Message;

use crate::Fixture;
use crate::client::{Client, envelope, now};

fn seeded(events: &[Value]) -> TempDir {
    let data = tempdir().unwrap();
    let lines: String = events.iter().map(|event| format!("{event}\n")).collect();
    assert_eq!(import(data.path(), lines.as_bytes()).unwrap().stored, events.len() as u64);
    data
}

fn exported(data: &TempDir) -> Vec<Value> {
    let mut lines = vec![];
    export(data.path(), &mut lines).unwrap();
    serde_json::Deserializer::from_slice(&lines).into_iter().map(Result::unwrap).collect()
}

fn history(count: u64) -> Vec<Value> {
    (0..count).map(|second| envelope("a", 1_000 + second, 1)).collect()
}

#[test]
fn an_import_takes_any_date_and_counts_what_it_passes_over() {
    let data = tempdir().unwrap();
    let events = [envelope("a", 0, 1), envelope("a", now(), 99_000), envelope("a", u64::MAX, 1)];
    let forged = events[0].to_string().replace("\"x\"", "\"y\"");
    let lines =
        format!("{2}\r\n\n{0}\nnot json\n{forged}\n{0}\n{1}", events[0], events[1], events[2]);
    let imported = import(data.path(), lines.as_bytes()).unwrap();
    assert_eq!(imported, Imported { stored: 3, skipped: 1, invalid: 2 });
    assert_eq!(exported(&data), events);
}

#[test]
fn an_export_needs_a_relays_directory_and_an_import_a_stopped_relay() {
    let events = history(2_000);
    let fixture = Fixture::open(seeded(&events), Limits::DEFAULT);
    assert_eq!(exported(&fixture.data), events);
    assert!(matches!(import(fixture.data.path(), &b""[..]), Err(Error::InUse(_))));
    let other = tempdir().unwrap();
    std::fs::write(other.path().join("notes.txt"), "").unwrap();
    assert!(matches!(export(other.path(), vec![]), Err(Error::NoDatabase(_))));
}

#[test]
fn a_scan_that_takes_many_slices_finds_everything() {
    let events = history(20_000);
    let limits = Limits { max_results_per_query: usize::MAX, ..Limits::DEFAULT };
    let fixture = Fixture::open(seeded(&events), limits);
    let mut client = fixture.connect();
    assert!(client.query(json!({ "#z": ["a"], "kinds": [4747] })).iter().rev().eq(&events));
    assert_eq!(client.query(json!({ "#z": ["a"], "authors": [events[0]["pubkey"]] })), events[..1]);
}

#[test]
fn a_mirror_fetches_only_what_it_lacks() {
    let events = history(5_000);
    let upstream = Fixture::open(
        seeded(&events[1..]),
        Limits { max_results_per_query: 70, ..Limits::DEFAULT },
    );
    let data = seeded(&events.iter().step_by(3).cloned().collect::<Vec<_>>());
    let imported = mirror(data.path(), &upstream.relay.url(), &Limits::DEFAULT).unwrap();
    assert_eq!(imported, Imported { stored: 3_333, skipped: 0, invalid: 0 });
    assert_eq!(exported(&data), events);
}

#[test]
fn a_mirror_goes_on_after_a_large_event() {
    let events = [envelope("a", 1, 1), envelope("a", 2, 3_000_000), envelope("a", 3, 1)];
    let upstream = Fixture::open(seeded(&events), Limits::DEFAULT);
    let roomy = Limits { max_event_bytes: 4_000_000, ..Limits::DEFAULT };
    for (limits, stored) in [(Limits::DEFAULT, 2), (roomy, 3)] {
        let data = tempdir().unwrap();
        assert_eq!(mirror(data.path(), &upstream.relay.url(), &limits).unwrap().stored, stored);
    }
}

#[test]
fn a_relay_that_we_did_not_write_can_be_mirrored() {
    let (runtime, data) = (tokio::runtime::Runtime::new().unwrap(), tempdir().unwrap());
    let upstream = LocalRelay::new(RelayBuilder::default());
    runtime.block_on(upstream.run()).unwrap();
    let (url, events) = (runtime.block_on(upstream.url()).to_string(), history(50));
    Client::connect(url.trim_end_matches('/')).publish_all(&events);
    mirror(data.path(), &url, &Limits::DEFAULT).unwrap();
    assert_eq!(exported(&data), events);
}

#[test]
fn a_mirror_pages_through_a_relay_without_nip_77_and_drops_its_forgeries() {
    let mut events: Vec<_> = (0..30).map(|number| envelope("a", 100 - number / 3, 1)).collect();
    events[7]["content"] = json!("forged");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, data) = (format!("ws://{}", listener.local_addr().unwrap()), tempdir().unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut peer = Client(tungstenite::accept(listener.accept().unwrap().0).unwrap());
            while let Some(request) = peer.try_receive() {
                if request[0] == "REQ" {
                    let until = request[2]["until"].as_u64();
                    let page = events.iter().filter(|event| event["created_at"].as_u64() <= until);
                    page.take(5).for_each(|event| peer.send(json!(["EVENT", request[1], event])));
                    peer.send(json!(["EOSE", request[1]]));
                } else if request[0] != "CLOSE" {
                    peer.0.send(Message::text(r#"["NOTICE","unknown command"]"#)).unwrap();
                }
            }
        });
        assert_eq!(mirror(data.path(), &url, &Limits::DEFAULT).unwrap().stored, 29);
    });
    assert!(!exported(&data).contains(&events[7]));
}

/// Mirrors a relay that plays `lie`, with a second to spare.
fn mirror_a_liar(lie: impl FnOnce(Client) + Send) -> MirrorError {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, data) = (format!("ws://{}", listener.local_addr().unwrap()), tempdir().unwrap());
    let limits = Limits { mirror_timeout: Some(Duration::from_secs(1)), ..Limits::DEFAULT };
    std::thread::scope(|scope| {
        scope.spawn(|| tungstenite::accept(listener.accept().unwrap().0).map(Client).map(lie).ok());
        mirror(data.path(), &url, &limits).unwrap_err()
    })
}

#[test]
fn a_mirror_gives_up_on_a_message_that_never_ends() {
    let error = mirror_a_liar(|mut peer| {
        let mut fragments = [[1, 0]].into_iter().chain([[0, 0]; 1_500]);
        while fragments.next().is_some_and(|each| peer.0.get_mut().write_all(&each).is_ok()) {
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    assert!(matches!(error, MirrorError::OutOfTime), "{error}");
}

#[test]
fn a_mirror_gives_up_on_a_relay_that_always_has_another_page() {
    let error = mirror_a_liar(|mut peer| {
        let began = Instant::now();
        while let Some(request) = peer.try_receive().filter(|_| began.elapsed().as_secs() < 30) {
            let replies = match request[2]["until"].as_u64() {
                Some(until) if request[0] == "REQ" => {
                    vec![json!(["EVENT", "copy", envelope("a", until, 1)]), json!(["EOSE", "copy"])]
                }
                Some(_) => vec![json!(["NOTICE", "unknown command"])],
                None => vec![],
            };
            replies.iter().for_each(|reply| _ = peer.0.send(Message::text(reply.to_string())));
        }
    });
    assert!(matches!(error, MirrorError::OutOfTime), "{error}");
}

#[test]
fn a_mirror_does_not_hold_a_whole_page_of_junk() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, data) = (format!("ws://{}", listener.local_addr().unwrap()), tempdir().unwrap());
    let junk = Message::text(json!(["EVENT", "copy", "x".repeat(1 << 20)]).to_string());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut peer = tungstenite::accept(listener.accept().unwrap().0).unwrap();
            peer.read().unwrap();
            (0..200).for_each(|_| peer.send(junk.clone()).unwrap());
        });
        let allocated = allocation_counter::measure(|| {
            mirror(data.path(), &url, &Limits::DEFAULT).unwrap_err();
        });
        assert!(allocated.bytes_max < 100 << 20, "{allocated:?}");
    });
}

#[test]
fn a_paused_export_does_not_block_backups() {
    let events = Vec::from_iter((0..100).map(|second| envelope("a", second, 50_000)));
    let (fixture, backups) = (Fixture::open(seeded(&events), Limits::DEFAULT), tempdir().unwrap());
    let data = fixture.data.path();
    std::thread::scope(|scope| {
        let (mut pager, output) = std::io::pipe().unwrap();
        scope.spawn(move || export(data, output).unwrap_err());
        pager.read_exact(&mut [0]).unwrap();
        assert_eq!(folkmoot_relay::backup(data, &backups.path().join("one")).unwrap().stored, 100);
    });
}

#[test]
fn a_running_relay_waits_for_an_export_that_is_slow_to_open_its_pipe() {
    let data = tempfile::tempdir().unwrap();
    let _relay = folkmoot_relay::Relay::start(folkmoot_relay::Config::new(data.path())).unwrap();
    let pipe = data.path().join("export.pipe");
    nix::unistd::mkfifo(&pipe, nix::sys::stat::Mode::S_IRWXU).unwrap();
    std::thread::sleep(std::time::Duration::from_millis(600));
    assert_eq!(std::fs::read(pipe).unwrap(), b"\n");
}
