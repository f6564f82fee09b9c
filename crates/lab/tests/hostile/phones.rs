//! The relay's own watches beside the simulated relays, and devices that judge pushes as the service worker does.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, Wants};
use folkmoot_feeds::Envelope;
use folkmoot_feeds::push::{Body as Signalled, Signal, Token, UNWATCHED, WATCHED};
use folkmoot_protocol::ids::{ChannelId, MemberKey};
use folkmoot_protocol::message::Body;
use folkmoot_relay::{Order, Subscription, Watches, Worth};
use folkmoot_session::notices::{Briefing, Memory, Notice};

use crate::moot::*;

pub const DELAYS_S: [u64; 4] = [0, 8, 20, 40];

pub struct Phone {
    /// `None` under a passphrase.
    pub briefing: Option<Briefing>,
    memory: Memory,
    /// Each by its relay.
    tokens: BTreeMap<usize, Token>,
    /// Each with the time since the simulation began.
    pub notices: Vec<(Duration, Notice)>,
    pub pushes: usize,
    pub cut_off: Vec<usize>,
}

pub struct Town {
    pub moot: Moot,
    pub watches: Vec<Watches>,
    pub phones: Vec<Phone>,
    /// The relays that take watches and send nothing.
    pub silent: Vec<usize>,
    /// Every ring and gate that a relay has been sent, with that relay.
    pub signals: Vec<(usize, Envelope)>,
    published: Rc<RefCell<Vec<(usize, usize, Envelope)>>>,
    /// By relay and member: the connection, and the count of first watches, that it was last told of.
    told: BTreeMap<(usize, usize), (usize, usize)>,
    editions: BTreeMap<usize, usize>,
}

impl Town {
    pub fn new(mut moot: Moot) -> Self {
        let published = Rc::new(RefCell::new(Vec::new()));
        let noted = published.clone();
        moot.tamper = Box::new(move |passing| {
            let event = passing.cause.text().strip_prefix(r#"["EVENT","#);
            let event = event.and_then(|event| Envelope::from_json(event.strip_suffix(']')?).ok());
            noted.borrow_mut().extend(event.map(|(_, it)| (passing.relay, passing.member, it)));
            vec![passing.frame]
        });
        let watches = Vec::from_iter((0..16).map(|_| Watches::default()));
        let (phones, silent, signals, told, editions) = Default::default();
        Self { moot, watches, phones, silent, signals, published, told, editions }
    }

    fn unix(&self) -> Duration {
        Duration::from_millis(self.moot.now().unix_ms)
    }

    /// A new phone of `member`, watched by `relays` in that order.
    pub fn watch(&mut self, member: usize, relays: &[usize], wants: &Wants) -> usize {
        let (memory, notices, pushes, cut_off) = Default::default();
        let token = |relay| [[self.phones.len() as u8; 8], [relay as u8; 8]].concat();
        let tokens = relays.iter().map(|&it| (it, token(it).try_into().unwrap())).collect();
        self.phones.push(Phone { briefing: None, memory, tokens, notices, pushes, cut_off });
        self.open_app(self.phones.len() - 1, member, wants);
        self.phones.len() - 1
    }

    pub fn open_app(&mut self, phone: usize, member: usize, wants: &Wants) {
        let (client, now) = (&self.moot.members[member].client, self.unix());
        let (watching, view) = (client.watch(wants).unwrap(), client.view());
        let names = Vec::from_iter((OWNER..=YUL).map(|it| (self.moot.key(it), format!("m{it}"))));
        let names = names.iter().map(|(key, name)| (*key, name.as_str()));
        let phone = &mut self.phones[phone];
        phone.briefing = Some(Briefing::new(&view, names, wants, &watching));
        phone.memory = Memory::default();
        for ((&relay, &token), delay) in phone.tokens.iter().zip(DELAYS_S) {
            let (envelope, delay) = (watching.envelope.compact(), Duration::from_secs(delay));
            let order = Order::new(envelope, Subscription::default(), delay, now).unwrap();
            *self.editions.entry(relay).or_default() +=
                usize::from(self.watches[relay].count() == 0);
            self.watches[relay].watch(token, order);
        }
    }

    /// Gives a relay a ring or a gate. Says whether its community is watched there.
    pub fn signal(&mut self, relay: usize, envelope: &Envelope) -> bool {
        let (signal, now) = (Signal::of(envelope).unwrap(), self.unix());
        let is_watched = self.watches[relay].is_watched(signal.community);
        self.watches[relay].take(envelope, signal, now);
        is_watched
    }

    pub fn push(&mut self, phone: usize, relay: usize, payload: &[u8]) {
        let (now, phone) = (self.moot.now(), &mut self.phones[phone]);
        let (briefing, watcher) = (phone.briefing.as_ref(), relay.to_string());
        let verdict = phone.memory.judge(briefing, payload, &watcher, now.unix_ms);
        phone.pushes += 1;
        phone.notices.extend(verdict.notice.map(|notice| (now.elapsed, notice)));
        phone.cut_off.extend(verdict.cuts_off.then_some(relay));
        let Some(ring) = verdict.hush else { return };
        let worth = if verdict.is_good { Worth::Good } else { Worth::Junk };
        for (&relay, &token) in &phone.tokens {
            self.watches[relay].hush(token, hex::decode(&ring).unwrap().try_into().unwrap(), worth);
        }
    }

    pub fn tick(&mut self) {
        self.moot.tick();
        for (relay, member, envelope) in self.published.take() {
            let edition = self.editions.get(&relay).copied().unwrap_or(0);
            let now = (self.moot.attempts(member, relay), edition);
            if edition > 0 && self.told.insert((relay, member), now) != Some(now) {
                self.moot.inject(relay, member, WATCHED.to_owned());
            }
            if Signal::of(&envelope).is_some() {
                if !self.signal(relay, &envelope) {
                    self.moot.inject(relay, member, UNWATCHED.to_owned());
                }
                self.signals.push((relay, envelope));
            }
        }
        let now = self.unix();
        for relay in 0..self.watches.len() {
            while let Some(push) = self.watches[relay].poll(now) {
                if !self.silent.contains(&relay) {
                    self.push(push.token[0].into(), relay, &push.payload);
                }
            }
        }
    }

    pub fn wait(&mut self, seconds: u64) {
        let until = self.moot.now().elapsed + Duration::from_secs(seconds);
        while self.moot.now().elapsed < until {
            self.tick();
        }
    }

    pub fn mention(&mut self, author: usize, channel: ChannelId, mentions: &[MemberKey]) {
        let body = Body::Post { text: "hello".into(), reply_to: None, mentions: mentions.into() };
        self.moot.command(author, Command::Send { channel, body });
        self.wait(2);
    }

    /// What a phone has shown since the last call, without the community's name.
    pub fn titles(&mut self, phone: usize) -> Vec<String> {
        let notices = self.phones[phone].notices.drain(..);
        notices.map(|(_, notice)| notice.title.trim_end_matches(" · Moot").into()).collect()
    }

    pub fn rings(&self) -> impl Iterator<Item = &Envelope> {
        let is_ring = |it: &&Envelope| matches!(Signal::of(it).unwrap().body, Signalled::Ring(_));
        self.signals.iter().filter(|(relay, _)| *relay == 0).map(|(_, it)| it).filter(is_ring)
    }
}
