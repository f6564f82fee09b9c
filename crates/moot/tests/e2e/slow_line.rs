//! Commands on a line with a long delay, as through Tor.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use crate::harness::{Kind, Relay, World};

fn pass_on(mut from: TcpStream, mut to: TcpStream, delay_ms: Arc<AtomicU64>) {
    let (line, arrivals) = mpsc::channel();
    spawn(move || {
        let mut bytes = vec![0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut bytes) {
            let due = Instant::now() + Duration::from_millis(delay_ms.load(Relaxed));
            _ = line.send((due, bytes[..count].to_vec()));
        }
    });
    spawn(move || {
        for (due, bytes) in arrivals {
            sleep(due.saturating_duration_since(Instant::now()));
            _ = to.write_all(&bytes);
        }
        to.shutdown(Shutdown::Both)
    });
}

/// The URL of a line to `relay` that has this delay each way.
fn line_to(relay: &Relay, delay_ms: Arc<AtomicU64>) -> String {
    let (listener, relay) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), relay.address().to_string());
    let url = format!("ws://{}", listener.local_addr().unwrap());
    spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(relay) = TcpStream::connect(&relay) else { return };
            for (from, to) in [(&client, &relay), (&relay, &client)] {
                pass_on(from.try_clone().unwrap(), to.try_clone().unwrap(), delay_ms.clone());
            }
        }
    });
    url
}

#[test]
fn slow_line_gives_up_on_the_key() {
    let (world, delay_ms) = (World::empty(Kind::Ours, 3), Arc::new(AtomicU64::new(0)));
    let urls = Vec::from_iter(world.relays.iter().map(|relay| line_to(relay, delay_ms.clone())));
    world.owner.ok(["create", "Commons", "--relay"].into_iter().chain(urls.iter().map(|it| &**it)));
    let [bo] = world.admit(["bo"]);
    bo.ok(["members"]);
    world.owner.ok(["rotate"]);
    sleep(Duration::from_secs(3));
    delay_ms.store(500, Relaxed);
    assert_eq!(bo.list(["members", "--timeout", "60s"], "name").len(), 2);
}
