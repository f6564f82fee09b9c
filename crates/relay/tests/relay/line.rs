//! The window on each connection, and how a full line is shared.

use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use folkmoot_feeds::{Priority, Reply, Request, Start};
use folkmoot_relay::Limits;
use socket2::{Domain, Socket, Type};

use crate::Fixture;
use crate::client::{Client, PATIENCE, wait_until};
use crate::feed_client::{Draft, EVERYTHING, Reader, WHOLE, at, json, open};

/// A reader at 127.0.0.`host`.
pub fn connect_from(fixture: &Fixture, host: u8) -> Reader {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((Ipv4Addr::new(127, 0, 0, host), 0)).into()).unwrap();
    socket.connect(&fixture.relay.address().into()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    Reader::over(Client(tungstenite::client(fixture.url(), TcpStream::from(socket)).unwrap().0))
}

/// What the kernel has taken from the relay for this reader, and has not had acknowledged.
fn unacknowledged(reader: &Reader) -> usize {
    let stream = reader.client.0.get_ref();
    let ends = [stream.peer_addr(), stream.local_addr()];
    let ports = ends.map(|end| format!(":{:04X}", end.unwrap().port()));
    let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let mut rows = table.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    let row = rows.find(|row| row[1].ends_with(&ports[0]) && row[2].ends_with(&ports[1]));
    row.map_or(0, |row| usize::from_str_radix(&row[4][..8], 16).unwrap())
}

#[test]
fn at_most_32_kb_are_unacknowledged_on_a_connection() {
    for bytes in [100, 3_000, 45_000] {
        let fixture = Fixture::new();
        let envelopes = Draft { bytes, ..Draft::at(0) }.times(1_500_000 / (bytes + 500));
        fixture.connect().publish_all(&envelopes.iter().map(json).collect::<Vec<_>>());
        let mut reader = fixture.reader();
        reader.send(&[open(1, WHOLE, Start::Beginning, at(0))]);
        let mut last = 0;
        wait_until("the relay can write no more", || {
            let now = unacknowledged(&reader);
            assert!(now <= 32 << 10, "{now} bytes");
            std::mem::replace(&mut last, now) == now && now > 8 << 10
        });
    }
}

/// Has each reader list the same page again and again on a line of 8 Mbit/s. Gives each one's part of 2,000 envelopes.
fn parts(readers: &[(u8, Priority)]) -> Vec<f64> {
    let fixture = Fixture::with(Limits { egress_mbit: Some(8.0), ..Limits::UNTHROTTLED });
    let envelopes = Draft { bytes: 1_000, ..Draft::at(0) }.times(500);
    fixture.connect().publish_all(&envelopes.iter().map(json).collect::<Vec<_>>());
    let counts: Vec<_> = readers.iter().map(|_| AtomicUsize::new(0)).collect();
    let read = || counts.iter().map(|count| count.load(Ordering::Relaxed)).collect::<Vec<_>>();
    let stop = AtomicBool::new(false);
    let download = |mut reader: Reader, priority, count: &AtomicUsize| {
        let (form, limit, range) = (WHOLE, 500, EVERYTHING);
        let list = |request| Request::List { request, priority, form, limit, range, filter: at(0) };
        reader.send(&[list(1), list(2), list(3), list(4), list(5), list(6), list(7), list(8)]);
        while !stop.load(Ordering::Relaxed) {
            if let Reply::Event { .. } = reader.next() {
                count.fetch_add(1, Ordering::Relaxed);
            }
        }
    };
    std::thread::scope(|scope| {
        for (&(host, priority), count) in readers.iter().zip(&counts) {
            let reader = connect_from(&fixture, host);
            scope.spawn(move || download(reader, priority, count));
        }
        wait_until("all are reading", || !read().contains(&0));
        let before = read();
        let since = || read().into_iter().zip(&before).map(|(now, before)| (now - before) as f64);
        wait_until("enough has been read", || since().sum::<f64>() >= 2_000.0);
        let got: Vec<_> = since().collect();
        stop.store(true, Ordering::Relaxed);
        got.iter().map(|count| count / got.iter().sum::<f64>()).collect()
    })
}

#[test]
fn many_connections_at_the_top_priority_get_no_more_than_another_address() {
    let strangers = [(2, Priority::Rotation); 7];
    let parts = parts(&[&[(1, Priority::Chat)][..], &strangers].concat());
    assert!((0.35..0.65).contains(&parts[0]), "{parts:?}");
    assert!(parts[1..].iter().all(|&part| part > 0.03), "{parts:?}");
}

#[test]
fn history_yields_to_chat_but_does_not_stop() {
    let parts = parts(&[(1, Priority::Chat), (2, Priority::History)]);
    assert!(parts[1] > 0.0 && parts[1] < 0.2, "{parts:?}");
}
