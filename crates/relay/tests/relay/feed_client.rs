//! A blocking client of the feeds extension for tests. It checks what the specification says of each message's shape.

use std::collections::{BTreeMap, VecDeque};

use folkmoot_feeds::limits::MAX_PAGE;
use folkmoot_feeds::{
    Address, Cursor, Envelope, Filter, Form, Key, Position, Priority, Range, Reply, Request,
    ShortId, Start, WriteKey, WriteProof, decode, encode,
};
use secp256k1::{Keypair, SECP256K1};
use serde_json::Value;
use tungstenite::Message;

use crate::client::{Client, now};

pub const WHOLE: Form = Form { whole_below: u32::MAX, signatures: true };
pub const EVERYTHING: Range = Range::Offsets { from: 0, to: u64::MAX };
/// The number of the requests that the methods below make.
const REQUEST: u32 = 1_000_000;

pub fn keys(seed: u8) -> Keypair {
    let mut secret = [1; 32];
    secret[31] = seed;
    Keypair::from_seckey_slice(SECP256K1, &secret).unwrap()
}

pub fn address(seed: u8) -> Address {
    Address([seed; 16])
}

pub fn at(seed: u8) -> Filter {
    Filter::at([address(seed)])
}

pub fn under(write_key: u8, how: WriteKey, mut filter: Filter) -> Filter {
    filter.write_keys.insert(Key::from(&keys(write_key)), how);
    filter
}

/// An envelope before it is signed. Its content is random, so no two are the same.
#[derive(Debug, Clone)]
pub struct Draft {
    pub addresses: Vec<u8>,
    pub author: u8,
    pub write_key: Option<u8>,
    pub created_at: u64,
    pub bytes: usize,
    pub ephemeral: bool,
}

impl Draft {
    pub fn at(address: u8) -> Self {
        let addresses = vec![address];
        Self {
            addresses,
            author: 0,
            write_key: None,
            created_at: now(),
            bytes: 20,
            ephemeral: false,
        }
    }

    pub fn under(self, write_key: u8) -> Self {
        Self { write_key: Some(write_key), ..self }
    }

    pub fn sign(&self) -> Envelope {
        let author = keys(self.author);
        let mut content = vec![0; self.bytes];
        rand::fill(&mut content[..]);
        let envelope = Envelope {
            ephemeral: self.ephemeral,
            author: Key::from(&author),
            created_at: self.created_at,
            addresses: self.addresses.iter().copied().map(address).collect(),
            write: self.write_key.map(|key| WriteProof::new(&keys(key), Key::from(&author))),
            bucket: 7,
            content,
            signature: None,
        };
        envelope.signed(&author)
    }

    pub fn times(&self, count: usize) -> Vec<Envelope> {
        (0..count).map(|_| self.sign()).collect()
    }
}

pub fn json(envelope: &Envelope) -> Value {
    serde_json::from_str(&envelope.to_json().unwrap()).unwrap()
}

/// One at a time and each after the last one's OK, so that they arrive in this order.
pub fn publish(url: &str, envelopes: &[Envelope]) {
    let mut client = Client::connect(url);
    envelopes.iter().for_each(|envelope| _ = client.publish(&json(envelope)).unwrap());
}

/// What a feed or a request gave for one envelope, or a feed's note that it skipped up to an offset.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Got {
    Whole(Box<Envelope>),
    Id(ShortId),
    Skipped(u64),
}

pub fn whole<'a>(envelopes: impl IntoIterator<Item = &'a Envelope>) -> Vec<Got> {
    envelopes.into_iter().map(|envelope| Got::Whole(Box::new(envelope.clone()))).collect()
}

pub fn ids<'a>(envelopes: impl IntoIterator<Item = &'a Envelope>) -> Vec<Got> {
    envelopes.into_iter().map(|envelope| Got::Id(envelope.id().short())).collect()
}

pub fn open(feed: u32, form: Form, start: Start, filter: Filter) -> Request {
    Request::Open { feed, priority: Priority::Chat, form, interval_ms: 0, start, filter }
}

pub struct Reader {
    pub client: Client,
    unread: VecDeque<Reply>,
    /// By feed or request, since it was last taken.
    got: BTreeMap<u32, Vec<Got>>,
    /// How far each feed has said that it has come.
    pub positions: BTreeMap<u32, Position>,
}

impl Reader {
    pub fn connect(url: &str) -> Self {
        Self::over(Client::connect(url))
    }

    pub fn over(client: Client) -> Self {
        Self { client, unread: VecDeque::new(), got: BTreeMap::new(), positions: BTreeMap::new() }
    }

    pub fn send(&mut self, requests: &[Request]) {
        let mut message = vec![];
        requests.iter().for_each(|request| encode(request, &mut message));
        self.client.0.send(Message::binary(message)).unwrap();
    }

    /// `None` once the connection has ended.
    pub fn try_next(&mut self) -> Option<Reply> {
        if self.unread.is_empty() {
            let mut messages = std::iter::from_fn(|| self.client.0.read().ok());
            let Message::Binary(message) = messages.find(|it| !it.is_ping())? else { return None };
            self.unread = decode(&message).collect::<Result<_, _>>().unwrap();
        }
        let reply = self.unread.pop_front().expect("no message is empty");
        match &reply {
            Reply::Event { number, envelope } => self.note(*number, whole([envelope])),
            Reply::Ids { number, ids } => self.note(*number, ids.iter().copied().map(Got::Id)),
            Reply::Opened { feed, position } => _ = self.positions.insert(*feed, *position),
            Reply::Reached { feed, offset } => self.advance(*feed, *offset),
            Reply::Skipped { feed, offset } => {
                self.advance(*feed, *offset);
                self.got.entry(*feed).or_default().push(Got::Skipped(*offset));
            }
            Reply::End { .. }
            | Reply::Synced { .. }
            | Reply::Refused { .. }
            | Reply::News { .. }
            | Reply::Wanted { .. } => {}
        }
        Some(reply)
    }

    fn note(&mut self, number: u32, got: impl IntoIterator<Item = Got>) {
        let ends_run = |reply: &Reply| matches!(reply, Reply::Reached { feed, .. } | Reply::Skipped { feed, .. } if *feed == number);
        assert!(!self.positions.contains_key(&number) || self.unread.iter().any(ends_run));
        self.got.entry(number).or_default().extend(got);
    }

    fn advance(&mut self, feed: u32, offset: u64) {
        let position = self.positions.get_mut(&feed).expect("OPENED comes first");
        assert!(offset >= position.offset, "a feed went back from {position:?} to {offset}");
        position.offset = offset;
    }

    pub fn next(&mut self) -> Reply {
        self.try_next().expect("the connection ended, or the relay went silent")
    }

    /// Reads on until `pick` likes a record.
    pub fn until<T>(&mut self, mut pick: impl FnMut(Reply) -> Option<T>) -> T {
        std::iter::repeat_with(|| self.next())
            .inspect(|reply| assert!(!matches!(reply, Reply::Refused { .. }), "{reply:?}"))
            .find_map(&mut pick)
            .unwrap()
    }

    pub fn take(&mut self, number: u32) -> Vec<Got> {
        self.got.remove(&number).unwrap_or_default()
    }

    /// Sends an OPEN, and returns where the feed starts.
    pub fn open(&mut self, request: Request) -> Position {
        self.send(&[request]);
        self.until(|reply| match reply {
            Reply::Opened { position, .. } => Some(position),
            _ => None,
        })
    }

    /// Waits until all feeds have caught up, and returns the offset that they have reached.
    pub fn sync(&mut self) -> u64 {
        self.send(&[Request::Sync { request: REQUEST, priority: Priority::Refill }]);
        self.until(|reply| match reply {
            Reply::Synced { request: REQUEST, offset } => Some(offset),
            _ => None,
        })
    }

    /// All that `feed` has given since it was last asked, up to the present.
    pub fn read(&mut self, feed: u32) -> Vec<Got> {
        self.sync();
        self.take(feed)
    }

    fn answer(&mut self, request: Request) -> (Vec<Got>, Option<Cursor>) {
        self.send(&[request]);
        let rest = self.until(|reply| match reply {
            Reply::End { request: REQUEST, rest } => Some(rest),
            _ => None,
        });
        (self.take(REQUEST), rest)
    }

    pub fn fetch(&mut self, ids: Vec<ShortId>, signatures: bool) -> Vec<Got> {
        let priority = Priority::LateChat;
        self.answer(Request::Fetch { request: REQUEST, priority, signatures, ids }).0
    }

    pub fn pages(
        &mut self,
        form: Form,
        limit: u32,
        range: Range,
        filter: &Filter,
    ) -> Vec<Vec<Got>> {
        let (mut pages, mut next) = (vec![], Some(range));
        while let Some(range) = next {
            let (request, priority, filter) = (REQUEST, Priority::History, filter.clone());
            let (page, rest) =
                self.answer(Request::List { request, priority, form, limit, range, filter });
            assert!(page.len() <= limit as usize);
            pages.push(page);
            next = rest.map(|rest| match (rest, range) {
                (Cursor::Offset(to), Range::Offsets { from, .. }) => Range::Offsets { from, to },
                (Cursor::Date(after), Range::Dates { .. }) => Range::Dates { after: Some(after) },
                _ => panic!("{rest:?} does not continue {range:?}"),
            });
            assert_ne!(next, Some(range), "the list does not move on");
        }
        pages
    }

    pub fn list(&mut self, form: Form, range: Range, filter: &Filter) -> Vec<Got> {
        self.pages(form, MAX_PAGE, range, filter).concat()
    }
}
