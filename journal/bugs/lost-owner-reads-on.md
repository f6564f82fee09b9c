# A lost owner's key read on after it was replaced

Found by a model that followed the guides as a new owner would.

**How it showed.** After `moot owner take --lost`, the lost laptop read a later post in a private channel.

**Cause.** The old account stayed a member, on the assumption that nobody would find the key.

**Fix.** The command, `relays rescue --take` and the app kick it and change the key. `--keep-member` is for a founder who takes a community back from someone who is still there.
It is a kick after the succession, and not a ban inside it, since the client cannot tell those two cases apart. So a program that is killed between the two leaves the old account a member, and so does the local API's `succeed`.

**Test.** `a_lost_key_reads_nothing_more_unless_it_is_kept`, and "a lost key is locked out when its place is taken".

**Cost.** One more rotation. The old account's conversations end.
