# A withdrawn request to join stayed in the member's list

Found by a model that compared two builds from outside. It is the price of [listing a pending join](backup-misses-communities.md#a-pending-join).

**How it shows.** She asks to join on one device, and then withdraws with `moot leave`, or is declined. Her other devices, and one that is restored from a backup, show a nameless community that she is not in. Removing it in the app of the device that asked takes it off the list.

**Cause.** `Devices::look_around` lists a community while the request waits. Nothing unlists it when the request ends.

**Fix.** The app that listed the request unlists it once it has caught up and the request no longer waits, unless she has ever been a member there. If she asks again, it is listed again.

**Cost.** If two devices have asked, the end of either request unlists it, until she is let in.

**Still open.** A device that has opened the community meanwhile keeps it, as it keeps one that she has left. Removing it would delete a folder unasked, perhaps with a queued post, on the word of another device. That was not tried.

**Tests.** `e2e::devices::a_request_that_is_withdrawn` and `a_request_that_is_declined`, which has the expected failure.
