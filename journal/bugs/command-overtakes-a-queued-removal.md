# A command's post overtook a removal that the app had queued (partly fixed)

**Who found it.** A model that compared two builds from outside. Both had it.

**How it showed.** The owner's line was down. Her `moot channel remove` exited with 3, and her running app took the unsigned removal over. The line returned, and she gave `moot send` in that channel before the app had reconnected.
It exited with 0, the post was under the old key, and the removed member read it. A queued rotation, and a demotion, ban or kick of staff, were overtaken too, and so was a command's by a running app.

**Cause.** A member's messages wait for a queued removal (`StaffQueue::shuts_anyone_out`), but each process asked only its own queue. From the others it [borrowed signed events](saved-action-cites-a-discarded-one.md), and no queued commands.

**Fix.** A process reads the others' staff work at its start and once a second (`staff/elsewhere.rs`). Its messages wait while that has such a removal, either queued, or signed and not in its own fold.
When the record goes, they wait for a fresh reading of a quorum, since a saved removal may still be on its way. If the other process ends, this one inherits the work as before.

**Cost.** A command's post waits for an app that is stopped or cannot reconnect, and the command exits with 3. After the removal a post waits for up to a second and a round trip more.
Each process decrypts the others' unsent work once a second, where it used to stop at the first message.

**Tests.** In `hostile::old_decisions`: `a_command_beside_the_app_sends_nothing_past_a_removal_that_the_app_has_queued`, `a_running_process_sends_only`, `a_post_waits_no_longer` and `a_post_does_not_wait`.
The runtime's `queued_work::posts_wait_for_a_rotation` has two processes on one disk.

## Still open

We took a second for soon enough, since a command that young would overlap the post. It does not once it has exited. A model that tested the fix from outside found that, with no fault.
`channel remove --timeout 0s` exited with 3 after 0.2 s. A post that the app was given next went out under the old key, and the removed member read it, in 4 of 4 plays. After a pause of 1.5 s none of 4 did.

The app does not read the others' work before it seals. No fix has been tried.
`hostile::old_decisions::post_overtakes_a_fresh_removal` is expected to fail. Its harness stands in for the runtime's reading of the disk, so a fix there must be made in the harness too.

**Closed.** Now [one process owns a home](../one-owner-for-a-home.md), so a post is behind a removal from the moment that is queued. The test is `the_very_next_post_waits_for_a_rotation_that_another_user_has_queued`, in the runtime's `queued_work`.
