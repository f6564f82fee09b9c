//! The relay as a watcher, with a mock push service on loopback. The browser tests have Firefox decrypt what it sends.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use base64_simd::URL_SAFE_NO_PAD as BASE64;
use folkmoot_feeds::push::{
    ADDRESS, Body, Gate, Peal, Ring, Signal, Sounding, Stamp, Watch, own_bell, shared_bell,
};
use folkmoot_feeds::{Address, Envelope, Key, WriteProof};
use folkmoot_relay::{Carried, Config, Limits, Order, PushConfig, Relay, Subscription, Watches};
use ring::signature::{ECDSA_P256_SHA256_FIXED, UnparsedPublicKey};
use serde_json::{Value, json};

use crate::client::{Client, PATIENCE, envelope, http, metric, now, wait_until};
use crate::feed_client::keys;

const BO: u8 = 1;
const ANN: u8 = 2;
const HERALD: u8 = 3;
const EPOCH: u8 = 10;
const NEXT_EPOCH: u8 = 11;

/// The generator of P-256, whose secret is 1.
const POINT: &str =
    "BGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU";
const SECRET: &str = "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAE";

/// It answers a path that is a status with that status, and any other with 201.
struct Service {
    address: SocketAddr,
    requests: Receiver<(String, Vec<u8>)>,
}

impl Service {
    fn start() -> Self {
        let (listener, (to_test, requests)) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let to_test = to_test.clone();
                std::thread::spawn(move || Self::serve(&stream, &to_test));
            }
        });
        Self { address, requests }
    }

    fn serve(mut stream: &TcpStream, to_test: &Sender<(String, Vec<u8>)>) -> Option<()> {
        let mut reader = BufReader::new(stream);
        loop {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                reader.read_line(&mut head).ok().filter(|&read| read > 0)?;
            }
            let mut body = vec![0; header(&head, "content-length").parse().ok()?];
            reader.read_exact(&mut body).ok()?;
            let status = head["POST /".len()..].split(' ').next()?.parse().unwrap_or(201);
            let answer =
                format!("HTTP/1.1 {status} So\r\nLocation: /moved\r\nContent-Length: 0\r\n\r\n");
            to_test.send((head, body)).ok()?;
            stream.write_all(answer.as_bytes()).ok()?;
        }
    }

    /// The path of the next request.
    fn next(&self) -> String {
        self.requests.recv_timeout(PATIENCE).unwrap().0.split(' ').nth(1).unwrap().into()
    }

    fn config(&self, data: &Path) -> Config {
        let push = PushConfig { mock: Some(self.address), ..PushConfig::default() };
        Config { push, limits: Limits::UNTHROTTLED, ..Config::new(data) }
    }

    fn watch(&self, member: u8, token: u32, path: &str, delay: u64) -> Value {
        let subscription = json!({
            "endpoint": format!("http://{}{path}", self.address), "p256dh": POINT, "auth": "A".repeat(22),
            "vapidPublic": POINT, "vapidSecret": SECRET,
        });
        let (invites, called, staff, muted, peers, shut) = Default::default();
        let (herald, bells) = (key(HERALD), vec![crowd()]);
        let watch = Watch { version: 1, herald, invites, bells, called, staff, muted, peers, shut };
        let event = signal(member, Some(EPOCH), Body::Watch(watch)).to_string();
        json!({ "call": "watch", "token": format!("{token:032x}"), "delay": delay, "subscription": subscription, "event": event })
    }
}

fn header<'a>(head: &'a str, name: &str) -> &'a str {
    head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")).unwrap_or_default()
}

fn key(number: u8) -> Key {
    Key::from(&keys(number))
}

fn crowd() -> Address {
    shared_bell([9; 16])
}

fn signal(signer: u8, write_key: Option<u8>, body: Body) -> Value {
    addressed(ADDRESS, signer, write_key, body)
}

/// An envelope that is no signal.
fn chat() -> Value {
    let gate = Gate {
        version: 0,
        write_key: key(EPOCH),
        previous: None,
        invites: vec![],
        earlier: vec![],
    };
    addressed(crowd(), ANN, Some(EPOCH), Body::Gate(gate))
}

fn addressed(address: Address, signer: u8, write_key: Option<u8>, body: Body) -> Value {
    let envelope = Envelope {
        ephemeral: true,
        author: key(signer),
        created_at: now(),
        addresses: vec![address],
        write: write_key.map(|it| WriteProof::new(&keys(it), key(signer))),
        bucket: 0,
        content: Signal { community: Address([5; 16]), body }.to_content(),
        signature: None,
    };
    serde_json::from_str(&envelope.signed(&keys(signer)).to_json().unwrap()).unwrap()
}

fn peal(bell: Address, note: u8) -> Peal {
    Peal { bell, note: vec![note; 100] }
}

fn ring(write_key: u8, peal: Peal) -> Value {
    let (stamp, topic) = (Stamp::default(), Address([6; 16]));
    signal(ANN, Some(write_key), Body::Ring(Ring { stamp, topic, herald: None, peals: vec![peal] }))
}

fn ring_for(member: u8, write_key: u8, note: u8) -> Value {
    ring(write_key, peal(own_bell(key(member)), note))
}

/// Gives the notices that came before its `OK`.
fn publish(client: &mut Client, event: &Value) -> Vec<String> {
    client.send(json!(["EVENT", event]));
    let frames = std::iter::repeat_with(|| client.receive());
    let notices = frames.take_while(|frame| *frame != json!(["OK", event["id"], true, ""]));
    notices
        .map(|frame| frame[1].as_str().filter(|_| frame[0] == "NOTICE").unwrap().into())
        .collect()
}

fn call(relay: &Relay, call: &Value) -> u16 {
    let body = call.to_string();
    let request =
        format!("POST /any/push HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    http(&relay.url(), &request)["HTTP/1.1 ".len()..][..3].parse().unwrap()
}

fn start() -> (Service, tempfile::TempDir, Relay) {
    let (service, data) = (Service::start(), tempfile::tempdir().unwrap());
    let relay = Relay::start(service.config(data.path())).unwrap();
    (service, data, relay)
}

#[test]
fn a_ring_becomes_one_authorised_push_and_goes_to_no_reader() {
    let (service, _data, relay) = start();
    let (mut ann, mut reader) = (Client::connect(&relay.url()), Client::connect(&relay.url()));
    let address = ring_for(BO, EPOCH, 0)["tags"][0][1].clone();
    reader.subscribe("rings", &[json!({ "#z": [address, "other"] })]);
    assert_eq!(publish(&mut ann, &chat()), [""; 0]);
    assert_eq!(publish(&mut ann, &ring_for(BO, EPOCH, 0)), ["push: unwatched"]);
    assert_eq!(call(&relay, &service.watch(BO, 1, "/bo", 0)), 204);
    assert_eq!(publish(&mut ann, &chat()), ["push: watched"]);
    // The answer is the same whether or not this member watches.
    assert_eq!(publish(&mut ann, &ring_for(9, EPOCH, 1)), [""; 0]);
    assert_eq!(publish(&mut ann, &ring_for(BO, EPOCH, 1)), [""; 0]);

    let (head, body) = service.requests.recv_timeout(PATIENCE).unwrap();
    assert!(head.starts_with("POST /bo ") && header(&head, "content-encoding") == "aes128gcm");
    assert!(!body.windows(8).any(|part| part == [1; 8]));
    let vapid = header(&head, "authorization").strip_prefix("vapid t=").unwrap();
    let (signed, signature) = vapid.strip_suffix(POINT).unwrap().rsplit_once('.').unwrap();
    let decode = |text: &str| BASE64.decode_to_vec(text.trim_end_matches(", k=")).unwrap();
    let signer = UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, decode(POINT));
    signer.verify(signed.as_bytes(), &decode(signature)).unwrap();
    let claims: Value = serde_json::from_slice(&decode(signed.split_once('.').unwrap().1)).unwrap();
    assert_eq!(claims["aud"], format!("http://{}", service.address));
    assert!((now()..now() + 86_400).contains(&claims["exp"].as_u64().unwrap()));

    let other = envelope("other", now(), 1);
    publish(&mut ann, &other);
    assert_eq!(reader.receive()[2], other);
}

#[test]
fn watches_and_gates_outlast_a_restart_and_a_damaged_file() {
    let (service, data, relay) = start();
    for (member, path) in [(BO, "/bo"), (7, "/damaged"), (8, "/ended"), (9, "/last")] {
        assert_eq!(call(&relay, &service.watch(member, member.into(), path, 0)), 204);
    }
    assert_eq!(call(&relay, &json!({ "call": "unwatch", "token": format!("{:032x}", 8) })), 204);
    let (write_key, previous) = (key(NEXT_EPOCH), None);
    let gate = Gate { version: 2, write_key, previous, invites: vec![], earlier: vec![] };
    let mut ann = Client::connect(&relay.url());
    publish(&mut ann, &signal(HERALD, None, Body::Gate(gate)));
    publish(&mut ann, &ring_for(BO, NEXT_EPOCH, 0));
    assert_eq!(service.next(), "/bo");
    relay.stop();
    std::fs::write(data.path().join(format!("watches/watch-{:032x}", 7)), "damaged").unwrap();

    let relay = Relay::start(service.config(data.path())).unwrap();
    let mut ann = Client::connect(&relay.url());
    assert_eq!(publish(&mut ann, &ring_for(BO, EPOCH, 1)), ["push: watched"]);
    [7, 8, 9]
        .into_iter()
        .for_each(|member| _ = publish(&mut ann, &ring_for(member, NEXT_EPOCH, 2)));
    assert_eq!(service.next(), "/last");
    wait_until("it is counted", || metric(&relay.url(), "pushes_total") == 1);
    assert_eq!(metric(&relay.url(), "watches"), 2);
    assert!(service.requests.try_recv().is_err());
}

#[test]
fn a_hushed_ring_is_not_sent_and_another_is() {
    let (service, _data, relay) = start();
    let (mut ann, hushed) = (Client::connect(&relay.url()), peal(crowd(), 1));
    for (token, path, delay) in [(1, "/hushed", 0), (2, "/late", 1)] {
        assert_eq!(call(&relay, &service.watch(BO, token, path, delay)), 204);
    }
    let id = Sounding { ringer: key(ANN), peal: hushed.clone() }.id();
    let hush = |token: u32| {
        let (token, ring) = (format!("{token:032x}"), format!("{:032x}", u128::from_be_bytes(id)));
        call(&relay, &json!({ "call": "hush", "token": token, "ring": ring, "worth": "good" }))
    };
    assert_eq!([hush(1), hush(3)], [204, 404]);
    publish(&mut ann, &ring(EPOCH, hushed));
    assert_eq!(service.next(), "/late");
}

#[test]
fn no_redirect_is_followed_and_a_subscription_that_is_gone_ends_its_watch() {
    let (service, _data, relay) = start();
    for status in [307, 410, 500] {
        assert_eq!(call(&relay, &service.watch(BO, status, &format!("/{status}"), 0)), 204);
    }
    publish(&mut Client::connect(&relay.url()), &ring_for(BO, EPOCH, 0));
    wait_until("all are answered", || {
        metric(&relay.url(), "failed_pushes_total") == 2 && metric(&relay.url(), "watches") == 2
    });
    assert_eq!(service.requests.try_iter().count(), 3);
}

#[test]
fn one_ring_reaches_a_crowd() {
    const CROWD: u32 = 200;
    let (service, _data, relay) = start();
    let mut watch = service.watch(BO, 0, "/one", 0);
    for token in 0..CROWD {
        watch["token"] = json!(format!("{token:032x}"));
        assert_eq!(call(&relay, &watch), 204);
    }
    publish(&mut Client::connect(&relay.url()), &ring(EPOCH, peal(crowd(), 0)));
    wait_until("all have it", || metric(&relay.url(), "pushes_total") == u64::from(CROWD));
}

/// An address may spend 50,000 a second.
#[test]
fn a_ring_for_many_watches_of_one_member_uses_up_its_senders_second_and_one_for_a_crowd_does_not() {
    let opened = |json: &str| Envelope::from_json(json).unwrap().1;
    let (mut watches, at) = (Watches::default(), Duration::from_secs(now()));
    let watch = opened(Service::start().watch(BO, 0, "/bo", 0)["event"].as_str().unwrap());
    let order = Order::new(&watch, Subscription::default(), Duration::ZERO, at).unwrap();
    (0..50).for_each(|token| watches.watch([token; 16], order.clone()));
    let rings = [ring_for(BO, EPOCH, 0), ring(EPOCH, peal(crowd(), 0))];
    let rings = rings.map(|ring| opened(&ring.to_string()));
    let [own, shared] = rings.map(|ring| watches.take(&ring, Signal::of(&ring).unwrap(), at));
    assert!(own >= 50_000 && shared <= 50, "{own} {shared}");
}

#[test]
fn a_bad_watch_is_refused() {
    let (service, _data, relay) = start();
    let (sound, other) = (service.watch(BO, 1, "/bo", 0), Service::start());
    let with = |pointer: &str, value: Value| {
        let mut watch = sound.clone();
        *watch.pointer_mut(pointer).unwrap() = value;
        call(&relay, &watch)
    };
    assert_eq!(call(&relay, &other.watch(BO, 1, "/bo", 0)), 403);
    let (mut forged, mut spying): (Value, _) =
        (serde_json::from_str(sound["event"].as_str().unwrap()).unwrap(), sound.clone());
    forged["sig"] = ring_for(BO, EPOCH, 0)["sig"].take();
    let (invites, called, staff, muted, peers, shut) = Default::default();
    let (herald, bells) = (key(HERALD), vec![own_bell(key(BO))]);
    let watch = Watch { version: 1, herald, invites, bells, called, staff, muted, peers, shut };
    spying["event"] = json!(signal(ANN, Some(EPOCH), Body::Watch(watch)).to_string());
    assert_eq!(call(&relay, &spying), 400);
    for (pointer, value) in [
        ("/event", json!(forged.to_string())),
        ("/event", json!(ring_for(BO, EPOCH, 0).to_string())),
        ("/token", json!("../../manifest")),
        ("/delay", json!(u64::MAX)),
        ("/subscription/p256dh", json!(POINT.replace('G', "H"))),
        ("/subscription/auth", json!("AAAA")),
        ("/subscription/vapidSecret", json!("B".repeat(42) + "A")),
        ("/subscription/vapidPublic", json!(format!("{POINT}\r\nHost: other"))),
    ] {
        assert_eq!(with(pointer, value), 400, "{pointer}");
    }
    assert_eq!(metric(&relay.url(), "watches"), 0);
}

#[test]
fn the_operator_decides_who_may_watch_and_how_many() {
    let service = Service::start();
    let statuses = |change: fn(&mut Config)| {
        let data = tempfile::tempdir().unwrap();
        let mut config = service.config(data.path());
        change(&mut config);
        let relay = Relay::start(config).unwrap();
        let document =
            http(&relay.url(), "GET / HTTP/1.1\r\nAccept: application/nostr+json\r\n\r\n");
        let statuses = [1, 2, 1].map(|token| call(&relay, &service.watch(BO, token, "/bo", 0)));
        (statuses, document.contains("\"push\""))
    };
    assert_eq!(statuses(|config| config.push.watch_bytes = 5_000), ([204, 507, 204], true));
    assert_eq!(statuses(|config| config.push.watch_bytes = 0), ([403; 3], false));
    // No ring is sent, so nothing is pushed anywhere.
    assert_eq!(statuses(|config| config.push.mock = None), ([403; 3], true));
    let carry = |config: &mut Config| {
        config.carried = vec![Carried { owner: key(20), staff: vec![], share_bytes: 1 << 20 }];
    };
    assert_eq!(statuses(carry), ([403; 3], true));
}
