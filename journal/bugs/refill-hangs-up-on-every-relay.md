# A refill made a steward hang up on every honest relay

**Who found it.** A model that reviewed the design, by reading. A model that tested the client from outside then showed it on real processes, five times of five.

**How it showed.** Chat is dense. A steward loses one relay across a round of tallies, and it returns. She then said "it sent too much that we did not ask for" of every relay, was offline, and held her posts for 2 to over 20 s. It fits [the steward who stalled at the peak](../the-app-on-many-machines.md#a-steward-stalled), but that run's record cannot prove it.

**The cause.** A comparison fetches what a tally names, once it has copied the tally. It did so under a filter that began at the relay's marks, and most of the ids were older. No relay sees the filter of a fetch. Each answer failed it and counted as waste, and since the id never arrived, every other relay was asked too.

Two more things were charged though we had caused them:

- A request that is silent for 8 s is made again. A relay that was only slow answered both, and the second answer was waste, or junk that paused the stream.
- What was on its way to a lane that we had ended was waste of the socket's oldest community.

**The fix.** A request remembers the ids that it named, and each explains one envelope, whatever that turns out to be. A page of a query may repeat as many as it asked for. A comparison owes no id from before its first second. An ended lane may still bring 512 KB.

The review also advised never asking one relay twice on a connection. We did not take that: a relay that drops one request would then be of no use until it reconnected, which `pool::dropped` forbids.

**Tests.** `hostile::background::copying_a_tally_fetches_nothing_from_before_the_marks`, `pool::asked`, and the runtime's `what_was_on_its_way_to_an_ended_lane_is_no_other_communitys_waste`.

**The cost.** A liar that lists ids outside a query's filter is no longer charged for serving them. Its part in the query still fails after three such fetches in a row.
