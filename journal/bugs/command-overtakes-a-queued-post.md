# A command's post overtakes one that a running app holds

**Found by** a model that tested leaving, roles and queued work from outside.

**How it shows.** An app holds a post from an outage. A command beside it reaches the relays first, and its later post is listed before the app's.

**Cause.** Each process keeps only its own outbox in order.

**Not fixed.** No fix was tried. A command would have to wait for the other process's earlier posts to that channel, though that process may be paused.

**Test.** `hostile::wishes::a_commands_post_overtakes`, which is expected to fail.

**Closed.** Now [one process owns a home](../one-owner-for-a-home.md), so there is one queue. The test is `e2e::one_owner::work_from_every_program_is_in_one_queue_and_keeps_its_order`.
