//! A blocking Nostr client for tests. Its events are signed by another implementation than ours.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use nostr::{EventBuilder, Keys, Kind, Tag, Timestamp};
use serde_json::{Value, json};
use tungstenite::{Message, WebSocket};

pub const PATIENCE: Duration = Duration::from_secs(60);

pub fn now() -> u64 {
    Timestamp::now().as_secs()
}

pub fn sign(keys: &Keys, kind: u16, at: u64, tags: &[[&str; 2]], content: &str) -> Value {
    let builder = EventBuilder::new(Kind::from(kind), content)
        .tags(tags.iter().map(|tag| Tag::parse(*tag).unwrap()))
        .custom_created_at(Timestamp::from_secs(at));
    json!(builder.sign_with_keys(keys).unwrap())
}

/// An event as Folkmoot sends them: from a throwaway key to an address.
pub fn envelope(address: &str, at: u64, content_bytes: usize) -> Value {
    sign(&Keys::generate(), 4747, at, &[["z", address]], &"x".repeat(content_bytes))
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn dial(url: &str) -> TcpStream {
    let stream = TcpStream::connect(url.trim_start_matches("ws://")).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

/// The whole response, headers included.
pub fn http(url: &str, request: &str) -> String {
    let (mut stream, mut response) = (dial(url), String::new());
    stream.write_all(request.as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

pub fn metric(url: &str, name: &str) -> u64 {
    let page = http(url, "GET /metrics HTTP/1.1\r\n\r\n");
    let prefix = format!("moot_relay_{name} ");
    page.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

pub struct Client(pub WebSocket<TcpStream>);

impl Client {
    pub fn connect(url: &str) -> Self {
        Self(tungstenite::client(url, dial(url)).unwrap().0)
    }

    pub fn send(&mut self, message: Value) {
        self.0.send(Message::text(message.to_string())).unwrap();
    }

    /// `None` once the connection has ended. Silence is a failure.
    pub fn try_receive(&mut self) -> Option<Value> {
        match self.0.read() {
            Ok(Message::Text(text)) => Some(serde_json::from_str(&text).unwrap()),
            Err(tungstenite::Error::Io(error))
                if error.kind() == std::io::ErrorKind::WouldBlock =>
            {
                panic!("the relay went silent")
            }
            _ => None,
        }
    }

    pub fn receive(&mut self) -> Value {
        self.try_receive().expect("the connection ended")
    }

    /// `Ok` or `Err` as the relay says, with its reason.
    pub fn publish(&mut self, event: &Value) -> Result<String, String> {
        self.send(json!(["EVENT", event]));
        let reply = self.receive();
        assert_eq!((&reply[0], &reply[1]), (&json!("OK"), &event["id"]), "{reply}");
        let reason = reply[3].as_str().unwrap().to_owned();
        if reply[2] == true { Ok(reason) } else { Err(reason) }
    }

    pub fn publish_all(&mut self, events: &[Value]) {
        for window in events.chunks(500) {
            window.iter().for_each(|event| self.send(json!(["EVENT", event])));
            for reply in window.iter().map(|_| self.receive()) {
                assert!(reply[0] == "OK" && reply[2] == true, "{reply}");
            }
        }
    }

    /// Leaves the subscription open, and returns the frames before its EOSE.
    pub fn subscribe(&mut self, name: &str, filters: &[Value]) -> Vec<Value> {
        self.send([json!("REQ"), json!(name)].iter().chain(filters).cloned().collect());
        let frames = std::iter::repeat_with(|| self.receive());
        let frames = frames.take_while(|frame| *frame != json!(["EOSE", name]));
        frames.inspect(|frame| assert!(frame[0] != "CLOSED", "{frame}")).collect()
    }

    pub fn query(&mut self, filter: Value) -> Vec<Value> {
        let frames = self.subscribe("query", &[filter]);
        self.send(json!(["CLOSE", "query"]));
        frames.into_iter().map(|mut frame| frame[2].take()).collect()
    }
}
