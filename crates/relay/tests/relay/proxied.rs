//! What reverse proxies and load balancers expect of a server behind them.

use std::time::Duration;

use folkmoot_relay::{Config, Limits, Relay};
use tungstenite::client::IntoClientRequest;

use crate::Fixture;
use crate::client::{Client, dial, http};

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
