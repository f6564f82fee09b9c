# Threads waited for keys that never come, and not for those that they needed

**How it showed.** In [seed 10135](../runs/under-load.md#two-that-were-open) of the check under load, every read of a thread on two devices ran out of time, and so did the reads of its channel that overlapped them.

**Cause.** Threads, edits and deletions are fetched by `history/amendments.rs`, which had a rule of its own for locked envelopes. It waited while any envelope of any of its pages was locked, unless that had been counted as junk when it came.
So one envelope that named a keyless rotation while it was current held every page until its deadline.

The tests showed that the rule also erred the other way, which is worse. An envelope under an earlier key that the reader lacks counts as junk at once, so a thread called itself whole without that reply.
Nor did a thread ask whether a rotation that its reader cannot open had moved its address.

**Fix.** Each page has its own envelopes, and judges them as a page of history does. It waits up to 10 s while a key is on its way. Then it asks `keys/doubt.rs` whether anyone has used the keys that it is owed and lacks.
A thread also waits for the search for void rotations, asks the same of the addresses that it does not know since its root was written, and searches again if it has learned of another.

**A mistake on the way.** The first version took an epoch for opened once its text key was known. Playing the seed again showed an old page with deleted text, on a device that had missed the whole epoch of the deletion. It now goes by the epoch's secret.

**Cost.** The first thread of a run waits for that search, as the first page of history does.

**Tests.** `hostile::threads`.
