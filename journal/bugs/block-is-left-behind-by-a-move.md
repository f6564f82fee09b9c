# A new device knew of no block after a move

**How it showed.** Found by a model that tested files and moves from outside. It showed the blocked account as a request, and `dms` exited with 0.

**Cause.** An empty answer from the new relays passed for the whole list. So did a search that nobody answered.

**Fix.** The device fetches the list from the retired relays. If they are off, `dms` exits with 4 until an earlier device has left word that it carried the list, or the member goes on without. A search that lacks a quorum is made again.

**Tests.** `hostile::direct_moves::block_is_left_behind_by_a_move`, `e2e::direct::a_new_device_gets_blocks_and_conversations_from_retired_relays`.

**Cost.** Each member publishes one small envelope after a change.

**What is left.** While the list is unknown, requests are shown. Holding them back would cut a member whose old device is lost off from everyone.
Nobody but the member can find her list, so once its relays and her devices are all off, nothing in reach holds it. `hostile::direct_moves::a_move_carries_the_blocks…` is the expected failure, also of `dm-left-behind-by-a-move`.

## How it ended

The device knows that it lacks the list, so it now holds the requests of everyone who was a member before the change, and says how many. `moot dms requests on`, or a button, goes on without the list, so nobody is cut off.
The price is that honest requests wait for that too, and so does a post in an earlier conversation that the device has not heard of: she may have blocked its other end since. `new_message_after_a_move_is_never_listed` gained that step.
The test is `direct_moves::requests_wait_for_the_blocks…`.
