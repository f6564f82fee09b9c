# A command misses a decision that the app has to sign again (open)

Found by a model that compared two builds from outside. It came with [borrowing the app's unsaved decisions](saved-action-cites-a-discarded-one.md), which stays because without it a saved action could fail to count.

**How it shows.** The owner's app has signed a topic and then a grant, and its lines fail before either is saved. An admin sets another topic. Her `moot demote`, whose lines work, exits with 1 and says that the member has no role. The app then reconnects, and makes him an admin.
With `channel create` in place of the grant, giving it again makes two channels of one name. Without the admin's topic, the demotion follows the grant.

**Cause.** The command discards the overtaken topic and all that cites it. `settle_suspended` leaves queuing those again to the app, unless they shut someone out. So the command goes on as if the grant had never been given.

**Tried and undone.** The command put off its review while the app had staff work and a borrowed event was yet to be signed again. Its own jobs then counted the new event as known.
The test passed. But while the app was stopped, the command called itself caught up and showed the overtaken topic, where it now shows the newer one. That traded a refusal for a wrong answer.

| Considered | Why not |
| --- | --- |
| Queue it in both processes | It is done twice, which is harmless only for a removal. The app's copy could race the demotion that follows the command's |
| Have the command wait before it plans | Every read and ban would wait for a stopped app, and then go on as now |
| Take the decision over from the app | Only one may do that, so a review would have to wait for a claim on the disk. This is the one left to try |

**Test.** `hostile::old_decisions::a_command_beside_the_app_follows_a_grant_that_is_signed_again`, expected to fail.

**Closed.** Now [one process owns a home](../one-owner-for-a-home.md). It has one signer, who knows what cites a discarded event.
