# A copy by a former member outlived its post

Found by a model that tested the operator's tools from outside.

**How it showed.** Bob's app copied Ana's private file in a move, and he was then taken out of the channel. When she deleted the post she was warned, and the copy stayed for good. So did the refill of a steward who had been demoted and was offline.

**Cause.** The author tried only the keys that she shares with present staff and members, and Bob could no longer see the deletion.

**Fix.** She then tries up to 32 former members of a private channel, or for a public one the 32 former staff who were appointed last. That costs a request each, only while a server refuses.
`e2e::moved_files::copy_outlives_its_copier` tests it.
