# A running app's count of actions fell by one

**Found by** a model that played seed 7107 under load and faults. The cause was read from that record and the code, and has not been reproduced.

**How it showed.** An admin's app counted 98 actions, then 97, and half a second later 98. The one that went and came was her own unban, which was void.

**Cause.**

1. She signed the unban while most relays were out of reach. Three acknowledged it, so it was public and not saved.
2. She was banned in that second, and her client never counted it as heard back from a relay. So it stayed in `log.unheard`.
3. The owner changed the relays, and her client reconnected from nothing. The event then counted as a decision that had never left the device.
4. The owner's later kick of the same member overtook it, so the review took it out of the fold. It was back half a second later, since others had passed it on.

It takes one process, so [one owner for a home](../one-owner-for-a-home.md) does not remove it. A command ran beside the app, and had signed nothing.

**Rejected.** Counting an event as public at its first acknowledgement would publish an overtaken decision that one relay took before it went down, which the review is there to stop.
The other way is to go on showing a suspended event until it is discarded. Neither was built.

**A wrong fix.** We first asked the relays for an overtaken event before suspending it. In that round trip the client passed on a rotation that followed the event, and then went back from that epoch. Seed 151 of the simulator showed it.

**Fixed.** She never heard it back because nobody listens to former staff, so such an event is void. A void event that any relay has acknowledged now counts as public, since it can overrule nothing.
The test is `hostile::waited_work::a_void_action_that_relays_took_never_leaves_its_signers_log`.
