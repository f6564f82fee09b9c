# A busy reader who was away filled the gap too slowly

**How it showed.** A member who had been away for 20 s still lacked a message 36 s after it was sent.

**Cause.** Every relay lists the same ids, so a gap closes by one page in two round trips however many relays there are. A page held 128 ids.

**Fix.** A page of chat holds 512 ids. The gap then takes 44 round trips where it took 101.

**Test.** `cargo test -p folkmoot-pool away_for_twenty`.

**Cost.** A reader who leaves the channel midway has been sent up to 6 KB of ids by each relay in vain.
