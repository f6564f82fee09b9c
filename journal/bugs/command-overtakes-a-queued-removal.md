# A command's post overtakes a removal that the app has queued (open)

Found by a model that compared two builds from outside. Both had it.

**How it shows.** The owner's line is down. Her `moot channel remove` exits with 3, and her running app takes the unsigned removal over. The line returns, and she gives `moot send` in that channel before the app has reconnected.
It exits with 0, the post is under the old key, and the removed member reads it.

**Cause.** A member's messages wait for a queued removal (`StaffQueue::shuts_anyone_out`), but each process asks only its own queue. From the others it [borrows signed events](saved-action-cites-a-discarded-one.md), and no queued commands.
By reading, a queued ban, kick, demotion or rotation is overtaken in the same way.

No fix has been tried. One would hold a command's posts while another process's work has such a removal.

**Test.** `hostile::old_decisions::a_command_beside_the_app_sends_nothing_past_a_removal_that_the_app_has_queued`, expected to fail.
