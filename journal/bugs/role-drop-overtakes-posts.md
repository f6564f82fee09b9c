# Giving up a role overtook accepted posts to its channel

**Found by** a model that tested leaving, roles and queued work from outside.

**How it showed.** A post with a large file, or one that waited in slow mode, was given up because its author then dropped the role.

**Cause.** The request never looked at the outbox, [as a leave once did not](leave-overtakes-a-goodbye.md).

**Fix.** It waits while a message is unsaved in a channel of that role, or in one where the role lets her post. It also waits for any message of another process on the home. That process hears of the wish, and sends it if none of its own messages needs the role.
Staff who could take the role from themselves make such a request too while any message is unsaved, and their own steward answers it.

**Test.** `hostile::wishes::a_drop_waits`. The case of staff was checked with real processes, and has no test.

**Cost.** A message that cannot go holds the drop up until it is cancelled. `moot role drop` exits with 3 meanwhile.

## What was left

The fix caused `staff-drop-needs-a-second-command`, which a model found that compared two builds from outside. With no steward online, an admin queued a post and a drop offline. Her next command sent the post and left her the role, and the one after took it. Before the fix one did both.
As a request, her drop can no longer be cancelled either. Probably the command ends before its own steward has answered. No fix has been tried.

`hostile::wishes::staff_drop_needs_a_second_command` was expected to fail.

**Closed** by [one queue](../one-queue.md). Staff sign their own drop when its turn in the queue comes, so it needs no second command. The test is a plain assertion.
