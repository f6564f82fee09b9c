# A withdrawn request to join stays in the member's list (open)

Found by a model that compared two builds from outside. It is the price of [listing a pending join](backup-misses-communities.md#a-pending-join).

**How it shows.** She asks to join on one device, and then withdraws with `moot leave`, or is declined. Her other devices, and one that is restored from a backup, show a nameless community that she is not in. Removing it in the app of the device that asked takes it off the list.

**Cause.** `Devices::look_around` lists a community while the request waits. Nothing unlists it when the request ends.

**Tried and undone.** The app that listed the request unlisted it once it no longer waited. But another device may have asked again meanwhile, by another invite. Its live request was then unlisted too,
and after her approval a new device lacked the community, which is worse. A device that had opened the community kept it anyway.

**Test.** `e2e::devices::a_request_that_is_withdrawn`, expected to fail.
