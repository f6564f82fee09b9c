//! Which channels members follow, and how that changes.

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::{Act, ChannelNo, Deed, Member, Seed};
use crate::scenario::{Follows, Scenario};
use crate::time::{Micros, micros};

/// Draws `0..n` with weight `1 / (rank + 1)^exponent`.
pub struct Zipf {
    cumulative: Vec<f64>,
}

impl Zipf {
    pub fn new(n: usize, exponent: f64) -> Self {
        let sums = (1..=n).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-exponent);
            Some(*sum)
        });
        Self { cumulative: sums.collect() }
    }

    /// Draws among those that `allowed` accepts, if there are any.
    pub fn draw(&self, rng: &mut impl Rng, allowed: impl Fn(usize) -> bool) -> Option<usize> {
        const TRIES: usize = 64;
        let (total, n) = (*self.cumulative.last()?, self.cumulative.len());
        let mut any = || {
            let point = rng.random::<f64>() * total;
            self.cumulative.partition_point(|&sum| sum < point).min(n - 1)
        };
        (0..TRIES).map(|_| any()).find(|&rank| allowed(rank)).or_else(|| {
            let from = rng.random_range(0..n);
            (from..n).chain(0..from).find(|&rank| allowed(rank))
        })
    }
}

pub struct Tastes {
    popularity: Zipf,
    announcements: ChannelNo,
    members: Follows,
    staff: Follows,
}

impl Tastes {
    pub fn new(scenario: &Scenario) -> Self {
        let (reading, channels) = (&scenario.reading, scenario.population.channels);
        Self {
            popularity: Zipf::new(channels as usize, reading.follow_zipf),
            announcements: channels,
            members: reading.follows,
            staff: reading.staff_follows.unwrap_or(reading.follows),
        }
    }

    /// `announcements` comes first.
    pub fn first_follows(&self, active: bool, staff: bool, rng: &mut ChaCha8Rng) -> Vec<ChannelNo> {
        let count = match if staff { self.staff } else { self.members } {
            _ if !active => 0,
            Follows::Exactly(count) => count,
            Follows::Geometric { min, mean, max } => {
                let extra = (mean - f64::from(min)).max(0.0);
                (min..max).find(|_| !rng.random_bool(extra / (extra + 1.0))).unwrap_or(max)
            }
        };
        let mut follows = vec![self.announcements];
        for _ in 0..count {
            follows.extend(self.another(&follows, rng));
        }
        follows
    }

    fn another(&self, follows: &[ChannelNo], rng: &mut ChaCha8Rng) -> Option<ChannelNo> {
        let fresh = |channel| !follows.contains(&(channel as ChannelNo));
        self.popularity.draw(rng, fresh).map(|channel| channel as ChannelNo)
    }
}

/// Swaps one channel of each active member at a steady pace. A member whom a step has follow an ordinary channel stops
/// swapping then, so as not to undo the step.
pub fn switches(scenario: &Scenario, members: &[Member], acts: &[Act]) -> Vec<Act> {
    let Some(period) = scenario.reading.switch_every_s.map(micros).filter(|&period| period > 0)
    else {
        return Vec::new();
    };
    let tastes = Tastes::new(scenario);
    let mut until: Vec<Micros> = vec![micros(scenario.duration_s); members.len()];
    for act in acts {
        if let Deed::Follow { channels, .. } = &act.deed
            && channels.start < tastes.announcements
            && let Some(until) = until.get_mut(act.member as usize)
        {
            *until = act.at.min(*until);
        }
    }
    let mut rng = Seed(scenario.seed).rng("switches", 0);
    let mut switches = Vec::new();
    for (number, member) in (0..).zip(members).filter(|(_, m)| m.runs && m.follows.len() > 1) {
        let mut follows = member.follows.clone();
        let first = rng.random_range(0..period);
        for at in (first..until[number as usize]).step_by(period as usize) {
            let dropped = follows.swap_remove(rng.random_range(1..follows.len()));
            // The dropped one may come up again: leaving it out would drain the popular channels as the run goes on.
            let added = tastes.another(&follows, &mut rng).unwrap_or(dropped);
            follows.push(added);
            if added != dropped {
                let follow = Deed::Follow { channels: added..added + 1, backlog: 0 };
                let act = |deed| Act { at, member: number, deed, step: None };
                switches.extend([Deed::Unfollow(dropped), follow].map(act));
            }
        }
    }
    switches
}
