# One liar can make a page run out of time

**How it showed.** An independent review had one relay leave a page unfinished, and send one junk envelope every few seconds. The page took 31 s, so the read ran out of time and said that it was incomplete. It lacked nothing.

**The cause.** Each envelope that no other relay had gives the slower relays 8 s more, for up to 30 s.

**Why it is not fixed.** The liar looks just like a slow, honest stock relay on which a stranger's junk lies above the only copy of a message. To leave that one would lose the message with exit code 0, which is worse.

| Considered | Why not |
| --- | --- |
| Only real messages give more time | It leaves that honest relay |
| Junk gives time by its size | The liar sends a few kilobytes a second |
| Check signatures after the first junk | The liar says that it is a stock relay, and signs its junk itself |

**Test.** `hostile::whole_pages::one_liar_that_drips_junk` is expected to fail. The owner can end it by dropping that relay.
