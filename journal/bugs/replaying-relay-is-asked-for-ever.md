# One relay that replayed control events caused most of idle members' traffic

**How it showed.** With 1,200 connected, one such relay caused 58% of the frames that idle members received.

**Cause.** Each member fetched what the relay named, found that it did not match the filter, listed the feed again, and then forgot its backoff.

**Fix.** A relay that serves what does not match a filter of control events has provably lied. Its control feeds are closed for a minute or more, as long as more than a majority of other relays are connected and [have their data](hold-after-a-wipe.md).

**Test.** `hostile::peak::a_relay_that_replays`.

**Cost.** That relay does not count toward sending meanwhile. A liar who replays only events that match the filter is not caught, and is bounded by its budget for junk.
