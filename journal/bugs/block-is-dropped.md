# An offline block did nothing

Found by a model that tested direct messages from outside.

**How it showed.** Bob blocked Xan on his laptop, unblocked him on his phone, and blocked him again on the laptop, which was offline. The command exited with 0, and Xan's next message was shown on both.

**Cause.** [A second block did nothing](offline-reply-lifts-a-block.md), and the laptop still took the first for standing.

**Fix.** It does nothing only if the device is hearing a quorum of relays and has read the member's choices, or has yet to tell of the first. Otherwise it is a block of its own, and [the earliest that nothing has lifted counts](two-devices-block-twice.md).

**Test.** `hostile::direct_lists::block_is_dropped`.

**Cost.** If nothing had lifted the first block, a device that never gets it hides only what follows the second, as when two devices have blocked.

## An offline unblock did nothing

The same model found `unblock-is-undone`. A phone that had not heard of the laptop's block gave `moot dms unblock` offline. It exited with 0, and the block stood, since a choice lifts no block that it does not know.
The command now fails if the home knows of no block and cannot ask. Letting it lift by the clock would let a fast one lift later blocks. The test is `e2e::direct::unblock_is_undone`.
