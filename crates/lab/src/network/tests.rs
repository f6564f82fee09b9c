//! The line's figures, measured against an echo on tokio's virtual clock.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Context, Poll, Waker};

use folkmoot_client::Frame;
use folkmoot_protocol::ids::PublicKey;
use folkmoot_runtime::driver::{Inbound, Transport};
use futures_util::future::join_all;
use tokio::time::{Instant, timeout};

use super::*;
use crate::scenario::Scenario;

const LONG: Duration = Duration::from_secs(100);

#[derive(Debug, Clone)]
struct Echoes;

#[derive(Debug, Default)]
struct Echo(VecDeque<Inbound>, Option<Waker>);

impl Connector for Echoes {
    type Transport = Echo;

    fn connect(&self, _: &str) -> BoxFuture<'static, io::Result<(Echo, RelayInfo)>> {
        Box::pin(async { Ok(Default::default()) })
    }
}

impl Transport for Echo {
    fn poll_frame(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Inbound>> {
        self.1 = Some(cx.waker().clone());
        self.0.pop_front().map_or(Poll::Pending, |frame| Poll::Ready(Ok(frame)))
    }

    fn send(&mut self, frame: Frame) -> io::Result<()> {
        self.0.push_back(match frame {
            Frame::Text(text) => Inbound::Text((*text).into()),
            Frame::Binary(message) => Inbound::Binary(message.into()),
        });
        self.1.take().into_iter().for_each(Waker::wake);
        Ok(())
    }

    fn poll_flush(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

/// The owner's line to two relays, with `tables` added to the scenario.
fn access(tables: &str) -> Access<Echoes> {
    let population = "duration_s = 60\n[population]\nmembers = 9\nadmins = 0\nmoderators = 0\nchannels = 1\n\
                      relays = 2\nonline_fraction = [[0, 1]]\nactive_fraction = 1\n";
    let plan = Plan::new(Scenario::parse(&format!("{population}{tables}")).unwrap()).unwrap();
    Network::new(Arc::new(plan), vec!["0".into(), "1".into()]).attach(0, PublicKey([0; 32]), Echoes)
}

async fn connect(access: &Access<Echoes>, relay: &str) -> Shaped<Echo> {
    access.connect(relay).await.unwrap().0
}

async fn hear(link: &mut Shaped<Echo>) -> io::Result<Inbound> {
    poll_fn(|cx| {
        let _flushed = link.poll_flush(cx)?;
        link.poll_frame(cx)
    })
    .await
}

/// How many milliseconds it takes for so many frames to come back, which they must do in order.
async fn echo(link: &mut Shaped<Echo>, frames: usize, bytes: usize) -> u128 {
    let began = Instant::now();
    // Text and binary take turns, since the line must carry both alike.
    let text = |n: usize| format!("{n:bytes$}");
    for n in 0..frames {
        let frame =
            if n % 2 == 0 { Frame::Text(text(n).into()) } else { Frame::Binary(text(n).into()) };
        link.send(frame).unwrap();
    }
    for n in 0..frames {
        let sent = if n % 2 == 0 {
            Inbound::Text(text(n).into())
        } else {
            Inbound::Binary(text(n).into())
        };
        assert_eq!(hear(link).await.unwrap(), sent);
    }
    began.elapsed().as_millis()
}

#[tokio::test(start_paused = true)]
async fn a_lan_adds_no_wait() {
    assert_eq!(echo(&mut connect(&access(""), "0").await, 50, 600).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_round_trip_is_the_class_plus_the_relay_plus_jitter() {
    let access = access(
        "[network]\nclasses = [{ rtt_ms = 40, jitter_ms = 20 }]\nrelay_extra_rtt_ms = [0, 100]",
    );
    for (relay, least) in [("0", 40), ("1", 140)] {
        let began = Instant::now();
        let mut link = connect(&access, relay).await;
        assert_eq!(began.elapsed().as_millis(), 2 * least);
        let mut times = Vec::new();
        for _ in 0..200 {
            times.push(echo(&mut link, 1, 100).await - least);
        }
        times.sort_unstable();
        assert!(times[0] < 5 && (8..=13).contains(&times[100]) && times[199] <= 22, "{times:?}");
        echo(&mut link, 100, 100).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_loss_costs_a_round_trip() {
    let access = access("[network]\nclasses = [{ rtt_ms = 100, loss_percent = 5 }]");
    let mut link = connect(&access, "0").await;
    let mut losses = 0;
    for _ in 0..1000 {
        losses += echo(&mut link, 1, 100).await / 100 - 1;
    }
    assert!((75..125).contains(&losses), "{losses} of 2,000 packets");
}

#[tokio::test(start_paused = true)]
async fn connections_share_the_bandwidth_evenly() {
    let access = access("[network]\nclasses = [{ down_mbit = 8 }]");
    let mut links = [connect(&access, "0").await, connect(&access, "1").await];
    let times = join_all(links.iter_mut().map(|link| echo(link, 100, 10_000))).await;
    // Two megabytes and their headers, at one a second.
    assert!(times.iter().all(|time| (2000..2150).contains(time)), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn a_partition_is_silent_and_loses_nothing() {
    let access =
        access("[[step]]\nat_s = 1\ndo = 'partition'\nsides = [{ relays = [0], who = 'owner' }]");
    let (mut near, mut far) = (connect(&access, "0").await, connect(&access, "1").await);
    access.network.enter(0);
    echo(&mut near, 1, 10).await;
    assert!(timeout(LONG, access.connect("1")).await.is_err());
    let waiting = tokio::spawn(async move { echo(&mut far, 3, 10).await });
    tokio::time::sleep(LONG).await;
    access.network.enter(1);
    assert_eq!(waiting.await.unwrap(), LONG.as_millis());
}

#[tokio::test(start_paused = true)]
async fn a_member_that_stops_reading_still_sends() {
    let access = access("");
    let mut link = connect(&access, "0").await;
    access.stop_reading(true);
    link.send(Frame::Text("hello".into())).unwrap();
    assert!(timeout(LONG, hear(&mut link)).await.is_err());
    access.stop_reading(false);
    assert_eq!(hear(&mut link).await.unwrap().text(), Some("hello"));
}

#[tokio::test(start_paused = true)]
async fn a_cut_resets_connections_and_refuses_new_ones() {
    let access = access("");
    let mut link = connect(&access, "0").await;
    access.cut(true);
    assert!(access.connect("0").await.is_err());
    access.cut(false);
    assert!(hear(&mut link).await.is_err());
    echo(&mut connect(&access, "0").await, 1, 10).await;
}

#[tokio::test]
async fn a_skewed_clock_is_wrong_by_its_skew() {
    let clock =
        access("[network]\nclock_skew = [{ who = 'owner', min_s = -600, max_s = -600 }]").clock();
    let behind_ms = SystemClock::default().now().unix_ms - clock.now().unix_ms;
    assert!(behind_ms.abs_diff(600_000) < 30_000);
}
