# A resignation overtakes a mention of everyone

**Found by** a model that tested leaving, roles and queued work from outside.

**How it shows.** A moderator sends `@everyone` and resigns at once. The post is saved, and those who do not follow its channel are not notified.

**Cause.** The call goes into the log only once the post is saved, and counts only within her term. The resignation does not wait for the outbox, [as a leave does](leave-overtakes-a-goodbye.md).

**At first.** No fix was tried. Messages wait for a queued ending of a term, so making the resignation wait for them needs that rule changed too.

**Test.** `a_resignation_overtakes` in `hostile`, which was expected to fail.

**Closed** by [one queue](../one-queue.md). A resignation waits for the posts that are before it in the queue, and for their calls. The test is a plain assertion.
