//! Commands on a narrow line, or one with a long delay, as through Tor.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use crate::files::write;
use crate::harness::{Kind, Member, Relay, World, until};

/// It carries at most one byte in `byte_time`.
fn pass_on(mut from: TcpStream, mut to: TcpStream, delay_ms: Arc<AtomicU64>, byte_time: Duration) {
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
            sleep(due.saturating_duration_since(Instant::now()) + byte_time * bytes.len() as u32);
            _ = to.write_all(&bytes);
        }
        to.shutdown(Shutdown::Both)
    });
}

/// The URL of a line to `relay` that has this delay each way. A byte from the relay takes `byte_time`.
fn line_to(relay: &Relay, delay_ms: Arc<AtomicU64>, byte_time: Duration) -> String {
    let (listener, relay) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), relay.address().to_string());
    let url = format!("ws://{}", listener.local_addr().unwrap());
    spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(relay) = TcpStream::connect(&relay) else { continue };
            for (from, to, time) in
                [(&client, &relay, Duration::ZERO), (&relay, &client, byte_time)]
            {
                pass_on(from.try_clone().unwrap(), to.try_clone().unwrap(), delay_ms.clone(), time);
            }
        }
    });
    url
}

fn behind_lines() -> (World, Arc<AtomicU64>) {
    let (world, delay_ms) = (World::empty(Kind::Ours, 3), Arc::new(AtomicU64::new(0)));
    let line = |relay| line_to(relay, delay_ms.clone(), Duration::ZERO);
    let urls = Vec::from_iter(world.relays.iter().map(line));
    world.owner.ok(["create", "Commons", "--relay"].into_iter().chain(urls.iter().map(|it| &**it)));
    (world, delay_ms)
}

#[test]
fn slow_line_gives_up_on_the_key() {
    let (world, delay_ms) = behind_lines();
    let [bo] = world.admit(["bo"]);
    bo.ok(["members"]);
    world.owner.ok(["rotate"]);
    sleep(Duration::from_secs(3));
    delay_ms.store(500, Relaxed);
    assert_eq!(bo.list(["members", "--timeout", "60s"], "name").len(), 2);
}

struct Line {
    world: World,
    delay_ms: Arc<AtomicU64>,
    bo: Member,
}

/// Bo has read the private channel #vault. The line has no delay yet.
fn line() -> Line {
    let (world, delay_ms) = behind_lines();
    let [bo] = world.admit(["bo"]);
    world.owner.ok(["channel", "create", "vault", "--private"]);
    world.owner.ok(["channel", "add", "vault", &bo.key()]);
    bo.ok(["read", "vault"]);
    Line { world, delay_ms, bo }
}

/// Bo queues a post offline, and the owner does `meanwhile`. Then Bo gives one short command.
fn short_command_sends(channel: &str, meanwhile: &[&str], delay: u64) {
    let Line { mut world, delay_ms, bo } = line();
    world.only([]);
    bo.start(["send", channel, "queued", "--timeout", "1"]).exits(3);
    world.only(0..3);
    world.owner.ok(meanwhile.iter().copied());
    delay_ms.store(delay, Relaxed);
    bo.ok(["status", "--timeout", "60s"]);
    delay_ms.store(0, Relaxed);
    until("the post is read", || world.owner.list(["read", channel], "text") == ["queued"]);
}

#[test]
fn a_short_command_sends_a_post_whose_private_key_has_changed() {
    short_command_sends("vault", &["rotate", "--channel", "vault"], 100);
}

#[test]
fn a_short_command_sends_a_post_in_slow_mode() {
    short_command_sends("general", &["channel", "set", "general", "--slow-mode", "5s"], 100);
}

#[test]
fn a_first_search_finds_a_direct_message_from_after_a_missed_rotation() {
    let Line { world, delay_ms, bo } = line();
    let to = bo.key();
    world.owner.ok(["rotate"]);
    world.owner.ok(["dm", &to, "tide"]);
    delay_ms.store(100, Relaxed);
    assert_eq!(bo.list(["search", "tide", "--timeout", "60s"], "text"), ["tide"]);
}

#[test]
fn a_private_topic_is_listed_though_its_key_has_changed() {
    let Line { world, delay_ms, bo } = line();
    world.owner.ok(["rotate", "--channel", "vault"]);
    world.owner.ok(["channel", "set", "vault", "--topic", "tides"]);
    delay_ms.store(100, Relaxed);
    assert!(bo.list(["channels", "--timeout", "60s"], "topic").contains(&"tides".into()));
}

/// At 1 MB/s the file takes at least 6 s, and a command has 5.
#[test]
fn a_conversations_large_file_does_not_hold_up_every_command_after_a_move() {
    let world = World::empty(Kind::Ours, 2);
    let (staying, leaving) = (&world.relays[0], world.relays[1].url());
    let staying = line_to(staying, Arc::default(), Duration::from_micros(1));
    world.owner.ok(["create", "Commons", "--relay", &staying, leaving]);
    let [ana, _] = world.admit(["ana", "bob"]);
    ana.ok(["dm", "bob", "--file", &write(&ana, "file", &vec![b'x'; 6_000_000])]);
    world.owner.ok(["relays", "remove", leaving]);
    assert_eq!(world.relays[0].files(), 1);

    let warns = || {
        let errors = ana.start(["send", "general", "hello"]).exits(0).errors();
        errors.contains("there was no time to see")
    };
    // No command has the time for all of it, and how many it takes depends on the machine.
    assert!(!(0..8).all(|_| warns()));
    assert!(!warns());
}

/// At 25 kB/s the posts take over 12 s, and the command waits 5 s for progress.
#[test]
fn a_read_goes_on_while_its_page_is_coming() {
    let world = World::empty(Kind::Ours, 1);
    let url = line_to(&world.relays[0], Arc::default(), Duration::from_micros(40));
    world.owner.ok(["create", "Commons", "--relay", &url]);
    let [bo] = world.admit(["bo"]);
    let lines = vec!["word ".repeat(300); 200].join("\n");
    world.owner.start(["send", "general", "-", "--lines"]).input(&lines).exits(0);
    assert_eq!(bo.list(["read", "general", "--timeout", "5s"], "text").len(), 200);
}
