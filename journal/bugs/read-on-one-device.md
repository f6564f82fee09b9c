# A mention stayed unread on an idle device

**Found by** a model that tried everyday use of two devices.

**How it showed.** She read and answered a mention on her laptop. Her desktop counted it until she used the app there.

**Cause.** A device asked for the others' marks only when the member came to it.

**Fix.** One with an unread mention asks after 8 s, and then at doubling gaps of up to 10 minutes. One that shows a mention tells the relays within about 5 s.

**Test.** `homes.spec.ts`.

**Cost.** For a member with several devices, about eight rounds in the first quarter of an hour of an unread mention, each a connection to every relay. A member with one device makes none, so a device that has yet to hear of the other tells it nothing until its next round.
