//! Several connections in one WebSocket.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Read, Write};
use std::rc::Rc;

use folkmoot_feeds::lane::{self, MAX_LANES};
use folkmoot_relay::Limits;
use serde_json::{Value, json};
use tungstenite::protocol::Role;
use tungstenite::{Message, WebSocket};

use crate::Fixture;
use crate::client::{Client, envelope, metric, now, wait_until};

struct Carrier {
    client: Client,
    unread: BTreeMap<u32, VecDeque<u8>>,
    ended: BTreeSet<u32>,
}

struct Bytes(Rc<RefCell<Carrier>>, u32);

impl Read for Bytes {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let carrier = &mut *self.0.borrow_mut();
        while carrier.unread.entry(self.1).or_default().is_empty()
            && !carrier.ended.contains(&self.1)
        {
            let message = carrier.client.0.read().unwrap().into_data();
            match lane::split(&message).unwrap() {
                (number, []) => _ = carrier.ended.insert(number),
                (number, bytes) => carrier.unread.entry(number).or_default().extend(bytes),
            }
        }
        carrier.unread.entry(self.1).or_default().read(buffer)
    }
}

impl Write for Bytes {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let message = Message::binary([&lane::header(self.1), bytes].concat());
        self.0.borrow_mut().client.0.send(message).map_err(io::Error::other)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Lane(WebSocket<Bytes>);

impl Lane {
    fn send(&mut self, message: Value) {
        self.0.send(Message::text(message.to_string())).unwrap();
    }

    /// `None` once the lane has ended.
    fn receive(&mut self) -> Option<Value> {
        loop {
            if let Message::Text(text) = self.0.read().ok()? {
                return serde_json::from_str(&text).unwrap();
            }
        }
    }

    fn subscribe(&mut self, address: &str) -> Option<Value> {
        self.send(json!(["REQ", "same", { "#z": [address] }]));
        self.receive()
    }

    fn end(&mut self) {
        assert_eq!(self.0.get_mut().write(&[]).unwrap(), 0);
        while self.receive().is_some() {}
    }
}

fn lanes_of(client: Client) -> impl Fn(u32) -> Lane {
    let (unread, ended) = Default::default();
    let carrier = Rc::new(RefCell::new(Carrier { client, unread, ended }));
    move |it| Lane(WebSocket::from_raw_socket(Bytes(carrier.clone(), it), Role::Client, None))
}

fn eose() -> Option<Value> {
    Some(json!(["EOSE", "same"]))
}

#[test]
fn each_lane_is_a_connection_and_the_first_keeps_what_it_had() {
    for egress_mbit in [None, Some(100.0)] {
        let fixture = Fixture::with(Limits { egress_mbit, ..Limits::DEFAULT });
        let mut client = Client::connect(&fixture.url());
        client.subscribe("same", &[json!({ "#z": ["a"] })]);
        let [mut first, mut second, mut third] = [0, 1, 2].map(lanes_of(client));
        assert_eq!((second.subscribe("b"), third.subscribe("c")), (eose(), eose()));
        for (address, lane) in [("a", &mut first), ("b", &mut second)] {
            let event = envelope(address, now(), 50_000);
            third.send(json!(["EVENT", event]));
            assert_eq!(third.receive(), Some(json!(["OK", event["id"], true, ""])));
            assert_eq!(lane.receive(), Some(json!(["EVENT", "same", event])));
        }

        first.end();
        second.0.send(Message::binary(vec![0x70])).unwrap();
        assert_eq!((second.receive(), third.subscribe("d")), (None, eose()));
        wait_until("one lane is left", || metric(&fixture.url(), "subscriptions") == 1);
        drop((first, second, third));
        wait_until("the last lane has gone", || metric(&fixture.url(), "subscriptions") == 0);
    }
}

#[test]
fn a_lane_that_is_not_read_holds_up_no_other_and_loses_nothing() {
    let fixture = Fixture::new();
    let stored = Vec::from_iter((0..100).map(|_| envelope("a", now(), 40_000)));
    Client::connect(&fixture.url()).publish_all(&stored);
    let [mut busy, mut other] = [1, 2].map(lanes_of(Client::connect(&fixture.url())));
    busy.subscribe("a").unwrap();
    for _ in 0..50 {
        assert_eq!(other.subscribe("b"), eose());
    }
    let waiting = busy.0.get_ref().0.borrow().unread[&1].len();
    assert!(waiting < 1 << 20, "{waiting}");
    let rest = std::iter::repeat_with(|| busy.receive().unwrap());
    assert_eq!(rest.take_while(|frame| frame[0] == "EVENT").count(), 99);
}

#[test]
fn lanes_count_as_connections_and_are_few() {
    for (connections_per_client, most) in [(Some(3), 2), (None, MAX_LANES as u32 - 1)] {
        let fixture = Fixture::with(Limits { connections_per_client, ..Limits::DEFAULT });
        let lane = lanes_of(Client::connect(&fixture.url()));
        let mut open = Vec::from_iter((1..=most).map(&lane));
        assert!(open.iter_mut().all(|lane| lane.subscribe("a") == eose()));
        assert_eq!(lane(most + 1).subscribe("a"), None);
        open[0].end();
        assert_eq!(lane(most + 2).subscribe("a"), eose());
    }
}
