//! Lies through real sockets, with a real relay behind them.

use std::future::poll_fn;

use folkmoot_client::Frame;
use folkmoot_feeds::{self as feeds, Form, Priority, Reply, Request, decode, encode};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::wire::{ControlKey, Envelope, FromRelay, KIND, Tag, req_frame};
use folkmoot_relay::{Config, Limits, Relay};
use folkmoot_runtime::driver::{Connector, Inbound, Transport, WebSocket};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;
use crate::liar::Trick;
use crate::network::source;

const CHANNEL: Tag = Tag([7; 16]);

fn key(n: u8) -> SecretKey {
    SecretKey::from_seed(&Secret([n; 32]))
}

/// Sizes run from a few bytes to nearly the largest event, so frames straddle reads.
fn events(count: usize, created_at: u64) -> Vec<Envelope> {
    let content = |n: usize| vec![n as u8; 1 + n * n * 7 % 45_000];
    (0..count).map(|n| Envelope::new(&key(0), KIND, created_at, &[CHANNEL], &content(n))).collect()
}

/// Gives `test` the front's URL and the real relay's.
async fn behind(lies: Vec<Lie>, test: impl AsyncFnOnce(&str, &str)) {
    behind_with(Limits::UNTHROTTLED, lies, test).await;
}

async fn behind_with(limits: Limits, lies: Vec<Lie>, test: impl AsyncFnOnce(&str, &str)) {
    let data = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config { limits, ..Config::new(data.path()) });
    let relay = relay.unwrap();
    let backend = relay.url().trim_start_matches("ws://").parse().unwrap();
    let listener = share_port(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    let shared = Shared::new(Liar::new(lies, ControlKey(Secret([9; 32]))), None);
    let tasks = LocalSet::new();
    tasks.spawn_local(accept(listener, Rc::new(RefCell::new(shared)), backend, 0));
    let finished =
        tokio::time::timeout(Duration::from_secs(60), async { test(&url, &relay.url()).await });
    tasks.run_until(finished).await.unwrap();
}

fn lie(trick: Trick, lasts_s: u64) -> Lie {
    let during = Duration::ZERO..unix_now() + Duration::from_secs(lasts_s);
    Lie { trick, during, toward: None, salt: 1 }
}

struct Peer(WebSocket);

impl Peer {
    async fn connect(url: &str) -> Self {
        Self(WebSockets::default().connect(url).await.unwrap().0)
    }

    async fn say(&mut self, frame: &str) {
        self.0.send(Frame::Text(frame.into())).unwrap();
        poll_fn(|cx| self.0.poll_flush(cx)).await.unwrap();
    }

    async fn hear(&mut self) -> String {
        poll_fn(|cx| self.0.poll_frame(cx)).await.unwrap().text().unwrap_or_default().to_owned()
    }

    async fn publish(&mut self, events: &[Envelope]) {
        for event in events {
            self.say(&event.frame).await;
            while !matches!(
                FromRelay::parse(&self.hear().await),
                Some(FromRelay::Ok { id, accepted: true, .. }) if id == event.id
            ) {}
        }
    }

    /// Counts stored events, whole or as ids, with the feeds extension.
    async fn list(&mut self, form: Form) -> usize {
        let (range, filter) =
            (feeds::Range::Dates { after: None }, feeds::Filter::at([CHANNEL.into()]));
        let mut request = Request::List {
            request: 1,
            priority: Priority::History,
            form,
            limit: 512,
            range,
            filter,
        };
        let mut count = 0;
        loop {
            let mut message = Vec::new();
            encode(&request, &mut message);
            self.0.send(Frame::Binary(message)).unwrap();
            poll_fn(|cx| self.0.poll_flush(cx)).await.unwrap();
            let Some(feeds::Cursor::Date(after)) = self.page(&mut count).await else {
                return count;
            };
            if let Request::List { range, .. } = &mut request {
                *range = feeds::Range::Dates { after: Some(after) };
            }
        }
    }

    async fn page(&mut self, count: &mut usize) -> Option<feeds::Cursor> {
        loop {
            let Inbound::Binary(message) = poll_fn(|cx| self.0.poll_frame(cx)).await.unwrap()
            else {
                continue;
            };
            for reply in decode(&message) {
                *count += match reply.unwrap() {
                    Reply::Event { .. } => 1,
                    Reply::Ids { ids, .. } => ids.len(),
                    Reply::End { rest, .. } => return rest,
                    other => panic!("{other:?}"),
                };
            }
        }
    }

    /// Counts stored events with NIP-01.
    async fn count(&mut self) -> usize {
        self.say(&req_frame(1, [&Filter { addresses: vec![CHANNEL], ..Filter::default() }])).await;
        let mut count = 0;
        loop {
            count += match FromRelay::parse(&self.hear().await) {
                Some(FromRelay::Event { .. }) => 1,
                Some(FromRelay::EndOfStored { .. }) => return count,
                _ => 0,
            };
        }
    }
}

#[tokio::test]
async fn what_is_acknowledged_and_discarded_never_reaches_the_relay() {
    behind(vec![lie(Trick::Discard { share: 0.5 }, 600)], async |front, real| {
        let mut peer = Peer::connect(front).await;
        peer.publish(&events(100, unix_now().as_secs())).await;
        let mut direct = Peer::connect(real).await;
        let marker = events(1, 1000);
        direct.publish(&marker).await;
        assert!((30..70).contains(&direct.count().await));
        assert!((30..70).contains(&peer.count().await));
    })
    .await;
}

#[tokio::test]
async fn an_old_view_is_shown_only_to_the_member_it_is_aimed_at() {
    let now = unix_now().as_secs();
    let aimed = Lie {
        toward: Some([key(1).public()].into()),
        ..lie(Trick::OldView { newest: now - 50 }, 600)
    };
    behind(vec![aimed], async |front, _| {
        let mut other = Peer::connect(&url_for(front, key(2).public())).await;
        other.publish(&[events(80, now - 100), events(40, now)].concat()).await;
        let mut victim = Peer::connect(&url_for(front, key(1).public())).await;
        assert_eq!((victim.count().await, victim.list(Form::IDS).await), (80, 80));
        assert_eq!((other.count().await, other.list(Form::IDS).await), (120, 120));
    })
    .await;
}

#[tokio::test]
async fn a_reordered_answer_arrives_whole() {
    let reorder = lie(Trick::Reorder { max: Duration::from_millis(300) }, 600);
    behind(vec![reorder], async |front, _| {
        let mut peer = Peer::connect(front).await;
        peer.publish(&events(100, unix_now().as_secs())).await;
        assert_eq!(peer.count().await, 100);
        assert_eq!(peer.list(Form { whole_below: u32::MAX, signatures: false }).await, 100);
    })
    .await;
}

#[tokio::test]
async fn a_black_hole_answers_no_handshake_until_it_ends() {
    let hole = lie(Trick::BlackHole, 2);
    let ends = hole.during.end;
    behind(vec![hole], async |front, _| {
        let mut peer = Peer::connect(front).await;
        assert!(unix_now() >= ends);
        assert_eq!(peer.count().await, 0);
    })
    .await;
}

#[tokio::test]
async fn a_wrong_date_leaves_the_rest_of_the_relays_document_alone() {
    behind(vec![lie(Trick::WrongDate { ahead_s: 3600 }, 600)], async |front, _| {
        let (_, info) = WebSockets::default().connect(front).await.unwrap();
        assert!(info.features.feeds);
        assert!((info.unix_ms.unwrap() / 1000).abs_diff(unix_now().as_secs() + 3600) < 60);
    })
    .await;
}

/// Or members who keep reconnecting use up the front's files.
#[tokio::test]
async fn a_black_hole_lets_go_of_a_client_that_gives_up_on_the_handshake() {
    behind(vec![lie(Trick::BlackHole, 600)], async |front, _| {
        let mut client = TcpStream::connect(front.trim_start_matches("ws://")).await.unwrap();
        client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        client.shutdown().await.unwrap();
        assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    })
    .await;
}

#[tokio::test]
async fn a_black_hole_lets_go_of_a_client_that_gives_up_later() {
    const UPGRADE: &[u8] = b"GET / HTTP/1.1\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a\r\n\r\n";
    let begins = unix_now() + Duration::from_secs(2);
    let hole =
        Lie { during: begins..begins + Duration::from_secs(600), ..lie(Trick::BlackHole, 0) };
    behind(vec![hole], async |front, _| {
        let mut client = TcpStream::connect(front.trim_start_matches("ws://")).await.unwrap();
        client.write_all(UPGRADE).await.unwrap();
        tokio::time::sleep(begins.saturating_sub(unix_now()) + Duration::from_millis(10)).await;
        client.shutdown().await.unwrap();
        client.read_to_end(&mut Vec::new()).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn the_relay_behind_a_front_tells_members_apart_by_their_addresses() {
    let limits = Limits { connections_per_client: 2.try_into().ok(), ..Limits::UNTHROTTLED };
    behind_with(limits, vec![lie(Trick::RepeatAcks, 600)], async |front, _| {
        let sockets = WebSockets::default();
        let connect =
            |member| source::sockets_from(&sockets, source::of_member(member)).connect(front);
        let mut held = Vec::new();
        for member in [0, 1, 2, 300, 70_000, 0] {
            held.push(connect(member).await.unwrap());
        }
        assert!(connect(0).await.is_err());
    })
    .await;
}
