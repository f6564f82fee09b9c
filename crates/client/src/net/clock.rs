//! Setting our clock by the relays'.

use crate::limits::CLOCK_TOLERANCE_MS;

/// A `Date` header is rounded down to the second, which takes off this much on average.
const ROUNDING_MS: i64 = 500;

/// What to add to our clock, given each relay's clock less ours.
///
/// We keep our own clock if a third of the relays that tell the time agree with it, or if fewer than `needed` disagree, since
/// those could all be liars. Otherwise we take the middle one of theirs.
pub fn correction_ms(mut clocks: Vec<i64>, needed: usize) -> i64 {
    clocks.sort_unstable();
    let agreeing = clocks.iter().filter(|clock| clock.unsigned_abs() <= CLOCK_TOLERANCE_MS).count();
    let outvoted = agreeing * 3 < clocks.len() && clocks.len() - agreeing >= needed;
    let middle = clocks.get(clocks.len() / 2).filter(|_| outvoted);
    middle.map_or(0, |middle| middle.saturating_add(ROUNDING_MS))
}
