# An audit that resumed deep in history asked about every newer address at once

**Who found it.** A model that reviewed the design, by reading. It counted about 1,900 queries in one turn for a community of three years.

**The cause.** A comparison that promises everything asks each address once for what is dated outside its time. One that took up at an old page opened all the newer spans for that page.

**The fix.** A page adds at most 32 filters, and the pass stays at its second until it has asked them all. The filters that are put off until the last page go 32 at a time too.

Two neighbours had no bound either. A refill signed one list for every address that it had copied to in one turn, and now keeps at most 2,048 open. It queued all that copied tallies name without waiting for its targets, and now keeps to their window.

**Test.** The unit test of `Slices`. The two neighbours have none.

**The cost.** That page is listed once for each 32 filters.
