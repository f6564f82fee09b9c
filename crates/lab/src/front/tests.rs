//! Lies through real sockets, with a real relay behind them.

use std::future::poll_fn;

use folkmoot_client::Frame;
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::wire::{ControlKey, Envelope, FromRelay, KIND, Tag, req_frame};
use folkmoot_relay::{Config, Limits, Relay};
use folkmoot_runtime::driver::{Connector, Transport, WebSocket};

use super::*;
use crate::liar::Trick;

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
    let data = tempfile::tempdir().unwrap();
    let relay = Relay::start(Config { limits: Limits::UNTHROTTLED, ..Config::new(data.path()) });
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

    /// Counts stored events, or their ids.
    async fn count(&mut self, have: Option<u64>) -> usize {
        self.say(&req_frame(1, [&Filter { addresses: vec![CHANNEL], have, ..Filter::default() }]))
            .await;
        let mut count = 0;
        loop {
            count += match FromRelay::parse(&self.hear().await) {
                Some(FromRelay::Event { .. }) => 1,
                Some(FromRelay::Have { ids, .. }) => ids.len(),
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
        assert!((30..70).contains(&direct.count(None).await));
        assert!((30..70).contains(&peer.count(None).await));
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
        assert_eq!((victim.count(None).await, victim.count(Some(10)).await), (80, 80));
        assert_eq!((other.count(None).await, other.count(Some(10)).await), (120, 120));
    })
    .await;
}

#[tokio::test]
async fn a_reordered_answer_arrives_whole() {
    let reorder = lie(Trick::Reorder { max: Duration::from_millis(300) }, 600);
    behind(vec![reorder], async |front, _| {
        let mut peer = Peer::connect(front).await;
        peer.publish(&events(100, unix_now().as_secs())).await;
        assert_eq!(peer.count(None).await, 100);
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
        assert_eq!(peer.count(None).await, 0);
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
