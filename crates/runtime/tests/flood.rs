//! A relay that sends pings or pongs without end loses its connection.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::{Duty, Home, Identity};
use tungstenite::{Message, WebSocket};

const EMPTY_PING: [u8; 2] = [0x89, 0];
const EMPTY_PONG: [u8; 2] = [0x8a, 0];
const LAST_PING: &[u8] = b"\x89\x04last";
/// Twice the bytes that a relay may waste in one burst.
const FLOOD: usize = 1 << 20;
const A_FEW: usize = 100;

/// Gives an empty answer to requests for a NIP-11 document, until a WebSocket is opened.
fn accept(listener: &TcpListener) -> WebSocket<TcpStream> {
    loop {
        let (mut stream, _) = listener.accept().unwrap();
        let mut request = [0; 1024];
        stream.peek(&mut request).unwrap();
        if !String::from_utf8_lossy(&request).contains("application/nostr+json") {
            return tungstenite::accept(stream).unwrap();
        }
        assert!(stream.read(&mut request).unwrap() > 0);
    }
}

/// Whether the client reads all of `frames` and answers a ping that follows them, instead of disconnecting.
fn is_heard_out(listener: TcpListener, frames: Vec<u8>) -> bool {
    let mut socket = accept(&listener);
    drop(listener);
    let mut writer = socket.get_ref().try_clone().unwrap();
    let writing = thread::spawn(move || writer.write_all(&[&frames, LAST_PING].concat()));
    let mut replies = std::iter::from_fn(|| socket.read().ok());
    let answered = replies.any(|reply| reply == Message::Pong("last".into()));
    writing.join().unwrap().is_ok() && answered
}

async fn stays_connected(frame: [u8; 2], count: usize) -> bool {
    let folder = tempfile::tempdir().unwrap();
    let relays =
        ["a", "b", "c"].map(|name| Relay::start(Config::new(folder.path().join(name))).unwrap());
    let urls = Vec::from_iter(relays.iter().map(|relay| relay.url().to_string()));
    let home =
        Home::create(folder.path().join("owner"), "owner", Identity::generate(), None).unwrap();
    let founded = home.found("Commons", urls.clone(), Duty::Steward).await.unwrap();
    founded.close().await.unwrap();

    // A community is founded only on relays that work, so the flooder takes the place of one afterwards.
    let [replaced, _honest @ ..] = relays;
    drop(replaced);
    let listener =
        TcpListener::bind(urls[0].trim_start_matches("ws://").trim_end_matches('/')).unwrap();
    let flooder = tokio::task::spawn_blocking(move || is_heard_out(listener, frame.repeat(count)));
    let community = home.connect(founded.id(), Duty::Steward).await.unwrap();
    let heard_out = flooder.await.unwrap();
    community.close().await.unwrap();
    heard_out
}

#[tokio::test]
async fn a_relay_that_floods_pongs_is_disconnected() {
    assert!(stays_connected(EMPTY_PONG, A_FEW).await);
    assert!(!stays_connected(EMPTY_PONG, FLOOD).await);
}

#[tokio::test]
async fn a_relay_that_floods_pings_is_disconnected() {
    assert!(stays_connected(EMPTY_PING, A_FEW).await);
    assert!(!stays_connected(EMPTY_PING, FLOOD).await);
}
