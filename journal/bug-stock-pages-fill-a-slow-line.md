# Pages from stock relays can fill a slow line

**This bug is open.**

**How it showed.** In simulator seed 29200651 (`--scarce --compound --insider`), a rotation waited behind pages of history.

**The cause.** A page from a stock relay has a bound in events, but none in bytes, and the relay knows no priorities.

**What was tried.** Nothing. Other changes have altered what the seed plays, and it now passes, so no test shows the bug.
