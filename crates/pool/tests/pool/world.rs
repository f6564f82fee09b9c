//! Readers and relays, with a network between them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use folkmoot_feeds::{
    Address, Envelope, Filter, Incarnation, Key, NostrId, Priority, Reply, Request, WriteProof,
    decode, encode, model,
};
use folkmoot_pool::*;
use secp256k1::{Keypair, SECP256K1};
use serde_json::{Value, json};

use crate::stock_relay::{self, StockRelay};

pub const TICK: Duration = ms(5);
pub const ONE_WAY: Duration = ms(15);
pub const STOCK_TICK_MS: u128 = 100;

pub const CHANNEL: Address = Address([1; 16]);
pub const OTHER_CHANNEL: Address = Address([2; 16]);
pub const CONTROL: Address = Address([3; 16]);

pub const CHAT: StreamId = StreamId(0);
pub const SENIORS: StreamId = StreamId(1);
pub const JUNIORS: StreamId = StreamId(2);

/// The content of a 50-character message, once padded and sealed.
pub const MESSAGE_BYTES: usize = 352;

/// An envelope whose content starts with this is reported as junk.
pub const JUNK: u8 = 0xff;
/// Those that start with this are by one member. Any others are by many members in turn.
pub const FRAMER: u8 = 0xfe;
/// Those that start with this are by someone who is no longer a member, and so have no author reported.
pub const BANNED: u8 = 0xfd;
pub const JUNK_ALLOWANCE: Allowance = Allowance { bytes_per_second: 128, burst_bytes: 64 << 10 };

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn keys(number: u8) -> Keypair {
    Keypair::from_seckey_slice(SECP256K1, &[number; 32]).unwrap()
}

pub fn stream(class: Class, filter: Filter) -> Stream {
    let backlog = Backlog { most: 100_000, ..Backlog::default() };
    Stream { filter: filter.into(), class, backlog, junk: JUNK_ALLOWANCE, batch: None }
}

pub fn chat() -> Stream {
    stream(Class::Chat, Filter::at([CHANNEL]))
}

pub fn control_by(authors: &[u8]) -> Stream {
    let authors = authors.iter().map(|&author| (&keys(author)).into()).collect();
    stream(Class::Control, Filter { authors, ..Filter::at([CONTROL]) })
}

pub struct Reader {
    pub pool: Pool,
    /// When each envelope was delivered.
    pub delivered: BTreeMap<NostrId, Duration>,
    pub deliveries: usize,
    pub live_deliveries: usize,
    /// All but the deliveries.
    pub events: Vec<Event>,
    pub bytes: usize,
    /// It takes in no frames and is not flushed, as when its thread is waiting for a core.
    pub is_stopped: bool,
    pub processor: Option<Processor>,
    busy_until: Duration,
    unread: Vec<(Connection, Frame)>,
    woken: bool,
}

/// A reader's share of a machine that is short of time.
#[derive(Debug, Clone, Copy)]
pub struct Processor {
    pub bytes_per_second: u32,
    /// How long it waits after each turn, for the others on its core.
    pub wait: Duration,
}

/// What a relay writes ahead of such a reader.
const WINDOW_BYTES: usize = 32 << 10;

/// Gives the records that a relay sends in place of one.
pub type Tamper = Box<dyn FnMut(Reply) -> Vec<Reply>>;

/// Gives the reason for refusing an envelope, or `Err` to leave it unanswered.
pub type Gate = Box<dyn FnMut(Duration) -> Result<Option<&'static str>, ()>>;

/// Picks the requests that a relay ignores, by their text: a NIP-01 frame, or a record as `Debug` writes it.
pub type Drops = Box<dyn FnMut(&str) -> bool>;

pub struct Relay {
    pub model: model::Relay,
    pub stock: Option<StockRelay>,
    pub up: bool,
    pub tamper: Tamper,
    pub gate: Gate,
    /// It takes in requests and never answers them.
    pub stalls: bool,
    pub drops: Option<Drops>,
    pub bytes_per_second: Option<usize>,
    /// A turn on its line goes on until it has so much, if the reader has that many waiting.
    pub turn_bytes: usize,
    /// How long a message with a whole envelope waits on its line, and holds up those behind it.
    pub queue: Duration,
    /// What it was offered, and when.
    /// Each interval for which it has been told that an `OK` may wait.
    pub deferrals: Vec<u32>,
    pub offered: Vec<(Duration, NostrId)>,
    pub requests: usize,
    credit: isize,
    /// What the last turn on its line had paid. A share that was idle starts from there.
    line_time: usize,
}

struct Link {
    reader: usize,
    relay: usize,
    connection: Connection,
    open: bool,
    /// With when each arrived.
    unanswered: BTreeMap<u32, (Option<Priority>, Duration)>,
    /// What it has paid for its turns on the relay's line: for live chat and what is more urgent, and for the rest.
    paid: [usize; 2],
    /// The bytes that have been written since its reader's last turn.
    unread: usize,
    /// When its last records arrive.
    busy_until: Duration,
}

enum Packet {
    Connect,
    Up(Frame),
    Down(Frame),
}

pub struct World {
    pub now: Duration,
    pub readers: Vec<Reader>,
    pub relays: Vec<Relay>,
    links: Vec<Link>,
    packets: VecDeque<(Duration, usize, Packet)>,
    serial: u64,
}

impl World {
    pub fn new(relays: usize, readers: usize) -> Self {
        let relay = |number| Relay {
            model: model::Relay::new(Incarnation([number as u8 + 1; 8])),
            stock: None,
            up: true,
            tamper: Box::new(|reply| vec![reply]),
            gate: Box::new(|_| Ok(None)),
            stalls: false,
            drops: None,
            bytes_per_second: None,
            turn_bytes: 0,
            queue: Duration::ZERO,
            deferrals: Vec::new(),
            offered: Vec::new(),
            requests: 0,
            credit: 0,
            line_time: 0,
        };
        let relays = (0..relays).map(relay).collect();
        let (links, packets) = Default::default();
        let mut world =
            Self { now: Duration::ZERO, readers: Vec::new(), relays, links, packets, serial: 0 };
        (0..readers).for_each(|seed| world.add_reader(seed as u64));
        world
    }

    /// One reader who has been listening to [`CHANNEL`] for a second.
    pub fn chatting(relays: usize) -> Self {
        let mut world = Self::new(relays, 1);
        world.pool().listen(CHAT, chat()).unwrap();
        world.run(secs(1));
        world
    }

    pub fn stock(relays: usize) -> Self {
        let mut world = Self::new(relays, 1);
        world.relays.iter_mut().for_each(|relay| relay.stock = Some(StockRelay::default()));
        world
    }

    pub fn add_reader(&mut self, seed: u64) {
        let mut pool = Pool::new(
            Config::default(),
            std::array::from_fn(|index| seed.to_le_bytes()[index % 8]),
        );
        for relay in 0..self.relays.len() {
            pool.add_relay(&relay.to_string()).unwrap();
        }
        let (delivered, events) = Default::default();
        self.readers.push(Reader {
            pool,
            delivered,
            deliveries: 0,
            live_deliveries: 0,
            events,
            bytes: 0,
            is_stopped: false,
            processor: None,
            busy_until: Duration::ZERO,
            unread: Vec::new(),
            woken: true,
        });
    }

    /// The last reader's, which is flushed at the next tick.
    pub fn pool(&mut self) -> &mut Pool {
        let reader = self.readers.last_mut().unwrap();
        reader.woken = true;
        &mut reader.pool
    }

    pub fn reader(&self) -> &Reader {
        self.readers.last().unwrap()
    }

    pub fn primary(&self) -> usize {
        self.reader().pool.status().iter().position(|status| status.primary).unwrap()
    }

    pub fn has(&self, id: &NostrId) -> bool {
        self.reader().delivered.contains_key(id)
    }

    pub fn clocks(&self) -> Now {
        Now { elapsed: self.now, unix_ms: 1_800_000_000_000 + self.now.as_millis() as u64 }
    }

    pub fn unix_s(&self) -> u64 {
        self.clocks().unix_ms / 1000
    }

    /// A new envelope of today's date. Its author is `keys(1)`, and it is not signed.
    pub fn envelope(&mut self, address: Address) -> Envelope {
        self.serial += 1;
        let mut content = vec![0; MESSAGE_BYTES];
        content[1..9].copy_from_slice(&self.serial.to_le_bytes());
        Envelope {
            ephemeral: false,
            author: *AUTHOR,
            created_at: self.unix_s(),
            addresses: vec![address],
            write: None,
            bucket: self.serial as u8,
            content,
            signature: Some(folkmoot_feeds::Signature::new([0; 64])),
        }
    }

    pub fn under_write_key(&mut self, key: u8) -> Envelope {
        Envelope { write: Some(WriteProof::new(&keys(key), *AUTHOR)), ..self.envelope(CHANNEL) }
    }

    pub fn put(&mut self, envelope: &Envelope, relays: impl IntoIterator<Item = usize>) -> NostrId {
        let (now, unix_s) = (self.now, self.unix_s());
        for relay in relays {
            match &mut self.relays[relay] {
                Relay { stock: Some(stock), .. } => stock.store(envelope),
                Relay { model, .. } => model.accept(envelope.clone(), now, unix_s).unwrap(),
            }
        }
        envelope.id()
    }

    /// Puts a new message in [`CHANNEL`].
    pub fn say_on(&mut self, relays: impl IntoIterator<Item = usize>) -> NostrId {
        let envelope = self.envelope(CHANNEL);
        self.put(&envelope, relays)
    }

    pub fn say(&mut self) -> NostrId {
        self.say_on(0..self.relays.len())
    }

    /// Ends a relay's connections, and lets it take no more until it is `up` again.
    pub fn cut(&mut self, relay: usize) {
        self.relays[relay].up = false;
        for link in 0..self.links.len() {
            if self.links[link].relay == relay && self.links[link].open {
                self.close(link);
            }
        }
    }

    pub fn restart(&mut self, relay: usize) {
        self.serial += 1;
        self.relays[relay].model.restart(Incarnation(self.serial.to_le_bytes()));
        self.relays[relay].up = true;
    }

    fn close(&mut self, index: usize) {
        let (now, link) = (self.clocks(), &mut self.links[index]);
        link.open = false;
        self.relays[link.relay].model.disconnect(index);
        self.relays[link.relay].stock.iter_mut().for_each(|stock| stock.disconnect(index));
        self.readers[link.reader].pool.handle_disconnected(now, link.connection);
        self.readers[link.reader].woken = true;
    }

    /// Has a relay send the last reader something unasked.
    pub fn inject(&mut self, relay: usize, frame: Frame) {
        let is_it =
            |link: &Link| link.open && (link.reader, link.relay) == (self.readers.len() - 1, relay);
        if let Some(link) = self.links.iter().position(is_it) {
            self.packets.push_back((self.now + ONE_WAY, link, Packet::Down(frame)));
        }
    }

    /// The same for a record that a tamper function has held back.
    pub fn answer_late(&mut self, relay: usize, reply: Reply) {
        if let Reply::End { request, .. } = reply {
            let links = self.links.iter_mut().filter(|link| link.relay == relay);
            links.for_each(|link| _ = link.unanswered.remove(&request));
        }
        let mut message = Vec::new();
        encode(&reply, &mut message);
        self.inject(relay, Frame::Binary(message));
    }

    pub fn run(&mut self, time: Duration) {
        let until = self.now + time;
        while self.now < until {
            self.now += TICK;
            self.packets.make_contiguous().sort_by_key(|&(at, ..)| at);
            while let Some((_, link, packet)) =
                self.packets.pop_front_if(|(at, ..)| *at <= self.now)
            {
                if self.links[link].open {
                    self.arrive(link, packet);
                }
            }
            (0..self.relays.len()).for_each(|relay| self.write(relay));
            (0..self.readers.len()).for_each(|reader| self.drive(reader));
        }
    }

    fn arrive(&mut self, index: usize, packet: Packet) {
        let (now, link) = (self.clocks(), &mut self.links[index]);
        let (reader, relay) = (&mut self.readers[link.reader], &mut self.relays[link.relay]);
        match packet {
            Packet::Connect if !relay.up => self.close(index),
            Packet::Connect => {
                let features = Features {
                    feeds: relay.stock.is_none(),
                    author_sets: relay.stock.is_none(),
                    deferred_oks: relay.stock.is_none(),
                    negentropy: relay.stock.as_ref().is_some_and(|stock| stock.negentropy),
                    max_limit: Some(stock_relay::PAGE).filter(|_| {
                        !relay.stock.as_ref().is_some_and(|it| it.habits.states_no_limit)
                    }),
                    ..Features::default()
                };
                reader.pool.handle_connected(now, link.connection, features);
                reader.woken = true;
            }
            Packet::Down(frame) => {
                (reader.bytes, reader.woken) = (reader.bytes + frame.size(), true);
                reader.unread.push((link.connection, frame));
                if reader.processor.is_none() {
                    reader.read(now);
                }
            }
            Packet::Up(Frame::Binary(message)) => {
                for request in decode::<Request>(&message).map(Result::unwrap) {
                    if let Request::Defer { interval_ms } = request {
                        relay.deferrals.push(interval_ms);
                    }
                    let is_list = matches!(request, Request::List { .. });
                    if let Request::Fetch { request, priority, .. }
                    | Request::List { request, priority, .. } = request
                    {
                        let wait = secs(if priority <= Priority::Control { 4 } else { 8 });
                        // An urgent list may borrow another priority's place, which leaves the total as it was.
                        let place = Some(priority).filter(|&it| !is_list || it > Priority::Control);
                        let is_in_the_way = |&(other, at): &(Option<Priority>, Duration)| {
                            place.is_some() && other == place && at + wait > self.now
                        };
                        assert!(
                            !link.unanswered.values().any(is_in_the_way),
                            "two requests at {priority:?}"
                        );
                        link.unanswered.insert(request, (place, self.now));
                        let places = link.unanswered.values().filter_map(|&(place, _)| place);
                        let repeats = places.clone().count() - BTreeSet::from_iter(places).len();
                        assert!(repeats <= 4, "{repeats} requests were asked again");
                        assert!(link.unanswered.len() <= Priority::ALL.len() + 4);
                        relay.requests += 1;
                        if relay.stalls {
                            continue;
                        }
                    }
                    if !relay.drops.as_mut().is_some_and(|drops| drops(&format!("{request:?}"))) {
                        relay.model.handle(index, request, self.now);
                    }
                }
            }
            Packet::Up(Frame::Text(text)) => {
                if relay.drops.as_mut().is_some_and(|drops| drops(&text)) {
                    return;
                }
                let frames = self.answer_text(index, &serde_json::from_str(&text).unwrap());
                let down = |frame: String| {
                    (self.now + ONE_WAY, index, Packet::Down(Frame::Text(frame.into())))
                };
                self.packets.extend(frames.into_iter().map(down));
            }
        }
    }

    fn answer_text(&mut self, link: usize, frame: &Value) -> Vec<String> {
        let index = self.links[link].relay;
        let relay = &mut self.relays[index];
        if frame[0] != "EVENT" {
            return relay.stock.as_mut().unwrap().handle(link, frame);
        }
        let (id, envelope) = Envelope::from_json(&frame[1].to_string()).unwrap();
        relay.offered.push((self.now, id));
        let Ok(refusal) = (relay.gate)(self.now) else { return Vec::new() };
        self.put(&envelope, refusal.is_none().then_some(index));
        vec![json!(["OK", id.to_hex(), refusal.is_none(), refusal.unwrap_or_default()]).to_string()]
    }

    /// Shares the relay's line as docs/reference/feeds.md says.
    fn write(&mut self, index: usize) {
        const LOW_PRIORITY_CHARGE: usize = 64;
        let relay = &mut self.relays[index];
        if let Some(stock) =
            relay.stock.as_mut().filter(|_| self.now.as_millis().is_multiple_of(STOCK_TICK_MS))
        {
            let down = |(link, frame): (_, String)| {
                (self.now + ONE_WAY, link, Packet::Down(Frame::Text(frame.into())))
            };
            self.packets.extend(stock.tick().into_iter().map(down));
        }
        let per_tick = relay.bytes_per_second.map(|rate| rate * TICK.as_millis() as usize / 1000);
        relay.credit = per_tick.map_or(isize::MAX, |bytes| relay.credit.min(0) + bytes as isize);
        let charge = |priority| if priority > Priority::Chat { LOW_PRIORITY_CHARGE } else { 1 };
        let (urgent, bulk) = Priority::ALL.split_at(Priority::Chat as usize + 1);
        // OPENED has the first priority, and must come before any record of its feed.
        let bulk = &[&urgent[..1], bulk].concat();
        let shares = relay.model.clients().flat_map(|number| [(0, number), (1, number)]);
        let paid = |(class, number): (usize, usize)| {
            (self.links[number].paid[class].max(relay.line_time), class, number)
        };
        let mut turns: BTreeSet<_> = shares.map(paid).collect();
        while let Some((paid, class, number)) = turns.pop_first().filter(|_| relay.credit > 0) {
            let link = &self.links[number];
            if self.readers[link.reader].processor.is_some() && link.unread >= WINDOW_BYTES {
                continue;
            }
            let turn = relay.model.poll_among(number, [urgent, bulk][class], self.now);
            let Some((priority, mut replies)) = turn else { continue };
            while relay.turn_bytes > 0
                && wire_bytes(&replies) < relay.turn_bytes
                && let Some((_, more)) = relay.model.poll_among(number, &[priority], self.now)
            {
                replies.extend(more);
            }
            let link = &mut self.links[number];
            relay.line_time = paid;
            let is_whole = replies.iter().any(|reply| matches!(reply, Reply::Event { .. }));
            let queue = if is_whole { relay.queue } else { Duration::ZERO };
            link.busy_until = link.busy_until.max(self.now + ONE_WAY + queue);
            let mut message = Vec::new();
            for reply in replies.into_iter().flat_map(&mut relay.tamper) {
                if let Reply::End { request, .. } | Reply::Refused { number: request, .. } = reply {
                    link.unanswered.remove(&request);
                }
                encode(&reply, &mut message);
            }
            relay.credit -= message.len() as isize;
            link.unread += message.len();
            link.paid[class] = paid + message.len() * charge(priority);
            self.packets.push_back((link.busy_until, number, Packet::Down(Frame::Binary(message))));
            turns.insert((link.paid[class], class, number));
        }
    }

    /// A pool is flushed only when it has had input or has asked to be, so a timer that it fails to set shows.
    fn drive(&mut self, index: usize) {
        let (now, reader) = (self.clocks(), &mut self.readers[index]);
        if reader.is_stopped || self.now < reader.busy_until {
            return;
        }
        if let Some(Processor { bytes_per_second, wait }) = reader.processor {
            let bytes: usize = reader.unread.iter().map(|(_, frame)| frame.size()).sum();
            reader.busy_until = self.now + wait + secs(bytes as u64) / bytes_per_second;
        }
        if !reader.unread.is_empty() || reader.processor.is_none() {
            let links = self.links.iter_mut().filter(|link| link.reader == index);
            links.for_each(|link| link.unread = 0);
        }
        reader.read(now);
        let is_due = reader.pool.poll_timeout().is_some_and(|at| at <= self.now);
        if !std::mem::take(&mut reader.woken) && !is_due {
            return;
        }
        reader.take_events(self.now);
        reader.pool.flush(now);
        reader.take_events(self.now);
        assert!(reader.pool.poll_timeout().is_none_or(|at| at > self.now), "its driver would spin");
        while let Some(output) = self.readers[index].pool.poll_output() {
            let find = |connection| {
                self.links
                    .iter()
                    .rposition(|link| (link.reader, link.connection) == (index, connection))
            };
            match output {
                Output::Connect { connection, relay, .. } => {
                    self.packets.push_back((self.now + ONE_WAY, self.links.len(), Packet::Connect));
                    let (reader, relay, unanswered) = (index, relay.index(), BTreeMap::new());
                    self.links.push(Link {
                        reader,
                        relay,
                        connection,
                        open: true,
                        unanswered,
                        paid: [0; 2],
                        unread: 0,
                        busy_until: Duration::ZERO,
                    });
                }
                Output::Disconnect(connection) => self.close(find(connection).unwrap()),
                Output::Send { connection, frame } => {
                    self.packets.push_back((
                        self.now + ONE_WAY,
                        find(connection).unwrap(),
                        Packet::Up(frame),
                    ));
                }
            }
        }
    }
}

fn wire_bytes(replies: &[Reply]) -> usize {
    let mut message = Vec::new();
    replies.iter().for_each(|reply| encode(reply, &mut message));
    message.len()
}

static AUTHOR: std::sync::LazyLock<folkmoot_feeds::Key> =
    std::sync::LazyLock::new(|| (&keys(1)).into());

impl Reader {
    fn read(&mut self, now: Now) {
        for (connection, frame) in self.unread.extract_if(.., |_| !self.is_stopped) {
            match frame {
                Frame::Text(text) => self.pool.handle_text(now, connection, &text),
                Frame::Binary(message) => self.pool.handle_binary(now, connection, &message),
            }
        }
    }

    fn take_events(&mut self, now: Duration) {
        while let Some(event) = self.pool.poll_event() {
            match event {
                Event::Delivered(delivery) if delivery.envelope.content[0] == JUNK => {
                    self.pool.report_junk(delivery.receipt)
                }
                Event::Delivered(delivery) => {
                    let (content, bucket) = (&delivery.envelope.content, delivery.envelope.bucket);
                    let member = if content[0] == FRAMER { 0 } else { bucket };
                    if content[0] != BANNED {
                        self.pool.report_author(delivery.receipt, Key([member; 32]));
                    }
                    self.delivered.entry(delivery.id).or_insert(now);
                    self.deliveries += 1;
                    self.live_deliveries += usize::from(delivery.live);
                }
                other => self.events.push(other),
            }
        }
    }

    pub fn saw(&self, test: impl Fn(&Event) -> bool) -> bool {
        self.events.iter().any(test)
    }
}
