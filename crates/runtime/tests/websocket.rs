//! The connector against a server that frames its messages in awkward ways.

use std::future::poll_fn;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use folkmoot_runtime::client::{self, RelayInfo};
use folkmoot_runtime::driver::{Connector, Inbound, Transport, WebSocket, WebSockets};
use tungstenite::Message;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

type Server = tungstenite::WebSocket<TcpStream>;

/// Answers the request for its NIP-11 document with `info`, and gives the WebSocket to `serve`.
async fn connect(info: &'static str, serve: fn(Server)) -> (WebSocket, RelayInfo, JoinHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    let server = thread::spawn(move || {
        let mut socket = None;
        for mut stream in listener.incoming().take(2).map(Result::unwrap) {
            let mut request = [0; 1024];
            stream.set_nodelay(true).unwrap();
            stream.peek(&mut request).unwrap();
            if String::from_utf8_lossy(&request).contains("application/nostr+json") {
                assert!(stream.read(&mut request).unwrap() > 0);
                stream.write_all(info.as_bytes()).unwrap();
            } else {
                socket = Some(tungstenite::accept(stream).unwrap());
            }
        }
        serve(socket.unwrap());
    });
    let (socket, info) = WebSockets::default().connect(&url).await.unwrap();
    (socket, info, server)
}

async fn next(socket: &mut WebSocket) -> std::io::Result<String> {
    loop {
        match poll_fn(|cx| socket.poll_frame(cx)).await? {
            Inbound::Text(text) => return Ok(text.to_string()),
            Inbound::Binary(_) => panic!("the server sends only text"),
            Inbound::Control(_) => {}
        }
    }
}

fn texts() -> impl Iterator<Item = String> {
    let sizes = [0, 1, 125, 126, 5_000, 3, 65_535, 65_536, 7, 100_000, 4_096, 2].into_iter();
    sizes.cycle().zip('a'..='z').map(|(size, letter)| letter.to_string().repeat(size))
}

/// Buffers are replaced between large frames, which must never happen while part of the next is in them.
#[tokio::test]
async fn frames_survive_being_cut_anywhere_and_mixed_with_pings() {
    let (mut socket, _, server) = connect("", |mut server| {
        let mut bytes = Vec::new();
        for (number, text) in texts().enumerate() {
            let (head, tail) = text.split_at(text.len() / 2);
            let part =
                |text: &str, data, last| Frame::message(text.to_owned(), OpCode::Data(data), last);
            let frames = match number {
                ..20 => vec![part(&text, Data::Text, true)],
                _ => vec![
                    part(head, Data::Text, false),
                    Frame::ping("?"),
                    part(tail, Data::Continue, true),
                ],
            };
            for frame in frames {
                frame.format(&mut bytes).unwrap();
                // Everything but a few bytes, so that each frame is read with the start of the next.
                let sent = bytes.len().saturating_sub([60, 1, 2, 0, 3][number % 5]);
                server.get_mut().write_all(&Vec::from_iter(bytes.drain(..sent))).unwrap();
                thread::sleep(Duration::from_millis(5));
            }
        }
        server.get_mut().write_all(&bytes).unwrap();
        assert_eq!(server.read().unwrap(), Message::Pong("?".into()));
        server.close(None).unwrap();
        while server.read().is_ok() {}
    })
    .await;
    for text in texts() {
        assert!(next(&mut socket).await.unwrap() == text);
    }
    assert!(next(&mut socket).await.is_err());
    drop(socket);
    server.join().unwrap();
}

#[tokio::test]
async fn what_a_slow_relay_has_yet_to_take_is_kept_in_order() {
    let (mut socket, _, server) = connect("", |mut server| {
        thread::sleep(Duration::from_millis(200));
        for number in 0..300 {
            assert!(server.read().unwrap().to_text().unwrap() == format!("{number:60000}"));
        }
    })
    .await;
    for number in 0..300 {
        socket.send(client::Frame::Text(format!("{number:60000}").into())).unwrap();
    }
    poll_fn(|cx| socket.poll_flush(cx)).await.unwrap();
    server.join().unwrap();
}

#[tokio::test]
async fn a_relay_cannot_make_either_buffer_grow_without_end() {
    let (mut socket, ..) =
        connect("", |mut server| _ = server.send("x".repeat(300_000).into())).await;
    assert!(next(&mut socket).await.is_err());

    let (mut socket, ..) = connect("", |_unread| {
        loop {
            thread::park()
        }
    })
    .await;
    let frame = client::Frame::Text("x".repeat(60_000).into());
    assert!((0..2_000).any(|_| socket.send(frame.clone()).is_err()));
}

#[tokio::test]
async fn the_relays_limits_and_clock_come_with_the_connection() {
    let answer = "HTTP/1.1 200 OK\r\nDate: Fri, 01 Jan 2027 00:00:00 GMT\r\nTransfer-Encoding: chunked\r\n\r\n\
                  1f\r\n{\"limitation\":{\"max_limit\":77}}\r\n0\r\n\r\n";
    let (_, info, _) = connect(answer, drop).await;
    assert_eq!(info.features.max_limit, Some(77));
    assert!((1_798_761_600_000..1_798_761_660_000).contains(&info.unix_ms.unwrap()));
    assert_eq!(connect("not HTTP at all\r\n\r\n", drop).await.1, RelayInfo::default());
}

#[tokio::test]
async fn so_does_the_date_of_our_relays_store() {
    let data = tempfile::tempdir().unwrap();
    let relay = folkmoot_relay::Relay::start(folkmoot_relay::Config::new(data.path())).unwrap();
    let (_, info) = WebSockets::default().connect(&relay.url()).await.unwrap();
    assert!(info.features.store.unwrap().created_at.abs_diff(info.unix_ms.unwrap() / 1000) < 60);
}

/// Without feeds a relay has to send everything whole, which is the last thing that an overloaded one needs.
#[tokio::test]
async fn a_relay_that_is_slow_to_connect_is_not_taken_for_one_without_feeds() {
    const DOCUMENT: &str = "HTTP/1.1 200 OK\r\n\r\n{\"supported_extensions\":[\"feeds\"]}";
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    let server = thread::spawn(move || {
        thread::sleep(std::time::Duration::from_secs(4));
        for mut stream in listener.incoming().take(2).map(Result::unwrap) {
            let mut request = [0; 1024];
            stream.peek(&mut request).unwrap();
            if String::from_utf8_lossy(&request).contains("application/nostr+json") {
                assert!(stream.read(&mut request).unwrap() > 0);
                stream.write_all(DOCUMENT.as_bytes()).unwrap();
            } else {
                tungstenite::accept(stream).unwrap();
            }
        }
    });
    let (_, info) = WebSockets::default().connect(&url).await.unwrap();
    assert!(info.features.feeds);
    server.join().unwrap();
}

#[tokio::test]
async fn a_message_of_empty_fragments_is_not_downloaded_without_end() {
    let (mut socket, _, server) = connect("", |mut server| {
        let stream = server.get_mut();
        stream.write_all(&[1, 0]).unwrap();
        let sent = (0..1_000).take_while(|_| stream.write_all(&[0; 100_000]).is_ok()).count();
        assert!(sent < 1_000, "the client took 100 MB");
    })
    .await;
    let error = next(&mut socket).await.unwrap_err();
    drop(socket);
    server.join().unwrap();
    assert!(error.to_string().contains("too many fragments"), "{error}");
}

#[tokio::test]
async fn a_cached_date_does_not_set_the_clock_and_an_error_page_is_no_document() {
    let cached = "HTTP/1.1 200 OK\r\nDate: Fri, 01 Jan 2027 00:00:00 GMT\r\nAge: 3000\r\n\r\n{}";
    let refused = "HTTP/1.1 403 Forbidden\r\n\r\n{\"limitation\":{\"max_limit\":77}}";
    for answer in [cached, refused] {
        assert_eq!(connect(answer, drop).await.1, RelayInfo::default());
    }
}

#[tokio::test]
async fn a_request_has_the_headers_that_curl_sends_and_a_redirect_is_explained() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let server = thread::spawn(move || {
        let both = Vec::from_iter(listener.incoming().take(2).map(Result::unwrap));
        let head = |stream| {
            let lines =
                std::io::BufRead::lines(std::io::BufReader::new(stream)).map(Result::unwrap);
            Vec::from_iter(lines.take_while(|line| !line.is_empty()))
        };
        let heads = Vec::from_iter(both.iter().map(head));
        for mut stream in both {
            _ = stream.write_all(b"HTTP/1.1 308 Moved\r\nLocation: https://localhost/new\r\n\r\n");
        }
        heads
    });
    let error =
        WebSockets::default().connect(&format!("ws://ana:a%40b@{address}")).await.unwrap_err();
    assert!(error.to_string().contains("moved to https://localhost/new"), "{error}");
    let expected =
        [&*format!("host: {address}"), "user-agent: folkmoot", "authorization: Basic YW5hOmFAYg=="];
    for head in server.join().unwrap() {
        assert!(expected.iter().all(|header| head.iter().any(|line| line == header)), "{head:?}");
    }
}
