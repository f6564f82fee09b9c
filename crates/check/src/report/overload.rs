//! The figures of a run that overloads its relays for a while: how well their lines were used, and how soon it recovered.

use super::figures::Entry;
use crate::histogram::Coarse;
use crate::record::{Latencies, Witness};
use crate::script::Overload;
use crate::{SECOND, Time, seconds};

/// The backlog has drained once this share of the deliveries that were due in the overload has been made.
const DRAINED: f64 = 0.95;

/// A run has recovered when so many windows in a row are fast. One fast second would not show it.
const RECOVERED_WINDOWS: usize = 3;
const WINDOW_SECONDS: usize = 5;

/// `latencies` and `witnesses` are those of all members, since they share the lines.
pub fn figures(overload: &Overload, latencies: &Latencies, witnesses: &[Witness]) -> [Entry; 4] {
    let first_copies = || witnesses.iter().map(|witness| &witness.first_copies);
    let drain_s = latencies.overload.quantile_ms(DRAINED).map(|ms| ms / 1000.0);
    let from_s = seconds(overload.during.start);

    let share = drain_s.zip(overload.line_bytes_per_s).map(|(drain_s, line)| {
        let bytes: f64 = first_copies().map(|of| of.bytes_between(from_s, from_s + drain_s)).sum();
        bytes / (line * drain_s)
    });
    let factor = overload.line_bytes_per_s.and_then(|line| {
        let bytes: u64 = first_copies().flat_map(|of| &of.bytes_by_second).sum();
        let count: u64 = first_copies().map(|of| of.count).sum();
        let due = latencies.overload.finite() + latencies.overload.infinite();
        let capacity = line * seconds(overload.during.end - overload.during.start);
        (count > 0).then(|| due as f64 * (bytes as f64 / count as f64) / capacity)
    });
    [
        ("overload_factor", factor),
        ("drain_s", drain_s),
        ("first_copy_share", share),
        ("recovery_s", Some(recovery_s(overload, &latencies.seconds))),
    ]
}

/// Windows without traffic are not fast, so a run that stops its load too soon never recovers.
fn recovery_s(overload: &Overload, by_second: &[Coarse]) -> f64 {
    let is_fast = |window: &[Coarse]| {
        let mut all = Coarse::default();
        window.iter().for_each(|second| all.merge(second));
        all.quantile_ms(0.99).is_some_and(|p99| p99 <= overload.recovered_p99_ms)
    };
    let stretches = (0..).map(|second: Time| second * SECOND);
    let mut stretches = stretches.zip(by_second.windows(RECOVERED_WINDOWS * WINDOW_SECONDS));
    stretches
        .find(|(at, stretch)| {
            *at >= overload.during.end && stretch.chunks(WINDOW_SECONDS).all(is_fast)
        })
        .map_or(f64::INFINITY, |(at, _)| seconds(at - overload.during.end))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::histogram::Code;
    use crate::recorder::FirstCopies;

    const OVERLOAD: Overload = Overload {
        during: 10 * SECOND..20 * SECOND,
        recovered_p99_ms: 500.0,
        line_bytes_per_s: Some(1_000.0),
    };

    fn recovery(seconds: usize, slow: &[usize]) -> f64 {
        let second = |second| {
            let mut latencies = Coarse::default();
            let latency = if slow.contains(&second) { SECOND } else { SECOND / 10 };
            latencies.add(Some(Code::of(latency)), 100);
            latencies
        };
        recovery_s(&OVERLOAD, &Vec::from_iter((0..seconds).map(second)))
    }

    #[test]
    fn a_run_has_recovered_once_fifteen_seconds_in_a_row_are_fast() {
        assert_eq!(recovery(60, &[12, 19]), 0.0);
        assert_eq!(recovery(60, &[20, 21, 35]), 16.0);
        assert_eq!(recovery(50, &[20, 21, 35]), f64::INFINITY);
    }

    #[test]
    fn the_share_counts_first_copies_from_the_start_of_the_overload_until_it_has_drained() {
        let mut bytes_by_second = vec![100; 60];
        bytes_by_second[10..30].fill(800);
        let first_copies = FirstCopies { bytes_by_second, count: 200 };
        let witnesses = [Witness { first_copies, ..Witness::default() }];
        let mut latencies = Latencies::default();
        latencies.overload.add(Some(Code::of(19 * SECOND)), 190);
        latencies.overload.add(None, 10);
        let [factor, drain_s, share, _] =
            figures(&OVERLOAD, &latencies, &witnesses).map(|(_, value)| value.unwrap());
        assert!(factor == 2.0 && (19.0..19.4).contains(&drain_s) && (share - 0.8).abs() < 1e-9);

        latencies.overload.add(None, 1);
        let [_, drain_s, share, _] =
            figures(&OVERLOAD, &latencies, &witnesses).map(|(_, value)| value.unwrap());
        assert_eq!((drain_s, share), (f64::INFINITY, 0.0));
    }
}
