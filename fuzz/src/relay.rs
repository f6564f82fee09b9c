//! Our relay, in this process and behind a real socket. A panic on any of its threads ends the fuzzer.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use folkmoot_feeds::{
    Address, Envelope, Filter, Form, Key, Priority, Range, Reply, Request, ShortId, Start,
    WriteKey, decode, encode,
};
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_relay::{Config, Limits, Relay};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use socket2::SockRef;
use tempfile::TempDir;
use tungstenite::{Message, WebSocket};

use crate::Target;
use crate::session::key;

/// A relay that says nothing for this long has hung.
const PATIENCE: Duration = Duration::from_secs(50);
/// How long to wait for a relay that may rightly be waiting for the rest of a frame.
const SHORT_WAIT: Duration = Duration::from_millis(20);
/// Enough that a reconciliation splits its ranges.
const STORED_EVENTS: u64 = 80;
const PAGE: usize = 20;
/// So that half of the envelopes are only on disk.
const FEED_MEMORY_BYTES: usize = 25_000;

pub static RELAY: LazyLock<(Relay, TempDir)> = LazyLock::new(|| {
    let data = tempfile::tempdir().unwrap();
    let limits = Limits {
        max_results_per_query: PAGE,
        feed_memory_bytes: FEED_MEMORY_BYTES,
        ..Limits::UNTHROTTLED
    };
    let config = Config {
        limits,
        batch_delay: Duration::ZERO,
        client_address_header: Some("x-forwarded-for".into()),
        ..Config::new(data.path())
    };
    let relay = Relay::start(config).unwrap();
    let mut socket = connect(&relay);
    for date in 0..STORED_EVENTS {
        let event = signed(&event(1, date / 2, json!([["z", date.to_string()]]))).unwrap();
        for event in [event, envelope(date)] {
            socket.send(Message::text(format!(r#"["EVENT",{event}]"#))).unwrap();
            assert_eq!(receive(&mut socket)[2], true);
        }
    }
    (relay, data)
});

/// Each line of the input is a message. Events are given the right id and signature, if they are JSON.
pub const MESSAGES: Target = Target {
    name: "relay_messages",
    run: |input| {
        let sign = |line: &str| {
            let event = signed(line.strip_prefix(r#"["EVENT","#)?.strip_suffix(']')?)?;
            Some(format!(r#"["EVENT",{event}]"#))
        };
        let lines = str::from_utf8(input).ok()?.lines();
        let replies = exchange(lines.map(|line| sign(line).unwrap_or_else(|| line.into())));
        let refused = |reply: &Value| reply[0] == "NOTICE" || reply[0] == "CLOSED";
        (!replies.iter().any(refused)).then_some(())
    },
    seeds: || {
        let (author, id) = (key(0).public(), "ab".repeat(32));
        let publish = |kind, tags| format!(r#"["EVENT",{}]"#, event(kind, 50, tags));
        let filters = [
            json!({ "#z": ["a", "1"], "kinds": [1, 4747], "since": 1, "until": 99, "limit": 3 }),
            json!({ "authors": [author] }),
            json!({ "ids": [id] }),
        ];
        let events = [
            publish(4747, json!([["z", "a"]])),
            publish(20_000, json!([["z", "a"]])),
            publish(30_000, json!([["d", "slot"]])),
            publish(5, json!([["e", id], ["a", format!("30000:{author}:slot")]])),
        ];
        let seed = |(filter, event)| {
            let (open, close) = (json!(["REQ", "s", filter]), json!(["CLOSE", "s"]));
            format!("{open}\n{event}\n{close}").into_bytes()
        };
        let sync = br#"["NEG-OPEN","n",{"limit":9},"6100000200"]
["NEG-CLOSE","n"]"#;
        filters.iter().cycle().zip(events).map(seed).chain([sync.into()]).collect()
    },
};

/// The input is one message of the feeds extension.
pub const RECORDS: Target = Target {
    name: "relay_records",
    run: |input| {
        let requests: Result<Vec<Request>, _> = decode(input).collect();
        let asked = requests.iter().flatten().filter_map(|request| match *request {
            Request::Fetch { request, .. }
            | Request::List { request, .. }
            | Request::Sync { request, .. } => Some(request),
            Request::Open { .. } | Request::Close { .. } | Request::Alert { .. } => None,
            Request::Authors { .. } | Request::Define { .. } | Request::Defer { .. } => None,
        });
        let (mut socket, mut unanswered) = (connect(&RELAY.0), Vec::from_iter(asked));
        socket.send(Message::binary(input.to_vec())).ok()?;
        socket.send(Message::Ping(Vec::new().into())).ok()?;
        let mut has_read_all = false;
        while !has_read_all || !unanswered.is_empty() {
            let records = match socket.read().expect("the relay answers") {
                Message::Binary(records) => records,
                Message::Ping(_) => continue,
                Message::Pong(_) => {
                    has_read_all = true;
                    continue;
                }
                _ => return None,
            };
            for reply in decode(&records).map(|reply| reply.expect("replies are well formed")) {
                let (number, is_answer) = match reply {
                    Reply::End { request, .. } | Reply::Synced { request, .. } => (request, true),
                    Reply::Refused { number, .. } => (number, false),
                    Reply::Wanted { .. } => return None,
                    _ => continue,
                };
                // A refusal may be of a feed, whose number a request uses afterwards.
                match unanswered.iter().position(|&request| request == number) {
                    Some(place) if is_answer || !opens(&requests, number) => {
                        _ = unanswered.remove(place)
                    }
                    Some(_) => return None,
                    None => assert!(!is_answer, "{reply:?} answers nothing"),
                }
            }
        }
        assert!(requests.is_ok(), "a malformed message did not end the connection");
        Some(())
    },
    seeds: || {
        let (priority, form) = (Priority::Chat, Form { whole_below: 9, signatures: true });
        let all = Filter::at([Address([0; 16]), Address([1; 16])]);
        let write_keys = [(Key([2; 32]), WriteKey::ClosedBy(Address([1; 16])))].into();
        let narrow = Filter {
            authors: [Key([3; 32])].into(),
            write_keys,
            since: 1,
            until: Some(9),
            ..all.clone()
        };
        let ranges = [Range::Offsets { from: 1, to: 99 }, Range::Dates { after: None }];
        let stored = Envelope::from_json(&envelope(0)).expect("it is an envelope").0.short();
        let seed = |(filter, range): (Filter, Range)| {
            let (start, ids, mut message) =
                (Start::Beginning, vec![stored, ShortId([0; 12])], vec![]);
            let requests = [
                Request::Open {
                    feed: 0,
                    priority,
                    form,
                    interval_ms: 10,
                    start,
                    filter: filter.clone(),
                },
                Request::List { request: 1, priority, form, limit: 7, range, filter },
                Request::Fetch { request: 2, priority, signatures: false, ids },
                Request::Sync { request: 3, priority },
                Request::Close { feed: 4 },
            ];
            requests.iter().for_each(|request| encode(request, &mut message));
            message
        };
        [all.clone(), all, narrow].into_iter().zip(ranges.into_iter().cycle()).map(seed).collect()
    },
};

fn opens<E>(requests: &Result<Vec<Request>, E>, number: u32) -> bool {
    let is_it =
        |request: &Request| matches!(request, Request::Open { feed, .. } if *feed == number);
    requests.iter().flatten().any(is_it)
}

/// A signed event that feeds carry.
fn envelope(number: u64) -> String {
    let tags =
        json!([["z", Address([(number % 2) as u8; 16]).to_tag()], ["y", format!("{number:02x}")]]);
    signed(&event(4747, number / 4, tags).replace(r#""content":"x""#, r#""content":"eA==""#))
        .unwrap()
}

/// The input is a NIP-77 message, which is sent to open a reconciliation and again to continue it.
pub const NEGENTROPY: Target = Target {
    name: "relay_negentropy",
    run: |input| {
        static SOCKET: LazyLock<Mutex<WebSocket<Peer>>> =
            LazyLock::new(|| connect(&RELAY.0).into());
        let (mut socket, message) = (SOCKET.lock().unwrap(), hex::encode(input));
        let open = json!(["NEG-OPEN", "n", { "kinds": [1], "until": STORED_EVENTS }, message]);
        for request in [open, json!(["NEG-MSG", "n", message])] {
            socket.send(Message::text(request.to_string())).unwrap();
            (receive(&mut socket)[0] == "NEG-MSG").then_some(())?;
        }
        Some(())
    },
    seeds: || {
        let skip_then_fingerprint = format!("610a01ab00000001{}", "11".repeat(16));
        let list = format!("6100000201{}", "22".repeat(32));
        [skip_then_fingerprint, list].map(|text| hex::decode(text).unwrap()).into()
    },
};

/// The input is all that a peer writes: an HTTP request, and after an upgrade WebSocket frames.
pub const SOCKET: Target = Target {
    name: "relay_socket",
    run: |input| {
        // Whatever the input leaves unfinished, these bytes usually end it with an error.
        let ending = [b"\r\n\r\n".as_slice(), &[0xff; 256]].concat();
        let mut stream = dial(&RELAY.0);
        stream.write_all(&[input, &ending].concat()).ok()?;
        let mut status = [0; "HTTP/1.1 200".len()];
        if let Err(error) = stream.read_exact(&mut status) {
            assert_ne!(error.kind(), ErrorKind::WouldBlock, "the relay has hung");
            return None;
        }
        assert!(status.starts_with(b"HTTP/1.1 "));
        stream.0.set_read_timeout(Some(SHORT_WAIT)).unwrap();
        // The relay may close the connection, reset it or keep it open.
        while stream.read(&mut [0; 4096]).is_ok_and(|length| length > 0) {}
        (status.ends_with(b"200") || status.ends_with(b"101")).then_some(())
    },
    seeds: || {
        let upgrade = "GET / HTTP/1.1\r\nUpgrade: websocket\r\nSec-WebSocket-Key: a\r\n\
                       Sec-WebSocket-Version: 13\r\nX-Forwarded-For: 10.0.0.1, ::1\r\n\r\n";
        // With a mask of zeros the fuzzer can read and change the text.
        let frame = |first: u8, text: &str| {
            [&[first, 0x80 | text.len() as u8, 0, 0, 0, 0], text.as_bytes()].concat()
        };
        let (start, ping, rest) =
            (frame(0x01, r#"["REQ","#), frame(0x89, "p"), frame(0x80, r#""s",{}]"#));
        vec![
            [upgrade.into(), start, ping, rest, frame(0x88, "")].concat(),
            b"GET / HTTP/1.1\r\nAccept: application/nostr+json\r\n\r\n".into(),
            b"GET /metrics HTTP/1.1\r\n\r\n".into(),
            b"OPTIONS / HTTP/1.1\r\n\r\n".into(),
        ]
    },
};

fn event(kind: u16, date: u64, tags: Value) -> String {
    let (id, sig) = ("0".repeat(64), "0".repeat(128));
    let event = json!({
        "id": id, "pubkey": key(0).public(), "created_at": date, "kind": kind, "tags": tags, "content": "x", "sig": sig,
    });
    event.to_string()
}

/// Gives an event the right key, id and signature, and leaves the rest of its text as it is.
pub fn signed(json: &str) -> Option<String> {
    static SIGNER: LazyLock<SecretKey> = LazyLock::new(|| key(0));
    let (event, author) = (serde_json::from_str::<Value>(json).ok()?, SIGNER.public().to_string());
    let preimage =
        json!([0, author, event["created_at"], event["kind"], event["tags"], event["content"]]);
    let id: [u8; 32] = Sha256::digest(preimage.to_string()).into();
    let mut json = json.to_owned();
    let values = [hex::encode(id), author, hex::encode(SIGNER.sign(&id))];
    for (field, value) in ["id", "pubkey", "sig"].into_iter().zip(values) {
        let old = format!(r#""{field}":"{}""#, event[field].as_str()?);
        json = json.replacen(&old, &format!(r#""{field}":"{value}""#), 1);
    }
    Some(json)
}

/// Sends `messages`, and then a query that the relay must still answer. Returns what came before that answer.
pub fn exchange(messages: impl Iterator<Item = String>) -> Vec<Value> {
    const LAST: &str = "the fuzzer's last query";
    let mut socket = connect(&RELAY.0);
    for message in messages.chain([json!(["REQ", LAST, { "ids": [] }]).to_string()]) {
        socket.write(Message::text(message)).unwrap();
    }
    socket.flush().unwrap();
    std::iter::repeat_with(|| receive(&mut socket)).take_while(|reply| reply[1] != LAST).collect()
}

fn receive(socket: &mut WebSocket<Peer>) -> Value {
    let frame = socket.read().expect("the relay answers").into_text().unwrap();
    serde_json::from_str(&frame).expect("the relay sends only JSON")
}

pub fn connect(relay: &Relay) -> WebSocket<Peer> {
    tungstenite::client(relay.url(), dial(relay)).expect("the relay takes connections").0
}

fn dial(relay: &Relay) -> Peer {
    let stream = TcpStream::connect(relay.address()).unwrap();
    stream.set_nodelay(true).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    // Closing with a reset frees the port at once. Thousands of connections a second would otherwise use them all.
    SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap();
    Peer(stream)
}

/// A socket that reads on when the fuzzer's timer interrupts it.
pub struct Peer(TcpStream);

impl Read for Peer {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => return result,
            }
        }
    }
}

impl Write for Peer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}
