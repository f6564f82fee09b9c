//! Finding the time on a relay that does not tell it, if our clock is so wrong that it matters.
//!
//! Followers can ask such a relay only by date, so they miss what is dated far back. A relay that sends no `Date` may still
//! refuse an event that has expired (NIP-40), or an ephemeral one that is a minute old. So we offer an ephemeral event that expires
//! in a minute, and if that is refused for its date, we search for where the limit lies.

use std::time::Duration;

use folkmoot_feeds::NostrId;
use folkmoot_protocol::crypto::SecretKey;
use folkmoot_protocol::wire::{EPHEMERAL_KIND, KIND, clock_probe};
use tracing::debug;

use super::{Net, RelayId};
use crate::io::Io;
use crate::limits::*;
use crate::wake::Change;

/// NIP-01 has no code for these, so they are known by words that relays use.
const TOO_OLD: [&str; 4] = ["expired", "too early", "too old", "in the past"];
const TOO_NEW: [&str; 2] = ["too late", "future"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Verdict {
    TooOld,
    Taken,
    TooNew,
}

/// The search for the oldest date that a relay takes. Each number is seconds ahead of the device's own clock.
#[derive(Debug, Default)]
struct Bisection {
    too_old: Option<i64>,
    new_enough: Option<i64>,
    has_been_taken: bool,
}

impl Bisection {
    /// Gives what to offer next, or else the relay's clock less ours, if that has been found and matters.
    fn step(&mut self, offered: i64, verdict: Verdict) -> Result<i64, Option<i64>> {
        if offered == 0 && verdict == Verdict::Taken {
            return Err(None);
        }
        self.has_been_taken |= verdict == Verdict::Taken;
        *if verdict == Verdict::TooOld { &mut self.too_old } else { &mut self.new_enough } =
            Some(offered);
        let stride = offered.abs().saturating_mul(GAUGE_GROWTH).max(GAUGE_FIRST_STRIDE_S);
        match (self.too_old, self.new_enough) {
            (Some(old), Some(new)) if new.saturating_sub(old) <= 1 => {
                Err(self.has_been_taken.then_some(new.saturating_add(EPHEMERAL_LIFETIME_S)))
            }
            (Some(old), Some(new)) => Ok(old.midpoint(new)),
            _ if stride > GAUGE_RANGE_S => Err(None),
            (Some(_), None) => Ok(offered.saturating_add(stride)),
            (None, _) => Ok(offered.saturating_sub(stride)),
        }
    }
}

#[derive(Debug)]
pub struct Gauge {
    bisection: Bisection,
    /// What is on offer, or is to be offered next.
    offset_s: i64,
    offer: Option<NostrId>,
    /// Some relays answer an ephemeral event only to refuse it. They are offered stored ones, which soon expire.
    kind: u16,
    /// When the relay last answered, or connected.
    heard: Duration,
    began: Duration,
}

impl Gauge {
    pub fn new(now: Duration) -> Self {
        let (bisection, kind) = (Bisection::default(), EPHEMERAL_KIND);
        Self { bisection, offset_s: 0, offer: None, kind, heard: now, began: now }
    }
}

impl Net {
    /// Takes a relay's answer to an envelope, with its reason if that is a refusal.
    pub(super) fn note_gauged(
        &mut self,
        id: RelayId,
        envelope: NostrId,
        refusal: Option<&str>,
        io: &Io,
    ) {
        let Some(relay) = self.relays.get_mut(&id) else { return };
        let Some(mut gauge) = relay.gauge.take_if(|gauge| gauge.offer == Some(envelope)) else {
            return;
        };
        let says =
            |words: &[&str]| refusal.is_some_and(|why| words.iter().any(|&it| why.contains(it)));
        let verdict = match refusal {
            None => Some(Verdict::Taken),
            Some(_) if says(&TOO_OLD) => Some(Verdict::TooOld),
            Some(_) => says(&TOO_NEW).then_some(Verdict::TooNew),
        };
        match verdict.map_or(Err(None), |verdict| gauge.bisection.step(gauge.offset_s, verdict)) {
            Ok(offset_s) => {
                relay.gauge = Some(Gauge { offset_s, offer: None, heard: io.now, ..gauge })
            }
            Err(clock_s) => relay.gauged_ms = clock_s.map(|seconds| seconds.saturating_mul(1000)),
        }
        self.raise(Change::Relays);
    }

    pub(super) fn drive_gauges(&mut self, io: &mut Io) {
        for (&id, relay) in &mut self.relays {
            let Some(gauge) = &mut relay.gauge else { continue };
            if gauge.kind == EPHEMERAL_KIND
                && gauge.offset_s != 0
                && let Some(offer) =
                    gauge.offer.take_if(|_| io.now >= gauge.heard + GAUGE_ANSWER_WAIT)
            {
                self.pool.withdraw(&offer, id.into());
                (gauge.kind, gauge.heard) = (KIND, io.now);
            }
            if io.due((gauge.heard + GAUGE_ANSWER_WAIT).min(gauge.began + GAUGE_PATIENCE)) {
                debug!(relay = ?id, "giving up on finding a relay's time");
                gauge.offer.inspect(|offer| self.pool.withdraw(offer, id.into()));
                relay.gauge = None;
                io.raise(Change::Relays);
            } else if gauge.offer.is_none() {
                let date = (io.local_ms() / 1000).saturating_add_signed(gauge.offset_s);
                let expiry = date.saturating_add_signed(EPHEMERAL_LIFETIME_S + 1);
                let (probe, json) =
                    clock_probe(&SecretKey::random(&mut io.rng), gauge.kind, date, expiry);
                gauge.offer = Some(probe.into());
                self.pool.publish_event((probe.into(), &json), gauge.kind == EPHEMERAL_KIND, id);
            }
        }
        if self.relays.values().any(|relay| relay.gauged_ms.is_some()) {
            self.correct_clock(io);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is found, and in how many offers, on a relay whose clock is so far ahead and that takes these ages.
    fn gauge(ahead_s: i64, taken: std::ops::RangeInclusive<i64>) -> (Option<i64>, usize) {
        let (mut bisection, mut offered) = (Bisection::default(), 0);
        for offers in 1..100 {
            let verdict = match ahead_s - offered {
                age if age > *taken.end() => Verdict::TooOld,
                age if age < *taken.start() => Verdict::TooNew,
                _ => Verdict::Taken,
            };
            match bisection.step(offered, verdict) {
                Ok(next) => offered = next,
                Err(found) => return (found, offers),
            }
        }
        panic!("it does not end")
    }

    #[test]
    fn a_clock_that_the_relay_accepts_costs_one_offer() {
        assert_eq!([-900, 0, 60].map(|ahead| gauge(ahead, -900..=60)), [(None, 1); 3]);
    }

    #[test]
    fn any_other_is_found_to_the_second() {
        for ahead in [61, 3_600, 86_400, 20 * 31_536_000, -901, -50_400, -31_536_000] {
            let (found, offers) = gauge(ahead, -900..=60);
            assert!(found == Some(ahead) && offers <= 42, "{ahead}: {found:?} in {offers}");
        }
    }

    #[test]
    fn nothing_is_made_of_a_relay_that_takes_every_old_date_or_none() {
        assert_eq!(gauge(-3_600, -900..=i64::MAX).0, None);
        assert_eq!(gauge(0, i64::MIN..=i64::MIN).0, None);
    }
}
