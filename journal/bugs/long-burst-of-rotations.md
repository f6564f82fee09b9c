# A sync missed a rotation among two hundred

**How it showed.** A banned account was in 201 private channels, so the steward rotated all of them and the community in one second, and then went offline. The stock relays pushed none of it.
Eleven seconds later a member sent under the old key. Nobody was hostile.

**The cause.** None of those rotations cites another, and a sync with a stock relay takes at most 96 of one moment, so that junk cannot drag it out. The community's was not among them.

**The fix.** A client with a stock relay that sees 64 rotations by one signer within 5 s lists that signer's rotations of that time, 3 s after their date. Sends wait for the list, and also until it begins if some were not pushed.
The code is `crates/client/src/rotation_bursts.rs`.

An independent review broke the first form of this. A moderator added one envelope to a made-up burst every 2 s, each had it all listed again, and a member on a slow line could not send. Now only signed rotations that are new count,
and lists may bring four times their bytes. A signer whose list brings more is not listed for an hour, which hides only their own rotations.

**Tests.** `hostile::stock_tricks::so_are_all_of_more` and `a_burst_that_never_ends`.

**The cost.** Nothing on relays with feeds alone, or for a smaller burst. Otherwise each member downloads the burst once more from each stock relay, and sends wait for that.

**What it left open.** [A hostile burst of large rotations holds sends on a slow line](large-burst-holds-sends.md).

**Not covered, by reading.** A list ends after 4,096 envelopes or 4 MB. An honest signer is left out too if a member had over three quarters of a burst from packs. A relay that limits its answers to fewer than 64 events shows no burst by itself.

## A hostile burst hid a lockout (`long-burst-hides-a-rotation`, partly open)

**How it showed.** A moderator rotated after a ban, and a second later signed 200 void rotations of 30 KB. Nothing was pushed to a member, who sent under the key that the banned account held.

**Cause.** Her sync stopped at its bound on bytes, after four of them, which is too few for a burst. We had blamed the 4 MB bound above, and then the search for buried bans. Fixes for those left the test failing.

**Fix.** For an hour after a rotator has been left out of the lists, or has put junk or an oversized envelope among the rotations, a sender who holds a kick or a ban that no rotation has followed waits. Any rotation ends that, and so does her demotion.

**Test.** `hostile::stock_tricks::a_long_burst_hides_no_lock_out`.

**Cost.** On stock relays, staff who flood that address make each ban hold sends until its rotation.

**What is left.** A rotation that follows no removal known to the sender can still be hidden by its own signer (`a_long_burst_hides_no_rotation`, expected to fail). To wait then too would let any moderator stop all chat until her demotion,
which `a_burst_that_never_ends` forbids.

## A second attempt, which failed

A sender waited whenever 64 KB of one rotator's oversized envelopes had reached her without being pushed, until a senior had rotated after them. A senior's steward treated that junk like a withheld past: she rotated, and demoted the signer at the third time. That closed the leak in `a_long_burst_hides_no_rotation`.

It broke four other tests of `stock_tricks`. On a slow line a sync overtakes the pushes, so ten large envelopes held a member's messages for an hour when no steward was online. And on 1 Mbit/s the owner's steward no longer had a member's post saved, or her own ban out, in time. [The part that counts the junk](../trials/waiting-under-a-heap.patch) is kept.
