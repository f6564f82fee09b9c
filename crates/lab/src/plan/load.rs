//! The sending schedule.

use std::ops::Range;

use folkmoot_protocol::limits::MAX_MESSAGE_BYTES;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::reading::Zipf;
use super::timeline::Timeline;
use super::{ChannelNo, MemberNo, Seed, Send};
use crate::scenario::{Arrivals, Channel, Curve, Scenario};
use crate::time::{Micros, SECOND, micros, seconds};

const BURST: Micros = SECOND / 5;

/// For a scenario that gives no sizes.
const DEFAULT_BYTES: u32 = 50;

/// Draws what a message is like.
pub struct Messages<'a> {
    scenario: &'a Scenario,
    popularity: Zipf,
}

impl<'a> Messages<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let channels = scenario.population.channels as usize;
        Self { scenario, popularity: Zipf::new(channels, scenario.sending.channel_zipf) }
    }

    pub fn channel(&self, named: Option<Channel>, rng: &mut impl Rng) -> ChannelNo {
        match named {
            Some(Channel::All) | None => self.popularity.draw(rng, |_| true).unwrap_or(0) as u32,
            Some(channel) => channel.numbers(self.scenario.population.channels).start,
        }
    }

    pub fn bytes(&self, rng: &mut impl Rng) -> u32 {
        let Ok(size) = self.scenario.sending.sizes.choose_weighted(rng, |size| size.share) else {
            return DEFAULT_BYTES;
        };
        let normal: f64 = rng.sample(rand_distr::StandardNormal);
        ((size.median_bytes * (size.sigma * normal).exp()).round() as u32).min(size.max_bytes)
    }
}

/// The background load, or the extra traffic of a step.
pub struct Stream<'a> {
    pub step: Option<u16>,
    pub during: Range<Micros>,
    pub rate: &'a Curve,
    /// Empty for every active member, who are then held to `sender_cap_per_s`.
    pub senders: Vec<MemberNo>,
    pub channel: Option<Channel>,
    pub bytes: Option<u32>,
}

impl Stream<'_> {
    fn times(&self, arrivals: Arrivals, rng: &mut impl Rng) -> Vec<Micros> {
        let peak = self.rate.peak();
        let mut times = Vec::new();
        let mut time = seconds(self.during.start);
        // Poisson at the peak rate, thinned to the rate of the moment.
        loop {
            time += rng.sample::<f64, _>(rand_distr::Exp1) / peak;
            if time >= seconds(self.during.end) {
                break;
            }
            if rng.random::<f64>() * peak < self.rate.at(time) {
                times.push(micros(time));
            }
        }
        if arrivals == Arrivals::Bursty {
            for second in times.chunk_by_mut(|a, b| a / SECOND == b / SECOND) {
                burst(second, rng);
            }
            times.iter_mut().for_each(|at| *at = (*at).clamp(self.during.start, self.during.end));
            times.sort_unstable();
        }
        times
    }
}

/// Puts half of one second's messages into a burst, and the others outside it.
fn burst(second: &mut [Micros], rng: &mut impl Rng) {
    let start = second[0] / SECOND * SECOND;
    let burst = rng.random_range(0..SECOND - BURST);
    for (n, at) in second.iter_mut().enumerate() {
        let outside = rng.random_range(0..SECOND - BURST);
        *at = start
            + match n % 2 {
                0 => burst + rng.random_range(0..BURST),
                _ if outside < burst => outside,
                _ => outside + BURST,
            };
    }
}

impl Timeline<'_> {
    /// Call it once every act is known, with `silences` sorted.
    pub fn draw_stream(&mut self, stream: &Stream<'_>) {
        let sending = &self.scenario.sending;
        let seed = Seed(self.scenario.seed);
        let mut rng = seed.rng("load", stream.step.map_or(0, |step| u64::from(step) + 1));
        let (mut senders, mut cap) = (stream.senders.clone(), f64::INFINITY);
        if senders.is_empty() {
            let members = (0..).zip(&self.cast.members);
            senders.extend(members.filter(|(_, m)| m.runs && m.active).map(|(number, _)| number));
            cap = sending.sender_cap_per_s.unwrap_or(cap);
        }
        senders.shuffle(&mut rng);
        let (talk, messages) =
            (Zipf::new(senders.len(), sending.sender_zipf), Messages::new(self.scenario));

        // A cap below one a second is kept over as many seconds as one message needs.
        let window = micros((1.0 / cap).max(1.0));
        let allowance = cap.max(1.0) as u32;
        let mut spent = vec![(Micros::MIN, 0); senders.len()];
        let mut reasons = vec![0; self.cast.members.len()];
        let mut changes = self.silences.iter().peekable();
        let mut unplaced = 0;
        for at in stream.times(sending.arrivals, &mut rng) {
            while let Some((_, member, change)) = changes.next_if(|change| change.0 <= at) {
                reasons[*member as usize] += change;
            }
            let spent_now =
                |rank: usize| if spent[rank].0 == at / window { spent[rank].1 } else { 0 };
            let free =
                |rank: usize| reasons[senders[rank] as usize] == 0 && spent_now(rank) < allowance;
            let Some(rank) = talk.draw(&mut rng, free) else {
                unplaced += 1;
                continue;
            };
            spent[rank] = (at / window, spent_now(rank) + 1);
            self.sends.push(Send {
                at,
                member: senders[rank],
                channel: messages.channel(stream.channel, &mut rng),
                bytes: stream.bytes.unwrap_or_else(|| messages.bytes(&mut rng)),
                step: stream.step,
                connected: true,
            });
        }
        if unplaced > 0 {
            self.cannot(format!("{unplaced} messages: no connected sender had room for them"));
        }
    }
}

/// Cuts down the messages that no client would accept, and says so if there were any.
pub fn shorten(sends: &mut [Send]) -> Option<String> {
    let most = MAX_MESSAGE_BYTES as u32;
    let count = sends.iter().filter(|send| send.bytes > most).count();
    sends.iter_mut().for_each(|send| send.bytes = send.bytes.min(most));
    (count > 0).then(|| {
        format!("{count} messages at their full size: a client takes at most {most} bytes")
    })
}

/// The history's messages, by members who are there throughout. They have no time until the history is built.
pub fn past_sends(scenario: &Scenario) -> Vec<Send> {
    let mut rng = Seed(scenario.seed).rng("past messages", 0);
    let messages = Messages::new(scenario);
    let draw = |_| Send {
        at: 0,
        member: rng.random_range(0..scenario.population.members),
        channel: messages.channel(None, &mut rng),
        bytes: messages.bytes(&mut rng),
        step: None,
        connected: true,
    };
    (0..scenario.history.messages).map(draw).collect()
}
