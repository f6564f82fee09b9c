# Pages stayed partial long after relays had stopped sending junk

**How it showed.** Three relays answered with junk for three seconds. Minutes later, with eight honest relays, a running app still called every page partial.

**The cause.** A relay was left out of history until 16 bytes a second had paid for its junk.

**The fix.** That debt has a ceiling of 30 s.

**Tests.** `hostile::late_writes::relays_that_sent_junk_once` and the story `promises/junk-once-spoils-history`.

**The cost.** While a member reads history, a relay that keeps lying can send about a page of junk every 30 s.
