# A page showed the later of two rival posts under slow mode

Found by a model that read the code.

**How it showed.** Two devices posted in one interval. A page that ended between the two had the later, which vanished when the next page came.

**Cause.** The earliest post of an interval counts, and nothing had fetched it.

**Fix.** If an interval reaches past a page's end, `community/look_behind.rs` fetches up to 100 messages from the 30 s before that end. Honest rivals are under a round trip apart.
An altered client's rivals can be further apart. A reader is still shown only one at a time.

**Test.** `e2e::late_copies::slow_mode_holds`.

**Cost.** One more fetch for a page under slow mode.
