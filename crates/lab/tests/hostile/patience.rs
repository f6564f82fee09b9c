//! Three lying relays, Yul's primary among them, play on her client's patience while Xan is banned. Whatever they try, and
//! even if an honest relay hangs too, she must have the rotation and the next message within 10 s.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use folkmoot_client::{Command, Event, StaffCommand};
use folkmoot_feeds::{self as feeds, Priority, Reply, Request, ShortId};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::publish::Publisher;
use folkmoot_protocol::wire::{Place, Tag};

use self::Trick::*;
use crate::moot::*;
use crate::traffic::*;

const PROMISED: Duration = Duration::from_secs(10);

/// Messages that make a primary look late in one round of framing. It takes a few rounds to have it replaced.
const FRAMING_POSTS: usize = 16;

/// What happens besides the liars' withholding all that is live and answering no fetch.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Trick {
    /// They announce each event before the honest relays do.
    Stall,
    /// One announces an id that it never serves on each stream but the chat's.
    Requests,
    /// They get the honest primaries replaced. Then the one that is primary sends old junk, as if working through a backlog.
    Frame,
    /// They announce first, and one keeps answering another fetch with junk of its own, an event every 60 ms.
    Drip,
    /// They leave every search open, and keep their connections alive.
    Mute,
    /// They answer everything 1.3 s late, to be given longer for a fetch, and refuse each fetch once it is overdue.
    Refuse,
    /// An honest relay answers nothing, which makes four that are slow.
    Hung,
}

#[derive(Debug, Clone, Copy)]
struct Plot {
    tricks: &'static [Trick],
    /// Counted from the primary.
    liars: [usize; 3],
    /// Seconds before it begins, which decides where the client's probes of its connections fall.
    calm: u64,
    /// Yul is typing, which makes her ask every relay something.
    typing: bool,
    /// Ann speaks just after the rotation, and so hints at it.
    chat: bool,
}

impl Plot {
    fn has(&self, trick: Trick) -> bool {
        self.tricks.contains(&trick)
    }
}

/// The relays' side of Yul's connections.
#[derive(Default)]
struct Wire {
    tick: u32,
    /// Frames with the tick at which they arrive, and their relay.
    on_the_way: Vec<(u32, usize, Said)>,
    /// The fetches that liars have been asked for and have not ended, with the relay.
    fetches: Vec<(usize, Asked)>,
    lies: Lies,
}

impl Wire {
    fn delay(&mut self, ticks: u32, relay: usize, frame: Said) {
        self.on_the_way.push((self.tick + ticks, relay, frame));
    }

    fn arrivals(&mut self) -> Vec<(u32, usize, Said)> {
        self.tick += 1;
        self.on_the_way.extract_if(.., |(due, ..)| *due <= self.tick).collect()
    }

    fn lie(&mut self, plot: Plot, passing: Passing<'_>) -> Vec<Said> {
        let ids = passing.ids();
        let Passing { relay, cause, live, frame, .. } = passing;
        if cause.is_fetch() {
            if frame.is_end() {
                self.fetches.push((relay, cause.clone()));
                if plot.has(Refuse) {
                    self.delay(160, relay, cause.refusal("error: busy"));
                }
            }
            return Vec::new();
        }
        if self.lies.tell_if(live && frame.offers_events()) {
            let announcement = Reply::Ids { number: frame.number().unwrap(), ids };
            return Vec::from_iter(
                (plot.has(Stall) || plot.has(Drip)).then(|| announcement.into()),
            );
        }
        let is_search = matches!(cause, Asked::Record(Request::List { .. } | Request::Sync { .. }));
        if is_search && plot.has(Mute) {
            Vec::new()
        } else if !live && plot.has(Refuse) {
            self.delay(65, relay, frame);
            Vec::new()
        } else {
            vec![frame]
        }
    }
}

struct Siege {
    moot: Moot,
    plot: Plot,
    liars: [usize; 3],
    wire: Rc<RefCell<Wire>>,
    /// The junk that is still to drip, and the fetch that asks for it.
    drops: Vec<feeds::Envelope>,
    dripping: Option<Asked>,
    chat: Tag,
}

impl Siege {
    fn lay(plot: Plot) -> Self {
        let mut moot = Moot::on(8, true);
        moot.wait(plot.calm);
        let first = primary(&moot);
        let liars = plot.liars.map(|place| (first + place) % 8);
        let mut honest = (0..8).rev().map(|place| (first + place) % 8);
        let hung = honest.find(|relay| plot.has(Hung) && !liars.contains(relay));
        let wire = Rc::new(RefCell::new(Wire::default()));
        let shared = wire.clone();
        moot.tamper = Box::new(move |passing| {
            if passing.member != YUL {
                return vec![passing.frame];
            }
            if liars.contains(&passing.relay) {
                return shared.borrow_mut().lie(plot, passing);
            }
            if Some(passing.relay) != hung {
                // The liars are nearer. To be first though they seem far, they need the honest to linger, as real ones do.
                let announces = matches!(passing.cause, Asked::Record(Request::Open { form, .. }) if form.whole_below == 0);
                let ticks = if plot.has(Refuse) && announces { 6 } else { 2 };
                shared.borrow_mut().delay(ticks, passing.relay, passing.frame);
            }
            Vec::new()
        });
        let chat = general_address(&mut moot);
        Self { moot, plot, liars, wire, drops: Vec::new(), dripping: None, chat }
    }

    fn pass(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.moot.tick();
            let arrivals = self.wire.borrow_mut().arrivals();
            for (_, relay, frame) in arrivals {
                self.moot.inject(relay, YUL, frame);
            }
        }
    }

    fn take_fetches(&mut self) -> Vec<(usize, Asked)> {
        std::mem::take(&mut self.wire.borrow_mut().fetches)
    }

    fn end(&mut self, relay: usize, fetch: &Asked) {
        self.moot.inject(relay, YUL, Reply::End { request: fetch.number().unwrap(), rest: None });
    }

    /// A well-signed envelope that nobody can read, so many seconds old.
    fn junk(&mut self, address: Tag, age: u64) -> feeds::Envelope {
        let date = self.moot.unix_s() - age;
        junk(&mut self.moot, address, date).compact().clone()
    }

    /// A message of Xan's that only the liars are given. Junk would do only as long as she could not tell it from chat.
    fn post_for_liars(&mut self) -> (ShortId, feeds::Envelope) {
        let (content, sealed, address) = self.moot.seal(XAN, "framed", self.moot.now().unix_ms);
        let (key, date) = (self.moot.secret_key(XAN), self.moot.unix_s());
        let publisher = Publisher { control: &self.moot.address.control, key: &key, date };
        let envelope = publisher.message(&content, &sealed, &address);
        (envelope.id.short().into(), envelope.compact().clone())
    }

    /// Yul's feeds on a relay, except those of chat.
    fn feeds_beside_chat(&self, relay: usize) -> Vec<u32> {
        let feeds = self.moot.requests(relay, YUL).filter_map(|asked| match *asked {
            Asked::Record(Request::Open { feed, priority, .. }) => Some((feed, priority)),
            _ => None,
        });
        let others = feeds.filter(|(_, of)| !matches!(of, Priority::Chat | Priority::ChatIds));
        others.map(|(feed, _)| feed).collect()
    }

    /// Has each primary in turn blamed for lacking what only a liar has, until four have failed and a liar's turn has come.
    fn frame_the_honest(&mut self) {
        let (mut replaced, mut posts) = (0, BTreeMap::new());
        for _ in 0..800 {
            let blamed = primary(&self.moot);
            if replaced >= 4 && self.liars.contains(&blamed) {
                return;
            }
            let framer = self.liars.into_iter().find(|&liar| liar != blamed).unwrap();
            let new: BTreeMap<_, _> = (0..FRAMING_POSTS).map(|_| self.post_for_liars()).collect();
            announce(&mut self.moot, framer, self.chat, new.keys().copied().collect());
            posts.extend(new);
            for _ in 0..10 {
                self.pass(1);
                for (liar, fetch) in self.take_fetches() {
                    let Asked::Record(Request::Fetch { ids, .. }) = &fetch else { continue };
                    for post in ids.iter().filter_map(|id| posts.remove(id)) {
                        self.moot.inject(liar, YUL, fetch.answer(post));
                    }
                    self.end(liar, &fetch);
                }
            }
            replaced += usize::from(primary(&self.moot) != blamed);
        }
        panic!("the framing failed, so {:?} tests nothing", self.plot);
    }

    /// Has each liar asked a question that it leaves open, so that it counts as slow.
    fn seem_slow(&mut self) {
        for liar in self.liars {
            announce(&mut self.moot, liar, self.chat, vec![ShortId([liar as u8 + 1; 12])]);
        }
        self.pass(100);
        // A liar that is to stall must be asked again, so it ends that fetch, late.
        if self.plot.has(Stall) {
            self.take_fetches().into_iter().for_each(|(liar, fetch)| self.end(liar, &fetch));
        }
    }

    fn prepare(&mut self) {
        if self.plot.has(Refuse) {
            // Whatever she makes of round trips, she has time to learn from many late answers.
            for _ in 0..30 {
                self.moot.command(YUL, Command::Typing);
                self.pass(200);
            }
        }
        if self.plot.has(Frame) {
            self.frame_the_honest();
        }
        if self.plot.typing {
            self.moot.command(YUL, Command::Typing);
        }
        if self.plot.has(Mute) {
            self.pass(200);
        } else if self.plot.has(Hung) {
            self.seem_slow();
        }
        if self.plot.has(Requests) {
            let feeds = self.feeds_beside_chat(self.liars[0]);
            assert!(!feeds.is_empty(), "the liar found no feed to announce on");
            for number in feeds {
                let ids = vec![ShortId([77 + number as u8; 12])];
                self.moot.inject(self.liars[0], YUL, Reply::Ids { number, ids });
            }
        }
        if self.plot.has(Drip) {
            self.drops = (0..480).map(|_| self.junk(self.chat, 0)).collect();
            let ids = self.drops.iter().map(|junk| junk.id().short()).collect();
            announce(&mut self.moot, self.liars[2], self.chat, ids);
        }
    }

    /// What the liars keep doing.
    fn harass(&mut self, tick: u32) {
        if self.plot.has(Frame) && tick.is_multiple_of(25) {
            let primary = primary(&self.moot);
            for address in [self.chat, self.moot.address.control.address(Place::Rotations)] {
                let envelope = self.junk(address, 10);
                let feed = feed_at(&self.moot, primary, address);
                if let Some(number) = feed.filter(|_| self.liars.contains(&primary)) {
                    self.moot.inject(primary, YUL, Reply::Event { number, envelope });
                }
            }
        }
        if self.plot.has(Mute) && tick.is_multiple_of(50) {
            for liar in self.liars {
                self.moot.inject(liar, YUL, r#"["NOTICE",""]"#);
            }
        }
        if self.plot.has(Drip) {
            let (liar, fetches) = (self.liars[2], self.take_fetches());
            let of_junk = fetches
                .into_iter()
                .find(|(of, fetch)| *of == liar && priority(fetch) == Some(Priority::LateChat));
            self.dripping = self.dripping.take().or(of_junk.map(|(_, fetch)| fetch));
            if let Some(fetch) = self.dripping.as_ref().filter(|_| tick.is_multiple_of(3))
                && let Some(junk) = self.drops.pop()
            {
                self.moot.inject(liar, YUL, fetch.answer(junk));
            }
        }
    }

    /// How long Yul waits for the rotation once Ann has it, and for Ann's message once it is sent.
    fn delays(mut self) -> [Duration; 2] {
        self.prepare();
        let (old, from) = (self.moot.epoch(), self.moot.members[YUL].events.len());
        let (mut rotated, mut said, mut delays) = (None, None, [Duration::ZERO; 2]);
        for tick in 0..3_500 {
            self.harass(tick);
            if tick == 5 {
                let (targets, reason) = (vec![self.moot.key(XAN)], String::new());
                let ban = StaffCommand::Ban { targets, purge: false, reason };
                self.moot.command(OWNER, Command::Staff(ban));
            }
            self.pass(1);
            if self.moot.fold(ANN).epoch(Scope::Community) == Some(old) {
                continue;
            }
            let now = self.moot.now().elapsed;
            let since = now - *rotated.get_or_insert(now);
            if self.plot.chat && said.is_none() && since > Duration::from_millis(200) {
                let (channel, body) = (self.moot.general(), Body::text("hello"));
                self.moot.command(ANN, Command::Send { channel, body });
                said = Some(now);
            }
            let mut events = self.moot.members[YUL].events[from..].iter();
            let adopted =
                events.any(|e| matches!(e, Event::Adopted { epoch, .. } if *epoch != old));
            let read = !self.plot.chat || self.moot.shown(YUL).contains(&"hello");
            if adopted && read {
                self.wire.borrow().lies.assert_told();
                assert_eq!(self.dripping.is_some(), self.plot.has(Drip));
                return delays;
            }
            // What has not come by now takes until the next tick at least.
            if !adopted {
                delays[0] = since + TICK;
            }
            if let Some(said) = said.filter(|_| !read) {
                delays[1] = now - said + TICK;
            }
        }
        panic!("after 70 s, Yul still waits in {:?}", self.plot)
    }
}

/// Tries every placing of the liars, since some tricks work only for those whom the client would ask first.
fn withstand(tricks: &'static [Trick]) {
    let placings = (1..8).flat_map(|second| (second + 1..8).map(move |third| [0, second, third]));
    for (liars, calm) in placings.zip([30, 55, 70].into_iter().cycle()) {
        for (typing, chat) in [(false, false), (false, true), (true, false), (true, true)] {
            let plot = Plot { tricks, liars, calm, typing, chat };
            let [rotation, message] = Siege::lay(plot).delays();
            assert!(rotation <= PROMISED, "the rotation took {rotation:?} in {plot:?}");
            assert!(message <= PROMISED, "the message took {message:?} in {plot:?}");
        }
    }
}

#[test]
fn liars_that_withhold() {
    withstand(&[]);
}

#[test]
fn liars_that_announce_first_and_stall() {
    withstand(&[Stall]);
}

#[test]
fn a_liar_that_clogs_the_request_stream() {
    withstand(&[Requests]);
}

#[test]
fn liars_that_frame_the_honest() {
    withstand(&[Frame]);
}

#[test]
fn liars_that_frame_the_honest_and_feign_a_backlog_of_requests() {
    withstand(&[Frame, Requests]);
}

#[test]
fn a_liar_that_drips_junk_while_it_stalls() {
    withstand(&[Drip]);
}

#[test]
fn slow_liars_that_stall_and_refuse_in_turn() {
    withstand(&[Stall, Refuse]);
}

#[test]
fn liars_that_leave_searches_open_and_stall() {
    withstand(&[Mute, Stall]);
}

#[test]
fn a_hung_relay_and_liars_that_withhold() {
    withstand(&[Hung]);
}

#[test]
fn a_hung_relay_and_liars_that_stall() {
    withstand(&[Hung, Stall]);
}

#[test]
fn a_hung_relay_and_a_clogged_request_stream() {
    withstand(&[Hung, Requests]);
}

#[test]
fn a_hung_relay_and_mute_liars_that_stall() {
    withstand(&[Hung, Mute, Stall]);
}

#[test]
fn a_hung_relay_and_mute_liars_that_clog_the_request_stream() {
    withstand(&[Hung, Mute, Requests]);
}
