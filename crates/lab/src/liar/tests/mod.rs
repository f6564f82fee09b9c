//! Each lie does what it says, only while it lasts and only to whom it is aimed at.

mod feeds;
mod forgeries;
mod nip01;

use std::collections::HashSet;

use folkmoot_client::Frame;
use folkmoot_feeds::{
    self as records, Form, Incarnation, Position, Priority, Reply, Request, Start, decode, encode,
};
use folkmoot_protocol::crypto::{Secret, SecretKey};
use folkmoot_protocol::wire::{Envelope, FromRelay, KIND, Place, Tag};

use super::*;

const START: u64 = 1_800_000_000;
const CHANNEL: Tag = Tag([7; 16]);

const FEED: u32 = 1;
const REQUEST: u32 = 2;
const WHOLE: Form = Form { whole_below: u32::MAX, signatures: true };
const POSITION: Position = Position { incarnation: Incarnation([3; 8]), offset: 5_000 };
const REACHED: Reply = Reply::Reached { feed: FEED, offset: 6_000 };
const END: Reply = Reply::End { request: REQUEST, rest: None };
const SYNCED: Reply = Reply::Synced { request: 3, offset: 6_000 };

fn at(seconds: u64) -> Duration {
    Duration::from_secs(START + seconds)
}

fn key(n: u8) -> SecretKey {
    SecretKey::from_seed(&Secret([n; 32]))
}

fn control() -> ControlKey {
    ControlKey(Secret([9; 32]))
}

fn events(address: Tag, count: u32) -> Vec<Envelope> {
    let signer = key(0);
    (0..count).map(|n| Envelope::new(&signer, KIND, START, &[address], &n.to_le_bytes())).collect()
}

fn ids(events: &[Envelope]) -> Vec<ShortId> {
    events.iter().map(|event| event.compact().id().short()).collect()
}

fn accepted(event: &Envelope) -> String {
    frames::accepted(event.id.into())
}

fn texts(frames: &[Frame]) -> Vec<&str> {
    frames
        .iter()
        .filter_map(|frame| if let Frame::Text(text) = frame { Some(&**text) } else { None })
        .collect()
}

fn records<T: serde::de::DeserializeOwned>(frames: &[Frame]) -> Vec<T> {
    let messages = frames
        .iter()
        .filter_map(|frame| if let Frame::Binary(message) = frame { Some(message) } else { None });
    messages.flat_map(|message| decode(message)).map(Result::unwrap).collect()
}

/// Member 1's connection to a relay that lies from second 0 to second 60.
struct Bench {
    liar: Liar,
    session: Session,
    now: Duration,
    to_client: Vec<Frame>,
    to_relay: Vec<Frame>,
}

impl Bench {
    fn new(trick: Trick) -> Self {
        Self::of(vec![trick], None, 0)
    }

    fn of(tricks: Vec<Trick>, toward: Option<u8>, salt: u64) -> Self {
        let toward = toward.map(|n| HashSet::from([key(n).public()]));
        let lie = |trick| Lie { trick, during: at(0)..at(60), toward: toward.clone(), salt: 5 };
        let liar = Liar::new(tricks.into_iter().map(lie).collect(), control());
        let session = Session::new(&liar, at(0), Some(key(1).public()), salt);
        Self { liar, session, now: at(0), to_client: Vec::new(), to_relay: Vec::new() }
    }

    fn wait_until(&mut self, until: Duration) {
        while let Some(due) = self.session.poll_timeout().filter(|&due| due <= until) {
            self.now = self.now.max(due);
            while let Some((to, frame)) = self.session.poll_frame(&mut self.liar, self.now) {
                if to == To::Client { &mut self.to_client } else { &mut self.to_relay }.push(frame);
            }
        }
        self.now = until;
    }

    fn client_says(&mut self, frame: &str) {
        let passes = self.session.handle_client_text(&mut self.liar, self.now, frame);
        self.wait_until(self.now);
        self.to_relay.extend(passes.then(|| Frame::Text(frame.into())));
    }

    fn relay_says(&mut self, frame: &str) {
        let passes = self.session.handle_relay_text(&mut self.liar, self.now, frame);
        self.wait_until(self.now);
        self.to_client.extend(passes.then(|| Frame::Text(frame.into())));
    }

    fn client_asks(&mut self, request: Request) {
        let mut message = Vec::new();
        encode(&request, &mut message);
        let passes = self.session.handle_client_binary(&mut self.liar, self.now, &message);
        self.wait_until(self.now);
        self.to_relay.extend(passes.then_some(Frame::Binary(message)));
    }

    /// All in one message.
    fn relay_replies(&mut self, replies: impl IntoIterator<Item = Reply>) {
        let mut message = Vec::new();
        replies.into_iter().for_each(|reply| encode(&reply, &mut message));
        let passes = self.session.handle_relay_binary(&mut self.liar, self.now, &message);
        self.wait_until(self.now);
        self.to_client.extend(passes.then_some(Frame::Binary(message)));
    }

    fn ask_for_feed(&mut self, filter: records::Filter, form: Form, start: Start) {
        let (feed, priority) = (FEED, Priority::Chat);
        self.client_asks(Request::Open { feed, priority, form, interval_ms: 250, start, filter });
        self.relay_replies([Reply::Opened { feed, position: POSITION }]);
    }

    fn open(&mut self, addresses: &[Tag], form: Form) {
        self.ask_for_feed(
            records::Filter::at(addresses.iter().map(|&tag| tag.into())),
            form,
            Start::Continue,
        );
        self.to_client.clear();
    }

    fn list(&mut self) {
        let (range, filter) =
            (records::Range::Dates { after: None }, records::Filter::at([CHANNEL.into()]));
        let (request, priority) = (REQUEST, Priority::History);
        self.client_asks(Request::List {
            request,
            priority,
            form: Form::IDS,
            limit: 512,
            range,
            filter,
        });
    }

    fn fetch(&mut self, events: &[Envelope]) {
        let (request, priority) = (REQUEST, Priority::LateChat);
        self.client_asks(Request::Fetch { request, priority, signatures: true, ids: ids(events) });
    }

    /// Sends the events whole, and then what ends a feed's turn or a request.
    fn serve(&mut self, number: u32, events: &[Envelope]) {
        let whole =
            events.iter().map(|event| Reply::Event { number, envelope: event.compact().clone() });
        self.relay_replies(whole.chain([if number == FEED { REACHED } else { END }]));
    }

    /// The same with their ids.
    fn announce(&mut self, number: u32, events: &[Envelope]) {
        self.relay_replies([
            Reply::Ids { number, ids: ids(events) },
            if number == FEED { REACHED } else { END },
        ]);
    }

    fn replies(&self) -> Vec<Reply> {
        records(&self.to_client)
    }

    /// All that reached the client whole, in either encoding.
    fn envelopes(&self) -> Vec<records::Envelope> {
        let in_text =
            texts(&self.to_client).into_iter().filter_map(|frame| match FromRelay::parse(frame)? {
                FromRelay::Event { json, .. } => Some(records::Envelope::from_json(json).ok()?.1),
                _ => None,
            });
        let in_records = self.replies().into_iter().filter_map(|reply| match reply {
            Reply::Event { envelope, .. } => Some(envelope),
            _ => None,
        });
        in_text.chain(in_records).collect()
    }

    /// The ids of those that are genuine.
    fn served(&self) -> Vec<ShortId> {
        let genuine = self.envelopes().into_iter().filter(records::Envelope::is_authentic);
        genuine.map(|envelope| envelope.id().short()).collect()
    }

    fn announced(&self) -> Vec<ShortId> {
        let listed = |reply| if let Reply::Ids { ids, .. } = reply { ids } else { Vec::new() };
        self.replies().into_iter().flat_map(listed).collect()
    }
}
