# A command misses a decision that the app has to sign again (open)

Found by a model that compared two builds from outside. It came with [borrowing the app's unsaved decisions](saved-action-cites-a-discarded-one.md), which stays because without it a saved action could fail to count.

**How it shows.** The owner's app has signed a topic and then a grant, and its lines fail before either is saved. An admin sets another topic. Her `moot demote`, whose lines work, exits with 1 and says that the member has no role. The app then reconnects, and makes him an admin.
With `channel create` in place of the grant, giving it again makes two channels of one name. Without the admin's topic, the demotion follows the grant.

**Cause.** The command discards the overtaken topic and all that cites it. `settle_suspended` leaves queuing those again to the app, unless they shut someone out. So the command goes on as if the grant had never been given.

No fix has been tried. Queuing it in both processes would do it twice, which is harmless only for a removal. The command would have to take it over from the app, or wait.

**Test.** `hostile::old_decisions::a_command_beside_the_app_follows_a_grant_that_is_signed_again`, expected to fail.
