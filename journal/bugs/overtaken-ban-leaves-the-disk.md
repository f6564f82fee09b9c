# An overtaken ban went out all the same

**Found by** a model that tested the client from outside.

**How it showed.** An admin's ban reached no relay, and the owner then appointed its target. When the admin's laptop woke, the ban was on the relays within 0.1 s. After a restart it went out in the past of its rotation, while `outbox` called it held.

**Cause.** Only the signer heeded that an event was delayed. The check of heads, a refill and the passing on of a rotation all published from the fold.

**Fix.** [One gate](../one-gate-for-what-leaves-the-disk.md). A rotation also waits until some relay has each decision in its past, and is withdrawn with it when the device goes offline. So is a decision over 9 s old when any new connection opens: dead connections can be replaced one by one, with no moment offline. A private channel's key is delivered only once a relay has the admission.

**Tests.** `hostile::unpublished::an_overtaken_ban_stays_on_a_laptop_that_wakes`, `a_rotation_carries_no_overtaken_ban` and `a_private_key_waits_for_the_admission_that_gives_a_right_to_it`.

**Cost.** One round trip before the key of a private channel is delivered.
