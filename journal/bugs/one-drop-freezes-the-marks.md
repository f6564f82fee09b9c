# After one dropped message, no follow's mark moved until a restart

**Found by.** A model that reviewed the design by reading.

**How it showed.** It was not seen in a run. With 64 MB waiting for the archive, later messages are dropped. From then on, following closed no gap in any channel, and the next start fetched everything since that moment.

**Cause.** Nothing recorded what had been dropped. Only the old marks led back to it, so they had to stay.

**Fix.** `store/backlog.rs` notes the seconds that were dropped in each channel. The next commit opens gaps for them, no later than any mark, and the client fills those of followed channels.
Mentions, edits and private messages come unasked in channels where no gap is filled, so they get another 32 MB.

**Tests.** `store::tests::overflow`. The filling itself is the one that a start uses, and has no test after a drop.

**Cost.** Up to 96 MB wait for a failing disk, where 64 did. A dropped post comes back as history, not as a live one.

**What is left.** If even those 32 MB fill, the marks stay until the next start, as before.
