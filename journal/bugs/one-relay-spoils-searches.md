# Junk on one relay kept a search from checking its results

**How it showed.** One relay held 1,500 junk envelopes at a channel's address for edits. A page of edits then covered only the last minute, although the other seven had given all that they had.
A search reads such pages for 3 s, so a relay that made up junk without end could have every older result flagged as unchecked.

**Cause.** A page ended where any relay that had more stopped.

**Fix.** If the relays that have nothing more are enough by themselves, the page is whole. The others are treated as if they had not answered.

**Test.** `hostile::relays::junk_on_one_relay_does_not_keep_a_search`.

**Cost.** A deletion that only two relays hold, behind a page of junk, is missed, as it would be if those two were down.
