# A post that had been copied marked nothing as unread

**How it showed.** In seed 12004 of the check under load, a channel was marked unread, all the relays were replaced, and the mark was gone after a restart.

**Cause.** A look asked only for envelopes that had reached the relay before their write key was closed, which keeps out what the banned write. A move or a refill brings real posts after that too.

**Fix.** The first look at each relay, in a run or under a new list, asks without that bound. After 32 KB of junk it goes back to it. That junk does not count toward the amount at which a channel is marked unread for being too full to read through.

To store the mark would not have helped a member who was away for the whole move. To do without the bound in every look would have every member download a raid's junk every ten seconds.

A copied post could lie under more junk than that. So if a channel has not been read since the last move, or since that relay lost data, further junk marks it as unread. That may be a false alarm, which reading it ends.

**Tests.** `hostile::unread::a_post_that_has_been_copied`, `a_copied_post_under_much_junk` and `what_the_banned_write_late`.
