# A second device's block showed what the first had hidden

**Found by** a model that reviewed the fix of [an earlier bug](offline-reply-lifts-a-block.md).

**How it showed.** A laptop blocked Xan, and so later did an offline phone. What he wrote in between was no longer hidden.

**Cause.** A device kept only the winning choice.

**Fix.** Beside a block it keeps the earlier blocks that nothing has lifted, and the last lifting. The earliest of those blocks counts, in any order of arrival.

**Test.** `hostile::direct_lists::two_devices_block_twice`.

**Cost.** One small record for each blocked member.

**Still open.** `stale-block-hides-talk`, found by a model that tested this fix. A device that never gets the lifting between two blocks joins them, and hides what came between until the next unblocking. A block therefore goes out with its lifting, but 0fc936e carries only its last choice through a move. The fix stays, since showing a blocked sender's words is worse. The expected failure has that name.
