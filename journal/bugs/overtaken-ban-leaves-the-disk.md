# An overtaken ban went out all the same

**Found by** a model that tested the client from outside.

**How it showed.** An admin's ban reached no relay, and the owner then appointed its target. When the admin's laptop woke, the ban was on the relays within 0.1 s. After a restart it went out in the past of its rotation, while `outbox` called it held.

**Cause.** Only the signer heeded that an event was delayed. The check of heads, a refill and the passing on of a rotation all published from the fold.

**Fix.** [One gate](../one-gate-for-what-leaves-the-disk.md). A rotation also waits until some relay has each decision in its past, and is withdrawn with it when the device goes offline. So is a decision over 9 s old when any new connection opens: dead connections can be replaced one by one, with no moment offline. A private channel's key is delivered only once a relay has the admission.

**Tests.** `hostile::unpublished::an_overtaken_ban_stays_on_a_laptop_that_wakes`, `a_rotation_carries_no_overtaken_ban` and `a_private_key_waits_for_the_admission_that_gives_a_right_to_it`.

**Cost.** One round trip before the key of a private channel is delivered.

## What is left

A model that tested the fix from outside found two more ways, which 7224acf9 has too. Proxies refused or dropped an admin's ban for 15 s, and kept her connections open. The owner appointed its target, her app saw that, and the ban still went out and stood. With a hang-up it is held.

- After `rate-limited:` or `error:`, the pool sends the same envelope again, unreviewed. `Signer::withdraw_stale` acts only when the device is offline or reconnects.
- After a silent drop, her app signs a merge that cites the ban. `Signer::first_to_wait` holds only rotations, so the merge goes out, and the review then takes the ban for public.

The causes are read, not proved. No fix has been tried, and no test shows it.
