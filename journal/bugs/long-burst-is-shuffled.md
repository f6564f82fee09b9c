# A long burst of one sender was shuffled

**Found by.** A model that tested the client from outside.

**How it showed.** `seq 20000 | moot send general - --lines` exited with 0, and readers listed thousands of lines 5,000 places out.

**Cause.** Each post is dated a millisecond after the last, so above 1,000 a second the dates ran ahead of the clock. At 5 s they counted as implausible, and began again from the present.

**Fix.** The outbox waits while its last date is 2 s ahead. That also keeps dates within what tallies and restrictions allow for.

**Test.** `hostile::late_chat::a_burst_of_any_length_is_dated_in_order`.

**Cost.** After its first 2,000 messages, one device sends at most 1,000 a second.
