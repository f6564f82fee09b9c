# A very large flag stopped a relay

**Found by.** A model that gave every number of the programs its extremes.

**How it showed.** An operator who meant "no limit" gave `--max-event-bytes` or `--egress-mbit` the largest number. The relay started, and stopped under its first few requests.

**Cause.** The flags took any number, and sums of them overflowed in `relay/monitor.rs` and `relay/line/mod.rs`.

**Fix.** One parser in `moot/relay.rs` gives those two a range. So it does for `--threads`, and for the three other rates, where `NaN` or a negative number had switched the limit off without a word.
The other flags are only compared, or are added with saturation.

**Test.** `a_number_out_of_range_is_refused_at_the_start_and_the_largest_in_range_serves`, in `crates/moot/tests/relay.rs`.

**Cost.** A relay that was started with a number out of range now refuses to start, and says the range.
