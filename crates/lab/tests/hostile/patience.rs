//! Three lying relays, Yul's primary among them, play on her client's patience while Xan is banned. Whatever they try, and
//! even if an honest relay hangs too, she must have the rotation and the next message within 10 s.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base64_simd::STANDARD;
use folkmoot_client::{Command, Event, StaffCommand};
use folkmoot_protocol::crypto::{self, Secret};
use folkmoot_protocol::ids::Scope;
use folkmoot_protocol::message::Body;
use folkmoot_protocol::wire::{Envelope, KIND, Tag};

use self::Trick::*;
use crate::moot::*;

const PROMISED: Duration = Duration::from_secs(10);

// The client's numbers for two of its streams.
const DESK: u64 = 3;
const CHAT: u64 = 5;
/// What its numbers for fetches of chat leave when divided by 16.
const OF_CHAT: u64 = 4;

/// What happens besides the liars' withholding all that is live and answering no fetch.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Trick {
    /// They announce each event before the honest relays do.
    Stall,
    /// One announces an id on the desk's stream, dated far ahead.
    Desk,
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
    date: u64,
    tick: u32,
    /// Frames with the tick at which they arrive, and their relay.
    on_the_way: Vec<(u32, usize, String)>,
    /// The fetches that liars have been asked for and have not ended, with the relay.
    fetches: Vec<(usize, u64)>,
}

impl Wire {
    fn delay(&mut self, ticks: u32, relay: usize, frame: String) {
        self.on_the_way.push((self.tick + ticks, relay, frame));
    }

    fn arrivals(&mut self) -> Vec<(u32, usize, String)> {
        self.tick += 1;
        self.on_the_way.extract_if(.., |(due, ..)| *due <= self.tick).collect()
    }

    fn lie(&mut self, plot: Plot, Passing { relay, cause, frame, .. }: Passing<'_>) -> Vec<String> {
        if cause.contains("short_ids") {
            if is(&frame, "EOSE") {
                let fetch = subscription(cause);
                self.fetches.push((relay, fetch));
                if plot.has(Refuse) {
                    self.delay(160, relay, format!(r#"["CLOSED","{fetch}","error: busy"]"#));
                }
            }
            return Vec::new();
        }
        let is_live = is(cause, "EVENT") && !is(&frame, "OK");
        let is_search = is(cause, "REQ") && subscription(cause).is_multiple_of(2);
        match (is_live, plot.has(Stall) || plot.has(Drip)) {
            (true, true) if is(&frame, "EVENT") => {
                vec![have(subscription(&frame), &short_id(&frame), self.date)]
            }
            (true, false) => Vec::new(),
            _ if is_search && plot.has(Mute) => Vec::new(),
            (false, _) if plot.has(Refuse) => {
                self.delay(65, relay, frame);
                Vec::new()
            }
            _ => vec![frame],
        }
    }
}

struct Siege {
    moot: Moot,
    plot: Plot,
    liars: [usize; 3],
    wire: Rc<RefCell<Wire>>,
    /// The junk that is still to drip, and the fetch that asks for it.
    drops: Vec<String>,
    dripping: Option<u64>,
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
                let ticks = if plot.has(Refuse) && is(&passing.frame, "HAVE") { 6 } else { 2 };
                shared.borrow_mut().delay(ticks, passing.relay, passing.frame);
            }
            Vec::new()
        });
        Self { moot, plot, liars, wire, drops: Vec::new(), dripping: None }
    }

    fn pass(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.wire.borrow_mut().date = self.moot.unix_s();
            self.moot.tick();
            let arrivals = self.wire.borrow_mut().arrivals();
            for (_, relay, frame) in arrivals {
                self.moot.inject(relay, YUL, frame);
            }
        }
    }

    fn take_fetches(&mut self) -> Vec<(usize, u64)> {
        std::mem::take(&mut self.wire.borrow_mut().fetches)
    }

    fn serve(&mut self, relay: usize, subscription: u64, event: &str) {
        self.moot.inject(relay, YUL, format!(r#"["EVENT","{subscription}",{event}]"#));
    }

    fn end(&mut self, relay: usize, subscription: u64) {
        self.moot.inject(relay, YUL, format!(r#"["EOSE","{subscription}"]"#));
    }

    fn announce(&mut self, relay: usize, stream: u64, ids: &[u8]) {
        self.moot.inject(relay, YUL, have(stream, ids, self.moot.unix_s()));
    }

    /// A well-signed event that nobody can read, so many seconds old.
    fn junk(&mut self, age: u64) -> String {
        let content: [u8; 64] = crypto::random(&mut self.moot.rng);
        let address = Tag::channel(&Secret([9; 32]), self.moot.general());
        let (key, date) = (self.moot.secret_key(9), self.moot.unix_s() - age);
        let frame = Envelope::new(&key, KIND, date, &[address], &content).frame;
        frame[r#"["EVENT","#.len()..frame.len() - 1].to_owned()
    }

    /// Has each primary in turn blamed for lacking a liar's junk, until four have failed and a liar's turn has come.
    fn frame_the_honest(&mut self) {
        let mut replaced = 0;
        for _ in 0..200 {
            let blamed = primary(&self.moot);
            if replaced >= 4 && self.liars.contains(&blamed) {
                return;
            }
            let framer = self.liars.into_iter().find(|&liar| liar != blamed).unwrap();
            let junk = self.junk(0);
            self.announce(framer, CHAT, &short_id(&junk));
            for _ in 0..10 {
                self.pass(1);
                for (liar, fetch) in self.take_fetches() {
                    self.serve(liar, fetch, &junk);
                    self.end(liar, fetch);
                }
            }
            replaced += usize::from(primary(&self.moot) != blamed);
        }
        panic!("the framing failed, so {:?} tests nothing", self.plot);
    }

    /// Has each liar asked a question that it leaves open, so that it counts as slow.
    fn seem_slow(&mut self) {
        for liar in self.liars {
            self.announce(liar, CHAT, &[liar as u8 + 1; 12]);
        }
        self.pass(100);
        // A liar that is to stall must be asked again, so it ends that fetch, late.
        if self.plot.has(Stall) {
            self.take_fetches().into_iter().for_each(|(liar, fetch)| self.end(liar, fetch));
        }
    }

    fn prepare(&mut self) {
        if self.plot.has(Refuse) {
            // The round trips on record rise slowly, with each late answer.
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
        if self.plot.has(Desk) {
            self.moot.inject(self.liars[0], YUL, have(DESK, &[77; 12], self.moot.unix_s() + 100));
        }
        if self.plot.has(Drip) {
            self.drops = (0..480).map(|_| self.junk(0)).collect();
            let ids: Vec<_> = self.drops.iter().flat_map(|junk| short_id(junk)).collect();
            self.announce(self.liars[2], CHAT, &ids);
        }
    }

    /// What the liars keep doing.
    fn harass(&mut self, tick: u32) {
        if self.plot.has(Frame) && tick.is_multiple_of(25) {
            let (junk, primary) = (self.junk(10), primary(&self.moot));
            if self.liars.contains(&primary) {
                self.serve(primary, DESK, &junk);
            }
        }
        if self.plot.has(Mute) && tick.is_multiple_of(50) {
            for liar in self.liars {
                self.moot.inject(liar, YUL, r#"["NOTICE",""]"#.into());
            }
        }
        if self.plot.has(Drip) {
            let (liar, fetches) = (self.liars[2], self.take_fetches());
            let of_junk = fetches.iter().find(|&&(of, fetch)| of == liar && fetch % 16 == OF_CHAT);
            self.dripping = self.dripping.or(of_junk.map(|&(_, fetch)| fetch));
            if let Some(fetch) = self.dripping.filter(|_| tick.is_multiple_of(3))
                && let Some(junk) = self.drops.pop()
            {
                self.serve(liar, fetch, &junk);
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

fn is(frame: &str, verb: &str) -> bool {
    frame[2..].starts_with(verb)
}

fn subscription(frame: &str) -> u64 {
    frame.split('"').nth(3).unwrap().parse().unwrap()
}

fn short_id(event: &str) -> Vec<u8> {
    let (_, hex) = event.split_once(r#""id":""#).unwrap();
    (0..24).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
}

fn have(subscription: u64, ids: &[u8], date: u64) -> String {
    format!(r#"["HAVE","{subscription}","{}",{date}]"#, STANDARD.encode_to_string(ids))
}

fn primary(moot: &Moot) -> usize {
    moot.members[YUL].client.status().relays.iter().position(|relay| relay.primary).unwrap()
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
fn a_liar_that_clogs_the_desks_stream() {
    withstand(&[Desk]);
}

#[test]
fn liars_that_frame_the_honest() {
    withstand(&[Frame]);
}

#[test]
fn liars_that_frame_the_honest_and_feign_a_backlog_at_the_desk() {
    withstand(&[Frame, Desk]);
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
fn a_hung_relay_and_a_clogged_desk() {
    withstand(&[Hung, Desk]);
}

#[test]
fn a_hung_relay_and_mute_liars_that_stall() {
    withstand(&[Hung, Mute, Stall]);
}

#[test]
fn a_hung_relay_and_mute_liars_that_clog_the_desk() {
    withstand(&[Hung, Mute, Desk]);
}
