# The demo suggested a ban that was refused

**How it showed.** The demo prints a command that bans its spammer, and says that any three relays can be killed. With three killed, that command exited with 1.

**Cause.** It gave the spammer's name alone. Since [a later fix](namesake-on-an-unread-post.md), a name alone is refused while the channels cannot be read in full, or one has over 1,000 posts. The demo's bots reach that in under an hour and a half.

**Fix.** The demo prints the name with the start of its key.

**Test.** `e2e::commands::the_ban_that_the_demo_suggests`.

**Cost.** None.
