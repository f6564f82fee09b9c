//! A community is made only on relays that can carry it.

use std::net::TcpListener;

use folkmoot_relay::{Config, Relay};
use folkmoot_runtime::{Duty, Error, Home, Identity, RelayFault, UnfitRelays};
use serde_json::{Value, json};

/// A relay that gives this answer to every event, and keeps none. It drops the first attempt to connect, which is
/// two connections, so that a client has to try again.
fn hollow_relay(accepted: bool, reason: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten().skip(2).flat_map(tungstenite::accept) {
            while let Ok(tungstenite::Message::Text(frame)) = socket.read() {
                let frame: Value = serde_json::from_str(&frame).unwrap();
                let answer = match frame[0] == "EVENT" {
                    true => json!(["OK", frame[1]["id"], accepted, reason]),
                    false => json!(["EOSE", frame[1]]),
                };
                socket.send(answer.to_string().into()).unwrap();
            }
        }
    });
    url
}

#[tokio::test]
async fn creating_says_what_is_wrong_with_each_relay() {
    let folder = tempfile::tempdir().unwrap();
    let good = Relay::start(Config::new(folder.path().join("good"))).unwrap();
    let mut strict = Config::new(folder.path().join("strict"));
    strict.limits.max_event_bytes = 60_000;
    let strict = Relay::start(strict).unwrap();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let bad = [
        "ws://127.0.0.1:1".into(),
        format!("ws://{}", silent.local_addr().unwrap()),
        hollow_relay(false, "restricted:\n pay first"),
        strict.url(),
        hollow_relay(true, ""),
    ];

    let home = Home::create(folder.path().join("home"), "Ana", Identity::generate(), None).unwrap();
    let relays = bad.iter().cloned().chain([good.url()]).collect();
    let error = home.found("Commons", relays, Duty::Steward).await.unwrap_err();
    let Error::UnfitRelays(UnfitRelays(unfit)) = &error else { panic!("{error}") };
    let (urls, faults): (Vec<_>, Vec<_>) = unfit.iter().cloned().unzip();
    assert_eq!(urls, bad, "{error}");
    use RelayFault::*;
    assert!(
        matches!(
            faults[..],
            [Unreachable(_), Unreachable(_), RefusesWrites(_), SizeLimit { .. }, DoesNotServe(_)]
        ),
        "{error}"
    );
    assert!(error.to_string().contains(r#"it says "restricted: pay first""#), "{error}");
    assert_eq!(home.communities().unwrap(), []);
}
