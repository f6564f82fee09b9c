# A mention stayed unread on an idle device

**Found by** a model that tried everyday use of two devices.

**How it showed.** She read and answered a mention on her laptop. Her desktop counted it until she used the app there.

**Cause.** A device asked for the others' marks only when the member came to it.

**Fix.** One with an unread mention asks after 4 s, and then at doubling gaps of up to 10 minutes. One that shows a mention tells the relays within about 2 s.

**Test.** `homes.spec.ts`.

**Cost.** For a member with several devices, about nine rounds in the first quarter of an hour of an unread mention, each a connection to every relay.

**Too narrow at first.** A device that had yet to hear of the other told it nothing. Now one that knows of no other makes a round when the member reads a mention there, or comes to it while one is unread. That costs at most one more round in 10 minutes.

**What is left.** While such a device is idle it keeps the mention. If it asked, one `@everyone` would have every idle app connect to every relay. The test "on the newer of two" is expected to fail at that.

**Fixed since.** A device that finds others [beckons them](renamed-on-one-device.md) once in each community, so none stays unknown. The guessing round went. That test now passes.
