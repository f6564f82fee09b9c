# A withdrawn request to join stays in the member's list

Found by a model that compared two builds from outside. It is the price of [listing a pending join](backup-misses-communities.md#a-pending-join).

**How it shows.** She asks to join on one device, and then withdraws with `moot leave`, or is declined. Her other devices, and one that is restored from a backup, show a nameless community that she is not in. Removing it in the app of the device that asked takes it off the list.

**Cause.** `Devices::look_around` lists a community while the request waits. Nothing unlists it when the request ends.

**Tried and undone.** The app that listed the request unlisted it once it no longer waited. But another device may have asked again meanwhile, by another invite. Its live request was then unlisted too,
and after her approval a new device lacked the community, which is worse. A device that had opened the community kept it anyway.

**Test.** `e2e::devices::a_request_that_is_withdrawn`, expected to fail.

**Fixed since.** Each device lists its request under a key of its own, so the end of one ends no other. A device that has a community only from the list or a backup drops it once it has left the list.
That test now passes. A restored device also says that a request waits elsewhere, and opens a community that she is in before one that she has left (`devices.spec.ts`).
