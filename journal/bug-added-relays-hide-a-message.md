# After relays are added to a short list, a read can lack a message and call itself whole

**How it showed.** An independent review saw it in the code, and a test confirms it. Two of three relays save a message in a private channel. Five relays are added while its members are away, and then those two go down. A read lacks the message, and counts only two silent relays, which is too few to call it incomplete.

**Cause.** A read is judged by how many relays save a message now. Under the shorter list fewer were enough. [The fix for former relays](bug-few-former-relays-hide-a-message.md) does not cover relays that are still listed.

**Fix.** None has been tried. Counting every earlier list would mark all reads for ever while a community's first relay is down. It needs a record that the channel has been copied since, such as the marks of a refill.

**Test.** `hostile::whole_moves::a_page_is_incomplete_without_the_relays` is expected to fail.
