//! What reverse proxies and load balancers expect of a server behind them.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use folkmoot_feeds::{Reply, Start, decode, encode};
use folkmoot_relay::{Config, Limits, Relay};
use tungstenite::Message;
use tungstenite::client::IntoClientRequest;

use crate::Fixture;
use crate::client::{Client, dial, http};
use crate::feed_client::{Draft, WHOLE, at, json, open};

#[test]
fn a_forwarded_address_is_read_however_the_proxy_writes_it() {
    let data = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config {
        client_address_header: Some("Forwarded".into()),
        limits: Limits { connections_per_client: Some(1), ..Limits::DEFAULT },
        ..Config::new(data.path())
    });
    let url = relay.as_ref().unwrap().url();
    let connect = |from: &str| {
        let mut request = url.as_str().into_client_request().unwrap();
        request.headers_mut().insert("forwarded", from.parse().unwrap());
        tungstenite::client(request, dial(&url)).ok()
    };
    let _seated = ["192.0.2.1", "2001:db8::1"].map(|from| connect(from).unwrap());
    for from in [
        "192.0.2.1:4711",
        "[2001:db8::1]:4711",
        "for=192.0.2.1",
        "for=192.0.2.9, proto=https;For=\"192.0.2.1:80\";by=192.0.2.8",
        "for=\"[2001:db8::1]\"",
    ] {
        assert!(connect(from).is_none(), "{from} got a second connection");
    }
}

#[test]
fn a_health_check_may_use_head_or_a_query() {
    let fixture = Fixture::new();
    let response = http(&fixture.url(), "HEAD / HTTP/1.1\r\n\r\n");
    assert!(response.starts_with("HTTP/1.1 200") && response.ends_with("\r\n\r\n"), "{response}");
    let metrics = http(&fixture.url(), "GET /metrics?format=text HTTP/1.1\r\n\r\n");
    assert!(metrics.contains("moot_relay_refusing_events"), "{metrics}");
}

#[test]
fn a_silent_connection_is_pinged_again_and_again() {
    let fixture =
        Fixture::with(Limits { ping_after: Duration::from_millis(100), ..Limits::DEFAULT });
    let (mut socket, _) = tungstenite::client(fixture.url(), dial(&fixture.url())).unwrap();
    assert!((0..2).all(|_| socket.read().unwrap().is_ping()));
}

#[test]
fn allowing_the_proxys_address_to_mirror_does_not_open_the_relay_to_all() {
    let fixture = Fixture::new();
    for (header, answer) in [("x-forwarded-for", "CLOSED"), ("via", "CLOSED"), ("x-other", "EOSE")]
    {
        let mut request = fixture.url().into_client_request().unwrap();
        request.headers_mut().insert(header, "192.0.2.1".parse().unwrap());
        let mut client = Client(tungstenite::client(request, dial(&fixture.url())).unwrap().0);
        client.send(serde_json::json!(["REQ", "all", { "kinds": [4747] }]));
        assert_eq!(client.receive()[0], answer);
    }
}

/// Gives the client's end of a proxy that takes all that the relay sends, however little the client reads.
fn eager_proxy(url: &str) -> TcpStream {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = dial(&listener.local_addr().unwrap().to_string());
    let (mut near, mut far) = (listener.accept().unwrap().0, dial(url));
    let (mut requests, mut relay) = (near.try_clone().unwrap(), far.try_clone().unwrap());
    let (queue, queued) = std::sync::mpsc::channel::<Vec<u8>>();
    std::thread::spawn(move || std::io::copy(&mut requests, &mut relay));
    std::thread::spawn(move || queued.iter().try_for_each(|bytes| near.write_all(&bytes)));
    std::thread::spawn(move || {
        let mut buffer = [0; 1 << 16];
        while let Ok(length @ 1..) = far.read(&mut buffer) {
            _ = queue.send(buffer[..length].into());
        }
    });
    client
}

#[test]
fn a_proxy_does_not_queue_chat_ahead_of_what_is_urgent() {
    let fixture = Fixture::new();
    let mut request = fixture.url().into_client_request().unwrap();
    request.headers_mut().insert("x-forwarded-for", "192.0.2.1".parse().unwrap());
    let mut member = Client(tungstenite::client(request, eager_proxy(&fixture.url())).unwrap().0);
    let mut opening = vec![];
    encode(&open(1, WHOLE, Start::Continue, at(1)), &mut opening);
    member.0.send(Message::binary(opening)).unwrap();
    while !member.0.read().unwrap().is_binary() {}

    let chat = Draft { bytes: 10_000, ..Draft::at(1) }.times(100);
    chat.chunks(5)
        .for_each(|some| fixture.connect().publish_all(&Vec::from_iter(some.iter().map(json))));
    member.send(serde_json::json!(["REQ", "urgent", { "limit": 0 }]));
    let (mut received, mut ahead, mut is_through) = (0, None, false);
    while ahead.is_none() || !is_through {
        match member.0.read().unwrap() {
            Message::Text(_) => ahead = Some(received),
            Message::Binary(records) => {
                for record in decode::<Reply>(&records).map(Result::unwrap) {
                    received += usize::from(matches!(record, Reply::Event { .. }));
                    is_through |= received == chat.len() || matches!(record, Reply::Skipped { .. });
                }
            }
            _ => {}
        }
    }
    // The largest window holds fourteen.
    assert!(ahead < Some(30), "{ahead:?}");
}
