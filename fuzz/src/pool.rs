//! The pool, with one relay that says whatever the input says and one that is honest.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use folkmoot_feeds::{Cursor, Filter, Incarnation, NostrId, Position, Priority, Reply, decode};
use folkmoot_pool::{
    Allowance, Backlog, Class, Config, Connection, Depth, Event, Frame, Now, Output, Pool, Query,
    Retrieval, Source, Stream, StreamId,
};
use folkmoot_protocol::codec::Codec;
use folkmoot_protocol::codec_enum;
use folkmoot_protocol::wire::{Envelope, KIND, Tag};
use moot_lab::simulate::{Relay, RelayPlot};

use crate::Target;
use crate::feeds::message;
use crate::session::{MOST_WAKEUPS_AT_ONCE, START_S, key};

const MOST_STEPS: usize = 24;

/// How long after the last lie the honest relay's envelopes must have arrived.
const PATIENCE: Duration = Duration::from_secs(10);

const LIAR: usize = 0;
const PUBLISHER_LINK: usize = usize::MAX - 1;

/// A stream of each class reads the address with its place here. A query reads the next.
const CLASSES: [Class; 3] = [Class::Rotations, Class::Control, Class::Chat];
const QUERIED: usize = CLASSES.len();

/// One envelope for each address is stored before the start. The others, for the streams, arrive after the lies.
static ENVELOPES: LazyLock<Vec<Envelope>> = LazyLock::new(|| {
    let envelope =
        |(nth, place)| Envelope::new(&key(0), KIND, START_S, &[address(place)], &[nth as u8]);
    (0..=QUERIED).chain(0..QUERIED).enumerate().map(envelope).collect()
});

/// One thing that the lying relay does.
#[derive(Debug)]
enum Step {
    Send(Vec<u8>),
    /// It gives the true answers to all that it has been asked.
    Answer,
    Wait {
        tenths: u8,
    },
    HangUp,
}

codec_enum!(Step { 0 => Send(bytes), 1 => Answer, 2 => Wait { tenths }, 3 => HangUp });

pub const BINARY: Target = Target {
    name: "pool_binary",
    run: |input| play(input, true),
    seeds: || {
        let envelope = ENVELOPES[1].compact().clone();
        let position = Position { incarnation: Incarnation([1; 8]), offset: 9 };
        let records = |number| {
            [
                Reply::Opened { feed: number, position },
                Reply::Event { number, envelope: envelope.clone() },
                Reply::Ids { number, ids: vec![envelope.id().short()] },
                Reply::Reached { feed: number, offset: 20 },
                Reply::Skipped { feed: number, offset: 30 },
                Reply::End { request: number, rest: Some(Cursor::Offset(3)) },
                Reply::Synced { request: number, offset: 30 },
                Reply::Refused { number, reason: "error: no".into() },
            ]
        };
        seeds((0..8).map(|number| message(records(number))))
    },
};

/// The liar has no feeds, so that its subscriptions are read too.
pub const TEXT: Target = Target {
    name: "pool_text",
    run: |input| play(input, false),
    seeds: || {
        let frames = |name| {
            [
                format!(r#"["EVENT","{name}",{}]"#, ENVELOPES[1].json()),
                format!(r#"["EOSE","{name}"]"#),
                format!(r#"["CLOSED","{name}","error: no"]"#),
            ]
        };
        let refusal = format!(r#"["OK","{}",false,"rate-limited: slow down"]"#, own().id);
        seeds((0..6).flat_map(frames).chain([refusal]).map(String::into_bytes))
    },
};

fn seeds(lies: impl Iterator<Item = Vec<u8>>) -> Vec<Vec<u8>> {
    let steps = |lie: Vec<u8>| {
        let again = Step::Send(lie.clone());
        vec![
            Step::Send(lie),
            Step::Answer,
            again,
            Step::HangUp,
            Step::Wait { tenths: 5 },
            Step::Answer,
        ]
    };
    lies.map(|lie| steps(lie).to_bytes()).collect()
}

fn address(place: usize) -> Tag {
    Tag([place as u8; 16])
}

fn filter(place: usize) -> Filter {
    Filter::at([address(place).into()])
}

/// What the pool itself publishes.
fn own() -> Envelope {
    Envelope::new(&key(1), KIND, START_S, &[address(QUERIED + 1)], b"own")
}

fn play(input: &[u8], liar_has_feeds: bool) -> Option<()> {
    let steps = Vec::<Step>::from_bytes(input).ok()?;
    let mut bench = Bench::new(liar_has_feeds);
    for step in steps.into_iter().take(MOST_STEPS) {
        let (now, connection) = (bench.now(), bench.connections[LIAR]);
        match (step, connection) {
            (Step::Wait { tenths }, _) => {
                bench.wait(Duration::from_millis(100) * u32::from(tenths))
            }
            (Step::Answer, _) => std::mem::take(&mut bench.unanswered)
                .iter()
                .for_each(|frame| bench.ask(LIAR, frame)),
            (Step::Send(bytes), Some(to)) if liar_has_feeds => {
                bench.pool.handle_binary(now, to, &bytes)
            }
            (Step::Send(bytes), Some(to)) => {
                bench.pool.handle_text(now, to, str::from_utf8(&bytes).ok()?)
            }
            (Step::HangUp, Some(to)) => bench.pool.handle_disconnected(now, to),
            (Step::Send(_) | Step::HangUp, None) => {}
        }
        bench.wait(Duration::ZERO);
    }
    ENVELOPES[QUERIED + 1..].iter().for_each(|envelope| bench.store(envelope));
    bench.wait(PATIENCE);
    for (nth, envelope) in ENVELOPES.iter().enumerate() {
        assert!(bench.delivered.contains(&envelope.id.into()), "the liar hid envelope {nth}");
    }
    Some(())
}

struct Bench {
    pool: Pool,
    elapsed: Duration,
    relays: [Relay; 2],
    connections: [Option<Connection>; 2],
    /// What the liar has been sent and has yet to act on.
    unanswered: Vec<Frame>,
    delivered: BTreeSet<NostrId>,
}

impl Bench {
    fn new(liar_has_feeds: bool) -> Self {
        let mut pool = Pool::new(Config::default(), [0; 32]);
        for relay in ["0", "1"] {
            pool.add_relay(relay).unwrap();
        }
        for (place, class) in CLASSES.into_iter().enumerate() {
            let backlog = Backlog { most: u32::MAX, ..Backlog::default() };
            let junk = Allowance { bytes_per_second: 1_024, burst_bytes: 2_048 };
            let stream =
                Stream { filter: Arc::new(filter(place)), class, backlog, junk, batch: None };
            pool.listen(StreamId(place as u32), stream).unwrap();
        }
        let (relays, depth, retrieval) = (pool.relays(), Depth::newest(10), Retrieval::Authentic);
        pool.query(Query {
            filter: filter(QUERIED),
            priority: Priority::History,
            relays,
            depth,
            retrieval,
        })
        .unwrap();
        pool.publish(own().compact(), Priority::Chat, relays).unwrap();

        let relay = |feeds| Relay::new(&RelayPlot { feeds, page: 5, tricks: Vec::new() });
        let mut bench = Self {
            pool,
            elapsed: Duration::ZERO,
            relays: [liar_has_feeds, true].map(relay),
            connections: [None; 2],
            unanswered: Vec::new(),
            delivered: BTreeSet::new(),
        };
        ENVELOPES[..=QUERIED].iter().for_each(|envelope| bench.store(envelope));
        bench.wait(Duration::ZERO);
        bench
    }

    fn unix(&self) -> Duration {
        Duration::from_secs(START_S) + self.elapsed
    }

    fn now(&self) -> Now {
        Now { elapsed: self.elapsed, unix_ms: self.unix().as_millis() as u64 }
    }

    fn store(&mut self, envelope: &Envelope) {
        let unix = self.unix();
        for relay in &mut self.relays {
            relay.handle_text(unix, PUBLISHER_LINK, &envelope.frame).unwrap();
        }
    }

    /// Gives a relay a frame, and the pool its true answer.
    fn ask(&mut self, relay: usize, frame: &Frame) {
        let (now, unix, Some(connection)) = (self.now(), self.unix(), self.connections[relay])
        else {
            return;
        };
        let server = &mut self.relays[relay];
        match frame {
            Frame::Text(text) => {
                for answer in
                    server.handle_text(unix, 0, text).expect("the pool sends only valid frames")
                {
                    self.pool.handle_text(now, connection, &answer.frame);
                }
            }
            Frame::Binary(records) => {
                for request in decode(records) {
                    server
                        .handle_request(
                            unix,
                            0,
                            request.expect("the pool sends only valid records"),
                        )
                        .unwrap();
                }
            }
        }
        self.serve(relay);
    }

    fn serve(&mut self, relay: usize) {
        let (now, unix, Some(connection)) = (self.now(), self.unix(), self.connections[relay])
        else {
            return;
        };
        while let Some(replies) = self.relays[relay].poll(unix, 0) {
            self.pool.handle_binary(now, connection, &message(replies));
        }
    }

    fn wait(&mut self, time: Duration) {
        let (until, mut wakeups) = (self.elapsed + time, 0);
        loop {
            self.serve(1 - LIAR);
            let acted = self.carry_out();
            let served_at = self.relays[1 - LIAR]
                .due(0)
                .map(|due| due.saturating_sub(Duration::from_secs(START_S)));
            let due = served_at
                .into_iter()
                .chain(self.pool.poll_timeout())
                .min()
                .unwrap_or(Duration::MAX);
            let next = if acted { self.elapsed } else { due.max(self.elapsed) };
            if next > until {
                break;
            }
            wakeups = if next == self.elapsed { wakeups + 1 } else { 0 };
            assert!(wakeups < MOST_WAKEUPS_AT_ONCE, "the pool spins");
            self.elapsed = next;
        }
        self.elapsed = until;
    }

    /// Says whether the pool had anything to send.
    fn carry_out(&mut self) -> bool {
        self.pool.flush(self.now());
        while let Some(event) = self.pool.poll_event() {
            if let Event::Delivered(delivery) = event {
                let place = match delivery.receipt.source {
                    Source::Stream(StreamId(place)) => place as usize,
                    Source::Query(_) => QUERIED,
                };
                assert!(
                    delivery.id == delivery.envelope.id()
                        && filter(place).matches(&delivery.envelope)
                );
                assert!(place != QUERIED || delivery.envelope.is_authentic());
                self.delivered.insert(delivery.id);
            }
        }
        let outputs = Vec::from_iter(std::iter::from_fn(|| self.pool.poll_output()));
        for output in &outputs {
            match *output {
                Output::Connect { connection, ref url, .. } => {
                    let relay: usize = url.parse().unwrap();
                    self.relays[relay].disconnect(0);
                    self.unanswered.retain(|_| relay != LIAR);
                    self.connections[relay] = Some(connection);
                    self.pool.handle_connected(
                        self.now(),
                        connection,
                        self.relays[relay].info(0).features,
                    );
                }
                Output::Send { connection, ref frame } => {
                    match self.connections.iter().position(|each| *each == Some(connection)) {
                        Some(LIAR) => self.unanswered.push(frame.clone()),
                        Some(relay) => self.ask(relay, frame),
                        None => {}
                    }
                }
                Output::Disconnect(connection) => {
                    assert_eq!(
                        Some(connection),
                        self.connections[LIAR],
                        "the honest relay was dropped"
                    );
                }
            }
        }
        !outputs.is_empty()
    }
}
