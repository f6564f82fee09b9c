# Every read by a newcomer without history took five seconds

**Found by** a model that tested staff work from outside, on real processes.

**How it showed.** If the channel had one post from before her time, `moot read` took 4 to 6 s. With `--timeout 3s` it called the page incomplete. A member who had been out of a private channel for a while met the same (`slow-after-return`).

**Cause.** The page waited for a steward to deliver that post's key, which none would.

**Fix.** A page does not wait for a key that the log says is withheld from its reader.

**Test.** `hostile::newcomers::a_newcomer_does_not_wait_for_keys_that_are_withheld`.

**Cost.** None.
