//! When a connection is written to, once one of its feeds has woken.
//!
//! A write costs as much as a dozen deliveries, so a busy feed waits for its next tick. Each connection's ticks have a phase
//! of their own, or thousands would fall together. A quiet feed does not wait, unless one envelope wakes a crowd.

use std::collections::BTreeMap;

use folkmoot_feeds::Priority;

use crate::feeds::Millis;
use crate::shard::ConnectionKey;

/// An envelope is written at once to this many quiet feeds. The others are the crowd.
const BEFORE_THE_CROWD: usize = 64;

/// The writes to a crowd in each millisecond. They take about half of the shard's time, and chat has the rest.
const CROWD_WRITES_PER_MS: u64 = 32;

/// How long a rotation or a control event may wait in a crowd. Anything else waits no longer than for its feed's next tick.
const LONGEST_CROWD_MS: Millis = 500;

/// A feed that asks for an interval this long is in no hurry, and waits for its tick even if it has been quiet.
const UNHURRIED_MS: Millis = 5_000;

/// An interval this long that is not round is its client's own choice. Its ticks have no phase, so they fall together on all
/// of that client's relays, and apart from those of other clients.
const LEAST_CHOSEN_MS: Millis = 2_000;
const ROUND_MS: Millis = 25;

#[derive(Debug, Default)]
pub struct Ticks {
    alarms: BTreeMap<Millis, Vec<ConnectionKey>>,
    /// For each priority, the next free place in the crowd, counted in writes since 1970.
    next_in_crowd: [u64; Priority::ALL.len()],
    /// The quiet feeds that the present envelope has woken.
    roused: usize,
}

/// What decides how long a feed waits.
#[derive(Debug, Clone, Copy)]
pub struct FeedMode {
    pub priority: Priority,
    pub interval: Millis,
    pub last_sent_at: Millis,
}

/// When a feed that has woken is served.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timing {
    /// From then on it goes along with any write.
    pub due: Millis,
    /// Then it gets a write of its own.
    pub alarm: Millis,
}

fn is_chosen(interval: Millis) -> bool {
    interval >= LEAST_CHOSEN_MS && !interval.is_multiple_of(ROUND_MS)
}

/// When an alert is next looked at. A client that has chosen its interval is woken by that and by its feeds together.
pub fn next_alert(interval: Millis, now: Millis) -> Millis {
    let past = now.checked_rem(interval).filter(|_| is_chosen(interval));
    now.saturating_add(interval).saturating_sub(past.unwrap_or(0))
}

impl Ticks {
    pub fn next_envelope(&mut self) {
        self.roused = 0;
    }

    pub fn timing(&mut self, feed: FeedMode, phase: Millis, now: Millis) -> Timing {
        let phase = if is_chosen(feed.interval) { 0 } else { phase };
        let tick = now
            + now
                .wrapping_add(phase)
                .checked_rem(feed.interval)
                .map_or(0, |past| feed.interval - past);
        if now < feed.last_sent_at + feed.interval || feed.interval >= UNHURRIED_MS {
            return Timing { due: tick, alarm: tick };
        }
        self.roused += 1;
        if self.roused <= BEFORE_THE_CROWD {
            return Timing { due: now, alarm: now };
        }
        let latest = match feed.priority {
            Priority::Rotation | Priority::Control => tick.max(now + LONGEST_CROWD_MS),
            _ => tick,
        };
        let next = &mut self.next_in_crowd[feed.priority as usize];
        *next = (*next).max(now * CROWD_WRITES_PER_MS);
        let alarm = (*next / CROWD_WRITES_PER_MS).min(latest);
        *next += u64::from(alarm < latest);
        Timing { due: now, alarm }
    }

    pub fn set(&mut self, at: Millis, connection: ConnectionKey) {
        self.alarms.entry(at).or_default().push(connection);
    }

    pub fn deadline(&self) -> Option<Millis> {
        self.alarms.first_key_value().map(|(&at, _)| at)
    }

    pub fn pop_due(&mut self, now: Millis) -> Option<(Millis, Vec<ConnectionKey>)> {
        self.deadline().filter(|&at| at <= now)?;
        self.alarms.pop_first()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Millis = 1_000_000;

    fn quiet(priority: Priority, interval: Millis) -> FeedMode {
        FeedMode { priority, interval, last_sent_at: 0 }
    }

    #[test]
    fn a_rotation_for_thousands_is_spread_and_holds_up_no_chat() {
        let mut ticks = Ticks::default();
        let alarms: Vec<_> = (0..6_500)
            .map(|phase| ticks.timing(quiet(Priority::Rotation, 0), phase, NOW).alarm)
            .collect();
        assert!((NOW + 150..NOW + 500).contains(alarms.last().unwrap()));
        assert!(alarms.chunk_by(|a, b| a == b).all(|together| together.len() <= 100));

        ticks.next_envelope();
        assert_eq!(ticks.timing(quiet(Priority::Chat, 20), 7, NOW).alarm, NOW);
        assert!(
            (0..6_500)
                .all(|phase| ticks.timing(quiet(Priority::Chat, 20), phase, NOW).alarm <= NOW + 20)
        );
    }

    #[test]
    fn a_feed_that_is_in_no_hurry_waits_for_its_tick_even_if_it_has_been_quiet() {
        let due =
            |interval| Ticks::default().timing(quiet(Priority::Rotation, interval), 1, NOW).due;
        assert_eq!([4_000, 5_000].map(due), [NOW, NOW + 4_999]);
    }

    #[test]
    fn an_interval_of_a_clients_own_ticks_alike_on_all_its_connections() {
        let due = |interval, phase| {
            let busy = FeedMode { priority: Priority::Control, interval, last_sent_at: NOW };
            Ticks::default().timing(busy, phase, NOW).due
        };
        assert_eq!(due(5_806, 1), due(5_806, 977));
        assert!(due(5_806, 1).abs_diff(due(2_903, 400)).is_multiple_of(2_903));
        assert_ne!(due(6_000, 1), due(6_000, 977));
        assert_eq!([5_806, 6_000].map(|it| next_alert(it, NOW)), [due(5_806, 1), NOW + 6_000]);
    }

    #[test]
    fn busy_feeds_wait_for_ticks_at_their_connections_phase() {
        let busy = |interval| FeedMode { priority: Priority::Chat, interval, last_sent_at: NOW };
        let due = |interval, phase| Ticks::default().timing(busy(interval), phase, NOW).due - NOW;
        assert_eq!([0, 1, 249].map(|phase| due(250, phase)), [250, 249, 1]);
        assert_eq!((due(1_000, 77) - due(250, 77)) % 250, 0);
    }
}
