//! Connections between clients and relays on a virtual clock, each through its relay's lies.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use folkmoot_check::Time;
use folkmoot_client::{Connection, RelayInfo};
use folkmoot_protocol::ids::MemberKey;
use folkmoot_protocol::wire::ControlKey;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::START_UNIX_MS;
use super::plot::{Plot, RelayPlot};
use super::relay::{Relay, Reply, Wait};
use crate::liar::{Liar, Lie, Session, To};

/// What reaches a client.
#[derive(Debug)]
pub enum Packet {
    Opened(RelayInfo),
    Frame(Arc<str>),
    Closed,
}

#[derive(Debug)]
pub struct Arrival {
    pub account: usize,
    pub relay: usize,
    pub connection: Connection,
    pub packets: Vec<Packet>,
}

#[derive(Debug)]
struct Link {
    account: usize,
    relay: usize,
    connection: Connection,
    /// Gone once either end has closed.
    session: Option<Session>,
    /// What is on its way, in order, and when it is due. Nothing is the handshake.
    up: VecDeque<(Time, Option<Arc<str>>)>,
    down: VecDeque<(Time, Packet)>,
    /// What the relay is sitting on, and until when.
    aside: BTreeSet<(Time, String)>,
    in_line: Vec<(Time, String)>,
}

#[derive(Debug)]
pub struct Network {
    pub relays: Vec<Relay>,
    liars: Vec<Liar>,
    running: Vec<bool>,
    /// For each account, the relays that it reaches, and whether the others hang. Nothing in calm weather.
    storm: Option<(Vec<u16>, bool)>,
    links: Vec<Link>,
    /// When to look at each link.
    agenda: BTreeSet<(Time, usize)>,
    delay: Range<Time>,
    distances: Vec<Time>,
    rng: ChaCha8Rng,
}

fn unix(time: Time) -> Duration {
    Duration::from_micros((START_UNIX_MS * 1000).saturating_add_signed(time))
}

fn time(unix: Duration) -> Time {
    unix.as_nanos().div_ceil(1000) as Time - START_UNIX_MS as Time * 1000
}

impl Network {
    pub fn new(plot: &Plot, control: &ControlKey, mut rng: ChaCha8Rng) -> Self {
        let salt = rng.random();
        let liar = |relay: &RelayPlot| {
            let lies = relay.tricks.iter().cloned().map(|(trick, during)| Lie {
                trick,
                during: unix(during.start)..unix(during.end),
                toward: None,
                salt,
            });
            Liar::new(lies.collect(), control.clone())
        };
        Self {
            relays: plot.relays.iter().map(Relay::new).collect(),
            liars: plot.relays.iter().map(liar).collect(),
            running: vec![true; plot.relays.len()],
            storm: None,
            links: Vec::new(),
            agenda: BTreeSet::new(),
            delay: plot.delay.clone(),
            distances: plot.distances.clone(),
            rng,
        }
    }

    pub fn is_calm(&self) -> bool {
        self.storm.is_none()
    }

    /// Returns the link's number.
    pub fn connect(
        &mut self,
        now: Time,
        (account, key): (usize, MemberKey),
        relay: usize,
        connection: Connection,
    ) -> usize {
        let session =
            Some(Session::new(&self.liars[relay], unix(now), Some(key), self.rng.random()));
        let (up, down, aside, in_line) = Default::default();
        self.links.push(Link { account, relay, connection, session, up, down, aside, in_line });
        self.send(now, self.links.len() - 1, None);
        self.links.len() - 1
    }

    pub fn send(&mut self, now: Time, link: usize, frame: Option<Arc<str>>) {
        let due = self.due(now, link);
        self.links[link].up.push_back((due, frame));
    }

    fn answer(&mut self, now: Time, link: usize, packet: Packet) {
        let due = self.due(now, link);
        self.links[link].down.push_back((due, packet));
    }

    fn due(&mut self, now: Time, link: usize) -> Time {
        let distance = self.distances.get(self.links[link].relay).unwrap_or(&0);
        let due = now + distance + self.rng.random_range(self.delay.clone());
        self.agenda.insert((due, link));
        due
    }

    /// Whatever is on its way is lost.
    pub fn hang_up(&mut self, link: usize) {
        let Link { relay, session, up, down, aside, in_line, .. } = &mut self.links[link];
        (*session, *up, *down, *aside, *in_line) = Default::default();
        self.relays[*relay].disconnect(link);
    }

    pub fn set_storm(&mut self, now: Time, storm: Option<(Vec<u16>, bool)>) {
        self.storm = storm;
        self.stir(now);
    }

    pub fn set_running(&mut self, now: Time, relay: usize, running: bool) {
        self.running[relay] = running;
        self.stir(now);
    }

    /// Looks at every link again.
    pub fn stir(&mut self, now: Time) {
        let busy = self
            .links
            .iter()
            .enumerate()
            .filter(|(_, link)| link.session.is_some() || !link.down.is_empty());
        self.agenda.extend(busy.map(|(number, _)| (now, number)));
    }

    pub fn next(&self) -> Option<Time> {
        self.agenda.first().map(|&(at, _)| at)
    }

    /// Does what is due on one link. A client that is not `awake` leaves its packets in the socket.
    pub fn step(
        &mut self,
        now: Time,
        awake: impl Fn(usize) -> bool,
    ) -> anyhow::Result<Option<Arrival>> {
        let Some((_, number)) = self.agenda.pop_first() else { return Ok(None) };
        let Link { account, relay, connection, ref session, .. } = self.links[number];
        if let Some(session) = session {
            let cut = self.storm.as_ref().filter(|(reach, _)| reach[account] >> relay & 1 == 0);
            if cut.is_some_and(|(_, silent)| *silent) {
                return Ok(None);
            } else if cut.is_some() || !self.running[relay] {
                self.hang_up(number);
                self.answer(now, number, Packet::Closed);
            } else if let Some(until) = session.silent_until(&mut self.liars[relay], unix(now)) {
                self.agenda.insert((time(until), number));
                return Ok(None);
            } else {
                self.serve(now, number)?;
            }
        }
        let down = &mut self.links[number].down;
        let due =
            std::iter::from_fn(|| down.pop_front_if(|(due, _)| *due <= now && awake(account)));
        let packets: Vec<Packet> = due.map(|(_, packet)| packet).collect();
        Ok((!packets.is_empty()).then_some(Arrival { account, relay, connection, packets }))
    }

    fn serve(&mut self, now: Time, number: usize) -> anyhow::Result<()> {
        let relay = self.links[number].relay;
        while let Some((_, frame)) = self.links[number].up.pop_front_if(|(due, _)| *due <= now) {
            match frame {
                Some(frame) => self.pass(now, number, Some((To::Relay, frame)))?,
                None => {
                    let date =
                        self.liars[relay].false_date(unix(now)).unwrap_or(unix(now).as_secs());
                    self.answer(now, number, Packet::Opened(self.relays[relay].info(date)));
                }
            }
        }
        while let Some((_, frame)) =
            self.links[number].aside.extract_if(.., |(due, _)| *due <= now).next()
        {
            self.links[number].in_line.push((now, frame));
        }
        self.write(now, number)?;
        self.pass(now, number, None)
    }

    /// Sends all that is in line, if any of it is due.
    fn write(&mut self, now: Time, number: usize) -> anyhow::Result<()> {
        if self.links[number].in_line.iter().any(|(due, _)| *due <= now) {
            for (_, frame) in std::mem::take(&mut self.links[number].in_line) {
                self.pass(now, number, Some((To::Client, frame.into())))?;
            }
        }
        Ok(())
    }

    /// Shows a frame to the liar, and passes on whatever comes out of it.
    fn pass(
        &mut self,
        now: Time,
        number: usize,
        frame: Option<(To, Arc<str>)>,
    ) -> anyhow::Result<()> {
        let Link { relay, session: Some(ref mut session), .. } = self.links[number] else {
            return Ok(());
        };
        let liar = &mut self.liars[relay];
        let passing = frame.filter(|(to, frame)| match to {
            To::Relay => session.handle_client_frame(liar, unix(now), frame),
            To::Client => {
                !session.reads_answers() || session.handle_relay_frame(liar, unix(now), frame)
            }
        });
        let released = std::iter::from_fn(|| session.poll_frame(liar, unix(now)));
        let frames: Vec<_> =
            released.map(|(to, frame)| (to, frame.into())).chain(passing).collect();
        self.agenda.extend(session.poll_timeout().map(|due| (time(due), number)));
        for (to, frame) in frames {
            match to {
                To::Client => self.answer(now, number, Packet::Frame(frame)),
                To::Relay => {
                    let replies = self.relays[relay].handle(unix(now).as_secs(), number, &frame);
                    for reply in replies.with_context(|| format!("a client sent {frame}"))? {
                        self.reply(now, reply)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn reply(&mut self, now: Time, Reply { link, frame, wait }: Reply) -> anyhow::Result<()> {
        let (Wait::Aside(ms) | Wait::InLine(ms)) = wait;
        let longest = ms as Time * 1000;
        let waits = match wait {
            _ if ms == 0 => 0,
            // After a quiet spell a real relay does not linger at all, and in a lull it does so to the end.
            Wait::InLine(_) if self.rng.random_bool(2.0 / 3.0) => {
                longest * self.rng.random_range(0..2)
            }
            _ => self.rng.random_range(0..longest),
        };
        let due = now + waits;
        match wait {
            Wait::Aside(_) => _ = self.links[link].aside.insert((due, frame)),
            Wait::InLine(_) => self.links[link].in_line.push((due, frame)),
        }
        self.agenda.extend((due > now || matches!(wait, Wait::Aside(_))).then_some((due, link)));
        self.write(now, link)
    }
}
