# A staff member's offline pick does not take back her queued drop (open)

**Who found it.** A model that compared two builds from outside. Both had it.

**How it showed.** Offline, an admin gave `role drop` for an open role that she held, and then `role pick`. Once she was back she lost the role, with an empty outbox and no warning. The app did the same. An ordinary member kept hers.

**Cause.** Read from the code: `plan::pick_role` makes her drop a staff command, unless a message is unsaved. Her view still shows the role, so it makes the pick a request, which is met already. Neither queue knows of the other.

**Fix.** None has been tried.

**Test.** `hostile::wishes::staff_pick_leaves_a_queued_drop` was expected to fail.

**Closed** by [one queue](../one-queue.md). A pick is one kind of item for staff and members alike, and replaces an earlier one about the same role. The test is a plain assertion.
