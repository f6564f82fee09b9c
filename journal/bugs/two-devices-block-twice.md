# A second device's block showed what the first had hidden

**Found by** a model that reviewed the fix of [an earlier bug](offline-reply-lifts-a-block.md).

**How it showed.** A laptop blocked Xan, and so later did an offline phone. What he wrote in between was no longer hidden.

**Cause.** A device kept only the winning choice.

**Fix.** Beside a block it keeps the earlier blocks that nothing has lifted, and the last lifting. The earliest of those blocks counts, in any order of arrival.

**Test.** `hostile::direct_lists::two_devices_block_twice`.

**Cost.** One small record for each blocked member.

**What the fix broke.** `stale-block-hides-talk`, found by a model that tested it. A device that never gets the lifting between two blocks joins them, and hides what came between until the next unblocking. A block therefore goes out with its lifting, but 0fc936e carries only its last choice through a move.

An upgraded device then found the block on the new relays, and gave them nothing. Its audit now looks for the lifting too, at no cost in requests. The test is `an_unblocking_is_carried_though_the_block_after_it_is_there_already`.

**Still open**, if no upgraded device has the lifting. The device that has the first block then gets the same bytes as when two devices have blocked with nothing between, so one of the two cases must be answered wrongly. A block that named its lifting would not help: 0fc936e can neither read nor carry one. The fix stays, since showing a blocked sender's words is worse. The expected failure is `stale_block_hides_talk`.

**Narrowed.** After [the switch of format](../one-switch-of-format.md) every device that sends carries liftings. What is left needs the only device that had the lifting to lose its disk before telling the relays, and then to block again. That leaves the same bytes as two blocks with nothing between.
